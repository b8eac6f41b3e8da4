"""Open bugs in how a stream's leader judges a worker. Each test asserts the promised behavior. See journal/bugs."""

from math import inf

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.sdk_calls import wait_for_settlements


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="diagnoses-1: no record marks a wait for credits")
def test_diagnoses_1_wait_for_credits_is_not_blamed_on_the_worker():
    with check_setup():
        cluster = SimulatedCluster()
        cluster.ledger.create_wallet("small", 1000)
        cluster.start(4)
        blocker = cluster.open_stream(wallet_id="small", max_tokens=990, answer_length=400)
        cluster.run_until(lambda: blocker.token_times)
        client = cluster.open_stream(wallet_id="small", max_tokens=None, answer_length=300)
        wait_for_settlements(cluster, blocker, client)
        stall = cluster.query_stream(client.receipt).longest_stall
        assert (client.end, stall.offset) == (("stop", 300), 10)

    assert stall.cause != "worker_delay"
