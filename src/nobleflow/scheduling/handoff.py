"""Decides, for one stream, when to prepare a standby, when to fence the worker and when to give up."""

from dataclasses import dataclass
from math import inf
from typing import Protocol

from msgspec.structs import replace

from nobleflow.cluster.lease import LEASE_TIMEOUT_SECONDS
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.config import REATTACHMENT_TIMEOUT_SECONDS, REPLACEMENT_TIMEOUT_SECONDS, SchedulingConfig
from nobleflow.scheduling.messages import (
    Condition,
    JobReport,
    OfferSlot,
    Priority,
    ReleaseJob,
    RenewJob,
    RequestSlot,
    StopJob,
)
from nobleflow.scheduling.search import SlotSearch

_SEARCH_SLACK_SECONDS = 0.2
"""Covers a fast clock, so that an outside observer also measures the full replacement timeout."""
_MAX_COUNTED_INTERVAL_SECONDS = 0.25
_MAX_STALLED_REATTACHMENTS = 5
_MIN_GAIN_SECONDS = 0.1
_MAX_DEMAND_REFUSALS = 3
"""After this many refusals the job is probably invalid, so its search no longer limits admission."""


@dataclass(slots=True)
class JobView:
    """What the leader knows about a job."""

    worker_id: str
    registry_id: ProcessId | None
    condition: Condition
    condition_since: float
    heard_at: float
    connection_number: int = -1
    assigned_connection_number: int = -1
    """The connection for which `AssignJob` was last sent."""
    is_accepted: bool = False
    prefix_token_count: int = 0
    prompt_token_count: int = 0
    assign_at: float = inf
    first_token_at: float = inf
    """As predicted when the slot was offered."""

    def set_condition(self, condition: Condition, now: float) -> None:
        if condition != self.condition and self.condition != "invalid":
            self.condition = condition
            self.condition_since = now

    def apply_report(self, registry_id: ProcessId, report: JobReport, now: float) -> None:
        self.registry_id = registry_id
        self.heard_at = now
        self.connection_number = report.connection_number
        self.is_accepted = report.is_accepted
        self.prefix_token_count = report.prefix_token_count
        self.prompt_token_count = report.prompt_token_count
        self.assign_at = now + report.assign_in_seconds
        self.set_condition(report.condition, now)


class HandoffSubject(Protocol):
    """The stream whose worker is managed."""

    receipt: str

    @property
    def last_token_at(self) -> float | None: ...

    @property
    def committed_epoch(self) -> int: ...

    def is_accepted(self) -> bool:
        """The first search starts before ACCEPT commits, but the client's wait starts only then."""

    def needs_worker(self) -> bool: ...

    def build_slot_request(self, priority: Priority) -> RequestSlot: ...

    def prepare_standby(self, standby: JobView) -> None: ...

    def propose_assignment(self, standby: JobView, cause: str) -> None: ...

    def synchronize_primary(self, primary: JobView, report: JobReport, now: float) -> None: ...

    def is_context_possible(self, report: JobReport) -> bool: ...

    def can_adopt_job(self, report: JobReport) -> bool: ...

    def interrupt(self) -> None: ...


@dataclass(slots=True)
class HandoffContext:
    config: SchedulingConfig
    outbox: Outbox
    search: SlotSearch
    watched: dict["Handoff", None]
    """The streams that need a decision on every timer tick."""


