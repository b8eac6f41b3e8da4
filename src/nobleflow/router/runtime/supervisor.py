"""Forks one router process per core, restarts those that die or hang, and relays the drain.

The supervisor has no event loop, and its only other thread writes the log and holds no lock. So a fork is safe, and a
restart needs no imports. See journal/process-model.md.
"""

import logging
import signal
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from multiprocessing.process import BaseProcess

from nobleflow.network.errors import ConfigError
from nobleflow.network.forking import fork_child
from nobleflow.network.heartbeat import HANG_TIMEOUT_SECONDS, Heartbeat
from nobleflow.router.runtime.defects import stop_process

EXIT_INCOMPLETE_DRAIN = 1
EXIT_CONFIG_ERROR = 2
EXIT_RETIRED = 3
"""The process is no longer needed, and has removed its directory."""
MIN_RESTART_INTERVAL_SECONDS = 1.0
DRAIN_SIGNAL = signal.SIGUSR2
"""Starts the drain, and never aborts it. Several processes may send it for one `nobleflow drain`."""

_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_HANDLED_SIGNALS = {*_STOP_SIGNALS, DRAIN_SIGNAL, signal.SIGCHLD}

logger = logging.getLogger(__name__)


class Supervisor:
    def __init__(
        self,
        list_process_indexes: Callable[[], Iterable[int]],
        run_process: Callable[[int, Heartbeat], int],
        stop_timeout_seconds: float,
    ) -> None:
        """`run_process` runs in a child. It starts the heartbeat, unblocks SIGTERM and returns the exit code."""
        self._list_process_indexes = list_process_indexes
        self._run_process = run_process
        self._stop_timeout_seconds = stop_timeout_seconds
        self._children: dict[int, BaseProcess] = {}
        self._heartbeats: dict[int, Heartbeat] = {}
        self._next_start_times: dict[int, float] = {}
        self._stop_signal_count = 0

    def run(self, check_config: Callable[[], None] = lambda: None) -> int:
        """Return the exit code after a stop signal, or after a configuration error at the router's start."""
        signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED_SIGNALS)
        try:
            self._start_missing_children()
            initial_indexes = set(self._children)
            while True:
                if self._wait_for_signal() == DRAIN_SIGNAL or self._stop_signal_count:
                    return self._drain_children()
                for process_index, exit_code in self._reap_children():
                    _log_exit(process_index, exit_code)
                    # At a later start the cause may be transient, and the other processes are serving.
                    if exit_code == EXIT_CONFIG_ERROR and process_index in initial_indexes:
                        return EXIT_CONFIG_ERROR
                    initial_indexes.discard(process_index)
                self._start_missing_children()
                check_config()
        finally:
            for child in self._children.values():
                child.kill()
                child.join()

    def _start_missing_children(self) -> None:
        now = time.monotonic()
        for process_index in self._list_process_indexes():
            if process_index not in self._children and now >= self._next_start_times.get(process_index, 0):
                self._next_start_times[process_index] = now + MIN_RESTART_INTERVAL_SECONDS
                self._heartbeats[process_index] = Heartbeat()
                self._children[process_index] = fork_child(partial(self._run_child, process_index))

    def _run_child(self, process_index: int) -> None:
        try:
            sys.exit(self._run_process(process_index, self._heartbeats[process_index]))
        except ConfigError as error:
            logger.critical("router process cannot start", extra={"reason": str(error)})
            sys.exit(EXIT_CONFIG_ERROR)
        except Exception as error:
            stop_process(error, "the main task failed")
        finally:
            logging.shutdown()

    def _kill_hung_children(self) -> None:
        for process_index, child in self._children.items():
            if (seconds := self._heartbeats[process_index].measure_silence()) > HANG_TIMEOUT_SECONDS:
                logger.error("router process hangs", extra={"process_index": process_index, "seconds": round(seconds)})
                self._heartbeats[process_index] = Heartbeat()
                child.kill()

    def _reap_children(self) -> list[tuple[int, int]]:
        """Return the index and exit code of each child that has exited without retiring."""
        self._kill_hung_children()
        exits = [(index, child.exitcode) for index, child in self._children.items() if child.exitcode is not None]
        for process_index, _ in exits:
            self._children.pop(process_index).close()
        return [(index, exit_code) for index, exit_code in exits if exit_code != EXIT_RETIRED]

    def _wait_for_signal(self) -> int | None:
        """Return None after 0.1 s."""
        if (received := signal.sigtimedwait(_HANDLED_SIGNALS, 0.1)) is None:
            return None
        self._stop_signal_count += received.si_signo in _STOP_SIGNALS
        return received.si_signo

    def _drain_children(self) -> int:
        for child in self._children.values():
            child.terminate()
        deadline = time.monotonic() + self._stop_timeout_seconds
        has_failed = False
        while self._children:
            self._wait_for_signal()
            if self._stop_signal_count > 1 or time.monotonic() > deadline:
                logger.warning("drain aborted", extra={"process_indexes": sorted(self._children)})
                return 1
            for process_index, exit_code in self._reap_children():
                has_failed |= exit_code != 0
                if exit_code not in (0, EXIT_INCOMPLETE_DRAIN):
                    _log_exit(process_index, exit_code)
        return int(has_failed)


def _log_exit(process_index: int, exit_code: int) -> None:
    logger.error("router process exited", extra={"process_index": process_index, "code": exit_code})
