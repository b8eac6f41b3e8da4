"""Decides on a standby whether the primary has stopped committing for its clients. It does no I/O.

The evidence is the same for every cause, such as a hung or full disk, a hung service, or a partition between the
primary and the routers: clients keep asking this standby, and the primary's service commits nothing.
"""

from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.service.activity import ServiceActivity

SAMPLE_INTERVAL_SECONDS = 0.5
STATUS_TIMEOUT_SECONDS = 1.0
REPORT_TIMEOUT_SECONDS = 2.0
FAILOVER_TIMEOUT_SECONDS = 5.0
MAX_FAILOVER_TIMEOUT_SECONDS = 160.0
FAILURE_RESET_SECONDS = 30.0
"""Stalls from failed batches accumulate until none has failed for this long, because one request lasts only 4 s."""

_MAX_IDLE_SAMPLE_COUNT = 3


class StallDetector:
    def __init__(self) -> None:
        self._timeout_seconds = FAILOVER_TIMEOUT_SECONDS
        self._stall_seconds = 0.0
        self._failure_seconds = self._seconds_since_failure = 0.0
        self._failure_timeout_seconds = FAILOVER_TIMEOUT_SECONDS
        self._idle_sample_count = 0
        self._is_recovering = False
        self._refused_request_count = 0
        self._primary_activity: ServiceActivity | None = None

    @property
    def is_stalled(self) -> bool:
        return self._stall_seconds >= REPORT_TIMEOUT_SECONDS

    @property
    def needs_failover(self) -> bool:
        return self._stall_seconds >= self._timeout_seconds or self._failure_seconds >= self._failure_timeout_seconds

    def reset_samples(self) -> None:
        """Call it when the primary changes."""
        self._stall_seconds, self._failure_seconds, self._primary_activity = 0.0, 0.0, None

    def record_failover(self) -> None:
        """Wait twice as long next time unless a commit follows, because the cause may be the same on every node."""
        self._timeout_seconds = min(2 * self._timeout_seconds, MAX_FAILOVER_TIMEOUT_SECONDS)
        self._failure_timeout_seconds = min(2 * self._failure_timeout_seconds, MAX_FAILOVER_TIMEOUT_SECONDS)

    def record_sample(self, local: ServiceActivity | None, primary: NodeStatus | None) -> None:
        """`primary` is None if its node did not respond within STATUS_TIMEOUT_SECONDS."""
        refused_request_count = local.refused_request_count if local else 0
        has_clients = refused_request_count > self._refused_request_count
        self._refused_request_count = refused_request_count
        self._idle_sample_count = 0 if has_clients else self._idle_sample_count + 1
        self._seconds_since_failure += SAMPLE_INTERVAL_SECONDS
        if self._seconds_since_failure >= FAILURE_RESET_SECONDS:
            self._failure_seconds, self._failure_timeout_seconds = 0.0, FAILOVER_TIMEOUT_SECONDS
        if self._has_progress(local, primary) or self._idle_sample_count >= _MAX_IDLE_SAMPLE_COUNT:
            self._stall_seconds = 0.0
        elif has_clients:
            self._stall_seconds += SAMPLE_INTERVAL_SECONDS + (STATUS_TIMEOUT_SECONDS if primary is None else 0.0)
            if self._seconds_since_failure == 0:
                self._failure_seconds += SAMPLE_INTERVAL_SECONDS

    def _has_progress(self, local: ServiceActivity | None, primary: NodeStatus | None) -> bool:
        if primary is None or (activity := primary.service) is None:
            return False
        previous, self._primary_activity = self._primary_activity, activity
        if previous and activity.failure_count != previous.failure_count:
            self._is_recovering, self._seconds_since_failure = True, 0.0
        elif previous and activity.commit_count > previous.commit_count:
            # A batch that always fails, as for a damaged page, alternates with commits of the clients' empty probes.
            # So the first commits after a failure prove nothing.
            was_recovering, self._is_recovering = self._is_recovering, False
            if not was_recovering:
                self._timeout_seconds = FAILOVER_TIMEOUT_SECONDS
                return True
        if activity.is_replaying:
            return bool(local and local.is_replaying)  # A failover to this node would not end the wait.
        return activity.is_migrating
