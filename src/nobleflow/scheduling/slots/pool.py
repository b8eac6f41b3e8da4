"""The workers of one model that are connected to this process, and their free slots."""

from collections.abc import Mapping
from math import inf

from nobleflow.cluster.interface import PoolLoad
from nobleflow.dataplane.reviews import MIN_SLOW_STEP_SECONDS
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.policy.load_sharing import LoadSharing
from nobleflow.scheduling.policy.losses import LossMonitor
from nobleflow.scheduling.slots.fair_share import WalletShares
from nobleflow.scheduling.slots.prompt_caches import ConversationAffinity
from nobleflow.scheduling.workers.estimates import MAX_SLOW_STEP_SECONDS
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState

_SLOW_STEP_FACTOR = 5
_MAX_THRESHOLD_GROWTH = 1.02
"""For each ranking. In a tiny pool the median follows a worker that slows down, which would hide that worker."""
_GOSSIP_SECONDS = 1.5
_TYPICAL_WORK_SAMPLE_COUNT = 200
_REFERENCE_PREFILL_SECONDS = 0.6
_QUICK_SHARE = 0.03
_LONG_HANDOFF_SECONDS = 0.5
"""The reserve is chosen for a context that the quick workers prefill in this time."""


class WorkerPool:
    def __init__(self, config: SchedulingConfig, context_tokens: int, model_version: bytes) -> None:
        self._config = config
        self.context_tokens = context_tokens
        self.model_version = model_version
        self.workers: list[WorkerState] = []
        """Fastest prefill first, as of the last ranking."""
        self.slot_count = self.standby_slot_count = 0
        self.free_slot_count = 0
        self.standby_count = 0
        self.used_slot_count = 0
        """Without the restored jobs that no leader has confirmed, because a worker can invent those."""
        self.preemptible_jobs: dict[Priority, dict[Job, WorkerState]] = {Priority.ADMISSION: {}, Priority.UNREAD: {}}
        self.shares = WalletShares()
        self.affinity = ConversationAffinity()
        self.fleet_keeps_new_wallet_slot = False
        """A large enough fleet keeps a slot for a wallet that has none, in case no stream ends for a long time."""
        self.has_larger_open_pool = False
        """A larger pool advertises a slot, so that one keeps it."""
        self.last_join_at = -inf
        self.demand_count = 0
        """Streams led by this process that have lost their worker and hold no slot yet."""
        self.starved_until = -inf
        """A handoff of another process found no slot here, so admission pauses to let one become free."""
        self.slow_step_seconds = inf
        self.median_seconds_per_work = self.quick_seconds_per_work = 1e-3
        """The prefill speed of the median worker, and that of the few fastest, which a long handoff gets."""
        self.typical_prefill_work = 500.0
        """The geometric mean over recent new streams, which a few huge prompts barely move."""
        self._first_prefills: dict[Job, WorkerState] = {}
        self.losses = LossMonitor(config.usual_loss_share_per_minute)
        self.is_losing_workers = False
        self.needs_standbys = False
        """Whether warm standbys may take ordinary slots."""
        self.load_sharing = LoadSharing()

    def add_worker(self, worker: WorkerState) -> None:
        self.workers.append(worker)
        self.slot_count += worker.slot_count
        self.standby_slot_count += worker.standby_slot_count
        self.update_free_slots(worker)
        if len(self.workers) == 1:
            self.rank_workers()

    def remove_worker(self, worker: WorkerState) -> None:
        self.workers.remove(worker)
        self.slot_count -= worker.slot_count
        self.standby_slot_count -= worker.standby_slot_count
        self.free_slot_count -= worker.free_slot_count

    def review_fleet(self, remote_loads: Mapping[ProcessId, PoolLoad], now: float) -> None:
        """Decide whether the streams need standbys, and whether other pools have more room for them."""
        local_load, mode = self.get_load(now), self._config.warm_standbys
        loads = [local_load, *remote_loads.values()]
        score, worker_count = sum(load.loss_score for load in loads), sum(load.worker_count for load in loads)
        self.is_losing_workers = self.losses.update_alarm(score, worker_count, now)
        self.needs_standbys = mode == "always" or (mode == "during_losses" and self.is_losing_workers)
        self.load_sharing.compare_pools(local_load, remote_loads if self.needs_standbys else {})

    def compute_burst_factor(self, now: float) -> float:
        return self.losses.compute_burst_factor(len(self.workers), now)

    def record_new_stream(self, job: Job, worker: WorkerState) -> None:
        ratio = compute_prefill_work(job.context_token_count) / self.typical_prefill_work
        self.typical_prefill_work *= ratio ** (1 / _TYPICAL_WORK_SAMPLE_COUNT)
        self._first_prefills[job] = worker

    def compute_prefill_scale(self) -> float:
        """Return by how much a typical prefill exceeds the one for which costs and thresholds were chosen."""
        return max(1.0, self.typical_prefill_work * self.median_seconds_per_work / _REFERENCE_PREFILL_SECONDS)

    def list_first_prefills(self) -> dict[Job, WorkerState]:
        """Return the jobs that prefill for a stream without a token."""
        self._first_prefills = {job: worker for job, worker in self._first_prefills.items() if job.is_prefilling}
        return self._first_prefills

    def update_free_slots(self, worker: WorkerState) -> None:
        free_slot_count = worker.count_usable_slots()
        self.free_slot_count += free_slot_count - worker.free_slot_count
        worker.free_slot_count = free_slot_count

    def add_job(self, job: Job, worker: WorkerState) -> None:
        """`job` holds a slot. Its wallet and priority must not change until `remove_job`."""
        worker.standby_origin_count += job.may_use_standby_slot
        if job.is_standby:
            worker.standby_count += 1
            self.standby_count += 1
            return
        worker.stream_count += 1
        self.used_slot_count += job.priority is not None
        if job.priority in self.preemptible_jobs:
            self.preemptible_jobs[job.priority][job] = worker
        if job.priority not in (None, Priority.UNREAD):
            self.shares.add_job(job, worker)

    def remove_job(self, job: Job, worker: WorkerState) -> None:
        worker.standby_origin_count -= job.may_use_standby_slot
        if job.is_standby:
            worker.standby_count -= 1
            self.standby_count -= 1
            return
        worker.stream_count -= 1
        self.used_slot_count -= job.priority is not None
        if job.priority in self.preemptible_jobs:
            del self.preemptible_jobs[job.priority][job]
        if job.priority not in (None, Priority.UNREAD):
            self.shares.remove_job(job)

    def count_preemptible_slots(self, priority: Priority) -> int:
        return sum(len(jobs) for job_priority, jobs in self.preemptible_jobs.items() if job_priority > priority)

    def count_spare_slots(self, now: float, priority: Priority = Priority.ADMISSION) -> int:
        """Return the slots that requests of `priority` may take after the handoffs; negative if those lack some."""
        spare_count = self.free_slot_count + self.count_preemptible_slots(priority) - self.demand_count
        if priority >= Priority.ADMISSION:
            # Not `slot_count`, which a quarantined worker can inflate until the headroom exceeds all usable slots.
            spare_count -= int((self.free_slot_count + self.used_slot_count) * self._config.headroom_share)
        return min(spare_count, 0) if now < self.starved_until else spare_count

    def keeps_new_wallet_slot(self, now: float) -> bool:
        """A worker that has just joined may have brought the slot that its previous pool still advertises."""
        has_new_worker = now - self.last_join_at < _GOSSIP_SECONDS
        return self.fleet_keeps_new_wallet_slot and (has_new_worker or not self.has_larger_open_pool)

    def get_load(self, now: float) -> PoolLoad:
        return PoolLoad(
            len(self.workers),
            self.free_slot_count,
            max(0, self.count_spare_slots(now)),
            self.count_preemptible_slots(Priority.HANDOFF),
            self.used_slot_count,
            self.slot_count,
            self.losses.compute_score(now),
        )

    def _select_reserve(self) -> None:
        reserve_count = int(len(self.workers) * self._config.reserve_share)
        work = _LONG_HANDOFF_SECONDS * self.compute_prefill_scale() / self.quick_seconds_per_work
        fast_workers = [worker for worker in self.workers if worker.estimates.is_prefill_measured][: 4 * reserve_count]
        fast_workers.sort(key=lambda w: w.estimates.round_trip_seconds + work * w.estimates.seconds_per_work)
        reserve = set(fast_workers[:reserve_count])
        for worker in self.workers:
            worker.is_in_reserve = worker in reserve

    def rank_workers(self) -> None:
        """Choose the reserve, and the step time that counts as slow, from the speeds measured so far."""
        self.list_first_prefills()
        if not self.workers:
            return
        fastest_first = self.workers
        fastest_first.sort(key=lambda worker: worker.estimates.seconds_per_work)
        self.median_seconds_per_work = fastest_first[(len(fastest_first) - 1) // 2].estimates.seconds_per_work
        self.quick_seconds_per_work = fastest_first[int(len(fastest_first) * _QUICK_SHARE)].estimates.seconds_per_work
        self._select_reserve()
        if self._config.slow_worker_replacement:
            step_times = sorted(worker.estimates.decode_step_seconds for worker in self.workers)
            median_seconds = step_times[(len(step_times) - 1) // 2]
            relative_seconds = max(MIN_SLOW_STEP_SECONDS, _SLOW_STEP_FACTOR * median_seconds)
            self.slow_step_seconds = min(
                relative_seconds, MAX_SLOW_STEP_SECONDS, _MAX_THRESHOLD_GROWTH * self.slow_step_seconds
            )
