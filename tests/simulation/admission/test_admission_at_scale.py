"""Slot acquisition in clusters of up to 1,024 processes, with gossip that is 1 s old.

The pools, their allocators and the acquisition are the product's. A stream is only a timer, because a whole simulated
cluster of this size would take hours.
`python -m tests.simulation.admission.test_admission_at_scale` prints longer runs.
"""

from collections import Counter
from itertools import accumulate
from math import log
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import astuple

from nobleflow.cluster.interface import ProcessLoad
from nobleflow.cluster.pool_load import PoolLoad, build_pool_key
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.tables import Table
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import PROTOCOL_VERSION, Hello
from nobleflow.scheduling.caches.index import CacheIndex
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Priority, RequestSlot
from nobleflow.scheduling.slots.acquisition import SlotAcquirer
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState
from tests.simulation.cluster.events import EventQueue

POOL_KEY = build_pool_key(SIMULATED_MODEL.name, b"")
CONFIG = SchedulingConfig(models=(SIMULATED_MODEL,))
HELLO = Hello(PROTOCOL_VERSION, SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, 3, 1700, 40, 512, 1, [])
PROCESS_COUNT = 64
NEIGHBOR_OFFSETS = (-12, -8, -4, 4, 8, 12)
REQUESTS_PER_SECOND = 4000
GOSSIP_DELAY_SECONDS = 1.0
MESSAGE_DELAY_SECONDS = 0.01
FLOODER_ID = "flooder"


class Session:
    connection = SimpleNamespace(credential_id="", secret_id="")

    def __init__(self, fleet, pool, worker):
        self._fleet, self._pool, self._worker = fleet, pool, worker

    def hold_slot(self, request, leader_id, now, cached_token_count):
        job = Job(request.receipt, None, request.context_token_count, wallet_id=request.wallet_id)
        job.priority = Priority.HANDOFF
        self._pool.add_job(job, self._worker)
        stream_seconds = self._fleet.stream_seconds * self._fleet.random.lognormvariate(-(0.75**2) / 2, 0.75)
        self._fleet.events.schedule(stream_seconds / 30, setattr, job, "is_prefilling", False)
        self._fleet.events.schedule(stream_seconds, self.end_job, job.receipt)
        self._worker.jobs[job.receipt] = job

    def end_job(self, receipt):
        if job := self._worker.jobs.pop(receipt, None):
            self._pool.remove_job(job, self._worker)


