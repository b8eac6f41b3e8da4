"""Sends new clients from a busy process to its siblings, and from a busy router to other routers.

The share that is sent away is proportional to the busy ratio above a threshold. The rule integrates no error, so it
sends nothing as soon as the excess is gone. Open streams never move. See journal/load-balancing.md.
"""

import logging
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from math import ceil
from random import Random
from statistics import fmean
from typing import Generic, TypeVar

from msgspec.structs import replace

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo, ProcessLoad
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER

DEFAULT_MIN_BUSY_RATIO = 0.75
MAX_SHED_SHARE = 0.7
_MARGIN = 0.05
"""A busy ratio within this of the mean counts as equal to it."""
_PROPORTIONAL_BAND = 0.25
"""The excess busy ratio at which all clients would be sent away. A narrower band would amplify the ratio's noise."""
_MIN_READER_COUNT = 32
"""With fewer, a process is busy for another reason than its clients. The share has its full value at twice as many."""
_FULL_QUEUE_COUNT = 32
"""About half a second of a full process's new connections."""
_MIN_BUSY_RATIO = 0.001
"""In the gossip, 0 means that a process of an earlier release has not measured it, or has dropped the column."""
_BUSY_SMOOTHING = 1 / 8
_SLOW_SMOOTHING = 1 / 40
"""For what workers follow. A stream lasts about as long, and a worker's move costs more than a client's."""
_SAMPLES_PER_SECOND = 4
_SAMPLES_PER_CLUSTER_REVIEW = 8
_SAMPLES_PER_LOG_RECORD = 20

TargetType = TypeVar("TargetType")

logger = logging.getLogger(__name__)


class TrafficSplit(Generic[TargetType]):
    """Selects a target for `share` of the calls, at even intervals."""

    def __init__(self, random: Random) -> None:
        self.share = 0.0
        self._random = random
        self._weights: Mapping[TargetType, float] = {}
        self._remainder = 0.0

    def set_targets(self, share: float, weights: Mapping[TargetType, float]) -> None:
        self._weights = {target: weight for target, weight in weights.items() if weight > 0}
        self.share = share if self._weights else 0.0

    def keep_targets(self, targets: Container[TargetType]) -> None:
        self.set_targets(self.share, {target: weight for target, weight in self._weights.items() if target in targets})

    def select_target(self) -> TargetType | None:
        self._remainder += self.share
        if self._remainder < 1:
            return None
        self._remainder -= 1
        return self._random.choices(list(self._weights), list(self._weights.values()))[0]


