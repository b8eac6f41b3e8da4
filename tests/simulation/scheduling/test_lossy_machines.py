"""A machine that loses packets delays only the streams of its own router. See journal/lossy-machines.md."""

from math import inf

import pytest

from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.lossy_machines import LossyMachine


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)
    monkeypatch.setattr("tests.simulation.cluster.lossy_machines.LOSS_PROBABILITY", 0.2)
    monkeypatch.setattr("tests.simulation.cluster.lossy_machines.MAX_RETRANSMISSION_COUNT", 2)
    return SimulatedCluster(router_count=4, config=CoreConfig(warm_standbys="never")).start()


def open_long_stream(cluster, router):
    client = cluster.open_stream(router=router, answer_length=900, max_tokens=900, prompt_length=2000)
    cluster.run_until(lambda: client.token_ids)
    return client


def test_new_stream_avoids_a_worker_whose_link_loses_packets(cluster):
    router, lossy_router = cluster.routers[:2]
    lossy_worker = cluster.add_worker(router=router, prefill_tokens_per_second=4000)
    for other_router in (router, lossy_router):
        cluster.add_worker(router=other_router, prefill_tokens_per_second=1000)
    cluster.advance_time(1.5)
    client = open_long_stream(cluster, router)
    open_long_stream(cluster, lossy_router)
    assert cluster.get_assigned_worker(client) is lossy_worker
    LossyMachine(cluster, lossy_router, [lossy_worker])
    cluster.advance_time(8)
    client.cancel()
    cluster.advance_time(1)

    assert len(router.processes[0].core.histories.get_history(lossy_worker.worker_id).gap_times) >= 2
    assert cluster.get_assigned_worker(open_long_stream(cluster, router)) is not lossy_worker


@pytest.mark.parametrize(("delay_seconds", "expects_fast_worker"), [(0, False), (20, True)])
def test_worker_that_arrives_after_a_timeout_is_avoided_briefly(cluster, delay_seconds, expects_fast_worker):
    fast_worker = cluster.add_worker(router=cluster.routers[1], prefill_tokens_per_second=4000)
    for other_router in cluster.routers:
        cluster.add_worker(router=other_router, prefill_tokens_per_second=1000)
    cluster.advance_time(1.5)
    fast_worker.draw_loss_delay = lambda router: 30.0 * (router is cluster.routers[1])
    cluster.advance_time(4 + delay_seconds)
    [router] = [
        item
        for item in cluster.routers
        if item is not cluster.routers[1] and fast_worker.worker_id in item.processes[0].core.get_worker_sessions()
    ]

    assert (cluster.get_assigned_worker(open_long_stream(cluster, router)) is fast_worker) == expects_fast_worker


@pytest.mark.parametrize("is_lossy", [False, True])
def test_handoff_asks_no_neighbor_with_late_frames_for_a_quicker_worker(cluster, is_lossy):
    router, other_router = cluster.routers[:2]
    for _ in range(2):
        cluster.add_worker(router=router, prefill_tokens_per_second=1000)
    fast_worker = cluster.add_worker(router=other_router, prefill_tokens_per_second=8000)
    cluster.advance_time(1.5)
    client = open_long_stream(cluster, router)
    open_long_stream(cluster, other_router)
    if is_lossy:
        LossyMachine(cluster, other_router, [fast_worker])
    cluster.advance_time(8)

    cluster.get_assigned_worker(client).drop()
    cluster.advance_time(4)

    histories = other_router.processes[0].core.histories
    assert histories.get_history(fast_worker.worker_id).recent_job_count == (1 if is_lossy else 2)
