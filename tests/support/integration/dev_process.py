"""Runs `nobleflow dev` as a user does."""

import asyncio
import contextlib
import json
import subprocess
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nobleflow.localcluster import PortAllocator
from tests.support.waiting import wait_until

PORT_COUNT = 40


@dataclass
class DevProcess:
    process: subprocess.Popen[bytes]
    base_port: int
    output_file: Path
    cluster_file: Path

    def read_cluster_file(self) -> dict[str, Any]:
        return json.loads(self.cluster_file.read_text())

    async def wait_for_exit(self) -> int:
        return await asyncio.to_thread(self.process.wait, 60)


@contextlib.asynccontextmanager
async def run_dev(program: Sequence[str], working_directory: Path, *arguments: str) -> AsyncIterator[DevProcess]:
    """Yield once the cluster is ready, in the default data directory under `working_directory`."""
    output_file = working_directory / "dev.log"
    with contextlib.closing(PortAllocator()) as ports, output_file.open("wb") as output:
        base_port = ports.allocate_ports(PORT_COUNT)
        command = [*program, "dev", "--base-port", str(base_port), *arguments]
        process = subprocess.Popen(command, cwd=working_directory, stdout=output, stderr=output)
        dev = DevProcess(process, base_port, output_file, working_directory / "nobleflow-data" / "cluster.json")
        try:
            await wait_until(lambda: "is ready" in output_file.read_text() or process.poll() is not None, 120)
            assert process.poll() is None, output_file.read_text()
            yield dev
        finally:
            process.terminate()
            await dev.wait_for_exit()
