"""Two recovering members count each other's reports only once the ledger has confirmed their configuration.

A docstring names the weakening in tests/model that a test scripts.
"""

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus import confirmation
from nobleflow.journal.consensus.voter_configuration import encode_configuration
from nobleflow.journal.messages import Append
from nobleflow.ledger.metadata.generation_rules import format_generation_subject
from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.identifiers import get_segment_time, parse_receipt
from nobleflow.protocol.ledger import RecordGeneration, RevokeSegment, SegmentRecord
from tests.simulation.journal.faults import FaultRun
from tests.simulation.journal.identity_faults import run_restored_former_members
from tests.simulation.journal_ledger import JournalLedger
from tests.simulation.stale_members import (
    assert_wait_for_ledger,
    can_end_again,
    force_close,
    get_phase,
    restart_all_routers,
    restore_former_members,
)
from tests.support.simulation.journal_scenarios import ConfigurationCluster
from tests.support.simulation.memory_storage import MemoryDisk
from tests.support.simulation.router_scenarios import assert_resumption, get_generation, start_stream, stop_gracefully


def get_commit_indexes(cluster, nodes):
    return [cluster.get_replica(node).commit_index for node in nodes]


@pytest.mark.parametrize("is_ledger_available", [True, False])
def test_restored_former_members_do_not_continue_an_open_stream(is_ledger_available):
    cluster, client, former_members = restore_former_members(is_stream_finished=False)
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now

    assert not can_end_again(cluster, client, former_members)

    cluster.network.blocked_links.clear()
    assert_resumption(cluster, client, former_members[0])


@pytest.mark.parametrize("latency_seconds", [0, 1.2, 20])
def test_restored_former_members_commit_nothing_and_drop_their_copies(latency_seconds):
    cluster = ConfigurationCluster()
    former_members, members = cluster.nodes[:3], cluster.nodes[3:6]
    backups = [node.disk.copy() for node in former_members]
    cluster.replace_all_members()
    cluster.partition(former_members, members)
    cluster.ledger.accepts_operations = False
    for node, backup in zip(former_members, backups, strict=True):
        node.start(backup)
    cluster.advance_time(latency_seconds)
    cluster.ledger.accepts_operations = True
    cluster.advance_time(5)

    assert get_commit_indexes(cluster, former_members) == [0, 0, 0]
    assert not any(node.journal.is_leading(cluster.segment_id) for node in former_members)

    cluster.heal()
    cluster.run_until(lambda: {cluster.get_phase(node) for node in former_members} == {"unknown"})
    cluster.assert_progress(*members)


@pytest.mark.parametrize("latency_seconds", [0, 1.2, 20])
@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_paused_former_leader_commits_nothing_with_restored_followers(has_empty_disk, latency_seconds):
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
    cluster.ledger.accepts_operations = False
    for node, backup in backups.items():
        node.start(backup)
    commit_indexes = get_commit_indexes(cluster, [a])
    a.is_paused = False
    cluster.advance_time(latency_seconds)
    cluster.ledger.accepts_operations = True
    cluster.advance_time(5)

    assert get_commit_indexes(cluster, [a]) == commit_indexes


def assert_no_report_counts(cluster, nodes):
    for _ in range(40):
        cluster.advance_time(0.5)
        for replica in map(cluster.get_replica, nodes):
            assert replica.leadership is None and replica._recovery.awaited_ids == set(replica.peer_ids)


@pytest.mark.parametrize("is_ledger_available", [True, False])
@pytest.mark.parametrize("confirmed_index", [None, 0, 2])
def test_restored_former_members_count_no_report(confirmed_index, is_ledger_available):
    """reports_need_no_confirmation, only_querier_is_confirmed, only_reporter_is_confirmed"""
    cluster = ConfigurationCluster()
    former_members, members = cluster.nodes[:3], cluster.nodes[3:6]
    backups = {node: node.disk.copy() for node in former_members}
    if confirmed_index is not None:
        # Its answer is from before the replacements, which it misses.
        confirmed = former_members[confirmed_index]
        cluster.isolate(confirmed)
        confirmed.restart()
        cluster.run_until(lambda: cluster.get_replica(confirmed).confirmation.is_confirmed)
        del backups[confirmed]
    first, second, third = sorted(former_members, key=backups.__contains__)
    d, e, f = members
    for removed, retained_voters, added in [(first, (second, third), d), (second, (third, d), e), (third, (d, e), f)]:
        if removed in backups:
            removed.crash()
        cluster.change_configuration(retained_voters, added)
    cluster.partition(former_members, members)
    cluster.ledger.accepts_operations = is_ledger_available
    for node, backup in backups.items():
        node.start(backup)

    assert_no_report_counts(cluster, former_members)


