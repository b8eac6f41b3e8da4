"""The workers of one version of a model that are connected to this process. Only this class writes its fields."""

from collections.abc import Collection, Iterable, Mapping
from itertools import islice
from math import ceil, inf
from random import Random
from statistics import median_low
from typing import Any

import numpy as np

from nobleflow.cluster.membership import FAILURE_TIMEOUT_SECONDS
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.dataplane.kernels import Integers
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.reviews import MIN_SLOW_STEP_SECONDS
from nobleflow.dataplane.tables import INDEX_MASK, Table
from nobleflow.protocol.generation import CAPABILITIES, ModelConfig, compute_prefill_work
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.messages import Denial, Priority, RequestSlot
from nobleflow.scheduling.policy.gaps import compute_burst_rate, compute_rate_per_gap
from nobleflow.scheduling.policy.load_sharing import compute_exported_shares
from nobleflow.scheduling.policy.losses import LossMonitor
from nobleflow.scheduling.policy.priorities import POLICIES
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerRows
from nobleflow.scheduling.policy.standbys import (
    AT_RISK_FACTOR,
    StandbyThresholds,
    compute_delay_budget,
    compute_standby_thresholds,
)
from nobleflow.scheduling.slots.capable_pool import CapablePool
from nobleflow.scheduling.slots.fair_share import WalletShares
from nobleflow.scheduling.workers.estimates import MAX_SLOW_STEP_SECONDS
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.worker_state import WorkerState

EXHAUSTION_SECONDS = 0.5
"""An acquisition without an offer for this long has asked the pools that advertise a slot."""
_SLOW_STEP_FACTOR = 5
_MAX_THRESHOLD_GROWTH = 1.02
"""For each ranking. In a tiny pool the median follows a worker that slows down, which would hide that worker."""
_RECENT_JOB_COUNT = 200
"""The typical prompt and the workers' shares are averages over about this many jobs."""
_REFERENCE_PREFILL_SECONDS = 0.6
_MAX_LONG_HIT_WEIGHT = 0.35
_QUICK_SHARE = 0.03
_CALM_STANDBY_REVIEW_SECONDS = 1.0
"""A review reads every stream. While standbys are rare, most start with their stream and need none."""


