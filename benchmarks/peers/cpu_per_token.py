"""Measures server CPU per token of Nobleflow, Dynamo, sglang-router and nginx, in turn, with one client.

Usage: python -m benchmarks.peers.cpu_per_token --rounds 3
Its workers and clients need about three more CPUs for each server CPU. docs/performance.md describes the method.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from multiprocessing import get_context
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.peers.client import stream_completion
from benchmarks.peers.paced_tokens import TOKEN_INTERVAL_SECONDS, get_latency_milliseconds, is_expected_token
from benchmarks.peers.processes import ProcessGroup
from benchmarks.peers.systems import SYSTEMS, Setup
from nobleflow.localcluster import Node
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

ANSWER_TOKENS = 600
PROMPT_TOKENS = 16
SPAWN_SECONDS = 2.0
RAMP_SECONDS = 3.0
WARMUP_SECONDS = 5.0
WINDOW_SECONDS = ANSWER_TOKENS * TOKEN_INTERVAL_SECONDS
"""Each reader starts one request in this time, so the measurement includes the set-up of requests."""
DRAIN_TIMEOUT_SECONDS = 30.0


@dataclass
class ClientResult:
    event_count: int = 0
    token_counts_by_latency: list[int] = field(default_factory=lambda: [0] * 1024)
    """Indexed by milliseconds. Like `event_count`, it covers only the measurement window."""
    outcomes: Counter[str] = field(default_factory=Counter)


class ClientProcess:
    """Readers that each request one answer after another, at evenly spread phases."""

    def __init__(self, port: int, api_key: str, start_time: float, seed: int) -> None:
        self._port = port
        self._api_key = api_key
        self._start_time = start_time
        self._window_start = start_time + WARMUP_SECONDS
        self._window_end = self._window_start + WINDOW_SECONDS
        self._random = Random(seed)
        self._result = ClientResult()

    def run_readers(self, reader_count: int) -> ClientResult:
        async def gather_readers() -> None:
            async with asyncio.timeout(SPAWN_SECONDS + WARMUP_SECONDS + WINDOW_SECONDS + DRAIN_TIMEOUT_SECONDS):
                await asyncio.gather(*(self._run_reader((index + 1) / reader_count) for index in range(reader_count)))

        configure_server_process()
        run_event_loop(gather_readers())
        return self._result

    async def _run_reader(self, phase: float) -> None:
        await asyncio.sleep(self._start_time + self._random.uniform(0, RAMP_SECONDS) - time.monotonic())
        token_limit = round(phase * ANSWER_TOKENS)
        while (remaining_seconds := self._window_end - time.monotonic()) > 0:
            token_count = 1 + min(token_limit, int((remaining_seconds + 0.5) / TOKEN_INTERVAL_SECONDS))
            outcome = await self._read_answer(token_count)
            self._result.outcomes[outcome] += 1
            if outcome != "correct":
                return
            token_limit = ANSWER_TOKENS - 1

    async def _read_answer(self, token_count: int) -> str:
        result, seed = self._result, self._random.randrange(1 << 30)
        offset, is_correct = 0, True

        def check_tokens(token_ids: list[int], now: float) -> None:
            nonlocal offset, is_correct
            is_measured = self._window_start <= now < self._window_end
            result.event_count += is_measured
            for token_id in token_ids:
                is_correct &= is_expected_token(token_id, seed, offset)
                result.token_counts_by_latency[get_latency_milliseconds(token_id, now)] += is_measured
                offset += 1

        prompt = self._random.choices(range(WORD_TOKEN_COUNT), k=PROMPT_TOKENS)
        error = await stream_completion(self._port, self._api_key, prompt, token_count, seed, check_tokens)
        return error or ("correct" if is_correct and offset == token_count else "wrong")


def read_cpu_seconds(nodes: list[Node]) -> float:
    return sum(node.read_usage().cpu_seconds for node in nodes)


async def measure_system(name: str, setup: Setup, directory: Path) -> bool:
    """Print one row, and return whether every answer was correct."""
    process_count = len(setup.server_cpus)
    async with ProcessGroup(directory) as processes, SYSTEMS[name](processes, setup) as system:
        start_time = time.monotonic() + SPAWN_SECONDS
        clients = [
            ClientProcess(system.ports[index % len(system.ports)], system.api_key, start_time, index)
            for index in range(process_count)
        ]
        with ProcessPoolExecutor(process_count, get_context("spawn")) as pool:
            futures = [pool.submit(client.run_readers, setup.streams_per_cpu) for client in clients]
            samples = []
            for offset_seconds in (WARMUP_SECONDS, WARMUP_SECONDS + WINDOW_SECONDS):
                await asyncio.sleep(start_time + offset_seconds - time.monotonic())
                samples.append([read_cpu_seconds(system.servers), read_cpu_seconds(system.ledger_nodes)])
            results = [await asyncio.wrap_future(future) for future in futures]
    server_seconds, ledger_seconds = np.diff(samples, axis=0)[0]
    cumulative_counts = np.sum([result.token_counts_by_latency for result in results], axis=0).cumsum()
    token_count = max(1, cumulative_counts[-1])
    p50, p99 = np.searchsorted(cumulative_counts, [0.5 * token_count, 0.99 * token_count])
    outcomes = sum((result.outcomes for result in results), Counter[str]())
    print(
        f"{name:<18} {1e6 * (server_seconds + ledger_seconds) / token_count:8.1f}"
        f" {1e6 * ledger_seconds / token_count:6.1f}"
        f" {(server_seconds + ledger_seconds) / WINDOW_SECONDS / process_count:5.0%}"
        f" {token_count / WINDOW_SECONDS:8.0f} {token_count / max(1, sum(r.event_count for r in results)):9.4f}"
        f" {f'{p50}/{p99}':>10}  {dict(outcomes.most_common(3))}",
        flush=True,
    )
    return set(outcomes) == {"correct"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--server-cpus", type=int, default=4, help="at least 3, one for each router")
    parser.add_argument("--streams-per-cpu", type=int, default=300)
    parser.add_argument("--ledger", choices=["postgres", "sqlite"], default="postgres")
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if not 3 <= options.server_cpus < len(cpus):
        parser.error(f"server_cpus={options.server_cpus} must be at least 3 and less than cpu_count={len(cpus)}")
    setup = Setup(cpus[: options.server_cpus], cpus[options.server_cpus :], options.streams_per_cpu, options.ledger)
    os.sched_setaffinity(0, setup.load_cpus)
    configure_server_process()
    print("system             µs/token ledger  busy tokens/s per event p50/p99 ms  answers")
    is_correct = True
    for _ in range(options.rounds):
        for name in options.systems:
            with tempfile.TemporaryDirectory(prefix="nobleflow-peers-") as directory:
                # PostgreSQL runs as another user if this process is root.
                Path(directory).chmod(0o711)
                is_correct &= run_event_loop(measure_system(name, setup, Path(directory)))
    raise SystemExit(not is_correct)


if __name__ == "__main__":
    main()
