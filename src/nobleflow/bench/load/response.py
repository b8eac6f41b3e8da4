"""One client connection: it sends a request and records everything that comes back, without deduplication."""

import asyncio
import errno
import re
import socket
import time
from array import array
from functools import partial
from typing import Literal, Protocol, cast

import aiofastnet
import msgspec
from msgspec import Struct

from nobleflow.bench.history import EndMarker, ResponseOutcome, ResponseRecord, TokenSpan, compute_fingerprints
from nobleflow.bench.load.context import LoadContext, Router
from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.bench.load.sockets import HALF_OPEN_SECONDS, drop_incoming_packets, reset_connection
from nobleflow.bench.load.timers import TICKS_PER_SECOND

SLOW_RECEIVE_BUFFER_BYTES = 4096

_LOCAL_ERROR_NUMBERS = (errno.EADDRNOTAVAIL, errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
_match_single_token_event = re.compile(rb"[0-9a-f]+\r\nevent: tokens\nid: (\d+)\ndata: ([^\n]+)\n\n\r\n").fullmatch


class _Tokens(Struct, gc=False):
    offset: int
    token_ids: list[int]
    texts: list[str]


class _Accepted(Struct):
    receipt: str


class _Done(Struct):
    token_count: int
    reason: str


class _ErrorDetail(Struct):
    code: str


class _Error(Struct):
    error: _ErrorDetail
    token_count: int = 0


_decode_tokens = msgspec.json.Decoder(_Tokens).decode


class ResponseListener(Protocol):
    def handle_receipt(self, receipt: str) -> None: ...

    def handle_tokens(self, end_offset: int, token_count: int, now: float) -> None: ...

    def handle_outcome(self, record: ResponseRecord) -> None:
        """The last call."""


def build_create_request(api_key: str, idempotency_key: str, body: bytes) -> bytes:
    return (
        f"POST /v1/streams HTTP/1.1\r\nHost: nobleflow\r\nAuthorization: Bearer {api_key}\r\n"
        f"Idempotency-Key: {idempotency_key}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode() + body


def build_resume_request(api_key: str, receipt: str, next_offset: int) -> bytes:
    target = f"/v1/streams/{receipt}" + (f"?after={next_offset - 1}" if next_offset else "")
    return f"GET {target} HTTP/1.1\r\nHost: nobleflow\r\nAuthorization: Bearer {api_key}\r\n\r\n".encode()


class Response(asyncio.Protocol):
    __slots__ = (
        "_connect_task",
        "_context",
        "_end_offset",
        "_is_at_boundary",
        "_is_slow",
        "_last_token_at",
        "_listener",
        "_longest_silence_seconds",
        "_parser",
        "_received_at",
        "_request",
        "_span_offset",
        "_token_ids",
        "_transport",
        "record",
    )

    def __init__(
        self,
        context: LoadContext,
        listener: ResponseListener,
        router: Router,
        request: bytes,
        *,
        method: Literal["create", "resume"],
        next_offset: int = 0,
        is_slow: bool = False,
    ) -> None:
        self._context = context
        self._listener: ResponseListener | None = listener
        self._request = request
        self._is_slow = is_slow
        self._is_at_boundary = False
        self._last_token_at: float | None = None
        self._longest_silence_seconds = 0.0
        self._parser = EventStreamParser()
        self._transport: asyncio.Transport | None = None
        self._received_at = context.get_time()
        self._token_ids = array("q")
        self._span_offset = self._end_offset = next_offset
        self.record = ResponseRecord(
            router_id=router.router_id, method=method, next_offset=next_offset, sent_at=self._received_at
        )
        self._connect_task: asyncio.Task[None] | None = context.start_task(self._connect(router))
        self._check_idle_timeout()

    def pause_reading(self, duration_seconds: float) -> None:
        if self._listener is not None and self._transport is not None:
            self._transport.pause_reading()
            self._received_at = self._context.get_time() + duration_seconds
            self._context.timers.call_later(duration_seconds, self._resume_reading)

    def disconnect(self, *, resets: bool, delay_seconds: float) -> None:
        """Stop recording now. The router sees a reset, or only silence, after `delay_seconds`."""
        transport, self._transport = self._transport, None
        assert transport is not None
        timers = self._context.timers
        if not resets:
            timers.call_later(delay_seconds, partial(drop_incoming_packets, transport))
        timers.call_later(delay_seconds + (0 if resets else HALF_OPEN_SECONDS), partial(reset_connection, transport))
        self.finish("disconnected")

    def finish(self, outcome: ResponseOutcome) -> None:
        listener, self._listener = self._listener, None
        if listener is None:
            return
        record = self.record
        record.outcome, record.closed_at = outcome, self._context.get_time()
        record.last_token_at = self._last_token_at
        self._record_silence(record.closed_at)
        self._close_span()
        if self._transport is not None:
            reset_connection(self._transport)
            self._transport = None
        elif self._connect_task is not None:
            self._connect_task.cancel()
        listener.handle_outcome(record)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport = cast(asyncio.Transport, transport)
        if self._listener is None:
            reset_connection(transport)
        else:
            self._transport, self._connect_task = transport, None
            transport.write(self._request)
            self._request = b""

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.finish("closed")

    def data_received(self, data: bytes) -> None:
        if self._listener is None:
            return
        now = time.monotonic() - self._context.start_time
        if now - self._received_at > self._longest_silence_seconds:
            self._record_silence(now)
        self._received_at = now
        try:
            # Nearly every read is exactly one chunk with one event.
            if self._is_at_boundary and (match := _match_single_token_event(data)):
                self._receive_tokens(match[1], match[2], now)
            else:
                self._parse_data(data, now)
        except (ValueError, OverflowError, msgspec.DecodeError) as error:
            self.record.error_code = str(error)
            self.finish("malformed")

    def _parse_data(self, data: bytes, now: float) -> None:
        record, parser = self.record, self._parser
        for name, event_id, event_data in parser.parse_events(data):
            record.status = parser.status
            self._receive_event(name, event_id, event_data, now)
            if self._listener is None:
                return
        record.status, self._is_at_boundary = parser.status, parser.is_at_boundary
        if parser.is_complete:
            self.finish("closed")

    def _receive_event(self, name: bytes, event_id: bytes | None, data: bytes, now: float) -> None:
        assert self._listener is not None
        record = self.record
        if name == b"tokens":
            self._receive_tokens(event_id or b"", data, now)
        elif name == b"accepted":
            record.receipt, record.accepted_at = msgspec.json.decode(data, type=_Accepted).receipt, now
            self._listener.handle_receipt(record.receipt)
        elif name == b"done":
            done = msgspec.json.decode(data, type=_Done)
            record.end = EndMarker("done", done.reason, done.token_count, now)
            self.finish("ended")
        elif name == b"interrupted":
            interruption = msgspec.json.decode(data, type=_Error)
            record.end = EndMarker("interrupted", interruption.error.code, interruption.token_count, now)
            self.finish("ended")
        elif name == b"error":
            record.error_code = msgspec.json.decode(data, type=_Error).error.code
            self.finish("error")
        else:
            raise ValueError(f"unknown event {name[:40]!r}")

    def _receive_tokens(self, event_id: bytes, data: bytes, now: float) -> None:
        assert self._listener is not None
        tokens = _decode_tokens(data)
        token_count = len(tokens.token_ids)
        end_offset = tokens.offset + token_count
        if not 0 < token_count == len(tokens.texts) or int(event_id) != end_offset - 1:
            raise ValueError(f"event id={event_id!r} has offset={tokens.offset}, {token_count=}, {tokens.texts=}")
        if tokens.offset != self._end_offset:
            self._close_span()
            self._span_offset = tokens.offset
        self._end_offset = end_offset
        self._token_ids.fromlist(tokens.token_ids)
        if self._last_token_at is None:
            self.record.first_token_at = now
        self._last_token_at = now
        self._listener.handle_tokens(end_offset, token_count, now)

    def _close_span(self) -> None:
        if self._token_ids:
            self.record.spans.append(TokenSpan(self._span_offset, compute_fingerprints(self._token_ids)))
            self._token_ids = array("q")

    def _record_silence(self, now: float) -> None:
        record = self.record
        if record.status and not self._is_slow and now - self._received_at > self._longest_silence_seconds:
            record.longest_silence_seconds = self._longest_silence_seconds = now - self._received_at
            record.longest_silence_ended_at = now

    def _resume_reading(self) -> None:
        # Each event of one read extends the pause, and only the last timer ends it.
        if self._transport is not None and self._received_at - self._context.get_time() < 2 / TICKS_PER_SECOND:
            self._transport.resume_reading()

    def _check_idle_timeout(self) -> None:
        if self._listener is not None:
            context = self._context
            remaining_seconds = (
                self._received_at + context.settings.workload.clients.idle_timeout_s - context.get_time()
            )
            if remaining_seconds > 0:
                context.timers.call_later(remaining_seconds, self._check_idle_timeout)
            else:
                self.finish("idle_timeout")

    async def _connect(self, router: Router) -> None:
        loop = asyncio.get_running_loop()
        try:
            tcp_socket = socket.socket(router.family, socket.SOCK_STREAM)
            try:
                tcp_socket.setblocking(False)
                if self._is_slow:
                    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SLOW_RECEIVE_BUFFER_BYTES)
                await loop.sock_connect(tcp_socket, router.socket_address)
            except BaseException:
                tcp_socket.close()
                raise
            tls_context = self._context.tls_context
            host = router.socket_address[0] if tls_context else None
            await aiofastnet.create_connection(
                loop, lambda: self, sock=tcp_socket, ssl=tls_context, server_hostname=host
            )
        except OSError as error:
            self._context.counts["local_errors"] += error.errno in _LOCAL_ERROR_NUMBERS
            self._connect_task = None
            self.finish("closed")
