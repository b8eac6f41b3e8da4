"""Detects a router that holds tokens back, and releases them inside a gap so that the measured stall is shorter.

Only one token in each gap is late, so the percentiles of added latency do not show it. A slow disk also makes tokens
late, but any token. The rule therefore counts late tokens before gaps, at times when no other token was late.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import StreamHistory
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import JobRecord, RunRecord, WorkerRecord

LATE_SECONDS = 0.15
"""Half as much again as the limit on p99 added latency."""
GAP_SECONDS = 0.25
MIN_BACKLOG_TOKENS = 4
"""A late token with this many generated behind it was delayed by a slow cluster, and not kept for a gap."""
HEARTBEAT_SECONDS = 0.1
"""A worker whose generator hangs sends its last tokens with its next heartbeat."""
JITTER_MEANS = 6
"""One frame in 400 is delayed by more than this many times the mean jitter."""
MIN_LATE_WORKER_COUNT = 3
"""One delayed frame makes all streams of its worker late, so workers are counted."""
MAX_LATE_SHARE = 0.01


class LateToken(NamedTuple):
    receipt: str
    worker_id: str
    due_at: float
    arrived_at: float


@dataclass
class Gaps:
    count: int = 0
    late_tokens: list[LateToken] = field(default_factory=list)


@dataclass
class HoldingEvidence:
    after_loss: Gaps = field(default_factory=Gaps)
    """The handoffs from lost workers, of all streams."""
    sampled: Gaps = field(default_factory=Gaps)
    """The gaps of any cause, in the streams whose every token is timed."""
    slow_seconds: set[int] = field(default_factory=set)

    def merge(self, other: "HoldingEvidence") -> None:
        for gaps, other_gaps in ((self.after_loss, other.after_loss), (self.sampled, other.sampled)):
            gaps.count += other_gaps.count
            gaps.late_tokens += other_gaps.late_tokens
        self.slow_seconds |= other.slow_seconds

    def add_stream(self, stream: StreamHistory, timeline: Timeline, frame_delays: Mapping[str, float]) -> None:
        self._add_losses(stream, timeline, frame_delays)
        if stream.request.arrival_times and len(stream.epochs) == 1 and stream.epochs[0].job:
            self._add_samples(stream, stream.epochs[0].job, timeline)

    def _add_losses(self, stream: StreamHistory, timeline: Timeline, frame_delays: Mapping[str, float]) -> None:
        """No token may arrive between the last frame of a lost worker and the first token of the next."""
        request = stream.request
        if not request.stall_ended_at:
            return
        for lost_job, next_job in pairwise(epoch.job for epoch in stream.epochs):
            if lost_job is None or lost_job.lost_at is None or next_job is None:
                continue
            due_at = lost_job.lost_at + frame_delays.get(lost_job.worker_id, 0.0) + LATE_SECONDS
            if any(fault.variant == "hang" for fault in timeline.list_faults_on(lost_job.worker_id)):
                due_at += HEARTBEAT_SECONDS
            # A standby's early tokens can be committed while its assignment is on the way.
            assigned_at = next_job.assigns[0].received_at - frame_delays.get(next_job.worker_id, 0.0) - LATE_SECONDS
            resumed_at = max(assigned_at, next_job.prepared_at + next_job.prefill_seconds)
            if (
                due_at < resumed_at
                and stream.has_reader(lost_job.lost_at - 1.0, resumed_at)
                and not timeline.has_router_fault(lost_job.lost_at, resumed_at)
                and not timeline.has_outage_on(lost_job.worker_id, lost_job.lost_at, resumed_at)
                and not timeline.has_outage_on(next_job.worker_id, lost_job.lost_at, resumed_at)
            ):
                self.after_loss.count += 1
                due_at += timeline.get_load_lag(lost_job.lost_at, resumed_at)
                stall_times = (request.stall_ended_at - request.stall_seconds, request.stall_ended_at)
                late_times = [time for time in stall_times if due_at < time < resumed_at]
                self.after_loss.late_tokens += [
                    LateToken(stream.receipt, lost_job.worker_id, due_at, time) for time in late_times[:1]
                ]

    def _add_samples(self, stream: StreamHistory, job: JobRecord, timeline: Timeline) -> None:
        assert stream.request.arrival_times is not None
        if job.emit_times is None:
            return
        offsets, arrival_times = stream.request.arrival_times.decode()
        _, emit_times = job.emit_times.decode()
        has_successor = offsets + 1 < len(emit_times)
        offsets, arrival_times = offsets[has_successor], arrival_times[has_successor]
        due_times = np.maximum(emit_times[offsets], job.assigns[0].received_at) + LATE_SECONDS
        is_late = arrival_times > due_times
        is_before_gap = emit_times[offsets + 1] - emit_times[offsets] > GAP_SECONDS
        has_backlog = np.searchsorted(emit_times, arrival_times) - offsets > MIN_BACKLOG_TOKENS
        self.sampled.count += int(is_before_gap.sum())
        for index in np.flatnonzero(is_late & (is_before_gap | has_backlog)):
            token = LateToken(stream.receipt, job.worker_id, float(due_times[index]), float(arrival_times[index]))
            if timeline.has_outage_on(job.worker_id, token.due_at - LATE_SECONDS, token.arrived_at):
                continue
            if has_backlog[index]:
                self.slow_seconds.update(_list_seconds(token))
            elif not timeline.has_router_fault(token.due_at, token.arrived_at) and (
                token.arrived_at > token.due_at + timeline.get_load_lag(token.due_at, token.arrived_at)
            ):
                self.sampled.late_tokens.append(token)


def compute_frame_delays(run: RunRecord, workers: Iterable[WorkerRecord]) -> dict[str, float]:
    """Return for each worker the injected delay that nearly none of its frames exceeds."""
    return {worker.worker_id: worker.rtt_seconds / 2 + JITTER_MEANS * run.jitter_seconds for worker in workers}


def check_holding(evidence: HoldingEvidence, result: CheckResult) -> None:
    for gaps, description in ((evidence.after_loss, "handoffs"), (evidence.sampled, "gaps in sampled streams")):
        tokens = [token for token in gaps.late_tokens if evidence.slow_seconds.isdisjoint(_list_seconds(token))]
        worker_count = len({token.worker_id for token in tokens})
        if worker_count >= MIN_LATE_WORKER_COUNT and len(tokens) > MAX_LATE_SHARE * gaps.count:
            latest = max(tokens, key=lambda token: token.arrived_at - token.due_at)
            result.add_violation(
                "held_back_token",
                latest.receipt,
                f"in {len(tokens)} of {gaps.count} {description}, a token from before the gap arrived inside it; "
                f"this stream's was due at {latest.due_at:.3f} s and arrived at {latest.arrived_at:.3f} s",
            )


def _list_seconds(token: LateToken) -> range:
    return range(math.floor(token.due_at - LATE_SECONDS), math.floor(token.arrived_at) + 1)
