"""Makes Patroni react to failures sooner.

On a standby, it starts a failover 1 s after the primary falls silent, for which Patroni alone needs at least 20 s, or
once a primary that still answers queries has stopped committing for its clients.
On the primary, it wakes Patroni when a standby disconnects, because commits wait until Patroni has noticed.

Safety does not depend on this module: a needless failover costs time, and loses no commit.
"""

import asyncio
import contextlib
import logging
import ssl
import time

import aiohttp
import asyncpg

from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.server_config import POSTGRES_ERRORS, SUPERUSER
from nobleflow.ledger.node.stall_detector import SAMPLE_INTERVAL_SECONDS, STATUS_TIMEOUT_SECONDS, StallDetector
from nobleflow.ledger.node.status import REQUEST_ERRORS, fetch_statuses
from nobleflow.ledger.node.version1.etcd import EtcdClient
from nobleflow.ledger.node.version1.etcd_leadership import watch_etcd_leadership
from nobleflow.ledger.node.version1.link_latency import is_link_fast, is_link_slow
from nobleflow.ledger.node.version1.patroni_state import ClusterState, read_cluster_state, revoke_leader_lock

FAILURE_TIMEOUT_SECONDS = 1.0

_PROBE_INTERVAL_SECONDS = 0.1
# A new connection takes about five round trips. Silence counts meanwhile, so this timeout delays no failover.
_PROBE_CONNECT_TIMEOUT_SECONDS = 4.0
_SUSPICION_SECONDS = 0.3
_STATE_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class Watchdog:
    def __init__(self, config: NodeConfig, tls: TlsFiles, status: NodeStatus, session: aiohttp.ClientSession) -> None:
        self._config = config
        self._context = tls.create_context(ssl.Purpose.SERVER_AUTH)
        self._status = status
        self._session = session
        self._etcd = EtcdClient(session, config.member)
        self._state = ClusterState()
        self._silence_seconds = 0.0
        self._stall_detector = StallDetector()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(watch_etcd_leadership(self._config, self._session, self._etcd))
            tasks.create_task(self._watch_primaries())

    async def _watch_primaries(self) -> None:
        while True:
            leader = next((node for node in self._config.members if node.name == self._state.leader.value), None)
            if leader is None:
                await asyncio.sleep(_STATE_INTERVAL_SECONDS)
                await self._refresh_state()
                continue
            self._silence_seconds = 0.0
            async with asyncio.TaskGroup() as tasks:
                probe = tasks.create_task(self._probe_primary(leader))
                commit_watch = tasks.create_task(self._watch_commits(leader))
                await self._watch_leader(leader)
                probe.cancel()
                commit_watch.cancel()
            self._status.has_primary_contact = self._status.has_stalled_primary = False

    async def _watch_commits(self, leader: Member) -> None:
        detector = self._stall_detector
        detector.reset_samples()
        loop, response_seconds = asyncio.get_running_loop(), 0.0
        while leader != self._config.member:
            # The detector counts a sample with a response as SAMPLE_INTERVAL_SECONDS, whatever its latency.
            await asyncio.sleep(max(0.0, SAMPLE_INTERVAL_SECONDS - response_seconds))
            request_time = loop.time()
            statuses = await fetch_statuses(self._session, [leader], STATUS_TIMEOUT_SECONDS)
            response_seconds = loop.time() - request_time if statuses else 0.0
            state = self._state
            if state.leader.value != leader.name or self._config.member.name not in state.standby_names:
                detector.reset_samples()
            elif self._silence_seconds < FAILURE_TIMEOUT_SECONDS:
                # `_watch_leader` handles a longer silence, so one of the two applies at every latency.
                detector.record_sample(self._status.service, statuses.get(leader.name))
            self._status.has_stalled_primary = detector.is_stalled
            if not detector.needs_failover or await self._has_only_slow_links(leader):
                continue
            with contextlib.suppress(*REQUEST_ERRORS):
                if await revoke_leader_lock(self._etcd, state, excludes_leader=True):
                    detector.record_failover()
                    fields = {"primary": leader.service_address, "reason": "it commits nothing for its clients"}
                    logger.warning("leader lock revoked", extra=fields)

    async def _has_only_slow_links(self, leader: Member) -> bool:
        """Return whether this node's own links may cause the stall. As the primary it would then get no standby."""
        [third_node] = [peer for peer in self._config.peers if peer != leader]
        return not await is_link_fast(self._session, third_node) and await is_link_slow(self._session, leader)

    async def _watch_leader(self, leader: Member) -> None:
        """Return when `leader` no longer holds the lock."""
        refresh_time = time.monotonic()
        while self._state.leader.value == leader.name:
            # Only time in which the probe could run counts, so that a pause of this node is no evidence.
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS / 2)
            self._silence_seconds += _PROBE_INTERVAL_SECONDS / 2
            is_remote = leader != self._config.member
            self._status.has_primary_contact = is_remote and self._silence_seconds < _SUSPICION_SECONDS
            has_failed = self._silence_seconds >= FAILURE_TIMEOUT_SECONDS
            if has_failed or time.monotonic() - refresh_time > _STATE_INTERVAL_SECONDS:
                await self._refresh_state()
                refresh_time = time.monotonic()
            if has_failed and is_remote and self._state.leader.value == leader.name:
                await self._request_failover(leader)

    async def _request_failover(self, leader: Member) -> None:
        if self._config.member.name not in self._state.standby_names:
            return
        # If the third node still reaches the primary, the fault is on this node or on its link.
        third_nodes = [peer for peer in self._config.peers if peer != leader]
        statuses = await fetch_statuses(self._session, third_nodes, _SUSPICION_SECONDS)
        if any(status.has_primary_contact for status in statuses.values()):
            return
        with contextlib.suppress(*REQUEST_ERRORS):
            if self._silence_seconds >= FAILURE_TIMEOUT_SECONDS and await revoke_leader_lock(self._etcd, self._state):
                logger.warning("leader lock revoked", extra={"primary": leader.service_address})

    async def _refresh_state(self) -> None:
        with contextlib.suppress(*REQUEST_ERRORS):
            self._state = await read_cluster_state(self._etcd, is_linearizable=False)

    async def _probe_primary(self, leader: Member) -> None:
        while True:
            try:
                await self._query_until_failure(leader)
            except ConnectionRefusedError:
                # The server has exited, so there is nothing to wait for.
                self._silence_seconds = FAILURE_TIMEOUT_SECONDS
            except POSTGRES_ERRORS:
                pass
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS / 2)

    async def _query_until_failure(self, leader: Member) -> None:
        connection = await asyncpg.connect(
            host=leader.host,
            port=leader.postgres_port,
            user=SUPERUSER,
            database=SUPERUSER,
            ssl=self._context,
            timeout=_PROBE_CONNECT_TIMEOUT_SECONDS,
            command_timeout=FAILURE_TIMEOUT_SECONDS,
        )
        try:
            await (self._watch_standbys if leader == self._config.member else self._ping_server)(connection)
        finally:
            connection.terminate()

    async def _ping_server(self, connection: asyncpg.Connection) -> None:
        while True:
            await connection.execute("SELECT 1")
            self._silence_seconds = 0.0
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def _watch_standbys(self, connection: asyncpg.Connection) -> None:
        url = f"https://{self._config.member.patroni_address}/config"
        previous_count = None
        while True:
            count = await connection.fetchval(
                "SELECT count(*) FROM pg_stat_get_wal_senders() WHERE state = 'streaming'"
            )
            self._silence_seconds = 0.0
            if count != previous_count:
                previous_count = count
                # A patch that changes nothing only starts the next iteration of Patroni's loop.
                with contextlib.suppress(*REQUEST_ERRORS):
                    async with asyncio.timeout(1), self._session.patch(url, json={"synchronous_mode": True}):
                        pass
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
