"""What a stream's leader concludes about a worker that it did not watch, or that another process holds."""

from math import inf

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import fail_jobs, settle_stream, start_stream


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def test_completed_answers_halve_the_next_quarantine_at_another_process(caplog):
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


@pytest.mark.parametrize("failure", ["pause", "suspend"])
def test_returning_reader_waits_for_a_busy_worker_after_its_own_fell_silent(failure):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(slot_count=1, decode_tokens_per_second=20)
    client = start_stream(cluster, answer_length=400)
    cluster.add_worker(slot_count=1, decode_tokens_per_second=20)
    other_client = start_stream(cluster, answer_length=1000)
    client.disconnect()
    cluster.advance_time(1)
    worker.pause() if failure == "pause" else worker.generator.suspend()
    cluster.advance_time(7)
    client.connect(cluster.routers[0])
    cluster.advance_time(16)
    assert not other_client.is_finished
    other_client.cancel()
    cluster.run_until(lambda: client.is_finished, 60)

    assert client.end == ("stop", 400)


def test_returning_reader_is_interrupted_if_its_hung_worker_is_the_only_one():
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(decode_tokens_per_second=20)
    client = start_stream(cluster, answer_length=400)
    client.disconnect()
    cluster.advance_time(1)
    worker.generator.suspend()
    cluster.advance_time(7)
    client.connect(cluster.routers[0])
    cluster.run_until(lambda: client.is_finished, 15)

    assert client.end.reason == "no_replacement"
