"""Parses the reports of this process's workers, records their liveness, and addresses their runs to the leaders."""

from collections.abc import Sequence
from enum import IntEnum
from random import Random
from typing import Generic, TypeVar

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
)
from nobleflow.dataplane.kernels import (
    Integers,
    Words,
    compile_allocating_helper,
    compile_helper,
    compile_kernel,
    copy_items,
    get_item,
)
from nobleflow.dataplane.kernels.prefetching import prefetch_item
from nobleflow.dataplane.liveness import WorkerRow, expect_report, expect_step, record_echo
from nobleflow.dataplane.message_queue import MessageQueue, view_messages
from nobleflow.dataplane.prefills import JobRow, predict_chunk_seconds, record_prefill
from nobleflow.dataplane.read_schedule import ReadSchedule
from nobleflow.dataplane.tables import (
    INDEX_MASK,
    Table,
    find_row,
    prefetch_row,
    reserve_memory,
)
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.worker import (
    EARLY_TOKENS_KIND,
    FINISH_REASONS,
    ITEM_HEADER,
    MAX_JOBS,
    PREFILL_KIND,
    REPORT_HEADER,
)

Worker = TypeVar("Worker")
Job = TypeVar("Job")

MAX_WORKERS = 1 << 17
_REPORT_HEADER_WORDS = REPORT_HEADER.size // 4
_ITEM_HEADER_WORDS = ITEM_HEADER.size // 4
_FINISH_CODE_COUNT = len(FINISH_REASONS)


class IngressEvent(IntEnum):
    # About a worker.
    MALFORMED = 0
    REPORTED = 1
    """The worker is watched, or the report's events may change its running chunk. The value is 1 after a step."""
    # About a job.
    PREFILLED = 2
    DECODING = 3
    """A job that is watched, or whose prefill seemed incomplete, has a new token."""
    FINISHED = 4
    EARLY_TOKENS = 5
    """The value is for `read_item`."""


class Ingress(Generic[Worker, Job]):
    def __init__(self, random: Random) -> None:
        self.workers: Table[WorkerRow, Worker] = Table(WorkerRow, random)
        self.jobs: Table[JobRow, Job] = Table(JobRow, random)
        self._job_indexes = np.frombuffer(reserve_memory(4 * MAX_WORKERS * MAX_JOBS), np.uint32)
        """By a worker's handle for the job, then by the worker's index. Handles are small, so few pages are used."""
        self.read_schedule = ReadSchedule(self.workers, self.jobs)
        self.reports = MessageQueue()
        """By the handles of their workers. A report's size must be a multiple of 4."""
        self.read_interval_seconds = 0.0
        """How long a report may have waited in its socket."""
        self._data = bytearray()

    def add_job(self, job: Job, detached_row: JobRow, worker: WorkerRow) -> JobRow:
        detached_row.worker_index, detached_row.worker_handle = worker.handle & INDEX_MASK, -1
        return self.jobs.allocate_row(job, detached_row)

    def bind_job(self, job: JobRow, worker_handle: int) -> None:
        job.worker_handle = worker_handle
        self._job_indexes[worker_handle * MAX_WORKERS + job.worker_index] = job.handle & INDEX_MASK

    def parse_reports(self, now: float) -> tuple[list[tuple[ProcessId, RunBatch]], list[tuple[int, int, int]]]:
        """Empty the queue. Return the runs by leader, and the events."""
        headers, self._data = self.reports.take_messages()
        batches, events = _parse_reports(
            headers, self._data, self.workers.rows, self.jobs.rows, self._job_indexes, self.read_interval_seconds, now
        )
        return [(leader_id, RunBatch(runs, token_ids)) for leader_id, runs, token_ids in batches], events

    def read_item(self, position: int) -> tuple[int, int, list[int], bool]:
        """Return an item of the last reports: its epoch field, its offset, its ids and whether it finishes."""
        _, _, finish_code, token_count, epoch, offset = ITEM_HEADER.unpack_from(self._data, 4 * position)
        token_ids = np.frombuffer(self._data, np.uint32, token_count, 4 * position + ITEM_HEADER.size)
        return epoch, offset, token_ids.tolist(), finish_code != 0


