"""Wires the sans-I/O parts of one router process. The runtime and the simulator both drive it through this class."""

from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from math import inf
from random import Random
from typing import Any, Protocol, cast, get_args

from msgspec.structs import replace

from nobleflow.cluster.interface import MembershipView, ProcessInfo, ProcessLoad
from nobleflow.cluster.lease import Takeover
from nobleflow.cluster.lease_table import LeaseTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.reachability import Probe, Reachability
from nobleflow.cluster.shared_tables import SharedEntries, SharedTables
from nobleflow.cluster.slow_disks import needs_slow_disks
from nobleflow.cluster.topology import list_nearest_peers
from nobleflow.dataplane.batches import RunBatch
from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.ingress import Ingress
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.dataplane.writers import WriterTable
from nobleflow.grammar.messages import GrammarProcesses
from nobleflow.journal.consensus.fences import CONFIRMATION_LIFETIME_SECONDS, LEDGER_TIMEOUT_SECONDS
from nobleflow.journal.interface import Member
from nobleflow.journal.journal import Journal
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.storage.interface import Storage, StorageCompletion
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.ledger import LedgerPort
from nobleflow.protocol.pauses import Pause, PauseDetector
from nobleflow.protocol.streams import Assignment, NewStream
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.core.config import CoreConfig
from nobleflow.router.core.drain import Drain
from nobleflow.router.core.forwarding import ForwardedBatch, Forwarder
from nobleflow.router.core.load import (
    SEND_WINDOW_UTILIZATION,
    SPARE_CPU_UTILIZATION,
    LoadShedder,
    compute_batching_share,
    compute_hold_share,
    compute_long_tick,
    compute_tick_share,
    needs_alternating_reads,
)
from nobleflow.router.core.pacing import FramePacer
from nobleflow.router.core.pass_budget import PassBudget
from nobleflow.router.core.stream_checks import STREAM_CHECK_SECONDS, StreamChecks
from nobleflow.router.core.ticks import RELAY_PERIOD_TICKS, NoRuns, TickSchedule, TickTime, Timers
from nobleflow.router.core.withdrawal import TAKEOVER_LAG_FACTOR, Withdrawal
from nobleflow.scheduling.caches.deletions import CacheDeletions
from nobleflow.scheduling.caches.index import CacheIndex
from nobleflow.scheduling.handoff import HandoffContext, start_standbys
from nobleflow.scheduling.handoff.standby import WarmStandby
from nobleflow.scheduling.interface import WorkerConnection, WorkerListener
from nobleflow.scheduling.messages import LeaderMessage, RegistryMessage, RelayRuns, RenewJobGroup
from nobleflow.scheduling.slots.acquisition import SlotAcquirer
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.scheduling.trust.backend_crash_limiter import BackendCrashLimiter
from nobleflow.scheduling.trust.history import HistoryTable
from nobleflow.scheduling.trust.penalties import Penalties
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.own_health import OwnHealth
from nobleflow.scheduling.workers.prompt_permits import PermitCoordinator, PermitMessage
from nobleflow.scheduling.workers.rebalancing import REBALANCE_INTERVAL_SECONDS, rebalance_workers
from nobleflow.scheduling.workers.registry import WorkerRegistry
from nobleflow.scheduling.workers.session import WorkerSession
from nobleflow.streams.admission.prompt_quota import PromptQuota
from nobleflow.streams.admission.unpaid_work import UnpaidWork
from nobleflow.streams.dispatcher import StreamDispatcher
from nobleflow.streams.leader.context import LeaderContext
from nobleflow.streams.leader.grammars import GrammarVerification
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.messages import ReaderMessage, SourceMessage
from nobleflow.streams.metrics import StreamMetrics
from nobleflow.streams.readers.registry import ReaderRegistry
from nobleflow.streams.records import Intent
from nobleflow.streams.segments.allocator import SegmentAllocator
from nobleflow.streams.segments.inherited_streams import InheritedStreams
from nobleflow.streams.segments.redundancy import RedundancyController
from nobleflow.streams.segments.table import Segment, SegmentTable
from nobleflow.streams.service import StreamService
from nobleflow.streams.vocabularies import VocabularyCatalog, VocabularyMessage, VocabularyStorage

