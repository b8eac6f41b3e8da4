"""A node: one command, and every process that it starts."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import ClassVar, NamedTuple

import psutil

from nobleflow.localcluster.cleanup_process import CleanupProcess
from nobleflow.localcluster.disk import Disk
from nobleflow.localcluster.incidents import UnplannedExit, list_child_exits
from nobleflow.localcluster.process_tree import freeze_processes, has_exited, list_processes, signal_processes
from nobleflow.protocol.worker import WORKER_PATH

_EXIT_POLL_INTERVAL_SECONDS = 0.01
_EXIT_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGKILL)
_PEEK_EXIT_OPTIONS = os.WEXITED | os.WNOHANG | os.WNOWAIT


class Usage(NamedTuple):
    cpu_seconds: float
    """User and system time of all processes, over all starts of the node."""
    rss_bytes: int


@dataclass(kw_only=True, eq=False)
class Node:
    kind: ClassVar[str]

    node_id: str
    command: list[str] = field(repr=False)
    log_file: Path = field(repr=False)
    cleanup_process: CleanupProcess = field(repr=False)

    def __post_init__(self) -> None:
        self.is_paused = False
        self._leader: subprocess.Popen[bytes] | None = None
        self._exiting_processes: list[psutil.Process] = []
        self._measured_processes: list[psutil.Process] = []
        self._is_exit_accounted_for = True
        self._leader_exits: list[UnplannedExit] = []
        self._acknowledged_exits: list[UnplannedExit] = []
        self._log_offset = 0
        self._earlier_cpu_seconds = 0.0
        self._cpu_seconds = 0.0

    @property
    def pid(self) -> int:
        """The leader of the node's process group, as of the last start."""
        assert self._leader is not None, f"node_id={self.node_id} was never started"
        return self._leader.pid

    @property
    def was_started(self) -> bool:
        return self._leader is not None

    @property
    def is_running(self) -> bool:
        """Also true while the node is paused."""
        return not self._exiting_processes and not self._has_leader_exited()

    def start(self, command_prefix: Sequence[str] = ()) -> None:
        """`command_prefix` must execute the command in its own process, as nsenter and taskset do."""
        assert not self._owns_process_group(), f"node_id={self.node_id}: wait_for_exit must precede another start"
        # Settings meant for the user's own deployment must not reach these nodes.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("NOBLEFLOW_")}
        # An installed package has bytecode. Without it, every start of a router takes 0.4 s longer.
        environment.pop("PYTHONDONTWRITEBYTECODE", None)
        with self.log_file.open("ab") as log:
            self._log_offset = log.tell()
            self._leader = subprocess.Popen(
                [*command_prefix, *self.command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )
        self.cleanup_process.add_process_group(self.pid)
        self._is_exit_accounted_for = False
        self._earlier_cpu_seconds = self._cpu_seconds
        self.is_paused = False

    def pause(self) -> None:
        if self.is_running:
            freeze_processes(self.pid)
            self.is_paused = True

    def resume(self) -> None:
        if self.is_running:
            signal_processes(list_processes(self.pid), signal.SIGCONT)
            self.is_paused = False

    def kill(self) -> None:
        """Send SIGKILL. All processes are stopped first, so that none of them reacts to the death of another."""
        if self._owns_process_group():
            self.poll_exit()
            self._is_exit_accounted_for = True
            processes = freeze_processes(self.pid)
            self._measure_usage(processes)
            signal_processes(processes, signal.SIGKILL)
            self._exiting_processes += processes
            self.is_paused = False

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal only the leader of the process group, as a service manager does."""
        if self.is_running:
            self._is_exit_accounted_for |= signal_number in _EXIT_SIGNALS
            os.kill(self.pid, signal_number)

    def poll_exit(self) -> None:
        """Record the time of the leader's exit, unless `kill` or `send_signal` asked for it."""
        if not self._is_exit_accounted_for and (status := os.waitid(os.P_PID, self.pid, _PEEK_EXIT_OPTIONS)):
            self._is_exit_accounted_for = True
            exit_code = status.si_status if status.si_code == os.CLD_EXITED else -status.si_status
            self._leader_exits.append(UnplannedExit(self.node_id, time.time(), "main", exit_code))

    def pop_unplanned_exits(self) -> list[UnplannedExit]:
        """Return each unplanned exit of the leader or of a child once, over all starts of the node."""
        self.poll_exit()
        exits = self._leader_exits + list_child_exits(self.node_id, self.log_file) if self.was_started else []
        new_exits = [item for item in exits if item not in self._acknowledged_exits]
        self._acknowledged_exits = exits
        return new_exits

    async def wait_for_exit(self) -> int:
        """Return the leader's exit code once all processes are gone. Those that outlive the leader are killed."""
        assert self._leader is not None, f"node_id={self.node_id} was never started"
        leader = self._leader
        while leader is self._leader and not self._has_leader_exited():
            await asyncio.sleep(_EXIT_POLL_INTERVAL_SECONDS)
        if leader.returncode is None:
            self.kill()
            self.cleanup_process.remove_process_group(leader.pid)
            leader.wait()
        while not all(map(has_exited, self._exiting_processes)):
            await asyncio.sleep(_EXIT_POLL_INTERVAL_SECONDS)
        self._exiting_processes = []
        return leader.wait()

    def read_usage(self) -> Usage:
        return self._measure_usage(list_processes(self.pid) if self.is_running else [])

    def read_log(self) -> str:
        """Return the standard output and error since the last start."""
        with self.log_file.open("rb") as log:
            log.seek(self._log_offset)
            return log.read().decode(errors="replace")

    def read_log_tail(self, line_count: int = 30) -> str:
        return "\n".join(self.read_log().splitlines()[-line_count:])

    def build_description(self) -> dict[str, object]:
        """Return the node's entry in cluster.json."""
        return {"id": self.node_id, "pid": self.pid, "command": self.command, "log_file": str(self.log_file)}

    def _owns_process_group(self) -> bool:
        """Only `wait_for_exit` reaps the leader. Until then no other process can get its id, so signals are safe."""
        return self._leader is not None and self._leader.returncode is None

    def _has_leader_exited(self) -> bool:
        return not self._owns_process_group() or bool(os.waitid(os.P_PID, self.pid, _PEEK_EXIT_OPTIONS))

    def _measure_usage(self, processes: list[psutil.Process]) -> Usage:
        self._measured_processes = processes
        cpu_seconds, rss_bytes = self._earlier_cpu_seconds, 0
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                cpu_seconds += times.user + times.system + times.children_user + times.children_system
                rss_bytes += process.memory_info().rss
        self._cpu_seconds = max(self._cpu_seconds, cpu_seconds)
        return Usage(self._cpu_seconds, rss_bytes)


@dataclass(kw_only=True, eq=False)
class WorkerNode(Node):
    kind = "worker"


@dataclass(kw_only=True, eq=False)
class ServerNode(Node):
    host: str
    port: int
    disk: Disk = field(repr=False)

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def data_directory(self) -> Path:
        return self.disk.data_directory

    def build_description(self) -> dict[str, object]:
        return super().build_description() | {"address": self.address, "data_dir": str(self.data_directory)}


@dataclass(kw_only=True, eq=False)
class LedgerNode(ServerNode):
    kind = "ledger"


@dataclass(kw_only=True, eq=False)
class RouterNode(ServerNode):
    kind = "router"

    worker_port: int
    peer_port: int
    has_tls: bool

    @property
    def url(self) -> str:
        return f"{'https' if self.has_tls else 'http'}://{self.address}"

    @property
    def worker_url(self) -> str:
        return f"{'wss' if self.has_tls else 'ws'}://{self.host}:{self.worker_port}{WORKER_PATH}"

    @property
    def peer_address(self) -> str:
        return f"{self.host}:{self.peer_port}"

    def kill(self) -> None:
        """A router is one process group, so it needs no freeze, whose duration would add to its streams' stalls."""
        if self.is_running:
            self._measure_usage(self._measured_processes)
            self._is_exit_accounted_for = True
            os.killpg(self.pid, signal.SIGKILL)
        super().kill()

    def build_description(self) -> dict[str, object]:
        return super().build_description() | {"url": self.url, "worker_url": self.worker_url}
