"""The client's unanswered operations: their window, batching and retransmission, without I/O.

The window follows the ledger's latency. A slow ledger's backlog therefore stays in the routers, which can refuse the
requests that would add to it. See journal/ledger-overload.md.
"""

from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from math import ceil, inf
from typing import Any, NamedTuple

from msgspec import Raw

from nobleflow.protocol.ledger import LedgerRequest

BASE_WINDOW = 32
"""A larger window is at most twice what is in use, which bounds the backlog when the ledger suddenly slows."""
MAX_LATENCY_SECONDS = 1.5
"""That of a saturated ledger. A lower one would also throttle a ledger whose only fault is a slow commit."""
MAX_BASE_LATENCY_SECONDS = 3.5
"""Up to this, a latency that does not fall with the window is no overload. A request times out after 4 s."""
MAX_BYTES_IN_FLIGHT = 256 * 1024
_MIN_LATENCY_SECONDS = 0.02
_PEAK_HOLD_SECONDS = 0.05
"""One commit answers several batches, of which the oldest counts."""
_GROWTH_FACTOR = 1.25
"""For each round trip, of the window for a ledger that answers within its base latency."""
_PLATEAU_TOLERANCE = 0.1
_PROBED_WINDOW_SHARE = 0.7
_MIN_SHRINKABLE_WINDOW = 4
"""Rounding up keeps such a window as it is."""


class Call:
    __slots__ = ("callback", "is_cancelled", "lane", "payload")

    def __init__(self, lane: "Lane", payload: bytes, callback: Callable[[Any], None]) -> None:
        self.lane = lane
        self.payload = Raw(payload)
        self.callback = callback
        self.is_cancelled = False
        lane.unsent_calls[self] = None

    def cancel(self) -> None:
        """Never send the operation again. An attempt in flight may still take effect."""
        self.is_cancelled = True
        self.lane.unsent_calls.pop(self, None)

    def requeue(self) -> None:
        if not self.is_cancelled:
            self.lane.unsent_calls[self] = None
            self.lane.unsent_calls.move_to_end(self, last=False)


class Lane:
    """The calls of one kind. Each lane has a whole window, so none starves another."""

    def __init__(self) -> None:
        self.unsent_calls: OrderedDict[Call, None] = OrderedDict()
        self.sent_call_count = 0
        self._sent_byte_count = 0

    def take_calls(self, window: int) -> list[Call]:
        calls = []
        while self.unsent_calls and self.sent_call_count < window and self._sent_byte_count < MAX_BYTES_IN_FLIGHT:
            calls.append(self.unsent_calls.popitem(last=False)[0])
            self.sent_call_count += 1
            self._sent_byte_count += len(calls[-1].payload)
        return calls

    def release_call(self, call: Call) -> None:
        self.sent_call_count -= 1
        self._sent_byte_count -= len(call.payload)


class _Batch(NamedTuple):
    calls: list[Call]
    sent_at: float
    used_window: int
    """The calls in flight in the fullest lane, once the batch was sent. At least 1."""


@dataclass(slots=True)
class _Plateau:
    """A period of nearly constant latency above the target."""

    started_at: float
    latency_seconds: float
    peak_window: int
    large_window_at: float
    """When a batch was last answered whose window was not well below `peak_window`."""


