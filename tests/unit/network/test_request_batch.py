import asyncio
import contextlib
import socket

import pytest

from nobleflow.network import request_batch
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.listener import MAX_ACCEPTS_PER_POLL, create_listener
from nobleflow.network.reader_batch import BatchedProtocol
from nobleflow.network.request_batch import RequestBatch
from nobleflow.network.tls import build_public_server_options, create_client_context, create_server_context
from tests.certificates import create_certificates
from tests.support import wait_until


class Server:
    """A port whose connections are read by a batch."""

    def __init__(self):
        self.batch = RequestBatch()
        self.listener = create_listener("127.0.0.1", 0, reserved_descriptors=0)
        self.resources = contextlib.ExitStack()
        self.requests = []

    def create_protocol(self):
        server = self

        class Protocol(BatchedProtocol):
            def connection_made(self, transport):
                server.resources.callback(transport.abort)

            def data_received(self, data):
                server.requests.append(data)

        return Protocol(self.batch.sockets)

    def connect_client(self):
        client = self.resources.enter_context(socket.create_connection(self.listener.getsockname()))
        client.sendall(b"request")
        return client

    def run_tick(self, *, is_busy=True):
        self.batch.read_requests(is_busy=is_busy)

    async def wait_for_requests(self, count):
        await wait_until(lambda: len(self.requests) == count)

    async def assert_request_count_stays(self, count):
        await asyncio.sleep(0.05)
        assert len(self.requests) == count


@pytest.fixture
def run_server(monkeypatch):
    def run(scenario, *, min_connection_count=0, tls_context=None):
        async def main():
            server = Server()
            options = build_public_server_options(tls_context, 60)
            create_server = asyncio.get_running_loop().create_server
            asyncio_server = await create_server(server.create_protocol, sock=server.listener, backlog=512, **options)
            with contextlib.closing(asyncio_server), server.resources:
                server.batch.add_listener(server.listener)
                server.run_tick()
                await scenario(server)

        monkeypatch.setattr(request_batch, "MIN_CONNECTION_COUNT", min_connection_count)
        run_event_loop(main())

    return run


def test_new_and_reused_connections_are_read_once_per_tick(run_server):
    async def scenario(server):
        client = server.connect_client()
        for count in range(2):
            await server.assert_request_count_stays(count)
            server.run_tick()
            await server.wait_for_requests(count + 1)
            client.sendall(b"request")

    run_server(scenario)


def test_tls_request_takes_one_tick_for_each_round_trip(run_server, tmp_path):
    ca_file, cert_file, key_file = create_certificates(tmp_path)

    async def scenario(server):
        connecting = asyncio.create_task(
            asyncio.open_connection(*server.listener.getsockname(), ssl=create_client_context(ca_file))
        )
        await asyncio.sleep(0.05)
        assert not connecting.done()
        await wait_until(server.batch.sockets.has_input)
        server.run_tick()
        _, writer = await connecting
        server.resources.callback(writer.transport.abort)
        writer.write(b"request")
        await server.assert_request_count_stays(0)
        server.run_tick()
        await server.wait_for_requests(1)

    run_server(scenario, tls_context=create_server_context(cert_file, key_file))


def test_one_tick_reads_a_backlog_of_several_polls(run_server):
    async def scenario(server):
        for _ in range(3 * MAX_ACCEPTS_PER_POLL):
            server.connect_client()
        await server.assert_request_count_stays(0)
        server.run_tick()
        await server.wait_for_requests(3 * MAX_ACCEPTS_PER_POLL)

    run_server(scenario)


def test_process_with_few_connections_reads_without_a_tick(run_server):
    async def scenario(server):
        server.connect_client()
        await server.wait_for_requests(1)

    run_server(scenario, min_connection_count=3)


def test_idle_process_reads_without_a_tick(run_server):
    async def scenario(server):
        server.run_tick(is_busy=False)
        server.connect_client()
        await server.wait_for_requests(1)

    run_server(scenario)


def test_draining_process_reads_without_a_tick(run_server):
    async def scenario(server):
        server.connect_client()
        server.batch.disable()
        await server.wait_for_requests(1)
        server.run_tick()
        server.connect_client()
        await server.wait_for_requests(2)

    run_server(scenario)
