"""Chooses the two followers of a new segment, and the replacement of a member that has failed."""

from collections.abc import Callable, Collection, Sequence
from hashlib import blake2s
from typing import TypeVar

from nobleflow.cluster.interface import Peer, ProcessInfo
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId, SegmentId

Item = TypeVar("Item")


def select_followers(
    info: ProcessInfo, peers: Sequence[Peer], is_healthy: Callable[[Peer], bool]
) -> tuple[Peer, Peer] | None:
    """Return processes of two other routers, or None unless at least one of them is healthy.

    Routers form a ring, and each process of a router starts two steps further along it. So every process follows
    about two others, a dead router's streams spread over many survivors, and the choice is stable.
    """
    process_index = info.process_id % MAX_PROCESSES_PER_ROUTER
    peers_by_router: dict[str, list[Peer]] = {}
    for peer in sorted(peers, key=lambda peer: peer.info.process_id):
        if peer.info.router_id != info.router_id and not peer.info.is_retiring:
            peers_by_router.setdefault(peer.info.router_id, []).append(peer)
    if len(peers_by_router) < 2:
        return None
    router_ids = sorted(peers_by_router, key=lambda router_id: (router_id < info.router_id, router_id))
    candidates = [
        peer
        for router_id in _rotate(router_ids, 2 * process_index)
        for peer in _rotate(peers_by_router[router_id], process_index)
    ]
    first = max(candidates, key=lambda peer: (is_healthy(peer), peer.info.zone != info.zone))
    second = max(
        (peer for peer in candidates if peer.info.router_id != first.info.router_id),
        key=lambda peer: (is_healthy(peer), peer.is_alive, peer.info.zone not in (info.zone, first.info.zone)),
    )
    return (first, second) if is_healthy(first) else None


def select_replacement(
    segment_id: SegmentId,
    holders: Sequence[ProcessInfo],
    candidates: Sequence[ProcessInfo],
    former_ids: Collection[ProcessId],
) -> ProcessInfo | None:
    """Return a process of another router than those of `holders`, if there is one.

    A former member comes first, because it may still have the data, and then another zone. Rendezvous hashing spreads
    the rest of the copying over the cluster, and gives every holder the same answer.
    """
    router_ids, zones = {holder.router_id for holder in holders}, {holder.zone for holder in holders}

    def rank_candidate(info: ProcessInfo) -> tuple[bool, bool, bytes]:
        digest = blake2s(segment_id + info.process_id.to_bytes(5)).digest()
        return info.process_id in former_ids, info.zone not in zones, digest

    return max((info for info in candidates if info.router_id not in router_ids), key=rank_candidate, default=None)


def _rotate(items: list[Item], step_count: int) -> list[Item]:
    index = step_count % len(items)
    return items[index:] + items[:index]
