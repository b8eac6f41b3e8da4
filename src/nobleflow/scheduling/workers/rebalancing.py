"""Moves workers from routers that have more than their share to routers that have less, and likewise between siblings.

Shares are equal, unless clients have been shifted by headroom. See journal/load-balancing.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from math import sqrt
from random import Random
from typing import NamedTuple

from nobleflow.cluster.interface import MembershipView, ProcessInfo, ProcessLoad
from nobleflow.cluster.load_balancing import compute_worker_weights
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER
from nobleflow.scheduling.workers.registry import WorkerRegistry

REBALANCE_INTERVAL_SECONDS = 2.0
"""Longer than gossip takes, so that a round sees the effect of the previous one."""

_TOLERANCE_SHARE = 0.08
_MAX_MOVED_SHARE = 0.1
_ARRIVAL_CLASS_SECONDS = 10.0
"""Of workers that arrived at about the same time, the least busy move first, because their tokens must be relayed."""
_MIN_SIBLING_WORKER_COUNT = 32
_SIBLING_TOLERANCE_DEVIATIONS = 2.5
"""The kernel deals connections to siblings at random, and the differences that this causes are not worth a move."""


class _Share(NamedTuple):
    """One process's workers of a model."""

    info: ProcessInfo
    worker_count: int
    weight: float


def rebalance_workers(
    registry: WorkerRegistry, info: ProcessInfo, membership: MembershipView, random: Random, now: float
) -> None:
    """Move the latest arrivals, so a router that returns gets its own workers back. They keep their jobs.

    No URL names a process. So a worker that should go to a sibling reconnects to this router, and a process with a
    surplus passes its new worker connections on.
    """
    load = membership.balancer.complete_load(ProcessLoad())
    sibling_deficits: defaultdict[int, float] = defaultdict(float)
    for model, pool in registry.pools.items():
        arrival_count = sum(now - worker.connected_at < REBALANCE_INTERVAL_SECONDS for worker in pool.workers)
        if arrival_count >= _TOLERANCE_SHARE * len(pool.workers):
            continue  # The fleet is still connecting, so the shares mean nothing yet.
        peers = membership.list_preferred_peers(model)
        local_weight, *weights = compute_worker_weights([load, *(peer.load for peer in peers)])
        shares = [_Share(info, len(pool.workers), local_weight)]
        shares += (
            _Share(peer.info, peer.load.pools[model].worker_count, weight)
            for peer, weight in zip(peers, weights, strict=True)
        )
        moved_share, deficits = _compare_routers(shares)
        sibling_share, deficits_by_index = _compare_siblings(shares)
        for index, deficit in deficits_by_index.items():
            sibling_deficits[index] += deficit
        if sibling_share and not moved_share:
            moved_share, deficits = sibling_share, {info.worker_url: 1.0}
        if not (moved_count := int(len(pool.workers) * moved_share + random.random())):
            continue
        sessions = [registry.sessions[worker.worker_id] for worker in pool.workers]
        # A worker that brought a job may have left its last router because that one cannot reach the job's leader.
        sessions = [item for item in sessions if not any(job.is_restored for job in item.worker.jobs.values())]
        sessions.sort(
            key=lambda session: (-session.worker.connected_at // _ARRIVAL_CLASS_SECONDS, len(session.worker.jobs))
        )
        for session in sessions[:moved_count]:
            [url] = random.choices(list(deficits), list(deficits.values()))
            registry.move_worker(session, url, now)
    membership.balancer.worker_connections.set_targets(1.0, sibling_deficits)


def _compare_routers(shares: Sequence[_Share]) -> tuple[float, dict[str, float]]:
    """Return the share of this router's workers to move, and by URL the number that each needy router lacks.

    `shares[0]` is that of this process.
    """
    router_id = shares[0].info.router_id
    workers_per_weight = _count_workers_per_weight(shares)
    worker_counts: defaultdict[str, int] = defaultdict(int)
    weights: defaultdict[str, float] = defaultdict(float)
    for share in shares:
        worker_counts[share.info.router_id] += share.worker_count
        weights[share.info.router_id] += share.weight
    surpluses = {key: worker_counts[key] - workers_per_weight * weight for key, weight in weights.items()}
    if surpluses[router_id] < 0.5:
        return 0.0, {}
    # The workers of one slow router are a small deficit for each of many others.
    is_shedding = weights[router_id] < (1 - _TOLERANCE_SHARE) * sum(item.info.router_id == router_id for item in shares)
    has_large_surplus = surpluses[router_id] > _TOLERANCE_SHARE * worker_counts[router_id]
    min_deficit, tolerance_share = (0.5, 0.0) if is_shedding and has_large_surplus else (1.0, _TOLERANCE_SHARE)
    deficits = {
        key: -surplus
        for key, surplus in surpluses.items()
        if -surplus >= max(min_deficit, tolerance_share * workers_per_weight * weights[key])
    }
    # All routers with a surplus send at once, and together they must not send more than is lacking.
    needed_share = sum(deficits.values()) / sum(max(surplus, 0) for surplus in surpluses.values())
    moved_share = min(needed_share * surpluses[router_id] / worker_counts[router_id], _MAX_MOVED_SHARE)
    urls = {share.info.router_id: share.info.worker_url for share in shares}
    return moved_share, {urls[key]: deficit for key, deficit in deficits.items()}


def _compare_siblings(shares: Sequence[_Share]) -> tuple[float, dict[int, float]]:
    """Return the share of this process's workers to move, and by index the number that each needy sibling lacks."""
    siblings = [share for share in shares if share.info.router_id == shares[0].info.router_id]
    workers_per_weight = _count_workers_per_weight(siblings)
    if workers_per_weight < _MIN_SIBLING_WORKER_COUNT:
        return 0.0, {}
    surpluses = [share.worker_count - workers_per_weight * share.weight for share in siblings]
    tolerance_count = max(
        _TOLERANCE_SHARE * workers_per_weight, _SIBLING_TOLERANCE_DEVIATIONS * sqrt(workers_per_weight)
    )
    if surpluses[0] < 1 or max(map(abs, surpluses)) < tolerance_count:
        return 0.0, {}
    deficits = {
        share.info.process_id % MAX_PROCESSES_PER_ROUTER: -surplus
        for share, surplus in zip(siblings, surpluses, strict=True)
        if surplus < 0
    }
    return min(surpluses[0] / shares[0].worker_count / 2, _MAX_MOVED_SHARE), deficits


def _count_workers_per_weight(shares: Sequence[_Share]) -> float:
    return sum(share.worker_count for share in shares) / sum(share.weight for share in shares)
