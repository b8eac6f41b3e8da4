"""Tells whether the drain must continue because a worker is still advancing a job."""

from collections.abc import Iterable

from nobleflow.worker.job import Job


class JobProgressWatcher:
    def __init__(self, last_start_time: float) -> None:
        """Jobs that appear after `last_start_time` are ignored, so that endless handoffs cannot prolong the drain."""
        self._last_start_time = last_start_time
        self._token_counts: dict[Job, int] = {}

    def detect_progress(self, jobs: Iterable[Job], now: float) -> bool:
        """Return whether a job has prefilled or generated tokens since the previous call."""
        previous_counts = self._token_counts
        self._token_counts = {
            job: job.prefill_position + len(job.token_ids)
            for job in jobs
            if now <= self._last_start_time or job in previous_counts
        }
        return any(count > previous_counts.get(job, 0) for job, count in self._token_counts.items())
