"""Max-min fairness between the wallets that use one pool. See journal/admission.md.

A wallet must leave slots free for the wallets that use less worker time and have asked lately. So a lone wallet gets
the whole pool, and under contention each slot that becomes free goes to the wallet that uses least. The pool's owner
counts every job on its workers, so it makes no difference through which routers a wallet sends its requests.
"""

from math import log2
from typing import NamedTuple

from nobleflow.scheduling.job import Job
from nobleflow.scheduling.worker_state import WorkerState

_DEMAND_MEMORY_SECONDS = 5.0
_FULL_WEIGHT_PREFILL_SECONDS = 1.0
"""A prefill occupies its whole worker. A shorter one counts in proportion, so a burst of short prompts stays light."""
_DOMINANT_SHARE = 0.1


class _Prefill(NamedTuple):
    worker: WorkerState
    seconds: float


class WalletShares:
    def __init__(self) -> None:
        self._slot_counts: dict[str, int] = {}
        self._prefills: dict[Job, _Prefill] = {}
        self._requests: dict[int, tuple[str, float]] = {}
        """The wallet and time of the latest request at each order of magnitude of usage."""
        self._heaviest_wallet_id = ""

    @property
    def wallet_count(self) -> int:
        return len(self._slot_counts)

    def add_job(self, job: Job, worker: WorkerState) -> None:
        slot_count = self._slot_counts[job.wallet_id] = self._slot_counts.get(job.wallet_id, 0) + 1
        if slot_count > self._slot_counts.get(self._heaviest_wallet_id, 0):
            self._heaviest_wallet_id = job.wallet_id
        if job.is_prefilling:
            self._prefills[job] = _Prefill(worker, worker.estimates.predict_prefill_seconds(0, job.context_token_count))

    def remove_job(self, job: Job) -> None:
        self._prefills.pop(job, None)
        self._slot_counts[job.wallet_id] -= 1
        if not self._slot_counts[job.wallet_id]:
            del self._slot_counts[job.wallet_id]

    def refresh_heaviest_wallet(self) -> None:
        self._heaviest_wallet_id = max(self._slot_counts, key=self._slot_counts.__getitem__, default="")

    def compute_usage(self, wallet_id: str) -> float:
        """Return the rate at which the wallet consumes worker time, in slots."""
        usage: float = self._slot_counts.get(wallet_id, 0)
        if usage:
            for job, (worker, seconds) in self._prefills.items():
                if job.wallet_id == wallet_id and job.is_prefilling:
                    usage += (worker.slot_count - 1) * min(seconds / _FULL_WEIGHT_PREFILL_SECONDS, 1)
        return usage

    def count_blocked_slots(self, max_prefill_seconds: float) -> int:
        """Return the free slots of the workers that have a prefill longer than `max_prefill_seconds`."""
        self._prefills = {job: prefill for job, prefill in self._prefills.items() if job.is_prefilling}
        workers = {worker for worker, seconds in self._prefills.values() if seconds > max_prefill_seconds}
        return sum(worker.free_slot_count for worker in workers)

    def record_request(self, wallet_id: str, usage: float, now: float) -> None:
        self._requests[int(2 * log2(1 + usage))] = wallet_id, now + _DEMAND_MEMORY_SECONDS

    def count_lighter_wallets(self, wallet_id: str, usage: float, now: float) -> int:
        """Count the other wallets that asked lately and use at least one slot less, one for each order of magnitude."""
        recent_ids = {id_ for id_, expires_at in self._requests.values() if now < expires_at and id_ != wallet_id}
        return sum(
            self._slot_counts.get(id_, 0) + 1 <= usage and self.compute_usage(id_) + 1 <= usage for id_ in recent_ids
        )

    def get_dominant_usage(self, slot_count: int) -> float:
        """Return the usage of the heaviest wallet if it has a large share of the pool's `slot_count`, and else 0."""
        usage = self.compute_usage(self._heaviest_wallet_id)
        return usage if usage >= max(2, _DOMINANT_SHARE * slot_count) else 0.0
