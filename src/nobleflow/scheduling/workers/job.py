"""One stream on one worker, as the worker's registry sees it."""

from dataclasses import dataclass, field

from nobleflow.cluster.lease import SourceLease
from nobleflow.dataplane.prefills import JobRow
from nobleflow.dataplane.tables import RowField
from nobleflow.scheduling.messages import Priority
from nobleflow.scheduling.workers.run_history import Writer


@dataclass(slots=True, eq=False)
class Job:
    receipt: str
    lease: SourceLease
    """With the stream's leader."""
    context_token_count: int
    """The prompt and the prefix. An estimate until the worker accepts."""
    row: JobRow = field(default_factory=lambda: JobRow(awaits_assign=True, reviewed_offset=-1))
    prompt_token_count: int = 0
    cached_token_count: int = 0
    prefix_token_count: int = 0
    max_context_token_count: int = 0
    """The prompt plus `max_tokens`; 0 if that is unknown."""
    is_priority: bool = False
    """Its stream has the priority tier."""
    is_prefilling: bool = True
    """It is in its worker's prefill queue."""
    is_prepared: bool = False
    is_preparing: bool = False
    """The worker has sent `Preparing` before accepting it."""
    is_accepted: bool = False
    is_refused_by_registry: bool = False
    holds_slot: bool = True
    decodes: bool = False
    """It was told to generate before it has an epoch."""
    early_token_ids: list[int] = field(default_factory=list)
    """What it generated after its current prefix. They count only if its epoch starts exactly there."""
    has_early_tokens: bool = False
    """Also set by an early finish without a token."""
    wallet_id: str = ""
    priority: Priority | None = None
    """Both are unknown for a restored job until its leader names them. It cannot be preempted meanwhile."""
    classified_at: float = 0.0
    prepared_at: float = 0.0
    may_use_standby_slot: bool = False
    """It was prepared as a warm standby."""
    previous_writer: Writer | None = None
    """Where its tokens went before its current leader."""

    def __post_init__(self) -> None:
        self.row.context_token_count = self.context_token_count

    def set_context_size(self, token_count: int) -> None:
        self.context_token_count = self.row.context_token_count = token_count

    def set_writer(self, leader_id: int, writer_handle: int) -> None:
        row = self.row
        if row.writer_handle and (row.leader_id, row.writer_handle) != (leader_id, writer_handle):
            self.previous_writer = row.leader_id, row.writer_handle
        row.leader_id, row.writer_handle = leader_id, writer_handle

    def list_writers(self) -> list[Writer]:
        return list(filter(None, (self.previous_writer, (self.row.leader_id, self.row.writer_handle))))

    @property
    def is_standby(self) -> bool:
        return self.priority is Priority.STANDBY

    epoch = RowField[int]()
    next_offset = RowField[int]()
    progress_at = RowField[float]()
    """When the job last advanced, or began to wait for the worker."""
    awaits_assign = RowField[bool]()
    """No `Assign` has been sent on this connection."""
    has_sent_last_token = RowField[bool]()
    prefill_position = RowField[int]()
    max_chunk_seconds = RowField[float]()
    is_stalled = RowField[bool]()
    is_restored = RowField[bool]()
    """The job began on an earlier connection, so its prefill position was unknown."""

    @property
    def needs_steps(self) -> bool:
        """Whether the worker's generator must be running. A standby that has finished its prefill only waits."""
        return self.is_accepted and self.holds_slot and (self.is_prefilling or not self.awaits_assign)

    @property
    def expects_progress(self) -> bool:
        if self.awaits_assign:
            return self.is_prepared and (not self.is_accepted or self.is_prefilling)
        return not self.has_sent_last_token
