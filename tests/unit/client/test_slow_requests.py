"""Requests that are slow by themselves, and faults that only some event loops or routers show."""

import asyncio
import itertools
import json
from unittest.mock import Mock

import httpx2
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from nobleflow.client import AsyncClient
from nobleflow.client import openai as transport
from nobleflow.client.failover import RESPONSE_TIMEOUT_SECONDS, Failover, RouterPool
from nobleflow.protocol.errors import RequestError
from tests.support.integration.commands import run_program
from tests.support.javascript import SCRIPT_DIRECTORY, run_script
from tests.support.transport_calls import LANGUAGES, Call, run_calls
from tests.support.unit.clients import (
    NO_RESPONSE,
    REQUEST,
    create_sdk,
    delay_acceptance,
    encode_response,
    serve_responses,
)
from tests.support.unit.hedging import read_in_node, read_in_python, read_with_async_sdk
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, serve_api


async def test_request_whose_every_attempt_needs_longer_than_the_response_timeout_succeeds(stream_service, routers):
    async def read_text(texts):
        return "".join([text async for text in texts])

    stream_service.set_answer("a")
    delay_acceptance(stream_service, RESPONSE_TIMEOUT_SECONDS + 1)
    urls = [router.url for router in routers]
    readers = [read(urls, 1.2, cancels=False) for read in (read_in_python, read_with_async_sdk, read_in_node)]
    readers.append(read_in_node(urls, 1.2, cancels=False, reader="transport"))
    assert await asyncio.gather(*map(read_text, readers)) == ["a"] * 4


@pytest.mark.parametrize(
    ("body_bytes", "expected_seconds"), [(0, [1.2, 1.2]), (64_000, [2.2, 9.2]), (448_000, [8.2, 11.2])]
)
def test_hedge_waits_for_the_upload_and_longer_after_a_timeout(monkeypatch, body_bytes, expected_seconds):
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr("nobleflow.client.failover.time", clock)
    failover = Failover(RouterPool("http://router.test", 1.2, 3, 60), body_bytes)
    first_seconds = failover.hedge_after_seconds
    clock.monotonic.return_value = failover.response_timeout_seconds
    failover.select_next_router()
    assert [first_seconds, failover.hedge_after_seconds] == pytest.approx(expected_seconds)
    failover.record_progress()
    assert failover.hedge_after_seconds == 1.2


@pytest.mark.parametrize("language", LANGUAGES)
async def test_hedge_that_gets_429_does_not_end_a_running_whole_answer(stream_service, routers, language):
    async with serve_api() as full_router:
        refusal = RequestError("overloaded", "too many bodies are in flight")
        full_router.stream_service.create_stream = lambda _, sink: sink.fail(refusal) or Mock()
        urls = [routers[0].url, full_router.url]
        results = asyncio.create_task(run_calls(language, urls, API_KEY, MODEL.name, Call(max_retries=0)))
        [stream] = await wait_until(lambda: stream_service.streams)
        await asyncio.sleep(2 * transport.WHOLE_ANSWER_HEDGE_SECONDS + 1)
        stream.append_tokens("a")
        stream.finish()
        assert await results == ["a"]


@pytest.mark.parametrize("language", LANGUAGES)
async def test_whole_answer_ends_at_its_retry_timeout_only_if_its_own_router_has_failed_too(language):
    body = json.dumps({"choices": [{"message": {"content": "a"}}]}).encode()
    answer = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    async def run_call(probe_response, retry_timeout_seconds):
        async with (
            serve_responses([NO_RESPONSE, probe_response]) as first_router,
            serve_responses([encode_response(503), answer]) as second_router,
        ):
            urls = [first_router.url, second_router.url]
            [result] = await run_calls(
                language, urls, API_KEY, MODEL.name, Call(), retry_timeout_seconds=retry_timeout_seconds
            )
        return result, len(second_router.calls)

    cases = (NO_RESPONSE, 0), (encode_response(503), 0), (encode_response(401), 0), (NO_RESPONSE, 60)
    results = await asyncio.gather(*itertools.starmap(run_call, cases))

    assert results == [("APIConnectionError", 1)] * 2 + [("a", 2)] * 2


