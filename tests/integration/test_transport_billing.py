"""A call that times out or is closed costs the same with our SDK transports as without them."""

import asyncio
import subprocess
import sys

import pytest

from nobleflow.localcluster import LocalCluster
from nobleflow.protocol.ledger import ListReceipts
from tests.support.integration.discarding_proxy import start_discarding_proxy
from tests.support.integration.openai_clients import read_journal_text
from tests.support.integration.probe import Probe, ProbeFactory
from tests.support.javascript import SCRIPT_DIRECTORY
from tests.support.transport_calls import LANGUAGES, TIMEOUT_ERRORS, Call, run_calls

pytestmark = pytest.mark.parametrize("language", LANGUAGES)

SHARED_CLUSTER_FIELDS = {"worker_count": 2}
TOKEN_COUNT = 150
"""Also the wallet's balance, so that a second reservation is refused. It takes a worker over 3 s."""


async def run_and_verify_calls(probe: Probe, language: str, *calls: Call) -> list[str]:
    """Assert that only the last call is charged, and return the results of the others."""
    cluster = probe.cluster
    *results, text = await run_calls(language, cluster.router_urls, probe.wallet.api_key, cluster.model, *calls)
    await probe.verify_balance(TOKEN_COUNT)
    page = await cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))
    assert [await read_journal_text(probe, item.receipt) for item in page.receipts if item.charged] == [text]
    return results


async def test_retries_after_a_timeout_continue_one_answer(
    start_probe: ProbeFactory, shared_cluster: LocalCluster, language: str
) -> None:
    probe = await start_probe(shared_cluster, balance=TOKEN_COUNT)
    await run_and_verify_calls(probe, language, Call(TOKEN_COUNT, timeout_seconds=2))


async def test_abandoned_calls_release_their_credits_for_the_next(start_probe: ProbeFactory, language: str) -> None:
    probe = await start_probe(balance=TOKEN_COUNT, worker_count=2, worker_options={"prefill_tokens_per_second": 5})
    calls = [
        Call(TOKEN_COUNT, stream=True, closes_at_once=True),
        Call(TOKEN_COUNT, timeout_seconds=3, max_retries=0),
        Call(TOKEN_COUNT, stream=True),
    ]
    assert await run_and_verify_calls(probe, language, *calls) == ["", TIMEOUT_ERRORS[language]]


async def test_new_request_does_not_wait_for_a_paused_router(start_probe: ProbeFactory, language: str) -> None:
    probe = await start_probe(balance=TOKEN_COUNT, worker_count=3)
    probe.cluster.routers[0].pause()
    other_probe = await start_probe(probe.cluster)
    await other_probe.create_stream(1).wait_for_end()
    # Less than the timeout of the first attempt, after which a client without hedging would also succeed.
    await run_and_verify_calls(probe, language, Call(TOKEN_COUNT, stream=True, timeout_seconds=5, max_retries=0))


@pytest.mark.parametrize("is_hedged", [False, True])
async def test_call_that_ends_while_a_proxy_has_its_response_is_cancelled(
    start_probe: ProbeFactory, shared_cluster: LocalCluster, language: str, is_hedged: bool
) -> None:
    """The report of a hedged call waits for a retry, so a second call keeps the program running."""
    probe = await start_probe(shared_cluster, balance=1000)
    cluster = probe.cluster
    async with start_discarding_proxy(cluster) as proxy_url:
        call = Call(1000, stream=True, timeout_seconds=2, max_retries=0)
        calls = [call, Call(2000, timeout_seconds=13, max_retries=0)] if is_hedged else [call]
        options = {} if is_hedged else {"hedge_after_seconds": 30}
        results = await run_calls(language, [proxy_url], probe.wallet.api_key, cluster.model, *calls, **options)

    assert results == [TIMEOUT_ERRORS[language]] * len(calls)
    [reservation] = (await cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))).receipts
    assert (await probe.wait_for_settlement(reservation.receipt))["charged"] < call.max_tokens
    await probe.verify_balance(0)


