"""Decides, for one stream, which worker writes it. states.py has the states and their transitions.

Each event only updates what is known about a job. The stream's leader then calls `advance`, which derives the state,
applies that state's rule, and returns the record to propose, if any.
"""

import logging
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from nobleflow.cluster.lease import has_lease_expired
from nobleflow.dataplane.prefills import MIN_PREFILL_TOKENS_PER_SECOND
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.streams import DoneReason, InterruptionReason
from nobleflow.protocol.timeouts import (
    MAX_INTERRUPTION_DELAY_SECONDS,
    RENEWAL_INTERVAL_SECONDS,
    REPLACEMENT_TIMEOUT_SECONDS,
    UNDELAYED_SEARCH_SECONDS,
)
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.handoff.candidates import Candidates, HandoffContext, SlotQuery
from nobleflow.scheduling.handoff.job_proxy import JobProxy, ManagedStream
from nobleflow.scheduling.handoff.pool_size import PoolSizeBound
from nobleflow.scheduling.handoff.standby import WarmStandby
from nobleflow.scheduling.handoff.states import RULES, STATE_BY_CONDITION, PromotionRule, Rule, State
from nobleflow.scheduling.handoff.token_wait import TokenWait
from nobleflow.scheduling.messages import JobReport, OfferSlot, Priority, ReportAbsence, StopJob
from nobleflow.scheduling.slots.acquisition import SlotSeeker
from nobleflow.scheduling.trust.verdicts import SearchStage, decide_verdict, needs_more_workers

logger = logging.getLogger(__name__)

_PROGRESS_TIMEOUT_SECONDS = 8.0
"""The longest wait for a token from a connected primary. It allows for another stream's prefill chunk."""
_USUAL_PREFILL_TOKENS_PER_SECOND = 1200.0
_MAX_USUAL_PREFILL_SECONDS = 30.0
"""A prefill gets no rival while both its predicted and its actual duration are within these two limits."""
_DETACHED_PROGRESS_TIMEOUT_SECONDS = 4.5
"""The same if the primary has reconnected since its last token. With the search, it ends within 15 s."""
_BLOCKED_GRACE_SECONDS = 30.0
"""How long a BLOCKED stream waits for its primary when no other worker is free, plus the slowest prefill."""
_LOSS_FENCE_FACTOR = 0.9
"""While the fleet loses workers, a silent one is less likely to return."""
_REFUTING_WORKER_COUNT = 2
_PROMPT_COUNT_TIMEOUT_SECONDS = 4.0
"""How long a disputed prompt length waits for the count of a worker that is slow or busy."""
_MIN_LEAD_SECONDS = 1.0
"""A job that is within its deadline is worth replacing only by one that is this much earlier."""
_MAX_TIMEOUT_EXTENSION_SECONDS = 2.0
"""After a reader's absence, the worker or the search gets at least that absence or this to answer."""
_MAX_RETURN_WAIT_SECONDS = MAX_INTERRUPTION_DELAY_SECONDS - 1.5
_SEARCH_SLACK_SECONDS = 0.2
"""Covers a fast clock, so that an outside observer also measures the full replacement timeout."""
_MAX_DELAYED_SEARCH_SECONDS = 3 * REPLACEMENT_TIMEOUT_SECONDS
"""A search ends after this even if a router may have delayed every candidate."""
_MAX_CHECK_INTERVAL_SECONDS = 0.3
"""Of a handoff while tokens flow. Otherwise the periodic check comes first."""
_READER_CHANGE_SECONDS = 1.0
"""How long a stream without a token keeps its candidates after a router has detached its reader."""
_FIRST_ANSWER_WAIT_SECONDS = 0.2
"""Nothing is due this soon after a new stream's first `Prepare`, and most workers have answered by then."""


class StartEpoch(NamedTuple):
    """Fence the writer, make `worker_id` the next one, and propose ASSIGN."""

    worker_id: str
    prompt_token_count: int
    cause: str
    decodes_since: float
    credential_id: str | None
    secret_id: str
    cached_token_count: int


class EndStream(NamedTuple):
    reason: DoneReason | InterruptionReason
    prompt_token_count: int = 0


