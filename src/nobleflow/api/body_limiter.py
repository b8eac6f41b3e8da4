"""Limits the memory and the CPU time that request bodies take in one process, and shares both among wallets."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from nobleflow.protocol.errors import RequestError
from nobleflow.streams.time_budget import TimeBudget

BodyT = TypeVar("BodyT")

SMALL_BODY_BYTES = 16 << 10
LATER_WORK_SECONDS_PER_BYTE = 15e-9
"""For packing a prompt, journaling it and sending it to a worker. See journal/side-paths.md."""
MAX_LARGEST_BODIES = 64
"""The limit on all bodies in flight, as a multiple of `max_request_bytes`."""
MAX_FETCHES = 32
"""Of stored prompts, whose size is known only once they are in memory."""
MAX_FETCHES_PER_WALLET = 8


@dataclass(slots=True)
class _WalletBodies:
    reserved_bytes: int = 0
    decode_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    fetch_semaphore: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_FETCHES_PER_WALLET))


class BodyLimiter:
    """A body is in flight from its request head until it is decoded."""

    def __init__(self, max_request_bytes: int) -> None:
        self._free_bytes = MAX_LARGEST_BODIES * max_request_bytes
        self._wallets: dict[str, _WalletBodies] = {}
        self._decode_lock = asyncio.Lock()
        self._decode_budget = TimeBudget()
        self._fetch_semaphore = asyncio.Semaphore(MAX_FETCHES)

    def change_limit(self, old_max_request_bytes: int, new_max_request_bytes: int) -> None:
        self._free_bytes += MAX_LARGEST_BODIES * (new_max_request_bytes - old_max_request_bytes)

    def check_capacity(self, wallet_id: str, body_bytes: int) -> None:
        """Raise RequestError unless the body fits.

        A wallet may hold as much as remains free, so N wallets that upload without end leave 1 / (N + 1) of the
        limit to the others.
        """
        reserved_bytes = self._wallets[wallet_id].reserved_bytes if wallet_id in self._wallets else 0
        if reserved_bytes + body_bytes > self._free_bytes:
            raise RequestError(
                "overloaded",
                f"too many request bodies are in flight: {body_bytes=} plus the wallet's "
                f"{reserved_bytes=} exceeds free_bytes={self._free_bytes}",
            )

    @contextlib.contextmanager
    def reserve_bytes(self, wallet_id: str, body_bytes: int) -> Iterator[None]:
        body_bytes = max(body_bytes, 1)  # The wallet's entry lasts while it has reserved bytes.
        self.check_capacity(wallet_id, body_bytes)
        wallet = self._wallets[wallet_id] = self._wallets.get(wallet_id) or _WalletBodies()
        wallet.reserved_bytes += body_bytes
        self._free_bytes -= body_bytes
        try:
            yield
        finally:
            self._free_bytes += body_bytes
            wallet.reserved_bytes -= body_bytes
            if wallet.reserved_bytes == 0:
                del self._wallets[wallet_id]

    @contextlib.asynccontextmanager
    async def limit_fetches(self, wallet_id: str) -> AsyncIterator[None]:
        """Wait until a stored prompt may be fetched. The wallet must have reserved bytes."""
        async with self._wallets[wallet_id].fetch_semaphore, self._fetch_semaphore:
            yield

    async def decode_body(self, wallet_id: str, decode: Callable[[bytes], BodyT], body: bytes) -> BodyT:
        """Decode a reserved body. A large one can block the event loop for 0.2 s, so those share a time budget."""
        if len(body) <= SMALL_BODY_BYTES:
            return decode(body)
        # Only one body of each wallet waits for the shared lock, which makes its order round-robin.
        async with self._wallets[wallet_id].decode_lock, self._decode_lock:
            if (delay_seconds := self._decode_budget.ready_at - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            start_cpu_seconds = time.thread_time()
            try:
                return decode(body)
            finally:
                work_seconds = time.thread_time() - start_cpu_seconds + LATER_WORK_SECONDS_PER_BYTE * len(body)
                self._decode_budget.charge_work(work_seconds, time.monotonic())
