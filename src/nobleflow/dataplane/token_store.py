"""Every member's copy of the committed tokens of unsettled streams, and their delivery to subscribed readers."""

from collections.abc import Iterable, Sequence
from enum import IntEnum
from random import Random
from typing import Any

import numpy as np

from nobleflow.dataplane.batches import (
    RUN_BYTES,
    Run,
    RunBatch,
    TextBatch,
    create_runs,
    list_distinct_values,
    set_run,
    view_runs,
)
from nobleflow.dataplane.decoding import MAX_PENDING_BYTES, VocabularyTable, decode_entry, get_entry_size
from nobleflow.dataplane.kernels import Bytes, Integers, Words, compile_helper, compile_kernel, copy_items, get_item
from nobleflow.dataplane.kernels.prefetching import prefetch_item
from nobleflow.dataplane.kernels.results import copy_to_bytearray
from nobleflow.dataplane.tables import INDEX_MASK, Arena, Int32, Row, Table, TableRow, define_row
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.vocabulary import Vocabulary

ENDED_EPOCH = -1
_INITIAL_CAPACITY = 1024


class StallCause(IntEnum):
    """If several apply to one stall, the greatest is reported. This is a stored format."""

    WORKER_DELAY = 0
    SLOW_COMMIT = 1
    LEADER_STALL = 2
    READER_ROUTER_FAULT = 3
    LEADER_CHANGE = 4


@define_row
class LogRow(TableRow):
    start: int
    """Of the stream's region in the arena."""
    capacity: Int32
    token_count: Int32
    epoch: Int32
    first_subscription_index: Int32
    first_entry: Int32
    """Of the stream's vocabulary. It is set with the subscriptions, like the next field."""
    first_decoded_offset: Int32
    """Earlier tokens have no text in the vocabulary."""
    first_token_at: float
    waiting_since: float
    """The Unix time of the last token, or 0 if no client waits for the next."""
    wait_cause: Int32
    stall_cause: Int32
    """This and the following fields describe the longest wait that has ended."""
    stall_offset: int
    stall_seconds: float
    stall_started_at: float


@define_row
class SubscriptionRow(TableRow):
    process_id: int
    reader_handle: int
    next_index: int


@define_row
class Span(Row):
    """Tokens to decode for one reader."""

    process_id: int
    reader_handle: int
    stream_start: int
    """Where the stream's offset 0 is in the array of ids."""
    offset: int
    token_count: int
    first_entry: int
    first_decoded_offset: int


_SPAN_DTYPE = Span.dtype


