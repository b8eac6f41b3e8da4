"""Marks a node whose database has had a damaged page, and switches over from it, because its disk may damage more.

Safety does not depend on this module: a switchover ends in an election, as a failover does.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

import aiohttp
import asyncpg

from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.clone import CHECKSUM_ERROR_CHANNEL
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.history import is_directory_empty
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.server_config import POSTGRES_ERRORS, SUPERUSER, build_dsn
from nobleflow.ledger.node.status import REQUEST_ERRORS, fetch_statuses
from nobleflow.network.files import sync_path

_CHECK_INTERVAL_SECONDS = 0.5
_QUERY_TIMEOUT_SECONDS = 2.0
# It omits a base backup's failure unless the file has several (basebackup.c), so clone.py sends a notification.
_FAILURE_COUNT_QUERY = "SELECT coalesce(sum(checksum_failures), 0)::bigint FROM pg_stat_database"

logger = logging.getLogger(__name__)


def load_damage_mark(config: NodeConfig) -> bool:
    """Return whether the node is marked. The mark ends when an operator has moved the database away."""
    if is_directory_empty(config.postgres_directory):
        config.damage_file.unlink(missing_ok=True)
    return config.damage_file.exists()


async def demote_damaged_primary(
    config: NodeConfig,
    tls: TlsFiles,
    status: NodeStatus,
    session: aiohttp.ClientSession,
    request_switchover: Callable[[], Awaitable[None]],
) -> None:
    """Run until cancelled. A switchover shuts down cleanly, so this node follows its successor without a clone."""
    dsn = build_dsn([config.member], tls, SUPERUSER)
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        with contextlib.suppress(*REQUEST_ERRORS, *POSTGRES_ERRORS):
            if status.role == "primary" and (status.has_damaged_page or await _wait_for_damage(dsn, status)):
                if not status.has_damaged_page:
                    status.has_damaged_page = True
                    logger.error("database has a damaged page", extra={"directory": str(config.postgres_directory)})
                    config.damage_file.touch()
                    sync_path(config.server_directory)
                if can_switch_over(list((await fetch_statuses(session, config.peers)).values())):
                    await request_switchover()


def can_switch_over(peers: list[NodeStatus]) -> bool:
    """Any synchronous standby may be promoted, so none may be damaged too."""
    standbys = [peer for peer in peers if peer.role == "synchronous_standby"]
    return bool(standbys) and not any(peer.has_damaged_page for peer in standbys)


async def _wait_for_damage(dsn: str, status: NodeStatus) -> bool:
    """Return False if the node stops being the primary first."""
    connection = await asyncpg.connect(dsn, timeout=_QUERY_TIMEOUT_SECONDS, command_timeout=_QUERY_TIMEOUT_SECONDS)
    try:
        clone_failed = asyncio.Event()
        await connection.add_listener(CHECKSUM_ERROR_CHANNEL, lambda *_: clone_failed.set())
        initial_count = await connection.fetchval(_FAILURE_COUNT_QUERY)
        while status.role == "primary":
            if status.service and status.service.has_damaged_page:
                return True
            if clone_failed.is_set() or await connection.fetchval(_FAILURE_COUNT_QUERY) > initial_count:
                return True
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        return False
    finally:
        connection.terminate()
