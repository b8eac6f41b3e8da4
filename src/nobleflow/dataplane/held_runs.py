"""Keeps runs from the fence while their segment's commit is late. See journal/held-runs.md."""

from collections.abc import Sequence

import numpy as np

from nobleflow.dataplane.batches import RunBatch, split_runs, view_runs
from nobleflow.dataplane.kernels import compile_kernel
from nobleflow.dataplane.tables import find_row
from nobleflow.dataplane.writers import WriterRow

_MAX_HELD_BYTES = 8 << 20
"""For each segment. That is over 20 s of a busy process's tokens."""


class HeldRuns:
    """A token that has passed the fence is charged, even if its reader leaves before it can be proposed."""

    def __init__(self) -> None:
        self.batches: dict[int, RunBatch] = {}
        """By segment number."""
        self._writer_handles: dict[int, set[int]] = {}
        """By segment number, the writers whose next token is held."""

    def has_next_token(self, writer: WriterRow) -> bool:
        return writer.handle in self._writer_handles.get(writer.segment_number, ())

    def take_batch(self, segment_number: int) -> RunBatch:
        """End the hold, if there is one."""
        self._writer_handles.pop(segment_number, None)
        return self.batches.pop(segment_number, None) or RunBatch(bytearray(), bytearray())

    def hold_segment(self, segment_number: int) -> None:
        self.batches.setdefault(segment_number, RunBatch(bytearray(), bytearray()))

    def filter_batch(self, batch: RunBatch, writers: Sequence[WriterRow]) -> list[RunBatch]:
        """Keep the runs of the held segments, and return the others."""
        passed_batches = []
        for number, runs, token_ids in _split_by_segment(batch.runs, batch.token_ids, writers):
            if (held := self.batches.get(number)) is None:
                passed_batches.append(RunBatch(runs, token_ids))
                continue
            held.runs += runs
            held.token_ids += token_ids
            self._writer_handles.setdefault(number, set()).update(_list_advancing_writers(runs, writers))
            if len(held.runs) + len(held.token_ids) > _MAX_HELD_BYTES:
                passed_batches.append(self.take_batch(number))
        return passed_batches


@compile_kernel
def _split_by_segment(
    run_bytes: bytearray, token_id_bytes: bytearray, writers: Sequence[WriterRow]
) -> list[tuple[int, bytearray, bytearray]]:
    runs = view_runs(run_bytes)
    segment_numbers = np.empty(len(runs), np.int64)
    for index in range(len(runs)):
        segment_numbers[index] = find_row(writers, runs[index].target).segment_number
    return split_runs(segment_numbers, runs, np.frombuffer(token_id_bytes, np.uint32))


@compile_kernel
def _list_advancing_writers(run_bytes: bytearray, writers: Sequence[WriterRow]) -> list[int]:
    handles = []
    for run in view_runs(run_bytes):
        writer = find_row(writers, run.target)
        has_next_token = run.offset <= writer.next_offset < run.offset + run.token_count + (run.finish_code != 0)
        if has_next_token and run.epoch == writer.epoch:
            handles.append(int(run.target))
    return handles
