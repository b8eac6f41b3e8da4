"""Open bugs of deletions. Each test asserts that deleted text leaves the disks. journal/bugs/ has the causes."""

import pytest

from nobleflow.journal.archive.scrubber import PASS_INTERVAL_SECONDS
from tests.known_issues.setup_checks import check_setup
from tests.simulation.journal.cluster import JournalCluster
from tests.support.simulation.journal_compaction import LOG_LIFE_SECONDS
from tests.support.simulation.journal_scenarios import fill_segment, has_log_payload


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="routing-9: a large segment keeps the shared log file")
def test_routing_9_deleted_prompt_leaves_the_log_beside_a_segment_with_a_large_state(monkeypatch):
    """At the lowered rate, a simulated snapshot of 6 bytes counts as one of 200 MiB."""
    monkeypatch.setattr("nobleflow.journal.consensus.compaction.SNAPSHOT_BYTES_PER_SECOND", 6 / 200)
    with check_setup():
        cluster, prompt = JournalCluster(), b"<deleted prompt>"
        large_segment_id = fill_segment(cluster, [b"long prompt"])
        cluster.advance_time(PASS_INTERVAL_SECONDS + 2)  # The scrubber has just caused a snapshot.
        cluster.commit_entry(large_segment_id, b"token")
        segment_id = fill_segment(cluster, [prompt])
        cluster.run_until(lambda: cluster.nodes[0].journal.delete_archive_item(segment_id, 0))
        cluster.advance_time(LOG_LIFE_SECONDS + 5)

    assert not any(has_log_payload(node, prompt) for node in cluster.nodes)
