"""A worker's declarations and reconnections buy it no share of users' prompts."""

import pytest

from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.worker import MAX_SLOTS, Hello
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.behaviors import IgnoreFrames, Misreport
from tests.support.simulation.worker_scenarios import ServeNoStream, count_prompts, create_cluster


def test_declared_slots_and_speed_win_no_more_answers_than_others_get():
    cluster = create_cluster(30, slot_count=MAX_SLOTS)
    cluster.workers[0].restart([Misreport(Hello, "decode_tokens_per_second", 1e9)])
    assert count_prompts(cluster, 300, 0.05, answer_length=20)[cluster.workers[0]] <= 1.5 * 300 / 30


def test_slots_start_at_half_of_the_enrolment_and_grow_with_completed_answers(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.controller.MAX_WAIT_SECONDS", 0)  # No slot is used twice.
    cluster = create_cluster(1, slot_count=MAX_SLOTS)
    accepted_counts = []
    for _ in range(3):
        clients = [cluster.open_stream(router=cluster.routers[0], answer_length=10) for _ in range(20)]
        cluster.advance_time(3)
        accepted_counts.append(sum(bool(client.end) for client in clients))

    assert accepted_counts == [4, 8, 8]


def test_worker_that_serves_no_stream_gets_few_standbys_also_if_it_reconnects():
    cluster = create_cluster(15, standby_slot_count=MAX_SLOTS)
    collector = cluster.workers[0]
    for _ in range(3):
        collector.restart([ServeNoStream()])
        counts = count_prompts(cluster, 15, 0.8, router=cluster.routers[0], answer_length=10, prompt_length=3000)

    assert counts[collector] == DEFAULT_MAX_SLOTS / 2


def test_workers_that_reconnect_do_not_raise_the_loss_alarm():
    cluster = create_cluster(30)
    pools = [pool for process in cluster.list_processes() for pool in process.core._registry.pools.values()]
    for _ in range(5):
        for worker in cluster.workers[:3]:
            worker.restart()
        cluster.advance_time(8)
        assert not any(pool.is_losing_workers for pool in pools)

    for worker in cluster.workers[3:6]:
        worker.drop()
    cluster.advance_time(2)
    assert all(pool.is_losing_workers for pool in pools)


def test_workers_that_serve_between_their_reconnections_raise_the_alarm_once():
    cluster = create_cluster(3)
    [pool] = cluster.routers[0].processes[0].core._registry.pools.values()
    alarms = []
    for _ in range(5):
        for router in cluster.routers:
            cluster.open_stream(router=router, answer_length=1)
        cluster.advance_time(6)
        for worker in cluster.workers:
            worker.restart()
        cluster.advance_time(2)
        alarms.append(pool.is_losing_workers)

    assert alarms[0] and not any(alarms[3:])


def test_pool_admits_at_once_after_a_late_step_of_its_only_worker():
    cluster = create_cluster(1)
    client = cluster.open_stream(router=cluster.routers[1], answer_length=100)
    cluster.run_until(lambda: client.token_ids)
    cluster.workers[0].generator.suspend()
    cluster.advance_time(1.5)
    cluster.workers[0].generator.resume()
    cluster.advance_time(0.1)

    clients = [cluster.open_stream(router=router, answer_length=1) for router in cluster.routers[:2]]
    cluster.advance_time(1)

    assert [client.end for client in clients] == [("stop", 1)] * 2


@pytest.mark.parametrize("router_index", [0, 1])
@pytest.mark.parametrize("delay_seconds", [0, 0.8], ids=["during_the_hold", "before_the_request"])
def test_request_waits_for_the_only_worker_while_its_report_is_late(router_index, delay_seconds):
    cluster = create_cluster(1)
    for router in cluster.routers:
        router.write_seconds = 0.4
    cluster.workers[0].outage_until = cluster.events.now + 1.2
    [session] = cluster.routers[0].processes[0].core.get_worker_sessions().values()
    time_left = session.worker.row.report_deadline - cluster.routers[0].processes[0].machine.monotonic()
    cluster.advance_time(delay_seconds or time_left - 0.05)

    client = cluster.open_stream(router=cluster.routers[router_index], answer_length=1)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 1)


def test_requests_wait_for_the_late_answer_of_the_only_pool():
    cluster = create_cluster(1)
    network, pool_process = cluster.network, cluster.routers[0].processes[0]
    send = network.send
    network.send = lambda sender, *arguments: cluster.events.schedule(
        0.3 * (sender is pool_process), send, sender, *arguments
    )

    count_prompts(cluster, 2, 0.2, router=cluster.routers[1], answer_length=1)
    cluster.run_until(lambda: all(client.is_finished for client in cluster.clients))

    assert [client.end for client in cluster.clients] == [("stop", 1)] * 2


@pytest.mark.parametrize(("delay_count", "max_quarantined_count"), [(1, 0), (12, 6)])
def test_slow_network_quarantines_few_workers_at_a_time(delay_count, max_quarantined_count):
    cluster = create_cluster(30)
    [process] = cluster.routers[0].processes
    for index in range(delay_count + 4):
        for worker in cluster.workers:
            worker.round_trip_seconds = cluster.random.choice([0.04, 1.2, 1.2]) if index < delay_count else 0.04
        count_prompts(cluster, 20, 0.05, answer_length=400, max_tokens=400 if index < 2 else 1)
        histories = process.core.histories.find_quarantined_workers().values()
        assert (
            sum(history.quarantined_until > process.machine.monotonic() for history in histories)
            <= max_quarantined_count
        )


def test_accepted_streams_take_declared_slots_beyond_the_limit_instead_of_being_interrupted():
    cluster = create_cluster(3, slot_count=MAX_SLOTS)
    clients = [cluster.open_stream(answer_length=400, max_tokens=400) for _ in range(10)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    for worker in cluster.workers[1:]:
        worker.drop()

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=90)

    assert all(client.end == ("length", 400) and client.get_longest_stall() < 1 for client in clients)


def test_worker_that_ignores_moves_does_not_hold_up_a_drain():
    cluster = create_cluster(2)
    cluster.workers[0].behavior = [IgnoreFrames("Move")]
    client = cluster.open_stream(router=cluster.routers[0], answer_length=400, max_tokens=400)
    cluster.run_until(lambda: client.token_ids)

    drain_router(cluster, cluster.routers[0])

    cluster.run_until(lambda: client.is_finished)
    assert client.end == ("length", 400)