class TokenStore:
    def __init__(self, vocabularies: VocabularyTable, random: Random) -> None:
        self._vocabularies = vocabularies
        self._logs: Table[LogRow, list[SubscriptionRow]] = Table(LogRow, random)
        self._subscriptions: Table[SubscriptionRow, None] = Table(SubscriptionRow, random)
        self._arena = Arena(np.uint32)

    def __len__(self) -> int:
        return len(self._logs) + len(self._subscriptions)

    def create_log(self) -> LogRow:
        log = self._logs.allocate_row([])
        log.start, log.capacity = self._arena.allocate_region(_INITIAL_CAPACITY)
        return log

    def release_log(self, log: LogRow) -> LogRow:
        """Return a detached copy of the row, which keeps the counts but has no tokens."""
        self.unsubscribe_readers(log)
        self._arena.release_region(log.start)
        log.start = 0
        return self._logs.release_row(log)

    def get_token_ids(self, log: LogRow) -> Words:
        """Return a view, which is valid until the next append."""
        assert log.handle, "the log was released"
        return self._arena.items[log.start : log.start + log.token_count]

    def reserve_capacity(self, log: LogRow, token_count: int) -> None:
        if token_count > log.capacity:
            log.start, log.capacity = self._arena.grow_region(log.start, log.token_count, token_count)

    def append_runs(self, batch: RunBatch, log_indexes: Integers, unix_time: float = 0.0) -> None:
        """`log_indexes` has the row of each stream index. A run that does not continue its log is a leader's defect."""
        runs, token_ids, index, logs = batch.runs, batch.token_ids, 0, self._logs.rows
        while (index := _append_runs(runs, token_ids, index, log_indexes, logs, self._arena.items, unix_time)) >= 0:
            run = Run.from_buffer(batch.runs, index * RUN_BYTES)
            log = self._logs.get_row(int(log_indexes[run.target]))
            self.reserve_capacity(log, run.offset + run.token_count)

    def add_wait_cause(self, log_indexes: Integers, cause: int) -> None:
        causes, indexes = self._logs.get_column("wait_cause"), log_indexes[log_indexes > 0]
        causes[indexes] = np.maximum(causes[indexes], cause)

    def subscribe_readers(
        self, log: LogRow, vocabulary: Vocabulary, first_decoded_offset: int, readers: Iterable[tuple[ProcessId, int]]
    ) -> None:
        """Replace the readers that get the log's tokens as they commit. Each is a process and a handle there."""
        subscriptions = self.unsubscribe_readers(log)
        log.first_entry, log.first_decoded_offset = self._vocabularies.get_first_entry(vocabulary), first_decoded_offset
        for process_id, reader_handle in readers:
            subscriptions.append(subscription := self._subscriptions.allocate_row(None))
            subscription.process_id, subscription.reader_handle = process_id, reader_handle
            subscription.next_index = log.first_subscription_index
            log.first_subscription_index = subscription.handle & INDEX_MASK

    def unsubscribe_readers(self, log: LogRow) -> list[SubscriptionRow]:
        """Return the log's emptied list of subscriptions."""
        subscriptions = self._logs.find_owner(log.handle)
        assert subscriptions is not None, "the log was released"
        while subscriptions:
            self._subscriptions.release_row(subscriptions.pop())
        log.first_subscription_index = 0
        return subscriptions

    def list_deliveries(self, batch: RunBatch, log_indexes: Integers) -> list[tuple[ProcessId, TextBatch]]:
        """Return the text of the runs that were just appended, for each process that has subscribed readers."""
        spans = _list_spans(batch.runs, log_indexes, self._logs.rows, self._subscriptions.rows)
        return self._decode_spans(spans, self._arena.items)

    def read_text(
        self, token_ids: Words, vocabulary: Vocabulary, first_decoded_offset: int, reader_handle: int, offsets: range
    ) -> TextBatch:
        """Return the text of a part of any stream's `token_ids`."""
        first_entry = self._vocabularies.get_first_entry(vocabulary)
        span = Span(0, reader_handle, 0, offsets.start, len(offsets), first_entry, first_decoded_offset)
        [(_, batch)] = self._decode_spans(bytearray(span), token_ids)
        return batch

    def _decode_spans(self, spans: bytearray, token_ids: Words) -> list[tuple[ProcessId, TextBatch]]:
        batches = _decode_spans(spans, token_ids, self._vocabularies.boundaries, self._vocabularies.data)
        return [(process_id, TextBatch(*fields)) for process_id, fields in batches]


@compile_helper
def end_wait(log: LogRow, unix_time: float) -> None:
    if log.waiting_since and unix_time - log.waiting_since > log.stall_seconds:
        log.stall_seconds, log.stall_started_at = unix_time - log.waiting_since, log.waiting_since
        log.stall_offset, log.stall_cause = log.token_count, log.wait_cause
    log.waiting_since, log.wait_cause = 0.0, StallCause.WORKER_DELAY.value


@compile_kernel
def _append_runs(
    run_bytes: bytearray,
    token_id_bytes: bytearray,
    first_index: int,
    log_indexes: Integers,
    logs: Sequence[LogRow],
    arena: Words,
    unix_time: float,
) -> int:
    """Append `runs[first_index:]`. Return the index of the first run that does not fit its log's region, or -1."""
    runs, token_ids = view_runs(run_bytes), np.frombuffer(token_id_bytes, np.uint32)
    for run in runs[first_index:]:
        prefetch_item(logs, log_indexes[run.target])
    for run in runs[first_index:]:
        prefetch_item(arena, logs[log_indexes[run.target]].start + run.offset)
    start = 0
    for index in range(len(runs)):
        run = runs[index]
        end = start + int(run.token_count)
        if index >= first_index:
            log = logs[log_indexes[run.target]]
            assert log.epoch == run.epoch > 0, "a committed run has another epoch than its stream"
            assert log.token_count == run.offset, "a committed run does not begin at its stream's end"
            if log.token_count + run.token_count > log.capacity:
                return index
            copy_items(arena, log.start + log.token_count, token_ids, start, end)
            end_wait(log, unix_time)
            log.waiting_since = unix_time
            if not log.token_count:
                log.first_token_at = unix_time
            log.token_count += run.token_count
        start = end
    return -1


