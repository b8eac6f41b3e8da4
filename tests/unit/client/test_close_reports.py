"""The SDK transports report every call that may have an unfinished stream, however it ends."""

import asyncio
import gc
import json

import openai
import pytest

from nobleflow.client import AsyncClient, NobleflowError
from nobleflow.client import openai as transport
from nobleflow.client.attempts import EventAttempt
from nobleflow.client.close_reports import CloseReports
from nobleflow.protocol.errors import LEDGER_OVERLOAD_MESSAGE
from tests.support.javascript import run_script
from tests.support.transport_calls import LANGUAGES, TIMEOUT_ERRORS, Call, run_calls
from tests.support.unit.clients import (
    CANCEL_PATH,
    CLOSE_PATH,
    NO_RESPONSE,
    OPEN_STREAM,
    REQUEST,
    create_sdk,
    encode_response,
    serve_responses,
)
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL

with_both_languages = pytest.mark.parametrize("language", LANGUAGES)

CUT_STREAM = OPEN_STREAM + b"data:"


def get_first_key(router):
    return router.calls[0][1]


@with_both_languages
@pytest.mark.parametrize("stream", [False, True])
async def test_timeout_is_reported_to_another_router_before_the_program_ends(language, stream):
    async with serve_responses([NO_RESPONSE], [NO_RESPONSE]) as silent_router, serve_responses([NO_RESPONSE]) as router:
        call = Call(stream=stream, timeout_seconds=2, max_retries=0)
        results = await run_calls(language, [silent_router.url, router.url], API_KEY, MODEL.name, call)
    assert (results, router.reports) == ([TIMEOUT_ERRORS[language]], [(CLOSE_PATH, get_first_key(silent_router))])


@with_both_languages
@pytest.mark.parametrize(("first_status", "report_count"), [(503, 1), (402, 0)])
async def test_refusal_is_reported_if_an_earlier_attempt_may_have_a_stream(language, first_status, report_count):
    async with serve_responses([encode_response(first_status), encode_response(402)]) as router:
        await run_calls(language, [router.url], API_KEY, MODEL.name, Call())
    assert router.reports == [(CLOSE_PATH, get_first_key(router))] * report_count


@with_both_languages
async def test_stream_that_fails_after_the_retry_timeout_stays_resumable(language):
    async with serve_responses([CUT_STREAM, encode_response(503)]) as router:
        await run_calls(language, [router.url], API_KEY, MODEL.name, Call(stream=True), retry_timeout_seconds=0)
    assert get_first_key(router) and router.reports == []


@with_both_languages
async def test_stream_without_a_receipt_is_reported_after_the_retry_timeout(language):
    async with serve_responses([encode_response(503)]) as router:
        await run_calls(language, [router.url], API_KEY, MODEL.name, Call(stream=True), retry_timeout_seconds=0)
    assert router.reports == [(CLOSE_PATH, get_first_key(router))]
    assert "nobleflow-attempt" in router.last_headers  # Only then is an answer that has ended refunded.


async def test_answered_python_report_goes_to_no_other_router(monkeypatch):
    monkeypatch.setattr(transport, "_REPORT_HEDGE_SECONDS", 600)
    async with serve_responses([OPEN_STREAM]) as first, serve_responses([OPEN_STREAM]) as second:
        async with create_sdk([first.url, second.url], hedge_after_seconds=None) as sdk:
            await (await sdk.chat.completions.create(**REQUEST, stream=True)).close()
        assert [path for path, _ in first.reports + second.reports] == [CANCEL_PATH]


async def test_answered_javascript_report_goes_to_no_other_router():
    assert await run_script("close_reports.js") == [["/v1/chat/completions", CANCEL_PATH]]


@with_both_languages
@pytest.mark.parametrize("status", [429, 503])
async def test_refused_report_is_repeated_before_the_program_ends(language, status):
    async with serve_responses([OPEN_STREAM], [encode_response(status), encode_response(204)]) as router:
        await run_calls(language, [router.url], API_KEY, MODEL.name, Call(stream=True, closes_at_once=True))
    assert router.reports == [(CANCEL_PATH, get_first_key(router))] * 2


@with_both_languages
async def test_retries_of_a_non_streaming_call_share_one_key_and_one_report(language):
    async with serve_responses([NO_RESPONSE]) as router:
        await run_calls(language, [router.url], API_KEY, MODEL.name, Call(timeout_seconds=2, max_retries=1))
    assert (router.calls, router.reports) == ([router.calls[0]] * 2, [(CLOSE_PATH, get_first_key(router))])


