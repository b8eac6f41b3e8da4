"""One answer, read across as many connections as it takes."""

from collections.abc import AsyncGenerator
from typing import Self
from urllib.parse import quote

from msgspec.json import decode

from nobleflow.client.attempts import ATTEMPT_ERRORS, Attempt, EventAttempt, Request
from nobleflow.client.errors import ApiError, NobleflowError, StreamInterruptedError
from nobleflow.client.failover import Failover, RouterPool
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
        failover = self._failover
        while self.done is None:
            attempt = self._create_attempt(failover.router_url)
            try:
                while self.done is None:
                    # A slow acceptance is a sign of overload, and a second request would hold a second slot.
                    hedge_after_seconds = None if self.receipt is None else self._pool.hedge_after_seconds
                    previous_attempt = attempt
                    attempt, events = await failover.read_hedged(attempt, self._create_attempt, hedge_after_seconds)
                    self.reconnect_count += attempt is not previous_attempt
                    for name, data in events:
                        if tokens := self._handle_event(name, data):
                            yield tokens
            except ATTEMPT_ERRORS as error:
                attempt.close()
                await failover.handle_failure(error)
                self.reconnect_count += 1
            finally:
                attempt.close()

    def _create_attempt(self, router_url: str) -> Attempt[list[tuple[bytes, bytes]]]:
        idle_seconds = self._pool.idle_timeout_seconds
        if self.receipt is None:
            # The key makes every attempt name the same stream, even one whose answer was lost.
            headers = {"Idempotency-Key": self._idempotency_key, "Content-Type": "application/json"}
            request = Request("POST", "/v1/streams", self._request_body, headers, read_timeout_seconds=idle_seconds)
        else:
            query = f"?after={self.next_offset - 1}" if self.next_offset else ""
            path = f"/v1/streams/{quote(self.receipt, safe='')}{query}"
            request = Request("GET", path, response_timeout_seconds=idle_seconds, read_timeout_seconds=idle_seconds)
        return EventAttempt(self._pool.session, request, router_url)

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
                status = 503 if detail.code == "unavailable" else 400
                raise ApiError(status, detail.code, detail.message, detail.router_urls)
        return None
