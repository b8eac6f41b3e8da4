"""A prompt that is no longer needed leaves the files that compaction cannot remove, and nothing else is lost."""

import msgspec
import pytest

from nobleflow.journal.archive.scrubber import PASS_INTERVAL_SECONDS
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.streams.segments.table import Segment
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.journal.cluster import JournalCluster
from tests.simulation.stale_members import force_close
from tests.simulation.stored_streams import query_stream
from tests.support.simulation.journal_compaction import LOG_LIFE_SECONDS, has_payload
from tests.support.simulation.journal_scenarios import PROMPT, fill_segment, has_log_payload
from tests.support.simulation.memory_storage import MemoryDisk

ERASURE_SECONDS = LOG_LIFE_SECONDS + 4


def test_deleted_prompt_leaves_a_full_disk_with_two_routers_left():
    cluster = JournalCluster()
    leader, full, lost = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT, b"<a prompt that is kept>"])
    lost.crash()
    cluster.advance_time(2)
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    assert has_log_payload(full, PROMPT)
    full.disk.free_bytes = 0

    cluster.run_until(lambda: not has_payload(full, PROMPT), ERASURE_SECONDS)
    assert has_log_payload(full, b"<a prompt that is kept>")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_prompt_whose_overwrite_a_full_disk_refuses_is_erased_once_it_has_space(is_restarted):
    cluster = JournalCluster()
    leader, full, _ = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT, b"kept"])
    free_bytes, full.disk.free_bytes, full.disk.is_copy_on_write = full.disk.free_bytes, 0, True
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    cluster.advance_time(ERASURE_SECONDS)
    assert has_log_payload(full, PROMPT) and full.read_archive(segment_id) == [None, b"kept"]

    full.disk.free_bytes = free_bytes
    if is_restarted:
        full.restart()

    cluster.run_until(lambda: not has_payload(full, PROMPT), ERASURE_SECONDS)
    cluster.assert_convergence(segment_id)
    assert full.read_archive(segment_id)[:2] == [None, b"kept"] and not full.journal.get_statistics().corruption_count


def test_observer_reports_an_overwrite_before_the_erasure_is_due(monkeypatch):
    monkeypatch.setattr("nobleflow.journal.archive.store.ArchiveStore.is_prompt_erasable", lambda *_: True)
    cluster = JournalCluster()
    fill_segment(cluster, [PROMPT])
    cluster.nodes[1].disk.free_bytes = 0

    with pytest.raises(AssertionError, match=r"overwrote .* early"):
        cluster.advance_time(ERASURE_SECONDS)


def test_entry_after_an_overwritten_prompt_survives_the_loss_of_the_other_copy():
    cluster = JournalCluster()
    leader, full, absent = cluster.nodes
    segment_id = fill_segment(cluster, [])
    absent.crash()
    for payload in (PROMPT, b"kept"):
        cluster.commit_entry(segment_id, payload)
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))
    free_bytes, full.disk.free_bytes = full.disk.free_bytes, 0
    cluster.run_until(lambda: not has_payload(full, PROMPT), ERASURE_SECONDS)

    full.crash()
    full.disk.free_bytes = free_bytes
    leader.restart(MemoryDisk())
    cluster.assert_convergence(segment_id)
    cluster.advance_time(3)
    assert [node.read_archive(segment_id)[:2] for node in cluster.nodes] == [[None, b"kept"]] * 3
    assert {node.journal.get_item_state(segment_id, 0) for node in cluster.nodes} == {"deleted"}
    assert full.journal.get_statistics().corruption_count == 0


def test_deleted_prompt_leaves_a_full_disk_although_a_member_is_lost_after_the_close():
    cluster = JournalCluster(node_count=4)
    leader, lost, full, added = cluster.nodes
    segment_id = fill_segment(cluster, [PROMPT])
    cluster.advance_time(2)
    full.disk.free_bytes = 0
    leader.journal.close_segment(segment_id)
    cluster.advance_time(3)
    lost.crash()
    leader.journal.add_holder(segment_id, added.process_id)
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 0))

    cluster.run_until(lambda: not has_payload(full, PROMPT), ERASURE_SECONDS)
    assert added.read_archive(segment_id) == [None]


def test_prompt_stays_while_no_disk_has_stored_its_deletion():
    cluster = JournalCluster()
    segment_id = fill_segment(cluster, [PROMPT])
    for node in cluster.nodes:
        node.disk.free_bytes = 0
        assert not node.journal.delete_archive_item(segment_id, 0)

    cluster.advance_time(60)
    assert all(has_log_payload(node, PROMPT) for node in cluster.nodes)


def test_deleted_prompt_leaves_the_failed_writes_that_reached_a_full_disk():
    def fail_after_writes(queue):
        for operation in full.storage.batches[queue] if queue in ("log", "archive") else ():
            if hasattr(operation, "data"):
                full.disk.run_operation(operation)
        return complete_operations(queue)

    cluster = JournalCluster()
    leader, full, _ = cluster.nodes
    segment_id = fill_segment(cluster, [b"kept"])
    free_bytes, full.disk.free_bytes = full.disk.free_bytes, 0
    complete_operations, full.storage.complete_operations = full.storage.complete_operations, fail_after_writes
    cluster.commit_entry(segment_id, PROMPT)
    cluster.advance_time(3)
    assert sum(PROMPT in data for data in full.disk.files.values()) == 2
    cluster.run_until(lambda: leader.journal.delete_archive_item(segment_id, 1))

    cluster.run_until(lambda: not has_payload(full, PROMPT), ERASURE_SECONDS)
    full.disk.free_bytes = free_bytes
    cluster.advance_time(2)
    full.restart()
    cluster.assert_convergence(segment_id)
    assert full.read_archive(segment_id)[:2] == [b"kept", None] and not full.journal.get_statistics().corruption_count


