"""Real routers that missed the end of a stream learn it from the ledger, and give it no second ending."""

import asyncio
import contextlib
import signal
import time
from functools import partial

import aiohttp
import pytest

from nobleflow.journal.storage.records import FORMAT_VERSION, encode_file_header
from tests.support.integration.commands import run_command
from tests.support.integration.operations import list_replicas, wait_for_copies
from tests.support.integration.probe import ENDLESS
from tests.support.waiting import wait_until

TIMEOUT = aiohttp.ClientTimeout(total=30)


async def assert_no_cancellation(probe, stream, routers):
    async def send_cancellation(router):
        url, headers = (
            f"{router.url}/v1/streams/{stream.receipt}/cancel",
            {"Authorization": f"Bearer {probe.wallet.api_key}"},
        )
        async with probe.session.post(url, headers=headers, timeout=TIMEOUT) as response:
            return response.status

    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert set(await asyncio.gather(*map(send_cancellation, routers))) == {503}
        await asyncio.sleep(0.1)


async def wait_for_listeners(probe, routers):
    async def is_listening(router):
        with contextlib.suppress(aiohttp.ClientError):
            return (await probe.send_request("GET", "/v1/models", router=router)).status

    for router in routers:
        await wait_until(partial(is_listening, router), 60)


async def force_close_without_two_members(probe, survivor_index):
    """Return the stream, the survivor, which is down again, and the two other members, which have resumed."""
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    paused_routers = await list_replicas(probe, stream)
    survivor = paused_routers.pop(survivor_index)
    await stream.disconnect()
    for router in paused_routers:
        router.pause()
    partition = await cluster.partition(paused_routers, "peers")  # Otherwise their sockets buffer the forced entries.

    async def is_closed():
        router_ids = ",".join(router.node_id for router in paused_routers)
        path = f"/admin/segments/{stream.receipt}/force-close?powered_off={router_ids}"
        response = await probe.send_request("POST", path, token=cluster.admin_token, router=survivor, timeout=TIMEOUT)
        return response.document.get("outcome") == "already_closed"

    try:
        await wait_until(is_closed, 60, interval_seconds=0.2)
        await cluster.kill([survivor])
        await partition.heal()
    finally:
        for router in paused_routers:
            router.resume()
    return stream, survivor, paused_routers


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader survives", "follower survives"])
async def test_paused_members_give_a_force_closed_stream_no_second_ending(start_probe, survivor_index):
    probe = await start_probe(worker_count=1, network_faults=True)
    cluster = probe.cluster
    stream, survivor, paused_routers = await force_close_without_two_members(probe, survivor_index)

    await assert_no_cancellation(probe, stream, paused_routers)

    await cluster.restart(survivor)
    await cluster.wait_until_ready()
    await probe.wait_for_segment_phase(stream, "closed")
    for router in cluster.routers:
        assert (await probe.resume_stream(stream.receipt, router=router).wait_for_end())["reason"] == "journal_lost"


async def test_backups_of_all_members_do_not_continue_a_settled_stream(start_probe):
    probe = await start_probe(worker_count=1)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    await stream.disconnect()
    for router in cluster.routers:
        await cluster.save_snapshot(router)
    assert (await probe.send_request("POST", f"/v1/streams/{stream.receipt}/cancel")).status == 200
    await probe.wait_for_settlement(stream.receipt)
    await cluster.kill(cluster.routers)
    for router in cluster.routers:
        await cluster.restart(router, disk="snapshot")
    await cluster.wait_until_ready()

    await assert_no_cancellation(probe, stream, cluster.routers)
    assert (await probe.create_stream(5).wait_for_end())["event"] == "done"


async def test_router_with_a_fenced_copy_exits_with_0(start_probe):
    probe = await start_probe(worker_count=1, network_faults=True)
    _, _, routers = await force_close_without_two_members(probe, 0)
    await probe.cluster.wait_until_ready(routers)

    routers[0].send_signal(signal.SIGTERM)

    assert await routers[0].wait_for_exit() == 0


