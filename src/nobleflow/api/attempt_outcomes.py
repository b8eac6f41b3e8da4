"""What became of the attempts that an SDK sent without an idempotency key, for the process that gets their retry.

Identical calls share their derived key. Its outcomes are kept in memory by a few processes, which the key selects.
They are times and not counts, so none goes stale. See journal/bugs/known-1-retry-of-a-refused-request.md.
"""

import asyncio
import heapq
import itertools
import zlib
from collections import OrderedDict
from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from nobleflow.cluster.interface import MembershipView
from nobleflow.protocol.identifiers import ProcessId

_MAX_KEY_COUNT = 20_000
_HOLDER_COUNT = 3
_READ_TIMEOUT_SECONDS = 0.3
"""A retry must reach its stream before that is cancelled, even if a holder is silent."""


class AttemptOutcomes(Struct, array_like=True, gc=False, frozen=True):
    """The times are by the ledger's clock, which also dates the streams."""

    first_attempt_at: float = 0.0
    """The arrival of the latest call. It may have been refused, or have ended without a response."""
    completed_receipt: str | None = None
    """The last whole answer that was charged. Its response may have been lost."""
    completed_at: float = 0.0
    previous_call_at: float = 0.0
    """The arrival of the call before the latest."""
    refused_at: float = 0.0
    """When an attempt last got an error instead of a stream."""


class ChangeOutcomes(Struct, array_like=True, tag=True):
    key: str
    change: AttemptOutcomes


class ReadOutcomes(Struct, array_like=True, tag=True):
    key: str
    call_id: int


class StoredOutcomes(Struct, array_like=True, tag=True):
    call_id: int
    outcomes: AttemptOutcomes


OutcomeMessage = ChangeOutcomes | ReadOutcomes | StoredOutcomes


class OutcomeDirectory:
    def __init__(
        self,
        own_id: ProcessId,
        membership: MembershipView,
        send_message: Callable[[ProcessId, OutcomeMessage], None],
    ) -> None:
        self._own_id = own_id
        self._membership = membership
        self._send_to_peer = send_message
        self._call_ids = itertools.count()
        self._pending_reads: dict[int, asyncio.Future[AttemptOutcomes]] = {}
        self._entries: OrderedDict[str, AttemptOutcomes] = OrderedDict()
        """The least recently changed entry is first."""

    def add_outcomes(self, key: str, outcomes: AttemptOutcomes) -> None:
        for holder_id in self._list_holders(key):
            self._send_message(holder_id, ChangeOutcomes(key, outcomes))

    async def read_outcomes(self, key: str) -> AttemptOutcomes:
        reads = {}
        for holder_id in self._list_holders(key):
            call_id = next(self._call_ids)
            reads[call_id] = self._pending_reads[call_id] = asyncio.get_running_loop().create_future()
            self._send_message(holder_id, ReadOutcomes(key, call_id))
        try:
            answers, _ = await asyncio.wait(reads.values(), timeout=_READ_TIMEOUT_SECONDS)
        finally:
            for call_id in reads:
                self._pending_reads.pop(call_id, None)
        results = [AttemptOutcomes(), *(answer.result() for answer in answers)]
        completion = max(results, key=lambda result: result.completed_at)
        return replace(
            completion,
            first_attempt_at=max(result.first_attempt_at for result in results),
            previous_call_at=max(result.previous_call_at for result in results),
            refused_at=max(result.refused_at for result in results),
        )

    def receive_message(self, sender_id: ProcessId, message: OutcomeMessage) -> None:
        if isinstance(message, ChangeOutcomes):
            self._apply_change(message.key, message.change)
        elif isinstance(message, ReadOutcomes):
            outcomes = self._entries.get(message.key, AttemptOutcomes())
            self._send_message(sender_id, StoredOutcomes(message.call_id, outcomes))
        elif read := self._pending_reads.pop(message.call_id, None):
            read.set_result(message.outcomes)

    def _apply_change(self, key: str, change: AttemptOutcomes) -> None:
        outcomes = self._entries.pop(key, AttemptOutcomes())
        if change.completed_receipt:
            outcomes = replace(outcomes, completed_receipt=change.completed_receipt, completed_at=change.completed_at)
        elif change.refused_at:
            outcomes = replace(outcomes, refused_at=change.refused_at)
        else:
            outcomes = replace(
                outcomes, first_attempt_at=change.first_attempt_at, previous_call_at=outcomes.first_attempt_at
            )
        self._entries[key] = outcomes
        if len(self._entries) > _MAX_KEY_COUNT:
            self._entries.popitem(last=False)

    def _list_holders(self, key: str) -> list[ProcessId]:
        """Rendezvous hashing. The hash of a tuple of integers is the same in every process."""
        live_ids = [self._own_id, *(peer.info.process_id for peer in self._membership.list_peers() if peer.is_alive)]
        checksum = zlib.crc32(key.encode())
        return heapq.nsmallest(_HOLDER_COUNT, live_ids, key=lambda process_id: hash((process_id, checksum)))

    def _send_message(self, process_id: ProcessId, message: OutcomeMessage) -> None:
        (self.receive_message if process_id == self._own_id else self._send_to_peer)(process_id, message)
