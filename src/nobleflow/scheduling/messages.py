"""Messages between a stream's leader and a worker's registry, the process to which the worker is connected."""

from enum import IntEnum
from typing import ClassVar, Literal

from msgspec import Struct

from nobleflow.cluster.outbox import RelayMessage
from nobleflow.dataplane.batches import RunBatch
from nobleflow.protocol.worker import ClaimResult, RefusalReason

Condition = Literal["healthy", "slow", "notice", "silent", "overdue", "stalled", "detached", "lost", "invalid"]
"""Why a job may need a replacement.

slow      The worker is far slower than its pool.
notice    The worker announced its departure.
silent    Its reports are late.
overdue   It reports, but its step is late.
stalled   It makes steps, but none for this job.
detached  It left its registry with the job, or the registry is unreachable or suspects itself. It should re-attach.
lost      Its connection closed, or it has no such job.
invalid   Its tokens have reached or broken a limit, or it reported an impossible context.
"""

JobRefusal = RefusalReason | Literal["preempted", "harmful"]
"""Why a job is lost although its worker is connected: the worker refused it, or its registry took the slot.

`harmful` is a refusal with `is_harmful`.
"""


Denial = Literal["full", "unsuitable", "above_share", "below_share", "contended", "suspected"]
"""Why a pool offers no slot.

unsuitable   Its free workers are excluded or too slow for this request.
below_share  Another wallet uses far more, so the next slot is kept for this one.
contended    The prompt would wait behind long prefills, or slow other streams for long.
suspected    Most of its workers are late, and their next report would free a slot.
"""


class Priority(IntEnum):
    """Of a request, and of a job's claim to its slot. policy/priorities.py has the rules of each.

    A job has ADMISSION until it is prepared, UNREAD while its stream has no reader, and otherwise HANDOFF.
    """

    HANDOFF = 0
    FIRST_WORKER = 1
    RESUMPTION = 2
    """A reader has returned to a stream that was preempted."""
    ADMISSION = 3
    UNREAD = 4
    OPTIONAL = 5
    """The current worker is slow but alive, so only a slot beyond the headroom is worth taking."""
    STANDBY = 6
    """A warm standby. Its slot counts as free."""


class RequestSlot(RelayMessage, tag="s_request"):
    receipt: str
    pool_key: str
    context_token_count: int
    priority: Priority
    excluded_worker_ids: tuple[str, ...] = ()
    wallet_id: str = ""
    max_first_token_seconds: float | None = None
    """Set if the stream already has a slot, and only a quicker one is of use."""
    is_stalling: bool = False
    """The stream has tokens and no other candidate, so its user sees it wait."""
    expects_success: bool = False
    """The next free slot would help: the stream has failed on few workers, and does not exclude them all."""
    slack_seconds: float = 0.0
    """A warm standby need not be ready sooner, because the stream has no token until then."""
    avoids_contention: bool = False
    """A slot is denied if it is `contended`, or very slow for a handoff, so that better ones are sought first."""
    conversation_key: int = 0
    """Under this key the cache index has a worker with the start of the context; 0 if it has none."""
    is_last_resort: bool = False
    """No pool had a slot for an accepted stream, so it may take one that a worker has declared beyond its limit."""
    needs_proven_worker: bool = False
    """Other workers gave empty answers, so the first round asks only for one whose last answer was not empty."""
    max_context_token_count: int = 0
    """The prompt plus `max_tokens`, which an extra sequence must fit. A router of release 0.5.0 leaves it 0."""
    is_priority: bool = False
    """The stream has the priority tier, so it gets a warm standby whatever its length."""
    needs_cache_holder: bool = False
    """Only that worker is of use, because any other would need a relay for no gain."""
    max_uncached_token_count: int = 0
    """An upper bound for a new stream's messages after those of `conversation_key`. It is 0 for token ids."""


class OfferSlot(RelayMessage, tag="s_offer"):
    """The registry holds a slot for the stream, or has none if `worker_id` is None."""

    receipt: str
    priority: Priority
    """Of the request."""
    worker_id: str | None = None
    first_token_seconds: float = 0.0
    denial: Denial = "full"
    credential_id: str | None = None
    is_proven: bool = False
    """The worker's last answer was not empty."""
    secret_id: str = ""
    needs_renewal_stream: bool = False
    """The pool can give few further standbys until one of its workers has completed a stream."""


class JobMessage(RelayMessage):
    receipt: str
    worker_id: str


class PrepareJob(JobMessage, tag="s_prepare"):
    generation_request: bytes
    max_tokens: int
    prefix_token_ids: list[int]
    is_long: bool | None = None
    """The result of `is_long_request`. A router of release 0.5.0 leaves it None."""
    is_auditable: bool = False


class ExtendJob(JobMessage, tag="s_extend"):
    """For a job without an epoch: the committed tokens from `prefix_offset` on, and whether it generates early."""

    prefix_offset: int
    prefix_token_ids: list[int]
    decodes: bool


