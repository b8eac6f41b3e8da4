"""A slow disk is avoided only while the cluster has enough quick ones. See journal/slow-disks.md."""

from collections.abc import Sequence

from nobleflow.cluster.interface import Peer, ProcessInfo

_QUORUM_COUNT = 2


def needs_slow_disks(info: ProcessInfo, peers: Sequence[Peer]) -> bool:
    """For a process whose disk is slow: return whether the routers with quick ones are a minority, or no quorum."""
    peers = [peer for peer in peers if peer.is_alive and not (peer.load.is_draining or peer.info.is_retiring)]
    router_ids = {info.router_id, *(peer.info.router_id for peer in peers)}
    # A router's processes share its disk, and an idle one has not noticed that it is slow.
    slow_ids = {peer.info.router_id for peer in peers if peer.load.has_slow_disk or not peer.load.accepts_segments}
    quick_count = len(router_ids - slow_ids - {info.router_id})
    return quick_count < _QUORUM_COUNT or 2 * quick_count < len(router_ids)
