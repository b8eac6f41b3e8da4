"""The replicated state machine: what the committed records say about each stream, the same on every member."""

from collections.abc import Callable
from typing import Any, Protocol, get_args

import msgspec
from msgspec import Struct

from nobleflow.dataplane.token_store import ENDED_EPOCH, TokenStore
from nobleflow.journal.storage.overwriting import ERASURE_MARK, is_overwritten
from nobleflow.protocol.audits import Evidence
from nobleflow.protocol.streams import Assignment, Stall, StreamEnd, StreamInfo, StreamSummary
from nobleflow.streams.leader.stalls import describe_longest_stall, measure_first_token, record_reader_departure
from nobleflow.streams.old_formats import convert_old_request, convert_stored_tokens
from nobleflow.streams.records import (
    Accept,
    Acknowledge,
    Assign,
    Buffer,
    End,
    Extend,
    Intent,
    Open,
    Record,
    Reject,
    Resume,
    Settled,
    TextTokens,
    Tokens,
    Unread,
)
from nobleflow.streams.token_log import TokenLog, TokenView

Transition = Accept | Acknowledge | Assign | Unread | Resume | Buffer | Extend | End

_REVOKED_CREDENTIAL_ID = "(revoked)"
_OVERWRITTEN_REQUEST = msgspec.msgpack.encode({"": ERASURE_MARK})
"""Decodes as a request without a prompt. Its stream has settled, but a forced close may use a log that lacks that."""


class StreamListener(Protocol):
    """Present only on the leader."""

    def handle_committed_record(self, record: Record) -> None: ...


class ArchivedStream(Struct, array_like=True, omit_defaults=True, gc=False):
    """A settled stream. This is a stored format."""

    summary: StreamSummary
    text_lines: bytes
    """The first tokens, if journal format 1 stored them."""
    token_ids: bytes = b""
    """The other tokens, as little-endian uint32."""
    vocabulary_digest: bytes = b""

    def get_tokens(self) -> TokenView:
        return TokenView(self.vocabulary_digest, *convert_stored_tokens(self.text_lines, self.token_ids))


class _ArchivedDigest(Struct, array_like=True, gc=False):
    """Skips the other fields of `ArchivedStream`."""

    summary: msgspec.Raw
    text_lines: msgspec.Raw
    token_ids: msgspec.Raw = msgspec.Raw()
    vocabulary_digest: bytes = b""


decode_archived_stream = msgspec.msgpack.Decoder(ArchivedStream).decode
decode_archived_digest = msgspec.msgpack.Decoder(_ArchivedDigest).decode


