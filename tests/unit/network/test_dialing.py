import asyncio
import socket
from pathlib import Path

import pytest

from nobleflow.network.dialing import connect_socket
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.link import Link, LinkOptions, connect_link
from nobleflow.network.tls import create_client_context, create_server_context
from nobleflow.protocol.credentials import Secrets
from tests.support.certificates import create_certificates
from tests.support.waiting import wait_until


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


def build_addresses(port, *hosts):
    return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (host, port)) for host in hosts]


async def assert_connection(host, listener):
    with await asyncio.wait_for(connect_socket(host, listener.getsockname()[1]), 20) as connection:
        assert connection.getpeername() == listener.getsockname()


@pytest.mark.parametrize("fails", [False, True], ids=["next lookup hangs", "next lookup fails"])
async def test_lookup_that_outlasts_its_caller_serves_the_next_attempt(monkeypatch, fails):
    results = asyncio.Queue()

    async def look_up_host(host, port, **_):
        if isinstance(result := await results.get(), OSError):
            raise result
        return build_addresses(port, result)

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up_host)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(assert_connection(f"slow-{fails}.test", listener), 0.05)
        results.put_nowait("127.0.0.1")
        await wait_until(results.empty)
        if fails:
            results.put_nowait(socket.gaierror())
        await assert_connection(f"slow-{fails}.test", listener)


async def test_changed_address_replaces_the_previous_one(monkeypatch):
    async def look_up_host(host, port, **_):
        return build_addresses(port, address)

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up_host)
    monkeypatch.setattr("nobleflow.network.dialing.LOOKUP_TIMEOUT_SECONDS", 20)
    for address in ("127.0.0.1", "127.0.0.2"):
        with socket.create_server((address, 0)) as listener:
            await assert_connection("moved.test", listener)


async def test_second_address_is_tried_while_the_first_drops_packets(monkeypatch):
    async def look_up_host(host, port, **_):
        return build_addresses(port, "127.0.0.2", "127.0.0.1")

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up_host)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_server(("127.0.0.2", listener.getsockname()[1]), backlog=0) as full_listener,
        socket.create_connection(full_listener.getsockname()),
    ):
        await assert_connection("two-addresses.test", listener)


async def test_next_dial_starts_at_the_next_address(monkeypatch):
    async def look_up_host(host, port, **_):
        return build_addresses(port, "127.0.0.2", "127.0.0.1")

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up_host)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_server(("127.0.0.2", listener.getsockname()[1])) as hung_listener,
    ):
        await assert_connection("hung-router.test", hung_listener)
        with await connect_socket("hung-router.test", listener.getsockname()[1]) as connection:
            assert connection.getpeername() == listener.getsockname()
