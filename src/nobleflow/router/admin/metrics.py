"""The Prometheus metrics of a router. Each sample has a `process` label, so a restart resets only its own counters."""

import itertools
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from nobleflow.api.moderation.interface import OUTCOMES
from nobleflow.journal.statistics import COMMIT_DURATION_BOUNDS_SECONDS
from nobleflow.protocol.errors import ErrorCode
from nobleflow.protocol.streams import DoneReason, InterruptionReason
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.streams.metrics import STALL_BUCKET_SECONDS

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@dataclass(frozen=True, slots=True)
class Definition:
    """A counter if the name ends in `_total`, a histogram if it has `bounds`, and otherwise a gauge."""

    name: str
    description: str
    get_value: Callable[[ProcessStatus], Any]
    """Returns a mapping from label value to number if `label` is set."""
    label: str = ""
    bounds: Sequence[float] = ()
    label_values: Sequence[str] = ()
    """Exported from the start, as 0. Prometheus does not count the first value of a series as an increase."""


def _map_pools(field_name: str) -> Callable[[ProcessStatus], Mapping[str, int]]:
    return lambda status: {model: getattr(pool, field_name) for model, pool in status.load.pools.items()}


METRIC_DEFINITIONS = (
    Definition("process_ready", "1 if every readiness check passes.", lambda status: not status.failed_checks),
    Definition(
        "process_failed_check",
        "1 for each failed readiness check.",
        lambda status: dict.fromkeys(status.failed_checks, 1),
        label="check",
    ),
    Definition(
        "config_reload_failed",
        "1 while the configuration file or a vocabulary file cannot be applied.",
        lambda status: bool(status.config_error),
    ),
    Definition(
        "config_restart_required",
        "1 for each changed setting that applies only after a restart.",
        lambda status: dict.fromkeys(status.restart_settings, 1),
        label="setting",
    ),
    Definition("process_cpu_seconds_total", "CPU time of all threads.", lambda status: status.runtime.cpu_seconds),
    Definition("process_busy_ratio", "Busy share of the event loop.", lambda status: status.runtime.cpu_utilization),
    Definition(
        "process_shed_ratio",
        "Share of new clients that went to less busy processes.",
        lambda status: status.load.mean_shed_share,
    ),
    Definition("process_resident_bytes", "Resident memory.", lambda status: status.runtime.resident_bytes),
    Definition(
        "process_loop_stall_seconds_total",
        "Time in stalls of the event loop of at least 0.1 s.",
        lambda status: status.runtime.loop_stall_seconds,
        label="cause",
    ),
    Definition(
        "log_records_dropped_total",
        "Records dropped while stderr was blocked or failed.",
        lambda status: status.runtime.dropped_log_record_count,
    ),
    Definition(
        "certificate_expiry_timestamp_seconds",
        "When this router's file, or a ledger address's certificate, expires; 0 if the latter is not valid.",
        lambda status: status.runtime.certificate_expiry_times,
        label="certificate",
    ),
    Definition(
        "worker_old_credentials",
        "Connected workers that rely on the old signing secret.",
        lambda status: status.runtime.old_credential_worker_count,
    ),
    Definition("client_connections", "Open client connections.", lambda status: status.runtime.client_connection_count),
    Definition(
        "connections_dropped_total",
        "Connections that a full port evicted or refused, or whose input waited for 4 s (queue_timeout).",
        lambda status: status.runtime.connection_drop_counts,
        label="reason",
    ),
    Definition(
        "connections_excess_cpu_seconds_total",
        "CPU time for source addresses and credentials that were over their share.",
        lambda status: status.runtime.excess_work_seconds,
    ),
    Definition(
        "moderation_checks_total",
        "Prompts that needed the moderation service's verdict.",
        lambda status: status.runtime.moderation_counts,
        label="outcome",
        label_values=OUTCOMES,
    ),
    Definition("stream_open", "Open streams that this process leads.", lambda status: status.load.stream_count),
    Definition("stream_accepted_total", "Accepted streams.", lambda status: status.streams.accepted_stream_count),
    Definition(
        "stream_refused_total",
        "Refused requests for a stream.",
        lambda status: status.streams.refusal_counts,
        label="code",
        label_values=get_args(ErrorCode),
    ),
    Definition(
        "stream_ended_total",
        "Ended streams.",
        lambda status: status.streams.end_counts,
        label="reason",
        label_values=(*get_args(DoneReason), *get_args(InterruptionReason)),
    ),
    Definition("stream_tokens_total", "Delivered tokens.", lambda status: status.streams.delivered_token_count),
    Definition(
        "stream_prompt_tokens_total",
        "Prompt tokens of ended streams.",
        lambda status: status.streams.prompt_token_count,
    ),
    Definition(
        "stream_cached_prompt_tokens_total",
        "Those that came from a worker's cache.",
        lambda status: status.streams.cached_prompt_token_count,
    ),
    Definition(
        "stream_handoffs_total", "Replaced workers.", lambda status: status.streams.handoff_counts, label="cause"
    ),
    Definition(
        "stream_invalid_outputs_total",
        "Workers replaced for output that cannot be true.",
        lambda status: status.streams.invalid_output_counts,
        label="violation",
    ),
    Definition(
        "stream_takeovers_total", "Takeovers from another router.", lambda status: status.streams.takeover_count
    ),
    Definition(
        "stream_stall_seconds",
        "Each ended stream's longest wait between two tokens. An interruption is infinite.",
        lambda status: status.streams.stall,
        bounds=STALL_BUCKET_SECONDS,
    ),
    Definition(
        "stream_handoff_stall_seconds",
        "The longest wait between two tokens of each ended stream that lost a worker.",
        lambda status: status.streams.handoff_stall,
        bounds=STALL_BUCKET_SECONDS,
    ),
    Definition(
        "stream_duration_seconds_total",
        "Time from acceptance to the last token of the streams that ended with stop or length.",
        lambda status: status.streams.completed_stream_seconds,
    ),
    Definition(
        "stream_first_token_seconds",
        "Time to the first token.",
        lambda status: status.streams.first_token,
        bounds=STALL_BUCKET_SECONDS,
    ),
    Definition(
        "worker_connections",
        "Open worker connections, without spare ones.",
        lambda status: status.runtime.worker_connection_count,
    ),
    Definition(
        "worker_rejections_total",
        "Connections closed for an invalid frame or a limit.",
        lambda status: status.runtime.worker_rejection_count,
    ),
    Definition(
        "worker_quarantines_total",
        "Quarantines that this process started.",
        lambda status: status.runtime.quarantine_counts,
        label="cause",
    ),
    Definition("pool_workers", "Workers in the pool.", _map_pools("worker_count"), label="model"),
    Definition(
        "pool_has_had_workers",
        "1 once the model has had a worker on any router.",
        lambda status: {model: model in status.runtime.served_models for model in status.load.pools},
        label="model",
    ),
    Definition("pool_slots", "All slots.", _map_pools("slot_count"), label="model"),
    Definition("pool_used_slots", "Slots in use.", _map_pools("used_slot_count"), label="model"),
    Definition(
        "pool_denials_total",
        "Requests for a stream that found no slot.",
        lambda status: dict.fromkeys(status.load.pools, 0) | status.streams.denial_counts,
        label="model",
    ),
    Definition("pool_free_slots", "Free slots.", _map_pools("free_slot_count"), label="model"),
    Definition(
        "pool_spare_slots",
        "Free slots beyond the headroom for handoffs.",
        _map_pools("available_slot_count"),
        label="model",
    ),
    Definition(
        "journal_segments",
        "Segments of which this process is a member.",
        lambda status: status.journal.segment_counts,
        label="phase",
    ),
    Definition(
        "journal_leaderless_segments",
        "Open segments without a known leader.",
        lambda status: status.journal.leaderless_segment_count,
    ),
    Definition(
        "journal_degraded_segments",
        "Segments with fewer than three live members.",
        lambda status: len(status.segments.degraded_ids),
    ),
    Definition(
        "journal_missing_items",
        "Ended streams whose copy here is damaged or not fetched yet.",
        lambda status: status.journal.missing_item_count,
    ),
    Definition(
        "journal_commit_duration_seconds",
        "Time from the proposal of a batch to its commit.",
        lambda status: status.journal.commit_durations,
        bounds=COMMIT_DURATION_BOUNDS_SECONDS,
    ),
    Definition("journal_log_bytes", "Size of the write-ahead log.", lambda status: status.journal.log_bytes),
    Definition(
        "journal_archive_bytes", "Size of the archives of ended streams.", lambda status: status.journal.archive_bytes
    ),
    Definition("journal_disk_slow", "1 while log writes are slow.", lambda status: int(status.load.has_slow_disk)),
    Definition(
        "journal_storage_errors_total", "Failed disk operations.", lambda status: status.journal.storage_error_count
    ),
    Definition("journal_corruptions_total", "Damaged records found.", lambda status: status.journal.corruption_count),
    Definition(
        "ledger_settlements_pending",
        "Ended streams that the ledger has not confirmed.",
        lambda status: status.streams.pending_settlement_count,
    ),
    Definition(
        "ledger_settlement_conflicts_total",
        "Settlements that the ledger refused.",
        lambda status: status.streams.settlement_conflict_count,
    ),
    Definition(
        "ledger_rollbacks_total",
        "Times that the ledger came back empty or earlier than this process had seen it.",
        lambda status: status.runtime.ledger_rollback_count,
    ),
    Definition(
        "ledger_outage_seconds",
        "Time since the ledger stopped answering, or 0.",
        lambda status: status.runtime.ledger_outage_seconds,
    ),
    Definition(
        "cluster_peers",
        "Other known processes.",
        lambda status: {"alive": status.runtime.alive_peer_count, "dead": status.runtime.dead_peer_count},
        label="state",
    ),
    Definition(
        "cluster_peer_links", "Links that this process has opened.", lambda status: status.runtime.peer_link_count
    ),
)


