"""Commits, elections, transfers and failure detection of open segments."""

from collections import Counter
from collections.abc import Callable
from functools import partial

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.voter_configuration import build_first_configuration
from nobleflow.journal.messages import Append, TermQuery
from nobleflow.journal.storage import write_ahead_log
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster, Node
from tests.simulation.journal.faults import FaultRun
from tests.support.simulation.memory_storage import MemoryDisk


def start_segment(cluster: JournalCluster) -> SegmentId:
    segment_id = cluster.nodes[0].open_segment(*cluster.nodes[1:3])
    cluster.commit_entry(segment_id, b"first")
    cluster.advance_time(0.2)
    return segment_id


@pytest.mark.parametrize("first_seed", range(0, 60, 10))
def test_random_faults_lose_no_committed_entry_and_every_segment_closes(first_seed: int) -> None:
    for seed in range(first_seed, first_seed + 10):
        print(f"{seed=}")
        FaultRun(seed).run()


def test_entry_commits_only_with_two_durable_copies() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, first, second = cluster.nodes
    first.stalled_queues.add("log")
    second.stalled_queues.add("log")
    leader.journal.propose_entry(segment_id, b"second")
    cluster.advance_time(3)
    assert cluster.committed[segment_id] == [b"first"]

    second.stalled_queues.clear()
    cluster.settle()
    assert leader.list_applied(segment_id) == [b"first", b"second"]


@pytest.mark.parametrize("node_index", [0, 1])
@pytest.mark.parametrize("fault", ["slow", "full"])
def test_one_failing_disk_delays_no_commit_and_is_reported(node_index: int, fault: str) -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, node = cluster.nodes[0], cluster.nodes[node_index]
    if fault == "slow":
        node.stalled_queues |= {"log", "archive"}
    else:
        node.disk.free_bytes = 0
    for index in range(50):
        leader = cluster.get_leader(segment_id)
        leader.journal.propose_entry(segment_id, b"%d" % index)
        cluster.settle()
        assert leader.list_applied(segment_id)[-1] == b"%d" % index
        cluster.advance_time(0.1)

    assert [other.journal.is_storage_healthy() for other in cluster.nodes] == [
        other is not node for other in cluster.nodes
    ]
    assert leader.journal.is_peer_failing(node.process_id) and node is not leader
    assert node.read_archive(segment_id) == cluster.committed[segment_id]
    node.disk.free_bytes = 1 << 40
    cluster.assert_convergence(segment_id)
    cluster.run_until(lambda: node.journal.is_storage_healthy() and not leader.journal.is_peer_failing(node.process_id))
    assert cluster.takeover_count == (node_index == 0)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("lagging_index", [None, 1, 2])
@pytest.mark.parametrize("first_index", [1, 2])
def test_link_reset_elects_in_one_term_without_a_timeout(
    seed: int, lagging_index: int | None, first_index: int
) -> None:
    cluster = JournalCluster(seed=seed)
    segment_id = start_segment(cluster)
    if lagging_index is not None:
        cluster.isolate(cluster.nodes[lagging_index])
        cluster.commit_entry(segment_id, b"second")
        cluster.heal()
    cluster.nodes[0].crash()
    for index in (first_index, 3 - first_index):
        cluster.nodes[index].journal.handle_link_reset(cluster.nodes[0].process_id)
        if seed % 2:
            cluster.settle()
    cluster.settle()

    leader = cluster.get_leader(segment_id)
    assert leader is not None and leader.list_applied(segment_id) == cluster.committed[segment_id]
    position = leader.journal.get_log_position(segment_id)
    assert position is not None and position.last_term == 2


def test_first_follower_takes_each_segment_of_a_silent_leader_after_the_election_timeout() -> None:
    cluster = JournalCluster()
    leader, *followers = cluster.nodes
    segment_ids = [leader.open_segment(*pair) for pair in (followers, followers[::-1]) * 6]
    cluster.advance_time(2)
    cluster.isolate(leader)

    elapsed_seconds = cluster.run_until(lambda: all(cluster.get_leader(key, followers) for key in segment_ids))

    assert 0.35 <= elapsed_seconds <= 0.55
    assert cluster.takeover_count == 12 and [cluster.get_leader(key, followers) for key in segment_ids] == followers * 6
    assert all(node.journal.is_peer_failing(leader.process_id) for node in followers)
    cluster.run_until(lambda: not leader.led_segment_ids, timeout_seconds=0.8)


def test_restarted_leader_is_replaced_without_a_timeout() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    cluster.nodes[0].restart()

    cluster.run_until(lambda: cluster.get_leader(segment_id), timeout_seconds=0.05)


