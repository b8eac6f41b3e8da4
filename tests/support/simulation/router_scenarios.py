"""Steps that the simulation tests of routers' faults share."""

from contextlib import contextmanager
from itertools import permutations

from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from tests.simulation.cluster.capacity import LimitedCluster
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.steady_load import SteadyLoad


@contextmanager
def restart_without_replay(cluster):
    """Kill and start all routers. They apply no entry until the block ends."""
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
    replica_sets = [process.core.journal._replica_set for process in cluster.list_processes()]
    for replica_set in replica_sets:
        replica_set.can_apply = lambda replica: False
    yield
    for replica_set in replica_sets:
        del replica_set.can_apply


def can_exit(router, process_index=0):
    core = router.processes[process_index].core
    core.start_drain()
    return core.is_drained() and core.resign()


def stop_gracefully(cluster, router):
    cluster.run_until(lambda: can_exit(router), 30, step_seconds=0.02)
    cluster.advance_time(0.1)
    router.kill()


def assert_resumption(cluster, client, router):
    client.connect(router)
    assert_progress(cluster, client)


def stop_concurrently(cluster, routers):
    """Fail unless all `routers` can exit with 0 within the default `drain_timeout_seconds`."""
    draining_routers, deadline = list(routers), cluster.events.now + 30
    while draining_routers and cluster.events.now < deadline:
        for router in list(draining_routers):
            if sum(can_exit(router, index) for index in range(len(router.processes))) == len(router.processes):
                cluster.events.schedule(0.1, router.kill)
                draining_routers.remove(router)
        cluster.advance_time(0.02)
    assert not draining_routers
    cluster.advance_time(0.2)


ANSWER_LENGTH = 199


def start_relayed_stream():
    """The leader, the worker and the reader are on three routers."""
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=20)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    client.connect(cluster.routers[2])
    cluster.advance_time(1)
    return cluster, client


def congest_routers(router_count, *, seed=0, network_slowdown=4):
    """Return the cluster and its load after 6 s in which that many of 8 routers had that `network_slowdown`."""
    cluster = LimitedCluster(router_count=8, seed=seed).start()
    load = SteadyLoad(cluster)
    load.add_workers(8 * 36)
    load.start_requests()
    cluster.advance_time(4)
    for index, router in enumerate(cluster.routers):
        cluster.limit_router(router, network_slowdown=network_slowdown if index < router_count else 1)
    cluster.advance_time(6)
    assert cluster.counts["losses"] > 50
    for router in cluster.routers:
        cluster.limit_router(router)
    return cluster, load


def assert_recovery(cluster, load):
    cluster.advance_time(6)
    clients, start_time = list(load.clients.values()), cluster.events.now
    load.counts.clear()
    cluster.advance_time(2)
    stalled = [item for item in clients if not (item.is_finished or item.is_away) and item.token_time]
    assert not [client.receipt for client in stalled if client.token_time < start_time]
    assert load.counts["accepted"] > load.requests_per_second


def partition_between_streams(seed, unread_sides):
    cluster = SimulatedCluster(seed=seed, router_count=5).start()
    worker = cluster.add_worker(slot_count=8)
    cluster.advance_time(2)
    clients = [cluster.open_stream(router=router, answer_length=2000, max_tokens=2000) for router in cluster.routers]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    member_routers = {}
    for router, client in zip(cluster.routers, clients, strict=True):
        member_ids = router.processes[0].core.stream_service.find_members(client.receipt)
        member_routers[client] = [cluster.network.processes[member_id].router for member_id in member_ids]
    minority = next(
        set(member_routers[first][:2])
        for first, second in permutations(clients, 2)
        if not set(member_routers[first][:2]) <= set(member_routers[second])
    )
    for client, routers in member_routers.items():
        if ("minority" if minority <= set(routers) else "majority") in unread_sides:
            client.disconnect()
            clients.remove(client)
    for router in cluster.routers:
        cluster.add_worker(router=router, slot_count=8)
    cluster.advance_time(2)

    for router in minority:
        cluster.isolate_router(router, set(cluster.routers) - minority)
    return cluster, worker, clients


def start_stream(router_count, process_count=1):
    """Return a cluster, a long stream, and the routers that its receipt names."""
    cluster = SimulatedCluster(router_count=router_count, process_count=process_count).start()
    for _ in range(2):
        cluster.add_worker(decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    client = cluster.open_stream(answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.token_ids)
    member_ids = get_segment_members(parse_receipt(client.receipt).segment_id)
    return cluster, client, [cluster.network.processes[member_id].router for member_id in member_ids]


def get_generation(cluster, client):
    configurations = [
        item.core.journal.get_configuration(parse_receipt(client.receipt).segment_id)
        for item in cluster.list_processes()
    ]
    return max(configuration.generation for configuration in configurations if configuration)


def assert_progress(cluster, client):
    token_count = len(client.token_ids)
    cluster.run_until(lambda: len(client.token_ids) > token_count + 10, timeout_seconds=10)
