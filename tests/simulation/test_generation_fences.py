"""The ledger has each segment's highest generation, which stops former members that were restored from backups."""

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.messages import Append, EntryKind
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.identifiers import parse_receipt
from tests.simulation.journal_cluster import Node
from tests.simulation.journal_faults import FaultRun
from tests.simulation.memory_storage import MemoryDisk
from tests.simulation.test_graceful_exits import assert_resumption, stop_gracefully
from tests.simulation.test_journal_configurations import ConfigurationCluster
from tests.simulation.test_ledger_fences import can_end_again, get_phase, restart_all_routers, restore_former_members
from tests.simulation.test_router_loss_scenarios import get_generation, start_stream


class ImmediateLedger:
    """Answers a journal's operation inside the call, unless `pending_calls` is a list."""

    def __init__(self):
        self.state = LedgerState()
        self.pending_calls = None

    def record_generation(self, operation, callback):
        if self.pending_calls is None:
            callback(apply_operation(self.state, operation))
        else:
            self.pending_calls.append((operation, callback))

    def answer_pending_calls(self):
        calls, self.pending_calls = self.pending_calls, None
        for call in calls:
            self.record_generation(*call)


@pytest.fixture
def ledger(monkeypatch):
    """Give every boot in a `JournalCluster` this ledger."""
    ledger, start_node = ImmediateLedger(), Node.start

    def start_with_ledger(node, disk=None):
        start_node(node, disk)
        node.journal.fences.record_generation = ledger.record_generation

    monkeypatch.setattr(Node, "start", start_with_ledger)
    return ledger


def get_commit_indexes(cluster, nodes):
    return [cluster.get_replica(node).commit_index for node in nodes]


def test_restored_former_members_do_not_continue_an_open_stream():
    cluster, client, former_members = restore_former_members(is_stream_finished=False)

    assert not can_end_again(cluster, client, former_members)

    cluster.network.blocked_links.clear()
    assert_resumption(cluster, client, former_members[0])


@pytest.mark.parametrize("latency_seconds", [0, 1.2])
def test_restored_former_members_commit_nothing_and_drop_their_copies(ledger, latency_seconds):
    cluster = ConfigurationCluster()
    former_members, members = cluster.nodes[:3], cluster.nodes[3:6]
    backups = [node.disk.copy() for node in former_members]
    cluster.replace_all_members()
    cluster.partition(former_members, members)
    ledger.pending_calls = []
    for node, backup in zip(former_members, backups, strict=True):
        node.start(backup)
    cluster.advance_time(latency_seconds)
    ledger.answer_pending_calls()
    cluster.advance_time(5)

    assert get_commit_indexes(cluster, former_members) == [0, 0, 0]
    assert not any(node.journal.is_leading(cluster.segment_id) for node in former_members)

    cluster.heal()
    cluster.run_until(lambda: {cluster.get_phase(node) for node in former_members} == {"unknown"})
    cluster.assert_progress(*members)


@pytest.mark.parametrize("latency_seconds", [0, 1.2])
@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_paused_former_leader_commits_nothing_with_restored_followers(ledger, has_empty_disk, latency_seconds):
    cluster = ConfigurationCluster()
    a, b, c, d, e, f, _ = cluster.nodes
    backups = {b: b.disk.copy(), c: MemoryDisk() if has_empty_disk else c.disk.copy()}
    a.is_paused = True
    cluster.isolate(a)
    for removed, retained_voters, added in [(None, (b, c), d), (c, (b, d), e), (b, (d, e), f)]:
        if removed:
            removed.crash()
        cluster.change_configuration(retained_voters, added)
    cluster.partition([a, b, c], [d, e, f])
    ledger.pending_calls = []
    for node, backup in backups.items():
        node.start(backup)
    commit_indexes = get_commit_indexes(cluster, [a])
    a.is_paused = False
    cluster.advance_time(latency_seconds)
    ledger.answer_pending_calls()
    cluster.advance_time(5)

    assert get_commit_indexes(cluster, [a]) == commit_indexes


def test_restored_leader_waits_for_the_ledger_after_its_followers_have_timed_out(ledger):
    cluster = ConfigurationCluster()
    leader, *followers = former_members = cluster.nodes[:3]
    backups = {node: node.disk.copy() for node in former_members}
    cluster.replace_all_members()
    cluster.partition(former_members, cluster.nodes[3:])
    ledger.pending_calls = []
    for node in followers:
        node.start(backups[node])
    cluster.advance_time(2)
    leader.start(backups[leader])
    cluster.advance_time(1.2)
    assert leader.journal.is_leading(cluster.segment_id)
    ledger.answer_pending_calls()
    cluster.advance_time(5)

    assert get_commit_indexes(cluster, former_members) == [0, 0, 0]


