"""Starts, observes and stops the nodes of a local cluster, and injects their faults."""

import asyncio
import contextlib
import re
import signal
import ssl
import uuid
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple, Self

import aiohttp
import msgspec

from nobleflow.ledger.client import (
    BULK_TIMEOUT_SECONDS,
    LEDGER_SERVICE,
    LedgerClient,
    LedgerError,
    LedgerUnavailableError,
)
from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.localcluster.cleanup_process import CleanupProcess
from nobleflow.localcluster.config import ClusterConfig, Options
from nobleflow.localcluster.directory import ClusterDirectory, write_private_file
from nobleflow.localcluster.disk import DiskState, LoopDisk
from nobleflow.localcluster.errors import ClusterError
from nobleflow.localcluster.network import Isolation, Network, Partition
from nobleflow.localcluster.node import LedgerNode, Node, RouterNode, ServerNode, WorkerNode
from nobleflow.localcluster.node_factory import NodeFactory
from nobleflow.localcluster.ports import PortAllocator
from nobleflow.network.link import LinkOptions
from nobleflow.network.secrets_file import read_ledger_secrets
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import sign_api_key
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.ledger import CreateKey, GetWallets

DEFAULT_WALLET_ID = "dev"
DEFAULT_WALLET_BALANCE = 10**12

_READY_POLL_INTERVAL_SECONDS = 0.05
_PROBE_TIMEOUT_SECONDS = 2.0
_LEDGER_STOP_TIMEOUT_SECONDS = 15.0
_GOSSIP_SECONDS = 0.75
"""A router without workers of its own answers 429 until gossip has told it of the others' slots."""
_WORKER_CONNECTED_EVENT = re.compile(r'"event": ?"connected"')


class Wallet(NamedTuple):
    wallet_id: str
    api_key: str


