"""The ledger decides a generation for one of two voters, and for a leader that exits with a resignation.

A docstring names the weakening in tests/model that a test scripts.
"""

from itertools import combinations
from math import inf

import pytest

from nobleflow.journal.messages import VoteRequest
from tests.simulation.journal.arbitration_faults import ArbitrationRun
from tests.support.simulation.arbitration_scenarios import ArbitrationCluster, seal_and_stop_all_members
from tests.support.simulation.journal_scenarios import ConfigurationCluster
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.mark.parametrize("added_index", [2, 3], ids=["former member", "other process"])
@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader", "follower"])
def test_one_of_two_voters_continues_with_any_third_process(survivor_index, added_index):
    cluster = ArbitrationCluster(2)
    survivor, lost, added = (cluster.nodes[index] for index in (survivor_index, 1 - survivor_index, added_index))
    lost.crash()
    cluster.add_member_alone(survivor, added)

    cluster.assert_progress(survivor, added)
    lost.start()
    cluster.assert_progress(survivor, added, lost)


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader", "follower"])
def test_paused_voter_counts_again_without_the_added_member(survivor_index):
    cluster = ArbitrationCluster(2)
    survivor, paused, added = cluster.nodes[survivor_index], cluster.nodes[1 - survivor_index], cluster.nodes[2]
    paused.is_paused = True
    cluster.isolate(paused)
    if survivor_index == 0:
        survivor.journal.propose_entry(cluster.segment_id, b"uncommitted")
    cluster.advance_time(2)
    cluster.add_member_alone(survivor, added)
    cluster.assert_progress(survivor, added)
    added.crash()
    cluster.advance_time(2)
    paused.is_paused = False
    cluster.isolate()
    cluster.advance_time(1)

    cluster.assert_progress(survivor, paused)


def test_concurrent_requests_of_both_voters_decide_one_generation():
    cluster = ArbitrationCluster(2)
    a, b, c, d, *_ = cluster.nodes
    cluster.partition([a, c], [b, d])
    cluster.hold_requests()
    cluster.add_member_alone(a, c)
    cluster.add_member_alone(b, d)
    cluster.release_ledger_calls()

    cluster.assert_progress(a, c)
    assert not cluster.has_leader(b, d)
    cluster.isolate()
    cluster.assert_progress(a, b, c)


@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_old_disk_does_not_continue_the_generation_that_its_member_has_left(is_ledger_available):
    """two_voters_need_no_ledger"""
    cluster = ArbitrationCluster(2)
    a, b, c, *_ = cluster.nodes
    backup = b.disk.copy()
    cluster.isolate(a)
    cluster.add_member_alone(b, c)
    cluster.assert_progress(b, c)
    cluster.partition([a, b])
    cluster.ledger.accepts_operations = is_ledger_available
    b.restart(backup)

    assert not cluster.has_leader(a, b)
    cluster.ledger.accepts_operations = True
    cluster.assert_convergence(cluster.segment_id)


def test_requester_acknowledges_nothing_until_the_ledger_answers():
    """requester_continues"""
    cluster = ArbitrationCluster(2)
    a, b, c, d, *_ = cluster.nodes
    cluster.hold_requests()
    cluster.add_member_alone(b, c)
    cluster.propose_configuration(a, b, d)
    cluster.advance_time(3)

    assert cluster.get_generation(a) == 1
    cluster.release_ledger_calls()
    cluster.assert_progress(a, b, c)


def test_late_request_of_an_earlier_boot_is_refused():
    """late_request_is_accepted"""
    cluster = ArbitrationCluster(2)
    a, b, c, *_ = cluster.nodes
    cluster.hold_requests()
    cluster.add_member_alone(b, c)
    b.restart()
    cluster.advance_time(2)
    cluster.assert_progress(a, b)
    cluster.release_ledger_calls()

    assert cluster.get_recorded_generation() == 1


