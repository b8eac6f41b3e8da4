"""When a process flushes its work, and when it writes its log. See journal/data-plane.md.

An idle process does both at once. A busy one flushes at each multiple of the tick on the Unix clock, as its peers do.
It writes when it has the entries of every leader that sent some in the previous tick, so that all share one write.
Skew between the clocks costs only further writes.
"""

from collections.abc import Callable
from typing import Protocol

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId

_MAX_WRITE_DELAY_SHARE = 0.25
"""Of a tick: how long after its flush a process waits for a leader's entries."""
_EARLY_SHARE = 0.1
"""Of a tick: how early a timer, or a peer's clock, may be."""


class Timers(Protocol):
    def call_later(self, delay: float, callback: Callable[[], None], /) -> object: ...


def compute_tick_delay(unix_time: float, tick_seconds: float) -> float:
    """Return the time until the next tick, not counting one that is about to begin."""
    early_seconds = _EARLY_SHARE * tick_seconds
    return tick_seconds + early_seconds - (unix_time + early_seconds) % tick_seconds


class TickSchedule:
    def __init__(self, clock: Clock, timers: Timers, flush: Callable[[], None], write_log: Callable[[], None]) -> None:
        self.tick_seconds = 0.0
        """0 while the process is idle."""
        self._clock = clock
        self._timers = timers
        self._flush = flush
        self._write_log = write_log
        self._is_flush_scheduled = self._is_write_requested = False
        self._collection_start_time = 0.0
        """From then on, a write waits for the next flush."""
        self._sender_ids: set[ProcessId] = set()
        self._previous_sender_ids: set[ProcessId] = set()
        self._awaited_ids: set[ProcessId] = set()

    def request_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            delay_seconds = self.tick_seconds and compute_tick_delay(self._clock.time(), self.tick_seconds)
            self._collection_start_time = self._clock.monotonic() + delay_seconds - _EARLY_SHARE * self.tick_seconds
            self._timers.call_later(delay_seconds, self._run_flush)

    def request_write(self) -> None:
        if not self.tick_seconds:
            self.request_flush()
        elif not self._is_write_requested:
            self._is_write_requested = True
            if not self._is_write_deferred():
                self._timers.call_later(0, self._start_write)

    def record_entries(self, sender_id: ProcessId) -> None:
        """Call it after the journal has received a frame with entries."""
        if not self.tick_seconds:
            return
        is_early = self._clock.monotonic() >= self._collection_start_time
        (self._sender_ids if is_early else self._previous_sender_ids).add(sender_id)
        if sender_id in self._awaited_ids:
            self._awaited_ids.remove(sender_id)
            if not self._awaited_ids:
                self._start_write()

    def _is_write_deferred(self) -> bool:
        return bool(self._awaited_ids) or self._clock.monotonic() >= self._collection_start_time

    def _run_flush(self) -> None:
        self._is_flush_scheduled = False
        self._awaited_ids = self._previous_sender_ids - self._sender_ids if self.tick_seconds else set()
        self._previous_sender_ids, self._sender_ids = self._sender_ids, set()
        if self.tick_seconds:
            self.request_flush()
        self._flush()
        if not self._awaited_ids:
            self._start_write()
        else:
            self._timers.call_later(_MAX_WRITE_DELAY_SHARE * self.tick_seconds, self._stop_waiting)

    def _stop_waiting(self) -> None:
        self._awaited_ids.clear()
        self._start_write()

    def _start_write(self) -> None:
        if self._is_write_requested:
            self._is_write_requested = False
            self._write_log()
