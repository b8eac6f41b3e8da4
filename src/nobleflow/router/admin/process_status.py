"""What one process reports for /readyz, /metrics and /admin/status."""

import mmap
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from nobleflow.cluster.interface import MembershipView, ProcessLoad
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.journal.journal import Journal
from nobleflow.journal.statistics import JournalStatistics
from nobleflow.protocol.identifiers import ProcessId, SegmentId, count_routers
from nobleflow.protocol.secret_versions import SecretVersions
from nobleflow.router.admin.segment_copies import CopyState, list_copy_states
from nobleflow.streams.metrics import StreamMetrics

DRAIN_CHECK = "not_draining"
PROCESSES_CHECK = "processes"
"""Fails while a process of the router does not answer."""


class RuntimeMetrics(Struct, kw_only=True):
    cpu_utilization: float
    cpu_seconds: float
    resident_bytes: int
    loop_stall_seconds: dict[str, float]
    client_connection_count: int
    worker_connection_count: int
    has_had_workers: bool
    old_credential_worker_count: int
    certificate_expiry_times: dict[str, float]
    worker_rejection_count: int
    connection_drop_counts: dict[str, int]
    excess_work_seconds: float
    quarantine_counts: dict[str, int]
    peer_link_count: int
    alive_peer_count: int
    dead_peer_count: int
    ledger_outage_seconds: float
    dropped_log_record_count: int
    ledger_rollback_count: int = 0
    served_models: list[str] = []
    """The configured models that have had a worker on any router."""
    moderation_counts: dict[str, int] = {}
    is_moderation_failing: bool = False
    accepted_moderation_headers: dict[str, str] = {}


class SegmentHealth(Struct):
    copy_states: dict[SegmentId, CopyState]
    degraded_ids: list[SegmentId]
    """Open or closed segments that have fewer than three live routers as members, by this process's own view."""


class ProcessStatus(Struct, kw_only=True, tag=True):
    process_count: int
    """Of the whole router, with the processes that only keep their segments."""
    failed_checks: list[str]
    secret_versions: SecretVersions | None = None
    shared_settings: dict[str, str] = {}
    """The JSON value of each setting that must be equal on all routers."""
    config_error: str = ""
    restart_settings: list[str] = []
    ledger_id: str = ""
    load: ProcessLoad
    streams: StreamMetrics
    journal: JournalStatistics
    segments: SegmentHealth
    runtime: RuntimeMetrics


def build_segment_health(
    journal: Journal, process_id: ProcessId, membership: MembershipView, queried_ids: Iterable[SegmentId]
) -> SegmentHealth:
    alive_ids = {process_id, *(peer.info.process_id for peer in membership.list_peers() if peer.is_alive)}
    return SegmentHealth(
        list_copy_states(journal, queried_ids),
        [
            segment_id
            for segment_id in journal.list_open_segments() + journal.list_closed_segments()
            if count_routers(alive_ids.intersection(journal.find_members(segment_id))) < REPLICA_COUNT
        ],
    )


def read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
