"""Limits deferrable work to a share of the event loop."""

from math import inf

_PAUSE_PER_WORK_SECOND = 3
_BURST_WORK_SECONDS = 0.02


class TimeBudget:
    """A token bucket that admits work for a quarter of the time. Work is charged afterwards, by its duration."""

    def __init__(self) -> None:
        self.ready_at = -inf

    def charge_work(self, work_seconds: float, now: float) -> None:
        earliest_time = now - _PAUSE_PER_WORK_SECOND * _BURST_WORK_SECONDS
        self.ready_at = max(self.ready_at, earliest_time) + _PAUSE_PER_WORK_SECOND * work_seconds
