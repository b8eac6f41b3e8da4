"""Decides which scheduled faults touched a stream."""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from nobleflow.bench.history import FaultRecord, JobRecord, RequestRecord, StreamRead, WorkerRecord
from nobleflow.protocol.identifiers import build_process_id, get_segment_members, is_same_router, parse_receipt


@dataclass(slots=True)
class StreamHistory:
    request: RequestRecord | None = None
    jobs: list[JobRecord] = field(default_factory=list)
    read: StreamRead | None = None

    def list_assigned_jobs(self) -> list[JobRecord]:
        """Return the jobs that received an epoch, in its order."""
        return sorted((job for job in self.jobs if job.assigns), key=lambda job: job.assigns[0].epoch)


def get_job_end_time(job: JobRecord) -> float:
    times = (job.finished_at, job.stopped_at, job.lost_at, job.removed_at)
    return min((time for time in times if time is not None), default=math.inf)


class FaultIndex:
    def __init__(self, faults: Sequence[FaultRecord], workers: Sequence[WorkerRecord]) -> None:
        self.node_faults = [fault for fault in faults if not fault.kind.startswith("worker_")]
        self._sessions = {worker.worker_id: worker.sessions for worker in workers}
        self._worker_faults: dict[str, list[FaultRecord]] = defaultdict(list)
        for fault in faults:
            if fault.kind.startswith("worker_"):
                self._worker_faults[fault.target_ids[0]].append(fault)

    def find_router_id(self, job: JobRecord) -> str | None:
        """Return the router to which the job's worker was connected when `Prepare` arrived."""
        sessions = reversed(self._sessions.get(job.worker_id, ()))
        return next((session.router_id for session in sessions if session.opened_at <= job.prepared_at), None)

    def list_job_faults(self, job: JobRecord) -> list[FaultRecord]:
        """Return the faults of the job's worker that were active while the job was unfinished."""
        faults = self._worker_faults.get(job.worker_id, ())
        return [fault for fault in faults if _overlaps(fault, job.prepared_at, get_job_end_time(job))]

    def list_loss_faults(self, job: JobRecord) -> list[FaultRecord]:
        """Also return the faults after the last token: a worker that is dropped then loses its undelivered tokens."""
        if job.accepted_at is None:
            return []
        end_time = min(time for time in (job.stopped_at, job.lost_at, job.removed_at, math.inf) if time is not None)
        faults = self._worker_faults.get(job.worker_id, ())
        return [fault for fault in faults if _overlaps(fault, job.prepared_at, end_time)]

    def list_node_faults(self, receipt: str, request: RequestRecord, jobs: list[JobRecord]) -> list[FaultRecord]:
        """Return the ledger faults during the stream, and the faults of its leader's, readers' and workers' routers."""
        opened_at = min(response.accepted_at for response in request.responses if response.accepted_at is not None)
        closed_at = max(response.closed_at for response in request.responses)
        return [
            fault
            for fault in self.node_faults
            if _overlaps(fault, opened_at, closed_at)
            and (fault.kind.startswith("ledger_") or self._uses_faulty_router(fault, receipt, request, jobs))
        ]

    def _uses_faulty_router(
        self, fault: FaultRecord, receipt: str, request: RequestRecord, jobs: list[JobRecord]
    ) -> bool:
        # The process that opened a segment leads it until a fault.
        leader_id = get_segment_members(parse_receipt(receipt).segment_id)[0]
        if any(is_same_router(leader_id, build_process_id(router_id, 0)) for router_id in fault.target_ids):
            return True
        intervals = [
            (response.router_id, response.sent_at, response.closed_at)
            for response in request.responses
            if response.status == 200
        ]
        for job in jobs:
            for session in self._sessions.get(job.worker_id, ()):
                end_time = min(get_job_end_time(job), math.inf if session.closed_at is None else session.closed_at)
                intervals.append((session.router_id, max(job.prepared_at, session.opened_at), end_time))
        return any(
            router_id in fault.target_ids and start <= end and _overlaps(fault, start, end)
            for router_id, start, end in intervals
        )


def select_stall_faults(node_faults: list[FaultRecord], started_at: float, ended_at: float) -> list[FaultRecord]:
    """A long stream can meet two node faults. Its stall then counts only under those that were active during it."""
    return [fault for fault in node_faults if _overlaps(fault, started_at, ended_at)] or node_faults


def _overlaps(fault: FaultRecord, start_time: float, end_time: float) -> bool:
    return start_time < fault.ended_at and fault.started_at <= end_time