class StreamState:
    """OPEN, ACCEPT, any other transitions and TOKENS, END and SETTLED. REJECT may replace ACCEPT."""

    __slots__ = (
        "_is_resumed",
        "_unread_at",
        "accepted_at",
        "assignments",
        "cached_token_count",
        "credit_wait_offsets",
        "end",
        "epoch",
        "epoch_known_at",
        "has_stop_token",
        "history",
        "info",
        "is_acknowledged",
        "is_closed_by_caller",
        "is_non_streaming",
        "is_payee_revoked",
        "is_undelivered",
        "lacks_receipt",
        "listener",
        "opening",
        "prompt_token_count",
        "refusing_worker_ids",
        "reserved_token_count",
        "token_log",
        "unread_seconds",
    )

    def __init__(self, opening: Open, store: TokenStore) -> None:
        convert_old_request(opening.request)
        if is_overwritten(opening.request.generation_request):
            opening.request.generation_request = _OVERWRITTEN_REQUEST
        self.opening = opening
        self.history: list[tuple[int, Transition]] = []
        """The records that a snapshot must replay, each after the token count at which it was applied."""
        self.info: StreamInfo | None = None
        self.accepted_at = 0.0
        self.reserved_token_count = 0
        """As in the last EXTEND, or else in ACCEPT."""
        self.credit_wait_offsets: tuple[int, ...] = ()
        """The last offset at which an EXTEND found the reservation used up, and the longest stall's if it did too."""
        self.is_acknowledged = self.is_closed_by_caller = self._is_resumed = False
        self.lacks_receipt = self.is_undelivered = False
        """As in the last UNREAD, and in END."""
        self.is_non_streaming = opening.request.is_non_streaming
        self._unread_at: tuple[int, int] | None = None
        """The epoch and the token count at the last UNREAD."""
        self.unread_seconds = 0.0
        self.assignments: list[Assignment] = []
        self.epoch = 0
        self.epoch_known_at = 0.0
        """When this process applied the last ASSIGN or a snapshot with it, on its monotonic clock. Not replicated."""
        self.prompt_token_count = 0
        self.cached_token_count = 0
        """Of the worker that started the answer."""
        self.token_log = TokenLog(store, opening.request.vocabulary_digest)
        self.end: StreamEnd | None = None
        self.is_payee_revoked = self.has_stop_token = False
        self.refusing_worker_ids: tuple[str, ...] = ()
        self.listener: StreamListener | None = None

    @property
    def token_count(self) -> int:
        return self.token_log.row.token_count

    @property
    def has_lent_slot(self) -> bool:
        return self._unread_at == (self.epoch, self.token_count)

    @property
    def elapsed_window_seconds(self) -> float:
        """A lower bound for the part of the resume window that has passed."""
        return self.unread_seconds if self.has_lent_slot and not self._is_resumed else 0.0

    @property
    def awaits_acknowledgement(self) -> bool:
        """Journal format 1 has no ACKNOWLEDGE, so a token also counts as one for a background stream."""
        request = self.opening.request
        return not self.is_acknowledged and (self.is_non_streaming or (request.is_background and not self.token_count))

    @property
    def keeps_prompt(self) -> bool:
        """Nobody has the receipt of a withdrawn stream, so nobody could delete its prompt."""
        return self.opening.request.keeps_prompt and not (self.end and self.end.is_withdrawn)

    @property
    def is_prompt_overwritten(self) -> bool:
        return self.opening.request.generation_request is _OVERWRITTEN_REQUEST

    def set_listener(self, listener: StreamListener | None) -> None:
        self.listener = listener

    def build_summary(self, settlement: Settled | None = None, *, includes_prompt: bool = False) -> StreamSummary:
        assert self.info is not None, f"receipt={self.opening.receipt} is not accepted"
        summary = StreamSummary(self.info, list(self.assignments), self.token_count, self.end, is_settled=False)
        summary.first_token_seconds = measure_first_token(self.token_log.row, self.accepted_at)
        summary.longest_stall = self.describe_longest_stall()
        summary.is_payment_withheld, summary.reserved_token_count = self.is_payee_revoked, self.reserved_token_count
        if settlement:
            summary.is_settled, summary.is_settlement_refused = not settlement.is_refused, settlement.is_refused
            summary.is_payment_withheld |= settlement.format_4_is_payment_withheld
        if includes_prompt and self.keeps_prompt and not self.is_prompt_overwritten:
            summary.generation_request = self.opening.request.generation_request
        return summary

    def apply_record(self, record: Transition) -> None:
        assert self.end is None and (self.info is None) == (type(record) is Accept), (
            f"receipt={self.opening.receipt}: {record} is out of order"
        )
        log = self.token_log.row
        self.history.append((log.token_count, record))
        if type(record) is Accept:
            opening, request = self.opening, self.opening.request
            self.accepted_at, self.reserved_token_count = record.accepted_at, record.reserved_token_count
            self.info = StreamInfo(
                opening.receipt,
                request.wallet_id,
                request.model,
                opening.created_at,
                record.max_tokens,
                request.is_background,
                request.stop,
                request.attributes,
                request.service_tier,
                request.price,
            )
        elif type(record) is Assign:
            assert record.epoch == self.epoch + 1, f"receipt={self.opening.receipt}: {record} follows {self.epoch=}"
            self.epoch = log.epoch = record.epoch
            self.prompt_token_count = record.prompt_token_count
            if not log.token_count:
                self.cached_token_count = record.cached_token_count
            self.assignments.append(
                Assignment(
                    record.epoch,
                    record.worker_id,
                    log.token_count,
                    record.cause,
                    record.assigned_at,
                    record.credential_id,
                    record.secret_id,
                )
            )
        elif type(record) is End:
            if record.reason not in ("stop", "length") and self.awaits_acknowledgement:
                self._discard_tokens()
            self.prompt_token_count = record.prompt_token_count or self.prompt_token_count
            log.epoch = ENDED_EPOCH
            self.is_undelivered = record.is_undelivered
            self.has_stop_token, self.refusing_worker_ids = record.has_stop_token, record.refusing_worker_ids
            self.is_payee_revoked = record.revoked_epoch == self.epoch > 0
            for epoch in record.revoked_epochs:
                if epoch < self.epoch:  # Only the epochs of the last one's credential are paid.
                    revoked = msgspec.structs.replace(self.assignments[epoch - 1], credential_id=_REVOKED_CREDENTIAL_ID)
                    self.assignments[epoch - 1] = revoked
            self.end = StreamEnd(
                record.reason,
                log.token_count,
                self.prompt_token_count,
                record.is_withdrawn,
                record.is_requested,
                min(self.cached_token_count, self.prompt_token_count),
            )
        else:
            self._apply_repeatable_record(record)

    def describe_longest_stall(self) -> Stall | None:
        is_partly_reserved = self.info is not None and 0 < self.reserved_token_count < self.info.max_tokens
        offsets = (
            (*self.credit_wait_offsets, self.reserved_token_count) if is_partly_reserved else self.credit_wait_offsets
        )
        return describe_longest_stall(self.token_log.row, self.assignments, offsets)

    def replay_history(self, history: list[tuple[int, Transition]]) -> None:
        """Rebuild a new state whose `token_log` already holds all tokens."""
        token_count = self.token_count
        for earlier_count, record in history:
            self.token_log.row.token_count = earlier_count
            self.apply_record(record)
        self.token_log.row.token_count = token_count

    def _apply_repeatable_record(self, record: Transition) -> None:
        """ACKNOWLEDGE, UNREAD, RESUME and EXTEND can repeat without limit, and the last one of each decides."""
        self.history[:-1] = [entry for entry in self.history[:-1] if type(entry[1]) is not type(record)]
        if type(record) is Unread:
            record_reader_departure(self.token_log.row, record)
            self.unread_seconds, self._is_resumed = record.unread_seconds, False
            self._unread_at, self.is_closed_by_caller = (self.epoch, self.token_count), record.is_closed_by_caller
            self.lacks_receipt = record.lacks_receipt
            self.is_acknowledged &= not self.opening.request.is_background
        elif type(record) is Resume:
            self._is_resumed = True
        elif type(record) is Buffer:
            self.is_non_streaming = True
        elif type(record) is Extend:
            if self.token_count == self.reserved_token_count:
                kept_offsets = {self.token_log.row.stall_offset}.intersection(self.credit_wait_offsets)
                self.credit_wait_offsets = (*kept_offsets, self.token_count)
            self.reserved_token_count = record.reserved_token_count
        else:
            self.is_acknowledged = True

    def _discard_tokens(self) -> None:
        """No caller has seen them or ever will, so they are neither delivered nor charged."""
        self.token_log.clear()
        self.assignments = [msgspec.structs.replace(entry, start_offset=0) for entry in self.assignments]


