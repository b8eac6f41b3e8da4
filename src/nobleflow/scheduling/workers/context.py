"""The state that the worker sessions of one process share."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from nobleflow.cluster.lease_table import LeaseTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.dataplane.ingress import Ingress
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import Claim, ClaimResult
from nobleflow.scheduling.caches.deletions import CacheDeletions
from nobleflow.scheduling.caches.index import CacheIndex
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.trust.history import HistoryTable
from nobleflow.scheduling.trust.penalties import Penalties
from nobleflow.scheduling.workers.job import Job
from nobleflow.scheduling.workers.own_health import OwnHealth
from nobleflow.scheduling.workers.prompt_permits import PermitCoordinator
from nobleflow.scheduling.workers.run_history import RunHistory

if TYPE_CHECKING:
    from nobleflow.scheduling.workers.session import WorkerSession


@dataclass(slots=True)
class SessionContext:
    config: SchedulingConfig
    clock: Clock
    outbox: Outbox
    leases: LeaseTable[Job]
    histories: HistoryTable
    penalties: Penalties
    permits: PermitCoordinator
    ingress: "Ingress[WorkerSession, Job]"
    health: OwnHealth
    cache_index: CacheIndex
    cache_deletions: CacheDeletions
    run_history: RunHistory = field(default_factory=RunHistory)
    token_hold_seconds: float = 0.0
    # The stream layer is built on top of the pools, and sets this afterwards.
    answer_claim: Callable[[str, Claim, Callable[[ClaimResult], None]], None] = field(init=False)

    def may_cause_gaps(self, now: float) -> bool:
        """A late peer delays no worker's reports, and the workers of its machine must not be excused by it."""
        return self.outbox.has_recent_timer_lag(now) or self.health.is_suspect(now)

    def may_cause_timeouts(self, now: float) -> bool:
        """Return whether this process or its network is slow enough to make correct workers time out."""
        return self.outbox.has_recent_delay(now) or self.outbox.timeout_factor > 2 or self.health.is_suspect(now)
