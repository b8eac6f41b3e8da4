"""Members that missed the end of a segment or of a stream learn it from the ledger, and commit nothing more."""

import pytest

from nobleflow.journal.catalog import Catalog, encode_catalog
from nobleflow.journal.records import FILE_HEADER_BYTES, encode_file_header
from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time, parse_receipt
from nobleflow.protocol.ledger import ReleaseReceipt
from nobleflow.router.core_config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.test_graceful_exits import assert_resumption, stop_gracefully
from tests.simulation.test_router_loss_scenarios import assert_progress, get_generation, start_stream


def get_phase(router, client):
    return router.processes[0].core.journal.get_phase(parse_receipt(client.receipt).segment_id)


def can_end_again(cluster, client, routers):
    """Ask `routers` to cancel the stream, and return whether one of them reports that ending."""
    cluster.ledger.apply_operation = lambda operation: apply_operation(cluster.ledger.state, operation)
    outcomes = []
    for _ in range(10):
        for router in routers:
            process = router.processes[0]
            process.core.stream_service.query_stream(
                client.receipt, None, lambda outcome, _: outcomes.append(outcome), cancels=True
            )
        cluster.advance_time(1)
    assert outcomes
    return any((end := getattr(outcome, "end", None)) and end.reason == "cancelled" for outcome in outcomes)


def assert_wait_for_ledger(cluster, client, router):
    """The stream stalls for longer than the timeout of a handoff, and continues when the ledger's outage ends."""
    client.connect(router)
    cluster.advance_time(5)
    token_count = len(client.token_ids)
    cluster.advance_time(15)
    assert (len(client.token_ids), client.end) == (token_count, None)
    cluster.ledger.outage_started_at = None
    assert_progress(cluster, client)


def force_close_without_two_members(fault, survivor_index, *, is_ledger_available=True):
    """Return the cluster, the client, the survivor, which is down again, and the two others, which have returned."""
    cluster, client, absent_routers = start_stream(3)
    survivor = absent_routers.pop(survivor_index)
    client.disconnect()
    cluster.advance_time(1)
    for router in absent_routers:
        router.pause() if fault == "pause" else cluster.isolate_router(router)
    cluster.isolate_router(survivor)
    cluster.advance_time(4)
    survivor.processes[0].core.force_close_segment(parse_receipt(client.receipt).segment_id)
    cluster.run_until(lambda: get_phase(survivor, client) == "closed")
    cluster.advance_time(1)
    survivor.kill(is_power_loss=True)
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    cluster.network.blocked_links.clear()
    for router in absent_routers:
        router.resume()
    return cluster, client, survivor, absent_routers


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader survives", "follower survives"])
@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_force_closed_segment_gets_no_second_ending(fault, survivor_index):
    cluster, client, survivor, returned_routers = force_close_without_two_members(fault, survivor_index)

    assert not can_end_again(cluster, client, returned_routers)

    survivor.start()
    cluster.run_until(lambda: {get_phase(router, client) for router in cluster.routers} == {"closed"})
    assert cluster.query_stream(client.receipt).end.reason == "journal_lost"


def expire_stream_without_one_member():
    """The two other members then lose the tombstone, as 0.3.0 discarded the horizons of 0.2.0."""
    cluster = SimulatedCluster(config=CoreConfig(retention_seconds=1, segment_duration_seconds=1)).start(worker_count=1)
    *upgraded_routers, absent = cluster.routers
    client = cluster.open_stream(router=upgraded_routers[0], answer_length=100, max_tokens=100)
    cluster.run_until(lambda: len(client.token_ids) > 10)
    absent.kill()
    cluster.run_until(lambda: {get_phase(router, client) for router in upgraded_routers} == {"deleted"}, 60)
    for router in upgraded_routers:
        router.kill()
        router.disks[0].files["catalog"] = bytearray(encode_catalog(Catalog()))
    return cluster, client


