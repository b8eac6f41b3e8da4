"""Which signals abort a drain, and which children are replaced."""

import itertools
import signal
from unittest.mock import Mock

import pytest

from nobleflow.network import heartbeat
from nobleflow.network.heartbeat import HANG_TIMEOUT_SECONDS, Heartbeat
from nobleflow.router.runtime import supervisor
from nobleflow.router.runtime.supervisor import DRAIN_SIGNAL, EXIT_CONFIG_ERROR, Supervisor


@pytest.mark.parametrize(
    ("signal_numbers", "is_aborted"),
    [([DRAIN_SIGNAL, DRAIN_SIGNAL, signal.SIGTERM], False), ([DRAIN_SIGNAL, signal.SIGTERM, signal.SIGINT], True)],
)
def test_only_a_second_stop_signal_aborts_the_drain(monkeypatch, signal_numbers, is_aborted):
    child, pending_numbers = Mock(exitcode=None), signal_numbers.copy()

    def wait_for_signal(*_):
        if pending_numbers:
            return Mock(si_signo=pending_numbers.pop(0))
        child.exitcode = 0
        return None

    monkeypatch.setattr(supervisor, "signal", Mock(sigtimedwait=wait_for_signal))
    monkeypatch.setattr(supervisor, "fork_child", lambda _: child)

    assert Supervisor(lambda: [0], Mock(), 60).run() == int(is_aborted)
    assert child.kill.called == is_aborted


def run_supervisor(monkeypatch, list_indexes, create_child, iteration_count: int) -> int:
    """Return the exit code after `iteration_count` waits and two stop signals."""
    received = itertools.chain([None] * iteration_count, itertools.repeat(Mock(si_signo=signal.SIGTERM)))
    monkeypatch.setattr(supervisor, "signal", Mock(sigtimedwait=lambda *_: next(received)))
    monkeypatch.setattr(supervisor, "fork_child", create_child)
    monkeypatch.setattr(supervisor, "MIN_RESTART_INTERVAL_SECONDS", 0)
    return Supervisor(list_indexes, lambda _, beat: beat.start_beating(), 60).run()


async def test_child_whose_heartbeat_stops_is_killed_and_replaced(monkeypatch):
    monkeypatch.setattr(heartbeat, "time", Mock(monotonic=itertools.count(step=0.1).__next__))
    monkeypatch.setattr(supervisor, "sys", Mock())
    monkeypatch.setattr(supervisor, "logging", Mock())
    children = []

    def create_child(run_child):
        run_child()  # One beat. The event loop does not run again during the test.
        child = Mock(exitcode=None, kill=lambda: setattr(child, "exitcode", -signal.SIGKILL))
        children.append(child)
        return child

    run_supervisor(monkeypatch, lambda: [0], create_child, int(HANG_TIMEOUT_SECONDS * 15))
    assert len(children) == 2


async def test_start_of_the_child_and_a_pause_of_the_parent_are_no_silence(monkeypatch):
    monkeypatch.setattr(heartbeat, "time", Mock(monotonic=itertools.count(step=1000).__next__))
    beat = Heartbeat()
    assert [beat.measure_silence() for _ in range(100)] == [0] * 100
    beat.start_beating()
    assert [beat.measure_silence() for _ in range(2)] == [0, heartbeat.INTERVAL_SECONDS]


def test_restored_process_that_cannot_start_does_not_stop_the_router(monkeypatch):
    index_lists = itertools.chain([[0]], itertools.repeat([0, 1]))
    exit_codes = itertools.chain([None], itertools.repeat(EXIT_CONFIG_ERROR))
    assert run_supervisor(monkeypatch, index_lists.__next__, lambda _: Mock(exitcode=next(exit_codes)), 5) == 1
