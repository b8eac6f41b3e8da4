"""HTTP clients for the OpenAI SDK, version 3 or newer, whose requests continue on another router when theirs fails.

    client = openai.OpenAI(api_key=api_key, http_client=create_http_client(router_urls))

Every request goes to the routers, whatever the SDK's `base_url`. See docs/openai.md.
"""

import asyncio
import contextlib
import os
import ssl
import threading
import weakref
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import TypedDict, Unpack

import httpx2

from nobleflow.client.background_reports import (
    CLOSE_TIMEOUT_SECONDS,
    BackgroundReport,
    exit_callbacks,
    start_shared_thread,
)
from nobleflow.client.failover import (
    DEFAULT_HEDGE_AFTER_SECONDS,
    DEFAULT_IDLE_TIMEOUT_SECONDS,
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    RouterChoice,
    RouterPool,
)
from nobleflow.client.hedging import HedgedReader
from nobleflow.client.loop_thread import LoopThread
from nobleflow.client.openai_call import OpenAiCall, RefusedRequestError, TimedOutCalls, is_event_stream

WHOLE_ANSWER_HEDGE_SECONDS = 10.0
"""A request that does not stream is silent until its end, like a paused router. After this it also goes elsewhere."""

_RETRY_WINDOW_SECONDS = 10.0
"""The SDK waits at most 8 s before it repeats a call that got no response."""
_SECONDS_PER_REPORT = 0.02
"""Each report may need a TLS handshake, so many need a longer timeout."""
_REPORT_HEDGE_SECONDS = 0.25
"""An unanswered report then also goes to the next router, so that several fit in `CLOSE_TIMEOUT_SECONDS`."""
_MAX_HEDGED_REPORTS = 32
"""With more reports in flight, a late answer may be due to this process's own TLS handshakes."""
_LIMITS = httpx2.Limits(max_connections=None, max_keepalive_connections=100)

_ReadResult = httpx2.Response | list[bytes] | None
"""First the response, then the events that each part of its body completes, and None at its end."""

_close_reports: set["_CloseReport"] = set()
"""The unfinished reports of all transports and event loops."""
_reporting_tasks: set[object] = set()
"""The tasks of those that are being sent."""
_unhedged_tasks: set[object] = set()
"""Those of `_reporting_tasks` whose hedge `_MAX_HEDGED_REPORTS` has delayed."""


class TransportOptions(TypedDict, total=False):
    hedge_after_seconds: float | None
    idle_timeout_seconds: float
    retry_timeout_seconds: float
    router_choice: RouterChoice
    ssl_context: ssl.SSLContext | None
    proxy: str | None


def create_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.Client:
    return httpx2.Client(transport=RouterTransport(router_urls, **options))


def create_async_http_client(router_urls: Sequence[str], **options: Unpack[TransportOptions]) -> httpx2.AsyncClient:
    return httpx2.AsyncClient(transport=RouterTransport(router_urls, **options))


class _PooledClient(httpx2.AsyncClient):
    shutdown_hook: AsyncGenerator[None, None]
    """Its loop refers to it weakly."""