class LocalCluster:
    """Every node runs a public `nobleflow` command and leads its own process group. None is restarted by itself."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self.directory = ClusterDirectory(config.directory)
        self.cluster_file = self.directory.cluster_file
        self.secrets_file = self.directory.secrets_file
        self.model = SIMULATED_MODEL.name
        self.ports = PortAllocator(config.base_port)
        self.routers: list[RouterNode] = []
        self.ledger_nodes: list[LedgerNode] = []
        self.workers: list[WorkerNode] = []
        self.auditors: list[Node] = []
        self.tls_context: ssl.SSLContext | None = None
        """With `config.tls`, a client context that trusts the nodes."""
        self._authority: CertificateAuthority | None = None
        self._network: Network | None = None
        self._resources = contextlib.AsyncExitStack()

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.stop()

    @property
    def nodes(self) -> list[Node]:
        return [*self.routers, *self.ledger_nodes, *self.workers, *self.auditors]

    @property
    def router_urls(self) -> list[str]:
        return [router.url for router in self.routers]

    @property
    def worker_urls(self) -> list[str]:
        return [router.worker_url for router in self.routers]

    @property
    def ledger_addresses(self) -> list[str]:
        return [node.address for node in self.ledger_nodes]

    @property
    def admin_token(self) -> str:
        return self.secrets.admin_tokens[0]

    @property
    def api_key(self) -> str:
        return sign_api_key(self.secrets, DEFAULT_WALLET_ID, "default")

    def read_ledger_secrets(self) -> list[str]:
        return read_ledger_secrets(self.secrets_file).ledger_secrets

    def get_node(self, node_id: str) -> Node:
        """Raise KeyError if there is no such node."""
        return {node.node_id: node for node in self.nodes}[node_id]

    async def start(self) -> None:
        """Return when every node is ready and cluster.json is written. On failure, nothing is left running."""
        try:
            await self._acquire_resources()
            self.routers, self.ledger_nodes = self._factory.create_servers()
            await self._resources.enter_async_context(self.open_clients())
            for server in [*self.ledger_nodes, *self.routers]:
                await self._start_node(server)
            await self.wait_until_ready(timeout_seconds=120)
            await self.create_wallet(DEFAULT_WALLET_BALANCE, DEFAULT_WALLET_ID)
            if self.config.worker_count:
                await self._start_workers(self.config.worker_count, self.routers, {})
            self._write_cluster_file()
        except BaseException:
            await self.stop()
            raise

    async def stop(self) -> None:
        await self._resources.aclose()

    @contextlib.asynccontextmanager
    async def open_clients(self) -> AsyncIterator[None]:
        """Bind `ledger_client` and the readiness checks to the running event loop. `start` does this for its own."""
        link_options = LinkOptions(LEDGER_SERVICE, self.secrets, self.tls_context)
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=_PROBE_TIMEOUT_SECONDS)) as self._session,
            LedgerClient(self.ledger_addresses, link_options) as self.ledger_client,
        ):
            yield

    async def wait_until_ready(self, nodes: Sequence[Node] | None = None, timeout_seconds: float = 60) -> None:
        """Wait until routers pass /readyz, the ledger answers and workers have connected. Default: all that run."""
        nodes = [node for node in self.nodes if node.is_running] if nodes is None else nodes
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        for node in nodes:
            while reason := await self._find_unready_reason(node):
                for other in nodes:
                    if not other.is_running:
                        raise ClusterError(f"{other.node_id} exited; see {other.log_file}\n{other.read_log_tail()}")
                if asyncio.get_running_loop().time() > deadline:
                    raise ClusterError(
                        f"{node.node_id} is not ready after {timeout_seconds=}: {reason}; see {node.log_file}"
                    )
                await asyncio.sleep(_READY_POLL_INTERVAL_SECONDS)

    async def get_ledger_role(self, node: LedgerNode) -> str | None:
        """Return the role of a PostgreSQL node, such as `primary`, or None if it does not answer."""
        # These modules need the `postgres` extra.
        from nobleflow.ledger.node.config import Member
        from nobleflow.ledger.node.status import fetch_statuses, open_operator_session

        member = Member(node.host, node.port)
        async with open_operator_session(self.read_ledger_secrets()) as session:
            status = (await fetch_statuses(session, [member])).get(member.name)
        return status.role if status else None

    async def create_wallet(self, balance: int, wallet_id: str | None = None) -> Wallet:
        """An existing wallet keeps its balance."""
        wallet_id = wallet_id or f"wallet-{uuid.uuid4().hex[:12]}"
        await self.ledger_client.create_wallets([wallet_id], balance)
        if await self.ledger_client.supports_operation(CreateKey, BULK_TIMEOUT_SECONDS):
            with contextlib.suppress(LedgerError):  # An existing wallet's key may be revoked.
                await self.ledger_client.execute(CreateKey(wallet_id, "default"), BULK_TIMEOUT_SECONDS)
        return Wallet(wallet_id, sign_api_key(self.secrets, wallet_id, "default"))

    async def add_worker(
        self, router_indexes: Sequence[int] | None = None, options: Options | None = None
    ) -> WorkerNode:
        """Start a worker whose first connection goes to one of `router_indexes`, and wait for that connection."""
        routers = self.routers if router_indexes is None else [self.routers[index] for index in router_indexes]
        [worker] = await self._start_workers(1, routers, options or {})
        self._write_cluster_file()
        return worker

    async def add_auditor(self, options: Options | None = None) -> Node:
        auditor = self._factory.create_auditor(f"auditor-{len(self.auditors)}", options or {})
        self.auditors.append(auditor)
        auditor.start()
        await self.wait_until_ready([auditor])
        self._write_cluster_file()
        return auditor

    async def add_router(self) -> RouterNode:
        router = self._factory.create_joining_router(self.routers, self.ledger_nodes)
        self.routers.append(router)
        await self._start_node(router)
        await self.wait_until_ready([router])
        self._write_cluster_file()
        return router

    async def kill(self, nodes: Sequence[Node], *, power_loss: bool = False) -> None:
        """SIGKILL `nodes` together. With `power_loss`, connections stay half-open and unsynced writes are lost."""
        if power_loss and not (self.config.network_faults and self.config.disk_faults):
            raise ClusterError(f"{power_loss=} needs a cluster with network_faults=True and disk_faults=True")
        for node in nodes if power_loss or len(nodes) > 1 else ():
            node.pause()
        if power_loss:
            for node in nodes:
                assert self._network and isinstance(node, ServerNode) and isinstance(node.disk, LoopDisk), node
                node.disk.cut_power()
                await self._network.detach_node(node.host)
        for node in nodes:
            node.kill()
        for node in nodes:
            await node.wait_for_exit()

    async def restart(self, node: Node, *, disk: DiskState = "intact") -> None:
        """Start `node` again, killing it first if it runs. Readiness is not awaited."""
        await self.kill([node])
        await self._start_node(node, disk)
        self._write_cluster_file()

    async def save_snapshot(self, node: ServerNode) -> None:
        """Keep a crash-consistent copy of the disk for `restart(disk="snapshot")`. The node is paused meanwhile."""
        was_paused = node.is_paused
        node.pause()
        try:
            await node.disk.save_snapshot()
        finally:
            if not was_paused:
                node.resume()

    async def partition(self, nodes: Sequence[ServerNode], isolation: Isolation) -> Partition:
        """Drop packets between `nodes`, which still reach each other, and the rest.

        `peers` drops those to and from other routers and ledger nodes, `peers_outbound` only those to them, and
        `all` also those of clients and workers.
        """
        if self._network is None:
            raise ClusterError("a partition needs a cluster with network_faults=True")
        return await self._network.partition([node.host for node in nodes], isolation)

    async def _acquire_resources(self) -> None:
        self._resources.enter_context(self.directory.lock())
        self.directory.check_topology(self.config)
        self.cluster_file.unlink(missing_ok=True)
        self.secrets = self.directory.load_secrets()
        if self.config.tls:
            self._authority = CertificateAuthority(self.directory.tls_directory)
            self.tls_context = create_client_context(self._authority.ca_file)
        self._resources.callback(self.ports.close)
        if self.config.network_faults:
            self._network = Network(subnet_index=self.ports.lock_block())
            self._resources.push_async_callback(self._network.close)
            await self._network.start()
        cleanup_process = CleanupProcess()
        self._resources.callback(cleanup_process.close)
        self._resources.push_async_callback(self._stop_nodes)
        self._factory = NodeFactory(
            config=self.config,
            directory=self.directory,
            secrets=self.secrets,
            ports=self.ports,
            cleanup_process=cleanup_process,
            network=self._network,
            authority=self._authority,
        )

    async def _start_node(self, node: Node, disk: DiskState = "intact") -> None:
        command_prefix = []
        if isinstance(node, ServerNode):
            await node.disk.mount()
            await node.disk.reset(disk)
            if self._network:
                command_prefix += await self._network.attach_node(node.host)
            if self.config.server_cpus:
                command_prefix += ["taskset", "--cpu-list", ",".join(map(str, self._select_cpus(node)))]
        node.start(command_prefix)

    def _select_cpus(self, node: ServerNode) -> Sequence[int]:
        cpus, process_count = self.config.server_cpus, self.config.processes_per_router
        if not isinstance(node, RouterNode):
            return cpus
        start_index = self.routers.index(node) * process_count
        return [cpus[index % len(cpus)] for index in range(start_index, start_index + process_count)]

    async def _start_workers(self, count: int, routers: Sequence[RouterNode], options: Options) -> list[WorkerNode]:
        workers = [self._factory.create_worker(routers, options) for _ in range(count)]
        self.workers += workers
        for worker in workers:
            worker.start()
        await self.wait_until_ready(workers)
        await asyncio.sleep(_GOSSIP_SECONDS)
        return workers

    async def _stop_nodes(self) -> None:
        self.cluster_file.unlink(missing_ok=True)
        # Routers lose nothing in a crash, and a drain has no router to hand over to.
        await self.kill([node for node in [*self.auditors, *self.workers, *self.routers] if node.was_started])
        # PostgreSQL releases its shared memory only in an orderly shutdown.
        ledger_nodes = [node for node in self.ledger_nodes if node.was_started]
        for node in ledger_nodes:
            node.resume()
            node.send_signal(signal.SIGTERM)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LEDGER_STOP_TIMEOUT_SECONDS):
                for node in ledger_nodes:
                    await node.wait_for_exit()
        await self.kill(ledger_nodes)

    async def _find_unready_reason(self, node: Node) -> str | None:
        try:
            if isinstance(node, RouterNode):
                async with self._session.get(f"{node.url}/readyz", ssl=self.tls_context or True) as response:
                    return None if response.ok else await response.text()
            if isinstance(node, LedgerNode):
                await self.ledger_client.execute(
                    GetWallets([DEFAULT_WALLET_ID]), timeout_seconds=_PROBE_TIMEOUT_SECONDS
                )
                return await self._find_replication_problem(node) if self.config.ledger == "postgres" else None
        except (aiohttp.ClientError, LedgerUnavailableError, TimeoutError) as error:
            return repr(error)
        if node in self.auditors:
            return None if "auditor started" in node.read_log() else "no models from a router"
        return None if _WORKER_CONNECTED_EVENT.search(node.read_log()) else "no connection to a router"

    async def _find_replication_problem(self, node: LedgerNode) -> str | None:
        """The ledger answers some seconds before it can survive the loss of a node."""
        role = await self.get_ledger_role(node)
        return None if role in ("primary", "synchronous_standby") else f"{role=}"

    def _write_cluster_file(self) -> None:
        description = {
            "api_key": self.api_key,
            "admin_token": self.admin_token,
            "model": self.model,
            "wallet_id": DEFAULT_WALLET_ID,
            "secrets_file": str(self.secrets_file),
            "tls_ca_file": self._authority and str(self._authority.ca_file),
            "routers": [router.build_description() for router in self.routers],
            "workers": [worker.build_description() for worker in self.workers],
            "auditors": [auditor.build_description() for auditor in self.auditors],
            "ledger": [node.build_description() for node in self.ledger_nodes],
        }
        write_private_file(self.cluster_file, msgspec.json.format(msgspec.json.encode(description)) + b"\n")
