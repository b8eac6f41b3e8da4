"""One stream at its leader, from its proposed ACCEPT to the committed SETTLED.

It proposes records, and acts on the outside world only when they commit. The whole object is discarded with the
leadership, and a new leader builds its own from the committed state alone.
"""

import logging
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from nobleflow.cluster.lease_grants import GrantTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.dataplane.writers import WriterEvent, WriterTable
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import LedgerPort, Settle, SettleResult
from nobleflow.protocol.streams import Assignment, DoneReason, InterruptionReason, NewStream, StreamEnd
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.scheduling.handoff import Handoff, HandoffContext
from nobleflow.scheduling.messages import Priority
from nobleflow.streams.caller import REATTACHMENT_SECONDS, Caller
from nobleflow.streams.config import StreamConfig
from nobleflow.streams.messages import Query, QueryResult, ReaderUpdate, ReleaseReader, Subscribe, Unsubscribe
from nobleflow.streams.metrics import StreamMetrics, increment_count
from nobleflow.streams.records import Accept, Acknowledge, Assign, End, Record, Settled, Unread
from nobleflow.streams.state import StreamState
from nobleflow.streams.subscriptions import Subscriptions, build_update
from nobleflow.streams.vocabularies import VocabularyCatalog
from nobleflow.streams.writer import InvalidOutputError, StreamWriter

logger = logging.getLogger(__name__)


class RecordSink(Protocol):
    number: int
    token_listeners: dict["StreamLeader", None]
    is_forced: bool
    """An operator closes the segment, whose journal may have lost committed entries."""

    def append_record(self, record: Record, size_bytes: int = 0) -> None: ...

    def call_when_proposed(self, callback: Callable[[], None]) -> None: ...


@dataclass(slots=True)
class LeaderContext:
    """What all streams that a process leads share."""

    config: StreamConfig
    clock: Clock
    outbox: Outbox
    ledger: LedgerPort
    handoffs: HandoffContext
    metrics: StreamMetrics
    streams: dict[str, "StreamLeader"]
    local_readers: Container[int]
    vocabularies: VocabularyCatalog
    token_store: TokenStore
    writers: "WriterTable[StreamLeader]"
    reader_grants: GrantTable = field(default_factory=GrantTable)


