"""One client connection. It serves one request at a time: later input waits, unparsed, for the end of the response."""

import asyncio
import socket
import struct
import sys
from collections.abc import Coroutine
from typing import Any, Protocol

from nobleflow.api.http.chunk_parser import ChunkParser
from nobleflow.api.http.head_parser import HeadParser
from nobleflow.api.http.liveness import WRITE_BUFFER_BYTES, compute_recheck_delay
from nobleflow.api.http.messages import HttpError, RequestHead, Response, encode_response_head
from nobleflow.connections.connection import Connection
from nobleflow.protocol.credentials import ApiKey, ResumeGrant

LINGER_SECONDS = 2.0
"""The time for which unread input is discarded. Closing would reset the connection and could destroy the response."""
HALF_CLOSE_SECONDS = 0.5
"""After its end of input, a client that has not answered a write with a reset in this time is still reading."""
MAX_ALERT_DELAY_SECONDS = 0.1
"""A later close_notify is a timeout or a cancellation. The measurement includes up to one tick."""

_PROBE_DELAYS_SECONDS = (0.03, 0.1, 0.3, 1.0, 5.0)
"""A TCP proxy passes a reset on only after further writes."""
_PROBE_PREFIX_BYTES = len(b"HTTP/1.")
"""Bytes of the status line that may be sent early: one for each probe of a half-close, and one for the verification."""
_MAX_PREFIX_BYTES = len(b"HTTP/1.1 ")
"""The limit with repeated probes, so that those use up no byte of the others."""
_MAX_WAITING_BYTES = 64 << 10
"""Reading pauses at this much unparsed input, and parsing at this much unsent output."""
_UNKNOWN_SIZE = sys.maxsize
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_GRACEFUL_CLOSE = struct.pack("ii", 0, 0)
_AMBIGUOUS_ALERT_MESSAGE = "close_notify needs a FIN, unless it directly follows a request with Connection: close"
_MALFORMED_HEAD = RequestHead("", "", {}, {}, True, False, None, False)


class ConnectionOwner(Protocol):
    connections: dict["ClientConnection", None]
    request_timeout_seconds: float
    idle_timeout_seconds: float

    def serve_request(self, connection: "ClientConnection", head: RequestHead) -> Coroutine[Any, Any, None]:
        """Send or start the response. The task is cancelled if the connection is lost."""

    def build_error_response(self, error: HttpError) -> Response: ...


class ConnectionObserver(Protocol):
    def pause_writing(self) -> None: ...

    def resume_writing(self) -> None: ...

    def has_started_reader(self) -> bool: ...

    def get_reader_id(self) -> int | None: ...

    def handle_silence(self) -> None:
        """The client has acknowledged nothing for seconds, but may only be slow or congested."""

    def handle_disconnect(self, *, is_by_client: bool) -> None:
        """`is_by_client` is False if the connection timed out, or this server closed it."""


