"""Background load for side_paths.py: processes of simulated workers, and of readers that record their stalls."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from multiprocessing import get_context
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random

from nobleflow.client import AsyncClient, NobleflowError
from nobleflow.localcluster import LocalCluster
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import HIGHEST_MAX_SLOTS, Secrets, sign_worker_credential
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.websocket import WebSocketDialer

READER_ANSWER_TOKENS = 5000
READER_START_INTERVAL_SECONDS = 0.01
START_TIMEOUT_SECONDS = 120


@dataclass(frozen=True, kw_only=True)
class LoadPlan:
    """The counts are those of each process."""

    process_count: int = 1
    worker_count: int
    slot_count: int
    decode_tokens_per_second: float
    reader_count: int = 0


@dataclass
class LoadSample:
    """What happened since the previous sample."""

    stall_seconds: list[float] = field(default_factory=list)
    """The longest wait for a token of each reader that has had one, including a wait that has not ended."""
    connected_worker_count: int = 0
    reconnect_count: int = 0
    errors: list[str] = field(default_factory=list)


class _Reader:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._last_token_at: float | None = None
        self._stall_seconds = 0.0
        self._reconnect_count = 0
        self._errors: list[str] = []

    async def read_streams(self) -> None:
        while True:
            stream = self._client.create_stream(
                model=SIMULATED_MODEL.name, prompt_token_ids=[1], max_tokens=READER_ANSWER_TOKENS, ignore_eos=True
            )
            counted_reconnects = 0
            try:
                async for _ in stream:
                    self._reconnect_count += stream.reconnect_count - counted_reconnects
                    counted_reconnects = stream.reconnect_count
                    self._update_stall()
                    self._last_token_at = time.monotonic()
            except NobleflowError as error:
                self._errors.append(type(error).__name__)

    def add_to_sample(self, sample: LoadSample) -> None:
        if self._last_token_at is not None:
            self._update_stall()
            sample.stall_seconds.append(self._stall_seconds)
        sample.reconnect_count += self._reconnect_count
        sample.errors += self._errors
        self._stall_seconds, self._reconnect_count, self._errors = 0.0, 0, []

    def _update_stall(self) -> None:
        if self._last_token_at is not None:
            self._stall_seconds = max(self._stall_seconds, time.monotonic() - self._last_token_at)


@dataclass(frozen=True)
class _LoadProcess:
    plan: LoadPlan
    router_urls: list[str]
    worker_urls: list[str]
    secrets: Secrets
    api_key: str
    ca_file: Path | None

    def serve_samples(self, pipe: Connection) -> None:
        configure_server_process()
        run_event_loop(self._run_load(pipe))

    async def _run_load(self, pipe: Connection) -> None:
        plan, loop, random = self.plan, asyncio.get_running_loop(), Random()
        ssl_context = create_client_context(self.ca_file) if self.ca_file else None
        profile = GeneratorProfile(
            SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, plan.slot_count, 1e6, plan.decode_tokens_per_second, 8192
        )
        agents = [
            WorkerAgent(
                SimulatedGenerator(profile, clock=time, timers=loop, random=random),
                router_urls=self.worker_urls,
                dialer=WebSocketDialer(
                    sign_worker_credential(self.secrets, f"w{random.getrandbits(60)}", max_slots=HIGHEST_MAX_SLOTS),
                    ssl_context,
                ),
                clock=time,
                timers=loop,
                random=random,
            )
            for _ in range(plan.worker_count)
        ]
        readers: list[_Reader] = []

        def send_sample() -> None:
            pipe.recv()
            sample = LoadSample(connected_worker_count=sum(agent.is_connected for agent in agents))
            for reader in readers:
                reader.add_to_sample(sample)
            pipe.send(sample)

        loop.add_reader(pipe.fileno(), send_sample)
        for agent in agents:
            agent.start()
        async with asyncio.TaskGroup() as task_group:
            for _ in range(plan.reader_count):
                urls = random.sample(self.router_urls, len(self.router_urls))
                readers.append(_Reader(AsyncClient(urls, self.api_key, ssl_context=ssl_context)))
                task_group.create_task(readers[-1].read_streams())
                await asyncio.sleep(READER_START_INTERVAL_SECONDS)
            await asyncio.Event().wait()


class Load:
    def __init__(self, pipes: list[Connection]) -> None:
        self._pipes = pipes

    def take_sample(self) -> LoadSample:
        total = LoadSample()
        for pipe in self._pipes:
            pipe.send(None)
        for sample in [pipe.recv() for pipe in self._pipes]:
            for name, value in vars(sample).items():
                setattr(total, name, getattr(total, name) + value)
        return total


@contextlib.asynccontextmanager
async def run_load(cluster: LocalCluster, plan: LoadPlan) -> AsyncIterator[Load]:
    """Enter when every worker is connected and every reader has had a token."""
    ca_file = cluster.directory.tls_directory / "ca.pem" if cluster.config.tls else None
    load_process = _LoadProcess(
        plan, cluster.router_urls, cluster.worker_urls, cluster.secrets, cluster.api_key, ca_file
    )
    context = get_context("spawn")
    pipes = [context.Pipe() for _ in range(plan.process_count)]
    processes = [context.Process(target=load_process.serve_samples, args=(end,), daemon=True) for _, end in pipes]
    for process, (_, end) in zip(processes, pipes, strict=True):
        process.start()
        end.close()
    try:
        load = Load([end for end, _ in pipes])
        expected_counts = (plan.process_count * plan.worker_count, plan.process_count * plan.reader_count)
        async with asyncio.timeout(START_TIMEOUT_SECONDS):
            while True:
                sample = load.take_sample()
                await asyncio.sleep(1)
                if (sample.connected_worker_count, len(sample.stall_seconds)) == expected_counts:
                    break
        load.take_sample()
        yield load
    finally:
        for process in processes:
            process.kill()
            process.join()