class StreamLeader:
    __slots__ = (
        "_caller",
        "_cancel_queries",
        "_context",
        "_finish_reason",
        "_has_consumer",
        "_is_active",
        "_lends_slot_at",
        "_live_readers",
        "_segment",
        "_started_at",
        "_stream_index",
        "_subscriptions",
        "_unread_since",
        "_vocabulary",
        "_writer",
        "handoff",
        "is_ending",
        "is_journaling",
        "receipt",
        "state",
    )

    def __init__(self, context: LeaderContext, segment: RecordSink, state: StreamState) -> None:
        now = context.clock.monotonic()
        self._context = context
        self._segment = segment
        self.state = state
        self.receipt = state.opening.receipt
        self._stream_index = state.opening.stream_index
        self._subscriptions = Subscriptions(context.outbox, context.reader_grants, context.local_readers)
        self._live_readers: list[tuple[ProcessId, int]] = []
        # An inherited epoch may have a backlog of any age.
        epoch_started_at = now - context.config.resume_window_seconds
        self._writer = StreamWriter(context.writers, self, self._get_model(), segment.number, epoch_started_at)
        self._cancel_queries: dict[int, ProcessId] = {}
        self._is_active = True
        self._caller = Caller(state)
        self._has_consumer = False
        self._lends_slot_at = now + REATTACHMENT_SECONDS
        """The readers of an inherited stream are still reconnecting."""
        self._finish_reason: DoneReason | InterruptionReason | None = None
        """Of a buffered answer that is complete, but not delivered."""
        self._started_at = self._unread_since = now
        self.is_ending = state.end is not None
        self.is_journaling = False
        self._vocabulary: Vocabulary | None = None
        self.handoff = Handoff(context.handoffs, self, now)

    # The state that the proposed records will produce, for the handoff.

    @property
    def max_tokens(self) -> int:
        return self._writer.row.max_tokens

    @property
    def next_offset(self) -> int:
        return self._writer.row.next_offset

    @property
    def last_token_at(self) -> float | None:
        return self._writer.row.last_token_at or None

    @property
    def writer_handle(self) -> int:
        return self._writer.row.handle

    # The committed state, for the handoff.

    @property
    def request(self) -> NewStream:
        return self.state.opening.request

    @property
    def is_accepted(self) -> bool:
        return self.state.info is not None

    @property
    def assignments(self) -> Sequence[Assignment]:
        return self.state.assignments

    @property
    def has_lent_slot(self) -> bool:
        return self.state.has_lent_slot

    @property
    def context_token_count(self) -> int:
        return (self.state.prompt_token_count or self.request.prompt_token_estimate) + self.state.token_count

    def read_token_ids(self, start_offset: int) -> list[int]:
        token_ids: list[int] = self.state.token_log.get_view().token_ids[start_offset:].tolist()
        return token_ids

    # Lifecycle.

    def propose_acceptance(self, max_tokens: int) -> None:
        """Start a new stream, for which the ledger has reserved `max_tokens`."""
        self._segment.append_record(self.state.opening, len(self.request.generation_request))
        self._segment.append_record(Accept(self._stream_index, max_tokens))
        self._writer.row.max_tokens = max_tokens
        self._lends_slot_at = self._started_at
        self._register()

    def start(self) -> None:
        """Continue from the committed state. Every step is idempotent, so a new leader repeats the pending one."""
        self._register()
        if self.state.end is not None:
            self._settle_credits()
        else:
            self._start_generation(self._started_at)

    def _register(self) -> None:
        self._context.streams[self.receipt] = self.state.listener = self
        self._load_vocabulary()

    def stop(self) -> None:
        """The stream has left memory, or this process no longer leads it."""
        self._is_active = self.is_journaling = False
        del self._context.streams[self.receipt]
        self.state.listener = None
        if self.state.end is not None:
            self._context.metrics.pending_settlement_count -= 1
        self.handoff.release_jobs(self._context.clock.monotonic())
        self._subscriptions.release_readers()
        if self.state.token_log.row.handle:
            self._context.token_store.unsubscribe_readers(self.state.token_log.row)
        self._segment.token_listeners.pop(self, None)
        self._writer.release()
        del self.handoff  # Without this cycle, the prompt and tokens are freed at once.

    def handle_committed_record(self, record: Record) -> None:
        state, metrics = self.state, self._context.metrics
        match record:
            case Accept():
                metrics.accepted_stream_count += 1
                self._send_receipt()
            case Acknowledge() if self.request.is_buffered:
                self._publish_info()
            case Assign():
                if record.epoch > 1:
                    increment_count(metrics.handoff_counts, record.cause)
                    fields = {"receipt": self.receipt, "epoch": record.epoch, "worker_id": record.worker_id}
                    logger.info("handoff", extra={**fields, "offset": state.token_count, "reason": record.cause})
                self.handoff.handle_committed_assignment(self._context.clock.monotonic())
            case Unread():
                self._update_journaling(self._context.clock.monotonic())
            case End():
                increment_count(metrics.end_counts, record.reason)
                self._record_latencies()
                self.handoff.handle_committed_end()
                self._subscriptions.publish_update(None, state.token_count, state.end)
                for request_id, process_id in self._cancel_queries.items():
                    self._context.outbox.send(process_id, QueryResult(request_id, state.build_summary()))
                self._settle_credits()
            case Settled():
                self.stop()

    def has_timeouts(self) -> bool:
        """Return whether `check_timeouts` has anything to do while tokens flow."""
        return self._subscriptions.has_expired_lease(self._context.clock.monotonic()) or self.handoff.has_timeouts

    def check_timeouts(self, read_at: float, now: float) -> None:
        if self._vocabulary is None and self._load_vocabulary() and self.state.info and not self.is_ending:
            self._start_generation(now)
        self._subscriptions.check_timeouts(self.state.token_count, read_at)
        self._update_journaling(now)
        self.handoff.check_timeouts(read_at, now)
        if not self._has_consumer:
            self._end_unread_stream(now)

    def _record_latencies(self) -> None:
        row, metrics = self._writer.row, self._context.metrics
        if row.first_token_at:
            metrics.first_token.record_value(row.first_token_at - self._started_at)
        if self.state.token_count > 1:
            metrics.stall.record_value(row.longest_stall_seconds)
            if self.state.epoch > 1:
                metrics.handoff_stall.record_value(row.longest_stall_seconds)

    def _load_vocabulary(self) -> bool:
        request = self.request
        self._vocabulary = self._context.vocabularies.find_vocabulary(
            self.receipt, request.model, request.vocabulary_digest
        )
        if self._vocabulary:
            self._writer.set_vocabulary(self._vocabulary)
        return self._vocabulary is not None

    def _get_model(self) -> ModelConfig:
        """A model that this router does not serve gets the default limits, and any context size."""
        name = self.state.opening.request.model
        return next((model for model in self._context.config.models if model.name == name), ModelConfig(name, "", 0))

    def _start_generation(self, now: float) -> None:
        if self._segment.is_forced:
            self.end_stream("journal_lost")
        # A leader can fail between the last tokens and their END.
        elif self._writer.has_stop_match:
            self.end_stream("stop")
        elif self.next_offset == self.max_tokens:
            self.end_stream("length")
        else:
            self._update_journaling(now)

    def end_stream(self, reason: DoneReason | InterruptionReason, prompt_token_count: int = 0) -> None:
        if self.is_ending:
            return
        if self._caller.awaits_whole_answer and reason in ("stop", "length"):
            self._finish_reason = self._finish_reason or reason
            self._segment.token_listeners[self] = None
            self._deliver_whole_answer()
        else:
            self.is_ending = True
            self._segment.append_record(End(self._stream_index, reason, prompt_token_count))
        self._update_journaling(self._context.clock.monotonic())

    def _deliver_whole_answer(self, remote_offset: int | None = None) -> None:
        """Charge a buffered answer only when a reader holds all of it, and send END and the response together.

        Were the response to wait for the commit, a crash in between would charge for an answer that nobody got. A
        remote reader's process may be dead, so it counts only as it renews its lease at `remote_offset`.
        """
        state = self.state
        if self.is_ending or not self._finish_reason or state.token_count < self.next_offset:
            return
        if remote_offset == state.token_count or self._subscriptions.has_live_local_reader:
            self.is_ending = True
            self._segment.append_record(End(self._stream_index, self._finish_reason))
            end = StreamEnd(self._finish_reason, state.token_count, state.prompt_token_count)
            self._segment.call_when_proposed(partial(self._subscriptions.publish_update, None, end.token_count, end))

    # Money.

    def _settle_credits(self) -> None:
        self._context.metrics.pending_settlement_count += 1
        summary = self.state.build_summary()
        assert summary.end is not None, f"receipt={self.receipt} is settled before its end"
        payee_id, amount = summary.get_payment()
        last_worker_id = summary.assignments[-1].worker_id if summary.assignments else None
        operation = Settle(
            self.receipt,
            summary.token_count,
            payee_id,
            amount,
            summary.info.wallet_id,
            end_reason=summary.end.reason,
            replaced_worker_ids=tuple(sorted({entry.worker_id for entry in summary.assignments} - {last_worker_id})),
        )
        self._context.ledger.settle(operation, self._receive_settle_result)

    def _receive_settle_result(self, result: SettleResult) -> None:
        if not self._is_active:
            return
        if result.status == "conflict":
            self._context.metrics.settlement_conflict_count += 1
            logger.error("the ledger refused a settlement", extra={"receipt": self.receipt})
        self._segment.append_record(Settled(self._stream_index, is_refused=result.status == "conflict"))

    # Readers.

    def receive_subscribe(self, process_id: ProcessId, request: Subscribe, now: float) -> None:
        state = self.state
        # Until ACKNOWLEDGE commits, an END may discard the tokens of a buffered request, so no client may see them.
        is_withheld = self.request.is_buffered and not (request.is_buffered or state.is_acknowledged or state.end)
        if state.info is None or is_withheld:
            update = ReaderUpdate(request.reader_id, None, None, 0, None)
        elif self._vocabulary is None:
            self._context.outbox.send(process_id, ReleaseReader(request.reader_id))
            return
        else:
            tokens = state.token_log.get_view()
            answer = build_update(request, state.info, self._context.token_store, tokens, self._vocabulary, state.end)
            if not isinstance(answer, ReaderUpdate):
                self._context.outbox.send(process_id, answer)
                return
            update = answer
        sent_count = request.next_offset + (len(update.backlog.token_ids) // 4 if update.backlog else 0)
        is_live = not request.is_paused and sent_count >= state.token_count
        # The reader of a buffered answer must state its offset until the end.
        if is_live and state.info and not (state.end or self.request.is_buffered):
            update.granted_id = request.renewal_id
        self._subscriptions.renew(process_id, update, now, is_live=is_live)
        self._caller.handle_reader(is_buffered=request.is_buffered)
        if state.info and not request.is_buffered:
            self._acknowledge_receipt()
        self._deliver_whole_answer(request.next_offset)
        self._update_journaling(now)

    def receive_unsubscribe(self, request: Unsubscribe, now: float) -> None:
        self._subscriptions.remove(request.reader_id)
        if request.cancels and self._subscriptions.is_empty and not self._caller.consumes_without_reader:
            self._caller.handle_cancelling_close()
        self._update_journaling(now)
        if self._caller.has_closed:
            self._end_unread_stream(now)

    @property
    def has_uncommitted_close(self) -> bool:
        return self._caller.has_closed and not (self.state.is_closed_by_caller or self.state.end)

    def receive_query(self, process_id: ProcessId, query: Query) -> None:
        if self.state.info is None:
            return
        if query.wallet_id is not None and self.request.is_background and not query.cancels:
            self._acknowledge_receipt()
            self._update_journaling(self._context.clock.monotonic())
        if query.cancels and self.state.end is None:
            self._cancel_queries[query.request_id] = process_id
            self.end_stream("cancelled")
        else:
            summary = self.state.build_summary(includes_prompt=query.includes_prompt)
            self._context.outbox.send(process_id, QueryResult(query.request_id, summary))

    def _send_receipt(self) -> None:
        """That of a background stream leaves together with its ACKNOWLEDGE, so that a crash loses both or neither."""
        if not self._subscriptions.has_open_reader:
            self._caller.handle_missed_receipt()
        elif self.request.is_background and not self.is_ending:
            self._acknowledge_receipt()
            self._segment.call_when_proposed(self._publish_info)
        else:
            self._publish_info()

    def _publish_info(self) -> None:
        self._subscriptions.publish_update(self.state.info, self.state.token_count, None)

    def _acknowledge_receipt(self) -> None:
        if not self._caller.is_acknowledged and not self.is_ending:
            self._caller.is_acknowledged = True
            self._segment.append_record(Acknowledge(self._stream_index))
            if self._finish_reason:
                self.end_stream(self._finish_reason)

    def _end_unread_stream(self, now: float) -> None:
        if reason := self._caller.choose_end(now - self._unread_since, self._context.config.resume_window_seconds):
            self.end_stream(reason)

    def _update_journaling(self, now: float) -> None:
        """Billing follows the reader: without one, tokens stay at the worker, whose slot any request may take."""
        self._update_live_readers()
        has_consumer = self._caller.consumes_without_reader or not self._subscriptions.is_empty
        if has_consumer != self._has_consumer:
            self._has_consumer, self._unread_since = has_consumer, now
        if not self.is_ending:
            lends_slot = not has_consumer and now >= self._lends_slot_at
            if self._caller.record_absence(lends_slot=lends_slot):
                self._segment.append_record(Unread(self._stream_index, self._caller.has_closed))
            self.handoff.set_slot_priority(Priority.UNREAD if lends_slot and self.has_lent_slot else Priority.HANDOFF)
        is_journaling = has_consumer and not (self.is_ending or self._finish_reason)
        if is_journaling == self.is_journaling:
            return
        self.is_journaling = is_journaling
        self._writer.set_enabled(is_journaling, now)
        self.handoff.set_needs_tokens(is_journaling, now)

    def _update_live_readers(self) -> None:
        live_readers, log = self._subscriptions.list_live_readers(), self.state.token_log
        if live_readers != self._live_readers and self._vocabulary:
            self._live_readers = live_readers
            first_decoded_offset = len(log.get_view().stored_texts)
            self._context.token_store.subscribe_readers(log.row, self._vocabulary, first_decoded_offset, live_readers)

    # Tokens.

    def start_epoch(self, worker_id: str, prompt_token_count: int, cause: str, decodes_since: float) -> None:
        self._writer.start_epoch(decodes_since)
        unix_time = self._context.clock.time()
        self._segment.append_record(
            Assign(self._stream_index, self._writer.row.epoch, worker_id, prompt_token_count, cause, unix_time)
        )

    def handle_writer_event(self, event: WriterEvent, finish_code: int, now: float) -> None:
        if event == WriterEvent.GAP:
            self.handoff.handle_token_gap(now)
            return
        try:
            reason = self._writer.judge_event(event, finish_code)
        except InvalidOutputError as error:
            increment_count(self._context.metrics.invalid_output_counts, str(error))
            fields = {"receipt": self.receipt, "worker_id": self.assignments[-1].worker_id, "reason": str(error)}
            logger.warning("invalid worker output", extra=fields)
            self.handoff.handle_invalid_output(str(error), now)
        else:
            self.end_stream(reason)

    def handle_committed_tokens(self) -> None:
        if self.state.token_count >= self.next_offset:
            del self._segment.token_listeners[self]
            self._deliver_whole_answer()
