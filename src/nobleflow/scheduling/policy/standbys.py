"""Which contexts get a warm standby, and how many start at once. journal/standby-cost.md has the measurements."""

from collections.abc import Iterable
from math import inf, sqrt
from typing import NamedTuple

from nobleflow.protocol.generation import count_prefill_tokens
from nobleflow.scheduling.policy.snapshot import PoolSnapshot, WorkerView

_STANDBY_SLOT_THRESHOLD_FACTOR = 0.38
"""A standby slot is of no use to a stream, so shorter contexts qualify for one."""
_AMPLE_SHARE = 0.1
"""If fewer of the pool's slots are available, or idle, only ever longer contexts get a standby."""
_MAX_DELAYED_SHARE = 0.065
"""It spreads the prefills at the alarm's start, and so limits the dip in throughput. Less protects streams later."""
AT_RISK_FACTOR = 1.5
"""A context this much above the threshold would stall for long. Only that is worth a standby in another pool."""


class StandbyThresholds(NamedTuple):
    """The shortest context, in tokens, that gets a standby in each kind of slot."""

    standby_slot: float = inf
    ordinary_slot: float = inf


def compute_standby_thresholds(
    pool: PoolSnapshot, warm_standby_seconds: float, available_share: float, idle_share: float
) -> StandbyThresholds:
    """Of the pool's slots, new streams may take `available_share`, and new standbys `idle_share`."""
    if available_share <= 0:
        return StandbyThresholds()
    work = warm_standby_seconds * pool.prefill_scale / pool.quick_seconds_per_work
    work /= sqrt(min(1, available_share / _AMPLE_SHARE))
    return StandbyThresholds(
        count_prefill_tokens(0, work * _STANDBY_SLOT_THRESHOLD_FACTOR),
        count_prefill_tokens(0, work / sqrt(min(1, idle_share / _AMPLE_SHARE))) if idle_share > 0 else inf,
    )


def compute_delay_budget(pool: PoolSnapshot, stream_count: int, workers: Iterable[WorkerView]) -> float:
    """Return how many more of the pool's `stream_count` streams may wait for the chunks of a standby."""
    delayed_count = sum(
        worker.stream_count for worker in workers if worker.standby_count and worker.sum_unready_standby_work()
    )
    return _MAX_DELAYED_SHARE * pool.prefill_scale * stream_count - delayed_count
