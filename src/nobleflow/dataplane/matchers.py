"""Passes the runs of streams that have a grammar to a grammar process, and back to their writers once verified."""

from collections.abc import Sequence
from random import Random
from typing import Any, Generic, NamedTuple

import numpy as np

from nobleflow.dataplane.batches import Run, RunBatch, create_runs, set_run, view_runs
from nobleflow.dataplane.decoding import VocabularyTable, get_entry_size
from nobleflow.dataplane.kernels import Bytes, Words, compile_helper, compile_kernel, copy_items, get_item
from nobleflow.dataplane.kernels.results import copy_to_bytearray, copy_to_bytes
from nobleflow.dataplane.tables import INDEX_MASK, Int32, Owner, Table, TableRow, define_row, find_row
from nobleflow.dataplane.writers import WriterRow
from nobleflow.grammar.messages import INVALID_BYTE, TRIGGER_BYTE
from nobleflow.protocol.worker import FINISH_REASONS

_STOP_CODE = FINISH_REASONS.index("stop")


@define_row
class MatcherRow(TableRow):
    """What the stream's matcher has been sent. It lasts as long as the writer."""

    matcher_id: int
    """0 while the stream has no matcher. An id is never reused, so a closed matcher's verdicts match no row."""
    channel_number: Int32
    epoch: Int32
    sent_offset: Int32
    verified_offset: Int32
    """The matcher is useless unless the writer has accepted exactly the tokens before this offset."""
    pending_run_count: Int32
    """The runs that have no verdict yet."""
    trigger_token_id: Int32
    """The only control token that the grammar may allow, or -1."""


class Submission(NamedTuple):
    """The runs for one grammar process. Each continues the previous one of its stream."""

    batch: RunBatch
    entries: bytearray
    """A RUN_ENTRY for each run."""
    data: bytes
    gap_handles: list[int]
    """The writers with a run that was left out because it follows a gap."""


class MatcherTable(Generic[Owner]):
    def __init__(self, writers: Table[WriterRow, Any], vocabularies: VocabularyTable, random: Random) -> None:
        self.table: Table[MatcherRow, Owner] = Table(MatcherRow, random)
        self._writers = writers
        self._vocabularies = vocabularies

    def list_outdated_owners(self, batch: RunBatch) -> list[Owner]:
        """Return those that have a run in `batch` and need a new matcher."""
        return list(map(self.table.get_owner, _list_outdated(batch.runs, self._writers.rows, self.table.rows)))

    def encode_tokens(self, writer: WriterRow, token_ids: Words) -> bytes:
        table, index = self._vocabularies, writer.handle & INDEX_MASK
        return _encode_answer(
            token_ids, self._writers.rows, index, self.table.rows, table.boundaries, table.data
        ).tobytes()

    def submit_runs(self, batch: RunBatch, channel_number: int) -> Submission:
        table = self._vocabularies
        runs, token_ids, entries, data, gap_handles = _submit_runs(
            batch.runs,
            batch.token_ids,
            self._writers.rows,
            self.table.rows,
            channel_number,
            table.boundaries,
            table.data,
        )
        return Submission(RunBatch(runs, token_ids), entries, data, gap_handles)

    def confirm_runs(self, submission: Submission) -> bool:
        """Void the runs of closed matchers. Return whether one of the others has a replacement's first token."""
        return _confirm_runs(submission.batch.runs, submission.entries, self._writers.rows, self.table.rows)


@compile_helper
def _count_bytes(writer: WriterRow, token_ids: Words, start: int, end: int, boundaries: Words) -> int:
    """Return an upper bound for `_append_tokens`."""
    size = end - start
    for index in range(start, end):
        if get_item(token_ids, index) < writer.vocabulary_size:
            size += get_entry_size(boundaries, writer.first_entry + get_item(token_ids, index))
    return size


@compile_helper
def _append_tokens(
    output: Bytes, size: int, writer: WriterRow, matcher: MatcherRow, token_ids: Words, boundaries: Words, data: Bytes
) -> int:
    for index in range(len(token_ids)):
        token_id = get_item(token_ids, index)
        entry = writer.first_entry + token_id
        if token_id >= writer.vocabulary_size or not get_entry_size(boundaries, entry):
            output[size] = TRIGGER_BYTE if token_id == matcher.trigger_token_id else INVALID_BYTE
            size += 1
            continue
        for position in range(get_item(boundaries, entry), get_item(boundaries, entry + 1)):
            output[size] = min(get_item(data, position), INVALID_BYTE)
            size += 1
    return size


