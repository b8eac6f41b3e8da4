"""The cost of giving a job to a worker. A pool takes the least. See journal/standby-cost.md.

A kernel computes a lower bound for each of the pool's workers from its row, or infinity if it has no suitable slot.
Only the few with the least bounds need their exact cost, which depends on their jobs.
"""

from collections.abc import Callable, Sequence
from math import inf

import numpy as np

from nobleflow.dataplane.kernels import Floats, Integers, compile_helper, compile_kernel
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerRows, WorkerView

Costs = tuple[Floats, Callable[[WorkerView, float], float]]
"""The lower bounds, and a function from a worker and its bound to its exact cost."""

_SHARE_COST = 6.0
"""For a worker that got all of the pool's recent prompts. It spreads a quiet pool's prompts over its volunteers."""
_DISRUPTIVE_PREFILL_SECONDS = 4.0

# A new stream minimizes the square of its time to first token plus these costs, in square seconds.
_SPEED_COST = 4.4
"""For all slots of a worker with the pool's median speed. It keeps fast workers free for long prompts."""
_MAX_RELATIVE_SPEED = 8.0
_MAX_SPEED_EXPONENT = 2.0
"""With long typical prompts, speed is scarcer than slots, and the longest contexts' standbys need it too."""
_DECODE_COST = 80.0
"""Times the worker's step time, which every token of the answer takes."""
_BATCH_SLOWDOWN = 0.3
"""That cost rises by this share for each stream of the worker, because a larger batch slows them all."""
_INTERFERENCE_COST = 2.2
"""For each second of prefill and each stream that it delays."""
_LATE_COST = 13.0
_LATE_SECONDS = 2.0
"""For each second by which the first token is later than this."""
_STANDBY_COST = 4.8
"""For each warm standby of the worker. Streams and standbys then gather on different workers."""
_STANDBY_DELAY_COST = 6.7
"""Times the delay of a standby's prefill, times the stall that its stream risks meanwhile."""
_EVICTION_COST = 1.6
"""Times the square of the evicted standby's prefill work over the typical one."""
_RESERVE_COST = 100.0
_LAST_QUICK_SLOT_COST = 9.0
"""A quick worker can take a handoff beside its streams only if it has a slot."""
_QUICK_WORKER_SLOWNESS = 1.2

_EVICTION_SECONDS = 0.1
"""Makes a handoff prefer an idle slot to that of a warm standby."""

# A standby minimizes the time for which its stream has tokens but no ready standby, weighted, plus these costs.
_MIN_WEIGHT = 0.17
_WEIGHT_PER_STALL_SECOND = 5.4
_HARMLESS_STALL_SECONDS = 0.55
"""The weight grows with the time beyond this that the quick workers would need for the context."""
_ROUND_TRIP_COST = 3.0
_STANDBY_INTERFERENCE_COST = 0.83
_ORDINARY_SLOT_COST = 1.0
_STANDBY_SPEED_COST = 2.35
"""For an ordinary slot of a worker with the pool's median speed, because a stream could use it."""


def build_first_costs(pool: PoolSnapshot, rows: WorkerRows, token_count: int, now: float) -> Costs:
    scale, work = pool.prefill_scale, compute_prefill_work(token_count) / pool.prefill_scale

    def add_job_costs(worker: WorkerView, cost: float) -> float:
        prefill_seconds = work * worker.row.seconds_per_work
        if queue_seconds := worker.predict_queue_seconds(now):
            cost += _compute_delay_cost(worker.row, prefill_seconds, queue_seconds, scale)
            cost -= _compute_delay_cost(worker.row, prefill_seconds, 0.0, scale)
        if worker.standby_count:
            risked_seconds = worker.sum_unready_standby_work() * pool.quick_seconds_per_work / scale
            cost += _STANDBY_DELAY_COST * prefill_seconds * risked_seconds
            if worker.idle_slot_count <= 0:
                cost += _EVICTION_COST * (worker.get_shortest_standby_work() / pool.typical_prefill_work) ** 2
        return cost

    speeds = pool.median_seconds_per_work, pool.quick_seconds_per_work
    return _bound_first_costs(*rows, work, scale, *speeds, pool.median_slot_count, pool.share_per_job), add_job_costs


