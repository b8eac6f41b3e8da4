"""One answer, read across as many connections as it takes."""

import asyncio
from collections.abc import AsyncGenerator
from typing import Self
from urllib.parse import quote

import aiohttp
from msgspec.json import decode

from nobleflow.client.errors import ApiError, NobleflowError, StreamInterruptedError
from nobleflow.client.events import EventParser
from nobleflow.client.failover import ATTEMPT_ERRORS, Failover, RouterPool
from nobleflow.client.models import Accepted, Done, ErrorDocument, Interrupted, Tokens


class AsyncStream:
    """An asynchronous iterator of `Tokens`. It ends only at the done marker; every other outcome raises.

    Closing it early disconnects, which pauses billing but does not cancel the stream.
    """

    def __init__(
        self,
        pool: RouterPool,
        *,
        request_body: bytes | None = None,
        idempotency_key: str = "",
        receipt: str | None = None,
        next_offset: int = 0,
    ) -> None:
        self.receipt = receipt
        """Set once the stream is accepted."""
        self.resume_token: str | None = None
        self.next_offset = next_offset
        self.done: Done | None = None
        self.reconnect_count = 0
        self._pool = pool
        self._failover = Failover(pool)
        self._request_body = request_body
        self._idempotency_key = idempotency_key
        self._tokens = self._read_stream()

    @property
    def router_url(self) -> str:
        """The router that serves the stream now."""
        return self._failover.router_url

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Tokens:
        return await anext(self._tokens)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        await self._tokens.aclose()

    async def read_text(self) -> str:
        """Return the rest of the answer."""
        return "".join([tokens.text async for tokens in self])

    async def _read_stream(self) -> AsyncGenerator[Tokens, None]:
        while self.done is None:
            try:
                async with await self._connect() as response:
                    parser = EventParser()
                    while self.done is None:
                        for name, data in parser.parse_events(await self._read_data(response)):
                            if tokens := self._handle_event(name, data):
                                yield tokens
            except ATTEMPT_ERRORS as error:
                await self._failover.handle_failure(error)
                self.reconnect_count += 1

    async def _connect(self) -> aiohttp.ClientResponse:
        if self.receipt is None:
            # The key makes every attempt name the same stream, even one whose answer was lost.
            headers = {"Idempotency-Key": self._idempotency_key, "Content-Type": "application/json"}
            return await self._failover.send_request("POST", "/v1/streams", body=self._request_body, headers=headers)
        query = f"?after={self.next_offset - 1}" if self.next_offset else ""
        path = f"/v1/streams/{quote(self.receipt, safe='')}{query}"
        return await self._failover.send_request("GET", path, timeout_seconds=self._pool.idle_timeout_seconds)

    async def _read_data(self, response: aiohttp.ClientResponse) -> bytes:
        async with asyncio.timeout(self._pool.idle_timeout_seconds):
            data = await response.content.readany()
        if not data:
            raise ConnectionResetError("the response ended without an end marker")
        return data

    def _handle_event(self, name: bytes, data: bytes) -> Tokens | None:
        match name:
            case b"tokens":
                tokens = decode(data, type=Tokens)
                if tokens.offset != self.next_offset:
                    raise NobleflowError(f"received offset={tokens.offset}, expected offset={self.next_offset}")
                self.next_offset += len(tokens.token_ids)
                self._failover.record_progress()
                return tokens
            case b"accepted":
                accepted = decode(data, type=Accepted)
                self.receipt, self.resume_token = accepted.receipt, accepted.resume_token
                self._request_body = None
                self._failover.record_progress()
            case b"done":
                self.done = decode(data, type=Done)
            case b"interrupted":
                marker = decode(data, type=Interrupted)
                raise StreamInterruptedError(marker.token_count, marker.error.code, marker.error.message)
            case b"error":
                detail = decode(data, type=ErrorDocument).error
                raise ApiError(503 if detail.code == "unavailable" else 400, detail.code, detail.message)
        return None
