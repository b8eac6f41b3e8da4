"""Stores, reads and deletes a response on real routers."""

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


async def delete_response(probe, router, receipt):
    """Repeat the request at `router` until the deletion is confirmed. A repeat of one that took effect gets 404."""

    async def is_confirmed():
        headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
        async with probe.session.delete(f"{router.url}/v1/responses/{receipt}", headers=headers, timeout=None) as reply:
            return reply.status in (200, 404)

    await wait_until(is_confirmed, 60, interval_seconds=0.2)
