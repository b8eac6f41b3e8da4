"""Keeps runs from the fence until they may be charged.

Those of a segment wait while its commit is late (journal/held-runs.md). The *early runs* of an inherited stream wait
for its reader's return, which then needs no round trip to the worker's registry (journal/takeover-latency.md).
"""

from collections.abc import Sequence
from math import inf

import numpy as np

from nobleflow.dataplane.batches import RunBatch, join_batches, split_runs, view_runs
from nobleflow.dataplane.kernels import Integers, compile_kernel
from nobleflow.dataplane.tables import find_row
from nobleflow.dataplane.writers import WriterRow

_MAX_HELD_BYTES = 8 << 20
"""For each segment. That is over 20 s of a busy process's tokens."""
EARLY_RUN_SECONDS = 1.5
"""After a takeover. A later reader's tokens come from the registry or the worker."""
_EARLY = -1
"""Stands for a segment number."""


class HeldRuns:
    """A token that has passed the fence is charged, even if its reader leaves before it can be proposed."""

    def __init__(self) -> None:
        self.batches: dict[int, RunBatch] = {}
        """By segment number."""
        self._writer_handles: dict[int, set[int]] = {}
        """By segment number, the writers whose next token is held."""
        self._released_handles: list[int] = []
        self._early_deadline = -inf

    def has_next_token(self, writer: WriterRow) -> bool:
        return writer.handle in self._writer_handles.get(writer.segment_number, ())

    def take_batch(self, segment_number: int) -> RunBatch:
        """End the hold, if there is one."""
        self._writer_handles.pop(segment_number, None)
        return self.batches.pop(segment_number, None) or RunBatch(bytearray(), bytearray())

    def hold_segment(self, segment_number: int) -> None:
        self.batches.setdefault(segment_number, RunBatch(bytearray(), bytearray()))

    def list_held_segments(self) -> list[int]:
        return [number for number in self.batches if number != _EARLY]

    def hold_early_runs(self, now: float) -> None:
        self._early_deadline = now + EARLY_RUN_SECONDS
        self.hold_segment(_EARLY)

    def release_writer(self, writer: WriterRow) -> bool:
        """Return whether its next token is an early run. Until `take_early_runs`, later runs queue behind that."""
        if writer.handle in self._writer_handles.get(_EARLY, ()):
            self._released_handles.append(writer.handle)
            return True
        writer.holds_early_runs = False
        return False

    def take_early_runs(self, writers: Sequence[WriterRow], now: float) -> RunBatch | None:
        """Return them all if some are due. `filter_batch` then keeps those that still wait."""
        is_expired = now > self._early_deadline
        if _EARLY not in self.batches or not (self._released_handles or is_expired):
            return None
        _release_writers(np.array(self._released_handles, np.int64), writers)
        self._released_handles.clear()
        batch = self.take_batch(_EARLY)
        if not is_expired:
            self.hold_segment(_EARLY)
        return batch

    def filter_batch(self, batch: RunBatch, writers: Sequence[WriterRow]) -> RunBatch:
        """Keep the runs that must wait, and return the others."""
        passed_batches = []
        for number, runs, token_ids in _split_by_segment(batch.runs, batch.token_ids, writers, _EARLY in self.batches):
            if (held := self.batches.get(number)) is None:
                passed_batches.append(RunBatch(runs, token_ids))
                continue
            held.runs += runs
            held.token_ids += token_ids
            self._writer_handles.setdefault(number, set()).update(_list_advancing_writers(runs, writers))
            if len(held.runs) + len(held.token_ids) > _MAX_HELD_BYTES:
                passed_batches.append(self.take_batch(number))
        return join_batches(passed_batches)


@compile_kernel
def _split_by_segment(
    run_bytes: bytearray, token_id_bytes: bytearray, writers: Sequence[WriterRow], holds_early_runs: bool
) -> list[tuple[int, bytearray, bytearray]]:
    runs = view_runs(run_bytes)
    segment_numbers = np.empty(len(runs), np.int64)
    for index in range(len(runs)):
        writer = find_row(writers, runs[index].target)
        segment_numbers[index] = _EARLY if holds_early_runs and writer.holds_early_runs else writer.segment_number
    return split_runs(segment_numbers, runs, np.frombuffer(token_id_bytes, np.uint32))


@compile_kernel
def _release_writers(handles: Integers, writers: Sequence[WriterRow]) -> None:
    for handle in handles:
        find_row(writers, handle).holds_early_runs = False


@compile_kernel
def _list_advancing_writers(run_bytes: bytearray, writers: Sequence[WriterRow]) -> list[int]:
    handles = []
    for run in view_runs(run_bytes):
        writer = find_row(writers, run.target)
        has_next_token = run.offset <= writer.next_offset < run.offset + run.token_count + (run.finish_code != 0)
        if has_next_token and run.epoch == writer.epoch:
            handles.append(int(run.target))
    return handles
