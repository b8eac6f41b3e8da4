"""The workers connected to this process. It lends their slots to stream leaders, here or in other processes."""

from collections.abc import Mapping, Sequence
from itertools import islice
from random import Random

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.cluster.pool_load import build_pool_key
from nobleflow.cluster.reachability import Reachability
from nobleflow.cluster.router_urls import RouterUrls
from nobleflow.dataplane.ingress import IngressEvent
from nobleflow.dataplane.liveness import compute_ping_sequence
from nobleflow.dataplane.pings import build_due_pings
from nobleflow.dataplane.reviews import NO_SAMPLE, ReviewEvent, check_workers
from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.protocol.worker import (
    PING_INTERVAL_SECONDS,
    Hello,
    Inquiry,
    Move,
    Ping,
    Rejected,
    Welcome,
    check_capabilities,
    check_model,
)
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.interface import WorkerConnection, WorkerListener
from nobleflow.scheduling.messages import (
    AssignJob,
    ClassifyJob,
    ConfirmAbsence,
    ConfirmJobGroup,
    ExtendJob,
    JobMessage,
    PrepareJob,
    Priority,
    QuarantineWorker,
    RegistryMessage,
    RelayRuns,
    ReleaseJob,
    RenewJob,
    ReportAbsence,
    ReportPayment,
    ReportTimeout,
    RequestSlot,
    StopJob,
    UpdateCacheIndex,
)
from nobleflow.scheduling.policy.losses import SILENT_LOSS_SECONDS
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.slots.unmet_demand import DemandTable
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.evacuation import Evacuation
from nobleflow.scheduling.workers.frame_dispatcher import FrameDispatcher
from nobleflow.scheduling.workers.inquiries import InquirySender
from nobleflow.scheduling.workers.inquiry_responder import InquiryResponder
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.lending import WorkerLender
from nobleflow.scheduling.workers.session import WorkerSession, describe_duplicate
from nobleflow.scheduling.workers.silence import SilenceReview
from nobleflow.scheduling.workers.unserved_models import UnservedModelWorkers

_DISCONNECT_SILENCE_SECONDS = 10.0
_MOVE_INTERVAL_SECONDS = 1.0
_MAX_IGNORED_MOVES = 6
_SHED_INTERVAL_SECONDS = 5.0
"""A worker that reaches no other router gets no offers during each attempt."""
_ABANDON_AFTER_SEARCH_SECONDS = 900.0
_HOLD_SEARCH_SECONDS = REATTACHMENT_TIMEOUT_SECONDS
"""An accepted stream's `PrepareJob` may be delayed or await a permit. By then its search keeps a slot free."""
_OTHER_MODEL = ModelConfig("(other)", "", 2)


