"""Drives the sans-I/O core and membership of one process with real timers and peer links."""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.cluster.messages import MembershipMessage
from nobleflow.cluster.peer_network import PEER_SERVICE, PeerNetwork, decode_frame
from nobleflow.connections.batch_budget import BatchBudget
from nobleflow.connections.table import ConnectionTable
from nobleflow.grammar.processes import ForkServer
from nobleflow.journal.storage.file_storage import FileStorage
from nobleflow.network.addresses import format_address
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import LedgerPort
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.admin.peer_calls import Answer, PeerCall, PeerCaller, PeerReply, Request
from nobleflow.router.config import RouterConfig
from nobleflow.router.core.router_core import PeerMessage, RouterCore
from nobleflow.router.runtime.data_directory import (
    FORGOTTEN_ADDRESSES_NAME,
    read_addresses,
    read_members,
    write_members,
)
from nobleflow.router.runtime.defects import call_core, guard_methods
from nobleflow.router.runtime.peer_frames import CoreBatch, PeerFrame, decode_peer_frame, encode_peer_frame
from nobleflow.router.runtime.retirement import RetiringMembership
from nobleflow.router.runtime.security import Security
from nobleflow.router.runtime.utilization import CpuClocks, compute_utilization
from nobleflow.router.runtime.vocabulary_files import VocabularyFiles

UTILIZATION_INTERVAL_SECONDS = 0.25
MIN_DEFERRED_CLIENT_COUNT = 256
"""With fewer connections, a tick would rarely have a second request to share warm caches (journal/http-server.md)."""


def list_seeds(config: RouterConfig) -> list[str]:
    """A new process has no saved members, and `config.seeds` may all be retired, so it also dials process 0."""
    return [*config.seeds, format_address(config.get_advertise_host(), config.peer_port)]


