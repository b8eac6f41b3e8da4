"""One system call finds the clients that have left, whatever the table is doing with their connections."""

import select
import socket
import struct

import pytest

from tests.support.waiting import wait_until
from tests.unit.connections.support import serve_echo


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("state", ["reading", "paused", "queued"])
async def test_close_is_listed_before_it_is_read(state, is_reset):
    async with serve_echo() as server:
        await server.connect_client()
        client_socket = server.connect_socket()
        await wait_until(lambda: len(server.protocols) == 2)
        protocol = server.protocols[1]
        protocol.connection.set_reading_paused(state == "paused")
        protocol.connection.set_queued(state == "queued")
        assert server.table.list_disconnected_protocols() == []

        client_socket.send(b"unread")
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))
        client_socket.close()
        poller = select.poll()
        poller.register(protocol.connection.socket, select.POLLRDHUP)
        assert poller.poll(30_000)

        assert server.table.list_disconnected_protocols() == [protocol]


async def test_aborted_connection_is_listed_until_its_protocol_is_told():
    async with serve_echo() as server:
        reader, _, protocol = await server.connect_client()

        protocol.connection.abort()
        assert server.table.list_disconnected_protocols() == [protocol]

        assert await reader.read() == b""
        assert server.table.list_disconnected_protocols() == []
