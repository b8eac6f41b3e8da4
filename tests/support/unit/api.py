"""Endpoints and requests that the API's tests share."""

import asyncio
import ctypes
import json
import socket
import struct
from collections.abc import AsyncIterator
from io import BytesIO

import aiohttp
import pytest

from nobleflow.api.worker_endpoint import WorkerEndpoint
from nobleflow.connections.batch_budget import BatchBudget
from nobleflow.connections.table import ConnectionTable
from nobleflow.dataplane.message_queue import MESSAGE_HEADER
from nobleflow.protocol.credentials import generate_secrets, sign_worker_credential
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.worker import PROTOCOL_VERSION, WORKER_PATH, Hello, WorkerFrame, encode_frame
from nobleflow.scheduling.interface import WorkerConnection
from tests.support.waiting import wait_until
from tests.support.websocket_frames import BINARY, build_websocket_frame
from tests.unit.api.fakes import API_KEY, REQUEST, Api, FakeStream

SO_ATTACH_FILTER = 26
BPF_RETURN_CONSTANT = 0x06


def build_request(path: str = "/v1/streams", version: str = "1.1", *, omitted_byte_count: int = 0, **fields) -> bytes:
    body = json.dumps(REQUEST | fields).encode()
    head = f"POST {path} HTTP/{version}\r\nHost: test\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
    return head.encode() + b"\r\n\r\n" + body[: len(body) - omitted_byte_count]


async def connect_socket(api: Api, data: bytes = b"", receive_buffer_bytes: int = 1 << 16) -> socket.socket:
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    client_socket.setblocking(False)
    await asyncio.get_running_loop().sock_connect(client_socket, ("127.0.0.1", api.port))
    client_socket.sendall(data)
    return client_socket


async def read_until_closed(client_socket: socket.socket) -> bytes:
    data = bytearray()
    while chunk := await asyncio.get_running_loop().sock_recv(client_socket, 1 << 16):
        data += chunk
    return bytes(data)


async def wait_for_reader(api: Api, stream_index: int = 0) -> FakeStream:
    await wait_until(
        lambda: len(api.stream_service.streams) > stream_index and api.stream_service.streams[stream_index].readers
    )
    return api.stream_service.streams[stream_index]


def drop_incoming_packets(client_socket: socket.socket) -> None:
    """Attach a filter that accepts 0 bytes of each packet, so that this socket acknowledges nothing."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN_CONSTANT, 0, 0, 0))
    client_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(instruction)))


SECRETS = generate_secrets()
HELLO = Hello(PROTOCOL_VERSION, "model", "fingerprint", 4, 1000.0, 40.0, 512, 1, [])


def build_upgrade_request(worker_id: str) -> bytes:
    return (
        f"GET {WORKER_PATH} HTTP/1.1\r\nHost: test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
        f"Authorization: Bearer {sign_worker_credential(SECRETS, worker_id)}\r\n\r\n"
    ).encode()


class RecordingListener:
    worker_handle = 5

    def __init__(self, connection: WorkerConnection) -> None:
        self.connection = connection
        self.frames: list[WorkerFrame] = []
        self.disconnect_count = 0

    def receive_frame(self, frame: WorkerFrame) -> None:
        self.frames.append(frame)

    receive_report = receive_frame

    def handle_disconnect(self) -> None:
        self.disconnect_count += 1


class Endpoint:
    def __init__(self, port: int, session: aiohttp.ClientSession) -> None:
        self.port = port
        self.session = session
        self.revocations = RevocationList(SECRETS)
        self.revocations.confirmed_at = float("inf")
        self.listeners: dict[str, RecordingListener] = {}
        self.table = ConnectionTable(BatchBudget(), self)
        self.batched_report_count = self.urgent_input_count = 0

    def receive_reports(self, headers, data) -> None:
        worker_handles, sizes = zip(*MESSAGE_HEADER.iter_unpack(headers), strict=True)
        assert set(worker_handles) == {RecordingListener.worker_handle}
        self.batched_report_count += len(sizes)
        self.listeners["w1"].frames += map(BytesIO(data).read, sizes)

    def parse_reports(self) -> None:
        pass

    def handle_urgent_input(self) -> None:
        self.urgent_input_count += 1

    def attach_worker(self, worker_id: str, connection: WorkerConnection) -> RecordingListener:
        self.listeners[worker_id] = RecordingListener(connection)
        return self.listeners[worker_id]

    async def connect(self, credential: str) -> aiohttp.ClientWebSocketResponse:
        url = f"ws://127.0.0.1:{self.port}{WORKER_PATH}"
        return await self.session.ws_connect(url, headers={"Authorization": f"Bearer {credential}"})

    async def connect_raw(self, worker_id: str) -> asyncio.StreamWriter:
        """Upgrade and send Hello, without a WebSocket library that would refuse to send invalid frames."""
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        writer.write(build_upgrade_request(worker_id))
        assert b" 101 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(build_websocket_frame(BINARY, encode_frame(HELLO)))
        await wait_until(lambda: worker_id in self.listeners)
        return writer


@pytest.fixture
async def endpoint() -> AsyncIterator[Endpoint]:
    listening_socket = socket.create_server(("127.0.0.1", 0))
    async with aiohttp.ClientSession() as session:
        endpoint = Endpoint(listening_socket.getsockname()[1], session)
        server = WorkerEndpoint(
            secrets=SECRETS, revocations=endpoint.revocations, attach_worker=endpoint.attach_worker, answer_request=None
        )
        server.start(endpoint.table, listening_socket, max_connections=2)
        yield endpoint
        endpoint.table.close()