@pytest.mark.parametrize("stream", [False, True])
async def test_call_whose_whole_answer_is_lost_in_a_proxy_pays_nothing(
    start_probe: ProbeFactory, shared_cluster: LocalCluster, language: str, stream: bool
) -> None:
    """The answer is settled before the call times out. A second call keeps the program running for the report."""
    probe = await start_probe(shared_cluster, balance=1000)
    cluster = probe.cluster
    async with start_discarding_proxy(cluster) as proxy_url:
        calls = Call(5, stream=stream, timeout_seconds=4, max_retries=0), Call(2000, timeout_seconds=13, max_retries=0)
        results = await run_calls(language, [proxy_url], probe.wallet.api_key, cluster.model, *calls)

    assert results == [TIMEOUT_ERRORS[language]] * 2
    [reservation] = (await cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))).receipts
    receipt = await probe.wait_for_settlement(reservation.receipt)
    assert (receipt["charged"], receipt["refunded"]) == (5, 5)
    await probe.verify_balance(0)


JAVASCRIPT_PROGRAM = """
import OpenAI from "openai";
import { createFetch } from "../fetch.js";
const [url, apiKey, model] = process.argv.slice(1);
const client = new OpenAI({ apiKey, fetch: createFetch({ routerUrls: [url] }), baseURL: url });
const body = { model, messages: [{ role: "user", content: "Hello" }], stream: true, ignore_eos: true };
await client.chat.completions.create(body, { signal: AbortSignal.timeout(2000) }).catch(() => null);
"""
PYTHON_PROGRAM = """
import asyncio, contextlib, signal, sys, openai
from nobleflow.client.openai import create_async_http_client, create_http_client
url, api_key, model, mode = sys.argv[1:]
url = url.replace("127.0.0.1", "localhost")  # A host name needs the executor, which stops at exit.
options = dict(api_key=api_key, base_url=url, max_retries=0, timeout=30 if mode == "interrupt" else 2)
body = dict(model=model, messages=[{"role": "user", "content": "Hello"}], stream=True, extra_body={"ignore_eos": True})
with contextlib.suppress(openai.APITimeoutError, KeyboardInterrupt):
    if mode == "async":
        client = openai.AsyncOpenAI(http_client=create_async_http_client([url]), **options)
        asyncio.run(client.chat.completions.create(**body))
    else:
        client = openai.OpenAI(http_client=create_http_client([url]), **options)
        create_completion = client.chat.completions.create
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.alarm(2 if mode == "interrupt" else 0)
        create_completion(**body)
if mode == "interrupt":
    client.close()
"""


async def test_program_that_ends_after_a_call_without_a_response_cancels_it(
    start_probe: ProbeFactory, shared_cluster: LocalCluster, language: str
):
    probe = await start_probe(shared_cluster, balance=100_000)
    cluster, wallet = probe.cluster, probe.wallet
    command, modes = [sys.executable, "-c", PYTHON_PROGRAM], ["blocking", "async", "interrupt"]
    if language == "javascript":
        command, modes = ["node", "--input-type=module", "--eval", JAVASCRIPT_PROGRAM], ["abort"]

    async with start_discarding_proxy(cluster) as proxy_url:
        for mode in modes:
            arguments = proxy_url, wallet.api_key, cluster.model, mode
            process = await asyncio.create_subprocess_exec(*command, *arguments, cwd=SCRIPT_DIRECTORY)
            assert await process.wait() == 0

    reservations = (await cluster.ledger_client.execute(ListReceipts(wallet.wallet_id))).receipts
    assert len(reservations) == len(modes)
    receipts = [await probe.wait_for_settlement(reservation.receipt) for reservation in reservations]
    assert any(receipt["charged"] for receipt in receipts)
    await probe.verify_balance(0)


