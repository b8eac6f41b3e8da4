"""Reads the operating system's counters of CPU time, disks and packets."""

import contextlib
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import psutil

from nobleflow.bench.history import HostSample

CPU_STATES = ("user", "nice", "system", "irq", "softirq", "iowait", "steal", "idle")


class HostSampler:
    def __init__(self, host_index: int, node_ids: list[str]) -> None:
        self._host_index = host_index
        self._node_ids = node_ids
        self._server_cpus: set[int] | None = None
        """Fixed at the first sample, so that the counters stay cumulative while a node is down."""
        self._run_queue_seconds: dict[psutil.Process, float] = {}

    def take_sample(self, server_processes: Iterable[psutil.Process], start_time: float) -> HostSample:
        usable_cpus: set[int] = set()
        for process in server_processes:
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                usable_cpus.update(process.cpu_affinity())
                self._run_queue_seconds[process] = _read_run_queue_seconds(process.pid)
        if self._server_cpus is None:
            self._server_cpus = usable_cpus
        cpu_seconds: dict[str, Counter[str]] = {"servers": Counter(), "other": Counter()}
        for cpu, times in enumerate(psutil.cpu_times(percpu=True)):
            group = "servers" if cpu in self._server_cpus else "other"
            cpu_seconds[group].update({state: getattr(times, state) for state in CPU_STATES})
        disks = psutil.disk_io_counters(perdisk=True).values()
        return HostSample(
            self._host_index,
            time.monotonic() - start_time,
            self._node_ids,
            {group: dict(seconds) for group, seconds in cpu_seconds.items()},
            sum(self._run_queue_seconds.values()),
            max((disk.busy_time for disk in disks), default=0) / 1000,
            {
                name: (counts.packets_sent, counts.packets_recv, counts.dropin + counts.dropout)
                for name, counts in psutil.net_io_counters(pernic=True).items()
            },
        )


def _read_run_queue_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
