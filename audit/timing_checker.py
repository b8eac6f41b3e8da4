"""Checks records against the documented time limits.

A limit is never widened. An excess is inconclusive instead of a violation if the documents exempt it, if the recording
process itself was stalled for as long, or if the faults are unknown.
"""

import itertools
import math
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
    WorkerRecord,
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
RESTART_KINDS = UNREACHABLE_KINDS - {"pause", "partition_all", "pause_process", "broken_disk"}
# A replicated ledger replaces a primary that has stopped as a whole within `LEDGER_FAILOVER_SECONDS`.
LEDGER_STOP_KINDS = {"kill", "power_loss", "drain", "pause", "partition_all"}
LEDGER_FAILOVER_SECONDS = 8
LEDGER_CATCH_UP_SECONDS = 60
# These can separate a leader that still has a quorum from a router that has no fault.
LINK_KINDS = {"partition_link", "packet_loss"}
# A reader that is gone is billed for these at most, under any fault.
CLOSE_SECONDS = 3
SILENT_ROUTER_SECONDS = 4.5
HALF_OPEN_SECONDS = 5
ALWAYS_READ_BEHAVIORS = ("read", "duplicate", "background")


def measure_overlap(intervals: list[Interval], start_time: float, end_time: float) -> list[float]:
    return [max(0, min(end, end_time) - max(start, start_time)) for start, end in intervals]


def subtract_intervals(intervals: list[Interval], removed_intervals: list[Interval]) -> list[Interval]:
    for removed_start, removed_end in removed_intervals:
        parts = [((start, min(end, removed_start)), (max(start, removed_end), end)) for start, end in intervals]
        intervals = [(start, end) for start, end in itertools.chain(*parts) if start < end]
    return intervals


def list_router_urls(worker: WorkerRecord, start_time: float, end_time: float) -> list[str]:
    connections = itertools.pairwise([*worker.connections, (math.inf, "")])
    return [url for (start, url), (end, _) in connections if start < end_time and start_time < end]


def list_ledger_outages(record: FaultRecord) -> list[tuple[float, float]]:
    """Return the start and the end of each time in which the ledger need not answer."""
    faults = [fault for fault in record.faults if fault.node_id.startswith("ledger") and fault.kind != "snapshot"]
    outages = []
    for fault in faults:
        overlap_count = sum(
            other.start_time <= fault.end_time and fault.start_time < other.end_time + LEDGER_CATCH_UP_SECONDS
            for other in faults
            if other is not fault
        )
        has_failover = record.ledger_node_count > 1 and fault.kind in LEDGER_STOP_KINDS and not overlap_count
        end_time = min(fault.end_time, fault.start_time + LEDGER_FAILOVER_SECONDS) if has_failover else fault.end_time
        outages.append((fault.start_time, end_time))
    return outages


def list_ledger_waits(record: FaultRecord) -> list[Fault]:
    """Return the times in which a router that restarted together with another cannot recover without the ledger."""
    restarts = [fault for fault in record.faults if fault.node_id.startswith("router") and fault.kind in RESTART_KINDS]
    waits = []
    for pair, outage in itertools.product(itertools.permutations(restarts, 2), list_ledger_outages(record)):
        (first, second), (start_time, end_time) = pair, outage
        recovered_time = min(first.end_time, second.end_time) + FAULT_AFTERMATH_SECONDS
        restarted_time = max(first.end_time, second.end_time)
        is_concurrent = first.host != second.host and max(first.start_time, second.start_time) < recovered_time
        if is_concurrent and start_time < restarted_time + FAULT_AFTERMATH_SECONDS and end_time > restarted_time:
            waits.append(Fault("ledger_wait", first.node_id, first.host, "intact", first.end_time, end_time))
    return waits


