"""The asynchronous client of the native API."""

import asyncio
import ssl
import weakref
from collections.abc import Sequence
from typing import Self, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from nobleflow.client.attempts import Request, create_session, fetch_document
from nobleflow.client.close_reports import CloseReports
from nobleflow.client.failover import (
    DEFAULT_HEDGE_AFTER_SECONDS,
    DEFAULT_IDLE_TIMEOUT_SECONDS,
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    RouterChoice,
    RouterPool,
)
from nobleflow.client.stream import AsyncStream
from nobleflow.protocol.client_api import (
    AnswerMessage,
    Assignment,
    AssignmentList,
    Cancellation,
    ModelList,
    Receipt,
    StreamRequest,
    Wallet,
)

DocumentT = TypeVar("DocumentT")

_MIN_SETTLEMENT_POLL_SECONDS = 0.1
_MAX_SETTLEMENT_POLL_SECONDS = 2.0
_CANCELLATION_HEDGE_AFTER_SECONDS = 0.25
"""Tokens are charged until the cancellation arrives."""


class AsyncClient:
    """Tries `router_urls` in their order and stays with the one that answers. Create it inside the event loop.

    With `router_choice="key_hash"`, the API key decides which router is tried first.

    Routers send a keepalive at least every second. After `hedge_after_seconds` without a byte, a stream is also read
    from another router, and the first to deliver is kept; None turns that off. A connection fails after
    `idle_timeout_seconds`. An operation gives up after failing on every router and for `retry_timeout_seconds`.
    """

    def __init__(
        self,
        router_urls: str | Sequence[str],
        api_key: str,
        *,
        hedge_after_seconds: float | None = DEFAULT_HEDGE_AFTER_SECONDS,
        idle_timeout_seconds: float = DEFAULT_IDLE_TIMEOUT_SECONDS,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        ssl_context: ssl.SSLContext | None = None,
        router_choice: RouterChoice = "order",
    ) -> None:
        self._pool = RouterPool(
            router_urls, hedge_after_seconds, idle_timeout_seconds, retry_timeout_seconds, router_choice, api_key
        )
        if not (api_key.isascii() and api_key.isprintable()):
            raise ValueError("api_key must consist of printable ASCII characters")
        self._session = create_session(api_key, ssl_context)
        self._streams: weakref.WeakSet[AsyncStream] = weakref.WeakSet()
        self._close_reports = CloseReports(self._pool, ssl_context)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Also closes the client's streams."""
        async with self._session:
            await asyncio.shield(asyncio.gather(*(stream.aclose() for stream in self._streams)))
            await self._close_reports.finish_reports()

    def create_stream(self, *, idempotency_key: str | None = None, **request: Unpack[StreamRequest]) -> AsyncStream:
        """Return a stream that is requested on its first iteration. It is billed once, however often it retries."""
        body = msgspec.json.encode(request)
        stream = AsyncStream(
            self._session,
            self._pool,
            request_body=body,
            idempotency_key=idempotency_key,
            close_reports=self._close_reports,
            is_background=bool(request.get("background")),
        )
        self._streams.add(stream)
        return stream

    def resume_stream(self, receipt: str, after: int | None = None) -> AsyncStream:
        """Return the tokens that follow the offset `after`, or all of them."""
        stream = AsyncStream(self._session, self._pool, receipt=receipt, next_offset=0 if after is None else after + 1)
        self._streams.add(stream)
        return stream

    async def cancel_stream(self, receipt: str) -> int:
        """End the stream unless it has ended, and return its final token count, which is the charge."""
        path = f"/v1/streams/{quote(receipt, safe='')}/cancel"
        return (await self._fetch("POST", path, Cancellation, _CANCELLATION_HEDGE_AFTER_SECONDS)).token_count

    async def get_assignments(self, receipt: str) -> list[Assignment]:
        path = f"/v1/streams/{quote(receipt, safe='')}/assignments"
        return (await self._fetch("GET", path, AssignmentList)).assignments

    async def get_message(self, receipt: str) -> AnswerMessage:
        """Return the answer of a stream that has ended, with its tool calls."""
        return await self._fetch("GET", f"/v1/streams/{quote(receipt, safe='')}/message", AnswerMessage)

    async def get_receipt(self, receipt: str) -> Receipt:
        return await self._fetch("GET", f"/v1/receipts/{quote(receipt, safe='')}", Receipt)

    async def wait_for_settlement(self, receipt: str, timeout_seconds: float = 30.0) -> Receipt:
        """Return the receipt once it is settled, or raise TimeoutError."""
        delay_seconds = _MIN_SETTLEMENT_POLL_SECONDS
        async with asyncio.timeout(timeout_seconds):
            while (document := await self.get_receipt(receipt)).state != "settled":
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, _MAX_SETTLEMENT_POLL_SECONDS)
        return document

    async def get_wallet(self) -> Wallet:
        return await self._fetch("GET", "/v1/wallet", Wallet)

    async def list_models(self) -> list[str]:
        return [model.id for model in (await self._fetch("GET", "/v1/models", ModelList)).data]

    async def _fetch(
        self, method: str, path: str, document_type: type[DocumentT], hedge_after_seconds: float | None = None
    ) -> DocumentT:
        body = await fetch_document(self._session, self._pool, Request(method, path), hedge_after_seconds)
        return msgspec.json.decode(body, type=document_type)
