"""A router failure changes neither a stream's tokens, nor its worker, nor its bill."""

import asyncio
import signal

import pytest

from nobleflow.localcluster import DiskState, Isolation
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream, build_done
from tests.support.waiting import wait_until


async def finish_streams(probe: Probe, *streams: Stream) -> None:
    """Assert that `streams` still advance with their first worker. Then cancel them."""
    for stream in streams:
        await stream.wait_for_new_tokens(100)
        assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
        assert len(await probe.list_assignments(stream)) == 1


@pytest.mark.parametrize("processes_per_router", [1, 2])
async def test_worker_keeps_its_epoch_when_the_leader_is_killed(
    start_probe: ProbeFactory, processes_per_router: int
) -> None:
    probe = await start_probe(worker_count=3, processes_per_router=processes_per_router)
    stream = await probe.start_stream(ENDLESS)
    leader = await probe.find_leader(stream)

    await probe.cluster.kill([leader])

    await finish_streams(probe, stream)
    assert await probe.find_leader(stream) is not leader
    await probe.verify_streams(stream)


async def test_worker_keeps_its_epoch_when_the_leader_is_paused_and_wakes(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3)
    stream = await probe.start_stream(ENDLESS)
    leader = await probe.find_leader(stream)

    leader.pause()
    await stream.wait_for_new_tokens(100)
    assert await probe.find_leader(stream) is not leader
    leader.resume()

    await finish_streams(probe, stream)
    await probe.verify_streams(stream)


@pytest.mark.parametrize("isolation", ["peers", "peers_outbound", "all"])
async def test_stream_leaves_a_partitioned_leader(start_probe: ProbeFactory, isolation: Isolation) -> None:
    probe = await start_probe(worker_count=3, network_faults=True)
    stream = await probe.start_stream(ENDLESS)

    partition = await probe.cluster.partition([await probe.find_leader(stream)], isolation)
    await stream.wait_for_new_tokens(100)
    await partition.heal()

    await finish_streams(probe, stream)
    await probe.verify_streams(stream)


async def test_stream_survives_the_loss_of_a_follower(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)

    await probe.cluster.kill([probe.cluster.routers[1]])
    later_stream = await probe.start_stream(ENDLESS)

    await finish_streams(probe, stream, later_stream)
    assert stream.failures == []
    await probe.verify_streams(stream, later_stream)


async def test_no_token_is_sent_without_a_quorum(probe: Probe) -> None:
    leader, *followers = probe.cluster.routers
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 20
    stream = probe.create_stream(60)
    await stream.wait_for_new_tokens(20)

    for follower in followers:
        follower.pause()
    worker.offset_limit = None
    await wait_until(lambda: stream.failures)

    assert stream.failures[0] == f"{leader.node_id}: event unavailable"
    assert (len(stream.token_ids), stream.end) == (20, None)
    for follower in followers:
        follower.resume()
    await probe.cluster.wait_until_ready()
    await worker.connect(followers[0])
    assert await stream.wait_for_end() == build_done(60)
    await probe.verify_streams(stream)


@pytest.mark.parametrize("disk", ["intact", "snapshot", "empty"])
async def test_restarted_router_catches_up_and_carries_the_next_failure(
    start_probe: ProbeFactory, disk: DiskState
) -> None:
    probe = await start_probe(worker_count=3)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    first_leader = await probe.find_leader(stream)
    await cluster.save_snapshot(first_leader)
    short_stream = probe.create_stream(30, router=first_leader)
    await short_stream.wait_for_end()

    await cluster.restart(first_leader, disk=disk)
    await cluster.wait_until_ready()
    await stream.wait_for_new_tokens(50)
    second_leader = await probe.find_leader(stream)
    await cluster.kill([second_leader])

    await finish_streams(probe, stream)
    await probe.verify_streams(stream, short_stream)


@pytest.mark.parametrize("disk", ["snapshot", "empty"])
async def test_router_that_lost_its_disk_forms_no_quorum_with_a_lagging_one(
    start_probe: ProbeFactory, disk: DiskState
) -> None:
    probe = await start_probe()
    cluster = probe.cluster
    leader, follower, lagging_follower = cluster.routers
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await cluster.save_snapshot(follower)
    await cluster.kill([lagging_follower])
    await stream.wait_for_new_tokens(50)

    # Only the leader, which is down, holds the last 50 delivered tokens now.
    await cluster.kill([leader, follower])
    await cluster.restart(follower, disk=disk)
    await cluster.restart(lagging_follower)
    replay = probe.resume_stream(stream.receipt)
    await wait_until(lambda: sum("unavailable" in failure for failure in replay.failures) >= 4, 60)
    assert (stream.end, replay.end) == (None, None)

    await cluster.restart(leader)
    await cluster.wait_until_ready()
    await worker.connect(follower)
    await finish_streams(probe, stream)
    assert await replay.wait_for_end() == stream.end
    assert replay.token_ids == stream.token_ids == worker.build_token_ids(0, len(stream.token_ids))
    await probe.verify_streams(stream)


@pytest.mark.parametrize("power_loss", [False, True], ids=["kill", "power_loss"])
async def test_streams_survive_the_failure_of_all_routers_and_the_ledger_at_once(
    start_probe: ProbeFactory, power_loss: bool
) -> None:
    probe = await start_probe(worker_count=3, network_faults=power_loss, disk_faults=power_loss)
    cluster = probe.cluster
    short_stream = probe.create_stream(30)
    streams = [await probe.start_stream(ENDLESS, router=router) for router in cluster.routers]
    await short_stream.wait_for_end()

    servers = [*cluster.routers, *cluster.ledger_nodes]
    await cluster.kill(servers, power_loss=power_loss)
    for node in servers:
        await cluster.restart(node)

    await asyncio.gather(*(stream.wait_for_new_tokens(100) for stream in streams))
    for stream in streams:
        assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
    await probe.verify_streams(short_stream, *streams)


async def test_rolling_restart_keeps_every_stream_and_its_worker(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3)
    cluster = probe.cluster
    short_stream = probe.create_stream(30)
    streams = [await probe.start_stream(ENDLESS, router=router) for router in cluster.routers]
    await short_stream.wait_for_end()

    for router in cluster.routers:
        router.send_signal(signal.SIGTERM)
        assert await router.wait_for_exit() == 0
        await cluster.restart(router)
        await cluster.wait_until_ready()

    await asyncio.gather(*(finish_streams(probe, stream) for stream in streams))
    await probe.verify_streams(short_stream, *streams)


async def test_added_router_serves_old_and_new_streams(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    stream = await probe.start_stream(ENDLESS)

    router = await probe.cluster.add_router()
    relayed_stream = probe.resume_stream(stream.receipt, router=router)
    new_stream = await probe.start_stream(ENDLESS, router=router)

    assert await probe.find_leader(new_stream) is router
    await asyncio.gather(finish_streams(probe, stream), finish_streams(probe, new_stream))
    assert await relayed_stream.wait_for_end() == stream.end
    assert (relayed_stream.token_ids, relayed_stream.failures) == (stream.token_ids, [])
    await probe.verify_streams(stream, new_stream)
