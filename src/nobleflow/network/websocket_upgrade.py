"""The client's opening handshake of RFC 6455, section 4, where picows differs from it or from what proxies send.

picows compares `Connection` and `Upgrade` with one word, although both are lists. So this module checks the lists and
passes on the word.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable
from typing import TYPE_CHECKING

from picows import WSAutoPingStrategy, WSListener
from picows.picows import WSProtocol  # type: ignore[attr-defined]
from picows.url import parse_url

from nobleflow.network.dialing import connect_socket

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

AUTHENTICATION_CHALLENGE = 'Bearer realm="nobleflow"'
"""Tells a router's 401 from that of a proxy or a captive portal."""

UPGRADE_TOKENS = {"connection": "upgrade", "upgrade": "websocket"}
_MAX_HEAD_BYTES = 16 << 10
_HANDSHAKE_TIMEOUT_SECONDS = 5.0


async def connect_websocket(
    url: str,
    listener: WSListener,
    headers: dict[str, str],
    ssl_context: ssl.SSLContext | None,
    max_frame_bytes: int,
    handle_tcp_connected: Callable[[], None],
    handle_read: Callable[[], None],
) -> None:
    """Like `picows.ws_connect`, without redirects, which could send a credential to another host or without TLS.

    `handle_read` is called after `listener` has got the frames that a read completed, if any.
    """
    parsed_url = parse_url(url)
    protocol = WSProtocol(
        host_port=parsed_url.netloc,
        ws_path=parsed_url.resource_name,
        is_client_side=True,
        ws_listener_factory=lambda: listener,
        logger=logging.getLogger("picows.client"),
        disconnect_on_exception=True,
        websocket_handshake_timeout=_HANDSHAKE_TIMEOUT_SECONDS,
        enable_auto_ping=False,
        auto_ping_idle_timeout=0,
        auto_ping_reply_timeout=0,
        auto_ping_strategy=WSAutoPingStrategy.PING_WHEN_IDLE,
        enable_auto_pong=True,
        max_frame_size=max_frame_bytes,
        extra_headers=headers,
        read_buffer_init_size=4096,
    )
    tcp_socket = await connect_socket(parsed_url.host, parsed_url.port)
    handle_tcp_connected()
    observer = (_TlsReadObserver if parsed_url.is_secure else _ReadObserver)(protocol, handle_read)
    await asyncio.get_running_loop().create_connection(
        lambda: _UpgradeResponseFilter(observer),
        sock=tcp_socket,
        ssl=(ssl_context or True) if parsed_url.is_secure else None,
        server_hostname=parsed_url.host if parsed_url.is_secure else None,
    )
    await protocol.wait_until_handshake_complete()
    if protocol.listener is None:
        raise ConnectionResetError("the connection was closed before the upgrade response")


class _ReadObserver(asyncio.BufferedProtocol):
    def __init__(self, protocol: asyncio.BufferedProtocol, handle_read: Callable[[], None]) -> None:
        self._protocol = protocol
        self._handle_read = handle_read

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> "ReadableBuffer":
        return self._protocol.get_buffer(sizehint)

    def buffer_updated(self, nbytes: int) -> None:
        self._protocol.buffer_updated(nbytes)
        self._handle_read()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()


class _TlsReadObserver(_ReadObserver):
    """asyncio decrypts one buffer in each pass of its loop, and discards the rest when the connection ends.

    So this buffer holds all that one read of the socket can yield. It is used only within a callback.
    """

    _BUFFER = memoryview(bytearray(512 << 10))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        super().connection_made(transport)

    def get_buffer(self, sizehint: int) -> "ReadableBuffer":
        return self._BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        _feed_data(self._protocol, self._transport, bytes(self._BUFFER[:nbytes]))
        self._handle_read()


def _feed_data(protocol: asyncio.BufferedProtocol, transport: asyncio.BaseTransport, data: bytes) -> None:
    while data and not transport.is_closing():
        buffer = memoryview(protocol.get_buffer(len(data)))
        byte_count = min(len(buffer), len(data))
        buffer[:byte_count], data = data[:byte_count], data[byte_count:]
        protocol.buffer_updated(byte_count)


class _UpgradeResponseFilter(asyncio.Protocol):
    """Reads the response's head, and then gives the transport to `protocol`."""

    def __init__(self, protocol: asyncio.BufferedProtocol) -> None:
        self._protocol = protocol
        self._data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._data += data
        head, separator, frames = self._data.partition(b"\r\n\r\n")
        if len(head) > _MAX_HEAD_BYTES:
            self._transport.close()
        elif separator:
            self._transport.set_protocol(self._protocol)
            _feed_data(self._protocol, self._transport, _normalize_response_head(head) + separator + frames)


def _normalize_response_head(head: bytes) -> bytes:
    """Also drop the framing headers, which RFC 9112, section 6.3, makes void in a 101, and allow no reason phrase."""
    status_line, *header_lines = head.decode("latin-1").split("\r\n")
    lines = [f"{status_line} "]
    for line in header_lines:
        name, _, value = line.lower().partition(":")
        if name in UPGRADE_TOKENS:
            lines += [f"{name}: {UPGRADE_TOKENS[name]}"] if has_token(value, UPGRADE_TOKENS[name]) else []
        elif name not in ("content-length", "transfer-encoding"):
            lines.append(line)
    return "\r\n".join(lines).encode("latin-1")


def has_token(header_value: str, token: str) -> bool:
    """No Python code runs for each element, because a sender without a credential can list 30,000."""
    return f",{token}," in f",{header_value},".lower().replace(" ", "").replace("\t", "")
