"""Waits for a condition instead of a fixed time."""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

Value = TypeVar("Value")


async def wait_until(
    predicate: Callable[[], Value | Awaitable[Value]], timeout_seconds: float = 30, interval_seconds: float = 0.02
) -> Value:
    """Return the first true value of `predicate`, which may be asynchronous."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if value := await result if inspect.isawaitable(result) else result:
            return value
        assert time.monotonic() < deadline, f"{predicate.__qualname__} is still {value!r} after {timeout_seconds=}"
        await asyncio.sleep(interval_seconds)