class TimingChecker:
    def __init__(self, hosts: list[HostRecord], faults: FaultRecord | None, verdict: Verdict) -> None:
        self.hosts = hosts
        self.are_faults_known = faults is not None
        all_faults = faults.faults if faults else []
        self.router_faults = [
            fault for fault in all_faults if fault.node_id.startswith("router") and fault.kind != "snapshot"
        ]
        self.router_faults += list_ledger_waits(faults or FaultRecord())
        self.clock_offsets = [0, *(faults.router_clock_offsets if faults else [])]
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

    def list_outages(self, router_urls: list[str], start_time: float, end_time: float) -> list[Interval]:
        """Return the intervals in which one of `router_urls` may have had no link to a leader with a quorum.

        The failure of one other router is none: either it is not the leader, or a new leader restarts the timeouts.
        """
        faults = self.list_faults(start_time, end_time)
        outages = [
            (fault.start_time, fault.end_time + FAULT_AFTERMATH_SECONDS)
            for fault in faults
            if fault.kind in LINK_KINDS or not router_urls or any(f"//{fault.host}:" in url for url in router_urls)
        ]
        outages += [
            (max(first.start_time, second.start_time), min(first.end_time, second.end_time) + FAULT_AFTERMATH_SECONDS)
            for first, second in itertools.combinations(faults, 2)
            if first.host != second.host
        ]
        return [(start, end) for start, end in outages if start < end]

    def get_assignment_time(self, request: Request, assignment: JsonObject) -> float:
        """Undo the offset of the leader's wall clock. Two offsets differ by more than twice a request's duration."""
        times = [assignment["assigned_at"] - offset for offset in self.clock_offsets]
        if seen := self.assignments.get((request.receipt, assignment["epoch"])):
            return seen.time if abs(seen.time - times[0]) > 60 else times[0]
        return min(times, key=lambda time: abs(time - request.readings[0].start_time))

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
        assignments = [seen for seen in self.assignments.values() if seen.receipt == receipt]
        token_times = [seen.token_times[0] for seen in assignments if seen.token_times]
        loss_time = min(token_times, default=-math.inf)
        self.check_idle_workers(receipt, MAIN_MODEL, loss_time, call.end_time, {seen.worker_id for seen in assignments})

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
        if self.has_attached_reader(request, end_time - REATTACH_SECONDS, end_time):  # It got the end without a delay.
            earliest_loss_time = end_time - SEARCH_SECONDS
        self.check_idle_workers(receipt, request.model, earliest_loss_time, end_time, used_worker_ids)

    def has_attached_reader(self, request: Request, start_time: float, end_time: float) -> bool:
        """One response lasted for the whole interval, from a router that had no outage."""
        return any(
            reading.status == 200 and not self.list_outages([reading.router_url], start_time, end_time)
            for reading in request.readings
            if reading.start_time <= start_time and end_time <= reading.close_time
        )

    def check_idle_workers(
        self, receipt: str, model: str, earliest_loss_time: float, end_time: float, used_worker_ids: set[str]
    ) -> None:
        window = certain_window = (end_time - SEARCH_SECONDS, end_time - 0.5)
        if self.list_faults(*window):  # The client may have got the end late.
            certain_window = (window[0], min(window[1], earliest_loss_time + SEARCH_SECONDS - 0.5))
        idle_workers = [
            worker
            for worker in self.workers.values()
            if worker.is_honest and worker.model == model and worker.worker_id not in used_worker_ids
            if max(measure_overlap(worker.available_intervals, *window), default=0) > 2
        ]

        def is_reachable(worker: WorkerRecord) -> bool:
            outages = self.list_outages(list_router_urls(worker, *window), *window)
            intervals = subtract_intervals(worker.available_intervals, outages)
            return max(measure_overlap(intervals, *certain_window), default=0) > 2

        reachable_workers = list(filter(is_reachable, idle_workers))
        idle_worker_ids = [worker.worker_id for worker in reachable_workers or idle_workers]
        evidence = {"end_time": end_time, "model": model, "idle_worker_ids": idle_worker_ids[:3]}
        self.require("needless_interruption", not idle_workers, not reachable_workers, receipt, **evidence)

    def check_preemptions(self, request: Request, final: FinalStream) -> None:
        """The cause `preempted` exempts a handoff from `check_reattachment`, so it must be true."""
        for assignment in final.details["assignments"]:
            if assignment["cause"] != "preempted":
                continue
            offset, start_time = assignment["start_offset"], request.readings[0].start_time
            is_possible = request.behavior not in ALWAYS_READ_BEHAVIORS or offset == 0
            # The preemption is between the last token of the previous worker and this assignment.
            if not is_possible:
                start_time = self.find_token_time(request.receipt, final, offset - 1) or start_time
            assigned_time = self.get_assignment_time(request, assignment)
            # A time outside the request is from a wrong clock.
            is_plausible = request.readings[0].start_time < assigned_time < request.end_time
            window = (start_time, max(start_time, assigned_time) if is_plausible else request.end_time)
            needs_worker = request.behavior == "background" or self.has_attached_reader(request, *window)
            is_excused = self.list_faults(*window) and not needs_worker
            self.require("preemption", is_possible, is_excused, request.receipt, assignment=assignment)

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
            handoff_time = self.get_assignment_time(request, successor)
            window = (handoff_time - 2 * REATTACH_SECONDS, handoff_time)
            outage_seconds = sum(
                end - start for start, end in worker.disconnected_intervals if start < window[1] and end > window[0]
            )
            if outage_seconds < REATTACH_SECONDS:
                # A late report may be this process's own delay, and a connection to a router that cannot reach the
                # leader is not yet an attachment.
                faults = self.list_faults(*window)
                is_single_restart = len(faults) == 1 and faults[0].kind in ("kill", "drain")
                outages = [] if is_single_restart else self.list_outages(list_router_urls(worker, *window), *window)
                is_excused = successor["cause"] not in ("lost", "detached") or outages
                evidence = {"handoff": successor, "worker_id": worker.worker_id, "outage_seconds": outage_seconds}
                self.require("reattachment", False, is_excused, request.receipt, **evidence)
