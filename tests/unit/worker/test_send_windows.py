"""A worker holds tokens for the router's send window."""

import pytest

from nobleflow.protocol.worker import Ping, SendWindow, Stop
from tests.unit.worker.support import FakeWorker

PERIOD_SECONDS, DURATION_SECONDS = 0.1, 0.015


def run_job(window):
    """Return the time of the ping, and the emit times and the send time of each run."""
    worker = FakeWorker()
    router = worker.connect()
    router.is_silent = True
    router.start_job("a", prompt_token_count=37, max_tokens=40)
    ping_time = worker.time.now
    router.deliver(Ping(7, 0.0, 1.0, window))
    worker.time.advance(1.1)
    router.deliver(Stop("a"))
    emit_times = worker.records["a"].emit_times
    runs = [(time, run) for time, report in router.list_timed_reports() for run in report.runs]
    assert sum(len(run.token_ids) for _, run in runs) == 40
    return ping_time, [(emit_times[run.offset : run.offset + len(run.token_ids)], time) for time, run in runs]


@pytest.mark.parametrize("delay_seconds", [0.0, 0.011, 0.033, 0.05, 0.099])
def test_token_leaves_before_the_next_window_or_at_once_within_one(delay_seconds):
    ping_time, runs = run_job(SendWindow(PERIOD_SECONDS, delay_seconds, DURATION_SECONDS))

    for emit_times, sent_at in runs:
        for emitted_at in emit_times:
            phase_seconds = (emitted_at - ping_time - delay_seconds) % PERIOD_SECONDS
            assert sent_at - emitted_at <= (PERIOD_SECONDS - phase_seconds) * (phase_seconds > DURATION_SECONDS)
    assert len(runs) <= 2 * 10 + 2


def test_first_and_last_token_do_not_wait_for_a_window():
    _, runs = run_job(SendWindow(PERIOD_SECONDS, 0.09, 0.0))

    assert all(emit_times[-1] == sent_at for emit_times, sent_at in (runs[0], runs[-1]))
    assert len(runs[0][0]) == 1


def test_no_token_waits_without_a_window():
    assert len(run_job(None)[1]) == 40


def test_late_ping_moves_the_window_by_a_quarter_of_its_delay():
    worker = FakeWorker()
    router = worker.connect()
    router.is_silent, start_time = True, worker.time.now
    for seconds in (0.0, 0.52):
        worker.time.advance(seconds)
        router.deliver(Ping(7, 0.0, 1.0, SendWindow(PERIOD_SECONDS, 0.03, DURATION_SECONDS)))
    router.start_job("a", prompt_token_count=1, max_tokens=40)
    reporter = worker.agent._reporter
    reporter.send_report()

    assert reporter.hold_tokens(start_time + 0.51) == pytest.approx(start_time + 0.535)
