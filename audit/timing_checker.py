"""Checks records against the documented time limits.

A limit is never widened. An excess is inconclusive instead of a violation if the documents exempt it, if the recording
process itself was stalled for as long, or if the faults are unknown.
"""

import itertools

from audit.records import (
    MAIN_MODEL,
    Assignment,
    Fault,
    FaultRecord,
    FinalStream,
    HostRecord,
    Interval,
    JsonObject,
    Request,
)
from audit.safety_checker import Verdict
from audit.tokens import get_answer_length

SEARCH_SECONDS = 10
LATEST_INTERRUPTION_SECONDS = 15
KEEPALIVE_SECONDS = 1
RESPONSE_SECONDS = 5  # "Within about 4 s"
REATTACH_SECONDS = 3
# A restarted process needs time to listen and catch up, and TCP to retransmit after a partition.
FAULT_AFTERMATH_SECONDS = 5
UNREACHABLE_KINDS = {"kill", "power_loss", "frozen_power_loss", "drain", "pause", "partition_all"}
UNREACHABLE_KINDS |= {"kill_process", "pause_process", "retire", "replace_dead", "broken_disk"}
ALWAYS_READ_BEHAVIORS = ("read", "duplicate", "background")


def measure_overlap(intervals: list[Interval], start_time: float, end_time: float) -> list[float]:
    return [max(0, min(end, end_time) - max(start, start_time)) for start, end in intervals]


