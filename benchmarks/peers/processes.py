"""Starts the processes of a compared system on loopback, and ends them all afterwards."""

import asyncio
import contextlib
import socket
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from nobleflow.localcluster import ClusterError, Node, PortAllocator
from nobleflow.localcluster.cleanup_process import CleanupProcess

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
TOOLS_DIRECTORY = REPOSITORY_DIRECTORY / ".tools" / "peers"
START_TIMEOUT_SECONDS = 120


class ProcessGroup:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.ports = PortAllocator()
        self._nodes: list[Node] = []

    async def __aenter__(self) -> Self:
        if not TOOLS_DIRECTORY.is_dir():
            raise ClusterError(f"{TOOLS_DIRECTORY} does not exist; run benchmarks/peers/install")
        self.directory.mkdir(parents=True, exist_ok=True)
        self._cleanup_process = CleanupProcess()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        for node in self._nodes:
            node.kill()
        for node in self._nodes:
            await node.wait_for_exit()
        self._cleanup_process.close()
        self.ports.close()

    def start_process(
        self, name: str, command: Sequence[object], cpus: Sequence[int], environment: Mapping[str, object] = {}
    ) -> Node:
        log_file = self.directory / f"{name}.log"
        node = Node(
            node_id=name, command=list(map(str, command)), log_file=log_file, cleanup_process=self._cleanup_process
        )
        variables = {"PYTHONPATH": f"{REPOSITORY_DIRECTORY}:{REPOSITORY_DIRECTORY / 'src'}", **environment}
        assignments = [f"{key}={value}" for key, value in variables.items()]
        node.start(["env", *assignments, "taskset", "--cpu-list", ",".join(map(str, cpus))])
        self._nodes.append(node)
        return node

    async def wait_for_port(self, port: int) -> None:
        async with asyncio.timeout(START_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
                    return
                await self.check_processes()

    async def wait_for_log(self, node: Node, text: str, count: int = 1) -> None:
        async with asyncio.timeout(START_TIMEOUT_SECONDS):
            while node.read_log().count(text) < count:
                await self.check_processes()

    async def check_processes(self) -> None:
        """Sleep for one polling interval, then raise ClusterError if a process has exited."""
        await asyncio.sleep(0.1)
        for node in self._nodes:
            if not node.is_running:
                raise ClusterError(f"{node.node_id} exited:\n{node.read_log_tail()}")
