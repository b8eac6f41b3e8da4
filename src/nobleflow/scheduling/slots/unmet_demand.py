"""Tells every reachable process which searches lack a slot while their leaders cannot ask some routers' pools."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from math import inf

from msgspec import Struct, msgpack

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.reachability import Reachability
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, get_router_key
from nobleflow.scheduling.messages import RequestSlot
from nobleflow.scheduling.slots.acquisition import SlotAcquirer

_TOPIC = "unmet_demand"
_MIN_SEARCH_SECONDS = 0.3
"""A search that is younger may not have asked all reachable pools."""
_REPEAT_SECONDS = 1.0
_LIFETIME_SECONDS = 2 * _REPEAT_SECONDS


class PoolDemand(Struct, array_like=True, gc=False):
    pool_key: str
    search_count: int
    excluded_worker_ids: list[str]
    """The workers that all those searches exclude."""

    def accepts_worker(self, worker_id: str, pool_keys: Collection[str]) -> bool:
        return self.pool_key in pool_keys and worker_id not in self.excluded_worker_ids


class UnmetDemand(Struct, array_like=True, gc=False):
    process_id: ProcessId
    unreachable_router_keys: list[int]
    pools: list[PoolDemand]


class DemandTable:
    def __init__(
        self, local_id: ProcessId, membership: MembershipView, reachability: Reachability, clock: Clock
    ) -> None:
        self._local_id = local_id
        self._membership = membership
        self._reachability = reachability
        self._clock = clock
        self._entries: dict[ProcessId, tuple[UnmetDemand, float]] = {}
        """By process, this one included, its last demand and the time at which that expires."""
        self._announced_at = -inf
        membership.subscribe_to_topic(_TOPIC, lambda data: self._add_entry(msgpack.decode(data, type=UnmetDemand)))

    def publish_demand(self, acquirer: SlotAcquirer, now: float) -> None:
        if now < self._announced_at + _REPEAT_SECONDS:
            return
        unanswered_ids = acquirer.take_unanswered_ids()
        requests: defaultdict[str, list[RequestSlot]] = defaultdict(list)
        for request in acquirer.list_required_requests(started_before=now - _MIN_SEARCH_SECONDS):
            requests[request.pool_key].append(request)
        if not requests:
            return
        silent_ids = (info.process_id for info in self._reachability.list_silent_routers())
        if router_keys := sorted(set(map(get_router_key, (*unanswered_ids, *silent_ids)))):
            pools = [PoolDemand(key, len(items), _intersect_exclusions(items)) for key, items in requests.items()]
            demand, self._announced_at = UnmetDemand(self._local_id, router_keys, pools), now
            self._add_entry(demand)
            self._membership.announce_to_peers(_TOPIC, msgpack.encode(demand))

    def iterate_demands(self, now: float) -> Iterator[UnmetDemand]:
        return (demand for demand, expires_at in self._entries.values() if now < expires_at)

    def needs_worker(self, worker_id: str, pool_keys: Collection[str], now: float) -> bool:
        pools = (pool for demand in self.iterate_demands(now) for pool in demand.pools)
        return any(pool.accepts_worker(worker_id, pool_keys) for pool in pools)

    def _add_entry(self, demand: UnmetDemand) -> None:
        self._entries[demand.process_id] = demand, self._clock.monotonic() + _LIFETIME_SECONDS


def _intersect_exclusions(requests: list[RequestSlot]) -> list[str]:
    first, *others = (request.excluded_worker_ids for request in requests)
    return sorted(set(first).intersection(*others))
