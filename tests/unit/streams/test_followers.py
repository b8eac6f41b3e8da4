from collections import Counter
from types import SimpleNamespace

from msgspec.structs import replace

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.protocol.identifiers import build_process_id
from nobleflow.streams.followers import select_followers


def build_peers(router_count, process_count, zone_count=1):
    return [
        SimpleNamespace(
            info=ProcessInfo(
                build_process_id(f"r{router}", index), f"r{router}", 1, str(router % zone_count), "", "", ""
            ),
            is_alive=True,
        )
        for router in range(router_count)
        for index in range(process_count)
    ]


def select_for(peer, peers):
    return select_followers(peer.info, [other for other in peers if other is not peer], lambda other: other.is_alive)


def test_every_process_follows_two_others_on_other_routers():
    peers = build_peers(16, 4)
    selections = [(peer, *select_for(peer, peers)) for peer in peers]

    assert all(len({member.info.router_id for member in members}) == 3 for members in selections)
    assert set(Counter(member.info for members in selections for member in members[1:]).values()) == {2}
    assert len({member.info.router_id for members in selections[:4] for member in members[1:]}) == 8


def test_members_are_in_three_zones():
    peers = build_peers(8, 2, zone_count=3)
    assert all(len({member.info.zone for member in (peer, *select_for(peer, peers))}) == 3 for peer in peers)


def test_retiring_process_is_not_chosen_while_the_rest_of_its_router_starts():
    leader, _, healthy, _, starting, retiring = peers = build_peers(3, 2)
    starting.is_alive, retiring.info = False, replace(retiring.info, is_retiring=True)

    assert select_for(leader, peers) == (healthy, starting)


def test_dead_router_is_the_third_member_but_never_the_second():
    own, second, third = peers = build_peers(3, 1)
    second.is_alive = False
    assert select_for(own, peers) == (third, second)
    third.is_alive = False
    assert select_for(own, peers) is None
