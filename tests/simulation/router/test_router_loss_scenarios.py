"""When and with whom a segment replaces a failed member, with production settings."""

from itertools import pairwise

import pytest

from nobleflow.protocol.identifiers import get_segment_members, parse_receipt
from tests.simulation.cluster.attrition import DRAIN_TIMEOUT_SECONDS, SECONDS_BETWEEN_LOSSES, drain_router
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import assert_progress, get_generation, start_stream


@pytest.mark.parametrize("first_index", [0, 1], ids=["leader first", "follower first"])
def test_second_and_third_loss_hang_no_stream(first_index):
    cluster, client, members = start_stream(6)
    for router in members[first_index:] + members[:first_index]:
        cluster.lose_router(router, is_power_loss=True)
        cluster.advance_time(SECONDS_BETWEEN_LOSSES)
        assert_progress(cluster, client)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    [stream] = cluster.checker.check_final_state()
    assert len(stream.token_ids) == 900


def test_replacement_does_not_stall_the_stream():
    cluster, client, members = start_stream(5)
    cluster.advance_time(2)
    cluster.lose_router(next(router for router in members[1:] if router is not client.response.process.router))
    cluster.advance_time(3)
    token_count = len(client.token_times)
    cluster.advance_time(5)
    times = client.token_times[token_count:]
    assert get_generation(cluster, client) == 1
    assert max(later - earlier for earlier, later in pairwise(times)) < 0.15


@pytest.mark.parametrize("drained_index", [0, 1], ids=["leader", "follower"])
def test_graceful_restart_just_after_a_silent_loss_hangs_no_stream(drained_index):
    """The drained router has no worker and no reader, so nothing else keeps it until the loss is noticed."""
    cluster = SimulatedCluster().start()
    drained, other, lost = cluster.routers[drained_index], cluster.routers[1 - drained_index], cluster.routers[2]
    cluster.add_worker(router=other, decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=900, max_tokens=900)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.lose_router(lost, is_power_loss=True)
    drain_router(cluster, drained)
    drained.kill()
    drained.start()
    client.connect(other)
    assert_progress(cluster, client)


def restart_gracefully(cluster, router, downtime_seconds):
    """Unlike `drain_router`, return at once."""
    [core] = [process.core for process in router.processes]
    core.start_drain()
    if core.resign():
        cluster.events.schedule(0.1, router.kill)
        cluster.events.schedule(downtime_seconds, router.start)
    else:
        cluster.events.schedule(0.05, restart_gracefully, cluster, router, downtime_seconds)


@pytest.mark.parametrize("delay_seconds", [0, 0.3, 1, 1.4, 1.5, 1.6, 2, 3, 4.5, 4.6, 5])
@pytest.mark.parametrize("first_index", [0, 1], ids=["leader first", "follower first"])
@pytest.mark.parametrize("is_power_loss", [False, True])
def test_overlapping_graceful_restarts_after_a_loss_hang_no_stream(is_power_loss, first_index, delay_seconds):
    cluster, client, members = start_stream(3)
    client.disconnect()
    cluster.lose_router(members.pop(), is_power_loss=is_power_loss)
    old_cores = [router.processes[0].core for router in members]
    restart_gracefully(cluster, members[first_index], 3)
    cluster.events.schedule(delay_seconds, restart_gracefully, cluster, members[1 - first_index], 3)
    cluster.run_until(lambda: sum(process.core not in old_cores for process in cluster.list_processes()) == 2, 20)
    client.connect(members[0])
    assert_progress(cluster, client)


@pytest.mark.parametrize("delay_seconds", [0, 0.7, 1.4, 2.1])
def test_nearly_full_disk_does_not_count_as_a_second_drain(delay_seconds):
    cluster, client, (stopped, other, paused) = start_stream(3)
    other.disks[0].free_bytes = cluster.config.journal_min_free_bytes // 2
    paused.pause()
    cluster.events.schedule(2.5, paused.resume)
    cluster.advance_time(delay_seconds)
    drain_router(cluster, stopped)
    stopped.kill()
    assert_progress(cluster, client)
    assert get_generation(cluster, client) == 0


