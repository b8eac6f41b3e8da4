"""Samples the CPU time, memory and disk use of the server nodes on this host, and records their incidents."""

import asyncio
import contextlib
import itertools
import os
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from nobleflow.bench.history import HistoryWriter, IncidentRecord, ServerSample
from nobleflow.bench.host_sampler import HostSampler
from nobleflow.localcluster import Node
from nobleflow.localcluster.incidents import list_loop_stalls
from nobleflow.localcluster.process_tree import list_processes

SAMPLE_INTERVAL_SECONDS = 0.5
SCAN_INTERVAL_SAMPLES = 4
"""Listing processes and files is slow, so it is done once in this many samples."""


class MonitoredNode(NamedTuple):
    node: Node
    role: str
    data_directory: Path | None


class ServerMonitor:
    """A process that exits keeps the counters of its last sample."""

    def __init__(self, nodes: Sequence[MonitoredNode], host_index: int, history: HistoryWriter) -> None:
        self._nodes = nodes
        self._host_index = host_index
        self._history = history
        self._roles: dict[psutil.Process, str] = {}
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._written_bytes: dict[psutil.Process, int] = {}
        self._disk_bytes: dict[str, int] = {}
        self._host_sampler = HostSampler(host_index, [monitored.node.node_id for monitored in nodes])

    async def run(self, start_time: float) -> None:
        for sample_index in itertools.count():
            if sample_index % SCAN_INTERVAL_SAMPLES == 0:
                await asyncio.to_thread(self._scan_nodes)
            await asyncio.sleep(start_time + sample_index * SAMPLE_INTERVAL_SECONDS - time.monotonic())
            self._history.write_global_record(self._take_sample(time.monotonic() - start_time))
            if sample_index % SCAN_INTERVAL_SAMPLES == 0:
                self._history.write_global_record(self._host_sampler.take_sample(self._roles, start_time))

    def record_incidents(self, start_time: float) -> None:
        start_unix_time = time.time() + start_time - time.monotonic()
        for node, _, _ in self._nodes:
            stalls = list_loop_stalls(node.node_id, node.log_file)
            record = IncidentRecord(
                [replace(item, time=item.time - start_unix_time) for item in node.pop_unplanned_exits()],
                [replace(item, time=item.time - start_unix_time) for item in stalls if item.time > start_unix_time],
            )
            self._history.write_global_record(record)

    def _take_sample(self, now: float) -> ServerSample:
        for node, _, _ in self._nodes:
            node.poll_exit()
        sample = ServerSample(self._host_index, now, {}, {}, self._disk_bytes)
        for process, role in self._roles.items():
            # The I/O counters of a process that is exiting, or that has changed its user, cannot be read.
            with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                if process.is_running():
                    times = process.cpu_times()
                    self._cpu_seconds[process] = times.user + times.system
                    sample.max_rss_bytes[role] = max(sample.max_rss_bytes.get(role, 0), process.memory_info().rss)
                    self._written_bytes[process] = process.io_counters().write_bytes
            sample.cpu_seconds[role] = sample.cpu_seconds.get(role, 0) + self._cpu_seconds.get(process, 0)
            sample.written_bytes[role] = sample.written_bytes.get(role, 0) + self._written_bytes.get(process, 0)
        return sample

    def _scan_nodes(self) -> None:
        disk_bytes: Counter[str] = Counter()
        for node, role, data_directory in self._nodes:
            for process in list_processes(node.pid):
                with contextlib.suppress(psutil.NoSuchProcess):
                    self._roles[process] = _get_process_role(process, role)
            if data_directory is not None:
                disk_bytes[role] += _measure_disk_bytes(data_directory)
        self._disk_bytes = disk_bytes


def _get_process_role(process: psutil.Process, node_role: str) -> str:
    name = process.name()
    if name == "postgres":
        return "database"
    if name == "etcd" or any(Path(word).name == "patroni" for word in process.cmdline()[:4]):
        return "failover"
    return node_role


def _measure_disk_bytes(directory: Path) -> int:
    block_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                block_count += os.lstat(os.path.join(parent, name)).st_blocks
    return block_count * 512
