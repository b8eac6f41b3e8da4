"""Decides who gets a slot of this process's workers. It is the only authority on them, so none is promised twice."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import islice
from math import inf
from random import Random

import numpy as np
from msgspec.structs import replace

from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Denial, OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.policy import placement
from nobleflow.scheduling.policy.priorities import POLICIES
from nobleflow.scheduling.slots.capable_pool import CapablePool
from nobleflow.scheduling.slots.directory import PoolDirectory, iterate_loads
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.session import WorkerSession
from nobleflow.scheduling.workers.worker_state import WorkerState

UNREAD_JOB_TIMEOUT_SECONDS = 10.0
"""How long a job generates without a reader. Most readers return sooner, and their worker then keeps its pay."""
_LONG_STALL_SECONDS = 2.5
_BUSY_POOL_SLOT_COUNT = 48
_MAX_COMPARED_VICTIM_COUNT = 16
_MAX_UNMASKED_COUNT = 8
"""More excluded workers are removed before a search, which would otherwise compute each one's cost."""
_HIT_SLACK_SECONDS, _HIT_SLACK_SHARE = 0.5, 0.25
"""Unless a stream is stalled, a hit may be later than a miss by both of these, because it saves the fleet a prefill."""
_REVIEW_SECONDS = 1.0
"""A review reads the loads of half of all pools, and the history of each local worker."""

_Slot = tuple[WorkerState, Job | None]
"""With the job that must be preempted for it."""
_Hit = tuple[WorkerState | None, int]
"""The worker that has the start of a context in its cache and could take the job, and the number of those tokens."""


