"""Converts a process's CPU clocks into the loads by which it batches, refuses and shifts streams."""

from operator import sub
from typing import NamedTuple


class CpuClocks(NamedTuple):
    """Cumulative seconds of the event loop's thread."""

    wall_seconds: float
    cpu_seconds: float
    runnable_seconds: float
    """`cpu_seconds` plus the waits for the scheduler and the hypervisor."""
    queue_seconds: float
    """The part of `cpu_seconds` that served the read queues."""
    user_seconds: float
    """The part of that for credentials within their share. The rest yields to streams, so it must not refuse any."""


class Utilization(NamedTuple):
    cpu_ratio: float
    stream_ratio: float
    """Relative to the CPU time that the process could have had, so it also reaches 1 on a starved machine."""
    busy_ratio: float
    has_flood: bool


def compute_utilization(start: CpuClocks, end: CpuClocks) -> Utilization:
    elapsed = CpuClocks(*map(sub, end, start))
    cpu_seconds, flood_seconds = elapsed.cpu_seconds, max(elapsed.queue_seconds - elapsed.user_seconds, 0.0)
    busy_seconds = min(max(elapsed.runnable_seconds, cpu_seconds), elapsed.wall_seconds)
    available_seconds = cpu_seconds + elapsed.wall_seconds - busy_seconds
    return Utilization(
        min(cpu_seconds / elapsed.wall_seconds, 1.0),
        (cpu_seconds - flood_seconds) / available_seconds if available_seconds else 1.0,
        (busy_seconds - flood_seconds) / elapsed.wall_seconds,
        has_flood=flood_seconds > elapsed.user_seconds,
    )
