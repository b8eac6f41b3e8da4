"""Chooses a worker for a stream. Pure functions of the pool's state."""

from collections.abc import Callable, Sequence
from random import Random

from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.estimates import MAX_SLOW_STEP_SECONDS
from nobleflow.scheduling.messages import Priority, RequestSlot
from nobleflow.scheduling.worker_state import WorkerState

_SAMPLE_COUNT = 32
_MAX_SLOT_WEIGHT = 4
"""Free slots beyond this add no weight, so a worker cannot attract all streams by declaring many slots."""
_RESERVE_PENALTY = 1.6
_SLOW_PENALTY = 100.0
_DISRUPTIVE_PREFILL_SECONDS = 8.0
_DISRUPTION_PENALTY = 10.0
"""For each stream that would be slowed."""


def select_worker(
    workers: Sequence[WorkerState], request: RequestSlot, config: SchedulingConfig, random: Random, now: float
) -> WorkerState | None:
    if request.priority == Priority.HANDOFF and config.predictive_handoff:
        candidates = [worker for worker in workers if worker.free_slot_count and is_eligible(worker, request)]
        return _select_replacement(candidates, request.context_token_count, config, now)
    return _select_random_slot(
        workers,
        lambda worker: is_eligible(worker, request),
        lambda worker: _compute_penalty(worker, request.context_token_count, config, now),
        random,
    )


def is_eligible(worker: WorkerState, request: RequestSlot) -> bool:
    return (
        request.receipt not in worker.jobs
        and worker.worker_id not in request.excluded_worker_ids
        and not (request.needs_idle_worker and worker.used_slot_count)
        and (request.priority != Priority.OPTIONAL or _decodes_quickly(worker))
    )


def is_disruptive(worker: WorkerState, context_token_count: int) -> bool:
    """Return whether the prefill would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(0, context_token_count)
    return worker.used_slot_count > 0 and seconds > _DISRUPTIVE_PREFILL_SECONDS


def _decodes_quickly(worker: WorkerState) -> bool:
    """In a pool of slow workers, moving a stream would only cost one of them its pay."""
    return not worker.is_slow and worker.estimates.decode_step_seconds < MAX_SLOW_STEP_SECONDS / 2


def _select_replacement(
    candidates: Sequence[WorkerState], context_token_count: int, config: SchedulingConfig, now: float
) -> WorkerState | None:
    """Return the slowest worker that meets the handoff target, which saves the fast ones for long contexts.

    If none meets it, return the one with the earliest first token.
    """

    def rank_worker(worker: WorkerState) -> tuple[bool, float, float]:
        seconds = worker.predict_first_token_seconds(context_token_count, now)
        return worker.is_slow, max(seconds, config.handoff_target_seconds), -worker.estimates.seconds_per_work

    return min(candidates, key=rank_worker, default=None)


def _select_random_slot(
    workers: Sequence[WorkerState],
    is_eligible: Callable[[WorkerState], bool],
    compute_penalty: Callable[[WorkerState], float],
    random: Random,
) -> WorkerState | None:
    """Return a random free slot among those with the lowest penalty. Sampling avoids most scans."""
    for _ in range(_SAMPLE_COUNT):
        index, slot_index = divmod(int(random.random() * len(workers) * _MAX_SLOT_WEIGHT), _MAX_SLOT_WEIGHT)
        worker = workers[index]
        if slot_index < worker.free_slot_count and is_eligible(worker) and compute_penalty(worker) == 1:
            return worker
    candidates = [worker for worker in workers if worker.free_slot_count and is_eligible(worker)]
    return min(candidates, key=lambda worker: (compute_penalty(worker), random.random()), default=None)


def _compute_penalty(worker: WorkerState, context_token_count: int, config: SchedulingConfig, now: float) -> float:
    """Return the factor by which the placement exceeds the limits for new streams; 1 if it meets them."""
    penalty = 1.0
    if config.interference_limit:
        first_token_seconds = worker.predict_first_token_seconds(context_token_count, now)
        penalty = max(penalty, first_token_seconds / config.max_first_token_seconds)
        if worker.used_slot_count:
            chunk_seconds = worker.estimates.predict_longest_chunk_seconds(context_token_count)
            penalty = max(penalty, chunk_seconds / config.max_interference_seconds)
    if is_disruptive(worker, context_token_count):
        penalty *= _DISRUPTION_PENALTY * worker.used_slot_count
    if worker.is_in_reserve:
        penalty *= _RESERVE_PENALTY
    return penalty * _SLOW_PENALTY if worker.is_slow else penalty
