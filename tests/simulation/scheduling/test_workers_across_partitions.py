"""A worker that writes for a reader stays on its side of a partition, and any other goes where it is needed."""

from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import GRAMMAR, SIMULATED_MODEL
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import PROTOCOL_VERSION, Inquiry, Rejected
from nobleflow.scheduling.workers import unserved_models as guests
from nobleflow.scheduling.workers.inquiries import WorkerOffer
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.partitions import disconnect_ledger
from tests.support.simulation.router_scenarios import partition_between_streams
from tests.support.simulation.worker_scenarios import (
    create_cluster_with_one_old_router,
    list_member_routers,
    split_cluster,
    start_stream,
)


@pytest.fixture
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", float("inf"))


def count_workers(routers):
    return sum(len(process.core.get_worker_sessions()) for router in routers for process in router.processes)


def test_stream_of_the_majority_gets_an_idle_worker_of_the_minority():
    cluster = SimulatedCluster(router_count=5).start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    minority_client = start_stream(cluster, 900)
    minority = list_member_routers(cluster, minority_client)[:2]
    majority = [router for router in cluster.routers if router not in minority]
    idle_worker = cluster.add_worker(router=minority[0])
    cluster.advance_time(2)
    for router in minority:
        cluster.isolate_router(router, majority)
        router.processes[0].core._ledger.get_outage_seconds = lambda: 60
    lost_worker = cluster.add_worker(router=majority[0])
    cluster.advance_time(10)
    client = cluster.open_stream(router=majority[0], answer_length=800, max_tokens=800)
    cluster.advance_time(10)
    assert client.token_ids and lost_worker.agent.jobs
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)
    assert idle_worker.agent.is_connected and not minority_client.is_finished

    assert client.end == ("length", 800)


def test_idle_worker_leaves_half_of_the_routers_without_the_ledger():
    cluster = SimulatedCluster(router_count=4).start()
    isolated_routers, connected_routers = cluster.routers[:2], cluster.routers[2:]
    worker = cluster.add_worker(router=isolated_routers[0])
    cluster.advance_time(2)
    assert worker.link.process.router in isolated_routers
    for router in isolated_routers:
        cluster.isolate_router(router, connected_routers)
        router.processes[0].core._ledger.get_outage_seconds = lambda: 60
    cluster.advance_time(25)

    assert worker.link.process.router in connected_routers


def test_handoff_reaches_an_idle_worker_behind_a_cut_link():
    cluster = SimulatedCluster(router_count=4).start()
    leader = cluster.routers[0]
    lost_worker = cluster.add_worker(router=leader, decode_tokens_per_second=10)
    client = start_stream(cluster, 400)
    [non_member] = set(cluster.routers).difference(list_member_routers(cluster, client))
    idle_worker = cluster.add_worker(router=non_member)
    cluster.advance_time(2)
    cluster.isolate_router(non_member, [leader])
    cluster.advance_time(15)
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)
    assert idle_worker.agent.is_connected

    assert client.end == ("stop", 400)


def test_stream_whose_worker_stays_beyond_a_partition_resumes_before_the_reattachment_timeout():
    cluster, worker, clients = partition_between_streams(0, ())
    cluster.advance_time(10)
    assert all(client.token_times[-1] > cluster.events.now - 1 for client in clients)
    cluster.network.blocked_links.clear()
    cluster.advance_time(3)
    handed_off_clients = [client for client in clients if cluster.get_assigned_worker(client) is not worker]
    assert 0 < len(handed_off_clients) < len(clients)

    assert max(client.get_longest_stall() for client in handed_off_clients) < 2.5


def test_guest_offers_its_slots_although_the_announcement_of_its_last_move_was_lost():
    def drop_arrivals(membership):
        announce_to_peers = membership.announce_to_peers
        membership.announce_to_peers = lambda topic, payload: (
            None if topic == guests._ARRIVAL_TOPIC else announce_to_peers(topic, payload)
        )

    cluster = create_cluster_with_one_old_router()
    old_router, new_router, _ = cluster.routers
    cluster.add_worker(router=old_router)
    client = start_stream(cluster, 1500)
    cluster.config = replace(cluster.config, models=(SIMULATED_MODEL,))
    ends = []
    for _ in range(2):
        drain_router(cluster, old_router)
        old_router.kill()
        client.disconnect()
        client.connect(new_router)
        old_router.start()
        drop_arrivals(old_router.processes[0]._membership)
        cluster.run_until(cluster.is_ready)
        cluster.advance_time(6)
        new_client = cluster.open_stream(router=old_router, answer_length=5)
        cluster.advance_time(2)
        ends.append(new_client.end)
    assert ends[0] == ("stop", 5) and not client.is_finished

    assert ends[1] == ("stop", 5)


