"""Promise 2: keepalives, end markers and the limits on interruption."""

from http import HTTPStatus
from typing import NamedTuple

from nobleflow.bench.checker.delivery import describe_response
from nobleflow.bench.checker.stream import CLOCK_TOLERANCE_SECONDS, StreamHistory, get_end_offset, get_job_epoch
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import EndMarker, JobRecord, ResponseRecord

KEEPALIVE_SECONDS = 1.0
MIN_SEARCH_SECONDS = 10.0
MAX_SEARCH_SECONDS = 15.0
DELIVERY_TOLERANCE_SECONDS = 0.25
"""For the path from a router's decision to the client's socket."""
READER_LOSS_TOLERANCE_SECONDS = 15.0
"""A router can lose its reader this long before the client notices."""


class Search(NamedTuple):
    """An interval in which a healthy cluster looked for a worker and found none."""

    receipt: str
    start_time: float
    end_time: float
    contacted_worker_ids: list[str]


def check_termination(stream: StreamHistory, timeline: Timeline, resume_window_seconds: float) -> None:
    for response in stream.responses:
        _check_keepalives(stream, response, timeline)
    _check_replacement_deadlines(stream, timeline)
    end = stream.end
    # A slow reader can need longer than the drain.
    expects_end = stream.request.behaviour not in ("abandon", "slow")
    is_client_without_end = expects_end and not any(response.end for response in stream.request.responses)
    if is_client_without_end or (end is None and not _has_expired(stream)):
        stream.report("no_end_marker", "the client saw neither a done nor an interrupted marker")
    if end is None:
        return
    markers = {(r.end.event, r.end.reason, r.end.token_count) for r in stream.responses if r.end}
    if len(markers) > 1:
        stream.report("conflicting_end_markers", f"readers saw {sorted(markers)}")
    if not _is_reason_true(stream, end, resume_window_seconds):
        stream.report("wrong_end_reason", f"nothing in the history justifies {end}")
    if end.event == "interrupted":
        _check_search_duration(stream, end, timeline)


def find_failed_search(stream: StreamHistory, timeline: Timeline) -> Search | None:
    """Return the search before an interruption, if a reader timed it and no router fault disturbed it."""
    end = stream.end
    if end is None or end.event != "interrupted":
        return None
    start_time = end.received_at - MIN_SEARCH_SECONDS
    if timeline.has_router_fault(start_time, end.received_at) or not stream.has_reader(start_time, end.received_at):
        return None
    return Search(stream.receipt, start_time, end.received_at, [job.worker_id for job in stream.jobs])


def _has_expired(stream: StreamHistory) -> bool:
    """In a long run, an abandoned stream's retention ends before the final reads, so nobody sees its end marker."""
    readback = stream.read.readback if stream.read else None
    return readback is not None and readback.status == HTTPStatus.GONE and not stream.is_retained(readback.closed_at)


def _check_keepalives(stream: StreamHistory, response: ResponseRecord, timeline: Timeline) -> None:
    silence_seconds, end_time = response.longest_silence_seconds, response.longest_silence_ended_at
    if response.method == "resume" and response.outcome == "idle_timeout" and not response.status:
        silence_seconds, end_time = response.closed_at - response.sent_at, response.closed_at
    excess_seconds = silence_seconds - KEEPALIVE_SECONDS - DELIVERY_TOLERANCE_SECONDS
    start_time = end_time - silence_seconds
    if (
        excess_seconds > 0
        and excess_seconds > timeline.get_load_lag(start_time, end_time)
        and not timeline.has_fault_on(response.router_id, start_time, end_time)
    ):
        message = f"{describe_response(response)} received nothing from {start_time:.3f} s to {end_time:.3f} s"
        stream.report("silence", message, response, start_time)


