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
from nobleflow.scheduling.placement import is_eligible
from nobleflow.scheduling.pool import LOSS_WINDOW_SECONDS, WorkerPool
from nobleflow.scheduling.registry import WorkerRegistry
from nobleflow.scheduling.remote_pools import RemotePoolCache
from nobleflow.scheduling.worker_state import WorkerState

_ACTIVE_SECONDS = 30.0
"""How long new standbys start after the fleet last lost workers unusually fast."""
_LOSS_DEVIATIONS = 2.5
_MIN_LOSS_COUNT = 3
_STANDBY_SLOT_THRESHOLD_FACTOR = 0.7
"""A standby slot is of no use to a stream, so shorter contexts qualify for one."""
_AMPLE_IDLE_SHARE = 0.08
_AMPLE_SPARE_SHARE = 0.12
"""Below these shares of the pool's slots, only ever longer contexts get a standby."""
_MAX_PREFILLING_SHARE = 0.2
"""Of the workers. A standby's prefill slows their streams, which then hold their slots for longer."""
_MAX_STARTS_PER_ROUND = 24

# A standby minimizes the time for which its stream has tokens but no ready standby, weighted, plus these prices.
_ROUND_TRIP_PRICE = 3.0
_SPEED_PRICE = 0.3
_ORDINARY_SLOT_PRICE = 1.0


class StandbySeeker(Protocol):
    def count_unprotected_tokens(self, model: str, now: float) -> int:
        """Return the context length if the stream uses `model` and could use a standby now, and otherwise 0."""

    def build_standby_request(self, now: float) -> tuple[RequestSlot, float]:
        """Also return the predicted time until the stream's first token."""

    def use_standby_slot(self, worker_id: str, first_token_seconds: float, now: float) -> None: ...


class StandbyAllocator:
    def __init__(
        self, config: SchedulingConfig, local_id: ProcessId, registry: WorkerRegistry, remote_pools: RemotePoolCache
    ) -> None:
        self._config = config
        self._local_id = local_id
        self._registry = registry
        self._remote_pools = remote_pools
        self._active_until = dict.fromkeys(registry.pools, -inf)

    def list_active_models(self, now: float) -> list[str]:
        """Return the models whose streams get standbys now."""
        if self._config.warm_standbys == "never" or self._registry.slots.is_draining:
            return []
        for model in self._active_until:
            if self._config.warm_standbys == "always" or self._is_losing_workers(model, now):
                self._active_until[model] = now + _ACTIVE_SECONDS
        return [model for model, active_until in self._active_until.items() if now < active_until]

    def start_standbys(self, model: str, seekers: Collection[StandbySeeker], now: float) -> None:
        """Serve the longest contexts first. Call it a few times a second."""
        pool = self._registry.pools[model]
        spare_count = pool.count_spare_slots(now, Priority.STANDBY)
        if spare_count <= 0:
            return
        min_work = self._config.warm_standby_seconds * pool.compute_prefill_scale() / pool.quick_seconds_per_work
        min_work /= sqrt(min(1, spare_count / pool.slot_count / _AMPLE_SPARE_SHARE))
        min_token_count = count_prefill_tokens(0, _STANDBY_SLOT_THRESHOLD_FACTOR * min_work)
        contexts = [(seeker.count_unprotected_tokens(model, now), seeker) for seeker in seekers]
        contexts = sorted((entry for entry in contexts if entry[0] >= min_token_count), key=lambda entry: -entry[0])
        workers = [worker for worker in pool.workers if worker.is_usable and worker.has_room_for_standby]
        idle_count = sum(max(0, worker.idle_slot_count) for worker in workers)
        prefilling_count = sum(job.is_standby for worker in pool.workers for job in worker.prefilling_jobs)
        start_count = int(1 + _MAX_PREFILLING_SHARE * len(pool.workers)) - prefilling_count
        for token_count, seeker in contexts[: max(0, min(start_count, _MAX_STARTS_PER_ROUND))]:
            urgency = compute_prefill_work(token_count) / min_work
            if urgency * sqrt(min(1, idle_count / pool.slot_count / _AMPLE_IDLE_SHARE)) < 1:
                workers = [worker for worker in workers if worker.has_free_standby_slot]
            request, wait_seconds = seeker.build_standby_request(now)
            if worker := _select_standby(workers, pool, request, wait_seconds, urgency, now):
                idle_count -= not worker.has_free_standby_slot
                seconds = _predict_ready_seconds(worker, token_count, now)
                self._registry.sessions[worker.worker_id].hold_slot(request, self._local_id, now)
                seeker.use_standby_slot(worker.worker_id, seconds, now)

    def hold_quicker_slot(self, request: RequestSlot, now: float) -> OfferSlot:
        """For a handoff whose standby is not ready yet."""
        return self._registry.slots.hold_slot(request, self._local_id, now)

    def _is_losing_workers(self, model: str, now: float) -> bool:
        """Losses are about Poisson, so a small fleet needs a larger excess over the usual count."""
        loads = [self._registry.pools[model].get_load(now), *self._remote_pools.get_pools(model).loads.values()]
        worker_count = sum(load.worker_count for load in loads)
        usual_count = worker_count * self._config.usual_loss_share_per_minute * LOSS_WINDOW_SECONDS / 60
        min_count = max(_MIN_LOSS_COUNT, usual_count + _LOSS_DEVIATIONS * sqrt(usual_count))
        return sum(load.lost_worker_count for load in loads) >= min_count


def _predict_ready_seconds(worker: WorkerState, token_count: int, now: float) -> float:
    queue_seconds = worker.predict_queue_seconds(now, worker.prefilling_jobs[-1]) if worker.prefilling_jobs else 0.0
    return queue_seconds + worker.estimates.predict_prefill_seconds(0, token_count)


def _select_standby(
    workers: Sequence[WorkerState],
    pool: WorkerPool,
    request: RequestSlot,
    wait_seconds: float,
    urgency: float,
    now: float,
) -> WorkerState | None:
    """`urgency` is the context's prefill work over the least that gets an ordinary slot."""
    weight = 0.1 + 1.5 * max(0.0, urgency - 1)

    def compute_cost(worker: WorkerState) -> float:
        estimates = worker.estimates
        unprotected_seconds = _predict_ready_seconds(worker, request.context_token_count, now) - wait_seconds
        cost = weight * max(0.0, unprotected_seconds) + _ROUND_TRIP_PRICE * estimates.round_trip_seconds
        cost += _SPEED_PRICE * pool.median_seconds_per_work / estimates.seconds_per_work
        return cost if worker.has_free_standby_slot else cost + _ORDINARY_SLOT_PRICE

    candidates = (
        worker
        for worker in workers
        if worker.has_room_for_standby and not worker.is_in_reserve and is_eligible(worker, request)
    )
    return min(candidates, key=compute_cost, default=None)
