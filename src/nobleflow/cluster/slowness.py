"""Decides whether this process is slow: far later than the others, in its timers or on several of its links.

Peers avoid a slow process, and it sends its workers and new clients away. Only a minority can be slow, and load is
moved only into headroom, so the rule cannot feed itself. See journal/slow-routers.md.
"""

import logging
from math import inf
from statistics import fmean, median_low

from nobleflow.cluster.congestion import ROUTERS_PER_SLOW_ROUTER
from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo

MIN_SLOW_SCORE = 3.0
"""The score counts the late reviews of about the last 7 s, of four a second."""
MIN_SLOW_SECONDS = 30.0
"""Since the score was last above `_MAX_RECOVERED_SCORE`. Without its load, a slow process may look healthy."""
_MAX_RECOVERED_SCORE = 1.5
"""Above that of a single pause."""
_OUTLIER_FACTOR = 3.0
"""Of most peers' scores."""
_CONFIRMATION_SECONDS = 1.0
"""A fault that all processes share has raised their scores by then."""
_MAX_SHEDDING_BUSY_RATIO = 0.9
"""The mean that the other processes may reach with the load of the slow ones."""
_MIN_STREAM_COUNT = 128
"""Of the cluster. With fewer, too few frames are sent for a comparison."""
_MIN_VERSION = 3
"""An earlier release drops the scores from the gossip, and would send the workers back."""

logger = logging.getLogger(__name__)


class SlownessMonitor:
    def __init__(self, info: ProcessInfo, membership: MembershipView) -> None:
        self.late_score = 0.0
        self.is_slow = False
        self.can_shed_load = False
        """This process is slow, and the others have the CPU time for its load."""
        self._info = info
        self._membership = membership
        self._slow_until, self._late_since = -inf, inf

    def review_scores(self, stream_count: int, now: float) -> None:
        """Call it four times a second. `stream_count` is that of this process."""
        self.late_score = score = self._membership.congestion.compute_own_score()
        is_late = score >= (_MAX_RECOVERED_SCORE if self.is_slow else MIN_SLOW_SCORE)
        self._late_since = min(self._late_since, now) if is_late else inf
        if not (is_late or self.is_slow):
            return
        peers = [peer for peer in self._membership.list_peers() if peer.is_alive and not peer.info.is_retiring]
        median_score = median_low([score, *(peer.load.late_score for peer in peers)])
        stream_count += sum(peer.load.stream_count for peer in peers)
        has_scores = all(peer.info.versions.newest >= _MIN_VERSION for peer in peers)
        if has_scores and stream_count >= _MIN_STREAM_COUNT and 2 * self._count_punctual_peers(peers) > len(peers):
            self._slow_until = now + MIN_SLOW_SECONDS
        if not self._is_among_slowest(peers, now) or median_score > max(MIN_SLOW_SCORE, score / _OUTLIER_FACTOR):
            self._slow_until = -inf
        if self.is_slow != (now < self._slow_until):
            self.is_slow = not self.is_slow
            message = "this process is slower than its peers" if self.is_slow else "this process is no longer slow"
            logger.warning(message, extra={"late_score": round(score, 1), "median_score": round(median_score, 1)})
        self.can_shed_load = self.is_slow and self._has_headroom(peers)

    def _count_punctual_peers(self, peers: list[Peer]) -> int:
        """Only a later heartbeat counts, because a congestion of all routers also delays the gossip of their scores."""
        min_time, max_score = self._late_since + _CONFIRMATION_SECONDS, self.late_score / _OUTLIER_FACTOR
        return sum(peer.heartbeat_time >= min_time and peer.load.late_score <= max_score for peer in peers)

    def _is_among_slowest(self, peers: list[Peer], now: float) -> bool:
        """A process that is slow already precedes one that would become so, so that no two take turns."""
        own_router_id, own_rank = self._info.router_id, (self.is_slow, self.late_score, self._info.process_id)
        preceding_router_ids = {
            peer.info.router_id
            for peer in peers
            if peer.load.is_slow and (True, peer.load.late_score, peer.info.process_id) > own_rank
        }
        # Over lossy links a healthy peer times out now and then, which must not shrink the cluster.
        router_ids = {
            peer.info.router_id
            for peer in self._membership.list_peers()
            if not peer.info.is_retiring and (peer.is_alive or peer.heartbeat_time > now - MIN_SLOW_SECONDS)
        }
        return (
            len(preceding_router_ids - {own_router_id}) < len({own_router_id, *router_ids}) // ROUTERS_PER_SLOW_ROUTER
        )

    def _has_headroom(self, peers: list[Peer]) -> bool:
        """Once the load has moved, the others' busy ratios include it."""
        ratios = [peer.load.busy_ratio for peer in peers if peer.load.is_serving and not peer.load.is_slow]
        if not ratios or self._membership.balancer.min_busy_ratio >= 1:
            return False
        growth_factor = 1.0 if self.can_shed_load else (1 + len(peers)) / len(ratios)
        return growth_factor * fmean(ratios) <= _MAX_SHEDDING_BUSY_RATIO
