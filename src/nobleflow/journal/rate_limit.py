"""A token bucket that may go into debt, for work whose size is known only afterwards."""

from math import inf

from nobleflow.protocol.pauses import RunningClock


class RateLimit:
    def __init__(self, clock: RunningClock, units_per_second: float, burst_seconds: float) -> None:
        self._clock = clock
        self._units_per_second = units_per_second
        self._burst_seconds = burst_seconds
        self._paid_until = -inf

    def is_exceeded(self) -> bool:
        return self._paid_until > self._clock.now

    def charge_units(self, unit_count: float) -> None:
        start_time = max(self._paid_until, self._clock.now - self._burst_seconds)
        self._paid_until = start_time + unit_count / self._units_per_second
