"""Every way of leaving a stream disconnects it, and only the end marker ends an iteration normally."""

import asyncio
import contextlib
import gc
import pickle
import subprocess
import sys
import threading
from functools import partial
from unittest.mock import Mock

import anyio
import openai
import pytest

from nobleflow.client import (
    ApiError,
    AsyncClient,
    Client,
    ClusterUnreachableError,
    NobleflowError,
    StreamInterruptedError,
    failover,
    loop_thread,
)
from nobleflow.client.openai import create_http_client
from nobleflow.protocol.errors import RequestError
from tests.support.javascript import SCRIPT_DIRECTORY, run_script
from tests.support.unit.clients import create_sdk, delay_acceptance, serve_truncating_proxy
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, REQUEST, serve_api

FORKING_PROGRAM = """
import os, signal, sys
from nobleflow.client import Client
with Client(*sys.argv[1:]) as client:
    client.list_models()
    if os.fork() == 0:
        signal.alarm(60)
    else:
        os.wait()
    print(len(client.list_models()))
"""


CLOSING_PARENT_PROGRAM = """
import os, sys, openai
from nobleflow.client import Client
from nobleflow.client.openai import create_http_client
url, api_key, model, kind = sys.argv[1:]
request = {"model": model, "messages": [{"role": "user", "content": "Hello"}]}
if kind == "native":
    client = Client(url, api_key)
    stream = client.create_stream(**request)
else:
    client = openai.OpenAI(api_key=api_key, http_client=create_http_client([url]))
    stream = client.chat.completions.create(**request, stream=True, extra_headers={"Idempotency-Key": "key"})
next(stream)
if os.fork():
    stream.close()
    print("closed", flush=True)
sys.stdin.read()
"""
# CPython runs signal handlers when a Python function starts and when a C function returns.
INTERRUPTED_PROGRAM = """
import contextlib, itertools, signal, sys
from nobleflow.client import Client
signal.alarm(90)
def raise_interrupt(frame, event, _):
    if event in ("call", "c_return") and frame.f_code.co_name != "<module>" and next(event_indexes) == interrupt_index:
        raise KeyboardInterrupt
url, api_key, model = sys.argv[1:]
with Client(url, api_key) as client:
    for interrupt_index in range(100):
        stream, text = client.create_stream(model=model, messages=[{"role": "user", "content": "Hello"}]), ""
        event_indexes = itertools.count()
        with contextlib.suppress(KeyboardInterrupt):
            sys.setprofile(raise_interrupt)
            text = next(stream).texts[0]
            sys.setprofile(None)
        print(text + stream.read_text(), end="")
"""
RETRYING_JAVASCRIPT_PROGRAM = """
import { createRouterPool, Failover } from "../nobleflow.js";
const routerUrls = ["http://first.test", "http://second.test"];
const failover = new Failover(createRouterPool({ routerUrls, retryTimeoutMs: 0 }));
for (const _ of [0, 1]) {
  failover.startWait();
  const triedUrls = new Set([failover.routerUrl]);
  while (await failover.selectNextRouter()) triedUrls.add(failover.routerUrl);
  console.log(String(triedUrls.size));
}
"""


@pytest.fixture(autouse=True)
def start_endless_answers_without_garbage_collection(stream_service):
    stream_service.set_answer("a", end_reason=None)
    gc.disable()
    yield
    gc.enable()


@pytest.fixture
async def client(routers):
    async with AsyncClient(routers[0].url, API_KEY, hedge_after_seconds=None, idle_timeout_seconds=600) as client:
        yield client


@pytest.fixture
def blocking_client(routers):
    with Client(routers[0].url, API_KEY, hedge_after_seconds=None, idle_timeout_seconds=600) as client:
        yield client


async def wait_for_reader_count(stream_service, expected_count):
    await wait_until(lambda: stream_service.streams and len(stream_service.streams[0].readers) == expected_count)


def finish_answer(stream_service):
    stream_service.streams[0].append_tokens("b")
    stream_service.streams[0].finish()


async def test_iteration_continues_after_a_cancelled_read(stream_service, client):
    iterator = aiter(client.create_stream(**REQUEST))
    assert (await anext(iterator)).text == "a"
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(iterator), 0.01)
    finish_answer(stream_service)
    assert [tokens.text async for tokens in iterator] == ["b"]


async def test_cancelled_read_text_loses_no_text(stream_service, client):
    stream = client.create_stream(**REQUEST)
    task = asyncio.create_task(stream.read_text())
    await wait_until(lambda: stream._received_count)
    task.cancel()
    await asyncio.wait([task])
    finish_answer(stream_service)
    assert await stream.read_text() == "ab"


