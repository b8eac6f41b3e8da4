"""One stream at its leader, from its proposed ACCEPT to the committed SETTLED. phases.py has its transitions.

Every event of the stream arrives here. The parts that it owns (caller, subscriptions, writer and handoff) return what
follows from an event, and never call back. It proposes records, and acts on the outside world only when they commit.
The whole object is discarded with the leadership, and a new leader builds its own from the committed state alone.
"""

import logging
from math import inf

from msgspec.structs import replace

from nobleflow.dataplane.writers import WriterEvent
from nobleflow.protocol.diagnosis import AdmissionPhases
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import ROUTER_FAILURE_CLUSTER_VERSION, ReserveResult, SettleResult, WithdrawReservation
from nobleflow.protocol.prices import DEFAULT_PRICE
from nobleflow.protocol.streams import Assignment, ClosePolicy, DoneReason, InterruptionReason
from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.protocol.worker import FINISH_REASONS
from nobleflow.scheduling.handoff import EndStream, Handoff, StartEpoch
from nobleflow.scheduling.messages import JobReport, OfferSlot, Priority, ReportAbsence
from nobleflow.streams.billing.audits import describe_answer
from nobleflow.streams.billing.caller import Caller
from nobleflow.streams.billing.caller_states import (
    ReaderPresence,
    ReceiptEvent,
    ReceiptState,
    SlotState,
)
from nobleflow.streams.billing.partial_reservation import PartialReservation
from nobleflow.streams.billing.settlement import build_settlement
from nobleflow.streams.leader.context import LeaderContext, RecordSink
from nobleflow.streams.leader.diagnosis import build_diagnosis
from nobleflow.streams.leader.phases import TRANSITIONS, Event, Phase
from nobleflow.streams.leader.subscriptions import Subscriptions
from nobleflow.streams.leader.view import StreamView
from nobleflow.streams.leader.writer import InvalidOutputError, StreamWriter
from nobleflow.streams.messages import Query, QueryResult, Refusal, Subscribe, Unsubscribe
from nobleflow.streams.metrics import increment_count
from nobleflow.streams.records import (
    REVOKED_EPOCHS_CLUSTER_VERSION,
    Accept,
    Acknowledge,
    Assign,
    End,
    Extend,
    Record,
    Resume,
    Settled,
    Unread,
)
from nobleflow.streams.state import StreamState

logger = logging.getLogger(__name__)

_CLOSED_CALL_MESSAGE = "the call has been closed"
_MIN_DEFERRAL_SECONDS = 0.2
"""A first token that is predicted earlier could precede the client's delayed ACK. See journal/deferred-proofs.md."""
_MAX_DEFERRAL_SECONDS = 1.0
"""After this, a periodic check asks for the proof, so that a silent client does not keep its slot for long."""


