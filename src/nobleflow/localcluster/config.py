"""What a local cluster consists of."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from nobleflow.network.errors import ConfigError
from nobleflow.protocol.audits import AuditLimits, ModelAudit

LedgerKind = Literal["sqlite", "postgres"]
Options = Mapping[str, object]
"""Flags of a command: `{"log_level": "debug"}` is `--log-level debug`. True is a bare flag, a list repeats it."""

MIN_ROUTER_COUNT = 3
SIMULATED_LIMITS = AuditLimits(max_mean_margin=0.016, max_token_margin=2.0)
"""The simulated model's margins are 0 or infinite, so any limits do."""


@dataclass(frozen=True, kw_only=True)
class ClusterConfig:
    directory: Path
    router_count: int = MIN_ROUTER_COUNT
    """0, without workers, starts only the ledger."""
    processes_per_router: int = 1
    zone_count: int = 0
    """The routers are in this many zones, in turn. With 0 they have no `zone`."""
    worker_count: int = 0
    ledger: LedgerKind = "sqlite"
    base_port: int | None = None
    """The routers' HTTP ports start here, and all other ports follow them. None selects free ports."""
    router_options: Options = field(default_factory=dict)
    worker_options: Options = field(default_factory=dict)
    ledger_options: Options = field(default_factory=dict)
    audit: ModelAudit | None = None
    """Of the simulated model. `LocalCluster.add_auditor` starts an auditor."""
    server_cpus: Sequence[int] = ()
    """Each router gets the next `processes_per_router` of these CPUs, cyclically. The ledger may use all of them."""
    tls: bool = False
    """Encrypts every connection, under an authority that is created at each start."""
    network_faults: bool = False
    """Gives each router and ledger node a network namespace, which partitions and power loss need."""
    disk_faults: bool = False
    """Gives each router and ledger node a file system on a loop device, which power loss needs."""

    def __post_init__(self) -> None:
        if self.router_count != 0 or self.worker_count != 0:
            validate_router_count(self.router_count)
        if self.processes_per_router < 1:
            raise ConfigError(f"processes_per_router={self.processes_per_router} must be at least 1")
        if self.worker_count < 0:
            raise ConfigError(f"worker_count={self.worker_count} must not be negative")


def validate_router_count(router_count: int) -> None:
    if router_count < MIN_ROUTER_COUNT:
        raise ConfigError(
            f"{router_count=} must be at least {MIN_ROUTER_COUNT}: each stream is journaled on three different routers"
        )
