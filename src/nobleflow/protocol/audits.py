"""The `audit` table of a model's entry, and what routers and the ledger store for audits. See docs/audits.md."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

AUDITS_CLUSTER_VERSION = 2
PROBATION_PASS_COUNT = 10
"""Every answer of a worker is sampled until it has passed this often."""
MAX_SAMPLE_AGE_SECONDS = 3600
"""An older sample is skipped if its stream cannot be read or scored, also by an auditor of other models."""
MIN_REPETITION_PENALTY = 0.1
"""A smaller one can raise a logit above that of the scorer's sentinel, so a model with audits refuses it."""
REVERSAL_ID_PREFIX = "audit:"
"""With the receipt, the id of a conviction's clawback and of a pardon's restoration."""
RUNNING_TIME_MARGIN_SECONDS = 120
"""The ledger's running time advances by minutes, so within this margin only the date can tell a suspension's end."""

AuditState = Literal["", "probation", "trusted", "suspended", "convicted"]
"""It is empty for a worker that has never served an audited model."""
SampleOutcome = Literal["passed", "failed", "undecided", "reported", "skipped", "reversed"]
"""`reported` is a failure that has no consequence. `reversed` ends the sample of a convicted worker."""


class AuditLimits(Struct, frozen=True, forbid_unknown_fields=True):
    """The margins that honest workers stay within. They are calibrated for each model."""

    max_mean_margin: Annotated[float, Meta(gt=0)]
    """Over `window_tokens` tokens."""
    max_token_margin: Annotated[float, Meta(gt=0)]
    window_tokens: Annotated[int, Meta(ge=1, le=100_000)] = 600


class ModelAudit(Struct, frozen=True, forbid_unknown_fields=True):
    sample_ratio: Annotated[float, Meta(gt=0, le=1)] = 0.01
    limits: AuditLimits | None = None
    """Without them the model is uncalibrated, and its audits only report."""
    suspension_seconds: Annotated[int, Meta(ge=1, le=1 << 30)] = 600
    """After one failure. It should exceed the resume window, so that the worker's open streams are audited first."""


class StreamAudit(Struct, array_like=True, frozen=True, gc=False):
    """What a stream of an audited model journals. No worker learns it."""

    is_drawn: bool
    """The stream is in the random sample."""
    is_enforced: bool
    """The model had limits."""


class SettledAnswer(Struct, array_like=True, gc=False):
    """What a settlement tells the ledger about a stream of an audited model."""

    audit: StreamAudit
    worker_ids: list[str]
    """Those that wrote tokens or ended the answer, or with `is_refusal` those that called the prompt invalid."""
    is_refusal: bool = False


class Evidence(Struct, array_like=True, gc=False):
    """What the journal keeps of a sampled stream, in its archive item. So it expires and is deleted with the answer."""

    generation_request: bytes
    fingerprint_digest: bytes
    has_stop_token: bool
    token_ids: bytes = b""
    """Little-endian uint32. They are set only in the answer to a query."""


class Sample(Struct, array_like=True, gc=False):
    """A stream that awaits its verdict on one worker."""

    receipt: str
    model: str
    created_at: int
    settled_at: int
    earned: int
    """The worker's `AuditedPay.earned` after this stream."""
    is_enforced: bool
    is_refusal: bool
    sequence: int = 0
    """The worker's `AuditedPay.sequence` after this stream."""
    later_since: int = 0
    """No receipt with a later sequence has an earlier time."""
    running_seconds: int = 0
    """The ledger's running time at the settlement."""

    def is_overdue(self, unix_time: float, running_seconds: int) -> bool:
        return min(unix_time - self.settled_at, running_seconds - self.running_seconds) > MAX_SAMPLE_AGE_SECONDS


class MarginPool(Struct, array_like=True, frozen=True, gc=False):
    """The margins of a worker's answers that were too short for a verdict."""

    model: str = ""
    token_count: int = 0
    nonzero_margins: tuple[float, ...] = ()


class WorkerAudit(Struct, array_like=True, gc=False):
    """A worker's audits, as the ledger stores them."""

    worker_id: str
    samples: list[Sample] = []
    pool: MarginPool = MarginPool()
    pass_count: int = 0
    """Since the first answer, or the last failure."""
    failed_receipts: list[str] = []
    """One failure is unconfirmed, and later passes clear it. A second one convicts the worker."""
    suspension_count: int = 0
    suspended_until: int = 0
    """0 unless the worker is suspended or convicted."""
    unverified_since: int = 0
    """No receipt after `verified_sequence` has an earlier time. It only shortens the search for them."""
    passed_earnings: list[int] = []
    """`Sample.earned` of the last passes, whose pay is still withheld."""
    verified_sequence: int = 0
    """A conviction reverses the streams with a later sequence."""
    suspension_deadline: int = 0
    """In the ledger's running time, so that a step of the date neither ends nor extends the suspension."""
    change_number: int = 0
    """Of the last suspension or reinstatement in the revocation log."""
    reported_count: int = 0
    """The failures without a consequence. They end the sampling of every answer only for uncalibrated models."""
    has_unverified_sample: bool = False
    """Since the last pass, a calibrated model's sample was skipped or only reported. So no idle time releases pay."""

    @property
    def is_convicted(self) -> bool:
        return len(self.failed_receipts) > 1

    @property
    def state(self) -> AuditState:
        if self.suspended_until:
            return "convicted" if self.is_convicted else "suspended"
        return "probation" if self.pass_count < PROBATION_PASS_COUNT else "trusted"

    def is_reinstatement_due(self, unix_time: float, running_seconds: int) -> bool:
        remaining_seconds = self.suspension_deadline - running_seconds
        is_over = remaining_seconds < 0 or (
            remaining_seconds <= RUNNING_TIME_MARGIN_SECONDS and unix_time >= self.suspended_until
        )
        return self.state == "suspended" and not self.samples and is_over


class AuditedPay(Struct, array_like=True, gc=False):
    """A worker's pay for the streams of calibrated models. Each of their settlements changes it."""

    earned: int = 0
    released: int = 0
    """The part that may be paid out, or that was clawed back."""
    earned_at: int = 0
    """In the ledger's running time."""
    sequence: int = 0
    """Numbers those streams in the order of their settlements."""


class AuditBacklog(Struct, gc=False):
    sample_count: int = 0
    oldest_sample_seconds: int = 0
    """Of those that await a verdict."""
    suspended_worker_count: int = 0
    convicted_worker_count: int = 0
