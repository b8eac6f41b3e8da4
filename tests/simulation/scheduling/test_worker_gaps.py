"""New streams avoid the workers that fall silent again and again."""

from math import inf
from random import Random

import pytest

from nobleflow.scheduling.policy.gaps import GAP_MEMORY_SECONDS, compute_rate_per_gap
from nobleflow.scheduling.trust.history import WorkerHistory
from tests.support.simulation.warm_standbys import create_cluster, start_stream


@pytest.mark.parametrize(("outage_count", "expects_fast_worker"), [(0, True), (1, True), (4, False)])
def test_new_stream_avoids_a_fast_worker_after_repeated_outages(monkeypatch, outage_count, expects_fast_worker):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)
    cluster = create_cluster(worker_count=3, warm_standbys="never", prefill_tokens_per_second=1500)
    fast_worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(10)
    for _ in range(outage_count):
        fast_worker.outage_until = cluster.events.now + 0.9
        cluster.advance_time(5)

    assert (start_stream(cluster)[1] is fast_worker) == expects_fast_worker


@pytest.mark.parametrize(("affected_worker_count", "expected_share"), [(500, 0), (50, 0.73)])
def test_past_gaps_predict_later_ones_only_if_workers_differ(affected_worker_count, expected_share):
    random, gap_counts = Random(1), [0] * 500
    for _ in range(150):
        gap_counts[random.randrange(affected_worker_count)] += 1

    assert 360 * compute_rate_per_gap(gap_counts, 360) == pytest.approx(expected_share, abs=0.1)


def test_gaps_are_forgotten():
    history = WorkerHistory()
    for time in (0, 10):
        history.record_gap(time)

    assert [history.count_recent_gaps(GAP_MEMORY_SECONDS + seconds) for seconds in (-1, 5, 11)] == [2, 1, 0]
