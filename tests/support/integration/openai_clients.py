"""The OpenAI SDKs against real clusters."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Any

import openai

from nobleflow.client import AsyncClient
from tests.support.integration.probe import Probe
from tests.support.javascript import stream_script
from tests.support.waiting import wait_until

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
