"""The segments that this process is a member of: their streams, and the batches of those that it leads."""

import logging
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from itertools import count
from math import inf
from typing import Protocol

import numpy as np

from nobleflow.dataplane.batches import RUN_DTYPE, RunBatch
from nobleflow.dataplane.held_runs import HeldRuns
from nobleflow.dataplane.tables import INDEX_MASK
from nobleflow.dataplane.token_store import StallCause
from nobleflow.dataplane.writers import WriterEvent, WriterRow
from nobleflow.journal.interface import JournalPort
from nobleflow.protocol.identifiers import ProcessId, SegmentId, parse_receipt
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    FindFinishedReceipts,
    FinishedReceipts,
    ListDeletions,
    RecordDeletion,
    ReleaseSegment,
    ReserveResult,
    WithdrawReservation,
)
from nobleflow.protocol.timeouts import MAX_TICK_SECONDS
from nobleflow.streams.leader.context import LeaderContext
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.messages import LiveTokens
from nobleflow.streams.records import (
    Assign,
    Intent,
    Open,
    Record,
    Reject,
    Tokens,
    decode_records,
    encode_records,
    find_prompts,
)
from nobleflow.streams.segments.inherited_streams import InheritedStreams
from nobleflow.streams.segments.snapshots import build_parts, find_prompt_parts, restore_parts
from nobleflow.streams.state import StreamState, apply_records, decode_archived_digest

logger = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 256 << 10
_TAKEOVER_SECONDS_PER_STREAM = 0.001
"""See journal/takeover-work.md."""
_MAX_BUSY_SECONDS = 1.5
_ROUNDING_SECONDS = 1e-6
"""Exceeds the error of a conversion to Unix time and back."""
_COMMIT_TIMEOUT_SECONDS = 0.15
"""After this long without a commit, records wait unproposed, so they are dropped and not billed if the leader fails."""


def _predict_busy_seconds(stream_count: int) -> float:
    """Return for how long a takeover saturates a loaded process, or 0 if it fits between two ticks."""
    seconds = stream_count * _TAKEOVER_SECONDS_PER_STREAM
    return 0.0 if seconds < MAX_TICK_SECONDS else min(seconds, _MAX_BUSY_SECONDS)


class SegmentEvents(Protocol):
    def request_flush(self) -> None: ...

    def request_local_delivery(self) -> None: ...

    def handle_committed_intent(self, segment: "Segment", intent: Intent) -> None: ...

    def handle_takeover(self, segment: "Segment", busy_seconds: float) -> None: ...

    def handle_lost_segment(self, segment: "Segment") -> None: ...


