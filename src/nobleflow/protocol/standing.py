"""A worker's standing. The operator's list, `nobleflow standing` and the running worker all show these figures."""

from collections import Counter

from msgspec import Struct

from nobleflow.protocol.ledger import WorkerAccount

STANDING_VIEW = "standing"
"""The parameter `view` of a GET request to the worker port."""

UNKNOWN_CAUSE, INTERRUPTED_CAUSE, REVOKED_CAUSE = "unknown", "interrupted", "revoked"
"""Any other cause of an unpaid answer is that of a handoff."""
DUPLICATE_CAUSE = "duplicate_credential"
"""Of a quarantine."""


class WorkerConnectionStatus(Struct):
    """The speeds are the router's measurements, which start from those that the worker declares."""

    router_id: str
    model: str
    slot_count: int
    used_slot_count: int
    decode_tokens_per_second: float
    prefill_tokens_per_second: float
    """At an empty context."""
    round_trip_seconds: float
    has_old_credential: bool = False
    declared_slot_count: int = 0
    """If it exceeds `slot_count`, the worker has a slot limit."""
    max_slots: int = 0
    """Of its credential."""
    gap_count: int = 0
    """How often it has fallen silent and returned in the last 30 minutes."""


class QuarantineStatus(Struct):
    count: int
    """A router forgets it when it restarts."""
    remaining_seconds: float
    last_cause: str


class WorkerStatus(WorkerAccount):
    connection: WorkerConnectionStatus | None = None
    quarantine: QuarantineStatus | None = None

    def count_unpaid_answers(self) -> dict[str, int]:
        """Return the counts by cause, the highest first. A handoff from before the ledger's log has no stored cause."""
        counts = Counter(self.unpaid_counts)
        explained_count = counts.total() - counts[INTERRUPTED_CAUSE] - counts[REVOKED_CAUSE]
        return dict((counts + Counter({UNKNOWN_CAUSE: max(0, self.handoff_count - explained_count)})).most_common())
