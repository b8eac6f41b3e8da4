"""A change of leader loses nothing that the previous one knew about a stream's readers and its search."""

import pytest

from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS, REPLACEMENT_TIMEOUT_SECONDS
from nobleflow.router.core.config import CoreConfig
from nobleflow.scheduling.slots.allocator import UNREAD_JOB_TIMEOUT_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster


def start_stream(worker_router_index=1, **fields):
    """Return the cluster and a client of the first router, which leads the stream. The fleet has one slot."""
    cluster = SimulatedCluster(router_count=4).start()
    cluster.add_worker(router=cluster.routers[worker_router_index], slot_count=1, decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=150, **fields)
    cluster.run_until(lambda: client.token_times)
    return cluster, client


def test_preempted_worker_continues_under_a_new_leader():
    cluster, client = start_stream()
    client.disconnect()
    cluster.advance_time(UNREAD_JOB_TIMEOUT_SECONDS + 1)

    cluster.routers[0].kill()
    client.connect(cluster.routers[2])
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 150)
    assert [entry.cause for entry in cluster.query_stream(client.receipt).assignments] == ["first", "preempted"]
    cluster.run_until(lambda: cluster.ledger.state.earnings)
    assert cluster.ledger.state.earnings == {cluster.workers[0].worker_id: 150}


def test_stream_that_lent_its_slot_waits_for_it_under_a_new_leader():
    cluster, client = start_stream()
    client.disconnect()
    cluster.advance_time(0.2)
    borrower = cluster.open_stream(router=cluster.routers[1], answer_length=199)
    cluster.run_until(lambda: borrower.token_times)

    cluster.routers[0].kill()
    client.connect(cluster.routers[2])
    cluster.run_until(lambda: client.is_finished, timeout_seconds=60)

    assert (client.end, borrower.end) == (("stop", 150), ("stop", 199))


def test_lost_worker_of_a_stream_that_was_read_again_is_not_taken_for_preempted():
    cluster, client = start_stream(worker_router_index=0)
    client.disconnect()
    cluster.advance_time(1)
    client.connect(cluster.routers[2])
    cluster.advance_time(1)
    cluster.add_worker(router=cluster.routers[3])

    cluster.routers[0].kill()
    cluster.workers[0].drop()
    cluster.run_until(lambda: client.is_finished)

    assert [entry.cause for entry in cluster.query_stream(client.receipt).assignments] == ["first", "detached"]


def test_cancelling_close_outlives_its_leader():
    cluster, client = start_stream(api="chat")
    client.disconnect()
    cluster.advance_time(0.5)

    cluster.routers[0].kill()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 2)

    assert cluster.query_stream(client.receipt).end.reason == "cancelled"


@pytest.mark.parametrize("delay_seconds", [0, 1])
def test_cancelling_close_is_repeated_until_it_commits(delay_seconds):
    cluster, client = start_stream(api="chat")

    cluster.isolate_router(cluster.routers[0])
    cluster.advance_time(delay_seconds)
    client.disconnect()
    cluster.advance_time(2)
    cluster.network.blocked_links.clear()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 2)

    assert cluster.query_stream(client.receipt).end.reason == "cancelled"


def test_close_that_was_revoked_by_a_resume_cancels_nothing_under_a_new_leader():
    cluster, client = start_stream(api="responses")
    client.disconnect()
    cluster.advance_time(1)
    client.connect(cluster.routers[0])
    cluster.advance_time(0.5)

    cluster.routers[0].kill()
    client.disconnect()
    cluster.advance_time(6)
    client.connect(cluster.routers[2])
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 150)


@pytest.mark.parametrize("seed", range(8))
def test_readers_of_a_leader_that_hands_over_as_tokens_arrive_find_the_new_one(seed):
    """The tokens' proposal then ends the leadership, after the other local messages have been delivered."""
    cluster = SimulatedCluster(seed=seed).start()
    router = cluster.routers[0]
    for _ in range(4):
        cluster.add_worker(router=router, slot_count=4, decode_tokens_per_second=100)
    cluster.advance_time(0.5)
    clients = [cluster.open_stream(router=router, api="chat", answer_length=150) for _ in range(12)]
    cluster.run_until(lambda: all(client.token_times for client in clients))

    router.processes[0].core.start_drain()
    cluster.run_until(lambda: all(client.is_finished for client in clients))

    assert {client.end for client in clients} == {("stop", 150)}


def test_search_does_not_end_after_its_leader_has_lost_the_quorum():
    cluster, client = start_stream()
    cluster.workers[0].drop()
    cluster.advance_time(REPLACEMENT_TIMEOUT_SECONDS - 0.3)

    for router in cluster.routers[1:]:
        router.pause()
    cluster.advance_time(2)
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=40)
    for router in cluster.routers[1:]:
        router.resume()
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 150)


def test_resume_window_ends_although_leaders_and_members_change_more_often(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.billing.caller.MIN_INHERITED_WINDOW_SECONDS", 4)
    monkeypatch.setattr("nobleflow.streams.billing.caller.UNREAD_INTERVAL_SECONDS", 2)
    cluster = SimulatedCluster(router_count=5, config=CoreConfig(resume_window_seconds=60)).start(worker_count=1)
    client = cluster.open_stream(answer_length=500)
    cluster.run_until(lambda: client.token_times)
    client.disconnect()
    left_at = cluster.events.now

    while not (end := cluster.query_stream(client.receipt).end):
        assert cluster.events.now < left_at + 100
        [leader] = [item for item in cluster.list_processes() if item.core.get_load().stream_count]
        leader.router.pause()
        cluster.advance_time(8)
        leader.router.resume()
        cluster.advance_time(3)

    assert end.reason == "abandoned" and cluster.events.now > left_at + 60


def kill_leader(cluster):
    [leader] = [process for process in cluster.list_processes() if process.core.get_load().stream_count]
    leader.router.kill()


def measure_resume_window(cluster, client, left_at):
    cluster.run_until(lambda: cluster.query_stream(client.receipt).end, 120, step_seconds=1)
    assert cluster.query_stream(client.receipt).end.reason == "abandoned"
    return cluster.events.now - left_at


def test_change_of_leader_does_not_restart_the_resume_window():
    cluster = SimulatedCluster(config=CoreConfig(resume_window_seconds=30)).start(worker_count=1)
    client = cluster.open_stream(answer_length=500)
    cluster.run_until(lambda: client.token_times)
    client.disconnect()
    left_at = cluster.events.now
    cluster.advance_time(22)

    kill_leader(cluster)
    cluster.advance_time(2)

    assert 30 < measure_resume_window(cluster, client, left_at) < 37


def test_reader_that_returned_and_got_no_token_has_a_whole_resume_window_under_a_new_leader():
    cluster = SimulatedCluster(config=CoreConfig(resume_window_seconds=70)).start()
    cluster.add_worker(router=cluster.routers[1], slot_count=1, decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=150)
    cluster.run_until(lambda: client.token_times)
    client.disconnect()
    cluster.advance_time(32)
    cluster.open_stream(router=cluster.routers[1], answer_length=199)
    cluster.advance_time(1)
    client.connect(cluster.routers[0])
    cluster.run_until(lambda: client.response.status == 200, step_seconds=0.001)

    cluster.routers[0].kill()
    client.disconnect()
    left_at = cluster.events.now
    cluster.advance_time(2)

    assert measure_resume_window(cluster, client, left_at) > 70
