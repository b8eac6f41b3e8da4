"""Max-min fairness between the wallets that use one pool. See journal/admission.md.

A wallet must leave slots free for the wallets that use less worker time and have asked lately. So a lone wallet gets
the whole pool, and under contention each slot that becomes free goes to the wallet that uses least. The pool's owner
counts every job on its workers, so it makes no difference through which routers a wallet sends its requests.
"""

from dataclasses import dataclass, field
from math import log2

from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState

_DEMAND_MEMORY_SECONDS = 5.0
_RETURN_SECONDS = 1.0
"""A wallet whose last stream has ended may ask again within this time."""
_MAX_WAITING_WALLETS = 16
_FULL_WEIGHT_PREFILL_SECONDS = 1.0
"""A prefill occupies its whole worker. A shorter one counts in proportion, so a burst of short prompts stays light."""
_DOMINANT_SHARE = 0.1


@dataclass(slots=True)
class _Usage:
    slot_count: int = 0
    prefill_weights: dict[Job, float] = field(default_factory=dict)
    """The further slots that each job counts for while it prefills. An entry is dropped when it is next read."""


class WalletShares:
    def __init__(self, max_prefill_seconds: float) -> None:
        self._max_prefill_seconds = max_prefill_seconds
        self._usages: dict[str, _Usage] = {}
        self._long_prefills: dict[Job, WorkerState] = {}
        self._requests: dict[int, tuple[str, float]] = {}
        """The wallet of the latest request at each level of usage, and when to forget it. Levels grow by sqrt(2)."""
        self._waiting_until: dict[str, float] = {}
        """The latest wallets that want a slot and hold none."""
        self._last_request_at = 0.0
        self._job_count = 0
        self._heaviest_wallet_id: str | None = None
        """None until a denial needs it."""

    @property
    def wallet_count(self) -> int:
        return len(self._usages)

    def add_job(self, job: Job, worker: WorkerState) -> None:
        usage = self._usages.setdefault(job.wallet_id, _Usage())
        usage.slot_count += 1
        self._job_count += 1
        self._waiting_until.pop(job.wallet_id, None)
        if self._heaviest_wallet_id is not None:
            heaviest = self._usages.get(self._heaviest_wallet_id)
            if heaviest is None or usage.slot_count > heaviest.slot_count:
                self._heaviest_wallet_id = job.wallet_id
        if job.is_prefilling:
            seconds = worker.estimates.predict_prefill_seconds(0, job.context_token_count)
            usage.prefill_weights[job] = (worker.slot_count - 1) * min(seconds / _FULL_WEIGHT_PREFILL_SECONDS, 1)
            if seconds > self._max_prefill_seconds:
                self._long_prefills[job] = worker

    def remove_job(self, job: Job) -> None:
        self._long_prefills.pop(job, None)
        usage = self._usages[job.wallet_id]
        usage.prefill_weights.pop(job, None)
        usage.slot_count -= 1
        self._job_count -= 1
        if not usage.slot_count:
            del self._usages[job.wallet_id]
            self._record_waiting_wallet(job.wallet_id, self._last_request_at + _RETURN_SECONDS)

    def _record_waiting_wallet(self, wallet_id: str, until: float) -> None:
        self._waiting_until.pop(wallet_id, None)
        self._waiting_until[wallet_id] = until
        if len(self._waiting_until) > _MAX_WAITING_WALLETS:
            del self._waiting_until[next(iter(self._waiting_until))]

    def refresh_heaviest_wallet(self) -> None:
        """`add_job` follows a wallet that rises, but not one that is overtaken as its streams end."""
        self._heaviest_wallet_id = None

    def compute_usage(self, wallet_id: str) -> float:
        """Return the rate at which the wallet consumes worker time, in slots."""
        usage = self._usages.get(wallet_id)
        if usage is None:
            return 0.0
        if not usage.prefill_weights:
            return usage.slot_count
        usage.prefill_weights = {job: weight for job, weight in usage.prefill_weights.items() if job.is_prefilling}
        return usage.slot_count + sum(usage.prefill_weights.values())

    def count_blocked_slots(self) -> int:
        """Return the free slots of the workers that have a prefill longer than `max_prefill_seconds`."""
        self._long_prefills = {job: worker for job, worker in self._long_prefills.items() if job.is_prefilling}
        return sum(worker.free_slot_count for worker in set(self._long_prefills.values()))

    def record_request(self, wallet_id: str, usage: float, now: float) -> None:
        self._requests[int(2 * log2(1 + usage))] = wallet_id, now + _DEMAND_MEMORY_SECONDS
        self._last_request_at = now
        if not usage:
            self._record_waiting_wallet(wallet_id, now + _DEMAND_MEMORY_SECONDS)

    def count_lighter_wallets(self, wallet_id: str, usage: float, now: float) -> int:
        """Count the other wallets that asked lately and use at least one slot less, at most one for each level.

        A wallet with more than an equal share of the jobs must leave a slot for every waiting wallet.
        """
        recent_ids = {id_ for id_, expires_at in self._requests.values() if now < expires_at and id_ != wallet_id}
        if usage * (len(self._waiting_until) + 1) > self._job_count:
            self._waiting_until = {id_: until for id_, until in self._waiting_until.items() if now < until}
            recent_ids.update(self._waiting_until)
        return sum(self.compute_usage(id_) + 1 <= usage for id_ in recent_ids)

    def get_dominant_usage(self, slot_count: int) -> float:
        """Return the usage of the heaviest wallet if it has a large share of the pool's `slot_count`, and else 0."""
        if self._heaviest_wallet_id is None:
            self._heaviest_wallet_id = max(self._usages, key=lambda id_: self._usages[id_].slot_count, default="")
        usage = self.compute_usage(self._heaviest_wallet_id)
        return usage if usage >= max(2, _DOMINANT_SHARE * slot_count) else 0.0
