"""Connections that one process of a router accepts, and another serves."""

import asyncio
import contextlib
import socket

import pytest

from nobleflow.connections.siblings import SiblingExchange, create_inboxes
from tests.support.waiting import wait_until
from tests.unit.connections.support import serve_echo


@pytest.fixture
def inboxes():
    inboxes = create_inboxes(2)
    yield inboxes
    for inbox in inboxes:
        inbox.sender.close()
        inbox.receiver.close()


async def test_sibling_serves_a_passed_tls_connection_and_does_not_pass_it_again(inboxes, tmp_path):
    async with (
        serve_echo(tmp_path, siblings=SiblingExchange(inboxes, 1, lambda: 0)) as second,
        serve_echo(siblings=SiblingExchange(inboxes, 0, lambda: 1)) as first,
    ):
        second.port = first.port
        for _ in range(3):
            reader, _writer, protocol = await second.connect_client("127.0.0.7")

        assert (len(first.protocols), len(second.protocols)) == (0, 3)
        assert protocol.connection._source_name == "source 127.0.0.7"
        protocol.connection.close()
        assert await reader.read() == b"", "the first process has kept no descriptor"


async def test_connections_wait_for_a_restarting_sibling_until_its_inbox_is_full(inboxes):
    inboxes[1].sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    async with serve_echo(siblings=SiblingExchange(inboxes, 0, lambda: 1)) as first:
        client_sockets = [first.connect_socket() for _ in range(40)]
        await wait_until(lambda: len(first.table) > 0)

        async with serve_echo(siblings=SiblingExchange(inboxes, 1, lambda: None)) as second:
            for client_socket in client_sockets:
                reader, writer = await asyncio.open_connection(sock=client_socket)
                with contextlib.closing(writer):
                    writer.write(b"x")
                    assert await reader.read(1) == b"x"

            assert second.protocols
