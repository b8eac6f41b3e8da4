"""A close report outlives an outage, its client and its event loop, and is sent at the program's exit."""

import asyncio
import json
import sys
from unittest.mock import Mock

import httpx2
import openai
import pytest

from nobleflow.client import ApiError, AsyncClient, ClusterUnreachableError, background_reports, openai_call
from tests.support.javascript import run_script
from tests.support.unit.clients import (
    CLOSE_PATH,
    NO_RESPONSE,
    REQUEST,
    create_sdk,
    encode_response,
    serve_responses,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL

PROGRAM = """
import asyncio, contextlib, sys
from nobleflow.client import AsyncClient, Client, NobleflowError
url, api_key, scenario = sys.argv[1:]
async def close_stream():
    global client
    client = AsyncClient(url, api_key, retry_timeout_seconds=0)
    async with client.create_stream(model="model", prompt_token_ids=[1]) as stream:
        await stream.read_text()
with contextlib.suppress(NobleflowError):
    if scenario == "closed_stream":
        asyncio.run(close_stream())
    else:
        stream = Client(url, api_key, retry_timeout_seconds=0).create_stream(model="model", prompt_token_ids=[1])
        stream.read_text()
"""
HANDOVER_PROGRAM = """
import contextlib, sys, threading
from nobleflow.client import Client, ClusterUnreachableError
def hold_stream():
    threading.main_thread().join()
    print(*Client(sys.argv[2], sys.argv[3]).list_models(), flush=True)
    sys.stdin.read()
stream = Client(sys.argv[1], "key", retry_timeout_seconds=0).create_stream(model="model", prompt_token_ids=[1])
with contextlib.suppress(ClusterUnreachableError):
    stream.read_text()
threading.Thread(target=hold_stream).start()
"""


def encode_document(status, document):
    body = json.dumps(document).encode()
    head = b"HTTP/1.1 %d Status\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
    return head % (status, len(body)) + body


async def close_native_client(router):
    async with AsyncClient(router.url, API_KEY, retry_timeout_seconds=0) as client:
        read = asyncio.create_task(client.create_stream(**REQUEST).read_text())
        await wait_until(lambda: router.calls)
    await asyncio.gather(read, return_exceptions=True)


async def close_sdk(router):
    async with create_sdk([router.url], retry_timeout_seconds=0) as sdk:
        call = asyncio.create_task(sdk.chat.completions.create(**REQUEST, stream=True))
        await wait_until(lambda: router.calls)
    await asyncio.gather(call, return_exceptions=True)


@pytest.mark.parametrize("close_client", [close_native_client, close_sdk])
async def test_report_outlives_the_retry_timeout_its_client_and_its_event_loop(close_client):
    report_responses = [encode_response(503)]
    async with serve_responses([NO_RESPONSE], report_responses) as router:
        await asyncio.to_thread(asyncio.run, close_client(router))
        report_responses[0] = encode_response(204)
        refused_count = len(router.reports)

        await wait_until(lambda: len(router.reports) > refused_count, 30)

    assert set(router.reports) == {(CLOSE_PATH, router.calls[0][1])}


async def test_stream_that_another_thread_may_hold_is_reported_only_after_that_thread(routers):
    async with serve_responses([encode_response(502)]) as router:
        urls = [url.replace("127.0.0.1", "localhost") for url in (router.url, routers[0].url)]
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", HANDOVER_PROGRAM, *urls, API_KEY, stdin=pipe, stdout=pipe
        )
        line = await process.stdout.readline()  # The main thread and its exit handlers have ended.
        early_reports = list(router.reports)
        await process.communicate(b"")

    assert (line.decode().split(), early_reports) == ([MODEL.name], [])
    assert set(router.reports) == {(CLOSE_PATH, router.calls[0][1])}


@pytest.mark.parametrize("scenario", ["closed_stream", "open_stream"])
async def test_python_program_reports_at_its_exit_without_closing_its_client(scenario):
    async with serve_responses([encode_response(502)]) as router:
        url = router.url.replace("127.0.0.1", "localhost")  # A host name needs the executor.
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", PROGRAM, url, API_KEY, scenario)

        assert await process.wait() == 0
    assert set(router.reports) == {(CLOSE_PATH, router.calls[0][1])}


@pytest.mark.parametrize(("first_status", "report_count"), [(502, 1), (402, 0)])
async def test_native_refusal_is_reported_if_an_earlier_attempt_may_have_a_stream(first_status, report_count):
    async with serve_responses([encode_response(first_status), encode_response(402)]) as router:
        async with AsyncClient(router.url, API_KEY, hedge_after_seconds=None) as client:
            with pytest.raises(ApiError, match="402"):
                await client.create_stream(**REQUEST).read_text()
        await wait_until(lambda: len(router.reports) >= report_count)
    assert router.reports == [(CLOSE_PATH, router.calls[0][1])] * report_count


