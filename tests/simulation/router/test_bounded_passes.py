"""A stream that only waits is not visited, and no pass of the event loop works through all streams or searches."""

from collections import Counter

import pytest

from nobleflow.protocol.worker import Prepare
from nobleflow.router.core.config import CoreConfig
from nobleflow.router.core.pass_budget import PASS_BUDGET_SECONDS
from nobleflow.scheduling.handoff import Handoff
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.readers.registry import ReaderRegistry
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine
from tests.simulation.cluster.routers import RouterProcess
from tests.support.simulation.worker_scenarios import intercept_frames

STREAM_COUNT = 48
STEP_SECONDS = 0.002


class WorkingMachine(Machine):
    """Its clock advances within a pass, by the work that a test charges."""

    work_seconds = 0.0

    def monotonic(self):
        return super().monotonic() + self.work_seconds


class WorkingProcess(RouterProcess):
    machine_class = WorkingMachine


class WorkingCluster(SimulatedCluster):
    process_class = WorkingProcess


@pytest.fixture(autouse=True)
def keep_workers_at_their_routers(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", float("inf"))


def add_workers(cluster):
    return [cluster.add_worker(router=cluster.routers[0], slot_count=8, decode_tokens_per_second=10) for _ in range(7)]


def start_streams(stream_count=STREAM_COUNT, **config):
    cluster = WorkingCluster(config=CoreConfig(**config)).start()
    add_workers(cluster)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=200) for _ in range(stream_count)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    return cluster, clients


def count_calls(monkeypatch, cluster, owner, name, step_seconds=0.0):
    """Return the number of calls by simulated time, which is that of their pass."""
    counts, method = Counter(), getattr(owner, name)

    def count_call(*arguments, **keywords):
        counts[cluster.events.now] += 1
        cluster.routers[0].processes[0].machine.work_seconds += step_seconds
        return method(*arguments, **keywords)

    monkeypatch.setattr(owner, name, count_call)
    return counts


def test_stream_without_a_reader_is_checked_only_for_its_records_and_its_end(monkeypatch):
    cluster, [client] = start_streams(1, resume_window_seconds=32)
    client.disconnect()
    left_at = cluster.events.now
    counts = count_calls(monkeypatch, cluster, StreamLeader, "check_timeouts")

    cluster.advance_time(31.9)
    assert 6 <= counts.total() <= 9
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert cluster.events.now - left_at < 32.5
    assert cluster.query_stream(client.receipt).end.reason == "abandoned"


def test_finished_job_without_a_reader_sends_no_reports_and_delivers_its_tokens_later(monkeypatch):
    cluster, _ = start_streams(0)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=40)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.advance_time(6)
    counts = count_calls(monkeypatch, cluster, StreamLeader, "receive_report")

    cluster.advance_time(20)
    assert counts.total() == 0
    client.connect(cluster.routers[0])
    cluster.run_until(lambda: client.is_finished, 1)

    assert client.end == ("stop", 40)
    assert len(cluster.query_stream(client.receipt).assignments) == 1


def test_stream_that_awaits_a_slot_is_not_visited_in_every_tick(monkeypatch):
    cluster, _ = start_streams(1)
    for worker in cluster.workers:
        worker.drop()
    cluster.advance_time(1)
    counts = count_calls(monkeypatch, cluster, Handoff, "advance")

    cluster.advance_time(5)

    assert counts.total() <= 5 * 6


def test_checks_beyond_the_budget_continue_in_later_passes(monkeypatch):
    cluster, _ = start_streams()
    for worker in cluster.workers:
        worker.drop()
    cluster.advance_time(0.5)
    counts = count_calls(monkeypatch, cluster, StreamLeader, "check_timeouts", STEP_SECONDS)

    cluster.advance_time(0.3)

    assert counts.total() >= STREAM_COUNT
    assert max(counts.values()) <= PASS_BUDGET_SECONDS / STEP_SECONDS + 1


def test_searches_beyond_the_budget_continue_in_later_passes(monkeypatch):
    cluster, clients = start_streams()
    lost_workers = list(cluster.workers)
    add_workers(cluster)
    cluster.advance_time(1.5)
    token_counts = {client: len(client.token_ids) for client in clients}
    counts = count_calls(monkeypatch, cluster, SlotAllocator, "grant_slot", STEP_SECONDS)

    for worker in lost_workers:
        worker.drop()
    cluster.run_until(lambda: all(len(client.token_ids) > count + 3 for client, count in token_counts.items()), 3)

    assert counts.total() >= STREAM_COUNT
    assert max(counts.values()) <= PASS_BUDGET_SECONDS / STEP_SECONDS + 1


def test_worker_that_refuses_every_job_is_asked_ever_less_often():
    cluster = SimulatedCluster().start()
    worker, prepares = cluster.add_worker(router=cluster.routers[0]), []
    cluster.advance_time(1.5)
    intercept_frames(worker, Prepare, lambda frame: (prepares.append(frame), worker.agent._prepare_job(frame)))
    worker.agent._link.is_superseded = True

    client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.advance_time(7)
    worker.agent._link.is_superseded = False

    assert 4 <= len(prepares) <= 6
    cluster.run_until(lambda: client.is_finished)
    assert client.end == ("stop", 5)


def test_drain_moves_more_in_each_tick_if_it_would_otherwise_take_too_long(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.drain._MOVES_PER_TICK", 1)
    monkeypatch.setattr("nobleflow.router.core.drain._MAX_MOVE_SECONDS", 0.2)
    cluster, _ = start_streams()
    counts = count_calls(monkeypatch, cluster, ReaderRegistry, "request_move")

    cluster.routers[0].processes[0].core.start_drain()
    cluster.advance_time(1.3)

    assert counts.total() == STREAM_COUNT
    assert max(counts.values()) < STREAM_COUNT / 3
