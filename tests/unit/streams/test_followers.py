from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.topology import build_topology
from nobleflow.protocol.identifiers import build_process_id
from nobleflow.streams.segments.followers import select_followers


def build_peers(process_counts, zones="a"):
    return [
        SimpleNamespace(
            info=ProcessInfo(
                build_process_id(f"r{router}", index), f"r{router}", 1, zones[router % len(zones)], "", "", ""
            ),
            load=ProcessLoad(),
            is_alive=True,
            is_retired=False,
            heartbeat_time=0.0,
        )
        for router, process_count in enumerate(process_counts)
        for index in range(process_count)
    ]


def get_topology(peer, peers):
    return build_topology(peer.info, {other.info.process_id: other for other in peers if other is not peer})


def select_pair(peer, peers):
    return select_followers(peer.info, get_topology(peer, peers).peers, lambda other: other.is_alive)


def list_member_sets(peers):
    return [(peer, *select_pair(peer, peers)) for peer in peers if peer.is_alive]


@pytest.mark.parametrize(("router_count", "zones"), [(24, "a"), (15, "abc")])
def test_each_process_is_the_first_follower_of_one_neighbor_on_another_router(router_count, zones):
    peers = build_peers([4] * router_count, zones)
    member_sets = list_member_sets(peers)

    assert all(len({member.info.router_id for member in members}) == 3 for members in member_sets)
    assert all(member in get_topology(leader, peers).neighbors for leader, *pair in member_sets for member in pair)
    assert set(Counter(members[1].info for members in member_sets).values()) == {1}


@pytest.mark.parametrize("zones", ["a", "ab", "abc"])
@pytest.mark.parametrize("router_count", [16, 24, 32])
def test_segments_of_a_router_are_taken_over_by_different_machines(router_count, zones):
    """With two zones of up to 12 routers, some groups of the ring rotate in step. See journal/two-followers.md."""
    member_sets, machine_counts = list_member_sets(build_peers([4] * router_count, zones)), Counter()
    for index in range(router_count):
        pairs = [pair for leader, *pair in member_sets if leader.info.router_id == f"r{index}"]
        assert len({follower.info for pair in pairs for follower in pair}) == 8
        machine_counts[len({first.info.router_id for first, _ in pairs})] += 1

    exceptions = {(16, "ab"): {4: 8, 2: 4, 1: 4}, (24, "ab"): {4: 18, 2: 6}}
    assert machine_counts == exceptions.get((router_count, zones), {4: router_count})


@pytest.mark.parametrize("zones", ["abc", "aaaaabbc"])
def test_members_are_in_three_zones(zones):
    member_sets = list_member_sets(build_peers([2] * 8, zones))
    assert all(len({member.info.zone for member in members}) == 3 for members in member_sets)


def test_routers_of_different_sizes_follow_about_equally_per_process():
    peers = build_peers([1, 1, 2, 2, 4, 4, 8, 8, 16])
    member_sets = list_member_sets(peers)

    assert all(len({member.info.router_id for member in members}) == 3 for members in member_sets)
    follower_counts = Counter(member.info for members in member_sets for member in members[1:])
    assert max(follower_counts.values()) <= 1.5 * follower_counts.total() / len(peers)


def test_neighbors_are_mutual_and_skip_a_dead_router():
    peers = build_peers([1, 2, 4, 4, 8] * 3, "abc")
    for peer in peers:
        peer.is_alive = peer.info.router_id != "r3"
    pairs = {
        (peer.info, other.info) for peer in peers if peer.is_alive for other in get_topology(peer, peers).neighbors
    }

    assert pairs == {(second, first) for first, second in pairs}
    assert len(set(Counter(first for first, _ in pairs).values())) == 1


def test_retiring_process_is_not_chosen_while_the_rest_of_its_router_starts():
    leader, _, first, second, starting, retiring = peers = build_peers([2] * 3)
    starting.is_alive, retiring.info = False, replace(retiring.info, is_retiring=True)

    assert select_pair(leader, peers) in [(first, starting), (second, starting)]


def test_dead_router_is_the_third_member_but_never_the_second():
    own, second, third = peers = build_peers([1] * 3)
    second.is_alive = False
    assert select_pair(own, peers) == (third, second)
    third.is_alive = False
    assert select_pair(own, peers) is None


def test_slow_process_follows_only_if_no_other_can():
    for router_count, expected_count in ((4, 0), (3, 2)):
        slow_peer, *peers = all_peers = build_peers([1] * router_count)
        slow_peer.load = ProcessLoad(is_slow=True)
        pairs = [select_pair(peer, all_peers) for peer in peers]
        assert sum(first is slow_peer for first, _ in pairs) == 0
        assert sum(second is slow_peer for _, second in pairs) == expected_count
