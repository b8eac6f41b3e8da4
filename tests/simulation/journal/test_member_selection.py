"""Which members a segment gets after faults of disks, zones and links, and when."""

import pytest

from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import assert_progress, get_generation, start_stream

LOW_FREE_BYTES = 200 << 20


def list_member_routers(cluster, client):
    segment_id = parse_receipt(client.receipt).segment_id
    configurations = filter(
        None, (item.core.journal.get_configuration(segment_id) for item in cluster.list_processes())
    )
    member_ids = max(configurations, key=lambda configuration: configuration.generation).member_ids
    return [cluster.network.processes[member_id].router for member_id in member_ids]


def start_stream_in_zones(router_count, process_count=1):
    cluster = SimulatedCluster(router_count=router_count, process_count=process_count, zone_count=3).start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    cluster.advance_time(3)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.token_ids)
    return cluster, client


def test_member_with_a_failed_disk_is_replaced_by_another_router():
    cluster, client = start_stream_in_zones(4, process_count=3)
    failed = cluster.routers[2]
    member_ids = get_segment_members(parse_receipt(client.receipt).segment_id)
    for process, disk in zip(failed.processes, failed.disks, strict=True):
        disk.is_failing = process.info.process_id in member_ids  # The idle processes have not noticed it.
    cluster.run_until(lambda: get_generation(cluster, client), 9)

    assert failed not in list_member_routers(cluster, client)


def test_leader_with_a_full_disk_is_replaced_five_seconds_after_the_detection():
    cluster, client, (leader, *_) = start_stream(5)
    leader.disks[0].free_bytes = LOW_FREE_BYTES
    cluster.advance_time(7)

    assert leader not in list_member_routers(cluster, client)


def test_failed_leader_and_nearly_full_follower_are_both_replaced():
    cluster, client, (leader, nearly_full, healthy) = start_stream(5)
    leader.disks[0].is_failing = True
    nearly_full.disks[0].free_bytes = LOW_FREE_BYTES
    cluster.advance_time(9)

    assert {leader, nearly_full}.isdisjoint(list_member_routers(cluster, client))
    cluster.lose_router(healthy)
    assert_progress(cluster, client)


@pytest.mark.parametrize("is_closed", [False, True])
def test_copies_return_to_separate_zones(is_closed):
    cluster, client = start_stream_in_zones(6)
    segment_id, failed_routers = parse_receipt(client.receipt).segment_id, cluster.routers[2::3]
    for router in failed_routers:
        router.kill()
    cluster.advance_time(8)
    if is_closed:
        client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
        cluster.run_until(lambda: client.receipt)
        segment_id = parse_receipt(client.receipt).segment_id
        cluster.run_until(lambda: cluster.routers[0].processes[0].core.journal.get_phase(segment_id) == "closed", 60)
    for router in failed_routers:
        router.start()
    cluster.advance_time(10)

    phases = {router.processes[0].core.journal.get_phase(segment_id) for router in failed_routers}
    assert ("closed" if is_closed else "active") in phases


def test_member_that_cannot_reach_the_leader_serves_a_resume():
    cluster, client, (leader, _, separated) = start_stream(3)
    client.disconnect()
    cluster.network.blocked_links += [(leader.router_id, separated.router_id), (separated.router_id, leader.router_id)]
    cluster.advance_time(4)
    client.connect(separated)
    assert_progress(cluster, client)

    assert client.response.process.router is separated


def test_cut_link_does_not_return_the_leadership_to_a_draining_router():
    cluster, client, (leader, draining, separated) = start_stream(3)
    core, segment_id = draining.processes[0].core, parse_receipt(client.receipt).segment_id
    cluster.isolate_router(leader, [separated])
    cluster.run_until(lambda: core.journal.is_leading(segment_id))
    core.start_drain()
    cluster.run_until(lambda: not core.journal.is_leading(segment_id))
    cluster.advance_time(1)
    term = core.journal.get_log_position(segment_id).last_term
    cluster.advance_time(10)

    assert core.journal.get_log_position(segment_id).last_term == term
