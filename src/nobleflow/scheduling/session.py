"""One worker's connection after its `Hello`: applies its frames, and the commands of its jobs' leaders."""

import msgspec

from nobleflow.cluster.lease import SourceLease
from nobleflow.protocol.worker import (
    MAX_RUN_TOKENS,
    REPORT_INTERVAL_SECONDS,
    Accepted,
    Assign,
    Extend,
    JobRun,
    JobStatus,
    PrefillProgress,
    Prepare,
    Refused,
    Report,
    Stop,
)
from nobleflow.scheduling.context import SessionContext
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.job import Job
from nobleflow.scheduling.job_table import JobTable
from nobleflow.scheduling.messages import AssignJob, ExtendJob, PrepareJob, Priority, RelayRun, RequestSlot
from nobleflow.scheduling.monitor import WorkerMonitor
from nobleflow.scheduling.pool import WorkerPool
from nobleflow.scheduling.worker_state import WorkerState

_REFUSAL_BACKOFF_SECONDS = 0.2


class ProtocolError(Exception):
    """The worker broke the protocol, which costs it the connection."""


class WorkerSession:
    __slots__ = (
        "_context",
        "_receipts",
        "_step_count",
        "connection",
        "is_closed",
        "jobs",
        "known_router_urls",
        "monitor",
        "next_move_at",
        "next_review_at",
        "pool",
        "worker",
    )

    def __init__(
        self, context: SessionContext, pool: WorkerPool, worker: WorkerState, connection: WorkerConnection, now: float
    ) -> None:
        self._context = context
        self.pool = pool
        self.worker = worker
        self.connection = connection
        self.jobs = JobTable(context, pool, worker)
        self.monitor = WorkerMonitor(context, pool, worker, self.jobs, connection, now)
        self.is_closed = False
        self.known_router_urls: list[str] = []
        self._step_count = -1
        self._receipts: dict[int, str] = {}
        """By handle."""
        self.next_review_at = self.next_move_at = now

    # Frames from the worker.

    def receive_report(self, report: Report) -> None:
        """The hottest path of the system."""
        context, worker = self._context, self.worker
        detector, jobs = worker.detector, worker.jobs
        detector.heard_at = now = context.clock.monotonic()
        for progress in report.prefills:
            self._record_prefill(progress, now)
        for run in report.runs:
            job = jobs.get(self._receipts.get(run.handle, ""))
            if job and run.early_prefix_token_count is not None:
                self._record_early_run(job, run, now)
                continue
            if job is None or run.epoch != job.epoch or job.awaits_assign or run.offset > job.next_offset:
                # In flight when the job was stopped or a resend was requested. It is no progress.
                continue
            end_offset = run.offset + len(run.token_ids)
            if end_offset > job.next_offset:
                job.next_offset = end_offset
                job.progress_at = now
                if job.is_stalled or job.prefill_position < job.context_token_count:
                    self._record_decoding(job, now)
            elif end_offset < job.next_offset or run.finish_reason is None:
                continue
            self._forward_run(job, run, now)
            if run.finish_reason is not None:
                job.has_sent_last_token = True
                self.jobs.release_slot(job)
        if report.ping_sequence:
            worker.pings.record_echo(report, now)
        has_stepped = report.step_count != self._step_count
        if (detector.is_silent or detector.is_overdue) and detector.clear_suspicion(has_stepped=has_stepped):
            self.jobs.publish_condition(now)
        if has_stepped:
            self._step_count = report.step_count
            step_seconds = report.step_seconds
            if worker.prefilling_jobs:
                step_seconds = max(step_seconds, worker.predict_chunk_seconds())
            detector.expect_step(step_seconds, now)
        is_busy = worker.used_slot_count > worker.held_slot_count
        detector.expect_report(REPORT_INTERVAL_SECONDS if is_busy else worker.pings.idle_interval_seconds)

    def receive_accepted(self, accepted: Accepted, now: float) -> None:
        worker = self.worker
        self._receipts[accepted.handle] = accepted.receipt
        job = worker.jobs.get(accepted.receipt)
        if job is None or not job.is_prepared or job.is_accepted:
            return
        self._expect_first_step(now)
        job.is_accepted = True
        job.progress_at = now
        job.prompt_token_count = accepted.prompt_token_count
        job.context_token_count = max(1, accepted.prompt_token_count + job.prefix_token_count)
        if worker.prefilling_jobs[0] is job:
            worker.prefill_progress_at = now
        worker.detector.heard_at = now
        worker.detector.expect_report(REPORT_INTERVAL_SECONDS)
        self.jobs.send_report(job, now)

    def receive_refused(self, refused: Refused, now: float) -> None:
        job = self.worker.jobs.get(refused.receipt)
        if job is None:
            return
        if refused.reason == "failed":
            self._start_quarantine("failed", now)
        elif refused.reason in ("invalid_prompt", "invalid_request"):
            # The request may be at fault, so the worker stays available for other streams.
            job.prompt_token_count = refused.prompt_token_count
        else:
            self.suspend_offers(now + _REFUSAL_BACKOFF_SECONDS)
        self.jobs.send_report(job, now, "lost", refused.reason)
        self.jobs.remove_job(job)
        # The refusal may answer an earlier Prepare for this receipt, while the worker accepts the latest one.
        self.connection.send_frame(Stop(job.receipt))

    def restore_job(self, status: JobStatus, now: float) -> None:
        """Adopt a job from an earlier connection, and search for its leader."""
        lease = SourceLease(status.receipt, self._context.outbox.local_id, None, now)
        context_token_count = status.prompt_token_count + status.prefix_token_count
        job = Job(status.receipt, lease, context_token_count, now, status.epoch, status.prompt_token_count)
        job.prefix_token_count = status.prefix_token_count
        job.is_prepared = job.is_accepted = True
        job.holds_slot = not status.is_finished
        # Hello does not tell the position. The first progress or token corrects it, and is not used as a sample.
        job.prefill_position = context_token_count if status.is_finished else 0
        job.is_restored = True
        self._receipts[status.handle] = status.receipt
        self.jobs.add_job(job)
        self.jobs.send_report(job, now)

    # Commands from leaders.

    def hold_slot(self, request: RequestSlot, leader_id: int, now: float) -> None:
        lease = SourceLease(request.receipt, self._context.outbox.local_id, leader_id, now)
        job = Job(request.receipt, lease, max(1, request.context_token_count), now, wallet_id=request.wallet_id)
        job.priority = Priority.ADMISSION if request.priority == Priority.ADMISSION else Priority.HANDOFF
        self.jobs.add_job(job)

    def preempt_job(self, job: Job, now: float) -> None:
        self.jobs.send_report(job, now, "lost", "preempted")
        self.stop_job(job, now)

    def prepare_job(self, job: Job, command: PrepareJob, now: float) -> None:
        if job.is_prepared:
            return
        self.jobs.mark_prepared(job, now)
        job.progress_at = now
        job.prefix_token_count = len(command.prefix_token_ids)
        request = msgspec.Raw(command.generation_request)
        self.connection.send_frame(Prepare(job.receipt, request, command.max_tokens, command.prefix_token_ids))
        self.worker.detector.expect_reply(now)

    def extend_job(self, job: Job, command: ExtendJob, now: float) -> None:
        token_count = command.prefix_offset + len(command.prefix_token_ids)
        if job.epoch or not job.is_prepared or not command.prefix_offset <= job.prefix_token_count <= token_count:
            return
        if (token_count, command.decodes) != (job.prefix_token_count, job.decodes):
            new_token_ids = command.prefix_token_ids[job.prefix_token_count - command.prefix_offset :]
            self.connection.send_frame(Extend(job.receipt, job.prefix_token_count, new_token_ids, command.decodes))
            if job.is_accepted:
                self._expect_first_step(now + self.worker.estimates.round_trip_seconds)
            self._extend_prefix(job, token_count, now)
            job.decodes = command.decodes
            self.jobs.send_report(job, now)

    def assign_job(self, job: Job, command: AssignJob, now: float) -> None:
        if not job.is_accepted or job.epoch not in (0, command.epoch):
            return
        self._expect_first_step(now + self.worker.estimates.round_trip_seconds)
        start_offset = command.prefix_offset + len(command.prefix_token_ids)
        if not job.epoch:
            self._extend_prefix(job, start_offset, now)
        early_token_ids = job.early_token_ids if command.next_offset == job.prefix_token_count else []
        job.early_token_ids = []
        if job.awaits_assign or job.has_sent_last_token:
            job.progress_at = now
        job.epoch = command.epoch
        job.next_offset = command.next_offset + len(early_token_ids)
        job.reviewed_offset = -1
        job.awaits_assign = job.has_sent_last_token = False
        self.connection.send_frame(
            Assign(job.receipt, command.epoch, command.prefix_offset, command.prefix_token_ids, job.next_offset)
        )
        if early_token_ids:
            self._forward_run(job, JobRun(0, job.epoch, command.next_offset, early_token_ids), now)

    def stop_job(self, job: Job, now: float) -> None:
        detector = self.worker.detector
        if job.is_prepared:
            self.connection.send_frame(Stop(job.receipt))
        self.jobs.remove_job(job)
        if job.is_stalled or (detector.is_overdue and self.worker.used_slot_count == self.worker.held_slot_count):
            detector.is_overdue = False
            self._start_quarantine("no_progress", now)
        elif job.has_sent_last_token:
            self._context.penalties.record_finished_job(self.worker.worker_id, now)

    def suspend_offers(self, until: float) -> None:
        self.worker.backoff_until = max(self.worker.backoff_until, until)
        self.pool.update_free_slots(self.worker)

    def _start_quarantine(self, cause: str, now: float) -> None:
        self.suspend_offers(self._context.penalties.start_quarantine(self.worker.worker_id, cause, now))

    def _extend_prefix(self, job: Job, token_count: int, now: float) -> None:
        """The worker prefills the added tokens, and discards its early ones."""
        if token_count > job.prefix_token_count:
            if not job.is_prefilling:
                self.jobs.enqueue_prefill(job, now + self.worker.estimates.round_trip_seconds)
                job.progress_at = now
            job.context_token_count += token_count - job.prefix_token_count
            job.prefix_token_count = token_count
            job.early_token_ids, job.has_early_tokens = [], False

    # Tokens, progress and deadlines.

    def _forward_run(self, job: Job, run: JobRun, now: float) -> None:
        context, leader_id = self._context, job.lease.source_id
        if leader_id == context.outbox.local_id:
            context.receive_local_run(job.receipt, self.worker.worker_id, run, now)
        elif leader_id is not None:
            context.outbox.send(leader_id, RelayRun(job.receipt, self.worker.worker_id, run))

    def _record_early_run(self, job: Job, run: JobRun, now: float) -> None:
        """Keep up to one run's worth. The worker sends the rest, and its finish reason, again after `Assign`."""
        is_current = job.is_accepted and not job.epoch and run.early_prefix_token_count == job.prefix_token_count
        if is_current and run.offset == job.prefix_token_count + len(job.early_token_ids):
            job.early_token_ids += run.token_ids[: MAX_RUN_TOKENS - len(job.early_token_ids)]
            if not job.has_early_tokens and (run.token_ids or run.finish_reason):
                job.has_early_tokens = True
                self._record_decoding(job, now)

    def _record_prefill(self, progress: PrefillProgress, now: float) -> None:
        worker = self.worker
        job = worker.jobs.get(self._receipts.get(progress.handle, ""))
        if job is None or not job.is_accepted:
            return
        position = min(progress.position, job.context_token_count)
        if position <= job.prefill_position:
            return
        if not job.is_restored:
            worker.estimates.record_prefill(job.prefill_position, position, now - worker.prefill_progress_at)
        worker.prefill_progress_at = job.progress_at = now
        job.prefill_position = position
        if not job.is_prefilling:
            worker.prefilling_jobs.remove(job)
        if job.awaits_assign or job.is_stalled:
            job.is_stalled = False
            self.jobs.send_report(job, now)

    def _record_decoding(self, job: Job, now: float) -> None:
        """A token proves that the job's prefill is complete and that it is not stalled."""
        self.jobs.dequeue_prefill(job)
        job.is_stalled = False
        self.jobs.send_report(job, now)

    def _expect_first_step(self, now: float) -> None:
        """Start the step deadline if the generator was idle until `now`."""
        worker = self.worker
        if not any(job.needs_steps for job in worker.jobs.values()):
            worker.detector.expect_step(worker.estimates.decode_step_seconds, now)
