"""The intervals of a stream's end contain its true time on each service's clock."""

from nobleflow.ledger.clocks import ServiceClocks
from nobleflow.protocol.ledger import ClockReading


def test_end_before_any_response_is_converted_to_a_later_clock():
    clocks = ServiceClocks()
    end = clocks.get_interval(10)
    clocks.record_reading(ClockReading(b"a", 520.05), 20, 20.1)
    _, interval = clocks.list_intervals(end, clocks.convert_to_local(end))
    assert interval.clock_id == b"a" and 509.9 < interval.min_seconds < 510 < interval.max_seconds < 510.1


def test_interval_from_an_old_reading_allows_for_drift():
    clocks = ServiceClocks()
    clocks.record_reading(ClockReading(b"a", 0), 0, 0)
    interval = clocks.get_interval(100_000)
    assert interval.min_seconds < 99_950 and interval.max_seconds > 100_050


def test_interval_includes_the_period_in_which_the_clock_was_stopped():
    clocks = ServiceClocks()
    clocks.record_reading(ClockReading(b"a", 500), 0, 0)
    end = clocks.get_interval(30)
    local_end = clocks.convert_to_local(end)
    clocks.record_reading(ClockReading(b"a", 502), 62, 62)
    [interval] = clocks.list_intervals(end, local_end)
    assert interval.min_seconds <= 470 and interval.max_seconds >= 530


def test_slow_response_does_not_replace_a_precise_sample():
    clocks = ServiceClocks()
    clocks.record_reading(ClockReading(b"a", 500), 0, 0.002)
    clocks.record_reading(ClockReading(b"a", 504), 1.5, 4.001)
    interval = clocks.get_interval(5)
    assert 504.9 < interval.min_seconds <= 505 <= interval.max_seconds < 505.1


def test_slow_response_replaces_a_precise_sample_that_it_contradicts():
    clocks = ServiceClocks()
    clocks.record_reading(ClockReading(b"a", 500), 0, 0.002)
    clocks.record_reading(ClockReading(b"a", 604), 1.5, 4.001)
    interval = clocks.get_interval(5)
    assert interval.min_seconds <= 605 <= interval.max_seconds
