"""The slot holds of 16 routers with 4 processes each, at the peak's 4,000 requests/s and with gossip 1 s old.

The pools, their allocators and the search are the product's. A stream is only a timer, because a whole simulated
cluster of this size would take hours. `python -m tests.simulation.test_admission_at_scale` prints longer runs.
"""

from collections import Counter
from itertools import accumulate
from math import log
from random import Random
from types import SimpleNamespace

import pytest

from nobleflow.cluster.interface import ProcessLoad
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import PROTOCOL_VERSION, Hello
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Priority, RequestSlot
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.slots.remote_pools import RemotePoolCache
from nobleflow.scheduling.slots.slot_holds import SlotHolds
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState
from tests.simulation.cluster.events import EventQueue

MODEL = SIMULATED_MODEL.name
CONFIG = SchedulingConfig(models=(SIMULATED_MODEL,))
PROCESS_COUNT = 64
REQUESTS_PER_SECOND = 4000
GOSSIP_DELAY_SECONDS = 1.0
MESSAGE_DELAY_SECONDS = 0.01
FLOODER_ID = "flooder"


class Session:
    def __init__(self, fleet, pool, worker):
        self._fleet, self._pool, self._worker = fleet, pool, worker

    def hold_slot(self, request, leader_id, now):
        job = Job(request.receipt, None, request.context_token_count, wallet_id=request.wallet_id)
        job.priority = Priority.HANDOFF
        self._pool.add_job(job, self._worker)
        self._add_used_slots(1)
        stream_seconds = self._fleet.stream_seconds * self._fleet.random.lognormvariate(-(0.75**2) / 2, 0.75)
        self._fleet.events.schedule(stream_seconds / 30, setattr, job, "prefill_position", job.context_token_count)
        self._fleet.events.schedule(stream_seconds, self._end_job, job)

    def _end_job(self, job):
        self._pool.remove_job(job, self._worker)
        self._add_used_slots(-1)

    def _add_used_slots(self, count):
        self._worker.used_slot_count += count
        self._pool.update_free_slots(self._worker)


class Process:
    """Implements Peer, MembershipView, Outbox and HoldListener."""

    is_alive = True

    def __init__(self, fleet, process_id, worker_count):
        self._fleet = fleet
        self.local_id = process_id
        self.info = SimpleNamespace(process_id=process_id)
        self.pool = WorkerPool(CONFIG, SIMULATED_MODEL.context_tokens)
        hello = Hello(PROTOCOL_VERSION, MODEL, SIMULATED_MODEL.fingerprint, 3, 1700, 40, 512, 1, [])
        for index in range(worker_count):
            self.pool.add_worker(WorkerState(f"worker{index}", hello, CONFIG, WorkerRow(), 0))
        sessions = {worker.worker_id: Session(fleet, self.pool, worker) for worker in self.pool.workers}
        self.load = ProcessLoad(pools={MODEL: self.pool.get_load(0)})
        self.slots = SlotAllocator(CONFIG, process_id, {MODEL: self.pool}, sessions, {}, fleet.random)
        self._remote_pools = RemotePoolCache(self)
        self.holds = SlotHolds(self.slots, self._remote_pools, self, fleet.random)
        self.holds.listener = self

    def list_peers(self):
        return [process for process in self._fleet.processes if process is not self]

    def send(self, process_id, message):
        self._fleet.counts["messages"] += 1
        self._fleet.events.schedule(
            MESSAGE_DELAY_SECONDS, self._fleet.processes[process_id].receive_message, self, message
        )

    def receive_message(self, sender, message):
        now = self._fleet.events.now
        if isinstance(message, RequestSlot):
            self.send(sender.local_id, self.slots.hold_slot(message, sender.local_id, now))
        else:
            self.holds.receive_message(sender.local_id, message, now)

    def handle_hold(self, receipt, now):
        self.holds.take_slot(receipt)

    def handle_denial(self, receipt):
        self._fleet.counts["denied", receipt.startswith(FLOODER_ID)] += 1

    def check_timeouts(self):
        events = self._fleet.events
        events.schedule(0.05, self.check_timeouts)
        self.holds.check_timeouts(events.now, events.now)

    def publish_load(self):
        events = self._fleet.events
        events.schedule(0.25, self.publish_load)
        self._remote_pools.clear()
        self.slots.review_pools(self._remote_pools, events.now)
        load = ProcessLoad(pools={MODEL: self.pool.get_load(events.now)})
        events.schedule(GOSSIP_DELAY_SECONDS, setattr, self, "load", load)


class Fleet:
    def __init__(self, *, utilization, stream_seconds, entry_count=PROCESS_COUNT, pool_skew=1, flood_per_second=0):
        """Requests arrive at the first `entry_count` processes. Every other pool is `pool_skew` times as large."""
        self.random = Random(1)
        self.events = EventQueue()
        self.stream_seconds = stream_seconds
        self.counts = Counter()
        mean_count = REQUESTS_PER_SECOND * stream_seconds / utilization / 3 / PROCESS_COUNT
        worker_counts = [round(2 * mean_count * weight / (1 + pool_skew)) for weight in (1, pool_skew)]
        self.processes = [Process(self, index, worker_counts[index % 2]) for index in range(PROCESS_COUNT)]
        self._entries = self.processes[:entry_count]
        self._wallet_weights = list(accumulate(rank**-0.8 for rank in range(1, 100_001)))
        for process in self.processes:
            process.check_timeouts()
            self.events.schedule(self.random.uniform(0, 0.25), process.publish_load)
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
        wallet_id = FLOODER_ID if is_flood else f"wallet{rank}"
        self.counts["sent", is_flood] += 1
        receipt = f"{wallet_id}-{self.counts['sent', is_flood]}"
        process = random.choice(self._entries)
        if process.holds.is_denial_certain(MODEL, wallet_id, now):
            process.handle_denial(receipt)
        else:
            token_count = min(round(random.lognormvariate(log(850), 0.95)), 3400) + 1
            process.holds.start_hold(
                RequestSlot(receipt, MODEL, token_count, Priority.ADMISSION, (), wallet_id=wallet_id), now
            )


CASES = {
    "even": {"utilization": 0.9},
    "one router gets all requests": {"utilization": 0.85, "entry_count": 4},
    "uneven pools": {"utilization": 0.85, "pool_skew": 4},
    "a wallet floods": {"utilization": 0.65, "flood_per_second": 4000},
}


@pytest.mark.parametrize("case", CASES)
def test_at_most_one_request_in_a_thousand_is_rejected_while_slots_are_free(case):
    """Streams of 3 s need a fifth of the slots, which makes a full pool likelier and the run short."""
    fleet = Fleet(stream_seconds=3, **CASES[case])

    assert fleet.measure_rejection_ratio(8) <= 0.001
    assert fleet.compute_utilization() > 0.75


if __name__ == "__main__":
    for name, options in CASES.items():
        fleet = Fleet(stream_seconds=15, **options)
        ratio = fleet.measure_rejection_ratio(60)
        print(f"{name}: {ratio=:.5f}, utilization={fleet.compute_utilization():.3f}, {dict(fleet.counts)}")
