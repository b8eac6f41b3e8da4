"""Open bugs in what routers and workers believe of each other. Each test asserts the promised behavior."""

from math import inf

import pytest

from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import (
    LONG_PROMPT_LENGTH,
    ServeNoStream,
    count_prompts,
    crash_back_end,
    replace_long_preparations,
)
from tests.support.simulation.worker_scenarios import create_cluster as create_worker_trust_cluster


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-19: each process grants its own allowance")
def test_open_19_worker_that_serves_no_stream_gets_its_starting_allowance_of_prompts_once():
    with check_setup():
        cluster = create_worker_trust_cluster(15, standby_slot_count=MAX_SLOTS)
        collector = cluster.workers[0]
        for router in cluster.routers:
            collector.router_urls = [router.url]
            collector.restart([ServeNoStream()])
            count_prompts(cluster, 15, 0.8, router=router, answer_length=10, prompt_length=3000)

    assert len(collector.list_jobs()) <= DEFAULT_MAX_SLOTS / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="edge-1: a permit ends with the prompt's acceptance")
def test_edge_1_concurrent_prompts_that_crash_the_prefill_reach_at_most_four_workers():
    def crash_during_prefill(worker, job, prepare_job):
        prepare_job(job)
        crash_back_end(worker, job, None)

    with check_setup():
        cluster = SimulatedCluster().start(20)
        affected_workers = replace_long_preparations(cluster, crash_during_prefill)
        clients = [cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(10)]
        cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=60)

    assert len(set(affected_workers)) <= MAX_HARMED_WORKERS
