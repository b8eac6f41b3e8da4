"""Answers readers and queries from this member's copy of an ended stream, and deletes such streams."""

from collections.abc import Callable
from functools import cache, partial

import msgspec

from nobleflow.protocol.identifiers import ProcessId, StreamKey, parse_receipt
from nobleflow.protocol.ledger import (
    RELEASED_END_REASON,
    CountResult,
    GetReceipts,
    ReceiptInfo,
    ReceiptList,
    RecordDeletion,
)
from nobleflow.protocol.streams import StreamEnd, StreamInfo, StreamSummary
from nobleflow.streams.leader.subscriptions import build_update
from nobleflow.streams.messages import (
    NOT_FOUND_MESSAGE,
    Query,
    QueryResult,
    ReaderUpdate,
    Refusal,
    ReleaseReader,
    Subscribe,
)
from nobleflow.streams.segments.table import SegmentTable
from nobleflow.streams.state import StreamState, decode_archived_stream
from nobleflow.streams.token_log import TokenView

PROMPT_BYTES_PER_SECOND = 8 << 20
_PROMPT_BURST_SECONDS = 1.0
_SMALL_PROMPT_BYTES = 16 << 10
_CACHED_STREAM_COUNT = 16

_Request = Subscribe | Query
_Copy = tuple[StreamSummary, Callable[[], TokenView]]
"""The summary and a function that decodes the tokens, which a query or a claim does not need."""


