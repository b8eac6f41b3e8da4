"""Which contexts get a warm standby, and how many start at once. journal/warm-standbys.md has the measurements."""

from math import inf, sqrt
from typing import NamedTuple

from nobleflow.protocol.generation import count_prefill_tokens
from nobleflow.scheduling.policy.snapshot import PoolSnapshot

_STANDBY_SLOT_THRESHOLD_FACTOR = 0.42
"""A standby slot is of no use to a stream, so shorter contexts qualify for one."""
_AMPLE_IDLE_SHARE = 0.07
_AMPLE_SPARE_SHARE = 0.1
"""Below these shares of the pool's slots, only ever longer contexts get a standby."""
_MAX_PREFILLING_SHARE = 0.2
"""Of the workers. A standby's prefill slows their streams, which then hold their slots for longer."""
AT_RISK_FACTOR = 1.25
"""A context this much above the threshold would stall for long. Only that is worth a standby in another pool."""
_MAX_BURST_FACTOR = 1.5
"""A standby that starts during a burst is too late for it, and its chunks delay the handoffs."""


class StandbyThresholds(NamedTuple):
    """The shortest context, in tokens, that gets a standby in each kind of slot."""

    standby_slot: float = inf
    ordinary_slot: float = inf


def compute_standby_thresholds(
    pool: PoolSnapshot, warm_standby_seconds: float, spare_share: float, idle_share: float
) -> StandbyThresholds:
    """Of the pool's slots, new streams may take `spare_share`, and new standbys `idle_share`."""
    if spare_share <= 0:
        return StandbyThresholds()
    work = warm_standby_seconds * pool.prefill_scale / pool.quick_seconds_per_work
    work /= sqrt(min(1, spare_share / _AMPLE_SPARE_SHARE))
    return StandbyThresholds(
        count_prefill_tokens(0, work * _STANDBY_SLOT_THRESHOLD_FACTOR),
        count_prefill_tokens(0, work / sqrt(min(1, idle_share / _AMPLE_IDLE_SHARE))) if idle_share > 0 else inf,
    )


def count_standby_starts(worker_count: int, prefilling_standby_count: int, burst_factor: float) -> int:
    """Return how many standbys a pool grants until its next review."""
    if burst_factor > _MAX_BURST_FACTOR:
        return 0
    return int(1 + _MAX_PREFILLING_SHARE * worker_count) - prefilling_standby_count
