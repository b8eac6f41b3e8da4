"""Records what one worker's agent receives and sends."""

from collections.abc import Iterable

import msgspec
import numpy as np

from nobleflow.bench.history import (
    ArrivalTimes,
    AssignRecord,
    CacheUse,
    ClaimRecord,
    JobRecord,
    WorkerRecord,
    WorkerSession,
    compute_prompt_digest,
)
from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.worker_network import WorkerNetwork
from nobleflow.bench.settings import BenchError
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import Assign, ClaimResult, Prepare, Stop, Welcome
from nobleflow.worker.interface import WorkerObserver
from nobleflow.worker.job import Job
from nobleflow.worker.simulated import SimulatedJob


class WorkerRecorder(WorkerObserver):
    def __init__(self, context: LoadContext, record: WorkerRecord, network: WorkerNetwork) -> None:
        self.record = record
        self.is_losing_jobs = False
        self._context = context
        self._network = network
        self._job_records: dict[str, JobRecord] = {}
        self._sampled_jobs: set[Job] = set()

    def record_prepare(self, frame: Prepare, job: Job | None, refusal: str) -> None:
        """`job` is None if the agent refused, for the reason `refusal`."""
        now = self._context.get_time()
        request = job.request if job else msgspec.msgpack.decode(frame.request, type=GenerationRequest)
        record = JobRecord(
            receipt=frame.receipt,
            worker_id=self.record.worker_id,
            prepared_at=now,
            prompt_digest=compute_prompt_digest(request.prompt_token_ids or ()),
            max_tokens=frame.max_tokens,
        )
        if job is None:
            record.refusal = refusal
            self._context.history.write_stream_record(record)
            return
        record.accepted_at = now
        self._job_records[job.receipt] = record
        if self._context.is_sampled(job.receipt):
            self._sampled_jobs.add(job)
            self._network.path.logs_reports = True

    def record_assign(self, frame: Assign) -> None:
        if record := self._job_records.get(frame.receipt):
            self._context.counts["handoffs"] += frame.epoch > 1 and not record.assigns
            record.assigns.append(AssignRecord(self._context.get_time(), frame.epoch, frame.next_offset))

    def record_stop(self, frame: Stop) -> None:
        if (record := self._job_records.get(frame.receipt)) and record.stopped_at is None:
            record.stopped_at = self._context.get_time()

    def record_hang(self, jobs: Iterable[Job]) -> None:
        for job in jobs:
            if job.finish_reason is None:
                self._job_records[job.receipt].lost_at = self._context.get_time()

    def record_job(self, state: SimulatedJob) -> None:
        job, context = state.job, self._context
        record = self._job_records.pop(job.receipt)
        record.prefix = context.compute_fingerprints(job.prefix_token_ids)
        record.output = context.compute_fingerprints(job.token_ids[: job.sent_count])
        record.generated_token_count = len(job.token_ids)
        record.prefill_seconds, record.decode_seconds = state.prefill_seconds, state.decode_seconds
        if (hit := state.cache_hit) is not None:
            record.cache_use = CacheUse(job.cache_scope, hit.token_count, hit.source_receipt)
            record.copy_seconds = state.copy_seconds
        if state.emit_times:
            record.first_token_at = state.emit_times[0] - context.start_time
        if job.finish_reason is not None:
            record.finish_reason = job.finish_reason
            record.finished_at = state.emit_times[-1] - context.start_time if job.token_ids else context.get_time()
        if record.stopped_at is None and record.lost_at is None:
            if self.is_losing_jobs:
                record.lost_at = context.get_time()
            else:
                record.removed_at = context.get_time()
        if job in self._sampled_jobs:
            record.emit_times = self._compute_emit_times(state)
            self._sampled_jobs.remove(job)
            if not self._sampled_jobs:
                self._network.path.logs_reports = False
                self._network.path.clear_report_log()
        context.history.write_stream_record(record)

    def end_session(self) -> None:
        if self.record.sessions and self.record.sessions[-1].closed_at is None:
            self.record.sessions[-1].closed_at = self._get_session_time()

    def handle_connected(self, url: str, welcome: Welcome) -> None:
        self.end_session()
        self.record.sessions.append(WorkerSession(welcome.router_id, self._get_session_time()))

    def handle_rejected(self, message: str) -> None:
        raise BenchError(f"a router rejected worker_id={self.record.worker_id} permanently: {message}")

    def handle_claim_result(self, result: ClaimResult) -> None:
        now = self._context.get_time()
        claim = ClaimRecord(result.receipt, self.record.worker_id, result.epoch, now, result.status, result.amount)
        self._context.history.write_stream_record(claim)

    def _get_session_time(self) -> float:
        """Workers connect before time 0 is chosen, which is recorded as 0."""
        return self._context.get_time() if self._context.start_time else 0.0

    def _compute_emit_times(self, state: SimulatedJob) -> ArrivalTimes:
        """Add to each token's time the injected delay of the next report, if that has reached the socket."""
        sent_times, written_times = np.frombuffer(self._network.path.get_report_log()).reshape(-1, 2).T
        times = np.array(state.emit_times[: state.job.sent_count])
        report_indexes = np.searchsorted(sent_times, times)
        report_indexes = report_indexes[report_indexes < len(sent_times)]
        times = times[: len(report_indexes)] + (written_times - sent_times)[report_indexes] - self._context.start_time
        offsets = np.arange(len(times), dtype="<u4") + len(state.job.prefix_token_ids)
        return ArrivalTimes(offsets.tobytes(), times.tobytes())
