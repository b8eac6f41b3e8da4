"""One worker's connection after its `Hello`: applies its frames, and the commands of its jobs' leaders."""

from math import inf

import msgspec

from nobleflow.cluster.lease import SourceLease
from nobleflow.cluster.router_urls import AdvertisedUrls
from nobleflow.dataplane.batches import build_run_batch
from nobleflow.dataplane.ingress import IngressEvent
from nobleflow.dataplane.liveness import expect_report
from nobleflow.protocol.generation import AUDITABLE
from nobleflow.protocol.standing import DUPLICATE_CAUSE
from nobleflow.protocol.worker import (
    CONTEXT_CACHE,
    MAX_CACHE_ENTRIES,
    MAX_JOBS,
    MAX_RUN_TOKENS,
    Accepted,
    Assign,
    CacheReport,
    Extend,
    Hello,
    JobStatus,
    Ping,
    Prepare,
    Refused,
    Rejected,
    RouterFrame,
    Stop,
    is_long_request,
)
from nobleflow.scheduling.caches.keys import compute_cache_scope
from nobleflow.scheduling.caches.worker_cache import WorkerCache
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.messages import (
    AssignJob,
    ExtendJob,
    PrepareJob,
    RelayRuns,
    ReportTimeout,
    RequestSlot,
)
from nobleflow.scheduling.policy.priorities import POLICIES
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.detector import FailureDetector
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.job_table import JobTable
from nobleflow.scheduling.workers.prompt_permits import ReleasePermit, ReportPreparation
from nobleflow.scheduling.workers.worker_state import WorkerState

_REFUSAL_BACKOFF_SECONDS = 0.2
_MAX_REFUSAL_BACKOFF_SECONDS = 1.6
"""The backoff doubles until the worker accepts a job. One that awaits a new connection's `Welcome` refuses all."""
_MAX_COPY_SECONDS = 2.0
"""A longer claim would extend the job's deadlines."""
_TLS_RECORD_BYTES = 16 << 10
"""A worker notices a long `Prepare` once this much has arrived, and then reports."""
_SLOW_DOWNLINK_BYTES_PER_SECOND = 250_000
_MAX_REPORT_DELAY_SECONDS = 10.0
_LIVE_WORKER_SECONDS = 5.0
"""Longer than a gap in a worker's reports, and shorter than a reboot, which leaves its connection open."""


class ProtocolError(Exception):
    """The worker broke the protocol, which costs it the connection."""


def describe_duplicate(worker_id: str) -> str:
    return f"another worker is connected as {worker_id=}; each worker needs its own credential"