PeerMessage = (
    JournalMessage
    | RegistryMessage
    | LeaderMessage
    | PermitMessage
    | SharedEntries
    | SourceMessage
    | ReaderMessage
    | VocabularyMessage
    | ForwardedBatch
    | Probe
    | Takeover
    | NoRuns
    | TickTime
)
# Each `isinstance` that fails for a Struct calls its metaclass, once for each member of a union.
_LEADER_TYPES = frozenset(get_args(LeaderMessage))
_PERMIT_TYPES = frozenset(get_args(PermitMessage))
_READER_TYPES = frozenset(get_args(ReaderMessage))
_REGISTRY_TYPES = frozenset(get_args(RegistryMessage))
_SOURCE_TYPES = frozenset(get_args(SourceMessage))
_VOCABULARY_TYPES = frozenset(get_args(VocabularyMessage))

TIMER_INTERVAL_SECONDS = 0.02
FAILOVER_SECONDS = 1.0
"""Nearly all clients of a failed process have reconnected by then."""
RECOVERY_SECONDS = 10.0
"""For this long after a failover, a backlog of connections is assumed to hold resumes."""
MAX_RECOVERY_WAIT_SECONDS = 0.4
"""If a connection then waits longer for its first read, new streams are refused (journal/returning-connections.md)."""


class CoreHost(Timers, Protocol):
    def send_messages(self, process_id: ProcessId, messages: list[PeerMessage]) -> None:
        """Send one frame. It may be lost."""

    def defer_worker_reads(self, is_deferred: bool) -> None:
        """While reads are deferred, workers' frames wait in their sockets for `read_worker_sockets`."""

    def read_worker_sockets(self, workers: Sequence[WorkerRow], /) -> None:
        """Send the queued frames. Then read all sockets but those of `workers` with a later `next_read_at`."""


