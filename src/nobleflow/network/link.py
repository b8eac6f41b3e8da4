"""A TCP link between two nodes that carries length-prefixed frames, after both proved a cluster secret.

The handshake is three frames: the server's nonce; the client's nonce with one proof for each of its secrets; the
server's proof. The link opens if the two lists of secrets intersect. Only TLS protects the frames that follow.
"""

import asyncio
import hmac
import logging
import os
import socket
import ssl
import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol, cast

import aiofastnet

from nobleflow.network.addresses import parse_address
from nobleflow.network.dialing import connect_socket
from nobleflow.network.listener import LINK_RESERVED_DESCRIPTORS, create_listener
from nobleflow.protocol.credentials import Secrets

CONNECT_TIMEOUT_SECONDS = 1.0
"""Ends an attempt before the kernel's SYN backoff grows, so that a healed partition is noticed at once."""
HANDSHAKE_TIMEOUT_SECONDS = 5.0
UNACKNOWLEDGED_TIMEOUT_SECONDS = 3
"""TCP_USER_TIMEOUT. Without it, retransmissions back off to minutes during a partition."""

_MAX_HANDSHAKE_FRAME_BYTES = 1024
_TLS_BUFFER_BYTES = 2 * ((16 << 10) + 64)
"""Two records in each direction. On huge pages, the default of 16 is resident even for a link that is idle."""
_NONCE_BYTES = 32
_PROOF_BYTES = 32
_HEADER = struct.Struct(">I")
_READ_BUFFER = memoryview(bytearray(256 << 10))
"""Shared by all links. The transport would allocate as much for each read and shrink it, which fragments the heap."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class LinkOptions:
    service: str
    """The name and version of the protocol, such as `ledger/1`. Both sides must use the same."""
    secrets: Secrets
    tls_context: ssl.SSLContext | None = None
    """A server context for `serve_links`, a client context for `connect_link`."""
    max_frame_bytes: int = 64 << 20
    max_write_buffer_bytes: int = 64 << 20


class LinkHandler(Protocol):
    def receive_frame(self, payload: bytes) -> None:
        """Call `Link.abort` if `payload` is invalid."""

    def handle_close(self) -> None:
        """Called once, for any reason, and never inside a method of the link."""


HandlerFactory = Callable[["Link"], LinkHandler]
"""Called when the handshake completes. It may send frames."""


class Link(asyncio.BufferedProtocol):
    def __init__(self, options: LinkOptions, create_handler: HandlerFactory, *, is_server: bool) -> None:
        self._options = options
        self._create_handler = create_handler
        self._handler: LinkHandler | None = None
        self._is_server = is_server
        self._nonces = os.urandom(_NONCE_BYTES)
        self._max_frame_bytes = _MAX_HANDSHAKE_FRAME_BYTES
        self._partial_chunks: list[bytes] = []
        self._missing_byte_count = 0
        self._was_opened = self._is_closing = False
        self._handshake_finished = asyncio.Event()

    def send_frame(self, payload: bytes | bytearray) -> None:
        """Send `payload`, unless the link is closed. A receiver that leaves the write buffer full loses the link."""
        if not self._is_closing:
            self._transport.write(_HEADER.pack(len(payload)) + payload)

    def set_reading(self, is_reading: bool) -> None:
        """While it is off, frames wait in the socket and do not wake the process."""
        if not self._transport.is_closing():
            (self._transport.resume_reading if is_reading else self._transport.pause_reading)()

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def close(self) -> None:
        """Close after the buffered frames are sent. No further frame is received."""
        self._is_closing = True
        self._transport.close()

    def abort(self, reason: str) -> None:
        if not self._is_closing:
            logger.warning(
                "link aborted", extra={"service": self._options.service, "address": self._address, "reason": reason}
            )
        self._is_closing = True
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(self._options.max_write_buffer_bytes)
        self._address = transport.get_extra_info("peername")
        set_tcp_timeout(transport.get_extra_info("socket"), UNACKNOWLEDGED_TIMEOUT_SECONDS)
        self._handshake_timer = asyncio.get_running_loop().call_later(
            HANDSHAKE_TIMEOUT_SECONDS, self.abort, f"no handshake within {HANDSHAKE_TIMEOUT_SECONDS} s"
        )
        # Not in __init__: after a failed TLS handshake, no `connection_lost` would break this reference cycle.
        self._receive_frame: Callable[[bytes], None] = self._check_client if self._is_server else self._answer_challenge
        if self._is_server:
            self.send_frame(self._nonces)

    def pause_writing(self) -> None:
        self.abort(f"write buffer exceeds max_write_buffer_bytes={self._options.max_write_buffer_bytes}")

    def get_buffer(self, sizehint: int) -> memoryview:
        return _READ_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        self.data_received(_READ_BUFFER[:nbytes].tobytes())

    def data_received(self, data: bytes) -> None:
        if self._partial_chunks:
            # The chunks of a large frame are joined once, which keeps the cost linear in its size.
            self._partial_chunks.append(data)
            self._missing_byte_count -= len(data)
            if self._missing_byte_count > 0:
                return
            data = b"".join(self._partial_chunks)
            self._partial_chunks.clear()
        start, size = 0, len(data)
        while start < size and not self._is_closing:
            end = payload_start = start + _HEADER.size
            if end <= size:
                (frame_bytes,) = _HEADER.unpack_from(data, start)
                if frame_bytes > self._max_frame_bytes:
                    self.abort(f"{frame_bytes=} exceeds max_frame_bytes={self._max_frame_bytes}")
                    return
                end += frame_bytes
            if end > size:
                self._partial_chunks.append(data[start:])
                self._missing_byte_count = end - size
                return
            try:
                self._receive_frame(data[payload_start:end])
            except Exception as error:
                self._report_defect(error)
            start = end

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        self._handshake_timer.cancel()
        self._handshake_finished.set()
        # A handler refers to its link. That cycle would keep the transport's TLS buffers until a full collection.
        handler, self._handler = self._handler, None
        del self._create_handler, self._receive_frame
        if handler is not None:
            try:
                handler.handle_close()
            except Exception as error:
                self._report_defect(error)

    async def wait_until_open(self) -> None:
        await self._handshake_finished.wait()
        if not self._was_opened:
            raise ConnectionResetError(
                f"the {self._options.service} handshake failed; check that the releases, secrets and TLS settings match"
            )

    def _report_defect(self, error: Exception) -> None:
        """Report as a failed callback does. A TLS transport would report an error of the connection instead."""
        asyncio.get_running_loop().call_exception_handler({"message": "link handler failed", "exception": error})
        self.abort("the handler failed")

    def _answer_challenge(self, server_nonce: bytes) -> None:
        client_nonce = self._nonces
        self._nonces = server_nonce + client_nonce
        self._receive_frame = self._check_server
        proofs = [self._compute_proof(secret, "client") for secret in self._options.secrets.cluster_secrets]
        self.send_frame(client_nonce + b"".join(proofs))

    def _check_client(self, frame: bytes) -> None:
        self._nonces += frame[:_NONCE_BYTES]
        for start in range(_NONCE_BYTES, len(frame), _PROOF_BYTES):
            if secret := self._find_secret(frame[start : start + _PROOF_BYTES], "client"):
                self.send_frame(self._compute_proof(secret, "server"))
                self._open()
                return
        self.abort(f"the client proved no cluster secret, or its release does not speak {self._options.service}")

    def _check_server(self, proof: bytes) -> None:
        if self._find_secret(proof, "server"):
            self._open()
        else:
            self.abort("the server proved no cluster secret")

    def _find_secret(self, proof: bytes, role: str) -> str | None:
        for secret in self._options.secrets.cluster_secrets:
            if hmac.compare_digest(proof, self._compute_proof(secret, role)):
                return secret
        return None

    def _compute_proof(self, secret: str, role: str) -> bytes:
        return hmac.digest(secret.encode(), f"{self._options.service} {role} ".encode() + self._nonces, "sha256")

    def _open(self) -> None:
        self._handshake_timer.cancel()
        self._max_frame_bytes = self._options.max_frame_bytes
        self._handler = self._create_handler(self)
        self._receive_frame = self._handler.receive_frame
        self._was_opened = True
        self._handshake_finished.set()


def set_tcp_timeout(tcp_socket: socket.socket, timeout_seconds: int) -> None:
    """Reset the connection once the other machine has acknowledged nothing for `timeout_seconds`, even if idle."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_seconds * 1000)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, timeout_seconds)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


