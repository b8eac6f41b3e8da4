"""When a process flushes its work, and when it writes its log. See journal/data-plane.md.

An idle process does both at once. A busy one flushes at each multiple of the tick on the Unix clock, as its peers do,
and writes a little later, so that its own entries and those of the leaders that it follows share one write. Skew
between the clocks costs only further writes.
"""

from collections.abc import Callable
from typing import Protocol

from nobleflow.protocol.clock import Clock

_WRITE_DELAY_SHARE = 0.25
_TIMER_SHARE = 0.75
"""Periodic work runs late in a tick, when that tick's tokens have been delivered."""
_EARLY_SHARE = 0.1
"""Of a tick: how early a timer, or a peer's clock, may be."""


class Timers(Protocol):
    def call_later(self, delay: float, callback: Callable[[], None], /) -> object: ...


def _compute_tick_delay(unix_time: float, tick_seconds: float) -> float:
    """Return the time until the next tick, not counting one that is about to begin."""
    early_seconds = _EARLY_SHARE * tick_seconds
    return tick_seconds + early_seconds - (unix_time + early_seconds) % tick_seconds


def compute_timer_delay(unix_time: float, interval_seconds: float) -> float:
    return _compute_tick_delay(unix_time - _TIMER_SHARE * interval_seconds, interval_seconds)


class TickSchedule:
    def __init__(self, clock: Clock, timers: Timers, flush: Callable[[], None], write_log: Callable[[], None]) -> None:
        self.tick_seconds = 0.0
        """0 while the process is idle."""
        self._clock = clock
        self._timers = timers
        self._flush = flush
        self._write_log = write_log
        self._is_flush_scheduled = self._is_write_scheduled = False

    def request_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            delay_seconds = self.tick_seconds and _compute_tick_delay(self._clock.time(), self.tick_seconds)
            self._timers.call_later(delay_seconds, self._run_flush)

    def request_write(self) -> None:
        if not self.tick_seconds:
            self.request_flush()
        elif not self._is_write_scheduled:
            self._is_write_scheduled = True
            elapsed_seconds = self.tick_seconds - _compute_tick_delay(self._clock.time(), self.tick_seconds)
            self._timers.call_later(max(_WRITE_DELAY_SHARE * self.tick_seconds - elapsed_seconds, 0), self._run_write)

    def _run_flush(self) -> None:
        self._is_flush_scheduled = False
        if self.tick_seconds:
            self.request_flush()
        self._flush()

    def _run_write(self) -> None:
        self._is_write_scheduled = False
        self._write_log()
