"""Moves etcd's leadership away from a node whose links to both peers are slow.

Heartbeats still arrive on such a link, so etcd holds no election. But each write of the other two nodes takes two round
trips, and exceeds Patroni's timeout. A transfer is an ordinary Raft election, so a needless one loses no data.
"""

import asyncio
import contextlib
import itertools
import logging

import aiohttp

from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.etcd import EtcdClient
from nobleflow.ledger.node.status import REQUEST_ERRORS, fetch_statuses

_CHECK_INTERVAL_SECONDS = 0.5
_MAX_LATENCY_SECONDS = 0.3
_SLOW_SAMPLE_COUNT = 3
# etcd abandons a transfer after its election timeout. It accepts no write until then, so that the target has caught up
# for an attempt that follows immediately.
_TRANSFER_TIMEOUT_SECONDS = 0.45
_TRANSFER_ATTEMPT_COUNT = 6
# Limits the rate of elections if all three nodes are slow.
_TRANSFER_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


async def watch_etcd_leadership(config: NodeConfig, session: aiohttp.ClientSession, etcd: EtcdClient) -> None:
    """Run until cancelled. `etcd` is the client of the local member."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        with contextlib.suppress(*REQUEST_ERRORS):
            needs_transfer = await etcd.is_leader() and await _are_both_peers_slow(config, session)
            if needs_transfer and await _transfer_leadership(config, etcd):
                await asyncio.sleep(_TRANSFER_INTERVAL_SECONDS)


async def _are_both_peers_slow(config: NodeConfig, session: aiohttp.ClientSession) -> bool:
    loop = asyncio.get_running_loop()

    async def is_peer_slow(peer: Member) -> bool:
        start_time = loop.time()
        return not await fetch_statuses(session, [peer]) or loop.time() - start_time > _MAX_LATENCY_SECONDS

    for _ in range(_SLOW_SAMPLE_COUNT):
        if not all(await asyncio.gather(*map(is_peer_slow, config.peers))):
            return False
    return True


async def _transfer_leadership(config: NodeConfig, etcd: EtcdClient) -> bool:
    for peer in itertools.islice(itertools.cycle(config.peers), _TRANSFER_ATTEMPT_COUNT):
        with contextlib.suppress(*REQUEST_ERRORS):
            await etcd.transfer_leadership(peer, timeout_seconds=_TRANSFER_TIMEOUT_SECONDS)
        if not await etcd.is_leader():
            reason = f"no peer responds within max_latency_seconds={_MAX_LATENCY_SECONDS}"
            logger.warning("etcd leadership released", extra={"reason": reason})
            return True
    return False
