"""Changes to Patroni's loop: whom a standby follows, when it is cloned, and when a primary may change its standbys."""

import asyncio
import logging
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlencode

import asyncpg
import patroni.postgresql  # noqa: F401  # Importing patroni.ha first fails with a circular import.
from patroni.ha import Ha
from patroni.psycopg import Error as DatabaseError

from nobleflow.ledger.node.config import SINGLE_COPY_FILE_NAME
from nobleflow.ledger.node.history import (
    History,
    can_follow,
    is_superseded,
    parse_history,
    read_history,
    record_promotion,
    truncate_history,
)
from nobleflow.ledger.node.version1.formation import CONFLICT_TAG
from nobleflow.network.addresses import format_address

_TIMELINE_TAG = "replayed_timeline"
# Reading the history takes about six round trips, and blocks the loop. So its timeout starts short, and doubles.
_QUERY_TIMEOUT_SECONDS = 1.0
_MAX_QUERY_TIMEOUT_SECONDS = 8.0
# Commits wait for several iterations of the loop on two nodes after a failover, so it runs more often then.
_FAILOVER_INTERVAL_SECONDS = 0.05
_FAILOVER_DURATION_SECONDS = 3.0

# It fails on a standby.
_HISTORY_QUERY = """SELECT name, pg_read_file('pg_wal/' || name || '.history')
    FROM left(pg_walfile_name(pg_current_wal_lsn()), 8) AS name"""
_END_OF_WAL_QUERY = """SELECT current_setting('primary_conninfo') <> ''
    OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval')"""
_POSITION_QUERY = "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint"
_RETAINED_WAL_QUERY = "SELECT pg_size_bytes(current_setting('wal_keep_size'))"

logger = logging.getLogger(__name__)


def select_following_members(cluster: Any, data_directory: str) -> Any:
    """Return the sync key, and the members that have replayed the start of the timeline in `data_directory`."""
    tag = _format_timeline_tag(read_history(Path(data_directory)))
    members = [member for member in cluster.members if member.tags.get(_TIMELINE_TAG) == tag]
    return SimpleNamespace(members=members, sync=cluster.sync)


def _format_timeline_tag(history: History) -> str:
    return f"{history[-1].number}:{history[-1].promotion_id}"


def fetch_replica_timeline(server: Any) -> int | None:
    """Patroni asks while a clone stops the server, and its own version logs the lost connection as a defect."""
    try:
        with server.get_replication_connection_cursor(**server.config.local_replication_address) as cursor:
            cursor.execute("IDENTIFY_SYSTEM")
            return int(cursor.fetchone()[1])
    except DatabaseError as error:
        logger.warning("cannot read the local timeline: %r", error)
        return None


