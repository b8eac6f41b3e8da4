"""The runs that this process has just relayed. See journal/failover-under-load.md.

A new leader, or one whose reader has returned, gets the tokens that it lacks from here, without a worker's round trip.
"""

from collections import deque
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from nobleflow.dataplane.batches import RUN_DTYPE, RunBatch
from nobleflow.protocol.identifiers import ProcessId

RETENTION_SECONDS = 2.0
"""Longer than an election and a client's reconnection."""

Writer = tuple[ProcessId, int]
"""A leader, and the handle of a stream's writer in it."""


class _Columns(NamedTuple):
    targets: NDArray[np.int64]
    runs: NDArray[Any]
    token_ends: NDArray[np.int64]
    token_ids: NDArray[np.uint32]


class RunHistory:
    def __init__(self) -> None:
        self._batches: deque[tuple[float, ProcessId, RunBatch]] = deque()
        self._columns: dict[ProcessId, _Columns] = {}
        """By leader. They are built for a burst of lookups, and dropped with the next batch."""

    def record_batch(self, leader_id: ProcessId, batch: RunBatch, now: float) -> None:
        batches = self._batches
        batches.append((now + RETENTION_SECONDS, leader_id, batch))
        while batches[0][0] < now:
            batches.popleft()
        self._columns.clear()

    def find_tokens(self, writers: Iterable[Writer], epoch: int, start_offset: int) -> tuple[list[int], int]:
        """Return the consecutive tokens from `start_offset` on that went to `writers`, and the last finish code."""
        token_ids: list[int] = []
        finish_code = 0
        for leader_id, handle in writers:
            columns = self._columns.get(leader_id) or self._build_columns(leader_id)
            indexes = np.flatnonzero(columns.targets == handle)
            for run, end in zip(columns.runs[indexes].tolist(), columns.token_ends[indexes].tolist(), strict=True):
                _, run_epoch, offset, token_count, run_finish_code = run
                new_token_count = offset + token_count - start_offset - len(token_ids)
                if run_epoch == epoch and 0 <= new_token_count <= token_count and not finish_code:
                    token_ids += columns.token_ids[end - new_token_count : end].tolist()
                    finish_code = run_finish_code
        return token_ids, finish_code

    def _build_columns(self, leader_id: ProcessId) -> _Columns:
        batches = [batch for _, batch_leader_id, batch in self._batches if batch_leader_id == leader_id]
        runs = np.frombuffer(b"".join([batch.runs for batch in batches]), RUN_DTYPE)
        token_ids = np.frombuffer(b"".join([batch.token_ids for batch in batches]), np.uint32)
        columns = _Columns(runs["target"].copy(), runs, np.cumsum(runs["token_count"], dtype=np.int64), token_ids)
        self._columns[leader_id] = columns
        return columns
