"""A worker that returns just before its stream's search ends keeps the stream, however late the routers are."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER_LENGTH = 400


def start_stream():
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(decode_tokens_per_second=20, round_trip_seconds=0.3)
    cluster.advance_time(2)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, max_tokens=ANSWER_LENGTH)
    cluster.run_until(lambda: len(client.token_ids) > 10)
    return cluster, client, worker


def run_with_worker_queue(cluster, duration_seconds, router_index=0):
    for _ in range(round(4 * duration_seconds)):
        cluster.routers[router_index].processes[0].core.report_worker_wait(0.5)
        cluster.advance_time(0.25)


@pytest.mark.parametrize(("router_index", "wait_seconds"), [(0, 18), (2, 12)], ids=["leader", "peer"])
def test_search_continues_while_workers_wait_for_a_read(router_index, wait_seconds):
    cluster, client, worker = start_stream()
    worker.pause()

    run_with_worker_queue(cluster, wait_seconds, router_index)
    worker.wake()
    cluster.run_until(lambda: client.is_finished, 40)

    assert len(client.token_ids) == ANSWER_LENGTH


@pytest.mark.parametrize(("backlog_seconds", "max_seconds"), [(8, 15), (60, 36)])
def test_backlog_postpones_an_interruption_only_for_a_limited_time(backlog_seconds, max_seconds):
    cluster, client, worker = start_stream()
    started_at = cluster.events.now
    worker.drop()

    run_with_worker_queue(cluster, backlog_seconds)
    cluster.run_until(lambda: client.is_finished, 10)

    assert client.end.reason == "no_replacement"
    assert client.ended_at - started_at < max_seconds


def test_worker_that_has_reconnected_gets_the_time_to_resend_its_tokens():
    outcomes = set()
    for index in range(20):
        cluster, client, worker = start_stream()
        worker.pause()
        worker.link.cut()
        cluster.advance_time(9 + index / 10)
        worker.wake()
        for _ in range(500):
            cluster.advance_time(0.01)
            if client.is_finished or any(process.core.get_worker_sessions() for process in cluster.list_processes()):
                break
        cluster.advance_time(0.05)
        was_in_time = not client.is_finished
        cluster.run_until(lambda client=client: client.is_finished, 40)
        outcomes.add((was_in_time, len(client.token_ids) == ANSWER_LENGTH))

    assert outcomes == {(True, True), (False, False)}
