"""A stream's side of a handoff: what its leader asks of workers, and which of their jobs it accepts."""

import logging
from math import inf
from typing import Protocol

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.streams import InterruptionReason
from nobleflow.scheduling.handoff import Handoff, JobView
from nobleflow.scheduling.messages import AssignJob, JobReport, PrepareJob, Priority, RenewJob, RequestSlot
from nobleflow.streams.metrics import StreamMetrics, increment_count
from nobleflow.streams.records import Assign
from nobleflow.streams.state import StreamState

logger = logging.getLogger(__name__)

_RESEND_INTERVAL_SECONDS = 0.15
_TEMPLATE_TOKEN_ALLOWANCE = 4096


class ProposedStream(Protocol):
    """`state` is committed. The other fields include the records that are proposed."""

    state: StreamState
    handoff: Handoff
    epoch: int
    max_tokens: int
    next_offset: int
    last_token_at: float | None
    is_journaling: bool
    is_ending: bool

    def start_epoch(self, worker_id: str, prompt_token_count: int, cause: str) -> None: ...

    def end_stream(self, reason: InterruptionReason) -> None: ...


class WorkerAssigner:
    """Implements HandoffSubject."""

    __slots__ = ("_metrics", "_outbox", "_requested_resend_at", "_stream", "receipt")

    def __init__(self, stream: ProposedStream, outbox: Outbox, metrics: StreamMetrics) -> None:
        self._stream = stream
        self._outbox = outbox
        self._metrics = metrics
        self.receipt = stream.state.opening.receipt
        self._requested_resend_at = -inf

    @property
    def last_token_at(self) -> float | None:
        return self._stream.last_token_at

    @property
    def committed_epoch(self) -> int:
        return self._stream.state.epoch

    def is_accepted(self) -> bool:
        return self._stream.state.info is not None

    def needs_worker(self) -> bool:
        return self._stream.is_journaling

    def build_slot_request(self, priority: Priority) -> RequestSlot:
        state, primary = self._stream.state, self._stream.handoff.primary
        request = state.opening.request
        context_token_count = (state.prompt_token_count or request.prompt_token_estimate) + state.token_count
        excluded_worker_ids = [assignment.worker_id for assignment in state.assignments]
        if primary and self._stream.epoch != state.epoch:
            excluded_worker_ids += [primary.worker_id, *self._stream.handoff.list_replaced_worker_ids()]
        return RequestSlot(self.receipt, request.model, context_token_count, priority, tuple(excluded_worker_ids))

    def prepare_standby(self, standby: JobView) -> None:
        """Send only committed tokens, which every later prefix extends."""
        assert standby.registry_id is not None
        generation_request = self._stream.state.opening.request.generation_request
        prefix_token_ids = self._stream.state.token_log.token_ids.tolist()
        command = PrepareJob(
            self.receipt, standby.worker_id, generation_request, self._stream.max_tokens, prefix_token_ids
        )
        self._outbox.send(standby.registry_id, command)

    def propose_assignment(self, standby: JobView, cause: str) -> None:
        self._stream.start_epoch(standby.worker_id, standby.prompt_token_count, cause)

    def is_context_possible(self, report: JobReport) -> bool:
        """A worker's deadlines grow with the context that it reports, and a prompt token takes at least one byte."""
        max_prompt_token_count = len(self._stream.state.opening.request.generation_request) + _TEMPLATE_TOKEN_ALLOWANCE
        return (
            report.prompt_token_count <= max_prompt_token_count and report.prefix_token_count <= self._stream.max_tokens
        )

    def can_adopt_job(self, report: JobReport) -> bool:
        """A job without an epoch can become the primary only while that epoch has no token from another job."""
        if not report.is_accepted:
            return False
        if self._stream.epoch != self._stream.state.epoch:
            return report.epoch == 0
        start_offset = self._stream.state.assignments[-1].start_offset
        if report.epoch:
            return report.epoch == self._stream.epoch
        return self._stream.next_offset == start_offset and report.prefix_token_count <= start_offset

    def synchronize_primary(self, primary: JobView, report: JobReport, now: float) -> None:
        """Ask for a resend if the job's registry has seen tokens that did not arrive here, and renew its lease."""
        is_behind = report.awaits_assign or report.has_sent_last_token or report.next_offset > self._stream.next_offset
        is_new = report.awaits_assign and primary.connection_number != primary.assigned_connection_number
        if is_new:
            self.send_assignment(now)
        elif is_behind:
            self.request_resend(now)
        assert primary.registry_id is not None
        self._outbox.send(primary.registry_id, RenewJob(self.receipt, primary.worker_id))

    def request_resend(self, now: float) -> None:
        if now - self._requested_resend_at > _RESEND_INTERVAL_SECONDS:
            self.send_assignment(now)

    def interrupt(self) -> None:
        logger.warning("no replacement was found", extra={"receipt": self.receipt, "offset": self._stream.next_offset})
        self._stream.end_stream("no_replacement")

    def announce_assignment(self, record: Assign, now: float) -> None:
        if record.epoch > 1:
            increment_count(self._metrics.handoff_counts, record.cause)
            fields = {"receipt": self.receipt, "epoch": record.epoch, "worker_id": record.worker_id}
            logger.info("handoff", extra={**fields, "offset": self._stream.state.token_count, "reason": record.cause})
            self._stream.handoff.stop_replaced_job(self._stream.state.assignments[-2].worker_id)
        self.send_assignment(now)

    def send_assignment(self, now: float) -> None:
        primary, state = self._stream.handoff.primary, self._stream.state
        if (
            primary is None
            or primary.registry_id is None
            or self._stream.epoch != state.epoch
            or self._stream.is_ending
        ):
            return
        if not self._stream.is_journaling and primary.assigned_connection_number == primary.connection_number:
            return
        self._requested_resend_at = now
        primary.assigned_connection_number = primary.connection_number
        start_offset = state.assignments[-1].start_offset
        prefix_offset = min(primary.prefix_token_count, start_offset)
        missing_token_ids = state.token_log.token_ids[prefix_offset:start_offset].tolist()
        command = AssignJob(
            self.receipt,
            primary.worker_id,
            self._stream.epoch,
            prefix_offset,
            missing_token_ids,
            self._stream.next_offset,
        )
        self._outbox.send(primary.registry_id, command)