def test_log_file_of_a_deleted_item_is_removed_beside_a_segment_with_a_large_state(monkeypatch):
    """At the lowered rate, a simulated snapshot of 6 bytes counts as one of 200 MiB."""
    monkeypatch.setattr("nobleflow.journal.consensus.compaction.SNAPSHOT_BYTES_PER_SECOND", 6 / 200)
    cluster = JournalCluster()
    large_segment_id = fill_segment(cluster, [b"long prompt"])
    cluster.advance_time(PASS_INTERVAL_SECONDS + 2)  # The scrubber has just caused a snapshot.
    cluster.commit_entry(large_segment_id, b"token")
    segment_id = fill_segment(cluster, [PROMPT, b"answer"])
    cluster.run_until(lambda: cluster.nodes[0].journal.delete_archive_item(segment_id, 0))
    cluster.advance_time(LOG_LIFE_SECONDS)

    assert not any(has_log_payload(node, payload) for node in cluster.nodes for payload in (PROMPT, b"answer"))


def open_marked_stream(cluster, first_token_id, answer_length):
    token_ids = tuple(range(first_token_id, first_token_id + 20))
    return cluster.open_stream(
        router=cluster.routers[0], prompt_token_ids=token_ids, answer_length=answer_length, max_tokens=answer_length
    )


def list_prompt_suffixes(router, client):
    """Return the kinds of file that have the client's prompt."""
    prompt = msgspec.msgpack.encode(client.request.prompt_token_ids)
    return {name.rpartition(".")[2] for name, data in router.disks[0].files.items() if prompt in data}


def store_prompts(monkeypatch):
    accept_stream = Segment.accept_stream

    def accept_stored_stream(segment, opening, reservation):
        opening.request.keeps_prompt = True
        return accept_stream(segment, opening, reservation)

    monkeypatch.setattr(Segment, "accept_stream", accept_stored_stream)


def settle_stream_beside_an_open_one(file_suffix):
    """Return the cluster, both clients, and a router whose disk filled while both prompts were in such a file."""
    cluster = SimulatedCluster().start(2)
    full = cluster.routers[1]
    settled, unread = open_marked_stream(cluster, 40, 1500), open_marked_stream(cluster, 70, 1500)
    cluster.run_until(lambda: settled.token_ids and unread.token_ids)
    unread.disconnect()
    cluster.run_until(lambda: file_suffix in list_prompt_suffixes(full, settled), 25)
    assert not settled.is_finished
    full.disks[0].free_bytes = 0
    return cluster, settled, unread, full


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("file_suffix", ["log", "snapshot"])
def test_full_disk_keeps_only_the_prompts_that_are_needed(file_suffix, is_stored, monkeypatch):
    monkeypatch.setattr("nobleflow.journal.journal.Journal.list_retainable_voters", lambda *_: [])  # No removal.
    if is_stored:
        store_prompts(monkeypatch)
    cluster, settled, unread, full = settle_stream_beside_an_open_one(file_suffix)
    cluster.run_until(lambda: settled.is_finished, 120)
    if is_stored:
        cluster.advance_time(ERASURE_SECONDS)
        assert file_suffix in list_prompt_suffixes(full, settled)
        assert query_stream(cluster, cluster.routers[0], settled, deletes=True) == "not_found"

    cluster.run_until(lambda: not list_prompt_suffixes(full, settled), ERASURE_SECONDS, step_seconds=0.5)
    assert file_suffix in list_prompt_suffixes(full, unread)

    full.kill(is_power_loss=True)
    full.disks[0].free_bytes = 1 << 40
    full.start()
    cluster.advance_time(10)
    statistics = full.processes[0].core.journal.get_statistics()
    assert (statistics.corruption_count, statistics.missing_item_count) == (0, 0)
    assert query_stream(cluster, full, settled) == ("not_found" if is_stored else None)
    unread.connect(full)
    cluster.run_until(lambda: unread.is_finished, 120)
    assert len(unread.token_ids) == 1500


def test_forced_close_ends_a_stream_whose_prompt_is_overwritten(monkeypatch):
    monkeypatch.setattr("nobleflow.journal.journal.Journal.list_retainable_voters", lambda *_: [])
    cluster, settled, unread, full = settle_stream_beside_an_open_one("log")
    cluster.run_until(lambda: settled.is_finished and not list_prompt_suffixes(full, settled), 150, step_seconds=0.5)
    for router in cluster.routers:
        router.kill(is_power_loss=True)
    full.disks[0].free_bytes = 1 << 40
    full.start()
    cluster.advance_time(2)
    segment_id, core = parse_receipt(unread.receipt).segment_id, full.processes[0].core

    cluster.ledger.is_restored = True  # This copy lacks tokens that the ledger has charged.
    force_close(cluster, full, unread)
    cluster.run_until(lambda: core.journal.get_phase(segment_id) == "closed")
    assert core.journal.get_item_state(segment_id, parse_receipt(settled.receipt).stream_index) == "present"
