"""What one process reports for /readyz, /metrics and /admin/status."""

import mmap
from pathlib import Path

from msgspec import Struct

from nobleflow.cluster.interface import ProcessLoad
from nobleflow.journal.statistics import JournalStatistics
from nobleflow.streams.metrics import StreamMetrics

DRAIN_CHECK = "not_draining"
PROCESSES_CHECK = "processes"
"""Fails while a process of the router does not answer."""


class RuntimeMetrics(Struct, kw_only=True):
    cpu_utilization: float
    cpu_seconds: float
    resident_bytes: int
    max_collection_seconds: float
    client_connection_count: int
    worker_connection_count: int
    worker_rejection_count: int
    peer_link_count: int
    alive_peer_count: int
    dead_peer_count: int
    ledger_outage_seconds: float
    dropped_log_record_count: int


class ProcessStatus(Struct, kw_only=True, tag=True):
    process_count: int
    """Of the whole router."""
    failed_checks: list[str]
    load: ProcessLoad
    streams: StreamMetrics
    journal: JournalStatistics
    runtime: RuntimeMetrics


def read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
