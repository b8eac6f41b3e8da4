"""One client connection: aiohttp's protocol, extended to report flow control and disconnects without a task switch."""

import asyncio
import socket
import struct
from typing import Protocol

from aiohttp import web

from nobleflow.api.responses import build_error_response

WRITE_BUFFER_BYTES = 16 << 10
"""The limit on unsent bytes, once in the kernel and once in the transport. Beyond it the reader pauses."""

MAX_HEAD_BYTES = 64 << 10
"""The limit on an incomplete request head. aiohttp limits only each header and their number, to 2 MiB in all."""

_READ_BUFFER_BYTES = 4096
"""aiohttp's parser also pauses at one unread body chunk for each 16 of these bytes, which bounds the time of a read."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_GRACEFUL_CLOSE = struct.pack("ii", 0, 0)


class ConnectionObserver(Protocol):
    def pause_writing(self) -> None: ...

    def resume_writing(self) -> None: ...

    def handle_disconnect(self, *, is_by_client: bool) -> None:
        """`is_by_client` is False if the connection timed out, or this server closed it."""


class ClientConnection(web.RequestHandler):
    __slots__ = (
        "_head_bytes",
        "_is_close_delimited",
        "_open_connections",
        "has_request",
        "is_busy",
        "is_draining",
        "next_check_at",
        "observer",
        "opened_at",
        "socket",
    )

    def __init__(
        self, server: web.Server, open_connections: set["ClientConnection"], *, idle_timeout_seconds: float
    ) -> None:
        loop = asyncio.get_running_loop()
        super().__init__(
            server,
            loop=loop,
            keepalive_timeout=idle_timeout_seconds,
            tcp_keepalive=False,  # Inherited from the listener.
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            lingering_time=2.0,
            read_bufsize=_READ_BUFFER_BYTES,
        )
        self.observer: ConnectionObserver | None = None
        self.opened_at = self.next_check_at = loop.time()
        self.has_request = False
        self.is_busy = False
        self.is_draining = False
        self._open_connections = open_connections
        self._head_bytes = 0
        self._is_close_delimited = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._open_connections.add(self)
        self.socket: socket.socket = transport.get_extra_info("socket")
        assert self.transport is not None
        self.transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        is_head_incomplete = self._waiter is not None and not self._waiter.done()
        self._head_bytes = self._head_bytes + len(data) if is_head_incomplete else 0
        if self._head_bytes > MAX_HEAD_BYTES:
            self.reset()

    def pause_writing(self) -> None:
        super().pause_writing()
        if self.observer is not None:
            self.observer.pause_writing()

    def resume_writing(self) -> None:
        super().resume_writing()
        if self.observer is not None:
            self.observer.resume_writing()

    def eof_received(self) -> None:
        # The transport reports the loss only after it has flushed its buffer, which a stalled client prevents.
        self._report_disconnect(is_by_client=True)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._open_connections.discard(self)
        self._report_disconnect(is_by_client=isinstance(exc, ConnectionError))
        if self._is_close_delimited and exc is None:
            # The transport has flushed its buffer, and closes the socket after this call.
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _GRACEFUL_CLOSE)
        super().connection_lost(exc)

    def start_drain(self) -> None:
        """Close now if between requests, and otherwise after the current or the first response."""
        self.is_draining = True
        if self.has_request and not self.is_busy:
            self.force_close()

    def start_close_delimited_body(self) -> None:
        """Make the kernel reset the connection if this process dies. A FIN would mark the body as complete."""
        self._is_close_delimited = True
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)

    def reset(self) -> None:
        """Close with a TCP reset, which even an HTTP/1.0 client cannot take for the end of a body."""
        self._is_close_delimited = False
        self._report_disconnect(is_by_client=False)
        if self.transport is not None and not self.transport.is_closing():
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self.transport.abort()

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if request.content_length is None and not request.content.is_eof():
            # aiohttp would parse the remaining chunks for 2 s, without a limit. After `close` it discards them.
            self.close()
            resp.force_close()
        return await super().finish_response(request, resp, start_time)

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        """Answer malformed HTTP and handler defects in the JSON error shape."""
        if status == 400:
            # The parser's message quotes the request, which may hold a credential, so it is not logged.
            response = build_error_response(400, "invalid", f"malformed HTTP request: {message}")
        elif isinstance(exc, ConnectionError | UnicodeEncodeError) and request.headers.get("Expect"):
            # aiohttp answers this header before any middleware runs, and quotes a value that it does not know.
            response = build_error_response(417, "invalid", "Expect must be 100-continue")
        else:
            self.logger.error("request handler failed", exc_info=exc, extra={"path": request.path})
            response = build_error_response(500, "internal", "the router failed to handle the request")
        response.force_close()
        return response

    def _report_disconnect(self, *, is_by_client: bool) -> None:
        if self.observer is not None:
            self.observer.handle_disconnect(is_by_client=is_by_client)


def get_connection(request: web.Request) -> ClientConnection:
    connection = request.protocol
    assert isinstance(connection, ClientConnection), "the application must be served by ApiServer"
    return connection
