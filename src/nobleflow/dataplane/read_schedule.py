"""Which workers a tick reads. See journal/alternating-reads.md.

A read of a worker causes a write to each of its clients, and those two system calls are most of a token's cost. So a
loaded process reads half of the workers that only decode in even ticks, and the other half in odd ones. A worker whose
next frame may end a longer wait is read in every tick.
"""

from collections.abc import Sequence

from nobleflow.dataplane.kernels import compile_kernel
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import JobRow


@compile_kernel
def postpone_reads(
    workers: Sequence[WorkerRow], jobs: Sequence[JobRow], tick_number: int, tick_seconds: float, now: float
) -> None:
    """Set `next_read_at` for the workers that the tick `tick_number` skips. Each was heard in the previous tick."""
    for index in range(1 + tick_number % 2, len(workers), 2):
        worker = workers[index]
        has_deadline_passed = now > min(worker.report_deadline, worker.step_deadline)
        if worker.heard_at > now - 1.5 * tick_seconds and not (worker.is_watched or has_deadline_passed):
            worker.next_read_at = now + tick_seconds / 2
    for job in jobs:
        awaits_first_token = job.epoch > 0 and job.next_offset == 0
        if awaits_first_token or job.is_watched or job.prefill_position < job.context_token_count:
            workers[job.worker_index].next_read_at = 0.0
