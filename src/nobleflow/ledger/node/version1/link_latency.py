"""Classifies this node's links to its peers. A link to a peer that does not respond is neither fast nor slow."""

import asyncio

import aiohttp

from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.status import fetch_statuses

MAX_LATENCY_SECONDS = 0.3
SLOW_REQUEST_TIMEOUT_SECONDS = 5.0
"""A request on a new TLS connection takes three round trips."""


async def is_link_fast(
    session: aiohttp.ClientSession, peer: Member, max_latency_seconds: float = MAX_LATENCY_SECONDS
) -> bool:
    # The timeout exceeds `max_latency_seconds`, because it closes a pooled connection that other requests need.
    latency_seconds = await _measure_latency(session, peer, timeout_seconds=1.0)
    return latency_seconds is not None and latency_seconds <= max_latency_seconds


async def is_link_slow(session: aiohttp.ClientSession, peer: Member) -> bool:
    latency_seconds = await _measure_latency(session, peer, SLOW_REQUEST_TIMEOUT_SECONDS)
    return latency_seconds is not None and latency_seconds > MAX_LATENCY_SECONDS


async def _measure_latency(session: aiohttp.ClientSession, peer: Member, timeout_seconds: float) -> float | None:
    loop = asyncio.get_running_loop()
    start_time = loop.time()
    return loop.time() - start_time if await fetch_statuses(session, [peer], timeout_seconds) else None
