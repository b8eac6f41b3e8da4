"""Times one-token answers of an idle cluster on new and on reused connections. See journal/delayed-acks.md.

Usage: python -m benchmarks.reused_connections
"""

import itertools
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp

from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.network.event_loop import run_event_loop

REQUEST_COUNT = 21


async def measure_median_seconds(cluster: LocalCluster, *, is_reused: bool, is_streaming: bool) -> float:
    messages = [{"role": "user", "content": "Hello"}]
    body = {"model": cluster.model, "messages": messages, "max_tokens": 1, "stream": is_streaming}
    connector = aiohttp.TCPConnector(force_close=not is_reused, ssl=cluster.tls_context or True)
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    durations = []
    async with aiohttp.ClientSession(connector=connector, headers=headers, raise_for_status=True) as session:
        for _ in range(REQUEST_COUNT):
            started_at = time.monotonic()
            async with session.post(f"{cluster.router_urls[0]}/v1/chat/completions", json=body) as response:
                await response.read()
            durations.append(time.monotonic() - started_at)
    return statistics.median(durations)


async def main() -> None:
    for tls in (False, True):
        with tempfile.TemporaryDirectory() as directory:
            async with LocalCluster(ClusterConfig(directory=Path(directory), worker_count=1, tls=tls)) as cluster:
                for is_reused, is_streaming in itertools.product((False, True), repeat=2):
                    seconds = await measure_median_seconds(cluster, is_reused=is_reused, is_streaming=is_streaming)
                    print(f"{tls=} {is_reused=} {is_streaming=}: {1000 * seconds:.0f} ms")


if __name__ == "__main__":
    run_event_loop(main())
