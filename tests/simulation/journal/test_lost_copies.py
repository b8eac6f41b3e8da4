"""A segment that has lost two disks commits nothing and keeps its entries, until an operator closes it by force."""

from tests.support.simulation.journal_scenarios import Scenario
from tests.support.simulation.memory_storage import MemoryDisk


def assert_wait_for_forced_close(cluster, survivor, expected_entries):
    cluster.advance_time(60)
    assert not cluster.can_commit(cluster.nodes)

    survivor.journal.force_leadership(cluster.segment_id)
    cluster.wait_for_leader(cluster.segment_id).journal.close_segment(cluster.segment_id)
    cluster.run_until(lambda: survivor.journal.get_phase(cluster.segment_id) == "closed")

    assert survivor.read_archive(cluster.segment_id) == expected_entries


def test_segment_waits_for_a_forced_close_although_its_only_copy_is_complete():
    cluster = Scenario()
    cluster.commit_entry(cluster.segment_id, b"second")
    for follower in cluster.nodes[1:]:
        follower.restart(MemoryDisk())

    assert_wait_for_forced_close(cluster, cluster.nodes[0], [b"first", b"second"])


def test_segment_waits_for_a_forced_close_if_a_member_and_a_proposed_member_lose_their_disks():
    cluster = Scenario(4)
    (leader, retained, replaced, added), segment_id = cluster.nodes, cluster.segment_id
    cluster.run_until(lambda: retained.process_id in leader.journal.list_retainable_voters(segment_id))
    cluster.isolate(leader)
    leader.journal.propose_configuration(segment_id, retained.process_id, added.member)
    cluster.advance_time(0.1)

    leader.restart()
    replaced.restart()
    retained.restart(MemoryDisk())
    added.restart(MemoryDisk())
    cluster.heal()
    cluster.run_until(lambda: leader.journal.get_configuration(segment_id).generation == 1)

    assert_wait_for_forced_close(cluster, leader, [b"first"])
