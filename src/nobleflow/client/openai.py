"""HTTP clients for the OpenAI SDK, version 3 or newer, whose requests continue on another router when theirs fails.

    client = openai.OpenAI(api_key=api_key, http_client=create_http_client(router_urls))

Every request goes to the routers, whatever the SDK's `base_url`. See docs/openai.md.
"""

import asyncio
import atexit
import contextlib
import itertools
import os
import ssl
import threading
import weakref
from collections import deque
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import cache, partial
from typing import TypedDict, Unpack

import httpx2

from nobleflow.client.failover import (
    DEFAULT_HEDGE_AFTER_SECONDS,
    DEFAULT_IDLE_TIMEOUT_SECONDS,
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    RouterPool,
)
from nobleflow.client.hedging import HedgedReader
from nobleflow.client.loop_thread import LoopThread
from nobleflow.client.openai_call import OpenAiCall, RefusedRequestError, TimedOutCalls, is_event_stream

WHOLE_ANSWER_HEDGE_SECONDS = 10.0
"""A request that does not stream is silent until its end, like a paused router. After this it also goes elsewhere."""

_RETRY_WINDOW_SECONDS = 10.0
"""The SDK waits at most 8 s before it repeats a call that got no response."""
_CLOSE_TIMEOUT_SECONDS = 1.0
_REPORT_HEDGE_SECONDS = 0.25
"""An unanswered report then also goes to the next router, so that several fit in `_CLOSE_TIMEOUT_SECONDS`."""
_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)

_ReadResult = httpx2.Response | list[bytes] | None
"""First the response, then the events that each part of its body completes, and None at its end."""

_report_tasks: set[asyncio.Task[None]] = set()
"""The event loop keeps only weak references to its tasks."""
_starting_calls: dict[asyncio.Future[None], asyncio.Task[object] | None] = {}
"""Each future is done once its task's call has a response or a report."""
_blocking_reports: dict[asyncio.Task[None], tuple[asyncio.Event, threading.Thread]] = {}
"""The entries of `RouterTransport._close_reports` that belong to blocking calls, each with the caller's thread."""


class TransportOptions(TypedDict, total=False):
    hedge_after_seconds: float | None
    idle_timeout_seconds: float
    retry_timeout_seconds: float
    ssl_context: ssl.SSLContext | None
    proxy: str | None


def create_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.Client:
    return httpx2.Client(transport=RouterTransport(router_urls, **options))


def create_async_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.AsyncClient:
    return httpx2.AsyncClient(transport=RouterTransport(router_urls, **options))