@compile_helper
def _read_item_header(words: Words, position: int) -> tuple[int, int, int, int]:
    """Return the handle, the kind, the finish code and the token count."""
    word = get_item(words, position)
    return word & 0xFF, word >> 8 & 0xFF, word >> 16 & 0xFF, word >> 24


@compile_helper
def _is_valid_report(words: Words, start: int, end: int) -> bool:
    position = start + _REPORT_HEADER_WORDS
    while position < end:
        _, kind, finish_code, token_count = _read_item_header(words, position)
        if kind > EARLY_TOKENS_KIND or finish_code >= _FINISH_CODE_COUNT:
            return False
        position += _ITEM_HEADER_WORDS + token_count
    return position == end


@compile_helper
def _bound_wait(worker: WorkerRow, is_last: bool, read_interval_seconds: float, now: float) -> tuple[float, float]:
    """Return the least and the most seconds for which a report has waited in its socket."""
    was_postponed = now < worker.next_read_at + read_interval_seconds
    max_seconds, last_seconds = (1 + was_postponed) * read_interval_seconds, now - worker.arrived_at
    if not 0 <= last_seconds <= max_seconds + read_interval_seconds:  # Without a timestamp, or if the clock was set.
        return 0.0, max_seconds
    return last_seconds, last_seconds if is_last else max(max_seconds, last_seconds)


@compile_helper
def _record_liveness(
    worker: WorkerRow, words: Words, start: int, is_last: bool, read_interval_seconds: float, now: float
) -> bool:
    """Apply a report's header, and return whether the worker has made a step. `is_last` refers to the worker's read."""
    if words[start + 2]:
        min_wait_seconds, max_wait_seconds = _bound_wait(worker, is_last, read_interval_seconds, now)
        delay_seconds = get_item(words, start + 3) / 1e6 + min_wait_seconds
        record_echo(worker, get_item(words, start + 2), delay_seconds, max_wait_seconds - min_wait_seconds, now)
    if is_last:
        worker.arrived_at = 0.0
    worker.heard_at = now
    expect_report(worker)
    step_count = get_item(words, start) >> 16
    if step_count == worker.step_count:
        return False
    worker.step_count, worker.reported_step_seconds = step_count, get_item(words, start + 1) / 1e6
    return True


@compile_helper
def _continues_run(run: Run, job: JobRow, offset: int) -> bool:
    is_same_job = run.target == job.writer_handle and run.epoch == job.epoch
    return is_same_job and run.offset + run.token_count == offset and not run.finish_code


@compile_allocating_helper
def _gather_token_ids(words: Words, runs: Sequence[Run], items: Integers) -> Words:
    """Return the ids of all `runs` in order. A row of `items` is a run's index, and a start and an end in `words`."""
    positions, id_count = np.empty(len(runs), np.int64), 0
    for index in range(len(runs)):
        positions[index], id_count = id_count, id_count + int(runs[index].token_count)
    token_ids = np.empty(id_count, np.uint32)
    for index in range(len(items)):
        run_index = items[index, 0]
        positions[run_index] = copy_items(token_ids, positions[run_index], words, items[index, 1], items[index, 2])
    return token_ids


@compile_helper
def _prefetch_rows(
    words: Words,
    handles: Integers,
    sizes: Integers,
    workers: Sequence[WorkerRow],
    jobs: Sequence[JobRow],
    job_indexes: Words,
) -> None:
    for handle in handles:
        prefetch_row(workers, handle)
    end = 0
    for index in range(len(handles)):
        position, end = end + _REPORT_HEADER_WORDS, end + sizes[index] // 4
        while position < end:
            worker_handle, _, _, token_count = _read_item_header(words, position)
            prefetch_item(jobs, get_item(job_indexes, worker_handle * MAX_WORKERS + (handles[index] & INDEX_MASK)))
            position += _ITEM_HEADER_WORDS + token_count


