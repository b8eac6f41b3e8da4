"""A failover waits for as few of a distant worker's round trips as possible, and a drain for none."""

from itertools import pairwise

import pytest

from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from nobleflow.router.core import pacing as core_pacing
from nobleflow.router.core import router_core as core
from tests.simulation.cluster.cluster import SimulatedCluster

ROUND_TRIP_SECONDS = 0.3
TOKEN_COUNT = 1200


def start_stream():
    """Return a stream whose leader has its client and its worker, after the worker has opened a spare connection."""
    cluster = SimulatedCluster(router_count=4).start()
    router = cluster.routers[0]
    worker = cluster.add_worker(router=router, decode_tokens_per_second=40, round_trip_seconds=ROUND_TRIP_SECONDS)
    cluster.run_until(lambda: worker.spare_routers, 20)
    cluster.advance_time(1)
    client = cluster.open_stream(router=router, answer_length=TOKEN_COUNT, max_tokens=TOKEN_COUNT)
    cluster.run_until(lambda: len(client.token_times) > 20)
    return cluster, client, worker


def finish_stream(cluster, client):
    cluster.run_until(lambda: client.end, 60)
    cluster.network.blocked_links.clear()
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    [stream] = cluster.checker.check_final_state()
    assert (len(stream.token_ids), len(stream.summary.assignments)) == (TOKEN_COUNT, 1)


@pytest.mark.parametrize(("fault", "detection_seconds"), [("kill", 0), ("partition", 1.0)])
def test_worker_fails_over_on_its_spare_connection(fault, detection_seconds):
    cluster, client, worker = start_stream()
    if fault == "kill":
        cluster.lose_router(cluster.routers[0], is_power_loss=False)
    else:
        cluster.isolate_router(cluster.routers[0])
    cluster.run_until(lambda: client.response.error or not client.response.is_open, step_seconds=0.01)
    client.connect(cluster.routers[1])
    cluster.advance_time(1.5)
    assert worker.link.process.router is worker.spare_routers[0]
    finish_stream(cluster, client)
    assert client.get_longest_stall() < detection_seconds + 2.5 * ROUND_TRIP_SECONDS


def test_worker_replaces_a_spare_whose_router_has_lost_power():
    cluster, client, worker = start_stream()
    cluster.lose_router(worker.spare_routers[0], is_power_loss=True)
    cluster.run_until(lambda: len(worker.spare_routers) == 2, 20)
    assert worker.spare_routers[1] in cluster.routers[1:]
    finish_stream(cluster, client)


def test_drain_keeps_tokens_flowing_while_leader_worker_and_reader_move():
    cluster, client, _ = start_stream()
    response, process = client.response, cluster.routers[0].processes[0]
    process.core.start_drain()
    cluster.run_until(lambda: any(comment.startswith(": move") for comment in response.comments))
    asked_at = cluster.events.now
    cluster.run_until(lambda: response.error)

    [move] = [comment for comment in response.comments if comment.startswith(": move")]
    assert move.removeprefix(": move ") in [router.url for router in cluster.routers[1:]]
    assert client.token_times[-1] > asked_at + 1
    assert max(later - earlier for earlier, later in pairwise(client.token_times)) < ROUND_TRIP_SECONDS / 2
    cluster.run_until(process.core.is_drained)
    cluster.lose_router(cluster.routers[0], is_power_loss=False)
    finish_stream(cluster, client)


def test_reader_that_returns_does_not_wait_for_the_worker():
    cluster, client, _ = start_stream()
    client.disconnect()
    cluster.advance_time(1)
    token_count = len(client.token_ids)
    client.connect(cluster.routers[1])
    cluster.advance_time(ROUND_TRIP_SECONDS / 2)
    assert len(client.token_ids) >= token_count + 35
    finish_stream(cluster, client)


