"""A close whose report reaches no router is a disconnect: the stream ends after the resume window."""

import asyncio
import sys

import openai

from nobleflow.client.openai import create_async_http_client
from nobleflow.protocol.ledger import ListReceipts
from tests.support.integration.discarding_proxy import start_discarding_proxy
from tests.support.integration.probe import Probe, ProbeFactory
from tests.support.waiting import wait_until

MAX_TOKENS = 20_000
"""A worker needs over 7 minutes for them."""
ROUTER_OPTIONS = {"resume_window_seconds": 5}

PROGRAM = f"""
import asyncio, sys
from nobleflow.client import AsyncClient
url, api_key, model = sys.argv[1:]
async def abandon_stream():
    client = AsyncClient(url, api_key, hedge_after_seconds=None, idle_timeout_seconds=600)
    messages = [dict(role="user", content="Hello")]
    stream = client.create_stream(model=model, messages=messages, max_tokens={MAX_TOKENS}, ignore_eos=True)
    read = asyncio.create_task(stream.read_text())
    await asyncio.to_thread(sys.stdin.readline)
    read.cancel()
    await asyncio.wait([read])
    await stream.aclose()
asyncio.run(abandon_stream())
"""


async def wait_for_running_stream(probe: Probe) -> str:
    """Return the receipt of the wallet's only stream, once it has a token."""

    async def list_receipts():
        return (await probe.cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))).receipts

    async def count_tokens():
        response = await probe.send_request("GET", f"/v1/streams/{reservation.receipt}/assignments")
        return response.document.get("token_count")

    [reservation] = await wait_until(list_receipts, 30)
    await wait_until(count_tokens, 30)
    return reservation.receipt


async def verify_abandoned_stream(probe: Probe, receipt: str) -> None:
    """A report would have ended it as `cancelled`, and refunded it."""
    document = await probe.wait_for_settlement(receipt)
    stream = probe.resume_stream(receipt)
    assert (await stream.wait_for_end())["reason"] == "abandoned"
    assert (document["charged"], document["refunded"]) == (len(stream.token_ids), 0)
    await probe.verify_streams(stream)


async def test_client_closes_without_an_answer_to_its_report(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2, router_options=ROUTER_OPTIONS)
    body = {"model": probe.cluster.model, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": MAX_TOKENS}
    async with start_discarding_proxy(probe.cluster, discards_reports=True) as proxy_url:
        options = {"hedge_after_seconds": None, "idle_timeout_seconds": 600, "retry_timeout_seconds": 600}
        http_client = create_async_http_client([proxy_url], **options)
        sdk = openai.AsyncOpenAI(
            api_key=probe.wallet.api_key, base_url=proxy_url, http_client=http_client, max_retries=0
        )
        call = asyncio.create_task(sdk.chat.completions.create(**body, stream=True, extra_body={"ignore_eos": True}))
        receipt = await wait_for_running_stream(probe)

        await asyncio.wait_for(sdk.close(), 30)
        await asyncio.gather(call, return_exceptions=True)

        await verify_abandoned_stream(probe, receipt)


async def test_program_that_exits_without_closing_its_native_client_is_refunded(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    async with start_discarding_proxy(probe.cluster) as proxy_url:
        command = sys.executable, "-c", PROGRAM, proxy_url, probe.wallet.api_key, probe.cluster.model
        process = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE)
        try:
            receipt = await wait_for_running_stream(probe)
        finally:
            await process.communicate(b"\n")
        assert process.returncode == 0

        document = await probe.wait_for_settlement(receipt)
        assert document["refunded"] == document["charged"] > 0
