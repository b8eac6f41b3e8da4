"""Reduces one partition of a history to samples and counts. docs/benchmarking.md defines each figure."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from nobleflow.bench.history import (
    FINGERPRINT_BYTES,
    ArrivalTimes,
    FaultRecord,
    JobRecord,
    RequestRecord,
    RunRecord,
    StreamRead,
    read_stream_records,
)
from nobleflow.bench.report.attribution import FaultIndex, StreamHistory, get_job_end_time, select_stall_faults
from nobleflow.bench.workload import UNAFFECTED
from nobleflow.protocol.errors import REDIRECT_CODE

NO_FAULT = "none"
RECOVERY_SECONDS = 5.0
"""A handoff up to this long after the end of a router fault is held against that fault."""


@dataclass(slots=True)
class Stall:
    seconds: float
    ended_at: float
    receipt: str


@dataclass
class Samples:
    counts: Counter[str] = field(default_factory=Counter)
    rejections: Counter[str] = field(default_factory=Counter)
    flood_outcomes: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By flood name and `accepted` or the error code."""
    handoffs_by_fault: Counter[str] = field(default_factory=Counter)
    held_worker_counts: Counter[str] = field(default_factory=Counter)
    """By router fault: the affected streams that had a healthy worker when it began."""
    kept_worker_counts: Counter[str] = field(default_factory=Counter)
    stalls: defaultdict[str, list[Stall]] = field(default_factory=lambda: defaultdict(list))
    priority_stalls: defaultdict[str, list[Stall]] = field(default_factory=lambda: defaultdict(list))
    first_token_seconds: list[float] = field(default_factory=list)
    later_turn_first_token_seconds: list[float] = field(default_factory=list)
    added_latencies: list[NDArray[np.float64]] = field(default_factory=list)
    acceptance_times: list[float] = field(default_factory=list)
    rejection_times: list[float] = field(default_factory=list)
    handoff_times: list[float] = field(default_factory=list)
    stream_seconds: float = 0.0
    """The total duration of the streams that `counts["completed_streams"]` counts."""
    worker_seconds: float = 0.0
    useful_worker_seconds: float = 0.0
    prefill_seconds: float = 0.0
    copy_seconds: float = 0.0

    def merge(self, other: "Samples") -> None:
        for name, value in vars(other).items():
            total = getattr(self, name)
            if isinstance(value, defaultdict):
                for fault_name, stalls in value.items():
                    total[fault_name] += stalls
            else:
                total += value
                setattr(self, name, total)


def collect_samples(directory: Path, run: RunRecord, faults: FaultIndex, partition_index: int) -> Samples:
    samples = Samples()
    streams: defaultdict[str, StreamHistory] = defaultdict(StreamHistory)
    for record in read_stream_records(directory, partition_index):
        if isinstance(record, JobRecord):
            streams[record.receipt].jobs.append(record)
        elif isinstance(record, StreamRead):
            streams[record.receipt].read = record
        elif isinstance(record, RequestRecord):
            if record.flood_name is not None:
                outcome = "accepted" if record.get_receipt() else _get_rejection_code(record)
                samples.flood_outcomes[record.flood_name, outcome] += 1
            elif receipt := record.get_receipt():
                streams[receipt].request = record
            else:
                _add_rejection(samples, record, run)
    for receipt, stream in streams.items():
        if stream.request is not None:
            _add_stream(samples, receipt, stream.request, stream, run, faults)
    return samples


def _add_rejection(samples: Samples, request: RequestRecord, run: RunRecord) -> None:
    samples.rejection_times.append(request.scheduled_at)
    if request.scheduled_at >= run.warmup_seconds:
        samples.counts["measured_requests"] += 1
        samples.rejections[_get_rejection_code(request)] += 1


def _get_rejection_code(request: RequestRecord) -> str:
    refusals = (response.error_code for response in request.responses if 400 <= response.status < 500)
    return next(refusals, None) or "unanswered"


def _add_stream(
    samples: Samples, receipt: str, request: RequestRecord, stream: StreamHistory, run: RunRecord, faults: FaultIndex
) -> None:
    jobs = stream.list_assigned_jobs()
    readback = stream.read.readback if stream.read else None
    end = next((response.end for response in (*request.responses, readback) if response and response.end), None)
    is_interrupted = end is not None and end.event == "interrupted"
    samples.counts["accepted"] += 1
    samples.counts["interrupted"] += is_interrupted
    samples.acceptance_times.append(min(r.accepted_at for r in request.responses if r.accepted_at is not None))
    samples.handoff_times += [job.assigns[0].received_at for job in jobs if job.assigns[0].epoch > 1]
    if request.scheduled_at < run.warmup_seconds:
        return
    samples.counts["measured_requests"] += 1
    samples.counts["measured_streams"] += 1
    samples.counts["second_worker_streams"] += len({job.worker_id for job in stream.jobs}) > 1
    if end and end.reason in ("stop", "length") and request.behaviour == "normal" and not request.is_priority:
        samples.counts["completed_streams"] += 1
        samples.stream_seconds += end.received_at + request.rtt_seconds / 2 - request.scheduled_at
    samples.counts["reused_connections"] += any(response.is_connection_reused for response in request.responses)
    samples.counts["redirected_streams"] += request.responses[0].error_code == REDIRECT_CODE
    _add_first_token(samples, request)
    _add_placement(samples, request, jobs, faults)
    if request.arrival_times is not None:
        samples.added_latencies.append(compute_added_latencies(request.arrival_times, jobs))
    _add_handoffs(samples, stream, jobs, faults)
    _add_worker_time(samples, stream, jobs, end.token_count if end else 0)
    worker_faults = [fault for job in jobs for fault in faults.list_job_faults(job)]
    node_faults = faults.list_node_faults(receipt, request, jobs)
    if not any(fault.kind in ("worker_drop", "worker_pause") for fault in worker_faults):
        _add_kept_workers(samples, jobs, node_faults)
    if is_interrupted or any(response.outcome == "unfinished" for response in request.responses):
        stall = Stall(math.inf, request.responses[-1].closed_at, receipt)
    elif request.behaviour != "slow" and request.stall_ended_at:
        stall = Stall(request.stall_seconds, request.stall_ended_at, receipt)
    else:
        return
    node_faults = select_stall_faults(node_faults, stall.ended_at - stall.seconds, stall.ended_at)
    for name in {fault.name for fault in (*worker_faults, *node_faults)} or (UNAFFECTED,):
        (samples.priority_stalls if request.is_priority else samples.stalls)[name].append(stall)


