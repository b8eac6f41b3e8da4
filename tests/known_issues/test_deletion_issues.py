"""Open bugs of deletions. Each test asserts that a confirmed deletion is not served. journal/bugs/ has the causes."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.test_deletions_in_the_ledger import query_stream, retire_router, store_two_streams


def is_deleted_stream_served(cluster, client, deleting_router, reading_router):
    """Return whether `deleting_router` confirms a deletion, and `reading_router` serves the stream 10 s later."""
    is_confirmed = query_stream(cluster, deleting_router, client, deletes=True) == "not_found"
    cluster.advance_time(10)
    return is_confirmed and query_stream(cluster, reading_router, client) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fences-1: a retired holder that runs is not awaited")
def test_fences_1_holder_that_is_drained_beyond_a_partition_serves_no_deleted_stream():
    with check_setup():
        cluster, client, _ = store_two_streams()
        deleting_router, *isolated_routers = cluster.routers
        cluster.add_router()
        connected_routers = [deleting_router, cluster.routers[-1]]
        for router in isolated_routers:
            cluster.isolate_router(router, connected_routers)
        cluster.advance_time(20)
        for router in connected_routers:
            router.processes[0]._membership.retire_router(isolated_routers[0].router_id)
        cluster.advance_time(10)
        is_served = is_deleted_stream_served(cluster, client, deleting_router, isolated_routers[1])

    assert not is_served


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fences-3: a holder keeps an outdated retirement")
def test_fences_3_holder_that_returned_after_its_drain_serves_no_deleted_stream():
    with check_setup():
        cluster, client, _ = store_two_streams()
        absent_router, returned_router, other_router = cluster.routers
        retire_router(cluster, returned_router)
        absent_router.kill()
        cluster.routers.append(cluster.lost_routers.pop())
        returned_router.start()
        cluster.advance_time(10)
        for router in returned_router, other_router:
            cluster.isolate_router(router, [absent_router])
        for _ in range(2):
            cluster.add_router()
            cluster.isolate_router(cluster.routers[-1], [returned_router, other_router])
        absent_router.start()
        cluster.advance_time(20)
        is_served = is_deleted_stream_served(cluster, client, absent_router, other_router)

    assert not is_served


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="members-3: only retired holders have the deletion")
def test_members_3_deletion_outlives_the_retirement_of_both_holders_without_the_ledger():
    with check_setup():
        cluster, client, _ = store_two_streams()
        absent_router, *retired_routers = cluster.routers
        absent_router.kill()
        assert query_stream(cluster, retired_routers[0], client, deletes=True) == "not_found"
        cluster.ledger.outage_started_at = cluster.events.now
        for router in retired_routers:
            router.kill()
        absent_router.start()
        for router in retired_routers:
            retire_router(cluster, router)
        error_code = query_stream(cluster, absent_router, client)

    assert error_code is not None
