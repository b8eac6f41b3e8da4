"""Audit two honest workers and one that answers with other weights, through a worker's and a router's crash.

Usage: python audit.py MEAN_LIMIT TOKEN_LIMIT OTHER_MODEL_FILE LLAMA_SERVER --model FILE --threads N [OPTION]...
"""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager

import aiohttp
from aiohttp import web
from llama_cluster import MODEL, LlamaCluster, run_llama_cluster, run_llama_server

from nobleflow.client import AsyncClient
from nobleflow.localcluster import PortAllocator
from nobleflow.protocol.ledger import ListDueAudits

MAX_TOKENS = 300
TOPICS = ("tides", "bees", "volcanoes", "chess")


@asynccontextmanager
async def run_lying_proxy(honest_url: str, other_url: str) -> AsyncIterator[str]:
    """The honest server passes the worker's fingerprint and probe, and the other one writes the answers."""

    async def forward_request(request: web.Request) -> web.Response:
        body = await request.read()
        url = (other_url if b"post_sampling_probs" in body else honest_url) + request.path_qs
        async with aiohttp.request(request.method, url, data=body or None) as response:
            return web.Response(body=await response.read(), status=response.status)

    application, ports = web.Application(), PortAllocator()
    application.router.add_route("*", "/{path:.*}", forward_request)
    runner, port = web.AppRunner(application), ports.allocate_ports()
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", port).start()
        yield f"http://127.0.0.1:{port}"
    finally:
        await runner.cleanup()
        ports.close()


async def read_answer(llama: LlamaCluster, client: AsyncClient, topic: str, *, injects_faults: bool = False) -> str:
    messages = [{"role": "user", "content": f"Write a long essay about {topic}."}]
    stream = client.create_stream(model=MODEL, messages=messages, max_tokens=MAX_TOKENS, ignore_eos=True)
    token_count, cluster = 0, llama.cluster
    async for tokens in stream:
        token_count += len(tokens.token_ids)
        if injects_faults and token_count >= MAX_TOKENS // 3 and len(llama.servers) == 2:
            llama.servers.pop((await client.get_assignments(stream.receipt))[-1].worker_id).process.kill()
        if injects_faults and token_count >= 2 * MAX_TOKENS // 3 and cluster.routers[0].is_running:
            await cluster.kill(cluster.routers[:1])
    receipt = await client.wait_for_settlement(stream.receipt)
    writers = [(epoch.worker_id, epoch.start_offset) for epoch in await client.get_assignments(stream.receipt)]
    print(f"{token_count} tokens by {writers}: charged {receipt.charged}, paid {receipt.paid_amount}")
    return stream.receipt


async def show_audits(limits: dict[str, float], other_model_file: str, command: list[str]) -> None:
    entry_fields: dict[str, object] = {"audit": {"limits": limits}}
    async with (
        run_llama_cluster(command, 2, entry_fields=entry_fields, spreads_workers=True) as llama,
        aclosing(AsyncClient(llama.cluster.router_urls, llama.cluster.api_key)) as client,
        run_llama_server(command) as honest_server,
        run_llama_server([*command, "--model", other_model_file]) as other_server,
        run_lying_proxy(honest_server.url, other_server.url) as proxy_url,
    ):
        cluster = llama.cluster
        await read_answer(llama, client, TOPICS[0], injects_faults=True)
        liar = await cluster.add_worker([1], {"llama_server": proxy_url, "model": MODEL})
        print(f"{liar.node_id} answers with {other_model_file}")
        for _ in range(2):
            await asyncio.gather(*(read_answer(llama, client, topic) for topic in TOPICS))

        model_file, thread_count = (command[command.index(option) + 1] for option in ("--model", "--threads"))
        auditor = await cluster.add_auditor(
            {"model_file": f"{MODEL}={model_file}", "llama_server_program": command[0], "threads": thread_count}
        )
        while (await cluster.ledger_client.execute(ListDueAudits([]), 30)).backlog.sample_count:
            assert auditor.is_running, auditor.read_log_tail()
            await asyncio.sleep(1)
        print(auditor.read_log())
        for account in await cluster.ledger_client.get_worker_accounts([node.node_id for node in cluster.workers]):
            print(f"{account.worker_id}: {account.audit_state}, {account.balance=}, {account.clawed_back=}")
            is_liar = account.worker_id == liar.node_id
            assert (account.audit_state == "convicted") == (account.clawed_back > 0) == is_liar
            assert not (is_liar and account.balance)
        print(await client.get_wallet())


if __name__ == "__main__":
    if len(sys.argv) < 9:
        raise SystemExit(__doc__)
    mean_limit, token_limit = map(float, sys.argv[1:3])
    asyncio.run(
        show_audits({"max_mean_margin": mean_limit, "max_token_margin": token_limit}, sys.argv[3], sys.argv[4:])
    )
