"""A router that reaches only the followers of a stream's segment serves the stream through one of them."""

import pytest

from tests.simulation.stored_streams import query_stream
from tests.support.simulation.router_scenarios import assert_progress, assert_resumption, start_stream


def start_stream_with_cut_link():
    cluster, client, members = start_stream(4)
    [non_member] = (router for router in cluster.routers if router not in members)
    client.disconnect()
    cluster.isolate_router(non_member, members[:1])
    cluster.advance_time(10)
    return cluster, client, members, non_member


def test_router_that_reaches_both_followers_serves_a_resume():
    cluster, client, _, non_member = start_stream_with_cut_link()
    assert_resumption(cluster, client, non_member)

    assert client.response.process.router is non_member


def test_router_that_reaches_both_followers_answers_a_query():
    cluster, client, _, non_member = start_stream_with_cut_link()

    assert query_stream(cluster, non_member, client) is None


@pytest.mark.parametrize("reachable_index", range(3), ids=["leader", "first follower", "second follower"])
def test_stream_continues_when_its_route_changes(reachable_index):
    cluster, client, members, non_member = start_stream_with_cut_link()
    client.connect(non_member)
    cluster.advance_time(3)
    response = client.response
    cluster.network.blocked_links.clear()
    if reachable_index:
        cluster.isolate_router(non_member, members[:1])
        cluster.lose_router(members[3 - reachable_index])
    else:
        cluster.advance_time(1)
        cluster.isolate_router(non_member, members[1:])
    assert_progress(cluster, client)

    # With only one member in reach, the router may send the client away.
    assert response.process.router is non_member and (reachable_index or client.response is response)


def assert_close_ends_charges(cluster, client):
    client.disconnect()
    cluster.advance_time(4)
    cluster.network.blocked_links.clear()
    client.cancel()
    cluster.advance_time(5)

    assert 0 <= cluster.ledger.get_record(client.receipt).charged - len(client.token_ids) <= 1


@pytest.mark.parametrize("delay_seconds", [0.05, 0.1, 0.15, 0.2])
def test_reader_that_closes_after_a_failed_redial_is_charged_for_no_later_tokens(delay_seconds):
    cluster, client, members, non_member = start_stream_with_cut_link()
    client.connect(non_member)
    cluster.advance_time(5)
    non_member.processes[0].handle_link_reset(members[0].processes[0].info.process_id)
    cluster.advance_time(delay_seconds)

    assert_close_ends_charges(cluster, client)


def test_first_search_after_a_failed_redial_keeps_a_known_cut_link():
    cluster, client, members, non_member = start_stream_with_cut_link()
    process, leader_id = non_member.processes[0], members[0].processes[0].info.process_id
    reachability = process.core._forwarder._reachability
    reachability._list_failing_ids = lambda: [leader_id]
    cluster.run_until(lambda: reachability.cut_link_ids == [leader_id])
    process.handle_link_reset(leader_id)
    cluster.isolate_router(non_member)  # No later heartbeat arrives.
    cluster.advance_time(0.5)
    reachability.watch_members(client.receipt)
    cluster.advance_time(0.2)

    assert leader_id in reachability.cut_link_ids


def test_close_selects_a_route_if_the_previous_one_was_dropped():
    cluster, client, _, non_member = start_stream_with_cut_link()
    client.connect(non_member)
    cluster.advance_time(5)
    non_member.processes[0].core._forwarder._request_routes.clear()

    assert_close_ends_charges(cluster, client)


def test_concurrent_resumes_all_use_a_new_route_at_once():
    cluster, _, members = start_stream(4)
    [non_member] = (router for router in cluster.routers if router not in members)
    for _ in range(8):
        cluster.add_worker(router=members[0])
    cluster.advance_time(2)
    clients = [cluster.open_stream(router=members[0], answer_length=3000, max_tokens=3000) for _ in range(12)]
    cluster.advance_time(1)
    for client in clients:
        client.disconnect()
    cluster.isolate_router(non_member, members[:1])
    cluster.advance_time(3.2)
    offsets = {client: len(client.token_ids) for client in clients}

    for client in clients:
        client.connect(non_member)
    cluster.run_until(lambda: any(len(client.token_ids) > offset for client, offset in offsets.items()))
    cluster.advance_time(0.1)

    assert all(len(client.token_ids) > offset for client, offset in offsets.items())
    assert {client.response.process.router for client in clients} == {non_member}
