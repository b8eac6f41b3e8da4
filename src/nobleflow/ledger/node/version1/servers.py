"""Runs etcd and Patroni behind the startup barrier, until the cluster version rises."""

import asyncio
import contextlib
import logging
import shutil
import signal
import sys
import time
from asyncio.subprocess import Process

import aiohttp
import psutil

from nobleflow.ledger.node.binaries import MissingExecutableError, prepare_server_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.damaged_pages import demote_damaged_primary
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.status import REQUEST_ERRORS, fetch_statuses
from nobleflow.ledger.node.version1.database import PatroniDatabase
from nobleflow.ledger.node.version1.etcd import EtcdClient, build_etcd_command, get_etcd_directory
from nobleflow.ledger.node.version1.formation import ELECTION_VERSION, find_restart_reason, may_stop_postgres
from nobleflow.ledger.node.version1.patroni_config import build_dynamic_configuration, write_patroni_configuration
from nobleflow.ledger.node.version1.patroni_state import ClusterState, create_cluster_state, read_cluster_state
from nobleflow.ledger.node.version1.repair import repair_stalled_standby
from nobleflow.ledger.node.version1.startup_barrier import StartupBarrier
from nobleflow.ledger.node.version1.watchdog import Watchdog
from nobleflow.network.version_file import load_cluster_version

_MONITOR_INTERVAL_SECONDS = 0.5
_VERSION_INTERVAL_SECONDS = 0.2
_STOP_POLL_SECONDS = 0.02
_STOP_TIMEOUT_SECONDS = 8.0
_SWITCHOVER_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


class PatroniServers:
    def __init__(
        self, config: NodeConfig, tls: TlsFiles, status: NodeStatus, launcher: Launcher, session: aiohttp.ClientSession
    ) -> None:
        self._config = config
        self._tls = tls
        self._status = status
        self._launcher = launcher
        self._session = session
        self._patroni: Process | None = None
        self._has_etcd = asyncio.Event()
        self._was_candidate = False
        shutil.rmtree(get_etcd_directory(config), ignore_errors=True)
        self._patroni_file = write_patroni_configuration(config, tls)
        prepare_server_directory(config.server_directory)

    async def run_until_upgrade(self) -> bool:
        """Return, with all servers stopped, whether the database holds all that this node has ever acknowledged."""
        status = self._status
        async with asyncio.TaskGroup() as group:
            etcd = group.create_task(self._run_etcd())
            patroni = group.create_task(self._run_patroni(EtcdClient(self._session, self._config.member)))
            await self._wait_for_upgrade()
            logger.info("leaving Patroni", extra={"role": status.role})
            etcd.cancel()
            await asyncio.wait([etcd])
            status.has_left_patroni = True
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                    while not may_stop_postgres(status, await fetch_statuses(self._session, self._config.peers)):
                        await asyncio.sleep(_STOP_POLL_SECONDS)
            await self._stop_postgres()
            patroni.cancel()
        status.role, status.is_patroni_running = "catching_up" if self._was_candidate else "waiting", False
        self._status.copy = self._status.formation = None
        self._status.has_primary_contact = self._status.has_stalled_primary = False
        shutil.rmtree(get_etcd_directory(self._config), ignore_errors=True)
        self._patroni_file.unlink()
        return self._was_candidate

    async def _wait_for_upgrade(self) -> None:
        status = self._status
        while True:
            peers = await fetch_statuses(self._session, self._config.peers)
            stored_version = load_cluster_version(self._config.data_directory)  # The service raises it.
            if max(item.cluster_version for item in (status, *peers.values())) >= ELECTION_VERSION:
                stored_version.raise_to(ELECTION_VERSION)
            status.cluster_version = stored_version.value
            if status.cluster_version >= ELECTION_VERSION:
                return
            await asyncio.sleep(_VERSION_INTERVAL_SECONDS)

    async def _stop_postgres(self) -> None:
        """Patroni's own shutdown would wait for etcd."""
        with contextlib.suppress(TimeoutError, psutil.NoSuchProcess):
            async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                for process in psutil.Process(self._patroni.pid).children() if self._patroni else ():
                    if process.name() == "postgres":
                        process.send_signal(signal.SIGINT)
                        while process.is_running():
                            await asyncio.sleep(_STOP_POLL_SECONDS)

    async def _run_etcd(self) -> None:
        config, tls, status, session = self._config, self._tls, self._status, self._session
        database = PatroniDatabase(config, tls, self._launcher, status)
        await StartupBarrier(config, status, session, database).wait_until_open()
        status.role, formation = "catching_up", status.formation
        try:
            command = build_etcd_command(config, tls, "".join(formation.attempt_ids) if formation else None)
        except MissingExecutableError as error:
            raise ServerError(f"cluster_version=1 needs etcd: {error}") from error
        etcd = EtcdClient(session, config.member)
        async with self._launcher.start_server(command) as server, asyncio.TaskGroup() as group:
            self._has_etcd.set()
            group.create_task(self._monitor_cluster(etcd))
            group.create_task(Watchdog(config, tls, status, session).run())
            group.create_task(repair_stalled_standby(config, status, session))
            group.create_task(demote_damaged_primary(config, tls, status, session, self._request_switchover))
            raise ServerError(f"etcd exited with code={await server.wait()}")

    async def _request_switchover(self) -> None:
        """It names no candidate: the other nodes would defer to one that has left the sync key meanwhile."""
        url, body = f"https://{self._config.member.patroni_address}/switchover", {"leader": self._config.member.name}
        async with asyncio.timeout(_SWITCHOVER_TIMEOUT_SECONDS), self._session.post(url, json=body) as response:
            logger.warning("switchover requested", extra={"response": await response.text()})

    async def _run_patroni(self, etcd: EtcdClient) -> None:
        await self._has_etcd.wait()
        while not await self._prepare_etcd(etcd):
            await asyncio.sleep(0.05)
        command = [sys.executable, "-m", "nobleflow.ledger.node.version1.patroni_main", str(self._patroni_file)]
        async with self._launcher.start_server(command) as self._patroni:
            self._status.is_patroni_running = True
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

    async def stop(self) -> None:
        patroni, self._patroni = self._patroni, None
        if patroni:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                patroni.terminate()
                async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                    await patroni.wait()

    async def _monitor_cluster(self, etcd: EtcdClient) -> None:
        seconds_without_quorum = 0.0
        while True:
            # The peers are read first: a node that was waiting then cannot be in a later state by its own merit.
            peers = await fetch_statuses(self._session, self._config.peers)
            start_time = time.monotonic()
            state = ClusterState()
            with contextlib.suppress(*REQUEST_ERRORS):
                state = await read_cluster_state(etcd, is_linearizable=True)
            self._was_candidate |= self._config.member.name in state.candidate_names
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
                raise ServerError(reason)
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
