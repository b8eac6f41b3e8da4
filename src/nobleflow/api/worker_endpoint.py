"""The WebSocket endpoint of the workers. They are untrusted: whatever one sends costs only its own connection."""

import asyncio
import logging
import socket
import time
from collections.abc import Awaitable, Callable

from nobleflow.api.http.head_parser import HeadParser
from nobleflow.api.http.messages import HttpError, RequestHead, Response, encode_response_head
from nobleflow.api.http.websocket import (
    UPGRADE_HEADERS,
    VERSION,
    CloseCode,
    MessageParser,
    WebSocketError,
    build_upgrade_headers,
)
from nobleflow.api.volunteer_requests import is_volunteer_request
from nobleflow.connections.causes import CPU_SHARE
from nobleflow.connections.connection import Connection
from nobleflow.connections.siblings import SiblingExchange
from nobleflow.connections.table import ConnectionTable
from nobleflow.connections.websocket_frames import BINARY, CLOSE, PING, PONG, encode_websocket_frame
from nobleflow.network.websocket_upgrade import AUTHENTICATION_CHALLENGE
from nobleflow.protocol.credentials import Secrets, WorkerCredential, verify_worker_credential
from nobleflow.protocol.revocations import UNCONFIRMED_LIST_MESSAGE, RevocationList
from nobleflow.protocol.worker import (
    MAX_ROUTER_FRAME_BYTES,
    PROTOCOL_VERSION,
    REPORT_TAG,
    SPARE_FRAME,
    SPARE_INTERVAL_SECONDS,
    WORKER_PATH,
    ControlFrame,
    Inquiry,
    Rejected,
    RouterFrame,
    decode_control_frame,
    encode_frame,
    read_protocol_version,
)
from nobleflow.scheduling.interface import WorkerConnection, WorkerListener

HANDSHAKE_TIMEOUT_SECONDS = 5.0
"""For the Hello frame. The TLS handshake and the upgrade request together get twice as long."""
CLOSE_TIMEOUT_SECONDS = 1.0
MAX_WRITE_BUFFER_BYTES = 2 * MAX_ROUTER_FRAME_BYTES

_REFUSAL_HEADERS = {
    401: {"WWW-Authenticate": AUTHENTICATION_CHALLENGE},
    426: {**UPGRADE_HEADERS, "Sec-WebSocket-Version": VERSION},
}

AttachWorker = Callable[[str, WorkerConnection], WorkerListener]
AnswerRequest = Callable[[RequestHead, Connection], Awaitable[Response]]

logger = logging.getLogger(__name__)


class WorkerEndpoint:
    def __init__(
        self,
        *,
        secrets: Secrets,
        revocations: RevocationList,
        attach_worker: AttachWorker,
        answer_request: AnswerRequest,
    ) -> None:
        """`answer_request` gets the requests that are no upgrades."""
        self.attach_worker = attach_worker
        self.answer_request = answer_request
        self.answer_tasks: set[asyncio.Task[None]] = set()
        self.revocations = revocations
        self.attached_sockets: dict[_WorkerSocket, WorkerCredential] = {}
        """Those whose Hello the pool has received."""
        self.rejection_count = 0
        self._secrets = secrets

    def start(
        self,
        table: ConnectionTable,
        listener: socket.socket,
        max_connections: int,
        siblings: SiblingExchange | None = None,
    ) -> None:
        table.listen(listener, lambda connection: _WorkerSocket(self, connection), max_connections, siblings)

    def close_revoked_connections(self) -> None:
        """The pool sees a lost worker, so its streams are handed off and it earns nothing for them."""
        for worker_socket in list(self.attached_sockets):
            worker_socket.reject_if_revoked()

    def authenticate_request(self, head: RequestHead) -> WorkerCredential:
        scheme, _, token = head.headers.get("authorization", "").partition(" ")
        credential = verify_worker_credential(self._secrets, token) if scheme.lower() == "bearer" else None
        if credential is None:
            if not self.revocations.is_current(time.monotonic()):
                raise HttpError(503, UNCONFIRMED_LIST_MESSAGE)
            raise HttpError(401, "the Authorization header must be 'Bearer <credential>'")
        return credential


