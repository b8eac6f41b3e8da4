"""Agent frameworks get valid tool calls and JSON, and an exact charge, through a router's and a worker's crash."""

import asyncio
import contextlib
from random import Random

import openai
import psutil

from nobleflow.client.openai import create_async_http_client
from nobleflow.localcluster.process_tree import list_processes
from nobleflow.protocol.ledger import ListReceipts
from tests.support.integration.agent_frameworks import CREW_SIZE, JAVASCRIPT_APPLICATIONS, PYTHON_APPLICATIONS
from tests.support.integration.probe import Probe, ProbeFactory
from tests.support.javascript import stream_script
from tests.support.waiting import wait_until

SLOW_WORKER = {"slots": 16, "decode_tokens_per_second": 12}
"""An answer would take about two minutes, so every application is still in its first one at all crashes."""
FAST_WORKER = {"slots": 16, "decode_tokens_per_second": 300}


async def run_python_application(application, probe: Probe) -> int:
    cluster = probe.cluster
    http_client = create_async_http_client(cluster.router_urls)
    options = {"api_key": probe.wallet.api_key, "base_url": f"{cluster.router_urls[0]}/v1", "http_client": http_client}
    async with openai.AsyncOpenAI(**options) as client:
        return await application(client, cluster.model, http_client)


def kill_grammar_processes(routers) -> int:
    """Return how many there were, with the fork servers."""
    processes = [process for router in routers for process in list_processes(router.pid)]
    processes = [process for process in processes if "nobleflow.grammar.server" in read_command(process)]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    return len(processes)


def read_command(process: psutil.Process) -> list[str]:
    try:
        return process.cmdline()
    except psutil.NoSuchProcess:
        return []


async def test_frameworks_survive_both_crashes(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, worker_options=SLOW_WORKER)
    cluster, random = probe.cluster, Random(1)
    names = [application.__name__ for application in PYTHON_APPLICATIONS] + JAVASCRIPT_APPLICATIONS
    probes = {name: await start_probe(cluster) for name in names}
    api_keys = {name: probes[name].wallet.api_key for name in JAVASCRIPT_APPLICATIONS}
    records = stream_script(
        "frameworks.js", api_keys=api_keys, urls=cluster.router_urls, model=cluster.model, crew_size=CREW_SIZE
    )
    token_counts = {}

    async def collect_python_result(application) -> None:
        token_counts[application.__name__] = await run_python_application(application, probes[application.__name__])

    async def collect_javascript_results() -> None:
        async for record in records:
            token_counts[record["name"]] = record["token_count"]

    async def find_first_receipt(name: str) -> str | None:
        page = await cluster.ledger_client.execute(ListReceipts(probes[name].wallet.wallet_id), timeout_seconds=30)
        return page.receipts[0].receipt if page.receipts else None

    async def wait_for_new_tokens(receipt: str, token_count: int) -> None:
        async def count_tokens() -> int:
            response = await probe.send_request("GET", f"/admin/streams/{receipt}", token=cluster.admin_token)
            return response.document.get("token_count", 0)  # Its reservation precedes its acceptance.

        async def has_tokens() -> bool:
            return await count_tokens() >= expected_count

        expected_count = await count_tokens() + token_count
        await wait_until(has_tokens, 60, interval_seconds=0.2)

    async with contextlib.aclosing(records), asyncio.TaskGroup() as tasks:
        assert await anext(records) == {"is_loaded": True}
        tasks.create_task(collect_javascript_results())
        for application in PYTHON_APPLICATIONS:
            tasks.create_task(collect_python_result(application))
        receipts = [await wait_until(lambda name=name: find_first_receipt(name), 60) for name in names]
        await asyncio.gather(*(wait_for_new_tokens(receipt, random.randint(1, 20)) for receipt in receipts))
        await cluster.kill([cluster.routers[0]])
        await asyncio.gather(*(wait_for_new_tokens(receipt, random.randint(1, 20)) for receipt in receipts))
        assert kill_grammar_processes(cluster.routers[1:]) >= 2
        await asyncio.gather(*(wait_for_new_tokens(receipt, 2) for receipt in receipts))
        for options in (SLOW_WORKER, FAST_WORKER):
            previous_worker = cluster.workers[-1]
            await cluster.add_worker([1], options)
            await cluster.kill([previous_worker])
            if options is SLOW_WORKER:
                await asyncio.gather(*(wait_for_new_tokens(receipt, random.randint(1, 5)) for receipt in receipts))

    for name, receipt in zip(names, receipts, strict=True):
        causes = [assignment["cause"] for assignment in (await probe.inspect_stream(receipt))["assignments"]]
        assert len(causes) >= 3 and "invalid" not in causes, name
        await probes[name].verify_balance(token_counts[name])
