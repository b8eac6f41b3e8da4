"""A whole cluster in one process, driven by one seed."""

from itertools import count
from random import Random

from msgspec.structs import replace

from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.checker import PromiseChecker
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.events import EventQueue
from tests.simulation.cluster.fault_log import ROUTERS, FaultLog
from tests.simulation.cluster.ledger import SimulatedLedger
from tests.simulation.cluster.requests import StreamRequest
from tests.simulation.cluster.routers import PeerNetwork, Router, RouterProcess
from tests.simulation.cluster.workers import Worker, build_profile

WALLET_ID = "funded"
WALLET_BALANCE = 1_000_000


class SimulatedCluster:
    process_class = RouterProcess

    def __init__(self, *, seed=0, router_count=3, process_count=1, zone_count=1, config=None):
        """`process_count` is that of every router, or a list with that of each."""
        self.random = Random(seed)
        self.config = config or CoreConfig()
        self.cluster_version = ClusterVersion(SUPPORTED_VERSIONS.newest)
        """Shared by all processes. Replace it before `start` to simulate a cluster that is not finalized."""
        self.min_flush_seconds = 0.001
        self.events = EventQueue()
        self.network = PeerNetwork(self.events, self.random)
        self.ledger = SimulatedLedger(self.events, self.random)
        self.ledger.create_wallet(WALLET_ID, WALLET_BALANCE)
        self.fault_log = FaultLog(self.events)
        self.checker = PromiseChecker(self)
        self._zone_count = zone_count
        process_counts = process_count if isinstance(process_count, list) else [process_count] * router_count
        self.routers = [self._build_router(index, count) for index, count in enumerate(process_counts)]
        self.lost_routers = []
        self.workers = []
        self.worker_capabilities = ()
        self.clients = []
        self._last_action_at = 0.0
        self._key_numbers = count()

    def start(self, worker_count=0):
        for router in self.routers:
            router.start()
        self.run_until(self.is_ready)
        self.advance_time(0.3)
        for _ in range(worker_count):
            self.add_worker()
        self.advance_time(1.5 if worker_count else 0)
        return self

    def add_router(self):
        self.routers.append(self._build_router(len(self.routers) + len(self.lost_routers), len(self.routers[0].disks)))
        self.routers[-1].start()

    def _build_router(self, index, process_count):
        return Router(self, f"router{index}", process_count, f"zone{index % self._zone_count}")

    def lose_router(self, router, *, is_power_loss=False):
        """Kill it for good. Clients stop using it, and its disks no longer count as copies."""
        router.kill(is_power_loss=is_power_loss)
        self.routers.remove(router)
        self.lost_routers.append(router)
        self.checker.required_copy_count = 1
        self.fault_log.start_fault(ROUTERS).ended_at = self.events.now + 5

    def isolate_router(self, router, other_routers=None):
        """Block its links to `other_routers`, by default all, until `network.blocked_links` is cleared."""
        for other in other_routers or set(self.routers) - {router}:
            self.network.blocked_links += [(router.router_id, other.router_id), (other.router_id, router.router_id)]

    def add_worker(self, *, router=None, round_trip_seconds=0.04, cache_tokens=None, **profile):
        profile = replace(build_profile(**profile), capabilities=self.worker_capabilities)
        worker = Worker(self, f"worker{len(self.workers)}", profile, round_trip_seconds)
        worker.cache_tokens = cache_tokens
        if router:
            worker.router_urls = [router.url]
        self.workers.append(worker)
        worker.start()
        return worker

    def open_stream(self, *, router=None, **fields):
        """`fields` are those of StreamRequest."""
        return self.send_request(self.build_request(**fields), router)

    def build_request(self, *, wallet_id=WALLET_ID, **fields):
        return StreamRequest(wallet_id=wallet_id, key_id=f"key{next(self._key_numbers)}", **fields)

    def send_request(self, request, router=None):
        client = Client(self, request)
        self.clients.append(client)
        client.connect(router)
        return client

    def schedule_action(self, delay_seconds, callback, *arguments):
        """Schedule a client's action. The cluster does not count as idle before it."""
        self._last_action_at = max(self._last_action_at, self.events.now + delay_seconds)
        self.events.schedule(delay_seconds, callback, *arguments)

    def query_stream(self, receipt):
        outcomes = []
        process = next(process for process in self.list_processes() if process.machine.is_running)
        process.core.stream_service.query_stream(receipt, None, lambda outcome, _: outcomes.append(outcome))
        self.run_until(lambda: outcomes, step_seconds=0.005)
        return outcomes[0]

    def get_worker(self, worker_id):
        return next(worker for worker in self.workers if worker.worker_id == worker_id)

    def get_assigned_worker(self, client):
        return self.get_worker(self.query_stream(client.receipt).assignments[-1].worker_id)

    def list_processes(self):
        return [process for router in self.routers for process in router.processes]

    def is_ready(self):
        return not any(process.core.list_failed_checks() for process in self.list_processes())

    def describe_remaining_work(self):
        """Return what keeps the cluster from being idle, so that a leak of any kind fails a run."""
        cores = [process.core for process in self.list_processes()]
        pools = [pool for core in cores for pool in core._registry.pools.values()]
        counts = {
            "clients": sum(client.is_connected and not client.is_finished for client in self.clients),
            "client actions": self.events.now < self._last_action_at,
            "reservations": self.ledger.count_open_reservations(),
            "worker jobs": sum(len(worker.agent.jobs) for worker in self.workers),
            "claims": sum(worker.agent.open_claim_count for worker in self.workers),
            "disconnected workers": sum(not worker.agent.is_connected for worker in self.workers),
            "open segments": sum(len(core.journal.list_open_segments()) + len(core._table.segments) for core in cores),
            "led streams": sum(len(core._streams) + abs(core.metrics.pending_settlement_count) for core in cores),
            "readers": sum(len(core._reader_registry.readers) for core in cores),
            "data plane rows": sum(
                len(core._sessions.ingress.jobs)
                + len(core._writers.table)
                + len(core._table.context.token_store)
                + len(core._reader_registry._context.outputs.table)
                for core in cores
            ),
            "handoffs": sum(len(core._leader_context.handoff_deadlines) for core in cores),
            "leases": sum(len(core._sessions.leases) + len(core._reader_registry.leases) for core in cores),
            "grants": sum(len(core._handoffs.grants) + len(core._table.context.reader_grants) for core in cores),
            "requests": sum(len(core._admission.pending_requests) + len(core._holds.holds) for core in cores),
            "shares": sum(pool.shares.wallet_count + abs(pool.used_slot_count) for pool in pools),
            "demand": sum(len(pool.demand) for pool in pools) + sum(len(core._acquirer.acquisitions) for core in cores),
            "registry jobs": sum(len(w.jobs) + len(w.prefilling_jobs) for pool in pools for w in pool.workers),
            "used slots": sum(abs(worker.used_slot_count) for pool in pools for worker in pool.workers),
            "failed checks": sum(len(core.list_failed_checks()) for core in cores),
        }
        return {name: value for name, value in counts.items() if value}

    def advance_time(self, seconds):
        self.events.advance_time(seconds)

    def run_until(self, predicate, timeout_seconds=30, step_seconds=0.05):
        deadline = self.events.now + timeout_seconds
        while not predicate():
            assert self.events.now < deadline, f"timed out after {timeout_seconds} s: {self.describe_remaining_work()}"
            self.advance_time(step_seconds)
