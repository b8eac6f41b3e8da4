"""When each fault was active, so that a check of timing can tell an explained delay from a defect."""

from dataclasses import dataclass
from math import inf

ROUTERS = "routers"
"""The scope of a fault of any router, its disk or the network between routers."""
LEDGER = "ledger"


@dataclass(slots=True)
class FaultInterval:
    scope: object
    """ROUTERS, LEDGER or a worker."""
    started_at: float
    ended_at: float = inf


class FaultLog:
    def __init__(self, events):
        self._events = events
        self.intervals = []

    def start_fault(self, scope):
        self.intervals.append(FaultInterval(scope, self._events.now))
        return self.intervals[-1]

    def has_fault(self, scopes, start_time=-inf, end_time=inf):
        return any(
            interval.scope in scopes and interval.started_at <= end_time and interval.ended_at >= start_time
            for interval in self.intervals
        )