class WorkerPool:
    def __init__(
        self,
        config: SchedulingConfig,
        model: ModelConfig,
        local_id: ProcessId,
        table: Table[WorkerRow, Any],
        key: str = "",
    ) -> None:
        self.key = key
        self._table = table
        self._row_indexes: Integers | None = None
        self._config = config
        self._local_id = local_id
        self.model = model
        self.workers: list[WorkerState] = []
        """Fastest prefill first, as of the last ranking."""
        self.snapshot = PoolSnapshot()
        self.slow_step_seconds, self._median_step_seconds = inf, 0.0
        self.slot_count = self.free_slot_count = self.standby_count = self.overflow_worker_count = 0
        self.extra_worker_count = 0
        """The full workers that have an extra sequence for a handoff."""
        self.used_slot_count = 0
        """Without the restored jobs that no leader has confirmed, because a worker can invent those."""
        self.preemptible_jobs: dict[Priority, dict[Job, WorkerState]] = {Priority.ADMISSION: {}, Priority.UNREAD: {}}
        self.demand: dict[str, float] = {}
        """By receipt, since when a stream of this process has needed a slot that it has not found."""
        self._unsuitable_requests: dict[str, tuple[tuple[str, ...], float]] = {}
        """By receipt, the excluded workers of a handoff that can use none of the free slots, and when to forget it."""
        self._lost_holds: ExpiringSet[str] = ExpiringSet(3 * EXHAUSTION_SECONDS)
        self.waiting_reader_wallets: ExpiringSet[str] = ExpiringSet(EXHAUSTION_SECONDS)
        """Each has a returning reader that was just denied a slot, and asks again within that time."""
        self.capable_pools = {name: CapablePool(self, name, config.headroom_share) for name in CAPABILITIES}
        self._headroom_remainder = 0.0
        """The fraction of a slot that the pools with lower process ids leave of their headroom."""
        self.shares = WalletShares(config.max_first_token_seconds)
        self.is_losing_workers = False
        self._losses = LossMonitor(config.usual_loss_share_per_minute)
        self._first_prefills: dict[Job, WorkerState] = {}
        self._typical_prefill_work = self.snapshot.typical_prefill_work
        self._hit_token_count = 0.0
        self._idle_slot_count = self._standby_slot_count = 0
        self._delay_budget, self._grants_standbys = 0.0, False
        self.lends_ordinary_slots = False
        """To the warm standbys of contexts of the usual length. Long ones and priority streams always get them."""
        self._next_standby_review_at = -inf
        self.min_standby_tokens = 0
        """As of the last `check_fleet`."""
        self._exported_shares: dict[ProcessId, float] = {}
        self._remote_demand_count = 0
        """This pool's part of the other processes' demand."""
        self._new_wallet_slot_seconds = 0.0
        """For how long after a worker has joined the pool keeps a slot for a wallet that has none."""
        self._first_join_at, self._last_join_at = inf, -inf
        self.worker_digest = self.unavailable_worker_count = 0

    # Workers and their jobs.

    def add_worker(self, worker: WorkerState, now: float) -> None:
        self.workers.append(worker)
        worker.set_fleet_losing_workers(self.is_losing_workers)
        for pool in self.capable_pools.values():
            pool.add_worker(worker)
        self._first_join_at, self._last_join_at, self._row_indexes = min(self._first_join_at, now), now, None
        worker.estimates.rank_decode_speed(self._median_step_seconds)
        self._count_slots(worker, 1)
        self.update_free_slots(worker)
        if len(self.workers) == 1:
            self.rank_workers()

    def remove_worker(self, worker: WorkerState) -> None:
        self.workers.remove(worker)
        for pool in self.capable_pools.values():
            pool.remove_worker(worker)
        self._row_indexes = None
        self._count_slots(worker, -1)

    def set_worker_role(self, worker: WorkerState, capabilities: Collection[str], *, is_guest: bool) -> None:
        self._count_slots(worker, -1)
        worker.set_role(capabilities, is_guest=is_guest)
        self._count_slots(worker, 1)
        for pool in self.capable_pools.values():
            pool.remove_worker(worker)
            pool.add_worker(worker)

    def get_rows(self) -> WorkerRows:
        if self._row_indexes is None:
            self._row_indexes = np.array([worker.row.handle for worker in self.workers], np.int64) & INDEX_MASK
        return self._table.rows, self._row_indexes

    def record_loss(self, worker: WorkerState, now: float) -> None:
        if worker.history.record_loss(worker.connected_at, now):
            self._losses.record_loss(now)

    def update_free_slots(self, worker: WorkerState) -> None:
        self._count_slots(worker, -1)
        worker.update_slot_counts()
        self._count_slots(worker, 1)

    def _count_slots(self, worker: WorkerState, sign: int) -> None:
        self.slot_count += sign * worker.slot_count
        self.free_slot_count += sign * worker.free_slot_count
        for name in worker.capabilities:
            self.capable_pools[name].add_free_slots(sign * worker.free_slot_count)
        self.overflow_worker_count += sign * worker.has_overflow_slot
        self.extra_worker_count += sign * (worker.extra_token_count > 0)
        self._standby_slot_count += sign * worker.standby_slot_count
        self._idle_slot_count += sign * max(0, min(worker.idle_slot_count, worker.free_slot_count))
        if worker.is_available:
            self.worker_digest ^= worker.id_hash
        else:
            self.unavailable_worker_count += sign

    def add_job(self, job: Job, worker: WorkerState) -> None:
        """`job` holds a slot. Its wallet and priority must not change without `remove_job` or `confirm_admission`."""
        if job.priority in self.preemptible_jobs:
            self.preemptible_jobs[job.priority][job] = worker
        if job.priority in (Priority.HANDOFF, Priority.ADMISSION):
            self.shares.add_job(job, worker)
        self._count_job(job, worker, 1)

    def remove_job(self, job: Job, worker: WorkerState) -> None:
        if job.priority in self.preemptible_jobs:
            del self.preemptible_jobs[job.priority][job]
        if job.priority in (Priority.HANDOFF, Priority.ADMISSION):
            self.shares.remove_job(job)
        self._count_job(job, worker, -1)

    def confirm_admission(self, job: Job) -> None:
        """The priority of `job` rises from ADMISSION to HANDOFF, which changes no slot count and no wallet's usage."""
        del self.preemptible_jobs[Priority.ADMISSION][job]

    def _count_job(self, job: Job, worker: WorkerState, sign: int) -> None:
        worker.count_job(job, sign)
        if job.is_standby:
            self.standby_count += sign
        elif job.priority is not None:
            self.used_slot_count += sign
        self.update_free_slots(worker)

    def record_grant(self, request: RequestSlot, worker: WorkerState) -> None:
        self._unsuitable_requests.pop(request.receipt, None)
        self._lost_holds.discard(request.receipt)
        if request.priority is Priority.RESUMPTION:
            self.waiting_reader_wallets.discard(request.wallet_id)
        worker.record_job(is_standby=request.priority is Priority.STANDBY)
        if request.priority is Priority.STANDBY:
            self._delay_budget -= worker.stream_count
        elif request.conversation_key:
            token_count = min(request.max_context_token_count, self.model.context_tokens)
            self._hit_token_count += (token_count - self._hit_token_count) / _RECENT_JOB_COUNT

    def record_new_stream(self, job: Job, worker: WorkerState) -> None:
        ratio = compute_prefill_work(job.context_token_count) / self._typical_prefill_work
        self._typical_prefill_work *= ratio ** (1 / _RECENT_JOB_COUNT)
        self._first_prefills[job] = worker

    def list_first_prefills(self) -> dict[Job, WorkerState]:
        """Return the jobs that prefill for a stream without a token."""
        self._first_prefills = {job: worker for job, worker in self._first_prefills.items() if job.is_prefilling}
        return self._first_prefills

    # Slots for new streams.

    def add_demand(self, receipt: str, now: float) -> None:
        self.demand[receipt] = now

    def remove_demand(self, receipt: str) -> None:
        self.demand.pop(receipt, None)

    def record_lost_hold(self, receipt: str, now: float) -> None:
        """Its stream may be accepted and seek another slot. One is kept for it until gossip can carry that demand."""
        self._lost_holds.add(receipt, now)

    def record_waiting_reader(self, wallet_id: str, now: float) -> None:
        self.waiting_reader_wallets.add(wallet_id, now)

    def record_unsuitable_slots(self, request: RequestSlot, now: float) -> None:
        self._unsuitable_requests[request.receipt] = request.excluded_worker_ids, now + EXHAUSTION_SECONDS

    def list_reserved_worker_ids(self, now: float) -> list[str]:
        """Return the workers whose next free slot a handoff awaits. `demand` keeps a slot, but on any worker."""
        if not self._unsuitable_requests:
            return []
        self._unsuitable_requests = {key: item for key, item in self._unsuitable_requests.items() if now < item[1]}
        exclusions = [worker_ids for worker_ids, _ in self._unsuitable_requests.values()]
        return [worker.worker_id for worker in self.workers if any(worker.worker_id not in ids for ids in exclusions)]

    def set_preceding_slot_count(self, slot_count: int) -> None:
        """Carrying the remainders from pool to pool rounds the fleet's headroom once, and not once for each pool."""
        self._headroom_remainder = slot_count * self._config.headroom_share % 1

    def count_awaited_slots(self, priority: Priority) -> int:
        """Count the handoffs and the returning readers that precede a request of `priority`."""
        slot_count = len(self.demand) + self._remote_demand_count + len(self._lost_holds)
        return slot_count + len(self.waiting_reader_wallets) if priority > Priority.RESUMPTION else slot_count

    def count_available_slots(self, priority: Priority = Priority.ADMISSION) -> int:
        """Return the slots that requests of `priority` may take after the awaited ones; negative if those lack some."""
        policy, available_count = POLICIES[priority], self.free_slot_count - self.count_awaited_slots(priority)
        for preempted in policy.preempts:
            available_count += len(self.preemptible_jobs[preempted])
        if policy.uses_headroom:
            return available_count
        # Not `slot_count`, which a quarantined worker can inflate until the headroom exceeds all usable slots.
        headroom = (self.free_slot_count + self.used_slot_count) * self._config.headroom_share
        return available_count - int(self._headroom_remainder + headroom)

    def keeps_new_wallet_slot(self, now: float) -> bool:
        return now - self._last_join_at < self._new_wallet_slot_seconds

    def check_share(self, wallet_id: str, priority: Priority, now: float) -> Denial | None:
        """Record the wallet's request, and return why it gets no slot here, if it does not."""
        usage = self.shares.compute_usage(wallet_id)
        self.shares.record_request(wallet_id, usage, now)
        if self.count_slots_within_share(wallet_id, priority, now) > 0:
            return None
        if not self.free_slot_count and self.used_slot_count < self.slot_count and self._are_most_workers_late():
            return "suspected"
        dominant_usage = self.shares.get_dominant_usage(self.slot_count)
        if dominant_usage >= usage + 2:
            return "below_share"
        return "above_share" if dominant_usage or self.count_available_slots(priority) > 0 else "full"

    def has_lighter_wallet(self, wallet_id: str, now: float) -> bool:
        """Return whether a wallet that uses less has asked lately, and so gets the next slot."""
        return self.shares.count_lighter_wallets(wallet_id, self.shares.compute_usage(wallet_id), now) > 0

    def _are_most_workers_late(self) -> bool:
        return 2 * sum(worker.is_silent or worker.is_overdue for worker in self.workers) >= len(self.workers)

    def count_slots_within_share(self, wallet_id: str, priority: Priority, now: float) -> int:
        available_count, usage = self.count_available_slots(priority), self.shares.compute_usage(wallet_id)
        if not usage or available_count <= 0:
            return available_count
        wallet_count = max(self.shares.count_lighter_wallets(wallet_id, usage, now), self.keeps_new_wallet_slot(now))
        if not wallet_count:
            return available_count
        return available_count - wallet_count - self.shares.count_blocked_slots()

    def select_emptier_pool(self, request: RequestSlot, random: Random) -> ProcessId | None:
        """Return the process to ask before this one, if any."""
        shares = self._exported_shares
        if not shares or request.priority is not Priority.ADMISSION or request.conversation_key:
            return None
        return random.choices([*shares, None], [*shares.values(), 1 - sum(shares.values())])[0]

    # Slots for warm standbys.

    def start_standby_review(self, now: float) -> bool:
        """Return whether it is time to look for streams that lack a standby."""
        if is_due := self.lends_ordinary_slots or self._standby_slot_count > 0 or now >= self._next_standby_review_at:
            self._next_standby_review_at = now + _CALM_STANDBY_REVIEW_SECONDS
        return is_due

    def list_workers_for_renewal(self) -> list[WorkerState]:
        """Return those that need a stream to get standbys again, unless two others can be each other's standby."""
        allowed_workers = (worker for worker in self.workers if worker.history.allows_standby(worker.max_slots))
        if any(islice(allowed_workers, 1, None)):
            return []
        return [worker for worker in self.workers if worker.history.needs_renewal_stream(worker.max_slots)]

    def _count_min_standby_tokens(self) -> int:
        """Return the shortest context that gets a standby here now, or 0 if none does."""
        token_count = min(self.compute_standby_thresholds())
        return 0 if token_count == inf else int(token_count)

    def compute_standby_thresholds(self, *, is_priority: bool = False) -> StandbyThresholds:
        if is_priority and self._config.warm_standbys != "never":
            return StandbyThresholds(0, 0)
        if not self._grants_standbys or not self.slot_count:
            return StandbyThresholds()
        available_share = self.count_available_slots(Priority.STANDBY) / self.slot_count
        idle_share = self._idle_slot_count / self.slot_count if self._delay_budget >= 0 else 0
        min_stall_seconds = 0.0 if self.lends_ordinary_slots else self._config.long_stall_seconds
        thresholds = compute_standby_thresholds(
            self.snapshot, self._config.warm_standby_seconds, min_stall_seconds, available_share, idle_share
        )
        return thresholds if self._standby_slot_count else thresholds._replace(standby_slot=inf)

    # Periodic work.

    def compute_burst_factor(self, now: float) -> float:
        return self._losses.compute_burst_factor(len(self.workers), now)

    def get_load(self, now: float) -> PoolLoad:
        return PoolLoad(
            len(self.workers),
            self.free_slot_count,
            max(0, self.count_available_slots()),
            sum(map(len, self.preemptible_jobs.values())) + bool(self.overflow_worker_count) + self.extra_worker_count,
            self.used_slot_count,
            self.slot_count,
            self._losses.compute_score(now),
            sum(now - since > EXHAUSTION_SECONDS for since in self.demand.values()),
            ceil(AT_RISK_FACTOR * self._count_min_standby_tokens()),
            self.worker_digest,
            self.unavailable_worker_count,
        )

    def check_fleet(
        self,
        others: PoolLoad,
        neighbor_loads: Mapping[ProcessId, PoolLoad],
        loads_with_slots: Iterable[tuple[ProcessId, PoolLoad]],
        now: float,
    ) -> None:
        """`others` is the sum over all other pools. `loads_with_slots` is read only as far as needed."""
        load, mode = self.get_load(now), self._config.warm_standbys
        fleet_slot_count = max(1, load.slot_count + others.slot_count)
        self._remote_demand_count = ceil(others.demand_count * load.slot_count / fleet_slot_count)
        self._lost_holds.remove_expired(now)
        self.waiting_reader_wallets.remove_expired(now)
        self.shares.refresh_heaviest_wallet()
        self.list_reserved_worker_ids(now)

        # A large enough fleet keeps a slot for a new wallet, in case no stream ends for long. The largest pool with a
        # slot does so. A worker may have brought that slot here since that pool's last heartbeat.
        has_larger_pool = any(
            other.free_slot_count
            and other.available_slot_count
            and (other.slot_count, id_) > (load.slot_count, self._local_id)
            for id_, other in loads_with_slots
        )
        is_fleet_large = round(fleet_slot_count * self._config.headroom_share) > 0
        self._new_wallet_slot_seconds = (FAILURE_TIMEOUT_SECONDS if has_larger_pool else inf) if is_fleet_large else 0.0

        score, worker_count = load.loss_score + others.loss_score, load.worker_count + others.worker_count
        if (is_losing_workers := self._losses.update_alarm(score, worker_count, now)) != self.is_losing_workers:
            self.is_losing_workers = is_losing_workers
            for worker in self.workers:
                worker.set_fleet_losing_workers(is_losing_workers)
        self.lends_ordinary_slots = mode == "always" or (mode == "during_losses" and self.is_losing_workers)
        # A standby that starts during a burst is too late for it, and its chunks delay the handoffs.
        self._grants_standbys, self._exported_shares = mode != "never" and self.compute_burst_factor(now) < 2, {}
        if self.lends_ordinary_slots:
            shares = compute_exported_shares(load, neighbor_loads.values())
            self._exported_shares = dict(zip(neighbor_loads, shares, strict=True))
        workers = self.workers if self.standby_count else ()
        self._delay_budget = compute_delay_budget(self.snapshot, self.used_slot_count, workers)
        self.min_standby_tokens = self._count_min_standby_tokens()

    def predict_gap_rates(self, now: float) -> None:
        workers = [worker for worker in self.workers if worker.history.gap_times or worker.timed_out_at > -inf]
        counts = [worker.history.count_recent_gaps(now) for worker in workers]
        rate = compute_rate_per_gap(counts + [0] * (len(self.workers) - len(workers)), now - self._first_join_at)
        for worker, count in zip(workers, counts, strict=True):
            worker.set_gap_rate(
                max(rate * count, compute_burst_rate(worker.history.gap_times, worker.timed_out_at, now))
            )

    def rank_workers(self, later_turn_share: float = 0.0) -> None:
        """Take the snapshot, and choose the reserve and the step time that counts as slow."""
        self.list_first_prefills()
        if not (workers := self.workers):
            return
        workers.sort(key=lambda worker: worker.row.seconds_per_work)
        self._row_indexes = None
        median_seconds_per_work = workers[(len(workers) - 1) // 2].estimates.seconds_per_work
        job_count = sum(worker.history.recent_job_count for worker in workers)
        reserve_count = int(len(workers) * self._config.reserve_share)
        prefill_scale = max(1.0, self._typical_prefill_work * median_seconds_per_work / _REFERENCE_PREFILL_SECONDS)
        self.snapshot = snapshot = PoolSnapshot(
            median_seconds_per_work,
            workers[int(len(workers) * _QUICK_SHARE)].estimates.seconds_per_work,
            self._typical_prefill_work,
            prefill_scale,
            median_low(worker.slot_count for worker in workers),
            1 / min(max(job_count, _RECENT_JOB_COUNT / 10), _RECENT_JOB_COUNT),
            has_reserve=reserve_count > 0,
            later_turn_share=later_turn_share,
            hit_token_count=self._hit_token_count,
            long_hit_weight=min(later_turn_share * (prefill_scale - 1), _MAX_LONG_HIT_WEIGHT),
        )
        # The reserve is quickest for the shortest context that is worth a standby.
        work = self._config.warm_standby_seconds * snapshot.prefill_scale / snapshot.quick_seconds_per_work
        measured = [worker for worker in workers if worker.row.is_prefill_measured]
        measured.sort(key=lambda worker: worker.row.round_trip_seconds + work * worker.row.seconds_per_work)
        reserve = set(measured[:reserve_count])
        self._median_step_seconds = median_low(worker.row.decode_step_seconds for worker in workers)
        for worker in workers:
            worker.estimates.rank_decode_speed(self._median_step_seconds)
            worker.apply_ranking(_RECENT_JOB_COUNT / max(job_count, _RECENT_JOB_COUNT), is_in_reserve=worker in reserve)
        if self._config.slow_worker_replacement:
            relative_seconds = max(MIN_SLOW_STEP_SECONDS, _SLOW_STEP_FACTOR * self._median_step_seconds)
            self.slow_step_seconds = min(
                relative_seconds, MAX_SLOW_STEP_SECONDS, _MAX_THRESHOLD_GROWTH * self.slow_step_seconds
            )
