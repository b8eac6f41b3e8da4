"""Applies changes of the ledger secrets. Each restarts the node's servers with new certificates.

A rotation has three steps, and nodes trust each other only while they are at most one step apart. So the nodes
restart one at a time, and go through every step in order even if the secrets file is already further.
"""

import asyncio
from collections import deque
from collections.abc import Mapping

import aiohttp

from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.recovery import NodeStatus, is_fully_replicated
from nobleflow.ledger.node.status import fetch_statuses, open_operator_session
from nobleflow.network.secrets_file import (
    RELOAD_INTERVAL_SECONDS,
    get_ledger_secrets_file,
    read_ledger_secrets,
    watch_secrets,
)

_MAX_BLOCKED_CHECK_COUNT = 3


def select_next_node(statuses: Mapping[str, NodeStatus]) -> str:
    """Return the node that restarts next: the one that is furthest behind, and standbys before the primary."""
    return min(
        statuses, key=lambda name: (-statuses[name].pending_rotation_count, statuses[name].role == "primary", name)
    )


class SecretRotation:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._secrets = read_ledger_secrets(config.secrets_file)
        self._steps = deque([self._secrets.ledger_secrets])

    def get_ledger_secrets(self) -> list[str]:
        return self._steps[0]

    async def wait_for_next_step(self, status: NodeStatus, session: aiohttp.ClientSession) -> None:
        """Return when the servers must restart with a new value of `get_ledger_secrets`."""
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(watch_secrets(get_ledger_secrets_file(self._config.secrets_file), self._secrets)),
                group.create_task(self._record_steps(status)),
            ]
            await self._advance_when_safe(status, session)
            for task in tasks:
                task.cancel()

    async def _record_steps(self, status: NodeStatus) -> None:
        while True:
            if self._secrets.ledger_secrets != self._steps[-1]:
                self._steps.append(self._secrets.ledger_secrets)
            status.pending_rotation_count = len(self._steps) - 1
            await asyncio.sleep(RELOAD_INTERVAL_SECONDS / 4)

    async def _advance_when_safe(self, status: NodeStatus, session: aiohttp.ClientSession) -> None:
        blocked_check_count = 0
        while blocked_check_count < _MAX_BLOCKED_CHECK_COUNT:
            was_pending = status.pending_rotation_count > 0
            await asyncio.sleep(2 * RELOAD_INTERVAL_SECONDS)  # The peers notice the same change meanwhile.
            if not was_pending:
                continue
            statuses = await fetch_statuses(session, self._config.members)
            if is_fully_replicated(statuses) and select_next_node(statuses) == self._config.member.name:
                self._steps.popleft()
                return
            blocked_check_count = blocked_check_count + 1 if await self._have_peers_skipped_ahead(statuses) else 0
        self._steps = deque([self._steps[-1]])

    async def _have_peers_skipped_ahead(self, statuses: Mapping[str, NodeStatus]) -> bool:
        """A node that crashed during the rotation starts with its last step, and then the others must follow it."""
        silent_peers = [peer for peer in self._config.peers if peer.name not in statuses]
        if not silent_peers:
            return False
        async with open_operator_session(self._steps[-1]) as session:
            return len(await fetch_statuses(session, silent_peers)) == len(silent_peers)
