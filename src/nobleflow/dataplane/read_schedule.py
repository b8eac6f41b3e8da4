"""Which workers a tick reads. See journal/alternating-reads.md.

A read of a worker causes a write to each of its clients, and those two system calls are most of a token's cost. So a
loaded process reads half of the workers that only decode in even ticks, and the other half in odd ones. A worker whose
next frame may end a longer wait is read in every tick. Pings tell the workers when their ticks are, so that they need
not send a frame for each token.
"""

from collections.abc import Sequence
from typing import Any

from nobleflow.dataplane.kernels import compile_helper, compile_kernel
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import JobRow
from nobleflow.dataplane.tables import INDEX_MASK, Table

_READ_SECONDS = 0.01
"""A socket that was ready at the tick is read up to this long after it, with the frames that came meanwhile."""
_MIN_LEAD_SECONDS = 0.008
_LEAD_DEVIATION_COUNT = 2.5
"""A window starts this early, so that despite jitter the frame before it arrives in time."""


class ReadSchedule:
    def __init__(self, workers: Table[WorkerRow, Any], jobs: Table[JobRow, Any]) -> None:
        self.is_alternating = False
        self.needs_windows = False
        """The CPU is so full that workers get send windows even while the fleet loses workers."""
        self.even_tick_at = self._tick_seconds = 0.0
        self._workers = workers
        self._jobs = jobs

    @property
    def period_seconds(self) -> float:
        """The time between two reads of a decoding worker, or 0 unless the reads alternate."""
        return 2 * self._tick_seconds * self.is_alternating

    def start_tick(self, tick_number: int, due_at: float, tick_seconds: float, now: float) -> None:
        self._tick_seconds, self.even_tick_at = tick_seconds, due_at - tick_number % 2 * tick_seconds
        if self.is_alternating:
            postpone_reads(self._workers.rows, self._jobs.rows, tick_number, tick_seconds, now)


@compile_helper
def compute_window(worker: WorkerRow, period_seconds: float, even_tick_at: float, now: float) -> tuple[float, float]:
    """Return the delay and the duration of the send window for a ping that is sent at `now`, or zeros for none.

    It ends when a frame would miss the worker's tick.
    """
    lead_seconds = _MIN_LEAD_SECONDS + _LEAD_DEVIATION_COUNT * worker.deviation_seconds
    if lead_seconds >= period_seconds / 2:
        return 0.0, 0.0
    read_time = even_tick_at + (worker.handle & INDEX_MASK) % 2 * period_seconds / 2
    delay_seconds = (read_time - worker.round_trip_seconds - lead_seconds - now) % period_seconds
    return delay_seconds, lead_seconds + _READ_SECONDS + worker.deviation_seconds / 2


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
