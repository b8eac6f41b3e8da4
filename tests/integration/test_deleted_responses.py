"""A holder that has missed a confirmed deletion never serves the response."""

import asyncio

import pytest

from tests.support.waiting import wait_until


async def store_response(probe):
    """Return the id of a settled response whose segment has closed on all three routers."""
    await probe.add_scripted_worker(probe.cluster.routers[0])
    stream = probe.create_stream(5, router=probe.cluster.routers[0])
    await stream.wait_for_end()
    await probe.wait_for_segment_phase(stream, "closed")
    return stream.receipt


async def fetch_read_statuses(probe, router, receipt):
    paths = [f"/v1/responses/{receipt}", f"/v1/responses/{receipt}?stream=true", f"/v1/streams/{receipt}"]
    headers, statuses = {"Authorization": f"Bearer {probe.wallet.api_key}"}, set()
    for path in paths:
        async with probe.session.get(router.url + path, headers=headers, timeout=None) as response:
            statuses.add(response.status)
    return statuses


async def retire_router(probe, retired, answering):
    async def is_retired():
        path, token = f"/admin/routers/{retired.node_id}", probe.cluster.admin_token
        return (await probe.send_request("DELETE", path, token=token, router=answering)).status == 200

    await wait_until(is_retired, interval_seconds=0.2)


async def delete_response(probe, router, receipt):
    """Repeat the request at `router` until the deletion is confirmed. A repeat of one that took effect gets 404."""

    async def is_confirmed():
        headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
        async with probe.session.delete(f"{router.url}/v1/responses/{receipt}", headers=headers, timeout=None) as reply:
            return reply.status in (200, 404)

    await wait_until(is_confirmed, 60, interval_seconds=0.2)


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
