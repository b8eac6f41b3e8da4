"""Gives this process's free slots to the searches that cannot ask for them. See journal/workers-across-partitions.md.

Behind a cut link, gossip still brings a search's demand, so a worker is moved to a router that the search reaches.
Beyond a partition nothing arrives, so the workers inquire.
"""

from collections.abc import Collection
from itertools import islice
from math import inf
from random import Random

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.cluster.reachability import Reachability
from nobleflow.protocol.identifiers import ProcessId, get_router_key, is_same_router
from nobleflow.scheduling.slots.unmet_demand import DemandTable, PoolDemand, UnmetDemand
from nobleflow.scheduling.workers.evacuation import WorkerMover
from nobleflow.scheduling.workers.inquiries import ROUND_SECONDS, InquirySender, list_free_pool_keys
from nobleflow.scheduling.workers.session import WorkerSession

_MAX_PROBED_COUNT = 4
"""Of the peers that may not reach this process, and of the routers to which a worker could move for each."""
_MAX_MOVES_PER_DEMAND = 8
_MIN_CONNECTION_SECONDS = 1.0


class WorkerLender:
    def __init__(
        self,
        local_id: ProcessId,
        membership: MembershipView,
        reachability: Reachability,
        demands: DemandTable,
        inquiries: InquirySender,
        move_worker: WorkerMover,
        random: Random,
    ) -> None:
        self._local_id = local_id
        self._membership = membership
        self._reachability = reachability
        self._demands = demands
        self._inquiries = inquiries
        self._move_worker = move_worker
        self._random = random
        self._next_round_at = -inf

    def lend_workers(self, sessions: Collection[WorkerSession], now: float, *, has_ledger: bool) -> None:
        self._inquiries.report_absences(now)
        if now < self._next_round_at:
            return
        self._next_round_at = now + ROUND_SECONDS
        router_key = get_router_key(self._local_id)
        demands = [item for item in self._demands.iterate_demands(now) if router_key in item.unreachable_router_keys]
        cut_link_ids = self._probe_links([demand.process_id for demand in demands])
        for demand in demands:
            for pool in demand.pools if demand.process_id in cut_link_ids else ():
                self._move_workers(sessions, demand, pool, now)
        self._probe_links(self._membership.take_introducer_ids())
        cut_off_peers = filter(None, map(self._membership.get_peer, self._reachability.cut_link_ids))
        targets = *self._reachability.list_silent_routers(), *(peer.info for peer in cut_off_peers)
        targets_by_key = {get_router_key(info.process_id): info for info in targets}
        self._inquiries.start_round(sessions, targets_by_key, now, has_ledger=has_ledger)

    def _probe_links(self, process_ids: list[ProcessId]) -> list[ProcessId]:
        """Return those whose link is cut. A slow process misses answers too, so only a probe tells."""
        cut_link_ids = self._reachability.cut_link_ids
        process_ids.sort(key=lambda key: (key not in cut_link_ids, self._random.random()))
        self._reachability.list_reachable_peers(process_ids[:_MAX_PROBED_COUNT])
        return [key for key in process_ids[:_MAX_PROBED_COUNT] if key in cut_link_ids]

    def _move_workers(
        self, sessions: Collection[WorkerSession], demand: UnmetDemand, pool: PoolDemand, now: float
    ) -> None:
        free_sessions = [
            session
            for session in sessions
            if now > session.worker.connected_at + _MIN_CONNECTION_SECONDS
            and pool.accepts_worker(session.worker.worker_id, list_free_pool_keys(session))
        ]
        free_sessions.sort(key=lambda session: len(session.worker.jobs))
        for session in free_sessions[: min(pool.search_count, _MAX_MOVES_PER_DEMAND)]:
            if target := self._select_target(session, demand):
                self._move_worker(session, target.worker_url, now)

    def _select_target(self, session: WorkerSession, demand: UnmetDemand) -> ProcessInfo | None:
        """The jobs of a busy worker may be led from here, so it needs a third router, which reaches both ends."""
        infos = {
            get_router_key(peer.info.process_id): peer.info
            for peer in self._membership.list_serving_peers(session.pool.key)
            if get_router_key(peer.info.process_id) not in demand.unreachable_router_keys
        }
        if not session.worker.jobs:
            return infos.get(get_router_key(demand.process_id)) or next(iter(infos.values()), None)
        third_ids = (key for info in infos.values() if not is_same_router(key := info.process_id, demand.process_id))
        reachable_ids = self._reachability.list_reachable_peers(list(islice(third_ids, _MAX_PROBED_COUNT)))
        return infos[get_router_key(self._random.choice(reachable_ids))] if reachable_ids else None
