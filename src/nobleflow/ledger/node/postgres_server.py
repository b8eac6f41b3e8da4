"""The local PostgreSQL server. It always starts detached: as a standby that follows no primary."""

import asyncio
import contextlib
import logging
import signal
import ssl
from asyncio.subprocess import Process
from typing import Any, NamedTuple

import asyncpg

from nobleflow.ledger.node.binaries import Command, find_postgres_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.database import STOP_TIMEOUT_SECONDS, LocalDatabase
from nobleflow.ledger.node.history import (
    History,
    format_wal_position,
    prepare_term,
    read_history,
    read_system_id,
    remove_later_timelines,
    remove_placeholders,
)
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.postgres_settings import NO_STANDBY_NAME
from nobleflow.ledger.node.recovery import ReadableCopy
from nobleflow.ledger.node.server_config import (
    POSTGRES_ERRORS,
    REPLICATION_USER,
    SUPERUSER,
    build_dsn,
    build_postgres_parameters,
    write_postgres_configuration,
)
from nobleflow.ledger.node.wal_segments import create_first_segment, get_segment_path, may_skip_first_segment

_POLL_INTERVAL_SECONDS = 0.003
_MAX_POLL_INTERVAL_SECONDS = 0.2
_CHECKPOINT_TIMEOUT_SECONDS = 4.0
_PROBE_TIMEOUT_SECONDS = 6.0
_RECEIVER_OPTIONS = {
    # A restarted primary is a standby, perhaps with less WAL. It could not shut down while this one streams from it.
    "target_session_attrs": "primary",
    # The WAL receiver ignores connect_timeout.
    "tcp_user_timeout": "4000",
    "keepalives_idle": "2",
    "keepalives_interval": "1",
}

_RECOVERY_QUERY = """SELECT pg_last_wal_replay_lsn(), coalesce(pg_last_wal_receive_lsn(), '0/0'),
    EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walreceiver'),
    EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval'),
    pg_is_wal_replay_paused()"""
_STANDBY_QUERY = """SELECT pg_last_wal_replay_lsn(), pg_is_wal_replay_paused(),
    (SELECT extract(epoch FROM clock_timestamp() - last_msg_receipt_time)::float8
        FROM pg_stat_get_wal_receiver() WHERE status = 'streaming')"""
_PRIMARY_QUERY = """SELECT pg_current_wal_flush_lsn(), ARRAY(SELECT (application_name, flush_lsn, replay_lsn)
    FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid)
    WHERE sender.state = 'streaming' AND replay_lsn IS NOT NULL AND flush_lsn IS NOT NULL)"""

logger = logging.getLogger(__name__)


class StandbyProgress(NamedTuple):
    replay_position: int
    is_paused: bool
    """The primary has a higher value of one of REPLAY_LIMITS. The server takes that value at its next start."""
    message_age_seconds: float | None
    """Since the primary's last message. None unless the server is streaming."""


