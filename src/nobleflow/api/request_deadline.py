"""The time by which a client's request gets its response, however many steps it has."""

import asyncio
from collections.abc import Awaitable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS

ResultT = TypeVar("ResultT")

_MARGIN_SECONDS = 0.3
"""The only step of a request times out first, with an error that names its cause."""


class RequestDeadline:
    """It counts from the request's arrival. The upload, moderation and a started reader postpone it."""

    __slots__ = ("_loop", "_time", "_timeout")

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._time = loop.time() + START_TIMEOUT_SECONDS
        self._timeout: asyncio.Timeout | None = None

    def measure_remaining_seconds(self) -> float:
        return self._time - self._loop.time()

    async def run_handler(self, handling: Awaitable[ResultT]) -> ResultT:
        """Cancel it at the deadline, and raise RequestError."""
        self._timeout = asyncio.timeout_at(self._time + _MARGIN_SECONDS)
        try:
            async with self._timeout:
                return await handling
        except TimeoutError:
            if not self._timeout.expired():
                raise
            raise RequestError("unavailable", f"the request was not served in {START_TIMEOUT_SECONDS} s") from None
        finally:
            self._timeout = None  # It refers to the task, whose exception refers to this object.

    def postpone(self, seconds: float) -> None:
        self._time += seconds
        if self._timeout and not self._timeout.expired():
            self._timeout.reschedule(self._time + _MARGIN_SECONDS)

    @contextmanager
    def suspend_timeout(self, *, counts_time: bool = False) -> Iterator[None]:
        """For a step that has its own timeout. Unless `counts_time`, its duration postpones the deadline."""
        started_at = self._loop.time()
        if self._timeout and not self._timeout.expired():
            self._timeout.reschedule(None)
        try:
            yield
        except GeneratorExit:  # The task is being deleted, possibly after its event loop.
            self._timeout = None
            raise
        finally:
            self.postpone(0.0 if counts_time else self._loop.time() - started_at)