def _build_tls_arguments(options: LinkOptions) -> dict[str, Any]:
    if options.tls_context is None:
        return {}
    return {
        "ssl": options.tls_context,
        "ssl_handshake_timeout": HANDSHAKE_TIMEOUT_SECONDS,
        "ssl_incoming_bio_size": _TLS_BUFFER_BYTES,
        "ssl_outgoing_bio_size": _TLS_BUFFER_BYTES,
    }


async def serve_links(host: str, port: int, options: LinkOptions, create_handler: HandlerFactory) -> asyncio.Server:
    """Listen for links, or raise ConfigError. Closing the returned server leaves its links open."""
    return await aiofastnet.create_server(
        asyncio.get_running_loop(),
        lambda: Link(options, create_handler, is_server=True),
        sock=create_listener(host, port, LINK_RESERVED_DESCRIPTORS),
        backlog=1024,
        **_build_tls_arguments(options),
    )


async def connect_link(address: str, options: LinkOptions, create_handler: HandlerFactory) -> Link:
    """Return an authenticated link to `address`, or raise OSError, which includes TimeoutError."""
    loop = asyncio.get_running_loop()
    host, port = parse_address(address)
    timeout_seconds = HANDSHAKE_TIMEOUT_SECONDS if options.tls_context else CONNECT_TIMEOUT_SECONDS
    async with asyncio.timeout(timeout_seconds):
        try:
            _, link = await aiofastnet.create_connection(
                loop,
                lambda: Link(options, create_handler, is_server=False),
                sock=await connect_socket(host, port),
                server_hostname=host if options.tls_context else None,
                **_build_tls_arguments(options),
            )
        except OSError as error:
            # aiofastnet's frames refer to the error. That cycle would keep the transport's TLS buffers.
            raise error.with_traceback(None) from None
    try:
        await link.wait_until_open()
    except asyncio.CancelledError:
        link.close()
        raise
    return link
