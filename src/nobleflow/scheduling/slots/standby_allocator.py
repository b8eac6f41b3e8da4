"""Decides which streams get a warm standby, and on which worker. journal/warm-standbys.md has the measurements.

A standby is on a worker of its leader's process. Its slot counts as free, and any stream that takes it evicts it.
"""

from collections.abc import Collection, Sequence
from math import inf, sqrt
from typing import Protocol

from nobleflow.protocol.generation import compute_prefill_work, count_prefill_tokens
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.messages import OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.policy.placement import is_eligible
from nobleflow.scheduling.slots.pool import WorkerPool
from nobleflow.scheduling.workers.registry import WorkerRegistry
from nobleflow.scheduling.workers.worker_state import WorkerState

_STANDBY_SLOT_THRESHOLD_FACTOR = 0.42
"""A standby slot is of no use to a stream, so shorter contexts qualify for one."""
_AMPLE_IDLE_SHARE = 0.07
_AMPLE_SPARE_SHARE = 0.1
"""Below these shares of the pool's slots, only ever longer contexts get a standby."""
_MAX_PREFILLING_SHARE = 0.2
"""Of the workers. A standby's prefill slows their streams, which then hold their slots for longer."""
_MAX_STARTS_PER_ROUND = 24
_MAX_BURST_FACTOR = 1.5
"""A standby that starts during a burst is too late for it, and its chunks delay the handoffs."""

# A standby minimizes the time for which its stream has tokens but no ready standby, weighted, plus these costs.
_MIN_WEIGHT = 0.3
_WEIGHT_PER_STALL_SECOND = 1.5
_HARMLESS_STALL_SECONDS = 0.55
"""The weight grows with the time beyond this that the quick workers would need for the context."""
_ROUND_TRIP_COST = 3.0
_ORDINARY_SLOT_COST = 1.0
_SPEED_COST = 0.55
"""For an ordinary slot of a worker with the pool's median speed, because a stream could use it."""


class StandbySeeker(Protocol):
    def count_unprotected_tokens(self, model: str, now: float) -> int:
        """Return the context length if the stream uses `model` and could use a standby now, and otherwise 0."""

    def build_standby_request(self, now: float) -> tuple[RequestSlot, float]:
        """Also return the predicted time until the stream's first token."""

    def use_standby_slot(self, worker_id: str, first_token_seconds: float, now: float) -> None: ...


class StandbyAllocator:
    def __init__(self, config: SchedulingConfig, local_id: ProcessId, registry: WorkerRegistry) -> None:
        self._config = config
        self._local_id = local_id
        self._registry = registry

    def list_active_models(self) -> list[str]:
        """Return the models whose streams get standbys now."""
        if self._config.warm_standbys == "never" or self._registry.slots.is_draining:
            return []
        return [model for model, pool in self._registry.pools.items() if pool.needs_standbys or pool.standby_slot_count]

    def is_losing_workers(self, model: str) -> bool:
        pool = self._registry.pools.get(model)
        return pool is not None and pool.is_losing_workers

    def start_standbys(self, model: str, seekers: Collection[StandbySeeker], now: float) -> None:
        """Serve the longest contexts first. Call it a few times a second."""
        pool = self._registry.pools[model]
        spare_count = pool.count_spare_slots(now, Priority.STANDBY)
        if spare_count <= 0 or pool.compute_burst_factor(now) > _MAX_BURST_FACTOR:
            return
        min_work = self._config.warm_standby_seconds * pool.compute_prefill_scale() / pool.quick_seconds_per_work
        min_work /= sqrt(min(1, spare_count / pool.slot_count / _AMPLE_SPARE_SHARE))
        min_token_count = count_prefill_tokens(
            0, min_work * (_STANDBY_SLOT_THRESHOLD_FACTOR if pool.standby_slot_count else 1)
        )
        contexts = [(seeker.count_unprotected_tokens(model, now), seeker) for seeker in seekers]
        contexts = sorted((entry for entry in contexts if entry[0] >= min_token_count), key=lambda entry: -entry[0])
        if not contexts:
            return
        workers = [worker for worker in pool.workers if worker.has_room_for_standby and worker.is_usable]
        idle_count = sum(max(0, worker.idle_slot_count) for worker in workers) if pool.needs_standbys else 0
        prefilling_count = sum(job.is_standby for worker in pool.workers for job in worker.prefilling_jobs)
        start_count = int(1 + _MAX_PREFILLING_SHARE * len(pool.workers)) - prefilling_count
        for token_count, seeker in contexts[: max(0, min(start_count, _MAX_STARTS_PER_ROUND))]:
            if (
                compute_prefill_work(token_count) * sqrt(min(1, idle_count / pool.slot_count / _AMPLE_IDLE_SHARE))
                < min_work
            ):
                workers = [worker for worker in workers if worker.has_free_standby_slot]
            if not workers:
                break
            request, wait_seconds = seeker.build_standby_request(now)
            if worker := _select_standby(workers, pool, request, wait_seconds, now):
                idle_count -= not worker.has_free_standby_slot
                seconds = _predict_ready_seconds(worker, token_count, now)
                self._registry.sessions[worker.worker_id].hold_slot(request, self._local_id, now)
                seeker.use_standby_slot(worker.worker_id, seconds, now)

    def hold_quicker_slot(self, request: RequestSlot, now: float) -> OfferSlot:
        """For a handoff whose standby is not ready yet."""
        return self._registry.slots.hold_slot(request, self._local_id, now)


def _predict_ready_seconds(worker: WorkerState, token_count: int, now: float) -> float:
    queue_seconds = worker.predict_queue_seconds(now, worker.prefilling_jobs[-1]) if worker.prefilling_jobs else 0.0
    return queue_seconds + worker.estimates.predict_prefill_seconds(0, token_count)


def _select_standby(
    workers: Sequence[WorkerState], pool: WorkerPool, request: RequestSlot, wait_seconds: float, now: float
) -> WorkerState | None:
    """Return the eligible worker with the least cost. Most workers are ruled out by a part of their cost."""
    work = compute_prefill_work(request.context_token_count)
    stall_seconds = work * pool.quick_seconds_per_work
    weight = _MIN_WEIGHT + _WEIGHT_PER_STALL_SECOND * max(0.0, stall_seconds - _HARMLESS_STALL_SECONDS)
    speed_cost = _SPEED_COST * pool.median_seconds_per_work

    best_worker, best_cost = None, inf
    for worker in workers:
        seconds_per_work = worker.estimates.seconds_per_work
        extra_cost = 0.0 if worker.has_free_standby_slot else _ORDINARY_SLOT_COST + speed_cost / seconds_per_work
        if extra_cost + weight * max(0.0, work * seconds_per_work - wait_seconds) >= best_cost:
            continue
        unprotected_seconds = _predict_ready_seconds(worker, request.context_token_count, now) - wait_seconds
        cost = (
            extra_cost + weight * max(0.0, unprotected_seconds) + _ROUND_TRIP_COST * worker.estimates.round_trip_seconds
        )
        if (
            cost < best_cost
            and worker.has_room_for_standby
            and not worker.is_in_reserve
            and is_eligible(worker, request)
        ):
            best_worker, best_cost = worker, cost
    return best_worker
