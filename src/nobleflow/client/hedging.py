"""Reads from one router, and from a second one while the first is silent or drains. See journal/router-stalls.md."""

import asyncio
from collections.abc import Callable
from typing import Any, Generic, Protocol, TypeVar

from nobleflow.client.failover import Failover

HEDGE_TIMEOUT_SECONDS = 1.2
"""A hedge that is silent for this long yields to the next router, since its own may have lost power earlier."""

ValueT = TypeVar("ValueT")
ValueT_co = TypeVar("ValueT_co", covariant=True)


class Attempt(Protocol[ValueT_co]):
    """One request to one router. The first `read` sends it."""

    async def read(self) -> ValueT_co: ...

    async def aclose(self) -> None: ...


class _Read(Generic[ValueT]):
    def __init__(self, attempt: Attempt[ValueT], router_url: str) -> None:
        self.attempt = attempt
        self.router_url = router_url
        self.task = asyncio.create_task(attempt.read())
        # Retrieves the error of an attempt that lost, which asyncio would otherwise log.
        self.task.add_done_callback(_has_succeeded)

    async def discard(self) -> None:
        self.task.cancel()
        await asyncio.wait([self.task])
        await self.attempt.aclose()


class HedgedReader(Generic[ValueT]):
    """After an error or `aclose`, the next `read` starts an attempt on the failover's router."""

    def __init__(self, failover: Failover, create_attempt: Callable[[str], Attempt[ValueT]]) -> None:
        self.switch_count = 0
        """How often a second attempt has replaced the first."""
        self._failover = failover
        self._create_attempt = create_attempt
        self._current: _Read[ValueT] | None = None
        self._second: _Read[ValueT] | None = None

    def start_move(self) -> None:
        """Open a second attempt now. Reads continue on the first until that one answers, so it may repeat values."""
        if self._second is None and (urls := self._failover.list_hedge_urls()):
            self._second = _Read(self._create_attempt(urls[0]), urls[0])

    async def read(self, hedge_after_seconds: float | None) -> ValueT:
        """Return the first value that arrives. After `hedge_after_seconds`, try the other routers, one at a time."""
        url = self._failover.router_url
        read = self._current = _Read(self._current.attempt if self._current else self._create_attempt(url), url)
        try:
            if not await self._race_attempts():
                await asyncio.wait([read.task], timeout=hedge_after_seconds)
                await self._send_hedges(read)
            return await self._current.task
        except BaseException:
            await self.aclose()
            raise

    async def aclose(self) -> None:
        reads, self._current, self._second = (self._current, self._second), None, None
        await asyncio.gather(*(read.discard() for read in reads if read))

    async def _send_hedges(self, read: _Read[ValueT]) -> None:
        pool = self._failover.pool
        urls = () if read.task.done() else self._failover.list_hedge_urls()
        for url in urls:
            if read.task.done() or pool.hedge_budget < 1:
                return
            self._second = _Read(self._create_attempt(url), url)
            timeout_seconds = None if url == urls[-1] else HEDGE_TIMEOUT_SECONDS
            tasks = read.task, self._second.task
            done, _ = await asyncio.wait(tasks, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
            if done and await self._race_attempts():
                return
            pool.hedge_budget -= 1
            await self._discard_second()

    async def _race_attempts(self) -> bool:
        """Return whether a second attempt has answered before the first, and replaced it. One that fails is closed."""
        first, second = self._current, self._second
        if first is None or second is None:
            return False
        await asyncio.wait([first.task, second.task], return_when=asyncio.FIRST_COMPLETED)
        if _has_succeeded(first.task):
            return False
        await asyncio.wait([second.task])
        if has_won := _has_succeeded(second.task):
            self._current, self._second = second, first
            self._failover.router_url = second.router_url
            self.switch_count += 1
        await self._discard_second()
        return has_won

    async def _discard_second(self) -> None:
        read, self._second = self._second, None
        if read is not None:
            await read.discard()


def _has_succeeded(task: asyncio.Task[Any]) -> bool:
    return task.done() and not task.cancelled() and task.exception() is None