class SlotAllocator:
    def __init__(
        self,
        config: SchedulingConfig,
        local_id: ProcessId,
        directory: PoolDirectory,
        sessions: Mapping[str, WorkerSession],
        random: Random,
    ) -> None:
        self._config = config
        self._local_id = local_id
        self._directory = directory
        self._sessions = sessions
        self._random = random
        self._next_review_at = -inf
        self.is_draining = False

    def grant_slot(
        self,
        request: RequestSlot,
        leader_id: ProcessId,
        now: float,
        *,
        may_preempt: bool = True,
        is_starved: bool = False,
    ) -> OfferSlot:
        """Hold a slot for the stream, or return an offer without a worker. `is_starved`: no other pool had one."""
        pool, max_seconds = self._directory.find_local_pool(request.pool_key), request.max_first_token_seconds
        if pool is None or self.is_draining:
            return OfferSlot(request.receipt, request.priority)
        requested_pool = pool
        if isinstance(pool, CapablePool):
            if not pool.workers or pool.is_reserved(request.priority):
                return OfferSlot(request.receipt, request.priority, denial="full")
            request, pool = _exclude_workers(request, pool.other_worker_ids), pool.parent
        for capable_pool in pool.capable_pools.values():
            if capable_pool.is_reserved(request.priority):
                request = _exclude_workers(request, capable_pool.workers)
        limits_admission = POLICIES[request.priority].limits_admission
        if not limits_admission and (reserved_ids := pool.list_reserved_worker_ids(now)):
            request = _exclude_workers(request, reserved_ids)
        holder, cached_count = hit = self._find_hit(pool, request) if request.conversation_key else (None, 0)
        if request.needs_cache_holder and holder is None:
            return OfferSlot(request.receipt, request.priority, denial="unsuitable")
        slot = self._select_slot(pool, request, hit, now, may_preempt=may_preempt and max_seconds is None)
        if request.is_stalling and leader_id == self._local_id and (is_starved or not isinstance(slot, str)):
            slot = _find_first_prefill(pool, request, slot, now) or slot
        if isinstance(slot, str):
            if slot == "unsuitable" and limits_admission and request.expects_success:
                pool.record_unsuitable_slots(request, now)
            elif request.priority is Priority.RESUMPTION and not requested_pool.free_slot_count:
                workers = (worker for worker in pool.workers if worker.stream_count and is_eligible(worker, request))
                if any(workers) and not pool.has_lighter_wallet(request.wallet_id, now):
                    requested_pool.record_waiting_reader(request.wallet_id, now)
            needs_stream = _needs_renewal_stream(pool, request)
            return OfferSlot(request.receipt, request.priority, denial=slot, needs_renewal_stream=needs_stream)
        worker, victim = slot
        cached_count *= worker is holder
        seconds = _predict_ready_seconds(worker, request, cached_count, now)
        if request.is_stalling and request.avoids_contention and pool.used_slot_count > _BUSY_POOL_SLOT_COUNT:
            # A pool with many streams soon frees the slot of a typical worker.
            median_seconds = compute_prefill_work(request.context_token_count) * pool.snapshot.median_seconds_per_work
            max_seconds = max(_LONG_STALL_SECONDS, 2 * median_seconds)
        if max_seconds is not None and seconds > max_seconds:
            return OfferSlot(request.receipt, request.priority, denial="unsuitable")
        session = self._sessions[worker.worker_id]
        if victim:
            session.preempt_job(victim, now)
        session.hold_slot(request, leader_id, now, cached_count)
        for job in list(worker.prefilling_jobs) if worker.standby_count else ():
            position = job.prefill_position
            if job.is_standby and placement.is_disruptive(pool.snapshot, worker, job.context_token_count, position):
                session.preempt_job(job, now)
        pool.record_grant(request, worker)
        if request.priority is Priority.RESUMPTION:
            requested_pool.waiting_reader_wallets.discard(request.wallet_id)
        return OfferSlot(
            request.receipt,
            request.priority,
            worker.worker_id,
            seconds,
            credential_id=session.connection.credential_id,
            is_proven=worker.history.is_proven,
            secret_id=session.connection.secret_id,
            needs_renewal_stream=_needs_renewal_stream(pool, request),
        )

    def check_pools(self, now: float) -> None:
        """Call it a few times a second."""
        directory = self._directory
        if now >= self._next_review_at:
            self._next_review_at = now + _REVIEW_SECONDS
            for key, pool in directory.local_pools.items():
                pool.set_preceding_slot_count(directory.count_preceding_slots(key, self._local_id))
                for capable_pool in pool.capable_pools.values():
                    if capable_pool.workers:
                        slot_count = directory.count_preceding_slots(capable_pool.key, self._local_id)
                        capable_pool.set_preceding_slot_count(slot_count)
                pool.predict_gap_rates(now)
        for key, pool in directory.local_pools.items():
            loads_with_slots = iterate_loads(directory.list_peers_with_slots(key), key)
            others = directory.sum_peer_loads(key)
            pool.check_fleet(others, directory.get_neighbor_loads(key), loads_with_slots, now)
            for capable_pool in pool.capable_pools.values():
                if capable_pool.is_advertised:
                    capable_pool.check_fleet(directory.sum_peer_loads(capable_pool.key), others.worker_count, now)
            for job, worker in list(pool.preemptible_jobs[Priority.UNREAD].items()):
                if now - job.classified_at > UNREAD_JOB_TIMEOUT_SECONDS:
                    self._sessions[worker.worker_id].preempt_job(job, now)

    def _select_slot(
        self, pool: WorkerPool, request: RequestSlot, hit: _Hit, now: float, *, may_preempt: bool
    ) -> _Slot | Denial:
        policy = POLICIES[request.priority]
        holder, cached_count = hit
        if policy.has_wallet_share:
            denial = pool.check_share(request.wallet_id, request.priority, now)
            if denial == "full" and holder and not holder.free_slot_count:
                return self._check_slot(pool, request, (holder, None), cached_count, now)  # It takes no free slot.
            if denial:
                return denial
        elif not policy.uses_headroom and pool.count_available_slots(request.priority) <= 0:
            return "full"
        # The slot for a new wallet must be a free one, because the reader of an unread job may return.
        kept_count = (
            policy.has_wallet_share and bool(pool.preemptible_jobs[Priority.UNREAD]) and pool.keeps_new_wallet_slot(now)
        )
        if pool.free_slot_count > kept_count and (renewed_worker := _find_worker_for_renewal(pool, request)):
            renewal = self._check_slot(pool, request, (renewed_worker, None), 0, now)
            if not isinstance(renewal, str):
                renewed_worker.history.record_renewal_stream()
                return renewal
        slot: _Slot | None = None
        has_free_slot = pool.free_slot_count > kept_count or (policy.uses_extra_sequences and pool.extra_worker_count)
        worker = self._select_worker(pool, request, now) if has_free_slot else None
        if holder and _prefers_holder(holder, cached_count, worker, request, now):
            return self._check_slot(pool, request, (holder, None), cached_count, now)
        if request.needs_cache_holder:
            return "unsuitable"
        if worker:
            slot = worker, None
        for priority in policy.preempts if may_preempt else ():
            slot = slot or _select_victim(pool.preemptible_jobs[priority], request, now)
        if slot is None and request.is_last_resort and pool.overflow_worker_count:
            slot = next(((w, None) for w in pool.workers if w.has_overflow_slot and is_eligible(w, request)), None)
        if slot is None:
            return "unsuitable" if pool.free_slot_count > kept_count or pool.overflow_worker_count else "full"
        return self._check_slot(pool, request, slot, cached_count * (slot[0] is holder), now)

    def _check_slot(
        self, pool: WorkerPool, request: RequestSlot, slot: _Slot, cached_count: int, now: float
    ) -> _Slot | Denial:
        policy, token_count = POLICIES[request.priority], request.context_token_count
        worker, max_seconds = slot[0], self._config.max_first_token_seconds
        if (
            policy.has_wallet_share
            and worker.estimates.predict_prefill_seconds(cached_count, token_count) > max_seconds
        ):
            # A long prefill makes all free slots of its worker useless, so it must fit the wallet's share with them.
            blocked_count = min(worker.free_slot_count, pool.count_available_slots(request.priority))
            if pool.count_slots_within_share(request.wallet_id, request.priority, now) < blocked_count:
                return "above_share"
        if request.avoids_contention and worker.predict_queue_seconds(now) > max_seconds:
            return "contended"
        avoids_disruption = request.avoids_contention or request.priority is Priority.STANDBY
        if avoids_disruption and placement.is_disruptive(pool.snapshot, worker, token_count, cached_count):
            return "contended"
        return slot

    def _select_worker(self, pool: WorkerPool, request: RequestSlot, now: float) -> WorkerState | None:
        config, token_count, max_seconds = self._config, request.context_token_count, request.max_first_token_seconds
        if request.priority is Priority.STANDBY:
            thresholds = pool.compute_standby_thresholds(is_priority=request.is_priority)
            if token_count < min(thresholds):
                return None
            any_slot = token_count >= thresholds.ordinary_slot
            costs = placement.build_standby_costs(pool.snapshot, pool.get_rows(), request, now, uses_any_slot=any_slot)
        elif (
            max_seconds is not None
            or (request.priority is Priority.HANDOFF and config.predictive_handoff)
            or not pool.free_slot_count
        ):
            burst_factor = 1.0 if request.is_priority else pool.compute_burst_factor(now)
            target_seconds = min(config.handoff_target_seconds * burst_factor, max_seconds or inf)
            reserved_count = POLICIES[request.priority].uses_extra_sequences * request.max_context_token_count or inf
            costs = placement.build_replacement_costs(pool.get_rows(), token_count, reserved_count, target_seconds, now)
        elif config.interference_limit:
            costs = placement.build_first_costs(pool.snapshot, pool.get_rows(), request, now)
        else:
            random_costs = [self._random.random() if worker.free_slot_count else inf for worker in pool.workers]
            costs = np.array(random_costs), lambda _, cost: cost
        return _find_cheapest(pool.workers, costs, request)

    def _find_hit(self, pool: WorkerPool, request: RequestSlot) -> _Hit:
        holder = self._directory.cache_index.find_holder(request)
        if holder is None or (session := self._sessions.get(holder.worker_id)) is None or session.pool is not pool:
            return None, 0
        worker = session.worker
        if request.priority is Priority.STANDBY:
            has_capacity = worker.idle_slot_count + worker.has_free_standby_slot > 0
        else:
            has_capacity = worker.free_slot_count > 0 or _allows_extra_sequence(
                pool, worker, request, holder.token_count
            )
        if not has_capacity or worker.is_slow or not is_eligible(worker, request):
            return None, 0
        return worker, max(0, min(holder.token_count, request.context_token_count - 1))


