"""The unmodified OpenAI SDKs, and our own clients, on a real cluster whose workers and routers fail mid-answer."""

import asyncio
import contextlib
import itertools
import re
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

import openai
import pytest

from nobleflow.localcluster import LocalCluster
from tests.support.integration.openai_clients import LANGUAGES, MESSAGES, TOKEN_COUNT, Answer, read_journal_text
from tests.support.integration.probe import Probe, ProbeFactory
from tests.support.waiting import wait_until


async def copy_data(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 16):
            writer.write(data)


@contextlib.asynccontextmanager
async def serve_load_balancer(cluster: LocalCluster) -> AsyncIterator[str]:
    """Yield the URL of a TCP proxy to the first router that is running."""

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        url = urlsplit(next(router.url for router in cluster.routers if router.is_running))
        router_reader, router_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(copy_data(reader, router_writer), copy_data(router_reader, writer))

    async with await asyncio.start_server(forward_connection, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.mark.parametrize("language", LANGUAGES)
@pytest.mark.parametrize("reader", ["native", "responses"])
async def test_answer_is_unbroken_when_its_worker_and_then_its_router_die(
    start_probe: ProbeFactory, language: str, reader: str
) -> None:
    probe = await start_probe(worker_count=4)
    answer = Answer(probe, language, reader)
    await answer.wait_for_more_text()
    await answer.kill_worker()
    await answer.wait_for_more_text()
    await probe.cluster.kill([probe.cluster.routers[0]])
    await answer.verify_text_and_charge()
    await probe.verify_balance(TOKEN_COUNT)
    assert len((await probe.inspect_stream(answer.receipt))["assignments"]) >= 2
    if reader == "responses":
        assert [record["sequence_number"] for record in answer.records] == list(range(TOKEN_COUNT + 8))


@pytest.mark.parametrize("language", LANGUAGES)
async def test_chat_stream_survives_its_worker_and_raises_without_its_router(
    start_probe: ProbeFactory, language: str
) -> None:
    probe = await start_probe(worker_count=4)
    answer = Answer(probe, language, "chat")
    await answer.wait_for_more_text()
    await answer.kill_worker()
    await answer.verify_text_and_charge()

    answer = Answer(probe, language, "chat")
    await answer.wait_for_more_text()
    await probe.cluster.kill([probe.cluster.routers[0]])
    await answer.task
    assert "error" in answer.records[-1]
    assert (await read_journal_text(probe, answer.receipt)).startswith(answer.text)


@pytest.mark.parametrize("language", LANGUAGES)
async def test_automatic_retry_after_a_router_dies_is_billed_once(start_probe: ProbeFactory, language: str) -> None:
    async def has_delivered_tokens() -> bool:
        status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
        return status["totals"]["delivered_token_count"] >= 10

    probe = await start_probe(worker_count=4)
    async with serve_load_balancer(probe.cluster) as url:
        answer = Answer(probe, language, "completion", [url])
        await wait_until(has_delivered_tokens, 60)
        assert not answer.task.done()
        await probe.cluster.kill([probe.cluster.routers[0]])
        await answer.verify_text_and_charge()
    await probe.verify_balance(TOKEN_COUNT)


@contextlib.asynccontextmanager
async def serve_lossy_proxy(router_url: str, lost_receipts: list[str]) -> AsyncIterator[str]:
    """Yield the URL of a TCP proxy that reads the first whole answer, and then closes without having passed it on."""

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def lose_answer() -> None:
            with contextlib.closing(writer):
                data = b""
                while b"completion_tokens" not in data:
                    data += await router_reader.readexactly(1)
                lost_receipts.append(re.search(rb"nf_\w+", data)[0].decode())

        url = urlsplit(router_url)
        router_reader, router_writer = await asyncio.open_connection(url.hostname, url.port)
        forward_response = copy_data(router_reader, writer) if lost_receipts else lose_answer()
        await asyncio.gather(copy_data(reader, router_writer), forward_response)

    async with await asyncio.start_server(forward_connection, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.mark.parametrize("ledger", ["sqlite", "postgres"])
async def test_answer_that_a_proxy_loses_is_refunded_on_its_receipt(start_probe: ProbeFactory, ledger: str) -> None:
    async def check_call(language: str, reader: str) -> None:
        probe, lost_receipts = await start_probe(cluster, balance=TOKEN_COUNT), []  # The retry needs the refund.
        async with serve_lossy_proxy(cluster.router_urls[0], lost_receipts) as url:
            answer = Answer(probe, language, reader, [url])
            await answer.verify_text_and_charge()
        receipts = [await probe.wait_for_settlement(receipt) for receipt in (*lost_receipts, answer.receipt)]
        amounts = [(receipt["token_count"], receipt["charged"], receipt["refunded"]) for receipt in receipts]
        assert amounts == [(TOKEN_COUNT, TOKEN_COUNT, TOKEN_COUNT), (TOKEN_COUNT, TOKEN_COUNT, 0)]
        await probe.verify_balance(TOKEN_COUNT)

    cluster = (await start_probe(worker_count=8, ledger=ledger)).cluster
    await asyncio.gather(*itertools.starmap(check_call, itertools.product(LANGUAGES, ["completion", "chat"])))


async def test_interruption_raises_in_both_sdks(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=0)
    worker = await probe.cluster.add_worker(options={"slots": 16, "decode_tokens_per_second": 10})
    answers = [Answer(probe, *case) for case in itertools.product(LANGUAGES, ["chat", "responses"])]
    await asyncio.gather(*(answer.wait_for_more_text() for answer in answers))
    await probe.cluster.kill([worker])
    await asyncio.gather(*(answer.task for answer in answers))
    assert [answer.records[-1].get("code") for answer in answers] == ["no_replacement"] * len(answers)


async def test_stop_string_that_spans_a_handoff_ends_the_answer_and_is_trimmed(probe: Probe) -> None:
    first_worker = await probe.add_scripted_worker()
    first_worker.text, first_worker.offset_limit = "ab潮".encode(), 3
    request = {"model": probe.cluster.model, "messages": MESSAGES, "stop": "b潮", "stream": True}
    async with openai.AsyncOpenAI(base_url=f"{probe.cluster.router_urls[0]}/v1", api_key=probe.wallet.api_key) as sdk:
        chunks = await sdk.chat.completions.create(**request)
        text = ""
        while text != "a":
            text += (await anext(chunks)).choices[0].delta.content
        await wait_until(lambda: all(job.next_offset == 3 for job in first_worker.jobs.values()))
        (await probe.add_scripted_worker()).text = "..潮 and more".encode()
        first_worker.reset_connection()
        [last_chunk] = [chunk async for chunk in chunks]
    assert (last_chunk.choices[0].delta.content, last_chunk.choices[0].finish_reason) == (None, "stop")
    assert (await probe.wait_for_settlement(last_chunk.id))["charged"] == 5
