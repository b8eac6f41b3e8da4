"""Two live boots of one process, and former members with new disks. Docstrings name the model's weakenings."""

from unittest.mock import patch

import pytest

from nobleflow.journal.messages import TermReport
from tests.simulation.journal.cluster import JournalCluster
from tests.simulation.journal.identity_faults import run_new_disks, run_second_boots
from tests.support.simulation.journal_scenarios import Scenario
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.mark.parametrize("has_copied_disk", [False, True])
@pytest.mark.parametrize("member_index", [0, 2], ids=["leader", "follower"])
def test_superseded_boot_forms_no_quorum(member_index, has_copied_disk):
    """superseded_boot_counts"""
    cluster = Scenario()
    first_boot = cluster.nodes[member_index]
    a, b = (node for node in cluster.nodes if node is not first_boot)
    second_boot = cluster.recover_second_boot(first_boot, first_boot.disk.copy() if has_copied_disk else MemoryDisk())
    cluster.partition([a, second_boot], [b, first_boot])

    assert cluster.can_commit([a, second_boot])
    assert not cluster.can_commit([b, first_boot])


def test_superseded_boot_recovers_when_its_successor_has_stopped():
    cluster = Scenario()
    _, b, c = cluster.nodes
    second_boot = cluster.recover_second_boot(c, MemoryDisk())
    cluster.isolate(second_boot)
    cluster.advance_time(1)
    cluster.partition([b, c])

    assert cluster.can_commit([b, c])


def test_member_with_new_disk_does_not_recover_with_report_of_superseded_boot():
    """superseded_report_counts"""
    cluster = Scenario()
    a, b, c = cluster.nodes
    cluster.recover_second_boot(c, MemoryDisk())
    b.restart(MemoryDisk())
    for peer in (c, a):
        cluster.partition([b, peer])
        cluster.advance_time(0.5)

    assert not b.journal._replicas[cluster.segment_id].has_adopted_term()


def test_term_report_waits_until_the_incarnation_is_durable():
    """incarnations_are_volatile"""
    cluster = Scenario()
    _, b, c = cluster.nodes
    b.stalled_queues.add("log")
    cluster.is_held = lambda packet: packet.sender is b and isinstance(packet.message, TermReport)
    c.restart()
    cluster.advance_time(1)

    assert not cluster.packets
    b.stalled_queues.clear()
    cluster.settle()
    assert cluster.packets


@pytest.mark.parametrize("is_restarted", [False, True], ids=["paused leader", "restarted leader"])
def test_former_members_with_new_disks_do_not_revive_their_generation(is_restarted):
    """new_disks_recover_each_other"""
    cluster = Scenario(node_count=6)
    a, b, c, d, e, f = cluster.nodes
    cluster.isolate(a)
    a.is_paused = True
    for change in ((b, c, d), (d, c, e), (d, e, f)):
        cluster.replace_member(*change)
    cluster.commit_entry(cluster.segment_id, b"second", d)
    cluster.partition([a, b, c], [d, e, f])
    a.is_paused = False
    if is_restarted:
        a.restart()
    b.restart(MemoryDisk())
    c.restart(MemoryDisk())

    assert not cluster.can_commit([a, b, c])
    b.restart()
    c.restart()
    assert not cluster.can_commit([a, b, c])
    cluster.heal()
    cluster.run_until(lambda: not any(node.journal.list_open_segments() for node in (a, b, c)))


def test_followers_that_crashed_before_their_first_write_do_not_count_as_new_disks():
    cluster = JournalCluster()
    a, b, c = cluster.nodes
    cluster.isolate(a)
    segment_id = a.open_segment(b, c)
    cluster.advance_time(0.1)
    for node in cluster.nodes:
        node.restart()

    cluster.assert_convergence(segment_id)


def test_recovered_disk_is_not_new_after_a_crash():
    cluster = Scenario()
    a, b, c = cluster.nodes
    b.restart(MemoryDisk())
    cluster.run_until(lambda: cluster.is_active(b))
    a.restart()
    b.restart()
    c.restart(MemoryDisk())

    cluster.assert_convergence(cluster.segment_id)


def test_disk_that_recovered_during_a_change_is_not_new_in_the_next_generation():
    cluster = Scenario()
    a, b, c = cluster.nodes
    replica = a.journal._replicas[cluster.segment_id]
    with patch.object(replica.leadership, "advance_commit"):
        replica.leadership._append_configuration(b.process_id, None)
        b.restart(MemoryDisk())
        cluster.advance_time(1)
        assert not b.journal._replicas[cluster.segment_id].is_recovering()
    a.restart(MemoryDisk())
    cluster.run_until(lambda: b.journal.get_configuration(cluster.segment_id).generation)
    c.crash()

    assert cluster.can_commit([a, b])


def test_segment_without_a_commit_is_dropped_if_two_members_have_new_disks():
    cluster = JournalCluster()
    a, b, c = cluster.nodes
    cluster.isolate(a)
    segment_id = a.open_segment(b, c)
    a.journal.propose_entry(segment_id, b"uncommitted")
    cluster.advance_time(0.1)
    a.restart()
    b.restart(MemoryDisk())
    c.restart(MemoryDisk())
    cluster.heal()
    cluster.advance_time(20)

    assert [node.journal.get_phase(segment_id) for node in cluster.nodes] == ["unknown"] * 3
    assert not cluster.committed[segment_id]


@pytest.mark.parametrize("commit_count", [1, 2])
def test_only_copy_of_a_commit_waits_for_the_operator(commit_count):
    cluster = Scenario()
    a, b, c = cluster.nodes
    if commit_count == 2:
        cluster.commit_entry(cluster.segment_id, b"second")
    a.restart()
    b.restart(MemoryDisk())
    c.restart(MemoryDisk())
    cluster.advance_time(20)

    assert a.journal.get_log_position(cluster.segment_id).last_index == commit_count


def test_segment_with_two_new_disks_can_be_forced_closed():
    cluster = Scenario()
    a, b, c = cluster.nodes
    a.restart()
    b.restart(MemoryDisk())
    c.restart(MemoryDisk())
    cluster.advance_time(3)
    assert all(node.journal.is_recovered() for node in cluster.nodes), "the routers must stay ready for new streams"
    a.journal.force_leadership(cluster.segment_id)
    cluster.wait_for_leader(cluster.segment_id).journal.close_segment(cluster.segment_id)
    cluster.run_until(lambda: all(node.journal.get_phase(cluster.segment_id) == "closed" for node in cluster.nodes))

    assert b.read_archive(cluster.segment_id) == [b"first"]


def test_only_a_leader_with_a_quorum_confirms_its_leadership():
    cluster = Scenario()
    a, b, c = cluster.nodes
    confirmed_nodes = []
    a.is_paused = True
    cluster.isolate(a)
    leader = cluster.wait_for_leader(cluster.segment_id, [b, c])
    cluster.heal()
    for node in (a, leader):
        node.journal.confirm_leadership(cluster.segment_id, lambda node=node: confirmed_nodes.append(node))
    cluster.advance_time(2)

    assert confirmed_nodes == [leader]


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("run_faults", [run_second_boots, run_new_disks])
def test_random_identity_faults(run_faults, seed):
    run_faults(seed)
