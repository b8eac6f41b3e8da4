"""The journal's traffic stays bounded for quiet segments, failed lookups and a returning process."""

from collections import Counter
from unittest.mock import patch

import pytest

from benchmarks.journal_scale import count_bytes, measure_catch_up, record_packets
from nobleflow.journal.messages import Heartbeat, HeartbeatReply, SegmentClosed
from nobleflow.protocol.identifiers import build_segment_id
from tests.simulation.journal.cluster import JournalCluster, Node
from tests.support.simulation.journal_compaction import PAYLOADS
from tests.support.simulation.journal_scenarios import close_segment, fill_segment
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.fixture
def cluster() -> JournalCluster:
    """Its first node leads 20 quiet segments."""
    cluster = JournalCluster()
    for _ in range(20):
        cluster.commit_entry(cluster.nodes[0].open_segment(*cluster.nodes[1:]), b"entry")
    cluster.advance_time(10)
    return cluster


def test_one_heartbeat_for_each_follower_covers_all_quiet_segments(cluster: JournalCluster) -> None:
    packets = record_packets(cluster)
    cluster.advance_time(1)
    assert {type(packet.message) for _, packet in packets} == {Heartbeat, HeartbeatReply} and len(packets) <= 40
    for segment_id in cluster.committed:
        assert cluster.nodes[0].journal.can_commit(segment_id)
        cluster.commit_entry(segment_id, b"later")
    assert cluster.takeover_count == 0


def test_empty_disk_learns_of_quiet_segments(cluster: JournalCluster) -> None:
    cluster.nodes[1].restart(MemoryDisk())
    cluster.advance_time(0.3)
    assert [cluster.nodes[1].list_applied(segment_id) for segment_id in cluster.committed] == [[b"entry"]] * 20


def test_isolated_leader_of_quiet_segments_steps_down(cluster: JournalCluster) -> None:
    cluster.isolate(cluster.nodes[0])
    assert cluster.run_until(lambda: not cluster.nodes[0].led_segment_ids) < 0.9


def test_returning_process_catches_up_at_the_configured_rate() -> None:
    figures = measure_catch_up()
    assert figures["peak_mebibytes_in_1_s"] < 10 and figures["seconds"] < 11


def add_cpu_cost(node: Node, method_name: str, cost_seconds: float) -> Counter[float]:
    """Make each call of an observer's method advance the node's clock. Return the cost in each loop iteration."""
    costs, method = Counter(), getattr(node, method_name)

    def call_method(*arguments):
        costs[node.cluster.now] += cost_seconds
        return method(*arguments)

    setattr(node, method_name, call_method)
    node.clock.monotonic = lambda: node.clock.now + costs.total()
    return costs


def test_snapshots_of_many_segments_take_a_bounded_share_of_each_loop_iteration() -> None:
    cluster = JournalCluster()
    sender, _, receiver = cluster.nodes
    segment_ids = [fill_segment(cluster, PAYLOADS) for _ in range(30)]
    costs = add_cpu_cost(sender, "build_snapshot", 0.004), add_cpu_cost(receiver, "restore_snapshot", 0.004)
    receiver.restart(MemoryDisk())
    receiver.stalled_queues.add("archive")
    cluster.advance_time(2)
    cluster.heal()
    cluster.run_until(lambda: all(receiver.list_applied(segment_id) == PAYLOADS for segment_id in segment_ids))

    for seconds in costs:
        assert max(seconds.values()) < 0.01
        assert 30 * 0.004 <= round(seconds.total(), 3) < 0.13 * (max(seconds) - min(seconds))


def test_process_sends_to_all_new_holders_together_at_the_configured_rate() -> None:
    cluster = JournalCluster(node_count=9)
    segment_id = close_segment(cluster, fill_segment(cluster, [bytes([index]) * 100_000 for index in range(40)]))
    cluster.advance_time(2)
    sender, new_holders = cluster.nodes[0], cluster.nodes[3:]
    packets = record_packets(cluster)
    for node in new_holders:
        node.journal._anti_entropy.prefer_source(segment_id, sender.process_id)
        sender.journal.add_holder(segment_id, node.process_id)
    seconds = cluster.run_until(lambda: all(node.journal.get_phase(segment_id) == "closed" for node in new_holders))

    sizes = Counter()
    for time, packet in packets:
        sizes[time] += count_bytes(packet) * (packet.sender is sender)
    assert max(sizes.values()) < 1 << 20
    assert 0.8 < sizes.total() / seconds / cluster.config.journal_catch_up_bytes_per_second < 1.1


def test_adopting_closed_segments_does_not_count_down_the_earlier_ones():
    cluster = JournalCluster()
    node, peer, _ = cluster.nodes
    member_ids, store = tuple(item.process_id for item in cluster.nodes), node.journal._store
    with patch.object(store, "_count_down_retention", wraps=store._count_down_retention) as count_down:
        for _ in range(100):
            notice = SegmentClosed(build_segment_id(member_ids, 0, cluster.random), 1, 1, 0, 600)
            node.journal.receive_message(peer.process_id, notice)

    assert len(node.journal.list_closed_segments()) == 100 and count_down.call_count <= 1
