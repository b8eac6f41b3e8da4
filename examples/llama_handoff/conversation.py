"""A three-turn chat through HAProxy, while other wallets use its worker's only slot: with and without host memory.

Usage: python conversation.py LLAMA_SERVER [OPTION]...
"""

import asyncio
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing
from pathlib import Path
from random import Random

from llama_cluster import MODEL, LlamaCluster, run_llama_cluster
from openai import AsyncOpenAI

from nobleflow.client import AsyncClient
from nobleflow.localcluster import PortAllocator

WORKER_COUNT = 3
TURN_WORD_COUNTS = (1500, 30, 70)
OTHER_WORD_COUNT = 150
WORDS = ["tide", "moon", "sea", "boat", "wind", "rain", "stone", "river", "the", "and", "over", "turns"]


@asynccontextmanager
async def run_haproxy(router_urls: list[str]) -> AsyncIterator[str]:
    """Yield the URL of deploy/haproxy.cfg, without TLS and the routers' weights."""
    with closing(PortAllocator()) as ports, tempfile.NamedTemporaryFile("w") as file:
        address = f"127.0.0.1:{ports.allocate_ports()}"
        config = (Path(__file__).resolve().parents[2] / "deploy/haproxy.cfg").read_text().replace("100000", "200")
        config = re.sub(r"bind :443 .*", f"bind {address}", re.sub(r"default-server .*", "", config))
        for number, url in enumerate(router_urls, 1):
            config = re.sub(f"(server router-{number}) .*", rf"\1 {url.removeprefix('http://')}", config)
        print(config, file=file, flush=True)
        with subprocess.Popen(["haproxy", "-db", "-f", file.name]) as process:
            try:
                yield f"http://{address}"
            finally:
                process.kill()


async def ask(url: str, api_key: str, messages: list[dict[str, str]], word_count: int) -> tuple[str, float, str]:
    """Add a turn to `messages`. Return its worker, the seconds to its first token, and its cached tokens."""
    messages.append({"role": "user", "content": " ".join(Random().choices(WORDS, k=word_count))})
    options = {"max_tokens": 16, "stream_options": {"include_usage": True}, "extra_body": {"ignore_eos": True}}
    async with AsyncOpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=8) as sdk:
        start_time, arrival_times, answer = time.monotonic(), [], ""
        async for chunk in await sdk.chat.completions.create(model=MODEL, messages=messages, stream=True, **options):
            if chunk.choices and chunk.choices[0].delta.content:
                arrival_times.append(time.monotonic())
                answer += chunk.choices[0].delta.content
    messages.append({"role": "assistant", "content": answer})
    async with AsyncClient([url], api_key) as client:
        worker_id = (await client.get_assignments(chunk.id))[-1].worker_id
    details = chunk.usage.prompt_tokens_details
    cached = f"{details.cached_tokens if details else 0} of {chunk.usage.prompt_tokens}"
    return worker_id, arrival_times[0] - start_time, cached


async def use_worker(llama: LlamaCluster, url: str, worker_id: str) -> None:
    """Let new wallets ask until two of them have had that worker."""
    worker_ids: list[str] = []
    while worker_ids.count(worker_id) < 2:
        wallet = await llama.cluster.create_wallet(10_000)
        worker_ids.append((await ask(url, wallet.api_key, [], OTHER_WORD_COUNT))[0])


async def show_deletion(llama: LlamaCluster, url: str, directory: Path) -> None:
    api_key = llama.cluster.api_key
    async with AsyncOpenAI(base_url=f"{url}/v1", api_key=api_key) as sdk, AsyncClient([url], api_key) as client:
        response = await sdk.responses.create(model=MODEL, input=" ".join(WORDS * 25), max_output_tokens=16)
        await use_worker(llama, url, (await client.get_assignments(response.id))[-1].worker_id)
        files, start_time = set(directory.iterdir()), time.monotonic()
        await sdk.responses.delete(response.id)
        async with asyncio.timeout(10):
            while not (deleted_files := files - set(directory.iterdir())):
                await asyncio.sleep(0.01)
        seconds = time.monotonic() - start_time
    print(f"deleting a response removed {len(deleted_files)} of {len(files)} files in {seconds:.2f} s")


async def show_conversation(command: list[str], uses_host_memory: bool) -> None:
    print(f"With {uses_host_memory=}:")
    async with AsyncExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        command = [*command, "--slot-save-path", str(directory)] if uses_host_memory else command
        llama = await resources.enter_async_context(
            run_llama_cluster([*command, "--parallel", "1"], WORKER_COUNT, spreads_workers=True)
        )
        url = await resources.enter_async_context(run_haproxy(llama.cluster.router_urls))
        messages: list[dict[str, str]] = []
        worker_id = None
        for turn, word_count in enumerate(TURN_WORD_COUNTS, 1):
            if worker_id:
                await use_worker(llama, url, worker_id)
            worker_id, seconds, cached = await ask(url, llama.cluster.api_key, messages, word_count)
            print(f"turn {turn} on {worker_id}: first token after {seconds:.2f} s, {cached} tokens cached", flush=True)
        if uses_host_memory:
            await show_deletion(llama, url, directory)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    for uses_host_memory in (True, False):
        asyncio.run(show_conversation(sys.argv[1:], uses_host_memory))
