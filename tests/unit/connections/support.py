"""An echo server on a connection table."""

import asyncio
import contextlib
import socket
import ssl
import struct
from dataclasses import dataclass, field

from nobleflow.connections.batch_budget import BatchBudget
from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.read_queue import ReadQueue
from nobleflow.connections.table import ConnectionTable
from nobleflow.connections.tls_context import TlsContext
from nobleflow.network.listener import create_listener
from nobleflow.network.tls import create_client_context
from tests.support.certificates import create_certificates


class EchoProtocol:
    def __init__(self, server, connection):
        self.server, self.connection = server, connection
        self.events = []
        self.is_in_use = False
        server.protocols.append(self)

    def data_received(self, data):
        self.server.handle_data(self, data)

    def eof_received(self, *, is_tls_alert):
        self.events.append("close_notify" if is_tls_alert else "fin")
        self.connection.close()

    def pause_writing(self):
        self.events.append("pause")

    def resume_writing(self):
        self.events.append("resume")

    def connection_lost(self, error):
        self.events.append(type(error) if error else "closed")

    def handle_excess_work(self):
        self.events.append("excess")

    def is_evictable(self):
        return not self.is_in_use


@dataclass
class EchoServer:
    table: ConnectionTable
    port: int
    client_context: ssl.SSLContext | None = None
    ca_file: str = ""
    protocols: list[EchoProtocol] = field(default_factory=list)
    resources: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)

    def handle_data(self, protocol, data):
        protocol.connection.write(data)

    def connect_socket(self, source_host="127.0.0.1"):
        client_socket = socket.create_connection(("127.0.0.1", self.port), 30, (source_host, 0))
        return self.resources.enter_context(client_socket)

    async def connect_client(self, source_host="127.0.0.1"):
        """Return the client's reader and writer, and the server's protocol."""
        index = len(self.protocols)
        reader, writer = await asyncio.open_connection(
            sock=self.connect_socket(source_host),
            ssl=self.client_context,
            server_hostname=self.client_context and "127.0.0.1",
        )
        self.resources.callback(writer.transport.abort)
        writer.write(b"x")
        assert await reader.read(1) == b"x"
        return reader, writer, self.protocols[index]


@contextlib.asynccontextmanager
async def serve_echo(tls_directory=None, max_connections=1000, budget=None, siblings=None):
    listener = create_listener("127.0.0.1", 0, 0)
    server = EchoServer(ConnectionTable(budget or BatchBudget()), listener.getsockname()[1])
    if tls_directory:
        server.ca_file, cert_file, key_file = create_certificates(tls_directory)
        server.table.tls_context = TlsContext(cert_file, key_file)
        server.client_context = create_client_context(server.ca_file)
    server.table.listen(listener, lambda connection: EchoProtocol(server, connection), max_connections, siblings)
    with server.resources, contextlib.closing(server.table):
        yield server


def measure_last_waits(**options):
    """100 connections arrive in each second, and 50 are served. Return the waits of the last second."""
    queue, cause = ReadQueue(serves_newest_first=False), CpuUsageBySender().acquire_cause("source")
    wait_seconds = []
    for step_index in range(175):
        now = step_index / 50
        queue.take_expired_items(now, **options)
        for connection_index in range(2):
            queue.add_item((now, connection_index), cause, 0, now)
        wait_seconds.append(now - next(queue.take_items())[0])
    return wait_seconds[-50:]


def reset_connection(writer):
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    writer.transport.abort()


class MemoryTlsClient:
    """The test moves its bytes, and so decides where they are split."""

    def __init__(self, client_socket, context):
        self.socket = client_socket
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.input, self.output, server_hostname="127.0.0.1")

    def send_hello(self):
        with contextlib.suppress(ssl.SSLWantReadError):
            self.session.do_handshake()
        self.socket.send(self.output.read())

    async def run_operation(self, operation, part_bytes=1 << 20):
        loop = asyncio.get_running_loop()
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                pass
            finally:
                while part := self.output.read(part_bytes):
                    await loop.sock_sendall(self.socket, part)
                    await asyncio.sleep(0)
            data = await loop.sock_recv(self.socket, 1 << 16)
            self.input.write(data) if data else self.input.write_eof()
