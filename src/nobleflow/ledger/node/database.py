"""Creates and measures the local database while Patroni is not running."""

import asyncio
import logging
import shutil
import signal

from nobleflow.ledger.node.binaries import Command, find_postgres_directory, prepare_server_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.recovery import DatabaseCopy, EmptyCopy, ReadableCopy, UnreadableCopy
from nobleflow.ledger.node.server_config import (
    LEDGER_USER,
    REPLICATION_USER,
    SUPERUSER,
    build_dsn,
    build_postgres_parameters,
)
from nobleflow.network.errors import ConfigError

_END_OF_WAL_MESSAGE = b"waiting for WAL to become available"
_CONNECT_ATTEMPT_COUNT = 20

logger = logging.getLogger(__name__)


class LocalDatabase:
    def __init__(self, config: NodeConfig, tls: TlsFiles, launcher: Launcher) -> None:
        self._config = config
        self._tls = tls
        self._launcher = launcher
        self._directory = config.postgres_directory
        self._binaries = find_postgres_directory()

    async def validate_parameters(self) -> None:
        """Raise ConfigError for a parameter that PostgreSQL refuses, which would look like a damaged database."""
        options = [f"--{name}={value}" for name, value in self._config.postgres_parameters.items()]
        if options:
            # -C only prints a parameter, so the directory need not hold a database.
            arguments = ["-C", "port", "-D", str(self._config.server_directory), "--config_file=/dev/null", *options]
            try:
                await self._launcher.run_tool([self._binaries / "postgres", *arguments])
            except ServerError as error:
                raise ConfigError(f"invalid postgres_parameter: {error}") from error

    async def initialize(self) -> None:
        """Create the database and its users. The directory appears complete or not at all."""
        staging = self._config.staging_directory
        shutil.rmtree(staging, ignore_errors=True)
        options = [f"--username={SUPERUSER}", "--auth=reject", "--encoding=UTF8", "--locale=C", "--data-checksums"]
        await self._launcher.run_tool([self._binaries / "initdb", *options, staging])
        statements = [
            f"CREATE USER {REPLICATION_USER} REPLICATION",
            f"CREATE USER {LEDGER_USER}",
            f"CREATE DATABASE {LEDGER_USER} OWNER {LEDGER_USER} STRATEGY FILE_COPY",
        ]
        single_user_mode: Command = [
            self._binaries / "postgres",
            "--single",
            "-D",
            staging,
            "--exit_on_error=on",
            "postgres",
        ]
        await self._launcher.run_tool(single_user_mode, "\n".join(statements) + "\n")
        staging.replace(self._directory)
        self.reset_volatile_files()

    def reset_volatile_files(self) -> None:
        """Replace the files that Patroni and PostgreSQL write without a sync, so that a power loss can garble them."""
        if not (self._directory / "global/pg_control").exists():
            # Patroni neither starts nor removes what an interrupted removal of the directory has left.
            shutil.rmtree(self._directory, ignore_errors=True)
            return
        for name in ("postmaster.pid", "patroni.dynamic.json"):
            (self._directory / name).unlink(missing_ok=True)
        # Patroni's postgresql.conf includes this file, so commits are synchronous also before it sets the parameter.
        (self._directory / "postgresql.base.conf").write_text("synchronous_standby_names = '*'\n")
        # Patroni replaces this file before it starts a server, but not before crash recovery in single-user mode.
        parameters = build_postgres_parameters(self._config, self._tls)
        lines = (f"{name} = {_quote_value(value)}\n" for name, value in parameters.items())
        (self._directory / "postgresql.conf").write_text("".join(lines))
        prepare_server_directory(self._directory)

    async def measure(self) -> DatabaseCopy:
        """Find the end of the local WAL by replaying it as a standby that follows nobody."""
        if not self._directory.exists():
            return EmptyCopy()
        try:
            system_id, timeline, position = (await self._replay_and_identify()).split("|")[:3]
        except ServerError as error:
            logger.error("database is unreadable", extra={"reason": str(error)})
            return await self._describe_unreadable_copy()
        return ReadableCopy(system_id, int(timeline), _parse_wal_position(position))

    async def _describe_unreadable_copy(self) -> UnreadableCopy:
        try:
            control_text = await self._launcher.run_tool([self._binaries / "pg_controldata", self._directory])
            history_path = max(self._directory.glob("pg_wal/*.history"))
            return UnreadableCopy(find_max_timeline(control_text, int(history_path.stem, 16), history_path.read_text()))
        except (ServerError, OSError, LookupError, ValueError):
            return UnreadableCopy()

    async def _replay_and_identify(self) -> str:
        await self._launcher.run_tool(["/bin/touch", self._directory / "standby.signal"])
        parameters = {
            **build_postgres_parameters(self._config, self._tls),
            "config_file": "/dev/null",
            "listen_addresses": self._config.member.host,
            "port": str(self._config.member.postgres_port),
            "logging_collector": "off",
            "log_destination": "stderr",
            "log_min_messages": "warning",
        }
        options = (f"--{name}={value}" for name, value in parameters.items())
        command: Command = [self._binaries / "postgres", "-D", self._directory, *options]
        async with self._launcher.start_server(command, uses_pipes=True) as server:
            assert server.stdout
            log = b""
            while _END_OF_WAL_MESSAGE not in log:
                if not (line := await server.stdout.readline()):
                    raise ServerError(f"postgres exited during recovery: {log!r}")
                log = log[-2000:] + line
            try:
                return await self._identify_system()
            finally:
                server.send_signal(signal.SIGINT)  # A fast shutdown.
                await server.communicate()

    async def _identify_system(self) -> str:
        """Retry briefly: the postmaster starts to accept connections shortly after recovery has become consistent."""
        dsn = build_dsn([self._config.member], self._tls, REPLICATION_USER, replication="true")
        command: Command = [self._binaries / "psql", "--no-align", "--tuples-only", "--command=IDENTIFY_SYSTEM", dsn]
        for _ in range(_CONNECT_ATTEMPT_COUNT - 1):
            try:
                return await self._launcher.run_tool(command)
            except ServerError:
                await asyncio.sleep(0.1)
        return await self._launcher.run_tool(command)


def find_max_timeline(control_text: str, timeline: int, history_text: str) -> int:
    """Return the last timeline that a copy can have followed, given pg_controldata's output and its last history file.

    A copy that has passed the point where `timeline` forks cannot follow it before pg_rewind has replaced pg_control.
    """
    if "WARNING" in control_text:
        raise ValueError("pg_control is damaged")
    fields = dict(line.split(":", 1) for line in control_text.splitlines())
    entries = filter(None, map(str.split, history_text.splitlines()))
    fork_positions = {int(entry[0]): _parse_wal_position(entry[1]) for entry in entries}
    reached_points = [
        (int(fields["Latest checkpoint's TimeLineID"]), _parse_wal_position(fields["Latest checkpoint location"]) + 1),
        (
            int(fields["Min recovery ending loc's timeline"]),
            _parse_wal_position(fields["Minimum recovery ending location"]),
        ),
    ]
    if (own_timeline := max(reached_points)[0]) >= timeline:
        return own_timeline
    has_diverged = any(position > fork_positions.get(number, 0) for number, position in reached_points)
    return timeline - 1 if has_diverged else timeline


def _parse_wal_position(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _quote_value(value: str) -> str:
    return "'" + value.replace("\\", "\\\\").replace("'", "''") + "'"
