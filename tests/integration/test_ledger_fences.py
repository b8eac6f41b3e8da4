"""Real routers that missed the end of a stream learn it from the ledger, and give it no second ending."""

import asyncio
import signal
import time

import aiohttp
import pytest

from nobleflow.journal.records import encode_file_header
from tests.integration.probe import ENDLESS
from tests.integration.test_router_loss import list_replicas
from tests.support import wait_until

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
        path = f"/admin/segments/{stream.receipt}/force-close"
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


async def test_stream_of_format_2_continues_only_when_the_ledger_returns(start_probe):
    probe = await start_probe(worker_count=1)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    await cluster.kill([*cluster.routers, *cluster.ledger_nodes])
    for router in cluster.routers:
        for path in router.data_directory.glob("process-*/journal/*.log"):
            with path.open("r+b") as log_file:
                log_file.write(encode_file_header(version=2))
        await cluster.restart(router)
    await wait_until(lambda: all("segment recovered" in router.read_log() for router in cluster.routers), 60)

    await assert_no_cancellation(probe, stream, cluster.routers)

    for node in cluster.ledger_nodes:
        await cluster.restart(node)
    await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
