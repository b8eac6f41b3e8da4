"""The agent's Dialer on picows."""

import asyncio
import socket
import ssl
import struct
from http import HTTPStatus
from urllib.parse import urlsplit

from picows import WSCloseCode, WSError, WSFrame, WSHandshakeError, WSListener, WSMsgType, WSTransport

from nobleflow.network.websocket_upgrade import AUTHENTICATION_CHALLENGE, connect_websocket
from nobleflow.protocol.worker import MAX_ROUTER_FRAME_BYTES, WORKER_PATH
from nobleflow.worker.interface import ConnectionListener


class WebSocketConnection(WSListener):
    def __init__(
        self, url: str, credential: str, ssl_context: ssl.SSLContext | None, listener: ConnectionListener
    ) -> None:
        self.transport: WSTransport | None = None
        self._listener: ConnectionListener | None = listener
        self._fragments = bytearray()
        self._has_read_message = False
        self._dial_task = asyncio.create_task(self._connect(url, credential, ssl_context))

    def send(self, data: bytes) -> None:
        if self.transport is not None:
            self.transport.send(WSMsgType.BINARY, data)

    def close(self) -> None:
        self._listener = None
        if self.transport is None:
            self._dial_task.cancel()
        else:
            self.transport.send_close(WSCloseCode.OK)
            self.transport.disconnect()

    def abort(self) -> None:
        """Close with a TCP reset, and discard unsent messages."""
        if self.transport is not None:
            tcp_socket = self.transport.underlying_transport.get_extra_info("socket")
            if tcp_socket is not None and tcp_socket.fileno() >= 0:
                tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.transport.disconnect(graceful=False)
            self.transport = None
        self.close()

    def on_ws_connected(self, transport: WSTransport) -> None:
        if self._listener is None:
            transport.disconnect()
        else:
            self.transport, self._has_read_message = transport, True
            self._listener.handle_open()

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        if self._listener is None:
            return
        message_type = frame.msg_type
        self._has_read_message |= bool(frame.fin)
        if message_type == WSMsgType.BINARY and frame.fin:
            self._listener.handle_data(frame.get_payload_as_bytes())
        elif message_type in (WSMsgType.BINARY, WSMsgType.CONTINUATION):
            # Routers do not fragment messages, but a proxy may.
            self._fragments += frame.get_payload_as_memoryview()
            if len(self._fragments) > MAX_ROUTER_FRAME_BYTES:
                self._fail(f"message exceeds {MAX_ROUTER_FRAME_BYTES=}")
            elif frame.fin:
                data, self._fragments = bytes(self._fragments), bytearray()
                self._listener.handle_data(data)
        elif message_type == WSMsgType.CLOSE:
            self._fail("closed by the router")

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        self.transport = None
        self._fail("connection lost")

    async def _connect(self, url: str, credential: str, ssl_context: ssl.SSLContext | None) -> None:
        try:
            parts = urlsplit(url)
            url = url if parts.path.strip("/") else parts._replace(path=WORKER_PATH).geturl()
            headers = {"Authorization": f"Bearer {credential}"}
            await connect_websocket(
                url, self, headers, ssl_context, MAX_ROUTER_FRAME_BYTES, self._report_tcp_connected, self._finish_read
            )
        except WSHandshakeError as error:
            response = error.response
            if response and response.headers.get("WWW-Authenticate") == AUTHENTICATION_CHALLENGE:
                self._fail(f"the router refused the credential (HTTP {response.status})", is_permanent=True)
            elif response and response.status == HTTPStatus.NOT_FOUND:
                self._fail("HTTP 404: this is not a router's worker port, which differs from its client port")
            elif response and response.status == HTTPStatus.UPGRADE_REQUIRED:
                self._fail("HTTP 426: a proxy removed the headers of the WebSocket upgrade")
            else:
                self._fail(str(error))
        except (OSError, WSError, ValueError) as error:
            self._fail(str(error) or type(error).__name__)

    def _report_tcp_connected(self) -> None:
        if self._listener is not None:
            self._listener.handle_tcp_connected()

    def _finish_read(self) -> None:
        if self._listener is not None and self.transport is not None and not self._has_read_message:
            self._listener.handle_partial_data()
        self._has_read_message = False

    def _fail(self, reason: str, is_permanent: bool = False) -> None:
        listener = self._listener
        if listener is not None:
            self.close()
            listener.handle_close(reason, is_permanent)


class WebSocketDialer:
    def __init__(self, credential: str, ssl_context: ssl.SSLContext | None = None) -> None:
        """`ssl_context` applies to wss URLs; None trusts the system's certificate authorities."""
        self.credential = credential
        self._ssl_context = ssl_context

    def dial(self, url: str, listener: ConnectionListener) -> WebSocketConnection:
        return WebSocketConnection(url, self.credential, self._ssl_context, listener)