class RouterTransport(httpx2.BaseTransport, httpx2.AsyncBaseTransport):
    def __init__(
        self,
        router_urls: Sequence[str],
        *,
        hedge_after_seconds: float | None = DEFAULT_HEDGE_AFTER_SECONDS,
        idle_timeout_seconds: float = DEFAULT_IDLE_TIMEOUT_SECONDS,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        ssl_context: ssl.SSLContext | None = None,
        proxy: str | None = None,
    ) -> None:
        """The options are those of `nobleflow.client.AsyncClient`. The last two default to the environment's."""
        self._pool = RouterPool(router_urls, hedge_after_seconds, idle_timeout_seconds, retry_timeout_seconds)
        self._timed_out_calls = TimedOutCalls()
        self._close_reports: dict[asyncio.Task[None], asyncio.Event] = {}
        """Each task reports a call that ended without a response. Its event ends the wait for the SDK's retry."""
        self._streams: weakref.WeakKeyDictionary[_EventStream, asyncio.AbstractEventLoop] = weakref.WeakKeyDictionary()
        self._create_client = partial(
            httpx2.AsyncClient,
            verify=ssl_context or httpx2.create_ssl_context(),
            proxy=proxy,
            limits=_LIMITS,
            follow_redirects=True,
        )
        self._async_client = self._create_client()
        self._blocking_clients: dict[int, tuple[LoopThread, httpx2.AsyncClient]] = {}
        """By process id, because a forked process has neither the thread nor connections of its own."""

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        if (pid := os.getpid()) not in self._blocking_clients:
            self._blocking_clients.setdefault(pid, (_start_shared_thread(pid), self._create_client()))
        thread, client = self._blocking_clients[pid]
        events: _EventStream | None = None
        calling_thread = threading.current_thread()

        async def start_call() -> httpx2.Response:
            nonlocal events
            response, events = await self._start_call(client, request, calling_thread)
            return _wrap_response(response, _BlockingEventStream(thread, events) if events else None)

        async def close_events() -> None:
            if events:
                await events.aclose()

        try:
            return thread.run_operation(start_call())
        except BaseException:
            thread.run_cleanup(close_events())  # A signal handler may have raised just as the response arrived.
            raise

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        return _wrap_response(*await self._start_call(self._async_client, request))

    def close(self) -> None:
        if entry := self._blocking_clients.pop(os.getpid(), None):
            thread, client = entry
            thread.run_cleanup(self._close_client(client))

    async def aclose(self) -> None:
        await self._close_client(self._async_client)

    async def _close_client(self, client: httpx2.AsyncClient) -> None:
        try:
            await _wait_for_cancelled_calls()
            streams = [stream for stream, loop in self._streams.copy().items() if loop is asyncio.get_running_loop()]
            closures = {asyncio.create_task(stream.aclose()): asyncio.Event() for stream in streams}
            await _finish_reports(self._close_reports | closures)
        finally:
            await client.aclose()

    async def _start_call(
        self, client: httpx2.AsyncClient, request: httpx2.Request, calling_thread: threading.Thread | None = None
    ) -> tuple[httpx2.Response, "_EventStream | None"]:
        call = OpenAiCall(self._pool, self._timed_out_calls, request)
        events = _EventStream(client, call)
        completion = asyncio.get_running_loop().create_future()
        _starting_calls[completion] = asyncio.current_task()
        try:
            response = await events.read_response()
        except (Exception, asyncio.CancelledError) as error:
            if call.may_have_unknown_stream:
                is_final = asyncio.Event()
                if not isinstance(error, httpx2.TransportError):
                    is_final.set()
                task = asyncio.create_task(_report_close(client, call, is_final))
                self._close_reports[task] = is_final
                task.add_done_callback(self._close_reports.pop)
                if calling_thread:
                    _blocking_reports[task] = is_final, calling_thread
                    task.add_done_callback(_blocking_reports.pop)
            raise
        finally:
            del _starting_calls[completion]
            completion.set_result(None)
        if is_event_stream(response):
            self._streams[events] = asyncio.get_running_loop()
        return response, events if is_event_stream(response) else None


@cache
def _start_shared_thread(pid: int) -> LoopThread:
    """All transports of a process share one thread, since frameworks create many and close none."""
    thread = LoopThread()
    # The handlers of `atexit` run after the shutdown of the executor that resolves host names.
    with contextlib.suppress(RuntimeError):  # The main thread has already ended.
        import concurrent.futures.thread  # noqa: F401  Its exit handler must be registered first.

        getattr(threading, "_register_atexit", atexit.register)(_finish_reports_at_exit, thread)
    return thread


def _finish_reports_at_exit(thread: LoopThread) -> None:
    """A thread that outlives the main one may still retry its call, so its report is not sent early."""

    async def finish_reports() -> None:
        await _wait_for_cancelled_calls()
        running_threads = set(threading.enumerate()) - {threading.main_thread()}
        entries = _blocking_reports.items()
        await _finish_reports({task: event for task, (event, caller) in entries if caller not in running_threads})

    thread.run_cleanup(finish_reports())


