"""No history of faults lets a holder serve a stream whose deletion was confirmed, and its copy leaves the disk."""

from functools import partial

import pytest

from nobleflow.journal.deletion.item_erasure import ItemEraser
from nobleflow.journal.deletion.sync import SYNC_INTERVAL_SECONDS
from nobleflow.protocol.identifiers import parse_receipt
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.stale_members import get_phase
from tests.simulation.stored_streams import has_stored_copy, query_stream, store_two_streams
from tests.support.simulation.memory_storage import MemoryDisk
from tests.support.simulation.router_scenarios import stop_gracefully


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["alone", "beside an old disk"])
def test_holder_that_missed_a_deletion_does_not_serve_the_stream(has_old_disk):
    cluster, deleted, kept = store_two_streams()
    restored, crashed, absent = cluster.routers
    absent.kill()
    backup = restored.disks[0].copy()
    assert query_stream(cluster, restored, deleted, deletes=True) == "not_found"
    crashed.kill()
    restored.kill()
    restored.disks[0] = backup
    running_routers = [absent, restored] if has_old_disk else [absent]
    for router in running_routers:
        router.start()
    cluster.advance_time(5)

    for router in running_routers:
        assert query_stream(cluster, router, deleted) == "not_found"
        assert query_stream(cluster, router, kept) is None
        reader = Client(cluster, kept.request, kept.receipt)
        reader.connect(router)
        cluster.run_until(lambda reader=reader: reader.is_finished, 1)
        assert reader.token_ids == kept.token_ids


def verify_read_needs_only_the_ledger(cluster, routers, client):
    for outage_started_at, expected_code in ((None, None), (cluster.events.now, "unavailable"), (None, None)):
        cluster.ledger.outage_started_at = outage_started_at
        assert {query_stream(cluster, router, client) for router in routers} == {expected_code}


def test_holders_that_have_all_restarted_serve_only_with_the_ledger():
    cluster, deleted, kept = store_two_streams()
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
        cluster.advance_time(2)
    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "not_found"

    assert {query_stream(cluster, router, deleted) for router in cluster.routers} == {"not_found"}
    verify_read_needs_only_the_ledger(cluster, cluster.routers, kept)


def list_holder_routers(cluster, client):
    holder_ids = cluster.routers[0].processes[0].core.journal.list_holders(parse_receipt(client.receipt).segment_id)
    return [cluster.network.processes[holder_id].router for holder_id in holder_ids]


def retire_router(cluster, retired):
    cluster.lose_router(retired)
    cluster.advance_time(1)
    for process in cluster.list_processes():
        process._membership.retire_router(retired.router_id)
    cluster.advance_time(10)


def test_deletion_is_not_confirmed_without_the_ledger():
    cluster, deleted, _ = store_two_streams()
    cluster.ledger.outage_started_at = cluster.events.now

    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "unavailable"


def test_old_disk_does_not_undo_a_deletion_that_every_holder_stored():
    cluster, deleted, kept = store_two_streams()
    restored = cluster.routers[0]
    backup = restored.disks[0].copy()
    assert query_stream(cluster, restored, deleted, deletes=True) == "not_found"
    for router in cluster.routers:
        router.kill()
    restored.disks[0] = backup
    restored.start()
    cluster.advance_time(5)

    assert query_stream(cluster, restored, deleted) == "not_found"
    assert query_stream(cluster, restored, kept) is None


@pytest.mark.parametrize("downtime_seconds", [0, 20])
@pytest.mark.parametrize("router_count", [3, 4])
def test_holders_that_are_cut_off_while_another_is_down_serve_no_deleted_stream(router_count, downtime_seconds):
    cluster, deleted, kept = store_two_streams(router_count)
    deleting, restarted, _ = list_holder_routers(cluster, deleted)
    restarted.kill()
    cluster.advance_time(downtime_seconds)
    isolated_routers = list_holder_routers(cluster, deleted)[2:]
    for router in cluster.routers:
        if router not in (deleting, restarted):
            cluster.isolate_router(router, [deleting, restarted])
    restarted.start()
    cluster.advance_time(5)
    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"

    for router in isolated_routers:
        assert query_stream(cluster, router, deleted) == "not_found"
        assert query_stream(cluster, router, kept) is None


