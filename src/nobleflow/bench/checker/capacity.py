"""Promise 2 across receipts: a stream is not interrupted while a healthy worker has a free slot, nor
because too many were accepted."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import StreamHistory
from nobleflow.bench.checker.termination import Search
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import JobRecord, WorkerRecord, read_stream_records

MAX_CHECKED_SEARCHES = 200
QUARANTINE_SECONDS = 300.0
"""A router may avoid a worker for this long after its fault."""
DETECTION_SECONDS = 5.0
"""A router may still count on a worker for this long after its fault began."""


class UnservedStream(NamedTuple):
    """Accepted, and interrupted before its first worker."""

    ended_at: float
    requested_at: float
    receipt: str


def count_jobs_during(directory: Path, searches: list[Search], partition_index: int) -> list[Counter[str]]:
    """Return, for each search, how many jobs of this partition held a slot of each worker at some time in it."""
    job_counts: list[Counter[str]] = [Counter() for _ in searches]
    for job in read_stream_records(directory, partition_index):
        if isinstance(job, JobRecord) and job.accepted_at is not None:
            end_times = (job.finished_at, job.stopped_at, job.lost_at, job.removed_at)
            end_time = min((time for time in end_times if time is not None), default=math.inf)
            for search, counts in zip(searches, job_counts, strict=True):
                if job.prepared_at <= search.end_time and search.start_time <= end_time:
                    counts[job.worker_id] += 1
    return job_counts


def check_search(
    search: Search, job_counts: Counter[str], workers: Iterable[WorkerRecord], timeline: Timeline, result: CheckResult
) -> None:
    for worker in workers:
        if (
            job_counts[worker.worker_id] < worker.slot_count
            and worker.worker_id not in search.contacted_worker_ids
            and not timeline.has_fault_on(worker.worker_id, search.start_time - QUARANTINE_SECONDS, search.end_time)
            and any(
                session.opened_at <= search.start_time and (session.closed_at or math.inf) >= search.end_time
                for session in worker.sessions
            )
        ):
            message = f"{worker.worker_id} had a free slot from {search.start_time:.3f} s to {search.end_time:.3f} s"
            result.add_violation("interruption_with_free_slot", search.receipt, message, time=search.end_time)
            return


def find_unserved_stream(stream: StreamHistory, timeline: Timeline) -> UnservedStream | None:
    """Leave out a stream that met a router fault, or the fault of a worker that was asked to serve it."""
    end = stream.end
    if end is None or end.event != "interrupted" or stream.epochs:
        return None
    interval = stream.requested_at, end.received_at
    if timeline.has_router_fault(*interval) or any(
        timeline.has_fault_on(job.worker_id, *interval) for job in stream.jobs
    ):
        return None
    return UnservedStream(end.received_at, stream.requested_at, stream.receipt)


def check_unserved_streams(
    streams: Iterable[UnservedStream], workers: Iterable[WorkerRecord], timeline: Timeline, result: CheckResult
) -> None:
    """A worker's fault explains as many streams as it has slots, because its own streams take the slots of others."""
    loss_times = sorted(
        fault.started_at
        for worker in workers
        for fault in timeline.list_faults_on(worker.worker_id)
        for _ in range(worker.slot_count)
    )
    for stream in sorted(streams):
        index = bisect_left(loss_times, stream.requested_at - DETECTION_SECONDS)
        if index < len(loss_times) and loss_times[index] <= stream.ended_at:
            del loss_times[index]
        else:
            message = f"interrupted at {stream.ended_at:.3f} s before its first worker, and no fault took its slot"
            result.add_violation("accepted_without_capacity", stream.receipt, message, time=stream.ended_at)
