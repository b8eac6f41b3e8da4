"""An upper bound on the number of workers that could serve a stream, for verdicts that need all of them to agree."""

from math import inf

from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS


class PoolSizeBound:
    """Gossip omits a worker while it joins or changes routers, so no single count is a bound."""

    __slots__ = ("_counted_at", "_counted_since")

    def __init__(self) -> None:
        self._counted_since = inf
        self._counted_at: dict[int, float] = {}
        """By worker count, when gossip last showed it."""

    def record_count(self, worker_count: int, now: float) -> None:
        if now - max(self._counted_at.values(), default=-inf) > REATTACHMENT_TIMEOUT_SECONDS:
            self._counted_since = now
            self._counted_at.clear()
        self._counted_at[worker_count] = now

    def compute_bound(self, now: float) -> float:
        """Return the largest count during the time that a move may take, or inf if the counts cover less time."""
        start_time = now - REATTACHMENT_TIMEOUT_SECONDS
        counts = [count for count, counted_at in self._counted_at.items() if counted_at >= start_time]
        return max(1, *counts) if counts and self._counted_since <= start_time else inf