@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_two_connected_holders_serve_no_stream_that_the_third_deleted_with_a_new_holder(is_ledger_available):
    cluster, deleted, kept = store_two_streams(4)
    deleting, *isolated_routers = holders = list_holder_routers(cluster, deleted)
    [non_holder] = (router for router in cluster.routers if router not in holders)
    for router in isolated_routers:
        cluster.isolate_router(router, [deleting, non_holder])
    cluster.advance_time(20)
    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"
    if not is_ledger_available:
        cluster.ledger.outage_started_at = cluster.events.now

    for router in isolated_routers:
        assert query_stream(cluster, router, deleted) == ("not_found" if is_ledger_available else "unavailable")
        assert query_stream(cluster, router, kept) == (None if is_ledger_available else "unavailable")


@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_deletion_with_a_router_that_joined_during_a_partition_is_confirmed_only_once_it_holds(is_ledger_available):
    cluster, deleted, _ = store_two_streams()
    deleting, *isolated_routers = cluster.routers
    cluster.add_router()
    for router in isolated_routers:
        cluster.isolate_router(router, [deleting, cluster.routers[-1]])
    cluster.advance_time(20)
    is_confirmed = query_stream(cluster, deleting, deleted, deletes=True) == "not_found"
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    is_served = query_stream(cluster, isolated_routers[0], deleted) is None

    assert not (is_confirmed and is_served)

    cluster.ledger.outage_started_at = None
    cluster.network.blocked_links.clear()
    cluster.advance_time(5)
    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"
    assert {query_stream(cluster, router, deleted) for router in cluster.routers} == {"not_found"}


def test_deletion_is_confirmed_after_two_first_members_were_retired():
    cluster, deleted, _ = store_two_streams(5)
    deleting, *lost_routers = list_holder_routers(cluster, deleted)
    for router in lost_routers:
        retire_router(cluster, router)

    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"


def test_deletion_is_confirmed_with_one_first_member_retired_and_one_down():
    cluster, deleted, _ = store_two_streams(5)
    deleting, retired, lost = list_holder_routers(cluster, deleted)
    retire_router(cluster, retired)
    cluster.lose_router(lost)
    cluster.advance_time(10)

    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"


def test_deletion_is_confirmed_on_new_disks_after_gossip_has_forgotten_two_first_members():
    cluster, deleted, kept = store_two_streams(5)
    deleting, *lost_routers = list_holder_routers(cluster, deleted)
    for router in lost_routers:
        retire_router(cluster, router)
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
    cluster.advance_time(5)
    for router in cluster.routers:
        router.kill()
        router.disks[0] = MemoryDisk()
        router.start()
        cluster.advance_time(15)

    assert query_stream(cluster, deleting, deleted) is None
    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found"
    verify_read_needs_only_the_ledger(cluster, [deleting], kept)


@pytest.mark.parametrize("lost_role", ["one holder", "two non-holders"])
def test_read_needs_only_the_ledger_after_a_loss_of_routers(lost_role):
    cluster, _, kept = store_two_streams(5)
    holders = list_holder_routers(cluster, kept)
    non_holders = [router for router in cluster.routers if router not in holders]
    for router in holders[2:] if lost_role == "one holder" else non_holders:
        cluster.lose_router(router)
    cluster.advance_time(20)

    verify_read_needs_only_the_ledger(cluster, holders[:1], kept)


