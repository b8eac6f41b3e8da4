"""Starts each system of the CPU comparison with its workers. Each gets one server process per server CPU."""

import asyncio
import contextlib
import math
import sys
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.peers.dynamo_deployment import DynamoDeployment
from benchmarks.peers.processes import TOOLS_DIRECTORY, ProcessGroup
from nobleflow.localcluster import ClusterConfig, LedgerKind, LocalCluster, Node
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT
from nobleflow.protocol.vocabulary import VocabularyFile

SLOTS_PER_STREAM = 1.25
DISCOVERY_SECONDS = 4.0
DYNAMO_WORKERS_PER_CPU = 3

_NGINX_CONFIG = """
daemon off;
master_process off;
user nobody nogroup;
pid nginx-{port}.pid;
events {{ worker_connections 16384; }}
http {{
    access_log off;
    upstream workers {{ server 127.0.0.1:{worker_port}; keepalive 64; }}
    server {{
        listen 127.0.0.1:{port};
        location / {{
            proxy_pass http://workers;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_buffering off;
        }}
    }}
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi;
    scgi_temp_path scgi;
}}
"""


@dataclass(frozen=True)
class Setup:
    server_cpus: list[int]
    load_cpus: list[int]
    streams_per_cpu: int
    ledger: LedgerKind


@dataclass
class System:
    ports: list[int] = field(default_factory=list)
    servers: list[Node] = field(default_factory=list)
    ledger_nodes: list[Node] = field(default_factory=list)
    api_key: str = "unused"


def export_models(vocabulary_file: Path) -> str:
    """Write a vocabulary in which token N has the text ` tN`, and return the routers' `models` setting as JSON."""
    tokens = [f" t{token_id}".encode() for token_id in range(WORD_TOKEN_COUNT)]
    vocabulary_file.write_bytes(msgspec.json.encode(VocabularyFile(SIMULATED_MODEL.fingerprint, tokens)))
    model = msgspec.structs.replace(SIMULATED_MODEL, vocabulary_file=str(vocabulary_file))
    return msgspec.json.encode([model]).decode()


@contextlib.asynccontextmanager
async def run_nobleflow(processes: ProcessGroup, setup: Setup, **router_options: object) -> AsyncIterator[System]:
    models = export_models(processes.directory / "vocabulary.json")
    config = ClusterConfig(
        directory=processes.directory / "cluster",
        router_count=len(setup.server_cpus),
        ledger=setup.ledger,
        router_options={"simulate": [], "models": models, **router_options},
        server_cpus=setup.server_cpus,
    )
    async with LocalCluster(config) as cluster:
        worker_count = math.ceil(SLOTS_PER_STREAM * setup.streams_per_cpu)
        workers = []
        for router in cluster.routers:
            name = f"workers-{router.node_id}"
            command = [sys.executable, "-m", "benchmarks.peers.nobleflow_worker", cluster.secrets_file]
            command += [router.worker_url, name, worker_count]
            workers.append(processes.start_process(name, command, setup.load_cpus))
        for node in workers:
            await processes.wait_for_log(node, "ready")
        await asyncio.sleep(DISCOVERY_SECONDS)
        ports = [router.port for router in cluster.routers]
        yield System(ports, [*cluster.routers], [*cluster.ledger_nodes], cluster.api_key)


@contextlib.asynccontextmanager
async def run_dynamo(processes: ProcessGroup, setup: Setup, *, is_one_process: bool = False) -> AsyncIterator[System]:
    """The CPU time of etcd is not counted."""
    deployment = DynamoDeployment(processes)
    await deployment.start_discovery(setup.load_cpus)
    workers = [
        deployment.start_workers(f"worker-{index}", "dynamo_worker", [], setup.load_cpus)
        for index in range(DYNAMO_WORKERS_PER_CPU * len(setup.server_cpus))
    ]
    for node in workers:
        await processes.wait_for_log(node, "ready")
    system = System()
    for cpus in [setup.server_cpus] if is_one_process else [[cpu] for cpu in setup.server_cpus]:
        system.ports.append(processes.ports.allocate_ports())
        system.servers.append(deployment.start_frontend(system.ports[-1], cpus))
    await _wait_for_discovery(processes, system)
    yield system


@contextlib.asynccontextmanager
async def run_proxy(
    processes: ProcessGroup, setup: Setup, *, build_command: Callable[[ProcessGroup, int, int], list[object]]
) -> AsyncIterator[System]:
    system = System()
    for cpu in setup.server_cpus:
        port, worker_port = processes.ports.allocate_ports(), processes.ports.allocate_ports()
        worker_command = [sys.executable, "-m", "benchmarks.peers.http_worker", worker_port]
        processes.start_process(f"worker-{cpu}", worker_command, setup.load_cpus)
        await processes.wait_for_port(worker_port)
        system.ports.append(port)
        system.servers.append(
            processes.start_process(f"proxy-{cpu}", build_command(processes, port, worker_port), [cpu])
        )
    await _wait_for_discovery(processes, system)
    yield system


def build_nginx_command(processes: ProcessGroup, port: int, worker_port: int) -> list[object]:
    config_file = processes.directory / f"nginx-{port}.conf"
    config_file.write_text(_NGINX_CONFIG.format(port=port, worker_port=worker_port))
    return [TOOLS_DIRECTORY / "conda" / "bin" / "nginx", "-e", "stderr", "-p", processes.directory, "-c", config_file]


def build_sglang_command(processes: ProcessGroup, port: int, worker_port: int) -> list[object]:
    return [
        *(
            "env",
            "HF_HUB_OFFLINE=1",
            TOOLS_DIRECTORY / "sglang" / "bin" / "python",
            "-m",
            "sglang_router.launch_router",
        ),
        *("--host=127.0.0.1", f"--port={port}", f"--worker-urls=http://127.0.0.1:{worker_port}"),
        *("--prometheus-host=127.0.0.1", f"--prometheus-port={processes.ports.allocate_ports()}"),
        *("--policy=round_robin", "--log-level=warn"),
    ]


async def _wait_for_discovery(processes: ProcessGroup, system: System) -> None:
    for port in system.ports:
        await processes.wait_for_port(port)
    await asyncio.sleep(DISCOVERY_SECONDS)


SYSTEMS: dict[str, Callable[[ProcessGroup, Setup], contextlib.AbstractAsyncContextManager[System]]] = {
    # The tick must be shorter than the interval between tokens, or two would share an event.
    "nobleflow": partial(run_nobleflow, max_token_hold_seconds=0, max_flush_interval_seconds=0.02),
    "dynamo": run_dynamo,
    "dynamo-one-process": partial(run_dynamo, is_one_process=True),
    "sglang-router": partial(run_proxy, build_command=build_sglang_command),
    "nginx": partial(run_proxy, build_command=build_nginx_command),
    "nobleflow-default": run_nobleflow,
}
