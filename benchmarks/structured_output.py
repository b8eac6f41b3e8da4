"""Measures what tools and schemas cost on a local cluster: CPU per token, stalls, and the harm of a hostile grammar.

    python -m benchmarks.structured_output [--streams 300] [--rounds 3]

Workers write fixed answers of equal length without running the grammar. Each delimiter is a token of its own, which is
the most expensive case for the parser of calls. See journal/structured-output.md.
"""

import argparse
import asyncio
import itertools
import json
import statistics
import tempfile
import time
from pathlib import Path
from random import Random

import aiohttp
import numpy as np

from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.process_tree import list_processes
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.credentials import HIGHEST_MAX_SLOTS, sign_worker_credential
from nobleflow.protocol.generation import GRAMMAR, SIMULATED_MODEL
from nobleflow.protocol.simulated_model import FIRST_BYTE_TOKEN_ID
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.websocket import WebSocketDialer

ANSWER_TOKENS = 480
SLOT_COUNT = 8
NOTE = {"type": "object", "properties": {"id": {"type": "integer"}, "text": {"type": "string"}}}
NOTES = {"type": "object", "properties": {"notes": {"type": "array", "items": NOTE}}}
TOOLS = [{"type": "function", "function": {"name": f"save_{index}", "parameters": NOTES}} for index in range(10)]
SLOW_SCHEMA = {
    "anyOf": [{"type": "array", "items": {"type": "integer"}, "minItems": count} for count in range(200, 280)]
}
ENDLESS_SCHEMA = {"type": "string", "pattern": "^((a{1,100}){1,100}){1,100}$"}


def spell_text(text):
    """`*` stands for a word."""
    return [index if byte == ord("*") else FIRST_BYTE_TOKEN_ID + byte for index, byte in enumerate(text.encode())]