class Handoff:
    __slots__ = (
        "_candidates",
        "_context",
        "_counted_at",
        "_has_full_context_claim",
        "_has_released_first_slot",
        "_is_committing",
        "_last_writer",
        "_min_progress_deadline",
        "_paused_at",
        "_pool_size",
        "_primary",
        "_replaced",
        "_reviewed_offset",
        "_search_seconds",
        "_slot_kept_until",
        "_slot_priority",
        "_slot_priority_since",
        "_stream",
        "_wait",
        "deadline",
        "has_timeouts",
        "quiet_until",
        "standby",
    )

    def __init__(self, context: HandoffContext, stream: ManagedStream, now: float) -> None:
        self._context = context
        self._stream = stream
        self._candidates = Candidates(context, stream)
        self.standby = WarmStandby(context, stream, self._candidates)
        self._primary: JobProxy | None = None
        if stream.assignments:
            self._primary = JobProxy(
                context.outbox, context.pauses, stream, stream.assignments[-1].worker_id, None, now
            )
            self._primary.continue_condition(context.detachments.pop_seconds(stream, now))
        self._replaced: JobProxy | None = None
        """The previous primary, until its replacement commits. If that never happens, the next leader needs it."""
        self._is_committing = self._has_full_context_claim = False
        self._has_released_first_slot = False
        """The reader left before the first assignment, so the admission's slot went back to its pool."""
        self._slot_kept_until = -inf
        self._wait = TokenWait(context.pauses, stream, now)
        self._paused_at, self._min_progress_deadline = now, -inf
        """When the last reader left, and until when the worker may resend the tokens of that absence."""
        self._reviewed_offset = stream.next_offset
        self._slot_priority, self._slot_priority_since = Priority.HANDOFF, now
        self._search_seconds = 0.0
        self._counted_at: float | None = None
        self._pool_size = PoolSizeBound()
        self._last_writer: JobProxy | None = None
        """The primary at the stream's end."""
        self.deadline = inf
        """When `advance` is due again, if that is before the next periodic check."""
        self.quiet_until = -inf
        """Until then only an event can change anything, so periodic checks may be skipped."""
        self.has_timeouts = False
        """While tokens flow, only a standby and the verdict on earlier attempts need periodic checks."""

    # Events from the stream.

    def set_needs_tokens(self, needs_tokens: bool, now: float, *, expects_reader: bool = False) -> None:
        """A reader's absence stops the timeouts. If it restarted them, one that reconnects often would wait forever."""
        self._update_wait(now)
        self._wait.set_needed(needs_tokens)
        if needs_tokens:
            extension_seconds = min(now - self._paused_at, _MAX_TIMEOUT_EXTENSION_SECONDS)
            if self._wait.seconds < _PROGRESS_TIMEOUT_SECONDS:
                self._min_progress_deadline = now + extension_seconds
            self._search_seconds = min(self._search_seconds, REPLACEMENT_TIMEOUT_SECONDS - extension_seconds)
            self._slot_kept_until = -inf
            if self._primary and self._stream.has_lent_slot:
                self._primary.record_reader_return()
        else:
            self._paused_at = now
            if expects_reader and not self._stream.next_offset:
                self._slot_kept_until = now + _READER_CHANGE_SECONDS
            else:
                self._has_released_first_slot |= self._primary is None
        if needs_tokens:
            self._request_tokens(now)

    def _request_tokens(self, now: float) -> None:
        has_kept_runs = self._stream.holds_early_runs
        if self._stream.release_early_runs():
            self._context.outbox.request_proposal()
        elif self._primary and not self._is_committing:
            if has_kept_runs:  # The answer to a recent request is still on its way.
                self._primary.request_resend(now)
            else:
                self._primary.send_assign(now)

    def set_slot_priority(self, priority: Priority, age_seconds: float, now: float) -> None:
        """`age_seconds` is the time for which the stream has had `priority`, also at earlier leaders."""
        if priority != self._slot_priority and self._slot_kept_until == -inf:
            self._slot_priority, self._slot_priority_since = priority, now - age_seconds
            if self._primary:
                self._primary.send_classify(priority, age_seconds)

    def handle_committed_assignment(self, now: float) -> None:
        assert self._primary is not None
        self._is_committing = False
        if self._replaced:
            self._replaced.send_stop()
            self._replaced = None
        self._primary.postpone_deadlines(now)
        self._primary.send_assign(now)

    def handle_token_gap(self, now: float) -> None:
        if self._primary and not self._is_committing:
            self._primary.request_resend(now)

    def reject_output(self, violation: str, now: float) -> None:
        primary, attempts = self._primary, self._candidates.attempts
        assert primary is not None
        self._record_new_tokens(now)  # The tokens before the violation must not count as progress after it.
        self._context.penalties.record_invalid_output(
            attempts, primary.worker_id, violation, now, is_proven=primary.is_proven
        )
        primary.mark_failure_recorded()
        primary.set_condition("invalid", now)

    def handle_full_context(self, now: float) -> None:
        """The context is full if the prompt is as long as the primary says."""
        assert self._primary is not None
        self._has_full_context_claim = True
        self._primary.mark_failure_recorded()
        self._primary.set_condition("invalid", now)

    def handle_committed_end(self, now: float, *, is_completed: bool = False) -> None:
        attempts, penalties, stream = self._candidates.attempts, self._context.penalties, self._stream
        if attempts.suspects:
            self._record_new_tokens(now)  # A short answer can end before the next periodic check.
        self._candidates.stop_all(now)
        penalties.record_ended_request(attempts, stream.request, stream.next_offset, now)
        if primary := self._primary:
            primary.send_stop(is_completed=is_completed and primary.has_written and primary.condition != "invalid")
            if primary.has_written:
                penalties.record_last_writer(attempts, primary.worker_id, stream.request.wallet_id, now)
                if primary.condition == "healthy":
                    penalties.record_successful_end(attempts, stream.next_offset, now)
        self._last_writer, self._primary = primary, None

    def list_refusing_workers(self) -> tuple[str, ...]:
        return self._candidates.attempts.list_refusing_workers()

    def report_payment(self, amount: int) -> None:
        if self._last_writer:
            self._last_writer.send_payment(amount)

    def release_jobs(self, now: float) -> None:
        """This process no longer leads the stream. The primary will look for the next leader."""
        self._candidates.stop_all(now)
        self.standby.stop()
        if (primary := self._replaced or self._primary) and primary.condition == "detached":
            self._context.detachments.add_stream(self._stream, primary.measure_condition_seconds(now), now)
        for job in (self._primary, self._replaced):
            if job:
                job.send_release()

    # Events from registries and from the search.

    def apply_standby_progress(self, registry_id: ProcessId, report: JobReport, now: float) -> bool:
        """Apply `report` and return True if it is from a healthy warm standby, which needs no `advance`.

        Those are most reports while the fleet loses workers. The first one has started the periodic checks.
        """
        job = self.standby.job
        if not (job and self.has_timeouts and (job.registry_id, job.worker_id) == (registry_id, report.worker_id)):
            return False
        if report.epoch or report.refusal or report.condition != "healthy":
            return False
        self._apply_candidate_report(job, registry_id, report, now)
        self.standby.check_job(job, now)
        return True

    def receive_report(self, registry_id: ProcessId, report: JobReport, now: float) -> None:
        if (
            report.refusal == "invalid_request"
            and self._stream.next_offset
            and self._stream.request.required_capability
        ):
            # A grammar can exhaust the CPU budget of one correct worker after another.
            report = replace(report, refusal="harmful")
            self._candidates.attempts.record_grammar_refusal(report.worker_id)
        primary = self._primary
        if report.epoch > len(self._stream.assignments):
            return  # A later leader granted that epoch.
        if candidate := self._find_unassigned_job(registry_id, report.worker_id):
            if not report.epoch:
                self._apply_candidate_report(candidate, registry_id, report, now)
        elif primary and report.worker_id == primary.worker_id and self._is_primary_job(primary, report):
            self._apply_primary_report(primary, registry_id, report, now)
        elif self._replaced and report.worker_id == self._replaced.worker_id:
            self._replaced.set_registry(registry_id)
        elif report.epoch or not report.is_restored or self._has_recent_quorum():
            # A deposed leader must not stop a restored job: its successor may have assigned it.
            self._decline_job(registry_id, report.worker_id, report.epoch)
            for job in (self.standby.job, *self._candidates.jobs):
                if job and report.is_restored and job.worker_id == report.worker_id:
                    job.set_condition("detached", now)  # Its acceptance may still be on the way from its old registry.

    def receive_absence(self, report: ReportAbsence) -> bool:
        """Return whether the worker should return. The stream does not wait for one that cannot."""
        primary = self._primary
        if not (primary and primary.worker_id == report.worker_id and primary.condition == "detached"):
            return False
        if self._wait.is_needed and not report.is_available:
            primary.continue_condition(REATTACHMENT_TIMEOUT_SECONDS)
        return self._wait.is_needed and report.is_available

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        self._candidates.add_job(registry_id, offer, self._primary, now)

    def receive_extra_offer(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        assert offer.worker_id is not None
        is_taken = self._candidates.exchange_job(registry_id, offer, self._primary, now)
        if not is_taken and not self._find_unassigned_job(registry_id, offer.worker_id):
            self._decline_job(registry_id, offer.worker_id, 0)

    def _find_unassigned_job(self, registry_id: ProcessId, worker_id: str) -> JobProxy | None:
        for job in (self.standby.job, *self._candidates.jobs):
            if job and job.worker_id == worker_id and job.registry_id == registry_id:
                return job
        return None

    def _apply_candidate_report(self, job: JobProxy, registry_id: ProcessId, report: JobReport, now: float) -> None:
        job.apply_report(registry_id, report, now)
        if report.refusal == "preempted" and job.is_prepared and job is not self.standby.job:
            self._search_seconds, self._counted_at = 0.0, None  # Its worker's acceptance may have been in flight.
        if registry_id != self._context.outbox.local_id:
            job.renew_lease()
            if report.is_accepted and report.decodes != job.decodes:
                job.send_extend(now, decodes=job.decodes)

    def _apply_primary_report(self, primary: JobProxy, registry_id: ProcessId, report: JobReport, now: float) -> None:
        known_number = primary.report.connection_number if primary.report else -1
        if report.connection_number < known_number + (primary.condition == "lost"):
            return
        primary.apply_report(registry_id, report, now)
        is_unread = not self._wait.is_needed and self._stream.has_lent_slot
        if is_unread and report.condition == "lost" and self._is_loss_exempt_from_penalty(report):
            primary.assume_preemption()  # Without a reader the job had no claim to its slot, however it ended.
        if report.condition not in ("lost", "detached"):
            needs_tokens = self._wait.is_needed
            is_current = not self._is_committing and primary.synchronize_offset(report, now, needs_tokens=needs_tokens)
            grant = None
            if report.priority != self._slot_priority:
                primary.send_classify(self._slot_priority, now - self._slot_priority_since)
            # The grant follows the commands in their frame, so it is lost if they are, and the job reports again.
            if is_current and primary.condition == "healthy" and registry_id != self._context.outbox.local_id:
                grant = self._context.grants.grant_renewal(registry_id, report.renewal_id, now)
            primary.renew_lease(grant)

    def _is_loss_exempt_from_penalty(self, report: JobReport) -> bool:
        """Any restart of a back end is reported as harm, so one report does not exclude its worker."""
        if report.refusal == "harmful":
            return self._candidates.attempts.excuse_harm(report.worker_id, self._stream.next_offset)
        return report.refusal in (None, "unknown_job")

    def _is_primary_job(self, primary: JobProxy, report: JobReport) -> bool:
        if not report.is_accepted:
            return False
        if report.epoch:
            return not self._is_committing and report.epoch == len(self._stream.assignments)
        if primary.has_written and (primary.refusal or not report.is_restored):
            return False
        # If it has written, the worker sent its `Hello` before `Assign` reached it on the previous connection.
        return report.prefix_token_count <= primary.start_offset

    def _has_recent_quorum(self) -> bool:
        return self._stream.get_quorum_silence_seconds() < RENEWAL_INTERVAL_SECONDS

    def _decline_job(self, registry_id: ProcessId, worker_id: str, epoch: int) -> None:
        primary = self._primary
        is_own_job = (
            primary and not primary.refusal and (primary.registry_id, primary.worker_id) == (registry_id, worker_id)
        )
        # Such a report may be a late duplicate, and its stop would end the worker's next job for this stream.
        may_have_new_job = is_own_job or self._context.acquirer.awaits_offer(self._stream.receipt, registry_id)
        if epoch or not may_have_new_job:
            self._context.outbox.send(registry_id, StopJob(self._stream.receipt, worker_id, epoch))

    # Events from this process.

    def has_job_at(self, registry_id: ProcessId) -> bool:
        return registry_id in [job.registry_id for job in self._list_jobs()]

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        self._detach_jobs(lambda job: job.registry_id == process_id, now)

    def expire_leases(self, read_at: float, now: float) -> None:
        """Call it at least every 0.25 s while the stream gets no tokens."""
        outbox = self._context.outbox
        self._detach_jobs(
            lambda job: (
                job.registry_id not in (outbox.local_id, None)
                and has_lease_expired(outbox, job.registry_id, job.measure_silent_seconds(read_at))
            ),
            now,
        )

    def _detach_jobs(self, is_unreachable: Callable[[JobProxy], bool], now: float) -> None:
        for job in self._list_jobs():
            if job.condition != "lost" and is_unreachable(job):
                job.set_condition("detached", now)

    def _list_jobs(self) -> list[JobProxy]:
        return [job for job in (self._primary, self.standby.job, *self._candidates.jobs) if job]

    # The state machine.

    def advance(self, seeker: SlotSeeker, now: float) -> StartEpoch | EndStream | None:
        """`seeker` gets the slots that a search finds."""
        candidates, primary = self._candidates, self._primary
        candidates.update_permit(now)
        self._update_wait(now)
        if primary is None and (first_job := self._find_first_job_within_deadline(now)):
            return self._advance_first_job(first_job, now)
        self._record_new_tokens(now)
        state = self._get_state(now)
        rule, effect = RULES[state], None
        is_steady = state is State.SERVING or (state is State.STARTING and not self._needs_competitors(now))
        if state is State.PAUSED:
            self._pause_jobs(now)
        elif is_steady:
            assert primary is not None
            self.standby.follow_primary(primary, now)
            candidates.stop_all(now)
            self.standby.start_if_due(now)
        elif rule.priority is None:
            candidates.cancel_search()
        else:
            effect = self._replace_primary(seeker, state, rule.priority, now)
        if not isinstance(effect, EndStream):
            effect = self._count_search_time(rule, now) or effect
        self._schedule_checks(state, now, is_steady=is_steady)
        return effect

    def _update_wait(self, now: float) -> None:
        if (uncounted_seconds := self._wait.update(now)) and self._primary:
            self._primary.postpone_first_token(uncounted_seconds)

    def _pause_jobs(self, now: float) -> None:
        self.standby.stop()
        if now < self._slot_kept_until:
            self._candidates.cancel_search()
            return
        self._has_released_first_slot |= self._primary is None and self._slot_kept_until > -inf
        self._slot_kept_until = -inf
        self._candidates.stop_all(now)

    def _replace_primary(
        self, seeker: SlotSeeker, state: State, priority: Priority, now: float
    ) -> StartEpoch | EndStream | None:
        candidates, rule = self._candidates, RULES[state]
        if self._has_full_context_claim and self._is_context_full(now):
            return EndStream("length")
        self._record_primary_failure(state, now)
        if candidates.attempts.awaits_progress or candidates.attempts.harmed_worker_ids:
            self._pool_size.record_count(self._context.directory.count_workers(candidates.pool_key), now)
        decodes_early = self._decodes_early(rule, now)
        self.standby.hand_over(self._primary, now, decodes_early=decodes_early)
        if self._awaits_prompt_count(now):
            for job in candidates.jobs:
                if job.is_accepted:  # It waits for the leader.
                    job.postpone_deadlines(now)
        candidates.check_jobs(now, decodes_early=decodes_early)
        if not self._awaits_prompt_count(now) and (successor := self._select_successor(rule.promotion, now)):
            return self._promote_candidate(successor, state, now)
        has_failed = state in (State.UNASSIGNED, State.FAILED) and candidates.attempts.has_evidence
        may_end = has_failed and not candidates.list_responsive_jobs(now)
        if may_end and (end := self._find_agreed_end(self._get_search_stage(now), now)):
            return end
        if self._primary and state is State.FAILED:
            candidates.retry_primary(self._primary, now)
        if query := self._build_query(state, priority, now):
            candidates.search_slot(seeker, query, self._primary, self._wait.started_at, now)
        else:
            candidates.cancel_search()
        return None

    def _schedule_checks(self, state: State, now: float, *, is_steady: bool) -> None:
        """Most streams have nothing to decide between their events. See journal/cpu-per-request.md."""
        candidates, primary, attempts = self._candidates, self._primary, self._candidates.attempts
        self.has_timeouts = self.standby.job is not None or attempts.awaits_progress or attempts.has_generator_failures
        self.deadline, self.quiet_until = inf, -inf
        if is_steady:
            if primary and primary.registry_id == self._context.outbox.local_id and not self.has_timeouts:
                self.quiet_until = self._wait.started_at + _DETACHED_PROGRESS_TIMEOUT_SECONDS
        elif candidates.is_active or state is State.DETACHED:
            self.deadline = now + min(seconds for seconds in self._list_remaining_seconds(now) if seconds >= 0)
        elif state is State.PAUSED and self._slot_kept_until == -inf and not self._has_remote_primary():
            self.has_timeouts, self.quiet_until = False, inf

    def _list_remaining_seconds(self, now: float) -> list[float]:
        """Return the time until each timeout of a handoff; negative for those that have passed."""
        condition_seconds = self._primary.measure_condition_seconds(now) if self._primary else inf
        return [
            _MAX_CHECK_INTERVAL_SECONDS,
            REATTACHMENT_TIMEOUT_SECONDS / 2 - condition_seconds,
            REATTACHMENT_TIMEOUT_SECONDS - condition_seconds,
            _DETACHED_PROGRESS_TIMEOUT_SECONDS - self._wait.seconds,
            _PROGRESS_TIMEOUT_SECONDS - self._wait.seconds,
            REPLACEMENT_TIMEOUT_SECONDS + _SEARCH_SLACK_SECONDS - self._search_seconds,
            *self._candidates.list_remaining_seconds(now),
        ]

    def _has_remote_primary(self) -> bool:
        """Return whether the primary has a lease that can expire."""
        if (primary := self._primary) is None or primary.condition in ("lost", "detached"):
            return False
        return primary.registry_id != self._context.outbox.local_id

    def _find_first_job_within_deadline(self, now: float) -> JobProxy | None:
        """Return the only job of an UNASSIGNED stream that no worker has failed, unless its answer is nearly due."""
        candidates = self._candidates
        if not self._wait.is_needed or len(candidates.jobs) != 1 or candidates.attempts.awaits_progress:
            return None
        [job] = candidates.jobs
        if not candidates.may_prepare:
            return None
        has_time = job.measure_answer_seconds(now) >= _FIRST_ANSWER_WAIT_SECONDS
        return job if job.condition == "healthy" and has_time else None

    def _advance_first_job(self, job: JobProxy, now: float) -> StartEpoch | None:
        """Nearly every stream starts like this, with nothing to compare, search for or time."""
        due_time = now + _FIRST_ANSWER_WAIT_SECONDS
        self.quiet_until = due_time if job.registry_id == self._context.outbox.local_id else -inf
        if job.is_accepted:
            self.deadline = inf
            return self._promote_candidate(job, State.UNASSIGNED, now)
        self.deadline = due_time
        if not job.is_prepared:
            job.send_prepare(now)
        return None

    def _get_state(self, now: float) -> State:
        primary = self._primary
        if not self._wait.is_needed:
            return State.PAUSED
        if primary is None:
            return State.UNASSIGNED
        if self._is_committing:
            return State.COMMITTING
        state = STATE_BY_CONDITION[primary.condition]
        detached_seconds = primary.measure_condition_seconds(now) if state is State.DETACHED else 0.0
        if detached_seconds >= REATTACHMENT_TIMEOUT_SECONDS / 2:
            # Most workers are back by now. Searching for all of a failed router's streams would swamp the fleet.
            state = State.UNREACHABLE if detached_seconds < REATTACHMENT_TIMEOUT_SECONDS else State.FAILED
        progress_at = self._wait.started_at
        has_detached = primary.detached_at >= progress_at
        deadline = progress_at + (_DETACHED_PROGRESS_TIMEOUT_SECONDS if has_detached else _PROGRESS_TIMEOUT_SECONDS)
        if not primary.has_written:
            deadline = max(deadline, now - primary.measure_overdue_seconds(now))
        if now <= deadline or now < self._min_progress_deadline:
            return State.STARTING if state in (State.SERVING, State.SLOW) and not primary.has_written else state
        slowest_prefill_seconds = compute_prefill_work(self._stream.context_token_count) / MIN_PREFILL_TOKENS_PER_SECOND
        grace_seconds = _BLOCKED_GRACE_SECONDS + (0.0 if primary.has_written else slowest_prefill_seconds)
        is_responsive = state in (State.SERVING, State.SLOW, State.DEPARTING) and not has_detached
        return State.BLOCKED if is_responsive and now < deadline + grace_seconds else State.FAILED

    def _record_new_tokens(self, now: float) -> None:
        if self._stream.next_offset > self._reviewed_offset:
            self._reviewed_offset = self._stream.next_offset
            is_proven = self._primary is not None and self._primary.is_proven
            attempts = self._candidates.attempts
            self._context.penalties.record_progress(attempts, self._reviewed_offset, now, is_writer_proven=is_proven)

    def _record_primary_failure(self, state: State, now: float) -> None:
        """A primary that never wrote is one more failed attempt."""
        primary, stream = self._primary, self._stream
        is_preemptible = stream.has_lent_slot or stream.next_offset == 0
        if primary and state is State.FAILED and primary.is_out_of_contact and is_preemptible:
            primary.assume_preemption()  # The only report of that may have been lost, or gone to an earlier leader.
        if primary and state in (State.BLOCKED, State.FAILED) and not primary.is_failure_recorded:
            if not primary.has_written or primary.refusal == "harmful":
                self._candidates.record_failure(primary, now, has_written=primary.has_written)
            elif primary.refusal == "failed":
                primary.mark_failure_recorded()
                self._candidates.attempts.record_suspect(primary.worker_id, "failed")
            elif state is State.FAILED and primary.condition == "healthy":
                primary.mark_failure_recorded()
                primary.report_timeout("no_progress", now)

    def _needs_competitors(self, now: float) -> bool:
        attempts = self._candidates.attempts
        return self._is_token_late(now) or (attempts.awaits_progress and attempts.count_parallel_jobs() > 1)

    def _is_token_late(self, now: float) -> bool:
        primary, progress_at = self._primary, self._wait.started_at
        if now - progress_at <= _PROGRESS_TIMEOUT_SECONDS:
            return False
        prefill_seconds = compute_prefill_work(self._stream.context_token_count) / _USUAL_PREFILL_TOKENS_PER_SECOND
        expected_at = max(now, primary.predicted_at) if primary and not primary.has_written else now
        return expected_at - progress_at > min(prefill_seconds, _MAX_USUAL_PREFILL_SECONDS)

    def _decodes_early(self, rule: Rule, now: float) -> bool:
        """After failures, early tokens are also the only proof that a candidate works."""
        return rule.decodes_early and (self._context.config.early_decode or self._needs_competitors(now))

    def _select_successor(self, promotion: PromotionRule, now: float) -> JobProxy | None:
        jobs = (
            job
            for job in self._candidates.jobs
            if job.is_accepted and now >= self._get_promotion_time(promotion, job, now)
        )
        return min(jobs, key=lambda job: (not job.has_early_tokens, job.ready_at), default=None)

    def _get_promotion_time(self, promotion: PromotionRule, candidate: JobProxy, now: float) -> float:
        primary, config = self._primary, self._context.config
        if primary is None or promotion is PromotionRule.AT_ONCE:
            return -inf
        if promotion is PromotionRule.NEVER:
            return inf
        if promotion is PromotionRule.AFTER_EARLY_TOKENS:
            return -inf if candidate.has_early_tokens and primary.predict_wait_seconds(now) > _MIN_LEAD_SECONDS else inf
        if promotion is PromotionRule.AFTER_DELAY and not primary.is_suspicion_confirmed(now):
            return inf
        if not config.speculative_standby:
            return -inf
        if promotion is PromotionRule.AFTER_DELAY:
            stall_seconds = self._wait.seconds if primary.has_written else primary.measure_condition_seconds(now)
            factor = _LOSS_FENCE_FACTOR if self._context.directory.is_losing_workers(self._candidates.pool_key) else 1.0
            delay_seconds = factor * config.fence_delay_seconds
            if self._stream.request.is_priority:
                delay_seconds = min(delay_seconds, config.priority_fence_delay_seconds)
            return max(candidate.ready_at, now + delay_seconds - stall_seconds)
        return candidate.ready_at

    def _promote_candidate(self, successor: JobProxy, state: State, now: float) -> StartEpoch:
        """The other candidates continue until the successor's first token."""
        assert successor.report is not None
        cause = self._describe_cause(state)
        if self._primary and not self._primary.has_written and self._primary.refusal != "preempted":
            self._candidates.attempts.record_failure(self._primary.worker_id)
        if self._primary and self._has_full_context_claim:
            self._context.penalties.record_false_report(self._primary.worker_id, "false_length", now)
        self._candidates.remove_job(successor)
        self._candidates.cancel_search()
        self._replaced, self._primary = self._primary, successor
        self._is_committing, self._has_full_context_claim = True, False
        successor.start_epoch()
        return StartEpoch(
            successor.worker_id,
            successor.report.prompt_token_count,
            cause,
            successor.decodes_since or now,
            successor.credential_id,
            successor.secret_id,
            successor.report.cached_token_count,
        )

    def _is_slot_lent(self) -> bool:
        """Whether the stream has no slot because its reader left. Any other loss of a slot is a handoff."""
        if (primary := self._primary) is None:
            return self._has_released_first_slot or self._stream.has_lent_slot
        was_unread = primary.report is not None and primary.report.priority is Priority.UNREAD
        is_lent = was_unread or primary.has_failed_while_unread or self._stream.has_lent_slot
        return primary.refusal == "preempted" and is_lent

    def _describe_cause(self, state: State) -> str:
        primary = self._primary
        if primary is None:
            return "first"
        if primary.refusal == "preempted":
            return "preempted"
        if primary.condition == "healthy":
            return "stalled" if state is State.FAILED else "slow"
        return primary.condition

    def _build_query(self, state: State, priority: Priority, now: float) -> SlotQuery | None:
        """Return what to search for besides the jobs that may still deliver."""
        attempts = self._candidates.attempts
        jobs = self._candidates.list_responsive_jobs(now)
        if self._is_slot_lent():
            priority = Priority.RESUMPTION
        if self._primary and state is State.STARTING:
            jobs.append(self._primary)
        if self._candidates.is_permit_denied or not needs_more_workers(attempts, self._stream.next_offset):
            return None
        if len(jobs) < max(attempts.count_parallel_jobs(), _REFUTING_WORKER_COUNT * self._has_full_context_claim):
            return SlotQuery(priority)
        if self._is_token_late(now):
            # A worker can gain time by claiming to be slow. Whole seconds keep the query unchanged between ticks.
            max_seconds = min(job.predict_wait_seconds(now) for job in jobs) // 2
            if max_seconds >= _MIN_LEAD_SECONDS:
                return SlotQuery(Priority.OPTIONAL, max_seconds)
        return None

    def _is_context_full(self, now: float) -> bool:
        """Routers cannot tokenize. An overstated prompt would cut the answer short, so another worker counts it too.

        That is skipped if the count exceeds the estimate by little beside the answer, or, while no other worker is
        free, if it is possible at a byte per token.
        """
        stream, candidates = self._stream, self._candidates
        token_count = stream.prompt_token_count
        reports = [job.report for job in self._list_jobs() if job.report and job is not self._primary]
        return (
            token_count <= stream.request.prompt_token_estimate + stream.next_offset // 4
            or any(report.prompt_token_count >= token_count for report in reports)
            or (
                candidates.is_search_exhausted(now)
                and not (candidates.jobs if self._may_count_arrive(now) else candidates.list_responsive_jobs(now))
                and token_count <= len(stream.request.generation_request) + stream.next_offset
            )
        )

    def _awaits_prompt_count(self, now: float) -> bool:
        """A worker that understates the prompt would get the primary's pay, so a second must agree if one is free."""
        candidates, primary = self._candidates, self._primary
        if not (primary and self._has_full_context_claim):
            return False
        if sum(job.is_accepted for job in candidates.jobs) >= _REFUTING_WORKER_COUNT:
            return False
        return self._may_count_arrive(now) or not candidates.is_search_exhausted(now)

    def _may_count_arrive(self, now: float) -> bool:
        primary = self._primary
        return primary is not None and primary.measure_condition_seconds(now) < _PROMPT_COUNT_TIMEOUT_SECONDS

    def _get_search_stage(self, now: float) -> SearchStage:
        if not self._candidates.is_search_exhausted(now):
            return SearchStage.OPEN
        has_other_streams = self._context.directory.count_used_slots(self._candidates.pool_key) > 1
        return SearchStage.EXHAUSTED if has_other_streams else SearchStage.IDLE

    def _find_agreed_end(self, stage: SearchStage, now: float) -> EndStream | None:
        attempts, pool_size = self._candidates.attempts, self._pool_size.compute_bound(now)
        has_harmed_pool = stage is SearchStage.TIMED_OUT and attempts.count_grammar_refusals() >= min(pool_size, 2)
        if (attempts.is_harm_confirmed or has_harmed_pool) and self._stream.request.required_capability:
            return EndStream("invalid_prompt")  # Its grammar can fail at any offset.
        verdict = decide_verdict(attempts, stage, self._stream.next_offset, pool_size)
        return verdict and EndStream(verdict, attempts.get_prompt_token_count() if verdict == "invalid_prompt" else 0)

    def _count_search_time(self, rule: Rule, now: float) -> EndStream | None:
        """Only time in which this process ran, and no job was accepted, preparing or awaiting a permit, counts.

        It counts more slowly while peers' answers take longer. See journal/bugs/slow-routers-interrupt-streams.md.
        """
        if not self._wait.is_needed:
            self._counted_at = None
            return None
        if (
            not rule.is_timed
            or self._is_committing
            or not self._stream.is_accepted
            or any(job.is_accepted for job in self._candidates.jobs)
            or self._awaits_lent_slot()
            or (self._candidates.awaits_permit and not self._candidates.jobs)
        ):
            self._search_seconds, self._counted_at = 0.0, None
            return None
        is_waiting = self._candidates.awaits_permit or any(job.is_preparing for job in self._candidates.jobs)
        waited_seconds = self._context.pauses.measure_waited_seconds(now)
        if self._counted_at is not None and not is_waiting:
            self._search_seconds += waited_seconds - self._counted_at
        self._counted_at = waited_seconds
        if self._search_seconds <= REPLACEMENT_TIMEOUT_SECONDS + _SEARCH_SLACK_SECONDS:
            return None
        is_delayed = now < self._candidates.delayed_at + UNDELAYED_SEARCH_SECONDS
        is_delayed |= now < self._context.outbox.worker_waited_at + UNDELAYED_SEARCH_SECONDS
        if is_delayed and self._search_seconds < _MAX_DELAYED_SEARCH_SECONDS:
            return None
        if self._wait.seconds < _MAX_RETURN_WAIT_SECONDS and self._may_worker_be_returning(now):
            return None
        # A leader that has lost its quorum steps down only later, and may be cut off from every free worker.
        is_expired = self._search_seconds - self._stream.get_quorum_silence_seconds() > REPLACEMENT_TIMEOUT_SECONDS
        return self._end_search(now) if is_expired else None

    def _may_worker_be_returning(self, now: float) -> bool:
        """Its report may wait for a late event loop, or it has just reconnected and its tokens are on their way."""
        if (primary := self._primary) is None:
            return False
        is_connected = primary.condition not in ("lost", "detached", "invalid")
        has_reconnected = is_connected and now < primary.detached_at + UNDELAYED_SEARCH_SECONDS
        return has_reconnected or self._context.outbox.max_backlog_seconds > 0

    def _awaits_lent_slot(self) -> bool:
        """A stream whose slot was lent out must not be interrupted for that, so it waits for the next free one."""
        return (
            self._is_slot_lent()
            and not self._candidates.attempts.is_harm_confirmed
            and not self._candidates.is_permit_denied
            and self._candidates.may_get_used_slot()
        )

    def _end_search(self, now: float) -> EndStream | None:
        if end := self._find_agreed_end(SearchStage.TIMED_OUT, now):
            return end
        stream, primary = self._stream, self._primary
        if (
            primary
            and primary.has_failed_while_unread
            and primary.refusal in (None, "unknown_job")
            and self._candidates.may_get_used_slot(primary.worker_id)
        ):
            # The stream lost its slot in its reader's absence, although the worker's connection stayed open.
            primary.send_stop()
            primary.assume_preemption()
            return None
        logger.warning("no replacement was found", extra={"receipt": stream.receipt, "offset": stream.next_offset})
        return EndStream("no_replacement")