class EndedStreams:
    def __init__(self, table: SegmentTable) -> None:
        self._table = table
        self._context = table.context
        self._cached_copies: dict[StreamKey, _Copy] = {}
        """The least recently used first. A long backlog is read in many parts, and items never change."""
        self._prompts_sent_at: dict[ProcessId, float] = {}
        """When each asker's prompts will have left, at PROMPT_BYTES_PER_SECOND."""
        self._waiting_requests: dict[StreamKey, dict[tuple[ProcessId, int], _Request]] = {}
        """By the archive item that is being read for them."""
        self._deletion_requests: dict[StreamKey, dict[tuple[ProcessId, int], _Request]] = {}
        """By the stream whose deletion the ledger is recording for them."""
        self._lost_stream_requests: dict[str, dict[tuple[ProcessId, int], _Request]] = {}
        """By the receipt that is being read from the ledger for them."""

    def can_answer(self, receipt: str) -> bool:
        key = parse_receipt(receipt)
        item_state = self._table.journal.get_item_state(*key)
        has_copy = item_state == "present" or self._get_ended_state(key) is not None
        return item_state in ("expired", "deleted", "nonexistent") or (has_copy and self._is_serving(key))

    def is_deleted(self, receipt: str) -> bool:
        return self._table.journal.get_item_state(*parse_receipt(receipt)) == "deleted"

    def answer_request(self, process_id: ProcessId, request: _Request) -> None:
        key, journal, send = parse_receipt(request.receipt), self._table.journal, self._context.outbox.send
        item_state = journal.get_item_state(*key)
        if is_deletion(request):  # Also for an expired stream, which a cache may outlast.
            self._context.cache_deletions.record_deletion(request.receipt)
        is_missing = item_state in ("expired", "nonexistent")
        if is_missing and journal.is_closed_by_force(key.segment_id) and not is_internal_query(request):
            self._read_receipt(process_id, request)
        elif is_missing or (item_state == "deleted" and is_internal_query(request)):
            self._refuse_missing_stream(process_id, request)
        elif self._is_rejected(key):
            message = "the request of this receipt was withdrawn before its acceptance"
            send(process_id, Refusal(_get_request_id(request), "expired", message, is_nonexistent=True))
        elif item_state == "deleted":
            if not is_deletion(request):
                send(process_id, build_not_found(request))
            elif journal.delete_archive_item(*key):
                self._record_deletion(key, process_id, request)
        elif not self.can_answer(request.receipt):
            self._table.record_search(request.receipt, process_id)
            self._release_local_reader(process_id, request)
            is_leaderless = journal.get_phase(key.segment_id) == "active" and journal.get_leader(key.segment_id) is None
            if is_leaderless and isinstance(request, Subscribe) and request.needs_info:
                send(process_id, ReleaseReader(request.reader_id, is_leaderless=True))
        elif (state := self._get_ended_state(key)) is not None:
            self._send_answer(
                process_id, request, (state.build_summary(includes_prompt=True), state.token_log.get_view)
            )
        elif (copy := self._cached_copies.pop(key, None)) is not None:
            self._cached_copies[key] = copy
            self._send_answer(process_id, request, copy)
        else:
            self._read_item(key, process_id, request)

    def _refuse_missing_stream(self, process_id: ProcessId, request: _Request) -> None:
        is_nonexistent = self._table.journal.get_item_state(*parse_receipt(request.receipt)) == "nonexistent"
        message = "the stream's journal has closed without it"
        message = message if is_nonexistent else "the stream's tokens are past their retention period"
        refusal = Refusal(_get_request_id(request), "expired", message, is_nonexistent=is_nonexistent)
        self._context.outbox.send(process_id, refusal)

    def _read_receipt(self, process_id: ProcessId, request: _Request) -> None:
        """After `force-close`, the ledger has the only record of a stream that no remaining copy had."""
        receipt = request.receipt
        if receipt not in self._lost_stream_requests:
            self._context.ledger.read_receipts(GetReceipts([receipt]), partial(self._receive_receipt, receipt))
        self._lost_stream_requests.setdefault(receipt, {})[process_id, _get_request_id(request)] = request

    def _receive_receipt(self, receipt: str, result: ReceiptList) -> None:
        [record], send = result.receipts, self._context.outbox.send
        for (process_id, _), request in self._lost_stream_requests.pop(receipt).items():
            if record is None or record.end_reason != RELEASED_END_REASON:
                self._refuse_missing_stream(process_id, request)
            elif request.wallet_id not in (None, record.wallet_id):
                send(process_id, build_not_found(request))
            elif is_deletion(request):
                self._record_deletion(parse_receipt(receipt), process_id, request)
            elif isinstance(request, Subscribe):
                summary = _build_lost_summary(record)
                info = summary.info if request.needs_info else None
                send(process_id, ReaderUpdate(request.reader_id, info, None, 0, summary.end))
            else:
                send(process_id, QueryResult(request.request_id, _build_lost_summary(record), is_provisional=False))

    def _is_rejected(self, key: StreamKey) -> bool:
        segment = self._table.segments.get(key.segment_id)
        return segment is not None and key.stream_index in segment.rejected_indexes

    def _record_deletion(self, key: StreamKey, process_id: ProcessId, request: _Request) -> None:
        def confirm_deletion(_: CountResult) -> None:
            for (asker_id, _request_id), waiting_request in self._deletion_requests.pop(key).items():
                self._context.outbox.send(asker_id, build_not_found(waiting_request))

        if key not in self._deletion_requests:
            self._context.metadata.record_deletion(RecordDeletion(*key), confirm_deletion)
        self._deletion_requests.setdefault(key, {})[process_id, _get_request_id(request)] = request

    def _is_serving(self, key: StreamKey) -> bool:
        return self._table.journal.get_phase(key.segment_id) in ("active", "closed")

    def _get_ended_state(self, key: StreamKey) -> StreamState | None:
        segment = self._table.segments.get(key.segment_id)
        state = segment.streams.get(key.stream_index) if segment else None
        return state if state and state.end else None

    def _read_item(self, key: StreamKey, process_id: ProcessId, request: _Request) -> None:
        is_reading = key in self._waiting_requests
        self._waiting_requests.setdefault(key, {})[process_id, _get_request_id(request)] = request
        if not is_reading:
            self._table.journal.read_archive_item(*key, partial(self._receive_item, key))
        if key in self._waiting_requests:
            self._release_local_reader(process_id, request)  # This disk may hang, so it asks the others too.

    def _receive_item(self, key: StreamKey, data: bytes | None) -> None:
        requests = self._waiting_requests.pop(key)
        if data is None:
            for (process_id, _), request in requests.items():
                self._release_local_reader(process_id, request)
            return
        archived = decode_archived_stream(data)
        copy = self._cached_copies[key] = archived.summary, cache(archived.get_tokens)
        if len(self._cached_copies) > _CACHED_STREAM_COUNT:
            del self._cached_copies[next(iter(self._cached_copies))]
        for (process_id, _), request in requests.items():
            self._send_answer(process_id, request, copy)

    def _send_answer(self, process_id: ProcessId, request: _Request, copy: _Copy) -> None:
        (summary, read_tokens), context, send = copy, self._context, self._context.outbox.send
        info, is_provisional = summary.info, not (summary.is_settled or summary.is_settlement_refused)
        if info.receipt != request.receipt or request.wallet_id not in (None, info.wallet_id):
            send(process_id, build_not_found(request))
        elif isinstance(request, Subscribe):
            tokens = read_tokens()
            if vocabulary := context.vocabularies.find_vocabulary(info.receipt, info.model, tokens.vocabulary_digest):
                send(process_id, build_update(request, info, context.token_store, tokens, vocabulary, summary.end))
            else:
                self._release_local_reader(process_id, request)
        elif request.deletes:
            if not is_provisional:  # Until then, its leader serves the stream without asking the ledger.
                self._table.journal.delete_archive_item(*parse_receipt(request.receipt))
        else:
            if not request.includes_prompt:
                summary = msgspec.structs.replace(summary, generation_request=b"")
            elif not self._reserve_link_bytes(process_id, len(summary.generation_request)):
                return  # The asker tries the next member.
            if evidence := summary.evidence:
                token_ids = read_tokens().token_ids.tobytes() if request.includes_evidence else None
                evidence = None if token_ids is None else msgspec.structs.replace(evidence, token_ids=token_ids)
                summary = msgspec.structs.replace(summary, evidence=evidence)
            send(process_id, QueryResult(request.request_id, summary, is_provisional))

    def _reserve_link_bytes(self, process_id: ProcessId, prompt_bytes: int) -> bool:
        """A leaky bucket for each link, which also carries the journal and is aborted when its buffer is full."""
        if process_id == self._context.outbox.local_id or prompt_bytes <= _SMALL_PROMPT_BYTES:
            return True
        now = self._context.clock.monotonic()
        sent_at = max(self._prompts_sent_at.get(process_id, now), now)
        if is_allowed := sent_at <= now + _PROMPT_BURST_SECONDS:
            self._prompts_sent_at[process_id] = sent_at + prompt_bytes / PROMPT_BYTES_PER_SECOND
        return is_allowed

    def _release_local_reader(self, process_id: ProcessId, request: _Request) -> None:
        """A local lease never times out. Any other asker repeats its request to all members."""
        if isinstance(request, Subscribe) and process_id == self._context.outbox.local_id:
            self._context.outbox.send(process_id, ReleaseReader(request.reader_id))


def _build_lost_summary(record: ReceiptInfo) -> StreamSummary:
    """The ledger stores no other field of the request."""
    max_tokens = (record.reserved - record.prompt_credits) // max(record.output_credits_per_token, 1)
    info = StreamInfo(
        record.receipt,
        record.wallet_id,
        record.model or "",
        record.created_at,
        max_tokens,
        is_background=False,
        stop=(),
        attributes=b"",
    )
    return StreamSummary(info, [], 0, StreamEnd("journal_lost", 0, record.prompt_token_count), is_settled=True)


def is_deletion(request: _Request) -> bool:
    return isinstance(request, Query) and request.deletes


def is_internal_query(request: _Request) -> bool:
    return isinstance(request, Query) and request.is_internal


def build_not_found(request: _Request) -> Refusal:
    return Refusal(_get_request_id(request), "not_found", NOT_FOUND_MESSAGE)


def _get_request_id(request: _Request) -> int:
    return request.reader_id if isinstance(request, Subscribe) else request.request_id
