"""The workers of a pool that have one capability. See journal/capabilities.md.

It has a pool key of its own, so gossip, searches and remembered denials count only those workers. Its parent still
grants the slots, with the other workers excluded.
"""

from functools import reduce
from math import ceil
from operator import xor
from random import Random
from typing import TYPE_CHECKING

from msgspec.structs import replace

from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.protocol.generation import encode_capability
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.messages import Priority, RequestSlot
from nobleflow.scheduling.policy.priorities import POLICIES
from nobleflow.scheduling.workers.worker_state import WorkerState

if TYPE_CHECKING:
    from nobleflow.scheduling.slots.pool import WorkerPool


class CapablePool:
    def __init__(self, parent: "WorkerPool", capability: str, headroom_share: float) -> None:
        self.parent = parent
        self._capability = capability
        self._key_suffix = encode_capability(capability).hex()
        self._headroom_share = headroom_share
        self.workers: dict[str, WorkerState] = {}
        self.other_worker_ids: dict[str, None] = {}
        self.free_slot_count = 0
        self._demand: set[str] = set()
        """The receipts in the parent's `demand` that need the capability."""
        self.waiting_reader_wallets: ExpiringSet[str] = ExpiringSet(parent.waiting_reader_wallets.lifetime_seconds)
        self._headroom_remainder = 0.0
        self._kept_slot_count = 0
        """The headroom, and this pool's part of the other processes' demand."""
        self._is_fleet_mixed = False

    @property
    def key(self) -> str:
        return self.parent.key + self._key_suffix

    @property
    def used_slot_count(self) -> int:
        if not self.other_worker_ids:
            return self.parent.used_slot_count
        return min(self.parent.used_slot_count, sum(worker.stream_count for worker in self.workers.values()))

    @property
    def unavailable_worker_count(self) -> int:
        return sum(not worker.is_available for worker in self.workers.values())

    @property
    def worker_digest(self) -> int:
        return reduce(xor, (worker.id_hash for worker in self.workers.values() if worker.is_available), 0)

    @property
    def is_advertised(self) -> bool:
        return bool(self.workers or self._demand)

    def add_worker(self, worker: WorkerState) -> None:
        if self._capability in worker.capabilities:
            self.workers[worker.worker_id] = worker
        else:
            self.other_worker_ids[worker.worker_id] = None

    def remove_worker(self, worker: WorkerState) -> None:
        self.workers.pop(worker.worker_id, None)
        self.other_worker_ids.pop(worker.worker_id, None)

    def add_free_slots(self, slot_count: int) -> None:
        self.free_slot_count += slot_count

    def add_demand(self, receipt: str, now: float) -> None:
        self._demand.add(receipt)
        self.parent.add_demand(receipt, now)

    def remove_demand(self, receipt: str) -> None:
        self._demand.discard(receipt)
        self.parent.remove_demand(receipt)

    def record_waiting_reader(self, wallet_id: str, now: float) -> None:
        self.waiting_reader_wallets.add(wallet_id, now)
        if not self._is_fleet_mixed:  # Otherwise the parent would keep a slot that this reader cannot use.
            self.parent.record_waiting_reader(wallet_id, now)

    def select_emptier_pool(self, request: RequestSlot, random: Random) -> ProcessId | None:
        """The parent's choice may have no such worker."""
        return None if self._is_fleet_mixed else self.parent.select_emptier_pool(request, random)

    def count_available_slots(self, priority: Priority) -> int:
        """As the parent's, for a priority that may not use the headroom."""
        preemptible_count = sum(map(self._count_preemptible_jobs, POLICIES[priority].preempts))
        return self.free_slot_count + preemptible_count - self._count_withheld_slots()

    def _count_withheld_slots(self) -> int:
        return len(self._demand) + len(self.waiting_reader_wallets) + self._kept_slot_count

    def _count_preemptible_jobs(self, priority: Priority) -> int:
        return sum(worker.worker_id in self.workers for worker in self.parent.preemptible_jobs[priority].values())

    def is_reserved(self, priority: Priority) -> bool:
        """Whether the remaining slots are for handoffs. The parent's headroom alone could be on other workers."""
        return (
            self._is_fleet_mixed
            and not POLICIES[priority].uses_headroom
            and self.free_slot_count <= self._count_withheld_slots()
            and self.count_available_slots(priority) <= 0
        )

    def set_preceding_slot_count(self, slot_count: int) -> None:
        self._headroom_remainder = slot_count * self._headroom_share % 1

    def check_fleet(self, others: PoolLoad, other_worker_count: int, now: float) -> None:
        """`others` is the sum over all other such pools, whose parents have `other_worker_count` workers."""
        self._demand &= self.parent.demand.keys()
        self.waiting_reader_wallets.remove_expired(now)
        self._is_fleet_mixed = bool(
            self.workers and (self.other_worker_ids or others.worker_count < other_worker_count)
        )
        slot_count = self.free_slot_count + self.used_slot_count
        remote_demand_count = ceil(others.demand_count * slot_count / max(1, slot_count + others.slot_count))
        self._kept_slot_count = int(self._headroom_remainder + slot_count * self._headroom_share) + remote_demand_count

    def get_load(self, parent_load: PoolLoad) -> PoolLoad:
        available_count = parent_load.available_slot_count
        if self._is_fleet_mixed or self.other_worker_ids:
            available_count = max(0, min(available_count, self.count_available_slots(Priority.ADMISSION)))
        demand_count = min(parent_load.demand_count, len(self._demand))
        load = replace(parent_load, available_slot_count=available_count, demand_count=demand_count)
        if not self.other_worker_ids:
            return load
        preemptible_count = sum(map(self._count_preemptible_jobs, self.parent.preemptible_jobs))
        return replace(
            load,
            worker_count=len(self.workers),
            free_slot_count=self.free_slot_count,
            preemptible_slot_count=preemptible_count
            + any(worker.has_overflow_slot for worker in self.workers.values()),
            used_slot_count=self.used_slot_count,
            slot_count=sum(worker.slot_count for worker in self.workers.values()),
            worker_digest=self.worker_digest,
            unavailable_worker_count=self.unavailable_worker_count,
        )
