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
from nobleflow.scheduling.messages import RequestSlot
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerRows, WorkerView

Costs = tuple[Floats, Callable[[WorkerView, float], float]]
"""The lower bounds, and a function from a worker and its bound to its exact cost."""

_SHARE_COST = 20.0
"""For a worker that got all of the pool's recent prompts. It spreads a quiet pool's prompts over its volunteers."""
_DISRUPTIVE_PREFILL_SECONDS = 8.0

# A new stream minimizes the square of its time to first token plus these costs, in square seconds.
_SPEED_COST = 2.2
"""For all slots of a worker, times the square of its relative speed. It keeps the fastest free for long contexts.

It also grows with the typical prompt, because speed is then scarcer than slots.
"""
_SPEED_COST_PER_HIT_WEIGHT = 35.0
_MAX_RELATIVE_SPEED = 8.0
_DECODE_COST = 160.0
"""Times the worker's step time, which every token of the answer takes."""
_BATCH_SLOWDOWN = 0.3
"""That cost rises by this share for each stream of the worker, because a larger batch slows them all."""
_INTERFERENCE_COST = 2.8
"""For each second of prefill and each stream that it delays. For a huge prompt it is squared, as its delay is."""
_LATE_COST = 16.0
"""For each second by which the first token is later than `_LATE_SECONDS`.

Also times the delay of a standby's prefill, times the stall that its stream risks meanwhile.
"""
_LATE_SECONDS = 1.45
_STANDBY_COST = 35.0
"""For each warm standby in an ordinary slot of the worker. Streams then gather on other workers."""
_STANDBY_DISCOUNT_PER_LATER_TURN = 3.3
"""Those workers are then full for their later turns."""
_BLOCKED_HIT_COST = 45.0
"""Times the share of later turns, for a worker's last slot if its memory would then fit no typical hit.

So short contexts take the last slots, and later turns find an extra sequence. See journal/conversations.md.
"""
_GAP_COST = 8000.0
"""Times the worker's predicted gaps per second. Each stalls the stream, and a long one costs the worker its pay."""
_MAX_GAP_COST = 300.0
_RESERVE_COST = 100.0
_QUICK_WORKER_SLOWNESS = 1.2
"""A pool that is too small for a reserve keeps the last slot of such workers for handoffs, as if a standby had it."""

_HANDOFF_GAP_SECONDS = 15.0
"""A handoff adds this times the worker's gaps per second to its predicted time. That is about an answer's duration."""

# A standby minimizes the sum of these costs. Seconds are divided by the pool's `prefill_scale`.
_EXPOSURE_COST = 9.0
"""For each second in which its stream has tokens but no ready standby, times the square of the stall that it risks."""
_ROUND_TRIP_COST = 5.0
_STANDBY_SPEED_COST = 11.0
"""For an ordinary slot of a worker with the pool's median speed, because a stream could use it."""
_STANDBY_WORK_COST = 2.3
"""For each second of prefill."""
_STANDBY_DELAY_COST = 1.6
"""For each second of prefill and each stream that it delays."""
_STANDBY_GAP_COST = 500.0
"""Times the worker's gaps per second. It is less than a stream's, because few standbys are promoted."""
_PRIORITY_EXPOSURE_COST = 25.0
_PRIORITY_RISK_SECONDS = 0.35
"""It is added to the risked stall, so that a priority stream's standby is ready early for a short context too."""
_PRIORITY_ROUND_TRIP_COST = 50.0
_PRIORITY_STREAM_COST = 1.0
"""For each stream of the worker, whose steps the promoted standby would wait for."""


@compile_allocating_helper
def _create_bounds(rows: Sequence[WorkerRow], row_indexes: Integers) -> Floats:
    for row_index in row_indexes:
        prefetch_item(rows, row_index)
    return np.full(len(row_indexes), inf)


def build_first_costs(pool: PoolSnapshot, rows: WorkerRows, request: RequestSlot, now: float) -> Costs:
    scale, work = pool.prefill_scale, compute_prefill_work(request.context_token_count) / pool.prefill_scale

    def add_job_costs(worker: WorkerView, cost: float) -> float:
        prefill_seconds = work * worker.row.seconds_per_work
        if queue_seconds := worker.predict_queue_seconds(now):
            seconds = prefill_seconds + worker.row.round_trip_seconds / scale
            cost += _compute_delay_cost(seconds + queue_seconds / scale) - _compute_delay_cost(seconds)
        if worker.standby_count:
            risked_seconds = worker.sum_unready_standby_work() * pool.quick_seconds_per_work / scale
            cost += _LATE_COST * prefill_seconds * risked_seconds
        return cost

    speed_cost = _SPEED_COST + _SPEED_COST_PER_HIT_WEIGHT * pool.long_hit_weight
    medians = pool.median_seconds_per_work, pool.median_slot_count
    quick_seconds_per_work = 0.0 if pool.has_reserve else _QUICK_WORKER_SLOWNESS * pool.quick_seconds_per_work
    standby_cost = _STANDBY_COST / (1 + _STANDBY_DISCOUNT_PER_LATER_TURN * pool.later_turn_share)
    weights = pool.share_per_job, speed_cost, standby_cost, _BLOCKED_HIT_COST * pool.later_turn_share
    needed_token_count = request.max_context_token_count + pool.hit_token_count
    bounds = _bound_first_costs(*rows, work, scale, *medians, quick_seconds_per_work, *weights, needed_token_count)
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
    speed_cost: float,
    standby_cost: float,
    blocked_hit_cost: float,
    needed_token_count: float,
) -> Floats:
    costs = _create_bounds(rows, row_indexes)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        if not worker.free_slot_count:
            continue
        prefill_seconds, stream_count = work * worker.seconds_per_work, worker.used_slot_count - worker.standby_count
        cost = _DECODE_COST * worker.ranked_step_seconds * (1 + _BATCH_SLOWDOWN * stream_count)
        is_slot_kept = worker.seconds_per_work < quick_seconds_per_work and worker.free_slot_count == 1 <= stream_count
        cost += standby_cost * (worker.free_slot_count - worker.idle_slot_count) + _STANDBY_COST * is_slot_kept
        cost += blocked_hit_cost * (0 < worker.last_slot_token_count < needed_token_count)
        cost = (cost + min(_GAP_COST * worker.gaps_per_second, _MAX_GAP_COST)) / scale
        speed = min(median_seconds_per_work / worker.seconds_per_work, _MAX_RELATIVE_SPEED)
        # Slots are declared, so more than the usual number must not make a worker cheaper.
        used_share = (stream_count + 1) / min(worker.slot_count, median_slot_count)
        cost += speed_cost * scale * speed * speed * used_share
        disruption_factor = max(1.0, prefill_seconds - _DISRUPTIVE_PREFILL_SECONDS / 2)
        cost += _INTERFERENCE_COST * prefill_seconds * stream_count * disruption_factor
        cost += _SHARE_COST * share_per_job * worker.recent_job_count + _RESERVE_COST * worker.is_in_reserve
        costs[index] = cost + _compute_delay_cost(prefill_seconds + worker.round_trip_seconds / scale)
    return costs


