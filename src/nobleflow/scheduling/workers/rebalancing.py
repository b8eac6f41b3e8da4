"""Moves workers from routers that have more than their share to routers that have less."""

from collections import Counter
from random import Random

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.scheduling.workers.registry import WorkerRegistry

REBALANCE_INTERVAL_SECONDS = 2.0
"""Longer than gossip takes, so that a round sees the effect of the previous one."""

_TOLERANCE_SHARE = 0.08
_MAX_MOVED_SHARE = 0.1


def rebalance_workers(
    registry: WorkerRegistry, info: ProcessInfo, membership: MembershipView, random: Random, now: float
) -> None:
    """Move the least busy workers. A busy one keeps its jobs, whose tokens are then relayed."""
    peers = [peer for peer in membership.list_peers() if peer.is_alive and peer.load.is_serving]
    process_counts = Counter([info.router_id, *(peer.info.router_id for peer in peers)])
    urls = {peer.info.router_id: peer.info.worker_url for peer in peers}
    for model, pool in registry.pools.items():
        worker_counts = Counter({info.router_id: len(pool.workers)})
        for peer in peers:
            if model in peer.load.pools:
                worker_counts[peer.info.router_id] += peer.load.pools[model].worker_count
        workers_per_process = worker_counts.total() / process_counts.total()
        deficits = {}
        for router_id, process_count in process_counts.items():
            share = workers_per_process * process_count
            if share - worker_counts[router_id] >= max(1, share * _TOLERANCE_SHARE):
                deficits[router_id] = share - worker_counts[router_id]
        surplus = worker_counts[info.router_id] - workers_per_process * process_counts[info.router_id]
        if not deficits or surplus < 0.5:
            continue
        moved_share = min(surplus / worker_counts[info.router_id], _MAX_MOVED_SHARE)
        moved_count = int(len(pool.workers) * moved_share + random.random())
        for worker in sorted(pool.workers, key=lambda worker: (len(worker.jobs), random.random()))[:moved_count]:
            [router_id] = random.choices(list(deficits), list(deficits.values()))
            registry.move_worker(registry.sessions[worker.worker_id], urls[router_id], now)
