"""Each test is a counterexample that model checking found for a weaker reading of the restart rules.

`a` opens the segment. journal/restart-rules.md lists which weakened rule makes which test fail.
"""

import pytest

from nobleflow.journal.messages import (
    Append,
    AppendAccepted,
    EntryKind,
    TermQuery,
    TermReport,
    VoteReply,
    VoteRequest,
)
from tests.simulation.journal.cluster import JournalCluster, Node, Packet
from tests.support.simulation.memory_storage import MemoryDisk


class Scenario(JournalCluster):
    def __init__(self) -> None:
        super().__init__()
        self.a, self.b, self.c = self.nodes
        self.segment_id = self.a.open_segment(self.b, self.c)
        self.advance_time(0.05)

    def propose(self, leader: Node, payload: bytes) -> None:
        leader.journal.propose_entry(self.segment_id, payload)
        self.settle()

    def commit_without(self, excluded: Node, payload: bytes) -> None:
        self.isolate(excluded)
        self.commit_entry(self.segment_id, payload)

    def campaign(self, candidate: Node) -> None:
        """Skip the pre-vote, as after a leadership transfer, because safety must not depend on it."""
        candidate.journal._replicas[self.segment_id].election.start_campaign()
        self.settle()

    def elect_behind_first_leader(self) -> None:
        """`c` elects `b` in term 2, while `a` still leads term 1."""
        self.isolate(self.a)
        self.campaign(self.b)
        assert self.is_leader(self.a) and self.is_leader(self.b)

    def is_leader(self, node: Node) -> bool:
        return node.journal.get_statistics().led_segment_count == 1

    def is_recovering(self, node: Node) -> bool:
        return node.journal._replicas[self.segment_id].is_recovering()

    def get_term(self, node: Node) -> int:
        return node.journal._replicas[self.segment_id].log.term

    def get_committed(self) -> list[bytes]:
        return self.committed[self.segment_id]


def is_between(packet: Packet, first: Node, second: Node) -> bool:
    return {packet.sender, packet.receiver} == {first, second}


def is_term_exchange(packet: Packet) -> bool:
    return isinstance(packet.message, TermQuery | TermReport)


def is_vote(packet: Packet) -> bool:
    return isinstance(packet.message, VoteRequest | VoteReply) and not packet.message.is_pre_vote


def has_entry(packet: Packet, kind: EntryKind) -> bool:
    return isinstance(packet.message, Append) and any(entry.kind is kind for entry in packet.message.entries)


@pytest.fixture
def cluster() -> Scenario:
    return Scenario()


