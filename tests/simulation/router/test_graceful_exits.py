"""With one of three routers lost, no exit that the drain allows strands a stream, and neither does a late crash."""

from itertools import combinations

import pytest

from nobleflow.cluster.interface import ProcessLoad
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from nobleflow.router.runtime.retirement import RetiringMembership
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.stale_members import restart_all_routers
from tests.support.simulation.router_scenarios import (
    assert_progress,
    assert_resumption,
    can_exit,
    get_generation,
    start_stream,
    stop_concurrently,
    stop_gracefully,
)


def start_stream_on_two_routers():
    cluster, client, (leader, follower, lost) = start_stream(3)
    client.disconnect()
    cluster.lose_router(lost, is_power_loss=True)
    cluster.advance_time(3)
    return cluster, client, leader, follower


def start_stream_after_graceful_stop():
    """The stopped router is a voter of the stream's segment, and no leader holds its resignation."""
    cluster = SimulatedCluster().start()
    leader, follower, stopped = cluster.routers
    cluster.add_worker(router=leader, decode_tokens_per_second=10)
    cluster.add_worker(router=follower, decode_tokens_per_second=10)
    stop_gracefully(cluster, stopped)
    cluster.advance_time(3)
    cluster.cluster_version.value = 2  # From version 3 on, a new segment does not count on a stopped router.
    client = cluster.open_stream(router=leader, answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.token_ids)
    cluster.cluster_version.value = SUPPORTED_VERSIONS.newest
    assert get_generation(cluster, client) == 0
    client.disconnect()
    return cluster, client, leader, follower


with_absent_router = pytest.mark.parametrize(
    "start_scenario", [start_stream_on_two_routers, start_stream_after_graceful_stop], ids=["failed", "stopped"]
)


@pytest.mark.parametrize("obstacle", ["cluster version 2", "ledger outage"])
def test_leader_that_cannot_seal_waits_for_a_slow_restart_of_its_only_follower(obstacle):
    cluster, client, leader, follower = start_stream_on_two_routers()
    if obstacle == "ledger outage":
        cluster.ledger.outage_started_at = cluster.events.now
    else:
        cluster.cluster_version.value = 2
    stop_gracefully(cluster, follower)
    cluster.events.schedule(20, follower.start)
    stop_gracefully(cluster, leader)
    leader.start()
    assert_resumption(cluster, client, leader)


@pytest.mark.parametrize("returning_indexes", list(combinations(range(3), 2)), ids=str)
@pytest.mark.parametrize("third_stop", ["crash", "earlier drain", "simultaneous drain"])
def test_stream_continues_on_any_two_routers_after_overlapping_graceful_stops(third_stop, returning_indexes):
    cluster, client, members = start_stream(3)
    leader, follower, third = members
    client.disconnect()
    if third_stop == "simultaneous drain":
        stop_concurrently(cluster, members)
    else:
        third.kill() if third_stop == "crash" else stop_gracefully(cluster, third)
        cluster.advance_time(3)
        stop_gracefully(cluster, follower)
        stop_gracefully(cluster, leader)
    cluster.advance_time(60)
    for index in returning_indexes:
        members[index].start()
    cluster.advance_time(5)

    assert_resumption(cluster, client, members[returning_indexes[0]])


def test_stream_continues_after_a_restart_that_outlasts_the_other_routers_drain():
    cluster, client, (leader, follower, stopped) = start_stream(3)
    client.disconnect()
    stop_gracefully(cluster, stopped)
    cluster.advance_time(3)
    stop_gracefully(cluster, follower)
    cluster.events.schedule(20, follower.start)
    stop_gracefully(cluster, leader)
    leader.start()
    cluster.run_until(lambda: follower.is_running)
    cluster.advance_time(5)

    assert_resumption(cluster, client, leader)


@pytest.mark.parametrize("restart_seconds", [2, 7])
def test_leader_waits_for_its_follower_although_the_third_router_stopped_gracefully(restart_seconds):
    cluster, client, (leader, follower, stopped) = start_stream(3)
    client.disconnect()
    stop_gracefully(cluster, stopped)
    cluster.advance_time(3)
    stop_gracefully(cluster, follower)
    cluster.events.schedule(restart_seconds, follower.start)
    stop_gracefully(cluster, leader)
    leader.start()
    assert_resumption(cluster, client, leader)


