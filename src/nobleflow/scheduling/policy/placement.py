"""Chooses a worker for a stream. Pure functions of the pool's state. See journal/warm-standbys.md."""

from collections.abc import Sequence
from math import inf
from random import Random

from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import Priority, RequestSlot
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.estimates import MAX_SLOW_STEP_SECONDS
from nobleflow.scheduling.workers.worker_state import WorkerState

_SAMPLE_COUNT = 48
"""It doubles while warm standbys fill the slots that count as free."""
_LONG_PROMPT_FACTOR = 2.5
"""A prompt with this many times the typical work is also compared on all of the fastest workers."""
_FAST_SHARE = 0.2
_DISRUPTIVE_PREFILL_SECONDS = 4.0
_EVICTION_SECONDS = 0.1
"""Makes a handoff prefer an idle slot to that of a warm standby."""

# A new stream minimizes the square of its time to first token plus these costs, in square seconds.
_SPEED_COST = 2.25
"""For all slots of a worker with the pool's median speed. It keeps fast workers free for long prompts."""
_STREAM_COST = 0.2
_STANDBY_COST = 1.0
"""For each stream and each warm standby that the worker has."""
_STANDBY_DELAY_COST = 3.0
"""Times the delay of a standby's prefill, times the stall that its stream risks meanwhile."""
_EVICTION_COST = 1.0
"""Times the square of the evicted standby's prefill work over the typical one."""
_RESERVE_COST = 20.0
_LAST_QUICK_SLOT_COST = 15.0
"""A quick worker can take a handoff beside its streams only if it has a slot."""
_QUICK_WORKER_SLOWNESS = 1.2
_MAX_RELATIVE_SPEED = 8.0
_MAX_SPEED_EXPONENT = 2.0
"""With long typical prompts, speed is scarcer than slots, and the longest contexts' standbys need it too."""


def select_worker(
    pool: WorkerPool, request: RequestSlot, config: SchedulingConfig, random: Random, now: float
) -> WorkerState | None:
    # The worker with the least cost may exceed a competitor's max_first_token_seconds although another meets it.
    is_competitor = request.priority == Priority.OPTIONAL and request.max_first_token_seconds is not None
    if is_competitor or (request.priority == Priority.HANDOFF and config.predictive_handoff):
        target_seconds = config.handoff_target_seconds * pool.compute_burst_factor(now)
        workers = [worker for worker in pool.workers if worker.free_slot_count]
        return _select_replacement(workers, request, target_seconds, now, is_slow=False) or _select_replacement(
            workers, request, target_seconds, now, is_slow=True
        )
    if not config.interference_limit:
        candidates = _list_candidates(pool.workers, request)
        return random.choices(candidates, [worker.free_slot_count for worker in candidates])[0] if candidates else None
    sampled_workers = _sample_workers(pool, request.context_token_count, random)
    return (
        _select_first_worker(sampled_workers, pool, request, now, is_slow=False)
        or _select_first_worker(pool.workers, pool, request, now, is_slow=False)
        or _select_first_worker(pool.workers, pool, request, now, is_slow=True)
    )


