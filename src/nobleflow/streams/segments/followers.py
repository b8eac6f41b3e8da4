"""Chooses the two followers of a new segment, and the replacement of a member that has failed."""

from collections.abc import Callable, Collection, Iterable, Sequence
from hashlib import blake2s
from itertools import chain
from operator import attrgetter

from nobleflow.cluster.interface import Peer, ProcessInfo
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId, SegmentId

_NEAREST_CANDIDATE_COUNT = 3


def select_followers(
    info: ProcessInfo, peers: Sequence[Peer], is_healthy: Callable[[Peer], bool]
) -> tuple[Peer, Peer] | None:
    """Return processes of two other routers. The first is healthy, and takes the segment over if this process fails.

    Health counts most, then a zone that the segment lacks, then not being slow, then the order of `peers`, which is
    that of the ring.
    """
    candidates = [peer for peer in peers if peer.info.router_id != info.router_id and not peer.info.is_retiring]
    candidates.sort(key=lambda peer: peer.load.is_slow)

    def find_peer(is_usable: Callable[[Peer], bool], *zones: str) -> Peer | None:
        other_zones_first = chain((peer for peer in candidates if peer.info.zone not in zones), candidates)
        return next(filter(is_usable, other_zones_first), None)

    def rank_dead_peer(peer: Peer) -> tuple[bool, bool, float]:
        """The likeliest to return is the greatest. Its router rarely returns with fewer processes than this one has."""
        has_same_index = (peer.info.process_id - info.process_id) % MAX_PROCESSES_PER_ROUTER == 0
        return not peer.is_retired, has_same_index, peer.heartbeat_time

    if (first := find_peer(is_healthy, info.zone)) is None:
        return None
    candidates = [peer for peer in candidates if peer.info.router_id != first.info.router_id]
    for is_usable in (is_healthy, attrgetter("is_alive")):
        if second := find_peer(is_usable, info.zone, first.info.zone):
            return first, second
    return (first, max(candidates, key=rank_dead_peer)) if candidates else None


def select_replacement(
    segment_id: SegmentId,
    holders: Sequence[ProcessInfo],
    candidates: Iterable[ProcessInfo],
    former_ids: Collection[ProcessId],
) -> ProcessInfo | None:
    """Return a process of another router than those of `holders`, if there is one. `candidates` has the nearest first.

    Another zone comes first, and then a former member, because it may still have the data. The segment id spreads the
    copying over the nearest of the rest, and gives every holder the same answer.
    """
    router_ids, zones = {holder.router_id for holder in holders}, {holder.zone for holder in holders}
    by_rank: dict[tuple[bool, bool], list[ProcessInfo]] = {}
    for info in candidates:
        if info.router_id not in router_ids:
            by_rank.setdefault((info.zone not in zones, info.process_id in former_ids), []).append(info)
    nearest = by_rank[max(by_rank)][:_NEAREST_CANDIDATE_COUNT] if by_rank else []
    return max(nearest, key=lambda info: blake2s(segment_id + info.process_id.to_bytes(5)).digest(), default=None)
