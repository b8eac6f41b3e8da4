"""One answer, read across as many connections as it takes."""

import uuid
from collections.abc import AsyncGenerator
from itertools import count
from typing import Self
from urllib.parse import quote

import aiohttp
from msgspec.json import decode

from nobleflow.client.attempts import ATTEMPT_ERRORS, EventAttempt, Request, handle_failure
from nobleflow.client.errors import ApiError, NobleflowError, StreamInterruptedError
from nobleflow.client.failover import Failover, RouterPool
from nobleflow.client.hedging import HedgedReader
from nobleflow.protocol.client_api import Accepted, Done, ErrorDocument, Interrupted, Tokens


class AsyncStream:
    """An asynchronous iterator of `Tokens`. It ends only at the done marker; every other outcome raises.

    Closing it early disconnects, which pauses billing but does not cancel the stream.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        pool: RouterPool,
        *,
        request_body: bytes | None = None,
        idempotency_key: str | None = None,
        receipt: str | None = None,
        next_offset: int = 0,
    ) -> None:
        self.receipt = receipt
        """Set once the stream is accepted."""
        self.resume_token: str | None = None
        self.next_offset = next_offset
        self.done: Done | None = None
        self._failure_count = 0
        self._has_moved = False
        """The connection of a move repeats the tokens that the previous one delivered while it was being opened."""
        self._session = session
        self._pool = pool
        self._failover = Failover(pool)
        self._reader = HedgedReader(self._failover, self._create_attempt)
        self._request_body = request_body
        self._idempotency_key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        self._attempt_indexes = count() if idempotency_key is None else None
        """None for the application's key, which an earlier call may have sent."""
        self._tokens = self._read_stream()

    @property
    def router_url(self) -> str:
        """The router that serves the stream now."""
        return self._failover.router_url

    @property
    def reconnect_count(self) -> int:
        return self._failure_count + self._reader.switch_count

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
        try:
            while self.done is None:
                try:
                    for name, data in await self._reader.read(self._pool.hedge_after_seconds):
                        if tokens := self._handle_event(name, data):
                            yield tokens
                except ATTEMPT_ERRORS as error:
                    await self._reader.aclose()
                    await handle_failure(self._failover, error)
                    self._failure_count += 1
        finally:
            await self._reader.aclose()

    def _create_attempt(self, router_url: str) -> EventAttempt:
        idle_seconds = self._pool.idle_timeout_seconds
        if self.receipt is None:
            # The key makes every attempt name the same stream, even one whose answer was lost.
            headers = {"Idempotency-Key": self._idempotency_key, "Content-Type": "application/json"}
            if self._attempt_indexes:
                headers["Nobleflow-Attempt"] = str(next(self._attempt_indexes))
            request = Request("POST", "/v1/streams", self._request_body, headers, read_timeout_seconds=idle_seconds)
        else:
            query = f"?after={self.next_offset - 1}" if self.next_offset else ""
            path = f"/v1/streams/{quote(self.receipt, safe='')}{query}"
            request = Request("GET", path, response_timeout_seconds=idle_seconds, read_timeout_seconds=idle_seconds)
        return EventAttempt(self._session, request, router_url)

    def _handle_event(self, name: bytes, data: bytes) -> Tokens | None:
        match name:
            case b"tokens":
                return self._take_new_tokens(decode(data, type=Tokens))
            case b"move":
                self._failover.suggested_urls = data.decode().split()
                self._has_moved = True
                self._reader.start_move()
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
                status = 503 if detail.code == "unavailable" else 400
                raise ApiError(status, detail.code, detail.message, detail.router_urls)
        return None

    def _take_new_tokens(self, tokens: Tokens) -> Tokens | None:
        if tokens.offset > self.next_offset or (tokens.offset < self.next_offset and not self._has_moved):
            raise NobleflowError(f"received offset={tokens.offset}, expected offset={self.next_offset}")
        self._failover.record_progress()
        if repeated_count := self.next_offset - tokens.offset:
            tokens = Tokens(self.next_offset, tokens.token_ids[repeated_count:], tokens.texts[repeated_count:])
        self.next_offset += len(tokens.token_ids)
        return tokens if tokens.token_ids else None
