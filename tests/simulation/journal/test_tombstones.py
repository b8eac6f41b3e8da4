"""A process says that a segment has expired only if it has, whatever its age and its opener's clock."""

import pytest

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.deletion.tombstones import RANGE_BYTES
from nobleflow.journal.storage.catalog import Catalog, encode_catalog
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster, Node
from tests.support.simulation.memory_storage import MemoryDisk

SEGMENT_COUNT = 1100


@pytest.fixture
def cluster() -> JournalCluster:
    return JournalCluster(node_count=6, config=JournalConfig(retention_seconds=1))


def expire_segments(opener: Node, *followers: Node) -> list[SegmentId]:
    segment_ids = []
    for _ in range(SEGMENT_COUNT):
        segment_ids.append(opener.open_segment(*followers))
        opener.journal.close_segment(segment_ids[-1])
        opener.cluster.settle()
    opener.cluster.advance_time(3)
    assert opener.journal.get_phase(segment_ids[0]) == "deleted"
    return segment_ids


def replace_member(cluster: JournalCluster, segment_id: SegmentId, retained: Node, added: Node) -> None:
    cluster.wait_for_leader(segment_id).journal.propose_configuration(segment_id, retained.process_id, added.member)
    cluster.run_until(lambda: added.journal.get_phase(segment_id) == "active")
    cluster.advance_time(0.3)


def open_live_segment(opener: Node, *followers: Node) -> SegmentId:
    segment_id = opener.open_segment(*followers)
    opener.cluster.commit_entry(segment_id, b"live")
    opener.cluster.advance_time(1)
    return segment_id


def test_old_open_segment_is_not_expired_and_gets_new_members(cluster: JournalCluster) -> None:
    opener, first, second, third, fourth, _ = cluster.nodes
    segment_id = open_live_segment(opener, first, second)
    expire_segments(opener, third, fourth)

    assert third.journal.get_phase(segment_id) == "unknown"
    replace_member(cluster, segment_id, first, third)
    assert third.list_applied(segment_id) == [b"live"]


def test_stale_member_cannot_delete_a_live_segment(cluster: JournalCluster) -> None:
    """Both peers of the stale member have left the segment, and have seen many newer ones expire."""
    opener, first, stale, third, fourth, fifth = cluster.nodes
    segment_id = open_live_segment(opener, first, stale)
    stale.crash()
    replace_member(cluster, segment_id, first, third)
    replace_member(cluster, segment_id, third, fourth)
    opener.journal.transfer_leadership(segment_id)
    leader = cluster.wait_for_leader(segment_id, among=[third, fourth])
    follower = third if leader is fourth else fourth
    cluster.advance_time(0.3)
    replace_member(cluster, segment_id, follower, fifth)
    expire_segments(opener, first, third)
    cluster.is_dropped = lambda packet: packet.receiver is stale and packet.sender not in (opener, first)
    stale.start()
    cluster.advance_time(1)
    cluster.heal()
    leader.journal.propose_configuration(segment_id, follower.process_id, stale.member)
    cluster.advance_time(5)

    assert [node.journal.get_phase(segment_id) for node in (leader, follower, stale)] == ["active"] * 3
    assert stale.list_applied(segment_id) == [b"live"]


@pytest.mark.parametrize("skews_seconds", [(86_400, 0), (0, -86_400)], ids=["corrected", "slow"])
def test_clock_step_of_the_opener_expires_no_segment(cluster: JournalCluster, skews_seconds: tuple[int, int]) -> None:
    opener, *followers = members = cluster.nodes[:3]
    opener.clock.skew_seconds = skews_seconds[0]
    expire_segments(opener, *followers)
    opener.clock.skew_seconds = skews_seconds[1]
    segment_id = open_live_segment(opener, *followers)

    assert [node.list_applied(segment_id) for node in members] == [[b"live"]] * 3


def test_tombstones_take_constant_space_and_survive_the_replacement_of_every_disk(cluster: JournalCluster) -> None:
    members = cluster.nodes[:3]
    open_live_segment(*members)
    segment_ids = expire_segments(*members)
    for node in members:
        node.restart(MemoryDisk())
        cluster.advance_time(4)

    for node in members:
        node.restart()
        assert {node.journal.get_phase(segment_id) for segment_id in segment_ids} == {"deleted"}
        assert len(node.disk.files["catalog"]) - len(node.journal.get_retained_serials().ranges) < 100
        assert (
            len(node.journal.get_tombstones().ranges) == len(node.journal.get_retained_serials().ranges) == RANGE_BYTES
        )


def expire_without_third_member(cluster: JournalCluster, *, is_closed: bool = False) -> SegmentId:
    opener, follower, absent = cluster.nodes[:3]
    segment_id = open_live_segment(opener, follower, absent)
    if not is_closed:
        absent.crash()
    opener.journal.close_segment(segment_id)
    cluster.advance_time(0.2)
    if is_closed:
        absent.crash()
    cluster.advance_time(15)
    assert opener.journal.get_phase(segment_id) == "deleted"
    return segment_id


def test_tombstones_survive_new_disks_in_an_idle_cluster(cluster: JournalCluster) -> None:
    segment_id = expire_without_third_member(cluster)
    for node in [node for node in cluster.nodes if node.is_up]:
        node.restart(MemoryDisk())
        cluster.advance_time(2)
    cluster.heal()

    cluster.run_until(lambda: {node.journal.get_phase(segment_id) for node in cluster.nodes} == {"deleted"})


def test_processes_that_never_held_a_segment_end_a_stale_copy(cluster: JournalCluster) -> None:
    opener, follower, absent = cluster.nodes[:3]
    segment_id = expire_without_third_member(cluster)
    opener.crash()
    follower.crash()
    absent.start()

    cluster.run_until(lambda: absent.journal.get_phase(segment_id) == "deleted" and absent.journal.is_recovered())


def test_other_processes_remember_a_segment_until_it_expires(cluster: JournalCluster) -> None:
    opener, other = cluster.nodes[0], cluster.nodes[-1]
    segment_id = open_live_segment(*cluster.nodes[:3])
    cluster.advance_time(1)
    other.restart()
    assert segment_id in other.journal.get_retained_serials()

    opener.journal.close_segment(segment_id)
    cluster.run_until(lambda: not other.journal.get_retained_serials().ranges)


def restart_with_horizon(node: Node, opener: Node) -> None:
    """Its catalog is one of format 2 that has dropped the tombstones of `opener`, whose segments all have time 0."""
    node.crash()
    node.disk.files["catalog"] = bytearray(encode_catalog(Catalog(format_2_horizons={opener.process_id: 0})))
    node.start()


@pytest.mark.parametrize("is_closed", [False, True], ids=["open", "closed"])
def test_horizons_of_format_2_end_a_stale_copy(is_closed: bool) -> None:
    cluster = JournalCluster(config=JournalConfig(retention_seconds=1))
    segment_id = expire_without_third_member(cluster, is_closed=is_closed)
    for node in cluster.nodes[:2]:
        restart_with_horizon(node, cluster.nodes[0])
    cluster.heal()
    cluster.advance_time(0.3)

    assert cluster.nodes[2].journal.get_phase(segment_id) == "deleted" and not cluster.takeover_count


def test_horizons_of_format_2_do_not_end_a_live_segment() -> None:
    cluster = JournalCluster()
    opener, follower, absent = cluster.nodes
    for node in cluster.nodes:
        restart_with_horizon(node, opener)
    absent.crash()
    segment_id = open_live_segment(opener, follower, absent)

    cluster.assert_convergence(segment_id)
