"""Moves etcd's leadership away from a node with a slow link, if the link between the other two is fast.

Heartbeats still arrive on a slow link, so etcd holds no election. But each write of the other two nodes takes two round
trips, and exceeds Patroni's timeout. A transfer is an ordinary Raft election, so a needless one loses no data. On slow
links it does interrupt the quorum, so a follower decides: the leader cannot tell whether all links are slow.
"""

import asyncio
import contextlib
import logging

import aiohttp

from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.status import REQUEST_ERRORS
from nobleflow.ledger.node.version1.etcd import EtcdClient
from nobleflow.ledger.node.version1.link_latency import (
    MAX_LATENCY_SECONDS,
    SLOW_REQUEST_TIMEOUT_SECONDS,
    is_link_fast,
    is_link_slow,
)

_CHECK_INTERVAL_SECONDS = 0.5
# The margin prevents transfers while all latencies vary around MAX_LATENCY_SECONDS.
_MAX_TARGET_LATENCY_SECONDS = MAX_LATENCY_SECONDS / 2
_SLOW_SAMPLE_COUNT = 3
# etcd abandons a transfer after its election timeout. It accepts no write until then, so that the target has caught up
# for an attempt that follows immediately.
_ATTEMPT_INTERVAL_SECONDS = 0.45
_TRANSFER_ATTEMPT_COUNT = 6
# Limits the rate of elections, and the time in which failing transfers block writes.
_TRANSFER_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


async def watch_etcd_leadership(config: NodeConfig, session: aiohttp.ClientSession, etcd: EtcdClient) -> None:
    """Run until cancelled. `etcd` is the client of the local member."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        with contextlib.suppress(*REQUEST_ERRORS):
            leader_id, member_ids = await etcd.fetch_leader_id(), await etcd.fetch_member_ids()
            leader, target = sorted(config.peers, key=lambda peer: member_ids.get(peer.name) != leader_id)
            if member_ids.get(leader.name) != leader_id or target.name not in member_ids:
                continue
            # Only one of the two followers acts, because a transfer to another target aborts the previous one.
            if config.member.name > target.name or not await _has_faster_link(session, leader, target):
                continue
            if await etcd.fetch_leader_id() == leader_id:
                fields = {"leader": leader.service_address, "target": target.service_address}
                logger.warning("requesting a transfer of etcd's leadership", extra=fields)
                await _transfer_leadership(etcd, EtcdClient(session, leader), leader_id, member_ids[target.name])
                await asyncio.sleep(_TRANSFER_INTERVAL_SECONDS)


async def _has_faster_link(session: aiohttp.ClientSession, leader: Member, target: Member) -> bool:
    """Return whether the link to `leader` is slow and that to `target` is fast, in consecutive samples."""
    for _ in range(_SLOW_SAMPLE_COUNT):
        if not (
            await is_link_slow(session, leader) and await is_link_fast(session, target, _MAX_TARGET_LATENCY_SECONDS)
        ):
            return False
    return True


async def _transfer_leadership(local: EtcdClient, leader: EtcdClient, leader_id: str, target_id: str) -> None:
    """The requests overlap, because each takes longer than _ATTEMPT_INTERVAL_SECONDS to reach the leader."""

    async def request_transfer(delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        with contextlib.suppress(*REQUEST_ERRORS):
            if await local.fetch_leader_id() == leader_id:
                await leader.transfer_leadership(target_id, timeout_seconds=SLOW_REQUEST_TIMEOUT_SECONDS)

    delays = (index * _ATTEMPT_INTERVAL_SECONDS for index in range(_TRANSFER_ATTEMPT_COUNT))
    await asyncio.gather(*map(request_transfer, delays))