class Process:
    """Implements Peer, MembershipView, Outbox and HoldListener."""

    is_alive = True
    congestion = SimpleNamespace(unreliable_ids=set(), slow_ids=set())

    def __init__(self, fleet, process_id, worker_count):
        self._fleet = fleet
        self.local_id = process_id
        self.info = SimpleNamespace(process_id=process_id)
        table = Table(WorkerRow, Random(process_id))
        self.pool = WorkerPool(CONFIG, SIMULATED_MODEL, process_id, table)
        for index in range(worker_count):
            row = table.allocate_row(None)
            worker = WorkerState(f"worker{index}", HELLO, WorkerHistory(), DEFAULT_MAX_SLOTS, row, 0)
            self.pool.add_worker(worker, -10)
        sessions = self.sessions = {worker.worker_id: Session(fleet, self.pool, worker) for worker in self.pool.workers}
        self.load = ProcessLoad(pools={POOL_KEY: self.pool.get_load(0)})
        directory = PoolDirectory({POOL_KEY: self.pool}, self, CacheIndex(self, self, ClusterVersion()))
        self.slots = SlotAllocator(CONFIG, process_id, directory, sessions, fleet.random)
        self.acquirer = SlotAcquirer(self.slots, directory, self, fleet.random, lambda: True)
        self.holds = SlotHolds(self.acquirer, directory, self)
        self.holds.listener = self

    def list_neighbors(self):
        processes = self._fleet.processes
        return [processes[(self.local_id + offset) % len(processes)] for offset in NEIGHBOR_OFFSETS]

    def list_serving_peers(self, pool_key):
        return [peer for peer in self._fleet.processes if peer is not self]

    def list_peers_with_slots(self, pool_key):
        return [
            peer for peer in self._fleet.processes if peer is not self and peer.load.pools[pool_key].free_slot_count
        ]

    def sum_peer_loads(self, pool_key):
        loads = [astuple(peer.load.pools[pool_key]) for peer in self._fleet.processes if peer is not self]
        return PoolLoad(*map(sum, zip(*loads, strict=True)))

    def request_flush(self):
        self._fleet.events.schedule(0, self.acquirer.advance_queued, self._fleet.events.now)

    def send(self, process_id, message):
        receiver = self._fleet.processes[process_id]
        self._fleet.counts["messages"] += 1
        self._fleet.counts["distant messages"] += receiver not in self.list_neighbors()
        self._fleet.events.schedule(MESSAGE_DELAY_SECONDS, receiver.receive_message, self, message)

    def receive_message(self, sender, message):
        now = self._fleet.events.now
        if not isinstance(message, RequestSlot):
            if not self.acquirer.receive_offer(sender.local_id, message, now):
                sender.sessions[message.worker_id].end_job(message.receipt)
        elif self.is_alive:
            self.send(sender.local_id, self.slots.grant_slot(message, sender.local_id, now))

    def handle_hold(self, receipt, now):
        self.holds.take_slot(receipt)

    def handle_denial(self, receipt):
        self._fleet.counts["denied", receipt.startswith(FLOODER_ID)] += 1

    def check_timeouts(self):
        events = self._fleet.events
        events.schedule(0.05, self.check_timeouts)
        self.acquirer.check_timeouts(events.now, events.now)
        self.holds.check_timeouts(events.now, events.now)

    def review_pool(self):
        self._fleet.events.schedule(0.25, self.review_pool)
        self.slots.check_pools(self._fleet.events.now)
        self.publish_load(GOSSIP_DELAY_SECONDS)

    def publish_load(self, delay_seconds):
        load = ProcessLoad(pools={POOL_KEY: self.pool.get_load(self._fleet.events.now)})
        self._fleet.events.schedule(delay_seconds, setattr, self, "load", load)


class Fleet:
    def __init__(self, worker_counts, stream_seconds=1000):
        self.random = Random(1)
        self.events = EventQueue()
        self.stream_seconds = stream_seconds
        self.counts = Counter()
        self.processes = [Process(self, index, worker_count) for index, worker_count in enumerate(worker_counts)]


