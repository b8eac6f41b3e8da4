"""Members that missed the end of a segment or of a stream learn it from the ledger, and commit nothing more."""

import pytest

from nobleflow.journal.storage.records import FILE_HEADER_BYTES, encode_file_header
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time, parse_receipt
from nobleflow.protocol.ledger import ReleaseReceipt
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.stale_members import (
    assert_wait_for_ledger,
    can_end_again,
    expire_stream_without_one_member,
    force_close,
    force_close_without_two_members,
    get_phase,
    restart_all_routers,
    restore_former_members,
)
from tests.support.simulation.memory_storage import MemoryDisk
from tests.support.simulation.router_scenarios import (
    assert_progress,
    assert_resumption,
    get_generation,
    start_stream,
    stop_concurrently,
    stop_gracefully,
)


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader survives", "follower survives"])
@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_force_closed_segment_gets_no_second_ending(fault, survivor_index):
    cluster, client, survivor, returned_routers = force_close_without_two_members(fault, survivor_index)

    assert not can_end_again(cluster, client, returned_routers)

    survivor.start()
    cluster.run_until(lambda: {get_phase(router, client) for router in cluster.routers} == {"closed"})
    assert cluster.query_stream(client.receipt).end.reason == "journal_lost"


@pytest.mark.parametrize("is_ledger_available", [True, False])
@pytest.mark.parametrize("survivor_disk", ["absent", "empty", "backup"])
@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader survives", "follower survives"])
def test_members_that_were_powered_off_give_a_force_closed_segment_no_second_ending(
    survivor_index, survivor_disk, is_ledger_available, monkeypatch
):
    """No process learns of the revocation by itself, and no disk keeps the forced ending."""
    monkeypatch.setattr("tests.simulation.cluster.routers.poll_fences", lambda *_: None)
    cluster, client, missing_routers = start_stream(3)
    survivor = missing_routers.pop(survivor_index)
    client.disconnect()
    backup = survivor.disks[0].copy()
    for router in missing_routers:
        router.kill(is_power_loss=True)
    cluster.advance_time(4)
    cluster.ledger.outage_started_at = cluster.events.now  # It gets the revocation, but not the settlement.
    force_close(cluster, survivor, client)
    cluster.advance_time(2)
    assert cluster.query_stream(client.receipt).end.reason == "journal_lost"
    survivor.kill(is_power_loss=True)
    cluster.advance_time(1)
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    if survivor_disk != "absent":
        survivor.disks[0] = MemoryDisk() if survivor_disk == "empty" else backup
        survivor.start()
    for router in missing_routers:
        router.start()

    assert not can_end_again(cluster, client, missing_routers)
    cluster.ledger.outage_started_at = None
    assert not can_end_again(cluster, client, missing_routers)


def expire_receipts(cluster, client):
    cluster.ledger.state.totals.expired_before = get_segment_time(decode_receipt(client.receipt)) + 1


@pytest.mark.parametrize("is_ledger_available", [True, False])
@pytest.mark.parametrize("is_receipt_expired", [False, True], ids=["settled", "expired"])
def test_expired_stream_does_not_run_again_after_its_tombstones_were_lost(is_receipt_expired, is_ledger_available):
    cluster, client = expire_stream_without_one_member(retention_seconds=30)
    if is_receipt_expired:
        del cluster.ledger.state.receipts[decode_receipt(client.receipt)]
        expire_receipts(cluster, client)
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    restart_all_routers(cluster)

    assert not can_end_again(cluster, client, cluster.routers)
    cluster.ledger.outage_started_at = None
    assert not can_end_again(cluster, client, cluster.routers)
    cluster.advance_time(1)
    assert cluster.is_ready()
    assert get_phase(cluster.routers[-1], client) != "deleted"

    cluster.run_until(lambda: {get_phase(router, client) for router in cluster.routers} == {"deleted"}, 30)


def test_expired_stream_does_not_run_again_if_the_ledger_fails_after_the_confirmation(monkeypatch):
    monkeypatch.setattr(LedgerLink, "find_finished_receipts", lambda *_: None)
    cluster, client = expire_stream_without_one_member()
    for _ in range(2):
        restart_all_routers(cluster)
        assert not can_end_again(cluster, client, cluster.routers)
        assert {get_phase(router, client) for router in cluster.routers} == {"active"}
        for router in cluster.routers:  # Each later leader must ask too.
            router.kill()
            router.start()
            assert not can_end_again(cluster, client, cluster.routers)


