"""Open bugs of deletions. Each test asserts that deleted text leaves the disks. journal/bugs/ has the causes."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.journal.cluster import JournalCluster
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