@pytest.mark.parametrize("state", ["revoked", "expired", "other configuration"])
def test_ledger_confirms_no_member_of_an_ended_or_forked_segment(state):
    """expired_segment_is_confirmed"""
    cluster = ConfigurationCluster()
    a, b, c, d, e, *_ = cluster.nodes
    first_configuration = cluster.get_replica(a).log.configuration
    c.crash()
    cluster.change_configuration((a, b), d)
    ledger_state = cluster.ledger.state
    ledger_state.fences.clear()
    if state == "revoked":
        apply_operation(ledger_state, RevokeSegment(cluster.segment_id))
    elif state == "expired":
        ledger_state.totals.expired_before = get_segment_time(cluster.segment_id) + 1
    else:
        other = first_configuration.build_successor(cluster.segment_id, (a.member, b.member), e.member)
        apply_operation(ledger_state, RecordGeneration(cluster.segment_id, 1, encode_configuration(other)))
    for node in (a, b, d):
        node.restart()

    assert_no_report_counts(cluster, (a, b, d))


def test_members_adopt_the_recorded_configuration_that_no_disk_has():
    """pending_proposal_is_confirmed, ledger_stores_only_numbers"""
    cluster = ConfigurationCluster()
    a, b, c, d, *_ = cluster.nodes
    backup = a.disk.copy()
    cluster.is_dropped = lambda packet: packet.sender is a and cluster.get_generation(a) > 0
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: cluster.ledger.get_generation(cluster.segment_id))
    cluster.ledger.accepts_operations = False
    for node in (a, b, c):
        node.restart(backup if node is a else None)
    cluster.heal()
    assert cluster.get_replica(b).log.get_pending_configuration()
    assert_no_report_counts(cluster, (a, b, c))

    cluster.ledger.accepts_operations = True

    cluster.assert_progress(a, b, d)
    assert [cluster.get_generation(node) for node in (a, b, d)] == [1, 1, 1]


def test_confirmation_of_an_earlier_recovery_does_not_count():
    cluster = ConfigurationCluster()
    c = cluster.nodes[2]
    c.restart()
    cluster.run_until(lambda: cluster.get_phase(c) == "active" and cluster.get_replica(c).confirmation.is_confirmed)
    cluster.ledger.accepts_operations = False
    cluster.isolate(c)
    second_boot = cluster.start_second_boot(c, c.disk.copy())
    cluster.run_until(lambda: cluster.get_phase(second_boot) == "active")
    cluster.isolate(second_boot)
    recovered_incarnations = cluster.get_replica(c).log.incarnations
    cluster.run_until(lambda: cluster.get_replica(c).log.incarnations > recovered_incarnations)

    assert not cluster.get_replica(c).confirmation.is_confirmed


def test_leader_proposes_no_change_while_its_generation_is_unrecorded():
    cluster = ConfigurationCluster()
    a, b, _, d, *_ = cluster.nodes
    cluster.ledger.accepts_operations = False
    cluster.change_configuration((a, b), d)
    cluster.advance_time(20)
    cluster.assert_progress(a, b, d)
    assert not a.journal.list_retainable_voters(cluster.segment_id)

    cluster.ledger.accepts_operations = True

    cluster.run_until(lambda: a.journal.list_retainable_voters(cluster.segment_id), timeout_seconds=0.1)


def test_configuration_above_the_size_limit_is_confirmed_by_its_number(monkeypatch):
    monkeypatch.setattr(confirmation, "MAX_CONFIGURATION_BYTES", 10)
    cluster = ConfigurationCluster()
    cluster.replace_all_members()
    assert apply_operation(cluster.ledger.state, RecordGeneration(cluster.segment_id, 0)) == SegmentRecord(3)
    for node in (members := cluster.nodes[3:6]):
        node.restart()

    cluster.assert_progress(*members)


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

    force_close(cluster, former_members[0], client)

    cluster.run_until(lambda: {get_phase(router, client) for router in former_members} == {"closed"})
    assert not cluster.ledger.count_open_reservations()


