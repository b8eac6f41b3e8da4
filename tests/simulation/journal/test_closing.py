"""Closing, archives, retention, tombstones and forced leadership."""

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.voter_configuration import build_first_configuration
from nobleflow.journal.messages import Append, Entry, EntryKind, SegmentClosed
from tests.simulation.journal.cluster import JournalCluster
from tests.support.simulation.journal_scenarios import (
    PAYLOADS,
    close_segment,
    fill_segment,
    get_archive_file,
    has_log_payload,
    list_phases,
)
from tests.support.simulation.memory_storage import MemoryDisk

RETENTION_SECONDS = 20


@pytest.fixture
def cluster() -> JournalCluster:
    return JournalCluster(config=JournalConfig(retention_seconds=RETENTION_SECONDS))


def test_closing_removes_the_log_and_keeps_the_archive(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    assert all(has_log_payload(node, PAYLOADS[0]) for node in cluster.nodes)
    close_segment(cluster, segment_id)
    cluster.advance_time(3)

    for node in cluster.nodes:
        assert node.released_segment_ids == [segment_id] and not node.led_segment_ids
        assert node.read_archive(segment_id) == PAYLOADS and not has_log_payload(node, PAYLOADS[0])


def test_log_file_stays_until_all_its_segments_are_closed(cluster: JournalCluster) -> None:
    open_segment_id = fill_segment(cluster, [b"open"])
    close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    for node in cluster.nodes:
        node.restart()

    cluster.assert_convergence(open_segment_id)


def test_log_stays_until_the_archive_is_durable(cluster: JournalCluster) -> None:
    for node in cluster.nodes:
        node.stalled_queues.add("archive")
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(5)
    for node in cluster.nodes:
        node.storage.batches.clear()
        node.restart()
    cluster.heal()

    cluster.run_until(lambda: list_phases(cluster, segment_id) == ["closed"] * 3)
    assert all(node.read_archive(segment_id) == PAYLOADS for node in cluster.nodes)


def test_closed_member_serves_reads_alone_after_a_restart(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    for node in cluster.nodes:
        node.crash()
    node = cluster.nodes[1]
    node.start()

    assert node.journal.get_phase(segment_id) == "closed" and node.read_archive(segment_id) == PAYLOADS


def test_member_that_missed_the_close_fetches_the_archive(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    leader, _, node = cluster.nodes
    cluster.isolate(node)
    cluster.commit_entry(segment_id, b"missed")
    leader.journal.write_archive_item(segment_id, 9, b"")
    cluster.nodes[1].journal.write_archive_item(segment_id, 9, b"")
    close_segment(cluster, segment_id)
    cluster.heal()

    cluster.run_until(lambda: node.journal.get_phase(segment_id) == "closed")
    assert node.read_archive(segment_id) == [*PAYLOADS, b"missed"]
    assert [node.read_item(segment_id, index) for index in (8, 9, 10)] == [None, b"", None]
    assert node.released_segment_ids == [segment_id]


def test_rolling_replacement_of_every_disk_keeps_closed_segments(cluster: JournalCluster) -> None:
    payloads = [bytes([index]) * 400_000 for index in range(6)]  # More than one reply can hold.
    segment_id = close_segment(cluster, fill_segment(cluster, payloads))
    for node in cluster.nodes:
        node.restart(MemoryDisk())
        cluster.run_until(lambda: list_phases(cluster, segment_id) == ["closed"] * 3)

    assert all(node.read_archive(segment_id) == payloads for node in cluster.nodes)


def test_members_with_different_corrupt_items_repair_each_other(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    first, second, third = cluster.nodes
    third.crash()
    for index, node in enumerate([first, second]):
        data = get_archive_file(node)
        data[data.index(PAYLOADS[index])] ^= 1
        assert node.read_item(segment_id, index) is None

    cluster.run_until(lambda: first.read_archive(segment_id) == second.read_archive(segment_id) == PAYLOADS)
    cluster.advance_time(0.1)
    first.restart()
    assert first.read_archive(segment_id) == PAYLOADS


@pytest.mark.parametrize("damage", ["truncated archive", "missing archive", "corrupt catalog"])
def test_damaged_files_are_fetched_again(cluster: JournalCluster, damage: str) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.advance_time(3)
    node = cluster.nodes[1]
    if damage == "truncated archive":
        del get_archive_file(node)[-1]
    elif damage == "missing archive":
        del node.disk.files[segment_id.hex() + ".archive"]
    else:
        node.disk.files["catalog"][-1] ^= 1
    node.restart()
    assert node.journal.get_phase(segment_id) != "closed"

    cluster.run_until(lambda: node.journal.get_phase(segment_id) == "closed")
    cluster.advance_time(0.1)
    node.restart()
    assert node.read_archive(segment_id) == PAYLOADS


def test_retention_is_not_shortened_by_clock_steps_or_restarts(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    cluster.nodes[0].clock.skew_seconds = 86_400
    cluster.advance_time(5)
    cluster.nodes[0].restart()
    cluster.nodes[1].restart(MemoryDisk())
    cluster.advance_time(RETENTION_SECONDS - 5.5)
    assert all(node.read_archive(segment_id) == PAYLOADS for node in cluster.nodes)

    cluster.advance_time(8)
    assert list_phases(cluster, segment_id) == ["deleted"] * 3
    assert not any(name.endswith(".archive") for node in cluster.nodes for name in node.disk.files)


def test_expired_archives_are_deleted_on_a_full_disk(cluster: JournalCluster) -> None:
    close_segment(cluster, fill_segment(cluster))
    node = cluster.nodes[1]
    node.disk.free_bytes = 0
    fill_segment(cluster, [b"unwritable"])
    cluster.advance_time(RETENTION_SECONDS + 3)

    assert not any(name.endswith(".archive") for name in node.disk.files)


@pytest.mark.parametrize("later_segment_count", [0, 4], ids=["tombstone", "range of tombstones"])
@pytest.mark.parametrize("absence", ["pause", "old disk"])
def test_absent_leader_cannot_revive_a_deleted_segment(
    cluster: JournalCluster, later_segment_count: int, absence: str
) -> None:
    segment_id = fill_segment(cluster)
    absent, first, second = cluster.nodes
    old_disk = absent.disk.copy()
    cluster.advance_time(1)
    later_ids = [fill_segment(cluster) for _ in range(later_segment_count)]
    absent.is_paused = True
    cluster.isolate(absent)
    for key in [segment_id, *later_ids]:
        cluster.wait_for_leader(key, among=[first, second]).journal.close_segment(key)
    cluster.advance_time(RETENTION_SECONDS + 3)
    first.restart()
    second.restart()
    assert first.journal.get_statistics().segment_counts["deleted"] == later_segment_count + 1
    if absence == "old disk":
        absent.restart(old_disk)
    else:
        absent.journal.propose_entry(segment_id, b"revived")
    cluster.heal()
    cluster.advance_time(5)

    assert list_phases(cluster, segment_id) == ["deleted"] * 3
    assert cluster.committed[segment_id] == PAYLOADS and not has_log_payload(absent, PAYLOADS[0])
    assert list_phases(cluster, fill_segment(cluster)) == ["active"] * 3


def test_empty_disk_learns_tombstones_from_its_peers(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster))
    fill_segment(cluster)
    cluster.advance_time(RETENTION_SECONDS + 3)
    cluster.nodes[1].restart(MemoryDisk())

    cluster.run_until(lambda: list_phases(cluster, segment_id) == ["deleted"] * 3, timeout_seconds=3)


def test_forced_leader_commits_and_closes_alone(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    first, survivor, second = cluster.nodes
    first.crash()
    second.crash()
    survivor.restart()
    cluster.advance_time(3)
    survivor.journal.force_leadership(segment_id)
    assert not survivor.led_segment_ids

    cluster.commit_entry(segment_id, b"forced")
    cluster.advance_time(3)
    close_segment(cluster, segment_id)
    assert survivor.read_archive(segment_id) == [*PAYLOADS, b"forced"]
    with pytest.raises(ValueError, match="no usable log"):
        survivor.journal.force_leadership(segment_id)


@pytest.mark.parametrize("returns_before_close", [False, True])
def test_returning_members_cannot_undo_a_forced_close(cluster: JournalCluster, returns_before_close: bool) -> None:
    segment_id = fill_segment(cluster)
    first, second, survivor = cluster.nodes
    cluster.isolate(survivor)
    for payload in (b"lost 1", b"lost 2", b"lost 3"):
        cluster.commit_entry(segment_id, payload)
    cluster.advance_time(0.2)
    assert first.journal.get_log_position(segment_id) > survivor.journal.get_log_position(segment_id)
    first.is_paused = second.is_paused = True
    cluster.checks_agreement = False
    survivor.journal.force_leadership(segment_id)
    cluster.commit_entry(segment_id, b"forced", cluster.wait_for_leader(segment_id, among=[survivor]))
    if returns_before_close:
        cluster.heal()
        cluster.advance_time(1)
        cluster.isolate(survivor)
        cluster.advance_time(3)
        assert not first.led_segment_ids and not second.led_segment_ids
        assert first.journal.get_phase(segment_id) == "recovering"
    survivor.journal.close_segment(segment_id)
    cluster.advance_time(1)
    cluster.heal()

    cluster.run_until(lambda: list_phases(cluster, segment_id) == ["closed"] * 3)
    assert all(node.read_archive(segment_id) == [*PAYLOADS, b"forced", None, None] for node in cluster.nodes)


def test_forced_leader_replicates_to_a_recovering_member(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    lost, survivor, replaced = cluster.nodes
    lost.crash()
    replaced.restart(MemoryDisk())
    cluster.advance_time(3)
    survivor.journal.force_leadership(segment_id)
    cluster.commit_entry(segment_id, b"forced")
    close_segment(cluster, segment_id)

    cluster.run_until(lambda: replaced.journal.get_phase(segment_id) == "closed")
    assert replaced.read_archive(segment_id) == [*PAYLOADS, b"forced"]


def test_log_of_an_expired_segment_is_deleted_on_a_full_disk(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster)
    node = cluster.nodes[1]
    node.restart()
    cluster.advance_time(1)
    node.disk.free_bytes = 0
    close_segment(cluster, segment_id)
    cluster.advance_time(RETENTION_SECONDS + 4)

    assert not has_log_payload(node, PAYLOADS[0])


def test_stale_leader_cannot_truncate_a_log_that_is_known_to_be_closed() -> None:
    """The closing entry of term 1 commits in term 3. The leader of term 2 lacks it."""
    cluster = JournalCluster(config=JournalConfig(journal_buffer_bytes=1))
    node, stale_leader, peer = cluster.nodes
    segment_id = node.open_segment(stale_leader, peer)
    node.journal.write_archive_item(segment_id, 1, b"keeps the archive queue congested")
    node.stalled_queues.add("archive")
    cluster.isolate(node)
    node.journal.close_segment(segment_id)
    cluster.advance_time(1.5)

    node.journal.receive_message(peer.process_id, SegmentClosed(segment_id, 1, 1, 0, 600))
    conflict = Append(
        segment_id,
        (0, 0, 0),
        build_first_configuration(segment_id),
        0,
        2,
        (0, 0, 0),
        0,
        0,
        [Entry(2, EntryKind.NO_OP)],
        0,
        None,
        0,
    )
    node.journal.receive_message(stale_leader.process_id, conflict)
    node.stalled_queues.clear()
    cluster.run_until(lambda: node.journal.get_phase(segment_id) == "closed")