class RouterCore:
    def __init__(
        self,
        *,
        config: CoreConfig,
        info: ProcessInfo,
        clock: Clock,
        random: Random,
        storage: Storage,
        vocabularies: VocabularyStorage,
        membership: MembershipView,
        ledger: LedgerPort,
        cluster_version: ClusterVersion,
        grammar_processes: GrammarProcesses,
        host: CoreHost,
    ) -> None:
        self._config = config
        self._info = info
        self._clock = clock
        self._random = random
        self._membership = membership
        self._ledger = ledger
        self._host = host
        self.metrics = StreamMetrics()
        self._streams: dict[str, StreamLeader] = {}
        self._ticks = TickSchedule(
            clock,
            host,
            read_input=self._read_input,
            start_verification=self._start_verification,
            propose_entries=self._propose_entries,
            write_log=self._write_log,
            replay_backlogs=self._replay_backlogs,
        )
        self._congestion = membership.congestion
        self._outbox = outbox = Outbox(
            info.process_id,
            self._ticks.request_flush,
            self._ticks.request_proposal,
            self._find_members,
            self._congestion,
        )
        self._reachability = Reachability(outbox, membership, lambda: self.journal.list_failing_peers())
        self._forwarder = Forwarder(outbox, self._reachability)
        self._reader_registry = ReaderRegistry(
            clock, outbox, self._reachability, ledger, cluster_version, random, info.boot_id, self._ticks.request_replay
        )
        self.shared_tables = shared_tables = SharedTables(outbox, membership, cluster_version)
        self.histories = histories = HistoryTable(outbox, membership, shared_tables)
        penalties = Penalties(histories, BackendCrashLimiter(membership, shared_tables))
        self._permits = PermitCoordinator(outbox, membership, penalties.crash_limiter)
        self._pauses = PauseDetector(clock)
        self._sessions = SessionContext(
            config,
            clock,
            outbox,
            LeaseTable(outbox, RenewJobGroup, info.boot_id),
            histories,
            penalties,
            self._permits,
            Ingress(random),
            OwnHealth(self._pauses),
            CacheIndex(outbox, membership, cluster_version),
            CacheDeletions(membership, shared_tables),
        )
        self._registry = WorkerRegistry(
            self._sessions, info, membership, self._reachability, cluster_version, vocabularies.by_model, random
        )
        directory, slots = self._registry.directory, self._registry.slots
        search_budget = PassBudget(clock, host, self._send_messages)
        self._acquirer = SlotAcquirer(slots, directory, outbox, random, search_budget.has_time)
        self._holds = SlotHolds(self._acquirer, directory, outbox)
        self._handoffs = HandoffContext(
            config, outbox, slots, self._acquirer, directory, penalties, self._permits, self._pauses
        )
        self._vocabularies = VocabularyCatalog(vocabularies, clock, outbox)
        vocabulary_table = VocabularyTable()
        self._writers: WriterTable[StreamLeader] = WriterTable(vocabulary_table, random)
        context = LeaderContext(
            config,
            clock,
            outbox,
            ledger,
            ledger,
            cluster_version,
            self._handoffs,
            self.metrics,
            self._streams,
            self._reader_registry.readers,
            self._vocabularies,
            TokenStore(vocabulary_table, random),
            self._writers,
            PromptQuota(config.max_wallet_prompt_bytes, config.retention_seconds),
            GrammarVerification(
                grammar_processes,
                self._writers,
                vocabulary_table,
                random,
                self._run_grammar_input,
                self._accept_verified_runs,
            ),
            self._sessions.cache_deletions,
            UnpaidWork(shared_tables, self._permits, info.boot_id),
        )
        self._stream_checks = StreamChecks(context, PassBudget(clock, host, self._continue_stream_checks).has_time)
        self._leader_context = context
        self._inherited_streams = InheritedStreams(context, PassBudget(clock, host, self._continue_takeover).has_time)
        self._table = SegmentTable(context, self, self._inherited_streams)
        self._dispatcher = StreamDispatcher(self._table, self._holds)
        self._allocator = SegmentAllocator(self._table, info, membership)
        self.stream_service = StreamService(
            context, self._reader_registry, self._dispatcher, self._holds, self._allocator, self._check_process
        )
        self._admission = self.stream_service.admission
        self._sessions.answer_claim = self.stream_service.answer_claim
        self.journal = self._table.journal = Journal(
            member=Member(info.process_id, info.boot_id),
            config=config.build_journal_config(),
            clock=clock,
            random=random,
            storage=storage,
            observer=self._table,
            send_message=outbox.send,
            request_flush=self._ticks.request_write,
            record_generation=ledger.record_generation,
            cluster_version=cluster_version,
            list_alive_peers=lambda origin_ids: [
                peer.info.process_id for peer in list_nearest_peers(membership.list_peers(), origin_ids)
            ],
            get_timeout_factor=self._congestion.get_timeout_factor,
            expects_slow_commits=lambda: self._congestion.expects_slow_commits,
            # A slow process ranks below every other candidate of an election.
            get_busy_ratio=lambda: membership.balancer.busy_ratio + 2 * membership.slowness.is_slow,
            list_neighbors=lambda: [peer.info.process_id for peer in membership.list_neighbors()],
        )
        self._redundancy = RedundancyController(self.journal, info, membership)
        self._withdrawal = Withdrawal(self._table, self._registry, membership, outbox)
        self._pacer = FramePacer(membership)
        self._shedder = LoadShedder()
        self._drain: Drain | None = None
        self._is_secret_missing = False
        self._is_reply_scheduled = self._has_waiting_resumes = False
        self._heard_peer_ids: set[ProcessId] = set()
        """The peers that have sent a message since the last reset of their link."""
        self._relay_receiver_ids: deque[set[ProcessId]] = deque([set()] * RELAY_PERIOD_TICKS, RELAY_PERIOD_TICKS)
        """Of the last ticks, the oldest first."""
        self._next_stream_check_at = self._next_rebalance_at = clock.monotonic()
        self._resumed_at = -inf

    # Events from the host.

    def apply_config(self, config: CoreConfig) -> None:
        """Adopt its `models`, whose vocabularies the storage now has, and its `max_wallet_prompt_bytes`."""
        self._leader_context.config = config
        self._leader_context.prompt_quota.max_bytes = config.max_wallet_prompt_bytes
        self._vocabularies.add_model_vocabularies()
        for segment in self._table.list_led_segments():
            self._vocabularies.announce_vocabularies(segment.segment_id)
        self.stream_service.update_models()
        self._registry.set_models(config.models, self._vocabularies.get_model_vocabularies(), self._clock.monotonic())
        self._publish_load()
        self._send_messages()

    def attach_worker(self, worker_id: str, connection: WorkerConnection) -> WorkerListener:
        return self._registry.attach_worker(worker_id, connection)

    def receive_reports(self, headers: bytearray, data: bytearray) -> None:
        """Queue the reports of many workers, as `WorkerListener.receive_report` does for one."""
        self._sessions.ingress.reports.add_messages(headers, data)
        self._ticks.request_flush()

    def parse_reports(self) -> None:
        self._registry.parse_reports()

    def receive_messages(self, sender_id: ProcessId, messages: Sequence[PeerMessage]) -> None:
        self._sessions.health.peer_heard_at = now = self._clock.monotonic()
        self._heard_peer_ids.add(sender_id)
        shares_replies = self._ticks.tick_seconds > 0 or self._is_reply_scheduled
        self._dispatch_messages(sender_id, messages)
        if messages and type(tick_time := messages[-1]) is TickTime:
            self._congestion.record_frame(
                sender_id, tick_time.boot_id, tick_time.seconds, self._pauses.read_at, now, tick_time.late_score
            )
            self._congestion.record_peer_lag(sender_id, tick_time.lag_seconds)
            self._ticks.record_frame(sender_id, tick_time, messages)
        if not shares_replies:
            self._send_messages()
            return
        self._deliver_local_messages()
        self._ticks.limit_output_delay()
        if not self._is_reply_scheduled and (self._outbox.has_messages or self._pacer.has_due_batches):
            self._is_reply_scheduled = True
            self._host.call_later(0, self._send_replies)

    def _send_replies(self) -> None:
        """The frames of one pass of the event loop share their replies, so a saturated process sends fewer frames."""
        self._is_reply_scheduled = False
        self._send_messages()

    def handle_link_reset(self, process_id: ProcessId) -> None:
        now = self._clock.monotonic()
        self.journal.handle_link_reset(process_id)
        self._allocator.handle_link_reset(process_id)
        self._holds.handle_link_reset(process_id, now)
        if process_id not in self._heard_peer_ids:
            return  # A failed redial. Only a message from a peer attaches a job or a lease to it.
        self._heard_peer_ids.remove(process_id)
        self._ticks.expedite_steps(FAILOVER_SECONDS)
        self._ticks.run_expedited_steps()
        self._send_messages()  # An election must end before the searches of the peer's clients and workers arrive.
        self._outbox.leader_hints.remove_process(process_id)
        self._registry.handle_link_reset(process_id, now)
        self._reader_registry.handle_link_reset(process_id, now)
        for stream in list(self._streams.values()):
            stream.handle_link_reset(process_id, now)

    def handle_storage_completion(self, completion: StorageCompletion) -> None:
        self.journal.handle_storage_completion(completion)
        self._send_messages()

    def handle_urgent_input(self) -> None:
        """Call it after passing on a worker's close, or the frames of an urgent connection, between two ticks."""
        self._registry.parse_reports()
        self._send_messages()

    def check_timeouts(self) -> None:
        """Call it again after `compute_timer_delay`."""
        tick_seconds, now = self._ticks.tick_seconds, self._clock.monotonic()
        self._detect_pause(now, is_timer=True)
        self._ticks.run_expedited_steps()
        if not tick_seconds:
            self._check_timeouts(self._pauses.checked_at)
            self._send_messages()
        elif now < self._pauses.checked_at + tick_seconds:
            self.journal.apply_followed_entries()
            if now >= self._next_stream_check_at - tick_seconds / 2:
                self._check_streams(self._pauses.checked_at, now)
                self._deliver_local_messages()

    def is_in_failover(self) -> bool:
        """Return whether streams wait for their clients to return, so that no new connection should wait for a tick."""
        return self._ticks.is_expedited

    def compute_timer_delay(self) -> float:
        """The periodic work runs halfway between two ticks, where it delays no token."""
        return self._ticks.compute_delay(self._get_timer_interval(), 0.5)

    def _get_timer_interval(self) -> float:
        return max(self._ticks.tick_seconds, TIMER_INTERVAL_SECONDS)

    def _check_timeouts(self, workers_read_at: float) -> None:
        """Timers can run before pending input is read, so deadlines are compared with the time of the previous call."""
        pauses, now = self._pauses, self._clock.monotonic()
        self._congestion.check_timeouts(now)
        pauses.record_check(now, self._congestion.max_timeout_factor)  # Any peer may have the slot for a search.
        read_at = pauses.read_at
        lag_seconds = pauses.check_interval_seconds - self._get_timer_interval()
        self._shedder.record_timer_lag(lag_seconds)
        self._congestion.record_timer_lag(lag_seconds, now)
        if pauses.has_stalled:
            self._registry.handle_stall(pauses.check_interval_seconds, now)
            for segment in self._table.list_led_segments():
                segment.record_leader_stall()
        expects_peers = bool(self._streams or self._sessions.leases)
        if self._sessions.health.check_timeouts(now, expects_peers=expects_peers):
            self._registry.publish_conditions(now)
        self.journal.check_timeouts()
        self._reachability.check_timeouts(read_at, now)
        self._redundancy.check_segments(now, pauses.convert_to_running_time(now), is_draining=self._drain is not None)
        had_quorum = self._allocator.has_quorum
        self._allocator.check_followers(now)
        if self._allocator.has_quorum != had_quorum:
            self._publish_load()
        self._registry.has_ledger = self._ledger.get_outage_seconds() <= LEDGER_TIMEOUT_SECONDS
        self._registry.is_in_minority = self.is_in_minority() and not self._has_reachable_stream()
        self._registry.check_timeouts(workers_read_at, now)
        if pauses.has_paused_long:
            self._reader_registry.handle_long_pause(pauses.check_interval_seconds, now)
        self._reader_registry.check_timeouts(now)
        self._deliver_local_messages()  # After a stall, the registry's reports withdraw its suspicions.
        self._stream_checks.queue_handoffs(now)
        self._stream_checks.run_queued()
        self._deliver_local_messages()
        self._acquirer.check_timeouts(read_at, now)
        self._admission.check_timeouts(now)
        self._holds.check_timeouts(read_at, now)
        self._permits.expire_leases(read_at, now)
        self.shared_tables.check_timeouts(now)
        has_spare_cpu = self._shedder.utilization < SPARE_CPU_UTILIZATION
        self._sessions.cache_index.send_changes(
            now, is_loaded=self._ticks.tick_seconds > 0, has_spare_cpu=has_spare_cpu
        )
        if now >= self._next_stream_check_at:
            self._check_streams(read_at, now)
        if self._drain:
            self._drain.advance(now)
        self._deliver_local_messages()
        self._reader_registry.clear_closed_receipts()

    def report_cpu_utilization(self, ratio: float) -> None:
        self._shedder.record_utilization(ratio, self._count_load_readers())

    def report_connection_wait(self, seconds: float) -> None:
        """`seconds` is the longest wait in the clients' read queue, or 0 if a flood causes it."""
        is_recovering = self._ticks.was_expedited_within(RECOVERY_SECONDS)
        self._has_waiting_resumes = is_recovering and seconds > MAX_RECOVERY_WAIT_SECONDS

    def report_worker_wait(self, seconds: float) -> None:
        """The same for the workers' read queue. A worker in it may be the one that a stream is searching for."""
        self._congestion.record_worker_wait(seconds, self._clock.monotonic())

    # Operations.

    def start_drain(self) -> None:
        if self._drain is None:
            self._drain = Drain(
                self._table,
                self.journal.arbitration,
                self._redundancy,
                self._registry,
                self._reader_registry,
                self._reachability,
                self._membership,
                self._clock.monotonic(),
            )
            self._allocator.seal_segment()
            self._publish_load()

    def is_drained(self) -> bool:
        return self._drain is not None and self._drain.is_complete()

    def resign(self) -> bool:
        """After the drain, repeat this until it returns True: the process can then exit without stranding a segment."""
        return self._drain is not None and self._drain.resign()

    def cancel_streams(self, is_revoked: Callable[[NewStream], bool]) -> None:
        """Cancel the accepted streams whose request `is_revoked`: those that this process leads, or takes over."""
        self._leader_context.is_stream_revoked = is_revoked
        for stream in [stream for stream in self._streams.values() if stream.state.info and is_revoked(stream.request)]:
            stream.cancel_stream(self._clock.monotonic())

    def set_payee_check(self, is_payee_revoked: Callable[[Assignment, bool], bool]) -> None:
        self._leader_context.is_payee_revoked = is_payee_revoked

    def force_close_segment(self, segment_id: SegmentId) -> None:
        self._table.force_close(segment_id)

    def get_worker_sessions(self) -> Mapping[str, WorkerSession]:
        return self._registry.sessions

    def set_secret_missing(self, is_missing: bool) -> None:
        """Without the current signing secret, the process must attract neither workers nor clients."""
        self._is_secret_missing = is_missing

    def list_failed_checks(self) -> list[str]:
        checks = {
            "not_draining": self._drain is None,
            "signing_secret": not self._is_secret_missing,
            "quorum": self._allocator.has_quorum,
            "disk": self.journal.is_storage_healthy(),
            "recovery": self.journal.is_recovered(),
        }
        return [name for name, has_passed in checks.items() if not has_passed]

    def is_in_minority(self) -> bool:
        """Return whether this process reaches neither the ledger nor most routers."""
        return not self._registry.has_ledger and self._reachability.is_in_minority()

    def get_load(self) -> ProcessLoad:
        """For operators, who know a pool by the name of its model."""
        load = self._build_load()
        pools = {pool.model.name: load.pools[key] for key, pool in self._registry.pools.items() if key in load.pools}
        return replace(load, pools=pools)

    def _build_load(self) -> ProcessLoad:
        now = self._clock.monotonic()
        is_draining = self._drain is not None
        return ProcessLoad(
            is_serving=self._can_advance_streams() and not (is_draining or self._is_secret_missing),
            accepts_segments=self.journal.is_storage_healthy() and not is_draining,
            stream_count=len(self._streams) + len(self._inherited_streams) - self.metrics.pending_settlement_count,
            pools={} if is_draining else self._registry.directory.get_local_loads(now),
            is_draining=is_draining,
            has_slow_disk=self.journal.is_storage_slow(),
            has_long_syncs=self.journal.has_long_syncs(),
        )

    def _can_advance_streams(self) -> bool:
        """Open segments need workers even if no peer takes new ones, because each drains or is low on disk space."""
        journal = self.journal
        return (
            self._allocator.has_quorum
            or any(journal.get_leader(segment_id) is not None for segment_id in journal.list_open_segments())
            or any(
                peer.is_alive and peer.load.stream_count and not journal.is_peer_failing(peer.info.process_id)
                for peer in self._membership.list_peers()
            )
        )

    # Callbacks of the parts.

    def request_flush(self) -> None:
        self._ticks.request_flush()

    def request_local_delivery(self) -> None:
        if self._ticks.tick_seconds:
            self._host.call_later(0, self._deliver_local_messages)

    def handle_committed_intent(self, segment: Segment, intent: Intent) -> None:
        self._admission.handle_committed_intent(segment, intent)

    def handle_takeover(self, segment: Segment, busy_seconds: float) -> None:
        receiver_ids = set(segment.searcher_ids)
        if busy_seconds:  # Its clients and workers will reach nearly every process.
            receiver_ids.update(peer.info.process_id for peer in self._membership.list_peers() if peer.is_alive)
            self._membership.balancer.divert_clients(busy_seconds)
            self._ticks.expedite_steps(FAILOVER_SECONDS)
            self._congestion.excuse_timer_lag(self._clock.monotonic() + TAKEOVER_LAG_FACTOR * busy_seconds)
        for process_id in sorted(receiver_ids):
            self._outbox.send(process_id, Takeover(segment.segment_id, busy_seconds))
        self._host.call_later(0, self._continue_takeover)

    def _continue_takeover(self) -> None:
        self._send_messages()
        self._inherited_streams.start_queued_leaders()

    def handle_lost_segment(self, segment: Segment) -> None:
        self._admission.handle_lost_segment(segment)

    def _find_members(self, segment_id: SegmentId) -> Sequence[ProcessId]:
        return self.journal.find_members(segment_id)

    def _check_process(self) -> RequestError | None:
        """Return why this process takes no new stream, if it does not."""
        if self._drain:
            return RequestError("unavailable", "this router is draining")
        if not self._allocator.has_quorum:
            return RequestError("unavailable", "this router cannot reach a journal quorum")
        if self._congestion.is_congested:
            return RequestError("overloaded", "this router's network is congested")
        if not self.journal.is_storage_healthy():
            return RequestError("unavailable", "this router's disk is slow or full")
        if self._ledger.get_outage_seconds() > START_TIMEOUT_SECONDS:
            return RequestError("unavailable", "the ledger is unreachable")
        if self._count_load_readers() > self._shedder.stream_limit:
            return RequestError("overloaded", "this router is at its CPU limit")
        if self._has_waiting_resumes:
            return RequestError("overloaded", "this router is resuming the streams of a failed router")
        return None

    # Internals.

    def _count_load_readers(self) -> int:
        """Exclude the requests that wait for a read of their wallet, which an empty wallet can send without limit."""
        return max(len(self._reader_registry.readers) - self._admission.count_requests_in_precheck(), 0)

    def _read_input(self) -> None:
        now = self._clock.monotonic()
        self._detect_pause(now, is_timer=True)
        self._pacer.start_tick(self._ticks.tick_seconds, now)
        if tick_seconds := self._ticks.tick_seconds:
            ingress = self._sessions.ingress
            ingress.read_schedule.start_tick(*self._ticks.find_running_tick(), tick_seconds, now)
            self._registry.send_pings(now, now)
            self._host.read_worker_sockets(ingress.workers.rows)
        self._registry.parse_reports()
        self._deliver_local_messages()
        if tick_seconds:
            if now + tick_seconds / 2 >= self._pauses.checked_at + self._get_timer_interval():
                self._check_timeouts(now)
            receiver_ids = self._outbox.find_receivers(RelayRuns)
            for process_id in self._relay_receiver_ids[0] - receiver_ids:
                self._outbox.send(process_id, NoRuns())
            self._relay_receiver_ids.append(receiver_ids)
            self._send_messages()

    def _propose_entries(self, is_between_ticks: bool) -> None:
        if self._table.held_runs.batches:
            self._detect_pause(self._clock.monotonic(), is_timer=False)
        self._deliver_local_messages()
        self._table.propose_entries(is_between_ticks)
        if self._ticks.tick_seconds:
            self.journal.send_entries()
        else:
            self.journal.flush()
        self._send_messages()

    def _write_log(self) -> None:
        self.journal.flush()
        self._send_messages()

    def _replay_backlogs(self) -> None:
        self._reader_registry.request_backlogs()
        self._send_messages()

    def _adapt_batching(self) -> None:
        stream_count = max(len(self._reader_registry.readers), len(self._sessions.ingress.jobs))
        share = compute_batching_share(stream_count)
        hold_seconds = share * self._config.max_token_hold_seconds
        self._sessions.token_hold_seconds = compute_hold_share(self._shedder.utilization) * hold_seconds
        self._ticks.tick_seconds = compute_tick_share(share) * self._config.max_flush_interval_seconds
        if self._shedder.needs_long_tick:
            self._ticks.tick_seconds = compute_long_tick(self._ticks.tick_seconds, hold_seconds)
        schedule = self._sessions.ingress.read_schedule
        schedule.is_alternating = needs_alternating_reads(stream_count, self._ticks.tick_seconds, hold_seconds)
        schedule.needs_windows = self._shedder.utilization > SEND_WINDOW_UTILIZATION
        self._sessions.ingress.read_interval_seconds = self._ticks.tick_seconds
        self._host.defer_worker_reads(self._ticks.tick_seconds > 0)
        self._ticks.request_flush()

    def _check_streams(self, read_at: float, now: float) -> None:
        self._next_stream_check_at = now + STREAM_CHECK_SECONDS
        self._stream_checks.queue_round(read_at, now)
        self._stream_checks.run_queued()
        for segment in self._table.list_led_segments():
            segment.close_if_settled()
        self._adapt_batching()
        self._registry.slots.check_pools(now)
        self._registry.demands.publish_demand(self._acquirer, now)
        self._sessions.cache_index.remove_expired_prompts(now)
        self._sessions.cache_deletions.check_timeouts(now)
        if self._drain is None:
            start_standbys(self._handoffs, self._list_standbys, now)
            if self._membership.slowness.is_slow:
                self._withdrawal.advance(now)
        self._publish_load()
        if now >= self._next_rebalance_at:
            self._next_rebalance_at = now + REBALANCE_INTERVAL_SECONDS
            for pool in self._registry.pools.values():
                pool.rank_workers(self._sessions.cache_index.later_turn_share)
            if self._registry.accepts_workers:
                rebalance_workers(self._registry, self._info, self._membership, self._random, now)

    def _continue_stream_checks(self) -> None:
        self._detect_pause(self._clock.monotonic(), is_timer=False)
        self._stream_checks.run_queued()
        self._send_messages()

    def _list_standbys(self, min_token_count: int) -> Iterable[WarmStandby]:
        return (stream.standby for stream in self._writers.iterate_longest_owners(min_token_count))

    def _publish_load(self) -> None:
        self.journal.set_slowness_tolerated(
            self.journal.is_storage_slow() and needs_slow_disks(self._info, self._membership.list_peers())
        )
        load = self._build_load()
        self._registry.accepts_workers = load.is_serving
        self._registry.refresh_router_urls()
        self._membership.publish_load(load)

    def _has_reachable_stream(self) -> bool:
        loads = self._build_load(), *(peer.load for peer in self._membership.list_peers() if peer.is_alive)
        return any(load.stream_count for load in loads)

    def _detect_pause(self, now: float, *, is_timer: bool) -> None:
        if (pause := self._pauses.detect_pause(now, is_timer=is_timer)) is Pause.LONG:
            self._resumed_at = now
        self._leader_context.awaits_revocations = (
            now < self._resumed_at + LEDGER_TIMEOUT_SECONDS
            and self.journal.fences.confirmed_at < self._resumed_at - CONFIRMATION_LIFETIME_SECONDS
        )
        if pause is not None:
            for stream in [stream for stream in self._list_affected_streams(pause) if stream.may_take_tokens]:
                if pause is Pause.LONG:
                    stream.verify_readers(now)
                else:
                    stream.handle_short_pause(now, verifies_remote_readers=pause is Pause.STOPPED)
            self._pauses.restart_measurement()

    def _list_affected_streams(self, pause: Pause) -> Iterable[StreamLeader]:
        """A late pass must not cost time for each stream, or the next pass would be late too."""
        if pause is Pause.LONG:
            return self._streams.values()
        streams = list(filter(None, map(self._streams.get, self._reader_registry.list_disconnected_receipts())))
        if pause is Pause.STOPPED:
            streams += [stream for stream in self._streams.values() if stream.has_remote_reader]
        return dict.fromkeys(streams)

    def _start_verification(self) -> bool:
        if not (grammars := self._leader_context.grammars).stream_count:
            return False
        self._deliver_local_messages()
        if grammars.queued_runs.runs:
            grammars.submit_runs(self._clock.monotonic())
        return grammars.awaits_shared_process()

    def _run_grammar_input(self, handle_input: Callable[[float], None]) -> None:
        now = self._clock.monotonic()
        self._detect_pause(now, is_timer=False)
        handle_input(now)
        if not self._leader_context.grammars.awaits_shared_process():
            self._ticks.verdict_wait.record_verdicts()
        if not self._ticks.tick_seconds:
            self._send_messages()

    def _accept_verified_runs(self, batch: RunBatch, may_end_stall: bool, now: float) -> None:
        """Other runs wait for a tick's proposal, because an extra entry costs every member a write."""
        self._table.accept_runs(batch, now, is_verified=True)
        if may_end_stall:
            self._ticks.request_proposal()

    def _dispatch_messages(self, sender_id: ProcessId, messages: Sequence[Any]) -> None:
        now = self._clock.monotonic()
        self._detect_pause(now, is_timer=False)
        for message in messages:
            message_type = type(message)
            if message_type in _LEADER_TYPES:
                if message_type is RelayRuns and sender_id != self._info.process_id:
                    self._ticks.request_proposal()  # They have already waited for their registry's tick.
                self._dispatcher.receive_worker_message(sender_id, message, now)
            elif message_type in _READER_TYPES:
                self._reader_registry.receive_message(sender_id, message, now)
            elif message_type in _REGISTRY_TYPES:
                self._registry.receive_message(sender_id, message, now)
            elif message_type in _SOURCE_TYPES:
                self._forwarder.record_direct_request(sender_id)
                self._dispatcher.receive_reader_message(sender_id, message, now)
            elif message_type in _VOCABULARY_TYPES:
                self._vocabularies.receive_message(sender_id, message)
            elif message_type in _PERMIT_TYPES:
                has_changed = self._permits.receive_message(sender_id, message, now)
                if has_changed and (stream := self._streams.get(message.receipt)):
                    stream.advance_handoff(now)
            elif message_type is ForwardedBatch:
                self._dispatch_forwarded_batch(sender_id, message, now)
            elif message_type is SharedEntries:
                self.shared_tables.receive_entries(message, now)
            elif message_type is Probe:
                self._reachability.receive_probe(sender_id, message)
            elif message_type is Takeover:
                self._outbox.leader_hints.record_takeover(message.segment_id, sender_id, message.busy_seconds, now)
                if message.busy_seconds:
                    self._ticks.expedite_steps(FAILOVER_SECONDS)
                self._registry.handle_takeover(message.segment_id, now)
                self._reader_registry.handle_takeover(message.segment_id, now)
            elif message_type not in (NoRuns, TickTime):
                self.journal.receive_message(sender_id, message)

    def _dispatch_forwarded_batch(self, peer_id: ProcessId, batch: ForwardedBatch, now: float) -> None:
        for message in self._forwarder.receive_batch(peer_id, batch):
            if isinstance(message, SourceMessage):
                self._dispatcher.receive_reader_message(batch.sender_id, message, now)
            else:
                self._reader_registry.receive_message(batch.sender_id, message, now)

    def _deliver_local_messages(self) -> None:
        """Searches are placed after the queued commands, which would otherwise reach the jobs that they create."""
        while True:
            if (messages := self._outbox.take_local_messages()) is None:
                self._acquirer.advance_queued(self._clock.monotonic())
                if (messages := self._outbox.take_local_messages()) is None:
                    return
            self._dispatch_messages(self._info.process_id, messages)

    def _send_messages(self) -> None:
        self._deliver_local_messages()
        batches = self._forwarder.route_batches(self._outbox.take_batches())
        batches = self._pacer.select_due_batches(batches, self._clock.monotonic())
        for process_id, messages in batches.items():
            delays = self._congestion.get_late_score(process_id), self._congestion.lag_seconds
            messages.append(
                TickTime(self._info.boot_id, self._ticks.get_tick_time(), self._ticks.tick_seconds, *delays)
            )
            self._host.send_messages(process_id, cast("list[PeerMessage]", messages))
