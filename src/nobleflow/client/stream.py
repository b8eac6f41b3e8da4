"""One answer, read across as many connections as it takes."""

import asyncio
import contextlib
import threading
import time
import uuid
import weakref
from collections import deque
from collections.abc import AsyncIterator
from functools import partial
from itertools import count
from typing import Self
from urllib.parse import quote

import aiohttp
from msgspec.json import decode

from nobleflow.client.attempts import ATTEMPT_ERRORS, EventAttempt, Request, handle_failure
from nobleflow.client.close_reports import CloseReports, post_report
from nobleflow.client.errors import ApiError, NobleflowError, StreamInterruptedError
from nobleflow.client.failover import Failover, RouterPool
from nobleflow.client.hedging import HedgedReader
from nobleflow.client.polled_read import PolledRead
from nobleflow.protocol.client_api import Accepted, Done, ErrorDocument, Interrupted, Tokens

UNREAD_REQUEST_SECONDS = 30.0
"""A request without a receipt is withdrawn after this time without a read. Only a garbage collection would show that
the application has dropped its stream, because the errors of a failed read are in reference cycles.
"""
RELEASE_SECONDS = 3.0
"""A router cancels a stream 2 s after its close report, and then releases its credits."""


class AsyncStream:
    """An asynchronous iterator of `Tokens`. It ends only at the done marker; every other outcome raises.

    Leaving a loop over it, cancelling a read or dropping it disconnects, which pauses billing but does not cancel the
    stream. The next read reconnects, unless the stream has been closed. A stream that is closed or dropped with neither
    a receipt nor the application's idempotency key is cancelled, because nothing could resume it.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        pool: RouterPool,
        *,
        request_body: bytes | None = None,
        idempotency_key: str | None = None,
        receipt: str | None = None,
        next_offset: int = 0,
        close_reports: CloseReports | None = None,
        is_background: bool = False,
    ) -> None:
        self.receipt = receipt
        """Set once the stream is accepted."""
        self.resume_token: str | None = None
        self.service_tier: str | None = None
        """The tier that the stream got, once it is accepted, if the request named one."""
        self._received_count = next_offset
        self._done: Done | None = None
        self._failure_count = 0
        self._has_moved = False
        """The connection of a move repeats the tokens that the previous one delivered while it was being opened."""
        self._session = session
        self._pool = pool
        self._failover = Failover(pool, len(request_body or b""))
        # A bound method would make a reference cycle, in which a dropped stream stays connected.
        self._reader = HedgedReader(self._failover, partial(AsyncStream._create_attempt, weakref.proxy(self)))
        self._polled_read: PolledRead[None] = PolledRead(self._reader.start_closing)
        self._request_body = request_body
        self._idempotency_key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        self._attempt_indexes = count() if idempotency_key is None else None
        """None for the application's key, which an earlier call may have sent."""
        self._close_reports = close_reports if idempotency_key is None else None
        self._is_background = is_background
        """No report ends a running background stream, so its request must keep its key."""
        self._withdrawal_timer: asyncio.TimerHandle | None = None
        self._withdrawn_key: str | None = None
        self._release_time = 0.0
        self._events: deque[tuple[bytes, bytes]] = deque()
        self._unreturned_tokens: deque[Tokens] = deque()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._reading_thread_id: int | None = None
        self._read_scope: asyncio.Timeout | None = None
        """Set during a read. `aclose` ends that read by letting it expire."""
        self._is_closed = False

    def __del__(self) -> None:
        self.schedule_disconnect()
        if self._loop and self._close_reports and self.receipt is None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self._loop.call_soon_threadsafe(self._close_reports.start_report, self._idempotency_key)

    @property
    def next_offset(self) -> int:
        """That of the first token that no read has returned."""
        return self._unreturned_tokens[0].offset if self._unreturned_tokens else self._received_count

    @property
    def done(self) -> Done | None:
        """The end marker, once reads have returned every token."""
        return None if self._done is None or self._unreturned_tokens else self._done

    @property
    def router_url(self) -> str:
        """The router that serves the stream now."""
        return self._failover.router_url

    @property
    def reconnect_count(self) -> int:
        return self._failure_count + self._reader.switch_count

    def __aiter__(self) -> AsyncIterator[Tokens]:
        return _AsyncStreamIterator(self)

    async def __anext__(self) -> Tokens:
        await self._fill_buffer(reads_to_end=False)
        if (tokens := self._take_tokens()) is None:
            raise StopAsyncIteration
        return tokens

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Disconnect for good. A read that is in progress raises."""
        self._is_closed = True
        if self._read_scope is None:
            await self._close_connections()
        elif not self._read_scope.expired():
            self._read_scope.reschedule(0)

    def schedule_disconnect(self) -> None:
        """Disconnect unless a read is in progress by then. Any thread or finalizer may call it."""
        if self._loop:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self._loop.call_soon_threadsafe(self._disconnect_if_idle)

    async def read_text(self) -> str:
        """Return the rest of the answer, including what an earlier call had read before it raised."""
        await self._fill_buffer(reads_to_end=True)
        return self._take_text()

    async def _fill_buffer(self, *, reads_to_end: bool, thread_id: int | None = None) -> None:
        """The first step of a read. The caller takes the result in a second, so cancelling this one loses no token."""
        if self._read_scope:
            raise RuntimeError("another task is reading this stream")
        self._loop = asyncio.get_running_loop()
        self._reading_thread_id = thread_id or threading.get_ident()
        if self._withdrawal_timer:
            self._withdrawal_timer.cancel()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None) as self._read_scope:
                    while self._done is None and not self._is_closed:
                        if self._unreturned_tokens and not reads_to_end:
                            self._polled_read.discard_result()
                            return
                        await self._polled_read.read(self._read_tokens)
        finally:
            self._read_scope = None
            if self._is_closed:  # `aclose` has left that to this read, even if it is cancelled.
                await self._close_connections()
            elif self.receipt is None and not (self._is_background or self._loop.is_closed()):
                self._withdrawal_timer = self._loop.call_later(
                    UNREAD_REQUEST_SECONDS, _withdraw_request, weakref.ref(self)
                )
        await self._close_connections()
        if self._is_closed and self.done is None:
            raise NobleflowError(f"the stream was closed before its end, at next_offset={self.next_offset}")

    def _take_tokens(self) -> Tokens | None:
        if not self._unreturned_tokens:
            return None
        # CPython runs signal handlers after calls, so none may follow the removal, and `popleft` would be one.
        tokens = self._unreturned_tokens[0]
        del self._unreturned_tokens[0]
        return tokens

    def _take_text(self) -> str:
        text, self._unreturned_tokens = "".join([tokens.text for tokens in self._unreturned_tokens]), deque()
        return text

    async def _close_connections(self) -> None:
        closure = self._reader.start_closing()
        self._polled_read.stop()
        try:
            await self._polled_read.wait_until_stopped()
            await closure
        finally:
            # An earlier report could overtake the request, which would then be accepted on its open connection.
            if self._is_closed and self._close_reports:
                self._close_reports.start_report(self._idempotency_key)

    def _withdraw_request(self) -> None:
        """The report closes the key, so a later read sends the request with a new one."""
        if self._close_reports and self.receipt is None:
            if self._close_reports.start_report(self._idempotency_key):
                self._withdrawn_key = self._idempotency_key
            self._idempotency_key, self._attempt_indexes = uuid.uuid4().hex, count()

    def _disconnect_if_idle(self) -> None:
        if self._read_scope is None and not self._polled_read.is_lingering:
            self._reader.start_closing()

    async def _complete_withdrawal(self) -> None:
        """The report may still be in its backoff, and the new request may need the credits that it frees."""
        if self._withdrawn_key:
            await post_report(self._session, self._pool, self._withdrawn_key)
            self._withdrawn_key, self._release_time = None, time.monotonic() + RELEASE_SECONDS
        if (delay_seconds := self._release_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)

    async def _read_tokens(self) -> None:
        await self._complete_withdrawal()
        while self._done is None and not self._is_closed:
            try:
                if not self._events:
                    self._events.extend(await self._reader.read(self._failover.hedge_after_seconds))
                elif tokens := self._handle_event(*self._events.popleft()):
                    self._unreturned_tokens.append(tokens)
                    return
            except Exception as error:
                self._events.clear()
                await self._reader.aclose()
                if not isinstance(error, ATTEMPT_ERRORS):
                    raise
                await handle_failure(self._failover, error)
                self._failure_count += 1

    def _create_attempt(self, router_url: str) -> EventAttempt:
        idle_seconds = self._pool.idle_timeout_seconds
        if self.receipt is None:
            # The key makes every attempt name the same stream, even one whose answer was lost.
            headers = {"Idempotency-Key": self._idempotency_key, "Content-Type": "application/json"}
            headers |= self._failover.take_redirect_headers()
            if self._attempt_indexes:
                headers["Nobleflow-Attempt"] = str(next(self._attempt_indexes))
            timeout_seconds = self._failover.response_timeout_seconds
            request = Request("POST", "/v1/streams", self._request_body, headers, timeout_seconds, idle_seconds)
        else:
            query = f"?after={self._received_count - 1}" if self._received_count else ""
            path = f"/v1/streams/{quote(self.receipt, safe='')}{query}"
            request = Request("GET", path, response_timeout_seconds=idle_seconds, read_timeout_seconds=idle_seconds)
        attempt = EventAttempt(self._session, request, router_url)
        if self._close_reports and self.receipt is None:
            self._close_reports.record_attempt(self._idempotency_key, attempt, self._reading_thread_id)
        return attempt

    def _handle_event(self, name: bytes, data: bytes) -> Tokens | None:
        match name:
            case b"tokens":
                return self._take_new_tokens(decode(data, type=Tokens))
            case b"move":
                self._failover.suggested_urls = data.decode().split()
                self._has_moved = True
                self._reader.start_move()
            case b"accepted":
                accepted = decode(data, type=Accepted)
                self.receipt, self.resume_token = accepted.receipt, accepted.resume_token
                self.service_tier = accepted.service_tier
                self._request_body = None
                if self._close_reports:
                    self._close_reports.record_receipt(self._idempotency_key)
                self._failover.record_progress()
            case b"done":
                self._done = decode(data, type=Done)
            case b"interrupted":
                marker = decode(data, type=Interrupted)
                raise StreamInterruptedError(marker.token_count, marker.error.code, marker.error.message)
            case b"error":
                detail = decode(data, type=ErrorDocument).error
                status = 503 if detail.code == "unavailable" else 400
                raise ApiError(status, detail.code, detail.message, detail.router_urls)
        return None

    def _take_new_tokens(self, tokens: Tokens) -> Tokens | None:
        if tokens.offset > self._received_count or (tokens.offset < self._received_count and not self._has_moved):
            raise NobleflowError(f"received offset={tokens.offset}, expected offset={self._received_count}")
        self._failover.record_progress()
        if repeated_count := self._received_count - tokens.offset:
            tokens = Tokens(self._received_count, tokens.token_ids[repeated_count:], tokens.texts[repeated_count:])
        self._received_count += len(tokens.token_ids)
        return tokens if tokens.token_ids else None


def _withdraw_request(stream_reference: weakref.ref[AsyncStream]) -> None:
    if stream := stream_reference():
        stream._withdraw_request()


class _AsyncStreamIterator(AsyncIterator[Tokens]):
    """Disconnects when its loop is left. A generator would also end silently after any exception."""

    def __init__(self, stream: AsyncStream) -> None:
        self._stream = stream

    def __del__(self) -> None:
        self._stream.schedule_disconnect()

    async def __anext__(self) -> Tokens:
        return await anext(self._stream)
