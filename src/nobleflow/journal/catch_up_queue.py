"""Paces the transfer of snapshots and archives, on the sender and on the receiver. See journal/compaction.md."""

from collections.abc import Callable, Hashable

from nobleflow.journal.rate_limit import RateLimit
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.pauses import RunningClock

CATCH_UP_BURST_SECONDS = 0.05
MAX_LOOP_SHARE = 0.1
_MAX_STEP_SECONDS = 0.02
"""A longer step is charged this much, so that a pause of the process does not make transfers time out."""


class CatchUpQueue:
    """Runs steps in order, for `MAX_LOOP_SHARE` of the time. No step starts after that share of a burst."""

    def __init__(self, clock: Clock, running_clock: RunningClock, bytes_per_second: int) -> None:
        self._clock = clock
        self._bytes_per_second = bytes_per_second
        self._time_limit = RateLimit(running_clock, 1, CATCH_UP_BURST_SECONDS)
        self._steps: dict[Hashable, Callable[[], None]] = {}

    def add_step(self, key: Hashable, step: Callable[[], None]) -> None:
        """`step` may run at once. It replaces a waiting step with the same `key`, so retries do not accumulate."""
        self._steps[key] = step
        self.run_steps()

    def charge_sent_bytes(self, size_bytes: int) -> None:
        """They are encoded and encrypted after the step, and share a link with tokens."""
        self._time_limit.charge_units(size_bytes / self._bytes_per_second)

    def run_steps(self) -> None:
        while self._steps and not self._time_limit.is_exceeded():
            start_time = self._clock.monotonic()
            self._steps.pop(next(iter(self._steps)))()
            self._time_limit.charge_units(min(self._clock.monotonic() - start_time, _MAX_STEP_SECONDS) / MAX_LOOP_SHARE)