class Driver:
    """Implements CoreHost, MembershipHost and PeerObserver."""

    def __init__(
        self,
        *,
        config: RouterConfig,
        info: ProcessInfo,
        security: Security,
        members_file: Path,
        vocabularies: VocabularyFiles,
        storage: FileStorage,
        ledger: LedgerPort,
        cluster_version: ClusterVersion,
        answer_request: Callable[[Request], Answer],
        read_runnable_seconds: Callable[[], float],
    ) -> None:
        self.cpu_utilization = 0.0
        self._loop = asyncio.get_running_loop()
        self._storage = storage
        self._members_file = members_file
        self._member_writer = ThreadPoolExecutor(max_workers=1)
        self._read_runnable_seconds = read_runnable_seconds
        random = Random()
        self.membership = Membership(
            info=info,
            seeds=list_seeds(config),
            saved_members=read_members(members_file),
            forgotten_addresses=read_addresses(members_file.with_name(FORGOTTEN_ADDRESSES_NAME)),
            retention_seconds=config.member_retention_seconds,
            clock=time,
            random=random,
            host=self,
        )
        self.membership.balancer.min_busy_ratio = config.min_shedding_busy_ratio
        self.network = PeerNetwork(
            process_id=info.process_id,
            membership=self.membership,
            observer=self,
            server_options=LinkOptions(
                PEER_SERVICE, security.secrets, security.peer_server_context, cluster_version=cluster_version
            ),
            client_options=LinkOptions(
                PEER_SERVICE, security.secrets, security.link_client_context, cluster_version=cluster_version
            ),
        )
        self.caller = PeerCaller(info.process_id, self._send_frame, answer_request)
        # This process may be bound to one CPU, and its supervisor is not.
        self.grammar_processes = ForkServer(os.sched_getaffinity(os.getppid()))
        core = RouterCore(
            config=config,
            info=info,
            clock=time,
            random=random,
            storage=storage,
            vocabularies=vocabularies,
            membership=RetiringMembership(self.membership) if info.is_retiring else self.membership,
            ledger=ledger,
            cluster_version=cluster_version,
            grammar_processes=self.grammar_processes,
            host=self,
        )
        self.core = guard_methods(core)
        budget = BatchBudget(
            lambda: bool(core.journal.list_failing_peers()),
            lambda: core.is_in_failover() and core.journal.awaits_takeover(),
        )
        self.client_connections, self.worker_connections = ConnectionTable(budget), ConnectionTable(budget, self.core)
        self._clocks = self._read_clocks()
        self.read_worker_sockets = self.worker_connections.poll
        self.defer_worker_reads = self.worker_connections.set_deferred

    def check_timeouts(self) -> None:
        """Run the periodic work, now and from then on."""
        delay_seconds = self.core.compute_timer_delay()
        self._loop.call_later(delay_seconds, self.check_timeouts)
        self._measure_utilization()
        self._storage.deliver_completions()
        self.core.check_timeouts()
        self.membership.check_timeouts()
        clients = self.client_connections
        self._update_client_deferral()
        clients.poll()  # Even if it finds nothing, it bounds the age of later input.
        if clients.is_deferred:
            # The requests that follow these handshakes are read together too, in time for the next tick.
            self._loop.call_later(delay_seconds / 4, clients.poll_without_accepting)

    def _update_client_deferral(self) -> None:
        is_loaded = self.worker_connections.is_deferred and len(self.client_connections) >= MIN_DEFERRED_CLIENT_COUNT
        self.client_connections.set_deferred(is_loaded and not self.core.is_in_failover())

    def _measure_utilization(self) -> None:
        if time.monotonic() - self._clocks.wall_seconds >= UTILIZATION_INTERVAL_SECONDS:
            start, self._clocks = self._clocks, self._read_clocks()
            utilization = compute_utilization(start, self._clocks)
            self.cpu_utilization = utilization.cpu_ratio
            self.core.report_cpu_utilization(utilization.stream_ratio)
            reader_count = self.core.stream_service.count_readers()
            queued_count = 0 if utilization.has_flood else self.client_connections.queued_count
            self.core.report_connection_wait(queued_count and self.client_connections.compute_queue_wait())
            self.core.report_worker_wait(0.0 if utilization.has_flood else self.worker_connections.compute_queue_wait())
            self.membership.balancer.record_busy_ratio(utilization.busy_ratio, reader_count, queued_count)

    def _read_clocks(self) -> CpuClocks:
        clients, workers = self.client_connections, self.worker_connections
        times = time.monotonic(), time.thread_time(), self._read_runnable_seconds()
        return CpuClocks(
            *times, clients.queue_seconds + workers.queue_seconds, clients.user_seconds + workers.user_seconds
        )

    def call_later(self, delay: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay, call_core, callback)

    def send_messages(self, process_id: ProcessId, messages: list[PeerMessage]) -> None:
        self._send_frame(process_id, CoreBatch(messages))

    def send_membership_message(self, process_id: ProcessId, message: MembershipMessage) -> None:
        self._send_frame(process_id, message)

    def introduce_to(self, address: str) -> None:
        self.network.introduce_to(address)

    def save_members(self, members: list[ProcessInfo]) -> None:
        self._member_writer.submit(write_members, self._members_file, members)

    def save_forgotten_addresses(self, addresses: dict[str, str]) -> None:
        self._member_writer.submit(write_members, self._members_file.with_name(FORGOTTEN_ADDRESSES_NAME), addresses)

    def receive_frame(self, sender: ProcessId, payload: bytes) -> None:
        frame = decode_frame(decode_peer_frame, payload)
        if isinstance(frame, CoreBatch):
            self.core.receive_messages(sender, frame.messages)
            self._storage.deliver_completions()
        elif isinstance(frame, PeerCall | PeerReply):
            self.caller.receive_message(sender, frame)
        else:
            self.membership.receive_message(sender, frame)

    def handle_link_reset(self, process_id: ProcessId) -> None:
        self.membership.handle_link_reset(process_id)
        self.core.handle_link_reset(process_id)
        self._update_client_deferral()

    def _send_frame(self, process_id: ProcessId, frame: PeerFrame) -> None:
        self.network.send_frame(process_id, encode_peer_frame(frame))
