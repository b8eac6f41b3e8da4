"""The jobs that may get a stream's next epoch, and the search for more of them."""

from dataclasses import dataclass, field
from itertools import pairwise
from math import inf
from typing import NamedTuple

from nobleflow.cluster.lease_grants import GrantTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.pauses import PauseDetector
from nobleflow.protocol.timeouts import UNDELAYED_SEARCH_SECONDS
from nobleflow.scheduling.config import SchedulingConfig
from nobleflow.scheduling.handoff.detachments import Detachments
from nobleflow.scheduling.handoff.job_proxy import JobProxy, ManagedStream
from nobleflow.scheduling.messages import OfferSlot, Priority, RequestSlot
from nobleflow.scheduling.slots.acquisition import SlotAcquirer, SlotSeeker
from nobleflow.scheduling.slots.allocator import SlotAllocator
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.slots.pool import EXHAUSTION_SECONDS
from nobleflow.scheduling.trust.attempts import FailedAttempts
from nobleflow.scheduling.trust.penalties import Penalties
from nobleflow.scheduling.workers.prompt_permits import PermitCoordinator, PromptPermit, RequestPermit

MIN_GAIN_SECONDS = 0.03
_MAX_DEMAND_FAILURES = 3
"""After this many failed workers the request may be at fault, so its search no longer limits admission."""
_MAX_EPOCHS_WITHOUT_TOKEN = 3
"""A worker that keeps accepting and losing a stream must not postpone its interruption forever."""


@dataclass(slots=True)
class HandoffContext:
    config: SchedulingConfig
    outbox: Outbox
    allocator: SlotAllocator
    acquirer: SlotAcquirer
    directory: PoolDirectory
    penalties: Penalties
    permits: PermitCoordinator
    pauses: PauseDetector
    grants: GrantTable = field(default_factory=GrantTable)
    detachments: Detachments = field(default_factory=Detachments)


class SlotQuery(NamedTuple):
    priority: Priority
    max_first_token_seconds: float | None = None