@pytest.mark.parametrize("fault", ["restart of all", "crash of one"])
def test_read_needs_only_the_ledger_beside_a_retired_holder(fault):
    cluster, _, kept = store_two_streams(4)
    retire_router(cluster, list_holder_routers(cluster, kept)[2])
    if fault == "crash of one":
        cluster.lose_router(cluster.routers[1])
    else:
        for router in cluster.routers:
            router.kill()
        for router in cluster.routers:
            router.start()
    cluster.advance_time(5)

    verify_read_needs_only_the_ledger(cluster, cluster.routers, kept)


def test_deletion_outlives_the_retirement_of_both_holders_that_stored_it():
    cluster, deleted, _ = store_two_streams()
    absent, *retired_routers = cluster.routers
    absent.kill()
    assert query_stream(cluster, retired_routers[0], deleted, deletes=True) == "not_found"
    for router in retired_routers:
        router.kill()
    absent.start()
    for router in retired_routers:
        retire_router(cluster, router)

    assert query_stream(cluster, absent, deleted) == "not_found"


def test_holder_that_is_cut_off_from_peers_and_ledger_serves_nothing():
    cluster, _, kept = store_two_streams(4)
    retire_router(cluster, list_holder_routers(cluster, kept)[2])
    cluster.isolate_router(cluster.routers[0])
    cluster.advance_time(5)
    cluster.ledger.outage_started_at = cluster.events.now

    assert query_stream(cluster, cluster.routers[0], kept) == "unavailable"


def test_read_needs_only_the_ledger_after_a_restart_beside_a_replaced_holder():
    cluster, _, kept = store_two_streams(4)
    survivor, restarted, lost = list_holder_routers(cluster, kept)
    cluster.lose_router(lost)
    cluster.advance_time(20)
    stop_gracefully(cluster, restarted)
    cluster.advance_time(1)
    restarted.start()
    cluster.advance_time(10)

    verify_read_needs_only_the_ledger(cluster, [survivor], kept)


def restore_backup_beyond_partition(cluster, restored, backup, isolated):
    restored.kill()
    restored.disks[0] = backup
    cluster.network.blocked_links.clear()
    cluster.isolate_router(isolated)
    restored.start()
    cluster.advance_time(10)


def delete_stream_beyond_partition(cluster, client):
    """Afterwards, only the first router has the deletion, and it is isolated."""
    deleting, restored, absent = cluster.routers
    cluster.isolate_router(absent)
    cluster.advance_time(5)
    backup = restored.disks[0].copy()
    assert query_stream(cluster, deleting, client, deletes=True) == "not_found"
    restore_backup_beyond_partition(cluster, restored, backup, deleting)


def test_holders_that_missed_a_deletion_erase_their_copies_without_a_read_or_a_peer():
    cluster, deleted, kept = store_two_streams()
    cluster.advance_time(40)  # The logs leave the disks.
    delete_stream_beyond_partition(cluster, deleted)
    for router in cluster.routers:
        cluster.isolate_router(router)
    cluster.advance_time(SYNC_INTERVAL_SECONDS)

    for router in cluster.routers:
        assert not has_stored_copy(router, deleted) and has_stored_copy(router, kept)


def test_isolated_holder_erases_its_copy_of_a_deleted_stream():
    cluster, deleted, kept = store_two_streams()
    deleting, _, isolated = cluster.routers
    cluster.isolate_router(isolated)
    cluster.advance_time(40)
    assert query_stream(cluster, deleting, deleted, deletes=True) == "not_found" and has_stored_copy(isolated, deleted)

    cluster.run_until(lambda: not has_stored_copy(isolated, deleted), SYNC_INTERVAL_SECONDS + 2)
    assert has_stored_copy(isolated, kept)


def test_deletion_that_only_routers_have_stored_reaches_the_ledger_at_their_next_start():
    """As release 0.3.0 left it. The holder that missed it never meets one that has it."""
    cluster, deleted, kept = store_two_streams()
    first, second, absent = cluster.routers
    absent.kill()
    cluster.run_until(lambda: first.processes[0].core.journal.delete_archive_item(*parse_receipt(deleted.receipt)))
    first.kill()
    second.kill()
    assert not any(subject.startswith("deletion:") for subject in cluster.ledger.state.fences)
    first.start()
    cluster.advance_time(1)
    first.kill()
    absent.start()
    cluster.advance_time(1)

    assert [query_stream(cluster, absent, client) for client in (deleted, kept)] == ["not_found", None]


