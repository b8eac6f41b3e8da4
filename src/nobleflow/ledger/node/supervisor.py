"""Runs one ledger node: the ledger service, and behind the startup barrier etcd, Patroni and PostgreSQL."""

import asyncio
import contextlib
import logging
import shutil
import signal
import sys
import time
from asyncio.subprocess import Process
from secrets import token_hex

import aiohttp

from nobleflow.ledger.node.binaries import prepare_server_directory
from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.damaged_pages import demote_damaged_primary, load_damage_mark
from nobleflow.ledger.node.database import LocalDatabase
from nobleflow.ledger.node.etcd import EtcdClient, build_etcd_command
from nobleflow.ledger.node.launcher import Launcher, ServerError, lock_directory
from nobleflow.ledger.node.patroni_state import ClusterState, create_cluster_state, read_cluster_state
from nobleflow.ledger.node.recovery import NodeStatus, find_restart_reason
from nobleflow.ledger.node.repair import repair_stalled_standby
from nobleflow.ledger.node.rotation import SecretRotation
from nobleflow.ledger.node.server_config import (
    build_dynamic_configuration,
    write_server_configuration,
)
from nobleflow.ledger.node.service_process import ServiceProcess
from nobleflow.ledger.node.startup_barrier import StartupBarrier
from nobleflow.ledger.node.status import REQUEST_ERRORS, create_session, fetch_statuses, serve_status
from nobleflow.ledger.node.subreaper import adopt_orphans, kill_descendants
from nobleflow.ledger.node.watchdog import Watchdog

_MONITOR_INTERVAL_SECONDS = 0.5
_RESTART_DELAY_SECONDS = 0.2
_STOP_TIMEOUT_SECONDS = 8.0
_MIN_FREE_BYTES = 16 * 2**20  # One WAL segment.
_MIN_FREE_BYTES_TO_JOIN = 192 * 2**20  # A new etcd member allocates 128 MiB, which each restart frees again.

logger = logging.getLogger(__name__)


class RestartRequiredError(Exception):
    """The servers must be killed and the node must pass the startup barrier again."""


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
        while not stop_requested.is_set():
            try:
                await Attempt(config, rotation, launcher).run(stop_requested)
            except ExceptionGroup as errors:
                # Also after an unexpected error: a restart is always safe, and an exit can stop the other two nodes.
                _, unexpected = errors.split((RestartRequiredError, ServerError))
                logger.warning("restarting the servers", extra={"reason": _describe_error(errors)}, exc_info=unexpected)
                await asyncio.sleep(_RESTART_DELAY_SECONDS)
            finally:
                kill_descendants()  # A subreaper that was killed leaves PostgreSQL running.


def _describe_error(error: BaseException) -> str:
    return _describe_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)