class StreamLeader:
    """Implements SlotSeeker and StreamListener."""

    __slots__ = (
        "_caller",
        "_context",
        "_finish_reason",
        "_handoff",
        "_is_open_request",
        "_is_sampled",
        "_is_settlement_refused",
        "_paid_amount",
        "_pause_verification",
        "_phase",
        "_reported_epoch",
        "_reported_secrets",
        "_reservation",
        "_segment",
        "_stream_index",
        "_subscriptions",
        "_waiting_queries",
        "_writer",
        "first_check_at",
        "receipt",
        "request",
        "standby",
        "state",
    )

    def __init__(
        self,
        context: LeaderContext,
        segment: RecordSink,
        state: StreamState,
        max_tokens: int,
        reserved_token_count: int,
    ) -> None:
        """The last two are as in ACCEPT and EXTEND. Call `propose_acceptance` or `resume_stream` next."""
        now = context.clock.monotonic()
        self._context = context
        self._segment = segment
        self.state = state
        self.receipt, self.request = state.opening.receipt, state.opening.request
        if state.is_non_streaming != self.request.is_non_streaming:
            self.request = replace(self.request, is_non_streaming=True)
        self._stream_index = state.opening.stream_index
        self._phase = Phase.PAUSED
        self._caller = Caller(state, context.config.resume_window_seconds, segment.convert_to_unix_time, now)
        self._subscriptions = Subscriptions(context, state, self._caller)
        self._writer = StreamWriter(context, self, segment, max_tokens, now)
        self._reservation: PartialReservation | None = None
        if 0 < reserved_token_count < max_tokens:
            self._reservation = PartialReservation(
                context.ledger, context.cluster_version, state, self._caller, reserved_token_count, max_tokens
            )
            self._writer.set_reserved_end(self._reservation.token_count)
        self._handoff = Handoff(context.handoffs, StreamView(segment, state, self._writer.row, context.grammars), now)
        self.standby = self._handoff.standby
        self._waiting_queries: dict[int, tuple[ProcessId, Query]] = {}
        """By request id, those that wait for a proposed END or UNREAD."""
        self._finish_reason: DoneReason | InterruptionReason | None = None
        """Set from COMPLETE on."""
        self._pause_verification = 0, -inf
        """The writer's offset and the time at which a short pause last caused a verification."""
        self._paid_amount: int | None = None
        self._reported_epoch = 0
        """The newest epoch whose job has reported to this leader. 0 once the slot is lent, which may end the job."""
        self._reported_secrets: tuple[tuple[str, int, str], ...] = ()
        """The worker id, the job's epoch (for a standby, the next one) and the secret id of each restored job."""
        self._is_settlement_refused = self._is_sampled = False
        self.first_check_at = -inf
        """Until then periodic checks are left out."""
        context.streams[self.receipt] = self
        self._is_open_request = False
        self._set_open_request(is_open=state.end is None)
        state.set_listener(self)
        self._load_vocabulary()

    # Phases.

    def _apply_event(self, event: Event, now: float) -> bool:
        """Return whether `event` has a transition from the current phase."""
        previous_phase, phase = self._phase, TRANSITIONS.get((self._phase, event))
        if phase is None:
            return False
        self._phase = phase
        if phase is Phase.SETTLING or previous_phase is Phase.SETTLING:
            self._context.metrics.count_pending_settlement(1 if phase is Phase.SETTLING else -1)
        if phase is Phase.JOURNALING or previous_phase is Phase.JOURNALING:
            self._writer.set_enabled(phase is Phase.JOURNALING)
            expects_reader = self._caller.slot_state is SlotState.HELD_FOR_SUCCESSOR
            self._handoff.set_needs_tokens(phase is Phase.JOURNALING, now, expects_reader=expects_reader)
            self.advance_handoff(now)
        else:
            self._schedule_checks(now)
        return True

    def propose_acceptance(
        self, registry_id: ProcessId, offer: OfferSlot, subscription: Subscribe, phases_ms: AdmissionPhases, now: float
    ) -> None:
        """Start a new stream with the slot of its admission and its local caller."""
        self._segment.append_record(self.state.opening, len(self.request.generation_request))
        accepted_at = self._segment.convert_to_unix_time(now)
        max_tokens, reserved_count = (
            self._writer.row.max_tokens,
            self._reservation.token_count if self._reservation else 0,
        )
        self._segment.append_record(Accept(self._stream_index, max_tokens, accepted_at, phases_ms, reserved_count))
        self._handoff.use_slot(registry_id, offer, now)
        defers_proof = offer.first_token_seconds >= _MIN_DEFERRAL_SECONDS and not self._caller.is_receipt_withheld
        self._subscriptions.add_caller(subscription, now, defers_proof=defers_proof)
        self._writer.set_awaits_proof(defers_proof)
        self._caller.set_sole_reader(subscription.reader_id)
        self._update_billing_state(now)

    def resume_stream(self, now: float) -> None:
        """Continue from the committed state. Every step is idempotent, so a new leader repeats the pending one."""
        if self.state.end is not None:
            self._settle_credits(now, is_end_inherited=True)
        elif self._segment.is_forced:
            self.end_stream("journal_lost", now)
        elif reason := self._writer.find_finish_reason():  # A leader can fail between the last tokens and their END.
            self.end_stream(reason, now)
        elif self._context.is_stream_revoked(self.request):  # Its worker's backlog must not be charged first.
            self.cancel_stream(now)
        else:
            self._update_billing_state(now)

    def release_stream(self) -> None:
        now = self._context.clock.monotonic()
        self._apply_event(Event.RELEASED, now)
        del self._context.streams[self.receipt]
        self._context.handoff_deadlines.pop(self, None)
        self._set_open_request(is_open=False)
        self._release_unread_quota(now)
        self.state.set_listener(None)
        self._handoff.release_jobs(now)
        self._subscriptions.release_readers()
        self._segment.unwatch_tokens(self)
        self._writer.release()

    def handle_committed_record(self, record: Record) -> None:
        state, metrics, now = self.state, self._context.metrics, self._context.clock.monotonic()
        if type(record) is Accept:
            metrics.count_accepted_stream()
            self._send_receipt(now)
            if self._context.is_stream_revoked(self.request):  # `cancel_streams` skips a stream until its acceptance.
                self.cancel_stream(now)
        elif type(record) is Assign:
            if record.epoch > 1:
                increment_count(metrics.handoff_counts, record.cause)
                fields = {"receipt": self.receipt, "epoch": record.epoch, "worker_id": record.worker_id}
                logger.info("handoff", extra={**fields, "offset": state.token_count, "reason": record.cause})
            self._handoff.handle_committed_assignment(now)
            self._update_billing_state(now)
            self.advance_handoff(now)
        elif type(record) is End:
            metrics.record_end(state)
            self._record_unpaid_work(record)
            self._release_unread_quota(now)
            if self.request.keeps_prompt and not record.is_withdrawn:
                self._context.prompt_quota.add_stored_prompt(self.request, state.token_count, now)
            self._handoff.handle_committed_end(now, is_completed=record.reason == "stop")
            self._subscriptions.publish_update()
            self._settle_credits(now)
            self._answer_waiting_queries(now)
        elif type(record) is Settled:
            if self._paid_amount is not None and not record.is_refused:
                self._handoff.report_payment(self._paid_amount)
            self.release_stream()
        elif type(record) is Acknowledge:
            self._apply_receipt_event(ReceiptEvent.ACKNOWLEDGE_COMMITTED, now)
            self._send_receipt(now)
            self._update_billing_state(now)
        elif type(record) is Resume:
            self._caller.handle_committed_return()
            if not self._must_withhold_stream():
                self._subscriptions.publish_update()
        elif type(record) is Unread:
            self._update_billing_state(now)
            self._answer_waiting_queries(now)

    # Timers.

    def has_timeouts(self, now: float) -> bool:
        """Return whether `check_timeouts` has anything to do while tokens flow."""
        subscriptions = self._subscriptions
        if self._handoff.has_timeouts or self._reservation:
            return True
        return subscriptions.has_leases and subscriptions.has_expired_lease(now)

    def check_timeouts(self, read_at: float, now: float) -> None:
        subscriptions = self._subscriptions
        if self._apply_event(Event.SETTLED_PROPOSED, now):
            self._segment.append_record(
                Settled(self._stream_index, self._is_settlement_refused, is_sampled=self._is_sampled)
            )
            return
        if not subscriptions.vocabulary and self._load_vocabulary() and self.state.info and self._phase < Phase.ENDING:
            self.resume_stream(now)
        subscriptions.check_timeouts(read_at)
        if self._phase >= Phase.ENDING:
            return
        if self.state.info and self._segment.convert_to_unix_time(now) > self.state.accepted_at + _MAX_DEFERRAL_SECONDS:
            self.require_proof(now)
        self._extend_reservation(now)
        self._update_billing_state(now)
        self._handoff.expire_leases(read_at, now)
        self.advance_handoff(now)
        self._end_unread_stream(now)

    def _schedule_checks(self, now: float) -> None:
        """The periodic round selects streams by their rows. Call it whenever a check may have become due earlier."""
        handoff, subscriptions = self._handoff, self._subscriptions
        is_polled = subscriptions.has_leases or self._reservation is not None
        if subscriptions.has_leases or not subscriptions.vocabulary:
            quiet_until = -inf
        elif self._phase is Phase.JOURNALING:  # Only a check notices that tokens await a grammar's verdict.
            quiet_until = -inf if is_polled or self._writer.row.matcher_index else handoff.quiet_until
        elif self._phase is Phase.PAUSED:
            quiet_until = min(handoff.quiet_until, self._caller.compute_next_check_time(now))
            is_polled &= quiet_until <= now
        else:
            quiet_until = inf if self._phase is Phase.SETTLING else -inf
        self._writer.schedule_checks(quiet_until, may_have_timeouts=handoff.has_timeouts or is_polled)

    def _load_vocabulary(self) -> bool:
        request = self.request
        vocabulary = self._context.vocabularies.find_vocabulary(self.receipt, request.model, request.vocabulary_digest)
        if vocabulary:
            self._writer.set_vocabulary(vocabulary)
            self._subscriptions.set_vocabulary(vocabulary)
        return vocabulary is not None

    # The end and the money.

    @property
    def _is_withdrawn(self) -> bool:
        """A background or buffered stream without a receipt instead waits for a repeat of its request."""
        is_ending = self._phase >= Phase.ENDING
        return (
            is_ending
            and self._caller.receipt_state is ReceiptState.STREAMING_MISSED
            and not self._writer.row.next_offset
        )

    def end_stream(self, reason: DoneReason | InterruptionReason, now: float, prompt_token_count: int = 0) -> None:
        if self._caller.receipt_state is ReceiptState.BUFFERED_WITHHELD and reason in ("stop", "length"):
            if self._apply_event(Event.ANSWER_BUFFERED, now):
                self._finish_reason = reason
                self._segment.watch_tokens(self)
            self._deliver_whole_answer(now)
        elif self._apply_event(Event.END_PROPOSED, now):
            self._propose_end(reason, prompt_token_count, is_withdrawn=self._is_withdrawn)

    def cancel_stream(self, now: float) -> None:
        """End the stream on a request, after which a repeat of its creation must not start another."""
        if self._apply_event(Event.END_PROPOSED, now):
            self._propose_end("cancelled", is_withdrawn=self._is_withdrawn, is_requested=True)

    def announce_committed_tokens(self, proposed_at: float) -> None:
        if not self._finish_reason:
            self._segment.unwatch_tokens(self)
            self._subscriptions.announce_first_tokens(proposed_at)

    def handle_delivered_tokens(self) -> None:
        if self._finish_reason and self.state.token_count >= self._writer.row.next_offset:
            self._segment.unwatch_tokens(self)
            self._deliver_whole_answer(self._context.clock.monotonic())

    def _deliver_whole_answer(self, now: float, request: Subscribe | None = None) -> None:
        """Charge a buffered answer only when a verified reader holds all of it. The response follows END."""
        state, subscriptions = self.state, self._subscriptions
        if not self._finish_reason or state.token_count < self._writer.row.next_offset:
            return
        subscriptions.announce_complete_answer(now)
        if request and subscriptions.holds_all_tokens(request) and self._apply_event(Event.END_PROPOSED, now):
            self._propose_end(self._finish_reason)

    def _propose_end(
        self,
        reason: DoneReason | InterruptionReason,
        prompt_token_count: int = 0,
        *,
        is_withdrawn: bool = False,
        is_requested: bool = False,
    ) -> None:
        revoked_epochs = tuple([entry.epoch for entry in self.state.assignments if self._is_payee_revoked(entry)])
        lists_epochs = self._context.cluster_version.value >= REVOKED_EPOCHS_CLUSTER_VERSION
        end = End(
            self._stream_index,
            reason,
            prompt_token_count,
            is_withdrawn,
            is_requested=is_requested,
            revoked_epoch=self.state.epoch if self.state.epoch in revoked_epochs else 0,
            is_undelivered=self._caller.is_undelivered,
            revoked_epochs=revoked_epochs if lists_epochs else (),
            ended_at=self._segment.convert_to_unix_time(self._context.clock.monotonic()),
        )
        if self.request.audit:
            is_refused = reason == "invalid_prompt" and not self._writer.row.next_offset
            end = replace(
                end,
                has_stop_token=reason == "stop" and self._writer.has_stop_token,
                refusing_worker_ids=self._handoff.list_refusing_workers() if is_refused else (),
            )
        self._segment.append_record(end)
        if self._reservation:
            self._reservation.remove_mark(self._receive_extension)

    def _is_payee_revoked(self, payee: Assignment) -> bool:
        """One valid secret suffices, so the order of the reports from a worker's connections does not matter."""
        secret_ids = [
            secret_id
            for worker_id, epoch, secret_id in self._reported_secrets
            if worker_id == payee.worker_id and epoch <= payee.epoch
        ]
        return all(
            self._context.is_payee_revoked(replace(payee, secret_id=secret_id), self._reported_epoch == payee.epoch)
            for secret_id in (payee.secret_id, *secret_ids)
        )

    def _record_unpaid_work(self, end: End) -> None:
        """The wallet is not held responsible for an interruption, or for a caller whose router failed."""
        unpaid_work, charged_count = self._context.unpaid_work, self.state.token_count
        has_left = end.reason in ("cancelled", "abandoned") and self._subscriptions.lost_at is None
        discarded_count = self._writer.row.next_offset - charged_count if has_left or end.is_requested else 0
        self._set_open_request(is_open=False)
        unpaid_work.record_end(self.request.wallet_id, charged_count, discarded_count)

    def _set_open_request(self, *, is_open: bool) -> None:
        """Count it among its wallet's open non-streaming requests, of which a limited wallet may have one."""
        if self.request.is_non_streaming and is_open != self._is_open_request:
            self._is_open_request = is_open
            self._context.unpaid_work.count_open_stream(self.request.wallet_id, 1 if is_open else -1)

    def _reopen_request(self) -> bool:
        """Return False while a repeat must wait for another non-streaming request of its limited wallet."""
        if self._is_open_request or self._subscriptions.get_presence() is ReaderPresence.ABSENT:
            return True
        is_unpaid = self._caller.receipt_state is ReceiptState.BUFFERED_WITHHELD and not self._finish_reason
        self._set_open_request(is_open=not (is_unpaid and self._context.unpaid_work.delays_repeat(self.request)))
        return self._is_open_request

    def _receive_extension(self, result: ReserveResult) -> None:
        reservation, now = self._reservation, self._context.clock.monotonic()
        if reservation is None or self._phase >= Phase.COMPLETE:
            return
        if reservation.apply_result(result):
            self._segment.append_record(Extend(self._stream_index, reservation.token_count))
        self._writer.set_reserved_end(reservation.token_count)
        if reservation.token_count == self._writer.row.max_tokens:
            self._reservation = None
        self._extend_reservation(now, may_ask=False)
        self._update_billing_state(now)

    def _extend_reservation(self, now: float, *, may_ask: bool = True) -> None:
        if self._reservation and self._phase < Phase.COMPLETE:
            if self._reservation.is_exhausted():
                self.end_stream("length", now)
            elif may_ask:
                self._reservation.request_extension(self._writer.row.next_offset, self._receive_extension)

    def _settle_credits(self, now: float, *, is_end_inherited: bool = False) -> None:
        self._apply_event(Event.END_COMMITTED, now)
        if self.state.end and self.state.end.is_withdrawn:
            withdrawal = WithdrawReservation(self.receipt, self.request.wallet_id)
            self._context.ledger.reserve(withdrawal, self._receive_settle_result)
            return
        state = self.state
        operation = build_settlement(
            state.build_summary(), is_undelivered=state.is_undelivered, diagnosis=build_diagnosis(state)
        )
        if is_end_inherited and state.is_non_streaming:  # Its response follows END, so the failure may have lost it.
            is_allowed = self._context.cluster_version.value >= ROUTER_FAILURE_CLUSTER_VERSION
            operation = replace(operation, has_router_failure=is_allowed)
        if self.request.audit:
            operation = replace(operation, answer=describe_answer(state, self.request.audit))
        price = self.request.price or DEFAULT_PRICE
        self._paid_amount = None if operation.worker_id is None else price.compute_payment(operation.worker_token_count)
        self._context.ledger.settle(operation, self._receive_settle_result)

    def _receive_settle_result(self, result: SettleResult | ReserveResult) -> None:
        self._is_sampled = type(result) is SettleResult and result.is_sampled
        if self._apply_event(Event.LEDGER_ANSWERED, self._context.clock.monotonic()) and result.status == "conflict":
            self._is_settlement_refused = True
            self._context.metrics.count_settlement_conflict()
            logger.error("the ledger refused a settlement", extra={"receipt": self.receipt})

    # Readers.

    def require_proof(self, now: float) -> None:
        """End the deferral of the caller's verification. It must precede every token, and every event of a reader."""
        if self._writer.row.awaits_proof:
            self._writer.set_awaits_proof(False)
            if not self._subscriptions.end_deferral():
                self._update_billing_state(now)

    def receive_subscribe(self, process_id: ProcessId, request: Subscribe, now: float) -> None:
        self.require_proof(now)
        if self._is_withdrawn:
            self._subscriptions.answer_request(process_id, request, now, is_withheld=self.state.end is None)
            return
        if request.is_call_attempt and self._caller.has_ended_call and not self.state.end:
            self._context.outbox.send(process_id, Refusal(request.reader_id, "unavailable", _CLOSED_CALL_MESSAGE))
            return
        is_withheld = not request.is_non_streaming and self._must_withhold_stream()
        if self._subscriptions.answer_request(process_id, request, now, is_withheld=is_withheld):
            verified_since = self._subscriptions.get_answered_challenge(request.reader_id)
            first_reader_id = request.first_reader_id or request.reader_id
            self._caller.handle_reader(first_reader_id, verified_since, is_non_streaming=request.is_non_streaming)
            if not request.is_searching or process_id == self._context.outbox.local_id:
                if verified_since is not None and not request.is_non_streaming and self._caller.needs_acknowledgement:
                    self._acknowledge_receipt(now)
                self._deliver_whole_answer(now, request)
            if self._phase is Phase.PAUSED:
                self._segment.watch_tokens(self)
            self._update_billing_state(now)
        self._schedule_checks(now)

    @property
    def may_take_tokens(self) -> bool:
        """Otherwise it must first verify a new reader, so a pause of this process does not concern it."""
        return self._phase is Phase.JOURNALING or not self._subscriptions.is_empty

    @property
    def has_remote_reader(self) -> bool:
        return self._subscriptions.has_leases

    def handle_short_pause(self, now: float, *, verifies_remote_readers: bool) -> None:
        """Verify the readers if one may have left unnoticed. A local one whose connection is open keeps its tokens."""
        subscriptions, next_offset = self._subscriptions, self._writer.row.next_offset
        if (verifies_remote_readers and subscriptions.has_leases) or subscriptions.has_closed_local_reader():
            # Pauses may follow each other faster than a verification completes, and the stream must still advance.
            previous_offset, started_at = self._pause_verification
            if next_offset != previous_offset or now > started_at + REATTACHMENT_SECONDS:
                self._pause_verification = next_offset, now
                self.verify_readers(now)

    def verify_readers(self, now: float) -> None:
        """Accept no token until a client has acknowledged new data."""
        if self.state.info and self._phase < Phase.ENDING:
            self.require_proof(now)
            self._subscriptions.replace_challenges(now)
            if self._caller.is_receipt_withheld or not self._must_withhold_stream():
                self._subscriptions.publish_update()
            self._update_billing_state(now)

    def _must_withhold_stream(self) -> bool:
        return not self.state.end and (self._caller.awaits_return_record or self._caller.is_receipt_withheld)

    def receive_unsubscribe(self, request: Unsubscribe, now: float) -> None:
        self.require_proof(now)
        was_attached = request.reader_id in self._subscriptions
        self._subscriptions.remove_reader(request.reader_id)
        if was_attached:
            self._caller.handle_detached_reader(now, has_successor=request.has_successor)
        is_sole_reader = self._caller.sole_reader_id == (request.first_reader_id or request.reader_id)
        if request.has_missed_receipt and is_sole_reader and self._phase < Phase.ENDING:
            self._send_receipt(now)  # It finds no reader.
        if request.cancels and self._is_close_final(was_attached=was_attached):
            self._caller.handle_close(now)
        self._update_billing_state(now)
        if self._caller.has_closed:
            self._end_unread_stream(now)

    def _is_close_final(self, *, was_attached: bool) -> bool:
        """Beside another reader, a transport closes the attempt that has lost, and a repeat may follow a resume."""
        if self.request.close_policy is not ClosePolicy.CANCEL_UNTIL_CHARGEABLE:
            return was_attached or self._subscriptions.is_empty
        is_chargeable = (
            self._writer.row.next_offset and self._caller.receipt_state is not ReceiptState.BUFFERED_WITHHELD
        )
        return self._subscriptions.is_empty and not is_chargeable

    @property
    def has_uncommitted_close(self) -> bool:
        return self._caller.has_uncommitted_close

    def receive_query(self, process_id: ProcessId, query: Query, now: float) -> None:
        if self.state.info is None:
            return
        if query.cancels:
            self.cancel_stream(now)
        elif query.reports_close and query.request_id not in self._waiting_queries:
            self.require_proof(now)
            self._caller.handle_close(now, lacks_receipt=query.reports_close.lacks_receipt)
            if query.reports_close.ends_call and not self.request.is_background:
                # The call's connections may be half-open, and must not count as other readers.
                self._caller.end_call()
                self._subscriptions.refuse_call_attempts(RequestError("unavailable", _CLOSED_CALL_MESSAGE))
            self._update_billing_state(now)
        if self._phase is Phase.ENDING or (query.reports_close and self.has_uncommitted_close):
            self._waiting_queries[query.request_id] = process_id, query
        else:
            self._waiting_queries.pop(query.request_id, None)
            summary = self.state.build_summary(includes_prompt=query.includes_prompt)
            # A forced leader's log may lack the real SETTLED, so only the ledger can rule out a deletion.
            is_provisional = self._segment.is_forced and not query.is_internal
            self._context.outbox.send(process_id, QueryResult(query.request_id, summary, is_provisional))

    def _answer_waiting_queries(self, now: float) -> None:
        for process_id, query in list(self._waiting_queries.values()):
            self.receive_query(process_id, query, now)

    def _send_receipt(self, now: float) -> None:
        """That of a background stream waits for ACKNOWLEDGE, without which a later leader would not run the stream."""
        if not self._subscriptions.has_open_reader and not self._writer.row.next_offset:
            self._apply_receipt_event(ReceiptEvent.RECEIPT_MISSED, now)
        else:
            self._subscriptions.publish_update()

    def _apply_receipt_event(self, event: ReceiptEvent, now: float) -> None:
        if (record := self._caller.apply_receipt_event(event)) and self._phase < Phase.ENDING:
            self._segment.append_record(record)
        self._subscriptions.handle_receipt_change(now)

    def _acknowledge_receipt(self, now: float) -> None:
        self._update_billing_state(now)  # An UNREAD that revokes a close would also revoke an earlier ACKNOWLEDGE.
        if self._phase < Phase.ENDING:
            self._apply_receipt_event(ReceiptEvent.STREAMING_READER_VERIFIED, now)
            if self._finish_reason:
                self.end_stream(self._finish_reason, now)

    def _end_unread_stream(self, now: float) -> None:
        if reason := self._caller.choose_end(now):
            self.end_stream(reason, now)

    def _update_billing_state(self, now: float) -> None:
        """Billing follows the reader: without one, tokens stay at the worker, whose slot any request may take."""
        if self._phase >= Phase.ENDING:
            return
        caller, subscriptions = self._caller, self._subscriptions
        if not self._writer.row.next_offset and caller.can_start_buffering:
            self._start_buffering(now)
        subscriptions.update_proof_requirement(now)
        was_preemptible = caller.slot_state is SlotState.PREEMPTIBLE
        is_suspended = (
            self.request.is_non_streaming and not self._reopen_request()
        ) or self._context.awaits_revocations
        for record in caller.update_presence(
            now, subscriptions.get_presence(), subscriptions.lost_at, is_billing_suspended=is_suspended
        ):
            self._segment.append_record(record)
            if type(record) is Resume:
                self._context.outbox.request_proposal()
        if is_preemptible := caller.slot_state is SlotState.PREEMPTIBLE:
            self._reported_epoch = 0
            self._set_open_request(is_open=self._is_open_request and caller.presence is not ReaderPresence.ABSENT)
        if is_preemptible != was_preemptible:
            self._context.prompt_quota.count_unread_stream(self.request, 1 if is_preemptible else -1)
        # A new leader waits for the readers of its predecessor, but a slot that was already lent stays so.
        is_unread = caller.slot_state is SlotState.HELD and caller.presence is ReaderPresence.ABSENT
        if (is_preemptible or is_unread) and self.state.has_lent_slot:
            self._handoff.set_slot_priority(Priority.UNREAD, caller.compute_unread_seconds(now), now)
        else:
            self._handoff.set_slot_priority(Priority.HANDOFF, 0.0, now)
        if self._reservation and not self._reservation.has_payer:
            self._reservation.remove_mark(self._receive_extension)
        is_billed = caller.slot_state is SlotState.BILLED and not (self._reservation and self._writer.awaits_credits)
        self._apply_event(Event.CONSUMER_PRESENT if is_billed else Event.CONSUMER_ABSENT, now)
        if self._phase is Phase.PAUSED:
            self._schedule_checks(now)

    def _start_buffering(self, now: float) -> None:
        """Propose BUFFER if only non-streaming repeats are verified. They must not make the first tokens chargeable."""
        subscriptions = self._subscriptions
        if not subscriptions.has_buffered_reader:
            return
        is_verified = subscriptions.get_presence() is ReaderPresence.VERIFIED
        has_verified_repeat = is_verified and not subscriptions.has_verified_streaming_reader
        if not (has_verified_repeat or subscriptions.has_only_buffered_readers):
            return
        request = replace(self.request, is_non_streaming=True)
        if error := self._context.unpaid_work.check_request(request):
            subscriptions.refuse_buffered_readers(error)  # If possible before their verification revokes a close.
        elif has_verified_repeat:
            self.request = request
            self._set_open_request(is_open=True)
            self._apply_receipt_event(ReceiptEvent.BUFFERED_REPEAT_VERIFIED, now)

    def _release_unread_quota(self, now: float) -> None:
        if self._caller.slot_state is SlotState.PREEMPTIBLE:
            self._caller.end_preemption(now)
            self._context.prompt_quota.count_unread_stream(self.request, -1)

    # Workers.

    def advance_handoff(self, now: float) -> None:
        """Apply the rule of the handoff's state. Every event that concerns a job ends with this."""
        effect = self._handoff.advance(self, now)
        self._schedule_checks(now)
        if (deadline := self._handoff.deadline) < inf:
            self._context.handoff_deadlines[self] = deadline
        else:
            self._context.handoff_deadlines.pop(self, None)
        match effect:
            case None:
                pass
            case StartEpoch(
                worker_id, prompt_token_count, cause, decodes_since, credential_id, secret_id, cached_count
            ):
                epoch, unix_time = (
                    self._writer.start_epoch(prompt_token_count, decodes_since, cause),
                    self._context.clock.time(),
                )
                self._reported_epoch = epoch
                record = Assign(
                    self._stream_index,
                    epoch,
                    worker_id,
                    prompt_token_count,
                    cause,
                    unix_time,
                    credential_id,
                    secret_id,
                    cached_count,
                )
                self._segment.append_record(record)
                if epoch > 1:
                    self._context.outbox.request_proposal()
            case EndStream(reason, prompt_token_count):
                self.end_stream(reason, now, prompt_token_count)

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self._handoff.use_slot(registry_id, offer, now)
        self.advance_handoff(now)

    def receive_extra_offer(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self._handoff.receive_extra_offer(registry_id, offer, now)
        self.advance_handoff(now)

    def receive_report(self, registry_id: ProcessId, report: JobReport, now: float) -> None:
        if (
            self._reported_epoch < report.epoch <= self.state.epoch
            and self._caller.slot_state is not SlotState.PREEMPTIBLE
        ):
            self._reported_epoch = report.epoch
        if report.secret_id:
            entry = report.worker_id, report.epoch or self.state.epoch + 1, report.secret_id
            if entry not in self._reported_secrets:
                self._reported_secrets += (entry,)
        if not self._handoff.apply_standby_progress(registry_id, report, now):
            self._handoff.receive_report(registry_id, report, now)
            self.advance_handoff(now)

    def receive_absence(self, report: ReportAbsence, now: float) -> bool:
        """Return whether the worker should return."""
        recalls_worker = self._handoff.receive_absence(report)
        self.advance_handoff(now)
        return recalls_worker

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        if self._handoff.has_job_at(process_id):
            self._handoff.handle_link_reset(process_id, now)
            self.advance_handoff(now)

    def handle_writer_event(self, event: WriterEvent, finish_code: int, now: float) -> None:
        if event == WriterEvent.GAP:
            self._handoff.handle_token_gap(now)
            return
        if self._reservation and event == WriterEvent.CONTEXT_FULL and self._writer.awaits_credits:
            if FINISH_REASONS[finish_code] != "stop":
                self._extend_reservation(now)
                self._update_billing_state(now)
                return
            event = WriterEvent.FINISHED  # It needs no further token.
        try:
            reason = self._writer.evaluate_event(event, finish_code)
        except InvalidOutputError as error:
            increment_count(self._context.metrics.invalid_output_counts, str(error))
            fields = {"receipt": self.receipt, "worker_id": self.state.assignments[-1].worker_id, "reason": str(error)}
            logger.warning("invalid worker output", extra=fields)
            self._handoff.reject_output(str(error), now)
        else:
            if reason:
                self.end_stream(reason, now)
                return
            self._handoff.handle_full_context(now)
        self.advance_handoff(now)
