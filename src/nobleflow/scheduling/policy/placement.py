"""The cost of giving a job to a worker. A pool takes the least. See journal/standby-cost.md.

A kernel computes a lower bound for each of the pool's workers from its row, or infinity if it has no suitable slot.
Only the few with the least bounds need their exact cost, which depends on their jobs.
"""

from collections.abc import Callable, Sequence
from math import inf

import numpy as np

from nobleflow.dataplane.kernels import Floats, Integers, compile_allocating_helper, compile_helper, compile_kernel
from nobleflow.dataplane.kernels.prefetching import prefetch_item
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerRows, WorkerView

Costs = tuple[Floats, Callable[[WorkerView, float], float]]
"""The lower bounds, and a function from a worker and its bound to its exact cost."""

_SHARE_COST = 20.0
"""For a worker that got all of the pool's recent prompts. It spreads a quiet pool's prompts over its volunteers."""
_DISRUPTIVE_PREFILL_SECONDS = 8.0

# A new stream minimizes the square of its time to first token plus these costs, in square seconds.
_SPEED_COST = 6.0
"""For all slots of a worker with the pool's median speed. It keeps fast workers free for long prompts."""
_MAX_RELATIVE_SPEED = 8.0
_MAX_SPEED_EXPONENT = 2.0
"""With long typical prompts, speed is scarcer than slots, and the longest contexts' standbys need it too."""
_DECODE_COST = 250.0
"""Times the worker's step time, which every token of the answer takes."""
_BATCH_SLOWDOWN = 0.8
"""That cost rises by this share for each stream of the worker, because a larger batch slows them all."""
_PACKING_DISCOUNT = 5.0
"""For each stream of the worker, while standbys need slots. They then find workers on which they delay no stream."""
_INTERFERENCE_COST = 2.5
"""For each second of prefill and each stream that it delays. For a huge prompt it is squared, as its delay is."""
_LATE_COST = 10.0
"""For each second by which the first token is later than `_LATE_SECONDS`.

Also times the delay of a standby's prefill, times the stall that its stream risks meanwhile.
"""
_LATE_SECONDS = 1.4
_STANDBY_COST = 13.0
"""Each warm standby costs 1, and this much more in an ordinary slot. Streams then gather on other workers."""
_RESERVE_COST = 100.0
_QUICK_WORKER_SLOWNESS = 1.2
"""A pool that is too small for a reserve keeps the last slot of such workers for handoffs, as if a standby had it."""

# A standby minimizes the sum of these costs.
_EXPOSURE_COST = 10.0
"""For each second in which its stream has tokens but no ready standby, times the square of the stall that it risks."""
_ROUND_TRIP_COST = 3.0
_STANDBY_SPEED_COST = 10.0
"""For an ordinary slot of a worker with the pool's median speed, because a stream could use it."""
_STANDBY_STREAM_COST = 2.3
"""For such a slot, and each stream of its worker."""


@compile_allocating_helper
def _create_bounds(rows: Sequence[WorkerRow], row_indexes: Integers) -> Floats:
    for row_index in row_indexes:
        prefetch_item(rows, row_index)
    return np.full(len(row_indexes), inf)


def build_first_costs(pool: PoolSnapshot, rows: WorkerRows, token_count: int, now: float, *, is_packing: bool) -> Costs:
    scale, work = pool.prefill_scale, compute_prefill_work(token_count) / pool.prefill_scale

    def add_job_costs(worker: WorkerView, cost: float) -> float:
        prefill_seconds = work * worker.row.seconds_per_work
        if queue_seconds := worker.predict_queue_seconds(now):
            seconds = prefill_seconds + worker.row.round_trip_seconds / scale
            cost += _compute_delay_cost(seconds + queue_seconds / scale) - _compute_delay_cost(seconds)
        if worker.standby_count:
            risked_seconds = worker.sum_unready_standby_work() * pool.quick_seconds_per_work / scale
            cost += _LATE_COST * prefill_seconds * risked_seconds
        return cost

    medians = pool.median_seconds_per_work, pool.median_slot_count
    quick_seconds_per_work = 0.0 if pool.has_reserve else _QUICK_WORKER_SLOWNESS * pool.quick_seconds_per_work
    bounds = _bound_first_costs(*rows, work, scale, *medians, quick_seconds_per_work, pool.share_per_job, is_packing)
    return bounds, add_job_costs


@compile_helper
def _compute_delay_cost(first_token_seconds: float) -> float:
    return first_token_seconds**2 + _LATE_COST * max(0.0, first_token_seconds - _LATE_SECONDS)


