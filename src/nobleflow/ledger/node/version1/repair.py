"""Clones a standby again if it cannot catch up. Patroni would leave it waiting for WAL that no longer exists."""

import asyncio
import contextlib
import logging
from typing import Any

import aiohttp

from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.status import REQUEST_ERRORS
from nobleflow.ledger.node.version1.formation import CONFLICT_TAG

_CHECK_INTERVAL_SECONDS = 1.0
_MAX_STALLED_CHECK_COUNT = 8

logger = logging.getLogger(__name__)


async def repair_stalled_standby(config: NodeConfig, status: NodeStatus, session: aiohttp.ClientSession) -> None:
    """Run until cancelled. A needless clone costs only time, because the local copy is kept until it is complete."""
    url = f"https://{config.member.patroni_address}"
    stalled_check_count, replayed_position = 0, None
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        if status.role != "catching_up" or not status.has_primary_contact:
            stalled_check_count, status.waiting_reason = 0, None
            continue
        with contextlib.suppress(*REQUEST_ERRORS):
            local = await _fetch_patroni_status(session, config.member)
            if local.get("tags", {}).get(CONFLICT_TAG):
                status.waiting_reason = (
                    f"the histories of directory={config.postgres_directory} and the primary conflict, "
                    "as after a restore; move the database that is not of the current ledger away"
                )
                continue
            status.waiting_reason = None
            position = local.get("xlog", {}).get("replayed_location", replayed_position)
            if position != replayed_position or local["state"] == "creating replica":
                stalled_check_count, replayed_position = 0, position
            elif local["state"] != "starting" and local.get("replication_state") != "streaming":
                # The startup barrier admits only a database that finishes its start.
                stalled_check_count += 1
            if stalled_check_count >= _MAX_STALLED_CHECK_COUNT:
                logger.warning("standby cannot catch up; cloning it again", extra={"state": local["state"]})
                stalled_check_count = 0
                async with asyncio.timeout(10), session.post(f"{url}/reinitialize", json={"force": True}):
                    pass


async def _fetch_patroni_status(session: aiohttp.ClientSession, member: Member) -> Any:
    async with asyncio.timeout(1), session.get(f"https://{member.patroni_address}/patroni") as response:
        return await response.json()
