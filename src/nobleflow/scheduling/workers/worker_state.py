"""A connected worker as placement sees it: its slots, its prefill queue, its condition and its response time."""

from bisect import insort
from collections.abc import Collection
from math import inf

from nobleflow.cluster.pool_load import hash_worker_id
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import predict_chunk_seconds, predict_full_chunk_seconds
from nobleflow.dataplane.tables import INDEX_MASK, RowField
from nobleflow.protocol.generation import CAPABILITIES, compute_prefill_work
from nobleflow.protocol.worker import MAX_JOBS, Hello
from nobleflow.scheduling.messages import Condition
from nobleflow.scheduling.policy.gaps import compute_burst_rate
from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers.estimates import MAX_SLOW_STEP_SECONDS, WorkerEstimates
from nobleflow.scheduling.workers.job import Job

_UNMEASURED_PREFILL_FACTOR = 1.5
_COMMIT_SECONDS = 0.03
_MAX_TOP_UP_TOKENS = 300
_PING_ORDER_SECONDS = 0.05
"""A ping that is sent this long after another frame surely follows it."""


class WorkerState:
    """Implements WorkerView."""

    is_silent = RowField[bool]()
    used_slot_count = RowField[int]()
    held_slot_count = RowField[int]()
    """The used slots whose job is not prepared, so that the worker does not know of it."""
    prefill_progress_at = RowField[float]()
    """When the running prefill chunk began, as seen from here."""

    def __init__(
        self, worker_id: str, hello: Hello, history: WorkerHistory, max_slots: int, row: WorkerRow, now: float
    ) -> None:
        self.row = row
        self.worker_id, self.id_hash = worker_id, hash_worker_id(worker_id)
        self.history, row.recent_job_count = history, history.recent_job_count
        self.max_slots = max_slots
        """Of its credential."""
        self.capabilities: list[str] = []
        """Those that its model's entry accepts."""
        self.is_guest = False
        """It only finishes its jobs, because a new `Hello` would be rejected."""
        self.connected_at = now
        self.timed_out_at = now if hello.follows_timeout else -inf
        row.gaps_per_second = compute_burst_rate(history.gap_times, self.timed_out_at, now)
        self.connection_number, self.instance_id = hello.connection_number, hello.instance_id
        self._declared_slot_counts = hello.slot_count, hello.standby_slot_count
        self._extra_sequence_count, self._shared_token_count = hello.extra_sequence_count, hello.shared_context_tokens
        self.estimates = WorkerEstimates(hello, row)
        self.jobs: dict[str, Job] = {}
        self.prefilling_jobs: list[Job] = []
        """In the order in which the worker prefills: oldest first, and warm standbys last."""
        self.prefill_progress_at = now
        self.stream_count = self.standby_count = 0
        """They sum to `used_slot_count`."""
        self._standby_origin_count = 0
        """The jobs that may use a standby slot: the warm standbys, and the streams that began as one."""
        self.slot_count = self.standby_slot_count = 0
        """The declared slots, as far as its history allows."""
        self.free_slot_count = 0
        """The slots that may be offered now, those of warm standbys included."""
        self.idle_slot_count = 0
        """The ordinary slots that no job uses; negative if a warm standby must be evicted."""
        self.has_overflow_slot = False
        """An unused slot that it has declared beyond `slot_count`."""
        self.extra_token_count = 0
        """While its slots are full, the largest prompt plus `max_tokens` that fits one more extra sequence."""
        self.is_available = True
        """It has a free slot, or the end of one of its streams may free one."""
        self.backoff_until = self.slow_until = -inf
        """Reset to -inf once they have passed."""
        self.suspected_at = -inf
        self.is_silence_confirmed = False
        """This process has heard another worker since this one fell silent, or has waited long enough."""
        self.is_overdue = self.has_given_notice = self.has_free_standby_slot = False
        self._withdrawn_at: dict[str, float] = {}

    def set_role(self, capabilities: Collection[str], *, is_guest: bool) -> None:
        """Only the pool calls it, because it keeps the sums."""
        self.capabilities, self.is_guest = [name for name in CAPABILITIES if name in capabilities], is_guest
        self.update_slot_counts()

    def detach_row(self, row: WorkerRow) -> None:
        self.row = self.estimates.row = row

    @property
    def declared_slot_count(self) -> int:
        return self._declared_slot_counts[0]

    @property
    def is_slow(self) -> bool:
        return self.slow_until > -inf

    @property
    def is_usable(self) -> bool:
        return not (
            self.is_silent or self.is_overdue or self.has_given_notice or self.is_guest or self.backoff_until > -inf
        )

    @property
    def decodes_quickly(self) -> bool:
        return not self.is_slow and self.estimates.decode_step_seconds < MAX_SLOW_STEP_SECONDS / 2

    def apply_ranking(self, job_decay_factor: float, *, is_in_reserve: bool) -> None:
        self.history.decay_recent_jobs(job_decay_factor)
        self.row.recent_job_count, self.row.is_in_reserve = self.history.recent_job_count, is_in_reserve

    def set_fleet_losing_workers(self, is_losing_workers: bool) -> None:
        self.row.is_fleet_losing_workers = is_losing_workers

    def set_gap_rate(self, gaps_per_second: float) -> None:
        self.row.gaps_per_second = gaps_per_second

    def record_job(self, *, is_standby: bool) -> None:
        self.history.record_job(is_standby=is_standby)
        self.row.recent_job_count = self.history.recent_job_count

    def count_job(self, job: Job, sign: int) -> None:
        self.used_slot_count += sign
        self.held_slot_count += sign * (not job.is_prepared)
        self._standby_origin_count += sign * job.may_use_standby_slot
        if job.is_standby:
            self.standby_count += sign
        else:
            self.stream_count += sign

    def update_slot_counts(self) -> None:
        """Only the pool calls it, because it keeps the sums."""
        limit, origin_count = self.history.compute_slot_limit(self.max_slots), self._standby_origin_count
        self.slot_count = min(self._declared_slot_counts[0], limit)
        self.standby_slot_count = min(self._declared_slot_counts[1], 2 * limit)
        self.has_free_standby_slot = origin_count < self.standby_slot_count
        used_count = max(limit, self.stream_count + self.standby_count)
        self.has_overflow_slot = self._declared_slot_counts[0] > used_count and self.is_usable
        unused_count = self.slot_count - self.stream_count
        self.idle_slot_count = unused_count + min(origin_count, self.standby_slot_count) - self.standby_count
        promoted_count = min(origin_count - self.standby_count, self.standby_slot_count)
        self.free_slot_count = max(0, unused_count + promoted_count) if self.is_usable else 0
        self.is_available = not (self.is_silent or self.is_guest) if self.stream_count else self.is_usable
        row = self.row
        row.slot_count, row.free_slot_count = self.slot_count, self.free_slot_count
        row.idle_slot_count, row.standby_count = self.idle_slot_count, self.standby_count
        row.has_free_standby_slot = self.has_free_standby_slot
        if self._extra_sequence_count:
            row.extra_token_count = self.extra_token_count = self._count_extra_tokens(limit)
            row.last_slot_token_count = self._count_unreserved_tokens() if self.free_slot_count == 1 else 0

    def _count_extra_tokens(self, slot_limit: int) -> int:
        slot_count = self._declared_slot_counts[0]
        max_stream_count = min(slot_count + self._extra_sequence_count, slot_limit)
        if self.free_slot_count or not self.is_usable or not slot_count <= self.stream_count < max_stream_count:
            return 0
        return self._count_unreserved_tokens()

    def count_guaranteed_extra_tokens(self) -> int:
        """As `extra_token_count`, but a job whose prompt the worker has not counted yet takes a whole slot's memory."""
        return self._count_unreserved_tokens(trusts_estimates=False) if self.extra_token_count else 0

    def _count_unreserved_tokens(self, *, trusts_estimates: bool = True) -> int:
        slot_token_count = self._shared_token_count // self._declared_slot_counts[0]
        token_counts = (
            job.max_context_token_count * (trusts_estimates or job.is_accepted) or slot_token_count
            for job in self.jobs.values()
            if job.holds_slot and not job.is_standby
        )
        return max(0, self._shared_token_count - sum(token_counts))

    @property
    def uses_extra_sequence(self) -> bool:
        """The end of one of its jobs may free too little memory for another."""
        return self._extra_sequence_count > 0 and self.stream_count > self._declared_slot_counts[0]

    def enqueue_prefill(self, job: Job, start_at: float) -> None:
        insort(self.prefilling_jobs, job, key=_rank_prefill)
        if self.prefilling_jobs[0] is job and (job.is_prepared or len(self.prefilling_jobs) == 1):
            self.prefill_progress_at = start_at
        job.is_prefilling = True
        self._copy_queue_to_row()

    def sort_prefills(self, start_at: float) -> None:
        if jobs := self.prefilling_jobs:
            first_job = jobs[0]
            jobs.sort(key=_rank_prefill)
            if jobs[0] is not first_job and jobs[0].is_prepared:
                self.prefill_progress_at = start_at
            self._copy_queue_to_row()

    def dequeue_prefill(self, job: Job) -> None:
        if job.is_prefilling:
            job.is_prefilling, job.row.prefill_position = False, job.context_token_count
            self.prefilling_jobs.remove(job)
            self._copy_queue_to_row()

    def _copy_queue_to_row(self) -> None:
        jobs = self.prefilling_jobs
        self.row.prefill_job_index = jobs[0].row.handle & INDEX_MASK if jobs and jobs[0].is_prepared else 0
        self.row.has_waiting_prefill = len(jobs) > 1

    def record_withdrawal(self, receipt: str, now: float) -> None:
        """A job was deleted before its acceptance arrived."""
        self._withdrawn_at[receipt] = now

    def record_stopped_prefill(self, now: float) -> None:
        """A job is about to leave the prefill queue. A chunk cannot be interrupted, and must not count as decoding."""
        ends_at = now + self.estimates.round_trip_seconds + self.predict_chunk_seconds()
        self.row.stopped_chunk_ends_at = max(self.row.stopped_chunk_ends_at, ends_at)

    def may_answer_earlier_job(self, receipt: str) -> bool:
        """Whether a new job for `receipt` could be credited with the acceptance and early tokens of a withdrawn one.

        Frames name only the receipt. They are ordered, so the echo of a later ping proves that none is in flight.
        """
        if not self._withdrawn_at:
            return False
        processed_until = self.row.echoed_ping_sent_at - _PING_ORDER_SECONDS
        self._withdrawn_at = {key: time for key, time in self._withdrawn_at.items() if time >= processed_until}
        return receipt in self._withdrawn_at or len(self._withdrawn_at) >= MAX_JOBS

    def find_least_valuable_standby(self) -> Job:
        standbys = (job for job in self.jobs.values() if job.is_standby)
        return min(standbys, key=lambda job: (job.is_priority, job.context_token_count))

    def sum_unready_standby_work(self) -> float:
        """Return the prefill work of the contexts whose warm standby lacks more than a top-up."""
        return sum(
            compute_prefill_work(job.context_token_count)
            for job in self.prefilling_jobs
            if job.is_standby and job.context_token_count - job.prefill_position > _MAX_TOP_UP_TOKENS
        )

    def get_condition(self, job: Job) -> Condition:
        if self.is_silent:
            return "silent"
        if job.has_sent_last_token:
            return "healthy"
        if job.is_stalled:
            return "stalled"
        if self.is_overdue:
            return "overdue"
        if self.has_given_notice:
            return "notice"
        return "slow" if job.epoch and self.is_slow else "healthy"

    def predict_chunk_seconds(self) -> float:
        """Return the duration of the running prefill chunk, or 0."""
        return predict_chunk_seconds(self.row, self.prefilling_jobs[0].row) if self.row.prefill_job_index else 0.0

    def predict_longest_step_seconds(self) -> float:
        """Return how long the oldest prefill can block the worker's other jobs."""
        if not self.prefilling_jobs:
            return 0.0
        return self.estimates.predict_longest_chunk_seconds(self.prefilling_jobs[0].context_token_count)

    def predict_queue_seconds(self, now: float, last_job: Job | None = None) -> float:
        """Return the time until the prefills up to `last_job`, or all but the warm standbys', are reported complete."""
        seconds = 0.0
        for job in self.prefilling_jobs:
            if job.is_standby and last_job is None:
                break
            seconds += self.estimates.predict_prefill_seconds(job.prefill_position, job.context_token_count)
            seconds += job.row.copy_seconds
            if job is last_job:
                break
        if seconds and (job := self.prefilling_jobs[0]).is_accepted:
            seconds -= min(now - self.prefill_progress_at, predict_full_chunk_seconds(self.row, job.row))
        return seconds

    def predict_first_token_seconds(
        self, context_token_count: int, now: float, preempted: Job | None = None, cached_token_count: int = 0
    ) -> float:
        estimates = self.estimates
        wait_seconds = estimates.round_trip_seconds
        prefill_seconds = estimates.predict_prefill_seconds(cached_token_count, context_token_count)
        if not estimates.is_prefill_measured:
            prefill_seconds *= _UNMEASURED_PREFILL_FACTOR
        if self.prefilling_jobs:
            queue_seconds = self.predict_queue_seconds(now)
            if preempted:
                queue_seconds -= estimates.predict_prefill_seconds(
                    preempted.prefill_position, preempted.context_token_count
                )
            wait_seconds = max(wait_seconds + self._predict_standby_chunk_wait(now), queue_seconds)
        # The epoch is granted after the worker accepts, so a short prefill waits for a second round trip.
        return max(wait_seconds + prefill_seconds, 2 * estimates.round_trip_seconds + _COMMIT_SECONDS)

    def predict_standby_seconds(self, context_token_count: int, now: float, cached_token_count: int = 0) -> float:
        """Return the time until a new warm standby, which is last in the queue, would be ready."""
        queue_seconds = self.predict_queue_seconds(now, self.prefilling_jobs[-1]) if self.prefilling_jobs else 0.0
        return queue_seconds + self.estimates.predict_prefill_seconds(cached_token_count, context_token_count)

    def _predict_standby_chunk_wait(self, now: float) -> float:
        """A warm standby's prefill yields only between chunks. Return the wait of a job that is sent now."""
        row, job = self.row, self.prefilling_jobs[0]
        if not (job.is_standby and job.is_accepted and row.reported_step_seconds):
            return 0.0
        return (row.prefill_progress_at - now - row.round_trip_seconds) % row.reported_step_seconds

    def predict_assign_seconds(self, job: Job, now: float) -> float:
        if not job.is_prefilling:
            return 0.0
        # A worker can invent hundreds of restored jobs, so only as many as it has slots may scan the queue.
        if (
            job.priority is None
            and job not in self.prefilling_jobs[: min(self._declared_slot_counts[0], self.max_slots)]
        ):
            return self.estimates.predict_prefill_seconds(job.prefill_position, job.context_token_count)
        return self.predict_queue_seconds(now, job) - self.estimates.round_trip_seconds - _COMMIT_SECONDS


def _rank_prefill(job: Job) -> tuple[bool, bool, float]:
    return job.is_standby, not job.is_prepared, job.prepared_at