def restore_members_with_late_answers(ledger, leader_index):
    """Return the former members after their recovery. The ledger then answers all but their leader."""
    cluster = ConfigurationCluster()
    former_members, members = cluster.nodes[:3], cluster.nodes[3:6]
    backups = [node.disk.copy() for node in former_members]
    cluster.replace_all_members()
    cluster.partition(former_members, members)
    cluster.checks_agreement = False
    ledger.pending_calls = []
    for node, backup in zip(former_members, backups, strict=True):
        node.start(backup)
    cluster.advance_time(3)
    leader = former_members[leader_index]
    if not leader.journal.is_leading(cluster.segment_id):
        cluster.get_replica(leader).election.start_campaign()
    cluster.wait_for_leader(cluster.segment_id, [leader])
    cluster.advance_time(2)
    fence = cluster.get_replica(leader).generation_fence
    ledger.pending_calls = [call for call in ledger.pending_calls if call[1].func.__self__ is not fence]
    ledger.answer_pending_calls()
    assert [cluster.get_replica(node).lacks_generation() for node in former_members] == [
        node is not leader for node in former_members
    ]
    return cluster, leader


@pytest.mark.parametrize("leader_index", [0, 2])
def test_recovered_members_that_lack_the_generation_count_toward_no_commit(ledger, leader_index):
    cluster, leader = restore_members_with_late_answers(ledger, leader_index)
    replica = cluster.get_replica(leader)
    commit_index = replica.commit_index

    replica.leadership.append_entry(EntryKind.NO_OP)
    cluster.advance_time(10)

    assert replica.commit_index == commit_index


def test_members_that_lack_the_generation_cannot_be_retained(ledger):
    """A proposal of the obsolete leader would otherwise pass for the one that their logs lack."""
    cluster, leader = restore_members_with_late_answers(ledger, 0)
    cluster.advance_time(0.5)

    assert not leader.journal.list_retainable_voters(cluster.segment_id)


def test_late_answer_stops_restored_former_members():
    cluster, client, former_members = restore_former_members(is_stream_finished=False)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(10)
    cluster.ledger.outage_started_at = None
    cluster.advance_time(1)

    assert not can_end_again(cluster, client, former_members)


def test_restored_former_members_become_ready_and_exit_gracefully():
    cluster, _, former_members = restore_former_members(is_stream_finished=False)
    cluster.advance_time(15)

    assert all(router.processes[0].core.journal.is_recovered() for router in former_members)
    for router in former_members:
        stop_gracefully(cluster, router)


def test_restored_former_members_can_be_closed_by_force():
    cluster, client, former_members = restore_former_members(is_stream_finished=False)
    for router in set(cluster.routers) - set(former_members):
        router.kill()
    cluster.advance_time(5)

    former_members[0].processes[0].core.force_close_segment(parse_receipt(client.receipt).segment_id)

    cluster.run_until(lambda: {get_phase(router, client) for router in former_members} == {"closed"})
    assert not cluster.ledger.count_open_reservations()


@pytest.mark.parametrize("ledger_fault", [None, "outage", "restore"])
def test_stream_of_a_later_generation_continues_after_a_restart_of_all_routers(ledger_fault):
    cluster, client, members = start_stream(4)
    members[2].kill()
    cluster.advance_time(15)
    assert list(cluster.ledger.state.fences.values()) == [get_generation(cluster, client)] == [1]
    client.disconnect()
    if ledger_fault == "outage":
        cluster.ledger.outage_started_at = cluster.events.now
    elif ledger_fault == "restore":
        cluster.ledger.state.fences.clear()
    restart_all_routers(cluster)

    assert_resumption(cluster, client, members[0])


@pytest.mark.parametrize("has_proposal", [True, False], ids=["retained voter has it", "replaced voter has it"])
def test_recorded_generation_is_completed_after_its_proposer_is_cut_off(ledger, has_proposal):
    """Only the proposer knows of the commit. The member without the entry must vote for the one that has it."""
    cluster = ConfigurationCluster()
    a, b, c, d, *_ = cluster.nodes
    holder, other = (b, c) if has_proposal else (c, b)
    cluster.is_dropped = lambda packet: (
        packet.sender is a
        and (cluster.get_generation(a) > 0 or (packet.receiver is not holder and isinstance(packet.message, Append)))
    )
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: ledger.state.fences)
    cluster.isolate(a)
    for node in (b, c):
        replica = cluster.get_replica(node)
        replica.log.write_incarnations((1, 0, 0))  # As after a restart of `a`, which makes both ask the ledger.
        replica.generation_fence.submit_generation(replica.log)
    assert [cluster.get_replica(node).lacks_generation() for node in (holder, other)] == [False, True]

    cluster.assert_progress(b, d)