def _allows_extra_sequence(pool: WorkerPool, holder: WorkerState, request: RequestSlot, cached_count: int) -> bool:
    """A handoff may try one that its estimate fits. Any other must come in its turn, and a new stream must fit."""
    token_count = request.max_context_token_count
    if not holder.extra_token_count >= token_count > 0:
        return False
    if POLICIES[request.priority].uses_extra_sequences:
        return True
    if request.max_uncached_token_count:
        max_prompt_count = min(cached_count + request.max_uncached_token_count, pool.model.context_tokens)
        token_count += max(0, max_prompt_count - request.context_token_count)
    is_next = pool.count_awaited_slots(request.priority) <= pool.free_slot_count
    return is_next and token_count <= holder.count_guaranteed_extra_tokens()


def _needs_renewal_stream(pool: WorkerPool, request: RequestSlot) -> bool:
    return request.is_priority and request.priority is Priority.STANDBY and bool(pool.list_workers_for_renewal())


def _find_worker_for_renewal(pool: WorkerPool, request: RequestSlot) -> WorkerState | None:
    """Priority streams use up the allowance of standbys, so a new one goes to a worker that must renew it."""
    if not request.is_priority or request.priority is not Priority.ADMISSION or request.needs_cache_holder:
        return None
    workers = (worker for worker in pool.list_workers_for_renewal() if worker.free_slot_count)
    return next((worker for worker in workers if worker.decodes_quickly and is_eligible(worker, request)), None)


