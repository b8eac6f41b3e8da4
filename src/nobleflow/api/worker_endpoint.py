"""The WebSocket endpoint of the workers. They are untrusted: whatever one sends costs only its own connection."""

import asyncio
import logging
import socket
import ssl
import time
from collections.abc import Callable
from http import HTTPStatus

from picows import (
    WSCloseCode,
    WSFrame,
    WSListener,
    WSMsgType,
    WSTransport,
    WSUpgradeRequest,
    WSUpgradeResponse,
    WSUpgradeResponseWithListener,
    ws_create_server,
)

from nobleflow.api.report_reader import WorkerSocket
from nobleflow.network.tls import build_public_server_options
from nobleflow.network.websocket_upgrade import AUTHENTICATION_CHALLENGE, check_upgrade_request
from nobleflow.protocol.credentials import Secrets, WorkerCredential, verify_worker_credential
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.worker import (
    MAX_ROUTER_FRAME_BYTES,
    MAX_WORKER_FRAME_BYTES,
    PROTOCOL_VERSION,
    REPORT_TAG,
    SPARE_FRAME,
    SPARE_INTERVAL_SECONDS,
    WORKER_PATH,
    ControlFrame,
    Rejected,
    RouterFrame,
    decode_control_frame,
    encode_frame,
    read_protocol_version,
)
from nobleflow.scheduling.interface import WorkerConnection, WorkerListener

HANDSHAKE_TIMEOUT_SECONDS = 5.0
"""Applies to each of the TLS handshake, the upgrade request and the Hello frame."""
CLOSE_TIMEOUT_SECONDS = 1.0
MAX_WRITE_BUFFER_BYTES = 2 * MAX_ROUTER_FRAME_BYTES
MAX_FRAMES_PER_SECOND = 2000
"""Each KiB of payload counts as one more frame."""
MAX_BURST_FRAMES = 8000

_BINARY = WSMsgType.BINARY

AttachWorker = Callable[[str, WorkerConnection], WorkerListener]

logger = logging.getLogger(__name__)


class WorkerEndpoint:
    def __init__(
        self,
        *,
        secrets: Secrets,
        revocations: RevocationList,
        attach_worker: AttachWorker,
        batch_reads: Callable[[asyncio.Transport, WorkerSocket], None],
        max_connections: int,
    ) -> None:
        self.attach_worker = attach_worker
        self.batch_reads = batch_reads
        self.revocations = revocations
        self.attached_sockets: dict[_WorkerSocket, WorkerCredential] = {}
        """Those whose Hello the pool has received."""
        self.connection_count = 0
        self.rejection_count = 0
        self._secrets = secrets
        self._max_connections = max_connections

    async def start_server(self, listening_socket: socket.socket, tls_context: ssl.SSLContext | None) -> asyncio.Server:
        # picows logs several lines for each connection, and an error for each invalid frame.
        logging.getLogger("picows.server").setLevel(logging.CRITICAL)
        return await ws_create_server(
            self._route_request,
            sock=listening_socket,
            backlog=4096,
            **build_public_server_options(tls_context, HANDSHAKE_TIMEOUT_SECONDS),
            websocket_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            max_frame_size=MAX_WORKER_FRAME_BYTES,
            read_buffer_init_size=4096,
            enable_auto_pong=False,  # Pings must count toward the frame rate.
        )

    def has_room_for_spares(self) -> bool:
        """Spare connections must never keep a worker out."""
        return 2 * self.connection_count <= self._max_connections

    def close_revoked_connections(self) -> None:
        """The pool sees a lost worker, so its streams are handed off and it earns nothing for them."""
        for worker_socket in list(self.attached_sockets):
            worker_socket.reject_if_revoked()

    def _route_request(self, request: WSUpgradeRequest) -> WSListener | WSUpgradeResponseWithListener:
        if request.path.partition(b"?")[0] != WORKER_PATH.encode():
            return _build_refusal(HTTPStatus.NOT_FOUND, f"workers connect to {WORKER_PATH}")
        if refusal := check_upgrade_request(request):
            return WSUpgradeResponseWithListener(refusal, None)
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        credential = verify_worker_credential(self._secrets, token) if scheme.lower() == "bearer" else None
        if credential is None:
            return _build_refusal(HTTPStatus.UNAUTHORIZED, "the Authorization header must be 'Bearer <credential>'")
        if self.connection_count >= self._max_connections:
            return _build_refusal(HTTPStatus.SERVICE_UNAVAILABLE, f"max_worker_connections={self._max_connections}")
        return _WorkerSocket(self, credential)