class SegmentObserver(Protocol):
    def add_intent(self, intent: Intent) -> None: ...

    def remove_intent(self, stream_index: int) -> None: ...

    def record_rejection(self, stream_index: int) -> None: ...

    def handle_opened_stream(self, stream: StreamState) -> None: ...

    def handle_assignment(self, stream: StreamState) -> None: ...

    def add_stream(self, opening: Open) -> StreamState: ...

    def remove_stream(self, stream_index: int) -> None: ...

    def append_tokens(self, record: Tokens) -> None: ...

    def archive_stream(self, stream_index: int, data: bytes, *, has_prompt: bool) -> None: ...


def apply_records(streams: dict[int, StreamState], records: list[Record], observer: SegmentObserver) -> None:
    """Apply one committed entry to a segment's unsettled `streams`. An invalid record is a defect of a leader."""
    for record in records:
        _APPLY_FUNCTIONS[type(record)](streams, record, observer)


def _apply_opening(streams: dict[int, StreamState], record: Open, observer: SegmentObserver) -> None:
    observer.remove_intent(record.stream_index)
    if record.stream_index not in streams:  # The member that proposed it has built the state already.
        observer.handle_opened_stream(observer.add_stream(record))


def _apply_rejection(streams: dict[int, StreamState], record: Reject, observer: SegmentObserver) -> None:
    observer.remove_intent(record.stream_index)
    observer.record_rejection(record.stream_index)
    if rejected := streams.get(record.stream_index):
        assert rejected.info is None, f"{record} follows the stream's acceptance"
        observer.remove_stream(record.stream_index)