@pytest.mark.parametrize("is_background", [False, True])
async def test_request_without_a_read_is_withdrawn_and_a_later_read_has_a_new_key(monkeypatch, is_background):
    async with (
        serve_responses([encode_response(502)]) as router,
        AsyncClient(router.url, API_KEY, hedge_after_seconds=None, retry_timeout_seconds=0) as client,
    ):
        stream = client.create_stream(**REQUEST, background=is_background)
        for seconds in (600, 0, 600):
            monkeypatch.setattr("nobleflow.client.stream.UNREAD_REQUEST_SECONDS", seconds)
            with pytest.raises(ClusterUnreachableError):
                await stream.read_text()
            await asyncio.sleep(0.01)  # A timer of 0 s runs first.
        first_key, second_key, third_key = (key for _, key in router.calls)
        assert first_key == second_key and (third_key == first_key) == is_background
        if not is_background:
            assert set(await wait_until(lambda: router.reports, 30)) == {(CLOSE_PATH, first_key)}


async def test_read_after_a_withdrawal_sends_no_new_key_before_the_report_is_answered(monkeypatch):
    monkeypatch.setattr("nobleflow.client.stream.UNREAD_REQUEST_SECONDS", 0)
    monkeypatch.setattr("nobleflow.client.stream.RELEASE_SECONDS", 0, raising=False)
    report_responses = [encode_response(503)]
    async with (
        serve_responses([encode_response(502)], report_responses) as router,
        AsyncClient(router.url, API_KEY, hedge_after_seconds=None, retry_timeout_seconds=0) as client,
    ):
        stream, key_counts = client.create_stream(**REQUEST), []
        for status in (503, 503, 204):
            report_responses[0] = encode_response(status)
            with pytest.raises(ClusterUnreachableError):
                await stream.read_text()
            key_counts.append(len({key for _, key in router.calls}))
            await asyncio.sleep(0.01)  # A timer of 0 s runs first.

    assert key_counts == [1, 1, 2]


async def test_native_client_retries_after_the_429_of_a_proxy():
    async with (
        serve_responses([encode_response(429), encode_document(200, {"object": "list", "data": []})]) as router,
        AsyncClient(router.url, API_KEY) as client,
    ):
        assert await client.list_models() == []


@pytest.mark.parametrize(
    ("scenario", "expected"),
    [
        ("repeatRefusedReport", [503, 429, 204]),
        ("abortAfterTimeout", [204]),
        ("dropAfterTimeout", [204]),
        ("waitAfterTimeout", [204, 204]),
        ("waitAfterBackgroundTimeout", []),
        ("exitAfterTimeout", [204]),
        ("exitAfterRefusal", []),
        ("exitAfterLateReceipt", []),
        ("exitWithOwnKey", []),
    ],
)
async def test_javascript_stream_without_a_receipt_is_reported(scenario, expected):
    assert await run_script("native_reports.js", scenario=scenario) == [expected]


async def create_background_response(language, url):
    """Return the id or the error's status."""
    if language == "javascript":
        return (await run_script("background_call.js", url=url, api_key=API_KEY))[0]
    async with create_sdk([url], hedge_after_seconds=None) as sdk:
        try:
            responses = sdk.with_options(max_retries=2).responses
            return (await responses.create(model=MODEL.name, input="Hello", background=True)).id
        except openai.APIStatusError as error:
            return error.status_code


@pytest.mark.parametrize("language", ["python", "javascript"])
@pytest.mark.parametrize(
    ("first_status", "status", "code", "key_count"),
    [(502, 429, "overloaded", 1), (502, 408, "timeout", 1), (502, 429, "concurrency_limit", 2), (429, 429, None, 3)],
)
async def test_background_call_keeps_its_key_while_an_attempt_has_an_unknown_outcome(
    language, first_status, status, code, key_count
):
    responses = [
        encode_response(first_status),
        encode_document(status, {"error": {"code": code}}),
        encode_document(200, {"id": "receipt", "object": "response", "output": []}),
    ]
    async with serve_responses(responses) as router:
        assert await create_background_response(language, router.url) == "receipt"
    assert (len(router.calls), len(set(router.calls))) == (3, key_count)


@pytest.mark.parametrize(("delay_seconds", "expected"), [(8, "key"), (600, None)])
def test_only_a_prompt_retry_gets_the_key_of_a_timed_out_call(monkeypatch, delay_seconds, expected):
    monkeypatch.setattr(openai_call, "time", clock := Mock(monotonic=lambda: 0))
    request = httpx2.Request("POST", "http://router.invalid/v1/responses", headers={"X-Stainless-Retry-Count": "1"})
    (calls := openai_call.TimedOutCalls()).add_call(request, "key")
    clock.monotonic = lambda: delay_seconds

    assert calls.take_key(request) == expected


async def test_repeats_of_many_reports_have_a_bounded_concurrency(monkeypatch):
    monkeypatch.setattr(background_reports, "_BACKOFF_STEP_SECONDS", 0)
    open_rounds, open_counts = [], []

    async def send_round():
        open_rounds.append(None)
        open_counts.append(len(open_rounds))
        await asyncio.sleep(0.05)
        open_rounds.pop()
        return True

    for report in [background_reports.BackgroundReport(send_round, failed_round_count=1) for _ in range(100)]:
        await report.wait_for_end()

    assert len(open_counts) == 100 and max(open_counts) <= 16


async def test_javascript_repeats_are_bounded_and_let_the_program_exit():
    (result,) = await run_script("silent_reports.js")

    assert result["maxOpenCount"] == 16
    assert result["repeatCount"] < 160
