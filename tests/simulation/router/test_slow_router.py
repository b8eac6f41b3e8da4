"""A router that is slower than the others ends up with nothing on which their streams depend."""

import pytest

from nobleflow.cluster import slowness
from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from nobleflow.router.core import drain
from nobleflow.scheduling.trust.history import MIN_IDLE_CONNECTION_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.slow_routers import delay_writes, start_lasting_fault
from tests.support.simulation.router_scenarios import start_stream


@pytest.fixture(autouse=True)
def allow_few_streams(monkeypatch):
    monkeypatch.setattr(slowness, "_MIN_STREAM_COUNT", 0)


def start_cluster(seed):
    """Every router leads two streams, and has two workers with free slots."""
    cluster = SimulatedCluster(seed=seed, router_count=5).start()
    for router in 2 * cluster.routers:
        cluster.add_worker(router=router, slot_count=4, decode_tokens_per_second=20)
    cluster.advance_time(6)
    clients = [
        cluster.open_stream(router=router, answer_length=1500, max_tokens=1500) for router in 2 * cluster.routers
    ]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    return cluster, clients


def list_slow_routers(cluster):
    return [process.router for process in cluster.list_processes() if process.core._membership.slowness.is_slow]


def find_successor(cluster, client):
    return cluster.network.processes[get_segment_members(parse_receipt(client.receipt).segment_id)[1]].router


def is_leading(router, client):
    return client.receipt in router.processes[0].core._streams


@pytest.mark.parametrize("fault", ["half-speed", "stutter", "loss"])
def test_slow_router_loses_its_workers_and_follows_no_new_segment(fault):
    cluster, clients = start_cluster(1)
    slow_router = find_successor(cluster, clients[0])
    core = slow_router.processes[0].core

    start_lasting_fault(cluster, slow_router, fault, 60)
    cluster.advance_time(20)

    assert (list_slow_routers(cluster), dict(core.get_worker_sessions())) == ([slow_router], {})
    for router in set(cluster.routers) - {slow_router}:
        assert router.processes[0].core._congestion.timeout_factor == 1
    client = cluster.open_stream(router=cluster.routers[0], answer_length=20)
    cluster.run_until(lambda: client.receipt)
    assert slow_router.processes[0].info.process_id not in get_segment_members(parse_receipt(client.receipt).segment_id)


@pytest.mark.parametrize("fault", ["stutter", "loss"])
def test_slow_router_does_not_keep_the_segment_of_a_killed_router(fault):
    cluster, clients = start_cluster(2)
    client, slow_router = clients[0], find_successor(cluster, clients[0])
    start_lasting_fault(cluster, slow_router, fault, 60)
    cluster.run_until(lambda: list_slow_routers(cluster), 15)

    cluster.routers[0].kill()
    cluster.advance_time(4)

    leaders = [router for router in cluster.routers[1:] if is_leading(router, client)]
    assert len(leaders) == 1 and leaders != [slow_router]


@pytest.mark.parametrize("follower_index", [1, 2])
def test_drain_does_not_hand_a_full_segment_to_a_slow_router(monkeypatch, follower_index):
    monkeypatch.setattr(drain, "_MAX_TRANSFERRED_STREAMS", 0)
    cluster, (client, *_) = start_cluster(2)
    member_ids = get_segment_members(parse_receipt(client.receipt).segment_id)
    slow_router = cluster.network.processes[member_ids[follower_index]].router
    start_lasting_fault(cluster, slow_router, "stutter", 12)
    cluster.run_until(lambda: list_slow_routers(cluster), 15)
    slow_router.processes[0].core._membership.balancer.min_busy_ratio = 1  # It would otherwise pass the segment on.

    cluster.routers[0].processes[0].core.start_drain()
    cluster.run_until(lambda: any(is_leading(router, client) for router in cluster.routers[1:]), 20)

    assert not is_leading(slow_router, client)


def test_successor_that_becomes_slow_transfers_only_the_segment_that_it_took_over():
    cluster, clients = start_cluster(3)
    successor = find_successor(cluster, clients[0])
    cluster.routers[0].kill()
    cluster.run_until(lambda: is_leading(successor, clients[0]))
    cluster.advance_time(7)

    start_lasting_fault(cluster, successor, "stutter", 60)
    cluster.run_until(lambda: not is_leading(successor, clients[0]), 15)

    token_count = len(clients[0].token_ids)
    cluster.run_until(lambda: len(clients[0].token_ids) > token_count + 20, 5)
    assert is_leading(successor, clients[cluster.routers.index(successor)])


def test_lossy_router_stays_slow_without_load_and_gets_workers_again_after_its_repair():
    cluster = SimulatedCluster(seed=4, router_count=5).start()
    for router in 3 * cluster.routers:
        cluster.add_worker(router=router, decode_tokens_per_second=20)
    cluster.advance_time(2)
    for router in cluster.routers:
        cluster.open_stream(router=router, answer_length=200)
    slow_router = cluster.routers[0]

    start_lasting_fault(cluster, slow_router, "loss", 60)
    cluster.advance_time(60)
    assert list_slow_routers(cluster) == [slow_router]

    cluster.run_until(lambda: not list_slow_routers(cluster), 60)
    cluster.run_until(slow_router.processes[0].core.get_worker_sessions, 30)


@pytest.mark.parametrize("was_told_to_move", [False, True])
def test_worker_that_vanishes_after_a_move_request_does_not_count_as_lost(was_told_to_move):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(MIN_IDLE_CONNECTION_SECONDS + 2)
    process = cluster.routers[0].processes[0]
    session = process.core.get_worker_sessions()[worker.worker_id]
    if was_told_to_move:
        process.core._registry.move_worker(session, cluster.routers[1].url, process.machine.monotonic())

    worker.drop()
    cluster.advance_time(1)

    assert (session.pool.get_load(process.machine.monotonic()).loss_score == 0) == was_told_to_move


def test_no_router_is_slow_while_all_stutter():
    cluster, _ = start_cluster(5)
    for router in cluster.routers:
        start_lasting_fault(cluster, router, "half-speed", 60)

    for _ in range(40):
        cluster.advance_time(0.5)
        assert not list_slow_routers(cluster)


@pytest.mark.parametrize("sync_count", [1, 3])
def test_stream_flows_and_resumes_while_every_write_takes_1_7_seconds(monkeypatch, caplog, sync_count):
    """Every eighth batch has `sync_count` syncs, like one that starts a file."""
    caplog.set_level("INFO")
    cluster, client, (leader, _, _) = start_stream(3)
    for process in cluster.list_processes():
        delay_writes(monkeypatch, process, [1.7] * 7 + [1.7 * sync_count])
    cluster.advance_time(2)
    client.disconnect()
    cluster.advance_time(2)
    token_count = len(client.token_ids)

    client.connect(leader)
    cluster.advance_time(30)

    assert len(client.token_ids) > token_count
    assert "segment cannot commit" not in caplog.text


@pytest.mark.parametrize("first_slow_index", [0, 1], ids=["all_disks", "followers"])
def test_leader_keeps_its_streams_when_slow_disks_begin_with_a_long_batch(monkeypatch, caplog, first_slow_index):
    caplog.set_level("INFO")
    cluster, client, routers = start_stream(3)
    token_count = len(client.token_ids)
    for router in routers[first_slow_index:]:
        delay_writes(monkeypatch, router.processes[0], [5.1] + [1.7] * 30)

    cluster.advance_time(10)

    assert "segment cannot commit" not in caplog.text
    assert len(client.token_ids) > token_count
