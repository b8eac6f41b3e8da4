"""Keeps the hosts and load processes of a run in step, and collects their progress and histories.

It is an HTTP server in host 0. It carries times, counts and history files, never commands: every host derives its
work from its own arguments.
"""

import asyncio
import contextlib
import hmac
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Self

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import Struct

from nobleflow.bench.history import LoadSample
from nobleflow.bench.settings import DRAIN_TIMEOUT_SECONDS, BenchError, get_first_error
from nobleflow.network.addresses import format_address
from nobleflow.protocol.credentials import Secrets

START_DELAY_SECONDS = 1.0
BARRIER_TIMEOUT_SECONDS = 900.0
UNREACHABLE_TIMEOUT_SECONDS = 120.0
_POLL_TIMEOUT_SECONDS = 10.0
_CLOCK_SAMPLE_COUNT = 20
_DRAINING_TEXT = "draining"


class CoordinatorLink(NamedTuple):
    url: str
    token: str
    clock_offset_seconds: float = 0.0
    """The coordinator's monotonic time minus this host's."""


class Progress(Struct):
    sample: LoadSample
    open_request_count: int
    counts: dict[str, int]
    has_job_progress: bool
    """After `duration_s`: a worker has advanced a job since the previous sample."""


class HostRegistration(Struct):
    host_index: int
    process_count: int
    settings_digest: str


def derive_coordinator_token(cluster_secrets: Secrets) -> str:
    return hmac.digest(cluster_secrets.cluster_secrets[0].encode(), b"bench coordinator", "sha256").hex()


