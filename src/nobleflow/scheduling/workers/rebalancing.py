"""Moves workers from routers that have more than their share to routers that have less."""

from collections import Counter
from collections.abc import Sequence
from random import Random

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.scheduling.workers.registry import WorkerRegistry

REBALANCE_INTERVAL_SECONDS = 2.0
"""Longer than gossip takes, so that a round sees the effect of the previous one."""

_TOLERANCE_SHARE = 0.08
_MAX_MOVED_SHARE = 0.1
_ARRIVAL_CLASS_SECONDS = 10.0
"""Of workers that arrived at about the same time, the least busy move first, because their tokens must be relayed."""


def rebalance_workers(
    registry: WorkerRegistry, info: ProcessInfo, membership: MembershipView, random: Random, now: float
) -> None:
    """Move the latest arrivals, so a router that returns gets its own workers back. They keep their jobs."""
    for model, pool in registry.pools.items():
        sessions = [registry.sessions[worker.worker_id] for worker in pool.workers]
        arrival_count = sum(now - session.worker.connected_at < REBALANCE_INTERVAL_SECONDS for session in sessions)
        if arrival_count >= _TOLERANCE_SHARE * len(sessions):
            continue  # The fleet is still connecting, so the shares mean nothing yet.
        moved_share, deficits = _compare_routers(info, len(sessions), membership.list_serving_peers(model), model)
        moved_count = int(len(sessions) * moved_share + random.random())
        # A worker that brought a job may have left its last router because that one cannot reach the job's leader.
        sessions = [item for item in sessions if not any(job.is_restored for job in item.worker.jobs.values())]
        sessions.sort(
            key=lambda session: (-session.worker.connected_at // _ARRIVAL_CLASS_SECONDS, len(session.worker.jobs))
        )
        for session in sessions[:moved_count]:
            [url] = random.choices(list(deficits), list(deficits.values()))
            registry.move_worker(session, url, now)


def _compare_routers(
    info: ProcessInfo, local_count: int, peers: Sequence[Peer], model: str
) -> tuple[float, dict[str, float]]:
    """Return the share of this router's workers to move, and by URL the number that each needy router lacks."""
    process_counts = Counter([info.router_id, *(peer.info.router_id for peer in peers)])
    worker_counts = Counter({info.router_id: local_count})
    for peer in peers:
        worker_counts[peer.info.router_id] += peer.load.pools[model].worker_count
    workers_per_process = worker_counts.total() / process_counts.total()
    surpluses = {key: worker_counts[key] - workers_per_process * count for key, count in process_counts.items()}
    deficits = {
        key: -surplus
        for key, surplus in surpluses.items()
        if -surplus >= max(1, _TOLERANCE_SHARE * workers_per_process * process_counts[key])
    }
    if surpluses[info.router_id] < 0.5:
        return 0.0, {}
    # All routers with a surplus send at once, and together they must not send more than is lacking.
    needed_share = sum(deficits.values()) / sum(max(surplus, 0) for surplus in surpluses.values())
    moved_share = min(needed_share * surpluses[info.router_id] / worker_counts[info.router_id], _MAX_MOVED_SHARE)
    urls = {peer.info.router_id: peer.info.worker_url for peer in peers}
    return moved_share, {urls[key]: deficit for key, deficit in deficits.items()}
