"""A router's own slowness costs time, but interrupts no stream and penalizes no worker."""

import pytest

from tests.simulation.cluster.behaviors import IgnoreFrames
from tests.simulation.cluster.slow_routers import SlowCluster
from tests.support.simulation.worker_scenarios import start_stream

ANSWER_LENGTH = 120
LEADER_INDEX, REMOTE_INDEX = 0, 2
ITERATION_SECONDS = 0.2
"""Too short to count as a stall, or to raise the timeout factor."""


def start_handoff(registry_index, *, ignores_jobs):
    """Return a cluster, a client whose worker has just left, and the free workers."""
    cluster = SlowCluster().start()
    first_worker = cluster.add_worker(router=cluster.routers[LEADER_INDEX])
    client = start_stream(cluster, ANSWER_LENGTH)
    workers = [cluster.add_worker(router=cluster.routers[registry_index]) for _ in range(4)]
    cluster.advance_time(1.5)
    assert not client.is_finished
    for worker in workers:
        worker.behavior = [IgnoreFrames("Prepare")] if ignores_jobs else []
    first_worker.drop()
    return cluster, client, workers


def test_handoff_waits_for_an_acceptance_that_slow_links_delay_past_its_deadline():
    cluster, client, workers = start_handoff(REMOTE_INDEX, ignores_jobs=False)
    for worker in workers:
        worker.round_trip_seconds = 2.0
    cluster.delay_links(cluster.routers[REMOTE_INDEX], 0.6, 25)

    cluster.run_until(lambda: client.is_finished, 24)

    assert (client.end.reason, len(client.token_ids)) == ("stop", ANSWER_LENGTH)


@pytest.mark.parametrize(
    ("slow_index", "registry_index"),
    [(LEADER_INDEX, LEADER_INDEX), (LEADER_INDEX, REMOTE_INDEX), (REMOTE_INDEX, REMOTE_INDEX)],
)
def test_timeouts_beside_a_slow_router_do_not_end_the_search(slow_index, registry_index):
    cluster, client, workers = start_handoff(registry_index, ignores_jobs=True)
    cluster.slow_down_router(cluster.routers[slow_index], ITERATION_SECONDS, 20)

    cluster.advance_time(20)
    for worker in workers:
        worker.behavior = []
    cluster.run_until(lambda: client.is_finished)

    assert (client.end.reason, len(client.token_ids)) == ("stop", ANSWER_LENGTH)


@pytest.mark.parametrize("is_slow", [False, True])
@pytest.mark.parametrize("registry_index", [LEADER_INDEX, REMOTE_INDEX])
def test_registry_starts_quarantines_for_timeouts_only_if_it_is_not_slow(registry_index, is_slow):
    cluster, _, _ = start_handoff(registry_index, ignores_jobs=True)
    if is_slow:
        cluster.slow_down_router(cluster.routers[registry_index], ITERATION_SECONDS, 20)

    cluster.advance_time(20)

    quarantine_counts = cluster.routers[registry_index].processes[0].core.histories.quarantine_counts
    assert bool(quarantine_counts) is not is_slow


@pytest.mark.parametrize("late_after_seconds", [1.0, 6.0, 9.9])
def test_one_late_timer_keeps_the_limit_of_15_seconds(late_after_seconds):
    cluster, client, _ = start_handoff(LEADER_INDEX, ignores_jobs=True)
    lost_at = cluster.events.now

    cluster.advance_time(late_after_seconds)
    cluster.slow_down_router(cluster.routers[LEADER_INDEX], ITERATION_SECONDS, ITERATION_SECONDS / 2)
    cluster.run_until(lambda: client.is_finished)

    assert client.end.reason == "no_replacement"
    assert 10 <= client.ended_at - lost_at <= 15


def test_slow_router_without_any_candidate_interrupts_within_15_seconds():
    cluster = SlowCluster().start(1)
    client = start_stream(cluster)
    cluster.slow_down_router(cluster.routers[LEADER_INDEX], ITERATION_SECONDS, 20)
    cluster.workers[0].drop()

    cluster.run_until(lambda: client.is_finished, 15)

    assert client.end.reason == "no_replacement"


def test_search_of_a_router_that_is_always_late_ends():
    cluster, client, _ = start_handoff(LEADER_INDEX, ignores_jobs=True)
    cluster.slow_down_router(cluster.routers[LEADER_INDEX], ITERATION_SECONDS, 100)

    cluster.run_until(lambda: client.is_finished, 35)

    assert client.end.reason == "no_replacement"
