"""Slows down CPUs, as on a slower machine or beside another tenant."""

import contextlib
import os
import time
from collections.abc import Iterator, Sequence

from nobleflow.network.errors import ConfigError
from nobleflow.network.forking import fork_child

_PERIOD_SECONDS = 0.002


@contextlib.contextmanager
def halve_cpu_speeds(cpus: Sequence[int]) -> Iterator[None]:
    """Take half of each period from each of `cpus`. An ordinary busy loop's share would depend on the other tasks."""
    with contextlib.ExitStack() as stack:
        for cpu in cpus:
            child = fork_child(_spin_half_of_each_period)
            stack.callback(child.join)
            stack.callback(child.kill)
            assert child.pid is not None
            os.sched_setaffinity(child.pid, {cpu})
            try:
                os.sched_setscheduler(child.pid, os.SCHED_FIFO, os.sched_param(1))
            except PermissionError as error:
                raise ConfigError("--slow-cpus needs permission for real-time scheduling, which root has") from error
        yield


def _spin_half_of_each_period() -> None:
    while True:
        time.sleep(-time.monotonic() % _PERIOD_SECONDS)
        end_time = time.monotonic() + _PERIOD_SECONDS / 2
        while time.monotonic() < end_time:
            pass
