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


def test_search_starts_again_if_its_slot_is_taken_while_the_acceptance_is_in_flight():
    cluster = SimulatedCluster().start()
    lost_worker = cluster.add_worker()
    client = start_stream(cluster, answer_length=400)
    lost_worker.drop()
    cluster.advance_time(6)
    worker = cluster.add_worker(round_trip_seconds=0.2)
    cluster.run_until(lambda: worker.agent.jobs, step_seconds=0.01)
    session = worker.link.process.core.get_worker_sessions()[worker.worker_id]
    job = session.worker.jobs[client.receipt]
    assert worker.agent.jobs[client.receipt].is_accepted and not job.is_accepted
    session.preempt_job(job, worker.link.process.machine.monotonic())
    session.suspend_offers(inf)
    accepted_at = cluster.events.now
    cluster.run_until(lambda: client.end)

    assert client.end.reason == "no_replacement" and 10 <= client.ended_at - accepted_at < 11