def test_voter_requests_the_proposal_that_its_leader_may_have_decided():
    """request_ignores_proposal"""
    cluster = ArbitrationCluster(2)
    a, b, c, d, *_ = cluster.nodes
    term = cluster.get_replica(a).log.term
    cluster.is_dropped = lambda packet: packet.sender is a and getattr(packet.message, "term", inf) > term
    cluster.hold_ledger_calls(lambda operation: operation.generation == 2 and operation.member_index == 0)
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: cluster.get_generation(a) == 2)
    configuration = a.journal.get_configuration(cluster.segment_id)
    a.crash()
    cluster.add_member_alone(b, c)

    assert b.journal.get_configuration(cluster.segment_id) == configuration
    cluster.assert_progress(b, d)


def test_voter_stays_in_its_generation_while_the_ledger_is_unreachable():
    cluster = ArbitrationCluster(2)
    a, b, c, *_ = cluster.nodes
    cluster.isolate(a)
    cluster.ledger.accepts_operations = False
    for _ in range(10):
        cluster.advance_time(1)
        b.journal.arbitration.add_member(cluster.segment_id, c.member)
    cluster.isolate()

    cluster.assert_progress(a, b)


def test_superseded_boot_adds_no_member():
    cluster = ArbitrationCluster(2)
    a, b, c, *_ = cluster.nodes
    cluster.isolate(b)
    second_boot = cluster.start_second_boot(b, MemoryDisk())
    cluster.advance_time(2)
    cluster.assert_progress(a, second_boot)
    for _ in range(30):
        b.journal.arbitration.add_member(cluster.segment_id, c.member)
        cluster.advance_time(0.1)

    assert cluster.get_recorded_generation() == 1


@pytest.mark.parametrize("returning_indexes", list(combinations(range(3), 2)), ids=str)
@pytest.mark.parametrize("is_third_behind", [False, True])
def test_any_two_members_continue_a_sealed_segment(is_third_behind, returning_indexes):
    cluster = ArbitrationCluster(3)
    a, b, c, *_ = cluster.nodes
    if is_third_behind:
        c.crash()
        cluster.commit_entry(cluster.segment_id, b"without the third")
    cluster.seal_generation(a, b)
    for node in (a, b, c):
        node.crash()
    returning_nodes = [cluster.nodes[index] for index in returning_indexes]
    for node in returning_nodes:
        node.start()

    cluster.assert_progress(*returning_nodes)


def test_leader_seals_nothing_without_a_resignation():
    """seal_needs_no_resignation"""
    cluster = ArbitrationCluster(3)
    for _ in range(10):
        assert cluster.nodes[0].journal.arbitration.seal_generations() == [cluster.segment_id]
        cluster.advance_time(0.1)

    assert cluster.get_recorded_generation() == 0


def test_old_disk_without_the_sealed_entries_is_not_admitted():
    """admission_needs_no_log"""
    cluster = ArbitrationCluster(3)
    a, b, c, *_ = cluster.nodes
    backup = a.disk.copy()
    c.crash()
    cluster.commit_entry(cluster.segment_id, b"without the third")
    cluster.seal_generation(a, b)
    b.crash()
    a.restart(backup)
    c.start()

    assert not cluster.has_leader(a, c)
    cluster.assert_convergence(cluster.segment_id)


def test_seal_admits_only_one_boot_of_each_member():
    """every_boot_is_admitted"""
    cluster = seal_and_stop_all_members()
    a, b, c, *_ = cluster.nodes
    backup = a.disk.copy()
    a.start()
    b.start()
    cluster.assert_progress(a, b)
    b.crash()
    a.restart(backup)
    c.start()

    assert not cluster.has_leader(a, c)
    cluster.assert_convergence(cluster.segment_id)


@pytest.mark.parametrize("has_resignation", [False, True])
def test_boot_that_the_ledger_does_not_know_does_not_count_in_a_sealed_generation(has_resignation):
    """sealed_recovery_needs_no_ledger"""
    cluster = seal_and_stop_all_members()
    a, b, c, *_ = cluster.nodes
    a.start()
    b.start()
    cluster.assert_progress(a, b)
    if has_resignation:
        (b if cluster.get_leader(cluster.segment_id) is a else a).journal.resign()
        cluster.advance_time(0.2)
    cluster.ledger.accepts_operations = False
    c.start()
    cluster.advance_time(5)

    assert cluster.get_phase(c) == "recovering"
    cluster.ledger.accepts_operations = True
    cluster.run_until(lambda: cluster.get_phase(c) == "active")