class ClientConnection:
    """Implements ConnectionProtocol."""

    __slots__ = (
        "_awaits_fin",
        "_has_credential",
        "_head",
        "_head_parser",
        "_input",
        "_input_ended_at",
        "_input_waiter",
        "_is_close_delimited",
        "_is_first_request",
        "_is_input_ended",
        "_is_resumable",
        "_keepalive",
        "_keeps_connection",
        "_owner",
        "_prefix_limit_bytes",
        "_sent_prefix_bytes",
        "_task",
        "_unread_body_bytes",
        "credential",
        "is_writing_paused",
        "loop",
        "next_check_at",
        "observer",
        "response_offset",
        "transport",
    )

    def __init__(self, owner: ConnectionOwner, transport: Connection) -> None:
        self.transport = transport
        self._owner = owner
        self.loop = asyncio.get_running_loop()
        self._input = b""
        self._input_ended_at: float | None = None
        self._input_waiter: asyncio.Future[None] | None = None
        self._head_parser: HeadParser | None = None
        self._head: RequestHead | None = None
        """Of the request whose response is unfinished."""
        self._task: asyncio.Task[None] | None = None
        self._unread_body_bytes = 0
        self._keepalive = b""
        """Of the response that has been started."""
        self._sent_prefix_bytes = 0
        self._prefix_limit_bytes = _PROBE_PREFIX_BYTES
        self.response_offset: int | None = None
        """The bytes that precede the response that has been started, unless its client had half-closed by then."""
        self._awaits_fin = self._is_resumable = False
        self._is_first_request = self._keeps_connection = True
        self._is_close_delimited = self._is_input_ended = self._has_credential = self.is_writing_paused = False
        self.observer: ConnectionObserver | None = None
        self.credential: ApiKey | ResumeGrant | None = None
        """What authorized the latest request."""
        self.next_check_at = self.loop.time() + owner.request_timeout_seconds
        """The time for `check_timeout`. Between requests it is a deadline."""
        transport.max_unsent_bytes = WRITE_BUFFER_BYTES
        owner.connections[self] = None

    @property
    def has_unfinished_response(self) -> bool:
        return self._head is not None or self.transport.get_write_buffer_size() > 0

    # The transport's calls.

    def data_received(self, data: bytes) -> None:
        self._input += data
        self._process_input()

    def pause_writing(self) -> None:
        self.is_writing_paused = True
        if self.observer is not None:
            self.observer.pause_writing()

    def resume_writing(self) -> None:
        self.is_writing_paused = False
        if self.observer is not None:
            self.observer.resume_writing()
        elif self._head is None:
            self.transport.queue_buffered_input()

    def eof_received(self, *, is_tls_alert: bool) -> None:
        """A half-close is no disconnect (RFC 9112, section 9.6). See journal/half-closed-clients.md."""
        self._is_input_ended, self._awaits_fin = True, is_tls_alert
        self._input_ended_at = self.loop.time()
        if self._head is not None:
            self._probe_client(self._head, 0)
        self._process_input()

    def handle_excess_work(self) -> None:
        """A load balancer or a wallet stands for many users, so only the read queue's timeout closes a connection."""

    def is_evictable(self) -> bool:
        """Only a client that keeps up with an accepted stream is exempt. Any other wait can be caused at no cost."""
        return self.observer is None or self.is_writing_paused or not self.observer.has_started_reader()

    def connection_lost(self, error: OSError | None) -> None:
        del self._owner.connections[self]
        self._is_input_ended |= isinstance(error, BrokenPipeError)  # A reset after a FIN.
        self._report_disconnect(is_by_client=isinstance(error, ConnectionError))
        if self._is_close_delimited and error is None:
            # The transport has flushed its buffer, and closes the socket after this call.
            self._set_close_mode(_GRACEFUL_CLOSE)
        if self._task is not None:
            self._task.cancel()
            self._task = None

    # The calls for the current request.

    def set_credential(self, name: str) -> None:
        """Charge further work to `name`, until a request on this connection has no credential."""
        self._has_credential = True
        self.transport.set_cause(name)

    def take_buffered_body(self, max_bytes: int) -> bytes | None:
        """Return the body if it has at most `max_bytes`, and `read_body` would not have to wait."""
        is_non_streaming = self._unread_body_bytes <= min(len(self._input), max_bytes) and not self._is_input_ended
        return self._take_body_bytes() if is_non_streaming else None

    async def read_body(self, max_chunked_bytes: int) -> bytes:
        """Return the whole body, or raise HttpError. The caller limits `content_length`."""
        is_complete = len(self._input) >= self._unread_body_bytes
        body = self._take_body_bytes() if is_complete else await self._wait_for_body(max_chunked_bytes)
        if self._is_input_ended:
            await asyncio.sleep(HALF_CLOSE_SECONDS)  # The request of a client that has left must have no effect.
        return body

    def compute_reset_wait_seconds(self) -> float:
        """Return the time until a client whose input has ended counts as half-closed and not as closed, or 0."""
        if self._input_ended_at is None:
            if self.transport.is_established():
                return 0.0
            self._input_ended_at = self.loop.time()  # The FIN is behind unread input.
        return max(0.0, self._input_ended_at + HALF_CLOSE_SECONDS - self.loop.time())

    def has_acknowledged_response(self) -> bool:
        """A TCP proxy still acknowledges data after it has passed on its client's close, so that is excluded."""
        offset, transport = self.response_offset, self.transport
        if offset is None or transport.is_closing():
            return False
        return transport.count_acknowledged_bytes() > offset and not self.compute_reset_wait_seconds()

    def has_closed_before_response(self) -> bool:
        """After a reset, return whether the client's FIN crossed the response and acknowledged none of it."""
        offset = self.response_offset
        return offset is not None and self._is_input_ended and self.transport.count_acknowledged_bytes() <= offset

    def write_probe(self) -> bool:
        """Write bytes that do not change the response. Return False if there are none left before its head."""
        if self._keepalive:
            self.transport.write(self._keepalive)
        elif self._head is not None and self._sent_prefix_bytes < self._prefix_limit_bytes:
            prefix = b"HTTP/1.%d " % self._head.is_http_1_1
            self._sent_prefix_bytes += 1
            self.transport.write(prefix[self._sent_prefix_bytes - 1 : self._sent_prefix_bytes])
        else:
            return False
        return True

    def repeat_probe(self) -> None:
        """Write a further probe, unless it would reduce the number of those that `write_probe` can still write."""
        if self._keepalive:
            self.write_probe()
        elif self._head is not None and self._prefix_limit_bytes < _MAX_PREFIX_BYTES:
            self._prefix_limit_bytes += 1
            self.write_probe()

    def send_response(self, response: Response) -> None:
        assert self._head is not None
        if response.status != 204:
            response.headers["Content-Length"] = str(len(response.body))
        data = self._encode_head(response)
        self.finish_response(data if self._head.method == "HEAD" else data + response.body)

    def start_response(self, response: Response, keepalive: bytes) -> None:
        """Write the start of a body of unknown length. The caller frames its chunks, unless the client has HTTP/1.0."""
        assert self._head is not None
        if self._head.is_http_1_1:
            response.headers["Transfer-Encoding"] = "chunked"
        else:
            # The kernel must reset the connection if this process dies. A FIN would mark the body as complete.
            self._set_close_mode(_RESET_ON_CLOSE)
            self._is_close_delimited, self._keeps_connection = True, False
        self._task, self._keepalive = None, keepalive
        self.response_offset = None if self._is_input_ended else self.transport.count_written_bytes()
        self.transport.write(self._encode_head(response) + response.body)

    def finish_response(self, last_data: bytes, *, keeps_connection: bool = True, is_resumable: bool = False) -> None:
        self._is_resumable = is_resumable
        if self.transport.is_closing():
            return
        self.transport.write(last_data)
        self._head, self._task, self._keepalive = None, None, b""
        if not self._has_credential:
            self.transport.set_cause(None)
        self._keeps_connection &= keeps_connection
        if not self._keeps_connection:
            self._close_after_input()
        timeout_seconds = LINGER_SECONDS if self._unread_body_bytes else self._owner.idle_timeout_seconds
        self.next_check_at = self.loop.time() + timeout_seconds
        if self._input or self._is_input_ended:
            self.transport.queue_buffered_input()

    # The server's calls.

    def start_drain(self) -> None:
        """Close now if between requests, and otherwise after the current or the first response."""
        self._keeps_connection = False
        if self._head is None and self._is_resumable and self.transport.get_write_buffer_size():
            self.transport.abort()  # A slow client reads the rest from another router.
        elif self._head is None and not self._is_first_request:
            self.transport.close()

    def abort_if_half_open(self) -> None:
        """Unsent bytes of a complete response would otherwise wait for the kernel's timeout of several minutes."""
        if self.transport.get_write_buffer_size() and compute_recheck_delay(self.transport.socket) is None:
            self.reset()
            self.transport.abort()  # A transport that is closing still waits for its bytes to leave.

    def check_timeout(self, now: float) -> None:
        if self.transport.is_closing():
            return
        if self._is_first_request:
            self.reset()
        elif self._head is None:
            self.transport.close()
        elif self.observer is not None:
            if (delay_seconds := compute_recheck_delay(self.transport.socket)) is None:
                self.reset()
            elif delay_seconds:
                self.next_check_at = now + delay_seconds
            else:
                self.observer.handle_silence()

    def reset(self) -> None:
        """Close with a TCP reset, which even an HTTP/1.0 client cannot take for the end of a body."""
        self._is_close_delimited = False
        self._report_disconnect(is_by_client=False)
        if not self.transport.is_closing():
            self._set_close_mode(_RESET_ON_CLOSE)
            self.transport.abort()

    def _process_input(self) -> None:
        if self._head is None and self._unread_body_bytes:
            self._take_body_bytes()
            if not self._unread_body_bytes:
                self.next_check_at = self.loop.time() + self._owner.idle_timeout_seconds
        if self._head is None and self._input and self._can_start_request():
            self._parse_head()
        elif self._input_waiter is not None and not self._input_waiter.done():
            self._input_waiter.set_result(None)
            return
        if self._is_input_ended and self._head is None and not self._input:
            self.transport.close()
        self._limit_input()

    def _can_start_request(self) -> bool:
        return not self.transport.is_closing() and self.transport.get_write_buffer_size() < _MAX_WAITING_BYTES

    def _parse_head(self) -> None:
        parser = self._head_parser = self._head_parser or HeadParser()
        try:
            head, self._input = parser.parse_data(self._input)
        except HttpError as error:
            self._start_request(_MALFORMED_HEAD)
            self.send_response(self._owner.build_error_response(error))
            return
        if head is not None:
            self._start_request(head)
            self._task = self.loop.create_task(self.transport.charge_coroutine(self._owner.serve_request(self, head)))
            if self._is_input_ended:
                self._probe_client(head, 0)

    def _start_request(self, head: RequestHead) -> None:
        self._head, self._head_parser, self.credential = head, None, None
        self._unread_body_bytes = _UNKNOWN_SIZE if head.content_length is None else head.content_length
        self._keeps_connection &= head.keeps_connection
        self._is_first_request = self._has_credential = False
        self.next_check_at = self.loop.time()

    def _limit_input(self) -> None:
        self.transport.set_reading_paused(len(self._input) >= _MAX_WAITING_BYTES)

    def _take_body_bytes(self) -> bytes:
        data, self._input = self._input[: self._unread_body_bytes], self._input[self._unread_body_bytes :]
        self._unread_body_bytes -= len(data)
        self._limit_input()
        return data

    async def _wait_for_body(self, max_chunked_bytes: int) -> bytes:
        assert self._head is not None
        if self._head.expects_continue and not self._is_input_ended:
            self._head.expects_continue = False
            self.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        request_timeout_seconds = self._owner.request_timeout_seconds
        try:
            async with asyncio.timeout(request_timeout_seconds):
                if self._head.content_length is None:
                    return await self._read_chunks(ChunkParser(max_chunked_bytes))
                body = bytearray(self._take_body_bytes())
                while self._unread_body_bytes:
                    await self._wait_for_input()
                    body += self._take_body_bytes()
                return bytes(body)
        except TimeoutError:
            raise HttpError(408, f"the body did not arrive within {request_timeout_seconds=}") from None

    async def _read_chunks(self, parser: ChunkParser) -> bytes:
        while (body := parser.parse_data(self._take_body_bytes())) is None:
            await self._wait_for_input()
        if not parser.has_excess_data:
            self._unread_body_bytes = 0
        return body

    async def _wait_for_input(self) -> None:
        if self._is_input_ended:
            raise HttpError(400, "the input ended before the body did")
        self._input_waiter = self.loop.create_future()
        await self._input_waiter

    def _encode_head(self, response: Response) -> bytes:
        assert self._head is not None
        # The next request cannot be found behind unparsed chunks, or if the client may still omit the body.
        hides_next_request = self._head.content_length is None or self._head.expects_continue
        self._keeps_connection &= response.keeps_connection and not (self._unread_body_bytes and hides_next_request)
        sent_bytes, self._sent_prefix_bytes = self._sent_prefix_bytes, 0
        self._prefix_limit_bytes = _PROBE_PREFIX_BYTES
        return encode_response_head(
            response.status,
            response.headers,
            is_http_1_1=self._head.is_http_1_1,
            keeps_connection=self._keeps_connection,
        )[sent_bytes:]

    def _probe_client(self, head: RequestHead, probe_index: int) -> None:
        """Only a write tells a close from a half-close: a closed socket answers with a reset."""
        if head is not self._head or self.transport.is_closing():
            return
        # After close_notify without a FIN, some clients discard their input while they wait for the same alert.
        if self._awaits_fin and not (head.keeps_connection or self._keepalive):
            self._awaits_fin = self.transport.measure_alert_delay() > MAX_ALERT_DELAY_SECONDS
        may_be_billed = self.observer is not None or head.method == "POST"
        if probe_index and may_be_billed and self._awaits_fin and self.transport.is_established():
            if self.observer is None and self._task is not None:
                self._task.cancel()
                self.send_response(self._owner.build_error_response(HttpError(400, _AMBIGUOUS_ALERT_MESSAGE)))
            self._report_disconnect(is_by_client=True)
            self.transport.close()
        else:
            self.write_probe()
        if probe_index < len(_PROBE_DELAYS_SECONDS):
            self.loop.call_later(_PROBE_DELAYS_SECONDS[probe_index], self._probe_client, head, probe_index + 1)

    def _close_after_input(self) -> None:
        if len(self._input) == self._unread_body_bytes:
            self.transport.close()
            return
        self._unread_body_bytes = _UNKNOWN_SIZE
        self.transport.write_eof()

    def _set_close_mode(self, linger: bytes) -> None:
        self.transport.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)

    def _report_disconnect(self, *, is_by_client: bool) -> None:
        if self.observer is not None:
            self.observer.handle_disconnect(is_by_client=is_by_client)
