"""Divides each stream's first token, answer and longest stall into consecutive phases, and computes their limits.

A limit is what the stream would have taken with routers that need no time, and with its worker to itself.
"""

from collections import defaultdict
from itertools import accumulate, pairwise
from typing import NamedTuple

from nobleflow.bench import history
from nobleflow.bench.report.attribution import StreamHistory
from nobleflow.bench.report.samples import compute_added_latencies
from nobleflow.worker.simulated import get_prefill_seconds

FAILOVER_SECONDS = 1.0
"""A stall that starts later than this after a router's fault is not its failover."""


class Row(NamedTuple):
    phases: dict[str, float]
    limit_seconds: float
    router_id: str
    cause: str
    recovery_seconds: float | None = None
    """From the start of the fault to the end of the stall."""


def divide_interval(start_time, end_times):
    """Return the duration of each phase. One that ended before its predecessor overlapped it, and takes no time."""
    *_, end_time = end_times.values()
    times = accumulate((min(time, end_time) for time in end_times.values()), max, initial=start_time)
    return dict(zip(end_times, (later - earlier for earlier, later in pairwise(times)), strict=True))


def divide_first_token(request, job, worker, response):
    end_times = {
        "connect (injected round trips)": request.responses[0].sent_at,
        "redirects and retries": response.sent_at,
        "admission, until the worker has the prompt": job.prepared_at,
        "worker: queue and prefill": job.first_token_at,
        "report, journal and write": response.first_token_at,
        "to the client (injected)": response.first_token_at + request.rtt_seconds / 2,
    }
    cached_count = job.cache_use.token_count if job.cache_use else 0
    prefill_seconds = get_prefill_seconds(request.prompt_token_count - cached_count, worker.prefill_tokens_per_second)
    network_seconds = 3 * request.rtt_seconds + worker.rtt_seconds
    phases = divide_interval(request.scheduled_at, end_times)
    return Row(phases, network_seconds + prefill_seconds, response.router_id, worker.class_name)


def divide_answer(request, first_token, job, worker, end):
    first_token_time = request.scheduled_at + sum(first_token.phases.values())
    end_times = {
        "first token": first_token_time,
        "worker: decoding, with any handoff": job.finished_at + request.rtt_seconds / 2,
        "report, journal and end marker": end.received_at + request.rtt_seconds / 2,
    }
    limit_seconds = first_token.limit_seconds + end.token_count / worker.decode_tokens_per_second
    return first_token._replace(phases=divide_interval(request.scheduled_at, end_times), limit_seconds=limit_seconds)


def divide_handoff(request, job, worker, fault, router_id):
    """The limit has a ready standby and detection without delay: one round trip to the replacement."""
    assigned_at = job.assigns[0].received_at
    is_standby = job.prepared_at < fault.started_at
    end_times = {
        "before the fault": fault.started_at,
        "detection and search, until a worker has the prefix": job.prepared_at,
        "worker: queue and prefill": job.first_token_at,
        "until it has the epoch": assigned_at,
        "report, journal and write": request.stall_ended_at,
    }
    phases = divide_interval(request.stall_ended_at - request.stall_seconds, end_times)
    cause = f"{fault.variant}, {'standby' if is_standby else 'no standby'}"
    return Row(phases, worker.rtt_seconds, router_id, cause, request.stall_ended_at - fault.started_at)


