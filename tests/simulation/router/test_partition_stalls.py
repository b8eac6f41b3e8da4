"""A router that is cut off from a stream's quorum sends its reader and its worker to the other side."""

from itertools import pairwise

import pytest

from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from nobleflow.protocol.timeouts import LEASE_TIMEOUT_SECONDS, MAX_BACKLOG_SECONDS, MAX_TICK_SECONDS
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import partition_between_streams


def start_stream(**fields):
    """Return five routers, a stream whose leader also has its client and its worker, and the stream's followers."""
    cluster = SimulatedCluster(router_count=5).start()
    leader = cluster.routers[0]
    cluster.add_worker(router=leader, decode_tokens_per_second=40)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=leader, answer_length=400, max_tokens=400, **fields)
    cluster.run_until(lambda: len(client.token_times) > 20)
    member_ids = get_segment_members(parse_receipt(client.receipt).segment_id)
    return cluster, client, [cluster.network.processes[member_id].router for member_id in member_ids[1:]]


def finish_stream(cluster, client):
    cluster.run_until(lambda: client.end, 30)
    cluster.network.blocked_links.clear()
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    [stream] = cluster.checker.check_final_state()
    assert (len(stream.token_ids), len(stream.summary.assignments)) == (400, 1)


@pytest.mark.parametrize("is_one_way", [False, True])
def test_isolated_leader_names_the_followers_and_stalls_its_stream_briefly(is_one_way):
    cluster, client, followers = start_stream()
    leader, response = cluster.routers[0], client.response
    if is_one_way:
        cluster.network.blocked_links += [(leader.router_id, other.router_id) for other in cluster.routers[1:]]
    else:
        cluster.isolate_router(leader)
    cluster.run_until(lambda: response.error, step_seconds=0.01)
    assert {router.url for router in followers} <= set(response.error.router_urls)
    assert leader.url not in response.error.router_urls
    client.connect(followers[0])
    finish_stream(cluster, client)
    assert client.get_longest_stall() < 1.5


def test_majority_side_names_the_members_beyond_the_partition():
    cluster, client, followers = start_stream()
    minority = [cluster.routers[0], followers[0]]
    majority = [router for router in cluster.routers if router not in minority]
    client.disconnect()
    client.connect(followers[1])
    cluster.advance_time(0.5)
    response = client.response
    for router in minority:
        cluster.isolate_router(router, majority)
    cluster.run_until(lambda: response.error, step_seconds=0.01)
    assert sorted(response.error.router_urls) == sorted(router.url for router in minority)
    client.connect(minority[0])
    finish_stream(cluster, client)
    assert client.get_longest_stall() < 1.5


def test_cut_off_routers_spread_their_readers_over_the_other_side():
    cluster = SimulatedCluster(router_count=8).start()
    minority = [cluster.routers[0], cluster.routers[5]]
    majority = [router for router in cluster.routers if router not in minority]
    cluster.add_worker(router=minority[0], slot_count=64)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=minority[0], answer_length=400, max_tokens=400) for _ in range(40)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    responses = [client.response for client in clients]
    for router in minority:
        cluster.isolate_router(router, majority)
    cluster.run_until(lambda: all(response.error for response in responses))
    first_urls = {response.error.router_urls[0] for response in responses}
    assert len(first_urls) > 3 and first_urls <= {router.url for router in majority}


def test_isolated_leader_sends_its_reader_away_as_soon_as_it_steps_down():
    cluster, client, _ = start_stream()
    response, core = client.response, cluster.routers[0].processes[0].core
    cluster.isolate_router(cluster.routers[0])
    cluster.run_until(lambda: not core.get_load().stream_count, step_seconds=0.01)
    cluster.advance_time(0.07)
    assert response.error


def test_worker_does_not_use_a_spare_connection_on_the_wrong_side():
    cluster = SimulatedCluster(router_count=7).start()
    leader = cluster.routers[0]
    workers = [cluster.add_worker(router=leader, slot_count=1, decode_tokens_per_second=40) for _ in range(4)]
    cluster.run_until(lambda: all(worker.spare_routers for worker in workers), 20)
    clients = [cluster.open_stream(router=leader, answer_length=400, max_tokens=400) for _ in workers]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    member_ids = get_segment_members(parse_receipt(clients[0].receipt).segment_id)
    followers = [cluster.network.processes[member_id].router for member_id in member_ids[1:]]
    others = [router for router in cluster.routers[1:] if router not in followers]
    assert any(worker.spare_routers[-1] in others for worker in workers)
    for router in followers:
        cluster.isolate_router(router, [leader, *others])

    def have_workers_moved():
        assert not any(worker.link.process.router in others for worker in workers)
        return all(worker.link.process.router in followers for worker in workers)

    cluster.run_until(have_workers_moved, 1.5, step_seconds=0.01)


def test_election_after_a_silent_loss_keeps_the_reader_on_its_router():
    cluster, client, followers = start_stream()
    client.disconnect()
    client.connect(next(router for router in cluster.routers[1:] if router not in followers))
    cluster.advance_time(0.5)
    cluster.isolate_router(cluster.routers[0])
    finish_stream(cluster, client)
    assert len(client.responses) == 2


def test_client_that_cannot_resume_outlasts_a_short_partition():
    cluster, client, _ = start_stream(api="chat")
    cluster.isolate_router(cluster.routers[0])
    cluster.advance_time(1.5)
    cluster.network.blocked_links.clear()
    finish_stream(cluster, client)
    assert len(client.responses) == 1


