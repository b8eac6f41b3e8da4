"""The timed checks of one worker: late reports and steps, stalled jobs and slow decoding."""

from math import inf

from nobleflow.scheduling.context import SessionContext
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.job import Job
from nobleflow.scheduling.job_table import JobTable
from nobleflow.scheduling.pool import WorkerPool
from nobleflow.scheduling.worker_state import WorkerState

_SLOW_PERIOD_SECONDS = 15.0
_SLOW_REVIEW_COUNT = 4
_IDLE_REPORT_SECONDS = 0.5


class WorkerMonitor:
    __slots__ = ("_connection", "_context", "_jobs", "_pool", "_reviewed_at", "_slow_review_count", "_worker")

    def __init__(
        self,
        context: SessionContext,
        pool: WorkerPool,
        worker: WorkerState,
        jobs: JobTable,
        connection: WorkerConnection,
        now: float,
    ) -> None:
        self._context = context
        self._pool = pool
        self._worker = worker
        self._jobs = jobs
        self._connection = connection
        self._slow_review_count = 0
        self._reviewed_at = now

    def expire_deadlines(self, read_at: float, now: float) -> None:
        """Suspect the worker. Every frame that arrived before `read_at` has been received."""
        detector = self._worker.detector
        if read_at > detector.report_deadline:
            detector.report_deadline = detector.step_deadline = inf
            detector.is_silent = True
        else:
            detector.step_deadline = inf
            if not any(job.needs_steps for job in self._worker.jobs.values()):
                return
            detector.is_overdue = True
        self._jobs.publish_condition(now)

    def review_worker(self, now: float) -> None:
        """Send a ping, end expired penalties, and check each job's progress."""
        worker = self._worker
        ping = worker.pings.create_ping(self._context.token_hold_seconds, now, is_in_reserve=worker.is_in_reserve)
        self._connection.send_frame(ping)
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
            # A local lease needs no renewal, but a job that sends no tokens must still be compared with its stream.
            if job.lease.is_local and now - job.progress_at > _IDLE_REPORT_SECONDS:
                self._jobs.send_report(job, now)
        self._measure_decode_speed(now)

    def restart_reviews(self, now: float) -> None:
        """Discard the measurements in progress, which include a time when this process did not run."""
        self._worker.pings.discard_pending()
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
            job.is_stalled = True
            self._jobs.send_report(job, now)

    def _measure_decode_speed(self, now: float) -> None:
        """Use only review periods without a prefill, which would be mistaken for slow decoding."""
        worker = self._worker
        period_seconds = now - self._reviewed_at
        is_period_valid = not worker.prefilling_jobs and worker.prefill_progress_at < self._reviewed_at
        self._reviewed_at = now
        token_count = -1
        for job in worker.jobs.values():
            if job.needs_steps and job.reviewed_offset >= 0:
                token_count = max(token_count, job.next_offset - job.reviewed_offset)
            job.reviewed_offset = -1 if job.awaits_assign else job.next_offset
        if not is_period_valid or token_count < 0 or worker.detector.is_silent:
            return
        step_seconds = period_seconds / max(token_count, 0.5)
        if token_count:
            worker.estimates.record_decode_step(step_seconds)
        self._slow_review_count = self._slow_review_count + 1 if step_seconds > self._pool.slow_step_seconds else 0
        was_slow = worker.is_slow
        if self._slow_review_count >= _SLOW_REVIEW_COUNT:
            worker.slow_until = now + _SLOW_PERIOD_SECONDS
        elif step_seconds < self._pool.slow_step_seconds / 2:
            worker.slow_until = -inf
        if worker.is_slow != was_slow:
            self._jobs.publish_condition(now)
