"""Times the paths beside the hot one on a local cluster. docs/performance.md describes each.

Usage: python -m benchmarks.side_paths [resume] [prompts] [reconnect] [handshakes] [empty-disk]
"""

import argparse
import asyncio
import contextlib
import dataclasses
import re
import ssl
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np

from benchmarks.side_path_load import Load, LoadPlan, run_load
from nobleflow.client import AsyncClient
from nobleflow.connections.batch_budget import STARTUP_SECONDS
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.protocol.generation import SIMULATED_MODEL

REPEAT_COUNT = 5
CONCURRENT_REQUEST_COUNT = 48
STORM_CONNECTION_COUNT = 500
LONG_TOKEN_COUNT = 32_000
FIRST_RESPONSE_DELTA_NUMBER = 4
FAST_MODEL = msgspec.structs.replace(SIMULATED_MODEL, max_tokens_per_second=100_000)
"""The workers that write the stored answers exceed the default `max_tokens_per_second`."""
OBSERVER_LOAD = LoadPlan(worker_count=100, slot_count=1, decode_tokens_per_second=100, reader_count=16)
"""Streams with 10 ms between tokens and a worker each. Their longest gap shows how long a router was busy."""


@contextlib.asynccontextmanager
async def start_cluster(
    directory: Path, router_count: int, processes_per_router: int = 1, tls: bool = False, **router_options: object
) -> AsyncIterator[tuple[LocalCluster, aiohttp.ClientSession]]:
    config = ClusterConfig(
        directory=directory,
        router_count=router_count,
        processes_per_router=processes_per_router,
        tls=tls,
        router_options={"simulate": [], "models": msgspec.json.encode([FAST_MODEL]).decode(), **router_options},
    )
    async with LocalCluster(config) as cluster:
        headers = {"Authorization": f"Bearer {cluster.api_key}"}
        connector = aiohttp.TCPConnector(limit=0, ssl=cluster.tls_context or True)
        async with aiohttp.ClientSession(headers=headers, connector=connector) as session:
            yield cluster, session
        for router in cluster.routers:
            assert "router process failed" not in router.log_file.read_text(), router.read_log_tail()


async def generate_answers(
    cluster: LocalCluster, answer_count: int, token_count: int, concurrency: int
) -> dict[str, list[int]]:
    """Return the token ids of each new stream, by receipt."""
    answers = {}

    async def generate_share(index: int) -> None:
        async with AsyncClient(cluster.router_urls[index % len(cluster.routers)], cluster.api_key) as client:
            for _ in range(index, answer_count, concurrency):
                stream = client.create_stream(
                    model=cluster.model, prompt_token_ids=[1], max_tokens=token_count, ignore_eos=True
                )
                token_ids = [token_id async for tokens in stream for token_id in tokens.token_ids]
                answers[stream.receipt] = token_ids

    await asyncio.gather(*map(generate_share, range(concurrency)))
    return answers


async def sum_metric(session: aiohttp.ClientSession, cluster: LocalCluster, url: str, name: str) -> float:
    async with session.get(f"{url}/metrics", headers={"Authorization": f"Bearer {cluster.admin_token}"}) as response:
        response.raise_for_status()
        return sum(map(float, re.findall(rf"^nobleflow_{name}(?:\{{.*\}})? (\S+)$", await response.text(), re.M)))


async def time_call(operation: Callable[[], Awaitable[object]]) -> float:
    started_at = time.monotonic()
    await operation()
    return time.monotonic() - started_at


def format_observed_gap(load: Load) -> str:
    sample = load.take_sample()
    assert not sample.errors, sample.errors
    return f"gap {1000 * max(sample.stall_seconds):.0f}"