class WorkerRegistry:
    def __init__(
        self,
        context: SessionContext,
        info: ProcessInfo,
        membership: MembershipView,
        reachability: Reachability,
        cluster_version: ClusterVersion,
        vocabularies: Mapping[str, Vocabulary],
        random: Random,
    ) -> None:
        self._context = context
        self._config = context.config
        self._info = info
        self._random = random
        self._membership = membership
        self._models: Sequence[ModelConfig] = ()
        self._pool_keys: dict[str, str] = {}
        self.pools: dict[str, WorkerPool] = {}
        self._guest_pool = WorkerPool(self._config, _OTHER_MODEL, info.process_id, context.ingress.workers)
        """The workers of a model that this process does not serve. They only finish the jobs that they brought."""
        self.directory = PoolDirectory(self.pools, membership, context.cache_index)
        self.demands = DemandTable(info.process_id, membership, reachability, context.clock)
        inquiries = InquirySender(reachability, self.directory, cluster_version, random)
        self._responder = InquiryResponder(context.outbox, self.demands)
        self._lender = WorkerLender(
            info.process_id, membership, reachability, self.demands, inquiries, self.move_worker, random
        )
        self._guests = UnservedModelWorkers(membership, context.histories, inquiries, self.move_worker, random)
        self._router_urls = {self._guest_pool: RouterUrls(info, membership, None, random)}
        """Also of the pools of removed models, whose workers are guests."""
        self._evacuation = Evacuation(context, membership, reachability, inquiries, self.move_worker, self._get_session)
        self._cluster_version = cluster_version
        self._silences = SilenceReview()
        self.sessions: dict[str, WorkerSession] = {}
        self.accepts_workers = False
        self.has_ledger = True
        self.is_in_minority = False
        """This process reaches neither the ledger nor most routers, and its side has no open stream."""
        self.slots = SlotAllocator(self._config, info.process_id, self.directory, self.sessions, random)
        self.set_models(self._config.models, vocabularies, context.clock.monotonic())

    # Models.

    def set_models(self, models: Sequence[ModelConfig], vocabularies: Mapping[str, Vocabulary], now: float) -> None:
        """Give each connected worker the role that a new `Hello` would, without interrupting its jobs."""
        previous_pools, self._models = list(self.pools.values()), models
        pools = [self._open_pool(model, vocabularies[model.name], now) for model in models]
        self._pool_keys = {pool.model.name: pool.key for pool in pools}
        self.pools.clear()  # The directory shares it.
        self.pools.update({pool.key: pool for pool in pools})
        for pool in previous_pools:
            if pool not in pools:
                pool.demand.clear()
        for session in self.sessions.values():
            self._assign_role(session, now)
        for pool in list(self._router_urls):
            if not (pool.workers or pool in pools or pool is self._guest_pool):
                del self._router_urls[pool]

    def _open_pool(self, model: ModelConfig, vocabulary: Vocabulary, now: float) -> WorkerPool:
        """A pool lasts as long as the name and the fingerprint, which are all that its workers have declared."""
        pools = {(pool.model.name, pool.model.fingerprint): pool for pool in self._router_urls}
        pool = pools.get((model.name, model.fingerprint)) or WorkerPool(
            self._config, model, self._info.process_id, self._context.ingress.workers
        )
        pool.model = model
        if pool.key != (key := build_pool_key(model.name, vocabulary.digest + model.compute_fingerprint_digest())):
            pool.key = key
            pool.demand.clear()  # Its streams withdraw it under the previous key.
            self._router_urls[pool] = RouterUrls(self._info, self._membership, key, self._random)
        return pool

    def _assign_role(self, session: WorkerSession, now: float) -> None:
        """Decide from the worker's `Hello` and the present models which jobs it may get."""
        hello, worker = session.hello, session.worker
        if check_model(hello, self._models):
            self._add_guest(session, now)
        elif session.pool.key != self._pool_keys[hello.model]:
            self.move_worker(session, self._info.worker_url, now)
        else:
            previous_capabilities = set(worker.capabilities)
            self._guests.remove_session(session)
            session.pool.set_worker_role(worker, check_capabilities(hello, self._models).capabilities, is_guest=False)
            if previous_capabilities.difference(worker.capabilities):
                for job in [job for job in worker.jobs.values() if job.is_standby or not job.is_prepared]:
                    session.preempt_job(job, now)  # Its stream may need the capability.

    def _add_guest(self, session: WorkerSession, now: float) -> None:
        session.pool.set_worker_role(session.worker, (), is_guest=True)
        self._guests.add_session(session, session.hello.model, session.hello.model_fingerprint, now)

    # Connections.

    def attach_worker(self, worker_id: str, connection: WorkerConnection) -> WorkerListener:
        return FrameDispatcher(self, self._context, worker_id, connection)

    def open_session(self, worker_id: str, hello: Hello, connection: WorkerConnection) -> WorkerSession | Rejected:
        model_rejection = check_model(hello, self._models)
        if model_rejection and not any(status.epoch for status in hello.jobs):
            return model_rejection
        if not self.accepts_workers:
            return Rejected(f"router_id={self._info.router_id} is draining or has no quorum", is_permanent=False)
        if previous_session := self.sessions.get(worker_id):
            if previous_session.is_other_live_worker(hello, self._context.clock.monotonic()):
                return Rejected(describe_duplicate(worker_id), is_permanent=False)
            self.close_session(previous_session, keeps_jobs=bool(hello.jobs))
        now = self._context.clock.monotonic()
        pool = self._guest_pool if model_rejection else self.pools[self._pool_keys[hello.model]]
        session = self.sessions[worker_id] = WorkerSession(self._context, pool, worker_id, hello, connection)
        session.was_requested = worker_id in self._responder.requested_worker_ids
        pool.add_worker(session.worker, now)
        self._assign_role(session, now)
        if now < session.worker.history.quarantined_until:
            session.suspend_offers(session.worker.history.quarantined_until)
        self._send_welcome(session)
        session.send_ping(Ping(compute_ping_sequence(now), self._context.token_hold_seconds, PING_INTERVAL_SECONDS))
        # Workers that reconnect together must not be reviewed together ever after.
        row = session.worker.row
        row.next_ping_at = row.next_review_at = now + self._random.uniform(0, PING_INTERVAL_SECONDS)
        for status in hello.jobs:
            session.restore_job(status, now)
        return session

    def answer_inquiry(self, worker_id: str, inquiry: Inquiry, connection: WorkerConnection) -> None:
        if self.accepts_workers and self._cluster_version.allows_type(ReportAbsence):
            now = self._context.clock.monotonic()
            self._responder.answer_inquiry(worker_id, inquiry, connection, self.pools, now, has_ledger=self.has_ledger)
        else:
            connection.close()

    def close_session(self, session: WorkerSession, *, keeps_jobs: bool) -> None:
        if session.is_closed:
            return
        session.is_closed = True
        session.jobs.abandon_jobs("detached" if keeps_jobs else "lost", self._context.clock.monotonic())
        session.abandon_harm_reports()
        if session.cache:
            session.cache.close(self._context.clock.monotonic())
        session.pool.remove_worker(session.worker)
        if not keeps_jobs and not self.slots.is_draining:
            _record_loss(session, self._context.clock.monotonic())
        del self.sessions[session.worker.worker_id]
        self._guests.remove_session(session)
        session.worker.detach_row(self._context.ingress.workers.release_row(session.worker.row))
        session.send_deferred_frames()
        session.connection.close()

    def move_worker(
        self, session: WorkerSession, router_url: str | None, now: float, *, prefers_spare: bool = False
    ) -> None:
        if now >= session.next_move_at:
            session.next_move_at, session.move_count = now + _MOVE_INTERVAL_SECONDS, session.move_count + 1
            session.suspend_offers(now + _MOVE_INTERVAL_SECONDS)
            session.connection.send_frame(Move(router_url, prefers_spare))

    def has_movable_workers(self) -> bool:
        """Return whether a worker is connected here, and another router would accept it."""
        return any(map(self._list_target_urls, self.sessions.values()))

    def _list_target_urls(self, session: WorkerSession) -> list[str]:
        """If no other router serves the worker's model, any lets it finish its jobs."""
        has_epoch = any(job.epoch for job in session.worker.jobs.values())
        urls = self._router_urls[session.pool].other_urls
        return urls or (self._router_urls[self._guest_pool].other_urls if has_epoch else [])

    def move_workers(self, max_count: int, now: float) -> None:
        """Send workers to other routers. Close the connections of those that have no job to carry along."""
        self.slots.is_draining = True
        due_sessions = (session for session in self.sessions.values() if now >= session.next_move_at)
        for session in list(islice(due_sessions, max_count)):
            urls = self._list_target_urls(session)
            if urls and session.move_count >= _MAX_IGNORED_MOVES:
                self.close_session(session, keeps_jobs=True)
            elif not session.worker.jobs:
                self.close_session(session, keeps_jobs=False)
            elif urls:  # Without a target, the worker would be in its longest backoff when this router returns.
                self.move_worker(session, self._random.choice(urls), now, prefers_spare=True)

    def shed_workers(self, max_count: int, now: float) -> None:
        """Send workers to other routers, first those whose jobs other processes lead. All keep their jobs.

        One that brought a job may have left a router that cannot reach the job's leader, so it stays.
        """
        sessions = [
            session
            for session in self.sessions.values()
            if now > max(session.worker.connected_at, session.next_move_at) + _SHED_INTERVAL_SECONDS
            and self._router_urls[session.pool].other_urls
            and not any(job.is_restored for job in session.worker.jobs.values())
        ]
        sessions.sort(key=lambda session: all(job.lease.is_local for job in session.worker.jobs.values()))
        for session in sessions[:max_count]:
            self.move_worker(session, self._random.choice(self._router_urls[session.pool].other_urls), now)

    def _get_router_urls(self, session: WorkerSession) -> RouterUrls:
        """If this is the only router of the worker's model, its jobs must outlive it on any other."""
        urls = self._router_urls[session.pool]
        return urls if urls.other_urls or not session.outlasts_refusals else self._router_urls[self._guest_pool]

    def _send_welcome(self, session: WorkerSession) -> None:
        urls = session.advertised_urls = self._get_router_urls(session).select_urls(session.advertised_urls)
        session.connection.send_frame(Welcome(session.worker.worker_id, self._info.router_id, *urls, True, True))

    # Slots and jobs.

    def receive_message(self, sender_id: ProcessId, message: RegistryMessage, now: float) -> None:
        if isinstance(message, JobMessage):
            if (session := self.sessions.get(message.worker_id)) and (job := session.worker.jobs.get(message.receipt)):
                self._apply_command(session, job, sender_id, message, now)
        elif isinstance(message, ReportPayment):
            if session := self.sessions.get(message.worker_id):
                session.defer_frame(message.result)
        elif isinstance(message, RequestSlot):
            self._context.outbox.send(sender_id, self.slots.grant_slot(message, sender_id, now))
        elif isinstance(message, ConfirmJobGroup):
            self._context.leases.confirm_group(sender_id, message.refused_ids, now)
        elif isinstance(message, UpdateCacheIndex):
            self._context.cache_index.receive_update(sender_id, message, now)
        elif isinstance(message, ConfirmAbsence):
            self._responder.receive_confirmation(message, now)
        elif isinstance(message, ReportTimeout):
            self._record_timeout(message, now)
        elif isinstance(message, QuarantineWorker):
            self._context.histories.record_quarantine(message, now)
            if session := self.sessions.get(message.worker_id):
                session.suspend_offers(self._context.histories.get_history(message.worker_id).quarantined_until)

    def _apply_command(
        self, session: WorkerSession, job: Job, sender_id: ProcessId, message: JobMessage, now: float
    ) -> None:
        if type(message) is StopJob:
            if job.epoch <= message.max_epoch:
                if job.lease.source_id not in (sender_id, None):
                    session.jobs.send_report(job, now, "lost")
                elif job.lease.source_id is None and job.priority is Priority.ADMISSION:
                    session.pool.record_lost_hold(job.lease.receipt, now)
                session.stop_job(job, now, is_completed=message.is_completed)
        elif type(message) is ReleaseJob:
            if job.lease.source_id == sender_id:
                self._search_leader(job, now)
        elif job.lease.source_id in (sender_id, None):
            granted_id = message.granted_id if type(message) is RenewJob else 0
            self._context.leases.confirm_lease(job.lease, sender_id, granted_id, now)
            if type(message) is PrepareJob and message.is_auditable and not session.is_auditable:
                self._add_guest(session, now)  # The model had audits at the process that accepted the stream.
                session.preempt_job(job, now)
            elif type(message) is PrepareJob:
                session.prepare_job(job, sender_id, message, now)
            elif type(message) is ExtendJob:
                session.extend_job(job, message, now)
            elif type(message) is AssignJob:
                session.assign_job(job, sender_id, message, now)
            elif type(message) is RenewJob and message.writer_handle:
                job.set_writer(sender_id, message.writer_handle)
            elif type(message) is ClassifyJob:
                session.jobs.classify_job(job, message.wallet_id, message.priority, now, message.age_seconds)

    def _record_timeout(self, report: ReportTimeout, now: float) -> None:
        def compute_unusable_share() -> float:
            other_sessions = (session for worker_id, session in self.sessions.items() if worker_id != report.worker_id)
            return sum(not session.worker.is_usable for session in other_sessions) / max(1, len(self.sessions))

        is_router_slow = self._context.may_cause_timeouts(now)
        is_quarantined = self._context.penalties.record_timeout(
            report.worker_id, report.cause, compute_unusable_share, now, is_router_slow=is_router_slow
        )
        if is_quarantined and (session := self.sessions.get(report.worker_id)):
            session.suspend_offers(session.worker.history.quarantined_until)  # The batch's next report must count it.

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        for job in self._context.leases.list_holders(process_id):
            self._search_leader(job, now)

    def handle_takeover(self, segment_id: SegmentId, now: float) -> None:
        for job in self._context.leases.list_searching_holders(segment_id):
            self._get_session(job).jobs.send_report(job, now)

    def _search_leader(self, job: Job, now: float) -> None:
        self._context.leases.start_search(job.lease, job, now)
        self._get_session(job).jobs.send_report(job, now)

    def _get_session(self, job: Job) -> WorkerSession:
        return self._context.ingress.workers.get_owner(job.row.worker_index)

    # The data plane's events.

    def parse_reports(self) -> None:
        """Send the queued reports' tokens to their leaders, ahead of any message that counts them."""
        ingress, now = self._context.ingress, self._context.clock.monotonic()
        if not ingress.reports:
            return
        batches, events = ingress.parse_reports(now)
        for leader_id, batch in batches:
            self._context.outbox.send(leader_id, RelayRuns(batch))
            self._context.run_history.record_batch(leader_id, batch, now)
        for kind, handle, value in events:
            if kind >= IngressEvent.PREFILLED:
                if job := ingress.jobs.find_owner(handle):
                    self._get_session(job).handle_job_event(kind, job, value, now)
            elif session := ingress.workers.find_owner(handle):
                if kind == IngressEvent.REPORTED:
                    session.detector.finish_report(now, has_stepped=bool(value))
                else:
                    session.connection.send_frame(Rejected("a report is malformed", is_permanent=False))
                    self.close_session(session, keeps_jobs=False)

    def _check_session(self, session: WorkerSession, step_microseconds: int, read_at: float, now: float) -> None:
        session.detector.check_worker(None if step_microseconds == NO_SAMPLE else step_microseconds / 1e6, now)
        if self._get_router_urls(session).is_outdated(session.advertised_urls):
            self._send_welcome(session)
        row = session.worker.row
        if row.is_silent and read_at - row.heard_at > _DISCONNECT_SILENCE_SECONDS:
            self.close_session(session, keeps_jobs=False)
        elif row.is_silent and read_at - row.heard_at > SILENT_LOSS_SECONDS:
            _record_loss(session, now)

    # Timers.

    def send_pings(self, read_at: float, now: float) -> None:
        """Send those that were due at `read_at`. A process with a tick calls it before it reads its workers."""
        ingress, hold_seconds = self._context.ingress, self._context.token_hold_seconds
        for handle, ping in build_due_pings(ingress.workers.rows, ingress.read_schedule, hold_seconds, read_at, now):
            ingress.workers.get_owner(handle).send_ping(ping)

    def check_timeouts(self, read_at: float, now: float) -> None:
        """Every frame that arrived before `read_at` has been received, so only earlier deadlines have expired."""
        self.parse_reports()
        self._context.penalties.crash_limiter.apply_announcements(now)
        workers, jobs = self._context.ingress.workers, self._context.ingress.jobs
        if not self._context.ingress.read_interval_seconds:
            self.send_pings(read_at, now)
        for kind, handle, value in check_workers(workers.rows, jobs.rows, read_at, now):
            session = workers.get_owner(handle)
            if kind == ReviewEvent.LATE:
                session.detector.expire_deadlines(read_at, now)
                if session.worker.is_silent and session.worker.jobs:
                    self._silences.add_session(session)
            else:
                self._check_session(session, value, read_at, now)
        for job in self._context.leases.check_timeouts(now):
            self._renew_lease(self._get_session(job), job, now)
        self._silences.confirm_silences(self.sessions.values(), now)
        self._evacuation.check_silent_leaders(read_at, now)
        self._responder.check_timeouts(now)
        if not self.slots.is_draining:
            self._lender.lend_workers(self.sessions.values(), now, has_ledger=self.has_ledger)
            self._evacuation.check_quorum(
                self.sessions.values(), now, has_quorum=self.accepts_workers, is_in_minority=self.is_in_minority
            )
        for session in self._guests.check_sessions(self.sessions, now):
            self.close_session(session, keeps_jobs=True)

    def handle_stall(self, stall_seconds: float, now: float) -> None:
        """This process did not run for that long, so its workers' silence in that time proves nothing."""
        for session in self.sessions.values():
            session.detector.postpone_deadlines(stall_seconds, now)

    def publish_conditions(self, now: float) -> None:
        for session in self.sessions.values():
            session.jobs.publish_condition(now)

    def refresh_router_urls(self) -> None:
        changed_pools = [pool for pool, router_urls in self._router_urls.items() if router_urls.refresh_urls()]
        for pool, router_urls in self._router_urls.items():
            if pool in changed_pools or (changed_pools and not router_urls.other_urls):
                for worker in pool.workers:
                    worker.row.needs_review = True

    def _renew_lease(self, session: WorkerSession, job: Job, now: float) -> None:
        timeout_seconds = _ABANDON_AFTER_SEARCH_SECONDS if job.is_prepared else _HOLD_SEARCH_SECONDS
        if job.lease.get_search_seconds(now) > timeout_seconds:
            session.stop_job(job, now)
            return
        if not self._context.leases.skip_renewal(job.lease, now):
            session.jobs.send_report(job, now)
        if job.lease.source_id is None and job.is_prepared:
            self._evacuation.check_search(job, now)


def _record_loss(session: WorkerSession, now: float) -> None:
    """A worker that was told to move has probably done so. A lossy link may drop its `Moved`, or its last reports."""
    if not session.move_count or now > session.next_move_at + _DISCONNECT_SILENCE_SECONDS:
        session.pool.record_loss(session.worker, now)
