"""The leader's fence. It decides which runs continue a stream, and so what is journaled, delivered and charged."""

from collections.abc import Iterator, Sequence
from enum import IntEnum
from random import Random
from typing import Generic

import numpy as np

from nobleflow.dataplane.batches import (
    Run,
    RunBatch,
    append_event,
    create_events,
    create_runs,
    list_events,
    set_run,
    split_runs,
    view_runs,
)
from nobleflow.dataplane.decoding import MAX_TEXT_BYTES, VocabularyTable, decode_entry, get_entry_size
from nobleflow.dataplane.kernels import (
    Bytes,
    Words,
    compile_allocating_helper,
    compile_helper,
    compile_kernel,
    copy_items,
    get_item,
)
from nobleflow.dataplane.kernels.prefetching import prefetch_item
from nobleflow.dataplane.patterns import build_pattern_set, match_patterns
from nobleflow.dataplane.tables import (
    INDEX_MASK,
    Arena,
    Int32,
    Owner,
    Table,
    TableRow,
    define_row,
    find_row,
    prefetch_row,
)
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.protocol.worker import EMPTY_TOKEN_ALLOWANCE, TOKENS_PER_EMPTY_TOKEN

PRIORITY_RANK = 1 << 30
BURST_TOKENS = 256
"""The tokens that an epoch may deliver beyond the model's speed limit."""


class WriterEvent(IntEnum):
    """Every event but GAP closes its writer."""

    NONE = 0
    GAP = 1
    FINISHED = 2
    """The stream has reached its limit, or the worker has sent the finish code in the event's value."""
    STOP_STRING = 3
    CONTEXT_FULL = 4
    # The run was discarded, because it breaks a limit.
    BEYOND_MAX_TOKENS = 5
    UNKNOWN_TOKEN = 6
    EMPTY_TOKENS = 7
    IMPOSSIBLE_SPEED = 8
    EMPTY_ANSWER = 9
    GRAMMAR_VIOLATION = 10
    EARLY_STOP = 11
    """The grammar does not accept the answer where the worker has ended it."""


@define_row
class WriterRow(TableRow):
    """A stream as the records that are proposed will leave it."""

    segment_number: int
    stream_index: Int32
    epoch: Int32
    next_offset: Int32
    max_tokens: Int32
    context_end_offset: Int32
    """If not 0, the model's context is full or the reservation ends at this offset, which is less than `max_tokens`."""
    prompt_rank: Int32
    """The prompt's token count, or PRIORITY_RANK. With `next_offset`, it ranks the stream for a warm standby."""
    first_entry: Int32
    vocabulary_size: Int32
    matcher_index: Int32
    """If not 0, the stream has a grammar, and only verified runs pass. See matchers.py."""
    first_token_at: float
    last_token_at: float
    """0 until there is a token."""
    longest_stall_seconds: float
    max_tokens_per_second: float
    epoch_started_at: float
    epoch_token_count: Int32
    epoch_empty_token_count: Int32
    stop_patterns: int
    """Where the stream's stop strings are in the arena; 0 if it has none."""
    pending_bytes: int
    quiet_until: float
    """Until then the stream needs no periodic check, even if it is idle."""
    may_have_timeouts: bool
    """Whether it may need periodic checks while tokens flow."""
    has_epoch_text: bool
    """Until a token of the epoch renders text, none is accepted, so that no blank output is charged or paid."""
    is_open: bool
    awaits_proof: bool
    """Its reader has not been verified yet, which its owner must do before any run is accepted."""
    holds_early_runs: bool
    """It was inherited, and no reader has been verified since. See held_runs.py."""
    is_paced: bool
    """The epoch may be older than `epoch_started_at`, so tokens beyond the speed limit are deferred, not invalid."""


