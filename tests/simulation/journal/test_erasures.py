"""A confirmed deletion holds on new disks and members, and erased text leaves the disks on time."""

import pytest

from nobleflow.journal.archive.anti_entropy import MARKER_INTERVAL_SECONDS
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.storage.interface import ReplaceFile, StorageCompletion
from nobleflow.router.admin.segment_copies import list_copy_states
from tests.simulation.journal.cluster import JournalCluster
from tests.support.simulation.journal_compaction import LOG_LIFE_SECONDS, has_payload
from tests.support.simulation.journal_scenarios import PROMPT, close_segment, fill_segment, has_log_payload
from tests.support.simulation.memory_storage import MemoryDisk


def is_served(node, segment_id, item_index=0):
    is_serving = node.journal.get_phase(segment_id) in ("active", "closed")
    return is_serving and node.journal.get_item_state(segment_id, item_index) == "present"


def test_replacement_member_erases_a_deleted_item():
    cluster = JournalCluster(node_count=4)
    leader, retained, lost, added = cluster.nodes
    segment_id = leader.open_segment(retained, lost)
    cluster.commit_entry(segment_id, PROMPT)
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    lost.crash()
    cluster.advance_time(1)
    leader.journal.propose_configuration(segment_id, retained.process_id, added.member)
    cluster.run_until(lambda: added.journal.get_phase(segment_id) == "active")

    cluster.run_until(lambda: added.journal.get_item_state(segment_id, 0) == "deleted", MARKER_INTERVAL_SECONDS + 0.1)


def test_holder_that_was_never_absent_supplies_an_empty_disk_alone():
    cluster = JournalCluster()
    emptied, crashed, _ = cluster.nodes
    segment_id = close_segment(cluster, fill_segment(cluster, [b"kept"]))
    cluster.advance_time(2)
    crashed.crash()
    cluster.advance_time(10)
    emptied.crash()
    cluster.advance_time(10)
    emptied.start(MemoryDisk())

    cluster.run_until(lambda: is_served(emptied, segment_id))


def fail_file_replacements(node):
    """Until its restart, `node` can write no catalog or snapshot."""
    storage = node.storage
    complete_operations = storage.complete_operations

    def fail_at_new_file(queue):
        operations = storage.batches[queue]
        index = next((index for index, item in enumerate(operations) if isinstance(item, ReplaceFile)), None)
        storage.batches[queue] = operations[:index]
        completion = complete_operations(queue)
        return completion if index is None else StorageCompletion(queue, "[Errno 28] No space left on device")

    storage.complete_operations = fail_at_new_file


def test_deleted_item_is_overwritten_on_a_disk_that_takes_no_new_file():
    cluster = JournalCluster()
    leader, _, full = cluster.nodes
    segment_id = close_segment(cluster, fill_segment(cluster, [PROMPT, b"kept"]))
    cluster.advance_time(LOG_LIFE_SECONDS)
    fail_file_replacements(full)
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    cluster.run_until(lambda: not has_payload(full, PROMPT))

    full.restart()
    cluster.advance_time(5)
    assert full.read_archive(segment_id) == [None, b"kept"] and not has_payload(full, PROMPT)
    assert full.journal.get_statistics().missing_item_count == 0


def test_removed_voter_with_little_free_space_drops_its_log():
    cluster = JournalCluster()
    leader, retained, removed = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT])
    removed.disk.free_bytes = 1 << 20
    cluster.advance_time(2)
    assert has_payload(removed, PROMPT)
    leader.journal.propose_configuration(segment_id, retained.process_id, None)

    cluster.run_until(lambda: not has_payload(removed, PROMPT), LOG_LIFE_SECONDS)


def test_restarts_neither_reset_nor_shorten_the_retention_in_an_open_segment():
    cluster = JournalCluster(config=JournalConfig(retention_seconds=30))
    segment_id = fill_segment(cluster, [PROMPT])
    for node in cluster.nodes * 3:
        cluster.advance_time(5)
        assert cluster.now >= 30 or node.journal.get_item_state(segment_id, 0) == "present"
        node.restart()

    assert {node.journal.get_item_state(segment_id, 0) for node in cluster.nodes} == {"expired"}


