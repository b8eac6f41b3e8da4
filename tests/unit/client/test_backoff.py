"""A refusal that every router would give must not be taken to every router."""

import contextlib
import time

import openai
import pytest

from nobleflow.client import AsyncClient, NobleflowError
from nobleflow.client.failover import Failover, RouterPool
from nobleflow.client.openai import create_async_http_client
from nobleflow.protocol.errors import RequestError
from tests.support.javascript import run_script
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, serve_api

ROUTER_COUNT = 12


async def request_in_python(urls):
    async with AsyncClient(urls, API_KEY, hedge_after_seconds=None, retry_timeout_seconds=1) as client:
        with pytest.raises(NobleflowError):
            await client.create_stream(**REQUEST).read_text()


async def request_with_sdk(urls):
    http_client = create_async_http_client(urls, hedge_after_seconds=None, retry_timeout_seconds=1)
    async with openai.AsyncOpenAI(api_key=API_KEY, base_url=f"{urls[0]}/v1", http_client=http_client) as sdk:
        with pytest.raises(openai.APIConnectionError):
            await sdk.chat.completions.create(**REQUEST, stream=True)


async def request_in_node(urls, reader="native"):
    options = {"hedgeAfterMs": None, "retryTimeoutMs": 1000}
    parameters = {"urls": urls, "api_key": API_KEY, "model": MODEL.name, "options": options}
    [record] = await run_script("read_answer.js", reader=reader, **parameters)
    assert "error" in record


async def request_with_fetch(urls):
    await request_in_node(urls, "transport")


def build_failover():
    return Failover(RouterPool([f"http://router{index}" for index in range(ROUTER_COUNT)], None, 3, 600))


@pytest.mark.parametrize("send_request", [request_in_python, request_with_sdk, request_in_node, request_with_fetch])
async def test_unavailable_cluster_gets_few_attempts_of_a_request(stream_service, send_request):
    attempts = []

    def refuse_request(request, sink):
        attempts.append(request)
        sink.fail(RequestError("unavailable", "the ledger is unreachable"))

    stream_service.create_stream = refuse_request
    async with contextlib.AsyncExitStack() as stack:
        await send_request(
            [(await stack.enter_async_context(serve_api(stream_service))).url for _ in range(ROUTER_COUNT)]
        )
    assert 3 <= len(attempts) <= 6


@pytest.mark.parametrize(
    ("status", "min_delays"), [(429, [1, 2, 4, 4]), (503, [0, 0, 0.2, 0.4, 0.8, 1.6, 3.2, 4, 4]), (0, [0] * 9)]
)
def test_backoff_doubles_with_each_refusal_but_not_with_a_failed_connection(status, min_delays):
    failover = build_failover()
    for min_delay in min_delays:
        assert min_delay <= failover.select_next_router(status) <= 2 * min_delay


async def read_in_python(url):
    async with AsyncClient(url, API_KEY) as client:
        await client.create_stream(**REQUEST).read_text()


async def read_in_node(url):
    await run_script("read_answer.js", reader="native", urls=[url], api_key=API_KEY, model=MODEL.name)


@pytest.mark.parametrize("read_answer", [read_in_python, read_in_node])
async def test_overloaded_request_returns_only_after_retry_after(stream_service, read_answer):
    attempt_times, create_stream = [], stream_service.create_stream

    def refuse_first_request(request, sink):
        attempt_times.append(time.monotonic())
        stream_service.refusal = None if attempt_times[1:] else RequestError("overloaded", "", retry_after_seconds=3)
        return create_stream(request, sink)

    stream_service.create_stream = refuse_first_request
    stream_service.set_answer("Hello")
    async with serve_api(stream_service) as router:
        await read_answer(router.url)

    assert attempt_times[-1] - attempt_times[0] > 2.9


def test_accepted_stream_resumes_on_every_router_without_a_delay():
    failover = build_failover()
    failover.select_next_router(429)
    failover.record_progress()
    assert {failover.select_next_router(503) for _ in range(ROUTER_COUNT - 1)} == {0}
