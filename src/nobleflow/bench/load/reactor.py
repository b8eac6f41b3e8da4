"""Runs the sockets and timers of all clients and workers from one asyncio timer, and measures how late they run."""

import asyncio
import time

from bench_fastpath import Poller, TimerQueue

from nobleflow.bench.lag_limits import LATE_THRESHOLD_SECONDS

TICK_SECONDS = 0.002


class Reactor:
    def __init__(self) -> None:
        self.poller = Poller()
        self.timer_queue = TimerQueue()
        self._loop = asyncio.get_running_loop()
        self._polled_at = time.monotonic()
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
        # Timers run at the nearest tick, so that rounding does not lengthen the injected delays.
        self.timer_queue.run_until(self._polled_at + TICK_SECONDS / 2)
        # An upper bound: whatever became ready since the previous poll counts as handled only now.
        lag_seconds = time.monotonic() - previous_poll_time
        self._max_lag_seconds = max(self._max_lag_seconds, lag_seconds)
        if lag_seconds > LATE_THRESHOLD_SECONDS:
            self._late_seconds += min(lag_seconds - LATE_THRESHOLD_SECONDS, self._polled_at - previous_poll_time)
