"""Each worker is pinged twice a second, just before a read, so that the ping also carries that read's TCP ACK.

See journal/kernel-boundary.md.
"""

from collections.abc import Sequence

from nobleflow.dataplane.kernels import compile_helper, compile_kernel
from nobleflow.dataplane.liveness import WorkerRow, compute_ping_sequence
from nobleflow.dataplane.read_schedule import ReadSchedule, compute_window
from nobleflow.protocol.worker import PING_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS, Ping, SendWindow


def build_due_pings(
    workers: Sequence[WorkerRow], schedule: ReadSchedule, hold_seconds: float, read_at: float, now: float
) -> list[tuple[int, Ping]]:
    """Return those that were due at `read_at`, each with its worker's handle. They must be sent at `now`."""
    sequence, period_seconds = compute_ping_sequence(now), schedule.period_seconds
    due_pings = _start_pings(
        workers, period_seconds, schedule.even_tick_at, schedule.needs_windows, hold_seconds, read_at, now
    )
    return [
        (handle, Ping(sequence, hold_seconds, interval, SendWindow(period_seconds, delay, length) if length else None))
        for handle, interval, delay, length in due_pings
    ]


@compile_helper
def _expect_hold(worker: WorkerRow, hold_seconds: float) -> None:
    """While the fleet loses workers, a step's report is awaited only for the hold that the worker was asked for.

    That time at most halves with each ping, because the worker applies the previous hold until the ping arrives.
    """
    seconds = min(max(hold_seconds, worker.report_delay_seconds / 2), REPORT_INTERVAL_SECONDS)
    worker.report_delay_seconds = seconds if worker.is_fleet_losing_workers else REPORT_INTERVAL_SECONDS


@compile_kernel
def _start_pings(
    workers: Sequence[WorkerRow],
    period_seconds: float,
    even_tick_at: float,
    needs_windows: bool,
    hold_seconds: float,
    read_at: float,
    now: float,
) -> list[tuple[int, float, float, float]]:
    """Return each due worker's handle, its idle report interval, and the result of `compute_window`."""
    pings = []
    for worker in workers:
        if not worker.handle or read_at <= worker.next_ping_at or read_at < worker.next_read_at:
            continue
        worker.next_ping_at, worker.ping_sequence = now + PING_INTERVAL_SECONDS, compute_ping_sequence(now)
        # A reserve worker is often idle when a storm needs it, so its silence must be noticed just as quickly.
        interval_seconds = REPORT_INTERVAL_SECONDS if worker.is_in_reserve else PING_INTERVAL_SECONDS
        worker.requested_idle_interval_seconds = interval_seconds
        worker.idle_interval_seconds = max(worker.idle_interval_seconds, interval_seconds)
        delay_seconds = duration_seconds = 0.0
        # The tokens that a worker holds are lost with it, which adds half a period to the mean stall of its streams.
        if needs_windows or not worker.is_fleet_losing_workers:
            delay_seconds, duration_seconds = compute_window(worker, period_seconds, even_tick_at, now)
        # The last step before a window is reported at once, so steps are reported sooner than tokens.
        _expect_hold(worker, max(hold_seconds, period_seconds / 2) if duration_seconds else hold_seconds)
        pings.append((int(worker.handle), interval_seconds, float(delay_seconds), float(duration_seconds)))
    return pings