def _apply_text_tokens(streams: dict[int, StreamState], record: TextTokens, observer: SegmentObserver) -> None:
    stream = streams[record.stream_index]
    assert record.epoch == stream.epoch and record.offset == stream.token_count and stream.end is None, (
        f"receipt={stream.opening.receipt}: tokens of epoch={record.epoch} at offset={record.offset} follow "
        f"epoch={stream.epoch}, token_count={stream.token_count}, end={stream.end}"
    )
    stream.token_log.append_stored_tokens(record.line)


def _apply_transition(streams: dict[int, StreamState], record: Transition, observer: SegmentObserver) -> None:
    stream = streams[record.stream_index]
    stream.apply_record(record)
    if stream.listener is not None:
        stream.listener.handle_committed_record(record)


def _apply_assignment(streams: dict[int, StreamState], record: Assign, observer: SegmentObserver) -> None:
    observer.handle_assignment(streams[record.stream_index])
    _apply_transition(streams, record, observer)


def _apply_settlement(streams: dict[int, StreamState], record: Settled, observer: SegmentObserver) -> None:
    stream = streams[record.stream_index]
    assert stream.end is not None, f"receipt={stream.opening.receipt} is settled before its end"
    log, summary = stream.token_log, stream.build_summary(record, includes_prompt=True)
    if record.is_sampled:
        request = stream.opening.request
        summary.evidence = Evidence(request.generation_request, request.fingerprint_digest, stream.has_stop_token)
    archived = ArchivedStream(summary, log.text_lines, log.encode_token_ids(), log.vocabulary_digest)
    has_prompt = record.is_sampled or stream.keeps_prompt
    observer.archive_stream(record.stream_index, msgspec.msgpack.encode(archived), has_prompt=has_prompt)
    observer.remove_stream(record.stream_index)
    if stream.listener is not None:
        stream.listener.handle_committed_record(record)


_APPLY_FUNCTIONS: dict[type, Callable[[dict[int, StreamState], Any, SegmentObserver], None]] = {
    Intent: lambda _, record, observer: observer.add_intent(record),
    Open: _apply_opening,
    Reject: _apply_rejection,
    Tokens: lambda _, record, observer: observer.append_tokens(record),
    TextTokens: _apply_text_tokens,
    Settled: _apply_settlement,
    **dict.fromkeys(get_args(Transition), _apply_transition),
    Assign: _apply_assignment,
}
"""Each `isinstance` that fails for a Struct calls its metaclass, so a chain of them is slow."""