def test_stream_that_is_resumed_in_a_partition_keeps_its_worker():
    cluster, worker, _ = partition_between_streams(0, ("minority", "majority"))
    cluster.advance_time(2)
    [reachability] = (
        process.core._reachability
        for process in cluster.list_processes()
        if worker.worker_id in process.core.get_worker_sessions()
    )
    client = next(client for client in cluster.clients if reachability.is_cut_off(client.receipt))
    leader = next(process for process in cluster.list_processes() if client.receipt in process.core._streams)
    token_count = len(client.token_ids)
    client.connect(leader.router)
    cluster.run_until(lambda: len(client.token_ids) > token_count + 20)
    cluster.network.blocked_links.clear()
    cluster.advance_time(3)

    assert cluster.get_assigned_worker(client) is worker


@pytest.mark.usefixtures("disable_rebalancing")
@pytest.mark.parametrize("sides_without_ledger", [(), ("stream",), ("worker",), ("stream", "worker")], ids=str)
def test_handoff_gets_an_idle_worker_from_the_other_side(sides_without_ledger):
    cluster = SimulatedCluster(router_count=5).start()
    lost_worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    client = start_stream(cluster, 400)
    stream_side = list_member_routers(cluster, client)[:2]
    sides = {"stream": stream_side, "worker": split_cluster(cluster, stream_side)}
    for name in sides_without_ledger:
        for router in sides[name]:
            disconnect_ledger(router)
    cluster.add_worker(router=sides["worker"][0])
    cluster.advance_time(15)
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)

    assert client.end == ("stop", 400) and client.get_longest_stall() < 5


@pytest.mark.usefixtures("disable_rebalancing")
def test_handoff_gets_the_only_worker_with_its_capability_from_the_other_side():
    cluster = SimulatedCluster(router_count=5).start()
    cluster.worker_capabilities = (GRAMMAR,)
    lost_worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=2)
    client = start_stream(cluster, 400, constraint="words", has_messages=True)
    others = split_cluster(cluster, list_member_routers(cluster, client)[:2])
    capable_worker = cluster.add_worker(router=others[0])
    cluster.worker_capabilities = ()
    for _ in range(30):
        cluster.add_worker(router=others[0])
    cluster.advance_time(4)
    assert not client.end
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)

    assert not client.end.is_interrupted and capable_worker.list_jobs()
    assert count_workers(others) == 30


@pytest.mark.usefixtures("disable_rebalancing")
@pytest.mark.parametrize("is_one_way", [False, True])
def test_handoff_gets_the_free_slot_of_a_busy_worker_behind_a_cut_link(is_one_way):
    cluster = SimulatedCluster(router_count=4).start()
    leader = cluster.routers[0]
    lost_worker = cluster.add_worker(router=leader, slot_count=1, decode_tokens_per_second=10)
    client = start_stream(cluster, 400)
    [non_member] = set(cluster.routers).difference(list_member_routers(cluster, client))
    busy_worker = cluster.add_worker(router=non_member)
    cluster.advance_time(2)
    other_client = cluster.open_stream(router=non_member, answer_length=900, max_tokens=1000)
    cluster.run_until(lambda: other_client.token_ids)
    cluster.network.blocked_links.append((leader.router_id, non_member.router_id))
    if not is_one_way:
        cluster.network.blocked_links.append((non_member.router_id, leader.router_id))
    cluster.advance_time(15)
    assert busy_worker.link.process.router is non_member
    lost_worker.drop()
    cluster.run_until(lambda: client.end and other_client.end, timeout_seconds=90)

    assert (client.end, other_client.end) == (("stop", 400), ("stop", 900))


@pytest.mark.usefixtures("disable_rebalancing")
def test_idle_workers_go_to_the_ledger_except_three_for_each_open_stream():
    cluster = SimulatedCluster(router_count=5).start()
    cluster.add_worker(router=cluster.routers[0], slot_count=1, decode_tokens_per_second=10)
    client = start_stream(cluster, 900)
    minority = list_member_routers(cluster, client)[:2]
    for _ in range(40):
        cluster.add_worker(router=minority[0])
    cluster.advance_time(2)
    majority = split_cluster(cluster, minority)
    for router in minority:
        disconnect_ledger(router)
    cluster.advance_time(10)

    assert (count_workers(minority), count_workers(majority)) == (4, 37)


