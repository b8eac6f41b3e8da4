from math import inf

import pytest

from nobleflow.router.core.load import LoadShedder

STREAM_COUNT = 1000


def record_seconds(shedder, seconds, utilization, lag_seconds, stream_count=STREAM_COUNT):
    for _ in range(4 * seconds):
        for _ in range(4):
            shedder.record_timer_lag(lag_seconds)
        shedder.record_utilization(utilization, stream_count)


@pytest.mark.parametrize(("utilization", "lag_seconds"), [(1.0, 0.03), (0.3, 0.2)], ids=["saturated", "starved"])
def test_overload_limits_streams_until_it_ends(utilization, lag_seconds):
    shedder = LoadShedder()
    record_seconds(shedder, 5, utilization, lag_seconds)
    assert 0.8 * STREAM_COUNT < shedder.stream_limit < STREAM_COUNT

    record_seconds(shedder, 20, 0.7, 0.002)
    assert shedder.stream_limit == inf


def test_limit_from_before_the_readers_returned_ends_with_the_saturation():
    shedder = LoadShedder()
    record_seconds(shedder, 3, 1.0, 0.1, stream_count=10)
    record_seconds(shedder, 1, 1.0, 0.1)

    record_seconds(shedder, 2, 0.7, 0.002)

    assert shedder.stream_limit > STREAM_COUNT


def test_limit_that_followed_a_falling_count_returns_to_the_capacity_within_seconds():
    """The demand keeps the count at the limit, and the utilization is in proportion to it."""
    shedder = LoadShedder()
    record_seconds(shedder, 3, 1.0, 0.1, stream_count=300)

    for _ in range(4):
        stream_count = min(shedder.stream_limit, STREAM_COUNT)
        record_seconds(shedder, 1, 0.1 + 0.5 * stream_count / STREAM_COUNT, 0.002, stream_count)

    assert shedder.stream_limit > STREAM_COUNT


def test_busy_process_that_keeps_up_and_one_long_pause_shed_nothing():
    shedder = LoadShedder()
    record_seconds(shedder, 10, 0.98, 0.005)
    record_seconds(shedder, 2, 0.5, 0.002)
    shedder.record_timer_lag(20)
    shedder.record_utilization(0.5, STREAM_COUNT)

    assert shedder.stream_limit == inf


def test_loaded_process_ends_its_long_tick_at_a_higher_utilization():
    for stream_count, utilization, is_long_tick_expected in [(100, 0.74, True), (900, 0.74, False), (900, 0.8, True)]:
        shedder = LoadShedder()
        for ratio in [0.9] * 16 + [utilization] * 16:
            shedder.record_utilization(ratio, stream_count)

        assert shedder.needs_long_tick == is_long_tick_expected
