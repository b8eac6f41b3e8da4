"""Lets a parent notice that the event loop of a forked child has stopped."""

import asyncio
import mmap
import time

INTERVAL_SECONDS = 0.5
HANG_TIMEOUT_SECONDS = 20.0
"""A child whose event loop has not run for this long is killed, because its listeners still take connections."""


class Heartbeat:
    """One byte of shared memory, which the child sets and the parent clears. Create it before the fork."""

    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, 1)
        self._silence_seconds = 0.0
        self._measured_at: float | None = None

    def start_beating(self) -> None:
        """Call it in the child. It continues until the event loop is closed."""
        self._memory[0] = 1
        asyncio.get_running_loop().call_later(INTERVAL_SECONDS, self.start_beating)

    def measure_silence(self) -> float:
        """Return the seconds since the last beat, or 0 before the first. Call it in the parent, at short intervals.

        Time in which the parent did not run is left out, so that a pause of both processes is no evidence.
        """
        now = time.monotonic()
        if self._memory[0]:
            self._memory[0], self._silence_seconds, self._measured_at = 0, 0.0, now
        elif self._measured_at is not None:
            self._silence_seconds += min(now - self._measured_at, INTERVAL_SECONDS)
            self._measured_at = now
        return self._silence_seconds
