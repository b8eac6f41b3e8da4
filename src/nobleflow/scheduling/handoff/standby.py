"""A stream's warm standby: a second job that prefills while the primary is healthy, and follows the growing prefix."""

from math import inf

from msgspec.structs import replace

from nobleflow.scheduling.handoff.candidates import MIN_GAIN_SECONDS, CandidateContext, Candidates
from nobleflow.scheduling.handoff.job_proxy import JobProxy, ManagedStream
from nobleflow.scheduling.messages import Priority, RequestSlot

_MAX_LAG_SECONDS = 0.08
"""A standby is extended once the tokens that it lacks would take this long to prefill."""
_SUSPICION_TIMEOUT_SECONDS = 1.0
"""Most late workers recover sooner than another could repeat their prefill."""
_RETRY_SECONDS = 1.0
_SHORT_CHUNK_FACTOR = 1.2
"""Predictions assume whole chunks. A standby is usually on a slow worker, where the time limit adds many."""


class WarmStandby:
    """Implements StandbySeeker."""

    __slots__ = ("_candidates", "_context", "_primary", "_retry_at", "_stream", "job")

    def __init__(self, context: CandidateContext, stream: ManagedStream, candidates: Candidates) -> None:
        self._context = context
        self._stream = stream
        self._candidates = candidates
        self.job: JobProxy | None = None
        self._primary: JobProxy | None = None
        """Set while it is healthy, so that the stream may get a standby."""
        self._retry_at = -inf

    # Calls from the allocator.

    def count_unprotected_tokens(self, model: str, now: float) -> int:
        if self.job or not self._primary or now < self._retry_at or model != self._stream.request.model:
            return 0
        return self._stream.context_token_count

    def build_standby_request(self, now: float) -> tuple[RequestSlot, float]:
        primary = self._primary
        assert primary is not None
        request = self._candidates.build_slot_request(primary, Priority.STANDBY)
        return request, 0.0 if primary.has_written else max(0.0, primary.predicted_at - now)

    def use_standby_slot(self, worker_id: str, first_token_seconds: float, now: float) -> None:
        outbox = self._context.outbox
        job = self.job = JobProxy(outbox, self._stream, worker_id, outbox.local_id, now)
        job.start_standby(first_token_seconds, now)

    # Calls from the handoff.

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
            self._review_job(self.job, now)

    def hand_over(self, primary: JobProxy | None, now: float, *, decodes_early: bool) -> None:
        """Make the standby a candidate, unless a worker without its prefill would be earlier."""
        job, self.job, self._primary = self.job, None, None
        if job is None:
            return
        self._candidates.adopt_job(job)
        job.send_classify(Priority.HANDOFF)
        job.restart_deadline(now)
        job.send_extend(now, decodes=decodes_early)
        max_seconds = _SHORT_CHUNK_FACTOR * (job.predicted_at - now) - MIN_GAIN_SECONDS
        if max_seconds > 0:
            request = self._candidates.build_slot_request(primary, Priority.HANDOFF)
            offer = self._context.standbys.hold_quicker_slot(replace(request, max_first_token_seconds=max_seconds), now)
            if offer.worker_id is not None:
                self._candidates.stop_job(job)
                self._candidates.add_job(self._context.outbox.local_id, offer, primary, now)

    def stop(self) -> None:
        if self.job:
            self.job.send_stop()
        self.job = self._primary = None

    def _review_job(self, job: JobProxy, now: float) -> None:
        may_recover = job.condition in ("silent", "overdue") and now < job.condition_since + _SUSPICION_TIMEOUT_SECONDS
        if (job.condition != "healthy" and not may_recover) or (not job.is_accepted and now > job.deadline):
            if job.refusal != "preempted":
                self._candidates.attempts.exclude_worker(job.worker_id)
            job.send_stop()
            self.job, self._retry_at = None, now + _RETRY_SECONDS
        elif job.report and job.is_accepted:
            missing_count = self._stream.next_offset - job.report.prefix_token_count
            if missing_count * job.report.seconds_per_token > _MAX_LAG_SECONDS:
                job.send_extend(now, decodes=False)