def _sample_workers(pool: WorkerPool, context_token_count: int, random: Random) -> list[WorkerState]:
    """The workers are sorted by speed, so a stride meets every speed in proportion."""
    is_long = compute_prefill_work(context_token_count) > _LONG_PROMPT_FACTOR * pool.typical_prefill_work
    fast_count = int(len(pool.workers) * _FAST_SHARE) if is_long else 0
    stride = max(1, len(pool.workers) // (_SAMPLE_COUNT * (2 if pool.standby_count else 1)))
    return pool.workers[:fast_count] + pool.workers[fast_count + random.randrange(stride) :: stride]


def is_eligible(worker: WorkerState, request: RequestSlot) -> bool:
    return (
        worker.model_version.startswith(request.model_version)
        and request.receipt not in worker.jobs
        and not worker.may_answer_earlier_job(request.receipt)
        and worker.worker_id not in request.excluded_worker_ids
        and not (request.needs_idle_worker and worker.stream_count)
        and (request.priority < Priority.OPTIONAL or _decodes_quickly(worker))
    )


def is_disruptive(pool: WorkerPool, worker: WorkerState, context_token_count: int) -> bool:
    """Return whether the prefill would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(0, context_token_count)
    return worker.stream_count > 0 and seconds > 2 * _DISRUPTIVE_PREFILL_SECONDS * pool.compute_prefill_scale()


def _decodes_quickly(worker: WorkerState) -> bool:
    """In a pool of slow workers, moving a stream would only cost one of them its pay."""
    return not worker.is_slow and worker.estimates.decode_step_seconds < MAX_SLOW_STEP_SECONDS / 2


def _list_candidates(workers: Sequence[WorkerState], request: RequestSlot) -> list[WorkerState]:
    """Slow workers are candidates only if there is no other."""
    candidates = [worker for worker in workers if worker.free_slot_count and is_eligible(worker, request)]
    return [worker for worker in candidates if not worker.is_slow] or candidates


def _select_replacement(
    workers: Sequence[WorkerState], request: RequestSlot, target_seconds: float, now: float, *, is_slow: bool
) -> WorkerState | None:
    """Return the slowest worker that meets `target_seconds`, which saves the fast ones for long contexts.

    If none meets it, return the one with the earliest first token. Most workers are ruled out by their speed.
    """
    token_count = request.context_token_count
    work = compute_prefill_work(token_count)
    target_seconds = min(target_seconds, request.max_first_token_seconds or inf)
    fast_workers = [worker for worker in workers if work * worker.estimates.seconds_per_work < target_seconds]
    best_worker, best_rank = None, (inf, 0.0)
    for worker in (*reversed(fast_workers), *workers):
        seconds_per_work = worker.estimates.seconds_per_work
        if (max(work * seconds_per_work, target_seconds), -seconds_per_work) >= best_rank:
            continue
        seconds = max(worker.predict_first_token_seconds(token_count, now), target_seconds)
        rank = seconds + _EVICTION_SECONDS * (worker.idle_slot_count <= 0), -seconds_per_work
        if rank < best_rank and worker.is_slow == is_slow and is_eligible(worker, request):
            best_worker, best_rank = worker, rank
    return best_worker


def _select_first_worker(
    workers: Sequence[WorkerState], pool: WorkerPool, request: RequestSlot, now: float, *, is_slow: bool
) -> WorkerState | None:
    """Return the eligible worker with the least cost. Most workers are ruled out by a part of their cost."""
    work = compute_prefill_work(request.context_token_count)
    median_seconds_per_work = pool.median_seconds_per_work
    prefill_scale = pool.compute_prefill_scale()
    cost_scale, disruptive_seconds = prefill_scale**2, _DISRUPTIVE_PREFILL_SECONDS * prefill_scale
    speed_exponent = min(prefill_scale, _MAX_SPEED_EXPONENT)

    best_worker, best_cost = None, inf
    for worker in workers:
        estimates, stream_count = worker.estimates, worker.stream_count
        prefill_seconds = work * estimates.seconds_per_work
        relative_speed = min(median_seconds_per_work / estimates.seconds_per_work, _MAX_RELATIVE_SPEED)
        extra_cost = _SPEED_COST * relative_speed**speed_exponent * (stream_count + 1) / worker.slot_count
        extra_cost += _STREAM_COST * stream_count + _STANDBY_COST * worker.standby_count
        if prefill_seconds * prefill_seconds + cost_scale * extra_cost >= best_cost or not worker.free_slot_count:
            continue
        seconds = estimates.round_trip_seconds + prefill_seconds
        if worker.prefilling_jobs:
            seconds += worker.predict_queue_seconds(now)
            if worker.standby_count:
                risked_seconds = worker.sum_unready_standby_work() * pool.quick_seconds_per_work
                extra_cost += _STANDBY_DELAY_COST * prefill_seconds * risked_seconds / cost_scale
        if prefill_seconds > disruptive_seconds:
            seconds += stream_count * (prefill_seconds - disruptive_seconds)
        if estimates.seconds_per_work < _QUICK_WORKER_SLOWNESS * pool.quick_seconds_per_work:
            extra_cost += _LAST_QUICK_SLOT_COST * (worker.free_slot_count == 1 and stream_count > 0)
        extra_cost += _RESERVE_COST * worker.is_in_reserve
        if worker.standby_count and worker.idle_slot_count <= 0:
            evicted_work = compute_prefill_work(worker.find_shortest_standby().context_token_count)
            extra_cost += _EVICTION_COST * (evicted_work / pool.typical_prefill_work) ** 2
        cost = seconds * seconds + cost_scale * extra_cost
        if cost < best_cost and worker.is_slow == is_slow and is_eligible(worker, request):
            best_worker, best_cost = worker, cost
    return best_worker