class RouterTransport(httpx2.BaseTransport, httpx2.AsyncBaseTransport):
    """A call from asyncio runs in the caller's loop. A blocking call, or one from Trio, runs in a shared thread."""

    def __init__(
        self,
        router_urls: Sequence[str],
        *,
        hedge_after_seconds: float | None = DEFAULT_HEDGE_AFTER_SECONDS,
        idle_timeout_seconds: float = DEFAULT_IDLE_TIMEOUT_SECONDS,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        router_choice: RouterChoice = "order",
        ssl_context: ssl.SSLContext | None = None,
        proxy: str | None = None,
    ) -> None:
        """The options are those of `nobleflow.client.AsyncClient`. The last two default to the environment's."""
        self._pool = RouterPool(
            router_urls, hedge_after_seconds, idle_timeout_seconds, retry_timeout_seconds, router_choice
        )
        self._timed_out_calls = TimedOutCalls()
        self._streams: weakref.WeakKeyDictionary[_EventStream, asyncio.AbstractEventLoop] = weakref.WeakKeyDictionary()
        """Every call, from before its first attempt."""
        self._closed_clients: weakref.WeakSet[httpx2.AsyncClient] = weakref.WeakSet()
        """Includes those that still send reports."""
        self._create_client = partial(
            _PooledClient,
            verify=ssl_context or httpx2.create_ssl_context(),
            proxy=proxy,
            limits=_LIMITS,
            follow_redirects=True,
        )
        self._loop_clients: dict[asyncio.AbstractEventLoop, _PooledClient] = {}
        """By event loop, because a connection works only in the loop that opened it."""
        self._blocking_clients: dict[int, tuple[LoopThread, httpx2.AsyncClient]] = {}
        """By process id, because a forked process has neither the thread nor connections of its own."""

    def handle_request(self, request: httpx2.Request) -> httpx2.Response:
        request.read()
        call = self._create_thread_call(request)
        try:
            return call.thread.run_operation(call.start())
        except BaseException:
            call.close()  # A signal handler may have raised just as the response arrived.
            raise

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        await request.aread()
        if _is_in_asyncio_task():
            return _wrap_response(*await self._start_call(await self._get_loop_client(), request))
        call = self._create_thread_call(request)
        try:
            return await call.thread.run_operation_from_trio(call.start(), is_cleanup=False)
        except BaseException:
            await call.aclose()  # The cancellation may have come just as the response arrived.
            raise

    def close(self) -> None:
        if entry := self._blocking_clients.pop(os.getpid(), None):
            thread, client = entry
            thread.run_cleanup(self._close_client(client))

    async def aclose(self) -> None:
        if _is_in_asyncio_task():
            await self._close_client(await self._get_loop_client())
        elif entry := self._blocking_clients.pop(os.getpid(), None):
            thread, client = entry
            await thread.run_operation_from_trio(self._close_client(client), is_cleanup=True)

    def _create_thread_call(self, request: httpx2.Request) -> "_ThreadCall":
        if (pid := os.getpid()) not in self._blocking_clients:
            self._blocking_clients.setdefault(pid, (start_shared_thread(pid), self._create_client()))
        thread, client = self._blocking_clients[pid]
        return _ThreadCall(thread, partial(self._start_call, client, request, threading.current_thread()))

    async def _get_loop_client(self) -> httpx2.AsyncClient:
        if (loop := asyncio.get_running_loop()) not in self._loop_clients:
            for other_loop in list(self._loop_clients):
                if other_loop.is_closed():
                    self._loop_clients.pop(other_loop, None)
            client = self._loop_clients[loop] = self._create_client()
            client.shutdown_hook = self._close_client_at_shutdown(client)
            await anext(client.shutdown_hook)
        return self._loop_clients[loop]

    async def _close_client_at_shutdown(self, client: httpx2.AsyncClient) -> AsyncGenerator[None, None]:
        """`asyncio.run` closes the loop's unfinished generators at its end, and has no other hook for that."""
        try:
            yield
        finally:
            if not client.is_closed:
                await self._close_client(client)

    async def _close_client(self, client: httpx2.AsyncClient) -> None:
        self._closed_clients.add(client)
        try:
            for stream, loop in self._streams.copy().items():
                if loop is asyncio.get_running_loop():
                    stream.start_closing()
            await asyncio.sleep(0)  # The report of a stream that was just garbage collected is only scheduled.
            await _finish_reports([report for report in _close_reports.copy() if report.client is client])
        finally:
            await client.aclose()

    async def _start_call(
        self, client: httpx2.AsyncClient, request: httpx2.Request, calling_thread: threading.Thread | None = None
    ) -> tuple[httpx2.Response, "_EventStream | None"]:
        call = OpenAiCall(self._pool, self._timed_out_calls, request)
        if client in self._closed_clients:
            raise call.build_final_error()
        events = _EventStream(call, client, partial(_CloseReport, client, self._create_client, call, calling_thread))
        self._streams[events] = asyncio.get_running_loop()
        response = await events.read_response()
        return response, events if is_event_stream(response) else None


def _is_in_asyncio_task() -> bool:
    """Otherwise a coroutine runs in Trio, which may be the guest of an asyncio loop."""
    return asyncio._get_running_loop() is not None and asyncio.current_task() is not None


def _finish_reports_at_exit() -> None:
    """A thread that outlives the main one may still retry its call, so its report is not sent early."""
    running_threads = set(threading.enumerate()) - {threading.main_thread()}
    reports = [report for report in _close_reports.copy() if report.calling_thread not in {None, *running_threads}]
    if reports:
        start_shared_thread(os.getpid()).run_cleanup(_finish_reports(reports))


exit_callbacks.append(_finish_reports_at_exit)


async def _finish_reports(reports: list["_CloseReport"]) -> None:
    """Send those of `reports` that belong to the running loop, without waiting for the SDK's retries.

    Those that get no answer in time continue in the background.
    """
    reports = [report for report in reports if report.task.get_loop() is asyncio.get_running_loop()]
    for report in reports:
        report.skip_delay()
    try:
        if reports:
            timeout_seconds = max(CLOSE_TIMEOUT_SECONDS, len(reports) * _SECONDS_PER_REPORT)
            _, pending_tasks = await asyncio.wait([report.task for report in reports], timeout=timeout_seconds)
            if any(task in _unhedged_tasks for task in pending_tasks):  # A silent router holds it until its timeout.
                timeout_seconds += max(report.idle_timeout_seconds for report in reports)
                await asyncio.wait(pending_tasks, timeout=timeout_seconds)
    finally:
        for report in reports:
            report.discard()


