"""Decides who gets a slot of this process's workers. It is the only authority on them, so none is promised twice."""

from collections.abc import Mapping
from random import Random

from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Denial, OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.policy.placement import is_disruptive, is_eligible, select_worker
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.slots.remote_pools import RemotePoolCache
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.session import WorkerSession
from nobleflow.scheduling.workers.worker_state import WorkerState

UNREAD_JOB_TIMEOUT_SECONDS = 10.0
"""How long a job generates without a reader. Most readers return sooner, and their worker then keeps its pay."""
_STARVATION_SECONDS = 1.0
_LONG_STALL_SECONDS = 2.5
_RESERVED_SHARE_PER_WALLET = 0.002


class SlotAllocator:
    def __init__(
        self,
        config: SchedulingConfig,
        local_id: ProcessId,
        pools: Mapping[str, WorkerPool],
        sessions: Mapping[str, WorkerSession],
        random: Random,
    ) -> None:
        self._config = config
        self._local_id = local_id
        self._pools = pools
        self._sessions = sessions
        self._random = random
        self.is_draining = False

    def hold_slot(
        self, request: RequestSlot, leader_id: ProcessId, now: float, *, may_preempt: bool = True
    ) -> OfferSlot:
        """Hold a slot for the stream, or return an offer without a worker."""
        pool = self._find_pool(request)
        if pool is None or self.is_draining:
            return OfferSlot(request.receipt, None)
        # The requests that a wallet can cause at will are subject to its share.
        is_shared = request.priority in (Priority.RESUMPTION, Priority.ADMISSION) or request.needs_idle_worker
        if is_shared:
            if denial := self.check_share(request.model, request.wallet_id, _get_share_priority(request), now):
                return OfferSlot(request.receipt, None, denial=denial)
        elif request.priority == Priority.OPTIONAL and pool.count_spare_slots(now, Priority.OPTIONAL) <= 0:
            return OfferSlot(request.receipt, None)
        # The slot for a new wallet must be a free one, because the reader of an unread job may return.
        kept_count = is_shared and pool.keeps_new_wallet_slot(now) and bool(pool.preemptible_jobs[Priority.UNREAD])
        has_free_slot = pool.free_slot_count > kept_count
        worker = None
        if has_free_slot:
            worker = self._find_cache_holder(pool, request, now)
            worker = worker or select_worker(pool, request, self._config, self._random, now)
        victim = None
        if worker is None and may_preempt and request.max_first_token_seconds is None:
            victim, worker = self._select_victim(pool, request, now)
        elif worker and request.is_stalling and leader_id == self._local_id:
            victim, worker = _find_quicker_slot(pool, worker, request, now)
        if worker is None:
            if request.priority == Priority.HANDOFF and leader_id != self._local_id and not pool.free_slot_count:
                pool.starved_until = now + _STARVATION_SECONDS
            return OfferSlot(request.receipt, None)
        if is_shared and self._blocks_reserved_slots(pool, worker, request, now):
            return OfferSlot(request.receipt, None, denial="above_share")
        if request.avoids_prefill_queue and worker.predict_queue_seconds(now) > self._config.max_first_token_seconds:
            return OfferSlot(request.receipt, None, denial="queued")
        seconds = worker.predict_first_token_seconds(request.context_token_count, now)
        if request.max_first_token_seconds is not None and seconds > request.max_first_token_seconds:
            return OfferSlot(request.receipt, None)
        session = self._sessions[worker.worker_id]
        if victim:
            session.preempt_job(victim, now)
        offer = OfferSlot(
            request.receipt, worker.worker_id, seconds, is_disruptive(pool, worker, request.context_token_count)
        )
        session.hold_slot(request, leader_id, now)
        pool.affinity.record_turn(request, worker.worker_id, pool.slot_count)
        return offer

    def select_emptier_pool(self, request: RequestSlot) -> ProcessId | None:
        """Return the process to ask before this one for a new stream's slot, if any."""
        pool = self._pools[request.model]
        process_id = pool.load_sharing.select_pool(self._random)
        return None if process_id is None or pool.affinity.find_previous_turn(request) else process_id

    def preempt_first_prefill(self, request: RequestSlot, now: float) -> bool:
        """Free a slot for a handoff that found none: a wait before the first token is not a stall in an answer."""
        pool = self._find_pool(request)
        victim, worker = _select_job(pool.list_first_prefills() if pool else {}, request, now)
        if victim and worker:
            self._sessions[worker.worker_id].preempt_job(victim, now)
        return victim is not None

    def check_share(self, model: str, wallet_id: str, priority: Priority, now: float) -> Denial | None:
        """Record the wallet's demand, and return why it gets no slot here, if it does not."""
        pool = self._pools[model]
        usage = pool.shares.compute_usage(wallet_id)
        pool.shares.record_request(wallet_id, usage, now)
        if self._count_slots_within_share(pool, wallet_id, usage, priority, now) > 0:
            return None
        dominant_usage = pool.shares.get_dominant_usage(pool.slot_count)
        if dominant_usage >= usage + 2:
            return "below_share"
        return "above_share" if dominant_usage or pool.count_spare_slots(now, priority) > 0 else "full"

    def review_pools(self, remote_pools: RemotePoolCache, now: float) -> None:
        """Call it a few times a second."""
        for model, pool in self._pools.items():
            pool.shares.refresh_heaviest_wallet()
            loads = remote_pools.get_pools(model).loads
            pool.review_fleet(loads, now)
            fleet_slot_count = pool.slot_count + sum(load.slot_count for load in loads.values())
            pool.fleet_keeps_new_wallet_slot = round(fleet_slot_count * self._config.headroom_share) > 0
            pool.has_larger_open_pool = any(
                load.free_slot_count and load.spare_slot_count
                for process_id, load in loads.items()
                if (load.slot_count, process_id) > (pool.slot_count, self._local_id)
            )
            for job, worker in list(pool.preemptible_jobs[Priority.UNREAD].items()):
                if now - job.classified_at > UNREAD_JOB_TIMEOUT_SECONDS:
                    self._sessions[worker.worker_id].preempt_job(job, now)

    def _find_pool(self, request: RequestSlot) -> WorkerPool | None:
        """While `models` changes, one name may mean two models. Ids of the wrong one would render as wrong text."""
        pool = self._pools.get(request.model)
        return pool if pool and pool.model_version.startswith(request.model_version) else None

    def _count_slots_within_share(
        self, pool: WorkerPool, wallet_id: str, usage: float, priority: Priority, now: float
    ) -> int:
        spare_count = pool.count_spare_slots(now, priority)
        if not usage or spare_count <= 0:
            return spare_count
        wallet_count = max(pool.shares.count_lighter_wallets(wallet_id, usage, now), pool.keeps_new_wallet_slot(now))
        if not wallet_count:
            return spare_count
        reserved_count = wallet_count * max(1, int(pool.slot_count * _RESERVED_SHARE_PER_WALLET))
        return spare_count - reserved_count - pool.shares.count_blocked_slots(self._config.max_first_token_seconds)

    def _blocks_reserved_slots(self, pool: WorkerPool, worker: WorkerState, request: RequestSlot, now: float) -> bool:
        """A long prefill makes all free slots of its worker useless, so it must fit the wallet's share with them."""
        prefill_seconds = worker.estimates.predict_prefill_seconds(0, request.context_token_count)
        if prefill_seconds <= self._config.max_first_token_seconds:
            return False
        usage = pool.shares.compute_usage(request.wallet_id)
        priority = _get_share_priority(request)
        slot_count = self._count_slots_within_share(pool, request.wallet_id, usage, priority, now)
        return slot_count < min(worker.free_slot_count, pool.count_spare_slots(now, priority))

    def _find_cache_holder(self, pool: WorkerPool, request: RequestSlot, now: float) -> WorkerState | None:
        """Return the worker of the conversation's previous turn, if that turn has ended and the worker is ready."""
        worker_id, receipt = pool.affinity.find_previous_turn(request) or ("", "")
        session = self._sessions.get(worker_id)
        if session is None or session.pool is not pool:
            return None
        worker = session.worker
        is_cache_free = receipt not in worker.jobs or not worker.jobs[receipt].holds_slot
        is_quick = not worker.is_slow and worker.predict_queue_seconds(now) <= self._config.max_first_token_seconds
        return (
            worker if is_cache_free and is_quick and worker.free_slot_count and is_eligible(worker, request) else None
        )

    def _select_victim(
        self, pool: WorkerPool, request: RequestSlot, now: float
    ) -> tuple[Job, WorkerState] | tuple[None, None]:
        """Return a job of the lowest priority below the request's."""
        for priority in sorted(pool.preemptible_jobs, reverse=True):
            if (
                priority > request.priority
                and (victim := _select_job(pool.preemptible_jobs[priority], request, now))[0]
            ):
                return victim
        return None, None


