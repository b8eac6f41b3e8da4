"""All that the costs and thresholds read of a pool and of a worker. A model can supply both."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from nobleflow.dataplane.kernels import Integers
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.scheduling.workers.estimates import WorkerEstimates

WorkerRows = tuple[Sequence[WorkerRow], Integers]
"""A table, and the indexes in it of the pool's workers."""


class PoolSnapshot(NamedTuple):
    median_seconds_per_work: float = 1e-3
    quick_seconds_per_work: float = 1e-3
    """The prefill speed of the few fastest workers, which a long handoff gets."""
    typical_prefill_work: float = 500.0
    """The geometric mean over recent new streams, which a few huge prompts barely move."""
    prefill_scale: float = 1.0
    """By how much a typical prefill exceeds the one for which the costs and thresholds were chosen; at least 1."""
    median_slot_count: int = 1
    share_per_job: float = 0.0
    """Converts a worker's `recent_job_count` into its share of the pool's recent prompts."""
    has_reserve: bool = False
    later_turn_share: float = 0.0
    """Of the new streams on workers with a cache. The more there are, the more a full worker costs in misses."""
    hit_token_count: float = 0.0
    """The mean prompt plus `max_tokens` of recent later turns, which an extra sequence must fit."""
    long_hit_weight: float = 0.0
    """The share of later turns, times the excess of `prefill_scale` over 1. See journal/conversations.md.

    Long cache hits need no fast worker, while their standbys still prefill everything. So such a pool protects its
    streams by keeping the fast workers free, and starts fewer standbys.
    """


class WorkerView(Protocol):
    estimates: WorkerEstimates
    row: WorkerRow
    stream_count: int
    standby_count: int

    def predict_queue_seconds(self, now: float) -> float: ...

    def predict_first_token_seconds(self, context_token_count: int, now: float) -> float: ...

    def predict_standby_seconds(self, context_token_count: int, now: float) -> float: ...

    def sum_unready_standby_work(self) -> float: ...
