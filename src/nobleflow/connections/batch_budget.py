"""The time for the read queues in one pass of the event loop. See journal/work-accounting.md."""

import time
from collections.abc import Callable

OTHER_WORK_SHARE = 0.25
"""A saturated process thus keeps four fifths of its time for open streams and peers."""
MIN_BATCH_SECONDS = 0.001
"""Passes without other work are short, so the queues also get all time that would be idle."""
MAX_BATCH_SECONDS = 0.02
BACKLOG_FACTOR = 3.0
"""Users whose requests are not even refused keep retrying, which costs more in the end (journal/cpu-overload.md)."""
BURST_WORK_SHARE = 1.5
MAX_CREDIT_SECONDS = 0.75
CREDIT_PER_SECOND = 0.2
"""The queues save the unused part of their fifth for a failed router's clients (journal/failover-phases.md)."""
STARTUP_BATCH_SECONDS = 0.06
"""After a restart of all routers, nearly every stream is waiting for a handshake (journal/reconnect-storms.md)."""
STARTUP_SECONDS = 15.0


class BatchBudget:
    """The tables of a process share one, so that neither takes the other's batches for other work."""

    def __init__(
        self,
        has_failing_peer: Callable[[], bool] = lambda: False,
        awaits_election: Callable[[], bool] = lambda: False,
    ) -> None:
        """Only `has_failing_peer` allows a burst, which any other storm of handshakes would use to stall streams.

        While `awaits_election` holds, batches are short, because each of its seven messages waits for a pass.
        """
        self._has_failing_peer = has_failing_peer
        self._awaits_election = awaits_election
        self._startup_end_time = time.monotonic() + STARTUP_SECONDS
        self._queue_seconds = self._credit_seconds = 0.0
        self._credited_at = time.monotonic()

    def record_queue_work(self, cpu_seconds: float) -> None:
        self._queue_seconds += cpu_seconds
        self._credit_seconds -= cpu_seconds

    def expects_resumes(self, now: float) -> bool:
        return now < self._startup_end_time or self._has_failing_peer()

    def measure_other_work(self, cpu_seconds: float) -> float:
        """Return how much of the thread's `cpu_seconds` was not for the queues."""
        return cpu_seconds - self._queue_seconds

    def choose_batch_seconds(
        self,
        other_seconds: float,
        now: float,
        is_startup_delayed: Callable[[], bool],
        backlog_user_share: float = 0.0,
        *,
        is_flood: bool = False,
    ) -> float:
        """`other_seconds` is the other work since the table's previous batch.

        `backlog_user_share` is 0 unless the table has a backlog, and then the share of its work that is no flood.
        """
        credit_seconds = self._credit_seconds + CREDIT_PER_SECOND * (now - self._credited_at)
        self._credit_seconds, self._credited_at = min(max(credit_seconds, 0.0), MAX_CREDIT_SECONDS), now
        is_starting = now < self._startup_end_time
        if is_startup_delayed() if is_starting else self._awaits_election():
            return MIN_BATCH_SECONDS
        if is_starting and not is_flood:
            return STARTUP_BATCH_SECONDS
        burst_seconds = min(BURST_WORK_SHARE * other_seconds, self._credit_seconds, STARTUP_BATCH_SECONDS)
        seconds = min(max(OTHER_WORK_SHARE * other_seconds, MIN_BATCH_SECONDS), MAX_BATCH_SECONDS)
        seconds *= 1 + (BACKLOG_FACTOR - 1) * backlog_user_share
        return burst_seconds if burst_seconds > seconds and self._has_failing_peer() else seconds
