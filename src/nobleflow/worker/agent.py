"""The worker's side of the protocol: it owns the jobs and joins a generator to a router link. Sans-I/O."""

from collections.abc import Sequence
from random import Random

import msgspec

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.generation import MAX_ANSWER_TOKENS, GenerationRequest
from nobleflow.protocol.worker import (
    CONTEXT_CACHE,
    MAX_JOBS,
    PROTOCOL_VERSION,
    Accepted,
    Assign,
    ClaimResult,
    Earnings,
    Extend,
    Forget,
    Hello,
    Notice,
    Ping,
    Prepare,
    RefusalReason,
    Refused,
    Rejected,
    RouterFrame,
    Stop,
    Welcome,
    is_long_request,
)
from nobleflow.worker.cache_reports import CacheReporter
from nobleflow.worker.claims import ClaimTracker
from nobleflow.worker.interface import Dialer, Generator, Timer, Timers, WorkerObserver
from nobleflow.worker.job import Job
from nobleflow.worker.link import RouterLink
from nobleflow.worker.preparation import PreparationTracker
from nobleflow.worker.reports import Reporter
from nobleflow.worker.routers import RouterDirectory

UNASSIGNED_JOB_TIMEOUT_SECONDS = 5.0
"""How long a job without an epoch keeps its slot while the worker has no connection."""
_EXPIRY_RETRY_SECONDS = 0.1

_decode_request = msgspec.msgpack.Decoder(GenerationRequest).decode


