"""Which contexts get a warm standby, and how many start at once. journal/standby-cost.md has the measurements."""

from collections.abc import Iterable
from math import inf, sqrt
from typing import NamedTuple

from nobleflow.protocol.generation import count_prefill_tokens
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerView

_STANDBY_SLOT_THRESHOLD_FACTOR = 0.38
"""A standby slot is of no use to a stream, so shorter contexts qualify for one."""
_AMPLE_SHARE = 0.06
"""If fewer of the pool's slots are available, or idle, only ever longer contexts get a standby."""
_AMPLE_SHARE_PER_LATER_TURN = 0.4
"""Standbys slow the streams, which then fill more workers, and a later turn misses if its worker is full."""
_AMPLE_SHARE_PER_HIT_WEIGHT = 2.5
_MAX_DELAYED_SHARE = 0.16
"""It spreads the prefills at the alarm's start, and so limits the dip in throughput. Less protects streams later."""
AT_RISK_FACTOR = 1.5
"""A context this much above the threshold would stall for long. Only that is worth a standby in another pool."""


class StandbyThresholds(NamedTuple):
    """The shortest context, in tokens, that gets a standby in each kind of slot."""

    standby_slot: float = inf
    ordinary_slot: float = inf


def compute_standby_thresholds(
    pool: PoolSnapshot, warm_standby_seconds: float, min_stall_seconds: float, available_share: float, idle_share: float
) -> StandbyThresholds:
    """Of the pool's slots, new streams may take `available_share`, and new standbys `idle_share`.

    An ordinary slot is only for a context whose prefill on the pool's quickest workers takes `min_stall_seconds`.
    """
    if available_share <= 0:
        return StandbyThresholds()
    ample_share = _AMPLE_SHARE + _AMPLE_SHARE_PER_HIT_WEIGHT * pool.long_hit_weight
    ample_share += _AMPLE_SHARE_PER_LATER_TURN * pool.later_turn_share
    seconds = warm_standby_seconds * pool.prefill_scale
    work_per_second = 1 / pool.quick_seconds_per_work / sqrt(min(1, available_share / ample_share))
    standby_slot_count = count_prefill_tokens(0, seconds * work_per_second * _STANDBY_SLOT_THRESHOLD_FACTOR)
    if idle_share <= 0:
        return StandbyThresholds(standby_slot_count)
    work = max(seconds, min_stall_seconds) * work_per_second / sqrt(min(1, idle_share / ample_share))
    return StandbyThresholds(standby_slot_count, count_prefill_tokens(0, work))


def compute_delay_budget(pool: PoolSnapshot, stream_count: int, workers: Iterable[WorkerView]) -> float:
    """Return how many more of the pool's `stream_count` streams may wait for the chunks of a standby."""
    delayed_count = sum(
        worker.stream_count for worker in workers if worker.standby_count and worker.sum_unready_standby_work()
    )
    return _MAX_DELAYED_SHARE * pool.prefill_scale * stream_count - delayed_count
