"""What became of the attempts that an SDK sent without an idempotency key, for the process that gets their retry.

An attempt's id is its derived key and its index, so identical calls share it. Outcomes are kept in memory by a few
processes, which that id selects. See journal/bugs/known-1-retry-of-a-refused-request.md.
"""

import asyncio
import heapq
import itertools
import math
import zlib
from collections import OrderedDict
from collections.abc import Callable

from msgspec import Struct

from nobleflow.cluster.interface import MembershipView
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId

REFUSAL_LIFETIME_SECONDS = 15.0
"""The SDKs wait at most 8 s before a retry."""
_MAX_ATTEMPT_COUNT = 20_000
_HOLDER_COUNT = 3
_READ_TIMEOUT_SECONDS = 0.3
"""A retry must reach its stream before that is cancelled, even if a holder is silent."""


class AttemptOutcomes(Struct, array_like=True, gc=False):
    refusal_count: int = 0
    """The refused attempts of calls that were shown no stream, and whose retry has not arrived."""
    completed_receipt: str | None = None
    """The last whole answer that was charged. Its response may have been lost."""
    completed_at: float = 0.0
    """By the ledger's clock, which also dates the streams."""
    unconfirmed_since: float = math.inf
    """When the first of those calls' attempts arrived that got 503. Its stream may have been accepted all the same."""


class ChangeOutcomes(Struct, array_like=True, tag=True):
    attempt_id: str
    change: AttemptOutcomes
    call_id: int | None = None
    """Asks for the outcomes as they were before the change."""


class PreviousOutcomes(Struct, array_like=True, tag=True):
    call_id: int
    outcomes: AttemptOutcomes


OutcomeMessage = ChangeOutcomes | PreviousOutcomes


class OutcomeDirectory:
    def __init__(
        self,
        own_id: ProcessId,
        membership: MembershipView,
        clock: Clock,
        send_message: Callable[[ProcessId, OutcomeMessage], None],
    ) -> None:
        self._own_id = own_id
        self._membership = membership
        self._clock = clock
        self._send_to_peer = send_message
        self._call_ids = itertools.count()
        self._pending_reads: dict[int, asyncio.Future[AttemptOutcomes]] = {}
        self._entries: OrderedDict[str, tuple[AttemptOutcomes, float]] = OrderedDict()
        """With the time at which the refusals expire. The least recently used entry is first."""

    def add_outcomes(self, attempt_id: str, outcomes: AttemptOutcomes) -> None:
        for holder_id in self._list_holders(attempt_id):
            self._send_message(holder_id, ChangeOutcomes(attempt_id, outcomes))

    async def take_outcomes(self, attempt_id: str) -> AttemptOutcomes:
        """Return the outcomes, and remove one refusal from them."""
        reads = {}
        for holder_id in self._list_holders(attempt_id):
            call_id = next(self._call_ids)
            reads[call_id] = self._pending_reads[call_id] = asyncio.get_running_loop().create_future()
            self._send_message(holder_id, ChangeOutcomes(attempt_id, AttemptOutcomes(refusal_count=-1), call_id))
        try:
            answers, _ = await asyncio.wait(reads.values(), timeout=_READ_TIMEOUT_SECONDS)
        finally:
            for call_id in reads:
                self._pending_reads.pop(call_id, None)
        results = [answer.result() for answer in answers]
        return max(results, key=lambda result: (result.refusal_count, result.completed_at), default=AttemptOutcomes())

    def receive_message(self, sender_id: ProcessId, message: OutcomeMessage) -> None:
        if isinstance(message, ChangeOutcomes):
            outcomes = self._apply_change(message.attempt_id, message.change)
            if message.call_id is not None:
                self._send_message(sender_id, PreviousOutcomes(message.call_id, outcomes))
        elif read := self._pending_reads.pop(message.call_id, None):
            read.set_result(message.outcomes)

    def _apply_change(self, attempt_id: str, change: AttemptOutcomes) -> AttemptOutcomes:
        """Return the outcomes as they were before."""
        now = self._clock.monotonic()
        outcomes, expires_at = self._entries.pop(attempt_id, (AttemptOutcomes(), now))
        if now >= expires_at:
            outcomes.refusal_count = 0
        completion = change if change.completed_receipt else outcomes
        refusal_count = max(outcomes.refusal_count + change.refusal_count, 0)
        unconfirmed_since = min(
            change.unconfirmed_since, outcomes.unconfirmed_since if outcomes.refusal_count else math.inf
        )
        self._entries[attempt_id] = (
            AttemptOutcomes(refusal_count, completion.completed_receipt, completion.completed_at, unconfirmed_since),
            now + REFUSAL_LIFETIME_SECONDS if change.refusal_count > 0 else expires_at,
        )
        if len(self._entries) > _MAX_ATTEMPT_COUNT:
            self._entries.popitem(last=False)
        return outcomes

    def _list_holders(self, attempt_id: str) -> list[ProcessId]:
        """Rendezvous hashing. The hash of a tuple of integers is the same in every process."""
        live_ids = [self._own_id, *(peer.info.process_id for peer in self._membership.list_peers() if peer.is_alive)]
        checksum = zlib.crc32(attempt_id.encode())
        return heapq.nsmallest(_HOLDER_COUNT, live_ids, key=lambda process_id: hash((process_id, checksum)))

    def _send_message(self, process_id: ProcessId, message: OutcomeMessage) -> None:
        (self.receive_message if process_id == self._own_id else self._send_to_peer)(process_id, message)
