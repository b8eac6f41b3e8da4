"""A holder that has missed a confirmed deletion never serves the response."""

import asyncio

import pytest

from nobleflow.protocol.ledger import FindDeletions
from tests.support.integration.stored_responses import delete_response, fetch_read_statuses, store_response
from tests.support.waiting import wait_until


async def retire_router(probe, retired, answering):
    async def is_retired():
        path, token = f"/admin/routers/{retired.node_id}", probe.cluster.admin_token
        return (await probe.send_request("DELETE", path, token=token, router=answering)).status == 200

    await wait_until(is_retired, interval_seconds=0.2)


async def wait_until_serving(probe, router):
    async def accepts_key():
        return (await probe.send_request("GET", "/v1/models", router=router)).status == 200

    await wait_until(lambda: "router process started" in router.read_log())
    await wait_until(accepts_key)


@pytest.mark.parametrize("has_returned", [False, True], ids=["drained while it runs", "returned after its drain"])
async def test_holders_beyond_a_partition_serve_nothing_although_one_counts_as_retired(start_probe, has_returned):
    probe = await start_probe(network_faults=True, router_options={"segment_duration_seconds": 1})
    cluster, receipt = probe.cluster, await store_response(probe)
    deleting, retired, other = cluster.routers
    if has_returned:
        await cluster.kill([retired])
        await retire_router(probe, retired, deleting)
        await wait_until(lambda: is_listed_as_retired(probe, retired, deleting))
        await asyncio.sleep(5)  # Whatever it stores about the retirement reaches its disk.
        await cluster.kill([deleting])
        await cluster.restart(retired)
        await wait_until_serving(probe, retired)
        await asyncio.sleep(5)  # It catches up with its peer and the ledger, so it has no reason to doubt its copy.
    partition = await cluster.partition([retired, other], "peers")
    if has_returned:
        await cluster.restart(deleting)
    await add_two_routers(cluster)
    if not has_returned:
        await retire_router(probe, retired, deleting)

    await delete_response(probe, deleting, receipt)

    for router in retired, other:
        assert await fetch_read_statuses(probe, router, receipt) == {503}
    await partition.heal()
    for router in retired, other:
        assert (await probe.send_request("GET", f"/v1/responses/{receipt}", router=router)).status == 404


async def is_listed_as_retired(probe, retired, answering):
    response = await probe.send_request("GET", "/admin/status", token=probe.cluster.admin_token, router=answering)
    return retired.node_id not in [router["router_id"] for router in response.document["routers"]]


async def add_two_routers(cluster):
    """The first one is not ready without the second."""
    await asyncio.gather(cluster.add_router(), cluster.add_router())


async def test_deletion_holds_without_the_ledger_although_no_running_router_has_stored_it(start_probe):
    probe = await start_probe(router_options={"segment_duration_seconds": 1})
    cluster, receipt = probe.cluster, await store_response(probe)
    (restored, absent, retired), [ledger] = cluster.routers, cluster.ledger_nodes
    await cluster.kill([absent])
    await cluster.save_snapshot(restored)
    await delete_response(probe, restored, receipt)
    await cluster.kill([ledger, restored, retired])
    await cluster.restart(restored, disk="snapshot")
    await cluster.restart(absent)
    for router in restored, absent:
        await wait_until_serving(probe, router)
    await retire_router(probe, retired, absent)
    await wait_until(lambda: is_listed_as_retired(probe, retired, restored))

    for router in restored, absent:
        assert await fetch_read_statuses(probe, router, receipt) == {503}

    await cluster.restart(ledger)
    for router in restored, absent:
        assert (await probe.send_request("GET", f"/v1/responses/{receipt}", router=router)).status == 404


async def test_routers_give_a_restored_ledger_the_deletions_that_it_has_lost(start_probe):
    probe = await start_probe(worker_count=0, router_options={"segment_duration_seconds": 1})
    cluster, receipt = probe.cluster, await store_response(probe)
    [ledger], (*current_routers, stale) = cluster.ledger_nodes, cluster.routers
    await cluster.kill([stale])
    await cluster.save_snapshot(ledger)
    await delete_response(probe, current_routers[0], receipt)
    await cluster.kill(current_routers)
    await cluster.restart(ledger, disk="snapshot")
    for router in current_routers:
        await cluster.restart(router)

    async def is_deleted():
        return (await cluster.ledger_client.execute(FindDeletions([receipt]), 60)).receipts

    await wait_until(is_deleted, interval_seconds=0.2)
    await cluster.kill(current_routers)
    await cluster.restart(stale)
    await wait_until_serving(probe, stale)
    assert 200 not in await fetch_read_statuses(probe, stale, receipt)