def divide_router_failover(request, jobs, workers, fault):
    """The limit is the client's: it sees the reset, and makes a TLS connection to another router."""
    started_at, ended_at = request.stall_ended_at - request.stall_seconds, request.stall_ended_at
    responses = [response for response in request.responses if started_at < response.sent_at < ended_at]
    winner = next((response for response in responses if response.spans), None)
    session_times = [session.opened_at for job in jobs for session in workers[job.worker_id].sessions]
    handoffs = [job for job in jobs if started_at < job.assigns[0].received_at < ended_at and job.first_token_at]
    end_times = {
        "before the fault": fault.started_at,
        "client: first reconnection": responses[0].sent_at if responses else started_at,
        "client: further attempts": winner.sent_at if winner else started_at,
        "worker: reconnection": max((time for time in session_times if time < ended_at), default=started_at),
        "until a replacement has the epoch": handoffs[-1].assigns[0].received_at if handoffs else started_at,
        "replacement: prefill": handoffs[-1].first_token_at if handoffs else started_at,
        "routers: takeover, journal and write": ended_at,
    }
    cause = f"{'new' if winner else 'same'} connection, {'new' if handoffs else 'same'} worker"
    router_id = (winner or request.responses[0]).router_id
    limit_seconds = 3 * request.rtt_seconds if winner else 0.0
    return Row(divide_interval(started_at, end_times), limit_seconds, router_id, cause, ended_at - fault.started_at)


def divide_stall(receipt, request, jobs, workers, faults, router_id):
    started_at, ended_at = request.stall_ended_at - request.stall_seconds, request.stall_ended_at
    node_faults = faults.list_node_faults(receipt, request, jobs)
    worker_faults = [fault for job in jobs for fault in faults.list_job_faults(job)]
    for fault in node_faults:
        if fault.kind.startswith("router_") and started_at < fault.ended_at and fault.started_at < ended_at:
            row = divide_router_failover(request, jobs, workers, fault)
            if started_at < fault.started_at + FAILOVER_SECONDS:
                yield f"Stall, {fault.name}", row
            else:
                yield f"Stall, later in {fault.name}", row._replace(recovery_seconds=None)
    for lost_job, job in pairwise(jobs):
        if job.first_token_at is not None and started_at - 0.5 < job.assigns[0].received_at < ended_at:
            for fault in faults.list_job_faults(lost_job):
                if fault.kind == "worker_drop" and lost_job.prepared_at < fault.started_at:
                    yield f"Stall, {fault.name}", divide_handoff(request, job, workers[job.worker_id], fault, router_id)
    if not node_faults and not worker_faults:
        limit_seconds = 1 / workers[jobs[0].worker_id].decode_tokens_per_second
        cause = "one worker" if len(jobs) == 1 else "handed off"
        yield "Stall, unaffected", Row({"stall": request.stall_seconds}, limit_seconds, router_id, cause)


def divide_stream(receipt, stream, workers, faults):
    request, jobs = stream.request, stream.list_assigned_jobs()
    response = next((response for response in request.responses if response.spans), None)
    first_job = next((job for job in reversed(jobs) if not job.prefix and job.first_token_at is not None), None)
    if response is None or first_job is None:
        return
    worker = workers[first_job.worker_id]
    first_token = divide_first_token(request, first_job, worker, response)
    yield "First token", first_token
    end = next((response.end for response in request.responses if response.end), None)
    if end is not None and jobs[-1].finished_at is not None:
        yield "Answer", divide_answer(request, first_token, jobs[-1], worker, end)
    if request.arrival_times is not None:
        cause = "local worker" if faults.find_router_id(first_job) == response.router_id else "relayed"
        for seconds in compute_added_latencies(request.arrival_times, jobs).tolist():
            yield "Sampled tokens", Row({"added latency": seconds}, 0.0, response.router_id, cause)
    if request.stall_ended_at:
        yield from divide_stall(receipt, request, jobs, workers, faults, response.router_id)


def collect_rows(directory, run, faults, workers, partition_index):
    """Return a table's name and a row for the measured streams whose clients simply read."""
    streams = defaultdict(StreamHistory)
    for record in history.read_stream_records(directory, partition_index):
        if isinstance(record, history.JobRecord):
            streams[record.receipt].jobs.append(record)
        elif isinstance(record, history.RequestRecord) and record.behaviour == "normal" and not record.flood_name:
            streams[record.get_receipt()].request = record
    return [
        row
        for receipt, stream in streams.items()
        if receipt and stream.request and stream.request.scheduled_at >= run.warmup_seconds
        for row in divide_stream(receipt, stream, workers, faults)
    ]
