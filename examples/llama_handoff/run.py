"""Hand a real model's answer from one llama-server to another, through a local cluster.

Usage: python run.py LLAMA_SERVER_BINARY MODEL_FILE
"""

import asyncio
import json
import subprocess
import sys
import tempfile
import time
from contextlib import AsyncExitStack, aclosing
from pathlib import Path

from nobleflow.client import AsyncClient
from nobleflow.localcluster import ClusterConfig, LocalCluster, PortAllocator
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError

MODEL = "smollm2-135m"
PHRASE = "🌊 東京 café море"
MESSAGES = [
    {"role": "user", "content": "Write the line 2 times: ⛵ 北京 naïve река"},
    {"role": "assistant", "content": "⛵ 北京 naïve река\n" * 2},
    {"role": "user", "content": f"Write the line 8 times: {PHRASE}"},
]
MAX_TOKENS = 80
KILL_OFFSET = 25


async def start_llama_server(resources: AsyncExitStack, command: list[str], port: int) -> subprocess.Popen[bytes]:
    options = f"--port {port} --parallel 2 --ctx-size 4096 --cache-ram 0 --threads 4"
    process = resources.enter_context(
        subprocess.Popen([*command, *options.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    resources.callback(process.kill)
    async with aclosing(LlamaClient(f"http://127.0.0.1:{port}")) as client, asyncio.timeout(120):
        while process.poll() is None:
            try:
                await client.get_properties()
                return process
            except LlamaServerError:
                await asyncio.sleep(0.2)
    raise SystemExit(f"{process.args} exited with code {process.returncode}")


async def main(binary: str, model_file: str) -> None:
    async with AsyncExitStack() as resources:
        ports = PortAllocator()
        resources.callback(ports.close)
        servers = {}
        for port in (ports.allocate_ports(), ports.allocate_ports()):
            servers[f"http://127.0.0.1:{port}"] = await start_llama_server(resources, [binary, "-m", model_file], port)
        options = ["--llama-server", next(iter(servers)), "--model", MODEL, "--json"]
        model_config = json.loads(subprocess.check_output([sys.executable, "-m", "nobleflow", "fingerprint", *options]))
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        config = ClusterConfig(directory=directory, router_options={"models": json.dumps([model_config])})
        cluster = await resources.enter_async_context(LocalCluster(config))
        server_urls = {}
        for url in servers:
            worker = await cluster.add_worker(options={"llama_server": url, "model": MODEL})
            server_urls[worker.node_id] = url
        client = await resources.enter_async_context(AsyncClient(cluster.router_urls, cluster.api_key))

        stream = client.create_stream(
            model=MODEL, messages=MESSAGES, max_tokens=MAX_TOKENS, temperature=0, ignore_eos=True
        )
        token_ids, texts, arrival_times = [], [], []
        async for tokens in stream:
            if len(token_ids) < KILL_OFFSET <= len(token_ids) + len(tokens.token_ids):
                [assignment] = await client.get_assignments(stream.receipt)
                servers.pop(server_urls[assignment.worker_id]).kill()
            token_ids += tokens.token_ids
            texts += tokens.texts
            arrival_times += [time.monotonic()] * len(tokens.texts)

        first, second = await client.get_assignments(stream.receipt)
        receipt = await client.wait_for_settlement(stream.receipt)
        offset = second.start_offset
        print(f"{first.worker_id} wrote {offset} tokens, then its server was killed: {''.join(texts[:offset])!r}")
        print(f"{second.worker_id} wrote the other {len(texts) - offset}: {''.join(texts[offset:])!r}")
        print(f"{texts.count('')} tokens ended inside a character")
        print(f"the stall was {arrival_times[offset] - arrival_times[offset - 1]:.2f} s")
        print(f"charged {receipt.charged}, paid {receipt.paid_amount} to {receipt.paid_worker_id}")

        async with aclosing(LlamaClient(next(iter(servers)))) as survivor:
            assert await survivor.detokenize(token_ids) == "".join(texts), "the token ids do not spell the text"
        assert (receipt.charged, receipt.paid_amount) == (MAX_TOKENS, MAX_TOKENS - offset), receipt
        assert not "".join(texts[:offset]).isascii() and not "".join(texts[offset:]).isascii(), "the text is all ASCII"
        print("the token ids spell exactly the delivered text")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        raise SystemExit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