async def test_javascript_call_continues_while_its_probe_waits_for_a_pooled_connection():
    async def answer_slowly(request):
        await asyncio.sleep(2 * transport.WHOLE_ANSWER_HEDGE_SECONDS + RESPONSE_TIMEOUT_SECONDS + 2)
        return web.json_response({})

    async with RawTestServer(answer_slowly) as server:
        script = f"""
            import {{ createFetch }} from "nobleflow/fetch";
            import {{ Agent }} from "undici";
            const [url, dispatcher] = ["{server.make_url("")}", new Agent({{ connections: 1 }})];
            const fetch = createFetch({{ routerUrls: url, retryTimeoutMs: 0 }});
            const result = await fetch(`${{url}}/v1/chat/completions`, {{ method: "POST", body: "{{}}", dispatcher }});
            console.log(result.status);
            process.exit();"""
        result = await run_program("node", "--input-type=module", stdin=script, cwd=SCRIPT_DIRECTORY)

    assert result.stdout == "200\n"


async def test_download_that_advances_may_take_longer_than_the_response_timeout():
    document = {"role": "assistant", "content": "é", "choices": [{"message": {"content": "é"}}]}
    chunks = [b" "] * 4 + json.dumps(document, ensure_ascii=False).encode().replace(b"\xc3", b"\xc3|").split(b"|")

    async def send_slowly(request):
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        await response.prepare(request)
        for chunk in chunks:
            await asyncio.sleep((RESPONSE_TIMEOUT_SECONDS + 1) / len(chunks))
            await response.write(chunk)
        return response

    async with RawTestServer(send_slowly) as server:
        url = str(server.make_url(""))
        async with AsyncClient(url, API_KEY, retry_timeout_seconds=0) as client:
            message, *results = await asyncio.gather(
                client.get_message("receipt"),
                run_script("slow_download.js", url=url),
                *(run_calls(name, [url], API_KEY, MODEL.name, Call(), retry_timeout_seconds=0) for name in LANGUAGES),
            )

    assert [[message["content"]], *results] == [["é"]] * 4


async def test_hedges_of_a_whole_answer_keep_their_interval_while_they_fail(monkeypatch):
    monkeypatch.setattr(transport, "WHOLE_ANSWER_HEDGE_SECONDS", 0.05)
    async with (
        serve_responses([NO_RESPONSE]) as silent_router,
        serve_responses([encode_response(503)]) as failing_router,
        create_sdk([silent_router.url, failing_router.url]) as sdk,
    ):
        call = asyncio.create_task(sdk.chat.completions.create(**REQUEST))
        await wait_until(lambda: len(failing_router.calls) >= 14, 30)  # Doubled intervals would take 400 s.
        assert call.cancel()
        await asyncio.gather(call, return_exceptions=True)


async def test_connection_without_a_socket_is_a_failure_of_its_router(stream_service, routers, monkeypatch):
    async def send_request(client, request, **options):
        if request.url.port == routers[0].port:
            None.getpeername()  # As AnyIO does for a transport that uvloop has closed.
        return await send(client, request, **options)

    send = httpx2.AsyncClient.send
    monkeypatch.setattr(httpx2.AsyncClient, "send", send_request)
    stream_service.set_answer("a")
    urls = [router.url for router in routers]
    assert await run_calls("python", urls, API_KEY, MODEL.name, Call(stream=True, max_retries=0)) == ["a"]


@pytest.mark.parametrize("language", LANGUAGES)
async def test_lasting_429_ends_a_whole_answer_whose_first_router_is_silent(language):
    async with serve_api() as silent_router, serve_api() as full_router:
        silent_router.stream_service.create_stream = Mock()
        full_router.stream_service.refusal = RequestError("overloaded", "no free slot")
        urls = [silent_router.url, full_router.url]
        calls = run_calls(language, urls, API_KEY, MODEL.name, Call(max_retries=0), retry_timeout_seconds=1)
        assert await calls == ["RateLimitError"]
