"""The requests of docs/client-api.md, each recorded as it happened."""

import asyncio
import ctypes
import socket
import struct
import time
from collections.abc import Callable
from random import Random

import aiohttp
import msgspec

from audit.records import JsonObject, Reading, TokenEvent

NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
RESPONSE_TIMEOUT_SECONDS = 6
IDLE_TIMEOUT_SECONDS = 3
KEEPALIVE_LIMIT_SECONDS = 1
SO_ATTACH_FILTER = 26


def drop_incoming_packets(connection: socket.socket) -> None:
    drop_program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_program)))


def make_half_open(response: aiohttp.ClientResponse) -> socket.socket | None:
    """Drop all packets that arrive for `response`. The returned duplicate prevents a FIN until it is closed."""
    if response.connection is None or response.connection.transport is None:
        return None
    original = response.connection.transport.get_extra_info("socket")
    duplicate = socket.fromfd(original.fileno(), original.family, original.type)
    drop_incoming_packets(duplicate)
    return duplicate


def record_event(reading: Reading, block: bytes) -> None:
    fields = dict(line.partition(b": ")[::2] for line in block.split(b"\n"))
    if b"event" not in fields:
        return
    name, data = fields[b"event"].decode(), msgspec.json.decode(fields[b"data"])
    if reading.end is not None:
        reading.error = "event_after_end"
    elif name == "tokens":
        event_id = int(fields[b"id"])
        reading.events.append(TokenEvent(time.time(), event_id, data["offset"], data["token_ids"], data["texts"]))
    elif name == "accepted":
        reading.receipt = data["receipt"]
    elif name == "error":
        reading.error = str(data["error"])
    else:
        reading.end = data


class RouterApi:
    def __init__(self, session: aiohttp.ClientSession, router_urls: list[str], random: Random) -> None:
        self.session = session
        self.router_urls = router_urls
        self.random = random

    def choose_router(self) -> str:
        return self.random.choice(self.router_urls)

    async def fetch_json(
        self,
        path: str,
        token: str,
        *,
        method: str = "GET",
        body: object = None,
        idempotency_key: str | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, JsonObject]:
        """Ask one random router. The status is 0 if it does not answer."""
        headers = {"Authorization": f"Bearer {token}"} | (headers or {})
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        try:
            async with (
                asyncio.timeout(RESPONSE_TIMEOUT_SECONDS),
                self.session.request(method, self.choose_router() + path, headers=headers, json=body) as response,
            ):
                is_json = response.content_type == "application/json"
                return response.status, await response.json() if is_json else {}
        except NETWORK_ERRORS:
            return 0, {}

    async def fetch_until_answered(self, path: str, token: str, **options: object) -> JsonObject:
        """Repeat a request that is safe to repeat, for up to 150 s, and return its body."""
        async with asyncio.timeout(150):
            while (result := await self.fetch_json(path, token, **options))[0] in (0, 429, 503):
                await asyncio.sleep(0.3)
        return result[1]

    async def read_events(
        self,
        reading: Reading,
        path: str,
        headers: dict[str, str],
        *,
        body: JsonObject | None = None,
        should_disconnect: Callable[[Reading, aiohttp.ClientResponse], bool] = lambda reading, response: False,
    ) -> None:
        """Fill `reading` from one response, until it ends or fails, or `should_disconnect` returns true."""
        try:
            async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                method = "POST" if body else "GET"
                response = await self.session.request(method, reading.router_url + path, headers=headers, json=body)
            async with response:
                reading.status = response.status
                reading.response_time = reading.last_data_time = time.time()
                if response.status != 200:
                    async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                        reading.error = await response.text()
                    return
                buffer = b""
                while chunk := await self.read_chunk(reading, response):
                    *blocks, buffer = (buffer + chunk).split(b"\n\n")
                    for block in blocks:
                        record_event(reading, block)
                    if reading.end is None and (reading.error or should_disconnect(reading, response)):
                        response.close()
                        return
                if reading.end is None:
                    reading.error = "closed_without_end"
        except NETWORK_ERRORS as error:
            reading.error = type(error).__name__
        finally:
            reading.close_time = time.time()

    async def read_chunk(self, reading: Reading, response: aiohttp.ClientResponse) -> bytes:
        try:
            async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
                chunk = await response.content.readany()
        finally:
            now = time.time()
            if now - reading.last_data_time > KEEPALIVE_LIMIT_SECONDS:
                reading.silences.append((reading.last_data_time, now))
        reading.last_data_time = now
        return chunk