async def measure_resume(directory: Path, options: argparse.Namespace) -> None:
    async def read_native(url: str, receipt: str, offset: int) -> None:
        async with session.get(f"{url}/v1/streams/{receipt}", params={"after": offset - 1} if offset else {}) as reply:
            assert b"event: done" in (await reply.read())[-200:]

    async def read_responses(url: str, receipt: str, offset: int) -> None:
        query = {"stream": "true", "starting_after": FIRST_RESPONSE_DELTA_NUMBER + offset - 1}
        async with session.get(f"{url}/v1/responses/{receipt}", params=query) as reply:
            delta_count = (await reply.read()).count(b"event: response.output_text.delta\n")
        assert delta_count == len(answers[receipt]) - offset, f"{delta_count=} at {offset=}"

    async def read_with_client(url: str, receipt: str, offset: int) -> None:
        async with AsyncClient(url, cluster.api_key) as client:
            stream = client.resume_stream(receipt, offset - 1 if offset else None)
            assert [token_id async for tokens in stream for token_id in tokens.token_ids] == answers[receipt][offset:]

    # One of four routers has no copy of a stream. Without holding, the journal has about one token per run.
    async with start_cluster(directory, 4, segment_duration_seconds=2, max_token_hold_seconds=0) as (cluster, session):
        plan = LoadPlan(process_count=4, worker_count=2, slot_count=8, decode_tokens_per_second=5000)
        async with run_load(cluster, plan):
            long_answers = await generate_answers(
                cluster, CONCURRENT_REQUEST_COUNT, LONG_TOKEN_COUNT, CONCURRENT_REQUEST_COUNT
            )
        async with run_load(cluster, LoadPlan(worker_count=2, slot_count=1, decode_tokens_per_second=20_000)):
            answers = await generate_answers(cluster, 1, 600, 1) | dict([next(iter(long_answers.items()))])
            answers |= await generate_answers(cluster, 1, 130_000, 1)
        single_receipts = list(answers)
        answers |= long_answers
        async with run_load(cluster, OBSERVER_LOAD) as load:
            await asyncio.sleep(2)
            print(f"resume, ms (whole/last 10 tokens); idle {format_observed_gap(load)}")
            for name, read in (("native", read_native), ("responses", read_responses), ("client", read_with_client)):
                cells = []
                for receipt in single_receipts:
                    token_count = len(answers[receipt])
                    whole, tail = [
                        await time_slowest_router(cluster, partial(read, receipt=receipt, offset=offset))
                        for offset in (0, token_count - 10)
                    ]
                    cells.append(f"{token_count}: {1000 * whole:.1f}/{1000 * tail:.1f} {format_observed_gap(load)}")
                reads = [time_call(partial(read, cluster.router_urls[0], receipt, 0)) for receipt in long_answers]
                seconds = max(await asyncio.gather(*reads))
                cells.append(f"{len(reads)}x{LONG_TOKEN_COUNT}: {1000 * seconds:.0f} {format_observed_gap(load)}")
                print(f"  {name}: {'; '.join(cells)}")


async def time_slowest_router(cluster: LocalCluster, operation: Callable[[str], Awaitable[object]]) -> float:
    """Return the largest of the routers' median times."""
    medians = []
    for url in cluster.router_urls:
        medians.append(statistics.median([await time_call(partial(operation, url)) for _ in range(REPEAT_COUNT)]))
    return max(medians)


async def measure_prompts(directory: Path, options: argparse.Namespace) -> None:
    async def request_answer(body: bytes) -> float:
        """Return the time to acceptance."""
        started_at = time.monotonic()
        async with session.post(f"{cluster.router_urls[0]}/v1/streams", data=body) as response:
            first_line = await response.content.readline()
            seconds = time.monotonic() - started_at
            assert first_line == b"event: accepted\n" and b"event: done" in await response.content.read(), first_line
        return seconds

    random = Random(1)
    prompts = {
        "850 ids": {"prompt_token_ids": random.choices(range(128_000), k=850)},
        "32000 ids": {"prompt_token_ids": random.choices(range(128_000), k=LONG_TOKEN_COUNT)},
        "97000 ids": {"prompt_token_ids": random.choices(range(128_000), k=97_000)},
        "32000 as text": {"messages": [{"role": "user", "content": " the" * LONG_TOKEN_COUNT}]},
    }
    # A worker needs milliseconds to decode a long prompt, so most idle ones are outside the observers' process.
    async with (
        start_cluster(directory, 4) as (cluster, session),
        run_load(cluster, dataclasses.replace(OBSERVER_LOAD, worker_count=OBSERVER_LOAD.reader_count + 2)) as load,
        run_load(cluster, dataclasses.replace(OBSERVER_LOAD, process_count=2, reader_count=0)),
    ):
        load.take_sample()
        await asyncio.sleep(2)
        print(f"prompts, ms to acceptance (median/longest); idle {format_observed_gap(load)}")
        for name, prompt in prompts.items():
            body = msgspec.json.encode({"model": cluster.model, "max_tokens": 1, **prompt})
            cells = []
            for concurrency, round_count in ((1, 20), (CONCURRENT_REQUEST_COUNT, 3)):
                seconds = []
                for _ in range(round_count):
                    seconds += await asyncio.gather(*(request_answer(body) for _ in range(concurrency)))
                    await asyncio.sleep(0.01 * concurrency)
                cells.append(
                    f"x{concurrency}: {1000 * statistics.median(seconds):.1f}/{1000 * max(seconds):.1f}"
                    f" {format_observed_gap(load)}"
                )
            print(f"  {name}: {'; '.join(cells)}")


async def measure_reconnect(directory: Path, options: argparse.Namespace) -> None:
    async def count_handoffs() -> float:
        return sum([await sum_metric(session, cluster, url, "stream_handoffs_total") for url in cluster.router_urls])

    process_count = options.streams // 250
    plan = LoadPlan(
        process_count=process_count,
        worker_count=125,
        slot_count=3,
        decode_tokens_per_second=46,
        reader_count=250,
    )
    async with (
        start_cluster(directory, 4, options.processes_per_router, options.tls) as (cluster, session),
        run_load(cluster, plan) as load,
    ):
        await asyncio.sleep(5)
        print(f"reconnect, tls={options.tls}, stall in s; idle {max(load.take_sample().stall_seconds):.2f}")
        for name, routers in (("one router", cluster.routers[:1]), ("all routers", cluster.routers)):
            # A restart resets a router's counters.
            earlier_handoff_count = await count_handoffs() if len(routers) == 1 else 0
            await cluster.kill(routers)
            for router in routers:
                await cluster.restart(router)
            await asyncio.sleep(20)
            sample = load.take_sample()
            p50, p99, maximum = np.percentile(sample.stall_seconds, [50, 99, 100])
            print(
                f"  {name}: {p50=:.2f} {p99=:.2f} max={maximum:.2f} attempts={sample.reconnect_count}"
                f" handoffs={await count_handoffs() - earlier_handoff_count:.0f}"
                f" workers={sample.connected_worker_count} errors={dict(Counter(sample.errors))}"
            )