async def _wait_for_cancelled_calls() -> None:
    """After KeyboardInterrupt, the cancelled call has yet to add its report."""
    loop, calls = asyncio.get_running_loop(), _starting_calls.copy().items()
    if futures := [future for future, task in calls if task and task.cancelling() and future.get_loop() is loop]:
        await asyncio.wait(futures, timeout=_CLOSE_TIMEOUT_SECONDS)


async def _finish_reports(reports: dict[asyncio.Task[None], asyncio.Event]) -> None:
    """Send those of `reports` that belong to the running loop, without waiting for the SDK's retries."""
    tasks = [task for task in reports if task.get_loop() is asyncio.get_running_loop()]
    for task in tasks:
        reports[task].set()
    try:
        if tasks:
            await asyncio.wait(tasks, timeout=_CLOSE_TIMEOUT_SECONDS)
    finally:
        for task in tasks:
            task.cancel()


def _wrap_response(response: httpx2.Response, events: "_EventStream | _BlockingEventStream | None") -> httpx2.Response:
    body = events or httpx2.ByteStream(response.content)
    return httpx2.Response(response.status_code, headers=response.headers, stream=body)


async def _send_request(client: httpx2.AsyncClient, request: httpx2.Request, *, is_streaming: bool) -> httpx2.Response:
    try:
        return await client.send(request, stream=is_streaming)
    except AttributeError as error:
        # uvloop has no socket for a connection that was reset just after its handshake, and AnyIO does not expect that.
        if error.obj is not None or error.name != "getpeername":
            raise
        raise httpx2.ConnectError("the connection was reset", request=request) from error


async def _report_close(client: httpx2.AsyncClient, call: OpenAiCall, is_final: asyncio.Event) -> None:
    requests: list[httpx2.Request] = []
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RETRY_WINDOW_SECONDS):
                await is_final.wait()
        requests += call.list_close_reports()
        await _send_report(client, call, requests)
    except asyncio.CancelledError:  # `asyncio.run` cancels the remaining tasks, and then waits for them.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CLOSE_TIMEOUT_SECONDS):
                await _send_until_answered(client, requests or list(call.list_close_reports()))
        raise


async def _send_report(client: httpx2.AsyncClient, call: OpenAiCall, requests: list[httpx2.Request]) -> None:
    """Try each router once. If none answers, repeat that in the background until the retry timeout."""

    async def repeat_report() -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(call.failover.pool.retry_timeout_seconds):
                for delay_seconds in itertools.count(1):
                    await asyncio.sleep(delay_seconds)
                    if await _send_until_answered(client, requests):
                        return

    if requests and not await _send_until_answered(client, requests):
        task = asyncio.create_task(repeat_report())
        _report_tasks.add(task)
        task.add_done_callback(_report_tasks.discard)


async def _send_until_answered(client: httpx2.AsyncClient, requests: list[httpx2.Request]) -> bool:
    """Return whether a router has answered or `client` is closed."""

    async def send_to_router(request: httpx2.Request) -> bool:
        try:
            return client.is_closed or (await _send_request(client, request, is_streaming=False)).status_code < 500
        except httpx2.TransportError:
            return False

    unsent_requests = deque(requests)
    pending: set[asyncio.Task[bool]] = set()
    try:
        while unsent_requests or pending:
            if unsent_requests:
                pending.add(asyncio.create_task(send_to_router(unsent_requests.popleft())))
            timeout_seconds = _REPORT_HEDGE_SECONDS if unsent_requests else None
            done, pending = await asyncio.wait(pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
            if any(task.result() for task in done):
                return True
        return False
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)


class _Attempt:
    def __init__(self, client: httpx2.AsyncClient, call: OpenAiCall, router_url: str) -> None:
        self._client = client
        self._call = call
        self._request = call.build_attempt(router_url)
        self._response: httpx2.Response | None = None
        self._incomplete_event = b""

    async def read(self) -> _ReadResult:
        if self._response is None:
            self._response = await _send_request(self._client, self._request, is_streaming=True)
            if not is_event_stream(self._response):
                await self._response.aread()
            self._call.check_response(self._request, self._response)
            self._body = self._response.aiter_bytes()
            return self._response
        if (data := await anext(self._body, None)) is None:
            return None
        *events, self._incomplete_event = (self._incomplete_event + data).split(b"\n\n")
        return events

    async def aclose(self) -> None:
        if self._response is not None:
            await self._response.aclose()