async def test_interruption_is_raised_by_every_iteration(stream_service, client):
    stream_service.set_answer("a", end_reason="no_replacement")
    stream = client.create_stream(**REQUEST)
    for _ in range(2):
        with pytest.raises(StreamInterruptedError):
            await stream.read_text()


@pytest.mark.parametrize("kind", ["native", "transport"])
async def test_anyio_scope_disconnects(stream_service, routers, client, kind):
    async with create_sdk([routers[0].url]) as sdk:
        stream = client.create_stream(**REQUEST)
        async with anyio.create_task_group() as group:
            group.start_soon(stream.read_text if kind == "native" else lambda: sdk.chat.completions.create(**REQUEST))
            await wait_for_reader_count(stream_service, 1)
            group.cancel_scope.cancel()
        await wait_for_reader_count(stream_service, 0)


async def test_break_disconnects_and_the_next_loop_resumes(stream_service, client):
    stream = client.create_stream(**REQUEST)
    async for _ in stream:
        break
    await wait_for_reader_count(stream_service, 0)
    finish_answer(stream_service)
    assert await stream.read_text() == "b"


async def test_dropped_blocking_stream_disconnects(stream_service, blocking_client):
    assert await asyncio.to_thread(lambda: next(blocking_client.create_stream(**REQUEST)).text) == "a"
    await wait_for_reader_count(stream_service, 0)


@pytest.mark.parametrize("target", ["stream", "client"])
async def test_close_from_another_thread_ends_the_read(stream_service, blocking_client, target):
    stream = blocking_client.create_stream(**REQUEST)
    read = asyncio.create_task(asyncio.to_thread(stream.read_text))
    await wait_until(lambda: stream.receipt)
    (stream if target == "stream" else blocking_client).close()
    with pytest.raises(NobleflowError, match="closed"):
        await read
    await wait_for_reader_count(stream_service, 0)
    with pytest.raises(NobleflowError, match="closed"):
        next(stream)


async def test_blocking_client_works_in_both_processes_after_a_fork(routers):
    command = [sys.executable, "-c", FORKING_PROGRAM, routers[0].url, API_KEY]
    assert await asyncio.to_thread(subprocess.check_output, command) == b"1\n1\n"


@pytest.mark.parametrize("kind", ["native", "transport"])
async def test_forked_process_does_not_keep_a_closed_stream_connected(stream_service, routers, kind):
    command = [sys.executable, "-c", CLOSING_PARENT_PROGRAM, routers[0].url, API_KEY, MODEL.name, kind]
    process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        assert await process.stdout.readline() == b"closed\n"
        await wait_for_reader_count(stream_service, 0)
    finally:
        await process.communicate(b"")


async def test_reads_that_are_cancelled_before_any_hedge_leave_a_silent_router(stream_service, routers):
    async def read_briefly():
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(anext(stream), 1)

    async with serve_api() as silent_router, AsyncClient([silent_router.url, routers[0].url], API_KEY) as client:
        silent_router.stream_service.create_stream = Mock()
        stream = client.create_stream(**REQUEST)
        assert (await wait_until(read_briefly)).text == "a"


async def poll_stream(stream):
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(anext(stream), 0.05)


async def test_reads_that_are_shorter_than_a_reconnection_get_tokens(stream_service, client):
    delay_acceptance(stream_service, 0.3)
    stream = client.create_stream(**REQUEST)
    assert (await wait_until(partial(poll_stream, stream))).text == "a"


async def test_polled_stream_gives_up_while_all_routers_are_silent(stream_service, routers):
    stream_service.create_stream = Mock()
    async with AsyncClient(routers[0].url, API_KEY, retry_timeout_seconds=1) as client:
        with pytest.raises(ClusterUnreachableError):
            await wait_until(partial(poll_stream, client.create_stream(**REQUEST)))


@pytest.mark.parametrize("is_closed", [False, True])
async def test_stream_that_is_no_longer_polled_disconnects_and_loses_no_token(stream_service, client, is_closed):
    stream = client.create_stream(**REQUEST)
    await anext(stream)
    assert [await poll_stream(stream) for _ in range(5)] == [None] * 5
    stream_service.streams[0].append_tokens("b")
    if is_closed:
        await stream.aclose()
    await wait_for_reader_count(stream_service, 0)
    assert stream.next_offset == 1
    if not is_closed:
        stream_service.streams[0].finish()
        assert await stream.read_text() == "b"


def test_read_after_the_retry_timeout_tries_every_router_again():
    operation = failover.Failover(failover.RouterPool(["http://first.test", "http://second.test"], None, 3, 0))
    for _ in range(2):
        operation.start_wait()
        tried_urls = {operation.router_url}
        while operation.select_next_router() is not None:
            tried_urls.add(operation.router_url)
        assert tried_urls == set(operation.pool.urls)


