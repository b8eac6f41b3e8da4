"""Child processes that never outlive their parent, and their CPUs."""

import ctypes
import multiprocessing
import os
import signal
from collections.abc import Callable
from multiprocessing.process import BaseProcess

_PR_SET_PDEATHSIG = 1


def fork_child(run_child: Callable[[], None]) -> BaseProcess:
    """Call `run_child` in a new process. The caller must have no event loop, and no thread but the log writer."""
    parent_pid = os.getpid()

    def run_until_parent_exits() -> None:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == parent_pid:
            # Ctrl-C reaches the whole process group; only the parent acts on it.
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            run_child()

    child = multiprocessing.get_context("fork").Process(target=run_until_parent_exits)
    child.start()
    return child


def pin_process(process_index: int, process_count: int) -> None:
    """Bind this process and its future threads to one CPU, whose cache then holds its working set.

    With fewer processes than CPUs, other programs on the machine could select the same CPU, so the kernel decides.
    """
    cpus = sorted(os.sched_getaffinity(0))
    if process_index < process_count == len(cpus):
        os.sched_setaffinity(0, {cpus[process_index]})
