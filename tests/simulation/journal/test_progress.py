"""Disks that cannot write, and graceful stops. A docstring names the weakening in tests/model that a test scripts."""

import pytest
from msgspec.structs import replace

from nobleflow.journal.consensus.health import HUNG_WRITE_SECONDS
from nobleflow.journal.consensus.leadership import COMMIT_TIMEOUT_SECONDS
from nobleflow.journal.messages import Append, AppendAccepted, EntryKind, VoteReply
from tests.simulation.journal.cluster import Node, Packet
from tests.support.simulation.journal_scenarios import ConfigurationCluster
from tests.support.simulation.memory_storage import MemoryDisk

for_each_disk_fault = pytest.mark.parametrize("fault", ["failing", "hung"])


@pytest.fixture
def cluster() -> ConfigurationCluster:
    return ConfigurationCluster()


def break_disk(node: Node, fault: str = "failing") -> None:
    node.disk.is_failing = fault == "failing"
    node.stalled_queues |= {"log", "archive"} if fault == "hung" else set()


def stop_gracefully(cluster: ConfigurationCluster, node: Node) -> None:
    node.journal.resign()
    cluster.settle()
    node.crash()


@for_each_disk_fault
@pytest.mark.parametrize(("broken_index", "lost_index"), [(0, 1), (1, 2), (1, 0)])
def test_nobody_leads_without_two_members_that_write(
    cluster: ConfigurationCluster, fault: str, broken_index: int, lost_index: int
) -> None:
    broken, lost = cluster.nodes[broken_index], cluster.nodes[lost_index]
    cluster.nodes[0].journal.propose_entry(cluster.segment_id, b"waits")
    break_disk(broken, fault)
    lost.crash()
    cluster.advance_time(COMMIT_TIMEOUT_SECONDS + 0.2)
    for _ in range(50):
        assert cluster.get_leader(cluster.segment_id) is None
        assert not any(node.journal.can_commit(cluster.segment_id) for node in cluster.nodes if node.is_up)
        cluster.advance_time(0.1)

    broken.disk.is_failing = False
    broken.stalled_queues.clear()
    cluster.assert_progress(*(node for node in cluster.nodes[:3] if node is not lost))


@for_each_disk_fault
def test_leader_that_cannot_write_yields_to_followers_of_which_it_reaches_one(
    cluster: ConfigurationCluster, fault: str
) -> None:
    a, b, c, *_ = cluster.nodes
    a.journal.propose_entry(cluster.segment_id, b"waits")
    break_disk(a, fault)
    cluster.is_dropped = lambda packet: {packet.sender, packet.receiver} == {a, c}
    cluster.assert_progress(b, c)


@for_each_disk_fault
@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize(("broken_index", "restarted_index"), [(0, 1), (1, 2), (1, 0)])
def test_member_that_cannot_write_helps_another_to_recover(
    cluster: ConfigurationCluster, fault: str, is_empty: bool, broken_index: int, restarted_index: int
) -> None:
    """failed_disk_prevents_voting, voter_compares_unsynced_entries"""
    broken, restarted = cluster.nodes[broken_index], cluster.nodes[restarted_index]
    cluster.isolate(*cluster.nodes)
    cluster.nodes[0].journal.propose_entry(cluster.segment_id, b"not sent")
    break_disk(broken, fault)
    restarted.crash()
    cluster.advance_time(1)
    cluster.is_dropped = lambda packet: False
    restarted.start(MemoryDisk() if is_empty else None)
    cluster.assert_progress(*(node for node in cluster.nodes[:3] if node is not broken))
    assert not broken.led_segment_ids


@for_each_disk_fault
def test_member_that_cannot_write_passes_on_the_only_copy_of_an_entry(
    cluster: ConfigurationCluster, fault: str
) -> None:
    """failed_disk_prevents_campaigning"""
    a, b, c, *_ = cluster.nodes
    cluster.isolate(c)
    cluster.commit_entry(cluster.segment_id, b"unknown to c")
    break_disk(b, fault)
    a.restart(MemoryDisk())
    cluster.is_dropped = lambda packet: False
    cluster.assert_progress(a, c)


@for_each_disk_fault
@pytest.mark.parametrize("candidate_index", [1, 2])
def test_election_needs_two_durable_votes(cluster: ConfigurationCluster, fault: str, candidate_index: int) -> None:
    """volatile_vote_is_durable"""
    a, b, c, *_ = cluster.nodes
    break_disk(c, fault)
    cluster.commit_entry(cluster.segment_id, b"not on the disk of c")
    cluster.advance_time(HUNG_WRITE_SECONDS + 0.1)
    cluster.isolate(a)
    cluster.get_replica(cluster.nodes[candidate_index]).election.start_campaign()
    cluster.settle()
    assert cluster.get_replica(b).election.voted_for == cluster.get_replica(c).election.voted_for
    assert [cluster.get_replica(node).leadership for node in (b, c)] == [None, None]


@pytest.mark.parametrize("field", ["term", "candidate_boot_id"])
def test_vote_of_an_earlier_campaign_does_not_count(cluster: ConfigurationCluster, field: str) -> None:
    _, b, c, *_ = cluster.nodes
    cluster.connect_only(b, c)
    cluster.is_held = lambda packet: isinstance(packet.message, VoteReply)
    candidate = cluster.get_replica(b)
    candidate.election.start_campaign()
    cluster.settle()
    [vote] = [packet.message for packet in cluster.packets]

    b.journal.receive_message(c.process_id, replace(vote, **{field: getattr(vote, field) - 1}))
    assert candidate.leadership is None
    b.journal.receive_message(c.process_id, vote)
    assert candidate.leadership is not None