def test_obsolete_copies_stay_until_the_last_reservation_of_their_segment_is_closed():
    cluster = SimulatedCluster(config=CoreConfig(retention_seconds=5)).start(worker_count=2)
    settled, unsettled = (
        cluster.open_stream(router=cluster.routers[0], answer_length=n, max_tokens=n) for n in (99, 900)
    )
    cluster.run_until(lambda: settled.token_ids and unsettled.token_ids)
    assert parse_receipt(settled.receipt).segment_id == parse_receipt(unsettled.receipt).segment_id
    unsettled.disconnect()
    backups = {router: router.disks[0].copy() for router in cluster.routers}
    cluster.run_until(lambda: cluster.ledger.count_open_reservations() == 1)
    for router, backup in backups.items():
        router.kill()
        router.disks[0] = backup
    restart_all_routers(cluster)
    cluster.advance_time(60)
    assert "deleted" not in {get_phase(router, settled) for router in cluster.routers}

    cluster.ledger.apply_operation(ReleaseReceipt(unsettled.receipt, unsettled.request.wallet_id))
    cluster.advance_time(4.9)

    assert "deleted" not in {get_phase(router, settled) for router in cluster.routers}
    cluster.run_until(lambda: {get_phase(router, settled) for router in cluster.routers} == {"deleted"})


def test_restored_former_members_do_not_continue_a_settled_stream():
    assert not can_end_again(*restore_former_members(is_stream_finished=True))


@pytest.mark.parametrize("ledger_fault", ["outage", "lost receipt", "released receipt", "expired"])
def test_open_stream_continues_after_a_restart_of_all_members(ledger_fault):
    cluster, client, members = start_stream(3)
    client.disconnect()
    for router in members:
        router.kill()
    if ledger_fault == "outage":
        cluster.ledger.outage_started_at = cluster.events.now
    elif ledger_fault == "lost receipt":
        del cluster.ledger.state.receipts[decode_receipt(client.receipt)]
    elif ledger_fault == "expired":
        expire_receipts(cluster, client)
    else:
        cluster.ledger.apply_operation(ReleaseReceipt(client.receipt, client.request.wallet_id))
    for router in members:
        router.start()

    (assert_wait_for_ledger if ledger_fault == "outage" else assert_resumption)(cluster, client, members[0])


@pytest.mark.parametrize("lost_index", [0, 1], ids=["leader lost", "follower lost"])
def test_two_paused_members_continue_without_the_ledger_and_the_third(lost_index):
    cluster, client, members = start_stream(3)
    client.disconnect()
    cluster.lose_router(members.pop(lost_index))
    cluster.ledger.outage_started_at = cluster.events.now
    for router in members:
        router.pause()
    cluster.advance_time(10)
    for router in members:
        router.resume()

    assert_resumption(cluster, client, members[0])


@pytest.mark.parametrize("fault", ["pause", "pause and crash", "crash"])
def test_three_members_need_the_ledger_after_a_time_without_a_quorum_only_if_two_have_restarted(fault):
    cluster, client, (leader, *followers) = start_stream(3)
    cluster.add_worker(router=leader, decode_tokens_per_second=10)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    crashed_routers = followers[: {"pause": 0, "pause and crash": 1, "crash": 2}[fault]]
    for router in followers:
        router.kill() if router in crashed_routers else router.pause()
    cluster.advance_time(10)
    for router in followers:
        router.start() if router in crashed_routers else router.resume()

    (assert_wait_for_ledger if fault == "crash" else assert_resumption)(cluster, client, leader)


def mark_logs_as_format_2(router):
    for name, data in router.disks[0].files.items():
        if name.endswith(".log"):
            data[:FILE_HEADER_BYTES] = encode_file_header(version=2)


def test_expired_stream_of_format_2_does_not_run_again_without_the_ledger():
    cluster, client = expire_stream_without_one_member()
    mark_logs_as_format_2(cluster.routers[-1])
    cluster.ledger.outage_started_at = cluster.events.now
    for _ in range(2):
        restart_all_routers(cluster)
        assert not can_end_again(cluster, client, cluster.routers)
        cluster.advance_time(40)  # Snapshots of the present format replace the logs.

    cluster.ledger.outage_started_at = None
    assert not can_end_again(cluster, client, cluster.routers)


def test_live_stream_of_format_2_needs_the_ledger_only_after_a_restart_of_all_routers():
    cluster, client, members = start_stream(3)
    client.disconnect()
    for router in members:
        router.kill()
        mark_logs_as_format_2(router)
    restart_all_routers(cluster)
    assert_resumption(cluster, client, members[0])

    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    for router in members:
        router.kill()
        router.start()
        cluster.advance_time(4)
        assert_resumption(cluster, client, router)
        client.disconnect()
    restart_all_routers(cluster)
    assert_wait_for_ledger(cluster, client, members[0])


def test_segment_of_two_members_waits_for_the_ledger_after_a_restart_of_all_routers():
    cluster, client, members = start_stream(3)
    members[2].kill()
    cluster.advance_time(35)
    assert get_generation(cluster, client) == 1
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    restart_all_routers(cluster)

    assert_wait_for_ledger(cluster, client, members[0])


