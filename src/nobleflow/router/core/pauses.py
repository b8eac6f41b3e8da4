"""Measures for how long a process has not handled its input. See journal/verification-after-pauses.md.

Clients may have left meanwhile, and their workers' backlog may be read before their closes.
"""

from enum import Enum, auto

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.timeouts import LONG_PAUSE_SECONDS, MAX_BILLED_PAUSE_SECONDS


class Pause(Enum):
    LATE = auto()
    """The process ran, but its event loop was late. A verification of remote readers would add to that load."""
    STOPPED = auto()
    """The process did not run: it was stopped, blocked or without a CPU."""
    LONG = auto()


class PauseDetector:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.restart_measurement()

    def restart_measurement(self) -> None:
        self._ran_at = self._polled_at = self._clock.monotonic()
        self._cpu_seconds = self._clock.thread_time()

    def detect_pause(self, now: float, *, is_timer: bool) -> Pause | None:
        """Only a timer shows that the event loop has polled the clients' sockets. Two are due in each tick."""
        cpu_seconds, unpolled_seconds = self._clock.thread_time(), now - self._polled_at
        elapsed_seconds, busy_seconds = now - self._ran_at, cpu_seconds - self._cpu_seconds
        self._ran_at, self._cpu_seconds = now, cpu_seconds
        if is_timer:
            self._polled_at = now
        if unpolled_seconds <= MAX_BILLED_PAUSE_SECONDS:
            return None
        if elapsed_seconds > LONG_PAUSE_SECONDS:
            return Pause.LONG
        return Pause.STOPPED if elapsed_seconds - busy_seconds > MAX_BILLED_PAUSE_SECONDS else Pause.LATE