@pytest.mark.parametrize("is_closed", [False, True], ids=["removed", "closed"])
def test_deleted_prompt_leaves_the_log_of_a_full_disk(is_closed):
    cluster = JournalCluster()
    leader, retained, full = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT])
    cluster.advance_time(2)
    full.disk.free_bytes = 0
    cluster.commit_entry(segment_id, b"kept")
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    if is_closed:
        leader.journal.close_segment(segment_id)
    else:
        leader.journal.propose_configuration(segment_id, retained.process_id, None)

    cluster.run_until(lambda: not has_log_payload(full, PROMPT), 60)
    full.restart()
    cluster.advance_time(5)
    assert leader.read_archive(segment_id) == [None, b"kept"]


@pytest.mark.parametrize("is_other_archived", [True, False])
def test_deleted_prompt_leaves_a_log_file_that_it_shares_on_a_full_disk(is_other_archived):
    cluster = JournalCluster()
    leader, peer, full = cluster.nodes
    segment_id, other_id = fill_segment(cluster, [PROMPT]), fill_segment(cluster, [b"kept"])
    cluster.advance_time(2)
    free_bytes, full.disk.free_bytes = full.disk.free_bytes, 0
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    leader.journal.close_segment(segment_id)
    cluster.advance_time(1)
    if not is_other_archived:
        peer.stalled_queues.add("archive")
    leader.journal.close_segment(other_id)

    cluster.advance_time(50)

    assert not has_log_payload(full, PROMPT) and has_log_payload(full, b"kept") == (not is_other_archived)
    peer.stalled_queues.clear()
    full.crash()
    full.disk.free_bytes = free_bytes
    full.restart()
    leader.restart(MemoryDisk())
    cluster.advance_time(15)
    assert [node.read_archive(other_id) for node in cluster.nodes] == [[b"kept"]] * 3
    assert [node.read_archive(segment_id) for node in cluster.nodes] == [[None]] * 3


def test_two_full_members_keep_their_logs_although_an_added_holder_has_the_archive(monkeypatch):
    cluster = JournalCluster(node_count=4)
    leader, *full_nodes, added = cluster.nodes
    segment_id = fill_segment(cluster, [b"kept"])
    cluster.advance_time(2)
    with monkeypatch.context() as patch:  # The disks fill between the closing entry and the catalog.
        for node in full_nodes:
            patch.setattr(node.journal._store.writer, "start_write", lambda *_: None)
        leader.journal.close_segment(segment_id)
        cluster.advance_time(0.5)
    for node in full_nodes:
        node.disk.free_bytes = 0
    leader.journal.add_holder(segment_id, added.process_id)

    cluster.advance_time(60)

    assert added.read_archive(segment_id) == [b"kept"]
    assert all(has_log_payload(node, b"kept") for node in full_nodes)


def test_full_member_of_two_voters_keeps_its_log_although_the_third_router_has_the_archive(monkeypatch):
    cluster = JournalCluster()
    leader, full, removed = cluster.nodes
    segment_id = fill_segment(cluster, [b"kept"])
    cluster.advance_time(2)
    leader.journal.propose_configuration(segment_id, full.process_id, None)
    cluster.advance_time(2)
    with monkeypatch.context() as patch:  # The disk fills between the closing entry and the catalog.
        patch.setattr(full.journal._store.writer, "start_write", lambda *_: None)
        leader.journal.close_segment(segment_id)
        cluster.advance_time(0.5)
    full.disk.free_bytes = 0
    leader.journal.add_holder(segment_id, removed.process_id)

    cluster.advance_time(60)

    assert removed.read_archive(segment_id) == [b"kept"] and has_log_payload(full, b"kept")


