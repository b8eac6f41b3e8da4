"""The report: its keys, how each is computed from the measurements, and its JSON form."""

import heapq
import math
from collections import Counter
from statistics import fmean
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from nobleflow.bench.checker.results import CheckResult, Violation
from nobleflow.bench.history import FaultRecord, LoadSample
from nobleflow.bench.lag_limits import LATE_THRESHOLD_SECONDS, MAX_LAG_SECONDS, MAX_LATE_RATIO
from nobleflow.bench.report.measurements import Measurements
from nobleflow.bench.report.samples import Stall
from nobleflow.bench.workload import UNAFFECTED
from nobleflow.localcluster.incidents import LoopStall, UnplannedExit

LISTED_STALL_COUNT = 5
DIP_BASELINE_SECONDS = 15.0
DIP_WINDOW_SECONDS = 5.0
DIP_SEARCH_SECONDS = 30.0

# JSON has no infinity, but Python and JavaScript parse this number as one.
_JSON_INFINITY = msgspec.Raw(b"1e999")


class Percentiles(Struct):
    """None without samples. A percentile is always one of the samples, by the nearest-rank method."""

    count: int
    p50: float | None = None
    p99: float | None = None
    max: float | None = None


class NodeFaultFigures(Struct):
    kept_worker_ratio: float | None
    longest_admission_gap_seconds: float


class LoadProcessFigures(Struct):
    max_cpu_ratio: float
    """In its busiest second."""
    max_lag_seconds: float
    late_ratio: float


class LoadGeneratorFigures(Struct):
    process_count: int
    cpu_microseconds_per_token: float | None
    max_lag_seconds: float
    late_ratio: float
    """Of the process that was late for longest."""
    local_error_count: int
    latest_process: str | None = None
    """The one with `late_ratio`. The name `load-H-P` is that of process P of the host with the index H."""
    processes: dict[str, LoadProcessFigures] = {}


class Report(Struct, kw_only=True):
    parameters: dict[str, Any]
    violations: list[Violation]
    violation_count: int
    violation_counts_by_rule: dict[str, int]
    violation_counts_by_router: dict[str, int]
    violation_counts_by_second: dict[int, int]
    audits: dict[str, int] = {}
    """Only if the fleet has liars."""
    unplanned_exit_count: int
    unplanned_exits: list[UnplannedExit]
    valid: bool
    invalid_reasons: list[str]
    accepted_streams: int
    interrupted_streams: int
    measured_streams: int
    rejections: dict[str, int]
    overload_rejection_ratio: float
    floods: dict[str, dict[str, int]]
    tokens_per_second: float
    throughput_dip_ratio: dict[str, float | None]
    server_cpu_microseconds_per_token: float | None
    server_cpu_microseconds_per_token_by_role: dict[str, float | None]
    server_cpu_microseconds_per_request: float | None
    journal_bytes_per_token: float | None
    max_process_rss_bytes: dict[str, int]
    max_host_disk_bytes: dict[str, int]
    handoffs_by_fault: dict[str, int]
    false_handoffs_per_1000_streams: float
    discarded_worker_time_ratio: float
    second_worker_prompt_ratio: float
    relayed_stream_ratio: float | None
    reused_connection_ratio: float | None
    redirected_stream_ratio: float | None
    prefill_worker_time_ratio: float | None
    copy_worker_time_ratio: float | None
    cached_prompt_token_ratio: float | None
    later_turn_cache_hit_ratio: float | None
    mean_stream_duration_seconds: float | None
    added_latency_seconds: Percentiles
    time_to_first_token_seconds: Percentiles
    later_turn_time_to_first_token_seconds: Percentiles
    stall_seconds: dict[str, Percentiles]
    priority_stall_seconds: dict[str, Percentiles]
    longest_stalls: dict[str, list[Stall]]
    longest_event_loop_stall_seconds: float
    longest_event_loop_stalls: list[LoopStall]
    event_loop_stall_counts_by_cause: dict[str, int]
    node_faults: dict[str, NodeFaultFigures]
    load_generator: LoadGeneratorFigures


