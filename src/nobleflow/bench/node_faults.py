"""Injects the scheduled router and ledger faults into the nodes that this host runs."""

import asyncio
import contextlib
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol, Self

from nobleflow.bench.history import FaultRecord
from nobleflow.bench.schedule import NodeFaultEvent
from nobleflow.bench.server_monitor import MonitoredNode
from nobleflow.bench.settings import BenchError, ClusterDescription, NodeEntry, RouterEntry
from nobleflow.bench.workload import AnyNodeFault, NodeKill, NodePartition, NodePause
from nobleflow.localcluster import DiskState, LocalCluster, Node, ServerNode
from nobleflow.localcluster.cleanup_process import CleanupProcess
from nobleflow.network.errors import ConfigError

_STOP_TIMEOUT_SECONDS = 15.0


def needs_network_faults(fault: object) -> bool:
    return isinstance(fault, NodePartition) or needs_disk_faults(fault)


def needs_disk_faults(fault: object) -> bool:
    return isinstance(fault, NodeKill) and fault.power_loss


def build_fault_record(event: NodeFaultEvent) -> FaultRecord:
    fault, variant = event.fault, ""
    if isinstance(fault, NodeKill):
        variant = fault.disk + ("+power_loss" if fault.power_loss else "")
    elif isinstance(fault, NodePartition):
        variant = fault.isolation
    return FaultRecord(fault.name, fault.kind, variant, event.node_ids, event.start_time, event.end_time)


class NodeController(Protocol):
    async def kill(self, nodes: Sequence[Node], *, power_loss: bool = False) -> None: ...

    async def restart(self, node: Node, *, disk: DiskState = "intact") -> None: ...


class HostedNodes:
    """The nodes of a cluster description that run on this host, started from their `command`."""

    def __init__(self, cluster: ClusterDescription, node_ids: Sequence[str], log_directory: Path) -> None:
        entries: dict[str, NodeEntry] = {entry.id: entry for entry in (*cluster.routers, *cluster.ledger)}
        for node_id in node_ids:
            if node_id not in entries or not entries[node_id].command or entries[node_id].data_dir is None:
                raise ConfigError(f"{node_id=} must be a node with `command` and `data_dir` in the cluster description")
        self._entries = [entries[node_id] for node_id in dict.fromkeys(node_ids)]
        self._log_directory = log_directory
        self.monitored_nodes: list[MonitoredNode] = []

    async def __aenter__(self) -> Self:
        self._cleanup_process = CleanupProcess()
        for entry in self._entries:
            log_file = self._log_directory / f"{entry.id}.log"
            node = Node(
                node_id=entry.id, command=entry.command, log_file=log_file, cleanup_process=self._cleanup_process
            )
            try:
                node.start()
            except OSError as error:
                raise BenchError(f"node_id={entry.id} did not start: {error}") from error
            role = "router" if isinstance(entry, RouterEntry) else "ledger"
            self.monitored_nodes.append(MonitoredNode(node, role, Path(str(entry.data_dir))))
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        # PostgreSQL releases its shared memory only in an orderly shutdown.
        for node, role, _ in self.monitored_nodes:
            if role == "ledger":
                node.resume()
                node.send_signal(signal.SIGTERM)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(node.wait_for_exit(), _STOP_TIMEOUT_SECONDS)
        await self.kill([monitored.node for monitored in self.monitored_nodes])
        self._cleanup_process.close()

    async def kill(self, nodes: Sequence[Node], *, power_loss: bool = False) -> None:
        assert not power_loss
        for node in nodes:
            node.kill()
        for node in nodes:
            await node.wait_for_exit()

    async def restart(self, node: Node, *, disk: DiskState = "intact") -> None:
        await self.kill([node])
        for monitored in self.monitored_nodes:
            if disk == "empty" and monitored.node is node and monitored.data_directory is not None:
                await asyncio.to_thread(shutil.rmtree, monitored.data_directory)
        node.start()


class NodeFaultInjector:
    """Partitions and power loss need a LocalCluster. On other clusters they are injected from outside."""

    def __init__(self, controller: NodeController, nodes: Sequence[Node]) -> None:
        self._controller = controller
        self._nodes = {node.node_id: node for node in nodes}

    async def run(self, events: Sequence[NodeFaultEvent], start_time: float) -> None:
        async with asyncio.TaskGroup() as group:
            for event in events:
                nodes = [self._nodes[node_id] for node_id in event.node_ids if node_id in self._nodes]
                if nodes and (isinstance(self._controller, LocalCluster) or not needs_network_faults(event.fault)):
                    await asyncio.sleep(start_time + event.start_time - time.monotonic())
                    group.create_task(self._inject_fault(event.fault, nodes, start_time + event.end_time))

    async def _inject_fault(self, fault: AnyNodeFault, nodes: list[Node], end_time: float) -> None:
        controller = self._controller

        async def sleep_until_recovery() -> None:
            await asyncio.sleep(end_time - time.monotonic())

        if isinstance(fault, NodePause):
            for node in nodes:
                node.pause()
            await sleep_until_recovery()
            for node in nodes:
                node.resume()
        elif isinstance(fault, NodePartition):
            assert isinstance(controller, LocalCluster)
            servers = [node for node in nodes if isinstance(node, ServerNode)]
            partition = await controller.partition(servers, fault.isolation)
            await sleep_until_recovery()
            await partition.heal()
        else:
            if isinstance(fault, NodeKill):
                await controller.kill(nodes, power_loss=fault.power_loss)
            else:
                for node in nodes:
                    node.send_signal(signal.SIGTERM)
                for node in nodes:
                    await node.wait_for_exit()
            await sleep_until_recovery()
            is_wiped = isinstance(fault, NodeKill) and fault.disk == "empty"
            for node in nodes:
                await controller.restart(node, disk="empty" if is_wiped else "intact")
