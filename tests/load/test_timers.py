import asyncio
import statistics
import time
from functools import partial
from random import Random

import pytest
from bench_fastpath import NetworkPath, TimerGroup, TimerQueue

from nobleflow.bench.lag_limits import LATE_THRESHOLD_SECONDS
from nobleflow.bench.load.reactor import Reactor


def test_held_timers_run_in_order_on_release_unless_cancelled():
    queue, calls = TimerQueue(lambda: 0.0), []
    held_group, other_group = TimerGroup(queue), TimerGroup(queue)
    timers = [held_group.call_at(due_time, partial(calls.append, name)) for due_time, name in enumerate("abcd")]
    other_group.call_later(1, partial(calls.append, "other"))
    held_group.hold()
    queue.run_until(2)
    timers[1].cancel()
    held_group.release()
    assert calls == ["other", "a", "c"]


def test_timers_run_by_due_time_and_then_by_creation_over_many_turns_of_the_wheel():
    random, queue, calls = Random(1), TimerQueue(lambda: 0.0), []
    timers = [(round(random.uniform(-0.1, 5), random.choice([1, 4])), index) for index in range(2000)]
    for timer in timers:
        TimerGroup(queue).call_at(timer[0], partial(calls.append, timer))
    timers.sort()
    for end_time in sorted(random.uniform(0, 4.9) for _ in range(100)):
        queue.run_until(end_time)
        assert calls == [timer for timer in timers if timer[0] <= end_time]
        assert queue.get_next_due_time() == timers[len(calls)][0]


def test_exception_of_a_callback_reaches_the_caller():
    queue = TimerQueue()
    TimerGroup(queue).call_at(0, lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        queue.run_until(0)


def test_delay_is_half_the_round_trip_plus_an_exponential_jitter():
    times = [0.0]
    queue = TimerQueue(lambda: times[-1])
    path = NetworkPath(queue, rtt_seconds=0.1, mean_jitter_seconds=0.005, seed=1)
    jitters = []
    for _ in range(10_000):
        path.inbound.transmit(lambda: None)
        times.append(queue.get_next_due_time())
        queue.run_until(times[-1])
        jitters.append(times[-1] - times[-2] - 0.05)
    assert (statistics.mean(jitters), statistics.stdev(jitters)) == pytest.approx((0.005, 0.005), rel=0.05)


async def test_blocked_event_loop_counts_as_late():
    reactor = Reactor()
    time.sleep(0.1)
    await asyncio.sleep(0.01)
    reactor.close()
    max_lag_seconds, late_seconds = reactor.take_lag()
    assert max_lag_seconds >= 0.1
    assert late_seconds >= 0.1 - LATE_THRESHOLD_SECONDS
    assert reactor.take_lag() == (0, 0)
