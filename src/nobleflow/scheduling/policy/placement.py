"""The cost of giving a job to a worker. A pool takes the least. See journal/standby-cost.md.

Each `build_*` returns the cost function of one request. That gets the least cost so far, and may return infinity as
soon as a part of the cost reaches it, which rules out most workers cheaply.
"""

from collections.abc import Callable, Iterable
from math import inf

from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerView

CostFunction = Callable[[WorkerView, float], float]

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


def compute_load_costs(pool: PoolSnapshot, workers: Iterable[WorkerView], token_count: int) -> list[float]:
    """Return the part of a new stream's cost that is cheap to compute. `compute_delay_cost` returns the rest."""
    work = compute_prefill_work(token_count) / pool.prefill_scale
    median_seconds_per_work, job_cost = pool.median_seconds_per_work, _SHARE_COST * pool.share_per_job
    speed_exponent, median_slot_count = min(pool.prefill_scale, _MAX_SPEED_EXPONENT), pool.median_slot_count
    costs = []
    for worker in workers:  # Conditional expressions are cheaper than calls of `min`.
        estimates, stream_count = worker.estimates, worker.stream_count
        speed, prefill_seconds = median_seconds_per_work / estimates.seconds_per_work, work * estimates.seconds_per_work
        speed_cost = _SPEED_COST * (speed if speed < _MAX_RELATIVE_SPEED else _MAX_RELATIVE_SPEED) ** speed_exponent
        # Slots are declared, so more than the usual number must not make a worker cheaper.
        slot_count = worker.slot_count if worker.slot_count < median_slot_count else median_slot_count
        cost = speed_cost * (stream_count + 1) / slot_count
        cost += _DECODE_COST * estimates.ranked_step_seconds * (1 + _BATCH_SLOWDOWN * stream_count)
        cost += _STANDBY_COST * worker.standby_count + job_cost * worker.history.recent_job_count
        costs.append(prefill_seconds * (prefill_seconds + _INTERFERENCE_COST * stream_count) + cost)
    return costs


def compute_delay_cost(pool: PoolSnapshot, worker: WorkerView, token_count: int, now: float) -> float:
    """Return what the round trip, the queue and the delay of other jobs add to the load cost. It is not negative."""
    estimates, stream_count, scale = worker.estimates, worker.stream_count, pool.prefill_scale
    prefill_seconds = compute_prefill_work(token_count) * estimates.seconds_per_work / scale
    seconds = prefill_seconds + (estimates.round_trip_seconds + worker.predict_queue_seconds(now)) / scale
    seconds += stream_count * max(0.0, prefill_seconds - _DISRUPTIVE_PREFILL_SECONDS)
    cost = _RESERVE_COST * worker.is_in_reserve + _LATE_COST * max(0.0, seconds - _LATE_SECONDS)
    if worker.standby_count:
        risked_seconds = worker.sum_unready_standby_work() * pool.quick_seconds_per_work / scale
        cost += _STANDBY_DELAY_COST * prefill_seconds * risked_seconds
        if worker.idle_slot_count <= 0:
            cost += _EVICTION_COST * (worker.get_shortest_standby_work() / pool.typical_prefill_work) ** 2
    if estimates.seconds_per_work < _QUICK_WORKER_SLOWNESS * pool.quick_seconds_per_work:
        cost += _LAST_QUICK_SLOT_COST * (worker.free_slot_count == 1 and stream_count > 0)
    return seconds * seconds - prefill_seconds * prefill_seconds + cost


def build_replacement_cost(token_count: int, target_seconds: float, now: float) -> CostFunction:
    """The slowest worker that meets `target_seconds` costs least, which saves the fast ones for long contexts.

    For the others, the cost is the time by which they miss it.
    """
    work = compute_prefill_work(token_count)

    def compute_cost(worker: WorkerView, least_cost: float) -> float:
        prefill_seconds = work * worker.estimates.seconds_per_work
        if (prefill_seconds - target_seconds if prefill_seconds > target_seconds else -prefill_seconds) >= least_cost:
            return inf
        late_seconds = max(0.0, worker.predict_first_token_seconds(token_count, now) - target_seconds)
        return late_seconds + _EVICTION_SECONDS * (worker.idle_slot_count <= 0) or -prefill_seconds

    return compute_cost


def build_standby_cost(pool: PoolSnapshot, token_count: int, slack_seconds: float, now: float) -> CostFunction:
    """`slack_seconds` is the predicted time until the stream's first token."""
    work = compute_prefill_work(token_count)
    stall_seconds = work * pool.quick_seconds_per_work
    weight = _MIN_WEIGHT + _WEIGHT_PER_STALL_SECOND * max(0.0, stall_seconds - _HARMLESS_STALL_SECONDS)
    speed_cost, job_cost = _STANDBY_SPEED_COST * pool.median_seconds_per_work, _SHARE_COST * pool.share_per_job

    def compute_cost(worker: WorkerView, least_cost: float) -> float:
        seconds_per_work = worker.estimates.seconds_per_work
        cost = job_cost * worker.history.recent_job_count
        if not worker.has_free_standby_slot:
            cost += _ORDINARY_SLOT_COST + speed_cost / seconds_per_work
            cost += _STANDBY_INTERFERENCE_COST * work * seconds_per_work * worker.stream_count
        if cost + weight * max(0.0, work * seconds_per_work - slack_seconds) >= least_cost or worker.is_in_reserve:
            return inf
        cost += weight * max(0.0, worker.predict_standby_seconds(token_count, now) - slack_seconds)
        return cost + _ROUND_TRIP_COST * worker.estimates.round_trip_seconds

    return compute_cost


def is_disruptive(pool: PoolSnapshot, worker: WorkerView, token_count: int) -> bool:
    """Return whether the prefill would slow the worker's other streams for long."""
    seconds = worker.estimates.predict_prefill_seconds(0, token_count)
    return worker.stream_count > 0 and seconds > 2 * _DISRUPTIVE_PREFILL_SECONDS * pool.prefill_scale
