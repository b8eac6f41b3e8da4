"""What the stages pass to each other, in one process or between two: the runs of many streams, as columns."""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Any, cast

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from nobleflow.dataplane.kernels import (
    Bytes,
    Integers,
    Words,
    compile_allocating_helper,
    compile_helper,
    compile_kernel,
    copy_items,
)
from nobleflow.dataplane.tables import Int32, Row, define_row, view_rows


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
        return view_rows(Run, self.runs), np.frombuffer(self.token_ids, np.uint32)


class TextBatch(RunBatch):
    text_ends: bytearray
    """For each token, as uint32, where its text ends in `text`."""
    text: bytearray
    """Valid UTF-8, also at every token's end."""


def build_run_batch(target: int, epoch: int, offset: int, token_ids: Sequence[int], finish_code: int = 0) -> RunBatch:
    run = Run(target, epoch, offset, len(token_ids), finish_code)
    return RunBatch(bytearray(run), bytearray(np.array(token_ids, np.uint32)))


def build_text_batch(target: int, offset: int, token_ids: Sequence[int], texts: Sequence[str]) -> TextBatch:
    batch, encoded_texts = build_run_batch(target, 0, offset, token_ids), [text.encode() for text in texts]
    text_ends = np.array(list(accumulate(map(len, encoded_texts))), np.uint32)
    return TextBatch(batch.runs, batch.token_ids, bytearray(text_ends), bytearray().join(encoded_texts))


def split_runs(groups: Integers, runs: Sequence[Run], token_ids: Words) -> Iterator[tuple[int, RunBatch]]:
    """Yield one batch for each distinct value in `groups`, which has one item per run."""
    group_ends, sorted_runs, sorted_ids = _sort_runs(groups, runs, token_ids)
    run_view, id_view, run_start, id_start = sorted_runs.data, sorted_ids.data, 0, 0
    for group, run_end, id_end in group_ends.tolist():
        yield group, RunBatch(bytearray(run_view[run_start:run_end]), bytearray(id_view[id_start:id_end]))
        run_start, id_start = run_end, id_end


def list_events(events: Sequence[Event]) -> list[tuple[int, int, int]]:
    return cast("list[tuple[int, int, int]]", cast("NDArray[Any]", events).tolist())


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


@compile_kernel
def _sort_runs(groups: Integers, runs: Sequence[Run], token_ids: Words) -> tuple[Integers, Bytes, Words]:
    """Return a row for each group, with its value and its ends in the other two arrays, which are runs and ids."""
    distinct_groups = list_distinct_values(groups)
    group_ends = np.empty((len(distinct_groups), 3), np.int64)
    sorted_runs, sorted_ids = create_runs(len(runs)), np.empty(len(token_ids), np.uint32)
    run_count = id_count = 0
    for row, group in enumerate(distinct_groups):
        end = 0
        for index in range(len(runs)):
            start, end = end, end + int(runs[index].token_count)
            if groups[index] == group:
                sorted_runs[run_count] = runs[index]
                run_count, id_count = run_count + 1, copy_items(sorted_ids, id_count, token_ids, start, end)
        group_ends[row, 0], group_ends[row, 1], group_ends[row, 2] = group, run_count * RUN_BYTES, id_count
    return group_ends, sorted_runs.view(np.uint8), sorted_ids
