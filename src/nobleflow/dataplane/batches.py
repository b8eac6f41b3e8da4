"""What the stages pass to each other, in one process or between two: the runs of many streams, as columns."""

from collections.abc import Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from msgspec import Struct

from nobleflow.dataplane.kernels import Integers, Words, compile_allocating_helper, compile_helper, copy_items
from nobleflow.dataplane.kernels.results import copy_to_bytearray
from nobleflow.dataplane.tables import Int32, Row, define_row


@define_row
class Run(Row):
    """Consecutive tokens of one stream. This is a stored format."""

    target: int
    """The handle of a writer or of a reader. In the journal, the stream's index in its segment."""
    epoch: Int32
    offset: Int32
    token_count: Int32
    finish_code: Int32


@define_row
class Event(Row):
    """Something that a kernel leaves to the control plane."""

    kind: int
    handle: int
    value: int


RUN_DTYPE = Run.dtype
RUN_BYTES = RUN_DTYPE.itemsize
EVENT_DTYPE = Event.dtype


class RunBatch(Struct, array_like=True, gc=False):
    runs: bytearray
    token_ids: bytearray
    """The ids of all runs in order, as little-endian uint32."""

    def view_arrays(self) -> tuple[Sequence[Run], Words]:
        return view_runs(self.runs), np.frombuffer(self.token_ids, np.uint32)


class TextBatch(RunBatch):
    text_ends: bytearray
    """For each token, as uint32, where its text ends in `text`."""
    text: bytearray
    """Valid UTF-8, also at every token's end."""


def build_run_batch(target: int, epoch: int, offset: int, token_ids: Sequence[int], finish_code: int = 0) -> RunBatch:
    run = Run(target, epoch, offset, len(token_ids), finish_code)
    return RunBatch(bytearray(run), bytearray(np.array(token_ids, np.uint32)))


def join_batches(batches: Sequence[RunBatch]) -> RunBatch:
    runs, token_ids = [batch.runs for batch in batches], [batch.token_ids for batch in batches]
    return RunBatch(bytearray().join(runs), bytearray().join(token_ids))


def build_text_batch(target: int, offset: int, token_ids: Sequence[int], texts: Sequence[str]) -> TextBatch:
    batch, encoded_texts = build_run_batch(target, 0, offset, token_ids), [text.encode() for text in texts]
    text_ends = np.array(list(accumulate(map(len, encoded_texts))), np.uint32)
    return TextBatch(batch.runs, batch.token_ids, bytearray(text_ends), bytearray().join(encoded_texts))


@compile_allocating_helper
def view_runs(runs: bytearray) -> Any:
    return np.frombuffer(runs, RUN_DTYPE)


@compile_allocating_helper
def list_events(events: Sequence[Event]) -> list[tuple[int, int, int]]:
    return [(int(event.kind), int(event.handle), int(event.value)) for event in events]


@compile_allocating_helper
def create_runs(count: int) -> Any:
    return np.empty(count, RUN_DTYPE)


@compile_allocating_helper
def create_events(count: int) -> Any:
    return np.empty(count, EVENT_DTYPE)


@compile_helper
def set_run(run: Run, target: int, epoch: int, offset: int, token_count: int, finish_code: int) -> None:
    run.target, run.epoch, run.offset = target, epoch, offset
    run.token_count, run.finish_code = token_count, finish_code


@compile_helper
def append_event(events: Sequence[Event], event_count: int, kind: int, handle: int, value: int) -> int:
    event = events[event_count]
    event.kind, event.handle, event.value = kind, handle, value
    return event_count + 1


@compile_allocating_helper
def list_distinct_values(values: Integers) -> Integers:
    """Keep the order of first occurrence. The values name processes or segments, so few are distinct."""
    distinct_values, count = np.empty(len(values), np.int64), 0
    for value in values:
        index = 0
        while index < count and distinct_values[index] != value:
            index += 1
        distinct_values[index], count = value, max(count, index + 1)
    return distinct_values[:count]


@compile_allocating_helper
def split_runs(groups: Integers, runs: Sequence[Run], token_ids: Words) -> list[tuple[int, bytearray, bytearray]]:
    """Return each distinct value in `groups`, which has one item per run, with the fields of its RunBatch."""
    group_runs, group_ids, batches = create_runs(len(runs)), np.empty(len(token_ids), np.uint32), []
    for group in list_distinct_values(groups):
        run_count = id_count = end = 0
        for index in range(len(runs)):
            start, end = end, end + int(runs[index].token_count)
            if groups[index] == group:
                group_runs[run_count] = runs[index]
                run_count, id_count = run_count + 1, copy_items(group_ids, id_count, token_ids, start, end)
        batches.append((int(group), copy_to_bytearray(group_runs[:run_count]), copy_to_bytearray(group_ids[:id_count])))
    return batches