def _report_dropped_stream(loop: asyncio.AbstractEventLoop, pid: int, create_report: "_ReportFactory") -> None:
    """The garbage collector calls this in any thread, also in a forked process."""
    if pid == os.getpid():
        with contextlib.suppress(RuntimeError):  # `loop` is closed.
            loop.call_soon_threadsafe(lambda: create_report().record_call_end())


def _wrap_response(response: httpx2.Response, events: "_EventStream | _ThreadCall | None") -> httpx2.Response:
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


async def _probe_router(client: httpx2.AsyncClient, call: OpenAiCall, router_url: str, timeout_seconds: float) -> None:
    response = await _send_request(client, call.build_probe(router_url, timeout_seconds), is_streaming=False)
    if response.is_server_error:
        raise httpx2.RemoteProtocolError(f"{router_url=} answered with status={response.status_code}")


async def _send_report(client: httpx2.AsyncClient, request: httpx2.Request) -> bool:
    """Return whether the router's answer is final."""
    if client.is_closed:
        return False
    try:
        status = (await _send_request(client, request, is_streaming=False)).status_code
    except httpx2.RequestError:
        return False
    return status < 500 and status not in (408, 429)


async def _send_until_answered(client: httpx2.AsyncClient, requests: list[httpx2.Request]) -> bool:
    """Send `requests` in turn until `_send_report` returns True. A slow one stays open beside the next."""
    unsent_requests = deque(requests)
    tasks: set[asyncio.Task[bool]] = set()
    _reporting_tasks.add(current_task := asyncio.current_task())
    try:
        while unsent_requests or tasks:
            if unsent_requests and (not tasks or len(_reporting_tasks) <= _MAX_HEDGED_REPORTS):
                tasks.add(asyncio.create_task(_send_report(client, unsent_requests.popleft())))
            elif unsent_requests:
                _unhedged_tasks.add(current_task)
            timeout_seconds = _REPORT_HEDGE_SECONDS if unsent_requests else None
            done_tasks, tasks = await asyncio.wait(tasks, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
            if any(task.result() for task in done_tasks):
                return True
        return False
    finally:
        _reporting_tasks.discard(current_task)
        _unhedged_tasks.discard(current_task)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


class _CloseReport:
    """Reports a call once it has ended, if it may have an unfinished stream.

    The task exists before that end, because `asyncio.run` does not wait for tasks that start during its shutdown.
    """

    def __init__(
        self,
        client: httpx2.AsyncClient,
        create_client: Callable[[], httpx2.AsyncClient],
        call: OpenAiCall,
        calling_thread: threading.Thread | None,
    ) -> None:
        self.client = client
        self._create_client = create_client
        self.calling_thread = calling_thread
        """None unless the call runs in the shared thread."""
        self.idle_timeout_seconds = call.failover.pool.idle_timeout_seconds
        self._call = call
        self._requests: list[httpx2.Request] = []
        self._background_report: BackgroundReport | None = None
        self._is_discarded = self._is_answered = False
        self._call_end, self._delay_end, self._first_round_end = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.task = asyncio.create_task(self._run_report())
        self.task.add_done_callback(self._handle_completion)
        _close_reports.add(self)

    def record_call_end(self) -> None:
        self._call_end.set()

    def skip_delay(self) -> None:
        """End the wait for the SDK's retry, or the current backoff."""
        self._delay_end.set()
        if self._background_report:
            self._background_report.skip_delay()

    def discard(self) -> None:
        self._is_discarded = True
        self.task.cancel()

    async def wait_for_first_round(self) -> None:
        await self._first_round_end.wait()

    def _handle_completion(self, _task: asyncio.Task[None]) -> None:
        _close_reports.discard(self)
        self._first_round_end.set()

    async def _run_report(self) -> None:
        try:
            await self._call_end.wait()
            if self._call.needs_close_report and self._call.has_timed_out:
                await self._wait_for_delay(_RETRY_WINDOW_SECONDS)
            await self._send_round()
            if report := self._continue_in_background():
                self._first_round_end.set()
                await report.wait_for_end()
        except asyncio.CancelledError:  # `asyncio.run` cancels the remaining tasks, and then waits for them.
            if not self._is_discarded:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                        await self._send_round()
            raise
        finally:
            self._continue_in_background()
            _close_reports.discard(self)  # The loop may stop before it runs the task's callbacks.

    async def _send_round(self) -> None:
        """Try each router once."""
        self._requests = self._requests or self._call.take_close_reports()
        self._is_answered = not self._requests or await _send_until_answered(self.client, self._requests)
        if self._is_answered and self._background_report:
            self._background_report.cancel()

    def _continue_in_background(self) -> BackgroundReport | None:
        if self._requests and not (self._is_answered or self._background_report):
            self._background_report = BackgroundReport(self._send_background_round, failed_round_count=1)
            if self._delay_end.is_set():
                self._background_report.skip_delay()
        return self._background_report

    async def _send_background_round(self) -> bool:
        async with self._create_client() as client:
            return await _send_until_answered(client, self._requests)

    async def _wait_for_delay(self, delay_seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(delay_seconds):
                await self._delay_end.wait()


_ReportFactory = Callable[[], _CloseReport]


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
    def __init__(self, call: OpenAiCall, client: httpx2.AsyncClient, create_report: _ReportFactory) -> None:
        self._call = call
        self._create_report = create_report
        self._report: _CloseReport | None = None
        """None while the application holds the open stream, since it may wait for all tasks of its loop."""
        self._detach_finalizer: Callable[[], object] = lambda: None
        self._reader: HedgedReader[_ReadResult] = HedgedReader(call.failover, partial(_Attempt, client, call))
        self._probe_router = partial(_probe_router, client, call)
        self._events: deque[bytes] = deque()
        self._read_lock = asyncio.Lock()
        self._read_scope: asyncio.Timeout | None = None
        """Set during a read. `aclose` ends that read, and any backoff in it, by letting it expire."""
        self._is_closed = self._has_last_event = False
        self._closure: asyncio.Task[None] | None = None

    async def read_response(self) -> httpx2.Response:
        """Return the first event stream or complete response that needs no retry."""
        report = self._report = self._create_report()
        try:
            with contextlib.suppress(TimeoutError):
                async with self._read_lock, asyncio.timeout(None) as self._read_scope:
                    response = await self._read_response()
                    if is_event_stream(response) and not self._is_closed:
                        self._replace_report_with_finalizer(report)
                    return response
            raise self._call.build_final_error()
        finally:
            self._read_scope = None
            report.record_call_end()

    def _replace_report_with_finalizer(self, report: _CloseReport) -> None:
        report.discard()
        loop = asyncio.get_running_loop()
        finalizer = weakref.finalize(self, _report_dropped_stream, loop, os.getpid(), self._create_report)
        finalizer.atexit = False
        self._report, self._detach_finalizer = None, finalizer.detach

    async def _read_response(self) -> httpx2.Response:
        while True:
            try:
                if self._call.awaits_whole_answer:
                    response = await self._reader.read_without_keepalives(
                        WHOLE_ANSWER_HEDGE_SECONDS, self._probe_router
                    )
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

    def start_closing(self) -> asyncio.Task[None]:
        if self._closure is None:
            self._is_closed = True
            self._detach_finalizer()
            if self._read_scope:
                self._read_scope.reschedule(0)
            self._closure = asyncio.create_task(self._close_and_report(self._report or self._create_report()))
        return self._closure

    async def aclose(self) -> None:
        # A server that cancels its handler when its own client leaves must not interrupt the cancellation.
        if not (closure := self.start_closing()).done():
            await asyncio.shield(closure)

    async def _close_and_report(self, report: _CloseReport) -> None:
        try:
            async with self._read_lock:
                await self._reader.aclose()
        finally:
            report.record_call_end()
        await report.wait_for_first_round()


class _ThreadCall(httpx2.SyncByteStream, httpx2.AsyncByteStream):
    """A call in the shared thread, and its stream. The asynchronous methods are for Trio."""

    def __init__(
        self, thread: LoopThread, start_call: Callable[[], Awaitable[tuple[httpx2.Response, _EventStream | None]]]
    ) -> None:
        self.thread = thread
        self._start_call = start_call
        self._events: _EventStream | None = None

    async def start(self) -> httpx2.Response:
        response, self._events = await self._start_call()
        return _wrap_response(response, self if self._events else None)

    def __iter__(self) -> Iterator[bytes]:
        assert self._events is not None, "the response is no event stream"
        while event := self.thread.run_operation(self._events.read_event()):
            yield event

    async def __aiter__(self) -> AsyncIterator[bytes]:
        assert self._events is not None, "the response is no event stream"
        while event := await self.thread.run_operation_from_trio(self._events.read_event(), is_cleanup=False):
            yield event

    def close(self) -> None:
        self.thread.run_cleanup(self._close_events())

    async def aclose(self) -> None:
        await self.thread.run_operation_from_trio(self._close_events(), is_cleanup=True)

    async def _close_events(self) -> None:
        if self._events:
            await self._events.aclose()
