"""The auditor's Prometheus metrics."""

from typing import get_args

from msgspec.structs import asdict
from prometheus_client import CollectorRegistry, Counter, Gauge, Summary

from nobleflow.protocol.audits import AuditBacklog, SampleOutcome

_BACKLOG_GAUGES = {
    "sample_count": ("pending_samples", "Samples without a verdict, in all shards."),
    "oldest_sample_seconds": ("oldest_sample_seconds", "The age of the oldest of them."),
    "suspended_worker_count": ("suspended_workers", "Workers that are suspended for one failed audit."),
    "convicted_worker_count": ("convicted_workers", "Workers that have failed twice."),
}


class AuditorMetrics:
    def __init__(self) -> None:
        registry = self.registry = CollectorRegistry()
        self.outcomes = Counter("nobleflow_audit_samples", "Ended samples.", ["outcome"], registry=registry)
        self.errors = Counter("nobleflow_audit_errors", "Failed calls, which are repeated.", registry=registry)
        self.scoring_seconds = Summary("nobleflow_audit_scoring_seconds", "The scorers' time.", registry=registry)
        self._gauges = {
            field: Gauge(f"nobleflow_audit_{name}", description, registry=registry)
            for field, (name, description) in _BACKLOG_GAUGES.items()
        }
        for outcome in get_args(SampleOutcome):
            self.outcomes.labels(outcome)

    def set_backlog(self, backlog: AuditBacklog) -> None:
        for field, value in asdict(backlog).items():
            self._gauges[field].set(value)