def build_client_hello(group_name: str) -> bytes:
    context, outgoing = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_ecdh_curve(group_name)
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="localhost").do_handshake()
    return outgoing.read()


async def measure_handshakes(directory: Path, options: argparse.Namespace) -> None:
    """Clients repeat one ClientHello and close after the answer, so that their own CPU does not limit the rate."""

    async def start_handshake(url: str, client_hello: bytes) -> bool:
        parts = urlsplit(url)
        reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
        writer.write(client_hello)
        try:
            return await reader.read(1) == client_hello[:1]
        except ConnectionResetError:
            return False
        finally:
            writer.transport.abort()

    plan = LoadPlan(process_count=3, worker_count=125, slot_count=3, decode_tokens_per_second=46, reader_count=250)
    async with start_cluster(directory, 3, tls=True) as (cluster, _), run_load(cluster, plan) as load:
        await asyncio.sleep(STARTUP_SECONDS)
        load.take_sample()
        await asyncio.sleep(3)
        print(f"handshakes, {STORM_CONNECTION_COUNT} at once on each port, ms; idle {format_observed_gap(load)}")
        urls = (cluster.router_urls + cluster.worker_urls) * STORM_CONNECTION_COUNT
        client_hello = build_client_hello("X25519")
        for _ in range(3):
            started_at = time.monotonic()
            answers = await asyncio.gather(*(start_handshake(url, client_hello) for url in urls))
            seconds = time.monotonic() - started_at
            await asyncio.sleep(2)
            print(f"  {sum(answers)} answered in {1000 * seconds:.0f} {format_observed_gap(load)}")


async def measure_empty_disk(directory: Path, options: argparse.Namespace) -> None:
    async with start_cluster(directory, 3, segment_duration_seconds=2) as (cluster, session):
        plan = LoadPlan(process_count=4, worker_count=4, slot_count=32, decode_tokens_per_second=8000)
        async with run_load(cluster, plan):
            answers = await generate_answers(cluster, options.archived_streams, 600, 400)
        router, *other_routers = cluster.routers
        async with run_load(cluster, OBSERVER_LOAD) as load:
            await asyncio.sleep(5)
            archive_bytes = await sum_metric(session, cluster, router.url, "journal_archive_bytes")
            await cluster.kill([router])
            await asyncio.sleep(3)
            load.take_sample()
            started_at = time.monotonic()
            await cluster.restart(router, disk="empty")
            await cluster.wait_until_ready([router])
            ready_seconds = time.monotonic() - started_at
            async with asyncio.timeout(300):
                while await sum_metric(session, cluster, router.url, "journal_archive_bytes") < 0.999 * archive_bytes:
                    await asyncio.sleep(0.05)
            print(
                f"empty disk, {len(answers)} streams, {archive_bytes / 1e6:.0f} MB: ready {ready_seconds:.2f} s,"
                f" copied {time.monotonic() - started_at:.2f} s; {format_observed_gap(load)}"
            )
        await cluster.kill(other_routers)
        async with AsyncClient(router.url, cluster.api_key, retry_timeout_seconds=5) as client:
            for receipt in Random(1).sample(sorted(answers), 200):
                token_ids = [
                    token_id async for tokens in client.resume_stream(receipt) for token_id in tokens.token_ids
                ]
                assert token_ids == answers[receipt], f"the restored copy of {receipt=} differs"


MEASUREMENTS = {
    "resume": measure_resume,
    "prompts": measure_prompts,
    "reconnect": measure_reconnect,
    "handshakes": measure_handshakes,
    "empty-disk": measure_empty_disk,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("paths", nargs="*", default=list(MEASUREMENTS))
    parser.add_argument("--streams", type=int, default=3000, help="reconnect: a multiple of 250")
    parser.add_argument("--processes-per-router", type=int, default=3, help="reconnect")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True, help="reconnect")
    parser.add_argument("--archived-streams", type=int, default=10_000, help="empty-disk")
    options = parser.parse_args()
    if unknown_paths := set(options.paths) - set(MEASUREMENTS):
        parser.error(f"{unknown_paths=} must be among {list(MEASUREMENTS)}")
    configure_server_process()
    for name in options.paths:
        with tempfile.TemporaryDirectory(prefix="nobleflow-side-paths-") as directory:
            run_event_loop(MEASUREMENTS[name](Path(directory), options))


if __name__ == "__main__":
    main()