def compute_percentiles(values: ArrayLike) -> Percentiles:
    ordered = np.sort(values)
    if not len(ordered):
        return Percentiles(0)
    ranks = (math.ceil(percent * len(ordered) / 100) for percent in (50, 99, 100))
    return Percentiles(len(ordered), *(float(ordered[rank - 1]) for rank in ranks))


def build_report(
    measurements: Measurements,
    *,
    parameters: dict[str, Any],
    fault_names: list[str],
    check_result: CheckResult,
) -> Report:
    run, samples = measurements.run, measurements.samples
    window = (run.warmup_seconds, run.duration_seconds)
    token_count = np.diff(measurements.get_token_counts(window)).item()
    cpu_seconds = {
        role: np.diff(measurements.get_cpu_seconds(role, window)).item() for role in measurements.list_roles()
    }
    written_bytes = np.diff(measurements.get_written_bytes("router", window)).item()
    server_samples = [sample for host_samples in measurements.server_samples.values() for sample in host_samples]
    floods: dict[str, dict[str, int]] = {}
    for (name, outcome), count in sorted(samples.flood_outcomes.items()):
        floods.setdefault(name, {})[outcome] = count
    load_generator = _summarize_load(measurements, token_count)
    invalid_reasons = _list_invalid_reasons(load_generator)
    stalls = {name: samples.stalls[name] for name in (UNAFFECTED, *fault_names)}
    priority_stalls = {name: samples.priority_stalls[name] for name in stalls} if samples.priority_stalls else {}
    useful_seconds = samples.useful_worker_seconds
    exits = [item for record in measurements.incidents for item in record.unplanned_exits]
    loop_stalls = _list_unplanned_loop_stalls(measurements)
    return Report(
        parameters=parameters,
        violations=check_result.violations,
        violation_count=check_result.violation_count,
        audits={
            name: getattr(check_result, name)
            for name in CheckResult.__struct_fields__
            if check_result.liar_count and ("liar" in name or "refunded" in name)
        },
        violation_counts_by_rule=check_result.violation_counts_by_rule,
        violation_counts_by_router=check_result.violation_counts_by_router,
        violation_counts_by_second=dict(sorted(check_result.violation_counts_by_second.items())),
        unplanned_exit_count=len(exits),
        unplanned_exits=sorted(exits, key=lambda item: item.time),
        valid=not invalid_reasons,
        invalid_reasons=invalid_reasons,
        accepted_streams=samples.counts["accepted"],
        interrupted_streams=samples.counts["interrupted"],
        measured_streams=samples.counts["measured_streams"],
        rejections=dict(samples.rejections),
        overload_rejection_ratio=samples.rejections["overloaded"] / max(1, samples.counts["measured_requests"]),
        floods=floods,
        tokens_per_second=token_count / (run.duration_seconds - run.warmup_seconds),
        throughput_dip_ratio=_measure_throughput_dips(measurements),
        server_cpu_microseconds_per_token=_divide(1e6 * sum(cpu_seconds.values()), token_count if cpu_seconds else 0),
        server_cpu_microseconds_per_token_by_role={
            role: _divide(1e6 * seconds, token_count) for role, seconds in cpu_seconds.items()
        },
        server_cpu_microseconds_per_request=_divide(
            1e6 * sum(cpu_seconds.values()), samples.counts["measured_requests"] if cpu_seconds else 0
        ),
        journal_bytes_per_token=_divide(written_bytes, token_count if written_bytes else 0),
        max_process_rss_bytes=_find_maximums([sample.max_rss_bytes for sample in server_samples]),
        max_host_disk_bytes=_find_maximums([sample.disk_bytes for sample in server_samples]),
        handoffs_by_fault=dict(samples.handoffs_by_fault.most_common()),
        false_handoffs_per_1000_streams=1000
        * samples.counts["false_handoffs"]
        / max(1, samples.counts["measured_streams"]),
        discarded_worker_time_ratio=_divide(max(0, samples.worker_seconds - useful_seconds), useful_seconds) or 0.0,
        second_worker_prompt_ratio=samples.counts["second_worker_streams"] / max(1, samples.counts["measured_streams"]),
        relayed_stream_ratio=_divide(samples.counts["relayed_streams"], samples.counts["measured_streams"]),
        redirected_stream_ratio=_divide(samples.counts["redirected_streams"], samples.counts["measured_streams"]),
        reused_connection_ratio=_divide(samples.counts["reused_connections"], samples.counts["measured_streams"]),
        prefill_worker_time_ratio=_divide(samples.prefill_seconds, samples.worker_seconds),
        copy_worker_time_ratio=_divide(samples.copy_seconds, samples.worker_seconds),
        cached_prompt_token_ratio=_divide(samples.counts["cached_prompt_tokens"], samples.counts["prompt_tokens"]),
        later_turn_cache_hit_ratio=_divide(samples.counts["later_turn_hits"], samples.counts["later_turns"]),
        mean_stream_duration_seconds=_divide(samples.stream_seconds, samples.counts["completed_streams"]),
        added_latency_seconds=compute_percentiles(np.concatenate([[], *samples.added_latencies])),
        time_to_first_token_seconds=compute_percentiles(samples.first_token_seconds),
        later_turn_time_to_first_token_seconds=compute_percentiles(samples.later_turn_first_token_seconds),
        stall_seconds=_summarize_stalls(stalls),
        priority_stall_seconds=_summarize_stalls(priority_stalls),
        longest_stalls={
            name: heapq.nlargest(
                LISTED_STALL_COUNT, group + priority_stalls.get(name, []), key=lambda stall: stall.seconds
            )
            for name, group in stalls.items()
        },
        longest_event_loop_stall_seconds=max((stall.seconds for stall in loop_stalls), default=0.0),
        longest_event_loop_stalls=heapq.nlargest(LISTED_STALL_COUNT, loop_stalls, key=lambda stall: stall.seconds),
        event_loop_stall_counts_by_cause=dict(Counter(stall.cause for stall in loop_stalls).most_common()),
        node_faults=_summarize_node_faults(measurements),
        load_generator=load_generator,
    )