def _prefers_holder(
    holder: WorkerState, cached_count: int, other: WorkerState | None, request: RequestSlot, now: float
) -> bool:
    """Without `other`, the pool has no slot for such a request, so only a stream's extra sequence remains."""
    if other is None:
        return request.priority is not Priority.STANDBY and not holder.free_slot_count
    max_seconds = _predict_ready_seconds(other, request, 0, now)
    if request.priority is not Priority.HANDOFF:
        max_seconds += _HIT_SLACK_SECONDS + _HIT_SLACK_SHARE * max_seconds
    return _predict_ready_seconds(holder, request, cached_count, now) <= max_seconds


def _predict_ready_seconds(worker: WorkerState, request: RequestSlot, cached_count: int, now: float) -> float:
    if request.priority is Priority.STANDBY:
        return worker.predict_standby_seconds(request.context_token_count, now, cached_count)
    return worker.predict_first_token_seconds(request.context_token_count, now, None, cached_count)


def _exclude_workers(request: RequestSlot, worker_ids: Iterable[str]) -> RequestSlot:
    return replace(request, excluded_worker_ids=(*request.excluded_worker_ids, *worker_ids))


def is_eligible(worker: WorkerState, request: RequestSlot) -> bool:
    """The rule for every slot of the request's pool. An optional job is not worth a slow worker."""
    return (
        worker.is_usable
        and request.receipt not in worker.jobs
        and not worker.may_answer_earlier_job(request.receipt)
        and worker.worker_id not in request.excluded_worker_ids
        and (worker.history.is_proven or not request.needs_proven_worker)
        and (request.priority < Priority.OPTIONAL or worker.decodes_quickly)
        and (request.priority is not Priority.STANDBY or worker.history.allows_standby(worker.max_slots))
    )


def _find_cheapest(workers: Sequence[WorkerState], costs: placement.Costs, request: RequestSlot) -> WorkerState | None:
    """Best-first search by the lower bounds. A slow worker is chosen only if no other is eligible.

    So is one on probation, except for a new stream, which its next failure would delay but not stall.
    """
    bounds, compute_cost = costs
    if len(request.excluded_worker_ids) > _MAX_UNMASKED_COUNT:
        excluded_ids = set(request.excluded_worker_ids)
        bounds[[worker.worker_id in excluded_ids for worker in workers]] = inf
    best_worker, best_rank = None, (True, inf)
    while (bound := bounds.item(index := int(bounds.argmin()))) < inf and (False, bound) < best_rank:
        worker, bounds[index] = workers[index], inf
        is_avoided = worker.is_slow or (worker.history.is_on_probation and request.priority is not Priority.ADMISSION)
        if (rank := (is_avoided, compute_cost(worker, bound))) < best_rank and is_eligible(worker, request):
            best_worker, best_rank = worker, rank
    return best_worker


def _select_victim(jobs: Mapping[Job, WorkerState], request: RequestSlot, now: float) -> _Slot | None:
    """Return the slot on one of the fastest workers that would give the request its first token earliest."""
    victims = sorted(jobs.items(), key=lambda item: item[1].row.seconds_per_work)
    slots = (
        (worker, job) for job, worker in victims if not worker.uses_extra_sequence and is_eligible(worker, request)
    )
    return min(
        islice(slots, _MAX_COMPARED_VICTIM_COUNT), key=lambda slot: _predict_seconds(slot, request, now), default=None
    )


def _find_first_prefill(pool: WorkerPool, request: RequestSlot, slot: _Slot | Denial, now: float) -> _Slot | None:
    """A wait before the first token is no stall, so a handoff takes such a stream's slot if that halves a long one."""
    seconds = inf if isinstance(slot, str) else _predict_seconds(slot, request, now)
    other = _select_victim(pool.list_first_prefills(), request, now) if seconds > _LONG_STALL_SECONDS else None
    return other if other and _predict_seconds(other, request, now) < seconds / 2 else None


def _predict_seconds(slot: _Slot, request: RequestSlot, now: float) -> float:
    return slot[0].predict_first_token_seconds(request.context_token_count, now, slot[1])
