"""Open bugs of workers and routers beyond a partition. See journal/bugs."""

from unittest.mock import Mock

import pytest

from nobleflow.cluster.reachability import Reachability
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import list_member_routers, split_cluster, start_stream


def split_cluster_beside_stream(monkeypatch):
    """Return the cluster, a stream, its only worker, and a router of the other side."""
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", float("inf"))
    cluster = SimulatedCluster(router_count=5).start()
    worker = cluster.add_worker(router=cluster.routers[0], slot_count=1, decode_tokens_per_second=10)
    client = start_stream(cluster, 600)
    member_routers = list_member_routers(cluster, client)
    others = split_cluster(cluster, member_routers[:2])
    cluster.advance_time(12)
    return cluster, client, worker, next(router for router in others if router not in member_routers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inquiries-4: only a free slot is offered")
def test_inquiries_4_handoff_gets_the_slot_of_an_unread_stream_on_the_other_side(monkeypatch):
    with check_setup():
        cluster, client, lost_worker, far_router = split_cluster_beside_stream(monkeypatch)
        cluster.add_worker(router=far_router, slot_count=1, decode_tokens_per_second=10)
        cluster.advance_time(3)
        unread_client = cluster.open_stream(router=far_router, answer_length=600, max_tokens=600)
        cluster.run_until(lambda: unread_client.token_ids)
        unread_client.disconnect()
        lost_worker.drop()
        cluster.advance_time(12)

    assert not client.end


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inquiries-5: forgotten routers are not counted")
def test_inquiries_5_router_that_has_forgotten_the_majority_is_in_a_minority():
    reachability = Reachability.__new__(Reachability)
    reachability._membership = Mock(list_peers=list, list_forgotten_routers=lambda: ["first", "second"])

    assert reachability.is_in_minority()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inquiries-6: any idle worker gets the inquiry")
def test_inquiries_6_handoff_gets_the_only_worker_that_can_dial_its_side(monkeypatch):
    with check_setup():
        cluster, client, lost_worker, far_router = split_cluster_beside_stream(monkeypatch)
        workers = [cluster.add_worker(router=far_router) for _ in range(100)]
        for worker in workers[:-1]:
            worker.agent._link._directory.resolve_url = lambda url: None
            worker.agent._link._directory._configured_urls = [far_router.url]
        cluster.advance_time(4)
        lost_worker.drop()
        cluster.advance_time(12)

    assert not client.end and client.get_longest_stall() < 3
