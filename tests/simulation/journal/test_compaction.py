"""Snapshots of open segments, their transfer, and the erasure of single items."""

import pytest

from benchmarks.journal_scale import record_packets
from nobleflow.journal.archive.scrubber import PASS_INTERVAL_SECONDS
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.messages import AppendAccepted, ItemReply, ItemsErased
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster
from tests.support.simulation.journal_compaction import LOG_LIFE_SECONDS, PAYLOADS, has_payload
from tests.support.simulation.journal_scenarios import (
    close_segment,
    damage_item,
    fill_segment,
    has_log_payload,
    list_phases,
)
from tests.support.simulation.memory_storage import MemoryDisk

RETENTION_SECONDS = 60


@pytest.fixture
def cluster() -> JournalCluster:
    return JournalCluster(config=JournalConfig(retention_seconds=RETENTION_SECONDS))


def keep_writing(cluster: JournalCluster, segment_id: SegmentId, duration_seconds: float) -> None:
    for _ in range(int(duration_seconds * 2)):
        cluster.commit_entry(segment_id, b"token at %.2f" % cluster.now)
        cluster.advance_time(0.5)


def test_segment_that_keeps_writing_keeps_no_old_log_file(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster, PAYLOADS)
    close_segment(cluster, fill_segment(cluster, [b"<other segment>"]))
    keep_writing(cluster, segment_id, LOG_LIFE_SECONDS)
    for node in cluster.nodes:
        assert not has_log_payload(node, PAYLOADS[-1]) and not has_log_payload(node, b"<other segment>")
        node.restart()

    cluster.assert_convergence(segment_id)
    assert all(node.read_archive(segment_id) == cluster.committed[segment_id] for node in cluster.nodes)


@pytest.mark.parametrize("restart_seconds", [3, LOG_LIFE_SECONDS])
def test_busy_process_appends_to_archives_only_for_a_snapshot_and_loses_no_item(restart_seconds: float) -> None:
    cluster = JournalCluster(config=JournalConfig(journal_buffer_bytes=64 << 10))
    leader, *followers = cluster.nodes
    payloads = {leader.open_segment(*followers): b"<item %d>" % index * 80 for index in range(8)}
    for segment_id, payload in payloads.items():
        cluster.commit_entry(segment_id, payload)
    cluster.advance_time(restart_seconds)

    for node in cluster.nodes:
        has_archive = any(name.endswith(".archive") for name in node.disk.files)
        assert has_archive == (restart_seconds == LOG_LIFE_SECONDS) != has_log_payload(node, b"<item")
        node.restart()
    for segment_id, payload in payloads.items():
        cluster.assert_convergence(segment_id)
        assert all(node.read_item(segment_id, 0) == payload for node in cluster.nodes)


def test_idle_segment_keeps_its_term_and_log_without_any_log_file(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster), cluster.nodes[0]
    node.journal.transfer_leadership(segment_id)
    cluster.advance_time(LOG_LIFE_SECONDS)
    assert max(len(data) for name, data in node.disk.files.items() if name.endswith(".log")) < 50

    log = node.journal._replicas[segment_id].log
    node.restart()
    restored = node.journal._replicas[segment_id].log
    assert (restored.term, restored.header_boot_ids) == (log.term, log.header_boot_ids) and log.term > 1
    assert restored.get_position() == log.get_position()


def test_snapshot_keeps_the_log_of_unapplied_entries(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster), cluster.nodes[0]
    cluster.isolate(node)
    node.journal.propose_entry(segment_id, b"unapplied")
    position = node.journal.get_log_position(segment_id)
    cluster.advance_time(PASS_INTERVAL_SECONDS + LOG_LIFE_SECONDS)
    assert segment_id.hex() + ".snapshot" in node.disk.files

    node.restart()
    assert node.journal.get_log_position(segment_id) == position


def test_applied_entries_are_not_acknowledged_before_they_are_written(cluster: JournalCluster) -> None:
    node, packets = cluster.nodes[1], record_packets(cluster)
    node.stalled_queues.add("log")
    segment_id = fill_segment(cluster, PAYLOADS)
    cluster.run_until(lambda: node.list_applied(segment_id) == PAYLOADS)

    replies = [packet.message for _, packet in packets if packet.sender is node]
    assert {reply.durable_index for reply in replies if isinstance(reply, AppendAccepted)} == {0}