@compile_helper
def _is_current(writer: WriterRow, run: Run) -> bool:
    return writer.matcher_index != 0 and writer.epoch == run.epoch and writer.is_open


@compile_kernel
def _list_outdated(run_bytes: bytearray, writers: Sequence[WriterRow], matchers: Sequence[MatcherRow]) -> list[int]:
    """A matcher outlasts a handoff if the writer has accepted everything that it was sent."""
    row_indexes = []
    for run in view_runs(run_bytes):
        writer = find_row(writers, run.target)
        if _is_current(writer, run):
            matcher = matchers[writer.matcher_index]
            if matcher.sent_offset == writer.next_offset:
                matcher.epoch = writer.epoch
            if not matcher.matcher_id or matcher.epoch != writer.epoch or matcher.verified_offset != writer.next_offset:
                row_indexes.append(int(writer.matcher_index))
    return row_indexes


@compile_kernel
def _encode_answer(
    token_ids: Words,
    writers: Sequence[WriterRow],
    index: int,
    matchers: Sequence[MatcherRow],
    boundaries: Words,
    data: Bytes,
) -> Bytes:
    writer = writers[index]
    output = np.empty(_count_bytes(writer, token_ids, 0, len(token_ids), boundaries), np.uint8)
    return output[: _append_tokens(output, 0, writer, matchers[writer.matcher_index], token_ids, boundaries, data)]


@compile_kernel
def _submit_runs(
    run_bytes: bytearray,
    token_id_bytes: bytearray,
    writers: Sequence[WriterRow],
    matchers: Sequence[MatcherRow],
    channel_number: int,
    boundaries: Words,
    data: Bytes,
) -> tuple[bytearray, bytearray, bytearray, bytes, list[int]]:
    """Repeated offsets are left out, because a worker could repeat them with other tokens."""
    runs, token_ids = view_runs(run_bytes), np.frombuffer(token_id_bytes, np.uint32)
    max_size = end = 0
    for run in runs:
        writer, start, end = find_row(writers, run.target), end, end + int(run.token_count)
        if _is_current(writer, run) and matchers[writer.matcher_index].channel_number == channel_number:
            max_size += _count_bytes(writer, token_ids, start, end, boundaries)
    sent_runs, sent_ids = create_runs(len(runs)), np.empty(len(token_ids), np.uint32)
    entries, output = np.empty(3 * len(runs), np.int64), np.empty(max_size, np.uint8)
    gap_handles = []
    run_count = id_count = size = end = 0
    for run in runs:
        writer, start, end = find_row(writers, run.target), end, end + int(run.token_count)
        if not _is_current(writer, run):
            continue
        matcher = matchers[writer.matcher_index]
        if (
            not matcher.matcher_id
            or matcher.channel_number != channel_number
            or matcher.sent_offset > writer.max_tokens
        ):
            continue
        if run.offset > matcher.sent_offset:
            gap_handles.append(int(writer.handle))
            continue
        start += int(matcher.sent_offset - run.offset)
        if start > end or (start == end and not run.finish_code):
            continue
        size = _append_tokens(output, size, writer, matcher, token_ids[start:end], boundaries, data)
        entries[3 * run_count], entries[3 * run_count + 1] = matcher.matcher_id, size
        entries[3 * run_count + 2] = run.finish_code == _STOP_CODE
        set_run(sent_runs[run_count], run.target, run.epoch, matcher.sent_offset, end - start, run.finish_code)
        run_count, id_count = run_count + 1, copy_items(sent_ids, id_count, token_ids, start, end)
        matcher.sent_offset += end - start
        matcher.pending_run_count += 1
    batch = copy_to_bytearray(sent_runs[:run_count]), copy_to_bytearray(sent_ids[:id_count])
    return batch[0], batch[1], copy_to_bytearray(entries[: 3 * run_count]), copy_to_bytes(output[:size]), gap_handles


@compile_kernel
def _confirm_runs(
    run_bytes: bytearray, entry_bytes: bytearray, writers: Sequence[WriterRow], matchers: Sequence[MatcherRow]
) -> bool:
    runs, entries, has_first_token = view_runs(run_bytes), np.frombuffer(entry_bytes, np.int64), False
    for index in range(len(runs)):
        run = runs[index]
        writer = find_row(writers, run.target)
        matcher = matchers[writer.matcher_index]
        if matcher.matcher_id == entries[3 * index]:
            matcher.verified_offset = run.offset + run.token_count
            matcher.pending_run_count -= 1
            has_first_token = has_first_token or (writer.epoch > 1 and not writer.epoch_token_count)
        else:
            run.target = 0
    return has_first_token
