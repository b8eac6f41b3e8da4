"""What every process of a run agrees on."""

import hashlib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from nobleflow.bench.workload import Workload
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.credentials import Secrets

DRAIN_TIMEOUT_SECONDS = 300.0


class BenchError(Exception):
    """The run could not be completed."""


def get_first_error(error: BaseException) -> BaseException:
    """Return the error that ended a task group; the others follow from it."""
    return get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


class NodeEntry(Struct, kw_only=True):
    id: str
    command: list[str] = []
    data_dir: str | None = None


class RouterEntry(NodeEntry, kw_only=True):
    url: Annotated[str, Meta(pattern=r"^http://[^/]+:\d{1,5}\Z")]
    worker_url: Annotated[str, Meta(pattern=r"^ws://")]


class LedgerEntry(NodeEntry, kw_only=True):
    address: str


class ClusterDescription(Struct):
    """The keys of cluster.json that a run needs."""

    secrets_file: str
    routers: Annotated[list[RouterEntry], Meta(min_length=1)]
    ledger: Annotated[list[LedgerEntry], Meta(min_length=1)]


class RunSettings(Struct, kw_only=True):
    workload_name: str
    workload: Workload
    scale: float
    cluster: ClusterDescription
    secrets: Secrets

    @property
    def router_ids(self) -> list[str]:
        return [router.id for router in self.cluster.routers]

    @property
    def ledger_ids(self) -> list[str]:
        return [node.id for node in self.cluster.ledger]

    def compute_digest(self) -> str:
        """Return a hash of everything that determines the schedule."""
        inputs = (self.workload, self.scale, self.router_ids, self.ledger_ids)
        return hashlib.sha256(msgspec.json.encode(inputs)).hexdigest()

    def create_ledger_client(self) -> LedgerClient:
        addresses = [node.address for node in self.cluster.ledger]
        return LedgerClient(addresses, LinkOptions(service=LEDGER_SERVICE, secrets=self.secrets))


def read_cluster_description(path: Path) -> ClusterDescription:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=ClusterDescription)
    except (OSError, UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise ConfigError(f"{path} is not a cluster description: {error}") from error