@pytest.mark.parametrize("fault", ["partition", "link reset", "pause"])
def test_one_follower_cannot_depose_a_healthy_leader(fault: str) -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, follower, _ = cluster.nodes
    if fault == "partition":
        cluster.is_dropped = lambda packet: {packet.sender, packet.receiver} == {leader, follower}
    elif fault == "pause":
        follower.is_paused = True
    else:
        follower.journal.handle_link_reset(leader.process_id)
    cluster.advance_time(5)

    cluster.assert_convergence(segment_id)
    assert cluster.takeover_count == 0


def test_stalled_processes_do_not_blame_their_peers() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    cluster.nodes[0].journal.propose_entry(segment_id, b"second")
    cluster.nodes[0].journal.flush()
    for node in cluster.nodes:
        node.is_paused = True
    cluster.advance_time(30)
    cluster.heal()
    for node in cluster.nodes:
        node.journal.check_timeouts()
        assert node.journal.is_storage_healthy()
        assert not any(node.journal.is_peer_failing(other.process_id) for other in cluster.nodes)

    cluster.assert_convergence(segment_id)
    assert cluster.takeover_count == 0


def test_failing_peer_is_cleared_when_it_answers_or_after_a_timeout() -> None:
    cluster = JournalCluster(node_count=4)
    start_segment(cluster)
    leader, follower, _, unrelated = cluster.nodes
    follower.crash()
    leader.journal.handle_link_reset(unrelated.process_id)
    cluster.advance_time(0.7)
    assert leader.journal.is_peer_failing(follower.process_id) and leader.journal.is_peer_failing(unrelated.process_id)

    cluster.advance_time(5)
    assert leader.journal.is_peer_failing(follower.process_id)
    assert not leader.journal.is_peer_failing(unrelated.process_id)
    follower.start(MemoryDisk())
    cluster.advance_time(0.15)
    assert not leader.journal.is_peer_failing(follower.process_id)


def test_transfer_needs_no_timeout_and_keeps_entries_in_flight() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, unreachable, successor = cluster.nodes
    unreachable.crash()
    cluster.reset_links(unreachable)
    leader.journal.transfer_leadership(segment_id)
    leader.journal.propose_entry(segment_id, b"second")
    assert leader.led_segment_ids == [segment_id]
    cluster.settle()

    assert cluster.get_leader(segment_id) is successor
    assert successor.list_applied(segment_id) == [b"first", b"second"]
    assert leader.journal.get_leader(segment_id) == successor.process_id


def test_leader_stays_when_no_follower_can_take_over() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, first, second = cluster.nodes
    first.crash()
    cluster.reset_links(first)
    second.restart()
    cluster.advance_time(0.2)
    leader.journal.transfer_leadership(segment_id)
    cluster.settle()

    assert cluster.get_leader(segment_id) is leader


def test_send_window_bounds_what_a_slow_follower_receives() -> None:
    cluster = JournalCluster(config=JournalConfig(journal_window_bytes=10_000, journal_buffer_bytes=200_000))
    segment_id = start_segment(cluster)
    leader, follower, _ = cluster.nodes
    follower.stalled_queues.add("log")
    for index in range(100):
        cluster.commit_entry(segment_id, bytes([index]) * 1000)

    position = follower.journal.get_log_position(segment_id)
    assert position is not None and position.last_index <= 12
    for index in range(100):
        cluster.commit_entry(segment_id, bytes([index]) * 5000)
    assert sum(len(entry.payload) for entry in leader.journal._replicas[segment_id].log._entries) <= 200_000
    cluster.assert_convergence(segment_id)


def test_empty_disk_catches_up_newest_first_while_new_segments_commit() -> None:
    cluster = JournalCluster()
    leader, follower, third = cluster.nodes
    segment_ids = []
    for _ in range(3):
        segment_ids.append(leader.open_segment(follower, third))
        for index in range(100):
            cluster.commit_entry(segment_ids[-1], bytes([index]) * 50_000)
        cluster.advance_time(1)
    follower.restart(MemoryDisk())
    cluster.draw_write_delay = lambda: 0.02
    cluster.advance_time(0.15)
    new_segment_id = leader.open_segment(follower, third)
    cluster.is_dropped = lambda packet: packet.receiver is third and packet.message.segment_id == new_segment_id
    cluster.commit_entry(new_segment_id, b"new")
    assert follower.journal.get_phase(new_segment_id) == "active" and not follower.journal.is_recovered()

    cluster.heal()
    cluster.run_until(lambda: follower.journal.get_phase(segment_ids[2]) == "active")
    assert follower.journal.get_phase(segment_ids[0]) == "recovering"
    cluster.run_until(follower.journal.is_recovered)
    assert all(follower.list_applied(key) == cluster.committed[key] for key in segment_ids)