class Segment:
    """One member's copy of a segment's unsettled streams."""

    def __init__(self, segment_id: SegmentId, number: int, table: "SegmentTable") -> None:
        self.number = number
        """Names the segment in this process's data plane."""
        self.segment_id = segment_id
        self._table = table
        self.streams: dict[int, StreamState] = {}
        self._log_indexes = np.zeros(64, np.int64)
        """By stream index, the row in the token store."""
        self._token_listeners: dict[int, StreamLeader] = {}
        """By stream index, the leaders that wait for their tokens to commit."""
        self.intents: dict[int, Intent] = {}
        """Those without an OPEN or a REJECT."""
        self.rejected_indexes: set[int] = set()
        """Those of the REJECT records that this process has applied. A snapshot omits them."""
        self.searcher_ids: set[ProcessId] = set()
        """The processes that asked this follower about one of the segment's streams."""
        self.is_leading = False
        self.missed_heartbeat_at = -inf
        self._lost_leadership_count = 0
        self.is_forced = False
        self.accepts_streams = False
        """Only the process that opened the segment places streams in it, so stream indexes are never reused."""
        self.allocated_receipt_count = 0
        """Receipts whose INTENT has not committed, and may still be proposed."""
        self._commit_deadline = inf
        """Infinite unless an entry was proposed after the last commit."""
        self._delay_cause = StallCause.WORKER_DELAY
        self._clock_offset_seconds = table.context.clock.time() - table.context.clock.monotonic()
        """Fixed, so that a step of the Unix clock is not taken for a stall."""
        self._records: list[Record] = []
        self._size_bytes = 0
        self._entries: list[bytes] = []
        self._uncommitted_entries: deque[tuple[bytes, list[Record]]] = deque()
        """This leader's, with their records, which it therefore need not decode."""
        self._is_closing = False

    def start_accepting_streams(self) -> None:
        self.is_leading = self.accepts_streams = True
        self._table.context.vocabularies.announce_vocabularies(self.segment_id)

    def stop_accepting_streams(self) -> None:
        self.accepts_streams = False

    def count_allocated_receipt(self, change: int) -> None:
        self.allocated_receipt_count += change

    def append_record(self, record: Record, size_bytes: int = 0) -> None:
        if not self._records:
            self._table.mark_dirty(self)
        self._records.append(record)
        self._size_bytes += size_bytes
        if self._size_bytes > _MAX_ENTRY_BYTES:
            self._cut_entry()

    def propose_tokens(self, batch: RunBatch) -> None:
        record = Tokens(batch.runs, batch.token_ids)
        if self._records and isinstance(previous := self._records[-1], Tokens):
            self._records.pop()
            record = Tokens(previous.runs + batch.runs, previous.token_ids + batch.token_ids)
        self.append_record(record, len(batch.runs) + len(batch.token_ids))

    def get_quorum_silence_seconds(self) -> float:
        return self._table.journal.get_quorum_silence_seconds(self.segment_id)

    def record_leader_stall(self) -> None:
        self._delay_cause = max(self._delay_cause, StallCause.LEADER_STALL)

    def convert_to_unix_time(self, monotonic_time: float) -> float:
        return monotonic_time + self._clock_offset_seconds

    def propose_entries(self) -> None:
        now = self._table.context.clock.monotonic()
        if now > self._commit_deadline:
            self._delay_cause = max(self._delay_cause, StallCause.SLOW_COMMIT)
            self._table.held_runs.hold_segment(self.number)
            return
        if self._records:
            self._cut_entry()
        for entry in self._entries:
            self._commit_deadline = min(self._commit_deadline, now + _COMMIT_TIMEOUT_SECONDS)
            self._table.journal.propose_entry(self.segment_id, entry)
        self._entries.clear()

    def holds_next_token(self, writer: WriterRow) -> bool:
        return self._table.held_runs.has_next_token(writer)

    def release_early_runs(self, writer: WriterRow) -> bool:
        return self._table.held_runs.release_writer(writer)

    @property
    def awaits_commit(self) -> bool:
        return self._commit_deadline < inf

    def may_end_stall(self) -> bool:
        return bool(self._entries) or any(
            type(record) is Tokens or (type(record) is Assign and record.epoch > 1) for record in self._records
        )

    def apply_entry(self, payload: bytes) -> None:
        self._commit_deadline, own_entries = inf, self._uncommitted_entries
        if self._records or self._entries or self.number in self._table.held_runs.batches:
            self._table.mark_dirty(self)
        is_own_entry = own_entries and own_entries[0][0] == payload
        apply_records(self.streams, own_entries.popleft()[1] if is_own_entry else decode_records(payload), self)

    def watch_tokens(self, leader: StreamLeader) -> None:
        self._token_listeners[leader.state.opening.stream_index] = leader

    def unwatch_tokens(self, leader: StreamLeader) -> None:
        self._token_listeners.pop(leader.state.opening.stream_index, None)

    def accept_stream(self, opening: Open, reservation: ReserveResult) -> StreamLeader:
        """Start the leader at once, so that the worker prepares while OPEN and ACCEPT commit."""
        self._table.events.request_local_delivery()
        token_count = reservation.get_token_count()
        limits = (reservation.max_tokens, token_count) if reservation.max_tokens > token_count else (token_count, 0)
        return StreamLeader(self._table.context, self, self.add_stream(opening), *limits)

    def withdraw_intent(self, intent: Intent) -> None:
        """Needs no record first: only the leader that proposed an INTENT has its request, so no other can accept it."""
        reject_intent = self._bind_to_leadership(partial(self.append_record, Reject(intent.stream_index)))
        self._table.context.ledger.reserve(WithdrawReservation(intent.receipt, intent.wallet_id), reject_intent)

    def close_if_settled(self) -> None:
        is_settled = not (self.accepts_streams or self.streams or self.intents or self.allocated_receipt_count)
        if self.is_leading and is_settled and not self._is_closing:
            self._is_closing = True
            close_segment = partial(self._table.journal.close_segment, self.segment_id)
            if self.is_forced:  # The ledger may hold reservations of streams that this copy lacks.
                ledger = self._table.context.ledger
                ledger.release_segment(ReleaseSegment(self.segment_id), self._bind_to_leadership(close_segment))
            else:
                close_segment()

    def start_leading(self, leaderless_seconds: float) -> None:
        """An unverified log may be a copy from before the streams' ends. See journal/ledger-confirmation.md."""
        context, journal = self._table.context, self._table.journal
        self.missed_heartbeat_at = context.clock.monotonic() - leaderless_seconds
        if (
            journal.is_log_unverified(self.segment_id)
            and not self.is_forced
            and (receipts := self._list_open_receipts())
        ):
            callback = partial(self._receive_finished_receipts, self._lost_leadership_count)
            context.ledger.find_finished_receipts(FindFinishedReceipts(receipts[:MAX_BULK_ITEMS]), callback)
        else:
            self._resume_streams()

    def _list_open_receipts(self) -> list[str]:
        return [stream.opening.receipt for stream in self.streams.values() if stream.info and stream.end is None]

    def _receive_finished_receipts(self, lost_leadership_count: int, result: FinishedReceipts) -> None:
        if lost_leadership_count != self._lost_leadership_count:
            return
        check_log = partial(self._check_finished_receipts, set(result.receipts))
        if result.receipts:  # A later leader of the same log may have settled them.
            self._table.journal.confirm_leadership(self.segment_id, check_log)
        else:
            check_log()

    def _check_finished_receipts(self, receipts: set[str]) -> None:
        if not receipts.isdisjoint(self._list_open_receipts()):
            logger.error("segment lacks the end of a settled stream", extra={"segment_id": self.segment_id.hex()})
            self._table.journal.mark_obsolete(self.segment_id)
        elif not self.is_leading:
            self._resume_streams()

    def _resume_streams(self) -> None:
        self._table.journal.mark_log_verified(self.segment_id)
        self.is_leading, inherited_streams = True, self._table.inherited_streams
        self._delay_cause = StallCause.LEADER_CHANGE
        for index, stream in self.streams.items():
            if stream.info is None:
                self.intents[index] = Intent(index, stream.opening.receipt, stream.opening.request.wallet_id)
            else:
                inherited_streams.add_stream(self, stream)
        if busy_seconds := _predict_busy_seconds(len(inherited_streams)):
            inherited_streams.postpone_optional_work(busy_seconds)
        self._table.held_runs.hold_early_runs(self._table.context.clock.monotonic())
        for intent in self.intents.values():
            self.withdraw_intent(intent)
        self._table.events.handle_takeover(self, busy_seconds)
        self.searcher_ids.clear()

    def stop_leading(self) -> None:
        self.is_leading = self.accepts_streams = self._is_closing = False
        for stream in self.streams.values():
            self._table.inherited_streams.remove_stream(stream.opening.receipt)
            if leader := self._table.context.streams.get(stream.opening.receipt):
                leader.release_stream()
        self._records, self._entries = [], []
        self._uncommitted_entries.clear()
        self._table.held_runs.take_batch(self.number)
        self._commit_deadline = inf
        self._size_bytes = self.allocated_receipt_count = 0
        self._lost_leadership_count += 1

    def remove_intent(self, stream_index: int) -> None:
        self.intents.pop(stream_index, None)

    def record_rejection(self, stream_index: int) -> None:
        self.rejected_indexes.add(stream_index)

    def add_intent(self, intent: Intent) -> None:
        self.intents[intent.stream_index] = intent
        if self.is_leading:
            self.allocated_receipt_count -= 1
            self._table.events.handle_committed_intent(self, intent)

    def handle_opened_stream(self, stream: StreamState) -> None:
        """A follower that lacks the vocabulary fetches it now, while the leader is still there."""
        opening = stream.opening
        self._table.context.vocabularies.find_vocabulary(
            opening.receipt, opening.request.model, opening.request.vocabulary_digest
        )

    def handle_assignment(self, stream: StreamState) -> None:
        stream.epoch_known_at = self._table.context.clock.monotonic()

    def add_stream(self, opening: Open) -> StreamState:
        if opening.request.required_capability:  # A follower then verifies tokens at once after a takeover.
            self._table.context.grammars.prepare_processes()
        index = opening.stream_index
        state = self.streams[index] = StreamState(opening, self._table.context.token_store)
        if index >= len(self._log_indexes):
            self._log_indexes = np.pad(self._log_indexes, (0, index + 1))
        self._log_indexes[index] = state.token_log.row.handle & INDEX_MASK
        return state

    def remove_stream(self, stream_index: int) -> None:
        self._log_indexes[stream_index] = 0
        self.streams.pop(stream_index).token_log.release()

    def clear_streams(self) -> None:
        self.intents.clear()
        for stream_index in list(self.streams):
            self.remove_stream(stream_index)

    def append_tokens(self, record: Tokens) -> None:
        context = self._table.context
        if record.delay_cause:
            context.token_store.add_wait_cause(self._log_indexes, record.delay_cause)
        context.token_store.append_runs(record, self._log_indexes, record.proposed_at)
        if self.is_leading:
            context.metrics.delivered_token_count += len(record.token_ids) // 4
            leaders = self._list_token_listeners(record) if self._token_listeners else []
            for leader in leaders:
                leader.announce_committed_tokens(record.proposed_at - self._clock_offset_seconds - _ROUNDING_SECONDS)
            for process_id, batch in context.token_store.list_deliveries(record, self._log_indexes):
                context.outbox.send(process_id, LiveTokens(batch))
            for leader in leaders:
                leader.handle_delivered_tokens()

    def _list_token_listeners(self, record: Tokens) -> list[StreamLeader]:
        stream_indexes = np.frombuffer(record.runs, RUN_DTYPE)["target"].tolist()
        return [self._token_listeners[index] for index in self._token_listeners.keys() & stream_indexes]

    def archive_stream(self, stream_index: int, data: bytes, *, has_prompt: bool) -> None:
        if has_prompt and self.streams[stream_index].is_prompt_overwritten:
            self._table.journal.expect_archive_item(self.segment_id, stream_index)
        else:
            self._table.journal.write_archive_item(self.segment_id, stream_index, data, has_prompt=has_prompt)

    def _bind_to_leadership(self, action: Callable[[], None]) -> Callable[[object], None]:
        """Return a callback for the ledger that does nothing once the present leadership has ended."""
        lost_leadership_count = self._lost_leadership_count
        return lambda _: action() if self._lost_leadership_count == lost_leadership_count else None

    def _cut_entry(self) -> None:
        unix_time = self.convert_to_unix_time(self._table.context.clock.monotonic())
        for record in self._records:
            if type(record) is Tokens:
                record.proposed_at, record.delay_cause = unix_time, self._delay_cause
                self._delay_cause = StallCause.WORKER_DELAY
        self._entries.append(payload := encode_records(self._records))
        self._uncommitted_entries.append((payload, self._records))
        self._records, self._size_bytes = [], 0