@compile_kernel
def _list_spans(
    run_bytes: bytearray, log_indexes: Integers, logs: Sequence[LogRow], subscriptions: Sequence[SubscriptionRow]
) -> bytearray:
    runs, span_count = view_runs(run_bytes), 0
    for run in runs:
        prefetch_item(subscriptions, logs[log_indexes[run.target]].first_subscription_index)
    for run in runs:
        index = int(logs[log_indexes[run.target]].first_subscription_index)
        while index:
            span_count, index = span_count + 1, subscriptions[index].next_index
    spans, span_count = np.empty(span_count, _SPAN_DTYPE), 0
    for run in runs:
        log = logs[log_indexes[run.target]]
        index = int(log.first_subscription_index)
        while index:
            span, subscription = spans[span_count], subscriptions[index]
            span.process_id, span.reader_handle = subscription.process_id, subscription.reader_handle
            span.stream_start, span.offset, span.token_count = log.start, run.offset, run.token_count
            span.first_entry, span.first_decoded_offset = log.first_entry, log.first_decoded_offset
            span_count, index = span_count + 1, subscription.next_index
    return copy_to_bytearray(spans)


@compile_helper
def _find_context_offset(span: Span, token_ids: Words, boundaries: Words) -> int:
    """Return the offset from which decoding reaches the right state, because a span may begin inside a character."""
    offset, byte_count = span.offset, 0
    while offset > span.first_decoded_offset and byte_count < MAX_PENDING_BYTES:
        offset -= 1
        byte_count += get_entry_size(boundaries, span.first_entry + get_item(token_ids, span.stream_start + offset))
    return offset


@compile_helper
def _prefetch_entries(spans: Sequence[Span], token_ids: Words, boundaries: Words, data: Bytes) -> None:
    """A span's context is usually the one token before it."""
    for has_boundaries in (False, True):
        for index in range(len(spans)):
            span = spans[index]
            for offset in range(max(span.offset - 1, span.first_decoded_offset), span.offset + span.token_count):
                entry = span.first_entry + get_item(token_ids, span.stream_start + offset)
                if has_boundaries:
                    prefetch_item(data, get_item(boundaries, entry))
                else:
                    prefetch_item(boundaries, entry)


@compile_kernel
def _decode_spans(
    span_bytes: bytearray, token_ids: Words, boundaries: Words, data: Bytes
) -> list[tuple[int, tuple[bytearray, bytearray, bytearray, bytearray]]]:
    """Return each process's id with the fields of its TextBatch."""
    spans: Any = np.frombuffer(span_bytes, _SPAN_DTYPE)
    _prefetch_entries(spans, token_ids, boundaries, data)
    process_ids, token_count, byte_count = np.empty(len(spans), np.int64), 0, 0
    for index, span in enumerate(spans):
        process_ids[index], token_count = span.process_id, token_count + span.token_count
        for offset in range(_find_context_offset(span, token_ids, boundaries), span.offset + span.token_count):
            byte_count += get_entry_size(boundaries, span.first_entry + get_item(token_ids, span.stream_start + offset))
    runs, text = create_runs(len(spans)), np.empty(3 * byte_count, np.uint8)
    output_ids, text_ends = np.empty(token_count, np.uint32), np.empty(token_count, np.uint32)
    batches = []
    for process_id in list_distinct_values(process_ids):
        run_count = token_count = size = 0
        for span in spans:
            if span.process_id != process_id:
                continue
            set_run(runs[run_count], span.reader_handle, 0, span.offset, span.token_count, 0)
            run_count, pending = run_count + 1, 0
            for offset in range(_find_context_offset(span, token_ids, boundaries), span.offset + span.token_count):
                token_id = get_item(token_ids, span.stream_start + offset)
                pending, end = decode_entry(boundaries, data, span.first_entry + token_id, pending, text, size)
                if offset >= span.offset:
                    size, text_ends[token_count], output_ids[token_count] = end, end, token_id
                    token_count += 1
        fields = (
            copy_to_bytearray(runs[:run_count]),
            copy_to_bytearray(output_ids[:token_count]),
            copy_to_bytearray(text_ends[:token_count]),
            copy_to_bytearray(text[:size]),
        )
        batches.append((int(process_id), fields))
    return batches