def test_member_with_another_boot_id_is_recovering(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    stale_member = b.member
    b.restart()
    segment_id = a.journal.open_segment((stale_member, c.member))
    cluster.is_dropped = is_term_exchange
    cluster.advance_time(0.3)

    assert [node.journal.get_phase(segment_id) for node in cluster.nodes] == ["active", "recovering", "active"]


def test_recovering_acknowledgement_does_not_commit(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    cluster.elect_behind_first_leader()
    c.restart(MemoryDisk())
    cluster.isolate(b)
    cluster.propose(a, b"stale")
    cluster.advance_time(0.3)

    assert c.journal.get_log_position(cluster.segment_id) == a.journal.get_log_position(cluster.segment_id)
    assert cluster.get_committed() == []
    cluster.assert_convergence(cluster.segment_id)


def test_recovering_acknowledgement_does_not_count_after_the_recovery(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    cluster.elect_behind_first_leader()
    c.restart(MemoryDisk())
    cluster.isolate(b)
    cluster.propose(a, b"stale")
    cluster.advance_time(0.2)
    cluster.is_dropped = lambda packet: packet.receiver is a and not is_term_exchange(packet)
    cluster.is_held = lambda packet: packet.sender is b and packet.receiver is a
    cluster.run_until(lambda: not cluster.is_recovering(c))
    cluster.advance_time(0.2)

    assert cluster.get_committed() == []
    cluster.assert_convergence(cluster.segment_id)


def test_first_acknowledgement_after_a_recovery_counts_only_for_its_own_index(cluster: Scenario) -> None:
    """The leader must not raise an acknowledgement to what an earlier, recovering boot reported."""
    a, b, c = cluster.nodes
    cluster.is_held = lambda packet: packet.sender is c and packet.receiver is a
    cluster.advance_time(0.15)
    delayed = [packet for packet in cluster.packets if isinstance(packet.message, AppendAccepted)]
    cluster.packets.clear()
    cluster.heal()
    cluster.elect_behind_first_leader()
    c.restart(MemoryDisk())
    cluster.isolate(b)
    cluster.propose(a, b"stale")
    cluster.advance_time(0.2)
    assert delayed
    cluster.packets += delayed
    cluster.settle()

    assert cluster.get_committed() == []
    cluster.assert_convergence(cluster.segment_id)


@pytest.mark.parametrize("candidate_name", ["b", "c"], ids=["recovering candidate", "recovering voter"])
def test_two_votes_do_not_elect_if_one_is_recovering(cluster: Scenario, candidate_name: str) -> None:
    a, b, c = cluster.nodes
    cluster.commit_without(c, b"committed")
    b.restart(MemoryDisk())
    cluster.is_dropped = lambda packet: a in (packet.sender, packet.receiver) and not is_term_exchange(packet)
    cluster.advance_time(1)
    cluster.campaign(getattr(cluster, candidate_name))
    cluster.advance_time(3)

    assert not cluster.is_leader(b) and not cluster.is_leader(c)
    cluster.assert_convergence(cluster.segment_id)


def test_recovering_voter_compares_logs(cluster: Scenario, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        "nobleflow.journal.consensus.replica._MAX_REPORTED_BYTES", 0
    )  # Otherwise `b` would get the entry.
    a, b, c = cluster.nodes
    cluster.commit_without(c, b"committed")
    a.restart()
    b.restart(MemoryDisk())
    cluster.is_dropped = lambda packet: not is_term_exchange(packet)
    cluster.advance_time(1)
    cluster.is_dropped = lambda packet: not is_vote(packet)
    cluster.campaign(b)

    assert not cluster.is_leader(b)
    cluster.assert_convergence(cluster.segment_id)


def test_votes_for_an_earlier_boot_do_not_count(cluster: Scenario) -> None:
    a, b, _ = cluster.nodes
    old_disk = b.disk.copy()
    cluster.commit_entry(cluster.segment_id, b"committed")
    cluster.is_held = is_vote
    cluster.is_dropped = lambda packet: not is_vote(packet)
    cluster.campaign(b)
    old_requests = list(cluster.packets)
    b.restart(old_disk)
    cluster.is_dropped = lambda packet: not is_term_exchange(packet)
    cluster.advance_time(0.7)
    cluster.campaign(b)
    assert cluster.get_term(b) == 2 and cluster.get_term(a) == 1
    assert cluster.packets == old_requests
    cluster.is_held = lambda packet: False
    cluster.is_dropped = lambda packet: not isinstance(packet.message, VoteReply)
    cluster.settle()

    assert not cluster.is_leader(b)
    cluster.assert_convergence(cluster.segment_id)


def test_member_does_not_campaign_before_the_term_exchange(cluster: Scenario) -> None:
    """Otherwise `b` leads term 2 twice, and writes two different entries with the same index and term."""
    a, b, c = cluster.nodes
    cluster.isolate(a)
    cluster.is_held = lambda packet: not is_vote(packet)
    cluster.campaign(b)
    assert cluster.is_leader(b)
    cluster.packets.clear()
    b.restart(MemoryDisk())
    cluster.is_held = lambda packet: False
    cluster.is_dropped = lambda packet: (packet.sender, packet.receiver) != (a, b) or is_term_exchange(packet)
    cluster.advance_time(0.15)
    cluster.is_dropped = lambda packet: not is_vote(packet)
    cluster.campaign(b)

    assert cluster.get_term(c) == 2 and cluster.get_term(b) == 1
    cluster.assert_convergence(cluster.segment_id)


@pytest.mark.parametrize("has_term_exchange", [False, True])
def test_member_does_not_vote_twice_in_a_term_after_losing_its_disk(cluster: Scenario, has_term_exchange: bool) -> None:
    a, b, c = cluster.nodes
    cluster.is_dropped = lambda packet: not (is_vote(packet) and is_between(packet, a, b))
    cluster.campaign(b)
    assert cluster.is_leader(b)
    cluster.is_dropped = lambda packet: not (is_vote(packet) and is_between(packet, a, c))
    cluster.is_held = is_vote
    cluster.campaign(c)
    a.restart(MemoryDisk())
    if has_term_exchange:
        # The first request introduces the segment, and the candidate repeats it after the exchange.
        cluster.is_dropped = lambda packet: not (is_term_exchange(packet) or is_vote(packet))
    cluster.is_held = lambda packet: isinstance(packet.message, VoteReply)
    cluster.advance_time(0.25)

    replies = [packet.message for packet in cluster.packets if isinstance(packet.message, VoteReply)]
    assert {(reply.term, reply.is_granted) for reply in replies} == {(2, False)}
    assert a.journal._replicas[cluster.segment_id].has_adopted_term() == has_term_exchange
    cluster.assert_convergence(cluster.segment_id)


def test_one_term_report_does_not_end_the_recovery(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    cluster.elect_behind_first_leader()
    c.restart(MemoryDisk())
    cluster.isolate(b)
    cluster.advance_time(0.3)
    cluster.propose(a, b"stale")
    cluster.advance_time(0.2)

    assert cluster.is_recovering(c) and cluster.get_committed() == []
    cluster.assert_convergence(cluster.segment_id)


def test_term_report_for_an_earlier_boot_is_ignored(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    c.restart()
    cluster.is_held = lambda packet: isinstance(packet.message, TermReport)
    cluster.advance_time(0.05)
    old_reports = [packet for packet in cluster.packets if packet.sender is b]
    cluster.heal()
    cluster.run_until(lambda: c.journal.is_recovered() and not cluster.packets)
    cluster.advance_time(0.2)
    cluster.elect_behind_first_leader()
    c.restart(MemoryDisk())
    cluster.isolate(b)
    cluster.advance_time(0.15)
    assert old_reports
    cluster.packets += old_reports
    cluster.advance_time(0.2)
    cluster.propose(a, b"stale")

    assert cluster.is_recovering(c) and cluster.get_committed() == []
    cluster.assert_convergence(cluster.segment_id)


@pytest.mark.parametrize("delivered_count", [0, 1, 2], ids=["no entry", "an old entry", "the commit index"])
def test_recovery_needs_an_entry_appended_after_the_boot(cluster: Scenario, delivered_count: int) -> None:
    """The third entry has a counted acknowledgement from the old boot, and commits when the leader syncs it."""
    a, b, c = cluster.nodes
    payloads = [bytes([index]) * 300_000 for index in range(3)]  # Each fills an append message.
    cluster.commit_without(c, payloads[0])
    cluster.commit_without(c, payloads[1])
    a.stalled_queues.add("log")
    cluster.propose(a, payloads[2])
    b.restart(MemoryDisk())

    def is_dropped(packet: Packet) -> bool:
        message = packet.message
        if not isinstance(message, Append):
            return False
        return packet.receiver is c or (bool(message.entries) and message.previous_index >= delivered_count)

    cluster.is_dropped = is_dropped
    cluster.advance_time(0.4)

    position = b.journal.get_log_position(cluster.segment_id)
    assert position is not None and position.last_index == delivered_count
    assert cluster.is_recovering(b)
    cluster.assert_convergence(cluster.segment_id)
    assert cluster.get_committed()[:3] == payloads


def test_recovery_ignores_the_catch_up_entry_of_an_earlier_boot(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    b.restart()
    cluster.is_held = lambda packet: packet.receiver is b and has_entry(packet, EntryKind.NO_OP)
    cluster.run_until(lambda: cluster.packets)
    old_appends = list(cluster.packets)
    cluster.heal()
    cluster.commit_without(c, b"committed")
    cluster.heal()
    b.restart(MemoryDisk())
    cluster.is_dropped = lambda packet: packet.receiver is b and isinstance(packet.message, Append)
    cluster.packets += old_appends
    cluster.advance_time(0.3)

    assert cluster.is_leader(a) and cluster.is_recovering(b)
    cluster.assert_convergence(cluster.segment_id)


def test_recovery_needs_the_log_on_disk(cluster: Scenario) -> None:
    _, b, _ = cluster.nodes
    cluster.commit_entry(cluster.segment_id, b"committed")
    b.restart(MemoryDisk())
    b.stalled_queues.add("log")
    cluster.advance_time(1)

    assert b.list_applied(cluster.segment_id) == [b"committed"]
    assert cluster.is_recovering(b)
    cluster.assert_convergence(cluster.segment_id)


def test_recovering_member_does_not_win_with_unsynced_entries(cluster: Scenario) -> None:
    _, b, _ = cluster.nodes
    cluster.commit_entry(cluster.segment_id, b"committed")
    b.restart(MemoryDisk())
    b.stalled_queues.add("log")
    cluster.advance_time(0.4)
    cluster.campaign(b)
    cluster.advance_time(0.1)

    assert cluster.is_recovering(b) and not cluster.is_leader(b)
    b.stalled_queues.clear()
    cluster.settle()
    assert cluster.is_leader(b)
    cluster.assert_convergence(cluster.segment_id)


def test_vote_is_not_sent_before_its_term_is_durable(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    cluster.isolate(a)
    c.stalled_queues.add("log")
    cluster.campaign(b)

    assert not cluster.is_leader(b)
    c.stalled_queues.clear()
    assert cluster.wait_for_leader(cluster.segment_id, among=[b]) is b


@pytest.mark.parametrize("empty_disk_index", [None, 0, 1, 2])
@pytest.mark.parametrize("restarted_count", [2, 3])
def test_recovering_members_report_terms_and_elect_a_leader(
    cluster: Scenario, restarted_count: int, empty_disk_index: int | None
) -> None:
    """The second follower lacks the entry, so only a recovering member can win."""
    cluster.commit_without(cluster.c, b"committed")
    for index, node in enumerate(cluster.nodes[:restarted_count]):
        node.restart(MemoryDisk() if index == empty_disk_index else None)

    cluster.assert_convergence(cluster.segment_id)
    assert cluster.get_committed() == [b"committed", b"after the faults"]


def test_segment_waits_while_one_member_is_down_and_another_is_recovering(cluster: Scenario) -> None:
    a, b, c = cluster.nodes
    cluster.commit_entry(cluster.segment_id, b"committed")
    c.crash()
    b.restart()
    cluster.propose(a, b"waiting")
    cluster.advance_time(10)

    assert cluster.get_leader(cluster.segment_id) is None and cluster.get_committed() == [b"committed"]
    cluster.assert_convergence(cluster.segment_id)


def test_opener_with_an_empty_disk_does_not_lead_the_first_term_again(cluster: Scenario) -> None:
    a = cluster.a
    cluster.is_held = lambda packet: has_entry(packet, EntryKind.DATA) and packet.message.term == 1
    cluster.propose(a, b"delayed")
    a.restart(MemoryDisk())
    cluster.commit_entry(cluster.segment_id, b"committed")

    assert cluster.get_term(a) > 1
    cluster.assert_convergence(cluster.segment_id)
    assert b"delayed" not in cluster.get_committed()