class PeakFleet(Fleet):
    def __init__(self, *, utilization, stream_seconds, entry_count=PROCESS_COUNT, pool_skew=1, flood_per_second=0):
        """Requests arrive at the first `entry_count` processes. Every other pool is `pool_skew` times as large."""
        mean_count = REQUESTS_PER_SECOND * stream_seconds / utilization / 3 / PROCESS_COUNT
        worker_counts = [round(2 * mean_count * weight / (1 + pool_skew)) for weight in (1, pool_skew)]
        super().__init__(worker_counts * (PROCESS_COUNT // 2), stream_seconds)
        self._entries = self.processes[:entry_count]
        self._wallet_weights = list(accumulate(rank**-0.8 for rank in range(1, 100_001)))
        for process in self.processes:
            process.check_timeouts()
            self.events.schedule(self.random.uniform(0, 0.25), process.review_pool)
        self._send_request(REQUESTS_PER_SECOND, False)
        if flood_per_second:
            self._send_request(flood_per_second, True)

    def measure_rejection_ratio(self, seconds):
        """Return it for the requests other than the flood's."""
        self.events.advance_time(seconds)
        return self.counts["denied", False] / self.counts["sent", False]

    def compute_utilization(self):
        pools = [process.pool for process in self.processes]
        return sum(pool.used_slot_count for pool in pools) / sum(pool.slot_count for pool in pools)

    def _send_request(self, rate, is_flood):
        random, now = self.random, self.events.now
        self.events.schedule(random.expovariate(rate), self._send_request, rate, is_flood)
        [rank] = random.choices(range(len(self._wallet_weights)), cum_weights=self._wallet_weights)
        request = NewStream(
            wallet_id=FLOODER_ID if is_flood else f"wallet{rank}",
            key_id="",
            model=SIMULATED_MODEL.name,
            generation_request=b"\x80",
            prompt_token_estimate=min(round(random.lognormvariate(log(850), 0.95)), 3400) + 1,
            max_tokens=1,
        )
        self.counts["sent", is_flood] += 1
        receipt = f"{request.wallet_id}-{self.counts['sent', is_flood]}"
        process = random.choice(self._entries)
        if process.holds.is_denial_certain(request, now):
            process.handle_denial(receipt)
        else:
            process.holds.start_hold(receipt, request, now)


CASES = {
    "even": {"utilization": 0.9},
    "one router gets all requests": {"utilization": 0.85, "entry_count": 4},
    "uneven pools": {"utilization": 0.85, "pool_skew": 4},
    "a wallet floods": {"utilization": 0.65, "flood_per_second": 4000},
}


@pytest.mark.parametrize("case", CASES)
def test_at_most_one_request_in_a_thousand_is_rejected_while_slots_are_free(case):
    """Streams of 3 s need a fifth of the slots, which makes a full pool likelier and the run short."""
    fleet = PeakFleet(stream_seconds=3, **CASES[case])

    assert fleet.measure_rejection_ratio(8) <= 0.001
    assert fleet.compute_utilization() > 0.75
    if case == "even":
        assert fleet.counts["messages"] > fleet.counts["distant messages"] == 0


@pytest.mark.parametrize("free_index", [1, 4, 500, 1023])
@pytest.mark.parametrize("other_pools", ["full", "excluded", "silent"])
def test_handoff_finds_the_only_slot_of_1024_pools_in_two_seconds(free_index, other_pools):
    """Either the slot has just become free, or all other pools advertise slots that they do not grant."""
    fleet = Fleet([1 + (index == free_index) for index in range(1024)])
    if other_pools == "full":
        for process in fleet.processes:
            process.load = ProcessLoad(pools={POOL_KEY: PoolLoad(1, 0, 0)})
        fleet.processes[free_index].publish_load(0.25 + GOSSIP_DELAY_SECONDS)
    for process in fleet.processes:
        process.is_alive = other_pools != "silent" or process.local_id == free_index
    registry_ids, leader = [], fleet.processes[0]
    seeker = SimpleNamespace(use_slot=lambda registry_id, *_: registry_ids.append(registry_id))

    leader.acquirer.start_acquisition(RequestSlot("receipt", POOL_KEY, 100, Priority.HANDOFF, ("worker0",)), seeker, 0)
    leader.check_timeouts()
    fleet.events.advance_time(2)

    assert registry_ids == [free_index]


def test_starved_handoffs_share_what_they_learn_of_full_pools():
    fleet = Fleet([1] * PROCESS_COUNT)
    leader = fleet.processes[0]
    for process in fleet.processes:
        process.slots.is_draining = True
    for index in range(50):
        leader.acquirer.start_acquisition(RequestSlot(f"receipt{index}", POOL_KEY, 100, Priority.HANDOFF), None, 0)

    leader.check_timeouts()
    fleet.events.advance_time(1)

    assert 0 < fleet.counts["messages"] < 2 * 50 * PROCESS_COUNT


if __name__ == "__main__":
    for name, options in CASES.items():
        fleet = PeakFleet(stream_seconds=15, **options)
        ratio = fleet.measure_rejection_ratio(60)
        print(f"{name}: {ratio=:.5f}, utilization={fleet.compute_utilization():.3f}, {dict(fleet.counts)}")
