"""The jobs that may get a stream's next epoch, and the search for more of them."""

from dataclasses import dataclass
from itertools import pairwise
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.handoff.attempts import FailedAttempts
from nobleflow.scheduling.handoff.job_proxy import JobProxy, ManagedStream
from nobleflow.scheduling.messages import OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.slots.search import SlotSearch, SlotSeeker
from nobleflow.scheduling.slots.standby_allocator import StandbyAllocator
from nobleflow.scheduling.workers.penalties import PenaltyTable

MIN_GAIN_SECONDS = 0.1
_IDLE_SEARCH_SECONDS = 0.3
"""How long a prompt that would stall a worker's other streams waits for an idle worker."""
_EXHAUSTION_SECONDS = 0.5
"""A search without an offer for this long has asked the pools that advertise a slot."""
_MAX_DEMAND_FAILURES = 3
"""After this many failed workers the request may be at fault, so its search no longer limits admission."""


@dataclass(slots=True)
class CandidateContext:
    config: SchedulingConfig
    outbox: Outbox
    search: SlotSearch
    penalties: PenaltyTable
    standbys: StandbyAllocator


class SlotQuery(NamedTuple):
    priority: Priority
    max_first_token_seconds: float | None = None
    needs_idle_worker: bool = False


class Candidates:
    __slots__ = ("_context", "_query", "_searched_since", "_stream", "attempts", "jobs")

    def __init__(self, context: CandidateContext, stream: ManagedStream) -> None:
        self._context = context
        self._stream = stream
        self.jobs: list[JobProxy] = []
        self.attempts = FailedAttempts()
        self._query: SlotQuery | None = None
        self._searched_since = inf

    @property
    def is_active(self) -> bool:
        return bool(self.jobs) or self._query is not None

    def list_responsive_jobs(self, now: float) -> list[JobProxy]:
        return [job for job in self.jobs if not job.is_unanswered(now)]

    def review_jobs(self, now: float, *, decodes_early: bool) -> None:
        """Stop the jobs that failed, and prepare or update the others."""
        for job in list(self.jobs):
            if job.condition != "healthy" or job.has_missed_deadline(now):
                self.record_failure(job, now)
                self.stop_job(job)
            elif job.prepare_at is not None and now < job.prepare_at:
                continue
            else:
                if job.prepare_at is not None:
                    job.send_prepare(now)
                if job.is_unanswered(now):
                    self.attempts.record_failure(job.worker_id)
                if job.decodes != decodes_early:
                    job.send_extend(now, decodes=decodes_early)

    def record_failure(self, job: JobProxy, now: float) -> None:
        """`job` will produce no token. The request may be the cause of a refusal, so that starts no quarantine."""
        refusal = job.refusal
        job.mark_failure_recorded()
        if job.report and refusal in ("invalid_prompt", "invalid_request"):
            self.attempts.record_prompt_refusal(job.worker_id, job.report.prompt_token_count)
        elif refusal == "failed":
            self.attempts.record_generator_failure(job.worker_id)
        elif refusal != "preempted":
            self.attempts.record_failure(job.worker_id)
        cause = {"invalid": "impossible_context", "lost": "disconnected", "healthy": "no_progress"}.get(job.condition)
        if cause and refusal is None:
            self._context.penalties.start_quarantine(job.worker_id, cause, now)

    def adopt_job(self, job: JobProxy) -> None:
        self.jobs.append(job)

    def remove_job(self, job: JobProxy) -> None:
        """The job goes on, as the primary or as a warm standby."""
        self.jobs.remove(job)

    def stop_job(self, job: JobProxy) -> None:
        self.jobs.remove(job)
        job.send_stop()

    def stop_all(self, now: float) -> None:
        self.cancel_search()
        for job in list(self.jobs):
            if job.is_unanswered(now):
                self.record_failure(job, now)
            self.stop_job(job)

    # The search.

    def search_slot(self, seeker: SlotSeeker, query: SlotQuery, now: float) -> None:
        """Start the search, or continue it if `query` is unchanged."""
        if query != self._query or (self.is_search_exhausted(now) and self.attempts.clear_exclusions()):
            self._query, self._searched_since = query, now
            is_demand = self.attempts.failure_count < _MAX_DEMAND_FAILURES and query == SlotQuery(query.priority)
            is_demand &= query.priority != Priority.RESUMPTION
            self._context.search.start_search(seeker, now, is_demand=is_demand)

    def cancel_search(self) -> None:
        if self._query is not None:
            self._query, self._searched_since = None, inf
            self._context.search.cancel_search(self._stream.receipt)

    def is_search_exhausted(self, now: float) -> bool:
        return now - self._searched_since > _EXHAUSTION_SECONDS

    def build_slot_request(self, primary: JobProxy | None, priority: Priority | None = None) -> RequestSlot:
        """Without `priority`, it is that of the search."""
        stream, query = self._stream, self._query if priority is None else SlotQuery(priority)
        assert query is not None
        return RequestSlot(
            stream.receipt,
            stream.request.model,
            stream.context_token_count,
            query.priority,
            self._list_excluded_worker_ids(primary),
            query.max_first_token_seconds,
            query.needs_idle_worker,
            stream.request.wallet_id,
            query == SlotQuery(Priority.HANDOFF) and stream.next_offset > 0 and not self.jobs,
            model_version=stream.request.model_version,
        )

    def add_job(self, registry_id: ProcessId, offer: OfferSlot, primary: JobProxy | None, now: float) -> None:
        """Take the slot that the search found. Looking for a quicker one does not delay its prefill."""
        config, query = self._context.config, self._query
        is_handoff = config.predictive_handoff and query == SlotQuery(Priority.HANDOFF) and not self.jobs
        # In a burst the other pools are as busy, and the slots that they hold for an offer delay their own handoffs.
        if is_handoff and offer.first_token_seconds > config.comparison_threshold_seconds * (
            self._context.search.compute_burst_factor(self._stream.request.model, now)
        ):
            max_seconds = offer.first_token_seconds - MIN_GAIN_SECONDS
            request = replace(self.build_slot_request(primary), max_first_token_seconds=max_seconds)
            self._context.search.request_quicker_slots(request)
        self.cancel_search()
        for held_job in [job for job in self.jobs if job.prepare_at is not None]:
            self.stop_job(held_job)
        assert offer.worker_id is not None
        job = JobProxy(self._context.outbox, self._stream, offer.worker_id, registry_id, now)
        prepare_at = now + _IDLE_SEARCH_SECONDS if offer.is_disruptive and not primary else now
        job.hold_slot(offer.first_token_seconds, prepare_at, now)
        self.jobs.append(job)

    def exchange_job(self, registry_id: ProcessId, offer: OfferSlot, primary: JobProxy | None, now: float) -> bool:
        """Take an offer that no search awaits instead of the only job, if it is quicker. Return whether it was."""
        if (
            len(self.jobs) != 1
            or offer.is_disruptive
            or now + offer.first_token_seconds + MIN_GAIN_SECONDS / 2 > self.jobs[0].predicted_at
            or offer.worker_id in self._list_excluded_worker_ids(primary)
        ):
            return False
        self.stop_all(now)
        self.add_job(registry_id, offer, primary, now)
        return True

    def _list_excluded_worker_ids(self, primary: JobProxy | None) -> tuple[str, ...]:
        """A replaced worker must earn nothing, so it never returns. A preempted one is not replaced yet."""
        pairs = pairwise(self._stream.assignments)
        worker_ids = [replaced.worker_id for replaced, successor in pairs if successor.worker_id != replaced.worker_id]
        if primary and primary.refusal != "preempted":
            worker_ids.append(primary.worker_id)
        return *worker_ids, *self.attempts.excluded_worker_ids, *(job.worker_id for job in self.jobs)
