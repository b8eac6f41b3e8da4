"""After a router's crash, a returning reader waits for no tick, no worker and no other stream's leader."""

from collections import Counter

import pytest

from nobleflow.dataplane.held_runs import EARLY_RUN_SECONDS
from nobleflow.router.core import router_core
from nobleflow.router.core.pass_budget import PASS_BUDGET_SECONDS
from nobleflow.scheduling.handoff.job_proxy import JobProxy
from nobleflow.streams.leader.stream_leader import StreamLeader
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine

TOKEN_COUNT = 400


@pytest.fixture(autouse=True)
def use_ticks(monkeypatch):
    monkeypatch.setattr(router_core, "compute_batching_share", lambda stream_count: 1.0)
    monkeypatch.setattr(router_core, "needs_alternating_reads", lambda *_: True)
    monkeypatch.setattr(router_core, "REBALANCE_INTERVAL_SECONDS", float("inf"))


def start_streams(stream_count, worker_router_index=0, round_trip_seconds=0.02):
    cluster = SimulatedCluster(router_count=4).start()
    worker = cluster.add_worker(
        router=cluster.routers[worker_router_index],
        slot_count=stream_count + 1,
        decode_tokens_per_second=40 * stream_count,
        round_trip_seconds=round_trip_seconds,
    )
    cluster.run_until(lambda: worker.spare_routers, 20)
    cluster.advance_time(1)
    fields = {"answer_length": TOKEN_COUNT, "max_tokens": TOKEN_COUNT}
    clients = [cluster.open_stream(router=cluster.routers[0], **fields) for _ in range(stream_count)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    return cluster, clients


def kill_leader(cluster, clients, *, is_power_loss=False):
    for client in clients:
        client.disconnect()
    cluster.lose_router(cluster.routers[0], is_power_loss=is_power_loss)


def count_assignments(monkeypatch):
    counts, send_assign = Counter(), JobProxy.send_assign

    def count_and_send(job, now):
        counts[job._stream.receipt] += 1
        send_assign(job, now)

    monkeypatch.setattr(JobProxy, "send_assign", count_and_send)
    return counts


def finish_streams(cluster, clients):
    cluster.run_until(lambda: all(client.end for client in clients), 60)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    streams = cluster.checker.check_final_state()
    assert {(len(stream.token_ids), len(stream.summary.assignments)) for stream in streams} == {(TOKEN_COUNT, 1)}


@pytest.mark.parametrize("worker_router_index", [0, 1], ids=["reconnected worker", "connected worker"])
def test_returning_reader_gets_the_early_runs_without_another_request(monkeypatch, worker_router_index):
    cluster, [client] = start_streams(1, worker_router_index)
    kill_leader(cluster, [client], is_power_loss=worker_router_index != 0)  # Either way, some runs are lost.
    cluster.advance_time(1.3)
    token_count, counts = len(client.token_ids), count_assignments(monkeypatch)

    client.connect(cluster.routers[2])
    cluster.advance_time(0.04)

    assert len(client.token_ids) >= token_count + 40
    assert not counts
    finish_streams(cluster, [client])


def test_early_runs_are_charged_only_for_the_reader_that_has_returned():
    cluster, clients = start_streams(2)
    kill_leader(cluster, clients)
    cluster.advance_time(0.5)
    present, absent = clients
    token_counts = [cluster.query_stream(client.receipt).token_count for client in clients]

    present.connect(cluster.routers[2])
    cluster.advance_time(2 * EARLY_RUN_SECONDS)

    assert len(present.token_ids) > token_counts[0]
    assert cluster.query_stream(absent.receipt).token_count == token_counts[1]
    assert not any(process.core._table.held_runs.batches for process in cluster.list_processes())
    absent.connect(cluster.routers[2])
    finish_streams(cluster, clients)


@pytest.mark.parametrize("delay_seconds", [0.01 * index for index in range(10)])
def test_failover_waits_for_no_tick(delay_seconds):
    """The worker's round trips and the commit take about 0.075 s, and a worker is read every 0.1 s."""
    cluster, [client] = start_streams(1)
    cluster.advance_time(delay_seconds)
    kill_leader(cluster, [client])
    token_count = len(client.token_ids)

    client.connect(cluster.routers[2])
    killed_at = cluster.events.now
    cluster.run_until(lambda: len(client.token_ids) > token_count, step_seconds=0.001)

    assert cluster.events.now - killed_at < 0.09


def test_takeover_starts_its_leaders_in_several_passes(monkeypatch):
    cluster, clients = start_streams(24, round_trip_seconds=0.3)  # A report would start its stream's leader at once.
    counts, resume_stream, monotonic = Counter(), StreamLeader.resume_stream, Machine.monotonic

    def count_and_resume(leader, now):
        counts[cluster.events.now] += 1
        resume_stream(leader, now)

    monkeypatch.setattr(StreamLeader, "resume_stream", count_and_resume)
    monkeypatch.setattr(Machine, "monotonic", lambda machine: monotonic(machine) + counts.total() * 0.003)
    kill_leader(cluster, clients)
    cluster.advance_time(3)

    assert counts.total() == len(clients)
    assert max(counts.values()) <= PASS_BUDGET_SECONDS / 0.003 + 1