class CallQueue:
    def __init__(self) -> None:
        self.admissions = Lane()
        self.settlements = Lane()
        self.executions = Lane()
        self.scans = Lane()
        """They have no window."""
        self.latency_seconds = 0.0
        self._measured_at = -inf
        self._window = BASE_WINDOW
        self._base_latency_seconds = 0.0
        """The part of the latency that is known not to depend on the load."""
        self._plateau: _Plateau | None = None
        self._batched_lanes = (self.settlements, self.admissions, self.executions)
        self._batches: dict[int, _Batch] = {}
        self._scans_in_flight: dict[int, Call] = {}
        self._last_request_id = 0

    def has_unsent_calls(self) -> bool:
        return any(lane.unsent_calls for lane in (*self._batched_lanes, self.scans))

    def has_batches_in_flight(self) -> bool:
        """Scans do not count: a slow one says nothing about the health of the service."""
        return bool(self._batches)

    def get_free_window(self) -> int:
        return self._window - self.admissions.sent_call_count - len(self.admissions.unsent_calls)

    def take_requests(self, now: float, *, needs_heartbeat: bool = False) -> list[LedgerRequest]:
        """Return the requests to send now: each scan alone, and one batch of the other calls."""
        requests = []
        while self.scans.unsent_calls:
            call, _ = self.scans.unsent_calls.popitem(last=False)
            self._last_request_id += 1
            self._scans_in_flight[self._last_request_id] = call
            requests.append(LedgerRequest(self._last_request_id, [call.payload]))
        calls = [call for lane in self._batched_lanes for call in lane.take_calls(self._window)]
        if calls or needs_heartbeat:
            self._last_request_id += 1
            used_window = max(lane.sent_call_count for lane in self._batched_lanes) or 1
            self._batches[self._last_request_id] = _Batch(calls, now, used_window)
            requests.append(LedgerRequest(self._last_request_id, [call.payload for call in calls]))
        return requests

    def get_send_time(self, request_id: int) -> float | None:
        """Return None unless `request_id` is that of a batch in flight."""
        return batch.sent_at if (batch := self._batches.get(request_id)) else None

    def take_failed_scan(self, request_id: int) -> Call | None:
        return self._scans_in_flight.pop(request_id, None)

    def complete_request(self, request_id: int, now: float) -> list[Call] | None:
        """Return the calls of an answered request, or None if they were queued again in the meantime."""
        if scan := self._scans_in_flight.pop(request_id, None):
            return [scan]
        if (batch := self._batches.pop(request_id, None)) is None:
            return None
        for call in batch.calls:
            call.lane.release_call(call)
        if now - batch.sent_at > self.latency_seconds or now > self._measured_at + _PEAK_HOLD_SECONDS:
            self.latency_seconds, self._measured_at = now - batch.sent_at, now
        self._resize_window(batch.used_window, now)
        return batch.calls

    def requeue_calls(self) -> None:
        """Put every call in flight back at the front of its lane, because its outcome is unknown."""
        calls = [call for batch in self._batches.values() for call in batch.calls]
        for call in calls:
            call.lane.release_call(call)
        for call in reversed([*calls, *self._scans_in_flight.values()]):
            call.requeue()
        self._batches.clear()
        self._scans_in_flight.clear()

    def _resize_window(self, used_window: int, now: float) -> None:
        """By Little's law, a saturated ledger's latency is proportional to the window. A distant one's is constant."""
        latency = max(self.latency_seconds, _MIN_LATENCY_SECONDS)
        self._base_latency_seconds = min(self._base_latency_seconds, latency)
        target = min(max(MAX_LATENCY_SECONDS, _GROWTH_FACTOR * self._base_latency_seconds), MAX_BASE_LATENCY_SECONDS)
        window, plateau = used_window * target / latency, self._plateau
        if latency <= target:
            self._plateau = None
            if latency < target:
                window = max(window, self._window)  # `used_window` may be small only for lack of calls.
        elif plateau is None or abs(latency / plateau.latency_seconds - 1) > _PLATEAU_TOLERANCE:
            self._plateau = _Plateau(now, latency, used_window, now)
        else:
            plateau.peak_window = max(plateau.peak_window, used_window)
            if used_window > max(_PROBED_WINDOW_SHARE * plateau.peak_window, _MIN_SHRINKABLE_WINDOW):
                plateau.large_window_at = now
            if now > plateau.started_at + 2 * latency and latency < MAX_BASE_LATENCY_SECONDS:
                # Every client has reacted by now. A smaller window shows whether the latency depends on the load.
                window = min(window, used_window / _GROWTH_FACTOR)
                # One small batch proves nothing, because it waited behind the calls of the large ones.
                if now > plateau.large_window_at + latency:
                    self._base_latency_seconds, window = latency, plateau.peak_window
        self._window = ceil(min(window, max(BASE_WINDOW, 2 * used_window)))
