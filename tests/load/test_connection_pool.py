"""A pooled connection carries the next response only after the previous one is complete."""

import socket

import pytest
from bench_fastpath import Endpoint, EventParser, ResponseSocket, TokenLog

from nobleflow.bench.load.connection_pool import ConnectionPool
from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.bench.load.reactor import Reactor
from tests.support.waiting import wait_until

HOST = "127.0.0.1"
LAST_CHUNK = b"0\r\n\r\n"


@pytest.fixture
async def connection():
    """Yield a pool, the parser of its one unfinished response, and the server's socket."""
    reactor, event_parser, parser = Reactor(), EventParser([" a"], 1), EventStreamParser()
    assert not list(parser.parse_events(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"))
    with socket.create_server((HOST, 0)) as listener:
        client_socket = ResponseSocket(reactor.poller, TokenLog(event_parser, None), pytest.fail, pytest.fail)
        client_socket.connect(Endpoint(HOST, HOST, listener.getsockname()[1], None))
        pool = ConnectionPool(event_parser)
        pool.add_socket("router", client_socket, parser)
        with listener.accept()[0] as server_socket:
            yield pool, parser, server_socket
    client_socket.reset()
    reactor.close()


async def test_connection_is_idle_after_the_last_chunk_and_only_for_its_router(connection):
    pool, parser, server_socket = connection
    assert pool.take_socket("router") is None
    server_socket.send(LAST_CHUNK)
    await wait_until(lambda: parser.is_complete)
    assert pool.take_socket("other") is None

    received = []
    pool.take_socket("router").attach(TokenLog(EventParser([" a"], 1), None), received.append, lambda: None)
    server_socket.send(b"HTTP")
    await wait_until(lambda: received == [b"HTTP"])
    assert pool.take_socket("router") is None


@pytest.mark.parametrize("data", [b"", b"HTTP/1.1 408"], ids=["close", "unexpected bytes"])
async def test_connection_that_the_router_gives_up_leaves_the_pool(connection, data):
    pool, parser, server_socket = connection
    server_socket.send(LAST_CHUNK)
    await wait_until(lambda: parser.is_complete)
    server_socket.send(data) if data else server_socket.shutdown(socket.SHUT_WR)

    def is_closed_by_client():
        try:
            return server_socket.recv(1, socket.MSG_DONTWAIT) == b""
        except OSError as error:
            return isinstance(error, ConnectionResetError)

    await wait_until(is_closed_by_client)
    assert pool.take_socket("router") is None
