"""Sends one operation's attempts to the routers in turn, until one serves it or the retry timeout passes."""

import asyncio
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import aiohttp

from nobleflow.client.attempts import Attempt, ValueT
from nobleflow.client.errors import ApiError, ClusterUnreachableError

MAX_HEDGE_BUDGET = 10
HEDGE_BUDGET_PER_OPERATION = 0.1

_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 1.0


@dataclass(kw_only=True)
class RouterPool:
    session: aiohttp.ClientSession
    urls: Sequence[str]
    hedge_after_seconds: float | None
    idle_timeout_seconds: float
    retry_timeout_seconds: float
    preferred_url: str
    """The router that answered last. New operations start there."""
    hedge_budget: float = MAX_HEDGE_BUDGET
    """A hedge that does not win costs 1, and none starts below 1. See journal/router-stalls.md."""


class Failover:
    def __init__(self, pool: RouterPool) -> None:
        self._pool = pool
        self.router_url = pool.preferred_url
        self._failed_urls: set[str] = set()
        self._suggested_urls: Sequence[str] = ()
        self._round_count = 0
        self._first_failure_time: float | None = None
        pool.hedge_budget = min(pool.hedge_budget + HEDGE_BUDGET_PER_OPERATION, MAX_HEDGE_BUDGET)

    def record_progress(self) -> None:
        self._failed_urls.clear()
        self._round_count, self._first_failure_time = 0, None
        self._pool.preferred_url = self.router_url

    async def read_hedged(
        self,
        attempt: Attempt[ValueT],
        create_attempt: Callable[[str], Attempt[ValueT]],
        hedge_after_seconds: float | None,
    ) -> tuple[Attempt[ValueT], ValueT]:
        """Read from `attempt`. After `hedge_after_seconds` of silence, also try the other routers, one at a time.

        Return the first value that arrives, with its attempt, which the caller must close. The other one is closed.
        """
        read = _start_read(attempt)
        try:
            await asyncio.wait([read], timeout=hedge_after_seconds)
            for url in [] if read.done() else self._list_hedge_urls():
                if read.done() or self._pool.hedge_budget < 1:
                    break
                hedge = create_attempt(url)
                if hedge_read := await _race_hedge(read, hedge):
                    attempt.close()
                    self.router_url = url
                    return hedge, hedge_read.result()
                self._pool.hedge_budget -= 1
            return attempt, await read
        finally:
            read.cancel()

    async def handle_failure(self, error: Exception) -> None:
        """Move to the next router, and wait once all have failed. Raise if `error` is final or the time is up."""
        is_overloaded = False
        if isinstance(error, ApiError):
            is_overloaded = error.code == "overloaded"
            if error.status < 500 and not is_overloaded:
                raise error
            self._suggested_urls = error.router_urls or self._suggested_urls
        now = time.monotonic()
        if self._first_failure_time is None:
            self._first_failure_time = now
        self._failed_urls.add(self.router_url)
        is_round_complete = len(self._failed_urls) == len(self._pool.urls)
        if is_round_complete:
            self._failed_urls.clear()
            self._round_count += 1
        retry_timeout_seconds = self._pool.retry_timeout_seconds
        if now - self._first_failure_time >= retry_timeout_seconds:
            if is_overloaded:
                raise error
            if self._round_count > 0:
                raise ClusterUnreachableError(
                    f"no router served the request within {retry_timeout_seconds=}; "
                    f"{self.router_url} failed with: {str(error) or type(error).__name__}"
                ) from error
        self.router_url = next(iter(self._list_other_urls()), self.router_url)
        if is_overloaded:
            # Every router draws on the same workers, so asking the next one at once would only add load.
            await asyncio.sleep(_MAX_BACKOFF_SECONDS * random.uniform(1, 2))
        elif is_round_complete:
            backoff_seconds = min(_INITIAL_BACKOFF_SECONDS * self._round_count, _MAX_BACKOFF_SECONDS)
            await asyncio.sleep(backoff_seconds * random.uniform(0.5, 1))

    def _list_hedge_urls(self) -> Sequence[str]:
        """A single URL may be a load balancer's, where another connection reaches another router."""
        return self._pool.urls if len(self._pool.urls) == 1 else self._list_other_urls()

    def _list_other_urls(self) -> list[str]:
        """Return the configured routers that have not failed in this round: the suggested ones, then the next ones."""
        urls = self._pool.urls
        ordered_urls = dict.fromkeys([*self._suggested_urls, *urls[urls.index(self.router_url) :], *urls])
        return [url for url in ordered_urls if url in urls and url != self.router_url and url not in self._failed_urls]


async def _race_hedge(read: asyncio.Task[Any], hedge: Attempt[ValueT]) -> asyncio.Task[ValueT] | None:
    """Return the hedge's read if it succeeds before `read` does. Otherwise close the hedge."""
    hedge_read = _start_read(hedge)
    has_won = False
    try:
        await asyncio.wait([read, hedge_read], return_when=asyncio.FIRST_COMPLETED)
        if not _has_succeeded(read):
            await asyncio.wait([hedge_read])
            has_won = _has_succeeded(hedge_read)
        return hedge_read if has_won else None
    finally:
        if not has_won:
            hedge_read.cancel()
            hedge.close()


def _start_read(attempt: Attempt[ValueT]) -> asyncio.Task[ValueT]:
    task = asyncio.create_task(attempt.read())
    # Retrieves the error of an attempt that lost, which asyncio would otherwise log.
    task.add_done_callback(_has_succeeded)
    return task


def _has_succeeded(task: asyncio.Task[Any]) -> bool:
    return task.done() and not task.cancelled() and task.exception() is None
