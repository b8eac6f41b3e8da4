"""The senders of floods.py. Each runs in a process of its own, inside the scenario's network namespace."""

import asyncio
import base64
import contextlib
import functools
import hashlib
import itertools
import json
import ssl
import struct
import sys
from dataclasses import dataclass
from random import Random

import aiohttp
import msgspec

from audit.http_api import NETWORK_ERRORS
from audit.records import MODEL_FINGERPRINT, SCARCE_MODEL
from audit.worker import PREFILL, TOKENS, Item

CLIENT_CONNECTION_COUNT = 1000
WORKER_CONNECTION_COUNT = 4


def parse_stream_key(receipt: str) -> bytes:
    return base64.b32hexdecode(receipt[3:].upper())[:30]


def build_receipt(stream_key: bytes, wallet_id: str) -> str:
    tag = hashlib.blake2s(stream_key + wallet_id.encode(), digest_size=5).digest()
    return "nf_" + base64.b32hexencode(stream_key + tag).decode().lower()


@functools.cache
def build_client_hello(group_name: str) -> bytes:
    context, output = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    context.set_ecdh_curve(group_name)
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="a").do_handshake()
    return output.read()


@dataclass
class Sender:
    host: str
    api_key: str
    credential: str
    real_receipt: str

    def __post_init__(self) -> None:
        self.random = Random(0)
        self.connection_numbers = itertools.count(1)

    def invent_receipt(self) -> str:
        """Return a well-formed receipt of the wallet `empty`, with real members and a segment that never existed."""
        real = parse_stream_key(self.real_receipt)
        return build_receipt(real[:4] + self.random.randbytes(8) + real[12:], "empty")

    def build_request(self, line: str, body: str = "", *, has_key: bool = False) -> bytes:
        authorization = f"Authorization: Bearer {self.api_key}\r\n" * has_key
        return f"{line} HTTP/1.1\r\nHost: a\r\n{authorization}Content-Length: {len(body)}\r\n\r\n{body}".encode()

    async def exchange_bytes(self, data: bytes, port: int = 8400, *, response_count: int = 1) -> None:
        reader, writer = await asyncio.open_connection(self.host, port)
        with contextlib.closing(writer):
            writer.write(data)
            while response_count > 0 and (received := await reader.read(1 << 16)):
                response_count -= received.count(b"HTTP/1.1 ")

    async def send_nothing(self) -> None:
        await self.exchange_bytes(b"G", self.random.choice([8400, 8400, 8400, 8400, 8400, 8401]))

    async def send_tls_handshakes(self) -> None:
        reader, writer = await asyncio.open_connection(self.host, 8400)
        with contextlib.closing(writer):
            writer.write(build_client_hello(self.random.choice(["X25519", "prime256v1", "secp384r1", "secp521r1"])))
            await reader.read(1)

    async def send_long_queries(self) -> None:
        await self.exchange_bytes(self.build_request("GET /readyz?" + "a=%zz&" * 1300) * 3, response_count=3)

    async def send_many_headers(self) -> None:
        head = b"GET /openapi.json HTTP/1.1\r\nHost: a\r\n" + (b"Connection: " + b"a," * 240 + b"\r\n") * 120 + b"\r\n"
        await self.exchange_bytes(head, self.random.choice([8400, 8401]))

    async def send_pipelined_requests(self) -> None:
        await self.exchange_bytes(self.build_request("GET /readyz") * 1000, response_count=1000)

    async def send_unknown_receipts(self) -> None:
        requests = [self.build_request(f"GET /v1/streams/{self.invent_receipt()}", has_key=True) for _ in range(20)]
        await self.exchange_bytes(b"".join(requests), response_count=20)

    async def send_unfunded_requests(self) -> None:
        body = '{"model": "audit-main", "max_tokens": 9, "prompt_token_ids": [' + "1," * 7000 + "1]}"
        await self.exchange_bytes(self.build_request("POST /v1/streams", body, has_key=True) * 9, response_count=9)

    async def send_conversation_references(self) -> None:
        body = {
            "model": "nobleflow-sim",
            "input": "x",
            "max_output_tokens": 99,
            "previous_response_id": self.real_receipt,
        }
        request = self.build_request("POST /v1/responses", json.dumps(body), has_key=True)
        await self.exchange_bytes(request * 50, response_count=50)

    async def exchange_frames(self, frames: list[bytes], repeat_count: int) -> None:
        jobs = [[self.invent_receipt(), handle, 1, 0, 8000, False] for handle in range(256)]
        capabilities = [SCARCE_MODEL, MODEL_FINGERPRINT, 64, 1e6, 500.0, 512]
        hello = msgspec.msgpack.encode(["hello", 2, *capabilities, next(self.connection_numbers), jobs, 64])
        async with (
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {self.credential}"}) as session,
            session.ws_connect(f"ws://{self.host}:8401/v1/worker") as websocket,
        ):
            await websocket.send_bytes(hello)
            await websocket.receive()
            for frame in frames * repeat_count:
                await websocket.send_bytes(frame)
            await asyncio.sleep(0.5 if frames else 0)

    async def send_worker_reports(self) -> None:
        prefills = [Item(index % 256, 0, index, [], kind=PREFILL) for index in range(5000)]
        gaps = [Item(index % 256, 1, 2 * index, [7], kind=TOKENS) for index in range(3800)]
        header = struct.pack("<2xHIII", 1, 1, 0, 0)
        await self.exchange_frames([header + b"".join(map(Item.pack, items)) for items in (prefills, gaps)], 20)

    async def send_worker_claims(self) -> None:
        await self.exchange_frames(
            [msgspec.msgpack.encode(["claim", self.invent_receipt(), 1]) for _ in range(3000)], 1
        )

    async def send_worker_hellos(self) -> None:
        await self.exchange_frames([], 0)


SENDER_NAMES = [name.removeprefix("send_") for name in vars(Sender) if name.startswith("send_")]


async def run_sender(name: str, *arguments: str) -> None:
    send = getattr(Sender(*arguments), f"send_{name}")

    async def repeat_sending() -> None:
        while True:
            with contextlib.suppress(*NETWORK_ERRORS):
                await send()
            await asyncio.sleep(0 if name.startswith("worker") else 0.2)

    connection_count = WORKER_CONNECTION_COUNT if name.startswith("worker") else CLIENT_CONNECTION_COUNT
    await asyncio.gather(*(repeat_sending() for _ in range(connection_count)))


if __name__ == "__main__":
    asyncio.run(run_sender(*sys.argv[1:]))
