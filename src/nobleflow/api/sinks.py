"""The bridge from the stream service's callbacks to an HTTP handler, which sleeps until the response is complete."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Protocol

from aiohttp import HttpVersion11, web
from aiohttp.abc import AbstractStreamWriter

from nobleflow.api.connection import get_connection
from nobleflow.api.context import CONTEXT_KEY
from nobleflow.api.cors import build_cors_headers
from nobleflow.dataplane.readers import TokenOutput
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd, StreamInfo, StreamSummary
from nobleflow.streams.interface import ReaderControl, StreamSink

ReaderOpener = Callable[[StreamSink], ReaderControl]

_EVENT_STREAM_HEADERS = (
    "Content-Type: text/event-stream; charset=utf-8\r\n"
    # Compression middleware buffers a response unless it is marked no-transform.
    "Cache-Control: no-store, no-transform\r\nX-Accel-Buffering: no\r\n"
)
_LAST_CHUNK = b"0\r\n\r\n"

EventWriter = Callable[[bytes], None]


class EventEncoder(Protocol):
    """One API's server-sent events. An empty result writes nothing."""

    keepalive: bytes
    is_resumable: bool

    def encode_start(self, info: StreamInfo) -> bytes: ...

    def configure_output(self, output: TokenOutput, write_events: EventWriter) -> None:
        """Set the format of the token events. It follows `encode_start`. `write_events` is for intercepted tokens."""

    def encode_end(self, end: StreamEnd) -> bytes: ...

    def encode_error(self, error: RequestError) -> bytes: ...


class RequestSink:
    """A sink that lives as long as one request. By itself it only waits for the stream's end."""

    __slots__ = ("_completion", "_connection", "_error", "_reader", "_request")

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._connection = get_connection(request)
        self._reader: ReaderControl | None = None
        self._completion: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._error: Exception | None = None

    @property
    def is_resumable(self) -> bool:
        return False

    async def run_reader(self, open_reader: ReaderOpener) -> None:
        """Read until the sink completes. Raise the service's RequestError, or ConnectionError if the client left."""
        if not self._connection.connected:
            raise ConnectionResetError("the client disconnected before its stream was opened")
        self._connection.observer = self
        try:
            self._reader = open_reader(self)
            # An earlier response on this connection may still fill its buffer.
            if self._connection.writing_paused:
                self.pause_writing()
            await self._completion
            if self._error:
                raise self._error
        finally:
            self._complete()
            # The error's traceback refers to this frame, so a remaining reference to the error would be a cycle.
            self._error = None

    def start(self, info: StreamInfo, output: TokenOutput) -> None:
        pass

    def end(self, end: StreamEnd) -> None:
        self._complete()

    def fail(self, error: RequestError) -> None:
        self._complete(error)

    def pause_writing(self) -> None:
        if self._reader is not None:
            self._reader.pause()

    def resume_writing(self) -> None:
        if self._reader is not None:
            self._reader.resume()

    def handle_disconnect(self, *, is_by_client: bool) -> None:
        if self._reader is not None:
            self._reader.close(is_by_client=is_by_client)
        self._complete(ConnectionResetError("the client disconnected"))

    def _complete(self, error: Exception | None = None) -> None:
        self._connection.observer = None
        # Dropping the reader breaks the reference cycle, so a finished request needs no garbage collection.
        reader, self._reader = self._reader, None
        if reader is not None:
            reader.close()
        if not self._completion.done():
            self._error = error
            self._completion.set_result(None)


class AcceptanceSink(RequestSink):
    """Detaches as soon as the stream is accepted."""

    __slots__ = ("info",)

    def start(self, info: StreamInfo, output: TokenOutput) -> None:
        self.info = info
        self._complete()


