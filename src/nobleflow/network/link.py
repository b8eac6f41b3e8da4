"""A TCP link between two nodes that carries length-prefixed frames, after both proved a cluster secret.

The handshake is three frames: the server's nonce; the client's nonce and versions, with one proof for each of its
secrets; the server's versions and proof. The link opens if the two lists of secrets intersect, and both sides support
the cluster version. Only TLS protects the frames that follow. No release may change the handshake.

Each side adopts the other's cluster version if it is higher. A later rise is announced before the next frame, so a
process never receives data of a version that it has not adopted.
"""

import asyncio
import hmac
import logging
import os
import socket
import ssl
import struct
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, Protocol, cast

import aiofastnet

from nobleflow.network.addresses import parse_address
from nobleflow.network.dialing import connect_socket
from nobleflow.network.listener import LINK_RESERVED_DESCRIPTORS, create_listener, duplicate_above_connections
from nobleflow.protocol.credentials import Secrets
from nobleflow.protocol.versions import ClusterVersion, VersionRange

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
_VERSIONS = struct.Struct(">HHH")
"""The sender's oldest and newest supported version, and its cluster version."""
_NOTICE_HEADER = 0xFFFF_FF00
"""In place of a frame's length, it precedes the sender's versions and a proof."""
_NOTICE_BYTES = _VERSIONS.size + _PROOF_BYTES
_READ_BUFFER = memoryview(bytearray(256 << 10))
"""Shared by all links. The transport would allocate as much for each read and shrink it, which fragments the heap."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class LinkOptions:
    service: str
    """The name of the protocol. Both sides must use the same."""
    secrets: Secrets
    tls_context: ssl.SSLContext | None = None
    """A server context for `serve_links`, a client context for `connect_link`."""
    max_frame_bytes: int = 64 << 20
    max_write_buffer_bytes: int = 64 << 20
    cluster_version: ClusterVersion = field(default_factory=ClusterVersion)
    """Shared by all links of a process."""
    select_version: Callable[[VersionRange], ClusterVersion] | None = None
    """For a server: gets the versions that a client supports, and returns that link's `cluster_version`."""