class _EventStream(httpx2.AsyncByteStream):
    def __init__(self, client: httpx2.AsyncClient, call: OpenAiCall) -> None:
        self._client = client
        self._call = call
        self._reader: HedgedReader[_ReadResult] = HedgedReader(call.failover, partial(_Attempt, client, call))
        self._events: deque[bytes] = deque()
        self._read_lock = asyncio.Lock()
        self._read_scope: asyncio.Timeout | None = None
        """Set during a read. `aclose` ends that read, and any backoff in it, by letting it expire."""
        self._is_closed = self._has_last_event = False
        self._closure: asyncio.Task[None] | None = None

    async def read_response(self) -> httpx2.Response:
        """Return the first event stream or complete response that needs no retry."""
        while True:
            try:
                if self._call.awaits_whole_answer:
                    response = await self._reader.read_without_keepalives(WHOLE_ANSWER_HEDGE_SECONDS)
                else:
                    response = await self._reader.read(self._call.hedge_after_seconds)
            except RefusedRequestError as refusal:
                self._call.record_response(refusal.response)
                return refusal.response
            except httpx2.TransportError as error:
                await asyncio.sleep(self._call.handle_failure(error))
            else:
                assert isinstance(response, httpx2.Response)
                self._call.record_response(response)
                return response

    async def read_event(self) -> bytes:
        """Return the next complete event, so that a cut one is never passed on. The result is empty at the end."""
        async with self._read_lock:
            if not self._is_closed:
                try:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(None) as self._read_scope:
                            return await self._read_event()
                finally:
                    self._read_scope = None
        if (event := self._take_event()) or self._has_last_event:  # Without the transport, the SDK has buffered these.
            return event
        raise httpx2.ReadError("the stream was closed before its end")

    def _take_event(self) -> bytes:
        while self._events:
            is_new = self._call.record_event(event := self._events.popleft())
            self._has_last_event |= is_new and self._call.is_finished
            if is_new:
                return event + b"\n\n"
        return b""

    async def _read_event(self) -> bytes:
        call = self._call
        while True:
            try:
                if event := self._take_event():
                    return event
                result = await self._reader.read(call.hedge_after_seconds)
                if result is None:
                    call.receive_end_of_body()
                    return b""
                if isinstance(result, list):
                    self._events.extend(result)
            except httpx2.TransportError as error:
                self._events.clear()
                await self._reader.aclose()
                if call.is_finished:
                    return b""
                await asyncio.sleep(call.handle_failure(error))

    async def __aiter__(self) -> AsyncIterator[bytes]:
        while event := await self.read_event():
            yield event

    async def aclose(self) -> None:
        self._is_closed = True
        if self._read_scope and not self._read_scope.expired():
            self._read_scope.reschedule(0)
        # A server that cancels its handler when its own client leaves must not interrupt the cancellation.
        self._closure = self._closure or asyncio.create_task(self._close_and_cancel())
        if not self._closure.done():
            await asyncio.shield(self._closure)

    async def _close_and_cancel(self) -> None:
        async with self._read_lock:
            await self._reader.aclose()
        await _send_report(self._client, self._call, list(self._call.list_cancellations()))


class _BlockingEventStream(httpx2.SyncByteStream):
    def __init__(self, thread: LoopThread, events: _EventStream) -> None:
        self._thread = thread
        self._events = events

    def __iter__(self) -> Iterator[bytes]:
        while event := self._thread.run_operation(self._events.read_event()):
            yield event

    def close(self) -> None:
        self._thread.run_cleanup(self._events.aclose())