class PostgresServer:
    def __init__(self, config: NodeConfig, tls: TlsFiles, launcher: Launcher, database: LocalDatabase) -> None:
        self._config = config
        self._tls = tls
        self._launcher = launcher
        self._database = database
        self._directory = config.postgres_directory
        self._context = tls.create_context(ssl.Purpose.SERVER_AUTH)
        # The WAL receiver verifies the primary through this link, so it cannot connect once the link is removed.
        self._receiver_authorities = config.tls_directory / "receiver-authorities.pem"
        self._resources = contextlib.AsyncExitStack()
        self._process: Process | None = None
        self._connection: asyncpg.Connection | None = None
        self._parameters: dict[str, str] = {}
        self._segment_bytes = 0
        self._verified_histories: tuple[History, ...] = ()

    async def start(self) -> ReadableCopy:
        """The result is right only if the newest history file is that of the timeline on which the WAL ends."""
        self._database.reset_volatile_files()
        self._segment_bytes = await self._database.read_segment_bytes()
        self._parameters = (
            build_postgres_parameters(self._config, self._tls) | await self._database.read_replay_limits()
        )
        self._write_configuration()
        command: Command = [find_postgres_directory() / "postgres", "-D", self._directory]
        self._process = await self._resources.enter_async_context(self._launcher.start_server(command))
        position = await self._wait_for_replay()
        return await self.restart() if position is None else self._build_copy(position)

    async def restart(self) -> ReadableCopy:
        await self.stop()
        return await self.start()

    async def stop(self) -> None:
        """A primary first sends all its WAL to the standbys that respond, so that it can follow either of them."""
        with contextlib.suppress(TimeoutError, ProcessLookupError, ServerError):
            async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
                if self._process:
                    await self._reconfigure(wal_sender_timeout="2s")
                    self._process.send_signal(signal.SIGINT)  # A fast shutdown.
                    await self._process.wait()
        await self.kill()

    async def kill(self) -> None:
        self._close_connection()
        self._process = None
        await self._resources.aclose()

    def check_running(self) -> None:
        if self._process and self._process.returncode is not None:
            raise ServerError(f"postgres exited with code={self._process.returncode}")

    async def write_checkpoint(self) -> None:
        """It shortens the checkpoint of a shutdown, during which nothing commits."""
        with contextlib.suppress(TimeoutError, ServerError):
            async with asyncio.timeout(_CHECKPOINT_TIMEOUT_SECONDS):
                await self._fetch_row("CHECKPOINT")

    async def attach(self, primary: Member, history: History, own_copy: ReadableCopy) -> None:
        """The caller must have verified that `own_copy`, the local WAL, is a prefix of `history`."""
        self._verified_histories = own_copy.history, history
        if may_skip_first_segment(self._directory, self._segment_bytes, own_copy, history):
            logger.warning("restarting the server to discard an incomplete record at the end of a WAL segment")
            await self.stop()
            create_first_segment(self._directory, self._segment_bytes, history[: len(own_copy.history) + 1])
            await self.start()
        self._receiver_authorities.unlink(missing_ok=True)
        self._receiver_authorities.symlink_to(self._tls.authorities)
        options = _RECEIVER_OPTIONS | {
            "application_name": self._get_standby_name(self._config.member, history[-1].promotion_id),
            "sslrootcert": str(self._receiver_authorities),
        }
        dsn = build_dsn([primary], self._tls, REPLICATION_USER, **options)
        await self._reconfigure(primary_conninfo=dsn, wal_retrieve_retry_interval="100ms")

    async def detach(self) -> ReadableCopy | None:
        """Stop acknowledging, and replay all WAL. Return None, with the server stopped, if its timeline is unknown."""
        await self._reconfigure()
        self._receiver_authorities.unlink()
        position = await self._wait_for_replay()
        remove_placeholders(self._directory)
        history = read_history(self._directory)
        if position is None or history not in self._verified_histories:
            await self.stop()
            return None
        if position > history[-1].start_position:
            return self._build_copy(position)
        # The server has seen a timeline that it has not reached, and would name it as the parent of its own.
        await self.stop()
        remove_later_timelines(self._directory, max(item.number for item in history if item.start_position < position))
        return await self.start()

    async def promote(self, term: int, *, is_restore: bool) -> ReadableCopy:
        promotion_id = await asyncio.to_thread(prepare_term, self._directory, term, is_restore=is_restore)
        # A standby takes one of these names only after it has verified its WAL against this timeline.
        names = ", ".join(self._get_standby_name(peer, promotion_id) for peer in self._config.peers)
        await self._reconfigure(synchronous_standby_names=f"ANY 1 ({names})")
        await self._fetch_row("SELECT pg_promote(false) WHERE pg_is_in_recovery()")
        while (await self._fetch_row("SELECT pg_is_in_recovery()"))[0]:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        copy = self._build_copy((await self._fetch_row(_PRIMARY_QUERY))[0])
        if (copy.timeline, copy.history[-1].promotion_id) != (term, promotion_id):
            raise ServerError(f"the promotion for {term=} began timeline={copy.history[-1]}")
        return copy

    async def read_standby_progress(self) -> StandbyProgress:
        return StandbyProgress(*await self._fetch_row(_STANDBY_QUERY))

    async def read_primary_progress(self, history: History) -> tuple[int, dict[str, tuple[int, int]]]:
        """Return the flushed position, and by name the flushed and replayed positions of each streaming standby."""
        position, rows = await self._fetch_row(_PRIMARY_QUERY)
        names = {self._get_standby_name(peer, history[-1].promotion_id): peer.name for peer in self._config.peers}
        return position, {names[name]: (flushed, replayed) for name, flushed, replayed in rows if name in names}

    async def can_reach_server(self, member: Member) -> bool:
        """The answer fills several packets, as WAL does."""
        with contextlib.suppress(*POSTGRES_ERRORS):
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                connection = await self._connect_server(member)
                try:
                    return bool(await connection.fetchval("SELECT repeat('x', 8192)"))
                finally:
                    connection.terminate()
        return False

    async def _connect_server(self, member: Member) -> asyncpg.Connection:
        return await asyncpg.connect(
            host=member.host, port=member.postgres_port, user=SUPERUSER, database=SUPERUSER, ssl=self._context
        )

    def _get_standby_name(self, member: Member, promotion_id: str) -> str:
        return f"{promotion_id}_{self._config.members.index(member)}"

    def _build_copy(self, position: int) -> ReadableCopy:
        history = read_history(self._directory)
        return ReadableCopy(read_system_id(self._directory) or "", history[-1].number, position, history)

    async def _wait_for_replay(self) -> int | None:
        """Return the end of the WAL once no receiver runs and all of it is replayed, or None if replay has paused."""
        interval_seconds = _POLL_INTERVAL_SECONDS
        while True:
            # The positions are read before the processes, so they are final only after an answer without a receiver.
            _, _, has_receiver, is_waiting, is_paused = await self._fetch_row(_RECOVERY_QUERY)
            if is_paused:
                return None
            if is_waiting and not has_receiver:
                replayed, received, *_ = await self._fetch_row(_RECOVERY_QUERY)
                if replayed >= received or not await self._has_record(replayed, received):
                    return int(replayed)
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(1.2 * interval_seconds, _MAX_POLL_INTERVAL_SECONDS)

    async def _has_record(self, start_position: int, end_position: int) -> bool:
        """The rest is usually part of a record. But the server can also wait once before it reads the last WAL."""
        timeline = max(item.number for item in read_history(self._directory) if item.start_position <= start_position)
        options = [f"--start={format_wal_position(start_position)}", f"--end={format_wal_position(end_position)}"]
        # Without file names, pg_waldump takes the segment size from any file, and fails on a preallocated one.
        positions = start_position, end_position - 1
        paths = [get_segment_path(self._directory, timeline, position, self._segment_bytes) for position in positions]
        command: Command = [find_postgres_directory() / "pg_waldump", *options, "--limit=1", *paths]
        output, _ = await self._launcher.run_short_tool(command)
        return bool(output)

    def _write_configuration(self, **role_parameters: str) -> None:
        detached_parameters = {"synchronous_standby_names": NO_STANDBY_NAME, "wal_retrieve_retry_interval": "1s"}
        write_postgres_configuration(self._config, self._parameters | detached_parameters | role_parameters)

    async def _reconfigure(self, **role_parameters: str) -> None:
        self._write_configuration(**role_parameters)
        await self._fetch_row("SELECT pg_reload_conf()")

    async def _fetch_row(self, query: str) -> Any:
        """Repeat `query` until the server answers. Raise ServerError if it exits."""
        interval_seconds = 0.02
        while True:
            self.check_running()
            try:
                self._connection = self._connection or await self._connect_server(self._config.member)
                return await self._connection.fetchrow(query)
            except POSTGRES_ERRORS as error:
                if self._connection:
                    logger.warning("query of the local server failed", extra={"reason": repr(error)})
                self._close_connection()
            except asyncio.CancelledError:
                self._close_connection()
                raise
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(1.2 * interval_seconds, 1.0)

    def _close_connection(self) -> None:
        if self._connection:
            self._connection.terminate()
        self._connection = None