def _find_quicker_slot(
    pool: WorkerPool, worker: WorkerState, request: RequestSlot, now: float
) -> tuple[Job | None, WorkerState]:
    """Prefer the slot of a stream without a token to that of `worker`, if that halves a long stall."""
    seconds = worker.predict_first_token_seconds(request.context_token_count, now)
    if seconds > _LONG_STALL_SECONDS:
        job, other = _select_job(pool.list_first_prefills(), request, now)
        if other and other.predict_first_token_seconds(request.context_token_count, now, job) < seconds / 2:
            return job, other
    return None, worker


def _select_job(
    jobs: Mapping[Job, WorkerState], request: RequestSlot, now: float
) -> tuple[Job, WorkerState] | tuple[None, None]:
    """Return the job whose slot would give the request its first token earliest."""

    def predict_seconds(victim: tuple[Job, WorkerState]) -> float:
        return victim[1].predict_first_token_seconds(request.context_token_count, now, victim[0])

    victims = [(job, worker) for job, worker in jobs.items() if worker.is_usable and is_eligible(worker, request)]
    return min(victims, key=predict_seconds) if victims else (None, None)


def _get_share_priority(request: RequestSlot) -> Priority:
    """A stream that exchanges its slot for an idle worker gets no more than its admission could have."""
    return Priority.ADMISSION if request.needs_idle_worker else request.priority
