"""The pools of all processes. What gossip advertises may be stale, so only a pool's answer is binding."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from nobleflow.cluster.interface import MembershipView, Peer
from nobleflow.cluster.pool_load import PoolLoad, build_pool_key, is_digest_of_subset
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.caches.index import CacheIndex
from nobleflow.scheduling.slots.capable_pool import CapablePool
from nobleflow.scheduling.slots.pool import WorkerPool


class PoolDirectory:
    def __init__(
        self, local_pools: Mapping[str, WorkerPool], membership: MembershipView, cache_index: CacheIndex
    ) -> None:
        self.cache_index = cache_index
        self.local_pools = local_pools
        self._membership = membership
        self._peer_worker_counts: dict[str, int] = {}
        """By local pool, as of the last `sum_peer_loads`."""

    def find_pool_key(self, request: NewStream) -> str:
        """A stream of an earlier journal format knows only the start of its model's version."""
        key = build_pool_key(request.model, request.model_version)
        if request.fingerprint_digest:
            return key
        keys = [*self.local_pools, *(key for peer in self._membership.list_neighbors() for key in peer.load.pools)]
        return min((full_key for full_key in keys if full_key.startswith(key)), key=len, default=key)

    def find_local_pool(self, pool_key: str) -> WorkerPool | CapablePool | None:
        if pool := self.local_pools.get(pool_key):
            return pool
        pools = (pool for parent in self.local_pools.values() for pool in parent.capable_pools.values())
        return next((pool for pool in pools if pool.key == pool_key), None)

    def find_parent_pool(self, pool_key: str) -> WorkerPool | None:
        pool = self.find_local_pool(pool_key)
        return pool.parent if isinstance(pool, CapablePool) else pool

    def get_local_loads(self, now: float) -> dict[str, PoolLoad]:
        loads = {}
        for key, parent in self.local_pools.items():
            loads[key] = load = parent.get_load(now)
            loads |= {pool.key: pool.get_load(load) for pool in parent.capable_pools.values() if pool.is_advertised}
        return loads

    def get_neighbor_loads(self, pool_key: str) -> dict[ProcessId, PoolLoad]:
        """Leave out the neighbors that are slow or whose frames are often late: they would relay tokens as late."""
        return read_loads(self.select_reliable_peers(self._membership.list_neighbors()), pool_key)

    def select_reliable_peers(self, peers: Sequence[Peer]) -> Sequence[Peer]:
        congestion = self._membership.congestion
        if not (congestion.unreliable_ids or congestion.slow_ids):
            return peers
        return [peer for peer in peers if self.is_reliable(peer.info.process_id)]

    def is_reliable(self, process_id: ProcessId) -> bool:
        congestion = self._membership.congestion
        return process_id not in congestion.unreliable_ids and process_id not in congestion.slow_ids

    def list_peers_with_slots(self, pool_key: str) -> Sequence[Peer]:
        return self._membership.list_peers_with_slots(pool_key)

    def list_serving_peers(self, pool_key: str) -> Sequence[Peer]:
        return self._membership.list_serving_peers(pool_key)

    def count_preceding_slots(self, pool_key: str, local_id: ProcessId) -> int:
        """Count those of the pools whose process id is lower than `local_id`."""
        peers = (peer for peer in self.list_serving_peers(pool_key) if peer.info.process_id < local_id)
        return sum(load.slot_count for _, load in iterate_loads(peers, pool_key))

    def sum_peer_loads(self, pool_key: str) -> PoolLoad:
        load = self._membership.sum_peer_loads(pool_key)
        if pool_key in self.local_pools:
            self._peer_worker_counts[pool_key] = load.worker_count
        return load

    def estimate_worker_count(self, pool_key: str) -> int:
        """Like `count_workers`, but the other pools are as of their periodic review, which saves a pass over them."""
        pool, peer_count = self.local_pools.get(pool_key), self._peer_worker_counts.get(pool_key)
        return self.count_workers(pool_key) if pool is None or peer_count is None else len(pool.workers) + peer_count

    def count_workers(self, pool_key: str) -> int:
        pool = self.find_local_pool(pool_key)
        return (len(pool.workers) if pool else 0) + self.sum_peer_loads(pool_key).worker_count

    def count_model_workers(self, model: str) -> int:
        """Count those of the whole cluster that serve this process's version of `model`."""
        return sum(self.count_workers(key) for key, pool in self.local_pools.items() if pool.model.name == model)

    def count_used_slots(self, pool_key: str) -> int:
        """Count those of the whole cluster. Each becomes free when its stream ends."""
        pool = self.find_local_pool(pool_key)
        return (pool.used_slot_count if pool else 0) + self.sum_peer_loads(pool_key).used_slot_count

    def has_used_slot(self, pool_key: str, excluded_worker_ids: Sequence[str]) -> bool:
        """Leave out the pools that have no available worker beside those of `excluded_worker_ids`."""
        slot_count, local_pool = self.count_used_slots(pool_key), self.find_local_pool(pool_key)
        unavailable_count = self.sum_peer_loads(pool_key).unavailable_worker_count
        unavailable_count += local_pool.unavailable_worker_count if local_pool else 0
        if slot_count and self.count_workers(pool_key) - unavailable_count <= len(excluded_worker_ids):
            pools: list[PoolLoad | WorkerPool | CapablePool]
            pools = [*read_loads(self.list_serving_peers(pool_key), pool_key).values()]
            if local_pool:
                pools.append(local_pool)
            for pool in pools:
                if not pool.worker_digest or is_digest_of_subset(pool.worker_digest, excluded_worker_ids):
                    slot_count -= pool.used_slot_count
        return slot_count > 0

    def is_losing_workers(self, pool_key: str) -> bool:
        pool = self.find_parent_pool(pool_key)
        return pool is not None and pool.is_losing_workers

    def compute_burst_factor(self, pool_key: str, now: float) -> float:
        pool = self.find_parent_pool(pool_key)
        return pool.compute_burst_factor(now) if pool else 1.0


def read_loads(peers: Sequence[Peer], pool_key: str) -> dict[ProcessId, PoolLoad]:
    return dict(iterate_loads(peers, pool_key))


def iterate_loads(peers: Iterable[Peer], pool_key: str) -> Iterator[tuple[ProcessId, PoolLoad]]:
    """Leave out the peers that have no such worker."""
    for peer in peers:
        if (load := peer.load.pools.get(pool_key)) and load.worker_count:
            yield peer.info.process_id, load