class WorkerAgent:
    def __init__(
        self,
        generator: Generator,
        *,
        router_urls: Sequence[str],
        uses_discovery: bool = True,
        dialer: Dialer,
        clock: Clock,
        timers: Timers,
        random: Random,
        observer: WorkerObserver | None = None,
        directory: RouterDirectory | None = None,
        instance_id: int = 0,
    ) -> None:
        """Without `uses_discovery` the agent dials only `router_urls`, as it must behind a load balancer.

        `directory` replaces both, so that successive agents share the routers that they have discovered.
        """
        self.jobs: dict[str, Job] = {}
        self.is_departing = False
        self._generator = generator
        self._instance_id = instance_id
        self._timers = timers
        self._observer = observer or WorkerObserver()
        directory = directory or RouterDirectory(router_urls, uses_discovery=uses_discovery, random=random)
        self._link = RouterLink(self, directory, dialer=dialer, clock=clock, timers=timers, random=random)
        self._reporter = Reporter(self.jobs, generator, self._link, clock=clock, timers=timers)
        self._claims = ClaimTracker(self._link.send, clock=clock, timers=timers, observer=self._observer)
        self._preparations = PreparationTracker(
            self._link.send, generator.is_preparing_job, self.handle_harmful_job, clock, timers
        )
        self._expiry_timer: Timer | None = None
        self._cache_reporter = (
            CacheReporter(generator.cache, self._link.send, lambda: self.is_connected, timers)
            if generator.cache
            else None
        )

    @property
    def is_connected(self) -> bool:
        return self._link.is_connected

    @property
    def open_claim_count(self) -> int:
        return len(self._claims)

    @property
    def used_slot_count(self) -> int:
        return sum(job.holds_slot for job in self.jobs.values())

    def start(self) -> None:
        self._generator.start(self)
        self._link.start()

    def give_notice(self) -> None:
        """Refuse new jobs and ask the routers to move the current ones. The caller closes the agent later."""
        self.is_departing = True
        self._link.send(Notice())

    def reconnect(self) -> None:
        """Present the dialer's new credential, and keep all jobs."""
        self._link.reconnect()

    def close(self) -> None:
        """Leave at once and delete all jobs."""
        self._link.close()
        for job in list(self.jobs.values()):
            self._remove_job(job)
        self._reporter.close()
        self._claims.close()
        if self._cache_reporter:
            self._cache_reporter.close()
        self._cancel_expiry()

    # GeneratorListener

    def handle_job_accepted(self, job: Job) -> None:
        job.is_accepted = True
        self._preparations.remove_job(job)
        self._link.send(
            Accepted(job.receipt, job.handle, job.prompt_token_count, job.prefill_position, job.copy_seconds)
        )

    def handle_job_failed(self, job: Job, reason: RefusalReason) -> None:
        self._link.send(Refused(job.receipt, reason, job.prompt_token_count))
        self._remove_job(job)

    def handle_harmful_job(self, job: Job) -> None:
        self._link.send(Refused(job.receipt, "failed", job.prompt_token_count, is_harmful=True))
        if self.jobs.get(job.receipt) is job:
            self._remove_job(job)

    def handle_harmless_job(self, job: Job) -> None:
        if job.receipt not in self.jobs:  # Otherwise the router would take it for the answer to a later `Prepare`.
            self._link.send(Refused(job.receipt, "unknown_job"))

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        self._reporter.handle_step(has_tokens, is_urgent)

    # LinkListener

    def has_jobs(self) -> bool:
        return bool(self.jobs)

    def build_hello(self, connection_number: int) -> Hello:
        profile = self._generator.profile
        return Hello(
            PROTOCOL_VERSION,
            profile.model,
            profile.model_fingerprint,
            profile.slot_count,
            profile.prefill_tokens_per_second,
            profile.decode_tokens_per_second,
            profile.prefill_chunk_tokens,
            connection_number,
            [job.get_status() for job in self.jobs.values()],
            profile.standby_slot_count,
            outlasts_refusals=True,
            answers_stopped_jobs=True,
            capabilities=(*profile.capabilities, CONTEXT_CACHE) if self._cache_reporter else profile.capabilities,
            extra_sequence_count=profile.extra_sequence_count,
            shared_context_tokens=profile.shared_context_tokens,
            follows_timeout=self._link.has_timed_out,
            instance_id=self._instance_id,
            relays_inquiries=True,
        )

    def handle_connected(self, url: str, welcome: Welcome) -> None:
        self._cancel_expiry()
        self._preparations.router_reads_preparing = welcome.reads_preparing
        if self.is_departing:
            self._link.send(Notice())
        self._reporter.start_connection()
        if self._cache_reporter:
            self._cache_reporter.start_connection(router_reads_reports=welcome.reads_cache_reports)
        self._observer.handle_connected(url, welcome)

    def handle_disconnected(self, reason: str) -> None:
        if self._expiry_timer is None and not self.is_connected:
            self._expiry_timer = self._timers.call_later(UNASSIGNED_JOB_TIMEOUT_SECONDS, self._expire_unassigned_jobs)
        self._observer.handle_disconnected(reason)

    def handle_recovered(self) -> None:
        self._observer.handle_recovered()

    def handle_rejected(self, message: str) -> None:
        self.close()
        self._observer.handle_rejected(message)

    def handle_duplicate(self, message: str) -> None:
        self.close()
        self._observer.handle_duplicate(message)

    def handle_partial_frame(self) -> None:
        self._preparations.report_progress()
        self._reporter.expect_job()

    def handle_frame(self, frame: RouterFrame) -> None:
        if isinstance(frame, Ping):
            self._reporter.handle_ping(frame)
        elif isinstance(frame, Prepare):
            self._prepare_job(frame)
        elif isinstance(frame, Extend):
            self._extend_job(frame)
        elif isinstance(frame, Assign):
            self._assign_job(frame)
        elif isinstance(frame, Stop) and frame.receipt in self.jobs:
            self.jobs[frame.receipt].is_stopped = True
            self._remove_job(self.jobs[frame.receipt])
        elif isinstance(frame, ClaimResult):
            self._claims.handle_result(frame)
        elif isinstance(frame, Forget) and self._generator.cache:
            self._generator.cache.remove_entries(frame.receipts)
        elif isinstance(frame, Earnings):
            self._observer.handle_earnings(frame)
        elif isinstance(frame, Rejected):
            self._observer.handle_refusal(frame)

    def _prepare_job(self, frame: Prepare) -> None:
        if frame.receipt in self.jobs:
            self._remove_job(self.jobs[frame.receipt])
        if self.is_departing:
            self._link.send(Refused(frame.receipt, "departing"))
        elif self._link.is_superseded or not self._has_free_slot(is_standby=frame.is_standby):
            self._link.send(Refused(frame.receipt, "full"))
        elif (request := _parse_request(frame)) is None:
            self._link.send(Refused(frame.receipt, "invalid_request"))
        else:
            if len(self.jobs) == MAX_JOBS:
                self.handle_job_failed(next(old for old in self.jobs.values() if not old.holds_slot), "unknown_job")
            used_handles = {job.handle for job in self.jobs.values()}
            handle = next(handle for handle in range(MAX_JOBS) if handle not in used_handles)
            job = Job(frame.receipt, handle, request, frame.max_tokens, frame.prefix_token_ids)
            job.max_chunk_seconds, job.cache_scope = frame.max_chunk_seconds, frame.cache_scope
            job.reuse_probability = frame.reuse_probability
            job.is_standby = job.may_use_standby_slot = frame.is_standby
            job.request_bytes, job.has_long_request = len(frame.request), is_long_request(frame.request)
            self.jobs[job.receipt] = job
            self._generator.prepare_job(job)
            if job.receipt in self.jobs and not job.is_accepted:
                self._preparations.add_job(job, len(frame.request))
            self._reporter.advance_heartbeat()

    def _has_free_slot(self, *, is_standby: bool) -> bool:
        profile = self._generator.profile
        standby_count = is_standby + sum(job.holds_slot and job.may_use_standby_slot for job in self.jobs.values())
        extra_count = min(standby_count, profile.standby_slot_count) + profile.extra_sequence_count
        return self.used_slot_count < profile.slot_count + extra_count

    def _extend_job(self, frame: Extend) -> None:
        job = self.jobs.get(frame.receipt)
        if job is None or job.epoch:
            return
        if (prefix_token_ids := _build_prefix(job, frame)) is None:
            self.handle_job_failed(job, "unknown_job")
            return
        job.replace_prefix(prefix_token_ids)
        job.decodes = job.is_attached = frame.decodes
        job.is_standby = job.is_standby and not frame.decodes
        self._generator.update_job(job)

    def _assign_job(self, frame: Assign) -> None:
        job = self.jobs.get(frame.receipt)
        if job is None:
            self._link.send(Refused(frame.receipt, "unknown_job"))
        elif frame.epoch < job.epoch:
            pass  # A delayed frame from before this job's Prepare.
        elif not _is_valid_assignment(job, frame):
            self.handle_job_failed(job, "unknown_job")
        elif job.epoch:
            job.attach(frame.next_offset)
            self._reporter.send_report()
        else:
            job.epoch, job.decodes, job.is_standby = frame.epoch, True, False
            job.replace_prefix(job.prefix_token_ids[: frame.prefix_offset] + frame.prefix_token_ids)
            job.attach(frame.next_offset)
            self._generator.update_job(job)
            if job.token_ids or job.finish_reason:
                self._reporter.send_report()

    def _remove_job(self, job: Job) -> None:
        del self.jobs[job.receipt]
        self._preparations.remove_job(job)
        self._generator.remove_job(job)
        if job.epoch:
            self._claims.add_claim(job.receipt, job.epoch)
        self._observer.handle_job_removed(job)

    def _expire_unassigned_jobs(self) -> None:
        if self._link.awaits_welcome:  # Its Hello lists them, so a leader may be granting an epoch.
            self._expiry_timer = self._timers.call_later(_EXPIRY_RETRY_SECONDS, self._expire_unassigned_jobs)
            return
        for job in [job for job in self.jobs.values() if not job.epoch]:
            self._remove_job(job)

    def _cancel_expiry(self) -> None:
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
            self._expiry_timer = None


