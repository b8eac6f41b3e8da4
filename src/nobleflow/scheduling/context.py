"""The state that the worker sessions of one process share."""

from collections.abc import Callable
from dataclasses import dataclass, field

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import (
    Claim,
    ClaimResult,
    JobRun,
)
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.job import Job
from nobleflow.scheduling.own_health import OwnHealth
from nobleflow.scheduling.penalties import PenaltyTable


@dataclass(slots=True)
class SessionContext:
    config: SchedulingConfig
    clock: Clock
    outbox: Outbox
    leased_jobs: dict[Job, str]
    """The jobs whose leader is remote or unknown, with the ids of their workers."""
    penalties: PenaltyTable
    health: OwnHealth = field(default_factory=OwnHealth)
    token_hold_seconds: float = 0.0
    # The stream layer is built on top of the pools, and sets these two afterwards.
    receive_local_run: Callable[[str, str, JobRun, float], None] = field(init=False)
    """The shortcut for `RelayRun` when this process leads the stream: receipt, worker id, run and time."""
    answer_claim: Callable[[str, Claim, Callable[[ClaimResult], None]], None] = field(init=False)