class TimingChecker:
    def __init__(self, hosts: list[HostRecord], faults: FaultRecord | None, verdict: Verdict) -> None:
        self.hosts = hosts
        self.are_faults_known = faults is not None
        all_faults = faults.faults if faults else []
        self.router_faults = [
            fault for fault in all_faults if fault.node_id.startswith("router") and fault.kind != "snapshot"
        ]
        self.verdict = verdict
        self.workers = {worker.worker_id: worker for host in hosts for worker in host.workers}
        self.assignments: dict[tuple[str, int], Assignment] = {
            (assignment.receipt, assignment.epoch): assignment
            for worker in self.workers.values()
            for assignment in worker.assignments
        }

    def check_all(self) -> None:
        for host in self.hosts:
            for request in host.requests:
                self.check_responsiveness(host, request)
                final = host.final_streams.get(request.receipt)
                if not (final and final.reading.end and final.details and request.end_time):
                    continue
                self.check_absence(host, request, final)
                self.check_preemptions(request, final)
                self.check_reattachment(request, final)
                if "error" in final.reading.end:
                    self.check_interruption(host, request, final)

    def list_faults(self, start_time: float, end_time: float) -> list[Fault]:
        return [
            fault
            for fault in self.router_faults
            if fault.start_time < end_time and start_time < fault.end_time + FAULT_AFTERMATH_SECONDS
        ]

    def get_assignment_time(self, receipt: str, assignment: JsonObject) -> float:
        """Prefer the worker's record if the leader's wall clock was wrong."""
        seen = self.assignments.get((receipt, assignment["epoch"]))
        return seen.time if seen and abs(seen.time - assignment["assigned_at"]) > 60 else assignment["assigned_at"]

    def require(self, check: str, condition: bool, is_excused: object, subject: str, **evidence: object) -> None:
        if not condition and (is_excused or not self.are_faults_known):
            self.verdict.inconclusive[check].append(f"{subject} {evidence}")
        else:
            self.verdict.require(check, condition, subject, **evidence)

    def check_responsiveness(self, host: HostRecord, request: Request) -> None:
        for reading in request.readings:
            waits = [("keepalive", KEEPALIVE_SECONDS, silence) for silence in reading.silences]
            waits.append(("response_time", RESPONSE_SECONDS, (reading.start_time, reading.response_time)))
            if reading.error == "TimeoutError" and not reading.status:
                waits.append(("response_time", RESPONSE_SECONDS, (reading.start_time, reading.close_time)))
            self.verdict.checked_counts["keepalive"] += reading.status == 200
            for check, limit_seconds, (start_time, end_time) in waits:
                excess_seconds = end_time - start_time - limit_seconds
                if excess_seconds <= 0:
                    self.verdict.checked_counts[check] += 1
                elif not any(
                    fault.kind in UNREACHABLE_KINDS and f"//{fault.host}:" in reading.router_url
                    for fault in self.list_faults(start_time, end_time)
                ):
                    is_excused = sum(measure_overlap(host.own_stalls, start_time, end_time)) >= excess_seconds
                    subject = f"{request.receipt} from {reading.router_url} at {start_time:.2f}"
                    self.require(check, False, is_excused, subject, seconds=round(end_time - start_time, 2))

    def check_absence(self, host: HostRecord, request: Request, final: FinalStream) -> None:
        if absence := request.absence:
            is_paused = absence.token_counts[0] == absence.token_counts[1]
            faults = self.list_faults(absence.start_time, absence.end_time)
            self.require("billing_pause", is_paused, faults, request.receipt, absence=absence, kind=request.behavior)
        if final.reading.end.get("reason") == "abandoned":
            # A reading that got the end marker may have attached after the end.
            start_times = [reading.start_time for reading in request.readings if reading.events and not reading.end]
            attached_time = max([request.readings[0].start_time, *(t for t in start_times if t < request.end_time)])
            absent_seconds = request.end_time - attached_time
            is_late_enough = absent_seconds >= host.resume_window_seconds
            self.verdict.require("resume_window", is_late_enough, request.receipt, absent_seconds=absent_seconds)
            if request.behavior != "abandon":
                faults = self.list_faults(attached_time, request.end_time)
                self.require("resume_window", False, faults, request.receipt, behavior=request.behavior)

    def find_last_token(self, request: Request, final: FinalStream) -> tuple[Assignment | None, float]:
        """Return the last assignment if it was recorded, and a time that is no later than the loss of its worker."""
        assignments = final.details["assignments"]
        last = self.assignments.get((request.receipt, assignments[-1]["epoch"])) if assignments else None
        if last is None:
            return None, request.readings[0].start_time
        own_token_times = last.token_times[: final.reading.end["token_count"] - last.start_offset]
        return last, own_token_times[-1] if own_token_times else request.readings[0].start_time

    def check_interruption(self, host: HostRecord, request: Request, final: FinalStream) -> None:
        receipt, end_time = request.receipt, request.end_time
        last, earliest_loss_time = self.find_last_token(request, final)
        search_seconds = end_time - earliest_loss_time
        self.verdict.require("earliest_interruption", search_seconds >= SEARCH_SECONDS, receipt, seconds=search_seconds)
        faults = self.list_faults(earliest_loss_time, end_time)
        if last and last.fault_time and request.behavior == "read" and not faults:
            excess_seconds = end_time - last.fault_time - LATEST_INTERRUPTION_SECONDS
            is_excused = sum(measure_overlap(host.own_stalls, last.fault_time, end_time)) >= excess_seconds
            self.require("latest_interruption", excess_seconds <= 0, is_excused, receipt, excess=excess_seconds)
        used_worker_ids = {assignment["worker_id"] for assignment in final.details["assignments"]}
        window = (end_time - SEARCH_SECONDS, end_time - 0.5)
        if last and 0 < last.stop_time < window[0]:
            used_worker_ids.remove(last.worker_id)  # It was preempted, and never replaced.
        idle_worker_ids = [
            worker.worker_id
            for worker in self.workers.values()
            if worker.is_honest and worker.model == request.model and worker.worker_id not in used_worker_ids
            if max(measure_overlap(worker.available_intervals, *window), default=0) > 2
        ]
        evidence = {"end_time": end_time, "model": request.model, "idle_worker_ids": idle_worker_ids[:3]}
        self.require("needless_interruption", not idle_worker_ids, self.list_faults(*window), receipt, **evidence)

    def check_preemptions(self, request: Request, final: FinalStream) -> None:
        """The cause `preempted` lets a worker continue and be paid for both epochs, so it must be true."""
        for assignment in final.details["assignments"]:
            if assignment["cause"] == "preempted":
                is_possible = request.behavior not in ALWAYS_READ_BEHAVIORS or assignment["start_offset"] == 0
                faults = self.list_faults(
                    request.readings[0].start_time, self.get_assignment_time(request.receipt, assignment)
                )
                self.require("preemption", is_possible, faults, request.receipt, assignment=assignment)

    def check_reattachment(self, request: Request, final: FinalStream) -> None:
        """An honest worker that re-attached in time is not replaced."""
        self.verdict.checked_counts["reattachment"] += 1
        for previous, successor in itertools.pairwise(final.details["assignments"]):
            worker = self.workers.get(previous["worker_id"])
            if not (worker and worker.is_honest and worker.model == MAIN_MODEL):
                continue
            if successor["cause"] == "preempted":
                continue
            if successor["cause"] == "invalid" and get_answer_length(request.prompt) == 0:
                continue  # An empty answer needs a second worker's confirmation.
            handoff_time = self.get_assignment_time(request.receipt, successor)
            window = (handoff_time - 2 * REATTACH_SECONDS, handoff_time)
            outage_seconds = sum(
                end - start for start, end in worker.disconnected_intervals if start < window[1] and end > window[0]
            )
            if outage_seconds < REATTACH_SECONDS:
                # A late report may be this process's own delay, and a connection to a router that cannot reach the
                # leader is not yet an attachment.
                faults = self.list_faults(*window)
                is_excused = successor["cause"] not in ("lost", "detached") or len(faults) > 1
                is_excused |= any(fault.kind not in ("kill", "drain") for fault in faults)
                evidence = {"handoff": successor, "worker_id": worker.worker_id, "outage_seconds": outage_seconds}
                self.require("reattachment", False, is_excused, request.receipt, **evidence)