def test_next_boot_of_a_sealing_leader_needs_the_ledger():
    """resigned_report_needs_no_ledger"""
    cluster = ArbitrationCluster(3)
    a, b, *_ = cluster.nodes
    cluster.hold_requests()
    cluster.seal_generation(a, b)
    cluster.hold_ledger_calls(lambda _: True)
    a.restart()
    cluster.advance_time(5)

    assert not cluster.get_replica(a).has_adopted_term()
    cluster.release_ledger_calls()
    b.restart()
    cluster.assert_convergence(cluster.segment_id)


def test_boot_with_a_lower_incarnation_than_the_ledgers_takes_a_higher_one():
    cluster = ArbitrationCluster(2)
    a, b, *_ = cluster.nodes
    cluster.isolate(b)
    incarnations = []
    for _ in range(8):
        b.restart(b.disk.copy())
        cluster.advance_time(0.2)
        incarnations.append(cluster.get_replica(b).log.incarnations[1])
    cluster.isolate()

    assert incarnations == sorted(incarnations)
    cluster.assert_progress(a, b)


def test_generation_of_cluster_version_2_is_not_arbitrated():
    cluster = ConfigurationCluster()
    a, b, *_ = cluster.nodes
    cluster.cluster_version.value = 2
    cluster.change_configuration((a, b))
    cluster.cluster_version.raise_to(3)

    assert b.journal.arbitration.find_other_voter(cluster.segment_id) is None


@pytest.mark.parametrize("first_seed", range(0, 24, 6))
def test_random_faults_with_decisions_of_the_ledger(first_seed):
    sealed_count = 0
    for seed in range(first_seed, first_seed + 6):
        (run := ArbitrationRun(seed)).run()
        sealed_count += run.count_sealed_generations()
    assert sealed_count > 5


@pytest.mark.parametrize("is_successor_reachable", [False, True])
def test_voter_with_a_new_disk_does_not_recover_from_a_superseded_boot(is_successor_reachable):
    cluster = ArbitrationCluster(2)
    a, b, *_ = cluster.nodes
    cluster.isolate(b)
    second_boot = cluster.start_second_boot(b, MemoryDisk())
    cluster.advance_time(2)
    cluster.assert_progress(a, second_boot)
    cluster.isolate(a)
    a.restart(MemoryDisk())
    if is_successor_reachable:  # It learns the incarnation, but nothing of the log.
        cluster.is_held = lambda packet: packet.sender is second_boot and not isinstance(packet.message, VoteRequest)
        cluster.partition([a, second_boot])
        cluster.advance_time(3)
    cluster.partition([a, b])
    cluster.advance_time(5)
    assert not cluster.get_replica(a).has_adopted_term()

    cluster.is_held = lambda packet: False
    second_boot.restart()
    cluster.partition([a, second_boot])
    cluster.advance_time(3)
    cluster.assert_progress(a, second_boot)


def test_voter_with_a_new_disk_does_not_recover_from_a_superseded_leader_that_holds_its_resignation():
    cluster = ArbitrationCluster(2)
    leader, follower, *_ = cluster.nodes
    assert cluster.get_replica(leader).leadership is not None
    follower.journal.resign()
    cluster.advance_time(0.2)
    assert cluster.get_replica(leader).leadership.holds_resignation()
    leader.is_paused = True
    cluster.isolate(leader)
    follower.restart()
    second_boot = cluster.start_second_boot(leader, MemoryDisk())
    cluster.advance_time(3)
    cluster.assert_progress(follower, second_boot)

    follower.restart(MemoryDisk())
    cluster.partition([leader, follower])
    leader.is_paused = False
    cluster.advance_time(5)

    assert cluster.get_replica(follower).is_recovering()
