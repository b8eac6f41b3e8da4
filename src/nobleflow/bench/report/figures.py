"""The report: its keys, how each is computed from the measurements, and its JSON form."""

import heapq
import math
from statistics import fmean
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from nobleflow.bench.history import LATE_THRESHOLD_SECONDS, FaultRecord, LoadSample
from nobleflow.bench.report.measurements import Measurements
from nobleflow.bench.report.samples import Stall
from nobleflow.bench.workload import UNAFFECTED

MAX_LATE_RATIO = 0.02
MAX_LAG_SECONDS = 0.5
LISTED_STALL_COUNT = 5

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


class LoadGeneratorFigures(Struct):
    process_count: int
    cpu_microseconds_per_token: float | None
    max_lag_seconds: float
    late_ratio: float
    """Of the process that was late for longest."""
    local_error_count: int


class Report(Struct, kw_only=True):
    parameters: dict[str, Any]
    violations: list[Any]
    violation_count: int
    valid: bool
    invalid_reasons: list[str]
    accepted_streams: int
    interrupted_streams: int
    measured_streams: int
    rejections: dict[str, int]
    overload_rejection_ratio: float
    floods: dict[str, dict[str, int]]
    tokens_per_second: float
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
    mean_stream_duration_seconds: float | None
    added_latency_seconds: Percentiles
    time_to_first_token_seconds: Percentiles
    stall_seconds: dict[str, Percentiles]
    longest_stalls: dict[str, list[Stall]]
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
    violations: list[Any],
    violation_count: int,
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
    useful_seconds = samples.useful_worker_seconds
    return Report(
        parameters=parameters,
        violations=violations,
        violation_count=violation_count,
        valid=not invalid_reasons,
        invalid_reasons=invalid_reasons,
        accepted_streams=samples.counts["accepted"],
        interrupted_streams=samples.counts["interrupted"],
        measured_streams=samples.counts["measured_streams"],
        rejections=dict(samples.rejections),
        overload_rejection_ratio=samples.rejections["overloaded"] / max(1, samples.counts["measured_requests"]),
        floods=floods,
        tokens_per_second=token_count / (run.duration_seconds - run.warmup_seconds),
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
        mean_stream_duration_seconds=_divide(samples.stream_seconds, samples.counts["completed_streams"]),
        added_latency_seconds=compute_percentiles(np.concatenate([[], *samples.added_latencies])),
        time_to_first_token_seconds=compute_percentiles(samples.first_token_seconds),
        stall_seconds={name: compute_percentiles([stall.seconds for stall in group]) for name, group in stalls.items()},
        longest_stalls={
            name: heapq.nlargest(LISTED_STALL_COUNT, group, key=lambda stall: stall.seconds)
            for name, group in stalls.items()
        },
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


def _find_maximums(dictionaries: list[dict[str, int]]) -> dict[str, int]:
    keys = sorted({key for dictionary in dictionaries for key in dictionary})
    return {key: max(dictionary.get(key, 0) for dictionary in dictionaries) for key in keys}


def _summarize_load(measurements: Measurements, token_count: float) -> LoadGeneratorFigures:
    """Lag counts from the end of the warm-up for as long as tokens arrive, because those streams are measured."""
    run = measurements.run
    processes: list[list[LoadSample]] = []
    for samples in measurements.load_samples.values():
        end_time = max([run.duration_seconds, *(sample.ended_at for sample in samples if sample.token_count)])
        processes.append([sample for sample in samples if run.warmup_seconds + 0.5 < sample.ended_at <= end_time])
    measured = [sample for samples in processes for sample in samples]
    cpu_seconds = sum(sample.cpu_seconds for sample in measured if sample.ended_at < run.duration_seconds + 0.5)
    return LoadGeneratorFigures(
        process_count=len(processes),
        cpu_microseconds_per_token=_divide(1e6 * cpu_seconds, token_count),
        max_lag_seconds=max((sample.max_lag_seconds for sample in measured), default=0),
        late_ratio=max((fmean(s.late_seconds for s in samples) for samples in processes if samples), default=0),
        local_error_count=sum(s.local_error_count for samples in measurements.load_samples.values() for s in samples),
    )


def _list_invalid_reasons(load: LoadGeneratorFigures) -> list[str]:
    reasons = []
    if load.late_ratio > MAX_LATE_RATIO:
        reasons.append(
            f"a load process was over {LATE_THRESHOLD_SECONDS * 1000:g} ms late for {load.late_ratio:.1%} of the run;"
            f" the limit is {MAX_LATE_RATIO:.0%}"
        )
    if load.max_lag_seconds > MAX_LAG_SECONDS:
        reasons.append(f"a load process lagged by {load.max_lag_seconds:.2f} s; the limit is {MAX_LAG_SECONDS} s")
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