@pytest.mark.usefixtures("disable_rebalancing")
def test_stream_that_is_resumed_late_in_a_partition_recalls_the_only_worker():
    cluster, worker, _ = partition_between_streams(0, ("minority", "majority"))
    for other_worker in cluster.workers[1:]:
        other_worker.drop()
    cluster.advance_time(12)
    reachability = worker.link.process.core._reachability
    client = next(client for client in cluster.clients if reachability.is_cut_off(client.receipt))
    leader = next(process for process in cluster.list_processes() if client.receipt in process.core._streams)
    token_count = len(client.token_ids)
    client.connect(leader.router)
    cluster.advance_time(20)

    assert not client.end and len(client.token_ids) > token_count + 100


@pytest.mark.usefixtures("disable_rebalancing")
@pytest.mark.parametrize("is_power_loss", [False, True])
def test_router_that_is_down_costs_few_dials_and_no_reconnection(is_power_loss):
    cluster = SimulatedCluster(router_count=4).start()
    worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(2)
    cluster.lose_router(cluster.routers[3], is_power_loss=is_power_loss)
    cluster.advance_time(15)
    worker.inquired_routers.clear()
    cluster.advance_time(20)

    assert 0 < len(worker.inquired_routers) <= 10 and len(worker.dial_times) == 1


@pytest.mark.parametrize("is_finalized", [False, True], ids=["cluster_version=2", "worker of 0.6.0"])
def test_no_inquiry_is_sent_that_a_previous_release_would_reject(is_finalized):
    cluster = SimulatedCluster(router_count=4)
    if not is_finalized:
        cluster.cluster_version = ClusterVersion(2)
    worker = cluster.start().add_worker(router=cluster.routers[0])
    build_hello = worker.agent.build_hello
    worker.agent.build_hello = lambda number: replace(build_hello(number), relays_inquiries=not is_finalized)
    cluster.advance_time(2)
    cluster.lose_router(cluster.routers[3])
    cluster.advance_time(10)

    assert worker.agent.is_connected and not worker.inquired_routers


@pytest.mark.parametrize("payload", [b"", b"\xc1", msgspec.msgpack.encode(WorkerOffer([], ["receipt"], True))])
def test_invalid_inquiry_costs_only_its_connection(payload):
    cluster, connection = SimulatedCluster().start(), Mock()
    listener = cluster.routers[0].processes[0].core.attach_worker("worker", connection)
    listener.receive_frame(Inquiry(PROTOCOL_VERSION, payload))

    [frame] = connection.send_frame.call_args.args
    assert isinstance(frame, Rejected) and "Inquiry.payload" in frame.message and connection.close.called


def test_worker_cannot_end_the_wait_for_another_worker():
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=10)
    client = start_stream(cluster, 100)
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1)
    worker.outage_until = cluster.events.now + 1.5
    worker.link.process.router.kill()
    payload = msgspec.msgpack.encode(WorkerOffer([], [client.receipt], is_available=False))
    for _ in range(10):
        cluster.advance_time(0.1)
        listener = cluster.routers[2].processes[0].core.attach_worker("other", Mock())
        listener.receive_frame(Inquiry(PROTOCOL_VERSION, payload))
    cluster.run_until(lambda: client.end)

    assert cluster.get_assigned_worker(client) is worker


@pytest.mark.usefixtures("disable_rebalancing")
def test_handoff_gets_an_idle_worker_behind_a_cut_link_while_the_third_router_drains():
    cluster = SimulatedCluster(process_count=3).start()
    leader, far_router, third_router = cluster.routers
    lost_worker = cluster.add_worker(router=leader, decode_tokens_per_second=10)
    client = start_stream(cluster, 300)
    cluster.add_worker(router=far_router)
    cluster.advance_time(2)
    for process in third_router.processes:
        process.core.start_drain()
    cluster.isolate_router(far_router, [leader])
    cluster.advance_time(5)
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)

    assert client.end == ("stop", 300)


def test_idle_worker_crosses_a_one_way_partition_although_the_other_side_looks_alive():
    cluster = SimulatedCluster(router_count=5).start()
    lost_worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    client = start_stream(cluster, 400)
    side = list_member_routers(cluster, client)
    others = [router for router in cluster.routers if router not in side]
    cluster.network.blocked_links += [(first.router_id, second.router_id) for first in others for second in side]
    cluster.advance_time(5)
    cluster.add_worker(router=others[0])
    cluster.advance_time(10)
    lost_worker.drop()
    cluster.run_until(lambda: client.end, timeout_seconds=60)

    assert client.end == ("stop", 400)
