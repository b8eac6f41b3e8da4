"""Only a minority of outliers counts as slow, and they move their load only into the others' headroom."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.slowness import MIN_SLOW_SECONDS, SlownessMonitor
from nobleflow.protocol.identifiers import build_process_id
from nobleflow.protocol.versions import VersionRange


class Cluster:
    """Every process reads the loads of the previous review, as gossip would give them."""

    def __init__(self, router_count=8, process_count=1, busy_ratio=0.6, stream_count=100, min_busy_ratio=0.75):
        self.now, self.busy_ratio, self._stream_count = 0.0, busy_ratio, stream_count
        self._peers, self._monitors, self._scores = [], [], []
        self._balancer = SimpleNamespace(min_busy_ratio=min_busy_ratio)
        for router_id in (f"router{index}" for index in range(router_count)):
            for index in range(process_count):
                self._add_process(ProcessInfo(build_process_id(router_id, index), router_id, 1, "", "", "", ""))

    def _add_process(self, info):
        index = len(self._peers)
        membership = SimpleNamespace(
            list_peers=lambda: self._peers[:index] + self._peers[index + 1 :],
            congestion=SimpleNamespace(compute_own_score=lambda: self._scores[index]),
            balancer=self._balancer,
        )
        self._peers.append(SimpleNamespace(info=info, is_alive=True, heartbeat_time=0.0, load=ProcessLoad()))
        self._monitors.append(SlownessMonitor(info, membership))

    def run_reviews(self, scores, seconds=2.0, *, has_gossip=True):
        self._scores = [*scores, *[0.0] * (len(self._peers) - len(scores))]
        for _ in range(round(4 * seconds)):
            self.now += 0.25
            for monitor in self._monitors:
                monitor.review_scores(self._stream_count, self.now)
            for peer, monitor in zip(self._peers, self._monitors, strict=True) if has_gossip else ():
                peer.heartbeat_time = self.now
                peer.load = ProcessLoad(
                    is_serving=True,
                    stream_count=self._stream_count,
                    busy_ratio=self.busy_ratio,
                    late_score=monitor.late_score,
                    is_slow=monitor.is_slow,
                )

    def list_slow_indexes(self):
        return [index for index, monitor in enumerate(self._monitors) if monitor.is_slow]

    def list_shedding_indexes(self):
        return [index for index, monitor in enumerate(self._monitors) if monitor.can_shed_load]


def raise_scores(cluster, scores):
    """Scores grow by at most a few in each review."""
    for step_index in range(1, 21):
        cluster.run_reviews([score * step_index / 20 for score in scores], 0.25)
    cluster.run_reviews(scores, 3)


@pytest.mark.parametrize(
    ("settings", "scores", "expected_indexes"),
    [
        ({}, [5], [0]),
        ({}, [2.5], []),
        ({}, [5, 9], [0, 1]),
        ({}, [5, 9, 7], [1, 2]),
        ({}, [9, 9, 9, 9, 9], []),
        ({}, [12, 8, 7, 8, 9, 6, 7, 8], []),
        ({"router_count": 3}, [9], []),
        ({"router_count": 4, "process_count": 4}, [9, 9, 9, 9], [0, 1, 2, 3]),
        ({"stream_count": 2}, [9], []),
    ],
)
def test_slow_processes_are_outliers_on_at_most_a_quarter_of_the_routers(settings, scores, expected_indexes):
    cluster = Cluster(**settings)
    raise_scores(cluster, scores)
    assert cluster.list_slow_indexes() == cluster.list_shedding_indexes() == expected_indexes


def test_congestion_that_also_stops_the_gossip_makes_no_process_slow():
    cluster = Cluster()
    cluster.run_reviews([])
    cluster.run_reviews([9] * 8, has_gossip=False)
    assert cluster.list_slow_indexes() == []


def test_process_is_no_longer_slow_once_most_are_as_late():
    cluster = Cluster()
    raise_scores(cluster, [5])
    cluster.run_reviews([5] * 8)
    assert cluster.list_slow_indexes() == []


@pytest.mark.parametrize(("silent_seconds", "expected_indexes"), [(3, [0]), (MIN_SLOW_SECONDS + 1, [])])
def test_one_of_four_routers_stays_slow_while_a_peer_has_only_briefly_timed_out(silent_seconds, expected_indexes):
    cluster = Cluster(router_count=4)
    raise_scores(cluster, [5])

    cluster._peers[-1].is_alive = False
    cluster.run_reviews([5], silent_seconds, has_gossip=False)

    assert cluster.list_slow_indexes() == expected_indexes


def test_no_process_is_slow_beside_an_earlier_release():
    cluster = Cluster()
    cluster._peers[-1].info = replace(cluster._peers[-1].info, versions=VersionRange(1, 2))
    raise_scores(cluster, [5])
    assert cluster.list_slow_indexes() == []


def test_process_stays_slow_for_a_while_after_its_score_has_fallen():
    cluster = Cluster()
    raise_scores(cluster, [5])

    cluster.run_reviews([1], MIN_SLOW_SECONDS - 1)
    assert cluster.list_slow_indexes() == [0]

    cluster.run_reviews([1], 2)
    assert cluster.list_slow_indexes() == cluster.list_shedding_indexes() == []


@pytest.mark.parametrize("settings", [{"busy_ratio": 0.82}, {"min_busy_ratio": 1}])
def test_slow_process_keeps_its_load_without_headroom_or_permission(settings):
    cluster = Cluster(**settings)
    raise_scores(cluster, [5])
    assert (cluster.list_slow_indexes(), cluster.list_shedding_indexes()) == ([0], [])


def test_shedding_ends_when_the_others_become_saturated():
    cluster = Cluster(busy_ratio=0.75)
    raise_scores(cluster, [5])

    for busy_ratio, expected_indexes in ((0.86, [0]), (0.95, []), (0.86, [])):
        cluster.busy_ratio = busy_ratio
        cluster.run_reviews([5])
        assert cluster.list_shedding_indexes() == expected_indexes
