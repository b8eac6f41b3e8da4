"""What the clients and workers of one load process share."""

import asyncio
import errno
import socket
import time
import zlib
from collections import Counter
from collections.abc import Coroutine, Sequence
from itertools import zip_longest
from random import Random
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import numpy as np
from bench_fastpath import Endpoint, EventParser, Socket, TimerGroup, TlsContext, TokenCounter
from numpy.typing import NDArray

from nobleflow.bench.history import PARTITION_COUNT, HistoryWriter, compute_fingerprints
from nobleflow.bench.load.chat_api import get_lowest_ids
from nobleflow.bench.load.connection_pool import ConnectionPool
from nobleflow.bench.load.reactor import Reactor
from nobleflow.bench.settings import RouterEntry, RunSettings
from nobleflow.protocol.credentials import sign_api_key
from nobleflow.protocol.simulated_model import WORD_TEXTS, WORD_TOKEN_COUNT

HALF_OPEN_SECONDS = 60.0
"""How long a half-open socket is kept before its file descriptor is released."""

_LOCAL_ERROR_NUMBERS = (errno.EADDRNOTAVAIL, errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)


class LoadContext:
    def __init__(
        self,
        settings: RunSettings,
        *,
        history: HistoryWriter,
        session: aiohttp.ClientSession,
        task_group: asyncio.TaskGroup,
        random: Random,
        sample_period: int,
    ) -> None:
        """One receipt in `sample_period` has the times of all its tokens recorded."""
        self.settings = settings
        self.routers = settings.cluster.routers
        self.history = history
        self.random = random
        self.reactor = Reactor()
        self.timers = TimerGroup(self.reactor.timer_queue)
        self.event_parser = EventParser(WORD_TEXTS, WORD_TOKEN_COUNT)
        self.connection_pool = ConnectionPool(self.event_parser)
        self.token_counter = TokenCounter()
        self.start_time = 0.0
        """The monotonic time of the run's time 0."""
        self.counts: Counter[str] = Counter()
        """Events, for the progress display."""
        self.tasks: set[asyncio.Task[None]] = set()
        ca_file = settings.cluster.tls_ca_file
        self.handshake_round_trip_count = 2 if ca_file else 1
        self._tls_context = TlsContext(ca_file) if ca_file else None
        self._endpoints: dict[str, Endpoint] = {}
        self._session = session
        self._task_group = task_group
        self._sample_period = sample_period

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    def is_sampled(self, receipt: str) -> bool:
        return zlib.crc32(receipt.encode()) // PARTITION_COUNT % self._sample_period == 0

    def compute_fingerprints(self, token_ids: Sequence[int] | NDArray[np.uint32]) -> bytes:
        if self.settings.api != "native":
            return compute_fingerprints(get_lowest_ids(np.asarray(token_ids, np.uint32)))
        return compute_fingerprints(token_ids)

    def choose_router(self, excluded: RouterEntry | None = None) -> RouterEntry:
        return self.random.choice([router for router in self.routers if router is not excluded] or self.routers)

    def draw_router_urls(self) -> list[str]:
        """Return a random order in which the zones take turns, as docs/client-api.md advises."""
        urls, zone_count = [router.url for router in self.routers], self.settings.workload.zone_count or 1
        zones = [urls[index::zone_count] for index in self.random.sample(range(zone_count), zone_count)]
        for zone_urls in zones:
            self.random.shuffle(zone_urls)
        return [url for row in zip_longest(*zones) for url in row if url]

    def sign_api_key(self, wallet_id: str) -> str:
        return sign_api_key(self.settings.secrets, wallet_id, "bench")

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._task_group.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def connect_socket(self, tcp_socket: Socket, url: str, receive_buffer_bytes: int = 0) -> bool:
        """Start to connect. Return False if that failed at once; no callback follows then."""
        if url not in self._endpoints:
            self._endpoints[url] = self._resolve_url(url)
        error_number = tcp_socket.connect(self._endpoints[url], receive_buffer_bytes)
        self.counts["local_errors"] += error_number in _LOCAL_ERROR_NUMBERS
        return not error_number

    async def send_request(self, method: str, router: RouterEntry, path: str, token: str) -> tuple[int, bytes]:
        """Return the status and body of a request that has no stream. The status is 0 if the connection failed."""
        headers = {"Authorization": f"Bearer {token}"}
        try:
            async with self._session.request(method, router.url + path, headers=headers) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return 0, b""

    def _resolve_url(self, url: str) -> Endpoint:
        parts = urlsplit(url)
        assert parts.hostname and parts.port, f"{url=} must have a host and a port"
        *_, (ip_address, *_) = socket.getaddrinfo(parts.hostname, parts.port, type=socket.SOCK_STREAM)[0]
        return Endpoint(parts.hostname, str(ip_address), parts.port, self._tls_context)