def test_replay_after_a_restart_is_split_over_several_flushes() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, follower, _ = cluster.nodes
    for index in range(1000):
        leader.journal.propose_entry(segment_id, b"%d" % index)
    cluster.settle()
    follower.restart()
    applied_counts = []
    flush = follower.journal.flush

    def count_applied_entries() -> None:
        flush()
        applied_counts.append(len(follower.list_applied(segment_id)))

    follower.journal.flush = count_applied_entries
    cluster.run_until(follower.journal.is_recovered)

    assert len(set(applied_counts)) >= 4 and applied_counts[-1] == 1001


def test_corrupt_entry_is_never_replicated_and_is_repaired() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader, _, lagging = cluster.nodes
    cluster.isolate(lagging)
    cluster.commit_entry(segment_id, b"second")
    data = next(data for name, data in leader.disk.files.items() if name.endswith(".log"))
    data[data.index(b"second")] ^= 1

    cluster.assert_convergence(segment_id)
    assert lagging.list_applied(segment_id) == [b"first", b"second", b"after the faults"]
    leader.restart()
    assert leader.journal.get_statistics().corruption_count == 1
    cluster.run_until(lambda: leader.list_applied(segment_id) == lagging.list_applied(segment_id))


def test_messages_of_non_members_are_ignored() -> None:
    cluster = JournalCluster(node_count=4)
    segment_id = start_segment(cluster)
    leader, follower, _, outsider = cluster.nodes
    envelope = segment_id, (1, 2, 3), build_first_configuration(segment_id), 4, 9, (0, 0, 0)
    follower.journal.receive_message(outsider.process_id, Append(*envelope, 0, 0, [], 0, None, 0))
    outsider.journal.receive_message(leader.process_id, TermQuery(*envelope))

    assert outsider.journal.get_phase(segment_id) == "unknown"
    assert follower.journal.get_leader(segment_id) == leader.process_id


def test_statistics_count_segments_commits_and_bytes() -> None:
    cluster = JournalCluster()
    leader = cluster.nodes[0]
    leader.journal.close_segment(start_segment(cluster))
    start_segment(cluster)

    statistics = leader.journal.get_statistics()
    assert statistics.segment_counts == {"recovering": 0, "active": 1, "closed": 1, "deleted": 0}
    assert statistics.led_segment_count == 1 and sum(statistics.commit_durations.bucket_counts) == 2
    assert statistics.log_bytes > 0 and statistics.archive_bytes > 0


def test_election_completes_when_every_sync_takes_longer_than_the_timeout() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    cluster.draw_write_delay = lambda: 1.3
    cluster.nodes[0].crash()

    cluster.commit_entry(segment_id, b"second")


def test_follower_with_a_failed_disk_buffers_a_bounded_amount_over_many_segments() -> None:
    cluster = JournalCluster(config=JournalConfig(journal_buffer_bytes=20_000))
    follower = cluster.nodes[1]
    follower.stalled_queues.add("log")
    segment_ids = []
    for _ in range(10):
        segment_ids.append(start_segment(cluster))
        for index in range(10):
            cluster.commit_entry(segment_ids[-1], bytes([index]) * 1000)

    assert sum(follower.journal.get_log_position(key).last_index for key in segment_ids) < 25
    cluster.assert_convergence(segment_ids[-1])


@pytest.mark.parametrize("buffer_bytes", [0, 10, 1000])
def test_scan_restores_records_that_cross_its_buffer(buffer_bytes: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(write_ahead_log, "SCAN_BUFFER_BYTES", buffer_bytes)
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    leader = cluster.nodes[0]
    for size_bytes in range(1, 2000, 37):
        leader.journal.propose_entry(segment_id, b"x" * size_bytes)
    cluster.settle()
    position = leader.journal.get_log_position(segment_id)

    leader.restart()

    assert leader.journal.get_log_position(segment_id) == position
    assert leader.journal.get_statistics().corruption_count == 0


def test_new_leader_replays_for_as_long_as_other_work_took() -> None:
    cluster = JournalCluster()
    segment_id = start_segment(cluster)
    for index in range(5000):
        cluster.nodes[0].journal.propose_entry(segment_id, b"%d" % index)
    cluster.advance_time(1)
    flush_counts = Counter()

    def count_replaying_flushes(node: Node, flush: Callable[[], None]) -> None:
        applied_count = len(node.list_applied(segment_id))
        flush()
        flush_counts[node] += len(node.list_applied(segment_id)) > applied_count

    for node in cluster.nodes:
        node.restart()
        node.is_paused = True
        node.journal.flush = partial(count_replaying_flushes, node, node.journal.flush)
    cluster.advance_time(0.1)
    cluster.heal()

    assert flush_counts[cluster.wait_for_leader(segment_id)] == 1