async def test_javascript_read_after_the_retry_timeout_tries_every_router_again():
    command = ["node", "--input-type=module", "--eval", RETRYING_JAVASCRIPT_PROGRAM]
    assert await asyncio.to_thread(subprocess.check_output, command, cwd=SCRIPT_DIRECTORY) == b"2\n2\n"


def test_errors_survive_pickling():
    for error in (ApiError(402, "insufficient_balance", "empty"), StreamInterruptedError(3, "no_replacement", "none")):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


async def test_transports_resume_a_read_by_id_that_is_cut_before_its_first_event(stream_service, routers):
    stream_service.set_answer("a")
    receipt = (await routers[0].create_stream()).info.receipt
    async with serve_truncating_proxy(routers[0], 60) as urls, create_sdk(urls) as sdk:
        events = [event async for event in await sdk.responses.retrieve(receipt, stream=True, starting_after=3)]
    assert [event.type for event in events[-1:]] == ["response.completed"]
    async with serve_truncating_proxy(routers[0], 60) as urls:
        result = await run_script("disconnection.js", scenario="readById", urls=urls, api_key=API_KEY, receipt=receipt)
    assert result == [{"types": [event.type for event in events], "types_after_end": []}]


async def test_javascript_abort_in_the_loop_body_disconnects(routers):
    parameters = {"urls": [routers[0].url], "api_key": API_KEY, "request": REQUEST}
    result = await run_script("disconnection.js", scenario="abortInLoopBody", **parameters)
    assert result == [{"is_request_aborted": True, "error": "AbortError"}]


@pytest.mark.parametrize(("connection_seconds", "expected_to_continue"), [(61, True), (4, False)])
def test_only_a_lasting_connection_restarts_the_retry_timeout(monkeypatch, connection_seconds, expected_to_continue):
    class FakeTime:
        now = 0

        @classmethod
        def monotonic(cls):
            return cls.now

    monkeypatch.setattr(failover, "time", FakeTime)
    operation = failover.Failover(failover.RouterPool("http://router.test", None, 3, 60))
    for _ in range(20):
        delay_seconds = operation.select_next_router()
        FakeTime.now += connection_seconds
        operation.record_data()
    assert (delay_seconds is not None) == expected_to_continue


def interrupt_call(function, *, is_complete=True):
    """Raise in the wait for the loop's thread, as a signal handler does, before or after the operation is complete."""

    class InterruptedLock(threading.Semaphore):
        def acquire(self):
            monkeypatch.undo()
            if is_complete:
                super().acquire()
            raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(loop_thread, "_create_acquired_lock", lambda: InterruptedLock(0))
        with pytest.raises(KeyboardInterrupt):
            function()


@pytest.mark.parametrize("method", ["__next__", "read_text"])
@pytest.mark.parametrize("is_complete", [False, True])
async def test_interrupted_blocking_read_loses_no_token(stream_service, blocking_client, method, is_complete):
    def read_after_interrupt():
        stream = blocking_client.create_stream(**REQUEST)
        interrupt_call(getattr(stream, method), is_complete=is_complete)
        assert stream.done is None
        return "".join(tokens.text for tokens in stream)

    stream_service.set_answer("a", "b")
    assert await asyncio.to_thread(read_after_interrupt) == "ab"


async def test_blocking_read_continues_after_an_interrupt_at_any_call(stream_service, routers):
    stream_service.set_answer("a")
    command = [sys.executable, "-c", INTERRUPTED_PROGRAM, routers[0].url, API_KEY, MODEL.name]
    assert await asyncio.to_thread(subprocess.check_output, command) == b"a" * 100


async def test_iteration_after_a_cancelled_read_text_loses_no_token(stream_service, client):
    stream = client.create_stream(**REQUEST)
    task = asyncio.create_task(stream.read_text())
    await wait_until(lambda: stream._received_count)
    task.cancel()
    await asyncio.wait([task])
    assert stream.next_offset == 0
    finish_answer(stream_service)
    assert [tokens.text async for tokens in stream] == ["a", "b"]


async def test_javascript_iteration_after_a_failed_read_text_loses_no_token():
    parameters = {"urls": ["http://router.test"], "api_key": API_KEY}
    result = await run_script("disconnection.js", scenario="iterateAfterFailedReadText", **parameters)
    assert result == [{"error": "ClusterUnreachableError", "next_offset": 0, "offsets": [0, 1]}]


async def test_transport_call_that_is_interrupted_as_its_response_arrives_is_closed(stream_service, routers):
    with openai.OpenAI(api_key=API_KEY, http_client=create_http_client([routers[0].url])) as sdk:
        await asyncio.to_thread(interrupt_call, partial(sdk.chat.completions.create, **REQUEST, stream=True))
        assert stream_service.closed_receipts == [stream_service.streams[0].info.receipt]


