"""Replacing a member. The tests that name a weakening script its counterexample from the model in tests/model."""

from itertools import count

import pytest

from nobleflow.journal.consensus.locator import SWEEP_BURST_SECONDS, SWEEP_QUERIES_PER_SECOND, SWEEP_STEP_COUNT
from nobleflow.journal.consensus.terms import get_first_term
from nobleflow.journal.messages import Append, SegmentQuery, TermQuery, VoteRequest
from nobleflow.protocol.identifiers import build_segment_id
from tests.simulation.journal.cluster import Packet
from tests.simulation.journal.faults import FaultRun
from tests.support.simulation.journal_scenarios import (
    PAYLOADS,
    RETENTION_SECONDS,
    ConfigurationCluster,
    has_log_payload,
)
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.fixture
def cluster() -> ConfigurationCluster:
    return ConfigurationCluster()


def test_segment_survives_a_second_loss_after_a_replacement(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_ = cluster.nodes
    c.crash()
    cluster.change_configuration((a, b), d)
    assert cluster.takeover_count == 0
    a.crash()
    cluster.assert_progress(b, d)


@pytest.mark.parametrize("lost_index", [0, 1], ids=["leader", "follower"])
def test_segment_survives_a_second_loss_before_the_added_member_has_the_log(
    cluster: ConfigurationCluster, lost_index: int
) -> None:
    a, b, c, d, *_ = cluster.nodes
    c.crash()
    cluster.is_dropped = lambda packet: packet.receiver is d and bool(getattr(packet.message, "entries", []))
    cluster.propose_configuration(a, b, d)
    cluster.advance_time(1)
    assert cluster.get_replica(d).log.last_index == 0 and cluster.get_phase(d) == "recovering"

    cluster.nodes[lost_index].crash()
    cluster.is_dropped = lambda packet: False
    cluster.assert_progress(cluster.nodes[1 - lost_index], d)
    cluster.run_until(d.journal.is_recovered)


def test_later_boot_of_an_added_member_must_catch_up_before_it_votes(cluster: ConfigurationCluster) -> None:
    """any_boot_is_named"""
    a, b, c, d, *_ = cluster.nodes
    c.crash()
    cluster.change_configuration((a, b), d)
    cluster.is_dropped = lambda packet: isinstance(packet.message, Append) and packet.receiver is b
    cluster.commit_entry(cluster.segment_id, b"unknown to b")
    d.restart(MemoryDisk())
    cluster.is_dropped = lambda packet: bool(getattr(packet.message, "entries", []))
    cluster.advance_time(0.3)
    assert cluster.get_replica(d).has_adopted_term()

    cluster.connect_only(b, d)
    cluster.advance_time(3)
    assert cluster.get_replica(b).leadership is None
    cluster.heal()
    cluster.assert_progress(a, b, d)


def test_added_member_stays_a_voter_across_restarts(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_ = cluster.nodes
    c.crash()
    cluster.change_configuration((a, b), d)
    for node in (a, b, d):
        node.restart()
    cluster.assert_progress(a, b, d)
    cluster.wait_for_leader(cluster.segment_id).journal.close_segment(cluster.segment_id)
    cluster.advance_time(2)
    cluster.isolate(d)
    d.restart()
    assert d.read_archive(cluster.segment_id) == cluster.committed[cluster.segment_id]


@pytest.mark.parametrize("restarted_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_either_of_two_members_may_restart_with_any_disk(
    cluster: ConfigurationCluster, restarted_index: int, disk: str
) -> None:
    a, b, c, *_ = cluster.nodes
    node = cluster.nodes[restarted_index]
    old_disk = node.disk.copy()
    c.crash()
    cluster.change_configuration((a, b))
    cluster.commit_entry(cluster.segment_id, b"with two members")
    node.restart({"intact": None, "old": old_disk, "empty": MemoryDisk()}[disk])
    cluster.assert_progress(a, b)


def test_removed_voter_that_returns_fetches_only_what_it_missed(cluster: ConfigurationCluster) -> None:
    a, b, c, *_ = cluster.nodes
    c.crash()
    cluster.change_configuration((a, b))
    c.start()
    cluster.advance_time(5)
    sent_payloads = []

    def record_payloads(packet: Packet) -> bool:
        sent_payloads.extend(entry.payload for entry in getattr(packet.message, "entries", []))
        return False

    cluster.is_dropped = record_payloads
    cluster.change_configuration((a, b), c)
    a.crash()
    cluster.assert_progress(b, c)
    assert not set(sent_payloads) & set(PAYLOADS)


def test_replaced_member_drops_its_log_and_can_be_added_again(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_ = cluster.nodes
    cluster.change_configuration((a, b), d)
    cluster.advance_time(5)
    assert cluster.get_phase(c) == "unknown" and not has_log_payload(c, PAYLOADS[0]) and c.journal.is_recovered()

    cluster.change_configuration((a, b), c)
    c.restart()
    cluster.assert_progress(a, b, c)


def test_member_is_not_added_again_before_its_old_log_is_released(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_ = cluster.nodes
    c.stalled_queues.add("archive")
    cluster.change_configuration((a, b), d)
    cluster.run_until(lambda: cluster.get_phase(c) == "unknown")
    cluster.propose_configuration(a, b, c)
    cluster.advance_time(2)
    c.stalled_queues.clear()
    cluster.advance_time(40)

    cluster.isolate(c)
    c.restart()
    assert c.journal.get_log_position(cluster.segment_id) == a.journal.get_log_position(cluster.segment_id)


def test_leader_that_commits_its_own_removal_hands_the_segment_on(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_ = cluster.nodes
    cluster.connect_only(a, c)
    a.journal.propose_configuration(cluster.segment_id, b.process_id, d.member)
    cluster.settle()
    a.restart()
    cluster.is_dropped = lambda packet: packet.sender is a and isinstance(packet.message, VoteRequest)
    cluster.run_until(lambda: cluster.get_phase(c) == "unknown")
    cluster.heal()
    cluster.assert_progress(a, b, d)


@pytest.mark.parametrize("lagging_index", [0, 1], ids=["leader", "follower"])
def test_voter_that_lacks_a_committed_entry_is_not_retained(cluster: ConfigurationCluster, lagging_index: int) -> None:
    """propose_with_lagging_voter"""
    a, b, *_ = cluster.nodes
    cluster.nodes[lagging_index].stalled_queues.add("log")
    cluster.commit_entry(cluster.segment_id, b"on two disks")
    assert b.process_id not in a.journal.list_retainable_voters(cluster.segment_id)
    cluster.heal()
    cluster.settle()
    assert b.process_id in a.journal.list_retainable_voters(cluster.segment_id)


def test_no_entry_commits_while_a_configuration_is_pending(cluster: ConfigurationCluster) -> None:
    """commit_while_pending, adopt_before_commit"""
    a, b, c, d, *_ = cluster.nodes
    cluster.connect_only(a, c)
    cluster.is_held = lambda packet: packet.receiver is a
    a.journal.propose_entry(cluster.segment_id, b"unknown to b")
    cluster.settle()
    a.journal.propose_configuration(cluster.segment_id, b.process_id, d.member)
    cluster.is_held = lambda packet: packet.receiver is c
    cluster.advance_time(0.3)
    assert cluster.get_generation(a) == 0 and cluster.committed[cluster.segment_id] == PAYLOADS


def test_leader_that_completes_the_change_of_another_needs_a_new_election(cluster: ConfigurationCluster) -> None:
    """any_leader_continues"""
    a, b, c, d, *_ = cluster.nodes
    cluster.is_dropped = lambda packet: packet.receiver is c or cluster.get_generation(a) == 1
    a.journal.propose_configuration(cluster.segment_id, b.process_id, d.member)
    cluster.settle()
    cluster.connect_only(b, c)
    cluster.run_until(lambda: cluster.get_generation(b) == 1)
    assert cluster.get_replica(b).leadership is None


@pytest.mark.parametrize("message_count", range(14))
@pytest.mark.parametrize("lost_index", range(4), ids=["leader", "retained", "removed", "added"])
def test_segment_advances_after_a_loss_at_any_step_of_a_change(
    cluster: ConfigurationCluster, lost_index: int, message_count: int
) -> None:
    """pending_change_needs_both_retained, added_member_needs_term_reports"""
    a, b, _, d, *_ = cluster.nodes
    message_numbers = count()
    cluster.is_dropped = lambda packet: next(message_numbers) >= message_count
    a.journal.propose_configuration(cluster.segment_id, b.process_id, d.member)
    cluster.settle()
    cluster.nodes[lost_index].crash()
    cluster.is_dropped = lambda packet: False
    cluster.advance_time(2)
    leader = cluster.get_leader(cluster.segment_id)
    member_ids = leader.journal.get_configuration(cluster.segment_id).member_ids
    cluster.assert_progress(*(node for node in cluster.nodes if node.is_up and node.process_id in member_ids))


@pytest.mark.parametrize("fault", ["hung leader", "hung follower", "lost replies"])
def test_removal_that_the_two_voters_cannot_commit_leaves_a_quorum_without_the_leader(
    cluster: ConfigurationCluster, fault: str
) -> None:
    a, b, c, *_ = cluster.nodes
    cut_off = [c, a] if fault == "lost replies" else [c]
    cluster.is_dropped = lambda packet: packet.receiver in cut_off
    if fault != "lost replies":
        (a if fault == "hung leader" else b).stalled_queues.add("log")
    cluster.propose_configuration(a, b)
    cluster.advance_time(0.3)
    a.crash()
    b.stalled_queues.clear()
    cut_off.clear()
    cluster.assert_progress(b, c)


def test_removal_is_dropped_if_the_absent_voter_commits_its_no_op(cluster: ConfigurationCluster) -> None:
    a, b, c, *_ = cluster.nodes
    b.stalled_queues.add("log")
    cluster.propose_configuration(a, b)
    cluster.assert_progress(a, c)
    assert cluster.get_generation(a) == 0


def test_one_of_two_voters_does_not_advance_with_the_removed_member(cluster: ConfigurationCluster) -> None:
    """last_voter_adds_members"""
    a, b, c, *_ = cluster.nodes
    cluster.change_configuration((a, b))
    cluster.isolate(a)
    cluster.advance_time(10)
    assert cluster.get_leader(cluster.segment_id) is None
    cluster.isolate(c)
    b.restart(MemoryDisk())
    cluster.assert_progress(a, b)


def test_removed_member_gets_no_vote_and_cannot_raise_the_term(cluster: ConfigurationCluster) -> None:
    a, b, c, *_ = cluster.nodes
    cluster.isolate(c)
    cluster.change_configuration((a, b))
    cluster.heal()
    cluster.get_replica(c).election.start_campaign()
    cluster.advance_time(3)
    assert [cluster.get_replica(node).log.term for node in (a, b)] == [get_first_term(1)] * 2
    assert not c.led_segment_ids


def test_message_that_a_member_sent_in_an_older_generation_is_refused(cluster: ConfigurationCluster) -> None:
    a, b, c, *_ = cluster.nodes
    query = TermQuery(*cluster.get_replica(b).get_envelope())
    query.term = 9
    c.crash()
    cluster.change_configuration((a, b))
    a.journal.receive_message(b.process_id, query)
    assert cluster.get_replica(a).log.term == get_first_term(1) and cluster.get_generation(a) == 1


def test_retained_voter_that_lost_its_disk_must_recover_in_the_new_generation(cluster: ConfigurationCluster) -> None:
    """any_boot_is_named"""
    a, b, _, d, *_ = cluster.nodes
    cluster.is_dropped = lambda packet: packet.receiver is d and bool(getattr(packet.message, "entries", []))
    cluster.propose_configuration(a, b, d)
    cluster.advance_time(0.3)
    b.restart(MemoryDisk())
    cluster.connect_only(b, d)
    cluster.advance_time(3)
    assert cluster.get_generation(b) == 1 and cluster.get_replica(b).is_recovering()
    assert [cluster.get_replica(node).leadership for node in (b, d)] == [None, None]
    cluster.heal()
    cluster.assert_progress(a, b, d)


@pytest.mark.parametrize("loss", ["none", "restart", "empty disk"])
def test_former_members_do_not_revive_the_first_generation(cluster: ConfigurationCluster, loss: str) -> None:
    """forget_departure, former_members_may_forget: a former member learns its departure again from the leader."""
    a, b, c, d, e, f, _ = cluster.nodes
    c.is_paused = True
    cluster.isolate(c)
    cluster.change_configuration((a, b), d)
    cluster.change_configuration((a, d), e)
    a.journal.transfer_leadership(cluster.segment_id)
    cluster.change_configuration((d, e), f)
    cluster.advance_time(3)
    for node in (a, b) if loss != "none" else ():
        node.restart(MemoryDisk() if loss == "empty disk" else None)
    cluster.advance_time(2.1 if loss == "empty disk" else 0)

    c.is_paused = False
    cluster.connect_only(a, b, c)
    cluster.advance_time(3)
    assert [cluster.get_phase(node) for node in (a, b, c)] == ["unknown"] * 3


@pytest.mark.parametrize(("elapsed_seconds", "phase"), [(None, "unknown"), (0, "closed"), (40, "deleted")])
def test_long_absent_member_finds_out_although_its_peers_are_gone(
    cluster: ConfigurationCluster, elapsed_seconds: int | None, phase: str
) -> None:
    c = cluster.nodes[2]
    cluster.replace_all_members()
    if elapsed_seconds is not None:
        cluster.wait_for_leader(cluster.segment_id).journal.close_segment(cluster.segment_id)
        cluster.advance_time(elapsed_seconds)
    c.start()
    cluster.run_until(lambda: cluster.get_phase(c) == phase and c.journal.is_recovered())


def test_any_process_finds_a_segment_whose_named_members_are_all_gone(cluster: ConfigurationCluster) -> None:
    cluster.replace_all_members()
    outsider = cluster.nodes[6]
    expected_ids = {node.process_id for node in cluster.nodes[3:6]}
    assert cluster.run_until(lambda: set(outsider.journal.find_members(cluster.segment_id)) == expected_ids) < 0.3


def test_search_for_a_segment_with_a_live_member_asks_nobody_else(cluster: ConfigurationCluster) -> None:
    a, b, c, *_, outsider = cluster.nodes
    a.crash()
    receivers = set()
    cluster.is_dropped = lambda packet: isinstance(packet.message, SegmentQuery) and receivers.add(packet.receiver)
    for _ in range(20):
        outsider.journal.find_members(cluster.segment_id)
        cluster.advance_time(0.05)
    assert receivers == {a, b, c}


def test_searches_for_invented_segments_are_rationed(cluster: ConfigurationCluster) -> None:
    a, b, c, d, *_, outsider = cluster.nodes
    member_ids = a.process_id, b.process_id, c.process_id
    segment_ids = [build_segment_id(member_ids, 0, cluster.random) for _ in range(500)]
    queries = []
    cluster.is_dropped = lambda packet: packet.receiver is d and queries.append(packet)
    for _ in range(10):
        for segment_id in segment_ids:
            outsider.journal.find_members(segment_id)
        cluster.advance_time(0.2)
    assert 0 < len(queries) <= SWEEP_QUERIES_PER_SECOND / SWEEP_STEP_COUNT * (SWEEP_BURST_SECONDS + 2)


def test_added_holders_of_a_closed_segment_outlive_its_members(cluster: ConfigurationCluster) -> None:
    segment_id = cluster.segment_id
    cluster.nodes[0].journal.close_segment(segment_id)
    cluster.advance_time(1)
    for index in range(3):
        cluster.nodes[index].crash()
        cluster.nodes[index + 1].journal.add_holder(segment_id, cluster.nodes[index + 3].process_id)
        cluster.run_until(lambda: cluster.get_phase(cluster.nodes[index + 3]) == "closed")  # noqa: B023
    cluster.advance_time(1)
    holders = cluster.nodes[3:6]
    for node, disk in zip(holders, (None, None, MemoryDisk()), strict=True):
        node.restart(disk)
    cluster.run_until(lambda: all(node.read_archive(segment_id) == PAYLOADS for node in holders))
    cluster.run_until(lambda: [cluster.get_phase(node) for node in holders] == ["deleted"] * 3, RETENTION_SECONDS + 5)


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_random_faults_with_changing_configurations(first_seed: int) -> None:
    change_count = 0
    for seed in range(first_seed, first_seed + 10):
        run = FaultRun(seed, changes_configurations=True)
        run.run()
        change_count += sum(generation > 0 for _, generation in run.configurations)
    assert change_count > 100