def test_two_intact_holders_do_not_wait_for_a_replaced_one():
    cluster = JournalCluster(node_count=4)
    emptied, replaced, *intact_nodes = cluster.nodes
    segment_id = emptied.open_segment(replaced, intact_nodes[0])
    cluster.commit_entry(segment_id, b"kept")
    emptied.journal.close_segment(segment_id)
    cluster.advance_time(2)
    replaced.crash()
    emptied.journal.add_holder(segment_id, intact_nodes[1].process_id)
    cluster.advance_time(3)
    emptied.restart(MemoryDisk())
    for node in intact_nodes:
        node.restart()
    cluster.is_dropped = lambda packet: emptied not in (packet.sender, packet.receiver)
    cluster.advance_time(1)
    cluster.isolate()

    cluster.run_until(lambda: all(is_served(node, segment_id) for node in (emptied, *intact_nodes)))


def test_member_that_missed_a_whole_segment_is_no_lost_disk():
    cluster = JournalCluster()
    crashed, restarted, absent = cluster.nodes
    cluster.advance_time(1)
    absent.crash()
    segment_id = crashed.open_segment(restarted, absent)
    cluster.commit_entry(segment_id, b"kept")
    crashed.journal.close_segment(segment_id)
    cluster.advance_time(2)
    crashed.crash()
    restarted.restart()
    absent.start()

    cluster.run_until(lambda: is_served(restarted, segment_id) and is_served(absent, segment_id))


def test_archive_counts_as_incomplete_only_once_its_write_stalls():
    cluster = JournalCluster()
    segment_id, node = fill_segment(cluster, [b"kept"]), cluster.nodes[0]
    cluster.advance_time(2)
    node.stalled_queues.add("archive")
    node.journal.close_segment(segment_id)
    cluster.advance_time(0.1)
    assert list_copy_states(node.journal, ()) == {segment_id: "closed"}
    cluster.advance_time(1)
    assert list_copy_states(node.journal, ()) == {segment_id: "writing"}


@pytest.mark.parametrize("full_count", [2, 3])
def test_full_disks_keep_the_log_until_two_other_routers_have_stored_the_close(full_count, monkeypatch):
    cluster = JournalCluster()
    leader, full_nodes = cluster.nodes[0], cluster.nodes[-full_count:]
    segment_id = fill_segment(cluster, [PROMPT, b"kept"])
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    cluster.advance_time(3)
    with monkeypatch.context() as patch:  # The disks fill between the closing entry and the catalog.
        for node in full_nodes:
            patch.setattr(node.journal._store.writer, "start_write", lambda *_: None)
        leader.journal.close_segment(segment_id)
        cluster.advance_time(0.5)
    for node in full_nodes:
        free_bytes, node.disk.free_bytes = node.disk.free_bytes, 0
    cluster.advance_time(60)

    if leader not in full_nodes:
        leader.restart(MemoryDisk())
    for node in full_nodes:
        node.crash()
        node.disk.free_bytes = free_bytes
        node.restart()
    cluster.advance_time(15)
    assert [node.journal.get_item_state(segment_id, 1) for node in cluster.nodes] == ["present"] * 3
    assert leader.read_archive(segment_id) == [None, b"kept"]


def test_full_disk_keeps_the_log_of_a_segment_that_closed_without_the_third_member():
    cluster = JournalCluster()
    leader, full, absent = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT])
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    cluster.advance_time(3)
    absent.crash()
    fail_file_replacements(full)
    cluster.commit_entry(segment_id, b"kept")
    close_segment(cluster, segment_id)
    cluster.advance_time(60)

    leader.restart(MemoryDisk())
    full.restart()
    absent.restart()
    cluster.advance_time(15)
    assert [node.journal.get_item_state(segment_id, 1) for node in cluster.nodes] == ["present"] * 3


def test_deletion_that_no_disk_has_stored_leaves_the_item_intact():
    cluster = JournalCluster()
    leader = cluster.nodes[0]
    segment_id = close_segment(cluster, fill_segment(cluster, [PROMPT, b"kept"]))
    cluster.advance_time(LOG_LIFE_SECONDS)
    for node in cluster.nodes:
        fail_file_replacements(node)
        assert not node.journal.delete_archive_item(segment_id, 0)
    cluster.advance_time(10)

    for node in cluster.nodes:
        node.restart()
    cluster.advance_time(5)
    assert leader.read_archive(segment_id) == [PROMPT, b"kept"]
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    cluster.run_until(lambda: not any(has_payload(node, PROMPT) for node in cluster.nodes))
