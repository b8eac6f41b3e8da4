"""The native sockets against Python servers on loopback."""

import asyncio
import socket
import time
from random import Random
from unittest.mock import Mock

import pytest
from aiohttp import web
from bench_fastpath import Endpoint, EventParser, NetworkPath, ResponseSocket, TlsContext, TokenLog, WebSocket

from nobleflow.bench.load.reactor import Reactor
from nobleflow.bench.load.worker_network import WorkerNetwork
from nobleflow.network.tls import create_server_context
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until

HOST = "127.0.0.1"
UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


@pytest.fixture
async def reactor():
    reactor = Reactor()
    yield reactor
    reactor.close()


class Client:
    def __init__(self, reactor, port, tls_context=None):
        self.data, self.is_closed = b"", False
        log = TokenLog(EventParser([" a"], 1), None)
        self.socket = ResponseSocket(reactor.poller, log, self._receive_data, lambda: setattr(self, "is_closed", True))
        self.is_closed = self.socket.connect(Endpoint(HOST, HOST, port, tls_context)) != 0

    def _receive_data(self, data):
        self.data += data


@pytest.fixture
async def connection(reactor):
    """Yield a client and the server's blocking socket."""
    with socket.create_server((HOST, 0)) as listener:
        client = Client(reactor, listener.getsockname()[1])
        with listener.accept()[0] as server_socket:
            yield client, server_socket
        client.socket.reset()


async def test_half_open_connection_acknowledges_nothing(connection):
    client, server_socket = connection
    client.socket.set_dropping_packets(True)
    server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 300)
    server_socket.send(b"token")
    with pytest.raises(TimeoutError):
        await asyncio.to_thread(server_socket.recv, 1)


async def test_woken_connection_receives_the_retransmission(connection):
    client, server_socket = connection
    client.socket.set_dropping_packets(True)
    server_socket.send(b"token")
    client.socket.set_dropping_packets(False)
    await wait_until(lambda: client.data == b"token")


async def test_reset_is_not_an_orderly_close(connection):
    client, server_socket = connection
    client.socket.reset()
    with pytest.raises(ConnectionResetError):
        await asyncio.to_thread(server_socket.recv, 1)


async def test_paused_connection_reads_its_data_and_its_end_later(reactor, connection):
    client, server_socket = connection
    client.socket.set_reading(False)
    server_socket.send(b"token")
    server_socket.close()
    reactor.poller.poll()
    assert (client.data, client.is_closed) == (b"", False)
    client.socket.set_reading(True)
    await wait_until(lambda: client.is_closed)
    assert client.data == b"token"


async def test_refused_connection_is_reported(reactor):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind((HOST, 0))
        client = Client(reactor, unlistening_socket.getsockname()[1])
        client.socket.write(b"request")
        await wait_until(lambda: client.is_closed)


@pytest.mark.parametrize("is_listening", [False, True])
async def test_worker_learns_after_one_round_trip_whether_tcp_has_connected(reactor, is_listening):
    """The agent dials no other router while one has accepted its connection."""
    context = Mock(reactor=reactor, random=Random(1), handshake_round_trip_count=2)
    context.settings.workload.fleet.jitter_ms = 0
    listener = Mock()
    with socket.socket() as server_socket:
        server_socket.bind((HOST, 0))
        if is_listening:
            server_socket.listen()
        endpoint = Endpoint(HOST, HOST, server_socket.getsockname()[1], None)
        context.connect_socket = lambda tcp_socket, url: tcp_socket.connect(endpoint) == 0
        dialed_at = time.monotonic()
        connection = WorkerNetwork(context, "credential", rtt_seconds=0.1).dial("ws://router", listener)
        await wait_until(lambda: listener.method_calls)
        assert time.monotonic() - dialed_at > 0.09
        assert [name for name, *_ in listener.method_calls] == [
            "handle_tcp_connected" if is_listening else "handle_close"
        ]
        connection.socket.reset()


@pytest.mark.parametrize("defect", ["authority", "name"])
async def test_untrusted_server_gets_no_request(reactor, tmp_path, defect):
    ca_file, *server_files = create_certificates(tmp_path, "IP:127.0.0.9" if defect == "name" else f"IP:{HOST}")
    if defect == "authority":
        ca_file = create_certificates(tmp_path / "other").ca_file
    writers = []
    async with await asyncio.start_server(
        lambda _, writer: writers.append(writer), HOST, 0, ssl=create_server_context(*server_files)
    ) as server:
        client = Client(reactor, server.sockets[0].getsockname()[1], TlsContext(str(ca_file)))
        client.socket.write(b"request")
        await wait_until(lambda: client.is_closed)
    assert writers == []


@pytest.mark.parametrize("has_tls", [False, True])
async def test_websocket_delays_messages_of_every_length_and_keeps_their_order(reactor, tmp_path, has_tls):
    session_reuses = []

    async def echo_messages(request):
        if has_tls:
            session_reuses.append(request.get_extra_info("ssl_object").session_reused)
        response = web.WebSocketResponse(max_msg_size=0)
        await response.prepare(request)
        for _ in messages:
            await response.send_bytes(await response.receive_bytes())
        return response

    messages = [bytes([index]) * size for index, size in enumerate([1, 125, 126, 65_535, 65_536, 5_000_000, 2])]
    ca_file, *server_files = create_certificates(tmp_path)
    runner = web.ServerRunner(web.Server(echo_messages))
    await runner.setup()
    await web.TCPSite(runner, HOST, 0, ssl_context=create_server_context(*server_files) if has_tls else None).start()
    endpoint = Endpoint(HOST, HOST, runner.addresses[0][1], TlsContext(str(ca_file)) if has_tls else None)
    path = NetworkPath(reactor.timer_queue, rtt_seconds=0.2, mean_jitter_seconds=0.02, seed=1)
    for _ in range(2):
        received = []
        websocket = WebSocket(reactor.poller, path, received.append, received.append, received.append, Mock())
        websocket.connect(endpoint)
        websocket.write(UPGRADE_REQUEST)
        assert (await wait_until(received.copy))[0].startswith(b"HTTP/1.1 101")
        sent_at = time.monotonic()
        for message in messages:
            websocket.send_message(message)
        await wait_until(lambda received=received: "closed by the router" in received)
        assert time.monotonic() - sent_at > 0.2
        assert received[1:-1] == messages
    await runner.cleanup()
    assert session_reuses == [False, False] * has_tls