@pytest.mark.parametrize("is_backing_off", [False, True])
async def test_close_ends_a_read_of_the_transport_and_is_reported(stream_service, routers, monkeypatch, is_backing_off):
    async def read_chunks():
        async for chunk in stream:
            texts.append(chunk.choices[0].delta.content)

    monkeypatch.setattr(failover.Failover, "select_next_router", select_next_router := Mock(return_value=600))
    async with create_sdk([routers[0].url]) as sdk:
        stream, texts = await sdk.chat.completions.create(**REQUEST, stream=True), []
        read = asyncio.create_task(read_chunks())
        await wait_until(lambda: "a" in texts)
        if is_backing_off:
            stream_service.refusal = RequestError("unavailable", "no quorum")
            stream_service.streams[0].fail_readers()
            await wait_until(lambda: select_next_router.called)
        await stream.close()
        stream_service.refusal = None
        with pytest.raises(openai.APIConnectionError):
            await asyncio.wait_for(read, 30)
        await wait_until(lambda: stream_service.closed_receipts)


async def test_javascript_abort_during_the_backoff_throws_and_is_reported_after_the_outage():
    result = await run_script("disconnection.js", scenario="abortDuringBackoff", urls=["http://router.test"])
    assert result == [{"error": "AbortError", "paths": ["/v1/streams/receipt/cancel"] * 2}]


@pytest.mark.parametrize(
    ("body_bytes", "is_hedged", "expected_seconds"),
    [(16_000, False, [6.25]), (128_000, False, [8, 26]), (8000, True, [6.125]), (16_000, True, [6.25, 26])],
)
class TestShortRetryTimeoutAllowsOneSlowUpload:
    def test_python(self, monkeypatch, body_bytes, is_hedged, expected_seconds):
        timeouts = []
        monkeypatch.setattr(failover, "time", Mock(monotonic=lambda: sum(timeouts)))
        operation = failover.Failover(failover.RouterPool("http://router.test", 1.2, 3, 2), body_bytes)
        while not timeouts or operation.select_next_router() is not None:
            operation.start_wait()
            if is_hedged:
                operation.record_late_hedge("http://router.test", is_refused=False)
            timeouts.append(operation.response_timeout_seconds)
        assert timeouts == expected_seconds

    async def test_javascript(self, body_bytes, is_hedged, expected_seconds):
        parameters = {"urls": ["http://router.test"], "body_bytes": body_bytes, "is_hedged": is_hedged}
        assert await run_script("disconnection.js", scenario="listAttemptTimeouts", **parameters) == [expected_seconds]


async def test_transport_stream_that_is_closed_at_its_last_chunk_ends_normally(stream_service, routers):
    def list_finish_reasons():
        with openai.OpenAI(api_key=API_KEY, http_client=create_http_client([routers[0].url])) as sdk:
            for chunk in (stream := sdk.chat.completions.create(**REQUEST, stream=True)):
                if finish_reason := chunk.choices[0].finish_reason:
                    yield finish_reason
                    stream.close()

    stream_service.set_answer("a")
    assert await asyncio.to_thread(list, list_finish_reasons()) == ["stop"]


async def test_blocking_read_continues_if_another_thread_has_taken_its_tokens(stream_service, blocking_client):
    stream, loop = blocking_client.create_stream(**REQUEST), asyncio.get_running_loop()

    def lose_tokens():
        del stream._stream._take_tokens
        stream._stream._take_tokens()
        loop.call_soon_threadsafe(finish_answer, stream_service)

    stream._stream._take_tokens = lose_tokens
    assert await asyncio.to_thread(lambda: [tokens.text for tokens in stream]) == ["b"]


@pytest.mark.parametrize("is_read_cancelled", [False, True])
async def test_closing_the_sdk_reports_its_open_streams(stream_service, routers, is_read_cancelled):
    async def read_chunks():
        async for chunk in stream:
            chunks.append(chunk)

    async with create_sdk([routers[0].url]) as sdk:
        stream, chunks = await sdk.chat.completions.create(**REQUEST, stream=True), []
        if is_read_cancelled:
            read = asyncio.create_task(read_chunks())
            await wait_until(lambda: chunks)
            read.cancel()

    assert stream_service.closed_receipts == [stream_service.streams[0].info.receipt]


def test_transport_can_be_imported_after_the_main_thread_has_ended():
    program = """
import threading
def import_transport():
    threading.main_thread().join()
    import nobleflow.client.openai
    print("imported")
threading.Thread(target=import_transport).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], timeout=120) == b"imported\n"
