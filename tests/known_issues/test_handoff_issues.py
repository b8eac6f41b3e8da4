"""Desirable behavior of handoffs that conflicts with a promise. journal/bugs has the argument."""

from math import inf

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import settle_stream


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="handoffs-3: up to 32 unproven workers are asked")
def test_handoffs_3_empty_answer_reaches_few_workers(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)
    with check_setup():
        cluster = SimulatedCluster().start(60)
        client = cluster.open_stream(answer_length=0)
        settle_stream(cluster, client)
        assert client.end == ("stop", 0)

    assert 4 <= sum(bool(worker.list_jobs()) for worker in cluster.workers) <= 8
