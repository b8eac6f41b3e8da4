"""Clusters that are larger than one neighborhood, where load or loss falls on a part of them."""

from collections import Counter
from functools import partial
from statistics import mean

import pytest

from nobleflow.router.admin.process_status import build_segment_health
from nobleflow.router.core import router_core as core
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.steady_load import SteadyLoad


@pytest.fixture(autouse=True)
def batch_as_at_the_peak(monkeypatch):
    monkeypatch.setattr(core, "compute_batching_share", lambda stream_count: 1.0)


def start_load(worker_count, load_factor=0.8, **shape):
    cluster = SimulatedCluster(**shape).start()
    load = SteadyLoad(cluster)
    load.add_workers(worker_count)
    load.start_requests(load_factor)
    cluster.advance_time(6)
    load.counts.clear()
    for client in load.clients.values():
        client.longest_stall_seconds = 0.0
    return cluster, load


def check_streams_continue(load):
    load.wait_for_progress()
    assert (load.counts["interrupted"], load.counts["truncated"]) == (0, 0)


def list_neighborhood(cluster, process):
    neighbors = process._membership.list_neighbors()
    return [process, *(cluster.network.processes[peer.info.process_id] for peer in neighbors)]


def has_all_copies(process):
    health = build_segment_health(process.core.journal, process.info.process_id, process._membership, ())
    return not health.degraded_ids


def test_neighborhood_that_loses_half_of_its_workers_borrows_from_the_rest():
    cluster, load = start_load(200, 0.7, router_count=20)
    neighborhood = list_neighborhood(cluster, cluster.routers[0].processes[0])

    workers = [worker for worker in cluster.workers if worker.link.process in neighborhood]
    clients = [
        client for worker in cluster.random.sample(workers, len(workers) // 2) for client in load.drop_worker(worker)
    ]
    cluster.advance_time(12)
    worker_counts = [len(process.core.get_worker_sessions()) for process in neighborhood]
    check_streams_continue(load)

    assert len(clients) > 20
    assert max(client.longest_stall_seconds for client in clients) < 5
    assert load.counts["rejected"] <= 0.01 * load.counts["accepted"]
    assert sum(worker_counts) > 1.2 * len(workers) / 2, "rebalancing refills the neighborhood"


def test_hot_wallet_gets_the_free_slots_and_leaves_others_their_share():
    cluster, load = start_load(128, 0.5, router_count=8, process_count=2)
    cluster.ledger.create_wallet("hot", 10**10)
    hot_clients, end_time = [], cluster.events.now + 10

    load.repeat_at_rate(
        lambda: 100 * (cluster.events.now < end_time), lambda: hot_clients.append(load.start_client(300, "hot"))
    )
    cluster.advance_time(10)
    job_count = sum(len(worker.agent.jobs) for worker in cluster.workers)
    check_streams_continue(load)

    hot_counts = Counter("rejected" if client.is_rejected else "accepted" for client in hot_clients)
    other_counts = load.counts - hot_counts
    assert job_count > 0.8 * sum(worker.profile.slot_count for worker in cluster.workers)
    assert hot_counts["rejected"] > 300
    assert other_counts["rejected"] <= 0.02 * other_counts["accepted"]


def test_routers_of_different_sizes_carry_work_by_their_processes_and_survive_the_largest():
    cluster, load = start_load(180, router_count=6, process_count=[8, 4, 2, 2, 1, 1])
    for router in cluster.routers:
        worker_count = sum(len(process.core.get_worker_sessions()) for process in router.processes)
        assert 8 <= worker_count / len(router.processes) <= 12

    cluster.routers[0].kill()
    cluster.advance_time(5)
    check_streams_continue(load)

    assert max(client.longest_stall_seconds for client in load.clients.values()) < 3
    assert load.counts["rejected"] <= 0.05 * load.counts["accepted"]


def test_every_stream_survives_the_power_loss_of_a_zone():
    cluster, load = start_load(120, router_count=12, process_count=2, zone_count=3)

    for router in cluster.routers:
        if router.zone == cluster.routers[0].zone:
            router.kill(is_power_loss=True)
    cluster.advance_time(8)
    check_streams_continue(load)

    # These clients do not hedge, so those of the lost zone wait out their idle timeout of 3 s.
    assert max(client.longest_stall_seconds for client in load.clients.values()) < 5


def test_cluster_grows_from_3_routers_to_40_and_back_under_load():
    cluster = SimulatedCluster(zone_count=3, config=CoreConfig(segment_duration_seconds=10)).start()
    cluster.checker.disk_search_interval = 16
    for _ in range(60):
        cluster.add_worker(decode_tokens_per_second=10)
    load = SteadyLoad(cluster)
    load.requests_per_second = 4
    load.repeat_at_rate(lambda: load.requests_per_second, partial(cluster.open_stream, answer_length=100))

    while len(cluster.routers) < 40:
        cluster.add_router()
        cluster.advance_time(0.3)
    leader_counts = []  # Requests arrive at random, so a single count varies by a quarter.
    for _ in range(15):
        cluster.advance_time(1)
        leader_counts.append(sum(bool(process.core.get_load().stream_count) for process in cluster.list_processes()))
    for kept_router in cluster.routers[-3:]:
        # A segment has one member in each zone, so only the next zone must wait for the copies.
        routers = [router for router in cluster.routers if router.zone == kept_router.zone][:-1]
        drain_router(cluster, *routers)
        for router in routers:
            cluster.lose_router(router)
        cluster.advance_time(2)
        cluster.run_until(lambda: all(map(has_all_copies, cluster.list_processes())), 60, 1)
        cluster.run_until(cluster.is_ready)
    load.requests_per_second = 0
    cluster.advance_time(2)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, 0.5)

    cluster.checker.check_final_state()
    assert mean(leader_counts) >= 20
    assert {client.end for client in cluster.clients} == {("stop", 100)}
    assert max(client.get_longest_stall() for client in cluster.clients) < 1.5
