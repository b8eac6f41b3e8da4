"""Limits the share of the event loop that large request bodies take. Decoding one can block it for 0.2 s."""

import asyncio
import time
from collections.abc import Callable
from math import inf
from typing import TypeVar

from nobleflow.protocol.errors import RequestError

BodyT = TypeVar("BodyT")

SMALL_BODY_BYTES = 16 << 10
MAX_WAITING_BODIES = 64
_PAUSE_PER_CPU_SECOND = 3
_BURST_CPU_SECONDS = 0.02


class DecodeLimiter:
    """A token bucket of CPU time. Small bodies bypass it, so that they never wait behind large ones."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._ready_at = -inf
        self._waiting_count = 0

    async def decode_body(self, decode: Callable[[bytes], BodyT], body: bytes) -> BodyT:
        if len(body) <= SMALL_BODY_BYTES:
            return decode(body)
        if self._waiting_count >= MAX_WAITING_BODIES:
            raise RequestError("overloaded", f"{MAX_WAITING_BODIES} large request bodies are waiting to be decoded")
        self._waiting_count += 1
        try:
            async with self._lock:
                if (delay_seconds := self._ready_at - time.monotonic()) > 0:
                    await asyncio.sleep(delay_seconds)
                return self._decode_and_charge(decode, body)
        finally:
            self._waiting_count -= 1

    def _decode_and_charge(self, decode: Callable[[bytes], BodyT], body: bytes) -> BodyT:
        start_cpu_seconds = time.thread_time()
        try:
            return decode(body)
        finally:
            earliest_time = time.monotonic() - _PAUSE_PER_CPU_SECOND * _BURST_CPU_SECONDS
            pause_seconds = _PAUSE_PER_CPU_SECOND * (time.thread_time() - start_cpu_seconds)
            self._ready_at = max(self._ready_at, earliest_time) + pause_seconds
