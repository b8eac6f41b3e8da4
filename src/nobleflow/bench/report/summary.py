"""The report as text."""

from collections import Counter
from collections.abc import Mapping
from typing import Any

import msgspec

from nobleflow.bench.report.figures import Percentiles, Report

LISTED_VIOLATION_COUNT = 10


def format_percentile_table(rows: Mapping[str, Percentiles]) -> list[str]:
    width = max(map(len, rows), default=0)
    lines = [f"{'seconds':<{width}} {'count':>10} {'p50':>8} {'p99':>8} {'max':>8}"]
    for name, row in rows.items():
        values = " ".join(f"{_format_number(value, '.3f'):>8}" for value in (row.p50, row.p99, row.max))
        lines.append(f"{name:<{width}} {row.count:>10,} {values}")
    return lines


def format_summary(report: Report) -> str:
    load = report.load_generator
    cpu_by_role = _format_items(report.server_cpu_microseconds_per_token_by_role, ".1f")
    fields = {
        "parameters": ", ".join(f"{name}={value}" for name, value in report.parameters.items() if value),
        "streams": f"{report.accepted_streams:,} accepted, {report.interrupted_streams:,} interrupted, "
        f"{report.measured_streams:,} measured",
        "rejections": f"{report.overload_rejection_ratio:.3%} for overload ({_format_items(report.rejections, ',')})",
        **{f"flood {name}": _format_items(outcomes, ",") for name, outcomes in report.floods.items()},
        "throughput": f"{report.tokens_per_second:,.0f} tokens/s",
        "throughput dip": _format_items(report.throughput_dip_ratio, "+.1%"),
        "server CPU": f"{_format_number(report.server_cpu_microseconds_per_token, '.1f')} µs/token ({cpu_by_role}), "
        f"{_format_number(report.server_cpu_microseconds_per_request, ',.0f')} µs/request",
        "journal writes": f"{_format_number(report.journal_bytes_per_token, ',.1f')} bytes/token",
        "largest process, MB": _format_megabytes(report.max_process_rss_bytes),
        "disk per host, MB": _format_megabytes(report.max_host_disk_bytes),
        "handoffs": _format_items(report.handoffs_by_fault, ","),
        "false handoffs": f"{report.false_handoffs_per_1000_streams:.2f} per 1,000 streams",
        "discarded worker time": f"{report.discarded_worker_time_ratio:.2%}",
        "prompts on two workers": f"{report.second_worker_prompt_ratio:.2%}",
        "relayed streams": _format_number(report.relayed_stream_ratio, ".1%"),
        "redirected streams": _format_number(report.redirected_stream_ratio, ".1%"),
        "reused connections": _format_number(report.reused_connection_ratio, ".1%"),
        "worker time in prefill": f"{_format_number(report.prefill_worker_time_ratio, '.1%')} "
        f"(copies {_format_number(report.copy_worker_time_ratio, '.1%')})",
        "cache hits": f"{_format_number(report.later_turn_cache_hit_ratio, '.1%')} of later turns, "
        f"{_format_number(report.cached_prompt_token_ratio, '.1%')} of prompt tokens",
        "mean stream duration": f"{_format_number(report.mean_stream_duration_seconds, '.2f')} s",
        **{
            name: f"{_format_number(fault.kept_worker_ratio, '.1%')} kept their worker, "
            f"longest admission gap {fault.longest_admission_gap_seconds:.2f} s"
            for name, fault in report.node_faults.items()
        },
        "event loop stalls": f"longest {report.longest_event_loop_stall_seconds:.2f} s "
        f"({_format_items(report.event_loop_stall_counts_by_cause, ',')})",
        "load generator": f"{load.process_count} processes, {_format_number(load.cpu_microseconds_per_token, '.1f')} "
        f"µs/token, longest lag {load.max_lag_seconds * 1000:.0f} ms, late {load.late_ratio:.2%} of the time "
        f"({load.latest_process})",
    }
    if report.audits:
        fields["audits"] = _format_items(report.audits, ",.0f")
    later_turns = report.later_turn_time_to_first_token_seconds
    percentiles = {
        "added latency": report.added_latency_seconds,
        "time to first token": report.time_to_first_token_seconds,
        **({"first token of later turns": later_turns} if later_turns.count else {}),
        **{f"stall: {name}": row for name, row in report.stall_seconds.items()},
        **{f"priority stall: {name}": row for name, row in report.priority_stall_seconds.items()},
    }
    width = max(map(len, fields))
    lines = [f"{name:<{width}}  {value}" for name, value in fields.items()]
    lines += ["", *format_percentile_table(percentiles), ""]
    lines += [f"VIOLATION {msgspec.json.encode(item).decode()}" for item in report.violations[:LISTED_VIOLATION_COUNT]]
    if report.violation_count:
        lines += [
            f"violations by rule: {_format_largest_counts(report.violation_counts_by_rule)}",
            f"violations by router: {_format_largest_counts(report.violation_counts_by_router)}",
            f"violations by second: {_format_largest_counts(report.violation_counts_by_second)}",
        ]
    lines += [
        f"UNPLANNED EXIT of {item.node_id} ({item.process}) at {item.time:.1f} s with code {item.exit_code}"
        for item in report.unplanned_exits[:LISTED_VIOLATION_COUNT]
    ]
    lines += [f"INVALID: {reason}" for reason in report.invalid_reasons]
    lines.append(
        f"{report.unplanned_exit_count:,} unplanned exits; {report.violation_count:,} violations; "
        f"the run is {'valid' if report.valid else 'invalid'}"
    )
    return "\n".join(lines)


def _format_largest_counts(counts: Mapping[Any, int]) -> str:
    return ", ".join(f"{key} ({count:,})" for key, count in Counter(counts).most_common(LISTED_VIOLATION_COUNT)) or "-"


def _format_number(value: float | None, specification: str) -> str:
    return "-" if value is None else format(value, specification)


def _format_items(values: Mapping[str, float | None], specification: str) -> str:
    return ", ".join(f"{name} {_format_number(value, specification)}" for name, value in values.items()) or "-"


def _format_megabytes(byte_counts: Mapping[str, int]) -> str:
    return _format_items({name: byte_count / 1e6 for name, byte_count in byte_counts.items()}, ",.0f")
