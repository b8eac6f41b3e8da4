"""Creates and measures the local database while its server is not running."""

import asyncio
import contextlib
import logging
import re
import shutil
import signal

from nobleflow.ledger.node.binaries import Command, find_postgres_directory, prepare_server_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.clone import CLONE_LABEL, STAGE_OPTION
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.ledger.node.history import (
    is_directory_empty,
    list_history_files,
    parse_wal_position,
    read_history,
    read_system_id,
    remove_later_timelines,
    remove_placeholders,
    truncate_history,
)
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.postgres_settings import NO_STANDBY_NAME, REPLAY_LIMITS, is_reserved_parameter
from nobleflow.ledger.node.recovery import DatabaseCopy, EmptyCopy, ReadableCopy, UnreadableCopy
from nobleflow.ledger.node.server_config import (
    LEDGER_USER,
    REPLICATION_USER,
    SUPERUSER,
    build_clone_command,
    build_dsn,
    build_postgres_parameters,
)
from nobleflow.ledger.node.wal_segments import complete_first_segment
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import replace_file, sync_path

STOP_TIMEOUT_SECONDS = 8.0
"""A server that takes longer to shut down is killed, and recovers at its next start."""

_END_OF_WAL_MESSAGE = b"waiting for WAL to become available"
_PAUSE_MESSAGE = b"recovery has paused"
_FOREIGN_TIMELINE_MESSAGE = "FATAL:  requested timeline"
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
        self._accept_single_copy()
        staging.replace(self._directory)
        sync_path(self._config.server_directory)
        self.reset_volatile_files()

    async def stage_clone(self, primary: Member) -> None:
        """Write a verified clone to the staging directory. Raises ServerError if `primary` fails meanwhile."""
        await self._launcher.run_tool([*build_clone_command(self._config, self._tls, [primary]), STAGE_OPTION])

    def reset_volatile_files(self) -> None:
        """Replace the files that are written without a sync, so that a power loss can garble them."""
        if self.find_refusal_reason():
            return
        (self._directory / "postmaster.pid").unlink(missing_ok=True)
        (self._directory / "postgresql.conf").write_text("")
        self._remove_reserved_settings()
        remove_placeholders(self._directory)
        # Every server starts as a standby, so that only a promotion lets it write, and on a timeline of its own.
        (self._directory / "standby.signal").touch()
        prepare_server_directory(self._directory)

    def _remove_reserved_settings(self) -> None:
        """A backup's postgresql.auto.conf could make the server follow another, stop early or promote itself."""
        path = self._directory / "postgresql.auto.conf"
        lines = path.read_text(errors="replace").splitlines(keepends=True) if path.exists() else []
        kept_lines = [line for line in lines if not is_reserved_parameter(re.split(r"[\s=]", line.strip().lower())[0])]
        if kept_lines != lines:
            replace_file(path, "".join(kept_lines).encode())

    async def measure(self) -> DatabaseCopy:
        """Find the end of the local WAL by replaying it as a standby that follows nobody."""
        if is_directory_empty(self._directory):
            return EmptyCopy()
        try:
            return await self._measure_database()
        except (ServerError, ValueError) as error:  # The latter is for a damaged history file.
            logger.error("database is unreadable", extra={"reason": str(error)})
            if _FOREIGN_TIMELINE_MESSAGE in str(error):
                # The WAL has passed the start of the newest timeline, so the database holds no commit of it.
                list_history_files(self._directory)[-1].unlink()
                return await self.measure()
            return UnreadableCopy(str(error)[-300:])

    def find_refusal_reason(self) -> str | None:
        """Return why the node must neither change nor start what the directory holds."""
        if read_system_id(self._directory) is None:
            return f"directory={self._directory} is not empty, but has no global/pg_control"
        if (self._directory / "recovery.signal").exists():
            return f"directory={self._directory} has recovery.signal; complete that recovery on a temporary server"
        return None

    async def _measure_database(self) -> ReadableCopy:
        if reason := self.find_refusal_reason():
            raise ServerError(reason)
        self.reset_volatile_files()
        await asyncio.to_thread(complete_first_segment, self._directory, await self.read_segment_bytes())
        label_file = self._directory / "backup_label"
        if label_file.exists() and f"LABEL: {CLONE_LABEL}\n" not in label_file.read_text():
            self._accept_single_copy()
        system_id, timeline, position = (await self._replay_and_identify()).split("|")[:3]
        history = truncate_history(read_history(self._directory), int(timeline))
        if history[-1].number != int(timeline):
            raise ServerError(f"the history file of {timeline=} is missing or empty")
        # A promotion would name a timeline that the database never reached as its parent.
        remove_later_timelines(self._directory, int(timeline))
        return ReadableCopy(system_id, int(timeline), parse_wal_position(position), history)

    def _accept_single_copy(self) -> None:
        self._config.single_copy_file.touch()
        sync_path(self._config.server_directory)

    async def _replay_and_identify(self) -> str:
        parameters = {
            **build_postgres_parameters(self._config, self._tls),
            **await self.read_replay_limits(),
            "config_file": "/dev/null",
            "synchronous_standby_names": NO_STANDBY_NAME,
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
                if _PAUSE_MESSAGE in line:  # The next attempt finds the primary's higher limit in pg_control.
                    raise ServerError(f"postgres paused its recovery: {log!r}")
            try:
                identification = await self._identify_system()
                await self._inspect_server()
                return identification
            finally:
                server.send_signal(signal.SIGINT)  # A fast shutdown, which waits for every replication client.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
                        await server.communicate()

    async def _inspect_server(self) -> None:
        """A subclass may query the server here, after it has replayed all its WAL."""

    async def read_replay_limits(self) -> dict[str, str]:
        """Return the limits of the primary that wrote the WAL, or this node's own where they are higher."""
        settings = dict(re.findall(r"^(\w+) setting: +(\d+)$", await self._read_control_data(), re.MULTILINE))
        return {
            name: str(max(int(settings.get(control_name, 0)), int(self._config.postgres_parameters.get(name, default))))
            for name, (control_name, default) in REPLAY_LIMITS.items()
        }

    async def read_segment_bytes(self) -> int:
        """A restored backup may have another size of WAL segments than the default."""
        return int(await self._read_control_value("Bytes per WAL segment"))

    async def read_redo_segment(self) -> str:
        """Return the name of the first WAL segment that the next start needs, unless the database is a backup."""
        return await self._read_control_value("Latest checkpoint's REDO WAL file")

    async def _read_control_value(self, name: str) -> str:
        if not (match := re.search(rf"^{name}: +(\w+)$", await self._read_control_data(), re.MULTILINE)):
            raise ServerError(f"the pg_control of directory={self._directory} has no {name=}")
        return match[1]

    async def _read_control_data(self) -> str:
        control_text, errors = await self._launcher.run_short_tool([self._binaries / "pg_controldata", self._directory])
        if not control_text or "CRC checksum" in control_text + errors:  # Releases differ in where they warn.
            raise ServerError(f"the pg_control of directory={self._directory} is unreadable: {errors[:200]}")
        return control_text

    async def _identify_system(self) -> str:
        """Retry briefly: the postmaster starts to accept connections shortly after recovery has become consistent."""
        dsn = build_dsn([self._config.member], self._tls, REPLICATION_USER, replication="true")
        command: Command = [
            self._binaries / "psql",
            "--no-psqlrc",
            "--no-align",
            "--tuples-only",
            "--command=IDENTIFY_SYSTEM",
            dsn,
        ]
        for _ in range(_CONNECT_ATTEMPT_COUNT - 1):
            try:
                return await self._launcher.run_tool(command)
            except ServerError:
                await asyncio.sleep(0.1)
        return await self._launcher.run_tool(command)
