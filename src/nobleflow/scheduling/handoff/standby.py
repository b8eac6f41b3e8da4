"""A stream's warm standby: a second job that prefills while the primary is healthy, and follows the growing prefix."""

from collections.abc import Callable, Iterable
from itertools import islice
from math import inf

from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.handoff.candidates import MIN_GAIN_SECONDS, Candidates, HandoffContext, SlotQuery
from nobleflow.scheduling.handoff.job_proxy import JobProxy, ManagedStream
from nobleflow.scheduling.messages import OfferSlot, Priority

_MAX_LAG_SECONDS = 0.08
"""A standby is extended once the tokens that it lacks would take this long to prefill."""
_MAX_PRIORITY_LAG_SECONDS = 0.01
_SUSPICION_TIMEOUT_SECONDS = 1.0
"""Most late workers recover sooner than another could repeat their prefill."""
_RETRY_SECONDS = 1.0
_MAX_STARTS_PER_ROUND = 24
_SHORT_CHUNK_FACTOR = 1.2
"""Predictions assume whole chunks. A standby is usually on a slow worker, where the time limit adds many."""


class WarmStandby:
    """Implements SlotSeeker."""

    __slots__ = ("_candidates", "_context", "_is_new", "_primary", "_retry_at", "_stream", "job")

    def __init__(self, context: HandoffContext, stream: ManagedStream, candidates: Candidates) -> None:
        self._context = context
        self._stream = stream
        self._candidates = candidates
        self.job: JobProxy | None = None
        self._primary: JobProxy | None = None
        """Set while it is healthy, so that the stream may get a standby."""
        self._retry_at, self._is_new = -inf, True

    def count_unprotected_tokens(self, pool_key: str, now: float) -> float:
        """Return 0 unless the stream could use a standby of `pool_key` now. A priority stream counts as infinite."""
        if self.job or not self._primary or now < self._retry_at or not self._candidates.pool_key.startswith(pool_key):
            return 0
        if self._candidates.attempts.harmed_worker_ids or self._stream.max_tokens == 1:  # One token cannot stall.
            return 0
        return inf if self._stream.request.is_priority else self._stream.context_token_count

    def start_if_due(self, now: float) -> None:
        """The first attempt does not wait for `start_standbys`, so that the standby prefills beside the primary."""
        if self._is_new:
            self._is_new, pool_key = False, self._candidates.pool_key
            pool = self._context.directory.find_parent_pool(pool_key)
            min_token_count = 1 if self._stream.request.is_priority else pool and pool.min_standby_tokens
            if min_token_count and min_token_count <= self.count_unprotected_tokens(pool_key, now):
                self.acquire_slot(now)

    def postpone_start(self, start_at: float) -> None:
        """While the fleet loses workers, so many streams qualify that their searches would delay a large takeover."""
        if (
            self._context.directory.is_losing_workers(self._candidates.pool_key)
            and not self._stream.request.is_priority
        ):
            self._retry_at = start_at

    def acquire_slot(self, now: float) -> None:
        primary = self._primary
        assert primary is not None
        slack_seconds = 0.0 if primary.has_written else max(0.0, primary.predicted_at - now)
        request = self._candidates.build_slot_request(SlotQuery(Priority.STANDBY), primary, slack_seconds)
        self._context.acquirer.start_acquisition(request, self, now)

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self.job = JobProxy.from_offer(
            self._context.outbox, self._context.pauses, self._stream, registry_id, offer, now
        )
        self.job.send_prepare(now)

    def follow_primary(self, primary: JobProxy, now: float) -> None:
        """The primary is healthy. After a false alarm, take the standby back from the candidates."""
        self._primary = primary
        for job in self._candidates.jobs:
            if job.was_warm_standby:
                self._candidates.remove_job(job)
                self.job = job
                job.send_classify(Priority.STANDBY)
                job.send_extend(now, decodes=False)
                break
        if self.job:
            self.check_job(self.job, now)

    def hand_over(self, primary: JobProxy | None, now: float, *, decodes_early: bool) -> None:
        """Make the standby a candidate, unless a worker without its prefill would be earlier."""
        if (job := self._release_job()) is None:
            return
        self._candidates.adopt_job(job)
        job.send_classify(Priority.HANDOFF)
        job.restart_deadline(now)
        job.send_extend(now, decodes=decodes_early)
        max_seconds = _SHORT_CHUNK_FACTOR * (job.predicted_at - now) - MIN_GAIN_SECONDS
        if max_seconds > 0:
            request = self._candidates.build_slot_request(SlotQuery(Priority.HANDOFF, max_seconds), primary)
            offer = self._context.allocator.grant_slot(request, self._context.outbox.local_id, now)
            if offer.worker_id is not None:
                self._candidates.stop_job(job)
                self._candidates.add_job(self._context.outbox.local_id, offer, primary, now)

    def stop(self) -> None:
        if job := self._release_job():
            job.send_stop()

    def _release_job(self) -> JobProxy | None:
        if self._primary:  # Meanwhile the stream has had no other acquisition than the standby's.
            self._context.acquirer.cancel_acquisition(self._stream.receipt)
        job, self.job, self._primary = self.job, None, None
        return job

    def check_job(self, job: JobProxy, now: float) -> None:
        is_suspected = job.condition in ("silent", "overdue")
        may_recover = is_suspected and job.measure_condition_seconds(now) < _SUSPICION_TIMEOUT_SECONDS
        is_late = not job.is_accepted and job.measure_overdue_seconds(now) > 0
        if (job.condition != "healthy" and not may_recover) or is_late:
            if job.refusal == "harmful":
                self._candidates.record_failure(job, now)
            elif job.refusal != "preempted":
                self._candidates.attempts.exclude_worker(job.worker_id)
            job.send_stop()
            self.job, self._retry_at = None, now + _RETRY_SECONDS
        elif job.report and job.is_accepted:
            missing_count = self._stream.next_offset - job.report.prefix_token_count
            max_seconds = _MAX_PRIORITY_LAG_SECONDS if self._stream.request.is_priority else _MAX_LAG_SECONDS
            if missing_count * job.report.seconds_per_token > max_seconds:
                job.send_extend(now, decodes=False)


def start_standbys(context: HandoffContext, list_standbys: Callable[[int], Iterable[WarmStandby]], now: float) -> None:
    """Ask for the standbys that this pool or a neighbor would grant, by their rank. Call it a few times a second.

    `list_standbys` yields those of the streams whose context may have that many tokens, in the order of their rank.
    """
    for pool_key, pool in context.directory.local_pools.items():
        if not pool.start_standby_review(now):
            continue
        loads = context.directory.get_neighbor_loads(pool_key).values()
        thresholds = [pool.min_standby_tokens, *(load.min_standby_tokens for load in loads)]
        if min_token_count := min(filter(None, thresholds), default=0):
            standbys = (
                standby
                for standby in list_standbys(min_token_count)
                if standby.count_unprotected_tokens(pool_key, now) >= min_token_count
            )
            for standby in list(islice(standbys, _MAX_STARTS_PER_ROUND)):
                standby.acquire_slot(now)
