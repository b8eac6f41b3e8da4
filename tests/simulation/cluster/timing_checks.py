"""Checks that compare when a worker generated each token with when clients were connected and received it."""

from bisect import bisect_left
from itertools import accumulate, pairwise
from math import inf
from typing import NamedTuple

from nobleflow.streams.leader import subscriptions
from nobleflow.worker.simulated import BATCH_COST_RATIO
from tests.simulation.cluster.events import START_MONOTONIC_TIME
from tests.simulation.cluster.fault_log import LEDGER, ROUTERS
from tests.simulation.cluster.responses import ChatResponse, NativeResponse, ResponsesApiResponse
from tests.simulation.cluster.routers import GRAMMAR_PROCESS_SECONDS
from tests.simulation.cluster.stream_checks import find_author
from tests.simulation.cluster.workers import MAX_JITTER_SECONDS, Worker

RECOVERY_SECONDS = 4.0
"""The time after a fault, or after a worker's move to another router, in which no latency is expected."""
ATTACHMENT_SECONDS = 0.5
"""The time in which a new reader gets the tokens that waited at the worker, beyond that worker's round trip."""
EXTENSION_SECONDS = 0.5
"""The time in which the result of a reservation's extension reaches the leader and its journal."""
TICK_SHARES = (1.1, 1.1, 0.0, 0.35)
"""The waits of a token: for a flush of its worker's process and of its leader, and for each of two writes."""
COMMIT_SECONDS = 0.008
"""Two disk writes and up to four messages between routers."""
MAX_ADDED_SECONDS = 0.135
"""The latency that batching may add while no CPU is nearly full, whatever the product's defaults are."""
MAX_FLUSH_INTERVAL_SECONDS = 0.06
MAX_TOKEN_HOLD_SECONDS = 0.1
"""Larger settings than these two do not raise the latency limit, so a larger default fails the check."""
SLOW_STEP_SECONDS = 0.1
"""A worker whose steps take longer when all its slots are used may be replaced, although it has no fault."""
READER_LEASE_SECONDS = 2.5
"""How much later than the reader's process a remote leader may notice that the reader has left."""


class Emission(NamedTuple):
    worker: Worker
    time: float
    """When the token was generated, or the worker got its assignment if that was later."""
    is_assigned: bool
    """False for an early token whose assignment never reached the worker."""


def check_latency(cluster, stream, limit_seconds=inf):
    """Every token that no fault delayed must arrive within the configured batching. Return how many were checked."""
    config = cluster.config
    flush_seconds = min(config.max_flush_interval_seconds, MAX_FLUSH_INTERVAL_SECONDS)
    hold_seconds = min(config.max_token_hold_seconds, MAX_TOKEN_HOLD_SECONDS)
    tick_seconds = sum(max(share * flush_seconds, cluster.min_flush_seconds) for share in TICK_SHARES)
    max_added_seconds = min(hold_seconds + tick_seconds + COMMIT_SECONDS, limit_seconds)
    if stream.request.constraint:  # Its tokens wait for their verdict, and then for the leader's next flush.
        max_added_seconds += GRAMMAR_PROCESS_SECONDS + max(TICK_SHARES[1] * flush_seconds, cluster.min_flush_seconds)
    emissions, checked_count = list_emissions(cluster, stream), 0
    for response in stream.list_responses():
        for offset, arrived_at in _list_arrivals(stream, response):
            worker, emitted_at, is_assigned = emissions[offset]
            deadline = emitted_at + worker.round_trip_seconds / 2 + MAX_JITTER_SECONDS + max_added_seconds
            # Tokens wait at the worker only while the stream has no reader, and the response that created it is one.
            if len(stream.clients) > 1 or response is not stream.clients[0].responses[0]:
                # A long backlog is replayed one part in each tick, and a seed can make the parts tiny.
                replay_seconds = offset // subscriptions._BACKLOG_TOKENS * config.max_flush_interval_seconds
                attached_at = response.started_at + worker.round_trip_seconds + ATTACHMENT_SECONDS
                deadline = max(deadline, attached_at + replay_seconds)
            if reserved_at := _find_end_of_credit_wait(cluster, stream, offset):
                deadline = max(deadline, reserved_at + worker.round_trip_seconds + ATTACHMENT_SECONDS)
            calm_since = emitted_at - RECOVERY_SECONDS
            if (
                is_assigned
                and deadline < min(response.closed_at, response.paused_at)
                and not cluster.fault_log.has_fault((ROUTERS, worker), calm_since, deadline)
                and not (
                    cluster.fault_log.has_fault((LEDGER,), calm_since, deadline)
                    and _has_faulty_extension(cluster, stream, offset)
                )
                and not any(calm_since < time < deadline for time in worker.dial_times[1:])
            ):
                latency_seconds = arrived_at - emitted_at
                assert arrived_at <= deadline, f"{stream.receipt}: {offset=}, {emitted_at=}, {latency_seconds=}"
                checked_count += 1
    return checked_count


def check_billing_follows_reader(cluster, stream):
    """No token is charged that was generated after the last connection had been closed, reset or lost in a crash."""
    if stream.request.is_background or not stream.token_ids:
        return
    emitted_at = list_emissions(cluster, stream)[-1].time
    closed_at = max(_get_detection_time(response) for client in stream.clients for response in client.responses)
    assert emitted_at <= closed_at + READER_LEASE_SECONDS, f"{stream.receipt}: {emitted_at=} is after {closed_at=}"


