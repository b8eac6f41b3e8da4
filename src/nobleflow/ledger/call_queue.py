"""The client's unanswered operations: their priority, batching and retransmission, without I/O."""

from collections import OrderedDict
from collections.abc import Callable
from itertools import chain
from typing import Any

from msgspec import Raw

from nobleflow.protocol.ledger import LedgerRequest

MAX_SETTLEMENTS_IN_FLIGHT = 64
"""Bounds the settlements that a reservation can wait behind, however long the backlog is."""
MAX_BYTES_IN_FLIGHT = 256 * 1024


class Call:
    __slots__ = ("callback", "is_cancelled", "lane", "payload", "submitted_at")

    def __init__(
        self, lane: "Lane", payload: bytes, callback: Callable[[Any], None], submitted_at: float = 0.0
    ) -> None:
        self.submitted_at = submitted_at
        self.lane = lane
        self.payload = Raw(payload)
        self.callback = callback
        self.is_cancelled = False
        lane[self] = None

    def cancel(self) -> None:
        """Never send the operation again. An attempt in flight may still take effect."""
        self.is_cancelled = True
        self.lane.pop(self, None)


Lane = OrderedDict[Call, None]
"""The unsent calls of one priority, oldest first."""


class CallQueue:
    def __init__(self) -> None:
        self.urgent_calls = Lane()
        self.settlements = Lane()
        self.scans = Lane()
        self._batches: dict[int, list[Call]] = {}
        self._scans_in_flight: dict[int, Call] = {}
        self._last_request_id = 0
        self._byte_count = 0
        self._settlement_count = 0

    def has_unsent_calls(self) -> bool:
        return bool(self.urgent_calls or self.settlements or self.scans)

    def has_batches_in_flight(self) -> bool:
        """Scans do not count: a slow one says nothing about the health of the service."""
        return bool(self._batches)

    def has_urgent_call_before(self, time: float) -> bool:
        """Return whether the oldest unanswered urgent call was submitted before `time`."""
        calls = chain(chain.from_iterable(self._batches.values()), self.urgent_calls)
        return next((call.submitted_at < time for call in calls if call.lane is self.urgent_calls), False)

    def take_requests(self, *, needs_heartbeat: bool = False) -> list[LedgerRequest]:
        """Return the requests to send now: each scan alone, and one batch of the other calls."""
        requests = []
        while self.scans:
            call, _ = self.scans.popitem(last=False)
            self._last_request_id += 1
            self._scans_in_flight[self._last_request_id] = call
            requests.append(LedgerRequest(self._last_request_id, [call.payload]))
        batch = []
        # Settlements have their own window, so neither kind starves the other.
        while self.settlements and self._settlement_count < MAX_SETTLEMENTS_IN_FLIGHT:
            batch.append(self.settlements.popitem(last=False)[0])
            self._settlement_count += 1
        while self.urgent_calls and self._byte_count < MAX_BYTES_IN_FLIGHT:
            batch.append(self.urgent_calls.popitem(last=False)[0])
            self._byte_count += len(batch[-1].payload)
        if batch or needs_heartbeat:
            self._last_request_id += 1
            self._batches[self._last_request_id] = batch
            requests.append(LedgerRequest(self._last_request_id, [call.payload for call in batch]))
        return requests

    def complete_request(self, request_id: int) -> list[Call] | None:
        """Return the calls of an answered request, or None if they were queued again in the meantime."""
        if scan := self._scans_in_flight.pop(request_id, None):
            return [scan]
        batch = self._batches.pop(request_id, None)
        for call in batch or ():
            if call.lane is self.settlements:
                self._settlement_count -= 1
            else:
                self._byte_count -= len(call.payload)
        return batch

    def requeue_calls(self) -> None:
        """Put every call in flight back at the front of its lane, because its outcome is unknown."""
        calls = [call for batch in self._batches.values() for call in batch] + list(self._scans_in_flight.values())
        for call in reversed(calls):
            if not call.is_cancelled:
                call.lane[call] = None
                call.lane.move_to_end(call, last=False)
        self._batches.clear()
        self._scans_in_flight.clear()
        self._byte_count = self._settlement_count = 0