async def test_retry_window_of_an_earlier_timeout_does_not_report_a_later_one():
    async def send_retry(retry_count):
        headers = {"X-Stainless-Retry-Count": str(retry_count)}
        with pytest.raises(openai.APITimeoutError):
            await sdk.chat.completions.create(**REQUEST, stream=True, timeout=1, extra_headers=headers)

    async with serve_responses([NO_RESPONSE]) as router, create_sdk([router.url]) as sdk:
        await send_retry(0)
        for retry_count in 1, 2:
            await asyncio.sleep(transport._RETRY_WINDOW_SECONDS / 2)
            await send_retry(retry_count)
        assert (len(set(router.calls)), router.reports) == (1, [])


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("is_blocking", [False, True])
async def test_closing_the_sdk_ends_and_reports_a_call_without_a_response(stream, is_blocking):
    async with serve_responses([NO_RESPONSE]) as router:
        if is_blocking:
            http_client = transport.create_http_client([router.url])
            sdk = openai.OpenAI(api_key=API_KEY, base_url=router.url, http_client=http_client)
            call = asyncio.to_thread(sdk.chat.completions.create, **REQUEST, stream=stream, timeout=30)
        else:
            sdk = create_sdk([router.url])
            call = sdk.chat.completions.create(**REQUEST, stream=stream)
        task = asyncio.create_task(call)
        await wait_until(lambda: router.calls)
        await (asyncio.to_thread(sdk.close) if is_blocking else sdk.close())
        assert router.reports == [(CLOSE_PATH, get_first_key(router))]
        with pytest.raises(openai.APIConnectionError, match="Connection error"):
            await task


@pytest.mark.parametrize(
    ("options", "report_count"),
    [({}, 1), ({"background": True}, 0), ({"extra_headers": {"Idempotency-Key": "key"}}, 0)],
)
async def test_cancelled_call_is_reported_unless_the_application_can_repeat_it(options, report_count):
    async with serve_responses([NO_RESPONSE]) as router, create_sdk([router.url]) as sdk:
        task = asyncio.create_task(sdk.responses.create(model=MODEL.name, input="Hello", **options))
        await wait_until(lambda: router.calls)
        task.cancel()
    assert router.reports == [(CLOSE_PATH, get_first_key(router))] * report_count


async def test_call_that_the_shutdown_of_its_event_loop_cancels_is_reported():
    async def start_call():
        sdk = create_sdk([silent_router.url, router.url])
        task = asyncio.create_task(sdk.chat.completions.create(**REQUEST, stream=True))
        await wait_until(lambda: silent_router.calls)
        return task

    async with serve_responses([NO_RESPONSE], [NO_RESPONSE]) as silent_router, serve_responses([NO_RESPONSE]) as router:
        assert (await asyncio.to_thread(asyncio.run, start_call())).cancelled()
    assert router.reports == [(CLOSE_PATH, get_first_key(silent_router))]


async def test_garbage_collected_stream_is_reported():
    def collect_reports():
        gc.collect()
        return router.reports

    async with serve_responses([OPEN_STREAM]) as router, create_sdk([router.url]) as sdk:
        await sdk.chat.completions.create(**REQUEST, stream=True)
        assert await wait_until(collect_reports) == [(CANCEL_PATH, get_first_key(router))]


async def test_stream_that_is_garbage_collected_just_before_the_close_is_reported():
    async with serve_responses([OPEN_STREAM]) as router, create_sdk([router.url]) as sdk:
        await sdk.chat.completions.create(**REQUEST, stream=True)
        open_streams = sdk._client._transport._streams
        await wait_until(lambda: gc.collect() >= 0 and not open_streams)
    assert router.reports == [(CANCEL_PATH, get_first_key(router))]


async def test_native_stream_reports_its_close_although_its_read_was_just_cancelled():
    async with serve_responses([NO_RESPONSE]) as router, AsyncClient(router.url, API_KEY) as client:
        stream = client.create_stream(**REQUEST, max_tokens=10)
        read = asyncio.create_task(stream.read_text())
        await wait_until(lambda: router.calls)
        read.cancel()
        await stream.aclose()
        with pytest.raises(asyncio.CancelledError):
            await read

        assert await wait_until(lambda: router.reports) == [(CLOSE_PATH, get_first_key(router))]


def encode_unavailable(message):
    body = json.dumps({"error": {"code": "unavailable", "message": message}}).encode()
    return b"HTTP/1.1 503 Status\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)