def build_replacement_costs(
    rows: WorkerRows, token_count: int, reserved_token_count: float, target_seconds: float, now: float
) -> Costs:
    """The slowest worker that meets `target_seconds` costs least, which saves the fast ones for long contexts.

    For the others, the cost is the time by which they miss it. An extra sequence counts if `reserved_token_count`
    fits it, but never before a slot that meets the target.
    """
    work = compute_prefill_work(token_count)

    def compute_cost(worker: WorkerView, _bound: float) -> float:
        seconds = (
            worker.predict_first_token_seconds(token_count, now) + _HANDOFF_GAP_SECONDS * worker.row.gaps_per_second
        )
        late_seconds = max(0.0, seconds - target_seconds)
        return late_seconds or -work * worker.row.seconds_per_work * (worker.row.free_slot_count > 0)

    return _bound_replacement_costs(*rows, work, float(reserved_token_count), target_seconds), compute_cost


@compile_kernel
def _bound_replacement_costs(
    rows: Sequence[WorkerRow], row_indexes: Integers, work: float, reserved_token_count: float, target_seconds: float
) -> Floats:
    costs = _create_bounds(rows, row_indexes)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        if worker.free_slot_count or worker.extra_token_count >= reserved_token_count:
            prefill_seconds = work * worker.seconds_per_work
            late_seconds = worker.round_trip_seconds + prefill_seconds - target_seconds
            late_seconds += _HANDOFF_GAP_SECONDS * worker.gaps_per_second
            costs[index] = late_seconds if late_seconds > 0 else -prefill_seconds * (worker.free_slot_count > 0)
    return costs


def build_standby_costs(
    pool: PoolSnapshot, rows: WorkerRows, request: RequestSlot, now: float, *, uses_any_slot: bool
) -> Costs:
    token_count, slack_seconds = request.context_token_count, request.slack_seconds
    work, scale = compute_prefill_work(token_count), pool.prefill_scale
    risked_seconds = work * pool.quick_seconds_per_work
    if request.is_priority:
        weight = _PRIORITY_EXPOSURE_COST * (_PRIORITY_RISK_SECONDS + risked_seconds) ** 2 / scale
        weights = weight, _PRIORITY_ROUND_TRIP_COST, _PRIORITY_STREAM_COST
    else:
        weight = _EXPOSURE_COST * risked_seconds**2 / scale
        weights = weight, _ROUND_TRIP_COST, 0.0

    def add_queue_cost(worker: WorkerView, cost: float) -> float:
        counted_seconds = max(work * worker.row.seconds_per_work, slack_seconds)
        return cost + weight * max(0.0, worker.predict_standby_seconds(token_count, now) - counted_seconds)

    bounds = _bound_standby_costs(
        *rows, work, scale, slack_seconds, *weights, pool.median_seconds_per_work, pool.share_per_job, uses_any_slot
    )
    return bounds, add_queue_cost


@compile_kernel
def _bound_standby_costs(
    rows: Sequence[WorkerRow],
    row_indexes: Integers,
    work: float,
    scale: float,
    slack_seconds: float,
    exposure_cost: float,
    round_trip_cost: float,
    stream_cost: float,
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
        prefill_seconds, stream_count = work * worker.seconds_per_work, worker.used_slot_count - worker.standby_count
        cost = _SHARE_COST * share_per_job * worker.recent_job_count + round_trip_cost * worker.round_trip_seconds
        cost += stream_cost * stream_count + _STANDBY_GAP_COST * worker.gaps_per_second
        if not worker.has_free_standby_slot:
            cost += _STANDBY_SPEED_COST * median_seconds_per_work / worker.seconds_per_work
        cost += prefill_seconds / scale * (_STANDBY_WORK_COST + _STANDBY_DELAY_COST * stream_count)
        costs[index] = cost + exposure_cost * max(0.0, prefill_seconds - slack_seconds)
    return costs


def is_disruptive(pool: PoolSnapshot, worker: WorkerView, token_count: int, position: int = 0) -> bool:
    """Return whether the prefill from `position` on would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(position, token_count)
    return worker.stream_count > 0 and seconds > _DISRUPTIVE_PREFILL_SECONDS * pool.prefill_scale