@pytest.mark.parametrize("stalled_index", [0, 1], ids=["leader", "follower"])
def test_unwritten_copy_does_not_count_toward_a_commit(cluster: ConfigurationCluster, stalled_index: int) -> None:
    a, _, c, *_ = cluster.nodes
    cluster.isolate(c)
    cluster.nodes[stalled_index].stalled_queues.add("log")
    a.journal.propose_entry(cluster.segment_id, b"on one disk")
    cluster.advance_time(1)
    assert b"on one disk" not in cluster.committed[cluster.segment_id]


def test_entry_of_an_earlier_term_commits_only_with_one_of_the_present_term(cluster: ConfigurationCluster) -> None:
    a, b, *_ = cluster.nodes
    cluster.isolate(a)
    a.journal.propose_entry(cluster.segment_id, b"earlier term")
    cluster.settle()
    position = a.journal.get_log_position(cluster.segment_id)

    def remove_no_op(packet: Packet) -> bool:
        if isinstance(packet.message, Append):
            packet.message.entries = [entry for entry in packet.message.entries if entry.kind is not EntryKind.NO_OP]
        return False

    cluster.is_dropped = remove_no_op
    cluster.get_replica(a).election.start_campaign()
    cluster.advance_time(1)
    assert b.journal.get_log_position(cluster.segment_id) == position
    assert b"earlier term" not in cluster.committed[cluster.segment_id]


@for_each_disk_fault
def test_forced_leader_that_cannot_write_commits_on_the_disk_of_another(
    cluster: ConfigurationCluster, fault: str
) -> None:
    a, b, c, *_ = cluster.nodes
    cluster.isolate(c)
    cluster.commit_entry(cluster.segment_id, b"unknown to c")
    a.crash()
    break_disk(b, fault)
    c.restart()
    cluster.is_dropped = lambda packet: False
    b.journal.force_leadership(cluster.segment_id)
    cluster.assert_progress(b, c)


@pytest.mark.parametrize("absence_seconds", [0, 10])
@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("returning_index", [1, 2], ids=["stopped", "crashed"])
def test_after_a_graceful_stop_the_leader_continues_with_whichever_member_returns(
    cluster: ConfigurationCluster, returning_index: int, is_empty: bool, absence_seconds: int
) -> None:
    """leader_ignores_resignation"""
    a, b, c, *_ = cluster.nodes
    c.crash()
    stop_gracefully(cluster, b)
    cluster.advance_time(absence_seconds)
    assert bool(a.led_segment_ids) == (absence_seconds == 0)
    cluster.nodes[returning_index].start(MemoryDisk() if is_empty else None)
    cluster.assert_progress(a, cluster.nodes[returning_index])


def test_resigned_member_does_not_vote(cluster: ConfigurationCluster) -> None:
    """resigned_member_votes"""
    a, _, c, *_ = cluster.nodes
    c.journal.resign()
    cluster.settle()
    cluster.isolate(a)
    cluster.advance_time(3)
    assert cluster.takeover_count == 0


@pytest.mark.parametrize("is_delayed", [False, True])
def test_resignation_covers_only_the_next_boot(cluster: ConfigurationCluster, is_delayed: bool) -> None:
    """resignation_covers_later_boots"""
    _, b, c, *_ = cluster.nodes
    cluster.is_held = lambda packet: (
        is_delayed and isinstance(packet.message, AppendAccepted) and packet.message.has_resigned
    )
    stop_gracefully(cluster, c)
    c.start()
    cluster.run_until(lambda: cluster.get_phase(c) == "active")
    cluster.heal()
    cluster.settle()

    cluster.isolate(b)
    c.restart(MemoryDisk())
    cluster.advance_time(3)
    assert not cluster.get_replica(c).has_adopted_term()


def test_resignation_ends_with_a_term_report_to_the_next_boot(cluster: ConfigurationCluster) -> None:
    """resignation_survives_term_report"""
    _, b, c, *_ = cluster.nodes
    stop_gracefully(cluster, c)
    cluster.is_dropped = lambda packet: isinstance(packet.message, Append)
    c.start()
    cluster.run_until(cluster.get_replica(c).can_vote)

    cluster.isolate(b)
    c.restart(MemoryDisk())
    cluster.advance_time(3)
    assert not cluster.get_replica(c).has_adopted_term()


def test_resignation_survives_a_pre_vote_of_its_holder(cluster: ConfigurationCluster) -> None:
    """The pre-vote may have been sent before the sender won the term."""
    a, b, *_ = cluster.nodes
    b.journal.resign()
    cluster.settle()
    cluster.get_replica(a).election._request_vote(b.process_id, is_pre_vote=True)
    cluster.settle()
    assert not cluster.get_replica(b).can_vote()


def test_member_whose_resignation_was_lost_elects_its_leader_again(cluster: ConfigurationCluster) -> None:
    a, b, c, *_ = cluster.nodes
    c.crash()
    cluster.isolate(b)
    b.journal.resign()
    cluster.run_until(lambda: not a.led_segment_ids)
    cluster.isolate()
    cluster.assert_progress(a, b)
