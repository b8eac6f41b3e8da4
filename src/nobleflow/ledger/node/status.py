"""The endpoint through which the nodes' supervisors see each other, and operators see them."""

import asyncio
import contextlib
import ssl
import tempfile
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from nobleflow.ledger.node.certificates import TlsFiles, write_certificates
from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.recovery import NodeStatus

REQUEST_ERRORS = (aiohttp.ClientError, OSError)
"""Includes timeouts."""
HEARTBEAT_PATH = "/heartbeats"


class HeartbeatFeed:
    """Sends the newest heartbeat to each connected peer. A slow peer skips the ones in between."""

    def __init__(self) -> None:
        self._payload = b""
        self._events: set[asyncio.Event] = set()

    def publish(self, payload: bytes) -> None:
        self._payload = payload
        for event in self._events:
            event.set()

    async def send_heartbeats(self, socket: web.WebSocketResponse) -> None:
        self._events.add(event := asyncio.Event())
        try:
            with contextlib.suppress(*REQUEST_ERRORS):
                while self._payload:
                    event.clear()
                    await socket.send_bytes(self._payload)
                    await event.wait()
        finally:
            self._events.remove(event)


def create_session(tls: TlsFiles) -> aiohttp.ClientSession:
    """Return a session for the endpoints of the nodes. An error status raises one of REQUEST_ERRORS."""
    connector = aiohttp.TCPConnector(ssl=tls.create_context(ssl.Purpose.SERVER_AUTH))
    return aiohttp.ClientSession(connector=connector, raise_for_status=True)


@contextlib.asynccontextmanager
async def open_operator_session(ledger_secrets: Sequence[str]) -> AsyncIterator[aiohttp.ClientSession]:
    """Yield a session for a program that is not a node."""
    with tempfile.TemporaryDirectory() as directory:
        session = create_session(write_certificates(Path(directory), ledger_secrets, "operator.invalid"))
    async with session:
        yield session


@contextlib.asynccontextmanager
async def serve_status(member: Member, tls: TlsFiles, status: NodeStatus) -> AsyncIterator[HeartbeatFeed]:
    has_ended, feed = False, HeartbeatFeed()

    async def get_status(_: web.Request) -> web.Response:
        if not has_ended:
            return web.json_response(body=msgspec.json.encode(status))
        # The cleanup misses a connection that is in its TLS handshake. A peer would reuse it without end.
        response = web.Response(status=503)
        response.force_close()
        return response

    async def stream_heartbeats(request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(timeout=0.01, compress=False)
        try:
            await socket.prepare(request)
        except REQUEST_ERRORS:
            return web.Response(status=503)  # The peer has closed the connection.
        await feed.send_heartbeats(socket)
        return socket

    application = web.Application()
    application.router.add_get("/status", get_status)
    application.router.add_get(HEARTBEAT_PATH, stream_heartbeats)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = tls.create_context(ssl.Purpose.CLIENT_AUTH)
        await web.TCPSite(runner, member.host, member.status_port, ssl_context=context).start()
        yield feed
    finally:
        has_ended = True
        feed.publish(b"")
        await runner.cleanup()


async def fetch_statuses(
    session: aiohttp.ClientSession, members: Sequence[Member], timeout_seconds: float = 1.0
) -> dict[str, NodeStatus]:
    """Return the status of each member that responds within `timeout_seconds`, by name."""

    async def fetch_status(member: Member) -> NodeStatus | None:
        url = f"{member.build_url(member.status_port)}/status"
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(timeout_seconds), session.get(url) as response:
                fields = msgspec.json.decode(await response.read())
                return msgspec.convert(fields | {"is_obsolete": "service" not in fields}, NodeStatus)
        return None

    statuses = await asyncio.gather(*map(fetch_status, members))
    return {member.name: status for member, status in zip(members, statuses, strict=True) if status}