def _is_reason_true(stream: StreamHistory, end: EndMarker, resume_window_seconds: float) -> bool:
    match end.event, end.reason:
        case "interrupted", "no_replacement":
            return True
        case "done", "length":
            return end.token_count == stream.request.max_tokens
        case "done", "stop":
            job = stream.epochs[-1].job if stream.epochs else None
            return bool(job and job.finish_reason == "stop" and get_end_offset(job) == end.token_count)
        case "done", "invalid_prompt":
            return len({job.worker_id for job in stream.jobs if job.refusal == "invalid_prompt"}) > 1
        case "done", "cancelled":
            return any(cancel.sent_at <= end.received_at + CLOCK_TOLERANCE_SECONDS for cancel in stream.cancels)
        case "done", "abandoned":
            tolerance_seconds = min(READER_LOSS_TOLERANCE_SECONDS, resume_window_seconds / 2)
            return _get_longest_absence(stream, end) >= resume_window_seconds - tolerance_seconds
    return False


def _get_longest_absence(stream: StreamHistory, end: EndMarker) -> float:
    readers = sorted((r.sent_at, r.closed_at) for r in stream.responses if r.status == HTTPStatus.OK)
    absence_seconds, attached_until = 0.0, stream.requested_at
    for start_time, end_time in readers:
        if start_time <= end.received_at:
            absence_seconds = max(absence_seconds, start_time - attached_until)
            attached_until = max(attached_until, end_time)
    return absence_seconds


def _check_search_duration(stream: StreamHistory, end: EndMarker, timeline: Timeline) -> None:
    """Each event below precedes the start of the last search, and the end marker follows its end."""
    events = [(stream.requested_at, "the request")]
    for job in stream.jobs:
        if job.accepted_at is None:
            continue
        # An acceptance counts even without an assignment, if it surely reached the leader in time.
        if job.assigns or (
            job.accepted_at < end.received_at - 2.0
            and stream.has_reader(job.accepted_at, end.received_at)
            and not timeline.has_router_fault(job.accepted_at, end.received_at)
            and not timeline.has_fault_on(job.worker_id, job.accepted_at, end.received_at)
        ):
            events.append((job.accepted_at, f"{job.worker_id} accepted"))
    for response in stream.request.responses:
        time = response.last_token_at
        if time and stream.has_reader(time - 1.0, time) and not timeline.has_router_fault(time - 1.0, time):
            lag_seconds = timeline.get_load_lag(time, time)
            events.append((time - DELIVERY_TOLERANCE_SECONDS - lag_seconds, "the last token"))
    time, description = max(events)
    if end.received_at - time < MIN_SEARCH_SECONDS - CLOCK_TOLERANCE_SECONDS:
        stream.report("early_interruption", f"interrupted only {end.received_at - time:.2f} s after {description}")


def _check_replacement_deadlines(stream: StreamHistory, timeline: Timeline) -> None:
    losses = [(job.lost_at, get_job_epoch(job)) for job in stream.jobs if job.lost_at is not None]
    for loss_time, lost_epoch in [(stream.accepted_at, 0), *losses]:
        deadline = loss_time + MAX_SEARCH_SECONDS
        if any(_can_continue(job, lost_epoch, loss_time, deadline) for job in stream.jobs):
            continue
        late_time = deadline + DELIVERY_TOLERANCE_SECONDS + timeline.get_load_lag(loss_time, deadline)
        if stream.has_reader(loss_time, late_time) and not timeline.has_router_fault(loss_time, late_time):
            stream.report("late_interruption", f"without a worker from {loss_time:.3f} s, still open 15 s later")


def _can_continue(job: JobRecord, lost_epoch: int, loss_time: float, deadline: float) -> bool:
    """Return whether `job` was accepted by `deadline`, and was neither lost nor replaced by `loss_time`."""
    return (
        job.accepted_at is not None
        and job.accepted_at <= deadline
        and not 0 < get_job_epoch(job) <= lost_epoch
        and all(time is None or time > loss_time for time in (job.lost_at, job.stopped_at, job.removed_at))
    )
