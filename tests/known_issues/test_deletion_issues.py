"""Open bugs of deletions. Each test asserts that a confirmed deletion is not served. journal/bugs/ has the causes."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.journal_cluster import JournalCluster
from tests.simulation.test_deletions_in_the_ledger import query_stream, retire_router, store_two_streams
from tests.simulation.test_journal_closing import fill_segment, has_log_payload


def partition_with_drained_holder(cluster):
    """Return a router that confirms deletions, and a holder beyond the partition that misses only that router."""
    deleting, *isolated_routers = cluster.routers
    cluster.add_router()
    connected_routers = [deleting, cluster.routers[-1]]
    for router in isolated_routers:
        cluster.isolate_router(router, connected_routers)
    cluster.advance_time(20)
    for router in connected_routers:
        router.processes[0]._membership.retire_router(isolated_routers[0].router_id)
    cluster.advance_time(10)
    return deleting, isolated_routers[1]


def partition_with_outdated_retirement(cluster):
    """Like `partition_with_drained_holder`, but the confirming router has missed the return of a drained holder."""
    deleting, returned, other = cluster.routers
    retire_router(cluster, returned)
    deleting.kill()
    cluster.routers.append(cluster.lost_routers.pop())
    returned.start()
    cluster.advance_time(10)
    for router in returned, other:
        cluster.isolate_router(router, [deleting])
    for _ in range(2):
        cluster.add_router()
        cluster.isolate_router(cluster.routers[-1], [returned, other])
    deleting.start()
    cluster.advance_time(20)
    return deleting, other


def is_deleted_stream_served(create_partition):
    """Return whether one side of the partition confirms a deletion, and the other serves the stream 10 s later."""
    with check_setup():
        cluster, client, _ = store_two_streams()
        deleting_router, reading_router = create_partition(cluster)
        is_confirmed = query_stream(cluster, deleting_router, client, deletes=True) == "not_found"
        cluster.advance_time(10)
        return is_confirmed and query_stream(cluster, reading_router, client) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fences-1: a retired holder that runs is not awaited")
def test_fences_1_holder_that_is_drained_beyond_a_partition_serves_no_deleted_stream():
    assert not is_deleted_stream_served(partition_with_drained_holder)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fences-3: a holder keeps an outdated retirement")
def test_fences_3_holder_that_returned_after_its_drain_serves_no_deleted_stream():
    assert not is_deleted_stream_served(partition_with_outdated_retirement)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="members-3: no running holder has the deletion")
def test_members_3_deletion_outlives_a_retirement_and_an_old_disk_without_the_ledger():
    with check_setup():
        cluster, client, _ = store_two_streams()
        absent_router, restored_router, retired_router = cluster.routers
        absent_router.kill()
        backup = restored_router.disks[0].copy()
        assert query_stream(cluster, restored_router, client, deletes=True) == "not_found"
        cluster.ledger.outage_started_at = cluster.events.now
        for router in restored_router, retired_router:
            router.kill()
        restored_router.disks[0] = backup
        for router in absent_router, restored_router:
            router.start()
        retire_router(cluster, retired_router)
        error_code = query_stream(cluster, absent_router, client)

    assert error_code is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="logs-2: the release waits for every voter")
def test_logs_2_deleted_prompt_leaves_a_full_disk_although_a_member_is_lost_after_the_close():
    with check_setup():
        cluster, prompt = JournalCluster(node_count=4), b"<deleted prompt>"
        leader, lost, full, added = cluster.nodes
        segment_id = fill_segment(cluster, [prompt])
        cluster.advance_time(2)
        full.disk.free_bytes = 0
        leader.journal.close_segment(segment_id)
        cluster.advance_time(3)
        lost.crash()
        leader.journal.add_holder(segment_id, added.process_id)
        cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
        cluster.advance_time(60)
        assert added.read_archive(segment_id) == [None]

    assert not has_log_payload(full, prompt)
