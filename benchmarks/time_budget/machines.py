"""What each machine did between the end of the warm-up and the end of the load."""

from collections import defaultdict
from itertools import pairwise

from benchmarks.time_budget.tables import print_table
from nobleflow.bench.history import HostSample, LoadSample

STATE_GROUPS = {
    "User": ("user", "nice"),
    "Kernel": ("system", "irq", "softirq"),
    "Disk wait": ("iowait",),
    "Stolen": ("steal",),
    "Idle": ("idle",),
}


def compute_cpu_shares(first, last, group):
    seconds = {state: value - first.cpu_seconds[group][state] for state, value in last.cpu_seconds[group].items()}
    total = sum(seconds.values()) or 1
    return {name: sum(seconds.get(state, 0) for state in states) / total for name, states in STATE_GROUPS.items()}


def compute_packet_rates(first, last):
    """Return the packets sent, received and dropped per second, on the busiest interface other than the loopback."""
    rates = [
        [(end - start) / (last.sampled_at - first.sampled_at) for start, end in zip(counts, end_counts, strict=True)]
        for name, counts in first.packet_counts.items()
        if name != "lo" and (end_counts := last.packet_counts.get(name))
    ]
    return max(rates, key=sum, default=[0, 0, 0])


def describe_host(samples, load_samples):
    first, last = samples[0], samples[-1]
    seconds = last.sampled_at - first.sampled_at
    other_shares = compute_cpu_shares(first, last, "other")
    rates = [compute_packet_rates(*pair) for pair in pairwise(samples)]
    return {
        "Host": first.host_index,
        "Nodes": ", ".join(first.node_ids) if len(first.node_ids) < 4 else len(first.node_ids),
        **{name: f"{share:.0%}" for name, share in compute_cpu_shares(first, last, "servers").items()},
        "Least idle sample": f"{min(compute_cpu_shares(*pair, 'servers')['Idle'] for pair in pairwise(samples)):.0%}",
        "Run queue, CPUs": f"{(last.run_queue_seconds - first.run_queue_seconds) / seconds:.2f}",
        "Disk busy": f"{(last.disk_busy_seconds - first.disk_busy_seconds) / seconds:.0%}",
        "Packets/s sent": f"{compute_packet_rates(first, last)[0]:,.0f}",
        "At most": f"{max(rate[0] for rate in rates):,.0f}",
        "Dropped": f"{compute_packet_rates(first, last)[2] * seconds:,.0f}",
        "Other CPUs busy": f"{other_shares['User'] + other_shares['Kernel']:.0%}",
        "Stolen from them": f"{other_shares['Stolen']:.0%}",
        "Load late": f"{sum(sample.late_seconds for sample in load_samples) / max(1, len(load_samples)):.1%}",
    }


def print_machines(run, records):
    host_samples, load_samples = defaultdict(list), defaultdict(list)
    for record in records:
        if isinstance(record, HostSample) and run.warmup_seconds <= record.sampled_at <= run.duration_seconds:
            host_samples[record.host_index].append(record)
        elif isinstance(record, LoadSample) and run.warmup_seconds <= record.ended_at <= run.duration_seconds:
            load_samples[int(record.writer_name.split("-")[1])].append(record)
    rows = [describe_host(samples, load_samples[index]) for index, samples in sorted(host_samples.items())]
    print_table("Machines: the CPUs of the servers", list(rows[0]), [row.values() for row in rows])