class AssignJob(JobMessage, tag="s_assign"):
    """Sent only for a committed epoch."""

    epoch: int
    prefix_offset: int
    prefix_token_ids: list[int]
    next_offset: int
    writer_handle: int


class RenewJob(JobMessage, tag="s_renew"):
    writer_handle: int
    """Where the job's tokens go; 0 unless it is the job of the current epoch."""
    granted_id: int = 0


class RenewJobGroup(RelayMessage, tag="s_renew_group"):
    renewal_ids: list[int]


class ConfirmJobGroup(RelayMessage, tag="s_confirm_group"):
    refused_ids: list[int]


class ClassifyJob(JobMessage, tag="s_classify"):
    """Repeated until the job's reports have that `priority`."""

    wallet_id: str
    priority: Priority
    age_seconds: float = 0.0
    """For how long the stream has had that priority, also on earlier connections. A router of 0.6.0 leaves it 0."""


class StopJob(JobMessage, tag="s_stop"):
    max_epoch: int
    """The registry ignores the message if the job's epoch is higher, because the sender is then a deposed leader."""
    is_completed: bool = False
    """The job wrote the end of the answer. After a stop string, the worker does not know that."""


class ReportPayment(RelayMessage, tag="s_payment"):
    """Saves the worker its claim, which remains the answer to a loss of this message."""

    worker_id: str
    result: ClaimResult


class ReleaseJob(JobMessage, tag="s_release"):
    """The sender no longer leads the stream."""


class JobReport(JobMessage, tag="s_report"):
    """Sent on each change, and as the renewal of the job's lease."""

    connection_number: int
    epoch: int
    condition: Condition
    is_accepted: bool
    awaits_assign: bool
    prefix_token_count: int
    prompt_token_count: int
    assign_in_seconds: float
    """When an `AssignJob` should leave the leader to arrive as the prefill ends."""
    next_offset: int
    has_sent_last_token: bool
    decodes: bool = False
    has_early_tokens: bool = False
    refusal: JobRefusal | None = None
    priority: Priority | None = None
    seconds_per_token: float = 0.0
    """The predicted prefill time of one more context token."""
    renewal_id: int = 0
    is_restored: bool = False
    """The job began on an earlier connection."""
    is_confirmed: bool = True
    """False until the registry has heard the leader and another worker since a suspicion: its input may be cut off."""
    is_preparing: bool = False
    """The worker has said that it is still receiving or tokenizing the prompt."""
    secret_id: str = ""
    """Of the connection's credential, if the job is restored."""
    has_recent_delay: bool = False
    """The registry's process or its links were late, so the job's commands and answers may have been late too."""
    cached_token_count: int = 0
    """The prompt's leading tokens that the worker says it did not prefill."""
    is_refused_by_registry: bool = False
    """The worker accepted a prompt that is too long for the registry's entry of the model."""


class ReportAbsence(RelayMessage, tag="s_absence"):
    """From the receiver of the worker's inquiry: the job's registry cannot reach its leader, and keeps the worker."""

    min_cluster_version: ClassVar[int] = 3

    receipt: str
    worker_id: str
    is_available: bool
    """The worker returns if the leader recalls it."""


class ConfirmAbsence(RelayMessage, tag="s_confirm_absence"):
    min_cluster_version: ClassVar[int] = 3

    receipt: str
    worker_id: str
    recalls_worker: bool


class RelayRuns(RelayMessage, tag="s_runs"):
    """The new tokens of all jobs whose leaders are in one process."""

    batch: RunBatch


class ReportTimeout(RelayMessage, tag="s_timeout"):
    """A job missed a deadline at its leader. The worker's registry decides whether the worker is at fault."""

    worker_id: str
    cause: str


class QuarantineWorker(RelayMessage, tag="s_quarantine"):
    """Sent once to every process. One that misses it gives the worker one more job."""

    worker_id: str
    quarantine_count: int
    doubling_count: int
    seconds: float
    cause: str


class PromptLabel(Struct, array_like=True, frozen=True, gc=False):
    wallet_id: str
    key: int
    is_later_turn: bool


class CacheChange(Struct, array_like=True, gc=False):
    label: PromptLabel
    worker_id: str
    token_count: int
    """0 if the worker has removed the entry."""


class UpdateCacheIndex(RelayMessage, tag="s_cache_index"):
    """From the registry of the changes' workers. Sent once."""

    min_cluster_version: ClassVar[int] = 2

    changes: list[CacheChange]


RegistryMessage = (
    RequestSlot
    | PrepareJob
    | ExtendJob
    | AssignJob
    | RenewJob
    | ConfirmJobGroup
    | ClassifyJob
    | StopJob
    | ReleaseJob
    | ReportPayment
    | ReportTimeout
    | QuarantineWorker
    | UpdateCacheIndex
    | ConfirmAbsence
)
LeaderMessage = OfferSlot | JobReport | RenewJobGroup | RelayRuns | ReportAbsence