class WorkerSession:
    def __init__(
        self, context: SessionContext, pool: WorkerPool, worker_id: str, hello: Hello, connection: WorkerConnection
    ) -> None:
        now, row = context.clock.monotonic(), context.ingress.workers.allocate_row(self)
        history = context.histories.get_history(worker_id)
        self._context = context
        self.pool = pool
        self.hello = msgspec.structs.replace(hello, jobs=[])
        self.connection = connection
        self.worker = WorkerState(worker_id, hello, history, connection.max_slots, row, now)
        self.jobs = JobTable(context, pool, self.worker, connection)
        self.detector = FailureDetector(context, self.jobs, now)
        self.cache: WorkerCache | None = None
        if CONTEXT_CACHE in hello.capabilities:
            self.cache = WorkerCache(context.cache_index, context.cache_deletions, worker_id, connection.send_frame)
        self._long_prompt_wallet_ids: dict[str, str] = {}
        """By receipt, for each long `Prepare` without an answer. An entry outlasts its job."""
        self.is_auditable = AUDITABLE in hello.capabilities
        self.outlasts_refusals = hello.outlasts_refusals
        self._answers_stopped_jobs = hello.answers_stopped_jobs
        self._deferred_frames: list[RouterFrame] = []
        self._refusal_backoff_seconds = _REFUSAL_BACKOFF_SECONDS
        self.is_closed = False
        self.advertised_urls = AdvertisedUrls([], None)
        self.next_move_at, self.move_count = now, 0
        self.inquired_at = -inf
        self.was_requested = False
        """It moved here because this process answered its inquiry."""

    def defer_frame(self, frame: RouterFrame) -> None:
        """Send it with the next `Ping` or `Prepare`, which saves a write. No stream may wait for it."""
        self._deferred_frames.append(frame)

    def send_deferred_frames(self) -> None:
        for frame in self._deferred_frames:
            self.connection.send_frame(frame)
        self._deferred_frames.clear()

    def send_ping(self, ping: Ping) -> None:
        if self._deferred_frames:
            self.send_deferred_frames()
        self.connection.send_frame(ping)

    # Workers that share a credential. See journal/shared-credentials.md.

    def is_other_live_worker(self, hello: Hello, now: float) -> bool:
        """If so, `hello` must not replace this session, or the two workers would take turns and lose their jobs."""
        instance_ids = self.worker.instance_id, hello.instance_id
        is_live = now - self.worker.row.heard_at < _LIVE_WORKER_SECONDS
        return is_live and all(instance_ids) and instance_ids[0] != instance_ids[1]

    def get_active_time(self) -> float:
        """Return a time after which the worker has used this connection. It may report without echoing any ping."""
        return max(self.worker.row.echoed_ping_sent_at, self.worker.row.heard_at - _MAX_REPORT_DELAY_SECONDS)

    def reject_duplicate(self, now: float) -> None:
        """The quarantine keeps a worker that reconnects from getting jobs before each detection."""
        self._context.penalties.record_false_report(self.worker.worker_id, DUPLICATE_CAUSE, now)
        self.connection.send_frame(Rejected(describe_duplicate(self.worker.worker_id), False, is_duplicate=True))
        self.connection.close()

    # Frames from the worker.

    def handle_job_event(self, event: int, job: Job, value: int, now: float) -> None:
        """Apply what a report says about a job, beyond its tokens."""
        if event == IngressEvent.PREFILLED:
            self._record_prefill(job, now)
        elif event == IngressEvent.DECODING:
            self._context.outbox.request_proposal()  # Only a token that ends a wait needs an entry before the tick.
            self.jobs.set_urgent(job, is_urgent=False)
            if job.is_stalled or job.is_prefilling:
                self._record_decoding(job, now)
        elif event == IngressEvent.FINISHED:
            job.has_sent_last_token = True
            self.jobs.release_slot(job)
        else:
            self._record_early_run(job, *self._context.ingress.read_item(value), now)

    def receive_accepted(self, accepted: Accepted, now: float) -> None:
        worker = self.worker
        job = worker.jobs.get(accepted.receipt)
        if job is None and (wallet_id := self._long_prompt_wallet_ids.pop(accepted.receipt, None)):
            self._context.permits.send_to_coordinator(wallet_id, ReleasePermit(accepted.receipt, True))
        self._report_preparation(accepted.receipt)
        if job is None or not job.is_prepared or job.is_accepted:
            return
        if accepted.prompt_token_count >= self.pool.model.context_tokens:
            # The worker's own context may be larger than the model's entry allows.
            job.is_refused_by_registry = True
            self.receive_refused(Refused(accepted.receipt, "invalid_prompt", accepted.prompt_token_count), now)
            return
        self._refusal_backoff_seconds = _REFUSAL_BACKOFF_SECONDS
        self.detector.expect_first_step(now)
        self._context.ingress.bind_job(job.row, accepted.handle)
        job.is_accepted = True
        job.progress_at = now
        job.prompt_token_count = accepted.prompt_token_count
        token_count = max(1, accepted.prompt_token_count + job.prefix_token_count)
        if job.max_context_token_count:
            job.max_context_token_count += token_count - job.context_token_count
        job.set_context_size(token_count)
        # Cached tokens are no sample of the worker's speed. The report of the last token ends the prefill.
        job.prefill_position = min(accepted.cached_token_count, job.context_token_count - 1)
        job.cached_token_count = min(accepted.cached_token_count, accepted.prompt_token_count)
        if accepted.copy_seconds:
            job.row.copy_seconds = min(accepted.copy_seconds, _MAX_COPY_SECONDS)
        if worker.prefilling_jobs[0] is job:
            worker.prefill_progress_at = now
        worker.row.heard_at = now
        expect_report(worker.row)
        self.jobs.send_report(job, now)

    def receive_cache_report(self, report: CacheReport, now: float) -> None:
        if self.cache is None or not self.cache.apply_report(report, now):
            raise ProtocolError(f"a cache needs the capability {CONTEXT_CACHE} and at most {MAX_CACHE_ENTRIES} entries")

    def receive_preparing(self, now: float) -> None:
        """Each job's leader bounds the time that this can gain."""
        for job in self.worker.prefilling_jobs:
            if job.is_prepared and not job.is_accepted:
                was_preparing, job.is_preparing, job.progress_at = job.is_preparing, True, now
                if not was_preparing:
                    self.jobs.send_report(job, now)

    def receive_refused(self, refused: Refused, now: float) -> None:
        is_harmful = refused.is_harmful and refused.reason == "failed"
        self._report_preparation(refused.receipt, is_harmful=is_harmful)
        job = self.worker.jobs.get(refused.receipt)
        if job is None or not job.is_prepared:
            return
        if refused.reason in ("invalid_prompt", "invalid_request", "failed"):
            # The request may be at fault, so the worker stays available for other streams.
            job.prompt_token_count = refused.prompt_token_count
        else:
            self.suspend_offers(now + self._refusal_backoff_seconds)
            self._refusal_backoff_seconds = min(2 * self._refusal_backoff_seconds, _MAX_REFUSAL_BACKOFF_SECONDS)
        self.jobs.send_report(job, now, "lost", "harmful" if is_harmful else refused.reason)
        self.jobs.remove_job(job)
        # The refusal may answer an earlier Prepare for this receipt, while the worker accepts the latest one.
        self.connection.send_frame(Stop(job.receipt))

    def abandon_harm_reports(self) -> None:
        """The connection is closed, so no permit may wait for an answer on it."""
        for receipt in list(self._long_prompt_wallet_ids):
            self._report_preparation(receipt)

    def _report_preparation(self, receipt: str, *, is_harmful: bool = False) -> None:
        if wallet_id := self._long_prompt_wallet_ids.pop(receipt, None):
            report = ReportPreparation(receipt, self.worker.worker_id, is_harmful)
            self._context.permits.send_to_coordinator(wallet_id, report)

    def restore_job(self, status: JobStatus, now: float) -> None:
        """Adopt a job from an earlier connection, and search for its leader."""
        lease = SourceLease(status.receipt, self._context.outbox.local_id, None, now)
        context_token_count = status.prompt_token_count + status.prefix_token_count
        job = Job(status.receipt, lease, context_token_count, prompt_token_count=status.prompt_token_count)
        job.epoch = status.epoch
        job.prefix_token_count = status.prefix_token_count
        job.is_prepared = job.is_accepted = True
        job.holds_slot = not status.is_finished
        # Hello does not tell the position. The first progress or token corrects it, and is not used as a sample.
        job.prefill_position = context_token_count if status.is_finished else 0
        job.is_restored, job.is_prefilling = True, job.prefill_position < context_token_count
        self.jobs.add_job(job, now)
        self._context.ingress.bind_job(job.row, status.handle)
        self.jobs.send_report(job, now)

    # Commands from leaders.

    def hold_slot(self, request: RequestSlot, leader_id: int, now: float, cached_token_count: int = 0) -> None:
        lease = SourceLease(request.receipt, self._context.outbox.local_id, leader_id, now)
        job = Job(request.receipt, lease, max(1, request.context_token_count), wallet_id=request.wallet_id)
        job.priority = POLICIES[request.priority].job_priority
        job.may_use_standby_slot, job.prefill_position = job.is_standby, cached_token_count
        job.max_context_token_count, job.is_priority = request.max_context_token_count, request.is_priority
        config = self._context.config
        if config.interference_limit:
            job.max_chunk_seconds = config.max_interference_seconds
        self.jobs.add_job(job, now)
        self._evict_standbys(now)

    def _evict_standbys(self, now: float) -> None:
        """Stop the least valuable warm standbys until the jobs fit the slots."""
        worker = self.worker
        while worker.standby_count and worker.idle_slot_count < 0:
            self.preempt_job(worker.find_least_valuable_standby(), now)

    def preempt_job(self, job: Job, now: float) -> None:
        self.jobs.send_report(job, now, "lost", "preempted")
        self.stop_job(job, now)

    def prepare_job(self, job: Job, leader_id: int, command: PrepareJob, now: float) -> None:
        if job.is_prepared:
            return
        self.jobs.mark_prepared(job, now)
        job.progress_at = now
        job.prefix_token_count = len(command.prefix_token_ids)
        self.jobs.set_urgent(job, is_urgent=job.prefix_token_count > 0 and not job.is_standby)
        if is_new_turn := not job.prefix_token_count and not job.is_standby:
            self.pool.record_new_stream(job, self.worker)
        if is_long_request(command.generation_request) if command.is_long is None else command.is_long:
            self._long_prompt_wallet_ids[job.receipt] = job.wallet_id
            if len(self._long_prompt_wallet_ids) > MAX_JOBS:
                del self._long_prompt_wallet_ids[next(iter(self._long_prompt_wallet_ids))]
        self.send_deferred_frames()  # A later `Stop` of this receipt would delete the new job.
        request = msgspec.Raw(command.generation_request)
        reuse_probability = 0.0
        if self.cache:
            reuse_probability = self.cache.record_job(
                job.receipt, job.wallet_id, command.generation_request, leader_id, is_new_turn=is_new_turn
            )
        self.connection.send_frame(
            Prepare(
                job.receipt,
                request,
                command.max_tokens,
                command.prefix_token_ids,
                job.max_chunk_seconds,
                job.is_standby,
                compute_cache_scope(job.wallet_id, self.worker.worker_id),
                reuse_probability,
            )
        )
        first_read_bytes = min(len(command.generation_request), _TLS_RECORD_BYTES)
        self.detector.expect_reply(now + first_read_bytes / _SLOW_DOWNLINK_BYTES_PER_SECOND)

    def extend_job(self, job: Job, command: ExtendJob, now: float) -> None:
        token_count = command.prefix_offset + len(command.prefix_token_ids)
        if job.epoch or not job.is_prepared or not command.prefix_offset <= job.prefix_token_count <= token_count:
            return
        if (token_count, command.decodes) != (job.prefix_token_count, job.decodes):
            new_token_ids = command.prefix_token_ids[job.prefix_token_count - command.prefix_offset :]
            self.connection.send_frame(Extend(job.receipt, job.prefix_token_count, new_token_ids, command.decodes))
            if job.is_accepted:
                self.detector.expect_first_step(now + self.worker.estimates.round_trip_seconds)
            self._extend_prefix(job, token_count, now)
            job.decodes = command.decodes
            self.jobs.set_urgent(job, is_urgent=not job.is_standby and not job.has_early_tokens)
            self.jobs.send_report(job, now)

    def assign_job(self, job: Job, leader_id: int, command: AssignJob, now: float) -> None:
        if not job.is_accepted or job.epoch not in (0, command.epoch):
            return
        self.detector.expect_first_step(now + self.worker.estimates.round_trip_seconds)
        start_offset = command.prefix_offset + len(command.prefix_token_ids)
        if not job.epoch:
            self._extend_prefix(job, start_offset, now)
            self.jobs.set_urgent(job, is_urgent=start_offset > 0 and not job.has_early_tokens)
        elif job.awaits_assign:  # Its stream has stalled since the worker's previous connection ended.
            self.jobs.set_urgent(job, is_urgent=True)
        token_ids, finish_code = self._find_held_tokens(job, command)
        job.early_token_ids = []
        if job.awaits_assign or job.has_sent_last_token:
            job.progress_at = now
        job.epoch = command.epoch
        job.next_offset = command.next_offset + len(token_ids)
        job.row.reviewed_offset = -1
        job.set_writer(leader_id, command.writer_handle)
        job.awaits_assign = job.has_sent_last_token = False
        self.connection.send_frame(
            Assign(job.receipt, command.epoch, command.prefix_offset, command.prefix_token_ids, job.next_offset)
        )
        if token_ids or finish_code:
            batch = build_run_batch(command.writer_handle, job.epoch, command.next_offset, token_ids, finish_code)
            self._context.outbox.send(leader_id, RelayRuns(batch))
            self._context.outbox.request_proposal()

    def _find_held_tokens(self, job: Job, command: AssignJob) -> tuple[list[int], int]:
        """Return the tokens from the leader's offset on that the worker need not send again, and a finish code."""
        if job.awaits_assign:
            return job.early_token_ids if command.next_offset == job.prefix_token_count else [], 0
        if command.next_offset == job.next_offset and not job.has_sent_last_token:
            return [], 0
        return self._context.run_history.find_tokens(job.list_writers(), job.epoch, command.next_offset)

    def stop_job(self, job: Job, now: float, *, is_completed: bool = False) -> None:
        worker, outbox = self.worker, self._context.outbox
        if job.has_sent_last_token:  # The worker's slot is free already.
            self.defer_frame(Stop(job.receipt))
        elif job.is_prepared:
            self.connection.send_frame(Stop(job.receipt))
            if not self._answers_stopped_jobs:
                self._report_preparation(job.receipt)
        self.jobs.remove_job(job)
        if worker.is_overdue and worker.used_slot_count == worker.held_slot_count:
            worker.is_overdue, is_router_slow = False, self._context.may_cause_timeouts(now)
            self._context.penalties.record_missed_steps(worker.worker_id, now, is_router_slow=is_router_slow)
        elif job.is_stalled:
            outbox.send(outbox.local_id, ReportTimeout(worker.worker_id, "no_progress"))
        elif job.has_sent_last_token or is_completed:
            is_empty = job.next_offset <= job.prefix_token_count
            self._context.histories.record_completed_job(worker.worker_id, worker.history, now, is_empty=is_empty)
            self.pool.update_free_slots(worker)

    def suspend_offers(self, until: float) -> None:
        self.worker.backoff_until = max(self.worker.backoff_until, until)
        self.worker.row.needs_review = True
        self.pool.update_free_slots(self.worker)

    def _extend_prefix(self, job: Job, token_count: int, now: float) -> None:
        """The worker prefills the added tokens, and discards its early ones."""
        if token_count > job.prefix_token_count:
            if not job.is_prefilling:
                self.worker.enqueue_prefill(job, now + self.worker.estimates.round_trip_seconds)
                job.progress_at = now
            job.set_context_size(job.context_token_count + token_count - job.prefix_token_count)
            job.prefix_token_count = token_count
            job.early_token_ids, job.has_early_tokens = [], False

    # Tokens, progress and deadlines.

    def _record_early_run(
        self, job: Job, prefix_token_count: int, offset: int, token_ids: list[int], is_finished: bool, now: float
    ) -> None:
        """Keep up to one run's worth. The worker sends the rest, and its finish reason, again after `Assign`."""
        is_current = job.is_accepted and not job.epoch and prefix_token_count == job.prefix_token_count
        if is_current and offset == job.prefix_token_count + len(job.early_token_ids):
            job.early_token_ids += token_ids[: MAX_RUN_TOKENS - len(job.early_token_ids)]
            if not job.has_early_tokens and (token_ids or is_finished):
                job.has_early_tokens = True
                self.jobs.set_urgent(job, is_urgent=False)
                self._record_decoding(job, now)

    def _record_prefill(self, job: Job, now: float) -> None:
        job.row.has_prefill_event = False
        if job.row.prefill_position == job.context_token_count:
            self.worker.dequeue_prefill(job)
        was_stalled, job.is_stalled = job.is_stalled, False
        if (was_stalled or job.awaits_assign) and job.lease.source_id is not None:
            self.jobs.send_report(job, now)

    def _record_decoding(self, job: Job, now: float) -> None:
        """A token proves that the job's prefill is complete and that it is not stalled."""
        self.worker.dequeue_prefill(job)
        was_stalled, job.is_stalled = job.is_stalled, False
        if was_stalled or job.awaits_assign:  # Otherwise its leader sees the token itself.
            self.jobs.send_report(job, now)