def check_waiting_reader_is_not_billed(cluster, stream):
    """While a reader gets only keepalives, its worker's tokens do not pile up to be charged after it has left."""
    responses = [response for response in stream.list_responses() if response.is_event_stream]
    if stream.request.is_background or not responses or not all(isinstance(r, NativeResponse) for r in responses):
        return
    last = max(responses, key=lambda response: response.closed_at)
    times = [
        emission.time
        for emission in list_emissions(cluster, stream)[max(response.cursor for response in responses) + 1 :]
        if last.started_at < emission.time < min(last.closed_at, last.paused_at, last.process.killed_at)
        and not cluster.fault_log.has_fault([emission.worker])
    ]
    assert not times or times[-1] - times[0] <= READER_LEASE_SECONDS, f"{stream.receipt}: {len(times)} piled up"


def check_unreceived_is_free(cluster, stream):
    """A caller that got neither text nor a receipt pays nothing.

    The exception is a connection that ends between the event that decides the charge and its commit.
    """
    request = stream.request
    if not stream.token_ids or stream.list_responses() or (request.is_background and request.has_key):
        return
    description = f"{stream.receipt} reached no client, but is charged {len(stream.token_ids)} for {request}"
    emission_times = [emission.time for emission in list_emissions(cluster, stream)]
    if request.is_background:
        decided_at = cluster.ledger.reservation_times[stream.receipt]
    elif request.is_streaming:
        decided_at = emission_times[0]
    else:
        assert stream.end.reason in ("stop", "length"), description
        decided_at = emission_times[-1]
    closed_at = max(
        _get_detection_time(response)
        for client in stream.clients
        for retry_count, response in enumerate(client.responses)
        if request.get_attempt_key_id(retry_count) == cluster.ledger.key_ids[stream.receipt]
    )
    may_be_remote = request.has_key or cluster.fault_log.has_fault([ROUTERS], end_time=decided_at)
    assert decided_at <= closed_at + READER_LEASE_SECONDS * may_be_remote, description


def check_interruption_has_cause(cluster, stream):
    """Acceptance is a promise of capacity, so only a fault of a worker or a router can lead to an interruption."""
    if stream.end.is_interrupted:
        assert cluster.fault_log.has_fault([ROUTERS, *cluster.workers]), f"{stream.receipt}: too many were accepted"


def check_handoffs_have_causes(cluster, stream):
    """A handoff costs a volunteer the stream's pay, so a correct worker must keep its epoch.

    Before its first token it has earned nothing, and a quicker worker may overtake it.
    """
    for replaced, assignment in pairwise(stream.summary.assignments):
        worker = cluster.get_worker(replaced.worker_id)
        step_seconds = (
            1 + BATCH_COST_RATIO * (worker.profile.slot_count - 1)
        ) / worker.profile.decode_tokens_per_second
        is_slow = assignment.cause == "slow" and step_seconds > SLOW_STEP_SECONDS
        if is_slow or assignment.cause == "preempted":
            continue
        scopes = [worker]
        if assignment.cause not in ("lost", "invalid", "notice"):
            if assignment.start_offset == replaced.start_offset:
                continue
            scopes.append(ROUTERS)
        assert cluster.fault_log.has_fault(scopes), (
            f"{stream.receipt}: {assignment} replaces {replaced.worker_id}, which had no fault"
        )


def list_emissions(cluster, stream):
    """Return one for each token."""
    emissions = []
    for assignment, end_offset in stream.list_epochs():
        worker = cluster.get_worker(assignment.worker_id)
        if token_count := end_offset - assignment.start_offset:
            job = find_author(cluster, stream, assignment, end_offset)
            [state] = [state for state in worker.simulated_jobs if state.job is job]
            times = [max(time, state.assigned_at or 0) for time in state.emit_times[:token_count]]
            emissions += [Emission(worker, time - START_MONOTONIC_TIME, bool(job.epoch)) for time in times]
    return emissions


def _find_end_of_credit_wait(cluster, stream, offset):
    """Return when the token at `offset` was reserved, if other streams' reservations have held the answer up."""
    ledger = cluster.ledger
    if any(receipt == stream.receipt and count <= offset for receipt, count in ledger.blocked_extensions):
        return next(time for time, offsets in ledger.extensions[stream.receipt] if offset in offsets)
    return None


def _has_faulty_extension(cluster, stream, offset):
    """Return whether an extension reserved the token at `offset`, and a fault may have delayed or lost its result."""
    return any(
        offset in offsets
        and cluster.fault_log.has_fault((LEDGER, ROUTERS), time - RECOVERY_SECONDS, time + EXTENSION_SECONDS)
        for time, offsets in cluster.ledger.extensions.get(stream.receipt, ())
    )


def _list_arrivals(stream, response):
    """Yield the offset and the arrival time of each token that `response` should show. The time may be infinite."""
    if not response.is_event_stream or (stream.request.stop and not isinstance(response, NativeResponse)):
        return
    # A position counts tokens from `first_offset`, or for a chat completion characters.
    first_offset = response.start_cursor + 1
    if isinstance(response, ResponsesApiResponse):
        first_offset = max(first_offset - response.FIRST_DELTA_NUMBER, 0)
    measure = len if isinstance(response, ChatResponse) else lambda text: 1
    received_positions = [0, *accumulate(map(measure, response.texts))]
    positions = [received_positions[text_count] for _, text_count in response.arrivals]
    for offset, position in enumerate(accumulate(map(measure, stream.texts[first_offset:])), first_offset):
        if stream.texts[offset]:
            index = bisect_left(positions, position)
            yield offset, response.arrivals[index][0] if index < len(positions) else inf


def _get_detection_time(response):
    """Return when the response's router knew that it was closed, or stopped."""
    return min(response.transport.closed_at, response.process.killed_at)
