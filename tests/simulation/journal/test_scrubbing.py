"""Damage that nobody reads is found and repaired before the other copies are lost."""

import pytest

from nobleflow.journal.archive.archive_file import MAX_RANGE_BYTES
from nobleflow.journal.archive.scrubber import BYTES_PER_SECOND, PASS_INTERVAL_SECONDS
from nobleflow.journal.consensus.compaction import SNAPSHOT_INTERVAL_SECONDS
from nobleflow.journal.messages import ItemReply
from nobleflow.journal.storage.records import RECORD_HEADER_BYTES
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster, Node
from tests.support.simulation.journal_scenarios import (
    PAYLOADS,
    close_segment,
    damage_item,
    fill_segment,
    get_archive_file,
)
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.fixture
def cluster() -> JournalCluster:
    return JournalCluster()


def find_log_file(node: Node, payload: bytes) -> bytearray:
    return next(data for name, data in node.disk.files.items() if name.endswith(".log") and payload in data)


def test_restarted_member_is_recovered_only_after_it_has_repaired_its_items(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    node, *peers = cluster.nodes
    damage_item(node, PAYLOADS[2])
    cluster.isolate(node)
    node.restart()
    assert not node.journal.is_recovered()
    cluster.advance_time(5)
    assert not node.journal.is_recovered() and node.journal.get_statistics().missing_item_count == 1

    cluster.heal()
    cluster.run_until(node.journal.is_recovered)
    for peer in peers:
        peer.crash()
    assert node.read_archive(segment_id) == PAYLOADS


@pytest.mark.parametrize("damage", ["item", "index", "catalog", "truncation"])
def test_running_member_repairs_a_closed_segment_that_nobody_reads(cluster: JournalCluster, damage: str) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    node = cluster.nodes[0]
    match damage:
        case "item":
            damage_item(node, PAYLOADS[2])
        case "index":
            get_archive_file(node)[-1] ^= 1
        case "catalog":
            node.disk.files["catalog"][-1] ^= 1
        case "truncation":
            del get_archive_file(node)[100:]
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)

    cluster.isolate(node)
    node.restart()
    assert node.journal.get_phase(segment_id) == "closed" and node.read_archive(segment_id) == PAYLOADS


