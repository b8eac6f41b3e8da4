"""Open bugs in how a stream's leader judges a worker. Each test asserts the promised behavior. See journal/bugs."""

from math import inf

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.sdk_calls import wait_for_settlements
from tests.support.simulation.worker_scenarios import fail_jobs, settle_stream, start_stream


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="core-1: only the worker's registry halves the period")
def test_core_1_completed_answers_halve_the_next_quarantine_at_another_process(caplog):
    with check_setup():
        cluster = SimulatedCluster().start()
        leader = cluster.routers[0]
        worker = cluster.add_worker(router=cluster.routers[1])
        handle_frame = worker.agent.handle_frame
        for _ in range(2):
            cluster.advance_time(1.5)
            fail_jobs(worker)
            client = cluster.open_stream(router=leader, answer_length=5)
            cluster.advance_time(0.3)
            replacement = cluster.add_worker(router=cluster.routers[2])
            settle_stream(cluster, client)
            replacement.pause()
            worker.agent.handle_frame = handle_frame
            cluster.advance_time(10)
            for _ in range(3):
                settle_stream(cluster, cluster.open_stream(router=leader, answer_length=5))
        periods = [record.seconds for record in caplog.records if record.message == "worker quarantined"]
        assert len(periods) == 2

    assert periods == [2, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="core-4: a silent worker's slot does not count as lent")
def test_core_4_returning_reader_waits_for_a_busy_worker_after_its_own_fell_silent():
    with check_setup():
        cluster = SimulatedCluster().start()
        worker = cluster.add_worker(slot_count=1, decode_tokens_per_second=20)
        client = start_stream(cluster, answer_length=400)
        cluster.add_worker(slot_count=1, decode_tokens_per_second=20)
        other_client = start_stream(cluster, answer_length=1000)
        client.disconnect()
        cluster.advance_time(1)
        worker.pause()
        cluster.advance_time(7)
        client.connect(cluster.routers[0])
        cluster.advance_time(16)
        assert not other_client.is_finished
        other_client.cancel()
        cluster.run_until(lambda: client.is_finished, 60)

    assert client.end == ("stop", 400)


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
