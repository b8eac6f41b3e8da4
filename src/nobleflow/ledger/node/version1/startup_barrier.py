"""The startup barrier: applies the rules of `formation` until this node may start etcd and Patroni."""

import asyncio
import contextlib
import logging

import aiohttp
from msgspec.structs import replace

from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.history import is_directory_empty, read_system_id
from nobleflow.ledger.node.launcher import ServerError
from nobleflow.ledger.node.recovery import (
    DatabaseCopy,
    FormationError,
    NodeStatus,
    ReadableCopy,
    UnreadableCopy,
    select_initializer,
)
from nobleflow.ledger.node.status import REQUEST_ERRORS, fetch_statuses
from nobleflow.ledger.node.version1.database import PatroniDatabase
from nobleflow.ledger.node.version1.etcd import EtcdClient
from nobleflow.ledger.node.version1.formation import ELECTION_VERSION, find_formation, propose_formation
from nobleflow.ledger.node.version1.patroni_state import fence_sync_writes, read_cluster_state

_POLL_INTERVAL_SECONDS = 0.1
_MEASUREMENT_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class StartupBarrier:
    def __init__(
        self, config: NodeConfig, status: NodeStatus, session: aiohttp.ClientSession, database: PatroniDatabase
    ) -> None:
        self._config = config
        self._status = status
        self._session = session
        self._database = database
        self._copy: DatabaseCopy | None = None
        self._has_cloned = False

    async def wait_until_open(self) -> None:
        """Return when `status.formation` is set, or when a running etcd cluster has added this node."""
        while reason := await self._try_to_open():
            if reason != self._status.waiting_reason:
                logger.info("waiting to start", extra={"reason": reason})
                self._status.waiting_reason = reason
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._status.waiting_reason = None
        formation = self._status.formation
        if not formation or formation.primary_name != self._config.member.name:
            self._config.single_copy_file.unlink(missing_ok=True)
        logger.info("starting", extra={"formation": formation})

    async def _try_to_open(self) -> str | None:
        """Return why the node may not start yet, or None if it may."""
        peers = await fetch_statuses(self._session, self._config.peers)
        if max(status.cluster_version for status in (self._status, *peers.values())) >= ELECTION_VERSION:
            return "the cluster no longer uses Patroni"
        if names := [name for name, peer in peers.items() if peer.is_obsolete]:
            return f"the nodes {names} run release 0.3.0 or earlier, and could not serve as the primary; upgrade them"
        if others := [peer.member_names for peer in peers.values() if peer.member_names != self._status.member_names]:
            return f"a peer has members={others[0]}, but this node has members={self._status.member_names}"
        self._status.formation = find_formation(self._status.attempt_id, peers)
        if self._status.formation:
            return None
        running_peers = [
            peer for peer in self._config.peers if peer.name in peers and peers[peer.name].role != "waiting"
        ]
        if running_peers:
            with contextlib.suppress(*REQUEST_ERRORS):
                return await self._try_to_join(running_peers[0])
            return "the other two nodes have no etcd quorum"
        if missing := [peer.service_address for peer in self._config.peers if peer.name not in peers]:
            return f"no response from {missing}, which may hold the newest commits"
        return await self._try_to_form({**peers, self._config.member.name: self._status})

    async def _try_to_join(self, peer: Member) -> str | None:
        etcd = EtcdClient(self._session, peer)
        state = await read_cluster_state(etcd, is_linearizable=True)
        if not state.candidate_names:
            return "the other two nodes are founding a cluster"
        if self._config.member.name in state.candidate_names or not await fence_sync_writes(etcd, state):
            return "the cluster still counts this node as up to date"
        directory = self._config.postgres_directory
        if not is_directory_empty(directory):
            if reason := self._database.find_refusal_reason():
                return reason
            if (system_id := read_system_id(directory)) != state.system_id:
                return f"directory={directory} has {system_id=}, but the ledger has {state.system_id!r}; move it away"
        if self._copy is None:
            # Not earlier: the standbys would take the server that replays the WAL for their primary.
            await self._measure_database()
            return "the database has been measured"
        if isinstance(self._copy, UnreadableCopy):
            return await self._repair_database(self._copy)
        await etcd.replace_member(self._config.member)
        return None

    async def _repair_database(self, copy: UnreadableCopy) -> str:
        """Patroni would wait without end for a server that lacks WAL. If a clone is unreadable too, no clone helps."""
        reason = f"the database is unreadable: {copy.reason}"
        self._status.copy = None
        if self._has_cloned:
            await asyncio.sleep(_MEASUREMENT_RETRY_SECONDS)
        else:
            self._status.waiting_reason = "the database is unreadable; cloning it again"
            try:
                await self._database.replace_unreadable_copy()
                self._has_cloned, reason = True, "the unreadable database has been cloned"
            except ServerError as error:
                reason = f"the database is unreadable, and its clone failed: {str(error)[-300:]}"
                await asyncio.sleep(_MEASUREMENT_RETRY_SECONDS)
        await self._measure_database()
        return reason

    async def _try_to_form(self, statuses: dict[str, NodeStatus]) -> str | None:
        if isinstance(self._copy, UnreadableCopy):
            self._status.copy = self._copy
            await asyncio.sleep(_MEASUREMENT_RETRY_SECONDS)
        if self._copy is None or isinstance(self._copy, UnreadableCopy):
            await self._measure_database()
        if isinstance(self._copy, ReadableCopy):
            self._copy = replace(self._copy, may_start_alone=self._config.single_copy_file.exists())
        if self._status.cluster_version >= ELECTION_VERSION:
            return "the database is of a cluster that no longer uses Patroni"
        previous_copy, self._status.copy = self._status.copy, self._copy
        if type(previous_copy) is not type(self._copy):
            return "the databases are being compared"
        copies = {name: status.copy for name, status in statuses.items() if status.copy}
        if len(copies) < len(statuses):
            return "the databases are being compared"
        if initializer := select_initializer(copies):
            if all(status.cluster_version for status in statuses.values()):
                self._status.cluster_version = ELECTION_VERSION
            elif initializer == self._config.member.name:
                logger.warning("all three nodes are empty; creating a new ledger")
                await self._database.initialize()
                await self._measure_database()
            return "all nodes are empty; a database is being created"
        try:
            self._status.formation = propose_formation(statuses)
        except FormationError as error:
            return str(error)
        return None

    async def _measure_database(self) -> None:
        self._copy = await self._database.measure()
        logger.info("database measured", extra={"copy": self._copy})