@pytest.mark.parametrize("restart_seconds", [2 + step / 100 for step in range(0, 30, 5)])
@with_absent_router
def test_leader_does_not_exit_during_the_election_of_its_successor(restart_seconds, start_scenario):
    cluster, client, leader, follower = start_scenario()
    stop_gracefully(cluster, follower)
    cluster.events.schedule(restart_seconds, follower.start)
    journal = leader.processes[0].core.journal
    cluster.run_until(lambda: can_exit(leader), 30, step_seconds=0.001)

    assert journal.get_leader(parse_receipt(client.receipt).segment_id) == follower.processes[0].info.process_id
    leader.kill()
    leader.start()
    assert_resumption(cluster, client, leader)


@with_absent_router
def test_boot_that_is_stopped_at_once_recovers_before_it_exits(start_scenario):
    cluster, client, leader, follower = start_scenario()
    stop_gracefully(cluster, follower)
    cluster.network.blocked_links.append((leader.router_id, follower.router_id))
    cluster.events.schedule(0.5, cluster.network.blocked_links.clear)
    follower.start()
    stop_gracefully(cluster, follower)
    follower.start()
    assert_resumption(cluster, client, leader)


@pytest.mark.parametrize("fault_seconds", [0.6, 2.5, 12])
@pytest.mark.parametrize("fault", ["pause", "packet loss"])
@with_absent_router
def test_follower_waits_until_the_leader_has_its_resignation(fault, fault_seconds, start_scenario):
    cluster, client, leader, follower = start_scenario()
    core = follower.processes[0].core
    core.start_drain()
    cluster.run_until(core.is_drained)
    if fault == "pause":
        leader.pause()
        cluster.events.schedule(fault_seconds, leader.resume)
    else:
        cluster.network.blocked_links.append((follower.router_id, leader.router_id))
        cluster.events.schedule(fault_seconds, cluster.network.blocked_links.clear)
    stop_gracefully(cluster, follower)
    follower.start()
    assert_resumption(cluster, client, leader)


def test_own_resignation_does_not_count_as_a_repair_that_the_drain_awaits():
    cluster, _, (_, follower, _) = start_stream(3)
    cluster.run_until(lambda: can_exit(follower))
    cluster.advance_time(1)
    assert can_exit(follower)


def test_healthy_cluster_stops_without_a_timeout():
    cluster, client, members = start_stream(3)
    client.disconnect()
    for router in members:
        stop_gracefully(cluster, router)


@pytest.mark.parametrize("leader_delay_seconds", [0, 0.2, 0.5, 1])
def test_simultaneous_stop_of_all_routers_awaits_no_restart(leader_delay_seconds):
    cluster, client, (leader, *followers) = start_stream(3)
    client.disconnect()
    for router in followers:
        router.processes[0].core.start_drain()
    cluster.advance_time(leader_delay_seconds)
    leader.processes[0].core.start_drain()
    start_time = cluster.events.now
    cluster.run_until(lambda: sum(map(can_exit, followers)) == 2, step_seconds=0.02)
    for router in followers:
        router.kill()
    stop_gracefully(cluster, leader)

    assert cluster.events.now - start_time < 3
    for router in cluster.routers:
        router.start()
    assert_resumption(cluster, client, leader)


@pytest.mark.parametrize("is_opener_restarted", [False, True])
def test_new_segment_does_not_count_on_a_router_that_has_long_been_down(is_opener_restarted):
    cluster, _, opener, follower = start_stream_on_two_routers()
    cluster.advance_time(30)
    if is_opener_restarted:
        stop_gracefully(cluster, opener)
        opener.start()
        cluster.advance_time(5)
    cluster.add_worker(router=opener, decode_tokens_per_second=10)
    cluster.advance_time(2)
    client = cluster.open_stream(router=opener, answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.receipt, step_seconds=0.001)
    follower.kill()
    follower.start()
    assert_progress(cluster, client)


