"""Runs one ledger node: the ledger service, PostgreSQL and its replication."""

import asyncio
import contextlib
import errno
import logging
import shutil
import signal
from secrets import token_hex

import aiohttp

from nobleflow.ledger.node.binaries import prepare_server_directory
from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.damaged_pages import load_damage_mark
from nobleflow.ledger.node.database import LocalDatabase
from nobleflow.ledger.node.launcher import Launcher, ServerError, lock_directory
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.replication import Replication
from nobleflow.ledger.node.rotation import SecretRotation
from nobleflow.ledger.node.server_config import write_access_rules
from nobleflow.ledger.node.service_process import ServiceProcess
from nobleflow.ledger.node.status import HeartbeatFeed, create_session, serve_status
from nobleflow.ledger.node.subreaper import adopt_orphans, kill_descendants
from nobleflow.ledger.node.version1.formation import ELECTION_VERSION
from nobleflow.ledger.node.version1.servers import PatroniServers
from nobleflow.ledger.node.wal_archive import (
    archive_retained_files,
    free_wal_space,
    maintain_free_space,
    monitor_archive,
)
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.version_file import load_cluster_version

_MONITOR_INTERVAL_SECONDS = 0.5
_RESTART_DELAY_SECONDS = 0.2
_FULL_DISK_DELAY_SECONDS = 2.0
_MIN_FREE_BYTES = 16 * 2**20  # One WAL segment.
_MIN_FREE_BYTES_TO_JOIN = 192 * 2**20  # The margin keeps a node from leaving again at once.

logger = logging.getLogger(__name__)


async def run_node(config: NodeConfig) -> None:
    """Run until SIGTERM or SIGINT. A second signal skips the clean shutdown of PostgreSQL."""
    rotation = SecretRotation(config)
    stop_requested = asyncio.Event()
    loop = asyncio.get_running_loop()

    def request_stop() -> None:
        stop_requested.set()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.remove_signal_handler(signal_number)

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, request_stop)

    adopt_orphans()
    with lock_directory(config.data_directory) as lock_descriptor:
        launcher = Launcher(config, lock_descriptor)
        accepted_files = AcceptedFiles.create_empty()  # It outlives each attempt, so none installs a refused renewal.
        while not stop_requested.is_set():
            try:
                await Attempt(config, rotation, launcher, accepted_files).run(stop_requested)
            except ExceptionGroup as errors:
                # Also after an unexpected error: a restart is always safe, and an exit can stop the other two nodes.
                _, unexpected = errors.split(ServerError)
                logger.warning("restarting the servers", extra={"reason": _describe_error(errors)}, exc_info=unexpected)
                await asyncio.sleep(_RESTART_DELAY_SECONDS)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                logger.error("the disk has no space for the node's certificates", extra={"reason": str(error)})
                await asyncio.sleep(_FULL_DISK_DELAY_SECONDS)
            finally:
                kill_descendants()  # A subreaper that was killed leaves PostgreSQL running.


def _describe_error(error: BaseException) -> str:
    return _describe_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)


class Attempt:
    """One life of the node. It knows nothing of the previous one but what the peers tell it."""

    def __init__(
        self, config: NodeConfig, rotation: SecretRotation, launcher: Launcher, accepted_files: AcceptedFiles
    ) -> None:
        self._config = config
        self._rotation = rotation
        self._launcher = launcher
        self._status = NodeStatus(attempt_id=token_hex(8), member_names=tuple(member.name for member in config.members))
        self._status.cluster_version = load_cluster_version(config.data_directory).value
        self._servers: PatroniServers | Replication | None = None

        config.server_directory.mkdir(mode=0o700, exist_ok=True)
        shutil.rmtree(config.staging_directory, ignore_errors=True)
        self._status.has_damaged_page = load_damage_mark(config)
        self._tls = write_certificates(config.tls_directory, rotation.get_ledger_secrets(), config.member.host)
        write_access_rules(config, self._tls)
        self._service = ServiceProcess(config, self._tls, self._status, accepted_files)
        self._database = LocalDatabase(config, self._tls, launcher)
        prepare_server_directory(config.server_directory)

    async def run(self, stop_requested: asyncio.Event) -> None:
        """Return after a clean shutdown, because of `stop_requested` or to load new certificates."""
        await self._database.validate_parameters()
        async with (
            # The exit of the last server would orphan the process group. If one of its processes is stopped then, the
            # kernel sends SIGHUP to all of them.
            self._launcher.start_server(["sleep", "infinity"]),
            create_session(self._tls) as session,
            serve_status(self._config.member, self._tls, self._status) as feed,
            asyncio.TaskGroup() as group,
        ):
            stop_conditions = [
                group.create_task(stop_requested.wait()),
                group.create_task(self._rotation.wait_for_next_step(self._status, session)),
            ]
            tasks = [
                group.create_task(self._service.run()),
                group.create_task(self._run_servers(session, feed)),
                group.create_task(self._monitor_local_faults()),
                group.create_task(monitor_archive(self._config, self._status)),
                group.create_task(archive_retained_files(self._config, self._launcher)),
                group.create_task(maintain_free_space(self._config, self._database, self._has_low_disk_space)),
            ]
            await asyncio.wait(stop_conditions, return_when=asyncio.FIRST_COMPLETED)
            logger.info("stopping the servers", extra={"reason": "signal" if stop_requested.is_set() else "rotation"})
            if self._servers:
                await self._servers.stop()
            for task in (*stop_conditions, *tasks):
                task.cancel()

    def _find_local_fault(self, min_free_bytes: int) -> str | None:
        """Return why this node could not serve as the primary. It then stays out of the cluster, like a crashed one."""
        if (free_bytes := shutil.disk_usage(self._config.server_directory).free) < min_free_bytes:
            return f"data_dir={self._config.data_directory} has {free_bytes=}, less than {min_free_bytes}"
        return None if self._service.is_startable else "the ledger service is not listening"

    def _has_low_disk_space(self) -> bool:
        return shutil.disk_usage(self._config.server_directory).free < _MIN_FREE_BYTES_TO_JOIN

    async def _run_servers(self, session: aiohttp.ClientSession, feed: HeartbeatFeed) -> None:
        """Nothing writes to the database's directory until the disk has space."""
        async with asyncio.TaskGroup() as group:
            task = group.create_task(
                free_wal_space(self._config, self._launcher, self._database, self._has_low_disk_space)
            )
            while reason := self._find_local_fault(_MIN_FREE_BYTES_TO_JOIN):
                self._status.waiting_reason = reason
                await asyncio.sleep(0.05)
            task.cancel()
        has_own_commits = False
        if self._status.cluster_version < ELECTION_VERSION:
            with contextlib.suppress(ValueError):  # The measurement reports a damaged history file.
                self._database.reset_volatile_files()
            self._servers = PatroniServers(self._config, self._tls, self._status, self._launcher, session)
            has_own_commits = await self._servers.run_until_upgrade()
        self._status.has_left_patroni = True
        self._servers = Replication(
            self._config, self._tls, self._status, self._launcher, session, feed, has_own_commits=has_own_commits
        )
        await self._servers.run()

    async def _monitor_local_faults(self) -> None:
        while not (self._servers and (fault := self._find_local_fault(_MIN_FREE_BYTES))):
            self._status.has_low_disk_space = self._has_low_disk_space()
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
        raise ServerError(fault)