@pytest.mark.parametrize("ledger_fault", [None, "outage", "restore", "schema 5", "expired"])
def test_stream_of_a_later_generation_continues_after_a_restart_of_all_routers(ledger_fault):
    cluster, client, members = start_stream(4)
    members[2].kill()
    cluster.advance_time(15)
    state, segment_id = cluster.ledger.state, parse_receipt(client.receipt).segment_id
    record = apply_operation(state, RecordGeneration(segment_id, 0))
    assert record.generation == get_generation(cluster, client) == 1
    client.disconnect()
    if ledger_fault == "outage":
        cluster.ledger.outage_started_at = cluster.events.now
    elif ledger_fault is not None:
        state.fences = {format_generation_subject(segment_id): 1} if ledger_fault == "schema 5" else {}
        state.totals.expired_before = get_segment_time(segment_id) + 1 if ledger_fault == "expired" else 0
    restart_all_routers(cluster)

    (assert_wait_for_ledger if ledger_fault == "outage" else assert_resumption)(cluster, client, members[0])
    assert apply_operation(state, RecordGeneration(segment_id, 0)).configuration == record.configuration


@pytest.mark.parametrize("has_proposal", [True, False], ids=["retained voter has it", "replaced voter has it"])
def test_recorded_generation_is_completed_after_its_proposer_is_cut_off(has_proposal):
    """Only the proposer knows of the commit. The member without the entry must vote for the one that has it."""
    cluster = ConfigurationCluster()
    a, b, c, d, *_ = cluster.nodes
    holder, other = (b, c) if has_proposal else (c, b)
    cluster.is_dropped = lambda packet: (
        packet.sender is a
        and (cluster.get_generation(a) > 0 or (packet.receiver is not holder and isinstance(packet.message, Append)))
    )
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: cluster.ledger.get_generation(cluster.segment_id))
    cluster.isolate(a)
    assert [bool(cluster.get_replica(node).log.get_pending_configuration()) for node in (holder, other)] == [
        True,
        False,
    ]

    cluster.assert_progress(b, d)


def test_leader_with_the_proposal_counts_a_follower_that_lagged_by_many_send_windows():
    cluster = ConfigurationCluster()
    a, b, c, d, *_ = cluster.nodes
    cluster.isolate(c)
    for index in range(12):
        cluster.commit_entry(cluster.segment_id, bytes([index]) * (JournalConfig().journal_window_bytes // 4))
    cluster.is_dropped = lambda packet: packet.sender is a and cluster.get_generation(a) > 0
    cluster.propose_configuration(a, b, d)
    cluster.run_until(lambda: cluster.ledger.get_generation(cluster.segment_id))
    assert cluster.get_replica(c).log.get_pending_configuration() is None and cluster.get_generation(b) == 0

    cluster.isolate(a)

    cluster.assert_progress(b, d)


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_of_members_converge_with_a_ledger(seed):
    (run := FaultRun(seed, changes_configurations=True)).run()

    assert run.cluster.ledger.state.fences


@pytest.mark.parametrize("first_seed", range(0, 24, 6))
def test_former_members_that_restore_random_backups_change_no_committed_entry(first_seed):
    assert sum(map(run_restored_former_members, range(first_seed, first_seed + 6))) > 0


def test_random_restores_expose_a_ledger_that_confirms_every_generation(monkeypatch):
    def confirm_generation(ledger, operation, callback):
        apply_operation(ledger.state, operation)
        callback(SegmentRecord(operation.generation))

    monkeypatch.setattr(JournalLedger, "record_generation", confirm_generation)
    with pytest.raises(AssertionError, match=r"committed|conflict|lacks"):
        for seed in range(24):
            run_restored_former_members(seed)


@pytest.mark.parametrize("fork_seconds", [0, 13], ids=["fork in the log", "fork in a snapshot"])
@pytest.mark.parametrize("restart_seconds", [None, 0.02, 0.1, 3])
def test_forked_member_replaces_its_entries_and_items(fork_seconds, restart_seconds, monkeypatch):
    """A fork needs a backup of the ledger too."""
    monkeypatch.setattr("nobleflow.journal.consensus.compaction.SNAPSHOT_INTERVAL_SECONDS", 2 if fork_seconds else 60)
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
    cluster.ledger.state.fences.clear()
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
@pytest.mark.parametrize("ledger_fault", [None, "outage", "restore"])
def test_restored_member_rejoins_the_current_leader(ledger_fault, partition_seconds):
    """With a restored ledger, it has committed an entry of its own by then."""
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
    cluster.ledger.outage_started_at = cluster.events.now if ledger_fault == "outage" else None
    if ledger_fault == "restore":
        cluster.ledger.state.fences.clear()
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
