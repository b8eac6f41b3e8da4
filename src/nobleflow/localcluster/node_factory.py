"""Gives each node its id, address, disk and command line."""

import itertools
import sys
from collections.abc import Sequence

import msgspec

from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.localcluster.cleanup_process import CleanupProcess
from nobleflow.localcluster.config import ClusterConfig, Options
from nobleflow.localcluster.directory import ClusterDirectory, write_private_file
from nobleflow.localcluster.disk import Disk, LoopDisk
from nobleflow.localcluster.network import Network
from nobleflow.localcluster.node import LedgerNode, Node, RouterNode, WorkerNode
from nobleflow.localcluster.ports import PortAllocator
from nobleflow.protocol.credentials import Secrets, compute_max_slots, sign_worker_credential
from nobleflow.protocol.generation import SIMULATED_MODEL

_POSTGRES_NODE_COUNT = 3
_PORTS_PER_POSTGRES_NODE = 6
SEED_COUNT = 3


def build_command(*words: str, options: Options) -> list[str]:
    """Return the argument list of a `nobleflow` command that runs from any directory, with this interpreter."""
    command = [sys.executable, "-P", "-m", "nobleflow", *words]
    for name, value in options.items():
        flag = f"--{name.replace('_', '-')}"
        for item in value if isinstance(value, list) else [value]:
            command += [flag] if item is True else [flag, str(item)]
    return command


def build_zone_options(router_id: str, zone_count: int) -> dict[str, object]:
    return {"zone": f"zone-{int(router_id.removeprefix('router-')) % zone_count}"} if zone_count else {}


class NodeFactory:
    def __init__(
        self,
        *,
        config: ClusterConfig,
        directory: ClusterDirectory,
        secrets: Secrets,
        ports: PortAllocator,
        cleanup_process: CleanupProcess,
        network: Network | None,
        authority: CertificateAuthority | None,
    ) -> None:
        self._config = config
        self._directory = directory
        self._secrets = secrets
        self._ports = ports
        self._cleanup_process = cleanup_process
        self._network = network
        self._authority = authority
        self._router_indexes = itertools.count()
        self._worker_indexes = itertools.count()

    def create_servers(self) -> tuple[list[RouterNode], list[LedgerNode]]:
        # The HTTP ports come first, so that they are base_port, base_port + 1 and so on.
        http_ports = [self._ports.allocate_ports() for _ in range(self._config.router_count)]
        ledger_nodes = self._create_ledger_nodes()
        routers = [self._create_router(port) for port in http_ports]
        for router in routers:
            self._set_router_command(router, routers, ledger_nodes)
        return routers, ledger_nodes

    def create_joining_router(self, routers: Sequence[RouterNode], ledger_nodes: Sequence[LedgerNode]) -> RouterNode:
        router = self._create_router(self._ports.allocate_ports())
        self._set_router_command(router, routers, ledger_nodes)
        return router

    def create_worker(self, routers: Sequence[RouterNode], options: Options) -> WorkerNode:
        worker_id = f"worker-{next(self._worker_indexes)}"
        credential_file = self._directory.create_node_directory(worker_id) / "credential"
        max_slots = compute_max_slots(int(str({**self._config.worker_options, **options}.get("slots") or 0)))
        credential = sign_worker_credential(self._secrets, worker_id, max_slots=max_slots)
        write_private_file(credential_file, credential.encode())
        defaults = {
            "router": [router.worker_url for router in routers],
            "credential_file": credential_file,
            "pause_dir": credential_file.parent,
            "json": True,
        }
        if self._authority:
            defaults["tls_ca_file"] = self._authority.ca_file
        if "llama_server" not in {**self._config.worker_options, **options}:
            defaults["simulate"] = True
        return WorkerNode(
            node_id=worker_id,
            command=build_command("worker", options={**defaults, **self._config.worker_options, **options}),
            log_file=self._directory.get_log_file(worker_id),
            cleanup_process=self._cleanup_process,
        )

    def create_auditor(self, auditor_id: str, options: Options) -> Node:
        """It finds the other nodes in cluster.json."""
        defaults: dict[str, object] = {"data_dir": self._config.directory}
        if "model_file" not in options:
            defaults["simulate"] = True
        if self._authority:
            defaults["tls_ca_file"] = self._authority.ca_file
        return Node(
            node_id=auditor_id,
            command=build_command("auditor", options={**defaults, **options}),
            log_file=self._directory.get_log_file(auditor_id),
            cleanup_process=self._cleanup_process,
        )

    def _create_ledger_nodes(self) -> list[LedgerNode]:
        is_postgres = self._config.ledger == "postgres"
        nodes = [
            LedgerNode(
                node_id=node_id,
                command=[],
                log_file=self._directory.get_log_file(node_id),
                cleanup_process=self._cleanup_process,
                host=self._allocate_host(),
                port=self._ports.allocate_ports(_PORTS_PER_POSTGRES_NODE if is_postgres else 1),
                disk=self._create_disk(node_id),
            )
            for node_id in (f"ledger-{index}" for index in range(_POSTGRES_NODE_COUNT if is_postgres else 1))
        ]
        for node in nodes:
            options: dict[str, object] = {"data_dir": node.data_directory, "secrets_file": self._directory.secrets_file}
            if is_postgres:
                options |= {"address": node.address, "members": ",".join(member.address for member in nodes)}
            else:
                options |= {"host": node.host, "port": node.port}
            if self._authority:
                options |= self._authority.issue_certificate(node.node_id, f"IP:{node.host}").ledger_options
            options |= self._config.ledger_options
            node.command = build_command("ledger", "node" if is_postgres else "serve", options=options)
        return nodes

    def _create_router(self, port: int) -> RouterNode:
        router_id = f"router-{next(self._router_indexes)}"
        return RouterNode(
            node_id=router_id,
            command=[],
            log_file=self._directory.get_log_file(router_id),
            cleanup_process=self._cleanup_process,
            host=self._allocate_host(),
            port=port,
            disk=self._create_disk(router_id),
            worker_port=self._ports.allocate_ports(),
            peer_port=self._ports.allocate_ports(self._config.processes_per_router),
            has_tls=self._config.tls,
        )

    def _set_router_command(
        self, router: RouterNode, routers: Sequence[RouterNode], ledger_nodes: Sequence[LedgerNode]
    ) -> None:
        options = {
            "router_id": router.node_id,
            "data_dir": router.data_directory,
            "secrets_file": self._directory.secrets_file,
            "host": router.host,
            "port": router.port,
            "worker_port": router.worker_port,
            "peer_port": router.peer_port,
            "processes": self._config.processes_per_router,
            "simulate": True,
            "seeds": ",".join(seed.peer_address for seed in routers[:SEED_COUNT]),
            "ledger_addresses": ",".join(node.address for node in ledger_nodes),
        }
        if audit := self._config.audit:
            options["models"] = msgspec.json.encode([msgspec.structs.replace(SIMULATED_MODEL, audit=audit)]).decode()
        options |= build_zone_options(router.node_id, self._config.zone_count)
        if self._authority:
            options |= self._authority.issue_certificate(router.node_id, f"IP:{router.host}").router_options
        router.command = build_command("router", options={**options, **self._config.router_options})

    def _allocate_host(self) -> str:
        return self._network.allocate_address() if self._network else "127.0.0.1"

    def _create_disk(self, node_id: str) -> Disk:
        node_directory = self._directory.create_node_directory(node_id)
        if not self._config.disk_faults:
            return Disk(node_directory)
        disk = LoopDisk(node_directory)
        self._cleanup_process.add_mount_point(disk.root_directory)
        return disk
