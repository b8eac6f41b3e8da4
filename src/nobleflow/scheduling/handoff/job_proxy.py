"""One job as its stream's leader sees it: what its registry reported, its deadlines, and the commands for it.

The deadlines are set once, in the leader's running time. Nothing that the worker does moves them later.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from typing import Protocol, Self

from nobleflow.cluster.lease_grants import Grant
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.pauses import PauseDetector
from nobleflow.protocol.streams import Assignment, NewStream
from nobleflow.protocol.timeouts import LEASE_TIMEOUT_SECONDS, RENEWAL_INTERVAL_SECONDS
from nobleflow.protocol.worker import ClaimResult, compute_tokenization_timeout
from nobleflow.scheduling.config import LATE_ACCEPTANCE_SECONDS
from nobleflow.scheduling.messages import (
    AssignJob,
    ClassifyJob,
    Condition,
    ExtendJob,
    JobRefusal,
    JobReport,
    OfferSlot,
    PrepareJob,
    Priority,
    ReleaseJob,
    RenewJob,
    ReportPayment,
    ReportTimeout,
    StopJob,
)

_ACCEPT_SECONDS = 0.5
"""Other workers are tried beside one that has not answered `Prepare` within this time, plus its transfer time."""
_PREPARE_BYTES_PER_SECOND = 1e6
_MIN_DOWNLINK_BYTES_PER_SECOND = 100_000
"""Of a worker that says that it is preparing."""
_PREDICTION_TOLERANCE = 3
_DEADLINE_MARGIN_SECONDS = 3.0
_RESEND_INTERVAL_SECONDS = 0.15
_TEMPLATE_TOKEN_ALLOWANCE = 4096
_LATE_CONDITIONS = ("silent", "overdue", "stalled")


class ManagedStream(Protocol):
    """All that the scheduler reads of a stream's token path and journal."""

    receipt: str
    request: NewStream

    @property
    def max_tokens(self) -> int: ...

    @property
    def writer_handle(self) -> int: ...

    @property
    def has_long_request(self) -> bool: ...

    @property
    def next_offset(self) -> int:
        """The number of tokens that are committed or proposed."""

    @property
    def last_token_at(self) -> float:
        """0 until this leader has accepted a token."""

    @property
    def awaits_verdict(self) -> bool:
        """Whether a grammar process has tokens of the current epoch, or they wait for a late commit."""

    @property
    def holds_early_runs(self) -> bool:
        """Whether the stream was inherited, and keeps its worker's tokens until a reader returns."""

    @property
    def missed_heartbeat_at(self) -> float:
        """When the previous leader's next heartbeat was due, or -inf."""

    # The committed state.

    @property
    def is_accepted(self) -> bool:
        """The first search starts before ACCEPT commits, but the client's wait starts only then."""

    @property
    def assignments(self) -> Sequence[Assignment]: ...

    @property
    def has_lent_slot(self) -> bool:
        """Whether the stream has been without a reader since its last token or assignment."""

    @property
    def prompt_token_count(self) -> int:
        """As the last epoch's worker reported it, and before that an estimate."""

    @property
    def context_token_count(self) -> int: ...

    def get_quorum_silence_seconds(self) -> float:
        """Return the time since the leader last heard from a follower."""

    def read_token_ids(self, start_offset: int) -> list[int]: ...

    def release_early_runs(self) -> bool:
        """Return whether they have the next token."""


