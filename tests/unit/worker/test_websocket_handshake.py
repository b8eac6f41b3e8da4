"""The agent's dialer and the router's endpoint, with a proxy between them that rewrites the opening handshake."""

import asyncio
import contextlib
import socket
import threading
from types import SimpleNamespace

import pytest

from nobleflow.api.http.head_parser import HeadParser
from nobleflow.api.http.messages import encode_response_head
from nobleflow.api.http.websocket import build_upgrade_headers
from nobleflow.connections.websocket_frames import BINARY, encode_websocket_frame
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.worker import WORKER_PATH, Stop, encode_frame
from nobleflow.worker.websocket import WebSocketDialer
from tests.support.certificates import create_certificates
from tests.support.unit.api import HELLO, SECRETS, Endpoint
from tests.support.waiting import wait_until

CONNECTION = b"Connection: Upgrade"
STATUS_LINE = b"HTTP/1.1 101 Switching Protocols"
UNCHANGED = (b"", b"")


async def dial_through_proxy(router: Endpoint, request_change: tuple, response_change: tuple) -> tuple | None:
    """Return the reason and the permanence of the failure, or None after a frame has passed each way."""

    async def copy_data(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, change: tuple) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            head = (await reader.readuntil(b"\r\n\r\n")).replace(b"Connection: upgrade", CONNECTION)
            assert change[0] in head
            for byte in head.replace(*change, 1):
                writer.write(bytes([byte]))
                await writer.drain()
                await asyncio.sleep(0)
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        router_reader, router_writer = await asyncio.open_connection("127.0.0.1", router.port)
        await asyncio.gather(
            copy_data(reader, router_writer, request_change), copy_data(router_reader, writer, response_change)
        )

    failures, frames, tcp_events = [], [], []
    listener = SimpleNamespace(
        handle_tcp_connected=lambda: tcp_events.append("connected"),
        handle_open=lambda: connection.send(encode_frame(HELLO)),
        handle_data=frames.append,
        handle_close=lambda *failure: failures.append(failure),
    )
    async with await asyncio.start_server(forward_connection, "127.0.0.1", 0) as server:
        url = f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        connection = WebSocketDialer(sign_worker_credential(SECRETS, "w1")).dial(url, listener)
        with contextlib.closing(connection):
            await wait_until(lambda: failures or router.listeners)
            assert tcp_events == ["connected"]
            if failures:
                return failures[0]
            router.listeners["w1"].connection.send_frame(Stop("receipt"))
            assert await wait_until(lambda: frames) == [encode_frame(Stop("receipt"))]
            return None


@pytest.mark.parametrize(
    ("request_change", "response_change"),
    [
        ((CONNECTION, b"Connection: keep-alive, Upgrade"), UNCHANGED),
        ((CONNECTION, b"connection: keep-alive\r\nconnection: upgrade"), UNCHANGED),
        ((b"Upgrade: websocket", b"Upgrade: WebSocket, h2c"), UNCHANGED),
        ((WORKER_PATH.encode(), WORKER_PATH.encode() + b"?zone=a"), UNCHANGED),
        (UNCHANGED, (CONNECTION, b"Connection: Upgrade, Keep-Alive")),
        (UNCHANGED, (CONNECTION, b"Connection: keep-alive\r\nConnection: upgrade")),
        (UNCHANGED, (CONNECTION, CONNECTION + b"\r\nTransfer-Encoding: chunked")),
        (UNCHANGED, (STATUS_LINE, b"HTTP/1.1 101")),
    ],
)
async def test_valid_handshake_succeeds(endpoint: Endpoint, request_change: tuple, response_change: tuple) -> None:
    assert await dial_through_proxy(endpoint, request_change, response_change) is None


@pytest.mark.parametrize(
    ("request_change", "response_change", "expected_text", "is_permanent"),
    [
        ((CONNECTION, b"Connection: close"), UNCHANGED, "426", False),
        ((b"Version: 13", b"Version: 8"), UNCHANGED, "426", False),
        ((b"GET", b"POST"), UNCHANGED, "400", False),
        ((b"Bearer ", b"Bearer x"), UNCHANGED, "refused the credential", True),
        (UNCHANGED, (CONNECTION, b"Connection: keep-alive"), "connection header", False),
        (UNCHANGED, (b"Accept: ", b"Accept: x"), "sec-websocket-accept", False),
        (UNCHANGED, (STATUS_LINE, b"HTTP/1.1 401 Unauthorized"), "401", False),
        (UNCHANGED, (STATUS_LINE, b"HTTP/1.1 403 Forbidden"), "403", False),
        (UNCHANGED, (STATUS_LINE, b"HTTP/1.1 302 Found\r\nLocation: ws://127.0.0.1:1"), "302", False),
        (UNCHANGED, (CONNECTION, b"Long: " + b"x" * 20_000), "closed before", False),
    ],
    ids=range(10),
)
async def test_only_the_routers_refusal_of_the_credential_is_permanent(
    endpoint: Endpoint,
    request_change: tuple,
    response_change: tuple,
    expected_text: str,
    is_permanent: bool,
) -> None:
    failure = await dial_through_proxy(endpoint, request_change, response_change)
    assert failure is not None and expected_text in failure[0] and failure[1] == is_permanent


async def test_long_last_frame_arrives_over_tls_although_the_connection_ends_with_it(tmp_path) -> None:
    """A rejection with the routers' model entries is such a frame."""

    def serve_connection() -> None:
        with server_context.wrap_socket(server.accept()[0], server_side=True) as tls_socket:
            head, _ = HeadParser().parse_data(tls_socket.recv(1 << 16))
            headers = build_upgrade_headers(head)
            tls_socket.sendall(encode_response_head(101, headers, is_http_1_1=True, keeps_connection=True))
            tls_socket.recv(1 << 16)
            tls_socket.sendall(encode_websocket_frame(BINARY, bytes(20_000)))
        has_closed.set()

    def send_hello() -> None:
        connection.send(encode_frame(HELLO))
        has_closed.wait(1)  # The event loop then finds the frame and the end of the input together.

    certificates, has_closed, frames, failures = create_certificates(tmp_path), threading.Event(), [], []
    server_context = create_server_context(certificates.cert_file, certificates.key_file)
    listener = SimpleNamespace(
        handle_tcp_connected=lambda: None,
        handle_partial_data=lambda: None,
        handle_open=send_hello,
        handle_data=frames.append,
        handle_close=lambda *failure: failures.append(failure),
    )
    with socket.create_server(("127.0.0.1", 0)) as server:
        dialer = WebSocketDialer("credential", create_client_context(certificates.ca_file))
        connection = dialer.dial(f"wss://127.0.0.1:{server.getsockname()[1]}", listener)
        await asyncio.to_thread(serve_connection)
        await wait_until(lambda: failures)
    assert list(map(len, frames)) == [20_000]
