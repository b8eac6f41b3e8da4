"""The timed checks of one worker: expired penalties, stalled jobs and slow decoding."""

from math import inf

from nobleflow.dataplane.reviews import IDLE_JOB_SECONDS
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.job_table import JobTable
from nobleflow.scheduling.workers.worker_state import WorkerState

_SLOW_PERIOD_SECONDS = 15.0
_SLOW_REVIEW_COUNT = 4


class WorkerMonitor:
    __slots__ = ("_context", "_jobs", "_pool", "_slow_review_count", "_worker")

    def __init__(self, context: SessionContext, pool: WorkerPool, worker: WorkerState, jobs: JobTable) -> None:
        self._context = context
        self._pool = pool
        self._worker = worker
        self._jobs = jobs
        self._slow_review_count = 0

    def expire_deadlines(self, read_at: float, now: float) -> None:
        needs_steps = any(job.needs_steps for job in self._worker.jobs.values())
        if self._worker.detector.raise_suspicion(read_at, needs_steps=needs_steps):
            self._jobs.publish_condition(now)

    def review_worker(self, step_seconds: float | None, now: float) -> None:
        """End expired penalties, and check each job's progress and the last period's time per decode step."""
        worker = self._worker
        if -inf < worker.backoff_until < now:
            worker.backoff_until = -inf
            self._pool.update_free_slots(worker)
        if -inf < worker.slow_until < now:
            worker.slow_until = -inf
            self._jobs.publish_condition(now)
        progress_timeout_seconds = self._context.config.progress_timeout_seconds
        for job in worker.jobs.values():
            if now - job.progress_at > progress_timeout_seconds:
                self._check_stall(job, now)
            # A job that sends neither renewals nor tokens must still be compared with its stream.
            is_idle = now - job.progress_at > IDLE_JOB_SECONDS and job.lease not in self._context.leases.ungrouped
            if is_idle and not (job.is_standby and job.lease.is_local and not job.is_prefilling):
                self._jobs.send_report(job, now)
        if step_seconds is not None:
            self._check_decode_speed(step_seconds, now)
        worker.row.needs_review = worker.backoff_until > -inf or worker.is_slow or self._slow_review_count > 0

    def restart_reviews(self, now: float) -> None:
        """Discard the measurements in progress, which include a time when this process did not run."""
        self._worker.row.pings_valid_since = now
        self._worker.prefill_progress_at = now
        for job in self._worker.jobs.values():
            job.progress_at = now

    def _check_stall(self, job: Job, now: float) -> None:
        worker = self._worker
        if job.is_stalled or not job.expects_progress:
            return
        # A job that waits in the prefill queue advances with the queue.
        progress_at = max(job.progress_at, worker.prefill_progress_at) if job.is_prefilling else job.progress_at
        chunk_seconds = worker.predict_longest_step_seconds() if job.is_accepted else 0.0
        if now - progress_at > self._context.config.progress_timeout_seconds + chunk_seconds:
            job.is_stalled = job.row.is_watched = True
            self._jobs.send_report(job, now)

    def _check_decode_speed(self, step_seconds: float, now: float) -> None:
        worker = self._worker
        # A period has only one or two tokens of a slow worker, so a single sample can be too low by half.
        is_slow = max(step_seconds, worker.estimates.decode_step_seconds) > self._pool.slow_step_seconds
        self._slow_review_count = self._slow_review_count + 1 if is_slow else 0
        was_slow = worker.is_slow
        if self._slow_review_count >= _SLOW_REVIEW_COUNT:
            worker.slow_until = now + _SLOW_PERIOD_SECONDS
        elif step_seconds < self._pool.slow_step_seconds / 2:
            worker.slow_until = -inf
        if worker.is_slow != was_slow:
            self._jobs.publish_condition(now)