class SegmentTable:
    """The journal's observer."""

    journal: JournalPort
    """Set after construction, because the journal needs its observer first."""
    find_entry_prompts = staticmethod(find_prompts)
    find_snapshot_prompts = staticmethod(find_prompt_parts)

    def __init__(self, context: LeaderContext, events: SegmentEvents, inherited_streams: InheritedStreams) -> None:
        self.context = context
        self.events = events
        self.inherited_streams = inherited_streams
        self.segments: dict[SegmentId, Segment] = {}
        self._segments_by_number: dict[int, Segment] = {}
        self._segment_numbers = count()
        self._dirty_segments: dict[Segment, None] = {}
        self.held_runs = HeldRuns()

    def get_segment(self, segment_id: SegmentId) -> Segment:
        segment = self.segments.get(segment_id)
        if segment is None:
            segment = self.segments[segment_id] = Segment(segment_id, next(self._segment_numbers), self)
            self._segments_by_number[segment.number] = segment
        return segment

    def record_search(self, receipt: str, process_id: ProcessId) -> None:
        """Tell that process if this one takes over the stream's segment."""
        segment_id = parse_receipt(receipt).segment_id
        if segment_id in self.segments or self.journal.get_log_position(segment_id):
            self.get_segment(segment_id).searcher_ids.add(process_id)

    def list_led_segments(self) -> list[Segment]:
        return [segment for segment in self.segments.values() if segment.is_leading]

    def receive_runs(self, batch: RunBatch, now: float) -> None:
        if self.held_runs.batches:
            batch = self.held_runs.filter_batch(batch, self.context.writers.table.rows)
        if batch.runs:
            self._check_runs(batch, now)

    def _check_runs(self, batch: RunBatch, now: float) -> None:
        """Propose the tokens that pass their streams' fences, and only then any END that they cause."""
        for leader in self.context.writers.list_unproven_owners(batch):
            leader.require_proof(now)
        if self.context.grammars.stream_count:
            self.context.grammars.queue_runs(batch)
            self.events.request_flush()
        self.accept_runs(batch, now, is_verified=False)

    def accept_runs(self, batch: RunBatch, now: float, *, is_verified: bool) -> None:
        writers = self.context.writers
        accepted_batches, events = writers.accept_runs(batch, now, is_verified=is_verified)
        for segment_number, accepted_batch in accepted_batches:
            self._segments_by_number[segment_number].propose_tokens(accepted_batch)
        for kind, handle, value in events:
            writers.table.get_owner(handle).handle_writer_event(WriterEvent(kind), value, now)

    def mark_dirty(self, segment: Segment) -> None:
        self._dirty_segments[segment] = None
        self.events.request_flush()

    def propose_entries(self, is_between_ticks: bool) -> None:
        """An entry between two ticks costs each member a log write, so only those that may end a stall go then."""
        if self.held_runs.batches:
            self._release_held_runs(self.context.clock.monotonic())
        if self.context.grammars.queued_runs.runs:
            self.context.grammars.submit_runs(self.context.clock.monotonic())
        for segment in [item for item in self._dirty_segments if not is_between_ticks or item.may_end_stall()]:
            del self._dirty_segments[segment]
            segment.propose_entries()

    def _release_held_runs(self, now: float) -> None:
        for number in self.held_runs.list_held_segments():
            if not self._segments_by_number[number].awaits_commit:
                self._check_runs(self.held_runs.take_batch(number), now)
                self.events.request_local_delivery()
        if batch := self.held_runs.take_early_runs(self.context.writers.table.rows, now):
            self.receive_runs(batch, now)
            self.events.request_local_delivery()

    def force_close(self, segment_id: SegmentId) -> None:
        """Lead with the local copy and end every open stream as `journal_lost`. Raises ValueError without a copy."""
        self.journal.force_leadership(segment_id)
        self.get_segment(segment_id).is_forced = True

    def apply_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        self.get_segment(segment_id).apply_entry(payload)

    def build_snapshot(self, segment_id: SegmentId) -> list[bytes]:
        segment = self.get_segment(segment_id)
        return build_parts(segment.intents, segment.streams)

    def restore_snapshot(self, segment_id: SegmentId, parts: list[bytes]) -> None:
        segment = self.get_segment(segment_id)
        segment.clear_streams()
        restore_parts(parts, segment)

    def inspect_items(self, segment_id: SegmentId, items: Iterable[bytes]) -> None:
        digests = {decode_archived_digest(item).vocabulary_digest for item in items}
        self.context.vocabularies.require_vocabularies(segment_id, sorted(digests))

    def fetch_dependencies(self) -> int:
        self.context.vocabularies.check_timeouts(self.journal)
        return self.context.vocabularies.count_missing_vocabularies()

    def fetch_deletions(self, segment_id: SegmentId, callback: Callable[[list[int]], None]) -> None:
        self.context.metadata.list_deletions(ListDeletions(segment_id), lambda result: callback(result.stream_indexes))

    def record_deletion(self, segment_id: SegmentId, item_index: int) -> None:
        self.context.metadata.record_deletion(RecordDeletion(segment_id, item_index), lambda _: None)

    def start_leading(self, segment_id: SegmentId, leaderless_seconds: float) -> None:
        segment = self.get_segment(segment_id)
        self.context.metrics.takeover_count += 1
        logger.info("took over a segment", extra={"segment_id": segment_id.hex(), "streams": len(segment.streams)})
        segment.start_leading(leaderless_seconds)

    def stop_leading(self, segment_id: SegmentId) -> None:
        segment = self.get_segment(segment_id)
        segment.stop_leading()
        self.events.handle_lost_segment(segment)

    def release_segment(self, segment_id: SegmentId) -> None:
        if segment := self.segments.pop(segment_id, None):
            del self._segments_by_number[segment.number]
            self.held_runs.take_batch(segment.number)
            segment.clear_streams()
