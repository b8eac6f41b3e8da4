"""Answers readers and queries from this member's copy of an ended stream, and deletes such streams."""

from collections.abc import Callable
from functools import cache, partial

import msgspec

from nobleflow.protocol.identifiers import ProcessId, StreamKey, parse_receipt
from nobleflow.protocol.ledger import CountDeletions, CountResult, DeletionOperation, RecordDeletion
from nobleflow.protocol.streams import StreamSummary
from nobleflow.streams.messages import Query, QueryResult, Refusal, ReleaseReader, Subscribe
from nobleflow.streams.segments import SegmentTable
from nobleflow.streams.state import StreamState, decode_archived_stream
from nobleflow.streams.subscriptions import build_update
from nobleflow.streams.token_log import TokenView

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
        self._waiting_requests: dict[StreamKey, dict[tuple[ProcessId, int], _Request]] = {}
        """By the archive item that is being read for them."""
        self._ledger_requests: dict[tuple[StreamKey, bool], dict[tuple[ProcessId, int], _Request]] = {}
        """By the stream whose deletion the ledger is recording (True) or looking up (False) for them."""

    def can_answer(self, receipt: str) -> bool:
        key = parse_receipt(receipt)
        item_state = self._table.journal.get_item_state(*key)
        has_copy = item_state == "present" or self._get_ended_state(key) is not None
        return item_state in ("expired", "deleted", "nonexistent") or (has_copy and self._is_serving(key))

    def is_deleted(self, receipt: str) -> bool:
        return self._table.journal.get_item_state(*parse_receipt(receipt)) == "deleted"

    def answer_request(self, process_id: ProcessId, request: _Request, *, has_asked_ledger: bool = False) -> None:
        key, journal, send = parse_receipt(request.receipt), self._table.journal, self._context.outbox.send
        item_state = journal.get_item_state(*key)
        if item_state == "expired" or (item_state == "deleted" and is_internal_query(request)):
            retention = "the stream's tokens are past their retention period"
            send(process_id, Refusal(_get_request_id(request), "expired", retention))
        elif item_state == "nonexistent":
            message = "the stream's journal has closed without it"
            send(process_id, Refusal(_get_request_id(request), "expired", message, is_nonexistent=True))
        elif self._is_rejected(key):
            message = "the request of this receipt was withdrawn before its acceptance"
            send(process_id, Refusal(_get_request_id(request), "expired", message, is_nonexistent=True))
        elif item_state == "deleted":
            if is_deletion(request) and not journal.delete_archive_item(*key):
                return
            if is_deletion(request) and not has_asked_ledger:
                self._call_ledger(RecordDeletion(request.receipt), process_id, request)
            elif not is_deletion(request) or journal.can_confirm_deletion(key.segment_id):
                send(process_id, build_not_found(request))
        elif not self.can_answer(request.receipt):
            self._table.record_search(request.receipt, process_id)
            self._release_local_reader(process_id, request)
            is_leaderless = journal.get_phase(key.segment_id) == "active" and journal.get_leader(key.segment_id) is None
            if is_leaderless and isinstance(request, Subscribe) and request.needs_info:
                send(process_id, ReleaseReader(request.reader_id, is_leaderless=True))
        elif self._needs_deletion_lookup(key) and not (has_asked_ledger or is_deletion(request)):
            self._call_ledger(CountDeletions(request.receipt), process_id, request)
        elif (state := self._get_ended_state(key)) is not None:
            self._send_answer(
                process_id, request, (state.build_summary(includes_prompt=True), state.token_log.get_view)
            )
        elif (copy := self._cached_copies.pop(key, None)) is not None:
            self._cached_copies[key] = copy
            self._send_answer(process_id, request, copy)
        else:
            self._read_item(key, process_id, request)

    def _is_rejected(self, key: StreamKey) -> bool:
        segment = self._table.segments.get(key.segment_id)
        return segment is not None and key.stream_index in segment.rejected_indexes

    def _needs_deletion_lookup(self, key: StreamKey) -> bool:
        """A retired holder never answers, so its silence alone must not make a read wait for the ledger's return."""
        is_ledger_available = not self._context.ledger.get_outage_seconds()
        return self._table.journal.may_lack_deletions(key.segment_id, includes_retired=is_ledger_available)

    def _call_ledger(self, operation: DeletionOperation, process_id: ProcessId, request: _Request) -> None:
        """The ledger has every confirmed deletion. See journal/erasure-recovery.md."""
        key = parse_receipt(request.receipt)
        call_key = key, isinstance(operation, RecordDeletion)

        def answer_requests(requests: dict[tuple[ProcessId, int], _Request]) -> None:
            for (asker_id, _), waiting_request in requests.items():
                self.answer_request(asker_id, waiting_request, has_asked_ledger=True)

        def receive_result(result: CountResult) -> None:
            if result.count:
                self._table.journal.delete_archive_item(*key)
            requests = self._ledger_requests.pop(call_key)
            if isinstance(operation, RecordDeletion):
                # The second holder may have lost the deletion before a third one fetched the ledger's list.
                self._table.journal.confirm_deletion(*key, partial(answer_requests, requests))
            else:
                answer_requests(requests)

        if call_key not in self._ledger_requests:
            self._context.ledger.submit_deletion(operation, receive_result)
        self._ledger_requests.setdefault(call_key, {})[process_id, _get_request_id(request)] = request
        self._release_local_reader(process_id, request)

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
        info = summary.info
        if info.receipt != request.receipt or request.wallet_id not in (None, info.wallet_id):
            send(process_id, build_not_found(request))
        elif isinstance(request, Subscribe):
            tokens = read_tokens()
            if vocabulary := context.vocabularies.find_vocabulary(info.receipt, info.model, tokens.vocabulary_digest):
                send(process_id, build_update(request, info, context.token_store, tokens, vocabulary, summary.end))
            else:
                self._release_local_reader(process_id, request)
        elif request.deletes:
            self._table.journal.delete_archive_item(*parse_receipt(request.receipt))
        else:
            if not request.includes_prompt:
                summary = msgspec.structs.replace(summary, generation_request=b"")
            is_provisional = not (summary.is_settled or summary.is_settlement_refused)
            send(process_id, QueryResult(request.request_id, summary, is_provisional))

    def _release_local_reader(self, process_id: ProcessId, request: _Request) -> None:
        """A local lease never times out. Any other asker repeats its request to all members."""
        if isinstance(request, Subscribe) and process_id == self._context.outbox.local_id:
            self._context.outbox.send(process_id, ReleaseReader(request.reader_id))


def is_deletion(request: _Request) -> bool:
    return isinstance(request, Query) and request.deletes


def is_internal_query(request: _Request) -> bool:
    return isinstance(request, Query) and request.is_internal


def build_not_found(request: _Request) -> Refusal:
    return Refusal(_get_request_id(request), "not_found", "this wallet has no stream with that receipt")


def _get_request_id(request: _Request) -> int:
    return request.reader_id if isinstance(request, Subscribe) else request.request_id