class Coordinator:
    def __init__(
        self,
        *,
        token: str,
        host_count: int,
        settings_digest: str,
        history_directory: Path,
        start_unix_time: float | None,
    ) -> None:
        self.progress: dict[str, Progress] = {}
        self._token = token
        self._host_count = host_count
        self._settings_digest = settings_digest
        self._history_directory = history_directory
        self._start_unix_time = start_unix_time
        # Wallet and worker ids start with it, so that runs on one cluster do not share balances or earnings.
        self._id_prefix = f"bench-{secrets.token_hex(3)}"
        self._process_counts: dict[int, int] = {}
        self._arrivals: defaultdict[str, set[str]] = defaultdict(set)
        self._start_time: float | None = None
        self._failure: str | None = None
        self._job_progress_at = -math.inf
        self._condition = asyncio.Condition()
        application = web.Application(middlewares=[self._authorize])
        application.add_routes(
            [
                web.get("/time", self._get_time),
                web.post("/hosts", self._register_host),
                web.post("/barriers/{barrier}/{participant}", self._pass_barrier),
                web.post("/progress", self._receive_progress),
                web.post("/failure", self._receive_failure),
                web.put(r"/history/{directory:global|partition-\d\d}/{name:[\w-]+\.history}", self._receive_file),
            ]
        )
        self._runner = web.AppRunner(application, access_log=None, shutdown_timeout=2)

    async def start(self, host: str, port: int) -> str:
        """Return the URL."""
        await self._runner.setup()
        try:
            await web.TCPSite(self._runner, host, port).start()
        except OSError as error:
            raise BenchError(f"the coordinator cannot listen on {host}:{port}: {error}") from error
        return f"http://{format_address(host, self._runner.addresses[0][1])}"

    async def stop(self) -> None:
        await self._runner.cleanup()

    @web.middleware
    async def _authorize(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        authorization = request.headers.get("Authorization", "")
        if not authorization.isascii() or not hmac.compare_digest(authorization, f"Bearer {self._token}"):
            raise web.HTTPUnauthorized(text="this host's secrets file differs from the coordinator's")
        try:
            return await handler(request)
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from error

    async def _get_time(self, _: web.Request) -> web.Response:
        if self._failure is not None:
            raise web.HTTPConflict(text=self._failure)
        return web.Response(text=repr(time.monotonic()))

    async def _register_host(self, request: web.Request) -> web.Response:
        host = msgspec.json.decode(await request.read(), type=HostRegistration)
        if host.settings_digest != self._settings_digest or not 0 <= host.host_index < self._host_count:
            self._failure = f"host {host.host_index} has another workload, scale, cluster or host count than host 0"
        self._process_counts[host.host_index] = host.process_count
        await self._wait_for(lambda: len(self._process_counts) == self._host_count)
        return web.Response(text=self._id_prefix)

    async def _pass_barrier(self, request: web.Request) -> web.Response:
        """Answer with the monotonic time of time 0, which the first barrier fixes."""
        barrier = request.match_info["barrier"]
        arrivals = self._arrivals[barrier]
        arrivals.add(request.match_info["participant"])
        # The load processes have exited before the histories are collected.
        process_count = 0 if barrier == "collected" else sum(self._process_counts.values())
        await self._wait_for(lambda: len(arrivals) == self._host_count + process_count)
        if self._start_time is None:
            delay_seconds = (
                START_DELAY_SECONDS if self._start_unix_time is None else self._start_unix_time - time.time()
            )
            if delay_seconds < 0:
                self._failure = f"the hosts were ready {-delay_seconds:.1f} s after start_time={self._start_unix_time}"
                raise web.HTTPConflict(text=self._failure)
            self._start_time = time.monotonic() + delay_seconds
        return web.Response(text=repr(self._start_time))

    async def _receive_progress(self, request: web.Request) -> web.Response:
        """Answer with the seconds since any process reported the progress of a job."""
        progress = msgspec.json.decode(await request.read(), type=Progress)
        self.progress[progress.sample.writer_name] = progress
        if progress.has_job_progress:
            self._job_progress_at = time.monotonic()
        return web.Response(text=repr(time.monotonic() - self._job_progress_at))

    async def _receive_failure(self, request: web.Request) -> web.Response:
        self._failure = self._failure or await request.text()
        async with self._condition:
            self._condition.notify_all()
        return web.Response()

    async def _receive_file(self, request: web.Request) -> web.Response:
        path = self._history_directory / request.match_info["directory"] / request.match_info["name"]
        with path.open("wb") as file:
            async for data in request.content.iter_any():
                file.write(data)
        return web.Response()

    async def _wait_for(self, is_ready: Callable[[], bool]) -> None:
        """Answer 202 after a while, so that the caller notices a broken connection and asks again."""
        try:
            async with asyncio.timeout(_POLL_TIMEOUT_SECONDS), self._condition:
                self._condition.notify_all()
                await self._condition.wait_for(lambda: self._failure is not None or is_ready())
        except TimeoutError:
            is_draining = time.monotonic() < self._job_progress_at + DRAIN_TIMEOUT_SECONDS
            raise web.HTTPAccepted(text=_DRAINING_TEXT if is_draining else "") from None
        if self._failure is not None:
            raise web.HTTPConflict(text=self._failure)


class CoordinatorClient:
    """Requests are idempotent and repeated, because the run's faults may partition the hosts."""

    def __init__(self, link: CoordinatorLink, participant: str) -> None:
        self.link = link
        self.job_progress_at = -math.inf
        """The monotonic time at which a worker of any process last advanced a job after `duration_s`."""
        self._participant = participant
        self._session = aiohttp.ClientSession(
            link.url,
            headers={"Authorization": f"Bearer {link.token}"},
            timeout=aiohttp.ClientTimeout(sock_connect=_POLL_TIMEOUT_SECONDS, sock_read=2 * _POLL_TIMEOUT_SECONDS),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is not None:
            error = get_first_error(error)
            await self._send_once("/failure", f"{self._participant} failed: {str(error) or repr(error)}".encode())
        await self._session.close()

    async def register_host(self, registration: HostRegistration) -> str:
        """Wait for all hosts, measure the clock offset, and return the run's id prefix."""
        id_prefix = await self._send("POST", "/hosts", msgspec.json.encode(registration))
        samples = []
        for _ in range(_CLOCK_SAMPLE_COUNT):
            sent_at = time.monotonic()
            coordinator_time = float(await self._send("GET", "/time"))
            round_trip_seconds = time.monotonic() - sent_at
            samples.append((round_trip_seconds, coordinator_time - sent_at - round_trip_seconds / 2))
        self.link = self.link._replace(clock_offset_seconds=min(samples)[1])
        return id_prefix

    async def raise_if_failed(self) -> None:
        """Raise BenchError if any participant has failed."""
        await self._send("GET", "/time")

    async def wait_for_start(self) -> float:
        """Wait until everyone is ready, and return this host's monotonic time of time 0."""
        return float(await self.wait_at_barrier("ready")) - self.link.clock_offset_seconds

    async def wait_at_barrier(self, barrier: str, expected_wait_seconds: float = 0) -> str:
        path = f"/barriers/{barrier}/{self._participant}"
        return await self._send("POST", path, timeout_seconds=expected_wait_seconds + BARRIER_TIMEOUT_SECONDS)

    async def send_progress(self, progress: Progress) -> None:
        if text := await self._send_once("/progress", msgspec.json.encode(progress)):
            self.job_progress_at = time.monotonic() - float(text)

    async def upload_history(self, directory: Path) -> None:
        for path in sorted(directory.glob("*/*.history")):
            await self._send("PUT", f"/history/{path.relative_to(directory)}", path)

    async def _send_once(self, path: str, body: bytes) -> str:
        """Return an empty text if the request failed."""
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(1), self._session.post(path, data=body, raise_for_status=True) as response:
                return await response.text()
        return ""

    async def _send(
        self, method: str, path: str, body: bytes | Path = b"", timeout_seconds: float = BARRIER_TIMEOUT_SECONDS
    ) -> str:
        started_at = answered_at = time.monotonic()
        while time.monotonic() < started_at + timeout_seconds:
            try:
                with body.open("rb") if isinstance(body, Path) else contextlib.nullcontext(body or None) as data:
                    async with self._session.request(method, path, data=data) as response:
                        text = await response.text()
            except (aiohttp.ClientError, TimeoutError) as error:
                if time.monotonic() > answered_at + UNREACHABLE_TIMEOUT_SECONDS:
                    raise BenchError(f"the coordinator at {self.link.url} is unreachable: {error!r}") from error
                await asyncio.sleep(0.25)
                continue
            if response.status == 200:
                return text
            if response.status != 202:
                raise BenchError(text)
            answered_at = time.monotonic()
            if text == _DRAINING_TEXT:
                started_at = answered_at
        raise BenchError(f"{path}: a host is missing after {timeout_seconds:.0f} s")