@compile_kernel
def _parse_reports(
    headers: bytearray,
    data: bytearray,
    workers: Sequence[WorkerRow],
    jobs: Sequence[JobRow],
    job_indexes: Words,
    read_interval_seconds: float,
    now: float,
) -> tuple[list[tuple[int, bytearray, bytearray]], list[tuple[int, int, int]]]:
    """A job's consecutive items become one run, which is one record in the journal and one write to each reader."""
    (handles, sizes, _), words = view_messages(headers, data), np.frombuffer(data, np.uint32)
    _prefetch_rows(words, handles, sizes, workers, jobs, job_indexes)
    max_item_count = len(words) // _ITEM_HEADER_WORDS
    leader_ids, runs = np.empty(max_item_count, np.int64), create_runs(max_item_count)
    items, events = np.empty((max_item_count, 3), np.int64), create_events(2 * max_item_count + len(handles))
    run_count = item_count = event_count = report_end = 0
    for report_index in range(len(handles)):
        start, report_end = report_end, report_end + sizes[report_index] // 4
        worker = find_row(workers, handles[report_index])
        if not worker.handle:
            continue
        if not _is_valid_report(words, start, report_end):
            event_count = append_event(events, event_count, IngressEvent.MALFORMED.value, worker.handle, 0)
            continue
        is_last = report_index + 1 == len(handles) or handles[report_index + 1] != worker.handle
        has_stepped = _record_liveness(worker, words, start, is_last, read_interval_seconds, now)
        worker_index, previous_event_count = worker.handle & INDEX_MASK, event_count
        end = start + _REPORT_HEADER_WORDS
        while end < report_end:
            start = end
            worker_handle, kind, finish_code, token_count = _read_item_header(words, start)
            end = start + _ITEM_HEADER_WORDS + token_count
            epoch, offset = get_item(words, start + 1), get_item(words, start + 2)
            job = jobs[job_indexes[worker_handle * MAX_WORKERS + worker_index]]
            if job.worker_index != worker_index or job.worker_handle != worker_handle:
                continue
            if kind == PREFILL_KIND:
                if record_prefill(worker, job, offset, now):
                    event_count = append_event(events, event_count, IngressEvent.PREFILLED.value, job.handle, 0)
                continue
            if kind == EARLY_TOKENS_KIND:
                event_count = append_event(events, event_count, IngressEvent.EARLY_TOKENS.value, job.handle, start)
                continue
            new_token_count = offset + token_count - job.next_offset
            is_current = epoch == job.epoch and not job.awaits_assign and offset <= job.next_offset
            if not is_current or new_token_count < (0 if finish_code else 1):
                continue  # In flight when the job was stopped or a resend was requested.
            index = int(job.last_run_index)
            if not (
                index < run_count and leader_ids[index] == job.leader_id and _continues_run(runs[index], job, offset)
            ):
                index, run_count = run_count, run_count + 1
                leader_ids[index], job.last_run_index = job.leader_id, index
                set_run(runs[index], job.writer_handle, epoch, offset, 0, 0)
            runs[index].token_count += token_count
            runs[index].finish_code = finish_code
            items[item_count, 0], items[item_count, 1], items[item_count, 2] = index, end - token_count, end
            item_count += 1
            if new_token_count:
                job.next_offset, job.progress_at = offset + token_count, now
                if job.is_watched or job.prefill_position < job.context_token_count:
                    job.is_watched, job.prefill_position = False, job.context_token_count
                    event_count = append_event(events, event_count, IngressEvent.DECODING.value, job.handle, 0)
            if finish_code:
                event_count = append_event(events, event_count, IngressEvent.FINISHED.value, job.handle, 0)
        job = jobs[worker.prefill_job_index]
        worker.min_step_seconds = predict_chunk_seconds(worker, job) if job.handle else 0.0
        if has_stepped:
            expect_step(worker, max(worker.reported_step_seconds, worker.min_step_seconds), now)
        has_chunk = worker.min_step_seconds > 0 or worker.has_waiting_prefill
        if worker.is_watched or (has_chunk and event_count > previous_event_count):
            event_count = append_event(
                events, event_count, IngressEvent.REPORTED.value, worker.handle, int(has_stepped)
            )
    token_ids = _gather_token_ids(words, runs[:run_count], items[:item_count])
    return split_runs(leader_ids[:run_count], runs[:run_count], token_ids), list_events(events[:event_count])