@pytest.mark.parametrize("format_version", [2, FORMAT_VERSION])
async def test_stream_continues_after_a_restart_of_all_routers_only_when_the_ledger_returns(
    start_probe, format_version
):
    probe = await start_probe(worker_count=1)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    await cluster.kill([*cluster.routers, *cluster.ledger_nodes])
    for router in cluster.routers:
        for path in router.data_directory.glob("process-*/journal/*.log"):
            with path.open("r+b") as log_file:
                log_file.write(encode_file_header(version=format_version))
        await cluster.restart(router)
    await wait_for_listeners(probe, cluster.routers)
    token_count = len(stream.token_ids)

    await assert_no_cancellation(probe, stream, cluster.routers)
    assert (len(stream.token_ids), stream.end) == (token_count, None)

    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)


@pytest.mark.parametrize("is_graceful", [False, True], ids=["crash", "drain"])
async def test_rolling_restart_needs_no_ledger(start_probe, is_graceful):
    probe = await start_probe(worker_count=2)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    await cluster.kill(cluster.ledger_nodes)

    for router in cluster.routers:
        if is_graceful:
            router.send_signal(signal.SIGTERM)
            await router.wait_for_exit()
        await cluster.restart(router)
        await cluster.wait_until_ready([router])
        await wait_for_copies(probe, stream)
        await stream.wait_for_new_tokens()

    await probe.cancel_stream(stream)
    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await probe.verify_streams(stream)


async def test_former_members_that_start_from_backups_do_not_end_a_stream(start_probe):
    probe = await start_probe(router_count=6, worker_count=2)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    former_members = await list_replicas(probe, stream)
    members = [router for router in cluster.routers if router not in former_members]
    for router in former_members:
        await cluster.save_snapshot(router)
    for router in former_members:
        await cluster.kill([router])
        await stream.wait_for_new_tokens()
        await wait_for_copies(probe, stream)
    await stream.disconnect()
    for router in members:
        router.pause()
    await cluster.kill(cluster.ledger_nodes)
    for router in former_members:
        await cluster.restart(router, disk="snapshot")
    await wait_for_listeners(probe, former_members)

    await assert_no_cancellation(probe, stream, former_members)
    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await wait_until(lambda: all("ledger did not confirm a segment" in router.read_log() for router in former_members))
    await assert_no_cancellation(probe, stream, former_members)

    for router in members:
        router.resume()
    resumed = probe.resume_stream(stream.receipt)
    await wait_until(lambda: len(resumed.token_ids) > len(stream.token_ids) + 10)
    assert resumed.token_ids[: len(stream.token_ids)] == stream.token_ids
    await probe.cancel_stream(resumed)
    await probe.verify_streams(resumed)


async def test_members_that_were_powered_off_give_a_force_closed_stream_no_second_ending(start_probe):
    probe = await start_probe(worker_count=1)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    survivor, *missing_routers = cluster.routers
    await cluster.save_snapshot(survivor)
    await cluster.kill([*missing_routers, *cluster.ledger_nodes])
    await wait_until(lambda: any("unavailable" in failure for failure in stream.failures))
    arguments = "segment", "force-close", stream.receipt, "--data-dir", cluster.config.directory

    assert "ledger does not answer" in (await run_command(*arguments, "--force", expected_code=3)).stderr
    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await cluster.wait_until_ready(cluster.ledger_nodes)
    refusal = await run_command(*arguments, stdin="n\n", expected_code=1)
    assert "Missing members: router-1, router-2." in refusal.stderr
    assert stream.end is None
    assert "closing" in (await run_command(*arguments, stdin="y\n")).stdout
    assert (await stream.wait_for_end())["reason"] == "journal_lost"

    # No disk keeps the forced ending or the revocation.
    await cluster.kill([survivor, *cluster.ledger_nodes])
    await cluster.restart(survivor, disk="snapshot")
    for router in missing_routers:
        await cluster.restart(router)
    await wait_for_listeners(probe, cluster.routers)
    await assert_no_cancellation(probe, stream, cluster.routers)
    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await cluster.wait_until_ready()
    await assert_no_cancellation(probe, stream, cluster.routers)
