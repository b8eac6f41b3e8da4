"""What the clients and workers of one load process share."""

import asyncio
import socket
import ssl
import time
import zlib
from collections import Counter
from collections.abc import Coroutine
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import aiohttp

from nobleflow.bench.history import PARTITION_COUNT, HistoryWriter
from nobleflow.bench.load.timers import TimerGroup, TimerWheel
from nobleflow.bench.settings import RouterEntry, RunSettings
from nobleflow.protocol.credentials import sign_api_key


class Router(NamedTuple):
    router_id: str
    url: str
    family: socket.AddressFamily
    socket_address: tuple[Any, ...]


def resolve_router(entry: RouterEntry) -> Router:
    url = urlsplit(entry.url)
    family, _, _, _, socket_address = socket.getaddrinfo(url.hostname, url.port, type=socket.SOCK_STREAM)[0]
    return Router(entry.id, entry.url, family, socket_address)


@dataclass(kw_only=True, slots=True)
class LoadContext:
    settings: RunSettings
    routers: list[Router]
    tls_context: ssl.SSLContext | None
    history: HistoryWriter
    wheel: TimerWheel
    timers: TimerGroup
    session: aiohttp.ClientSession
    task_group: asyncio.TaskGroup
    random: Random
    sample_period: int
    """One receipt in this many has the times of all its tokens recorded."""
    start_time: float = 0.0
    """The monotonic time of the run's time 0."""
    token_count: int = 0
    counts: Counter[str] = field(default_factory=Counter)
    """Events, for the progress display."""
    tasks: set[asyncio.Task[None]] = field(default_factory=set)

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    def is_sampled(self, receipt: str) -> bool:
        return zlib.crc32(receipt.encode()) // PARTITION_COUNT % self.sample_period == 0

    def choose_router(self, excluded: Router | None = None) -> Router:
        return self.random.choice([router for router in self.routers if router is not excluded] or self.routers)

    def sign_api_key(self, wallet_id: str) -> str:
        return sign_api_key(self.settings.secrets, wallet_id, "bench")

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self.task_group.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def send_request(self, method: str, router: Router, path: str, token: str) -> tuple[int, bytes]:
        """Return the status and body of a request that has no stream. The status is 0 if the connection failed."""
        headers = {"Authorization": f"Bearer {token}"}
        try:
            async with self.session.request(method, router.url + path, headers=headers) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return 0, b""