@pytest.mark.parametrize("absence_seconds", [3, 40])
def test_crash_is_safe_once_two_restarted_routers_repair_no_segment(absence_seconds):
    cluster = SimulatedCluster().start()
    opener, follower, lost_router = cluster.routers
    cluster.lose_router(lost_router)
    cluster.advance_time(absence_seconds)
    restart_all_routers(cluster)
    cluster.add_worker(router=opener, decode_tokens_per_second=10)
    cluster.run_until(cluster.is_ready)
    cluster.advance_time(5)
    assert not any(process.core.journal.is_repairing() for process in cluster.list_processes())
    client = cluster.open_stream(router=opener, answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.receipt, step_seconds=0.001)
    client.disconnect()
    follower.kill()
    follower.start()
    cluster.advance_time(40)

    assert_resumption(cluster, client, opener)


@pytest.mark.parametrize("process_count", [1, 2])
@pytest.mark.parametrize("fault", ["crash", "drain", "failing disk", "cut link"])
@pytest.mark.parametrize("failed_index", [0, 1], ids=["leader", "follower"])
def test_stream_continues_with_a_removed_router_if_one_of_two_voters_fails(failed_index, fault, process_count):
    cluster, client, (*voters, paused) = start_stream(3, process_count)
    client.disconnect()
    paused.pause()
    cluster.advance_time(35)
    assert get_generation(cluster, client) == 1
    failed, survivor = voters[failed_index], voters[1 - failed_index]
    cluster.add_worker(router=survivor, decode_tokens_per_second=10)
    if fault == "failing disk":
        for disk in failed.disks:
            disk.is_failing = True
        cluster.advance_time(5)
    elif fault == "cut link":
        cluster.isolate_router(failed, [survivor])
    else:
        cluster.lose_router(failed) if fault == "crash" else stop_gracefully(cluster, failed)
    paused.resume()
    cluster.advance_time(10)

    assert_resumption(cluster, client, paused)


def start_closed_segment(router_count):
    def count_copies():
        journals = [router.processes[0].core.journal for router in cluster.routers if router.is_running]
        return sum(journal.get_phase(parse_receipt(client.receipt).segment_id) == "closed" for journal in journals)

    cluster, client, members = start_stream(router_count)
    cluster.run_until(lambda: count_copies() == 3, 200, step_seconds=0.5)
    return cluster, members, count_copies


@pytest.mark.parametrize("router_count", [4, 6])
@pytest.mark.parametrize("crashed_count", [0, 2])
def test_closed_segment_keeps_a_copy_after_concurrent_exits_of_its_holders(crashed_count, router_count):
    cluster, members, count_copies = start_closed_segment(router_count)
    for router in members[:crashed_count]:
        cluster.lose_router(router)
    stop_concurrently(cluster, members[crashed_count:])

    assert count_copies() >= 1
    cluster.advance_time(15)
    assert count_copies() >= router_count - 3


@pytest.mark.parametrize("running_seconds", [0.5, 1.0])
def test_concurrent_exits_wait_for_a_remaining_router_that_has_just_restarted(running_seconds):
    cluster, members, count_copies = start_closed_segment(4)
    [remaining] = set(cluster.routers) - set(members)
    remaining.kill()
    cluster.advance_time(3)
    remaining.start()
    cluster.advance_time(running_seconds)
    stop_concurrently(cluster, members)

    assert count_copies() == 1


def test_single_drain_copies_no_closed_segment():
    cluster, members, count_copies = start_closed_segment(6)
    start_time = cluster.events.now
    stop_gracefully(cluster, members[0])

    assert cluster.events.now - start_time < 2.5
    assert count_copies() == 2


def test_extra_process_does_not_keep_a_lost_router_as_a_voter():
    cluster, client, (_, follower, lost) = start_stream(3)
    [process] = follower.processes
    process.core._membership = RetiringMembership(process._membership)
    process._membership.publish_load(ProcessLoad())
    cluster.lose_router(lost)
    cluster.advance_time(35)
    assert get_generation(cluster, client) == 1


