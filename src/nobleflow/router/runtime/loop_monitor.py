"""Logs every stall of the event loop with its cause. See journal/instruments.md.

A heartbeat on the loop keeps postponing a timer signal. The signal therefore arrives only during a stall, and its
handler samples the stack. It needs no thread, which would compete with the loop for the interpreter.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from itertools import islice
from statistics import fmean
from types import FrameType
from typing import NamedTuple

HEARTBEAT_INTERVAL_SECONDS = 0.05
MIN_STALL_SECONDS = 0.1
"""A stall's duration is the delay of a heartbeat, so it is too short by up to one interval."""
STEAL_INTERVAL_SECONDS = 1.0
STACK_DEPTH = 12
CAUSES = ("code", "garbage_collection", "blocking_call", "cpu_contention", "hypervisor", "stop_signal")

logger = logging.getLogger(__name__)


class _Clocks(NamedTuple):
    """Cumulative times of the loop's thread."""

    wall_seconds: float
    cpu_seconds: float
    collection_seconds: float
    run_queue_seconds: float
    """Runnable, but without a CPU."""


class LoopMonitor:
    def __init__(self) -> None:
        self.stall_seconds_by_cause = dict.fromkeys(CAUSES, 0.0)
        self._loop = asyncio.get_running_loop()
        self._stacks: Counter[tuple[str, ...]] = Counter()
        self._was_stopped = False
        self._collection_seconds = 0.0
        self._statistics_fd = _open_scheduler_statistics()
        self._clocks = self._read_clocks()
        self._steal_seconds = _read_steal_seconds()
        self._steal_read_at = self._estimated_at = self._clocks.wall_seconds
        self._steal_ratio = self._stolen_seconds = 0.0

    @contextlib.contextmanager
    def watch_loop(self) -> Iterator[None]:
        """The loop must run in the main thread."""
        for signal_number, handler in [(signal.SIGALRM, self._sample_stack), (signal.SIGCONT, self._record_stop)]:
            signal.signal(signal_number, handler)
            signal.siginterrupt(signal_number, False)
        gc.callbacks.append(self._time_collection)
        self._clocks = self._read_clocks()
        self._run_heartbeat()
        try:
            yield
        finally:
            self._timer.cancel()
            signal.setitimer(signal.ITIMER_REAL, 0)
            gc.callbacks.remove(self._time_collection)

    def read_runnable_seconds(self) -> float:
        """Return the cumulative time in which the loop has run, or has waited for the scheduler or the hypervisor."""
        clocks = self._read_clocks()
        return clocks.cpu_seconds + clocks.run_queue_seconds + self._estimate_stolen_seconds(clocks.wall_seconds)

    def _run_heartbeat(self) -> None:
        signal.setitimer(signal.ITIMER_REAL, MIN_STALL_SECONDS, HEARTBEAT_INTERVAL_SECONDS)
        self._timer = self._loop.call_later(HEARTBEAT_INTERVAL_SECONDS, self._run_heartbeat)
        start, end = self._clocks, self._read_clocks()
        self._clocks = end
        if end.wall_seconds - start.wall_seconds >= HEARTBEAT_INTERVAL_SECONDS + MIN_STALL_SECONDS:
            self._log_stall(_Clocks(*(after - before for before, after in zip(start, end, strict=True))))
        elif end.wall_seconds - self._steal_read_at >= STEAL_INTERVAL_SECONDS:
            self._measure_steal()
        self._stacks.clear()
        self._was_stopped = False

    def _log_stall(self, elapsed: _Clocks) -> None:
        stacks = self._stacks.copy().most_common(1)
        seconds = elapsed.wall_seconds - HEARTBEAT_INTERVAL_SECONDS
        causes = {
            "code": elapsed.cpu_seconds - elapsed.collection_seconds,
            "garbage_collection": elapsed.collection_seconds,
            "cpu_contention": elapsed.run_queue_seconds,
        }
        remaining_seconds = max(0.0, seconds - sum(causes.values()))
        # A stopped process waits for no CPU, so the stolen time is that of other processes.
        causes["hypervisor"] = min(self._measure_steal(), 0.0 if self._was_stopped else remaining_seconds)
        causes["stop_signal" if self._was_stopped else "blocking_call"] = remaining_seconds - causes["hypervisor"]
        cause = max(causes, key=causes.__getitem__)
        self.stall_seconds_by_cause[cause] += seconds
        fields = {
            "seconds": round(seconds, 3),
            "cause": cause,
            "seconds_by_cause": {name: round(value, 3) for name, value in causes.items() if value >= 0.001},
            "stack": stacks[0][0] if stacks else (),
        }
        logger.warning("event loop stalled", extra=fields)

    def _sample_stack(self, _: int, frame: FrameType | None) -> None:
        frames = islice(traceback.walk_stack(frame), STACK_DEPTH)
        names = (f"{item.f_globals.get('__name__')}.{item.f_code.co_qualname}:{line}" for item, line in frames)
        self._stacks[tuple(names)] += 1

    def _record_stop(self, _: int, __: FrameType | None) -> None:
        self._was_stopped = True

    def _time_collection(self, phase: str, _: object) -> None:
        self._collection_seconds += time.thread_time() if phase == "stop" else -time.thread_time()

    def _read_clocks(self) -> _Clocks:
        fd = self._statistics_fd
        run_queue_seconds = 0.0 if fd is None else int(os.pread(fd, 128, 0).split()[1]) / 1e9
        return _Clocks(time.monotonic(), time.thread_time(), self._collection_seconds, run_queue_seconds)

    def _measure_steal(self) -> float:
        """Return the longest time since the last call for which the hypervisor did not run one of our CPUs."""
        previous, self._steal_seconds = self._steal_seconds, _read_steal_seconds()
        previous_time, self._steal_read_at = self._steal_read_at, time.monotonic()
        seconds = [value - previous.get(cpu, value) for cpu, value in self._steal_seconds.items()] or [0.0]
        self._steal_ratio = min(fmean(seconds) / (self._steal_read_at - previous_time), 1.0)
        return max(seconds)

    def _estimate_stolen_seconds(self, now: float) -> float:
        """The counter is read only once a second, so its last rate stands for the time since."""
        self._stolen_seconds += self._steal_ratio * (now - self._estimated_at)
        self._estimated_at = now
        return self._stolen_seconds


def _open_scheduler_statistics() -> int | None:
    """Sandboxes such as gVisor do not report them."""
    try:
        return os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    except OSError:
        return None


def _read_steal_seconds() -> dict[bytes, float]:
    names = {b"cpu%d" % index for index in os.sched_getaffinity(0)}
    try:
        with open("/proc/stat", "rb") as file:
            rows = [line.split() for line in file if line.startswith(b"cpu")]
    except OSError:
        return {}
    return {row[0]: int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in names}