def test_list_of_deletions_from_before_a_partition_does_not_replace_a_lookup(monkeypatch):
    cluster, deleted, _ = store_two_streams()
    deleting, restored, absent = cluster.routers
    delayed_replies = []

    def delay_reply(link, operation, callback):
        if link._machine is absent.processes[0].machine:
            delayed_replies.append(partial(callback, cluster.ledger.apply_operation(operation)))

    monkeypatch.setattr(LedgerLink, "list_deletions", delay_reply)
    for router in cluster.routers:
        router.kill()
    absent.start()
    restored.start()
    cluster.run_until(lambda: delayed_replies)
    deleting.start()
    delete_stream_beyond_partition(cluster, deleted)
    for deliver_reply in delayed_replies:
        deliver_reply()

    assert query_stream(cluster, absent, deleted) == "not_found"


def test_deletion_is_not_confirmed_with_the_report_of_a_holder_that_has_since_lost_it():
    cluster, deleted, _ = store_two_streams()
    deleting, restored, absent = cluster.routers
    cluster.isolate_router(absent)
    cluster.advance_time(5)
    backup = restored.disks[0].copy()
    # As in a request that fails before the ledger has recorded it.
    cluster.run_until(lambda: deleting.processes[0].core.journal.delete_archive_item(*parse_receipt(deleted.receipt)))
    restore_backup_beyond_partition(cluster, restored, backup, deleting)

    is_confirmed = query_stream(cluster, deleting, deleted, deletes=True) == "not_found"
    assert not (is_confirmed and query_stream(cluster, absent, deleted) is None)


@pytest.mark.parametrize("is_ledger_available", [True, False], ids=["outage after the drains", "outage before them"])
def test_deletion_on_two_retired_holders_is_not_served_during_an_outage_of_the_ledger(is_ledger_available):
    cluster, deleted, kept = store_two_streams()
    absent, *retired_routers = cluster.routers
    absent.kill()
    assert query_stream(cluster, retired_routers[0], deleted, deletes=True) == "not_found"
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    for router in retired_routers:
        router.kill()
    absent.start()
    for router in retired_routers:
        retire_router(cluster, router)
    for _ in range(2):
        cluster.add_router()
    cluster.advance_time(15)
    cluster.ledger.outage_started_at = cluster.events.now

    for router in cluster.routers:
        assert query_stream(cluster, router, deleted) == ("not_found" if is_ledger_available else "unavailable")
        assert query_stream(cluster, router, kept) == "unavailable"


@pytest.mark.parametrize("fault", ["drains during the outage", "restart of all before it"])
def test_read_needs_only_the_ledger_beside_two_retired_holders(fault):
    cluster, _, kept = store_two_streams(5)
    if fault == "drains during the outage":
        cluster.ledger.outage_started_at = cluster.events.now
    for router in list_holder_routers(cluster, kept)[1:]:
        retire_router(cluster, router)
    if fault == "restart of all before it":
        for router in cluster.routers:
            router.kill()
        for router in cluster.routers:
            router.start()
        cluster.advance_time(5)

    verify_read_needs_only_the_ledger(cluster, cluster.routers, kept)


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


@pytest.mark.parametrize("create_partition", [partition_with_drained_holder, partition_with_outdated_retirement])
def test_holder_beyond_a_partition_serves_no_deleted_stream_although_its_peer_counts_as_retired(create_partition):
    cluster, client, _ = store_two_streams()
    deleting_router, reading_router = create_partition(cluster)

    assert query_stream(cluster, deleting_router, client, deletes=True) == "not_found"
    assert query_stream(cluster, reading_router, client) == "not_found"


