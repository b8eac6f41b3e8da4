"""Lost packets cost time while they last, and must not start a storm of elections, searches and reconnections."""

import pytest

from nobleflow.cluster.congestion import CongestionMonitor
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.seed_sweeps import build_sweep
from tests.support.simulation.router_scenarios import assert_recovery, congest_routers


@pytest.mark.parametrize("router_count", [1, 8])
def test_cluster_recovers_from_congestion(router_count):
    cluster, load = congest_routers(router_count)
    assert not load.counts["interrupted"]
    assert_recovery(cluster, load)


@pytest.mark.parametrize(("is_isolated", "expected_status"), [(False, 429), (True, 503)])
def test_congested_router_is_unavailable_only_without_a_quorum(monkeypatch, is_isolated, expected_status):
    cluster = SimulatedCluster().start(1)
    if is_isolated:
        cluster.isolate_router(cluster.routers[0])
        cluster.advance_time(5)
    monkeypatch.setattr(CongestionMonitor, "is_congested", True)

    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.responses[0].status)

    assert client.responses[0].status == expected_status


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_fixed_timeouts_would_keep_the_cluster_down(monkeypatch):
    monkeypatch.setattr(CongestionMonitor, "record_frame", lambda *arguments: None)
    monkeypatch.setattr(CongestionMonitor, "record_arrival", lambda *arguments: None)
    cluster, load = congest_routers(8)
    with pytest.raises(AssertionError):
        assert_recovery(cluster, load)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("seed", build_sweep(range(4, 28), quick_count=2))
def test_cluster_recovers_from_a_quarter_of_its_network_capacity(seed):
    assert_recovery(*congest_routers(8, seed=seed, network_slowdown=4))


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("seed", build_sweep(range(6), quick_count=1))
def test_cluster_recovers_from_an_eighth_of_its_network_capacity(seed):
    assert_recovery(*congest_routers(8, seed=seed, network_slowdown=8))