def _parse_request(frame: Prepare) -> GenerationRequest | None:
    try:
        request = _decode_request(frame.request)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    if bool(request.messages) == bool(request.prompt_token_ids):
        return None
    if not len(frame.prefix_token_ids) <= frame.max_tokens <= MAX_ANSWER_TOKENS:
        return None
    return request


def _build_prefix(job: Job, frame: Extend | Assign) -> list[int] | None:
    """Return None if the frame's tokens leave a gap or exceed the job's limit."""
    prefix_token_ids = job.prefix_token_ids[: frame.prefix_offset] + frame.prefix_token_ids
    is_valid = 0 <= frame.prefix_offset <= len(job.prefix_token_ids) and len(prefix_token_ids) <= job.max_tokens
    return prefix_token_ids if is_valid else None


def _is_valid_assignment(job: Job, frame: Assign) -> bool:
    """Return whether `job` has every token before `frame.next_offset` and can supply those after it."""
    if job.epoch:
        return frame.epoch == job.epoch and 0 <= frame.next_offset - len(job.prefix_token_ids) <= len(job.token_ids)
    prefix_token_ids = _build_prefix(job, frame)
    if frame.epoch <= 0 or prefix_token_ids is None:
        return False
    early_token_count = len(job.token_ids) if prefix_token_ids == job.prefix_token_ids else 0
    return 0 <= frame.next_offset - len(prefix_token_ids) <= early_token_count
