"""A local cluster whose workers each run a llama-server. The other scripts of this directory use it."""

import asyncio
import json
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from nobleflow.client import AsyncClient
from nobleflow.localcluster import ClusterConfig, LocalCluster, PortAllocator
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError

MODEL = "example"


@dataclass
class LlamaServer:
    url: str
    process: subprocess.Popen[bytes]


@dataclass
class LlamaCluster:
    cluster: LocalCluster
    client: AsyncClient
    servers: dict[str, LlamaServer]
    """By worker id."""


@asynccontextmanager
async def run_llama_server(command: list[str]) -> AsyncIterator[LlamaServer]:
    """`command` is the program and its options, without the port."""
    async with AsyncExitStack() as resources:
        ports = PortAllocator()
        resources.callback(ports.close)
        port = ports.allocate_ports()
        process = resources.enter_context(
            subprocess.Popen([*command, "--port", str(port)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )
        resources.callback(process.kill)
        server = LlamaServer(f"http://127.0.0.1:{port}", process)
        await _wait_until_ready(server)
        yield server


async def _wait_until_ready(server: LlamaServer) -> None:
    async with aclosing(LlamaClient(server.url)) as client, asyncio.timeout(120):
        while server.process.poll() is None:
            try:
                await client.get_properties()
                return
            except LlamaServerError:
                await asyncio.sleep(0.2)
    raise SystemExit(f"{server.process.args} exited with code {server.process.returncode}")


@asynccontextmanager
async def run_llama_cluster(
    command: list[str],
    worker_count: int,
    *,
    spreads_workers: bool = False,
    entry_fields: dict[str, object] | None = None,
    **router_options: object,
) -> AsyncIterator[LlamaCluster]:
    """A warm standby must be a worker of the router process that leads its stream, so by default all use one router."""
    async with AsyncExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        servers = [await resources.enter_async_context(run_llama_server(command)) for _ in range(worker_count)]
        options = ["--llama-server", servers[0].url, "--model", MODEL, "--json"]
        output = subprocess.check_output([sys.executable, "-m", "nobleflow", "fingerprint", *options], cwd=directory)
        router_options["models"] = json.dumps([json.loads(output) | (entry_fields or {})])
        config = ClusterConfig(directory=directory / "cluster", router_options=router_options)
        cluster = await resources.enter_async_context(LocalCluster(config))
        servers_by_worker = {}
        for index, server in enumerate(servers):
            worker_options = {"llama_server": server.url, "model": MODEL} | (
                {} if spreads_workers else {"no_discovery": True}
            )
            worker = await cluster.add_worker([index if spreads_workers else 0], worker_options)
            servers_by_worker[worker.node_id] = server
        client = await resources.enter_async_context(AsyncClient(cluster.router_urls[:1], cluster.api_key))
        yield LlamaCluster(cluster, client, servers_by_worker)
