"""Measures for how long a stream has waited for its worker's next token. See journal/postponed-deadlines.md."""

from math import inf

from nobleflow.protocol.pauses import PauseDetector
from nobleflow.scheduling.handoff.job_proxy import ManagedStream


class TokenWait:
    """Only a token restarts it. It does not count the time in which the leader would not have accepted one.

    That is a stall of this process, the absence of a verified reader, and the wait for a grammar's verdict.
    """

    __slots__ = ("_last_token_at", "_pauses", "_stream", "_updated_at", "is_needed", "seconds", "started_at")

    def __init__(self, pauses: PauseDetector, stream: ManagedStream, now: float) -> None:
        self._pauses = pauses
        self._stream = stream
        self._last_token_at = stream.last_token_at
        self._updated_at = pauses.convert_to_running_time(now)
        self.is_needed = False
        self.seconds, self.started_at = 0.0, -inf
        """As of the last `update`. The start is postponed by the time that did not count."""

    def set_needed(self, is_needed: bool) -> None:
        """Set whether the stream takes tokens. Call `update` first."""
        self.is_needed = is_needed

    def update(self, now: float) -> float:
        """Return how much running time since the previous call did not count."""
        if (last_token_at := self._stream.last_token_at) != self._last_token_at:
            self._last_token_at, self.seconds = last_token_at, 0.0
            self._updated_at = self._pauses.convert_to_running_time(last_token_at)
        running_time = self._pauses.convert_to_running_time(now)
        elapsed_seconds, self._updated_at = running_time - self._updated_at, running_time
        uncounted_seconds = 0.0 if self.is_needed and not self._stream.awaits_verdict else elapsed_seconds
        self.seconds += elapsed_seconds - uncounted_seconds
        self.started_at = now - self.seconds
        return uncounted_seconds