@pytest.mark.parametrize("router_index", [0, 2], ids=["member", "other"])
def test_reader_that_resumes_on_the_wrong_side_is_sent_away_at_once(router_index):
    cluster, client, followers = start_stream()
    for router in followers:
        cluster.isolate_router(router, [other for other in cluster.routers if other not in followers])
    client.disconnect()
    cluster.advance_time(4)
    client.connect([router for router in cluster.routers if router not in followers][router_index])
    response = client.response
    cluster.advance_time(0.05)
    assert {router.url for router in followers} <= set(response.error.router_urls)
    finish_stream(cluster, client)


def test_ended_stream_is_read_from_a_single_member():
    cluster, client, followers = start_stream()
    cluster.run_until(lambda: client.end)
    for router in followers:
        router.kill()
    cluster.advance_time(4)
    reader = Client(cluster, client.request, client.receipt)
    reader.connect([router for router in cluster.routers if router not in followers][-1])
    cluster.run_until(lambda: reader.end)
    assert len(reader.responses) == 1 and reader.token_ids == client.token_ids


@pytest.mark.parametrize("unread_side", [None, "minority", "majority"])
@pytest.mark.parametrize("seed", range(3))
def test_worker_with_streams_on_both_sides_of_a_partition_stays_on_one(seed, unread_side):
    cluster, worker, clients = partition_between_streams(seed, [unread_side])
    cluster.advance_time(7)
    start_time = cluster.events.now
    cluster.advance_time(20)

    cluster.network.blocked_links.clear()
    cluster.advance_time(3)
    kept_clients = [client for client in clients if cluster.get_assigned_worker(client) is worker]
    assert kept_clients
    for client in kept_clients:
        assert max(later - earlier for earlier, later in pairwise(client.token_times) if later > start_time) < 0.5


@pytest.mark.parametrize("seed", range(3))
def test_worker_with_unread_streams_on_both_sides_of_a_partition_stays_on_one(seed):
    cluster, worker, _ = partition_between_streams(seed, ("minority", "majority"))
    cluster.advance_time(9)
    sessions = set()

    for _ in range(30):
        cluster.advance_time(0.1)
        sessions |= {process.core.get_worker_sessions().get(worker.worker_id) for process in cluster.list_processes()}

    assert len(sessions - {None}) == 1


def test_idle_workers_leave_two_routers_that_are_cut_off_together_without_the_ledger():
    cluster = SimulatedCluster(router_count=5).start()
    minority, majority = cluster.routers[:2], cluster.routers[2:]
    for router in minority:
        cluster.add_worker(router=router)
    cluster.advance_time(2)

    for router in minority:
        cluster.isolate_router(router, majority)
        router.processes[0].core._ledger.get_outage_seconds = lambda: 60
    cluster.advance_time(25)

    assert sum(len(router.processes[0].core.get_worker_sessions()) for router in majority) == 2


def test_minority_without_the_ledger_keeps_its_idle_workers_while_it_has_an_open_stream():
    cluster = SimulatedCluster(router_count=5).start()
    worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(2)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=800, max_tokens=800)
    cluster.run_until(lambda: client.token_ids)
    member_ids = cluster.routers[0].processes[0].core.stream_service.find_members(client.receipt)
    minority = [cluster.network.processes[member_id].router for member_id in member_ids[:2]]
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(2)

    for router in minority:
        cluster.isolate_router(router, set(cluster.routers) - set(minority))
        router.processes[0].core._ledger.get_outage_seconds = lambda: 60
    cluster.advance_time(20)
    worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)

    assert client.end == ("length", 800)


def start_short_stalls(cluster, router):
    """Pause `router` for 0.45 s in every 1.25 s."""
    for stall_index in range(8):
        cluster.events.schedule(1.25 * stall_index, router.pause)
        cluster.events.schedule(1.25 * stall_index + 0.45, router.resume)


def test_own_stalls_do_not_extend_the_search_of_an_isolated_router():
    cluster = SimulatedCluster(router_count=4).start(1)
    client = cluster.open_stream(api="chat", router=cluster.routers[0], answer_length=400, max_tokens=400)
    cluster.run_until(lambda: client.token_times)
    router = cluster.routers[0]
    start_short_stalls(cluster, router)
    cluster.advance_time(1.9)
    response, started_at = client.response, cluster.events.now

    cluster.isolate_router(router)
    cluster.run_until(lambda: response.error, step_seconds=0.01)

    assert cluster.events.now - started_at < 2.8


def test_own_stalls_extend_a_lease_with_a_silent_leader_by_one_backlog():
    cluster, client, followers = start_stream()
    client.disconnect()
    client.connect(followers[0])
    cluster.advance_time(0.5)
    start_short_stalls(cluster, followers[0])
    cluster.advance_time(1.75)
    [reader] = followers[0].processes[0].core._reader_registry.readers.values()
    started_at = cluster.events.now

    cluster.isolate_router(followers[0])
    cluster.run_until(lambda: reader.is_closed or reader.lease.source_id is None, step_seconds=0.01)

    assert cluster.events.now - started_at < LEASE_TIMEOUT_SECONDS + MAX_BACKLOG_SECONDS + MAX_TICK_SECONDS
