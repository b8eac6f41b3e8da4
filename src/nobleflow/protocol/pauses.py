"""Measures for how long this process has not run or not handled its input. timeouts.py has the thresholds.

See journal/one-owner-for-pauses-and-penalties.md and journal/postponed-deadlines.md.
"""

from bisect import bisect_left
from enum import Enum, auto
from math import inf
from operator import attrgetter
from typing import NamedTuple

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.timeouts import (
    LONG_PAUSE_SECONDS,
    MAX_BILLED_PAUSE_SECONDS,
    MAX_CLOCK_STEP_SECONDS,
    MAX_WAIT_STEP_SECONDS,
    MIN_ABSENCE_SECONDS,
    STALL_SECONDS,
)

_SAMPLE_SECONDS = 0.002
"""Reading the CPU clock is a system call, so the messages within this time share one."""
_MAX_STALL_COUNT = 256
"""Of those that are remembered. They span more running time than any timeout."""


class Pause(Enum):
    """Clients may have left meanwhile, and their workers' backlog may be read before their closes."""

    LATE = auto()
    """The process ran, but its event loop was late. A verification of remote readers would add to that load."""
    STOPPED = auto()
    """The process did not run: it was stopped, blocked or without a CPU."""
    LONG = auto()


class _Stall(NamedTuple):
    running_time: float
    """It was constant during the stall."""
    ended_at: float


class PauseDetector:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.read_at = self.checked_at = clock.monotonic()
        """The last two timeout checks. Timers can precede pending input, unless it predates `read_at`."""
        self._waited_seconds, self._timeout_factor = 0.0, 1.0
        self._stalls = [_Stall(self.checked_at, self.checked_at)]
        self.restart_measurement()

    def record_check(self, now: float, timeout_factor: float) -> None:
        """`timeout_factor` is that of the congestion monitor, and applies until the next check."""
        self._waited_seconds, self._timeout_factor = self.measure_waited_seconds(now), timeout_factor
        if now - self.checked_at > MAX_WAIT_STEP_SECONDS:
            self._stalls = [*self._stalls[-_MAX_STALL_COUNT:], _Stall(self.convert_to_running_time(now), now)]
        self.read_at, self.checked_at = self.checked_at, now

    def convert_to_running_time(self, time: float) -> float:
        """Map a monotonic time that is not in the future to a clock that stands still during this process's stalls.

        A stall therefore postpones every deadline on that clock by its own length, and needs no handler.
        """
        running_time, ended_at = self._stalls[-1]
        if time >= ended_at:
            return running_time + min(time, self.checked_at + MAX_WAIT_STEP_SECONDS) - ended_at
        index = bisect_left(self._stalls, time, key=attrgetter("ended_at"))
        running_time, ended_at = self._stalls[max(index - 1, 0)]
        return min(running_time + time - ended_at, self._stalls[index].running_time)

    def measure_running_seconds(self, since: float, now: float) -> float:
        return self.convert_to_running_time(now) - self.convert_to_running_time(since)

    def measure_waited_seconds(self, now: float) -> float:
        """Return a monotonic time that leaves out this process's stalls, and runs slower while peers are late."""
        return self._waited_seconds + min(now - self.checked_at, MAX_WAIT_STEP_SECONDS) / self._timeout_factor

    @property
    def check_interval_seconds(self) -> float:
        return self.checked_at - self.read_at

    @property
    def has_stalled(self) -> bool:
        """Between the last two checks."""
        return self.check_interval_seconds > STALL_SECONDS

    @property
    def has_paused_long(self) -> bool:
        return self.check_interval_seconds > LONG_PAUSE_SECONDS

    def is_check_overdue(self, now: float) -> bool:
        """After a stall, input can be read before the check that finds it."""
        return now - self.checked_at > STALL_SECONDS

    def restart_measurement(self) -> None:
        self._ran_at = self._polled_at = self._clock.monotonic()
        self._cpu_seconds = self._clock.thread_time()

    def detect_pause(self, now: float, *, is_timer: bool) -> Pause | None:
        """Only a timer shows that the event loop has polled the clients' sockets. Two are due in each tick."""
        unpolled_seconds = now - self._polled_at
        if not is_timer and unpolled_seconds <= MAX_BILLED_PAUSE_SECONDS and now < self._ran_at + _SAMPLE_SECONDS:
            return None
        cpu_seconds = self._clock.thread_time()
        elapsed_seconds, busy_seconds = now - self._ran_at, cpu_seconds - self._cpu_seconds
        self._ran_at, self._cpu_seconds = now, cpu_seconds
        if is_timer:
            self._polled_at = now
        if unpolled_seconds <= MAX_BILLED_PAUSE_SECONDS:
            return None
        if elapsed_seconds > LONG_PAUSE_SECONDS:
            return Pause.LONG
        return Pause.STOPPED if elapsed_seconds - busy_seconds > MAX_BILLED_PAUSE_SECONDS else Pause.LATE


class RunningClock:
    """Counts the time during which the event loop ran, so that a process never blames others for its own stall."""

    def __init__(self, clock: Clock) -> None:
        self.now = 0.0
        self.stall_ended_at = -inf
        """The value of `now` after the last stall of over MIN_ABSENCE_SECONDS."""
        self._clock = clock
        self._monotonic_time = clock.monotonic()

    def advance_time(self) -> None:
        monotonic_time = self._clock.monotonic()
        self.now += min(monotonic_time - self._monotonic_time, MAX_CLOCK_STEP_SECONDS)
        if monotonic_time - self._monotonic_time > MIN_ABSENCE_SECONDS:
            self.stall_ended_at = self.now
        self._monotonic_time = monotonic_time
