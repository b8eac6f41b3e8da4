"""One HTTP request to one router. Each wait has its own timeout, so time spent in the caller's loop does not count."""

import asyncio
import contextlib
import ssl
from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import partial
from typing import ClassVar, Generic

import aiohttp
import msgspec

from nobleflow.client.errors import ApiError, ClusterUnreachableError
from nobleflow.client.events import EventParser
from nobleflow.client.failover import RESPONSE_TIMEOUT_SECONDS, Failover, RouterPool
from nobleflow.client.hedging import HedgedReader, ValueT
from nobleflow.client.inherited_sockets import create_socket
from nobleflow.protocol.client_api import ErrorDocument
from nobleflow.protocol.errors import LEDGER_OVERLOAD_MESSAGE, REDIRECT_CODE

ATTEMPT_ERRORS = (ApiError, aiohttp.ClientError, OSError)
"""What one attempt can raise; OSError includes TimeoutError. `handle_failure` decides what is final."""


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes | None = None
    headers: dict[str, str] | None = None
    response_timeout_seconds: float = RESPONSE_TIMEOUT_SECONDS
    read_timeout_seconds: float = RESPONSE_TIMEOUT_SECONDS


class _NativeAttempt(ABC, Generic[ValueT]):
    """The first `read` sends the request."""

    _SUCCESS_STATUSES: ClassVar[tuple[int, ...]] = (200,)

    def __init__(self, session: aiohttp.ClientSession, request: Request, router_url: str) -> None:
        self._session = session
        self._request = request
        self._router_url = router_url
        self._response: aiohttp.ClientResponse | None = None
        self.is_rejected = False
        """The router refused or shed the request. After any other 503, its stream may still be accepted."""

    async def read(self) -> ValueT:
        response = self._response or await self._send_request()
        if response.status not in self._SUCCESS_STATUSES:
            error = _parse_error(response.status, await self._read_document(response))
            retry_after = response.headers.get("Retry-After", "")
            error.retry_after_seconds = int(retry_after[:9]) if retry_after.isdecimal() else 0
            is_shed = error.code == REDIRECT_CODE or error.message == LEDGER_OVERLOAD_MESSAGE
            self.is_rejected = error.status < 500 or is_shed
            raise error
        return await self._read_body(response)

    async def aclose(self) -> None:
        if self._response is not None:
            self._response.release()

    @abstractmethod
    async def _read_body(self, response: aiohttp.ClientResponse) -> ValueT: ...

    async def _read_chunk(self, response: aiohttp.ClientResponse) -> bytes:
        """Return b"" at the end. The timeout applies to each chunk, so a slow download continues."""
        async with asyncio.timeout(self._request.read_timeout_seconds):
            return await response.content.readany()

    async def _read_document(self, response: aiohttp.ClientResponse) -> bytes:
        chunks = []
        while chunk := await self._read_chunk(response):
            chunks.append(chunk)
        return b"".join(chunks)

    async def _send_request(self) -> aiohttp.ClientResponse:
        request, url = self._request, self._router_url + self._request.path
        async with asyncio.timeout(request.response_timeout_seconds):
            self._response = await self._session.request(
                request.method, url, data=request.body, headers=request.headers, allow_redirects=False
            )
        return self._response


class DocumentAttempt(_NativeAttempt[bytes]):
    _SUCCESS_STATUSES = (200, 204)

    async def _read_body(self, response: aiohttp.ClientResponse) -> bytes:
        return await self._read_document(response)


class EventAttempt(_NativeAttempt[list[tuple[bytes, bytes]]]):
    """Each `read` returns the events that the next bytes complete."""

    def __init__(self, session: aiohttp.ClientSession, request: Request, router_url: str) -> None:
        super().__init__(session, request, router_url)
        self._parser = EventParser()

    async def _read_body(self, response: aiohttp.ClientResponse) -> list[tuple[bytes, bytes]]:
        if data := await self._read_chunk(response):
            return self._parser.parse_events(data)
        raise ConnectionResetError("the response ended without an end marker")


def create_session(api_key: str, ssl_context: ssl.SSLContext | None) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=ssl_context or True, socket_factory=create_socket),
        headers={"Authorization": f"Bearer {api_key}"},
        timeout=aiohttp.ClientTimeout(total=None),
    )


async def fetch_document(
    session: aiohttp.ClientSession, pool: RouterPool, request: Request, hedge_after_seconds: float | None
) -> bytes:
    """Send an idempotent request to the routers in turn, and return the body of its response."""
    failover = Failover(pool)
    reader = HedgedReader(failover, partial(DocumentAttempt, session, request))
    async with contextlib.aclosing(reader):
        while True:
            try:
                body = await reader.read(hedge_after_seconds)
            except ATTEMPT_ERRORS as error:
                await handle_failure(failover, error)
            else:
                failover.record_progress()
                return body


async def handle_failure(failover: Failover, error: Exception) -> None:
    """Move to the next router, after any backoff. Raise if `error` is final or the time is up."""
    status = retry_after_seconds = 0
    if isinstance(error, ApiError):
        status, retry_after_seconds = error.status, error.retry_after_seconds
        is_overloaded = error.code == "overloaded" or (status, error.code) == (429, "http_error")
        if status < 500 and not is_overloaded:
            raise error
        failover.suggested_urls = error.router_urls or failover.suggested_urls
    if (delay_seconds := failover.select_next_router(status, retry_after_seconds)) is not None:
        await asyncio.sleep(delay_seconds)
    elif status == 429:
        raise error
    else:
        raise ClusterUnreachableError(
            f"no router served the request within retry_timeout_seconds={failover.pool.retry_timeout_seconds}; "
            f"{failover.router_url} failed with: {str(error) or type(error).__name__}"
        ) from error


def _parse_error(status: int, body: bytes) -> ApiError:
    try:
        detail = msgspec.json.decode(body, type=ErrorDocument).error
    except (msgspec.DecodeError, UnicodeDecodeError):
        return ApiError(status, "http_error", f"{status=} with body={body[:200]!r}, probably from a proxy")
    return ApiError(status, detail.code, detail.message, detail.router_urls)