@pytest.mark.parametrize("router_count", [3, 4])
@pytest.mark.parametrize("drained_index", range(3))
@pytest.mark.parametrize("unhealthy_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize("free_bytes", [0, 1 << 20])
def test_drain_does_not_wait_for_a_full_disk(free_bytes, unhealthy_index, drained_index, router_count):
    cluster, client, members = start_stream(router_count)
    members[unhealthy_index].disks[0].free_bytes = free_bytes
    cluster.advance_time(2)
    drain_router(cluster, members[drained_index])
    members[drained_index].kill()
    if drained_index != unhealthy_index:
        members[drained_index].start()
    assert_progress(cluster, client)


def test_client_that_keeps_resuming_at_a_draining_router_does_not_prolong_the_drain():
    def resume_stream():
        cluster.events.schedule(0.3, resume_stream)
        client.disconnect()
        client.connect(router)

    cluster, client, (router, *_) = start_stream(3)
    resume_stream()
    [process] = router.processes
    process.core.start_drain()
    cluster.advance_time(4)
    for _ in range(30):
        cluster.advance_time(0.01)
        assert process.core.is_drained()


@pytest.mark.parametrize("router_count", [3, 5])
def test_routine_restart_changes_no_configuration(router_count):
    cluster, client, members = start_stream(router_count)
    for router in members:
        drain_router(cluster, router)
        router.kill()
        cluster.advance_time(3)
        router.start()
        cluster.run_until(cluster.is_ready)
    assert get_generation(cluster, client) == 0


def test_three_routers_keep_their_quorum_through_a_partition_that_moves():
    cluster, client, members = start_stream(3)
    for router in members:
        other_ids = [other.router_id for other in members if other is not router]
        links = [(router.router_id, other_id) for other_id in other_ids]
        cluster.network.blocked_links[:] = links + [link[::-1] for link in links]
        cluster.advance_time(10)
        assert_progress(cluster, client)


def test_vacancy_goes_to_the_process_that_has_the_log():
    cluster, client, members = start_stream(3, process_count=3)
    segment_id = parse_receipt(client.receipt).segment_id
    members[2].kill()
    cluster.advance_time(32)
    assert get_generation(cluster, client) == 1
    members[2].start()
    cluster.run_until(lambda: get_generation(cluster, client) == 2 and cluster.is_ready())
    configurations = [process.core.journal.get_configuration(segment_id) for process in cluster.list_processes()]
    assert [set(configuration.member_ids) for configuration in configurations if configuration] == [
        set(get_segment_members(segment_id))
    ] * 3


@pytest.mark.parametrize(("router_count", "awaits_confirmation"), [(3, True), (5, True), (5, False)])
def test_drain_waits_for_an_election_that_needs_its_vote(router_count, awaits_confirmation):
    cluster, client, (leader, drained, lost) = start_stream(router_count)
    cluster.events.schedule(0.6, setattr, leader.disks[0], "is_failing", True)
    cluster.events.schedule(0.6, cluster.lose_router, lost)
    cluster.events.schedule(7, setattr, leader.disks[0], "is_failing", False)
    if awaits_confirmation:
        core = drained.processes[0].core
        core.start_drain()
        cluster.run_until(core.resign, DRAIN_TIMEOUT_SECONDS)  # The condition on which a process exits with 0.
        cluster.advance_time(0.1)
    else:
        drain_router(cluster, drained)
    drained.kill()
    drained.start()
    assert_progress(cluster, client)


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("restarted_index", range(3))
def test_new_segment_names_the_router_that_is_restarting_and_not_one_that_is_gone(is_retired, restarted_index):
    cluster = SimulatedCluster(router_count=6).start(worker_count=2)
    restarted, gone_routers = cluster.routers[restarted_index], cluster.routers[3:]
    opener = cluster.routers[(restarted_index + 1) % 3]
    for router in [restarted, *gone_routers] if is_retired else [*gone_routers, opener, restarted]:
        router.kill()
        if router is opener:
            router.start()
        cluster.advance_time(3)
    for router in gone_routers if is_retired else ():
        opener.processes[0]._membership.retire_router(router.router_id)
    cluster.advance_time(2)
    client = cluster.open_stream(router=opener, answer_length=10)
    cluster.run_until(lambda: client.receipt)
    assert restarted.processes[0].info.process_id in get_segment_members(parse_receipt(client.receipt).segment_id)
