"""Describes a benchmark cluster with one node on each of several hosts, for `bench-host --run-node`."""

import socket
from collections.abc import Sequence
from pathlib import Path

from nobleflow.bench.settings import ClusterDescription, LedgerEntry, RouterEntry
from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.localcluster.config import MIN_ROUTER_COUNT, Options
from nobleflow.localcluster.node_factory import SEED_COUNT, build_command, build_zone_options
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.worker import WORKER_PATH

LEDGER_PORT_OFFSET = 2
PEER_PORT_OFFSET = 8


def describe_cluster(
    *,
    router_hosts: Sequence[str],
    ledger_hosts: Sequence[str],
    secrets_file: Path,
    data_directory: Path,
    base_port: int,
    router_options: Options,
    router_cpus: str | None,
    zone_count: int,
    tls_directory: Path | None,
) -> ClusterDescription:
    """One ledger host runs SQLite, and three run PostgreSQL. `tls_directory` receives the certificates."""
    if len(set(router_hosts)) < max(MIN_ROUTER_COUNT, len(router_hosts)):
        raise ConfigError(f"{router_hosts=} must be at least {MIN_ROUTER_COUNT} different hosts")
    if len(ledger_hosts) not in (1, 3):
        raise ConfigError(f"{ledger_hosts=} must be one host for SQLite or three for PostgreSQL")
    router_addresses, ledger_addresses = _resolve_hosts(router_hosts), _resolve_hosts(ledger_hosts)
    ledger_port, peer_port = base_port + LEDGER_PORT_OFFSET, base_port + PEER_PORT_OFFSET
    members = [f"{address}:{ledger_port}" for address in ledger_addresses]
    authority = CertificateAuthority(tls_directory.resolve()) if tls_directory else None
    scheme_suffix = "s" if authority else ""
    cluster = ClusterDescription(str(secrets_file.resolve()), [], [], str(authority.ca_file) if authority else None)

    def build_node_command(node_id: str, address: str, words: Sequence[str], options: Options) -> list[str]:
        common: dict[str, object] = {"data_dir": data_directory / node_id, "secrets_file": cluster.secrets_file}
        if authority:
            certificates = authority.issue_certificate(node_id, f"IP:{address}")
            common |= certificates.router_options if words == ["router"] else certificates.ledger_options
        else:
            common["allow_plaintext"] = True
        return build_command(*words, options={**common, **options})

    for index, address in enumerate(router_addresses):
        node_id = f"router-{index}"
        options = {
            "router_id": node_id,
            "host": address,
            "port": base_port,
            "worker_port": base_port + 1,
            "peer_port": peer_port,
            "seeds": [f"{seed}:{peer_port}" for seed in router_addresses[:SEED_COUNT]],
            "ledger_addresses": members,
            "simulate": True,
            **build_zone_options(node_id, zone_count),
            **router_options,
        }
        prefix = ["taskset", "--cpu-list", router_cpus] if router_cpus else []
        entry = RouterEntry(
            id=node_id,
            command=prefix + build_node_command(node_id, address, ["router"], options),
            data_dir=str(data_directory / node_id),
            url=f"http{scheme_suffix}://{address}:{base_port}",
            worker_url=f"ws{scheme_suffix}://{address}:{base_port + 1}{WORKER_PATH}",
        )
        cluster.routers.append(entry)
    for index, (address, member) in enumerate(zip(ledger_addresses, members, strict=True)):
        node_id = f"ledger-{index}"
        if len(members) == 1:
            subcommand, options = "serve", {"host": address, "port": ledger_port}
        else:
            subcommand, options = "node", {"address": member, "members": ",".join(members)}
        command = build_node_command(node_id, address, ["ledger", subcommand], options)
        cluster.ledger.append(
            LedgerEntry(id=node_id, command=command, data_dir=str(data_directory / node_id), address=member)
        )
    return cluster


def _resolve_hosts(hosts: Sequence[str]) -> list[str]:
    """Return IPv4 addresses, because etcd listens only on addresses."""
    addresses = []
    for host in hosts:
        try:
            addresses.append(socket.gethostbyname(host))
        except (OSError, UnicodeError) as error:
            raise ConfigError(f"{host=} has no IPv4 address: {error}") from error
    return addresses
