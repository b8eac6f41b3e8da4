"""Promise 2 across receipts: a stream is not interrupted while a healthy worker has a free slot."""

import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.termination import Search
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import JobRecord, WorkerRecord, read_stream_records

MAX_CHECKED_SEARCHES = 200
QUARANTINE_SECONDS = 300.0
"""A router may avoid a worker for this long after its fault."""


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
            result.add_violation("interruption_with_free_slot", search.receipt, message)
            return