class EventStreamSink(RequestSink):
    """Writes server-sent events directly to the transport, as the data plane does with the events of tokens."""

    __slots__ = ("_encoder", "_is_chunked", "_is_finished", "_is_started", "_keeps_connection", "_write")

    def __init__(self, request: web.Request, encoder: EventEncoder) -> None:
        super().__init__(request)
        if request.transport is None:
            raise ConnectionResetError("the client disconnected before its stream was opened")
        self._encoder = encoder
        self._write = request.transport.write
        self._is_chunked = request.version >= HttpVersion11
        self._keeps_connection = self._is_chunked and request.keep_alive
        self._is_started = False
        self._is_finished = False

    @property
    def is_resumable(self) -> bool:
        return self._encoder.is_resumable

    async def send_response(self, open_reader: ReaderOpener) -> web.StreamResponse:
        """Send the whole response. A refusal before the first byte is raised, and becomes an HTTP status."""
        try:
            await self.run_reader(open_reader)
        finally:
            if self._is_started and not self._is_finished:
                self._connection.reset()
        return _WrittenResponse(keeps_connection=self._keeps_connection)

    def send_error_response(self, error: RequestError) -> web.StreamResponse:
        """Answer 200 with only an error event, for clients that give up on any other status."""
        self._write(self._build_head({}))
        self._finish(self._encoder.encode_error(error), keeps_connection=False)
        return _WrittenResponse(keeps_connection=False)

    def start(self, info: StreamInfo, output: TokenOutput) -> None:
        self._is_started = True
        if not self._is_chunked:
            self._connection.start_close_delimited_body()
        events = self._encoder.encode_start(info) or self._encoder.keepalive
        output.connect(
            self._write, _frame_events(self._encoder.keepalive, self._is_chunked), is_chunked=self._is_chunked
        )
        # A bound method would make a reference cycle with the encoder.
        self._encoder.configure_output(output, partial(_write_events, self._write, self._is_chunked))
        self._write(self._build_head({"X-Request-Id": info.receipt}) + _frame_events(events, self._is_chunked))

    def end(self, end: StreamEnd) -> None:
        self._finish(self._encoder.encode_end(end) or self._encoder.keepalive, keeps_connection=self._keeps_connection)

    def fail(self, error: RequestError) -> None:
        if self._is_started:
            # Closing the connection lets a load balancer send the client's next attempt to another router.
            self._finish(self._encoder.encode_error(error), keeps_connection=False)
        else:
            self._complete(error)

    def _finish(self, events: bytes, *, keeps_connection: bool) -> None:
        self._is_finished = True
        self._keeps_connection = keeps_connection
        self._complete()
        self._write(_frame_events(events, self._is_chunked) + (_LAST_CHUNK if self._is_chunked else b""))

    def _build_head(self, headers: dict[str, str]) -> bytes:
        if self._is_chunked:
            headers["Transfer-Encoding"] = "chunked"
        if not self._keeps_connection:
            headers["Connection"] = "close"
        headers.update(build_cors_headers(self._request))
        header_lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        return f"HTTP/1.{self._is_chunked:d} 200 OK\r\n{_EVENT_STREAM_HEADERS}{header_lines}\r\n".encode()


class _WrittenResponse(web.StreamResponse):
    """Tells aiohttp that the response is already on the transport, and whether the connection stays open."""

    def __init__(self, *, keeps_connection: bool) -> None:
        super().__init__()
        self._keep_alive = keeps_connection

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        return None

    async def write_eof(self, data: bytes = b"") -> None:
        pass


def _write_events(write: Callable[[bytes], object], is_chunked: bool, events: bytes) -> None:
    if events:
        write(_frame_events(events, is_chunked))


def _frame_events(events: bytes, is_chunked: bool) -> bytes:
    if not events.isascii():
        events = _escape_unicode_line_breaks(events)
    return b"%x\r\n%b\r\n" % (len(events), events) if is_chunked else events


def _escape_unicode_line_breaks(events: bytes) -> bytes:
    """Escape U+0085, U+2028 and U+2029 inside JSON strings. Clients built on `str.splitlines` split lines at them."""
    return (
        events.replace(b"\xc2\x85", rb"\u0085")
        .replace(b"\xe2\x80\xa8", rb"\u2028")
        .replace(b"\xe2\x80\xa9", rb"\u2029")
    )


def build_reader_opener(request: web.Request, receipt: str, wallet_id: str) -> ReaderOpener:
    """Return the call that reads an existing stream from offset 0."""
    return partial(request.app[CONTEXT_KEY].stream_service.read_stream, receipt, wallet_id, 0)


async def query_stream(
    request: web.Request, receipt: str, wallet_id: str | None, *, cancels: bool = False, includes_prompt: bool = False
) -> tuple[StreamSummary, int]:
    """Return the stream's summary and the id of the process that answered, or raise RequestError."""
    answer: asyncio.Future[tuple[StreamSummary | RequestError, int]] = asyncio.get_running_loop().create_future()

    def receive_answer(result: StreamSummary | RequestError, process_id: int) -> None:
        if not answer.done():
            answer.set_result((result, process_id))

    request.app[CONTEXT_KEY].stream_service.query_stream(
        receipt, wallet_id, receive_answer, cancels=cancels, includes_prompt=includes_prompt
    )
    result, process_id = await answer
    if isinstance(result, RequestError):
        raise result
    return result, process_id