def _add_first_token(samples: Samples, request: RequestRecord) -> None:
    """A client that chose to leave before its first token has no sample."""
    if any(response.outcome == "disconnected" and not response.spans for response in request.responses):
        return
    if times := [response.first_token_at for response in request.responses if response.first_token_at is not None]:
        seconds = min(times) + request.rtt_seconds / 2 - request.scheduled_at
        samples.first_token_seconds.append(seconds)
        if request.turn_index:
            samples.later_turn_first_token_seconds.append(seconds)


def _add_placement(samples: Samples, request: RequestRecord, jobs: list[JobRecord], faults: FaultIndex) -> None:
    """Judge the job that was to write the first token. A stream without one has no cache hit."""
    job = next((job for job in reversed(jobs) if not job.prefix), None)
    cached_token_count = job.cache_use.token_count if job and job.cache_use else 0
    samples.counts["prompt_tokens"] += request.prompt_token_count
    samples.counts["cached_prompt_tokens"] += cached_token_count
    if request.turn_index:
        samples.counts["later_turns"] += 1
        samples.counts["later_turn_hits"] += cached_token_count > request.system_token_count
    if job is not None:
        accepting_router_id = min((r.accepted_at, r.router_id) for r in request.responses if r.receipt)[1]
        samples.counts["relayed_streams"] += faults.find_router_id(job) != accepting_router_id


def compute_added_latencies(arrivals: ArrivalTimes, jobs: list[JobRecord]) -> NDArray[np.float64]:
    offsets, arrival_times = arrivals.decode()
    emit_times = np.full(int(offsets.max(initial=0)) + 1, np.nan)
    for job in jobs:
        if job.emit_times is not None:
            job_offsets, job_times = job.emit_times.decode()
            # A later epoch replaces everything from its start offset on.
            emit_times[len(job.prefix) // FINGERPRINT_BYTES :] = np.nan
            # A standby's early tokens wait for the fence by design, and the stall shows that wait.
            is_received = (job_offsets < len(emit_times)) & (job_times >= job.assigns[0].received_at)
            emit_times[job_offsets[is_received]] = job_times[is_received]
    latencies: NDArray[np.float64] = np.maximum(arrival_times - emit_times[offsets], 0)
    return latencies[~np.isnan(latencies)]


def _add_handoffs(samples: Samples, stream: StreamHistory, jobs: list[JobRecord], faults: FaultIndex) -> None:
    # The router's list also has the assignments that never reached their worker.
    view = stream.read.stream_view if stream.read else None
    worker_ids = [assignment.worker_id for assignment in view.assignments] if view else [job.worker_id for job in jobs]
    for worker_id in worker_ids[:-1]:
        causes = [fault for job in stream.jobs if job.worker_id == worker_id for fault in faults.list_loss_faults(job)]
        drops = [fault for fault in causes if fault.kind == "worker_drop"]
        samples.counts["false_handoffs"] += not drops
        samples.handoffs_by_fault[(drops or causes)[-1].name if causes else NO_FAULT] += 1


def _add_worker_time(samples: Samples, stream: StreamHistory, jobs: list[JobRecord], token_count: int) -> None:
    """Useful time is one prefill of the prompt and the decoding of the delivered tokens."""
    samples.worker_seconds += sum(job.prefill_seconds + job.decode_seconds for job in stream.jobs)
    samples.prefill_seconds += sum(job.prefill_seconds for job in stream.jobs)
    samples.copy_seconds += sum(job.copy_seconds for job in stream.jobs)
    end_offset = token_count
    for job in reversed(jobs):
        start_offset = len(job.prefix) // FINGERPRINT_BYTES
        if end_offset > start_offset and job.generated_token_count:
            samples.useful_worker_seconds += (
                job.decode_seconds * (end_offset - start_offset) / job.generated_token_count
            )
            samples.useful_worker_seconds += job.prefill_seconds if start_offset == 0 else 0
        end_offset = start_offset


def _add_kept_workers(samples: Samples, jobs: list[JobRecord], node_faults: list[FaultRecord]) -> None:
    for fault in node_faults:
        if any(job.assigns[0].received_at <= fault.started_at <= get_job_end_time(job) for job in jobs):
            samples.held_worker_counts[fault.name] += 1
            samples.kept_worker_counts[fault.name] += not any(
                fault.started_at < job.assigns[0].received_at < fault.ended_at + RECOVERY_SECONDS for job in jobs
            )