def test_closed_segment_keeps_its_log_while_the_catalog_cannot_be_written(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster), cluster.nodes[0]
    cluster.advance_time(LOG_LIFE_SECONDS)
    node.stalled_queues.add("archive")
    node.journal.close_segment(segment_id)
    position = node.journal.get_log_position(segment_id)
    cluster.run_until(lambda: node.journal.get_phase(segment_id) == "closed")
    node.disk.free_bytes = 0
    cluster.heal()
    cluster.advance_time(5)

    node.restart(node.disk.copy())
    assert node.journal.get_log_position(segment_id) == position


def test_snapshot_whose_write_completes_in_a_later_term_is_not_installed(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster, PAYLOADS), cluster.nodes[1]
    node.restart(MemoryDisk())
    node.stalled_queues.add("archive")
    cluster.run_until(lambda: node.read_archive(segment_id) == PAYLOADS)
    cluster.nodes[0].journal.transfer_leadership(segment_id)
    cluster.wait_for_leader(segment_id, among=cluster.nodes[2:])
    cluster.isolate(node)
    node.stalled_queues.clear()
    cluster.advance_time(1)

    assert segment_id.hex() + ".snapshot" in node.disk.files
    assert node.journal.get_log_position(segment_id).last_index == 0


def test_items_of_a_segment_that_stays_open_expire_one_by_one(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster, [b"<early>"])
    cluster.advance_time(RETENTION_SECONDS - 1)
    cluster.commit_entry(segment_id, b"<late>")
    assert all(node.read_item(segment_id, 0) == b"<early>" for node in cluster.nodes)
    cluster.nodes[1].restart()
    cluster.advance_time(RETENTION_SECONDS / 10 + 2)

    for node in cluster.nodes:
        assert node.journal.get_item_state(segment_id, 0) == "expired" and not has_payload(node, b"<early>")
        assert node.read_archive(segment_id) == [None, b"<late>"]


def test_rolling_replacement_of_every_disk_keeps_a_compacted_segment(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster, PAYLOADS)
    for node in cluster.nodes:
        node.restart(MemoryDisk())
        cluster.run_until(lambda: list_phases(cluster, segment_id) == ["active"] * 3, timeout_seconds=2)
        assert not has_log_payload(node, PAYLOADS[0])
    for node in cluster.nodes:
        node.restart()

    cluster.assert_convergence(segment_id)
    assert all(node.read_archive(segment_id) == cluster.committed[segment_id] for node in cluster.nodes)


def test_follower_adopts_a_snapshot_only_with_its_items(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster, PAYLOADS), cluster.nodes[1]
    cluster.is_dropped = lambda packet: isinstance(packet.message, ItemReply)
    node.restart(MemoryDisk())
    cluster.advance_time(10)

    assert node.journal.get_phase(segment_id) == "recovering"
    assert node.journal.get_log_position(segment_id).last_index == 0
    cluster.assert_convergence(segment_id)


def test_item_without_an_intact_copy_does_not_block_a_transfer(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster, PAYLOADS)
    cluster.advance_time(2)
    *peers, node = cluster.nodes
    for peer in peers:
        damage_item(peer, PAYLOADS[0])
    node.restart(MemoryDisk())
    cluster.run_until(lambda: node.journal.get_phase(segment_id) == "active")

    node.restart()
    assert node.journal.get_statistics().missing_item_count == 1
    assert node.read_archive(segment_id) == [None, *PAYLOADS[1:]]


def test_transfer_waits_for_the_only_copy_while_its_reads_fail(cluster: JournalCluster) -> None:
    segment_id = fill_segment(cluster, PAYLOADS[:1])
    source, erased, lagging = cluster.nodes
    cluster.isolate(lagging)
    for payload in PAYLOADS[1:]:
        cluster.commit_entry(segment_id, payload)
    cluster.advance_time(LOG_LIFE_SECONDS)
    source.disk.is_unreadable = lambda _: True
    source.restart()  # Its log now starts at its snapshot, so both followers need a transfer.
    erased.restart(MemoryDisk())
    assert source.read_item(segment_id, 1) is None
    cluster.heal()
    cluster.advance_time(14)
    assert erased.journal.get_phase(segment_id) == "recovering"
    statistics = source.journal.get_statistics()
    assert statistics.storage_error_count > 0 and statistics.corruption_count == 0

    source.disk.is_unreadable = lambda _: False
    cluster.run_until(lambda: list_phases(cluster, segment_id) == ["active"] * 3)
    assert all(node.read_archive(segment_id) == PAYLOADS for node in cluster.nodes)
    assert source.journal.get_statistics().missing_item_count == 0