class LoadBalancer:
    def __init__(self, info: ProcessInfo, membership: MembershipView, random: Random) -> None:
        self.min_busy_ratio = DEFAULT_MIN_BUSY_RATIO
        """No load is shifted below it."""
        self.client_connections: TrafficSplit[int] = TrafficSplit(random)
        """To the process indexes of siblings."""
        self.worker_connections: TrafficSplit[int] = TrafficSplit(random)
        """The same. The rebalancing of workers sets it."""
        self.closed_connections: TrafficSplit[bool] = TrafficSplit(random)
        """Responses after which the connection ends, because a reused one would keep its client on this process."""
        self.redirects: TrafficSplit[str] = TrafficSplit(random)
        """To the client URLs of other routers."""
        self.router_shed_share = 0.0
        """The share of its clients that the whole router should lose."""
        self.busy_ratio = self.mean_shed_share = self.mean_reader_count = 0.0
        self._info = info
        self._membership = membership
        self._peers: Sequence[Peer] = ()
        self._siblings: list[Peer] = []
        self._router_threshold = 1.0
        self._router_weights: dict[str, float] = {}
        self._samples_until_review = self._samples_until_log_record = self._diverted_sample_count = 0

    def divert_clients(self, seconds: float) -> None:
        """Pass every new client to a sibling for about `seconds`, to free the CPU for a takeover."""
        self._diverted_sample_count = max(self._diverted_sample_count, ceil(seconds * _SAMPLES_PER_SECOND))
        self.client_connections.set_targets(1.0, dict.fromkeys(self._read_sibling_ratios(), 1.0))

    def record_busy_ratio(self, ratio: float, reader_count: int, queued_count: int = 0) -> None:
        """Called four times a second, with the share of the time in which the event loop ran or waited for a CPU.

        That cannot show a demand beyond the CPU, so the `queued_count` connections that wait for it add to it.
        """
        ratio += min(queued_count / _FULL_QUEUE_COUNT, 1.0) * _PROPORTIONAL_BAND
        self.busy_ratio = max(self.busy_ratio + _BUSY_SMOOTHING * (ratio - self.busy_ratio), _MIN_BUSY_RATIO)
        self.mean_reader_count += _SLOW_SMOOTHING * (reader_count - self.mean_reader_count)
        sibling_ratios = self._read_sibling_ratios()
        self.worker_connections.keep_targets(sibling_ratios)
        router_ratio = fmean([self.busy_ratio, *sibling_ratios.values()])
        client_factor = min(max(reader_count / _MIN_READER_COUNT - 1, 0.0), 1.0)

        threshold = self._compute_threshold(router_ratio)
        weights = {index: threshold - _MARGIN - ratio for index, ratio in sibling_ratios.items()}
        sibling_share = client_factor * _compute_shed_share(self.busy_ratio, threshold)
        if sheds_all := self._membership.slowness.can_shed_load:
            sibling_share, weights = 1.0, dict.fromkeys(sibling_ratios, 1.0)
        self.client_connections.set_targets(sibling_share, weights)
        self.closed_connections.set_targets(self.client_connections.share, {True: 1.0})

        self._samples_until_review -= 1
        if (sheds_all or router_ratio > self.min_busy_ratio) and self._samples_until_review <= 0:
            self._samples_until_review = _SAMPLES_PER_CLUSTER_REVIEW
            self._review_cluster(router_ratio)
        self.router_shed_share = client_factor * _compute_shed_share(router_ratio, self._router_threshold)
        if sheds_all and not sibling_ratios:
            self.router_shed_share = 1.0
        self.redirects.set_targets(self.router_shed_share, self._router_weights)

        shed_share = 1 - (1 - self.client_connections.share) * (1 - self.router_shed_share)
        self.mean_shed_share += _SLOW_SMOOTHING * (shed_share - self.mean_shed_share)
        self._samples_until_log_record -= 1
        if shed_share and self._samples_until_log_record <= 0:
            self._samples_until_log_record = _SAMPLES_PER_LOG_RECORD
            fields = {
                "busy_ratio": round(self.busy_ratio, 2),
                "share_to_siblings": round(self.client_connections.share, 2),
                "share_to_routers": round(self.router_shed_share, 2),
                "reader_count": reader_count,
            }
            logger.info("new clients are sent elsewhere", extra=fields)
        if self._diverted_sample_count:  # It is brief, so workers do not follow it.
            self._diverted_sample_count -= 1
            self.divert_clients(0.0)

    def complete_load(self, load: ProcessLoad) -> ProcessLoad:
        """Return `load` with the measurements of this process."""
        return replace(
            load,
            busy_ratio=self.busy_ratio,
            mean_shed_share=self.mean_shed_share,
            mean_reader_count=self.mean_reader_count,
            late_score=self._membership.slowness.late_score,
            is_slow=self._membership.slowness.is_slow,
        )

    def _compute_threshold(self, mean_ratio: float) -> float:
        return max(self.min_busy_ratio, mean_ratio + _MARGIN)

    def _read_sibling_ratios(self) -> dict[int, float]:
        if (peers := self._membership.list_peers()) is not self._peers:
            self._peers = peers
            self._siblings = [peer for peer in peers if peer.info.router_id == self._info.router_id]
        return {
            peer.info.process_id % MAX_PROCESSES_PER_ROUTER: peer.load.busy_ratio
            for peer in self._siblings
            if peer.is_alive and peer.load.is_serving and peer.load.busy_ratio and not peer.load.is_slow
        }

    def _review_cluster(self, router_ratio: float) -> None:
        """It reads the load of every process, so only a busy router does it."""
        loads_by_url: defaultdict[str, list[ProcessLoad]] = defaultdict(list)
        ratios = [router_ratio] * (1 + len(self._siblings))
        for peer in self._membership.list_preferred_peers():
            if peer.info.router_id != self._info.router_id and peer.load.busy_ratio:
                loads_by_url[peer.info.client_url].append(peer.load)
                ratios.append(peer.load.busy_ratio)
        loads_by_url.pop(self._info.client_url, None)
        self._router_threshold = threshold = self._compute_threshold(fmean(ratios))
        self._router_weights = {
            url: sum(threshold - _MARGIN - load.busy_ratio for load in loads)
            for url, loads in loads_by_url.items()
            # A router that has restarted is idle until its workers return, and would relay all its streams.
            if any(pool.available_slot_count for load in loads for pool in load.pools.values())
        }


def _compute_shed_share(busy_ratio: float, threshold: float) -> float:
    return min(max((busy_ratio - threshold) / _PROPORTIONAL_BAND, 0.0), MAX_SHED_SHARE)


def compute_worker_weights(loads: Sequence[ProcessLoad]) -> list[float]:
    """Return each process's due share of the workers, relative to an equal one.

    Workers follow the clients, but only as far as the balancing has moved those. Otherwise a client that stays with
    one router would draw all workers there.
    """
    mean_count = fmean(load.mean_reader_count for load in loads)
    if not mean_count or not all(load.busy_ratio for load in loads):
        return [1.0] * len(loads)  # An earlier release aims at equal shares, and would send the workers back.
    max_share = max(load.mean_shed_share for load in loads)
    return [
        min(max(load.mean_reader_count / mean_count, 1 - load.mean_shed_share), 1 + max_share - load.mean_shed_share)
        for load in loads
    ]
