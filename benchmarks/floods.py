"""Measures what one sender's flood costs the other users of a router. See journal/work-accounting.md.

Usage: python -m benchmarks.floods [--tls] [FLOOD...]
"""

import argparse
import asyncio
import logging
import ssl
import statistics
import tempfile
import time
from collections import Counter
from multiprocessing import get_context
from pathlib import Path

import aiohttp

from benchmarks.flood_senders import FLOODS, ROUTER_OPTIONS, Flood
from benchmarks.side_path_load import LoadPlan, run_load
from benchmarks.side_paths import STARTUP_SECONDS, start_cluster
from nobleflow.localcluster import LocalCluster
from nobleflow.network.event_loop import configure_server_process, run_event_loop

REQUEST_COUNT = 20
FLOOD_SECONDS = 6.0
LOAD = LoadPlan(process_count=2, worker_count=100, slot_count=3, decode_tokens_per_second=40, reader_count=120)


def _send_flood(flood: Flood, ca_file: Path | None) -> None:
    logging.disable()  # The event loop reports each handshake that the router resets.
    configure_server_process()
    run_event_loop(flood.send_data(ca_file and ssl.create_default_context(cafile=ca_file), Counter()))


async def _time_acceptance(cluster: LocalCluster, source_host: str, delay_seconds: float) -> float | None:
    """Return None unless a request on a new connection is accepted within 5 s."""
    await asyncio.sleep(delay_seconds)
    started_at, body = time.monotonic(), {"model": cluster.model, "prompt_token_ids": [1], "max_tokens": 1}
    headers, url = {"Authorization": f"Bearer {cluster.api_key}"}, f"{cluster.router_urls[0]}/v1/streams"
    try:
        async with (
            asyncio.timeout(5),
            aiohttp.ClientSession(
                headers=headers, connector=aiohttp.TCPConnector(local_addr=(source_host, 0))
            ) as session,
            session.post(url, json=body, ssl=cluster.tls_context or True) as response,
        ):
            seconds = time.monotonic() - started_at
            await response.read()
            return seconds if response.ok else None
    except (aiohttp.ClientError, TimeoutError):
        return None


async def _describe_acceptances(cluster: LocalCluster, source_host: str) -> str:
    delays = [1 + FLOOD_SECONDS * index / REQUEST_COUNT for index in range(REQUEST_COUNT)]
    results = await asyncio.gather(*(_time_acceptance(cluster, source_host, delay) for delay in delays))
    times = [seconds for seconds in results if seconds is not None]
    return f"{len(times)} of {REQUEST_COUNT}" + (f" (median {statistics.median(times):.2f} s)" if times else "")


async def measure_floods(directory: Path, names: list[str], has_tls: bool) -> None:
    async with (
        start_cluster(directory, 3, tls=has_tls, **ROUTER_OPTIONS) as (cluster, _),
        run_load(cluster, LOAD) as load,
    ):
        api_key = (await cluster.create_wallet(0)).api_key
        ca_file = cluster.directory.tls_directory / "ca.pem" if has_tls else None
        await asyncio.sleep(STARTUP_SECONDS)
        for name in ["none", *names]:
            flood = FLOODS[name](cluster, api_key) if name in FLOODS else Flood("", 0)
            sender = get_context("spawn").Process(target=_send_flood, args=(flood, ca_file), daemon=True)
            load.take_sample()
            sender.start()
            same, other = await asyncio.gather(*(_describe_acceptances(cluster, f"127.0.0.{n}") for n in (1, 2)))
            sender.kill()
            await asyncio.sleep(2)
            sample = load.take_sample()
            print(
                f"{name}: longest stall {max(sample.stall_seconds):.2f} s, {len(sample.errors)} errors; "
                f"accepted from the flood's address {same}, from another {other}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("floods", nargs="*", default=list(FLOODS), help=", ".join(FLOODS))
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    if unknown_floods := set(options.floods) - set(FLOODS):
        parser.error(f"{unknown_floods=} must be among {list(FLOODS)}")
    configure_server_process()
    with tempfile.TemporaryDirectory(prefix="nobleflow-floods-") as directory:
        run_event_loop(measure_floods(Path(directory), options.floods, options.tls))


if __name__ == "__main__":
    main()
