"""The unmodified OpenAI SDKs, and our own clients, on a real cluster whose workers and routers fail mid-answer."""

import asyncio
import contextlib
import itertools
import re
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Any
from urllib.parse import urlsplit

import openai
import pytest

from nobleflow.client import AsyncClient
from nobleflow.localcluster import LocalCluster
from tests.integration.probe import Probe, ProbeFactory
from tests.javascript import stream_script
from tests.support import wait_until

Record = dict[str, Any]

LANGUAGES = ["python", "javascript"]
TOKEN_COUNT = 300
MESSAGES = [{"role": "user", "content": "Tell me about tides."}]


async def read_with_python(reader: str, urls: Sequence[str], api_key: str, model: str) -> AsyncGenerator[Record, None]:
    """Mirrors clients/javascript/test/read_answer.js."""
    request = {"model": model, "messages": MESSAGES, "max_tokens": TOKEN_COUNT}
    extra_body = {"ignore_eos": True}
    if reader == "native":
        async with AsyncClient(urls, api_key) as client:
            stream = client.create_stream(**request, **extra_body)
            async for tokens in stream:
                yield {"receipt": stream.receipt, "text": tokens.text}
            yield {"token_count": stream.done.token_count}
        return
    async with openai.AsyncOpenAI(base_url=f"{urls[0]}/v1", api_key=api_key, _strict_response_validation=True) as sdk:
        try:
            if reader == "completion":
                completion = await sdk.chat.completions.create(**request, extra_body=extra_body)
                text = completion.choices[0].message.content
                yield {"receipt": completion.id, "text": text, "token_count": completion.usage.completion_tokens}
            elif reader == "chat":
                options = {"stream": True, "stream_options": {"include_usage": True}, "extra_body": extra_body}
                async for chunk in await sdk.chat.completions.create(**request, **options):
                    if chunk.usage:
                        yield {"token_count": chunk.usage.completion_tokens}
                    else:
                        yield {"receipt": chunk.id, "text": chunk.choices[0].delta.content or ""}
            else:
                async for record in read_response_across_routers(sdk, urls, model):
                    yield record
        except openai.APIError as error:
            yield {"error": type(error).__name__, "code": error.code}


async def read_response_across_routers(
    sdk: openai.AsyncOpenAI, urls: Sequence[str], model: str
) -> AsyncIterator[Record]:
    receipt, cursor = None, -1
    for url in urls:
        responses = sdk.with_options(base_url=f"{url}/v1", max_retries=8).responses
        try:
            if receipt is None:
                request = {"model": model, "input": MESSAGES, "max_output_tokens": TOKEN_COUNT}
                events = await responses.create(**request, stream=True, extra_body={"ignore_eos": True})
            else:
                events = await responses.retrieve(receipt, stream=True, starting_after=cursor)
            async for event in events:
                receipt, cursor = receipt or event.response.id, event.sequence_number
                usage = getattr(getattr(event, "response", None), "usage", None)
                text, token_count = getattr(event, "delta", ""), usage and usage.output_tokens
                yield {"receipt": receipt, "text": text, "sequence_number": cursor, "token_count": token_count}
            return
        except openai.APIError as error:
            if error.code == "no_replacement" or url == urls[-1]:
                raise


class Answer:
    """Reads one answer in the background."""

    def __init__(self, probe: Probe, language: str, reader: str, urls: Sequence[str] = ()) -> None:
        self._probe = probe
        self.records: list[Record] = []
        parameters = {
            "urls": urls or probe.cluster.router_urls,
            "api_key": probe.wallet.api_key,
            "model": probe.cluster.model,
        }
        if language == "python":
            records = read_with_python(reader, **parameters)
        else:
            records = stream_script("read_answer.js", reader=reader, max_tokens=TOKEN_COUNT, **parameters)
        self.task = asyncio.create_task(self._collect_records(records))

    @property
    def receipt(self) -> str:
        return self.records[0]["receipt"]

    @property
    def text(self) -> str:
        return "".join(record.get("text", "") for record in self.records)

    async def wait_for_more_text(self) -> None:
        expected_length = len(self.text) + 40
        await wait_until(lambda: len(self.text) >= expected_length or self.task.done(), 60)
        assert not self.task.done(), (self.task.exception(), self.records[-3:])

    async def kill_worker(self) -> None:
        assignments = (await self._probe.inspect_stream(self.receipt))["assignments"]
        await self._probe.cluster.kill([self._probe.cluster.get_node(assignments[-1]["worker_id"])])

    async def verify_text_and_charge(self) -> None:
        await self.task
        assert self.records[-1].get("token_count") == TOKEN_COUNT, self.records[-1]
        assert self.text == await read_journal_text(self._probe, self.receipt)
        assert (await self._probe.wait_for_settlement(self.receipt))["charged"] == TOKEN_COUNT

    async def _collect_records(self, records: AsyncGenerator[Record, None]) -> None:
        async with contextlib.aclosing(records):
            async for record in records:
                self.records.append(record)


async def read_journal_text(probe: Probe, receipt: str) -> str:
    cluster = probe.cluster
    async with AsyncClient(cluster.router_urls, probe.wallet.api_key, ssl_context=cluster.tls_context) as client:
        return await client.resume_stream(receipt).read_text()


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