def restart_member_without_ledger(member_count, restarted_index, has_empty_disk, cluster_version, *, is_graceful=False):
    cluster, client, members = start_stream(3)
    cluster.cluster_version.value = cluster_version
    for router in members[member_count:]:
        cluster.lose_router(router)
        cluster.advance_time(35)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    restarted = members[restarted_index]
    stop_gracefully(cluster, restarted) if is_graceful else restarted.kill(is_power_loss=True)
    if has_empty_disk:
        restarted.disks[0] = MemoryDisk()
    restarted.start()
    return cluster, client, restarted


@pytest.mark.parametrize("restarted_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize(
    ("member_count", "cluster_version", "is_graceful", "has_empty_disk"),
    [(2, 2, False, False), (2, 2, False, True), (2, 3, True, False), (3, 3, False, False), (3, 3, False, True)],
)
def test_restart_of_one_member_needs_no_ledger(
    member_count, cluster_version, is_graceful, restarted_index, has_empty_disk
):
    cluster, client, restarted = restart_member_without_ledger(
        member_count, restarted_index, has_empty_disk, cluster_version, is_graceful=is_graceful
    )

    cluster.run_until(lambda: get_phase(restarted, client) == "active")
    assert_resumption(cluster, client, restarted)


@pytest.mark.parametrize(("has_empty_disk", "is_graceful"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("restarted_index", [0, 1], ids=["leader", "follower"])
def test_crash_of_one_of_two_voters_waits_for_the_ledger(restarted_index, has_empty_disk, is_graceful):
    cluster, client, restarted = restart_member_without_ledger(
        2, restarted_index, has_empty_disk, cluster_version=3, is_graceful=is_graceful
    )

    assert_wait_for_ledger(cluster, client, restarted)


def test_routers_that_wait_for_the_ledger_exit_gracefully_and_lose_nothing():
    cluster, client, members = start_stream(3)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    restart_all_routers(cluster)
    cluster.advance_time(5)

    stop_concurrently(cluster, members)

    restart_all_routers(cluster)
    assert_wait_for_ledger(cluster, client, members[0])


@pytest.mark.parametrize("failed_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize("fault", ["crash", "partition"])
def test_stream_continues_without_one_member_and_the_ledger(fault, failed_index):
    cluster, client, members = start_stream(3)
    failed = members.pop(failed_index)
    cluster.add_worker(router=members[0], decode_tokens_per_second=10)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(5)
    cluster.lose_router(failed, is_power_loss=True) if fault == "crash" else cluster.isolate_router(failed)

    assert_resumption(cluster, client, members[0])
    cluster.advance_time(35)
    assert_progress(cluster, client)


@pytest.mark.parametrize("is_graceful", [False, True], ids=["crash", "drain"])
def test_stream_continues_through_a_rolling_restart_without_the_ledger(is_graceful):
    cluster, client, members = start_stream(3)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    for router in members * 2:
        stop_gracefully(cluster, router) if is_graceful else router.kill()
        router.start()
        cluster.advance_time(4)
    cluster.lose_router(members[0])

    assert_resumption(cluster, client, members[1])


def test_only_one_member_is_replaced_until_the_ledger_has_recorded_that():
    cluster, client, members = start_stream(6)
    cluster.ledger.outage_started_at = cluster.events.now
    for router in members[:2]:
        cluster.lose_router(router)
        cluster.advance_time(15)
        assert_progress(cluster, client)
        assert get_generation(cluster, client) == 1

    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: get_generation(cluster, client) == 2, timeout_seconds=2)
    cluster.advance_time(2)
    cluster.lose_router(members[2])
    assert_progress(cluster, client)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_copy_of_a_force_closed_segment_does_not_delay_a_drain(is_restarted):
    cluster, _, _, routers = force_close_without_two_members("pause", 0)
    if is_restarted:
        routers[0].kill()
        routers[0].start()
    cluster.advance_time(3)
    start_time = cluster.events.now

    for router in routers:
        stop_gracefully(cluster, router)

    assert cluster.events.now - start_time < 8


def test_obsolete_copy_does_not_fence_members_with_later_logs():
    cluster, client, (*current_members, obsolete_member) = start_stream(3)
    cluster.isolate_router(obsolete_member)
    cluster.advance_time(3)
    obsolete_member.processes[0].core.journal.mark_obsolete(parse_receipt(client.receipt).segment_id)
    client.disconnect()
    cluster.isolate_router(current_members[0])
    cluster.advance_time(4)
    cluster.network.blocked_links.clear()  # The candidates now get vote replies from `obsolete_member`.
    cluster.advance_time(5)

    assert_resumption(cluster, client, current_members[0])


@pytest.mark.parametrize("router_index", range(3))
def test_obsolete_segment_does_not_prevent_a_graceful_exit(router_index):
    cluster, _ = expire_stream_without_one_member(retention_seconds=60)
    for router in cluster.routers:
        router.start()
    cluster.advance_time(10)

    stop_gracefully(cluster, cluster.routers[router_index])
