"""A holder that may have missed a deletion asks the ledger before it serves a stream."""

from functools import partial

import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import parse_receipt
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.memory_storage import MemoryDisk
from tests.simulation.test_graceful_exits import stop_gracefully


def query_stream(cluster, router, client, *, deletes=False):
    """Return the error's code, or None if the stream is served."""
    outcomes = []
    service = router.processes[0].core.stream_service
    service.query_stream(
        client.receipt, client.request.wallet_id, lambda outcome, _: outcomes.append(outcome), deletes=deletes
    )
    cluster.run_until(lambda: outcomes)
    return outcomes[0].code if isinstance(outcomes[0], RequestError) else None


def store_two_streams(router_count=3):
    cluster = SimulatedCluster(router_count=router_count).start(worker_count=2)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=5) for _ in range(2)]
    cluster.run_until(lambda: all(client.is_finished for client in clients))
    segment_id = parse_receipt(clients[0].receipt).segment_id
    cluster.run_until(
        lambda: cluster.routers[0].processes[0].core.journal.get_phase(segment_id) == "closed", 60, step_seconds=0.5
    )
    cluster.advance_time(3)
    return cluster, *clients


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


def test_holders_that_have_all_answered_each_other_need_no_ledger():
    cluster, deleted, kept = store_two_streams()
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
        cluster.advance_time(2)
    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "not_found"
    cluster.ledger.outage_started_at = cluster.events.now

    for router in cluster.routers:
        assert query_stream(cluster, router, deleted) == "not_found"
        assert query_stream(cluster, router, kept) is None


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
    assert query_stream(cluster, deleting, deleted, deletes=True) == "unavailable"
    assert query_stream(cluster, deleting, deleted) == "not_found"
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


def test_new_disks_learn_of_retired_first_members_that_gossip_has_forgotten():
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
    cluster.ledger.outage_started_at = cluster.events.now
    assert query_stream(cluster, deleting, kept) is None


@pytest.mark.parametrize("lost_role", ["one holder", "two non-holders"])
def test_lost_routers_that_cannot_confirm_a_deletion_do_not_make_reads_depend_on_the_ledger(lost_role):
    cluster, _, kept = store_two_streams(5)
    holders = list_holder_routers(cluster, kept)
    non_holders = [router for router in cluster.routers if router not in holders]
    for router in holders[2:] if lost_role == "one holder" else non_holders:
        cluster.lose_router(router)
    cluster.advance_time(20)
    cluster.ledger.outage_started_at = cluster.events.now

    assert query_stream(cluster, holders[0], kept) is None


@pytest.mark.parametrize("fault", ["restart of all", "crash of one"])
def test_retired_holder_does_not_make_reads_depend_on_the_ledger(fault):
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
    cluster.ledger.outage_started_at = cluster.events.now

    for router in cluster.routers:
        assert query_stream(cluster, router, kept) is None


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


def test_reads_need_no_ledger_after_a_restart_beside_a_replaced_holder():
    cluster, _, kept = store_two_streams(4)
    survivor, restarted, lost = list_holder_routers(cluster, kept)
    cluster.lose_router(lost)
    cluster.advance_time(20)
    stop_gracefully(cluster, restarted)
    cluster.advance_time(1)
    restarted.start()
    cluster.advance_time(10)
    cluster.ledger.outage_started_at = cluster.events.now

    assert query_stream(cluster, survivor, kept) is None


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


def test_holders_that_missed_a_deletion_fetch_it_before_an_outage_of_the_ledger():
    cluster, deleted, kept = store_two_streams()
    delete_stream_beyond_partition(cluster, deleted)
    cluster.ledger.outage_started_at = cluster.events.now

    for router in cluster.routers[1:]:
        assert query_stream(cluster, router, deleted) == "not_found"
        assert query_stream(cluster, router, kept) is None


def test_list_of_deletions_from_before_a_partition_does_not_end_the_staleness(monkeypatch):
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


def test_one_silent_holder_does_not_make_reads_ask_the_ledger(monkeypatch):
    cluster, _, kept = store_two_streams()
    cluster.lose_router(cluster.routers[2])
    cluster.advance_time(10)
    lookups = []
    monkeypatch.setattr(LedgerLink, "submit_deletion", lambda link, operation, callback: lookups.append(operation))

    reader = Client(cluster, kept.request, kept.receipt)
    reader.connect(cluster.routers[0])
    assert query_stream(cluster, cluster.routers[0], kept) is None
    cluster.run_until(lambda: reader.is_finished, 0.7)
    assert reader.token_ids == kept.token_ids and lookups == []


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
        assert query_stream(cluster, router, kept) == (None if is_ledger_available else "unavailable")


@pytest.mark.parametrize("fault", ["drains during the outage", "restart of all before it"])
def test_two_retired_holders_do_not_make_reads_depend_on_the_ledger(fault):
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
        cluster.ledger.outage_started_at = cluster.events.now

    for router in cluster.routers:
        assert query_stream(cluster, router, kept) is None
