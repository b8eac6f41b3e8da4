"""The alarm that starts warm standbys, on seeded Poisson losses."""

from random import Random
from statistics import mean

import pytest

from nobleflow.scheduling.policy.losses import LossMonitor

USUAL_SHARE_PER_MINUTE = 0.005
REVIEW_SECONDS = 0.25


def list_alarms(worker_count, loss_factor, seconds, random):
    """Return whether the alarm is raised at each review, while losses are `loss_factor` times the usual ones."""
    monitor = LossMonitor(USUAL_SHARE_PER_MINUTE)
    loss_rate = loss_factor * worker_count * USUAL_SHARE_PER_MINUTE / 60
    lost_at, alarms = random.expovariate(loss_rate), []
    for index in range(int(seconds / REVIEW_SECONDS)):
        now = index * REVIEW_SECONDS
        while lost_at <= now:
            monitor.record_loss(lost_at)
            lost_at += random.expovariate(loss_rate)
        alarms.append(monitor.update_alarm(monitor.compute_score(now), worker_count, now))
    return alarms


@pytest.mark.parametrize(("worker_count", "max_time_share"), [(300, 0.1), (3000, 0.035), (30_000, 0.035)])
def test_usual_losses_rarely_raise_the_alarm(worker_count, max_time_share):
    assert mean(list_alarms(worker_count, 1, 10_000, Random(1))) < max_time_share


@pytest.mark.parametrize(("worker_count", "max_delay_seconds"), [(1000, 10), (3000, 5), (30_000, 2)])
def test_storm_raises_the_alarm_soon_and_keeps_it_raised(worker_count, max_delay_seconds):
    random = Random(2)
    storms = [list_alarms(worker_count, 6, 120, random) for _ in range(20)]

    assert mean(alarms.index(True) for alarms in storms) * REVIEW_SECONDS < max_delay_seconds
    assert mean(mean(alarms[alarms.index(True) :]) for alarms in storms) > 0.95
