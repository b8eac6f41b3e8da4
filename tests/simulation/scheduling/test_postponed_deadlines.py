"""A deadline is postponed by the time that did not count, and never restarted."""

import pytest

from nobleflow.protocol.generation import GRAMMAR
from nobleflow.protocol.worker import Move
from nobleflow.router.core.config import CoreConfig
from nobleflow.scheduling.slots.allocator import UNREAD_JOB_TIMEOUT_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import fake_steps, pause_routers, prefill_slowly, start_stream

STALL_SECONDS = 0.6


def list_causes(cluster, client):
    return [assignment.cause for assignment in cluster.query_stream(client.receipt).assignments]


def reconnect_client(cluster, client, absence_seconds):
    client.disconnect()
    cluster.advance_time(absence_seconds)
    client.connect(cluster.routers[0])


@pytest.mark.parametrize("registry_index", [0, 1])
@pytest.mark.parametrize(
    ("fault", "period_seconds"), [("drop", 3), ("drop", 2), ("freeze", 2), ("freeze", 3), (None, 2)]
)
def test_recurring_stalls_hide_no_lost_worker_and_replace_no_healthy_one(fault, period_seconds, registry_index):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[registry_index])
    client = start_stream(cluster, 1000)
    cluster.add_worker(router=cluster.routers[2])
    cluster.advance_time(1.5)

    for index in range(4):
        pause_routers(cluster, cluster.routers, STALL_SECONDS)
        cluster.advance_time(0.5)
        if index == 0 and fault == "drop":
            worker.drop()
        worker.machine.is_paused = fault == "freeze"
        cluster.advance_time(period_seconds - STALL_SECONDS - 0.5)

    assert len(list_causes(cluster, client)) == (2 if fault else 1)


@pytest.mark.parametrize("fault", ["drop", "freeze", None])
def test_leaders_that_take_turns_hide_no_lost_worker_and_replace_no_healthy_one(fault):
    cluster = SimulatedCluster().start(1)
    client = start_stream(cluster, 1000)
    cluster.add_worker(router=cluster.routers[2])
    cluster.advance_time(1.5)

    for index in range(24):
        pause_routers(cluster, [cluster.routers[index % 3]], STALL_SECONDS)
        cluster.advance_time(0.07)
        if index == 6 and fault == "drop":
            cluster.workers[0].drop()
        cluster.workers[0].machine.is_paused = index >= 6 and fault == "freeze"

    assert sum(process.core.metrics.takeover_count for process in cluster.list_processes()) > 10
    assert len(list_causes(cluster, client)) == (2 if fault else 1)


def test_reconnection_does_not_prolong_the_refusal_of_a_slow_slot():
    cluster = SimulatedCluster().start()
    slow_worker = cluster.add_worker(router=cluster.routers[1], slot_count=4, prefill_tokens_per_second=700)
    start_stream(cluster, 1000)
    fast_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=20_000)
    client = start_stream(cluster, prompt_length=8000)
    assert cluster.get_assigned_worker(client) is fast_worker
    fast_worker.drop()
    cluster.advance_time(5)
    assert client.receipt not in slow_worker.agent.jobs

    reconnect_client(cluster, client, 0.05)
    cluster.advance_time(2)

    assert client.receipt in slow_worker.agent.jobs


@pytest.mark.parametrize(("connection_seconds", "absence_seconds"), [(5, 0.05), (2, 2)])
def test_reconnections_do_not_keep_a_replacement_that_sends_no_token(connection_seconds, absence_seconds):
    cluster = SimulatedCluster().start(1)
    client = start_stream(cluster)
    throttled_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=100)
    cluster.advance_time(1)
    prefill_slowly(throttled_worker)
    fake_steps(throttled_worker)
    cluster.workers[0].drop()
    cluster.advance_time(0.5)
    assert cluster.get_assigned_worker(client) is throttled_worker
    idle_worker = cluster.add_worker(router=cluster.routers[0])

    for _ in range(10 // connection_seconds):
        cluster.advance_time(connection_seconds)
        reconnect_client(cluster, client, absence_seconds)

    assert cluster.get_assigned_worker(client) is idle_worker


@pytest.mark.parametrize("fault", ["move", "takeover"])
def test_job_without_a_reader_ends_in_time_after_a_reconnection_of_its_worker(fault):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[1])
    client = start_stream(cluster, 1000)
    client.disconnect()
    cluster.advance_time(5.5)

    if fault == "move":
        session = cluster.routers[1].processes[0].core.get_worker_sessions()[worker.worker_id]
        session.connection.send_frame(Move(cluster.routers[2].url))
    else:
        cluster.routers[0].kill()

    cluster.advance_time(UNREAD_JOB_TIMEOUT_SECONDS - 6)
    assert worker.agent.jobs
    cluster.advance_time(1.5)
    assert not worker.agent.jobs


@pytest.mark.parametrize("has_exit", [False, True])
def test_wait_for_a_verdict_replaces_no_worker(has_exit):
    cluster = SimulatedCluster().start()
    cluster.worker_capabilities = (GRAMMAR,)
    for _ in range(2):
        cluster.add_worker(router=cluster.routers[0])
    client = start_stream(cluster, constraint="people")
    channels = cluster.routers[0].processes[0].grammar_processes.channels
    [verifier] = [channel for channel in channels if channel.matcher_ids]

    verifier.is_paused = True
    cluster.advance_time(14)
    verifier.is_paused = False
    verifier.crash() if has_exit else verifier.answer_requests()

    cluster.run_until(lambda: client.is_finished)
    assert (client.end.reason, list_causes(cluster, client)) == ("stop", ["first"])


def test_prefill_chunk_of_a_stopped_job_does_not_count_as_slow_decoding():
    cluster = SimulatedCluster(config=CoreConfig(interference_limit=False)).start()
    profile = {"prefill_tokens_per_second": 400, "decode_tokens_per_second": 15}
    worker = cluster.add_worker(router=cluster.routers[0], slot_count=2, **profile)
    start_stream(cluster, 1000)
    session = cluster.routers[0].processes[0].core.get_worker_sessions()[worker.worker_id]

    for _ in range(3):
        other_client = cluster.open_stream(router=cluster.routers[0], answer_length=10, prompt_length=700)
        cluster.advance_time(0.3)
        other_client.cancel()
        cluster.advance_time(1.5)
        assert not session.worker.is_slow
        assert session.worker.estimates.decode_step_seconds < 0.1