@compile_helper
def _compute_delay_cost(worker: WorkerRow, prefill_seconds: float, queue_seconds: float, scale: float) -> float:
    seconds = prefill_seconds + (worker.round_trip_seconds + queue_seconds) / scale
    seconds += (worker.used_slot_count - worker.standby_count) * max(0.0, prefill_seconds - _DISRUPTIVE_PREFILL_SECONDS)
    return seconds * seconds + _LATE_COST * max(0.0, seconds - _LATE_SECONDS)


@compile_kernel
def _bound_first_costs(
    rows: Sequence[WorkerRow],
    row_indexes: Integers,
    work: float,
    scale: float,
    median_seconds_per_work: float,
    quick_seconds_per_work: float,
    median_slot_count: int,
    share_per_job: float,
) -> Floats:
    costs = np.full(len(row_indexes), inf)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        if not worker.free_slot_count:
            continue
        prefill_seconds, stream_count = work * worker.seconds_per_work, worker.used_slot_count - worker.standby_count
        speed = min(median_seconds_per_work / worker.seconds_per_work, _MAX_RELATIVE_SPEED)
        # Slots are declared, so more than the usual number must not make a worker cheaper.
        used_share = (stream_count + 1) / min(worker.slot_count, median_slot_count)
        cost = _SPEED_COST * speed ** min(scale, _MAX_SPEED_EXPONENT) * used_share
        cost += _DECODE_COST * worker.ranked_step_seconds * (1 + _BATCH_SLOWDOWN * stream_count)
        cost += _INTERFERENCE_COST * prefill_seconds * stream_count + _STANDBY_COST * worker.standby_count
        cost += _SHARE_COST * share_per_job * worker.recent_job_count + _RESERVE_COST * worker.is_in_reserve
        if worker.seconds_per_work < _QUICK_WORKER_SLOWNESS * quick_seconds_per_work:
            cost += _LAST_QUICK_SLOT_COST * (worker.free_slot_count == 1 and stream_count > 0)
        costs[index] = cost + _compute_delay_cost(worker, prefill_seconds, 0.0, scale)
    return costs


def build_replacement_costs(rows: WorkerRows, token_count: int, target_seconds: float, now: float) -> Costs:
    """The slowest worker that meets `target_seconds` costs least, which saves the fast ones for long contexts.

    For the others, the cost is the time by which they miss it.
    """
    work = compute_prefill_work(token_count)

    def compute_cost(worker: WorkerView, _bound: float) -> float:
        late_seconds = max(0.0, worker.predict_first_token_seconds(token_count, now) - target_seconds)
        return late_seconds + _EVICTION_SECONDS * (worker.idle_slot_count <= 0) or -work * worker.row.seconds_per_work

    return _bound_replacement_costs(*rows, work, target_seconds), compute_cost


@compile_kernel
def _bound_replacement_costs(
    rows: Sequence[WorkerRow], row_indexes: Integers, work: float, target_seconds: float
) -> Floats:
    costs = np.full(len(row_indexes), inf)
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
    stall_seconds = work * pool.quick_seconds_per_work
    weight = _MIN_WEIGHT + _WEIGHT_PER_STALL_SECOND * max(0.0, stall_seconds - _HARMLESS_STALL_SECONDS)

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
    costs = np.full(len(row_indexes), inf)
    for index in range(len(row_indexes)):
        worker = rows[row_indexes[index]]
        has_slot = worker.idle_slot_count + worker.has_free_standby_slot > 0
        if not has_slot or not (uses_any_slot or worker.has_free_standby_slot) or worker.is_in_reserve:
            continue
        prefill_seconds = work * worker.seconds_per_work
        cost = _SHARE_COST * share_per_job * worker.recent_job_count + _ROUND_TRIP_COST * worker.round_trip_seconds
        if not worker.has_free_standby_slot:
            cost += _ORDINARY_SLOT_COST + _STANDBY_SPEED_COST * median_seconds_per_work / worker.seconds_per_work
            cost += _STANDBY_INTERFERENCE_COST * prefill_seconds * (worker.used_slot_count - worker.standby_count)
        costs[index] = cost + weight * max(0.0, prefill_seconds - slack_seconds)
    return costs


def is_disruptive(pool: PoolSnapshot, worker: WorkerView, token_count: int) -> bool:
    """Return whether the prefill would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(0, token_count)
    return worker.stream_count > 0 and seconds > 2 * _DISRUPTIVE_PREFILL_SECONDS * pool.prefill_scale