def build_notes(length):
    notes = ", ".join(['{"id": 1, "text": "' + "*" * 20 + '"}'] * (length // 43 - 1))
    head = f'{{"notes": [{notes}, {{"text": "'
    return head + "*" * (length - len(head) - 4) + '"}]}'


def build_format(schema):
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}


CALL = '<tool_call>\n{"name": "save_1", "arguments": %s}\n</tool_call>'
KINDS = {
    "plain": ({}, build_notes(ANSWER_TOKENS)),
    "schema": (build_format(NOTES), build_notes(ANSWER_TOKENS)),
    "tools, text": ({"tools": TOOLS}, "*" * ANSWER_TOKENS),
    "tools, call": ({"tools": TOOLS}, CALL % build_notes(ANSWER_TOKENS - len(CALL) + 2)),
    "slow": (build_format(SLOW_SCHEMA), "[" + "1, " * 220 + "1]"),
    "endless": (build_format(ENDLESS_SCHEMA), '"' + "a" * ANSWER_TOKENS + '"'),
}
ANSWERS = [spell_text(text) for _, text in KINDS.values()]


class ScriptedGenerator(SimulatedGenerator):
    def _needs_sampler(self, job):
        return False

    def _generate_tokens(self, state, token_count):
        return ANSWERS[state.job.request.seed][len(state.job.prefix_token_ids) :]


class Load:
    def __init__(self, cluster, session, wallets):
        self.cluster, self.session, self.wallets = cluster, session, wallets
        self.random, self.agents, self._numbers = Random(1), [], itertools.count()

    async def add_workers(self, count):
        profile = GeneratorProfile(
            SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, SLOT_COUNT, 1e5, 80, 8192, capabilities=(GRAMMAR,)
        )
        options = {"clock": time, "timers": asyncio.get_running_loop(), "random": self.random}
        for number in itertools.islice(self._numbers, count):
            credential = sign_worker_credential(self.cluster.secrets, f"w{number}", max_slots=HIGHEST_MAX_SLOTS)
            generator = ScriptedGenerator(profile, get_answer_length=lambda _: ANSWER_TOKENS, **options)
            urls = self.cluster.worker_urls
            self.agents.append(WorkerAgent(generator, router_urls=urls, dialer=WebSocketDialer(credential), **options))
            self.agents[-1].start()
        await asyncio.sleep(3)

    async def read_answer(self, kind, wallet, delay_seconds):
        """Return the longest wait between two chunks of tokens, and whether the answer is complete."""
        await asyncio.sleep(delay_seconds)
        body = {"model": SIMULATED_MODEL.name, "messages": [{"role": "user", "content": "Hi"}], "stream": True}
        body |= KINDS[kind][0] | {"seed": list(KINDS).index(kind), "max_tokens": 1000}
        url = f"{self.random.choice(self.cluster.router_urls)}/v1/chat/completions"
        async with self.session.post(url, json=body, headers={"Authorization": f"Bearer {wallet.api_key}"}) as response:
            assert response.ok, await response.text()
            times, data = [], b""
            async for data in response.content.iter_any():
                if b"data:" in data:
                    times.append(time.monotonic())
        # The tokens before and after a call's arguments have no chunks.
        return max(later - earlier for earlier, later in itertools.pairwise(times[1:-2])), b"[DONE]" in data

    async def read_answers(self, kinds):
        results = await asyncio.gather(
            *(self.read_answer(kind, self.random.choice(self.wallets), self.random.uniform(0, 2)) for kind in kinds)
        )
        assert all(is_complete for _, is_complete in results)
        return [seconds for seconds, _ in results]

    def read_cpu_seconds(self):
        """Return that of the routers in all, and that of their grammar processes."""
        processes = [process for router in self.cluster.routers for process in list_processes(router.pid)]
        grammar_processes = [process for process in processes if "nobleflow.grammar.server" in process.cmdline()]
        return np.array([sum(sum(item.cpu_times()[:2]) for item in items) for items in (processes, grammar_processes)])


async def measure_cpu(load, stream_count):
    results = {}
    for kind in list(KINDS)[:4]:
        start_seconds = load.read_cpu_seconds()
        await load.read_answers([kind] * stream_count)
        total, verification = (load.read_cpu_seconds() - start_seconds) / stream_count / ANSWER_TOKENS * 1e6
        results[kind] = f"{total:.1f} us per token ({verification:.1f} in grammar processes)"
    return results


async def measure_handoffs(load, stream_count):
    """Every stream's worker closes its connection once."""
    kinds = ["plain", "schema", "tools, call"] * (stream_count // 3)
    reading = asyncio.create_task(load.read_answers(kinds))
    await asyncio.sleep(2.5)
    previous_agents, load.agents = load.agents, []
    await load.add_workers(len(previous_agents))
    for agent in previous_agents:
        agent.close()
    stalls = await reading
    return {kind: describe_stalls(stalls[index::3]) for index, kind in enumerate(kinds[:3])}


async def measure_neighbors(load, stream_count):
    """Other wallets' longest stalls beside a new wallet with 12 hostile streams."""
    results = {}
    for kind in ("schema", "slow", "endless"):
        wallet = await load.cluster.create_wallet(10**9)
        hostile_reads = asyncio.gather(*(load.read_answer(kind, wallet, 1) for _ in range(12)))
        stalls = await load.read_answers(["plain", "schema"] * (stream_count // 2))
        results[kind] = {"plain": describe_stalls(stalls[::2]), "schema": describe_stalls(stalls[1::2])}
        results[kind]["completed"] = sum(is_complete for _, is_complete in await hostile_reads)
    return results


def describe_stalls(stalls):
    return f"median {statistics.median(stalls) * 1000:.0f} ms, max {max(stalls) * 1000:.0f} ms"


async def run_benchmark(options):
    measurements = {"cpu": measure_cpu, "handoffs": measure_handoffs, "neighbors": measure_neighbors}
    with tempfile.TemporaryDirectory() as directory:
        config = ClusterConfig(directory=Path(directory), base_port=options.base_port)
        connector = aiohttp.TCPConnector(limit=0)
        async with LocalCluster(config) as cluster, aiohttp.ClientSession(connector=connector) as session:
            load = Load(cluster, session, [await cluster.create_wallet(10**9) for _ in range(50)])
            await load.add_workers(options.streams // 4 + 8)
            await load.read_answers(list(KINDS)[:4] * 10)
            for name in options.measurements:
                for _ in range(options.rounds):
                    print(name, json.dumps(await measurements[name](load, options.streams)), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--measurements", nargs="+", default=["cpu", "handoffs", "neighbors"])
    parser.add_argument("--streams", type=int, default=300)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--base-port", type=int)
    run_event_loop(run_benchmark(parser.parse_args()))