def test_leader_with_the_proposal_counts_a_follower_that_lagged_by_many_send_windows(ledger):
    cluster = ConfigurationCluster()
    a, b, c, d, *_ = cluster.nodes
    cluster.isolate(c)
    for index in range(12):
        cluster.commit_entry(cluster.segment_id, bytes([index]) * (JournalConfig().journal_window_bytes // 4))
    cluster.is_dropped = lambda packet: packet.sender is a and cluster.get_generation(a) > 0
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: ledger.state.fences)
    replica = cluster.get_replica(c)
    replica.log.write_incarnations((1, 0, 0))  # As after a restart of `a`, which makes it ask the ledger.
    replica.generation_fence.submit_generation(replica.log)
    assert replica.lacks_generation() and cluster.get_generation(b) == 0

    cluster.isolate(a)

    cluster.assert_progress(b, d)


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_of_members_converge_with_a_ledger(ledger, seed):
    FaultRun(seed, changes_configurations=True).run()

    assert ledger.state.fences


@pytest.mark.parametrize("fork_seconds", [0, 13], ids=["fork in the log", "fork in a snapshot"])
@pytest.mark.parametrize("restart_seconds", [None, 0.02, 0.1, 3])
def test_forked_member_replaces_its_entries_and_items(fork_seconds, restart_seconds, monkeypatch):
    monkeypatch.setattr("nobleflow.journal.compaction.SNAPSHOT_INTERVAL_SECONDS", 2 if fork_seconds else 60)
    cluster = ConfigurationCluster()
    a, b, c, d, e, *_ = cluster.nodes
    backups = [node.disk.copy() for node in (a, b, c)]
    for removed, retained_voters, added in [(c, (a, b), d), (b, (a, d), e)]:
        removed.crash()
        cluster.change_configuration(retained_voters, added)
        cluster.commit_entry(cluster.segment_id, b"without %d" % removed.process_id)
    committed = cluster.committed[cluster.segment_id].copy()
    cluster.partition([a, b, c], [d, e])
    cluster.checks_agreement = False
    for node, backup in zip((a, b, c), backups, strict=True):
        node.restart(backup)
    cluster.commit_entry(cluster.segment_id, b"forked", cluster.wait_for_leader(cluster.segment_id, (a, b, c)))
    cluster.advance_time(1 + fork_seconds)
    assert b"forked" in a.list_applied(cluster.segment_id)
    assert any(name.endswith(".snapshot") for name in a.disk.files) == bool(fork_seconds)

    cluster.heal()
    if restart_seconds:
        cluster.run_until(lambda: b"forked" not in a.list_applied(cluster.segment_id))
        cluster.advance_time(restart_seconds)
        a.restart()
    cluster.run_until(lambda: cluster.get_generation(a) == 2 and cluster.get_phase(a) == "active")

    assert a.list_applied(cluster.segment_id) == a.read_archive(cluster.segment_id) == committed
    d.crash()
    cluster.assert_progress(a, e)


@pytest.mark.parametrize("partition_seconds", [10, 60])
@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_restored_member_rejoins_the_current_leader(is_ledger_available, partition_seconds):
    """Without the ledger, it has committed an entry of its own by then."""
    cluster, _, former_members = start_stream(6)
    open_client = cluster.open_stream(router=former_members[0], answer_length=3000, max_tokens=3000)
    cluster.advance_time(1)
    backups = {router: router.disks[0].copy() for router in former_members}
    for router in former_members[1:]:
        cluster.lose_router(router)
        cluster.advance_time(15)
    cluster.run_until(lambda: cluster.ledger.count_open_reservations() == 1, 120)
    open_client.disconnect()
    cluster.lose_router(former_members[0])
    for router in cluster.routers:
        router.pause()
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    for router, backup in backups.items():
        cluster.isolate_router(router, cluster.routers)
        router.disks[0] = backup
        router.start()
    cluster.advance_time(5)
    cluster.ledger.outage_started_at = None
    cluster.advance_time(partition_seconds - 5)
    cluster.network.blocked_links.clear()
    for router in cluster.routers:
        router.resume()

    cluster.advance_time(20)  # The simulator raises the exceptions of its processes.

    assert get_phase(former_members[0], open_client) == "active"
    assert_resumption(cluster, open_client, former_members[0])