class _WorkerSocket:
    """Implements ConnectionProtocol and WorkerConnection. The pool learns of the connection when its Hello arrives."""

    _credential: WorkerCredential

    def __init__(self, endpoint: WorkerEndpoint, connection: Connection) -> None:
        self._endpoint = endpoint
        self._connection = connection
        self._head_parser: HeadParser | None = HeadParser()
        """None after the upgrade."""
        self._message_parser = MessageParser()
        self._listener: WorkerListener | None = None
        self._is_closed = self._has_inquired = False
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(2 * HANDSHAKE_TIMEOUT_SECONDS, connection.abort)
        connection.max_unsent_bytes = MAX_WRITE_BUFFER_BYTES

    def send_frame(self, frame: RouterFrame) -> None:
        self._connection.write(encode_websocket_frame(BINARY, encode_frame(frame)))

    def set_urgent(self, is_urgent: bool) -> None:
        self._connection.set_urgent(is_urgent)

    def close(self, close_code: CloseCode = CloseCode.NORMAL) -> None:
        if not self._is_closed:
            self._send_last_data(encode_websocket_frame(CLOSE, close_code.to_bytes(2)))
            self._loop.call_soon(self._detach_listener)

    def reject_if_revoked(self) -> None:
        if reason := self._endpoint.revocations.find_worker_refusal(self._credential):
            self._reject(reason, is_permanent=True)
        elif reason := self._endpoint.revocations.find_suspension(self._credential.worker_id):
            self._reject(reason)
        elif self._endpoint.revocations.is_credential_unknown(self._credential):
            self._reject(f"credential_id={self._credential.credential_id!r} is not among this worker's known reissues")

    # The connection's calls.

    def data_received(self, data: bytes) -> None:
        if self._is_closed:
            return
        parser = self._message_parser
        parser.add_data(data if self._head_parser is None else self._receive_head(self._head_parser, data))
        try:
            while not self._is_closed and (message := parser.take_message()):
                self._receive_message(*message)
        except WebSocketError as error:
            self._reject(str(error), close_code=error.close_code)
        except Exception as error:
            # The table would only close the connection, but a defect in the core must stop the process.
            self._loop.call_exception_handler({"message": "worker frame failed", "exception": error})
        if self._listener is not None and not self._is_closed:
            self._connection.row.worker_handle = self._listener.worker_handle if parser.is_between_messages else 0

    def eof_received(self, *, is_tls_alert: bool) -> None:
        self._connection.write_eof()
        self._connection.abort()

    def pause_writing(self) -> None:
        self._record_rejection(f"more than {MAX_WRITE_BUFFER_BYTES} bytes are unread")
        self._connection.abort()

    def resume_writing(self) -> None:
        pass

    def connection_lost(self, error: OSError | None) -> None:
        self._is_closed = True
        self._timer.cancel()
        self._detach_listener()

    def handle_excess_work(self) -> None:
        if self._head_parser is None:
            self._reject(f"the frames of this credential take more than {CPU_SHARE:.0%} of the router's CPU time")

    def is_evictable(self) -> bool:
        """So spare connections never keep a worker out."""
        return self._listener is None

    # Internals.

    def _receive_head(self, parser: HeadParser, data: bytes) -> bytes:
        """Return the bytes that follow a successful upgrade."""
        head = None
        try:
            head, data = parser.parse_data(data)
            if head is None:
                return b""
            if head.path != WORKER_PATH:
                raise HttpError(404, f"workers connect to {WORKER_PATH}")
            if is_volunteer_request(head):
                self._is_closed = True  # Further input is ignored.
                task = asyncio.create_task(self._connection.charge_coroutine(self._answer_request(head)))
                self._endpoint.answer_tasks.add(task)
                task.add_done_callback(self._endpoint.answer_tasks.discard)
                return b""
            headers = build_upgrade_headers(head)
            self._credential = self._endpoint.authenticate_request(head)
        except HttpError as error:
            self._refuse_upgrade(error, has_body=head is None or head.method != "HEAD")
            return b""
        self._head_parser = None
        # The holder of a replaced credential must not spend the CPU share of the current one.
        self._connection.set_cause(f"worker {self._credential.worker_id} {self._credential.credential_id}".rstrip())
        self._connection.write(encode_response_head(101, headers, is_http_1_1=True, keeps_connection=True))
        reason = f"no Hello within {HANDSHAKE_TIMEOUT_SECONDS} s"
        self._set_timer(HANDSHAKE_TIMEOUT_SECONDS, lambda: self._reject(reason))
        return data

    async def _answer_request(self, head: RequestHead) -> None:
        response = await self._endpoint.answer_request(head, self._connection)
        if not self._connection.is_closing():
            self._send_response(response, has_body=True)

    def _refuse_upgrade(self, error: HttpError, *, has_body: bool) -> None:
        headers = {"Content-Type": "text/plain; charset=utf-8"}
        self._send_response(Response(error.status, headers, error.message.encode()), has_body=has_body)

    def _send_response(self, response: Response, *, has_body: bool) -> None:
        headers = response.headers | {"Content-Length": str(len(response.body))}
        headers |= _REFUSAL_HEADERS.get(response.status, {})
        head = encode_response_head(response.status, headers, is_http_1_1=True, keeps_connection=False)
        self._send_last_data(head + response.body if has_body else head)

    def _send_last_data(self, data: bytes) -> None:
        """Closing the socket while the worker still sends would reset the connection, and could destroy `data`."""
        self._is_closed = True
        self._connection.write(data)
        self._connection.write_eof()
        self._set_timer(CLOSE_TIMEOUT_SECONDS, self._connection.abort)

    def _set_timer(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(delay_seconds, callback)

    def _receive_message(self, opcode: int, payload: bytes) -> None:
        if opcode == BINARY and payload and payload[0] == REPORT_TAG and self._listener is not None:
            self._listener.receive_report(payload)
        elif opcode == BINARY:
            self._receive_control_frame(payload)
        elif opcode == PING:
            self._connection.write(encode_websocket_frame(PONG, payload))
        elif opcode == CLOSE:
            self.close()

    def _receive_control_frame(self, payload: bytes) -> None:
        if self._listener is None and payload == SPARE_FRAME:
            self._set_timer(SPARE_INTERVAL_SECONDS + HANDSHAKE_TIMEOUT_SECONDS, self.close)
            self.reject_if_revoked()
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
        if not self._endpoint.revocations.is_current(time.monotonic()):
            self._reject(UNCONFIRMED_LIST_MESSAGE)
        if isinstance(frame, Inquiry) and self._has_inquired:
            self._reject("only Hello may follow an Inquiry")
        if self._is_closed:
            return
        if isinstance(frame, Inquiry):  # The worker is still another router's, and the timeout for Hello applies.
            self._has_inquired = True
            self._endpoint.attach_worker(self._credential.worker_id, self).receive_frame(frame)
            return
        self._timer.cancel()
        self._connection.set_urgent(False)
        self._endpoint.attached_sockets[self] = self._credential
        self.max_slots, self.credential_id = self._credential.max_slots, self._credential.credential_id
        self.secret_id = self._credential.secret_id
        self._endpoint.revocations.record_connection(self._credential)
        self._listener = self._endpoint.attach_worker(self._credential.worker_id, self)
        self._listener.receive_frame(frame)

    def _reject(self, reason: str, is_permanent: bool = False, close_code: CloseCode = CloseCode.NORMAL) -> None:
        if not self._is_closed:
            self._record_rejection(reason)
            self.send_frame(Rejected(reason, is_permanent))
            self.close(close_code)

    def _record_rejection(self, reason: str) -> None:
        self._endpoint.rejection_count += 1
        logger.warning("worker connection rejected", extra={"worker_id": self._credential.worker_id, "reason": reason})

    def _detach_listener(self) -> None:
        listener, self._listener = self._listener, None
        self._endpoint.attached_sockets.pop(self, None)
        if listener is not None:
            listener.handle_disconnect()
