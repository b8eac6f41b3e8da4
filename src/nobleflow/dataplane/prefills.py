"""A job's row, the progress of its prefill, and the worker's speed that follows from it.

A prompt takes about seven reports, and the scheduler sees only the last. See journal/cpu-per-request.md.
"""

from nobleflow.dataplane.kernels import compile_helper
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.tables import INDEX_MASK, Int32, TableRow, define_row
from nobleflow.protocol.generation import compute_prefill_work

MIN_PREFILL_TOKENS_PER_SECOND = 20.0
MAX_PREFILL_TOKENS_PER_SECOND = 100_000.0

_HISTORY_WEIGHT = 0.7

compile_helper(compute_prefill_work)


@define_row
class JobRow(TableRow):
    leader_id: int
    writer_handle: int
    """In the leader's process. Only the worker of a stream's epoch has a job that knows it."""
    progress_at: float
    epoch: Int32
    next_offset: Int32
    worker_index: Int32
    worker_handle: Int32
    """The number by which the worker's reports name the job; -1 until the worker has accepted it."""
    reviewed_offset: Int32
    """`next_offset` at the previous review of the decode speed; -1 if the job was not decoding."""
    last_run_index: Int32
    """In the batch that last had a run of this job."""
    awaits_assign: bool
    has_sent_last_token: bool
    is_watched: bool
    """Its next token is an event."""
    is_stalled: bool
    is_restored: bool
    has_prefill_event: bool
    """Until the scheduler has handled that event, the job gets no other."""
    prefill_position: int
    context_token_count: int
    max_chunk_seconds: float
    copy_seconds: float
    """For saving and restoring contexts before its first chunk; 0 after that chunk."""


@compile_helper
def add_prefill_sample(worker: WorkerRow, work: float, seconds: float, history_weight: float) -> None:
    worker.sampled_work = history_weight * worker.sampled_work + work
    worker.sampled_seconds = history_weight * worker.sampled_seconds + seconds
    seconds_per_work = max(worker.sampled_seconds / worker.sampled_work, 1 / MAX_PREFILL_TOKENS_PER_SECOND)
    worker.seconds_per_work = min(seconds_per_work, 1 / MIN_PREFILL_TOKENS_PER_SECOND)


@compile_helper
def record_prefill(worker: WorkerRow, job: JobRow, reported_position: int, now: float) -> bool:
    """Return whether the scheduler needs an event: the prefill is complete, or the job's leader waits for progress."""
    position = min(reported_position, job.context_token_count)
    if position <= job.prefill_position:
        return False
    if job.handle & INDEX_MASK == worker.prefill_job_index and not job.is_restored:
        work = compute_prefill_work(position) - compute_prefill_work(job.prefill_position)
        seconds = now - worker.prefill_progress_at - job.copy_seconds
        if worker.sampled_at == now:  # Positions that arrive together are one sample.
            add_prefill_sample(worker, work, 0.0, 1.0)
        elif seconds > 0:  # A chunk's start is only predicted, so its end can be reported earlier.
            add_prefill_sample(worker, work, max(seconds - worker.decode_step_seconds, seconds / 2), _HISTORY_WEIGHT)
            worker.is_prefill_measured, worker.sampled_at = True, now
    worker.prefill_progress_at = job.progress_at = now
    job.prefill_position, job.copy_seconds = position, 0.0
    if job.has_prefill_event:
        return False
    job.has_prefill_event = position == job.context_token_count or job.awaits_assign or job.is_stalled
    return job.has_prefill_event


@compile_helper
def predict_prefill_seconds(worker: WorkerRow, start_position: int, end_position: int) -> float:
    """Each chunk shares its step with one token of every decoding stream."""
    work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
    chunk_count = -((start_position - end_position) // worker.chunk_tokens)
    return work * worker.seconds_per_work + chunk_count * worker.decode_step_seconds


@compile_helper
def predict_full_chunk_seconds(worker: WorkerRow, job: JobRow) -> float:
    end_position = min(job.context_token_count, job.prefill_position + worker.chunk_tokens)
    return predict_prefill_seconds(worker, job.prefill_position, end_position)


@compile_helper
def predict_chunk_seconds(worker: WorkerRow, job: JobRow) -> float:
    """A worker reports the duration of a chunk that exceeds the job's limit."""
    seconds = predict_full_chunk_seconds(worker, job)
    return min(seconds, job.max_chunk_seconds) if job.max_chunk_seconds else seconds
