"""What every process of a run agrees on."""

import argparse
import hashlib
import ssl
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from nobleflow.bench.history import PriceRecord
from nobleflow.bench.workload import Workload
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import LinkOptions
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import Secrets
from nobleflow.protocol.generation import SIMULATED_MODEL

DRAIN_TIMEOUT_SECONDS = 300.0
"""How long open streams are awaited after `duration_s`, and after the last progress of a worker on one of them."""

ClientApi = Literal["native", "chat", "responses"]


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
    url: Annotated[str, Meta(pattern=r"^https?://[^/]+:\d{1,5}\Z")]
    worker_url: Annotated[str, Meta(pattern=r"^wss?://")]


class LedgerEntry(NodeEntry, kw_only=True):
    address: str


class ClusterDescription(Struct):
    """The keys of cluster.json that a run needs."""

    secrets_file: str
    routers: Annotated[list[RouterEntry], Meta(min_length=1)]
    ledger: Annotated[list[LedgerEntry], Meta(min_length=1)]
    tls_ca_file: str | None = None
    """Set if every connection has TLS."""

    def __post_init__(self) -> None:
        for url in (url for router in self.routers for url in (router.url, router.worker_url)):
            if url.startswith(("https:", "wss:")) != bool(self.tls_ca_file):
                raise ValueError(f"{url=} must have TLS if and only if tls_ca_file={self.tls_ca_file!r} is set")

    def find_router_seconds(self, flag_name: str, default: float) -> float:
        """Return the smallest value that the routers' commands give to the flag."""
        parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False, exit_on_error=False)
        parser.add_argument(f"--{flag_name}", dest="seconds", type=float, default=default)
        try:
            return min(float(parser.parse_known_args(router.command)[0].seconds) for router in self.routers)
        except argparse.ArgumentError as error:
            raise ConfigError(f"a router's command in the cluster description is invalid: {error}") from error

    def find_price(self) -> PriceRecord:
        """Return the price that the first router's flag `--models` gives to the simulated model."""
        parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
        parser.add_argument("--models", default="[]")
        entries = msgspec.json.decode(parser.parse_known_args(self.routers[0].command)[0].models)
        prices = (entry.get("price", {}) for entry in entries if entry["name"] == SIMULATED_MODEL.name)
        return msgspec.convert(next(prices, {}), PriceRecord)

    def create_tls_context(self) -> ssl.SSLContext | None:
        if not self.tls_ca_file:
            return None
        context = create_client_context(self.tls_ca_file)
        # The key share that browsers send.
        context.set_ecdh_curve("X25519")
        return context


class RunSettings(Struct, kw_only=True):
    workload_name: str
    workload: Workload
    scale: float
    cluster: ClusterDescription
    secrets: Secrets
    api: ClientApi

    @property
    def router_ids(self) -> list[str]:
        return [router.id for router in self.cluster.routers]

    @property
    def ledger_ids(self) -> list[str]:
        return [node.id for node in self.cluster.ledger]

    def compute_digest(self) -> str:
        """Return a hash of everything that determines the schedule."""
        inputs = (self.workload, self.scale, self.api, self.router_ids, self.ledger_ids)
        return hashlib.sha256(msgspec.json.encode(inputs)).hexdigest()

    def create_ledger_client(self) -> LedgerClient:
        addresses = [node.address for node in self.cluster.ledger]
        return LedgerClient(addresses, LinkOptions(LEDGER_SERVICE, self.secrets, self.cluster.create_tls_context()))


def read_cluster_description(path: Path) -> ClusterDescription:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=ClusterDescription)
    except (OSError, UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise ConfigError(f"{path} is not a cluster description: {error}") from error
