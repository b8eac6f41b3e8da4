"""Which signals abort a drain."""

import signal
from unittest.mock import Mock

import pytest

from nobleflow.router import supervisor
from nobleflow.router.supervisor import DRAIN_SIGNAL, Supervisor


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