class Handoff:
    __slots__ = (
        "_context",
        "_counted_at",
        "_reattached_at",
        "_refusal_count",
        "_replaced_jobs",
        "_search_priority",
        "_search_seconds",
        "_stalled_reattachment_count",
        "_stream",
        "primary",
        "standby",
    )

    def __init__(self, context: HandoffContext, stream: HandoffSubject, worker_id: str | None, now: float) -> None:
        """`worker_id` holds the last epoch of a stream that was taken over."""
        self._context = context
        self._stream = stream
        self.primary = JobView(worker_id, None, "detached", now, now) if worker_id else None
        self.standby: JobView | None = None
        self._replaced_jobs: dict[str, JobView] = {}
        """Former primaries whose replacement has not committed yet."""
        self._search_priority: Priority | None = None
        self._refusal_count = 0
        """Standbys in a row that were lost before they accepted the job."""
        self._search_seconds = 0.0
        self._counted_at: float | None = None
        self._stalled_reattachment_count = 0
        self._reattached_at = now

    # Events.

    def receive_report(self, registry_id: ProcessId, report: JobReport, now: float) -> None:
        primary, standby = self.primary, self.standby
        if report.epoch > self._stream.committed_epoch:
            return  # A later leader granted that epoch.
        if report.condition not in ("lost", "detached") and not self._stream.is_context_possible(report):
            report = replace(report, condition="invalid")
        if primary and report.worker_id == primary.worker_id and self._stream.can_adopt_job(report):
            if report.connection_number < primary.connection_number:
                return
            if report.connection_number > primary.connection_number:
                self._count_reattachment(primary, now)
            elif primary.condition == "lost":
                return
            primary.apply_report(registry_id, report, now)
            if report.condition not in ("lost", "detached"):
                self._stream.synchronize_primary(primary, report, now)
        elif (
            standby and (report.worker_id, registry_id) == (standby.worker_id, standby.registry_id) and not report.epoch
        ):
            standby.apply_report(registry_id, report, now)
            if registry_id != self._context.outbox.local_id:
                self._context.outbox.send(registry_id, RenewJob(report.receipt, report.worker_id))
        elif replaced := self._replaced_jobs.get(report.worker_id):
            # If the handoff does not commit, the next leader needs this job.
            replaced.registry_id = registry_id
        else:
            self._decline_job(registry_id, report.worker_id, report.epoch)
        self.decide(now)

    def _decline_job(self, registry_id: ProcessId, worker_id: str, epoch: int) -> None:
        """Stop a job that is neither the primary nor the standby."""
        for job in (self.primary, self.standby):
            if job and (job.registry_id, job.worker_id) == (registry_id, worker_id) and not epoch:
                return  # A late duplicate of a message about that very job.
        self._context.outbox.send(registry_id, StopJob(self._stream.receipt, worker_id, epoch))

    def reject_primary(self, now: float) -> None:
        assert self.primary is not None
        self.primary.set_condition("invalid", now)
        self.decide(now)

    def handle_link_reset(self, process_id: ProcessId, now: float) -> None:
        for job in (self.primary, self.standby):
            if job and job.registry_id == process_id and job.condition != "lost":
                job.set_condition("detached", now)
                self.decide(now)

    def handle_stall(self, now: float) -> None:
        """This process did not run for a while, so the wait for a re-attachment starts again."""
        for job in (self.primary, self.standby):
            if job:
                job.heard_at = job.condition_since = now

    def check_leases(self, read_at: float, now: float) -> None:
        for job in (self.primary, self.standby):
            is_remote = job and job.registry_id != self._context.outbox.local_id
            if job and is_remote and read_at - job.heard_at > LEASE_TIMEOUT_SECONDS and job.condition != "lost":
                job.set_condition("detached", now)
                self.decide(now)

    def list_replaced_worker_ids(self) -> list[str]:
        return list(self._replaced_jobs)

    def stop_replaced_job(self, worker_id: str) -> None:
        self._stop_job(self._replaced_jobs.pop(worker_id))

    def stop_jobs(self) -> None:
        """The stream's end has committed."""
        self._cancel_replacement()
        if self.primary:
            self._stop_job(self.primary)
            self.primary = None

    def release_jobs(self) -> None:
        """This process no longer leads the stream. The primary will look for the next leader."""
        self._cancel_replacement()
        for job in (self.primary, *self._replaced_jobs.values()):
            if job and job.registry_id is not None:
                self._context.outbox.send(job.registry_id, ReleaseJob(self._stream.receipt, job.worker_id))

    def _stop_job(self, job: JobView) -> None:
        if job.registry_id is not None:
            message = StopJob(
                self._stream.receipt, job.worker_id, self._stream.committed_epoch, job.condition == "invalid"
            )
            self._context.outbox.send(job.registry_id, message)

    # The search's callbacks.

    def build_slot_request(self) -> RequestSlot:
        assert self._search_priority is not None
        return self._stream.build_slot_request(self._search_priority)

    def use_slot(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        """Start the prefill at once, and only then look for a quicker worker, so that looking costs no time."""
        config = self._context.config
        is_slow = offer.first_token_seconds > config.comparison_threshold_seconds
        if is_slow and config.predictive_handoff and self._search_priority == Priority.HANDOFF:
            max_seconds = offer.first_token_seconds - _MIN_GAIN_SECONDS
            request = replace(self.build_slot_request(), max_first_token_seconds=max_seconds)
            self._context.search.request_quicker_slots(request)
        self._search_priority = None
        self._start_standby(registry_id, offer, now)

    def receive_extra_offer(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        """Exchange the standby for a quicker one, or give the slot back."""
        assert offer.worker_id is not None
        standby = self.standby
        if (
            standby
            and now + offer.first_token_seconds + _MIN_GAIN_SECONDS / 2 < standby.first_token_at
            and offer.worker_id != standby.worker_id
            and offer.worker_id not in self._stream.build_slot_request(Priority.HANDOFF).excluded_worker_ids
        ):
            self._drop_standby()
            self._start_standby(registry_id, offer, now)
        else:
            self._decline_job(registry_id, offer.worker_id, 0)

    def _start_standby(self, registry_id: ProcessId, offer: OfferSlot, now: float) -> None:
        assert offer.worker_id is not None
        self.standby = JobView(offer.worker_id, registry_id, "healthy", now, now)
        self.standby.first_token_at = now + offer.first_token_seconds
        self._stream.prepare_standby(self.standby)

    # The policy.

    def decide(self, now: float) -> None:
        primary = self.primary
        if not self._stream.needs_worker() or (primary and primary.condition == "healthy"):
            self._cancel_replacement()
            return
        self._context.watched[self] = None
        if primary and primary.condition == "detached" and now < primary.condition_since + REATTACHMENT_TIMEOUT_SECONDS:
            return
        if self.standby and self.standby.condition != "healthy":
            self._refusal_count += self.standby.condition == "lost" and not self.standby.is_accepted
            self._drop_standby()
        standby = self.standby
        if standby and standby.is_accepted:
            self._search_seconds, self._counted_at, self._refusal_count = 0.0, None, 0
            if now >= self._compute_fence_time(standby):
                self.primary, self.standby = standby, None
                self._stalled_reattachment_count = 0
                self._context.watched.pop(self)
                if primary:
                    self._replaced_jobs[primary.worker_id] = primary
                self._stream.propose_assignment(standby, primary.condition if primary else "first")
            return
        if standby is None and (priority := self._get_priority()) != self._search_priority:
            self._search_priority = priority
            self._context.search.start_search(self, now, is_demand=self._refusal_count < _MAX_DEMAND_REFUSALS)
        self._count_search_time(now)

    def _get_priority(self) -> Priority:
        if self.primary is None:
            return Priority.FIRST_WORKER
        return Priority.OPTIONAL if self.primary.condition == "slow" else Priority.HANDOFF

    def _compute_fence_time(self, standby: JobView) -> float:
        """A worker that may still deliver keeps its epoch, and so its pay, until the standby is about to be ready."""
        primary, config = self.primary, self._context.config
        if primary is None or not config.speculative_standby:
            return -inf
        match primary.condition:
            case "slow" | "notice":
                return standby.assign_at
            case "silent" | "overdue":
                stalled_since = self._stream.last_token_at or primary.condition_since
                return max(standby.assign_at, stalled_since + config.fence_delay_seconds)
            case _:
                return -inf

    def _count_search_time(self, now: float) -> None:
        """Only time in which this process ran and the stream had no working worker counts toward an interruption."""
        if not self._stream.is_accepted() or (self.primary and self.primary.condition in ("slow", "notice")):
            self._search_seconds, self._counted_at = 0.0, None
            return
        if self._counted_at is not None:
            self._search_seconds += min(now - self._counted_at, _MAX_COUNTED_INTERVAL_SECONDS)
        self._counted_at = now
        if self._search_seconds > REPLACEMENT_TIMEOUT_SECONDS + _SEARCH_SLACK_SECONDS:
            self._stream.interrupt()

    def _count_reattachment(self, primary: JobView, now: float) -> None:
        """Each connection restarts the progress deadline, so a worker could otherwise hold a stream for ever."""
        has_progressed = (self._stream.last_token_at or -inf) > self._reattached_at
        self._reattached_at = now
        if has_progressed or not self._stream.needs_worker():
            self._stalled_reattachment_count = 0
            return
        self._stalled_reattachment_count += 1
        if self._stalled_reattachment_count > _MAX_STALLED_REATTACHMENTS:
            primary.set_condition("invalid", now)

    def _drop_standby(self) -> None:
        assert self.standby is not None
        self._stop_job(self.standby)
        self.standby = None

    def _cancel_replacement(self) -> None:
        if self.standby:
            self._drop_standby()
        if self._search_priority is not None:
            self._search_priority = None
            self._context.search.cancel_search(self._stream.receipt)
        self._search_seconds, self._counted_at = 0.0, None
        self._context.watched.pop(self, None)
