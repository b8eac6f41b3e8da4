"""The pools of other processes, as gossip advertises them. It may be stale, so only a pool's answer is binding."""

from dataclasses import dataclass, field

from nobleflow.cluster.interface import MembershipView, PoolLoad
from nobleflow.protocol.identifiers import ProcessId

_PREEMPTIBLE_SLOT_WEIGHT = 0.01


@dataclass(slots=True)
class RemotePools:
    """The live pools of one model."""

    loads: dict[ProcessId, PoolLoad] = field(default_factory=dict)
    slot_weights: dict[ProcessId, float] = field(default_factory=dict)
    """The pools that have a slot for a handoff. A free slot weighs far more than one that must be preempted."""


class RemotePoolCache:
    def __init__(self, membership: MembershipView) -> None:
        self._membership = membership
        self._pools: dict[str, RemotePools] = {}

    def clear(self) -> None:
        self._pools.clear()

    def get_pools(self, model: str) -> RemotePools:
        pools = self._pools.get(model)
        if pools is None:
            pools = self._pools[model] = RemotePools()
            for peer in self._membership.list_peers():
                load = peer.load.pools.get(model)
                if peer.is_alive and load and load.worker_count:
                    pools.loads[peer.info.process_id] = load
                    if weight := load.free_slot_count + _PREEMPTIBLE_SLOT_WEIGHT * load.preemptible_slot_count:
                        pools.slot_weights[peer.info.process_id] = weight
        return pools
