"""Set-up and checks that the tests of hedging share."""

import contextlib
from collections.abc import AsyncGenerator

import openai

from nobleflow.client import AsyncClient
from nobleflow.client.openai import create_async_http_client
from tests.support.javascript import stream_script
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST

# Longer than any test, so only a hedge can end a silence.
IDLE_TIMEOUT_SECONDS = 600


def build_python_options(hedge_after_seconds: float) -> dict[str, float]:
    return {"hedge_after_seconds": hedge_after_seconds, "idle_timeout_seconds": IDLE_TIMEOUT_SECONDS}


async def read_in_python(urls: list[str], hedge_after_seconds: float, *, cancels: bool) -> AsyncGenerator[str, None]:
    options = build_python_options(hedge_after_seconds)
    async with AsyncClient(urls, API_KEY, **options) as client, client.create_stream(**REQUEST) as stream:
        async for tokens in stream:
            yield tokens.text
            if cancels:
                await client.cancel_stream(stream.receipt)


async def read_with_async_sdk(urls: list[str], hedge_after_seconds: float, **_: bool) -> AsyncGenerator[str, None]:
    http_client = create_async_http_client(urls, **build_python_options(hedge_after_seconds))
    async with (
        openai.AsyncOpenAI(api_key=API_KEY, base_url=f"{urls[0]}/v1", http_client=http_client) as sdk,
        await sdk.chat.completions.create(**REQUEST, stream=True) as chunks,
    ):
        async for chunk in chunks:
            if text := chunk.choices[0].delta.content:
                yield text


async def read_in_node(
    urls: list[str], hedge_after_seconds: float, *, cancels: bool, reader: str = "native"
) -> AsyncGenerator[str, None]:
    options = {"hedgeAfterMs": 1000 * hedge_after_seconds, "idleTimeoutMs": 1000 * IDLE_TIMEOUT_SECONDS}
    parameters = {"urls": urls, "api_key": API_KEY, "model": MODEL.name, "options": options}
    records = stream_script("read_answer.js", reader="cancellation" if cancels else reader, **parameters)
    async with contextlib.aclosing(records):
        async for record in records:
            assert "error" not in record
            if "text" in record:
                yield record["text"]