def test_two_draining_members_transfer_the_leadership_to_the_third():
    cluster, first_client, _ = start_stream(5)
    for _ in range(4):
        cluster.add_worker(decode_tokens_per_second=10)
    cluster.advance_time(2)
    clients = [cluster.open_stream(router=router, answer_length=900, max_tokens=900) for router in cluster.routers]
    cluster.run_until(lambda: all(client.receipt for client in clients))
    for client in (first_client, *clients):
        client.disconnect()
    # Among equally advanced followers, a transfer selects the highest process id.
    remaining = min(cluster.routers, key=lambda router: router.processes[0].info.process_id)
    draining_routers = [router for router in cluster.routers if router is not remaining]
    deadline = cluster.events.now + 30
    while draining_routers and cluster.events.now < deadline:
        for router in list(filter(can_exit, draining_routers)):
            cluster.events.schedule(0.1, router.kill)
            draining_routers.remove(router)
        cluster.advance_time(0.02)

    assert not draining_routers


@pytest.mark.parametrize("process_count", [1, 2])
@pytest.mark.parametrize(
    ("router_count", "member_indexes"), [(4, (1, 2)), (5, (0, 1)), (5, (1, 2)), (5, (0, 1, 2)), (6, (0, 1, 2))], ids=str
)
def test_stream_continues_after_concurrent_exits_of_its_members(router_count, member_indexes, process_count):
    cluster, client, members = start_stream(router_count, process_count)
    spare_router = next(router for router in cluster.routers if router not in members)
    cluster.add_worker(router=spare_router, decode_tokens_per_second=10)
    client.disconnect()
    stop_concurrently(cluster, [members[index] for index in member_indexes])
    assert_resumption(cluster, client, spare_router)


def test_draining_follower_waits_until_a_new_router_fills_the_vacancy():
    cluster, client, members = start_stream(5)
    spare_routers = [router for router in cluster.routers if router not in members]
    client.disconnect()
    for router in spare_routers:
        router.kill()
    cluster.advance_time(4)
    for router in spare_routers:
        router.start()
    cluster.add_worker(router=spare_routers[0], decode_tokens_per_second=10)
    stop_concurrently(cluster, members)
    assert_resumption(cluster, client, spare_routers[0])


@pytest.mark.parametrize("router_count", [5, 6])
def test_members_do_not_wait_for_a_draining_follower_that_finishes_a_long_answer(router_count):
    cluster, client, members = start_stream(router_count)
    spare_router = next(router for router in cluster.routers if router not in members)
    cluster.add_worker(router=spare_router, decode_tokens_per_second=10)
    client.disconnect()
    slow_router = min(members[1:], key=lambda router: router.processes[0].info.process_id)
    slow_router.processes[0].core.start_drain()

    stop_concurrently(cluster, [router for router in members if router is not slow_router])

    assert_resumption(cluster, client, spare_router)


def test_drain_does_not_wait_for_a_vacancy_that_only_a_router_with_a_failing_disk_could_fill():
    cluster, client, (leader, follower, failing) = start_stream(3, 2)
    member_ids = leader.processes[0].core.stream_service.find_members(client.receipt)
    for process, disk in zip(failing.processes, failing.disks, strict=True):
        disk.is_failing = process.info.process_id in member_ids
    cluster.advance_time(40)

    stop_concurrently(cluster, [follower])


@pytest.mark.parametrize("answer_seconds", [5.5 + step / 10 for step in range(6)])
def test_follower_that_finishes_a_long_answer_does_not_resign_together_with_the_other(answer_seconds):
    cluster, client, (leader, *followers) = start_stream(5)
    cluster.add_worker(router=leader, decode_tokens_per_second=10)
    client.disconnect()
    slow_router, fast_router = sorted(followers, key=lambda router: router.processes[0].info.process_id)
    slow_router.processes[0].core.start_drain()
    ready_times = {slow_router: cluster.events.now + answer_seconds, fast_router: cluster.events.now}

    def stop_ready_routers():
        for router, ready_time in list(ready_times.items()):
            if cluster.events.now >= ready_time and can_exit(router):
                cluster.events.schedule(0.1, router.kill)
                del ready_times[router]
        return not ready_times

    cluster.run_until(stop_ready_routers, 30, step_seconds=0.02)

    cluster.advance_time(1)
    assert_resumption(cluster, client, leader)
    assert_progress(cluster, client)