class VersionMismatchError(ConnectionError):
    def __init__(self, message: str, peer_versions: VersionRange) -> None:
        super().__init__(message)
        self.peer_versions = peer_versions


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
        self._sent_versions = b""
        self._version_mismatch = ""
        self._duplicate_descriptor: int | None = None

    def close_first_at_exit(self) -> None:
        """Linux closes a dead process's sockets from the highest descriptor down, at 30 µs or more for each.

        The peer can thus elect a successor before the clients of this process arrive. See journal/takeover-latency.md.
        """
        with suppress(OSError):  # Without a free descriptor, the link closes in its turn.
            self._duplicate_descriptor = duplicate_above_connections(self._transport.get_extra_info("socket").fileno())

    def send_frame(self, payload: bytes | bytearray) -> None:
        """Send `payload`, unless the link is closed. A receiver that leaves the write buffer full loses the link."""
        if not self._is_closing:
            self._transport.write(_HEADER.pack(len(payload)) + payload)

    def send_frames(self, payloads: Iterable[bytes]) -> None:
        """As `send_frame` for each, in one system call."""
        if not self._is_closing:
            self._transport.write(b"".join([_HEADER.pack(len(payload)) + payload for payload in payloads]))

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
                    if frame_bytes != _NOTICE_HEADER or not self._was_opened:
                        self.abort(f"{frame_bytes=} exceeds max_frame_bytes={self._max_frame_bytes}")
                        return
                    frame_bytes = _NOTICE_BYTES
                    if end + frame_bytes <= size:
                        start = end + frame_bytes
                        self._receive_notice(data[end:start])
                        continue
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
        if self._duplicate_descriptor is not None:
            os.close(self._duplicate_descriptor)
        self._handshake_timer.cancel()
        self._handshake_finished.set()
        self._options.cluster_version.listeners.pop(self._send_notice, None)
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
        if self._version_mismatch:
            raise VersionMismatchError(self._version_mismatch, self.peer_versions)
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
        versions = self._sent_versions = self._encode_versions()
        proofs = [self._compute_proof(secret, "client", versions) for secret in self._options.secrets.cluster_secrets]
        self.send_frame(client_nonce + versions + b"".join(proofs))

    def _check_client(self, frame: bytes) -> None:
        self._nonces += frame[:_NONCE_BYTES]
        versions = frame[_NONCE_BYTES : _NONCE_BYTES + _VERSIONS.size]
        for start in range(_NONCE_BYTES + _VERSIONS.size, len(frame), _PROOF_BYTES):
            if secret := self._find_secret(frame[start : start + _PROOF_BYTES], "client", versions):
                if select_version := self._options.select_version:
                    client_versions = VersionRange(*_VERSIONS.unpack(versions)[:2])
                    self._options = replace(self._options, cluster_version=select_version(client_versions))
                self._sent_versions = self._encode_versions()
                answer = self._sent_versions + self._compute_proof(secret, "server", self._sent_versions)
                is_compatible = self._accept_versions(versions)  # First, so that the answer confirms the adoption.
                self.send_frame(answer)
                if is_compatible:
                    self._open(secret)
                else:
                    self.close()
                return
        self.abort("the client proved no cluster secret, or its release is older than 0.5.0")

    def _check_server(self, frame: bytes) -> None:
        versions = frame[: _VERSIONS.size]
        if not (secret := self._find_secret(frame[_VERSIONS.size :], "server", versions)):
            self.abort("the server proved no cluster secret")
        elif self._accept_versions(versions):
            self._open(secret)
        else:
            self.close()

    def _encode_versions(self) -> bytes:
        return _VERSIONS.pack(*self._options.cluster_version.supported, self._options.cluster_version.value)

    def _accept_versions(self, versions: bytes) -> bool:
        """Adopt a higher cluster version, even an unsupported one, and return whether both sides support it."""
        oldest, newest, peer_value = _VERSIONS.unpack(versions)
        own, self.peer_versions = self._options.cluster_version, VersionRange(oldest, newest)
        own.raise_to(peer_value)
        if own.supported.includes_version(own.value) and self.peer_versions.includes_version(own.value):
            return True
        self._version_mismatch = (
            f"this process supports versions {own.supported} and its peer {self.peer_versions}, "
            f"but both must support cluster_version={own.value}"
        )
        logger.warning("link refused", extra={"address": self._address, "reason": self._version_mismatch})
        return False

    def _send_notice(self) -> None:
        if (versions := self._encode_versions()) != self._sent_versions and not self._is_closing:
            self._sent_versions = versions
            proof = self._compute_proof(self._secret, "notice", versions)
            self._transport.write(_HEADER.pack(_NOTICE_HEADER) + versions + proof)

    def _receive_notice(self, notice: bytes) -> None:
        """A version never falls, so the proof keeps damaged bytes from raising it."""
        versions, proof = notice[: _VERSIONS.size], notice[_VERSIONS.size :]
        if not hmac.compare_digest(proof, self._compute_proof(self._secret, "notice", versions)):
            self.abort("a notice of the cluster version has an invalid proof")
        elif not self._accept_versions(versions):
            self.close()

    def _find_secret(self, proof: bytes, role: str, versions: bytes) -> str | None:
        for secret in self._options.secrets.cluster_secrets:
            if hmac.compare_digest(proof, self._compute_proof(secret, role, versions)):
                return secret
        return None

    def _compute_proof(self, secret: str, role: str, versions: bytes) -> bytes:
        message = f"{self._options.service} {role} ".encode() + self._nonces + versions
        return hmac.digest(secret.encode(), message, "sha256")

    def _open(self, secret: str) -> None:
        self._secret = secret
        self._options.cluster_version.listeners[self._send_notice] = None
        self._send_notice()  # The version may have risen during the handshake.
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
