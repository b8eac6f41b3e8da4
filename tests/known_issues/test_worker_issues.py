"""Open bugs in what routers and workers believe of each other. Each test asserts the promised behavior."""

import asyncio
from math import inf

import pytest

from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import (
    LONG_PROMPT_LENGTH,
    crash_back_end,
    replace_long_preparations,
    send_prompt_to_colluding_workers,
)
from tests.support.unit.worker_directory import STEP_SECONDS, FakeSession, run_directories
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limit-8: one completed answer makes a worker proven")
def test_limit_8_workers_that_have_completed_an_answer_cannot_fail_a_valid_prompt():
    with check_setup():
        client = send_prompt_to_colluding_workers(are_proven=True)

    assert client.end == ("stop", 5)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limit-18: the proof needs a connection that stays")
async def test_limit_18_second_worker_is_rejected_although_it_keeps_changing_its_process(monkeypatch):
    async with run_directories(monkeypatch) as cluster:
        with check_setup():
            sessions = [FakeSession(cluster.sessions[0])]
            await wait_until(lambda: cluster.get_holder() == 0)
        for index in range(50):
            sessions.append(session := FakeSession(cluster.sessions[1 + index % 3]))
            await asyncio.sleep(STEP_SECONDS)
            if not session.is_closed:
                session.close()

    assert any(session.is_rejected for session in sessions)
