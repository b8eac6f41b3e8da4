"""Failure detection for one worker connection: late reports, late steps, stalled jobs and slow decoding.

Silence of tokens alone is a poor signal, because another stream's prefill blocks decoding. So reports and generator
steps have separate deadlines, both derived from what was measured on this worker. The data plane moves them with each
report; this class decides what a missed one means.
"""

from math import inf

from nobleflow.dataplane.liveness import MAX_MARGIN_SECONDS, expect_report, expect_step, update_margin
from nobleflow.protocol.worker import PING_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS
from nobleflow.scheduling.config import LATE_ACCEPTANCE_SECONDS, REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.policy.gaps import MIN_GAP_SECONDS
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.job_table import JobTable

_INITIAL_ROUND_TRIP_SECONDS = 0.1
_SLOW_PERIOD_SECONDS = 15.0
_SLOW_REVIEW_COUNT = 4


class FailureDetector:
    def __init__(self, context: SessionContext, jobs: JobTable, now: float) -> None:
        self._context = context
        self._config = config = context.config
        self._jobs = jobs
        self._worker = jobs.worker
        self._slow_review_count = 0
        row = jobs.worker.row
        row.silence_timeout_seconds = 0.0 if config.speculative_standby else config.silence_timeout_seconds
        row.round_trip_seconds = row.deviation_seconds = _INITIAL_ROUND_TRIP_SECONDS
        update_margin(row)
        row.heard_at = row.reviewed_at = now
        row.idle_interval_seconds = row.requested_idle_interval_seconds = PING_INTERVAL_SECONDS
        row.report_deadline = now + 2 * PING_INTERVAL_SECONDS + max(row.margin_seconds, row.silence_timeout_seconds)
        row.step_deadline, row.step_count, row.report_delay_seconds = inf, -1, REPORT_INTERVAL_SECONDS

    def expect_reply(self, now: float) -> None:
        """A frame was sent at `now` that the worker answers at once."""
        row = self._worker.row
        if not (row.silence_timeout_seconds or row.is_silent):
            row.report_deadline = min(row.report_deadline, now + row.round_trip_seconds + row.margin_seconds)

    def expect_first_step(self, now: float) -> None:
        """Start the step deadline if the generator was idle until `now`."""
        if not self._needs_steps():
            expect_step(self._worker.row, self._worker.estimates.decode_step_seconds, now)

    def finish_report(self, now: float, *, has_stepped: bool) -> None:
        """Revise the deadlines after `IngressEvent.REPORTED`."""
        worker, row = self._worker, self._worker.row
        is_false_alarm = row.is_silent or (worker.is_overdue and has_stepped)
        if row.is_silent and now - worker.suspected_at > MIN_GAP_SECONDS and not self._context.may_cause_gaps(now):
            worker.history.record_gap(now)
        row.is_silent = False
        row.is_watched = worker.is_overdue = worker.is_overdue and not has_stepped
        if is_false_alarm:
            # It widens the margin, with a half-life of about a minute.
            row.false_alarm_seconds = min(2 * row.false_alarm_seconds + 0.04, MAX_MARGIN_SECONDS)
            update_margin(row)
            self._jobs.publish_condition(now)
        row.min_step_seconds = worker.predict_chunk_seconds()
        if has_stepped:
            expect_step(row, max(row.reported_step_seconds, row.min_step_seconds), now)
        expect_report(row)

    def expire_deadlines(self, read_at: float, now: float) -> None:
        """A deadline passed before `read_at`."""
        worker, row = self._worker, self._worker.row
        row.step_deadline = inf
        if read_at > row.report_deadline:
            row.report_deadline, row.is_silent = inf, True
            worker.is_silence_confirmed = False
        elif self._needs_steps():
            worker.is_overdue = True
        else:
            return
        row.is_watched, worker.suspected_at = True, read_at
        self._jobs.publish_condition(now)

    def postpone_deadlines(self, stall_seconds: float, now: float) -> None:
        """This process has stalled. The data plane compares monotonic times, so they are moved here.

        The worker may be looking for another router. It gets the time for that once for each silence.
        """
        row = self._worker.row
        if row.heard_at > row.pings_valid_since:  # That is the end of the previous stall.
            row.report_deadline = max(row.report_deadline, now + REATTACHMENT_TIMEOUT_SECONDS)
            row.step_deadline = max(row.step_deadline, now + REATTACHMENT_TIMEOUT_SECONDS)
        else:
            row.report_deadline += stall_seconds
            row.step_deadline += stall_seconds
        row.pings_valid_since, row.prefill_progress_at = now, min(row.prefill_progress_at + stall_seconds, now)
        for job in self._worker.jobs.values():
            job.progress_at, job.row.reviewed_offset = min(job.progress_at + stall_seconds, now), -1

    def check_worker(self, step_seconds: float | None, now: float) -> None:
        """End expired suspensions, and check each job's progress and the last period's time per decode step."""
        worker = self._worker
        if -inf < worker.backoff_until < now:
            worker.backoff_until = -inf
            self._jobs.pool.update_free_slots(worker)
        for job in worker.jobs.values():
            if not job.is_stalled and self._has_stalled(job, now):
                job.is_stalled = job.row.is_watched = True
                self._jobs.send_report(job, now)
            else:
                self._jobs.report_idle_job(job, now)
        self._check_decode_speed(step_seconds, now)
        worker.row.needs_review = worker.backoff_until > -inf or worker.is_slow or self._slow_review_count > 0

    def _needs_steps(self) -> bool:
        return any(job.needs_steps for job in self._worker.jobs.values())

    def _has_stalled(self, job: Job, now: float) -> bool:
        worker = self._worker
        # A job that waits in the prefill queue advances with the queue.
        progress_at = max(job.progress_at, worker.prefill_progress_at) if job.is_prefilling else job.progress_at
        late_seconds = now - progress_at - self._config.progress_timeout_seconds
        if late_seconds <= 0 or not job.expects_progress:
            return False
        if not job.is_accepted:  # Its leader stops it sooner if it is the stream's first attempt.
            return now - progress_at > LATE_ACCEPTANCE_SECONDS
        return late_seconds > worker.predict_longest_step_seconds()

    def _check_decode_speed(self, step_seconds: float | None, now: float) -> None:
        worker, was_slow, slow_step_seconds = self._worker, self._worker.is_slow, self._jobs.pool.slow_step_seconds
        if worker.slow_until < now or (step_seconds is not None and step_seconds < slow_step_seconds / 2):
            worker.slow_until = -inf
        if step_seconds is not None:
            # A period has only one or two tokens of a slow worker, so a single sample can be too low by half.
            is_slow = max(step_seconds, worker.estimates.decode_step_seconds) > slow_step_seconds
            self._slow_review_count = self._slow_review_count + 1 if is_slow else 0
            if self._slow_review_count >= _SLOW_REVIEW_COUNT:
                worker.slow_until = now + _SLOW_PERIOD_SECONDS
        if worker.is_slow != was_slow:
            self._jobs.publish_condition(now)
