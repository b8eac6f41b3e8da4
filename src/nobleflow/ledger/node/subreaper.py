"""Runs a command whose descendants leave the node's process group, and makes them follow that group.

Every child of the postmaster calls setsid(), so a signal to the node's
group misses them. The subreaper leaves the group too, keeps the command in it, and adopts all descendants.
When the command is stopped, continued or terminated, it does the same to them.

Usage: python -m nobleflow.ledger.node.subreaper LOCK_DESCRIPTOR COMMAND...
SIGHUP kills the command. LOCK_DESCRIPTOR stays open until every descendant is gone.
"""

import contextlib
import ctypes
import os
import signal
import sys

import psutil

_PR_SET_CHILD_SUBREAPER = 36
_FORWARDED_SIGNALS: dict[int, int] = {
    signal.SIGTERM: signal.SIGTERM,
    signal.SIGINT: signal.SIGINT,
    signal.SIGHUP: signal.SIGKILL,
}


def adopt_orphans() -> None:
    """Make this process the parent of each descendant whose own parent exits."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def signal_descendants(signal_number: int, *, excluded_pid: int = 0) -> None:
    """Repeat until no new descendant appears, because a process can fork before it receives the signal."""
    signalled_pids = {excluded_pid}
    while pids := [child.pid for child in psutil.Process().children(recursive=True) if child.pid not in signalled_pids]:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        signalled_pids.update(pids)


def follow_command(pid: int) -> int:
    """Mirror the state of the child `pid` to all descendants until it exits. Return its exit code."""
    while True:
        changed_pid, status = os.waitpid(-1, os.WUNTRACED | os.WCONTINUED)
        if changed_pid != pid:
            continue
        if os.WIFSTOPPED(status):
            signal_descendants(signal.SIGSTOP, excluded_pid=pid)
        elif os.WIFCONTINUED(status):
            signal_descendants(signal.SIGCONT, excluded_pid=pid)
        else:
            return os.waitstatus_to_exitcode(status)


def kill_descendants() -> None:
    """Return when every descendant has been reaped, so that none holds a port or shared memory."""
    with contextlib.suppress(ChildProcessError):
        while True:
            signal_descendants(signal.SIGKILL)
            os.wait()
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass


def main() -> None:
    node_process_group = os.getpgrp()
    os.setpgid(0, 0)
    adopt_orphans()
    lock_descriptor, *command = sys.argv[1:]
    os.set_inheritable(int(lock_descriptor), False)
    # A signal that arrives before its handler is installed must not terminate the subreaper and leave the command.
    signal.pthread_sigmask(signal.SIG_BLOCK, _FORWARDED_SIGNALS)
    command = ["setpriv", "--pdeathsig=KILL", *command]
    pid = os.posix_spawnp(command[0], command, os.environ, setpgroup=node_process_group, setsigmask=())
    for handled_signal in _FORWARDED_SIGNALS:
        signal.signal(handled_signal, lambda received, _: os.kill(pid, _FORWARDED_SIGNALS[received]))
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _FORWARDED_SIGNALS)
    try:
        exit_code = follow_command(pid)
    finally:
        signal.pthread_sigmask(signal.SIG_BLOCK, _FORWARDED_SIGNALS)
        kill_descendants()
    sys.exit(exit_code if exit_code >= 0 else 128 - exit_code)


if __name__ == "__main__":
    main()
