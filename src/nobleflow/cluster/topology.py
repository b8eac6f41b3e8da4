"""Which processes exchange frames in every tick. See journal/cells.md."""

from collections import defaultdict
from collections.abc import Iterable
from typing import TypeVar

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.protocol.identifiers import ProcessId

NEIGHBOR_DISTANCE = 3
"""A process's neighbors are this many live processes on each side of it on the ring."""

Item = TypeVar("Item")


def build_ring(infos: Iterable[ProcessInfo]) -> list[ProcessId]:
    """Order the processes so that those of each zone, and those of each router, are evenly spaced."""
    zones: dict[str, dict[str, list[ProcessId]]] = defaultdict(lambda: defaultdict(list))
    for zone, router_id, process_id in sorted((info.zone, info.router_id, info.process_id) for info in infos):
        zones[zone][router_id].append(process_id)
    return _interleave_groups([_interleave_groups(list(routers.values())) for routers in zones.values()])


def select_neighbors(successors: list[Item]) -> list[Item]:
    """Return the nearest of `successors`, which are all other processes in the ring's order, from this one on."""
    if len(successors) <= 2 * NEIGHBOR_DISTANCE:
        return successors
    return successors[:NEIGHBOR_DISTANCE] + successors[-NEIGHBOR_DISTANCE:]


def _interleave_groups(groups: list[list[ProcessId]]) -> list[ProcessId]:
    positions = {
        process_id: (index + group_index / len(groups)) / len(group)
        for group_index, group in enumerate(groups)
        for index, process_id in enumerate(group)
    }
    return sorted(positions, key=positions.__getitem__)
