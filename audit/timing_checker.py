"""Checks records against the documented time limits.

A limit is never widened. An excess is inconclusive instead of a violation if the documents exempt it, if the recording
process itself was stalled for as long, or if the faults are unknown.
"""

import itertools
import re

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
    ResponseCall,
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
# A reader that is gone is billed for these at most, under any fault.
CLOSE_SECONDS = 3
SILENT_ROUTER_SECONDS = 4.5
HALF_OPEN_SECONDS = 5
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
            for call in host.response_calls:
                if "no_replacement" in str(call.response.get("error")):
                    self.check_interrupted_call(call)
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
            if is_paused or not self.list_faults(absence.start_time, absence.end_time):
                self.require("billing_pause", is_paused, False, request.receipt, absence=absence, kind=request.behavior)
            else:  # A fault can delay the commit of tokens that were generated in time.
                self.check_billed_tokens(host, request, final, absence.start_time, absence.token_counts[1])
        if request.behavior == "abandon" and final.reading.end.get("reason") == "abandoned":
            left_time = max(reading.close_time for reading in request.readings if reading.start_time < request.end_time)
            self.check_billed_tokens(host, request, final, left_time, final.reading.end["token_count"])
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

    def check_billed_tokens(
        self, host: HostRecord, request: Request, final: FinalStream, left_time: float, token_count: int
    ) -> None:
        """None of the first `token_count` tokens was generated after the reader's absence must have been detected."""
        faults = self.list_faults(left_time, left_time + CLOSE_SECONDS)
        last_reading = [reading for reading in request.readings if reading.start_time < left_time][-1]
        is_close_lost = any(f"//{fault.host}:" in last_reading.router_url for fault in faults)
        limit_seconds = SILENT_ROUTER_SECONDS if faults else CLOSE_SECONDS
        if is_close_lost or request.behavior == "half_open":
            limit_seconds += HALF_OPEN_SECONDS
        token_time = self.find_token_time(request.receipt, final, token_count - 1) if token_count else left_time
        if token_time is not None:  # Otherwise the check of the worker's host decides.
            excess_seconds = token_time - left_time - limit_seconds
            is_excused = sum(measure_overlap(host.own_stalls, left_time, token_time)) >= excess_seconds
            self.require("billing_pause", excess_seconds <= 0, is_excused, request.receipt, excess=excess_seconds)

    def find_token_time(self, receipt: str, final: FinalStream, offset: int) -> float | None:
        epoch = [entry["epoch"] for entry in final.details["assignments"] if entry["start_offset"] <= offset][-1]
        seen = self.assignments.get((receipt, epoch))
        token_times = seen.token_times[: offset + 1 - seen.start_offset] if seen else []
        return token_times[-1] if token_times else None

    def check_interrupted_call(self, call: ResponseCall) -> None:
        [receipt] = set(re.findall(r"nf_\w+", str(call.response)))
        used_worker_ids = {seen.worker_id for seen in self.assignments.values() if seen.receipt == receipt}
        self.check_idle_workers(receipt, MAIN_MODEL, call.end_time, used_worker_ids)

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
        if last and 0 < last.stop_time < end_time - SEARCH_SECONDS:
            used_worker_ids.remove(last.worker_id)  # It was preempted, and never replaced.
        self.check_idle_workers(receipt, request.model, end_time, used_worker_ids)

    def check_idle_workers(self, receipt: str, model: str, end_time: float, used_worker_ids: set[str]) -> None:
        window = (end_time - SEARCH_SECONDS, end_time - 0.5)
        idle_worker_ids = [
            worker.worker_id
            for worker in self.workers.values()
            if worker.is_honest and worker.model == model and worker.worker_id not in used_worker_ids
            if max(measure_overlap(worker.available_intervals, *window), default=0) > 2
        ]
        evidence = {"end_time": end_time, "model": model, "idle_worker_ids": idle_worker_ids[:3]}
        self.require("needless_interruption", not idle_worker_ids, self.list_faults(*window), receipt, **evidence)

    def check_preemptions(self, request: Request, final: FinalStream) -> None:
        """The cause `preempted` lets a worker continue and be paid for both epochs, so it must be true."""
        for assignment in final.details["assignments"]:
            if assignment["cause"] == "preempted":
                is_possible = request.behavior not in ALWAYS_READ_BEHAVIORS or assignment["start_offset"] == 0
                start_time, assigned_time = (
                    request.readings[0].start_time,
                    self.get_assignment_time(request.receipt, assignment),
                )
                # A time before the request is from a wrong clock.
                faults = self.list_faults(start_time, assigned_time if assigned_time > start_time else request.end_time)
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
