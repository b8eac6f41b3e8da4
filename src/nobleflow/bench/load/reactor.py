"""Runs the sockets and timers of all clients and workers from one asyncio timer, and measures how late they run."""

import asyncio
import time

from bench_fastpath import Poller, TimerQueue

from nobleflow.bench.history import LATE_THRESHOLD_SECONDS

TICK_SECONDS = 0.002


class Reactor:
    def __init__(self) -> None:
        self.poller = Poller()
        self.timer_queue = TimerQueue()
        self._loop = asyncio.get_running_loop()
        self._polled_at = self._timers_end_time = self._recorded_at = time.monotonic()
        self._max_lag_seconds = 0.0
        self._late_seconds = 0.0
        self._handle = self._loop.call_later(0, self._run_tick)

    def take_lag(self) -> tuple[float, float]:
        """Return the longest lag and the seconds spent late, since the previous call."""
        lag = self._max_lag_seconds, self._late_seconds
        self._max_lag_seconds = self._late_seconds = 0.0
        return lag

    def close(self) -> None:
        self._handle.cancel()

    def _run_tick(self) -> None:
        self._handle = self._loop.call_later(TICK_SECONDS, self._run_tick)
        previous_poll_time, self._polled_at = self._polled_at, time.monotonic()
        self.poller.poll()
        self._record_lag(previous_poll_time)
        # Timers run at the nearest tick, so that rounding does not lengthen the injected delays.
        end_time = self._polled_at + TICK_SECONDS / 2
        while (start_time := self._timers_end_time) < end_time:
            self._timers_end_time = min(start_time + TICK_SECONDS, end_time)
            self.timer_queue.run_until(self._timers_end_time)
            self._record_lag(start_time)

    def _record_lag(self, ready_since: float) -> None:
        """An upper bound: all that was just handled counts as ready at `ready_since`, and as handled only now."""
        previous_time, self._recorded_at = self._recorded_at, time.monotonic()
        self._max_lag_seconds = max(self._max_lag_seconds, self._recorded_at - ready_since)
        self._late_seconds += max(0.0, self._recorded_at - max(ready_since + LATE_THRESHOLD_SECONDS, previous_time))