def _build_refusal(status: HTTPStatus, message: str) -> WSUpgradeResponseWithListener:
    headers = {"WWW-Authenticate": AUTHENTICATION_CHALLENGE} if status == HTTPStatus.UNAUTHORIZED else {}
    response = WSUpgradeResponse.create_error_response(status, message.encode(), headers)
    return WSUpgradeResponseWithListener(response, None)


class _WorkerSocket(WSListener):
    """Implements WorkerConnection and WorkerSocket. The pool learns of the connection when its Hello arrives."""

    _timer: asyncio.TimerHandle

    def __init__(self, endpoint: WorkerEndpoint, credential: WorkerCredential) -> None:
        self._endpoint = endpoint
        self._credential = credential
        self._worker_id = credential.worker_id
        self._listener: WorkerListener | None = None
        self._fragments: bytearray | None = None
        self._frame_budget = MAX_BURST_FRAMES
        self._refill_time = time.monotonic()
        self._is_closed = self._is_input_parsed = False

    def send_frame(self, frame: RouterFrame) -> None:
        if not self._is_closed:
            self._transport.send(_BINARY, encode_frame(frame))

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._transport.send_close(WSCloseCode.OK)
        self._transport.disconnect()
        # A graceful close waits for the write buffer, which a worker that does not read never empties.
        self._timer.cancel()
        self._timer = self._loop.call_later(CLOSE_TIMEOUT_SECONDS, self._transport.underlying_transport.abort)
        self._loop.call_soon(self._detach_listener)

    def reject_if_revoked(self) -> None:
        if reason := self._endpoint.revocations.find_worker_refusal(self._credential):
            self._reject(reason, is_permanent=True)

    def charge_frames(self, frame_count: int) -> None:
        self._frame_budget -= frame_count
        if self._frame_budget < 0:
            self._refill_budget()

    def take_report_handle(self) -> int:
        is_between_messages, self._is_input_parsed = self._is_input_parsed and self._fragments is None, False
        return self._listener.worker_handle if is_between_messages and self._listener else 0

    def on_ws_connected(self, transport: WSTransport) -> None:
        self._transport = transport
        self._loop = asyncio.get_running_loop()
        self._endpoint.connection_count += 1
        self._timer = self._loop.call_later(
            HANDSHAKE_TIMEOUT_SECONDS, self._reject, f"no Hello within {HANDSHAKE_TIMEOUT_SECONDS} s"
        )
        transport.underlying_transport.set_write_buffer_limits(MAX_WRITE_BUFFER_BYTES)

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        # With TLS, this is the hottest path of a router. The clock is read only when the budget is spent.
        self._is_input_parsed = not frame.tail_size
        self._frame_budget -= 1 + (frame.payload_size >> 10)
        if self._frame_budget < 0:
            self._refill_budget()
        if self._is_closed:
            return
        payload: bytes | None
        if frame.msg_type == _BINARY and frame.fin and self._fragments is None:
            payload = frame.get_payload_as_bytes()
        elif (payload := self._receive_other_frame(frame)) is None:
            return
        try:
            if payload and payload[0] == REPORT_TAG and self._listener is not None:
                self._listener.receive_report(payload)
            else:
                self._receive_control_frame(payload)
        except Exception as error:
            # picows would swallow the exception, but a defect must stop the process.
            self._loop.call_exception_handler({"message": "worker frame failed", "exception": error})

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        self._is_closed = True
        self._endpoint.connection_count -= 1
        self._timer.cancel()
        self._loop.call_soon(self._detach_listener)

    def pause_writing(self) -> None:
        self._is_closed = True
        self._record_rejection(f"more than {MAX_WRITE_BUFFER_BYTES} bytes are unread")
        self._transport.underlying_transport.abort()

    def _renew_spare(self) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(SPARE_INTERVAL_SECONDS + HANDSHAKE_TIMEOUT_SECONDS, self.close)
        self.reject_if_revoked()
        if not self._endpoint.has_room_for_spares():
            self.close()

    def _receive_control_frame(self, payload: bytes) -> None:
        if self._listener is None and payload == SPARE_FRAME:
            self._renew_spare()
            return
        try:
            if self._listener is None and (version := read_protocol_version(payload)) != PROTOCOL_VERSION:
                self._reject(f"protocol_version={version} must be {PROTOCOL_VERSION}; upgrade the worker", True)
                return
            frame = decode_control_frame(payload)
        except (ValueError, RecursionError) as error:
            self._reject(f"invalid {'frame' if self._listener else 'Hello'}: {str(error)[:200]}")
            return
        if self._listener is None:
            self._receive_hello(frame)
        else:
            self._listener.receive_frame(frame)

    def _receive_hello(self, frame: ControlFrame) -> None:
        self.reject_if_revoked()
        if self._is_closed:
            return
        self._timer.cancel()
        self._endpoint.attached_sockets[self] = self._credential
        self._endpoint.batch_reads(self._transport.underlying_transport, self)
        self._listener = self._endpoint.attach_worker(self._worker_id, self)
        self._listener.receive_frame(frame)

    def _receive_other_frame(self, frame: WSFrame) -> bytes | None:
        """Handle a control frame or a fragment. Return the message that it completes, if any."""
        is_first_fragment = frame.msg_type == _BINARY and self._fragments is None
        if is_first_fragment:
            self._fragments = bytearray(frame.get_payload_as_memoryview())
        elif frame.msg_type == WSMsgType.CONTINUATION and self._fragments is not None:
            self._fragments += frame.get_payload_as_memoryview()
            if len(self._fragments) > MAX_WORKER_FRAME_BYTES:
                self._reject(f"a message exceeds {MAX_WORKER_FRAME_BYTES} bytes")
            elif frame.fin:
                message, self._fragments = self._fragments, None
                return bytes(message)
        elif frame.msg_type == WSMsgType.PING:
            self._transport.send_pong(frame.get_payload_as_bytes())
        elif frame.msg_type == WSMsgType.CLOSE:
            self.close()
        elif frame.msg_type != WSMsgType.PONG:
            self._reject(f"unexpected WebSocket frame of type {WSMsgType(frame.msg_type).name}")
        return None

    def _refill_budget(self) -> None:
        now = time.monotonic()
        earned_frames = min(int((now - self._refill_time) * MAX_FRAMES_PER_SECOND), MAX_BURST_FRAMES)
        self._refill_time = now
        self._frame_budget += earned_frames
        if self._frame_budget < 0:
            self._reject(f"more than {MAX_FRAMES_PER_SECOND} frames or KiB per second")

    def _reject(self, reason: str, is_permanent: bool = False) -> None:
        if not self._is_closed:
            self._record_rejection(reason)
            self.send_frame(Rejected(reason, is_permanent))
            self.close()

    def _record_rejection(self, reason: str) -> None:
        self._endpoint.rejection_count += 1
        logger.warning("worker connection rejected", extra={"worker_id": self._worker_id, "reason": reason})

    def _detach_listener(self) -> None:
        listener, self._listener = self._listener, None
        self._endpoint.attached_sockets.pop(self, None)
        if listener is not None:
            listener.handle_disconnect()
