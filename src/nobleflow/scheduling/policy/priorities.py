"""What differs between the purposes for which a slot is acquired. slots/acquisition.py and allocator.py apply it."""

from math import inf
from typing import NamedTuple

from nobleflow.scheduling.messages import Priority

RETRY_SECONDS = 0.1
"""The pause between two rounds while a client waits."""
_BELOW_STREAMS = (Priority.UNREAD, Priority.ADMISSION)


class SlotPolicy(NamedTuple):
    # For the pool that is asked.
    job_priority: Priority = Priority.HANDOFF
    """Of the job that gets the slot."""
    preempts: tuple[Priority, ...] = ()
    """The jobs whose slot it takes if none is free, in this order. A warm standby's slot always counts as free."""
    uses_headroom: bool = False
    uses_extra_sequences: bool = False
    """They slow a worker's other streams, so they are only for a stream that would otherwise stop."""
    has_wallet_share: bool = False
    """A wallet can cause such requests at will, so they are subject to its fair share."""

    # For the process that asks.
    retry_seconds: float | None = None
    """The pause after a round without an offer. With None, the acquisition fails instead."""
    max_pool_count: float = inf
    """The most other pools that one round asks."""
    leaves_neighborhood: bool = True
    borrows_before_preempting: bool = False
    limits_admission: bool = False
    """While it waits, new streams leave a slot free for it."""


POLICIES = {
    Priority.HANDOFF: SlotPolicy(
        preempts=_BELOW_STREAMS,
        uses_headroom=True,
        uses_extra_sequences=True,
        retry_seconds=RETRY_SECONDS,
        limits_admission=True,
    ),
    Priority.RESUMPTION: SlotPolicy(
        preempts=_BELOW_STREAMS, uses_headroom=True, has_wallet_share=True, retry_seconds=RETRY_SECONDS
    ),
    Priority.ADMISSION: SlotPolicy(
        job_priority=Priority.ADMISSION,
        preempts=(Priority.UNREAD,),
        has_wallet_share=True,
        max_pool_count=8,
        borrows_before_preempting=True,
    ),
    Priority.OPTIONAL: SlotPolicy(retry_seconds=0.5, max_pool_count=2),
    Priority.STANDBY: SlotPolicy(job_priority=Priority.STANDBY, max_pool_count=1, leaves_neighborhood=False),
}
POLICIES[Priority.FIRST_WORKER] = POLICIES[Priority.HANDOFF]
