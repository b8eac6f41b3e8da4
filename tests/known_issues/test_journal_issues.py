"""Open bugs of the journal. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import pytest

from nobleflow.protocol.identifiers import parse_receipt
from tests.known_issues.setup_checks import check_setup
from tests.simulation.stale_members import (
    expire_stream_without_one_member,
    force_close,
)
from tests.support.simulation.router_scenarios import (
    assert_resumption,
    start_stream,
    stop_concurrently,
    stop_gracefully,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known-7: a slow overlap looks like a full shutdown")
def test_known_7_stream_continues_after_overlapping_graceful_restarts():
    with check_setup():
        cluster, client, (leader, follower, stopped) = start_stream(3)
        client.disconnect()
        stop_gracefully(cluster, stopped)
        cluster.advance_time(3)
        stop_gracefully(cluster, follower)
        cluster.events.schedule(20, follower.start)
        stop_gracefully(cluster, leader)
        leader.start()
        cluster.run_until(lambda: follower.is_running)
        cluster.advance_time(5)

    assert_resumption(cluster, client, leader)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known-8: a removed voter does not count for a quorum")
def test_known_8_stream_continues_on_two_routers_that_never_crashed():
    with check_setup():
        cluster, client, (leader, follower, paused) = start_stream(3)
        client.disconnect()
        paused.pause()
        cluster.advance_time(35)
        configuration = leader.processes[0].core.journal.get_configuration(parse_receipt(client.receipt).segment_id)
        assert configuration.has_vacancy() and paused.processes[0].info.process_id not in configuration.member_ids
        cluster.lose_router(leader)
        paused.resume()
        cluster.advance_time(10)

    assert_resumption(cluster, client, follower)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exits-2: an exit does not copy closed segments")
def test_exits_2_closed_segment_keeps_a_copy_after_concurrent_exits_of_its_holders():
    def count_copies():
        journals = [router.processes[0].core.journal for router in cluster.routers if router.is_running]
        return sum(journal.get_phase(segment_id) == "closed" for journal in journals)

    with check_setup():
        cluster, client, members = start_stream(6)
        segment_id = parse_receipt(client.receipt).segment_id
        cluster.run_until(lambda: count_copies() == 3, 200, step_seconds=0.5)
        stop_concurrently(cluster, members)
        cluster.advance_time(15)

    assert count_copies() >= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="witnesses-1: the last member is never fenced")
def test_witnesses_1_obsolete_segment_does_not_prevent_a_graceful_exit():
    for router_index in range(3):
        with check_setup():
            cluster, _ = expire_stream_without_one_member(retention_seconds=60)
            for router in cluster.routers:
                router.start()
            cluster.advance_time(10)

        stop_gracefully(cluster, cluster.routers[router_index])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="history-3: a stream without a copy gets 410")
def test_history_3_stream_that_the_remaining_copy_lacks_ends_as_interrupted():
    with check_setup():
        cluster, first_client, (leader, follower, survivor) = start_stream(3)
        cluster.add_worker(router=leader)
        cluster.advance_time(1.5)
        cluster.isolate_router(survivor)
        client = cluster.open_stream(router=leader, answer_length=200)
        cluster.run_until(lambda: client.receipt)
        assert parse_receipt(client.receipt).segment_id == parse_receipt(first_client.receipt).segment_id
        for caller, router in (first_client, leader), (client, follower):
            caller.disconnect()
            cluster.lose_router(router)
        cluster.advance_time(10)
        force_close(cluster, survivor, client)
        cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
        client.connect(survivor)
        cluster.run_until(lambda: client.is_finished)

    assert client.end == ("journal_lost", 0), client.error
