"""Desirable behavior of handoffs that conflicts with a promise. journal/bugs has the proofs."""

from math import inf

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.warm_standbys import (
    ANSWER_LENGTH,
    create_cluster,
    finish_stream,
    open_stream,
    start_stream,
)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="handoffs-7: the preempted stream ends after 10 s")
def test_handoffs_7_handoff_in_a_full_fleet_takes_the_slot_of_a_stream_without_a_token():
    with check_setup():
        cluster = create_cluster(warm_standbys="never", slot_count=1)
        client, worker = start_stream(cluster, prompt_length=20)
        new_client = open_stream(cluster)
        cluster.advance_time(0.5)
        worker.drop()
        cluster.run_until(lambda: client.is_finished)
        assert len(client.token_ids) == ANSWER_LENGTH and client.get_longest_stall() < 0.7

    assert [assignment.cause for assignment in finish_stream(cluster, new_client)] == ["first", "preempted"]