class WriterTable(Generic[Owner]):
    def __init__(self, vocabularies: VocabularyTable, random: Random) -> None:
        self.table: Table[WriterRow, Owner] = Table(WriterRow, random)
        self._vocabularies = vocabularies
        self._patterns = Arena(np.uint32)

    def list_idle_owners(self, idle_since: float, now: float) -> list[Owner]:
        """Return those whose stream has had no token since `idle_since`, and is not quiet."""
        is_idle = self.table.get_column("last_token_at") < idle_since
        return self.table.list_owners(np.flatnonzero(is_idle & (self.table.get_column("quiet_until") <= now)))

    def list_timed_owners(self) -> list[Owner]:
        return self.table.list_owners(np.flatnonzero(self.table.get_column("may_have_timeouts")))

    def iterate_longest_owners(self, min_token_count: int) -> Iterator[Owner]:
        """Yield those with a priority stream or a context of at least `min_token_count`, the longest first."""
        ranks = self.table.get_column("prompt_rank").astype(np.int64) + self.table.get_column("next_offset")
        indexes = np.flatnonzero(ranks >= max(min_token_count, 1))
        return map(self.table.get_owner, indexes[np.argsort(-ranks[indexes], kind="stable")].tolist())

    def release_writer(self, writer: WriterRow) -> WriterRow:
        self._patterns.release_region(writer.stop_patterns)
        writer.stop_patterns, writer.is_open = 0, False
        return self.table.release_row(writer)

    def set_vocabulary(self, writer: WriterRow, vocabulary: Vocabulary) -> None:
        writer.first_entry = self._vocabularies.get_first_entry(vocabulary)
        writer.vocabulary_size = vocabulary.token_count

    def count_empty_tokens(self, writer: WriterRow, token_ids: Words) -> int:
        """`token_ids` must be in the writer's vocabulary."""
        return _count_empty_tokens(token_ids, self._vocabularies.boundaries, writer.first_entry)

    def set_stop_strings(self, writer: WriterRow, strings: Sequence[str], text: str, token_ids: Words) -> bool:
        """The answer so far is `text` and then `token_ids`. Return whether it already holds one of the strings."""
        writer.stop_patterns = self._patterns.store_items(build_pattern_set(strings))
        text_bytes, table = np.frombuffer(bytearray(text.encode()), np.uint8), self._vocabularies
        rows, index = self.table.rows, writer.handle & INDEX_MASK
        return _replay_answer(rows, index, text_bytes, token_ids, table.boundaries, table.data, self._patterns.items)

    def list_unproven_owners(self, batch: RunBatch) -> list[Owner]:
        """Return those with `awaits_proof` for which `batch` has a run."""
        return list(map(self.table.get_owner, _list_unproven_writers(batch.runs, self.table.rows)))

    def accept_runs(
        self, batch: RunBatch, now: float, *, is_verified: bool = False
    ) -> tuple[list[tuple[int, RunBatch]], list[tuple[int, int, int]]]:
        """Return the runs to journal, by segment number, and the events, which must be handled after them."""
        table = self._vocabularies
        batches, events = _accept_runs(
            batch.runs,
            batch.token_ids,
            self.table.rows,
            table.boundaries,
            table.data,
            self._patterns.items,
            now,
            is_verified,
        )
        return [(number, RunBatch(runs, token_ids)) for number, runs, token_ids in batches], events


@compile_kernel
def _count_empty_tokens(token_ids: Words, boundaries: Words, first_entry: int) -> int:
    count = 0
    for index in range(len(token_ids)):
        count += not get_entry_size(boundaries, first_entry + get_item(token_ids, index))
    return count


@compile_helper
def _compute_token_limit(writer: WriterRow, now: float) -> float:
    return BURST_TOKENS + (now - writer.epoch_started_at) * writer.max_tokens_per_second


@compile_helper
def _count_deferred_tokens(writer: WriterRow, token_count: int, now: float) -> int:
    """Return how many of the next `token_count` tokens the worker must send again later."""
    if not writer.is_paced:
        return 0
    allowed_count = _compute_token_limit(writer, now) - writer.epoch_token_count
    return token_count - int(max(0.0, min(allowed_count, float(token_count))))