def test_first_tokens_of_a_returning_reader_wait_for_neither_a_tick_nor_the_pacer(monkeypatch):
    monkeypatch.setattr(core, "compute_batching_share", lambda stream_count: 1.0)
    monkeypatch.setattr(core_pacing, "TOKEN_FRAMES_PER_SECOND", 1)
    cluster = SimulatedCluster(router_count=9).start()
    leader = cluster.routers[0]
    neighbor_ids = {peer.info.router_id for peer in leader.processes[0].core._membership.list_neighbors()}
    remote = next(router for router in cluster.routers[1:] if router.router_id not in neighbor_ids)
    cluster.add_worker(router=leader, decode_tokens_per_second=40)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=leader, answer_length=800, max_tokens=800) for _ in range(2)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    for index in range(12):
        client = clients[index % 2]
        client.disconnect()
        cluster.advance_time(0.5 + 0.007 * index)
        token_count = len(client.token_ids)
        client.connect(remote)
        cluster.advance_time(0.04)
        assert len(client.token_ids) > token_count


def test_many_readers_promptly_find_a_leader_that_their_receipts_do_not_name(monkeypatch):
    monkeypatch.setattr(core, "compute_batching_share", lambda stream_count: 1.0)
    cluster = SimulatedCluster(router_count=7).start()
    opener = cluster.routers[0]
    for _ in range(5):
        cluster.add_worker(slot_count=4, decode_tokens_per_second=40)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=opener, answer_length=2000, max_tokens=2000) for _ in range(12)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    segment_id = parse_receipt(clients[0].receipt).segment_id
    for member_id in get_segment_members(segment_id)[1:]:
        cluster.lose_router(cluster.network.processes[member_id].router)
        cluster.advance_time(7)
    opener.processes[0].core.journal.transfer_leadership(segment_id)
    cluster.add_router()
    cluster.advance_time(2)
    for client in clients:
        client.disconnect()
        client.connect(cluster.routers[-1])
    cluster.advance_time(0.15)
    assert {client.response.status for client in clients} == {200}


def test_long_drain_without_another_serving_router_does_not_make_its_workers_back_off():
    cluster = SimulatedCluster().start()
    router = cluster.routers[0]
    worker = cluster.add_worker(router=router, decode_tokens_per_second=40)
    cluster.lose_router(cluster.routers[-1])
    cluster.advance_time(3)
    client = cluster.open_stream(router=router, api="chat", answer_length=TOKEN_COUNT, max_tokens=TOKEN_COUNT)
    cluster.run_until(lambda: client.token_times)
    router.processes[0].core.start_drain()
    dial_count = len(worker.dial_times)
    cluster.advance_time(10)
    assert len(worker.dial_times) <= dial_count + 1  # Of a spare connection.


def test_routers_that_drain_together_do_not_wait_for_each_other():
    cluster, client, _ = start_stream()
    for process in cluster.list_processes():
        process.core.start_drain()
    cluster.run_until(lambda: all(process.core.is_drained() for process in cluster.list_processes()), 2)
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
    cluster.run_until(lambda: client.end, 60)
    assert len(client.token_ids) == TOKEN_COUNT


@pytest.mark.parametrize(("router_count", "is_deferred"), [(4, True), (3, False)])
def test_full_segment_is_transferred_late_unless_admission_waits_for_the_restart(router_count, is_deferred):
    cluster = SimulatedCluster(router_count=router_count).start()
    router = cluster.routers[0]
    for _ in range(2):
        cluster.add_worker(router=router, slot_count=64, decode_tokens_per_second=40)
    cluster.lose_router(cluster.routers[-1], is_power_loss=False)
    cluster.advance_time(3)
    clients = [cluster.open_stream(router=router, answer_length=400, max_tokens=400) for _ in range(110)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    [process] = router.processes
    process.core.start_drain()
    cluster.advance_time(3)
    assert bool(process.core.get_load().stream_count) == is_deferred
    cluster.run_until(process.core.is_drained, 15)