@pytest.mark.parametrize("node_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize("distance_bytes", [0, 1], ids=["payload", "header"])
def test_running_member_repairs_its_log(cluster: JournalCluster, node_index: int, distance_bytes: int) -> None:
    segment_ids = [fill_segment(cluster), fill_segment(cluster, [b"after the damage"])]
    node = cluster.nodes[node_index]
    data = find_log_file(node, PAYLOADS[2])
    data[data.index(PAYLOADS[2]) - distance_bytes] ^= 1
    cluster.advance_time(SNAPSHOT_INTERVAL_SECONDS + 3)

    positions = [node.journal.get_log_position(segment_id) for segment_id in segment_ids]
    node.restart()
    assert [node.journal.get_log_position(segment_id) for segment_id in segment_ids] == positions
    for segment_id in segment_ids:
        cluster.assert_convergence(segment_id)


def test_log_repair_does_not_take_the_quorum_of_a_segment_with_a_member_down(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    _, node, absent = cluster.nodes
    absent.crash()
    data = find_log_file(node, PAYLOADS[2])
    data[data.index(PAYLOADS[2])] ^= 1
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)

    cluster.commit_entry(segment_id, b"still committing")
    position = node.journal.get_log_position(segment_id)
    node.restart()
    assert node.journal.get_log_position(segment_id) == position


def test_corrupt_record_does_not_revive_the_entry_that_it_replaced(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    node, *peers = cluster.nodes
    cluster.isolate(node)
    node.journal.propose_entry(segment_id, b"never committed")
    position = node.journal.get_log_position(segment_id)
    cluster.wait_for_leader(segment_id, among=peers)
    cluster.heal()
    cluster.run_until(lambda: node.journal.get_log_position(segment_id) > position)
    node.restart()  # The new leader's no-op ends this log file, and its successors start the next one.
    cluster.assert_convergence(segment_id)
    find_log_file(node, b"never committed")[-1] ^= 1

    node.restart()
    assert node.journal.get_log_position(segment_id) == position
    cluster.assert_convergence(segment_id)


def test_running_member_replaces_a_damaged_snapshot(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster), cluster.nodes[1]
    cluster.advance_time(SNAPSHOT_INTERVAL_SECONDS + 3)
    node.disk.files[segment_id.hex() + ".snapshot"][-1] ^= 1
    cluster.advance_time(PASS_INTERVAL_SECONDS)

    position = node.journal.get_log_position(segment_id)
    node.restart()
    assert node.journal.get_log_position(segment_id) == position


def test_item_without_an_intact_copy_is_reported_and_does_not_block_readiness(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    for node in cluster.nodes:
        damage_item(node, PAYLOADS[0])
        node.restart()
    cluster.run_until(lambda: all(node.journal.is_recovered() for node in cluster.nodes))

    assert [node.journal.get_statistics().missing_item_count for node in cluster.nodes] == [1, 1, 1]
    assert all(node.read_archive(segment_id) == [None, *PAYLOADS[1:]] for node in cluster.nodes)


def test_items_survive_read_errors_on_all_members(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    for node in cluster.nodes:
        node.disk.is_unreadable = lambda _: True
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)
    for node in cluster.nodes:
        assert node.journal.get_statistics().missing_item_count == len(PAYLOADS)
        node.disk.is_unreadable = lambda _: False
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)

    assert [node.journal.get_statistics().missing_item_count for node in cluster.nodes] == [0, 0, 0]
    assert all(node.read_archive(segment_id) == PAYLOADS for node in cluster.nodes)


def test_items_on_permanently_unreadable_sectors_are_repaired(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    node = cluster.nodes[0]
    size_bytes = len(get_archive_file(node))
    node.disk.is_unreadable = lambda read: read.offset < size_bytes
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)

    cluster.isolate(node)
    assert node.read_archive(segment_id) == PAYLOADS


def test_items_without_an_intact_copy_do_not_starve_later_ones(cluster: JournalCluster) -> None:
    payloads = [b"<%d>" % index for index in range(600)]
    segment_id = close_segment(cluster, fill_segment(cluster, payloads))
    cluster.advance_time(3)
    node, *peers = cluster.nodes
    for peer in peers:
        for payload in payloads[:-1]:
            damage_item(peer, payload)
    node.restart(MemoryDisk())

    cluster.run_until(lambda: node.read_item(segment_id, 599) == payloads[-1])


def test_background_pass_keeps_to_its_rate(cluster: JournalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    close_segment(cluster, fill_segment(cluster, [bytes([index]) * 500_000 for index in range(40)]))
    cluster.advance_time(5)
    disk, read_sizes = cluster.nodes[0].disk, []
    run_operation = disk.run_operation
    monkeypatch.setattr(
        disk, "run_operation", lambda item: (read_sizes.append(getattr(item, "size_bytes", 0)), run_operation(item))
    )
    cluster.run_until(lambda: sum(read_sizes), PASS_INTERVAL_SECONDS)
    cluster.advance_time(2)

    assert BYTES_PER_SECOND < sum(read_sizes) <= 2 * BYTES_PER_SECOND + MAX_RANGE_BYTES


def test_holders_that_are_down_do_not_block_readiness(cluster: JournalCluster) -> None:
    close_segment(cluster, fill_segment(cluster))
    node, *peers = cluster.nodes
    damage_item(node, PAYLOADS[0])
    for peer in peers:
        peer.crash()
    node.restart()

    cluster.run_until(node.journal.is_recovered)
    assert node.journal.get_statistics().missing_item_count == 1


def start_partial_repair(cluster: JournalCluster, phase: str) -> tuple[Node, SegmentId]:
    """After read errors, a member replaces all its intact items but the first, which no peer can supply."""
    segment_id = fill_segment(cluster)
    if phase == "closed":
        close_segment(cluster, segment_id)
    cluster.advance_time(SNAPSHOT_INTERVAL_SECONDS + 15)
    node, *peers = cluster.nodes
    for peer in peers:
        damage_item(peer, PAYLOADS[0])
    node.disk.is_unreadable = lambda _: True
    assert node.read_archive(segment_id) == [None] * len(PAYLOADS)
    first_offset = get_archive_file(node).index(PAYLOADS[0])
    node.disk.is_unreadable = lambda read: read.offset == first_offset
    return node, segment_id


@pytest.mark.parametrize("phase", ["active", "closed"])
@pytest.mark.parametrize("has_write_error", [False, True])
def test_power_loss_after_any_write_of_a_repair_loses_no_item(
    cluster: JournalCluster, monkeypatch: pytest.MonkeyPatch, phase: str, has_write_error: bool
) -> None:
    node, segment_id = start_partial_repair(cluster, phase)
    disk, run_operation, crashed_disks = node.disk, node.disk.run_operation, []
    monkeypatch.setattr(disk, "run_operation", lambda item: (run_operation(item), crashed_disks.append(disk.copy())))
    original_bytes = len(get_archive_file(node))
    cluster.advance_time(5)
    disk.is_failing, disk.is_unreadable = has_write_error, lambda _: False
    assert node.read_item(segment_id, 0) == PAYLOADS[0]
    cluster.advance_time(2)
    disk.is_failing = False
    cluster.advance_time(PASS_INTERVAL_SECONDS + 3)
    assert all(get_archive_file(node).index(payload) >= original_bytes for payload in PAYLOADS[1:])

    cluster.isolate(node)
    for crashed_disk in list(crashed_disks):
        node.restart(crashed_disk)
        assert node.read_archive(segment_id) == PAYLOADS


@pytest.mark.parametrize("phase", ["active", "closed"])
def test_deletion_during_a_repair_overwrites_both_copies_of_the_item(cluster: JournalCluster, phase: str) -> None:
    node, segment_id = start_partial_repair(cluster, phase)
    cluster.run_until(lambda: get_archive_file(node).count(PAYLOADS[2]) == 2)
    node.journal.delete_archive_item(segment_id, 2)
    cluster.run_until(lambda: PAYLOADS[2] not in get_archive_file(node))


def test_snapshot_that_was_taken_before_a_repair_keeps_the_old_copies(cluster: JournalCluster) -> None:
    node, segment_id = start_partial_repair(cluster, "active")
    cluster.is_held = lambda packet: isinstance(packet.message, ItemReply)
    node.stalled_queues.add("archive")
    node.journal._store.rewrite_metadata()
    cluster.advance_time(0.5)
    cluster.is_held = lambda packet: False
    cluster.run_until(lambda: node.journal.get_statistics().missing_item_count == 1)
    cluster.heal()
    cluster.advance_time(5)

    node.restart(node.disk.copy())
    assert node.read_archive(segment_id) == PAYLOADS


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_corrupt_record_header_does_not_hide_later_writes(is_zeroed):
    cluster = JournalCluster()
    a, b, c = cluster.nodes
    cluster.commit_entry(a.open_segment(b, c), b"damaged")
    segment_id = a.open_segment(b, c)
    cluster.isolate(c)
    cluster.commit_entry(segment_id, b"written later")
    a.crash()
    [data] = [data for name, data in a.disk.files.items() if name.endswith(".log")]
    end_offset = data.index(b"damaged")
    data[end_offset - RECORD_HEADER_BYTES : end_offset] = bytes([not is_zeroed]) * RECORD_HEADER_BYTES
    a.start()
    b.restart(MemoryDisk())

    cluster.assert_convergence(segment_id)
    assert a.journal.get_statistics().corruption_count == 1