@pytest.mark.parametrize(
    ("first_response", "report_count"),
    [
        pytest.param(encode_unavailable(LEDGER_OVERLOAD_MESSAGE), 0, id="shed"),
        pytest.param(encode_response(429), 0, id="overloaded"),
        pytest.param(encode_unavailable("no quorum"), 1, id="unavailable"),
        pytest.param(encode_response(502), 1, id="proxy_error"),
    ],
)
async def test_native_stream_is_not_reported_if_every_attempt_was_rejected(first_response, report_count):
    async with serve_responses([first_response, encode_unavailable(LEDGER_OVERLOAD_MESSAGE)]) as router:
        async with AsyncClient(router.url, API_KEY, hedge_after_seconds=None, retry_timeout_seconds=0.1) as client:
            async with client.create_stream(**REQUEST, max_tokens=10) as stream:
                with pytest.raises(NobleflowError):
                    await stream.read_text()
            await wait_until(lambda: len(router.reports) >= report_count)
        assert len(router.reports) == report_count


async def test_native_stream_disconnects_before_it_reports_its_close(monkeypatch):
    async def close_attempt(attempt):
        await close_connection(attempt)
        events.append("disconnection")

    async def send_report(*_):
        events.append("report")
        return True

    events, close_connection = [], EventAttempt.aclose
    monkeypatch.setattr(EventAttempt, "aclose", close_attempt)
    monkeypatch.setattr(CloseReports, "_send_report", send_report)
    async with serve_responses([NO_RESPONSE]) as router, AsyncClient(router.url, API_KEY) as client:
        stream = client.create_stream(**REQUEST, max_tokens=10)
        read = asyncio.create_task(stream.read_text())
        await wait_until(lambda: router.calls)
        await stream.aclose()
        with pytest.raises(NobleflowError, match="closed before its end"):
            await read
        await wait_until(lambda: "report" in events)

    assert events == ["disconnection", "report"]


async def test_close_reports_many_calls_beside_a_silent_router(monkeypatch):
    monkeypatch.setattr(transport, "_MAX_HEDGED_REPORTS", 2)
    async with serve_responses([OPEN_STREAM], [NO_RESPONSE]) as silent_router, serve_responses([OPEN_STREAM]) as router:
        async with create_sdk([silent_router.url, router.url], idle_timeout_seconds=1.5) as sdk:
            streams = [await sdk.chat.completions.create(**REQUEST, stream=True) for _ in range(3)]
        assert len({key for _, key in router.reports}) == len(streams)


async def test_clients_that_close_together_report_beside_a_silent_router(monkeypatch):
    monkeypatch.setattr(transport, "_MAX_HEDGED_REPORTS", 2)
    async with serve_responses([OPEN_STREAM], [NO_RESPONSE]) as silent_router, serve_responses([OPEN_STREAM]) as router:
        sdks = [create_sdk([silent_router.url, router.url], idle_timeout_seconds=1.5) for _ in range(2)]
        streams = [await sdk.chat.completions.create(**REQUEST, stream=True) for sdk in sdks * 2]
        await asyncio.gather(*(sdk.close() for sdk in sdks))
        assert len({key for _, key in router.reports}) == len(streams)


async def test_close_waits_for_a_hedge_that_reports_of_another_client_have_delayed(monkeypatch):
    send_report, other_tasks = transport._send_report, set(range(40))

    async def send_slow_report(client, request):
        if request.url.port == int(router.url.rpartition(":")[2]):
            await asyncio.sleep(1.2)
        return await send_report(client, request)

    async def finish_other_reports():
        await wait_until(lambda: silent_router.reports)
        await asyncio.sleep(0.4)
        transport._reporting_tasks.difference_update(other_tasks)

    monkeypatch.setattr(transport, "_send_report", send_slow_report)
    monkeypatch.setattr(transport, "_reporting_tasks", set(other_tasks))
    async with serve_responses([OPEN_STREAM], [NO_RESPONSE]) as silent_router, serve_responses([OPEN_STREAM]) as router:
        sdk = create_sdk([silent_router.url, router.url], hedge_after_seconds=30, idle_timeout_seconds=30)
        stream = await sdk.chat.completions.create(**REQUEST, stream=True)
        await asyncio.gather(sdk.close(), finish_other_reports())

    assert stream.response.is_success and len(router.reports) == 1


async def test_close_waits_for_many_slow_reports_and_does_not_multiply_them(monkeypatch):
    send_report, requests = transport._send_report, []

    async def send_slow_report(client, request):
        requests.append(request)
        await asyncio.sleep(1.2)
        return await send_report(client, request)

    monkeypatch.setattr(transport, "_send_report", send_slow_report)
    monkeypatch.setattr(transport, "_SECONDS_PER_REPORT", 1, raising=False)  # The result must not depend on the CPU.
    async with serve_responses([OPEN_STREAM]) as first, serve_responses([OPEN_STREAM]) as second:
        async with create_sdk([first.url, second.url]) as sdk:
            streams = [await sdk.chat.completions.create(**REQUEST, stream=True) for _ in range(80)]
        reported_keys = {key for _, key in first.reports + second.reports}
    assert len(reported_keys) == len(streams) and len(requests) <= len(streams) + 32