class _StatusCollector(Collector):
    def __init__(self, statuses: Mapping[int, ProcessStatus | None]) -> None:
        self._statuses = statuses

    def collect(self) -> Iterator[Metric]:
        up = GaugeMetricFamily("nobleflow_process_up", "1 if the process answered this scrape.", labels=["process"])
        for process_index, status in self._statuses.items():
            up.add_metric([str(process_index)], status is not None)
        yield up
        for definition in METRIC_DEFINITIONS:
            values = {str(index): definition.get_value(status) for index, status in self._statuses.items() if status}
            yield _build_family(definition, values)


def _build_family(definition: Definition, values_by_process: dict[str, Any]) -> Metric:
    name = f"nobleflow_{definition.name}"
    if definition.bounds:
        histogram = HistogramMetricFamily(name, definition.description, labels=["process"])
        bounds = [*map(str, definition.bounds), "+Inf"]
        for process, value in values_by_process.items():
            buckets = list(zip(bounds, itertools.accumulate(value.bucket_counts), strict=True))
            histogram.add_metric([process], buckets, value.sum_seconds)
        return histogram
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(name, definition.description, labels=["process", *filter(None, [definition.label])])
    for process, value in values_by_process.items():
        if definition.label:
            for label_value, number in (dict.fromkeys(definition.label_values, 0) | value).items():
                family.add_metric([process, label_value], number)
        else:
            family.add_metric([process], value)
    return family


def format_metrics(statuses: Mapping[int, ProcessStatus | None]) -> bytes:
    """`statuses` is indexed by process, with None for one that did not answer."""
    return generate_latest(_StatusCollector(statuses))