@dataclass(slots=True, eq=False)
class JobProxy:
    _outbox: Outbox
    _pauses: PauseDetector
    _stream: ManagedStream
    worker_id: str
    registry_id: ProcessId | None
    """None for the job of the last epoch that a new leader inherits, until that job reports."""
    heard_at: float
    predicted_at: float = -inf
    """When the first token was predicted, at the offer and again at acceptance."""
    was_warm_standby: bool = False
    credential_id: str | None = None
    is_proven: bool = False
    secret_id: str = ""
    report: JobReport | None = None
    refusal: JobRefusal | None = None
    condition: Condition = "healthy"
    condition_since: float = -inf
    inherited_seconds: float = 0.0
    """For how long it had that condition during this process's earlier leadership."""
    detached_at: float = -inf
    """When the job last left its connection or its leader."""
    ready_at: float = inf
    """When `AssignJob` should leave to arrive as the prefill ends, by the latest report."""
    is_prepared: bool = False
    is_failure_recorded: bool = False
    has_failed_while_unread: bool = False
    """It was late when a reader returned to its stream, and has not recovered since."""
    was_delayed: bool = False
    """A router was slow while it was a candidate, so its failure says little about its worker."""
    decodes: bool = False
    decodes_since: float | None = None
    """When it was first told to generate early."""
    start_offset: int = 0
    """Of its epoch, once it has one."""
    _harm_report_deadline: float = inf
    _deadline: float = inf
    """For acceptance, and then for the first token. It and the next three are running times."""
    _accept_deadline: float = inf
    _preparation_deadline: float = inf
    """Replaces both deadlines for acceptance once the worker says that it is preparing."""
    _report_timeout_at: float = inf
    """The usual deadline for acceptance, if the job is kept beyond it."""
    _assigned_at: float = -inf
    _assigned_connection_number: int | None = None
    _grant: Grant | None = None

    def __post_init__(self) -> None:
        self.condition_since = now = self.heard_at
        if self.registry_id is None:
            self.condition, self.start_offset = "detached", self._stream.assignments[-1].start_offset
            self.detached_at = self.predicted_at = now
            self._deadline = self._pauses.convert_to_running_time(now)
            self.condition_since = _bound_failure_time(self._stream.missed_heartbeat_at, now)

    @classmethod
    def from_offer(
        cls,
        outbox: Outbox,
        pauses: PauseDetector,
        stream: ManagedStream,
        registry_id: ProcessId,
        offer: OfferSlot,
        now: float,
    ) -> Self:
        assert offer.worker_id is not None
        is_standby = offer.priority is Priority.STANDBY
        predicted_at = now + offer.first_token_seconds
        return cls(
            outbox,
            pauses,
            stream,
            offer.worker_id,
            registry_id,
            now,
            predicted_at,
            is_standby,
            offer.credential_id,
            offer.is_proven,
            offer.secret_id,
        )

    @property
    def is_accepted(self) -> bool:
        return self.report is not None and self.report.is_accepted

    @property
    def is_preparing(self) -> bool:
        return self.report is not None and self.report.is_preparing and not self.report.is_accepted

    @property
    def harm_report_deadline(self) -> float:
        """Until when the worker of an unaccepted job may report harm, even if the job is stopped."""
        return self._harm_report_deadline if self.is_prepared and self.condition != "lost" else -inf

    @property
    def is_out_of_contact(self) -> bool:
        """It is detached because no report arrives, and not because its worker has reconnected."""
        return self.condition == "detached" and (self.report is None or self.report.condition != "detached")

    @property
    def has_early_tokens(self) -> bool:
        return self.report is not None and self.report.has_early_tokens

    @property
    def has_written(self) -> bool:
        return self._stream.next_offset > self.start_offset

    def measure_silent_seconds(self, now: float) -> float:
        heard_at = max(self.heard_at, self._grant.renewed_at) if self._grant else self.heard_at
        return self._pauses.measure_running_seconds(heard_at, now)

    def measure_condition_seconds(self, now: float) -> float:
        return self.inherited_seconds + self._pauses.measure_running_seconds(self.condition_since, now)

    def measure_overdue_seconds(self, now: float) -> float:
        """Return the time since the deadline for its acceptance or its first token; negative before that."""
        return self._pauses.convert_to_running_time(now) - self._deadline

    def is_suspicion_confirmed(self, now: float) -> bool:
        """A router whose input is cut off finds all its workers silent, so both roles must have heard a peer since."""
        has_heard_follower = now - self._stream.get_quorum_silence_seconds() >= self.condition_since
        return has_heard_follower and self.report is not None and self.report.is_confirmed

    def predict_wait_seconds(self, now: float) -> float:
        """Return the time until the first token. A job that is late is expected to be as late again."""
        if now <= self.predicted_at:
            return self.predicted_at - now
        return self._pauses.measure_running_seconds(self.predicted_at, now)

    def measure_answer_seconds(self, now: float) -> float:
        """Return the time that is left until the job counts as unanswered."""
        return inf if self.is_accepted else self._accept_deadline - self._pauses.convert_to_running_time(now)

    def is_unanswered(self, now: float) -> bool:
        return self.measure_answer_seconds(now) < 0

    def has_missed_deadline(self, now: float) -> bool:
        """For a job without an epoch. It has met the deadline if it only waits for the leader."""
        is_waiting = self.has_early_tokens if self.decodes else now >= self.ready_at
        return self.measure_overdue_seconds(now) > 0 and not is_waiting

    def restart_deadline(self, now: float) -> None:
        """The job was accepted, or stops being a warm standby, whose prefill may wait for any time."""
        self.predicted_at = max(now, self.ready_at if self.ready_at < inf else self.predicted_at)
        timeout_seconds = _PREDICTION_TOLERANCE * (self.predicted_at - now) + _DEADLINE_MARGIN_SECONDS
        self._deadline = self._pauses.convert_to_running_time(now) + timeout_seconds

    def postpone_deadlines(self, now: float) -> None:
        """The job had to wait for the leader until `now`, which does not make it late."""
        self.predicted_at = max(self.predicted_at, now)
        self._deadline = max(self._deadline, self._pauses.convert_to_running_time(now) + _DEADLINE_MARGIN_SECONDS)

    def postpone_first_token(self, uncounted_seconds: float) -> None:
        self._deadline += uncounted_seconds

    def detect_router_delay(self, now: float) -> bool:
        """Return whether its leader, its registry or the link between them has just been slow."""
        is_registry_late = self.is_out_of_contact or (self.report is not None and self.report.has_recent_delay)
        is_delayed = is_registry_late or self._outbox.has_recent_delay(now)
        self.was_delayed |= is_delayed
        return is_delayed

    def start_epoch(self) -> None:
        self.start_offset, self.was_delayed = self._stream.next_offset, False

    def set_registry(self, registry_id: ProcessId) -> None:
        self.registry_id = registry_id

    def assume_preemption(self) -> None:
        self.refusal = "preempted"

    def assume_loss(self) -> None:
        self.refusal = self.refusal or "unknown_job"

    def record_reader_return(self) -> None:
        self.has_failed_while_unread |= self.condition in _LATE_CONDITIONS

    def mark_failure_recorded(self) -> None:
        self.is_failure_recorded = True

    def continue_condition(self, inherited_seconds: float) -> None:
        self.inherited_seconds = inherited_seconds

    def set_condition(self, condition: Condition, now: float) -> None:
        self._revoke_grant()
        if self.has_failed_while_unread:
            self.has_failed_while_unread = condition in (*_LATE_CONDITIONS, "detached", "lost")
        if condition == "detached":
            self.detached_at = now
        if condition != self.condition and self.condition != "invalid":
            self.condition = condition
            self.condition_since, self.inherited_seconds = now, 0.0
            if condition == "detached":
                self.condition_since = _bound_failure_time(self.heard_at + RENEWAL_INTERVAL_SECONDS, now)

    def apply_report(self, registry_id: ProcessId, report: JobReport, now: float) -> None:
        previous = self.report
        if previous and (registry_id, report.connection_number) != (self.registry_id, previous.connection_number):
            self.detached_at = now
        if report.is_accepted:
            self.ready_at = now + report.assign_in_seconds
            if not self.is_accepted:
                self.restart_deadline(now)
        elif report.is_preparing and not self.is_accepted:
            self._deadline = self._accept_deadline = max(self._deadline, self._preparation_deadline)
        if report.is_accepted or report.refusal or not self.is_accepted:  # Otherwise a later report overtook it.
            self.report, self.refusal = report, report.refusal
        self.registry_id = registry_id
        self.heard_at = now
        is_valid = report.condition in ("lost", "detached") or self._is_context_possible(report)
        self.set_condition(report.condition if is_valid else "invalid", now)

    def _is_context_possible(self, report: JobReport) -> bool:
        """A worker's deadline grows with the context that it reports, and a prompt token takes at least one byte."""
        stream = self._stream
        max_prompt_token_count = len(stream.request.generation_request) + _TEMPLATE_TOKEN_ALLOWANCE
        return report.prompt_token_count <= max_prompt_token_count and report.prefix_token_count <= stream.max_tokens

    # Commands. They carry only committed tokens, which every later prefix extends.

    def send_prepare(self, now: float, *, follows_failure: bool = False) -> None:
        """If another worker has failed the stream, all may be slow, so this one gets longer to accept."""
        stream = self._stream
        request = stream.request.generation_request
        transfer_seconds = len(request) / _PREPARE_BYTES_PER_SECOND
        self.is_prepared = True
        running_time = self._pauses.convert_to_running_time(now)
        arrival_time = running_time + transfer_seconds
        self._accept_deadline = arrival_time + _ACCEPT_SECONDS
        timeout_seconds = _DEADLINE_MARGIN_SECONDS * self._outbox.get_timeout_factor([self.registry_id])
        self._deadline = arrival_time + timeout_seconds
        if follows_failure and timeout_seconds < LATE_ACCEPTANCE_SECONDS:
            self._report_timeout_at, self._deadline = self._deadline, arrival_time + LATE_ACCEPTANCE_SECONDS
        download_seconds = (len(request) + 4 * stream.next_offset) / _MIN_DOWNLINK_BYTES_PER_SECOND
        preparation_seconds = download_seconds + compute_tokenization_timeout(len(request)) + _ACCEPT_SECONDS
        self._preparation_deadline = running_time + preparation_seconds
        self._harm_report_deadline = now + preparation_seconds
        prefix, is_long = stream.read_token_ids(0), stream.has_long_request
        is_auditable = stream.request.audit is not None
        self._send(
            PrepareJob(stream.receipt, self.worker_id, request, stream.max_tokens, prefix, is_long, is_auditable)
        )

    def send_extend(self, now: float, *, decodes: bool) -> None:
        """Bring the job's prefix up to date, and start or pause its early tokens."""
        self.decodes = decodes
        if decodes and self.decodes_since is None:
            self.decodes_since = now
            self._deadline = max(self._deadline, self._pauses.convert_to_running_time(now) + _DEADLINE_MARGIN_SECONDS)
        prefix_offset = self.report.prefix_token_count if self.report else 0
        token_ids = self._stream.read_token_ids(prefix_offset)
        self._send(ExtendJob(self._stream.receipt, self.worker_id, prefix_offset, token_ids, decodes))

    def send_assign(self, now: float) -> None:
        """Grant the last committed epoch, or ask again for the tokens from `next_offset` on."""
        stream = self._stream
        if self.report is None:
            return
        self._assigned_at, self._assigned_connection_number = now, self.report.connection_number
        epoch = stream.assignments[-1].epoch
        prefix_offset = min(self.report.prefix_token_count, self.start_offset)
        token_ids = []
        if prefix_offset < self.start_offset:
            token_ids = stream.read_token_ids(prefix_offset)[: self.start_offset - prefix_offset]
        position = stream.next_offset, stream.writer_handle
        self._send(AssignJob(stream.receipt, self.worker_id, epoch, prefix_offset, token_ids, *position))

    def request_resend(self, now: float) -> None:
        if now - self._assigned_at > _RESEND_INTERVAL_SECONDS:
            self.send_assign(now)

    def synchronize_offset(self, report: JobReport, now: float, *, needs_tokens: bool) -> bool:
        """Assign the job on a new connection, or ask for tokens that did not arrive.

        Return whether the job then needs no further command.
        """
        is_behind = report.awaits_assign or report.has_sent_last_token or report.next_offset > self._stream.next_offset
        needs_assign = report.awaits_assign or (is_behind and self._stream.holds_early_runs)
        if needs_assign and report.connection_number != self._assigned_connection_number:
            self.send_assign(now)
            return True
        if is_behind and needs_tokens:
            self.request_resend(now)
            return False
        return not report.awaits_assign

    def send_classify(self, priority: Priority, age_seconds: float = 0.0) -> None:
        stream = self._stream
        self._send(ClassifyJob(stream.receipt, self.worker_id, stream.request.wallet_id, priority, age_seconds))

    def renew_lease(self, grant: Grant | None = None) -> None:
        """`grant` lasts until the next command or change of condition, after which the job must report again."""
        writer_handle = self._stream.writer_handle if self.report and self.report.epoch else 0
        self._send(RenewJob(self._stream.receipt, self.worker_id, writer_handle, grant.renewal_id if grant else 0))
        self._grant = grant

    def send_stop(self, *, is_completed: bool = False) -> None:
        self._send(StopJob(self._stream.receipt, self.worker_id, len(self._stream.assignments), is_completed))

    def send_payment(self, amount: int) -> None:
        result = ClaimResult(self._stream.receipt, "paid", amount, len(self._stream.assignments))
        self._send(ReportPayment(self.worker_id, result))

    def report_timeout(self, cause: str, now: float) -> None:
        """Tell the worker's registry, unless a router may be the cause."""
        if not (self.was_delayed or self.detect_router_delay(now)):
            self._send(ReportTimeout(self.worker_id, cause))

    def report_late_acceptance(self, now: float) -> None:
        """The job is kept, but its worker must not escape a quarantine by that."""
        if self._pauses.convert_to_running_time(now) > self._report_timeout_at and not self.is_preparing:
            self._report_timeout_at = inf
            self.report_timeout("no_progress", now)

    def send_release(self) -> None:
        self._send(ReleaseJob(self._stream.receipt, self.worker_id))

    def _revoke_grant(self) -> None:
        if self._grant:
            self.heard_at = max(self.heard_at, self._grant.renewed_at)
            self._grant.revoke()
            self._grant = None

    def _send(self, command: RelayMessage) -> None:
        """A refused job no longer exists, and a command would reach the worker's next job for this stream."""
        self._revoke_grant()
        if self.registry_id is not None and self.refusal is None:
            self._outbox.send(self.registry_id, command)


def _bound_failure_time(message_due_at: float, now: float) -> float:
    """Return by when a silent router had failed. Its workers are awaited from then on, so its detection adds no stall.

    A far longer silence is an outage or congestion, which has delayed the workers too, so their time starts `now`.
    """
    return message_due_at if 0 < now - message_due_at < 2 * LEASE_TIMEOUT_SECONDS else now