class Candidates:
    __slots__ = (
        "_context",
        "_harm_report_deadlines",
        "_has_worker_failure",
        "_permit",
        "_query",
        "_retried_primary",
        "_searched_since",
        "_stream",
        "attempts",
        "delayed_at",
        "jobs",
        "pool_key",
    )

    def __init__(self, context: HandoffContext, stream: ManagedStream) -> None:
        self._context = context
        self._stream = stream
        self.pool_key = context.directory.find_pool_key(stream.request)
        self.jobs: list[JobProxy] = []
        self.attempts = FailedAttempts()
        self.delayed_at = -inf
        """When a slow router last may have delayed a job."""
        self._query: SlotQuery | None = None
        self._searched_since = inf
        self._retried_primary: JobProxy | None = None
        """The failed primary whose worker may get the next epoch, because no other worker was free."""
        self._permit: PromptPermit | None = None
        """Set for a long prompt until a worker accepts it."""
        self._harm_report_deadlines: dict[str, float] = {}
        """By worker, for the stopped jobs that were prepared under the permit."""
        self._has_worker_failure = False
        if not stream.assignments and stream.has_long_request:
            request_bytes = len(stream.request.generation_request)
            request = RequestPermit(stream.receipt, stream.request.wallet_id, self.pool_key, request_bytes, 1)
            self._permit = PromptPermit(context.permits, request)

    @property
    def may_prepare(self) -> bool:
        return self._permit is None or self._permit.state == "granted"

    @property
    def is_permit_denied(self) -> bool:
        return self._permit is not None and self._permit.state == "denied"

    @property
    def awaits_permit(self) -> bool:
        """A stream that lost its slot before any worker failed its prompt also waits, for the next free slot."""
        if self._permit is None or self.is_permit_denied:
            return False
        if self.jobs:
            return not self.may_prepare
        return not self._has_worker_failure and self.may_get_used_slot()

    def update_permit(self, now: float) -> None:
        """A stream without a slot gives its permit up, because the streams that wait for it may hold all slots."""
        if (permit := self._permit) is None:
            return
        if any(job.is_accepted for job in self.jobs):
            permit.release_request({}, now, is_accepted=True)
            self._permit = None
        elif self.jobs:
            worker_count = self._context.directory.estimate_worker_count(self.pool_key)
            if permit.renew_request(worker_count, now) and permit.state == "waiting":
                for job in self.jobs:
                    job.send_classify(Priority.HANDOFF)  # As `Prepare` would. An admission's slot can be preempted.
        elif self.is_search_exhausted(now):
            permit.release_request(self._harm_report_deadlines, now, is_accepted=False)

    @property
    def is_active(self) -> bool:
        return bool(self.jobs) or self._query is not None

    def list_remaining_seconds(self, now: float) -> list[float]:
        """Return the time until each timeout of the search and the jobs. An accepted job may be due at any time."""
        seconds = [self._searched_since + EXHAUSTION_SECONDS - now, self.delayed_at + UNDELAYED_SEARCH_SECONDS - now]
        for job in self.jobs:
            seconds += (
                [0.0] if job.is_accepted else [job.measure_answer_seconds(now), -job.measure_overdue_seconds(now)]
            )
        return seconds

    def list_responsive_jobs(self, now: float) -> list[JobProxy]:
        return [job for job in self.jobs if not job.is_unanswered(now)]

    def check_jobs(self, now: float, *, decodes_early: bool) -> None:
        """Stop the jobs that failed, and prepare or update the others."""
        replaced_ids = self._list_replaced_worker_ids()
        for job in list(self.jobs):
            if job.detect_router_delay(now):
                self.delayed_at = now
            if job.worker_id in replaced_ids:  # It became a candidate while it was only preempted.
                self.stop_job(job)
            elif not job.is_prepared and not self.may_prepare:
                if job.condition != "healthy" or self.is_permit_denied:  # No failure, which would widen the next round.
                    self.attempts.exclude_worker(job.worker_id)
                    self.stop_job(job)
            elif job.condition != "healthy" or job.has_missed_deadline(now):
                self.record_failure(job, now)
                self.stop_job(job)
            else:
                if not job.is_prepared:
                    job.send_prepare(now, follows_failure=self.attempts.failure_count > 0)
                if job.is_unanswered(now):
                    self.attempts.record_failure(job.worker_id)
                    job.report_late_acceptance(now)
                if job.decodes != decodes_early:
                    job.send_extend(now, decodes=decodes_early)

    def record_failure(self, job: JobProxy, now: float, *, has_written: bool = False) -> None:
        """`job` will produce no token. The request may be the cause of a refusal, so that starts no quarantine."""
        refusal = job.refusal
        job.mark_failure_recorded()
        self._has_worker_failure |= job.condition != "detached" and refusal != "preempted"
        if job.report and refusal in ("invalid_prompt", "invalid_request"):
            is_auditable = refusal == "invalid_prompt" and not job.report.is_refused_by_registry
            self.attempts.record_prompt_refusal(job.worker_id, job.report.prompt_token_count, is_auditable=is_auditable)
        elif refusal == "harmful":
            self.attempts.record_harm(job.worker_id, self._stream.next_offset, is_excusable=has_written)
        elif refusal == "failed":
            self.attempts.record_generator_failure(job.worker_id, self._stream.next_offset)
        elif refusal != "preempted":
            self.attempts.record_failure(job.worker_id)
        if job.condition == "invalid" and refusal is None:
            self._context.penalties.record_false_report(job.worker_id, "impossible_context", now)
        elif cause := {"lost": "disconnected", "healthy": "no_progress"}.get(job.condition):
            job.report_timeout(cause, now)

    def adopt_job(self, job: JobProxy) -> None:
        self.jobs.append(job)

    def remove_job(self, job: JobProxy) -> None:
        """The job goes on, as the primary or as a warm standby."""
        self.jobs.remove(job)

    def stop_job(self, job: JobProxy) -> None:
        self.jobs.remove(job)
        job.send_stop()
        if self._permit and job.is_prepared:
            self._harm_report_deadlines[job.worker_id] = job.harm_report_deadline

    def stop_all(self, now: float) -> None:
        self.cancel_search()
        self._retried_primary = None
        for job in list(self.jobs):
            if job.is_unanswered(now):
                self.record_failure(job, now)
            self.stop_job(job)
        if self._permit:
            self._permit.release_request(self._harm_report_deadlines, now, is_accepted=False)

    # The search.

    def search_slot(
        self, seeker: SlotSeeker, query: SlotQuery, primary: JobProxy | None, stalled_since: float, now: float
    ) -> None:
        """Start the search, or continue it if `query` is unchanged."""
        if query != self._query or (self.is_search_exhausted(now) and self.attempts.clear_exclusions()):
            self._query, self._searched_since = query, now
            request = self.build_slot_request(query, primary)
            self._context.acquirer.start_acquisition(request, seeker, now, stalled_since=stalled_since)

    def retry_primary(self, primary: JobProxy, now: float) -> None:
        """`primary` has failed. Nobody has replaced its worker, which may have restarted, so it is the last resort."""
        if primary is self._retried_primary or primary.condition == "invalid" or not self.is_search_exhausted(now):
            return
        epochs = [(entry.worker_id, entry.start_offset) for entry in self._stream.assignments]
        if epochs.count((primary.worker_id, self._stream.next_offset)) < _MAX_EPOCHS_WITHOUT_TOKEN:
            self._retried_primary = primary
            self.attempts.clear_exclusions()
            self.cancel_search()

    def cancel_search(self) -> None:
        if self._query is not None:
            self._query, self._searched_since = None, inf
            self._context.acquirer.cancel_acquisition(self._stream.receipt)

    def is_search_exhausted(self, now: float) -> bool:
        return now - self._searched_since > EXHAUSTION_SECONDS

    def may_get_used_slot(self, *failed_worker_ids: str) -> bool:
        """Return whether the end of another stream may free a slot that this one can use."""
        excluded_ids = [*self._list_replaced_worker_ids(), *self.attempts.list_lasting_exclusions(), *failed_worker_ids]
        return self._context.directory.has_used_slot(self.pool_key, excluded_ids)

    def build_slot_request(self, query: SlotQuery, primary: JobProxy | None, slack_seconds: float = 0.0) -> RequestSlot:
        stream, excluded_ids = self._stream, self._list_excluded_worker_ids(primary)
        is_needed = query.priority <= Priority.FIRST_WORKER and query.max_first_token_seconds is None
        # While one job at a time is tried, a search beside it means that it has not answered.
        has_other_job = bool(self.jobs) and self.attempts.count_parallel_jobs() > 1
        is_stalling = is_needed and stream.next_offset > 0 and not has_other_job
        return RequestSlot(
            stream.receipt,
            self.pool_key,
            stream.context_token_count,
            query.priority,
            excluded_ids,
            stream.request.wallet_id,
            query.max_first_token_seconds,
            is_stalling=is_stalling,
            avoids_contention=is_stalling,
            expects_success=is_needed
            and self.attempts.failure_count + len(self.attempts.suspects) < _MAX_DEMAND_FAILURES
            and not self._has_only_worker(primary),
            slack_seconds=slack_seconds,
            conversation_key=self._context.directory.cache_index.find_conversation_key(stream.request, excluded_ids),
            needs_proven_worker=is_needed and self.attempts.needs_proven_worker,
            max_context_token_count=stream.prompt_token_count + stream.max_tokens,
            is_priority=stream.request.is_priority,
        )

    def add_job(self, registry_id: ProcessId, offer: OfferSlot, primary: JobProxy | None, now: float) -> None:
        """Take the slot that the search found. Looking for a quicker one does not delay its prefill."""
        context, config = self._context, self._context.config
        if config.predictive_handoff and self._query == SlotQuery(Priority.HANDOFF) and not self.jobs:
            # In a burst the other pools are as busy, and the slots that they offer delay their own handoffs.
            is_priority = self._stream.request.is_priority
            burst_factor = 1.0 if is_priority else context.directory.compute_burst_factor(self.pool_key, now)
            if offer.first_token_seconds > config.comparison_threshold_seconds * burst_factor:
                query = SlotQuery(Priority.HANDOFF, offer.first_token_seconds - MIN_GAIN_SECONDS)
                context.acquirer.request_quicker_slots(self.build_slot_request(query, primary))
        self.cancel_search()
        if primary and primary.worker_id == offer.worker_id:
            primary.assume_loss()  # A registry offers no worker that has a job of this stream.
        self.jobs.append(JobProxy.from_offer(context.outbox, context.pauses, self._stream, registry_id, offer, now))

    def exchange_job(self, registry_id: ProcessId, offer: OfferSlot, primary: JobProxy | None, now: float) -> bool:
        """Take an offer that no search awaits instead of the only job, if it is quicker. Return whether it was."""
        if (
            len(self.jobs) != 1
            or offer.priority is not Priority.HANDOFF
            or now + offer.first_token_seconds + MIN_GAIN_SECONDS / 2 > self.jobs[0].predicted_at
            or offer.worker_id in self._list_excluded_worker_ids(primary)
        ):
            return False
        self.stop_all(now)
        self.add_job(registry_id, offer, primary, now)
        return True

    def _has_only_worker(self, primary: JobProxy | None) -> bool:
        is_connected = primary is not None and primary.condition not in ("lost", "detached")
        return is_connected and self._context.directory.count_workers(self.pool_key) <= 1

    def _list_replaced_worker_ids(self) -> list[str]:
        pairs = pairwise(self._stream.assignments)
        return [replaced.worker_id for replaced, successor in pairs if successor.worker_id != replaced.worker_id]

    def _list_excluded_worker_ids(self, primary: JobProxy | None) -> tuple[str, ...]:
        """A replaced worker must earn nothing, so it never returns. The last one is not replaced yet."""
        worker_ids = self._list_replaced_worker_ids()
        if primary and primary.refusal != "preempted" and primary is not self._retried_primary:
            worker_ids.append(primary.worker_id)
        return *worker_ids, *self.attempts.excluded_worker_ids, *(job.worker_id for job in self.jobs)
