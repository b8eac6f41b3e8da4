"""One timer wheel for the thousands of clients and workers of a load process.

It costs a list append per timer, runs timers of one tick in order of creation, and measures how late it runs.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable

TICKS_PER_SECOND = 1000
LATE_THRESHOLD_SECONDS = 0.02


class Timer:
    __slots__ = ("callback", "group")

    def __init__(self, callback: Callable[[], object], group: "TimerGroup") -> None:
        self.callback: Callable[[], object] | None = callback
        self.group = group

    def cancel(self) -> None:
        self.callback = None


class TimerWheel:
    def __init__(self) -> None:
        self.timers_by_tick: defaultdict[int, list[Timer]] = defaultdict(list)
        self.next_tick = int(time.monotonic() * TICKS_PER_SECOND)
        self._loop = asyncio.get_running_loop()
        self._max_lag_seconds = 0.0
        self._late_tick_count = 0
        self._handle = self._loop.call_later(0, self._run_due_timers)

    def take_lag(self) -> tuple[float, float]:
        """Return the longest lag and the seconds spent late, since the previous call."""
        lag = self._max_lag_seconds, self._late_tick_count / TICKS_PER_SECOND
        self._max_lag_seconds, self._late_tick_count = 0.0, 0
        return lag

    def close(self) -> None:
        self._handle.cancel()

    def _run_due_timers(self) -> None:
        self._handle = self._loop.call_later(1 / TICKS_PER_SECOND, self._run_due_timers)
        for tick in range(self.next_tick, int(time.monotonic() * TICKS_PER_SECOND) + 1):
            self.next_tick = tick + 1
            lag_seconds = time.monotonic() - tick / TICKS_PER_SECOND
            self._max_lag_seconds = max(self._max_lag_seconds, lag_seconds)
            self._late_tick_count += lag_seconds > LATE_THRESHOLD_SECONDS
            for timer in self.timers_by_tick.pop(tick, ()):
                if timer.group.held_timers is not None:
                    timer.group.held_timers.append(timer)
                elif (callback := timer.callback) is not None:
                    # Its owner usually keeps the timer, which would be a reference cycle.
                    timer.callback = None
                    callback()


class TimerGroup:
    """Timers that can be held together, which freezes a machine or one direction of its network."""

    __slots__ = ("_wheel", "held_timers")

    def __init__(self, wheel: TimerWheel) -> None:
        self._wheel = wheel
        self.held_timers: list[Timer] | None = None

    def call_later(self, delay: float, callback: Callable[[], object], /) -> Timer:
        return self.call_at(time.monotonic() + delay, callback)

    def call_at(self, monotonic_time: float, callback: Callable[[], object]) -> Timer:
        wheel = self._wheel
        tick = int(monotonic_time * TICKS_PER_SECOND)
        timer = Timer(callback, self)
        wheel.timers_by_tick[tick if tick > wheel.next_tick else wheel.next_tick].append(timer)
        return timer

    def hold(self) -> None:
        self.held_timers = []

    def release(self) -> None:
        """Run the timers that became due meanwhile, in order."""
        timers, self.held_timers = self.held_timers or [], None
        for timer in timers:
            if timer.callback is not None:
                timer.callback()