@compile_kernel
def _bound_first_costs(
    rows: Sequence[WorkerRow],
    row_indexes: Integers,
    work: float,
    scale: float,
    median_seconds_per_work: float,
    median_slot_count: int,
    quick_seconds_per_work: float,
    share_per_job: float,
    is_packing: bool,
) -> Floats:
    costs = _create_bounds(rows, row_indexes)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        if not worker.free_slot_count:
            continue
        prefill_seconds, stream_count = work * worker.seconds_per_work, worker.used_slot_count - worker.standby_count
        cost = _DECODE_COST * worker.ranked_step_seconds * (1 + _BATCH_SLOWDOWN * stream_count)
        is_slot_kept = worker.seconds_per_work < quick_seconds_per_work and worker.free_slot_count == 1 <= stream_count
        cost += _STANDBY_COST * (worker.free_slot_count - worker.idle_slot_count + is_slot_kept) + worker.standby_count
        cost = (cost - is_packing * _PACKING_DISCOUNT * min(stream_count, median_slot_count)) / scale
        speed = min(median_seconds_per_work / worker.seconds_per_work, _MAX_RELATIVE_SPEED)
        # Slots are declared, so more than the usual number must not make a worker cheaper.
        used_share = (stream_count + 1) / min(worker.slot_count, median_slot_count)
        cost += _SPEED_COST * speed ** min(scale, _MAX_SPEED_EXPONENT) * used_share
        disruption_factor = max(1.0, prefill_seconds - _DISRUPTIVE_PREFILL_SECONDS / 2)
        cost += _INTERFERENCE_COST * prefill_seconds * stream_count * disruption_factor
        cost += _SHARE_COST * share_per_job * worker.recent_job_count + _RESERVE_COST * worker.is_in_reserve
        costs[index] = cost + _compute_delay_cost(prefill_seconds + worker.round_trip_seconds / scale)
    return costs


def build_replacement_costs(rows: WorkerRows, token_count: int, target_seconds: float, now: float) -> Costs:
    """The slowest worker that meets `target_seconds` costs least, which saves the fast ones for long contexts.

    For the others, the cost is the time by which they miss it.
    """
    work = compute_prefill_work(token_count)

    def compute_cost(worker: WorkerView, _bound: float) -> float:
        late_seconds = max(0.0, worker.predict_first_token_seconds(token_count, now) - target_seconds)
        return late_seconds or -work * worker.row.seconds_per_work

    return _bound_replacement_costs(*rows, work, target_seconds), compute_cost


@compile_kernel
def _bound_replacement_costs(
    rows: Sequence[WorkerRow], row_indexes: Integers, work: float, target_seconds: float
) -> Floats:
    costs = _create_bounds(rows, row_indexes)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        if worker.free_slot_count:
            late_seconds = worker.round_trip_seconds + work * worker.seconds_per_work - target_seconds
            costs[index] = late_seconds if late_seconds > 0 else -work * worker.seconds_per_work
    return costs


def build_standby_costs(
    pool: PoolSnapshot, rows: WorkerRows, token_count: int, slack_seconds: float, now: float, *, uses_any_slot: bool
) -> Costs:
    """`slack_seconds` is the predicted time until the stream's first token."""
    work = compute_prefill_work(token_count)
    weight = _EXPOSURE_COST * (work * pool.quick_seconds_per_work) ** 2

    def add_queue_cost(worker: WorkerView, cost: float) -> float:
        counted_seconds = max(work * worker.row.seconds_per_work, slack_seconds)
        return cost + weight * max(0.0, worker.predict_standby_seconds(token_count, now) - counted_seconds)

    bounds = _bound_standby_costs(
        *rows, work, slack_seconds, weight, pool.median_seconds_per_work, pool.share_per_job, uses_any_slot
    )
    return bounds, add_queue_cost


@compile_kernel
def _bound_standby_costs(
    rows: Sequence[WorkerRow],
    row_indexes: Integers,
    work: float,
    slack_seconds: float,
    weight: float,
    median_seconds_per_work: float,
    share_per_job: float,
    uses_any_slot: bool,
) -> Floats:
    costs = _create_bounds(rows, row_indexes)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        has_slot = worker.idle_slot_count + worker.has_free_standby_slot > 0
        if not has_slot or not (uses_any_slot or worker.has_free_standby_slot) or worker.is_in_reserve:
            continue
        prefill_seconds = work * worker.seconds_per_work
        cost = _SHARE_COST * share_per_job * worker.recent_job_count + _ROUND_TRIP_COST * worker.round_trip_seconds
        if not worker.has_free_standby_slot:
            cost += _STANDBY_SPEED_COST * median_seconds_per_work / worker.seconds_per_work
            cost += _STANDBY_STREAM_COST * (worker.used_slot_count - worker.standby_count)
        costs[index] = cost + weight * max(0.0, prefill_seconds - slack_seconds)
    return costs


def is_disruptive(pool: PoolSnapshot, worker: WorkerView, token_count: int) -> bool:
    """Return whether the prefill would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(0, token_count)
    return worker.stream_count > 0 and seconds > _DISRUPTIVE_PREFILL_SECONDS * pool.prefill_scale
