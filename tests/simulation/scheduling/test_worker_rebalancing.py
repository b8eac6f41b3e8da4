"""Workers follow the clients that a busy router or process has sent away."""

import pytest

from nobleflow.router.core import router_core as core
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.steady_load import SteadyLoad


@pytest.fixture(autouse=True)
def batch_as_at_the_peak(monkeypatch):
    monkeypatch.setattr(core, "compute_batching_share", lambda stream_count: 1.0)


def start_cluster(worker_count, **shape):
    cluster = SimulatedCluster(**shape).start()
    load = SteadyLoad(cluster)
    load.resuming_client_share = 0
    load.add_workers(worker_count)
    return cluster, load


def set_shed_share(cluster, slow_processes, share):
    for process in cluster.list_processes():
        balancer, is_slow = process._membership.balancer, process in slow_processes
        balancer.busy_ratio, balancer.mean_shed_share = 0.8, share * is_slow
        balancer.mean_reader_count = 500 * (1 - share * is_slow)


def count_workers(processes):
    return sum(len(process.core.get_worker_sessions()) for process in processes)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_workers_leave_a_slow_router_without_a_handoff_and_return_to_it():
    cluster, load = start_cluster(100, router_count=5)
    load.start_requests(0.08)
    slow_processes = cluster.routers[0].processes

    set_shed_share(cluster, slow_processes, 0.4)
    cluster.advance_time(12)
    assert count_workers(slow_processes) <= 15
    cluster.advance_time(4)
    assert 12 <= count_workers(slow_processes) <= 15

    set_shed_share(cluster, slow_processes, 0.0)
    cluster.advance_time(10)
    load.wait_for_progress()
    assert count_workers(slow_processes) >= 18
    assert not any(process.core.metrics.handoff_counts for process in cluster.list_processes())
    assert (load.counts["interrupted"], load.counts["truncated"], load.counts["rejected"]) == (0, 0, 0)


def test_workers_of_a_slow_process_go_to_its_sibling():
    cluster, _ = start_cluster(300, process_count=2)
    slow_process, sibling = cluster.routers[0].processes

    set_shed_share(cluster, [slow_process], 0.6)
    sibling._membership.balancer.mean_reader_count = 800
    select_process = cluster.routers[0].select_process

    def pass_connection():
        process = select_process()
        index = process._membership.balancer.worker_connections.select_target()
        return process if index is None else process.router.processes[index]

    cluster.routers[0].select_process = pass_connection
    cluster.advance_time(16)

    assert count_workers([slow_process]) < 38
    assert count_workers([slow_process, sibling]) == 100
