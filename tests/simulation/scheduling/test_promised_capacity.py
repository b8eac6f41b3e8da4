"""An accepted stream keeps its slot or gets the next one, and the kept slots count for the whole fleet."""

from math import inf

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.requests import StreamRequest
from tests.support.simulation.billing_scenarios import (
    ENDLESS,
    OTHER_WALLET_ID,
    RequestLoops,
    create_cluster,
    wait_for_answers,
)


def fill_fleet(cluster):
    """Return the number of streams that one wallet gets."""
    stream_count = 0
    for router in 2 * cluster.routers:
        while wait_for_answers(cluster, [cluster.open_stream(router=router, **ENDLESS)]):
            stream_count += 1
        cluster.advance_time(0.5)
    return stream_count


def test_stream_whose_first_prefill_is_preempted_gets_an_end():
    cluster = SimulatedCluster().start()
    router = cluster.routers[0]
    first_worker = cluster.add_worker(router=router, slot_count=1)
    cluster.advance_time(1.5)
    running_client = cluster.open_stream(router=router, **ENDLESS)
    cluster.advance_time(1)
    cluster.add_worker(router=router, slot_count=1, prefill_tokens_per_second=1000)
    cluster.advance_time(1)
    client = cluster.open_stream(router=router, answer_length=5, prompt_length=4000)
    cluster.advance_time(0.5)
    first_worker.drop()

    cluster.run_until(lambda: client.is_finished, timeout_seconds=15)

    assert client.end == ("no_replacement", 0) and not running_client.is_finished


@pytest.mark.parametrize("seed", range(3))
def test_new_requests_do_not_take_the_only_slot_that_a_handoff_can_use(monkeypatch, seed):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)
    cluster = SimulatedCluster(seed=seed).start()
    leader, worker_router, _ = cluster.routers
    replaced_worker = cluster.add_worker(router=worker_router, slot_count=1, prefill_tokens_per_second=100)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=leader, **ENDLESS)
    cluster.advance_time(1)
    second_worker = cluster.add_worker(router=worker_router, slot_count=1)
    replaced_worker.drop()
    cluster.advance_time(1)
    cluster.add_worker(router=worker_router, slot_count=1, prefill_tokens_per_second=20_000)
    cluster.advance_time(0.5)
    blocking_client = cluster.open_stream(router=worker_router, **ENDLESS)
    cluster.advance_time(0.5)
    second_worker.drop()
    cluster.advance_time(1.5)
    replaced_worker.start()
    RequestLoops(cluster, 10, 0.02, router=worker_router, prompt_length=500, **ENDLESS)
    cluster.advance_time(1)
    token_count = len(client.token_ids)
    leader.pause()  # Its next request for a slot loses the race.
    blocking_client.cancel()
    cluster.advance_time(0.25)
    leader.resume()

    cluster.run_until(lambda: len(client.token_ids) > token_count, timeout_seconds=2)


def test_slot_of_an_accepted_stream_outlasts_a_stall_of_the_link_to_its_pool():
    cluster = create_cluster(0)
    leader, other_router, worker_router = cluster.routers
    cluster.add_worker(router=worker_router, slot_count=1)
    cluster.advance_time(2)
    client = cluster.open_stream(router=leader, **ENDLESS)
    holds = leader.processes[0].core._holds.holds
    cluster.run_until(lambda: any(hold.slot for hold in holds.values()), step_seconds=0.0005)
    cluster.isolate_router(leader, [worker_router])
    cluster.run_until(lambda: client.receipt, step_seconds=0.01)
    cluster.advance_time(0.8)
    later_client = cluster.open_stream(router=other_router, wallet_id=OTHER_WALLET_ID, **ENDLESS)
    cluster.advance_time(0.6)
    cluster.network.blocked_links.clear()

    cluster.run_until(lambda: client.token_ids or client.is_finished)

    assert client.token_ids and not later_client.receipt


def test_accepted_retry_keeps_its_slot_while_it_changes_readers(monkeypatch):
    encode_creation = StreamRequest.encode_creation
    monkeypatch.setattr(StreamRequest, "encode_creation", lambda request, retry_count: encode_creation(request, 1))
    cluster = create_cluster(0)
    router = cluster.routers[0]
    cluster.add_worker(router=router, slot_count=1, round_trip_seconds=0.08)
    cluster.advance_time(2)
    client = cluster.open_stream(router=router, api="chat", answer_length=20, is_sdk=True)
    cluster.run_until(lambda: router.processes[0].core._streams, step_seconds=0.001)
    cluster.advance_time(0.03)
    later_client = cluster.open_stream(router=router, wallet_id=OTHER_WALLET_ID, **ENDLESS)

    cluster.run_until(lambda: client.is_finished, timeout_seconds=5)

    assert not later_client.receipt


def test_headroom_and_the_slot_for_a_new_wallet_are_kept_once_for_all_pools():
    cluster = create_cluster(36, 2, router_count=12)
    assert fill_fleet(cluster) == 72 - 2 - 1


def test_one_slot_is_kept_for_a_new_wallet_among_many_processes():
    cluster = create_cluster(30, 1, process_count=8)
    assert fill_fleet(cluster) == 29


def test_request_finds_a_slot_that_has_just_become_free_in_a_distant_pool():
    cluster = create_cluster(1, 1, router_count=10)
    for router in cluster.routers:
        for answer_length in (5, 1):
            client = cluster.open_stream(router=router, answer_length=answer_length)
            cluster.run_until(lambda client=client: client.is_finished, step_seconds=0.01)
            assert client.end == ("stop", answer_length)
            cluster.advance_time(0.05)


@pytest.mark.parametrize("router_index", range(3))
def test_request_finds_a_worker_that_has_just_changed_routers(router_index):
    cluster = create_cluster(1, 1)
    [worker], new_router = cluster.workers, cluster.routers[1]
    worker.agent._link.move(new_router.url)
    cluster.run_until(new_router.processes[0].core.get_worker_sessions, step_seconds=0.001)
    cluster.advance_time(0.06)

    assert wait_for_answers(cluster, [cluster.open_stream(router=cluster.routers[router_index], answer_length=1)])
