"""Reads from one router, and from others while the first is silent or drains. See journal/router-stalls.md."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, Generic, Protocol, TypeVar

from nobleflow.client.errors import ApiError
from nobleflow.client.failover import HEDGE_INTERVAL_SECONDS, RESPONSE_TIMEOUT_SECONDS, Failover

ValueT = TypeVar("ValueT")
ValueT_co = TypeVar("ValueT_co", covariant=True)

_closing_tasks: set[asyncio.Task[None]] = set()
"""The event loop keeps only weak references to its tasks."""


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
        self.task.add_done_callback(has_succeeded)

    @property
    def error_status(self) -> int | None:
        error = self.task.exception() if self.task.done() and not self.task.cancelled() else None
        return error.status if isinstance(error, ApiError) else None

    @property
    def is_refused(self) -> bool:
        """The router works, and has answered what any other would."""
        return self.error_status is not None and self.error_status < 500

    async def wait_for_refusal(self) -> bool:
        """Wait until the read ends, and return whether it was refused."""
        with contextlib.suppress(ApiError):
            await self.task
        return self.is_refused

    def discard(self) -> asyncio.Task[None]:
        """Close the attempt in a task of its own, because an AnyIO scope cancels each later wait of the caller."""
        self.task.cancel()
        closing_task = asyncio.create_task(self._close_attempt())
        _closing_tasks.add(closing_task)
        closing_task.add_done_callback(_closing_tasks.discard)
        return closing_task

    async def _close_attempt(self) -> None:
        await asyncio.wait([self.task])
        await self.attempt.aclose()


_HedgeSender = Callable[[_Read[ValueT]], Awaitable[None]]
RouterProbe = Callable[[str, float], Coroutine[Any, Any, None]]
"""Takes a router's URL and a timeout in seconds. It raises an attempt's error unless that router answers."""


class HedgedReader(Generic[ValueT]):
    """After an error or `aclose`, the next `read` starts an attempt on the failover's router."""

    def __init__(self, failover: Failover, create_attempt: Callable[[str], Attempt[ValueT]]) -> None:
        self.switch_count = 0
        """How often a second attempt has replaced the first."""
        self._failover = failover
        self._create_attempt = create_attempt
        self._current: _Read[ValueT] | None = None
        self._hedges: list[_Read[ValueT]] = []
        self._has_refused_hedge = False
        self._has_unanswered_hedge = False
        """A hedge of the current read timed out or failed, so its router may have accepted the request."""

    def start_move(self) -> None:
        """Open a second attempt now. Reads continue on the first until that one answers, so it may repeat values."""
        if not self._hedges and (urls := self._failover.list_hedge_urls()):
            self._start_hedge(urls[0])

    async def read(self, hedge_after_seconds: float | None) -> ValueT:
        """Return the first value that arrives. After `hedge_after_seconds`, also ask the other routers in turn."""
        return await self._read(partial(self._send_hedges, hedge_after_seconds), partial(self._send_hedges, None))

    async def read_without_keepalives(self, interval_seconds: float, probe_router: RouterProbe) -> ValueT:
        """Silence proves nothing here, so the first attempt stays open while a second visits the others in turn.

        The read fails once those attempts, and the probes of the silent routers, have failed for the retry timeout.
        """
        rotate_hedges = partial(self._rotate_hedges, interval_seconds, probe_router)
        return await self._read(rotate_hedges, rotate_hedges)

    def start_closing(self) -> Awaitable[object]:
        """Close all attempts, whether or not the result is awaited."""
        reads, self._current, self._hedges = (self._current, *self._hedges), None, []
        return _discard_reads([read for read in reads if read])

    async def aclose(self) -> None:
        await self.start_closing()

    async def _read(self, send_hedges: _HedgeSender[ValueT], send_hedges_of_repeat: _HedgeSender[ValueT]) -> ValueT:
        url = self._failover.router_url
        self._current = _Read(self._current.attempt if self._current else self._create_attempt(url), url)
        self._failover.start_wait()
        self._has_unanswered_hedge = self._has_refused_hedge = False
        try:
            if not await self._race_attempts(None):
                await send_hedges(self._current)
            if self._has_unanswered_hedge and await self._current.wait_for_refusal():
                # If that hedge was accepted, the idempotency key attaches this repeat to its stream.
                await _discard_reads([self._current])
                self._current = _Read(self._create_attempt(url), url)
                await send_hedges_of_repeat(self._current)
            value = await self._current.task
        except BaseException:
            await self.aclose()
            raise
        self._failover.record_data()
        return value

    async def _send_hedges(self, hedge_after_seconds: float | None, read: _Read[ValueT]) -> None:
        await asyncio.wait([read.task], timeout=hedge_after_seconds)
        for url in () if read.task.done() else self._failover.plan_hedges():
            hedge = self._start_hedge(url)
            if await self._race_attempts(HEDGE_INTERVAL_SECONDS):
                return
            self._failover.record_late_hedge(url, is_refused=hedge.is_refused)
            if read.task.done() or self._has_refused_hedge:
                break
        while self._hedges and not read.task.done():
            await self._race_attempts(None)
        if self._failover.hedged_urls:  # Otherwise any open attempt is that of a move.
            await self._discard_hedges(self._hedges)

    async def _rotate_hedges(self, min_interval_seconds: float, probe_router: RouterProbe, read: _Read[ValueT]) -> None:
        interval_seconds = min_interval_seconds
        next_round_at = time.monotonic() + interval_seconds
        overloaded_since: float | None = None
        failing_since: float | None = None
        while not (await asyncio.wait([read.task], timeout=next_round_at - time.monotonic()))[0]:
            next_round_at = time.monotonic() + interval_seconds
            self._failover.forget_failures()
            silent_urls, has_refusal = set(), False
            for url in self._failover.list_hedge_urls():
                if read.task.done():
                    return
                hedge = self._start_hedge(url)
                # These attempts have no response timeout, so the interval also bounds the wait after a refusal.
                if await self._race_attempts(interval_seconds, timeout_after_refusal_seconds=interval_seconds):
                    return
                if not hedge.task.done():
                    silent_urls.add(url)
                has_refusal |= hedge.is_refused
                await self._discard_hedges(self._hedges)
                # A router may answer 429 before it has read the body, so only a lasting overload ends the call.
                now = time.monotonic()
                overloaded_since = (overloaded_since or now) if hedge.error_status == 429 else None
                is_final = hedge.is_refused and (
                    overloaded_since is None or now - overloaded_since >= self._failover.pool.retry_timeout_seconds
                )
                if is_final and not (await asyncio.wait([read.task], timeout=interval_seconds))[0]:
                    self._failover.router_url = url
                    await hedge.task  # Raises the refusal.
            probed_at, timeout_seconds = time.monotonic(), min(min_interval_seconds, RESPONSE_TIMEOUT_SECONDS)
            probed_urls = () if has_refusal else {read.router_url, *silent_urls}
            if error := await _run_probes([probe_router(url, timeout_seconds) for url in probed_urls], read.task):
                failing_since, interval_seconds = failing_since or probed_at, min_interval_seconds
                next_round_at = min(next_round_at, probed_at + interval_seconds)
                if time.monotonic() - failing_since >= self._failover.pool.retry_timeout_seconds:
                    self._failover.give_up()
                    raise error
            else:
                failing_since = None
                # An answer starts anew after both attempts were on silent routers, so an interval must finally hold it.
                if silent_urls and overloaded_since is None:
                    interval_seconds *= 2

    async def _race_attempts(
        self, timeout_seconds: float | None, *, timeout_after_refusal_seconds: float | None = None
    ) -> bool:
        """Wait until an attempt ends. Return whether a hedge has replaced the first. Those that fail are closed."""
        first, hedges = self._current, self._hedges
        if first is None or not hedges:
            return False
        tasks = [hedge.task for hedge in hedges]
        await asyncio.wait([first.task, *tasks], timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        if has_succeeded(first.task):
            return False
        if first.task.done():
            await _wait_for_success(tasks, timeout_after_refusal_seconds if first.is_refused else timeout_seconds)
        if winner := next((hedge for hedge in self._hedges if has_succeeded(hedge.task)), None):
            hedges[hedges.index(winner)], self._current = first, winner
            self._failover.router_url = winner.router_url
            self.switch_count += 1
        await self._discard_hedges([hedge for hedge in self._hedges if winner or hedge.task.done()])
        return winner is not None

    def _start_hedge(self, url: str) -> _Read[ValueT]:
        self._hedges.append(_Read(self._create_attempt(url), url))
        return self._hedges[-1]

    async def _discard_hedges(self, hedges: list[_Read[ValueT]]) -> None:
        self._hedges = [hedge for hedge in self._hedges if hedge not in hedges]
        self._has_refused_hedge |= any(hedge.is_refused for hedge in hedges)
        self._has_unanswered_hedge |= not all(hedge.is_refused for hedge in hedges)
        await _discard_reads(hedges)


def _discard_reads(reads: list[_Read[ValueT]]) -> Awaitable[object]:
    return asyncio.shield(asyncio.gather(*(read.discard() for read in reads)))


async def _run_probes(probes: list[Coroutine[Any, Any, None]], read_task: asyncio.Task[Any]) -> BaseException | None:
    """Return an error if there are `probes`, and all fail before `read_task` ends."""
    tasks = [asyncio.create_task(probe) for probe in probes]
    try:
        while not (read_task.done() or any(map(has_succeeded, tasks))):
            if not (pending_tasks := [task for task in tasks if not task.done()]):
                return tasks[0].exception() if tasks else None
            await asyncio.wait([read_task, *pending_tasks], return_when=asyncio.FIRST_COMPLETED)
        return None
    finally:
        for task in tasks:
            task.add_done_callback(has_succeeded)
            task.cancel()


async def _wait_for_success(tasks: list[asyncio.Task[Any]], timeout_seconds: float | None) -> None:
    """Return when one of `tasks` has succeeded, when all have failed, or after `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            while not any(map(has_succeeded, tasks)) and (pending := [task for task in tasks if not task.done()]):
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)


def has_succeeded(task: asyncio.Task[Any]) -> bool:
    return task.done() and not task.cancelled() and task.exception() is None
