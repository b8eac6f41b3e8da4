"""What a process remembers of a worker across its connections, and the prompts that this lets it have.

A declaration costs nothing, so a worker's share of users' prompts follows its enrolment and the answers that it has
completed. See journal/worker-trust.md.
"""

from dataclasses import dataclass
from math import inf

from nobleflow.scheduling.policy.losses import SILENT_LOSS_SECONDS

_STANDBYS_PER_ANSWER = 3
_LOSS_MEMORY_SECONDS = 600.0
MIN_IDLE_CONNECTION_SECONDS = 30.0


@dataclass(slots=True)
class WorkerHistory:
    completed_job_count: int = 0
    granted_standby_count: int = 0
    recent_job_count: float = 0.0
    """Jobs of any kind, with a weight that its pool lets decay."""
    counted_loss_at: float = -inf
    first_timeout_at: float = inf
    """Since its last completed answer."""

    def record_job(self, *, is_standby: bool) -> None:
        self.recent_job_count += 1
        self.granted_standby_count += is_standby

    def record_completed_job(self) -> None:
        self.completed_job_count += 1
        self.first_timeout_at = inf

    def record_timeout(self, now: float) -> bool:
        """Return whether it repeats an earlier one. A single outage can make several jobs time out."""
        self.first_timeout_at = min(self.first_timeout_at, now)
        return now - self.first_timeout_at > SILENT_LOSS_SECONDS

    def decay_recent_jobs(self, factor: float) -> None:
        self.recent_job_count *= factor

    def compute_slot_limit(self, max_slots: int) -> int:
        """A worker starts with half of its credential's `max_slots`, and gains one with each completed answer."""
        return min((max_slots + 1) // 2 + self.completed_job_count, max_slots)

    def allows_standby(self, max_slots: int) -> bool:
        return self.granted_standby_count < max_slots / 2 + _STANDBYS_PER_ANSWER * self.completed_job_count

    def record_loss(self, connected_at: float, now: float) -> bool:
        """Return whether the loss counts toward the alarm, which a worker must not raise by reconnecting."""
        is_established = self.recent_job_count > 0 or now - connected_at > MIN_IDLE_CONNECTION_SECONDS
        if is_counted := is_established and now - self.counted_loss_at > _LOSS_MEMORY_SECONDS:
            self.counted_loss_at = now
        return is_counted