NATIVE_JAVASCRIPT_PROGRAM = """
import { NobleflowClient } from "../nobleflow.js";
const [url, apiKey, model, mode] = process.argv.slice(1);
const body = { model, messages: [{ role: "user", content: "Hello" }], max_tokens: 2000, ignore_eos: true };
const options = { signal: AbortSignal.timeout(2000), idempotencyKey: mode === "own_key" ? mode : undefined };
await new NobleflowClient({ routerUrls: [url], apiKey }).createStream(body, options).readText().catch(() => null);
"""
NATIVE_PYTHON_PROGRAM = """
import asyncio, contextlib, gc, os, sys
from nobleflow.client import AsyncClient
url, api_key, model, mode = sys.argv[1:]
body = dict(model=model, messages=[{"role": "user", "content": "Hello"}], max_tokens=2000, ignore_eos=True)
async def abandon_stream():
    async with AsyncClient(url, api_key) as client:
        stream = client.create_stream(idempotency_key=mode if mode == "own_key" else None, **body)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stream.read_text(), 2)
        if mode == "close_stream":
            await stream.aclose()
        elif mode == "drop_stream":
            del stream
        else:
            return
        for _ in range(10):
            gc.collect()
            await asyncio.sleep(0.2)
        os._exit(0)  # Closing the client would also send the report.
asyncio.run(abandon_stream())
"""


async def test_native_stream_without_a_receipt_is_cancelled_unless_it_has_the_callers_key(
    start_probe: ProbeFactory, language: str
):
    probe = await start_probe(balance=100_000, worker_count=2)
    cluster, wallet = probe.cluster, probe.wallet
    command, modes = [sys.executable, "-c", NATIVE_PYTHON_PROGRAM], ["close_stream", "drop_stream", "close_client"]
    if language == "javascript":
        command, modes = ["node", "--input-type=module", "--eval", NATIVE_JAVASCRIPT_PROGRAM], ["abort"]

    receipts = {}
    async with start_discarding_proxy(cluster) as proxy_url:
        for mode in ["own_key", *modes]:
            arguments = proxy_url, wallet.api_key, cluster.model, mode
            process = await asyncio.create_subprocess_exec(*command, *arguments, cwd=SCRIPT_DIRECTORY)
            assert await process.wait() == 0
            page = await cluster.ledger_client.execute(ListReceipts(wallet.wallet_id))
            [receipts[mode]] = {item.receipt for item in page.receipts} - set(receipts.values())

    for mode in modes:
        receipt = await probe.wait_for_settlement(receipts[mode])
        assert receipt["refunded"] == receipt["charged"]
    page = await cluster.ledger_client.execute(ListReceipts(wallet.wallet_id))
    assert [item.receipt for item in page.receipts if item.state != "settled"] == [receipts["own_key"]]


async def test_report_at_exit_reaches_another_router_if_the_first_is_silent(start_probe: ProbeFactory, language: str):
    probe = await start_probe(balance=100_000, worker_count=2)
    cluster, wallet = probe.cluster, probe.wallet
    failing_server = await asyncio.start_server(
        lambda _, writer: writer.write(b"not HTTP\r\n") or writer.close(), "127.0.0.1", 0
    )
    urls = f'[url, "{cluster.router_urls[1]}"]'
    program = PYTHON_PROGRAM.replace("[url]", f"{urls}, hedge_after_seconds=30, idle_timeout_seconds=600")
    command, modes = [sys.executable, "-c", program], ["blocking", "async", "interrupt"]
    if language == "javascript":  # It reports an abort at exit only after a failed attempt.
        urls = f'["http://127.0.0.1:{failing_server.sockets[0].getsockname()[1]}", ...{urls}]'
        program = JAVASCRIPT_PROGRAM.replace("[url]", f"{urls}, hedgeAfterMs: 30000, idleTimeoutMs: 600000")
        command, modes = ["node", "--input-type=module", "--eval", program], ["abort"]

    async with failing_server, start_discarding_proxy(cluster, discards_reports=True) as proxy_url:
        for mode in modes:
            arguments = proxy_url, wallet.api_key, cluster.model, mode
            await asyncio.to_thread(subprocess.check_call, [*command, *arguments], cwd=SCRIPT_DIRECTORY, timeout=60)

        reservations = (await cluster.ledger_client.execute(ListReceipts(wallet.wallet_id))).receipts
        assert len(reservations) == len(modes)
        for reservation in reservations:
            await probe.wait_for_settlement(reservation.receipt)