@pytest.mark.parametrize("restarts", [False, True])
def test_snapshots_cannot_undo_a_forced_close(restarts: bool) -> None:
    cluster = JournalCluster()
    segment_id = fill_segment(cluster, [b"kept"])
    *absent_nodes, survivor = cluster.nodes
    cluster.isolate(survivor)
    cluster.commit_entry(segment_id, b"lost")
    cluster.advance_time(LOG_LIFE_SECONDS)
    for node in absent_nodes:
        node.is_paused = True
        if restarts:
            node.crash()
    cluster.checks_agreement = False
    survivor.journal.force_leadership(segment_id)
    cluster.commit_entry(segment_id, b"forced", cluster.wait_for_leader(segment_id, among=[survivor]))
    cluster.heal()
    cluster.advance_time(LOG_LIFE_SECONDS)
    survivor.journal.close_segment(segment_id)

    cluster.run_until(lambda: list_phases(cluster, segment_id) == ["closed"] * 3)
    assert all(node.read_archive(segment_id) == [b"kept", b"forced"] for node in cluster.nodes)


@pytest.mark.parametrize("is_closed", [False, True], ids=["open", "closed"])
def test_deleted_item_leaves_every_disk_even_an_old_one(cluster: JournalCluster, is_closed: bool) -> None:
    segment_id = fill_segment(cluster, PAYLOADS[:3])
    if is_closed:
        close_segment(cluster, segment_id)
    cluster.advance_time(2)
    node, *peers = cluster.nodes
    old_disk = node.disk.copy()
    cluster.isolate(node)
    node.journal.delete_archive_item(segment_id, 1)
    cluster.advance_time(1)
    assert not node.journal.delete_archive_item(segment_id, 1)
    cluster.isolate(peers[1])
    cluster.run_until(lambda: node.journal.delete_archive_item(segment_id, 1))
    node.restart(old_disk)
    peers[0].restart()
    cluster.heal()
    cluster.advance_time(LOG_LIFE_SECONDS)

    for node in cluster.nodes:
        assert node.read_archive(segment_id) == [PAYLOADS[0], None, PAYLOADS[2]] and not has_payload(node, PAYLOADS[1])
        assert node.journal.get_statistics().corruption_count == node.journal.get_statistics().missing_item_count == 0


def test_holder_that_missed_a_deletion_and_the_expiry_drops_its_copy_when_it_returns(cluster: JournalCluster) -> None:
    segment_id = close_segment(cluster, fill_segment(cluster, PAYLOADS[:1]))
    cluster.advance_time(3)
    node, _, absent = cluster.nodes
    absent.crash()
    cluster.run_until(lambda: node.journal.delete_archive_item(segment_id, 0))
    cluster.advance_time(RETENTION_SECONDS + 3)
    absent.start()
    cluster.advance_time(0.5)

    assert absent.journal.get_phase(segment_id) == "deleted" and not has_payload(absent, PAYLOADS[0])


def test_item_whose_early_erasure_is_undone_by_a_crash_is_fetched_again(cluster: JournalCluster) -> None:
    segment_id, node = fill_segment(cluster, [b"first"]), cluster.nodes[1]
    cluster.is_dropped = lambda packet: isinstance(packet.message, ItemsErased)
    node.journal.delete_archive_item(segment_id, 1)
    cluster.commit_entry(segment_id, b"second")
    cluster.advance_time(LOG_LIFE_SECONDS)
    node.crash()
    del node.disk.files["catalog"]
    node.start()

    cluster.run_until(lambda: node.read_item(segment_id, 1) is not None)
    assert node.read_archive(segment_id) == [b"first", b"second"]
