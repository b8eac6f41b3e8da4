import asyncio
import socket
from pathlib import Path

import pytest

from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.link import Link, LinkOptions, connect_link
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import Secrets
from tests.certificates import create_certificates
from tests.support import wait_until


def test_dial_cancelled_as_the_tls_handshake_ends_leaves_the_socket_to_its_transport(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ca_file, cert_file, key_file = create_certificates(tmp_path)
    options = LinkOptions("test/1", Secrets(["a" * 32], [], []), create_client_context(ca_file))

    async def cancel_dial() -> None:
        loop, task = asyncio.get_running_loop(), asyncio.current_task()
        assert task is not None
        dialed: list[tuple[socket.socket, int]] = []

        def cancel_task(_: Link, transport: asyncio.BaseTransport) -> None:
            tcp_socket = transport.get_extra_info("socket")
            dialed.append((tcp_socket, tcp_socket.fileno()))
            task.cancel()

        monkeypatch.setattr(Link, "connection_made", cancel_task)
        server_context = create_server_context(cert_file, key_file)
        server = await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=server_context)
        with pytest.raises(asyncio.CancelledError):
            await connect_link(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", options, pytest.fail)
        [(tcp_socket, descriptor)] = dialed
        assert tcp_socket.fileno() == descriptor, "the socket was closed while the transport still polls it"
        await wait_until(lambda: tcp_socket.fileno() == -1)
        server.close()

    run_event_loop(cancel_dial())
