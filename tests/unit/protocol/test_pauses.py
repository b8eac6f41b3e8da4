"""A process tells a late event loop from a time in which it did not run."""

import pytest

from nobleflow.protocol.pauses import Pause, PauseDetector, RunningClock


class FakeClock:
    def __init__(self):
        self.now = self.cpu_seconds = 0.0

    def monotonic(self):
        return self.now

    def thread_time(self):
        return self.cpu_seconds


def detect_pauses(*steps):
    """Each step is the elapsed seconds, the CPU seconds among them, and whether a timer ends it."""
    clock = FakeClock()
    detector, pauses = PauseDetector(clock), []
    for elapsed_seconds, cpu_seconds, is_timer in steps:
        clock.now += elapsed_seconds
        clock.cpu_seconds += cpu_seconds
        pauses.append(detector.detect_pause(clock.now, is_timer=is_timer))
        if pauses[-1]:
            detector.restart_measurement()
    return pauses


@pytest.mark.parametrize("is_timer", [False, True])
@pytest.mark.parametrize(
    ("elapsed_seconds", "cpu_seconds", "expected_pause"),
    [
        (0.09, 0, None),
        (0.11, 0, Pause.STOPPED),
        (0.5, 0.45, Pause.LATE),
        (0.5, 0.35, Pause.STOPPED),
        (1.1, 0, Pause.LONG),
        (1.1, 1.1, Pause.LONG),
    ],
)
def test_one_gap_is_classified_by_its_length_and_its_cpu_time(elapsed_seconds, cpu_seconds, expected_pause, is_timer):
    assert detect_pauses((elapsed_seconds, cpu_seconds, is_timer)) == [expected_pause]


def test_many_short_steps_without_a_timer_make_the_loop_late_but_are_never_a_long_pause():
    assert detect_pauses(*[(0.04, 0.01, False)] * 30) == [None, None, Pause.LATE] * 10


def test_timers_that_are_on_time_are_no_pause():
    assert detect_pauses(*[(0.04, 0, False), (0.04, 0, True)] * 30) == [None] * 60


@pytest.mark.parametrize(
    ("seconds", "expects_stall", "expects_long_pause"), [(0.49, False, False), (0.51, True, False), (1.01, True, True)]
)
def test_stall_is_visible_before_and_after_the_check_that_ends_it(seconds, expects_stall, expects_long_pause):
    detector = PauseDetector(FakeClock())
    assert (detector.is_check_overdue(seconds), detector.has_stalled) == (expects_stall, False)

    detector.record_check(seconds, 1)

    assert not detector.is_check_overdue(seconds)
    assert (detector.read_at, detector.has_stalled, detector.has_paused_long) == (0, expects_stall, expects_long_pause)


def test_waited_time_leaves_out_stalls_and_runs_slower_during_congestion():
    detector = PauseDetector(FakeClock())
    assert [detector.measure_waited_seconds(now) for now in (0.05, 0.2, 5)] == [0.05, 0.2, 0.25]

    detector.record_check(5, timeout_factor=4)

    assert [detector.measure_waited_seconds(now) for now in (5, 5.08, 9)] == pytest.approx([0.25, 0.27, 0.3125])


def test_running_time_counts_a_quarter_second_of_each_stall():
    detector = PauseDetector(FakeClock())
    for now in (0.125, 2.125, 2.25, 3.25):
        detector.record_check(now, timeout_factor=4)

    times = (-1, 0.125, 0.25, 1, 2.125, 2.25, 3, 3.25, 3.375, 9)
    expected_times = [-1, 0.125, 0.25, 0.375, 0.375, 0.5, 0.75, 0.75, 0.875, 1]
    assert list(map(detector.convert_to_running_time, times)) == expected_times


def test_running_clock_leaves_out_stalls_and_dates_the_end_of_an_absence():
    clock = FakeClock()
    running_clock = RunningClock(clock)

    for seconds in (0.05, 3.1, 2.9):
        clock.now += seconds
        running_clock.advance_time()

    assert (running_clock.now, running_clock.stall_ended_at) == pytest.approx((0.25, 0.15))
