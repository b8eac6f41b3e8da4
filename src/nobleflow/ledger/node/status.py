"""The endpoint through which the nodes' supervisors see each other. It works without etcd."""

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


def create_session(tls: TlsFiles) -> aiohttp.ClientSession:
    """Return a session for the status endpoint, etcd and Patroni. An error status raises one of REQUEST_ERRORS."""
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
async def serve_status(member: Member, tls: TlsFiles, status: NodeStatus) -> AsyncIterator[None]:
    has_ended = False

    async def get_status(_: web.Request) -> web.Response:
        if not has_ended:
            return web.json_response(body=msgspec.json.encode(status))
        # The cleanup misses a connection that is in its TLS handshake. A peer would reuse it without end.
        response = web.Response(status=503)
        response.force_close()
        return response

    application = web.Application()
    application.router.add_get("/status", get_status)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = tls.create_context(ssl.Purpose.CLIENT_AUTH)
        await web.TCPSite(runner, member.host, member.status_port, ssl_context=context).start()
        yield
    finally:
        has_ended = True
        await runner.cleanup()


async def fetch_statuses(
    session: aiohttp.ClientSession, members: Sequence[Member], timeout_seconds: float = 1.0
) -> dict[str, NodeStatus]:
    """Return the status of each member that responds within `timeout_seconds`, by name."""

    async def fetch_status(member: Member) -> NodeStatus | None:
        url = f"{member.build_url(member.status_port)}/status"
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(timeout_seconds), session.get(url) as response:
                return msgspec.json.decode(await response.read(), type=NodeStatus)
        return None

    statuses = await asyncio.gather(*map(fetch_status, members))
    return {member.name: status for member, status in zip(members, statuses, strict=True) if status}
