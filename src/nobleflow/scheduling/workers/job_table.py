"""One worker's jobs: their rows, their slots in the pool, and the reports to their leaders."""

from typing import Literal

from nobleflow.dataplane.liveness import expect_report
from nobleflow.dataplane.reviews import IDLE_JOB_SECONDS
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.messages import Condition, JobRefusal, JobReport, Priority
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState

_FULL_RATE_SEARCH_COUNT = 8
"""A worker can invent the jobs of its `Hello`, so those beyond this count search for their leaders ever less often."""


class JobTable:
    def __init__(
        self, context: SessionContext, pool: WorkerPool, worker: WorkerState, connection: WorkerConnection
    ) -> None:
        self._context = context
        self.pool = pool
        self.worker = worker
        self._connection = connection
        self._urgent_jobs: set[Job] = set()

    def add_job(self, job: Job, now: float) -> None:
        worker = self.worker
        job.row = self._context.ingress.add_job(job, job.row, worker.row)
        job.progress_at = now
        worker.jobs[job.receipt] = job
        if job.is_restored:
            job.lease.search_slowdown = max(1, len(worker.jobs) / _FULL_RATE_SEARCH_COUNT)
        self._context.leases.add_lease(job.lease, job)
        if job.is_prefilling:
            worker.enqueue_prefill(job, now)
        if job.holds_slot:
            self.pool.add_job(job, worker)

    def classify_job(self, job: Job, wallet_id: str, priority: Priority, now: float, age_seconds: float = 0.0) -> None:
        if (wallet_id, priority) == (job.wallet_id, job.priority):
            return
        if job.holds_slot:
            self.pool.remove_job(job, self.worker)
        job.wallet_id, job.priority, job.classified_at = wallet_id, priority, now - age_seconds
        if job.holds_slot:
            self.pool.add_job(job, self.worker)
            self.worker.sort_prefills(now)

    def mark_prepared(self, job: Job, now: float) -> None:
        """The held slot becomes firm, and its prefill moves ahead of those that are still only held."""
        self.worker.prefilling_jobs.remove(job)
        self.worker.held_slot_count -= 1
        job.is_prepared, job.prepared_at = True, now
        self.worker.enqueue_prefill(job, now)
        if job.priority is Priority.ADMISSION and job.holds_slot:
            self.pool.confirm_admission(job)
            job.priority = Priority.HANDOFF
        elif not job.is_standby:
            self.classify_job(job, job.wallet_id, Priority.HANDOFF, now)

    def set_urgent(self, job: Job, *, is_urgent: bool) -> None:
        """A job is urgent while a stalled stream waits for its first token."""
        if is_urgent != (job in self._urgent_jobs):
            self._urgent_jobs ^= {job}
            job.row.is_watched |= is_urgent
            self._connection.set_urgent(bool(self._urgent_jobs))

    def remove_job(self, job: Job) -> None:
        self.set_urgent(job, is_urgent=False)
        if job.is_prepared and not job.is_accepted:
            self.worker.record_withdrawal(job.receipt, self._context.clock.monotonic())
        if job.is_prepared and job.is_prefilling:
            self.worker.record_stopped_prefill(self._context.clock.monotonic())
        self.release_slot(job)
        del self.worker.jobs[job.receipt]
        self._context.leases.remove_lease(job.lease)
        job.row = self._context.ingress.jobs.release_row(job.row)

    def release_slot(self, job: Job) -> None:
        worker = self.worker
        worker.dequeue_prefill(job)
        if job.holds_slot:
            job.holds_slot = False
            self.pool.remove_job(job, worker)
            if worker.used_slot_count == worker.held_slot_count and not worker.is_silent:
                expect_report(worker.row)

    def abandon_jobs(self, condition: Literal["lost", "detached"], now: float) -> None:
        for job in list(self.worker.jobs.values()):
            self.send_report(job, now, condition)
            self.remove_job(job)

    def report_idle_job(self, job: Job, now: float) -> None:
        """A job that sends neither renewals nor tokens must still be compared with its stream.

        One without a reader only waits, and a local leader's next command cannot be lost.
        """
        if job.priority is Priority.UNREAD and job.lease.is_local:
            return
        is_idle = now - job.progress_at > IDLE_JOB_SECONDS and job.lease not in self._context.leases.ungrouped
        if is_idle and not (job.is_standby and job.lease.is_local and not job.is_prefilling):
            self.send_report(job, now)

    def publish_condition(self, now: float) -> None:
        self.pool.update_free_slots(self.worker)
        for job in self.worker.jobs.values():
            self.send_report(job, now)

    def send_report(
        self, job: Job, now: float, condition: Condition | None = None, refusal: JobRefusal | None = None
    ) -> None:
        worker = self.worker
        condition = condition or worker.get_condition(job)
        if condition in ("silent", "overdue", "lost") and not refusal and self._context.health.is_suspect(now):
            condition = "detached"
        has_heard_leader = job.lease.is_local or job.lease.confirmed_at > worker.suspected_at
        report = JobReport(
            job.receipt,
            worker.worker_id,
            worker.connection_number,
            job.epoch,
            condition,
            job.is_accepted,
            job.awaits_assign,
            job.prefix_token_count,
            job.prompt_token_count,
            worker.predict_assign_seconds(job, now),
            job.next_offset,
            job.has_sent_last_token,
            job.decodes,
            job.has_early_tokens,
            refusal,
            job.priority,
            worker.estimates.predict_token_seconds(job.context_token_count),
            self._context.leases.start_renewal(job.lease),
            job.is_restored,
            has_heard_leader and (worker.is_silence_confirmed or not worker.is_silent),
            job.is_preparing,
            self._connection.secret_id if job.is_restored else "",
            self._context.outbox.has_recent_delay(now),
            job.cached_token_count,
            job.is_refused_by_registry,
        )
        job.lease.send_renewal(self._context.outbox, report, now)


def _rank_prefill(job: Job) -> tuple[bool, bool, float]:
    return job.is_standby, not job.is_prepared, job.prepared_at