class Attempt:
    """One passage through the startup barrier, and the life of the servers that follows it."""

    def __init__(self, config: NodeConfig, rotation: SecretRotation, launcher: Launcher) -> None:
        self._config = config
        self._rotation = rotation
        self._launcher = launcher
        self._status = NodeStatus(attempt_id=token_hex(8), member_names=tuple(member.name for member in config.members))
        self._patroni: Process | None = None

        config.server_directory.mkdir(mode=0o700, exist_ok=True)
        shutil.rmtree(config.etcd_directory, ignore_errors=True)
        shutil.rmtree(config.staging_directory, ignore_errors=True)
        self._status.has_damaged_page = load_damage_mark(config)
        self._tls = write_certificates(config.tls_directory, rotation.get_ledger_secrets(), config.member.host)
        self._patroni_file = write_server_configuration(config, self._tls)
        self._service = ServiceProcess(config, self._tls, self._status)
        self._database = LocalDatabase(config, self._tls, launcher)
        self._database.reset_volatile_files()
        prepare_server_directory(config.server_directory)

    async def run(self, stop_requested: asyncio.Event) -> None:
        """Return after a clean shutdown, because of `stop_requested` or to load new certificates."""
        await self._database.validate_parameters()
        async with (
            create_session(self._tls) as session,
            serve_status(self._config.member, self._tls, self._status),
            asyncio.TaskGroup() as group,
        ):
            stop_conditions = [
                group.create_task(stop_requested.wait()),
                group.create_task(self._rotation.wait_for_next_step(self._status, session)),
            ]
            tasks = [
                group.create_task(self._service.run()),
                group.create_task(self._run_servers(session)),
            ]
            await asyncio.wait(stop_conditions, return_when=asyncio.FIRST_COMPLETED)
            logger.info("stopping the servers", extra={"reason": "signal" if stop_requested.is_set() else "rotation"})
            await self._stop_patroni()
            for task in (*stop_conditions, *tasks):
                task.cancel()

    def _find_local_fault(self, min_free_bytes: int) -> str | None:
        """Return why this node could not serve as the primary. It then stays out of the cluster, like a crashed one."""
        if (free_bytes := shutil.disk_usage(self._config.server_directory).free) < min_free_bytes:
            return f"data_dir={self._config.data_directory} has {free_bytes=}, less than {min_free_bytes}"
        return None if self._service.is_startable else "the ledger service is not listening"

    async def _run_servers(self, session: aiohttp.ClientSession) -> None:
        while reason := self._find_local_fault(_MIN_FREE_BYTES_TO_JOIN):
            self._status.waiting_reason = reason
            await asyncio.sleep(0.05)
        await StartupBarrier(self._config, self._status, session, self._database).wait_until_open()
        self._status.role = "catching_up"
        formation = self._status.formation
        command = build_etcd_command(self._config, self._tls, "".join(formation.attempt_ids) if formation else None)
        etcd = EtcdClient(session, self._config.member)
        async with self._launcher.start_server(command) as server, asyncio.TaskGroup() as group:
            group.create_task(self._run_patroni(etcd))
            group.create_task(self._monitor_cluster(session, etcd))
            group.create_task(Watchdog(self._config, self._tls, self._status, session).run())
            group.create_task(repair_stalled_standby(self._config, self._status, session))
            group.create_task(demote_damaged_primary(self._config, self._tls, self._status, session))
            raise ServerError(f"etcd exited with code={await server.wait()}")

    async def _run_patroni(self, etcd: EtcdClient) -> None:
        while not await self._prepare_etcd(etcd):
            await asyncio.sleep(0.05)
        command = [sys.executable, "-m", "nobleflow.ledger.node.patroni_main", str(self._patroni_file)]
        async with self._launcher.start_server(command) as self._patroni:
            exit_code = await self._patroni.wait()
            if self._patroni is not None:
                raise ServerError(f"Patroni exited with code={exit_code}")

    async def _prepare_etcd(self, etcd: EtcdClient) -> bool:
        """Return whether Patroni may start. It reads the local member without a quorum, so that must be current."""
        with contextlib.suppress(*REQUEST_ERRORS):
            if self._status.formation:
                await create_cluster_state(etcd, self._status.formation, build_dynamic_configuration())
            await read_cluster_state(etcd, is_linearizable=True)
            return await etcd.has_cluster_version()
        return False

    async def _stop_patroni(self) -> None:
        patroni, self._patroni = self._patroni, None
        if patroni:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                patroni.terminate()
                async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                    await patroni.wait()

    async def _monitor_cluster(self, session: aiohttp.ClientSession, etcd: EtcdClient) -> None:
        seconds_without_quorum = 0.0
        while True:
            if fault := self._find_local_fault(_MIN_FREE_BYTES):
                raise RestartRequiredError(fault)
            # The peers are read first: a node that was waiting then cannot be in a later state by its own merit.
            peers = await fetch_statuses(session, self._config.peers)
            start_time = time.monotonic()
            state = ClusterState()
            with contextlib.suppress(*REQUEST_ERRORS):
                state = await read_cluster_state(etcd, is_linearizable=True)
            if state.standby_names:
                self._config.single_copy_file.unlink(missing_ok=True)
            if (role := state.get_role(self._config.member.name)) != self._status.role:
                logger.info("role changed", extra={"role": role})
                self._status.role = role
            has_both_peers = len(peers) == len(self._config.peers)
            self._status.has_silent_peer = not has_both_peers
            if state.system_id or not has_both_peers:
                seconds_without_quorum = 0.0
            else:
                seconds_without_quorum += min(time.monotonic() - start_time, 1.0) + _MONITOR_INTERVAL_SECONDS
            if has_both_peers and (
                reason := find_restart_reason(self._status, peers, state.candidate_names, seconds_without_quorum)
            ):
                raise RestartRequiredError(reason)
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
