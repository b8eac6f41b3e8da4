"""Separates the slow router's streams from the others, and finds the path by which a stall depended on that router."""

from collections import Counter, defaultdict
from math import inf

import numpy as np

from nobleflow.bench import history
from nobleflow.bench.report.attribution import FaultIndex, StreamHistory, get_job_end_time
from nobleflow.protocol.identifiers import build_process_id, get_segment_members, is_same_router, parse_receipt

TAIL_SHARE = 0.03


def read_streams(directory):
    streams = defaultdict(StreamHistory)
    for index in range(history.PARTITION_COUNT):
        for record in history.read_stream_records(directory, index):
            if isinstance(record, history.JobRecord):
                streams[record.receipt].jobs.append(record)
            elif isinstance(record, history.RequestRecord) and record.get_receipt():
                streams[record.get_receipt()].request = record
    return {receipt: stream for receipt, stream in streams.items() if stream.request}


def find_path(stream, member_ids, workers, slow_id):
    end_time = stream.request.stall_ended_at
    start_time = end_time - stream.request.stall_seconds

    def is_relayed(job):
        return any(
            session.router_id == slow_id
            and max(session.opened_at, job.prepared_at, start_time)
            < min(session.closed_at or inf, get_job_end_time(job) + stream.request.stall_seconds, end_time)
            for session in workers[job.worker_id].sessions
        )

    jobs = stream.list_assigned_jobs()
    suffix = ", handoff" if any(start_time < job.assigns[0].received_at < end_time for job in jobs[1:]) else ""
    if any(start_time < response.sent_at < end_time for response in stream.request.responses):
        suffix += ", resume"
    if any(map(is_relayed, jobs)):
        return "relay" + suffix
    is_follower = any(is_same_router(key, build_process_id(slow_id, 0)) for key in member_ids)
    return ("follower" if is_follower else "no direct path") + suffix


def describe_stalls(rows):
    rows = sorted(rows)
    seconds = [row[0] for row in rows]
    p50, p99 = np.quantile(seconds, [0.5, 0.99], method="inverted_cdf").round(3).tolist()
    tail = rows[-1 - int(TAIL_SHARE * len(rows)) :]
    return {
        "count": len(rows),
        "p50": p50,
        "p99": p99,
        "max": round(seconds[-1], 3),
        "tail_mean": round(float(np.mean([row[0] for row in tail])), 3),
        "tail_paths": dict(Counter(row[1] for row in tail).most_common()),
    }


def collect_stalls(directory, slow_id, fault_start_seconds):
    """Return the streams that were open after the fault's start, as (seconds, path, end time, receipt) by group.

    A stream is the slow router's if that one accepted it, or had one of its readers.
    """
    records = list(history.read_global_records(directory))
    workers = {record.worker_id: record for record in records if isinstance(record, history.WorkerRecord)}
    faults = FaultIndex([record for record in records if isinstance(record, history.FaultRecord)], workers.values())
    groups = defaultdict(list)
    for receipt, stream in read_streams(directory).items():
        request = stream.request
        closed_at = max(response.closed_at for response in request.responses)
        if request.behaviour == "slow" or not request.stall_ended_at or closed_at < fault_start_seconds:
            continue
        member_ids = get_segment_members(parse_receipt(receipt).segment_id)
        is_interrupted = any(response.end and response.end.event == "interrupted" for response in request.responses)
        seconds = inf if is_interrupted else request.stall_seconds
        row = seconds, find_path(stream, member_ids, workers, slow_id), round(request.stall_ended_at, 2), receipt
        is_own = is_same_router(member_ids[0], build_process_id(slow_id, 0)) or any(
            response.router_id == slow_id and response.status == 200 for response in request.responses
        )
        kinds = {fault.kind for job in stream.list_assigned_jobs() for fault in faults.list_job_faults(job)}
        groups["slow router" if is_own else "others"].append(row)
        if not is_own and faults.list_node_faults(receipt, request, stream.list_assigned_jobs()):
            groups["others, router killed"].append(row)
        elif not is_own and not kinds:
            groups["others, unaffected"].append(row)
        elif not is_own and "worker_drop" in kinds:
            groups["others, worker dropped"].append(row)
    return dict(sorted(groups.items()))
