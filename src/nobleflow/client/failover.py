"""Sends one operation's attempts to the routers in turn, until one serves it or the retry timeout passes."""

import asyncio
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass

import aiohttp
import msgspec

from nobleflow.client.errors import ApiError, ClusterUnreachableError
from nobleflow.client.models import ErrorDocument

ATTEMPT_ERRORS = (ApiError, aiohttp.ClientError, OSError)
"""What one attempt can raise; OSError includes TimeoutError. `Failover.handle_failure` decides what is final."""

# A router answers or refuses within about 4 s, and sends no keepalive before that.
RESPONSE_TIMEOUT_SECONDS = 6.0

_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 1.0


@dataclass(kw_only=True)
class RouterPool:
    session: aiohttp.ClientSession
    urls: Sequence[str]
    idle_timeout_seconds: float
    retry_timeout_seconds: float
    preferred_index: int = 0
    """The router that answered last. New operations start there."""


class Failover:
    def __init__(self, pool: RouterPool) -> None:
        self._pool = pool
        self._router_index = pool.preferred_index
        self._failure_count = 0
        self._first_failure_time = 0.0

    @property
    def router_url(self) -> str:
        return self._pool.urls[self._router_index]

    async def send_request(
        self,
        method: str,
        path: str,
        *,
        timeout_seconds: float = RESPONSE_TIMEOUT_SECONDS,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> aiohttp.ClientResponse:
        """Make one attempt. Return a response of status 200, which the caller must release, or raise."""
        async with asyncio.timeout(timeout_seconds):
            response = await self._pool.session.request(
                method, self.router_url + path, data=body, headers=headers, allow_redirects=False
            )
            if response.status != 200:
                async with response:
                    raise _parse_error(response.status, await response.read())
        return response

    def record_progress(self) -> None:
        self._failure_count = 0
        self._pool.preferred_index = self._router_index

    async def handle_failure(self, error: Exception) -> None:
        """Move to the next router, and wait once all have failed. Raise if `error` is final or the time is up."""
        is_overloaded = isinstance(error, ApiError) and error.code == "overloaded"
        if isinstance(error, ApiError) and error.status < 500 and not is_overloaded:
            raise error
        now = time.monotonic()
        if self._failure_count == 0:
            self._first_failure_time = now
        self._failure_count += 1
        round_count, remainder = divmod(self._failure_count, len(self._pool.urls))
        retry_timeout_seconds = self._pool.retry_timeout_seconds
        if round_count > 0 and now - self._first_failure_time >= retry_timeout_seconds:
            if is_overloaded:
                raise error
            raise ClusterUnreachableError(
                f"no router served the request within {retry_timeout_seconds=}; "
                f"{self.router_url} failed with: {str(error) or type(error).__name__}"
            ) from error
        self._router_index = (self._router_index + 1) % len(self._pool.urls)
        if is_overloaded:
            # Every router draws on the same workers, so asking the next one at once would only add load.
            await asyncio.sleep(_MAX_BACKOFF_SECONDS * random.uniform(1, 2))
        elif remainder == 0:
            backoff_seconds = min(_INITIAL_BACKOFF_SECONDS * round_count, _MAX_BACKOFF_SECONDS)
            await asyncio.sleep(backoff_seconds * random.uniform(0.5, 1))


def _parse_error(status: int, body: bytes) -> ApiError:
    try:
        detail = msgspec.json.decode(body, type=ErrorDocument).error
    except (msgspec.DecodeError, UnicodeDecodeError):
        return ApiError(status, "http_error", f"{status=} with body={body[:200]!r}, probably from a proxy")
    return ApiError(status, detail.code, detail.message)