@compile_helper
def _check_tokens(writer: WriterRow, token_ids: Words, start: int, end: int, boundaries: Words, now: float) -> int:
    """Count `token_ids[start:end]` toward the epoch's limits, and return the violation, if any."""
    if writer.next_offset + end - start > writer.max_tokens:
        return WriterEvent.BEYOND_MAX_TOKENS.value
    empty_count = 0
    for index in range(start, end):
        if get_item(token_ids, index) >= writer.vocabulary_size:
            return WriterEvent.UNKNOWN_TOKEN.value
        if not get_entry_size(boundaries, writer.first_entry + get_item(token_ids, index)):
            empty_count += 1
    allowed_count = EMPTY_TOKEN_ALLOWANCE + (writer.epoch_token_count + end - start) // TOKENS_PER_EMPTY_TOKEN
    if writer.epoch_empty_token_count + empty_count > allowed_count:
        return WriterEvent.EMPTY_TOKENS.value
    if empty_count < end - start:
        writer.has_epoch_text = True
    elif empty_count and not writer.has_epoch_text and not writer.matcher_index:  # A grammar allows only its trigger.
        return WriterEvent.EMPTY_ANSWER.value
    writer.epoch_token_count += end - start
    writer.epoch_empty_token_count += empty_count
    if writer.epoch_token_count > _compute_token_limit(writer, now):
        return WriterEvent.IMPOSSIBLE_SPEED.value
    return WriterEvent.NONE.value


@compile_helper
def _find_violation(writer: WriterRow, token_ids: Words, start: int, end: int, boundaries: Words, now: float) -> int:
    """Check a run of which only a part fits, without counting it. No part of an invalid run may be charged."""
    token_count, empty_count, has_text = writer.epoch_token_count, writer.epoch_empty_token_count, writer.has_epoch_text
    event = _check_tokens(writer, token_ids, start, end, boundaries, now)
    writer.epoch_token_count, writer.epoch_empty_token_count, writer.has_epoch_text = token_count, empty_count, has_text
    return event


@compile_allocating_helper
def _find_stop_token(
    writer: WriterRow, token_ids: Words, start: int, end: int, boundaries: Words, data: Bytes, patterns: Words
) -> int:
    """Return the index of the token in `token_ids[start:end]` that completes a stop string, or -1."""
    text = np.empty(MAX_TEXT_BYTES, np.uint8)
    for index in range(start, end):
        entry = writer.first_entry + get_item(token_ids, index)
        writer.pending_bytes, size = decode_entry(boundaries, data, entry, writer.pending_bytes, text, 0)
        if match_patterns(patterns, writer.stop_patterns, text, 0, size)[1] >= 0:
            return index
    return -1


@compile_helper
def _record_progress(writer: WriterRow, token_count: int, now: float) -> None:
    writer.next_offset += token_count
    if writer.last_token_at:
        writer.longest_stall_seconds = max(writer.longest_stall_seconds, now - writer.last_token_at)
    else:
        writer.first_token_at = now
    writer.last_token_at = now


@compile_kernel
def _replay_answer(
    writers: Sequence[WriterRow],
    index: int,
    text: Bytes,
    token_ids: Words,
    boundaries: Words,
    data: Bytes,
    patterns: Words,
) -> bool:
    writer = writers[index]
    if match_patterns(patterns, writer.stop_patterns, text, 0, len(text))[1] >= 0:
        return True
    return _find_stop_token(writer, token_ids, 0, len(token_ids), boundaries, data, patterns) >= 0


@compile_kernel
def _list_unproven_writers(run_bytes: bytearray, writers: Sequence[WriterRow]) -> list[int]:
    """This also brings the rows into the CPU cache for `_accept_runs`."""
    runs = view_runs(run_bytes)
    for run in runs:
        prefetch_row(writers, run.target)
    return [int(run.target) for run in runs if find_row(writers, run.target).awaits_proof]