def test_deletion_outlives_a_retirement_and_an_old_disk_without_the_ledger():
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

    assert query_stream(cluster, absent_router, client) == "unavailable"


def test_deletion_outlives_old_disks_on_all_holders():
    cluster, deleted, kept = store_two_streams()
    backups = [router.disks[0].copy() for router in cluster.routers]
    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "not_found"
    for router, backup in zip(cluster.routers, backups, strict=True):
        router.kill()
        router.disks[0] = backup
    for router in cluster.routers:
        router.start()

    for router in cluster.routers:
        assert [query_stream(cluster, router, client) for client in (deleted, kept)] == ["not_found", None]


@pytest.mark.parametrize("absence", ["crash", "pause"])
def test_copy_that_an_empty_disk_takes_from_a_stale_holder_serves_only_the_kept_stream(absence):
    cluster, deleted, kept = store_two_streams()
    emptied, crashed, absent = cluster.routers
    absent.kill() if absence == "crash" else absent.pause()
    cluster.isolate_router(absent)
    assert query_stream(cluster, emptied, deleted, deletes=True) == "not_found"
    crashed.kill()
    emptied.kill()
    emptied.disks[0] = MemoryDisk()
    cluster.network.blocked_links.clear()
    absent.start() if absence == "crash" else absent.resume()
    emptied.start()
    assert query_stream(cluster, absent, deleted) == "not_found"
    cluster.run_until(lambda: has_stored_copy(emptied, kept))
    absent.kill()

    assert [query_stream(cluster, emptied, client) for client in (deleted, kept)] == ["not_found", None]


@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_replacement_member_that_gets_no_erasure_report_never_serves_a_deleted_stream(is_ledger_available, monkeypatch):
    """The snapshot from which it catches up carries the deletion."""
    cluster = SimulatedCluster(router_count=4).start(worker_count=2)
    deleted, kept, running = (
        cluster.open_stream(router=cluster.routers[0], answer_length=length, max_tokens=length)
        for length in (5, 5, 3000)
    )
    cluster.run_until(lambda: deleted.is_finished and kept.is_finished and running.token_ids)
    leader, retained, lost = list_holder_routers(cluster, deleted)
    [added] = set(cluster.routers) - {leader, retained, lost}
    assert query_stream(cluster, leader, deleted, deletes=True) == "not_found"
    monkeypatch.setattr(ItemEraser, "receive_erasures", lambda *_: None)
    monkeypatch.setattr(LedgerLink, "list_deletions", lambda *_: None)
    cluster.lose_router(lost)
    cluster.run_until(lambda: get_phase(added, deleted) == "active", 60, step_seconds=0.001)
    assert added.processes[0].core.journal.get_item_state(*parse_receipt(deleted.receipt)) == "deleted"
    cluster.advance_time(1)
    for router in (leader, retained):
        router.kill()
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now

    expected_codes = ["not_found", None if is_ledger_available else "unavailable"]
    assert [query_stream(cluster, added, client) for client in (deleted, kept)] == expected_codes


def test_failed_deletion_on_two_full_disks_completes_after_the_loss_of_the_third():
    cluster, deleted, kept = store_two_streams()
    lost, *full_routers = cluster.routers
    for router in full_routers:
        router.disks[0].free_bytes = 0
    assert query_stream(cluster, lost, deleted, deletes=True) == "unavailable"
    assert not any(has_stored_copy(router, deleted) for router in full_routers)
    cluster.lose_router(lost)
    for router in full_routers:
        router.kill()
        router.disks[0].free_bytes = 1 << 40
        router.start()
    cluster.advance_time(5)

    assert query_stream(cluster, full_routers[0], deleted) == "not_found"
    assert query_stream(cluster, full_routers[0], deleted, deletes=True) == "not_found"
    assert query_stream(cluster, full_routers[0], kept) is None
