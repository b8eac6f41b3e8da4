"""The transport for the OpenAI SDK and the JavaScript fetch, against responses that are cut at chosen points."""

import asyncio

import openai
import pytest

from nobleflow.client.openai import create_http_client
from nobleflow.protocol.errors import RequestError
from tests.support.javascript import run_script
from tests.support.unit.clients import UNUSED_BASE_URL, create_sdk, serve_truncating_proxy
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, Api, FakeStreamService, serve_api

TEXTS = ["The", " 潮", "", " E", "N", 'O "sequence_number":9\n\n', " E"]


async def run_javascript_readers(urls: list[str], *readers: str) -> list[dict]:
    parameters = {"urls": urls, "api_key": API_KEY, "model": MODEL.name, "resumes": True}
    return (await run_script("applications.js", readers=readers, **parameters))[1:]


@pytest.mark.parametrize("api", ["chat", "responses"])
async def test_python_events_are_the_same_wherever_responses_are_cut(
    stream_service: FakeStreamService, routers: list[Api], api: str
) -> None:
    async def read_events(urls: list[str]) -> list:
        options = {"stream": True, "extra_headers": {"Idempotency-Key": "key"}, "extra_body": {"stop": "END"}}
        async with create_sdk(urls) as sdk:
            if api == "chat":
                events = await sdk.chat.completions.create(**REQUEST, stream_options={"include_usage": True}, **options)
            else:
                events = await sdk.responses.create(model=MODEL.name, input="Hello", **options)
            return [event async for event in events]

    stream_service.set_answer(*TEXTS)
    stream_service.max_run_length = 1
    async with serve_truncating_proxy(routers[0], 7) as urls:
        assert await read_events(urls) == await read_events([routers[1].url])
    assert len(stream_service.streams) == 1


async def test_javascript_text_is_the_same_wherever_responses_are_cut(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    stream_service.set_answer(*TEXTS)
    stream_service.max_run_length = 1
    readers = ["sdk chat", "sdk responses", "sdk whole"]
    async with serve_truncating_proxy(routers[0], 3) as urls:
        records = await run_javascript_readers(urls, *readers)
    for reader in readers:
        assert "".join(record["text"] for record in records if record["reader"] == reader) == "".join(TEXTS)
    assert len(stream_service.streams) == len(readers)


async def test_closing_a_stream_cancels_it_unless_the_caller_can_resume(
    stream_service: FakeStreamService, routers: list[Api]
) -> None:
    def close_synchronous_stream() -> None:
        with openai.OpenAI(api_key=API_KEY, base_url=UNUSED_BASE_URL, http_client=create_http_client(urls)) as sdk:
            chunks = sdk.chat.completions.create(**REQUEST, stream=True)
            next(chunks)
            chunks.close()

    stream_service.set_answer("a", end_reason=None)
    urls = [router.url for router in routers]
    await asyncio.to_thread(close_synchronous_stream)
    assert await run_javascript_readers(urls, "stop") == []
    async with create_sdk(urls) as sdk:
        for options in ({}, {"background": True}, {"extra_headers": {"Idempotency-Key": "key"}}):
            async with await sdk.responses.create(model=MODEL.name, input="Hello", stream=True, **options) as events:
                await anext(events)
    assert [stream.end and stream.end.reason for stream in stream_service.streams] == ["cancelled"] * 3 + [None] * 2
    # A report that takes over 0.25 s also goes to the second router.
    assert set(stream_service.closed_receipts) == {stream.info.receipt for stream in stream_service.streams[:3]}


async def test_final_errors_reach_the_caller(stream_service: FakeStreamService, routers: list[Api]) -> None:
    urls = [router.url for router in routers]
    stream_service.set_answer("a", end_reason="no_replacement")
    records = await run_javascript_readers(urls, "sdk chat", "sdk responses", "sdk whole")
    assert ["no worker was found" in record["message"] for record in records if "error" in record] == [True] * 3
    async with create_sdk(urls, retry_timeout_seconds=0) as sdk:
        with pytest.raises(openai.InternalServerError, match="no worker was found"):
            await sdk.chat.completions.create(**REQUEST)
        with pytest.raises(openai.APIError, match="no worker was found"):
            [event async for event in await sdk.responses.create(model=MODEL.name, input="Hello", stream=True)]
        with pytest.raises(openai.NotFoundError, match="does not exist"):
            await sdk.chat.completions.create(**REQUEST | {"model": "other"})
        assert len(stream_service.streams) == 5

        stream_service.set_answer("a", end_reason=None)
        for code in ("unavailable", "expired"):
            stream_service.refusal = None
            chunks = await sdk.chat.completions.create(**REQUEST, stream=True)
            stream_service.refusal = RequestError(code, "refused")
            stream_service.streams[-1].fail_readers()
            with pytest.raises(openai.APIConnectionError) as failure:
                [chunk async for chunk in chunks]
            assert code in str(failure.value.__cause__)


@pytest.mark.parametrize("reader", ["python", "sdk chat", "sdk responses"])
async def test_stream_resumes_on_the_router_that_the_error_names(
    stream_service: FakeStreamService, routers: list[Api], reader: str
) -> None:
    async def read_text(urls: list[str]) -> str:
        if reader != "python":
            return "".join(record["text"] for record in await run_javascript_readers(urls, reader))
        async with create_sdk(urls) as sdk:
            chunks = await sdk.chat.completions.create(**REQUEST, stream=True)
            return "".join([chunk.choices[0].delta.content or "" async for chunk in chunks])

    stream_service.set_answer("a", end_reason=None)
    # This router does not know the stream, and its 404 would be final.
    async with serve_api() as next_router:
        text = asyncio.create_task(read_text([routers[0].url, next_router.url, routers[1].url]))
        await wait_until(lambda: stream_service.streams and stream_service.streams[0].readers, 30)
        stream_service.streams[0].fail_readers([UNUSED_BASE_URL, routers[1].url])
        stream_service.streams[0].append_tokens("b")
        stream_service.streams[0].finish()
        assert await text == "ab"


async def test_callers_timeout_bounds_a_request_that_does_not_stream(routers: list[Api]) -> None:
    async with create_sdk([router.url for router in routers]) as sdk:
        with pytest.raises(openai.APITimeoutError):
            await sdk.chat.completions.create(**REQUEST, timeout=0.2)