@compile_helper
def _prefetch_entries(runs: Sequence[Run], token_ids: Words, writers: Sequence[WriterRow], boundaries: Words) -> None:
    end = 0
    for index in range(len(runs)):
        writer, start, end = find_row(writers, runs[index].target), end, end + int(runs[index].token_count)
        for position in range(start, end):
            prefetch_item(boundaries, writer.first_entry + get_item(token_ids, position))


@compile_kernel
def _accept_runs(
    run_bytes: bytearray,
    token_id_bytes: bytearray,
    writers: Sequence[WriterRow],
    boundaries: Words,
    data: Bytes,
    patterns: Words,
    now: float,
    is_verified: bool,
) -> tuple[list[tuple[int, bytearray, bytearray]], list[tuple[int, int, int]]]:
    runs, token_ids = view_runs(run_bytes), np.frombuffer(token_id_bytes, np.uint32)
    _prefetch_entries(runs, token_ids, writers, boundaries)
    segment_numbers, accepted_runs = np.empty(len(runs), np.int64), create_runs(len(runs))
    accepted_ids, events = np.empty(len(token_ids), np.uint32), create_events(len(runs))
    run_count = id_count = event_count = run_end = 0
    for run in runs:
        start, run_end = run_end, run_end + int(run.token_count)
        writer = find_row(writers, run.target)
        if writer.epoch != run.epoch or not writer.is_open or (writer.matcher_index and not is_verified):
            continue
        if run.offset > writer.next_offset:
            event_count = append_event(events, event_count, WriterEvent.GAP.value, writer.handle, 0)
            continue
        start, end = start + int(writer.next_offset - run.offset), run_end
        if start > end:
            continue
        deferred_count = _count_deferred_tokens(writer, end - start, now)
        end -= deferred_count
        event = WriterEvent.NONE.value
        if 0 < writer.context_end_offset < writer.next_offset + end - start:
            event = _find_violation(writer, token_ids, start, end, boundaries, now)
            end = start + max(0, int(writer.context_end_offset - writer.next_offset))
        if not event:
            event = _check_tokens(writer, token_ids, start, end, boundaries, now)
        end_offset = writer.context_end_offset or writer.max_tokens
        if event == WriterEvent.EMPTY_ANSWER.value and writer.next_offset + end - start < end_offset:
            event, end = WriterEvent.NONE.value, start  # The next run finds a gap, so these tokens are sent again.
        if not event:
            if writer.stop_patterns:
                stop_index = _find_stop_token(writer, token_ids, start, end, boundaries, data, patterns)
                if stop_index >= 0:
                    event, end = WriterEvent.STOP_STRING.value, stop_index + 1
            if end > start:
                segment_numbers[run_count] = writer.segment_number
                set_run(accepted_runs[run_count], writer.stream_index, writer.epoch, writer.next_offset, end - start, 0)
                run_count, id_count = run_count + 1, copy_items(accepted_ids, id_count, token_ids, start, end)
                _record_progress(writer, end - start, now)
            if not event and 0 < writer.context_end_offset <= writer.next_offset:
                event = WriterEvent.CONTEXT_FULL.value
            if not event and ((run.finish_code and not deferred_count) or writer.next_offset == writer.max_tokens):
                event = WriterEvent.FINISHED.value
        if event:
            writer.is_open = False
            # A run whose empty tokens were dropped still finishes. One that was cut does not.
            is_run_finished = end == run_end or (event == WriterEvent.FINISHED.value and not deferred_count)
            finish_code = run.finish_code if is_run_finished else 0
            event_count = append_event(events, event_count, event, writer.handle, finish_code)
        elif deferred_count:
            event_count = append_event(events, event_count, WriterEvent.GAP.value, writer.handle, 0)
    batches = split_runs(segment_numbers[:run_count], accepted_runs[:run_count], accepted_ids[:id_count])
    return batches, list_events(events[:event_count])
