"""One worker's connection after its `Hello`: applies its frames, and tells each job's leader what changed."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Literal

import msgspec

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import (
    PING_INTERVAL_SECONDS,
    REPORT_INTERVAL_SECONDS,
    Accepted,
    Assign,
    Claim,
    ClaimResult,
    JobRun,
    JobStatus,
    Ping,
    PrefillProgress,
    Prepare,
    Refused,
    Report,
    Stop,
)
from nobleflow.relay.lease import SourceLease
from nobleflow.relay.outbox import Outbox
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.estimates import compute_prefill_work
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.job import Job
from nobleflow.scheduling.messages import AssignJob, Condition, JobReport, PrepareJob, RelayRun, RequestSlot
from nobleflow.scheduling.pool import WorkerPool
from nobleflow.scheduling.worker_state import WorkerState

_REFUSAL_BACKOFF_SECONDS = 0.2
_SLOW_PERIOD_SECONDS = 15.0
_SLOW_REVIEW_COUNT = 4
_PREFILL_TOLERANCE = 3
_MAX_PENDING_PINGS = 8


class ProtocolError(Exception):
    """The worker broke the protocol, which costs it the connection."""


@dataclass(slots=True)
class SessionContext:
    """What all sessions of a process share."""

    config: SchedulingConfig
    clock: Clock
    outbox: Outbox
    leased_jobs: dict[Job, "WorkerSession"]
    """The jobs whose leader is remote or unknown."""
    token_hold_seconds: float = 0.0
    # The stream layer is built on top of the pools, and sets these two afterwards.
    receive_local_run: Callable[[str, JobRun, float], None] = field(init=False)
    """The shortcut for `RelayRun` when this process leads the stream: worker id, run and time."""
    answer_claim: Callable[[str, Claim, Callable[[ClaimResult], None]], None] = field(init=False)


class WorkerSession:
    __slots__ = (
        "_context",
        "_idle_interval_seconds",
        "_ping",
        "_ping_sent_at",
        "_reviewed_at",
        "_slow_review_count",
        "_step_count",
        "connection",
        "is_closed",
        "known_router_urls",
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
        self.is_closed = False
        self.known_router_urls: list[str] = []
        self._step_count = -1
        self._ping = Ping(0, 0.0, PING_INTERVAL_SECONDS)
        self._idle_interval_seconds = PING_INTERVAL_SECONDS
        self._slow_review_count = 0
        self._ping_sent_at: dict[int, float] = {}
        self._reviewed_at = self.next_review_at = self.next_move_at = now

    # Frames from the worker.

    def receive_report(self, report: Report) -> None:
        """The hottest path of the system. Raises ProtocolError if a run is malformed."""
        context, worker = self._context, self.worker
        detector, jobs = worker.detector, worker.jobs
        detector.heard_at = now = context.clock.monotonic()
        for progress in report.prefills:
            self._record_prefill(progress, now)
        for run in report.runs:
            job = jobs.get(run.receipt)
            if job is None or run.epoch != job.epoch or job.awaits_assign or run.offset > job.next_offset:
                # In flight when the job was stopped or a resend was requested. It is no progress.
                continue
            if len(run.token_ids) != len(run.texts):
                raise ProtocolError(f"a run has {len(run.token_ids)} token_ids and {len(run.texts)} texts")
            end_offset = run.offset + len(run.token_ids)
            if end_offset > job.next_offset:
                job.next_offset = end_offset
                job.progress_at = now
                if job.is_stalled or job.was_late or job.prefill_position < job.context_token_count:
                    self._record_decoding(job, now)
            elif end_offset < job.next_offset or run.finish_reason is None:
                continue
            leader_id = job.lease.source_id
            if leader_id == context.outbox.local_id:
                context.receive_local_run(worker.worker_id, run, now)
            elif leader_id is not None:
                context.outbox.send(leader_id, RelayRun(worker.worker_id, run))
            if run.finish_reason is not None:
                job.has_sent_last_token = True
                detector.record_finished_job()
                self._release_slot(job)
        if report.ping_sequence:
            self._record_echo(report, now)
        has_stepped = report.step_count != self._step_count
        if (detector.is_silent or detector.is_overdue) and detector.clear_suspicion(has_stepped=has_stepped):
            self.publish_condition(now)
        if has_stepped:
            self._step_count = report.step_count
            step_seconds = report.step_seconds
            if worker.prefilling_jobs:
                step_seconds = max(step_seconds, worker.predict_chunk_seconds())
            detector.expect_step(step_seconds, now)
        detector.expect_report(REPORT_INTERVAL_SECONDS if worker.used_slot_count else self._idle_interval_seconds)

    def receive_accepted(self, accepted: Accepted, now: float) -> None:
        worker = self.worker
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
        self._set_prefill_deadline(job, now)
        worker.detector.heard_at = now
        worker.detector.expect_report(REPORT_INTERVAL_SECONDS)
        self.send_report(job, now)

    def receive_refused(self, refused: Refused, now: float) -> None:
        job = self.worker.jobs.get(refused.receipt)
        if job is None:
            return
        if refused.reason == "failed":
            self.suspend_offers(self.worker.detector.start_quarantine(now))
        else:
            self.suspend_offers(now + _REFUSAL_BACKOFF_SECONDS)
        self.send_report(job, now, "lost")
        self._remove_job(job)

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
        self._add_job(job)
        self._set_prefill_deadline(job, now)
        self.send_report(job, now)

    # Commands from leaders.

    def hold_slot(self, request: RequestSlot, leader_id: int, now: float) -> None:
        lease = SourceLease(request.receipt, self._context.outbox.local_id, leader_id, now)
        self._add_job(Job(request.receipt, lease, max(1, request.context_token_count), now))

    def prepare_job(self, job: Job, command: PrepareJob, now: float) -> None:
        if job.is_prepared:
            return
        job.is_prepared = True
        job.progress_at = now
        job.prefix_token_count = len(command.prefix_token_ids)
        request = msgspec.Raw(command.generation_request)
        self.connection.send_frame(Prepare(job.receipt, request, command.max_tokens, command.prefix_token_ids))
        self.worker.detector.expect_reply(now)

    def assign_job(self, job: Job, command: AssignJob, now: float) -> None:
        if not job.is_accepted or job.epoch not in (0, command.epoch):
            return
        self._expect_first_step(now + self.worker.estimates.round_trip_seconds)
        if not job.epoch:
            job.prefix_token_count = command.prefix_offset + len(command.prefix_token_ids)
            if command.prefix_token_ids:
                if not job.is_prefilling:
                    self._enqueue_prefill(job, now + self.worker.estimates.round_trip_seconds)
                job.context_token_count += len(command.prefix_token_ids)
        if job.awaits_assign or job.has_sent_last_token:
            job.progress_at = now
        job.epoch = command.epoch
        job.next_offset = command.next_offset
        job.reviewed_offset = -1
        job.awaits_assign = job.has_sent_last_token = False
        self.connection.send_frame(
            Assign(job.receipt, command.epoch, command.prefix_offset, command.prefix_token_ids, command.next_offset)
        )

    def stop_job(self, job: Job, now: float, *, is_faulty: bool = False) -> None:
        detector = self.worker.detector
        if job.is_prepared:
            self.connection.send_frame(Stop(job.receipt))
        self._remove_job(job)
        if is_faulty or job.is_stalled or (detector.is_overdue and not self.worker.used_slot_count):
            detector.is_overdue = False
            self.suspend_offers(detector.start_quarantine(now))

    def suspend_offers(self, until: float) -> None:
        self.worker.backoff_until = max(self.worker.backoff_until, until)
        self.pool.update_free_slots(self.worker)

    def abandon_jobs(self, condition: Literal["lost", "detached"], now: float) -> None:
        for job in list(self.worker.jobs.values()):
            self.send_report(job, now, condition)
            self._remove_job(job)

    # Reports to leaders.

    def publish_condition(self, now: float) -> None:
        self.pool.update_free_slots(self.worker)
        for job in self.worker.jobs.values():
            self.send_report(job, now)

    def send_report(self, job: Job, now: float, condition: Condition | None = None) -> None:
        worker = self.worker
        report = JobReport(
            job.receipt,
            worker.worker_id,
            worker.connection_number,
            job.epoch,
            condition or worker.get_condition(job, now),
            job.is_accepted,
            job.awaits_assign,
            job.prefix_token_count,
            job.prompt_token_count,
            worker.predict_assign_seconds(job, now) if job.awaits_assign else 0.0,
            job.next_offset,
            job.has_sent_last_token,
        )
        for process_id in job.lease.start_renewal(now):
            self._context.outbox.send(process_id, report)

    # Timers.

    def expire_deadlines(self, read_at: float, now: float) -> None:
        """Suspect the worker. Every frame that arrived before `read_at` has been received."""
        detector = self.worker.detector
        if read_at > detector.report_deadline:
            detector.report_deadline = detector.step_deadline = inf
            detector.is_silent = True
        else:
            detector.step_deadline = inf
            if not any(job.needs_steps for job in self.worker.jobs.values()):
                return
            detector.is_overdue = True
        self.publish_condition(now)

    def review_worker(self, now: float) -> None:
        """Send a ping, end expired penalties, and check each job's progress."""
        worker = self.worker
        self.next_review_at = now + PING_INTERVAL_SECONDS
        self._send_ping(now)
        if -inf < worker.backoff_until < now:
            worker.backoff_until = -inf
            self.pool.update_free_slots(worker)
        if -inf < worker.slow_until < now:
            worker.slow_until = -inf
            self.publish_condition(now)
        progress_timeout_seconds = self._context.config.progress_timeout_seconds
        for job in worker.jobs.values():
            if now - job.progress_at > progress_timeout_seconds:
                self._check_stall(job, now)
            if job.is_late(now):
                job.was_late = True
                self.send_report(job, now)
        self._measure_decode_speed(now)

    def restart_reviews(self, now: float) -> None:
        """Discard the measurements in progress, which include a time when this process did not run."""
        self._ping_sent_at.clear()
        self.worker.prefill_progress_at = now
        for job in self.worker.jobs.values():
            job.progress_at = now

    def _check_stall(self, job: Job, now: float) -> None:
        worker = self.worker
        if job.is_stalled or not job.expects_progress:
            return
        # A job that waits in the prefill queue advances with the queue.
        progress_at = max(job.progress_at, worker.prefill_progress_at) if job.is_prefilling else job.progress_at
        chunk_seconds = worker.predict_longest_step_seconds() if job.is_accepted else 0.0
        if now - progress_at > self._context.config.progress_timeout_seconds + chunk_seconds:
            job.is_stalled = True
            self.send_report(job, now)

    def _measure_decode_speed(self, now: float) -> None:
        """Use only review periods without a prefill, which would be mistaken for slow decoding."""
        worker = self.worker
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
        self._slow_review_count = self._slow_review_count + 1 if step_seconds > self.pool.slow_step_seconds else 0
        was_slow = worker.is_slow
        if self._slow_review_count >= _SLOW_REVIEW_COUNT:
            worker.slow_until = now + _SLOW_PERIOD_SECONDS
        elif step_seconds < self.pool.slow_step_seconds / 2:
            worker.slow_until = -inf
        if worker.is_slow != was_slow:
            self.publish_condition(now)

    def _send_ping(self, now: float) -> None:
        # A reserve worker is often idle when a storm needs it, so its silence must be noticed just as quickly.
        idle_interval_seconds = REPORT_INTERVAL_SECONDS if self.worker.is_in_reserve else PING_INTERVAL_SECONDS
        self._idle_interval_seconds = max(self._idle_interval_seconds, idle_interval_seconds)
        self._ping = Ping(self._ping.sequence + 1, self._context.token_hold_seconds, idle_interval_seconds)
        self._ping_sent_at[self._ping.sequence] = now
        self._ping_sent_at.pop(self._ping.sequence - _MAX_PENDING_PINGS, None)
        self.connection.send_frame(self._ping)

    def _record_echo(self, report: Report, now: float) -> None:
        sent_at = self._ping_sent_at.pop(report.ping_sequence, None)
        if sent_at is None:
            return
        if report.ping_sequence == self._ping.sequence:
            self._idle_interval_seconds = self._ping.idle_report_interval_seconds
        self.worker.estimates.record_round_trip(max(now - sent_at - report.ping_delay_seconds, 0.0))

    # Job bookkeeping.

    def _record_prefill(self, progress: PrefillProgress, now: float) -> None:
        worker = self.worker
        job = worker.jobs.get(progress.receipt)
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
            self.send_report(job, now)

    def _record_decoding(self, job: Job, now: float) -> None:
        """A token proves that the job's prefill is complete and that it is not stalled."""
        self._dequeue_prefill(job)
        job.is_stalled = job.was_late = False
        self.send_report(job, now)

    def _set_prefill_deadline(self, job: Job, now: float) -> None:
        config = self._context.config
        if config.slow_worker_replacement:
            typical_seconds = compute_prefill_work(job.context_token_count) * self.pool.median_seconds_per_work
            predicted_seconds = min(self.worker.predict_queue_seconds(now, job), _PREFILL_TOLERANCE * typical_seconds)
            job.prefill_deadline = now + _PREFILL_TOLERANCE * predicted_seconds + config.progress_timeout_seconds

    def _expect_first_step(self, now: float) -> None:
        """Start the step deadline if the generator was idle until `now`."""
        worker = self.worker
        if not any(job.needs_steps for job in worker.jobs.values()):
            worker.detector.expect_step(worker.estimates.decode_step_seconds, now)

    def _enqueue_prefill(self, job: Job, start_at: float) -> None:
        if not self.worker.prefilling_jobs:
            self.worker.prefill_progress_at = start_at
        self.worker.prefilling_jobs.append(job)

    def _dequeue_prefill(self, job: Job) -> None:
        if job.is_prefilling:
            job.prefill_position = job.context_token_count
            self.worker.prefilling_jobs.remove(job)

    def _add_job(self, job: Job) -> None:
        worker = self.worker
        worker.jobs[job.receipt] = job
        if not job.lease.is_local:
            self._context.leased_jobs[job] = self
        if job.is_prefilling:
            self._enqueue_prefill(job, job.progress_at)
        worker.used_slot_count += job.holds_slot
        self.pool.update_free_slots(worker)

    def _release_slot(self, job: Job) -> None:
        worker = self.worker
        self._dequeue_prefill(job)
        if job.holds_slot:
            job.holds_slot = False
            worker.used_slot_count -= 1
            self.pool.update_free_slots(worker)
            if not worker.used_slot_count and not worker.detector.is_silent:
                worker.detector.expect_report(self._idle_interval_seconds)

    def _remove_job(self, job: Job) -> None:
        self._release_slot(job)
        del self.worker.jobs[job.receipt]
        self._context.leased_jobs.pop(job, None)
