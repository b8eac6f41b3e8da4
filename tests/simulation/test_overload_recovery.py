"""Lost packets cost time while they last, and must not start a storm of elections, searches and reconnections."""

import pytest

from nobleflow.cluster.congestion import CongestionMonitor
from tests.simulation.cluster.capacity import LimitedCluster
from tests.simulation.cluster.steady_load import SteadyLoad


def congest_routers(router_count, *, seed=0, network_slowdown=4):
    """Return the cluster and its load after 6 s in which that many of 8 routers had that `network_slowdown`."""
    cluster = LimitedCluster(router_count=8, seed=seed).start()
    load = SteadyLoad(cluster)
    load.add_workers(8 * 36)
    load.start_requests()
    cluster.advance_time(4)
    for index, router in enumerate(cluster.routers):
        cluster.limit_router(router, network_slowdown=network_slowdown if index < router_count else 1)
    cluster.advance_time(6)
    assert cluster.counts["losses"] > 50
    for router in cluster.routers:
        cluster.limit_router(router)
    return cluster, load


def assert_recovery(cluster, load):
    cluster.advance_time(6)
    clients, start_time = list(load.clients.values()), cluster.events.now
    load.counts.clear()
    cluster.advance_time(2)
    stalled = [item for item in clients if not (item.is_finished or item.is_away) and item.token_time]
    assert not [client.receipt for client in stalled if client.token_time < start_time]
    assert load.counts["accepted"] > load.requests_per_second


@pytest.mark.parametrize("router_count", [1, 8])
def test_cluster_recovers_from_congestion(router_count):
    cluster, load = congest_routers(router_count)
    assert not load.counts["interrupted"]
    assert_recovery(cluster, load)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_fixed_timeouts_would_keep_the_cluster_down(monkeypatch):
    monkeypatch.setattr(CongestionMonitor, "record_frame", lambda *arguments: None)
    cluster, load = congest_routers(8)
    with pytest.raises(AssertionError):
        assert_recovery(cluster, load)