class LedgerHa(Ha):  # type: ignore[misc]
    def __init__(self, daemon: Any) -> None:
        super().__init__(daemon)
        self._directory = Path(self.state_handler.data_dir)
        self._replayed_history: History = ()
        self._primary_history: History = ()
        self._accepted_lock_version: str | None = None
        self._query_timeouts: dict[str, float] = {}
        self._has_diverged = False
        self._has_conflict = False
        self._lock_version: str | None = None
        self._failover_deadline = 0.0
        self._written_sync_version: str | None = None
        self._disconnection_sync_version: str | None = None
        self._disconnection_position = 0
        self.state_handler.get_replica_timeline = partial(fetch_replica_timeline, self.state_handler)
        self._set_sync_value = self.dcs.set_sync_state_value
        self.dcs.set_sync_state_value = self._write_sync_value

    def process_sync_replication_prepromote(self) -> Any:
        record_promotion(self._directory, is_restore=self._directory.with_name(SINGLE_COPY_FILE_NAME).exists())
        self.state_handler.sync_handler.reset_state()
        return super().process_sync_replication_prepromote()

    def process_sync_replication(self) -> None:
        """Change the synchronous standbys only if the cached sync key is this node's own last write.

        Otherwise a write whose response was lost may name further standbys, or a standby may have restarted.
        """
        sync = self.cluster.sync
        if sync.version == self._written_sync_version:
            if not self._must_keep_standbys():
                super().process_sync_replication()
        elif self.dcs.write_sync_state(sync.leader, sync.voters, 0, version=sync.version):
            self.state_handler.sync_handler.reset_state()
            self.wakeup()

    def _must_keep_standbys(self) -> bool:
        """Return whether all synchronous standbys are disconnected, one may return, and no other one has caught up.

        Removing them would release no commit, and would leave no node that may replace this primary.
        """
        sync, server = self.cluster.sync, self.state_handler
        # A standby that has stopped cannot join before its removal.
        standbys = [member for member in self.cluster.members if member.is_running and sync.matches(member.name)]
        if not standbys or not sync.leader_matches(server.name):
            return False
        connected_names = server.sync_handler.current_state(self.cluster).active
        if any(sync.matches(name) for name in connected_names):
            self._disconnection_sync_version = None
            return False
        # A standby that needs deleted WAL is cloned only after its removal.
        [(retained_bytes,)] = server.query(_RETAINED_WAL_QUERY)
        if all(server.last_operation() - (member.lsn or 0) > retained_bytes for member in standbys):
            return False
        if self._disconnection_sync_version != sync.version:
            self._disconnection_sync_version, self._disconnection_position = sync.version, server.last_operation()
            logger.warning("keeping disconnected standbys=%s until another standby has caught up", sync.voters)
        return not any(
            row["application_name"] in connected_names and (row["flush_lsn"] or 0) >= self._disconnection_position
            for row in server.pg_stat_replication()
        )

    def _write_sync_value(self, value: str, version: str | None = None) -> Any:
        self._written_sync_version = None
        self._written_sync_version = self._set_sync_value(value, version)
        return self._written_sync_version

    def get_effective_tags(self) -> dict[str, Any]:
        tags = dict(super().get_effective_tags())
        tags[_TIMELINE_TAG] = _format_timeline_tag(self._replayed_history) if self._replayed_history else "unverified"
        if self._has_conflict:
            tags[CONFLICT_TAG] = True
        return tags

    def watch(self, timeout: float) -> Any:
        """Wait for the next iteration of the loop."""
        leader = self.cluster and self.cluster.leader
        if leader and leader.version != self._lock_version:
            self._lock_version, self._failover_deadline = leader.version, time.monotonic() + _FAILOVER_DURATION_SECONDS
        if not leader or time.monotonic() > self._failover_deadline:
            return super().watch(timeout)
        time.sleep(_FAILOVER_INTERVAL_SECONDS)
        return True

    def _handle_crash_recovery(self) -> None:
        """Recover as a standby. Single-user mode would be a second writer of the old timeline."""

    def _handle_rewind_or_reinitialize(self) -> Any:
        has_diverged, self._has_diverged = self._has_diverged, False
        if not has_diverged:
            return None
        action = "standby has diverged; cloning it again"
        return self._async_executor.try_run_async(action, self._do_reinitialize, args=(self.cluster,)) or action

    def _get_node_to_follow(self, cluster: Any) -> Any:
        """Return the leader only if the local WAL is a prefix of its WAL. A server therefore starts without one."""
        leader = super()._get_node_to_follow(cluster)
        self._has_diverged = False
        if leader is None:
            return None
        history = read_history(self._directory)
        is_running = self.state_handler.is_running() and not self.state_handler.is_starting()
        if not is_running:
            self._accepted_lock_version = None
        is_accepted = leader.version == self._accepted_lock_version
        if is_accepted and history == self._replayed_history == self._primary_history:
            return leader
        timeout_seconds = self._query_timeouts.get(leader.version, _QUERY_TIMEOUT_SECONDS)
        try:
            self._primary_history = asyncio.run(self._fetch_history(leader, timeout_seconds))
        except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            if isinstance(error, TimeoutError):
                self._query_timeouts = {leader.version: min(2 * timeout_seconds, _MAX_QUERY_TIMEOUT_SECONDS)}
            logger.info("cannot read the history of leader=%s: %r", leader.name, error)
            return leader if is_accepted else None
        is_accepted = self._compare_with_primary(history, is_running=is_running)
        self._accepted_lock_version = leader.version if is_accepted else None
        return leader if is_accepted else None

    def _compare_with_primary(self, history: History, *, is_running: bool) -> bool:
        """Return whether the server may follow the primary. If it never can, note whether a clone may replace it."""
        is_replaceable = is_superseded(history, self._primary_history)
        self._has_conflict = not is_replaceable
        if not is_running or not self.state_handler.query(_END_OF_WAL_QUERY)[0][0]:
            return False
        # The position is read first: one on a new timeline must not be compared with the end of the old timeline.
        [(position,)] = self.state_handler.query(_POSITION_QUERY)
        if not (timeline_number := self.state_handler.get_replica_timeline()) or position is None:
            return False
        history = read_history(self._directory)
        replayed_history = truncate_history(history, int(timeline_number))
        is_known = self._primary_history[: len(history)] == history
        if is_known and can_follow(replayed_history, position, self._primary_history):
            self._replayed_history, self._has_conflict = replayed_history, False
            return True
        self._has_diverged = is_known and is_replaceable
        return False

    async def _fetch_history(self, leader: Any, timeout_seconds: float) -> History:
        options = leader.conn_kwargs(self.state_handler.config.superuser)
        if not options.get("host"):
            raise ConnectionError("the leader has not published its address")
        address = format_address(options["host"], int(options["port"]))
        query = urlencode({name: value for name, value in options.items() if name.startswith("ssl")})
        async with asyncio.timeout(timeout_seconds):
            connection = await asyncpg.connect(f"postgresql://{options['user']}@{address}/postgres?{query}")
            try:
                name, text = await connection.fetchrow(_HISTORY_QUERY)
            finally:
                connection.terminate()
        return parse_history(int(name, 16), text)