@pytest.mark.parametrize("is_receipt_expired", [False, True], ids=["settled", "expired"])
def test_expired_stream_does_not_run_again_after_its_tombstones_were_lost(is_receipt_expired):
    cluster, client = expire_stream_without_one_member()
    if is_receipt_expired:
        record = cluster.ledger.state.receipts.pop(decode_receipt(client.receipt))
        cluster.ledger.state.totals.expired_before = get_segment_time(record.receipt) + 1
    for router in cluster.routers:
        router.start()

    assert not can_end_again(cluster, client, cluster.routers)
    assert cluster.is_ready()


def restore_former_members(*, is_stream_finished):
    """Replace all three members, and start their backups where they reach only each other and the ledger."""
    cluster, client, former_members = start_stream(6)
    backups = {router: router.disks[0].copy() for router in former_members}
    for router in former_members:
        cluster.lose_router(router)
        cluster.advance_time(15)
    if is_stream_finished:
        cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), 120)
    client.disconnect()
    for router, backup in backups.items():
        cluster.isolate_router(router, cluster.routers)
        router.disks[0] = backup
        router.start()
    return cluster, client, former_members


def test_restored_former_members_do_not_continue_a_settled_stream():
    assert not can_end_again(*restore_former_members(is_stream_finished=True))


@pytest.mark.parametrize("ledger_fault", ["outage", "lost receipt", "released receipt"])
def test_open_stream_continues_after_a_restart_of_all_members(ledger_fault):
    cluster, client, members = start_stream(3)
    client.disconnect()
    for router in members:
        router.kill()
    if ledger_fault == "outage":
        cluster.ledger.outage_started_at = cluster.events.now
    elif ledger_fault == "lost receipt":
        del cluster.ledger.state.receipts[decode_receipt(client.receipt)]
    else:
        cluster.ledger.apply_operation(ReleaseReceipt(client.receipt, client.request.wallet_id))
    for router in members:
        router.start()

    assert_resumption(cluster, client, members[0])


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


@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_three_members_continue_without_the_ledger_after_a_time_without_a_quorum(fault):
    cluster, client, (leader, *followers) = start_stream(3)
    cluster.add_worker(router=leader, decode_tokens_per_second=10)
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    for router in followers:
        router.pause() if fault == "pause" else router.kill()
    cluster.advance_time(10)
    for router in followers:
        router.resume() if fault == "pause" else router.start()

    assert_resumption(cluster, client, leader)


def mark_logs_as_format_2(router):
    for name, data in router.disks[0].files.items():
        if name.endswith(".log"):
            data[:FILE_HEADER_BYTES] = encode_file_header(version=2)


def restart_all_routers(cluster):
    for router in cluster.routers:
        if router.is_running:
            router.kill()
    for router in cluster.routers:
        router.start()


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


def test_live_stream_of_format_2_needs_the_ledger_only_once():
    cluster, client, members = start_stream(3)
    client.disconnect()
    for router in members:
        router.kill()
        mark_logs_as_format_2(router)
    cluster.ledger.outage_started_at = cluster.events.now
    restart_all_routers(cluster)
    assert_wait_for_ledger(cluster, client, members[0])

    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    restart_all_routers(cluster)
    assert_resumption(cluster, client, members[0])


def test_segment_of_two_members_continues_after_a_restart_of_all_routers_without_the_ledger():
    cluster, client, members = start_stream(3)
    members[2].kill()
    cluster.advance_time(35)
    assert get_generation(cluster, client) == 1
    client.disconnect()
    cluster.ledger.outage_started_at = cluster.events.now
    restart_all_routers(cluster)

    assert_resumption(cluster, client, members[0])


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


def test_members_are_replaced_without_the_ledger():
    cluster, client, members = start_stream(6)
    cluster.ledger.outage_started_at = cluster.events.now
    for router in members:
        cluster.lose_router(router)
        cluster.advance_time(15)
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
