"""The journal's traffic stays bounded for quiet segments, failed lookups and a returning process."""

import pytest

from benchmarks.journal_scale import measure_catch_up, record_packets
from nobleflow.journal.messages import Heartbeat, HeartbeatReply
from tests.simulation.journal_cluster import JournalCluster
from tests.simulation.memory_storage import MemoryDisk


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
