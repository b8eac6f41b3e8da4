"""Finds and signals all processes of a node."""

import contextlib
import os
import signal

import psutil


def list_processes(leader_pid: int) -> list[psutil.Process]:
    """Return the process group of `leader_pid` and its descendants. PostgreSQL's processes leave the group."""
    members: list[int] = []
    children: dict[int, list[int]] = {}
    for pid in psutil.pids():
        # Faster than psutil.Process, which matters when several nodes must fail at the same moment.
        with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as stat_file:
            _, parent_pid, group_id, _ = stat_file.read().rpartition(b")")[2].split(maxsplit=3)
            if int(group_id) == leader_pid:
                members.append(pid)
            else:
                children.setdefault(int(parent_pid), []).append(pid)
    processes = []
    for pid in members:
        members += children.pop(pid, [])
        with contextlib.suppress(psutil.NoSuchProcess):
            processes.append(psutil.Process(pid))
    return processes


def signal_processes(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def freeze_processes(leader_pid: int) -> list[psutil.Process]:
    """Send SIGSTOP to all processes of `leader_pid`, those that are forked meanwhile included, and return them."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader_pid, signal.SIGSTOP)
    frozen: list[psutil.Process] = []
    while running := [process for process in list_processes(leader_pid) if process not in frozen]:
        signal_processes(running, signal.SIGSTOP)
        frozen += running
    return frozen


def has_exited(process: psutil.Process) -> bool:
    """Return whether `process` has released its files and sockets."""
    try:
        # The main thread is a zombie already while other threads are still exiting.
        return not process.is_running() or (process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1)
    except psutil.NoSuchProcess:
        return True
