"""The timeline of a run as an image."""

from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from nobleflow.bench.report.measurements import Measurements
from nobleflow.bench.workload import UNAFFECTED

_MAX_PLOTTED_STALLS = 20_000
_FAULT_COLORS = ("C0", "C1", "C2", "C3", "C4", "C5", "C6", "C8", "C9", "black", "gold", "navy")


def write_timeline(measurements: Measurements, path: Path) -> None:
    run, samples = measurements.run, measurements.samples
    figure = Figure(figsize=(13, 12), layout="constrained")
    figure.suptitle(f"{run.workload_name}, scale {run.scale:g}, {len(run.router_ids)} routers, seed {run.seed}")
    tokens, stalls, events, faults, cpu, memory = axes = figure.subplots(
        6, sharex=True, height_ratios=[2, 4, 2, 2, 2, 2]
    )
    seconds = np.arange(0, 1.05 * run.duration_seconds + 2)
    colors = {
        name: _FAULT_COLORS[index % len(_FAULT_COLORS)]
        for index, name in enumerate(dict.fromkeys(f.name for f in measurements.faults))
    }
    tokens.stairs(np.diff(measurements.get_token_counts(seconds)), seconds, baseline=None)
    tokens.set(ylabel="tokens/s", ylim=0, xlim=(0, seconds[-1]))
    _plot_stalls(stalls, measurements, colors)
    events.stairs(np.histogram(samples.handoff_times, seconds)[0], seconds, label="handoffs")
    events.stairs(np.histogram(samples.rejection_times, seconds)[0], seconds, label="rejections")
    events.set(ylabel="events/s")
    _plot_faults(faults, measurements, colors)
    for role in measurements.list_roles():
        cpu.stairs(np.diff(measurements.get_cpu_seconds(role, seconds)), seconds, baseline=None, label=role)
    cpu.set(ylabel="server cores", ylim=0)
    for host_samples in measurements.server_samples.values():
        rss_megabytes = [sample.max_rss_bytes.get("router", np.nan) / 1e6 for sample in host_samples]
        memory.plot([sample.sampled_at for sample in host_samples], rss_megabytes, color="C0")
    memory.axhline(0, linewidth=0)
    memory.set(ylabel="largest router\nprocess, MB", xlabel="seconds (the warm-up is shaded)")
    for panel in axes:
        panel.axvspan(0, run.warmup_seconds, color="0.93", zorder=0)
        panel.grid(alpha=0.3)
        if panel.get_legend_handles_labels()[0]:
            panel.legend(loc="upper left", bbox_to_anchor=(1, 1), markerscale=2, frameon=False)
    figure.savefig(path, dpi=100)


def _plot_stalls(panel: Axes, measurements: Measurements, colors: dict[str, str]) -> None:
    """Draw the largest groups first, so that they do not hide the others. Infinite stalls are crosses at the top."""
    ordinary, priority = measurements.samples.stalls, measurements.samples.priority_stalls
    groups = {name: ordinary.get(name, []) + priority.get(name, []) for name in ordinary | priority}
    for name, stalls in sorted(groups.items(), key=lambda item: -len(item[1])):
        if not stalls:
            continue
        times, seconds = np.array([(stall.ended_at, stall.seconds) for stall in stalls]).T
        color = "0.7" if name == UNAFFECTED else colors[name]
        is_infinite = np.isinf(seconds)
        longest = np.argsort(np.where(is_infinite, 0, seconds))[-_MAX_PLOTTED_STALLS:]
        panel.scatter(times[longest], seconds[longest], s=5, color=color, linewidths=0, label=name)
        top = np.full(is_infinite.sum(), 0.97)
        panel.scatter(times[is_infinite], top, marker="x", color=color, transform=panel.get_xaxis_transform())
    panel.set(ylabel="stall per stream, s", ylim=0)


def _plot_faults(panel: Axes, measurements: Measurements, colors: dict[str, str]) -> None:
    for row, (name, color) in enumerate(colors.items()):
        faults = [fault for fault in measurements.faults if fault.name == name]
        if faults[0].kind.startswith("worker_"):
            panel.vlines([fault.started_at for fault in faults], row - 0.35, row + 0.35, color=color, linewidth=0.5)
        else:
            spans = [(fault.started_at, fault.ended_at - fault.started_at) for fault in faults]
            panel.broken_barh(spans, (row - 0.35, 0.7), color=color)
    panel.set_yticks(range(len(colors)), list(colors), fontsize="x-small")