def encode_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(_replace_infinities(msgspec.to_builtins(value)))) + b"\n"


def _replace_infinities(value: object) -> object:
    if isinstance(value, dict):
        return {key: _replace_infinities(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_replace_infinities(item) for item in value]
    return _JSON_INFINITY if value == math.inf else value


def _divide(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _summarize_stalls(stalls: dict[str, list[Stall]]) -> dict[str, Percentiles]:
    return {name: compute_percentiles([stall.seconds for stall in group]) for name, group in stalls.items()}


def _find_maximums(dictionaries: list[dict[str, int]]) -> dict[str, int]:
    keys = sorted({key for dictionary in dictionaries for key in dictionary})
    return {key: max(dictionary.get(key, 0) for dictionary in dictionaries) for key in keys}


def _list_unplanned_loop_stalls(measurements: Measurements) -> list[LoopStall]:
    pauses = [fault for fault in measurements.faults if fault.kind == "router_pause"]
    return [
        stall
        for record in measurements.incidents
        for stall in record.loop_stalls
        if not any(
            stall.node_id in pause.target_ids and pause.started_at < stall.time - stall.seconds / 2 < pause.ended_at
            for pause in pauses
        )
    ]


def _measure_throughput_dips(measurements: Measurements) -> dict[str, float | None]:
    start_times: dict[str, float] = {}
    for fault in sorted(measurements.faults, key=lambda fault: fault.started_at):
        start_times.setdefault(fault.name, fault.started_at)
    return {name: _measure_throughput_dip(measurements, start_time) for name, start_time in start_times.items()}


def _measure_throughput_dip(measurements: Measurements, start_time: float) -> float | None:
    """Return the relative change from the throughput before `start_time` to that of the worst window after it."""
    end_time = min(start_time + DIP_SEARCH_SECONDS, measurements.run.duration_seconds)
    window_ends = np.arange(start_time + DIP_WINDOW_SECONDS, end_time, 0.25)
    baseline_count = np.diff(measurements.get_token_counts([start_time - DIP_BASELINE_SECONDS, start_time])).item()
    if start_time < DIP_BASELINE_SECONDS or not len(window_ends) or not baseline_count:
        return None
    counts = np.diff(measurements.get_token_counts([window_ends - DIP_WINDOW_SECONDS, window_ends]), axis=0)
    return float(counts.min() / DIP_WINDOW_SECONDS / (baseline_count / DIP_BASELINE_SECONDS) - 1)


def _summarize_load(measurements: Measurements, token_count: float) -> LoadGeneratorFigures:
    """Lag counts from the end of the warm-up for as long as tokens arrive, because those streams are measured."""
    run = measurements.run
    measured: list[LoadSample] = []
    processes: dict[str, LoadProcessFigures] = {}
    for name, samples in measurements.load_samples.items():
        end_time = max([run.duration_seconds, *(sample.ended_at for sample in samples if sample.token_count)])
        if samples := [sample for sample in samples if run.warmup_seconds + 0.5 < sample.ended_at <= end_time]:
            measured += samples
            processes[name] = LoadProcessFigures(
                max_cpu_ratio=max(sample.cpu_seconds for sample in samples),
                max_lag_seconds=max(sample.max_lag_seconds for sample in samples),
                late_ratio=fmean(sample.late_seconds for sample in samples),
            )
    cpu_seconds = sum(sample.cpu_seconds for sample in measured if sample.ended_at < run.duration_seconds + 0.5)
    return LoadGeneratorFigures(
        process_count=len(measurements.load_samples),
        cpu_microseconds_per_token=_divide(1e6 * cpu_seconds, token_count),
        max_lag_seconds=max((sample.max_lag_seconds for sample in measured), default=0),
        late_ratio=max((process.late_ratio for process in processes.values()), default=0),
        local_error_count=sum(s.local_error_count for samples in measurements.load_samples.values() for s in samples),
        latest_process=max(processes, key=lambda name: processes[name].late_ratio, default=None),
        processes=processes,
    )


def _list_invalid_reasons(load: LoadGeneratorFigures) -> list[str]:
    reasons = []
    for name, process in load.processes.items():
        subject = f"process {name}, which used up to {process.max_cpu_ratio:.0%} of a CPU,"
        if process.late_ratio > MAX_LATE_RATIO:
            reasons.append(
                f"{subject} was over {LATE_THRESHOLD_SECONDS * 1000:g} ms late for {process.late_ratio:.1%} of the run;"
                f" the limit is {MAX_LATE_RATIO:.0%}"
            )
        if process.max_lag_seconds > MAX_LAG_SECONDS:
            reasons.append(f"{subject} lagged by {process.max_lag_seconds:.2f} s; the limit is {MAX_LAG_SECONDS} s")
    if load.local_error_count:
        reasons.append(f"{load.local_error_count} connections failed for lack of ports, file descriptors or memory")
    return reasons


def _summarize_node_faults(measurements: Measurements) -> dict[str, NodeFaultFigures]:
    samples = measurements.samples
    acceptance_times = np.sort([*samples.acceptance_times, measurements.run.duration_seconds])
    figures: dict[str, NodeFaultFigures] = {}
    for fault in measurements.faults:
        if not fault.kind.startswith("worker_"):
            kept_ratio = _divide(samples.kept_worker_counts[fault.name], samples.held_worker_counts[fault.name])
            entry = figures.setdefault(fault.name, NodeFaultFigures(kept_ratio, 0.0))
            gap_seconds = _find_longest_gap(acceptance_times, fault)
            entry.longest_admission_gap_seconds = max(entry.longest_admission_gap_seconds, gap_seconds)
    return figures


def _find_longest_gap(times: "np.ndarray[Any, Any]", fault: FaultRecord) -> float:
    """Return the longest interval between consecutive `times` that overlaps the fault."""
    start_index, end_index = np.searchsorted(times, [fault.started_at, fault.ended_at])
    return float(np.diff(times[max(0, start_index - 1) : end_index + 1]).max(initial=0))
