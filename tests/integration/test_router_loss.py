"""Routers that never return: their segments get new members, so that the next fault finds three copies again."""

import signal

import pytest

from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.operations import list_replicas, wait_for_copies
from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until


async def test_streams_outlive_all_routers_that_their_receipts_name(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_count=6, worker_count=2, router_options={"segment_duration_seconds": 1})
    cluster = probe.cluster
    finished_stream = probe.create_stream(20)
    await finished_stream.wait_for_end()
    await probe.wait_for_segment_phase(finished_stream, "closed")
    open_stream = await probe.start_stream(ENDLESS)
    first, second, third = await list_replicas(probe, open_stream)

    await cluster.kill([first])
    await wait_for_copies(probe, open_stream, finished_stream)
    await cluster.kill([second])
    await open_stream.wait_for_new_tokens()
    for router in (first, second, third):
        await run_json_command(cluster, "drain", router.node_id, "--force")
    assert len((await run_json_command(cluster, "status"))["routers"]) == 3

    await open_stream.wait_for_new_tokens()
    await probe.cancel_stream(open_stream)
    assert len(await probe.list_assignments(open_stream)) == 1
    await probe.verify_streams(finished_stream, open_stream)


@pytest.mark.parametrize("restarted_index", [0, 1], ids=["leader", "follower"])
async def test_one_of_two_remaining_routers_restarts(start_probe: ProbeFactory, restarted_index: int) -> None:
    probe = await start_probe(worker_count=2)
    cluster = probe.cluster
    restarted, lost = cluster.routers[restarted_index], cluster.routers[2]
    stream = await probe.start_stream(ENDLESS, router=cluster.routers[0])
    await cluster.kill([lost])
    restarted.send_signal(signal.SIGTERM)
    assert await restarted.wait_for_exit() == 0
    await cluster.restart(restarted)
    await cluster.wait_until_ready([restarted])
    await stream.wait_for_new_tokens()
    status = await run_json_command(cluster, "status", expected_code=4)
    assert (status["totals"]["unavailable_segment_count"], status["totals"]["degraded_segment_count"]) == (0, 1)

    await cluster.restart(lost)
    await wait_for_copies(probe, stream)
    await cluster.kill([restarted])
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


@pytest.mark.parametrize("is_simultaneous", [True, False], ids=["together", "while the first is down"])
async def test_both_remaining_routers_restart_gracefully(start_probe: ProbeFactory, is_simultaneous: bool) -> None:
    probe = await start_probe(worker_count=2)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    first, second, lost = await list_replicas(probe, stream)
    await cluster.kill([lost])
    first.send_signal(signal.SIGTERM)
    if not is_simultaneous:
        await first.wait_for_exit()
    second.send_signal(signal.SIGTERM)
    await wait_until(lambda: "drain started" in second.read_log())
    for router in (first, second):
        assert await router.wait_for_exit() == 0
        await cluster.restart(router)
    await cluster.wait_until_ready([first, second])
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


async def test_any_two_routers_continue_after_overlapping_graceful_stops(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    leader, follower, crashed = await list_replicas(probe, stream)
    await cluster.kill([crashed])
    for router in (follower, leader):
        router.send_signal(signal.SIGTERM)
        assert await router.wait_for_exit() == 0
    for router in (follower, crashed):
        await cluster.restart(router)
    await cluster.wait_until_ready([follower, crashed])
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


async def test_one_of_two_voters_continues_with_the_returning_third_router(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    cluster = probe.cluster
    leader, follower, absent = cluster.routers
    await cluster.kill([absent])
    await run_json_command(cluster, "drain", absent.node_id, "--force")
    stream = await probe.start_stream(ENDLESS, router=leader)
    assert len(await list_replicas(probe, stream)) == 2
    await cluster.kill([leader])
    await cluster.restart(absent)
    await cluster.wait_until_ready([follower, absent])
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


async def test_retiring_a_router_fails_while_its_segments_have_no_quorum(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_count=5, worker_count=1)
    stream = await probe.start_stream(ENDLESS)
    _, *lost_routers = await list_replicas(probe, stream)
    await probe.cluster.kill(lost_routers)
    await wait_until(lambda: stream.failures)
    arguments = ["drain", lost_routers[0].node_id, "--force", "--data-dir", probe.cluster.config.directory]
    assert "segment force-close" in (await run_command(*arguments, expected_code=1)).stderr
    assert (await run_json_command(probe.cluster, "status", expected_code=4))["totals"]["unavailable_segment_count"] > 0

    await run_json_command(probe.cluster, "segment", "force-close", stream.receipt, "--force")
    await run_json_command(probe.cluster, "drain", lost_routers[1].node_id, "--force")
    await run_json_command(probe.cluster, "status")
    await probe.verify_streams(stream)
