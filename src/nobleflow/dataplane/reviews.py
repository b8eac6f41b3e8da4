"""Each worker is reviewed twice a second. The scheduler sees only those with something to decide."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from nobleflow.dataplane.batches import append_event, create_events, list_events
from nobleflow.dataplane.kernels import compile_helper, compile_kernel
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import JobRow
from nobleflow.protocol.worker import PING_INTERVAL_SECONDS

IDLE_JOB_SECONDS = 0.5
MIN_SLOW_STEP_SECONDS = 0.125
"""A worker that writes faster than this keeps up with a reader, so replacing it gains the user little."""
NO_SAMPLE = -1


class ReviewEvent(IntEnum):
    LATE = 0
    """A deadline has passed."""
    REVIEW = 1
    """The value is the period's time per decode step in microseconds, or NO_SAMPLE."""


@compile_helper
def _measure_decode_step(worker: WorkerRow, token_count: int, now: float) -> float:
    """Use only periods without a prefill, which would be mistaken for slow decoding."""
    reviewed_at, worker.reviewed_at = worker.reviewed_at, now
    has_prefilled = max(worker.prefill_progress_at, worker.stopped_chunk_ends_at) >= reviewed_at
    if token_count < 0 or worker.min_step_seconds or has_prefilled or worker.is_silent:
        return NO_SAMPLE
    step_seconds = (now - reviewed_at) / max(token_count, 0.5)
    if token_count:
        if not worker.is_decode_measured:  # Otherwise a false declaration would halve the first mean.
            worker.decode_step_seconds = max(worker.decode_step_seconds, min(step_seconds, worker.ranked_step_seconds))
            worker.is_decode_measured = True
        worker.decode_step_seconds += (min(step_seconds, 1.0) - worker.decode_step_seconds) / 2
    return step_seconds


@compile_helper
def _is_review_due(worker: WorkerRow, read_at: float) -> bool:
    """The unread tokens of a postponed worker would be missing from the sample of its speed."""
    return worker.handle != 0 and read_at > worker.next_review_at and read_at >= worker.next_read_at


@compile_kernel
def check_workers(
    workers: Sequence[WorkerRow], jobs: Sequence[JobRow], read_at: float, now: float
) -> list[tuple[int, int, int]]:
    """Return the events. Every frame that arrived before `read_at` has been parsed, unless its read was postponed."""
    token_counts = np.full(len(workers), -1, np.int64)
    for job in jobs:
        worker = workers[job.worker_index]
        if job.handle and _is_review_due(worker, read_at):
            worker.needs_review = worker.needs_review or now - job.progress_at > IDLE_JOB_SECONDS
            if job.reviewed_offset >= 0 and not job.has_sent_last_token:
                new_token_count = job.next_offset - job.reviewed_offset
                token_counts[job.worker_index] = max(token_counts[job.worker_index], new_token_count)
            job.reviewed_offset = -1 if job.awaits_assign else job.next_offset
    events, event_count = create_events(2 * len(workers)), 0
    for index in range(len(workers)):
        worker = workers[index]
        if worker.handle and (read_at > worker.report_deadline or read_at > worker.step_deadline):
            event_count = append_event(events, event_count, ReviewEvent.LATE.value, worker.handle, 0)
        if not _is_review_due(worker, read_at):
            continue
        worker.next_review_at = now + PING_INTERVAL_SECONDS
        step_seconds = _measure_decode_step(worker, token_counts[index], now)
        if worker.needs_review or worker.is_silent or step_seconds > MIN_SLOW_STEP_SECONDS:
            microseconds = NO_SAMPLE if step_seconds < 0 else int(step_seconds * 1e6)
            event_count = append_event(events, event_count, ReviewEvent.REVIEW.value, worker.handle, microseconds)
    return list_events(events[:event_count])
