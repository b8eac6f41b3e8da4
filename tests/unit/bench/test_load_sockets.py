import asyncio
import socket

import pytest

from nobleflow.bench.load.sockets import accept_incoming_packets, drop_incoming_packets, reset_connection


@pytest.fixture
async def connection():
    """Yield the client's reader and transport, and the server's blocking socket."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        with listener.accept()[0] as server_socket:
            yield reader, writer.transport, server_socket
        writer.transport.abort()


async def test_half_open_connection_acknowledges_nothing(connection):
    _, transport, server_socket = connection
    drop_incoming_packets(transport)
    server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 300)
    server_socket.send(b"token")
    with pytest.raises(TimeoutError):
        await asyncio.to_thread(server_socket.recv, 1)


async def test_woken_connection_receives_the_retransmission(connection):
    reader, transport, server_socket = connection
    drop_incoming_packets(transport)
    server_socket.send(b"token")
    accept_incoming_packets(transport)
    assert await reader.readexactly(5) == b"token"


async def test_reset_is_not_an_orderly_close(connection):
    _, transport, server_socket = connection
    reset_connection(transport)
    with pytest.raises(ConnectionResetError):
        await asyncio.to_thread(server_socket.recv, 1)
