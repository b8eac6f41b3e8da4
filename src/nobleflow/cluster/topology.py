"""Which processes exchange frames: neighbors in every tick, and gossip targets in turn. See journal/cells.md."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from math import ceil
from typing import Generic, TypeVar

from nobleflow.cluster.interface import Peer, ProcessInfo
from nobleflow.protocol.identifiers import ProcessId

NEIGHBOR_DISTANCE = 3
"""A process's neighbors are this many live processes on each side of it on the ring."""
GOSSIP_TARGET_COUNT = 4
_MIN_GROUP_COUNT = 3

PeerType = TypeVar("PeerType", bound=Peer)


@dataclass(frozen=True, slots=True)
class Topology(Generic[PeerType]):
    peers: list[PeerType]
    """All of them, once around the ring from this process, so the nearest are at both ends."""
    alive_peers: list[PeerType]
    """In the order of their ids, from that of this process on."""
    neighbors: list[PeerType]
    gossip_indexes: list[int]
    """Of `alive_peers`. Among N, the targets are 1, N^(1/4), N^(2/4) and N^(3/4) positions ahead."""


def build_topology(info: ProcessInfo, members: Mapping[ProcessId, PeerType]) -> Topology[PeerType]:
    ring = build_ring([info, *(member.info for member in members.values())])
    peers = [members[process_id] for process_id in _list_successors(ring, info.process_id)]
    neighbors = [peer for peer in peers if peer.is_alive and not peer.info.is_retiring]
    del neighbors[NEIGHBOR_DISTANCE:-NEIGHBOR_DISTANCE]
    alive_ids = sorted([info.process_id, *(peer.info.process_id for peer in peers if peer.is_alive)])
    alive_peers = [members[process_id] for process_id in _list_successors(alive_ids, info.process_id)]
    indexes = {round(len(alive_peers) ** (step / GOSSIP_TARGET_COUNT)) - 1 for step in range(GOSSIP_TARGET_COUNT)}
    return Topology(peers, alive_peers, neighbors, sorted(indexes) if alive_peers else [])


def list_nearest_peers(peers: Sequence[PeerType], origin_ids: Iterable[ProcessId]) -> list[PeerType]:
    """Order the live ones of `Topology.peers` by their distance from the first of `origin_ids` that is among `peers`.

    Without one, the origin is this process.
    """
    indexes = {peer.info.process_id: index for index, peer in enumerate(peers)}
    origin = next((indexes[key] for key in origin_ids if key in indexes), -1)
    ring_size = len(peers) + 1
    order = sorted(
        range(len(peers)), key=lambda index: min((index - origin) % ring_size, (origin - index) % ring_size + 0.5)
    )
    return [peers[index] for index in order if peers[index].is_alive]


def build_ring(infos: Iterable[ProcessInfo]) -> list[ProcessId]:
    """Order the processes so that those of each zone, and those of each router, are evenly spaced.

    Three or more groups of routers take turns. Each rotates at its own rate from one process index to the next, so the
    processes of a router have their neighbors on different machines.
    """
    zones: dict[str, dict[str, list[ProcessId]]] = defaultdict(lambda: defaultdict(list))
    for info in infos:
        zones[info.zone][info.router_id].append(info.process_id)
    zone_routers = [[sorted(routers[key]) for key in sorted(routers)] for _, routers in sorted(zones.items())]
    step = ceil(_MIN_GROUP_COUNT / len(zones))
    groups = [group for start in range(step) for routers in zone_routers if (group := routers[start::step])]
    return _interleave_lists([_interleave_lists(routers, rotation) for rotation, routers in enumerate(groups)], 0)


def _interleave_lists(lists: list[list[ProcessId]], rotation: int) -> list[ProcessId]:
    # Two processes of one router must stay two positions apart in their group, or they would share followers.
    rotation = min(rotation, max(len(lists) - 2, 0))
    positions = {
        process_id: (index + (list_index - rotation * index) % len(lists) / len(lists)) / len(process_ids)
        for list_index, process_ids in enumerate(lists)
        for index, process_id in enumerate(process_ids)
    }
    return sorted(positions, key=positions.__getitem__)


def _list_successors(ring: list[ProcessId], process_id: ProcessId) -> list[ProcessId]:
    index = ring.index(process_id)
    return ring[index + 1 :] + ring[:index]
