"""Other users are served while one sender floods their router. benchmarks/floods.py measures their stalls."""

import asyncio
import re
import resource
from collections import Counter

import pytest

from benchmarks.flood_senders import FLOODS, ROUTER_OPTIONS
from tests.integration.probe import ENDLESS, ProbeFactory, build_done
from tests.support import wait_until


@pytest.mark.parametrize("name", FLOODS)
async def test_streams_continue_and_requests_are_served(start_probe: ProbeFactory, name: str) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    probe = await start_probe(worker_count=3, router_options=ROUTER_OPTIONS)
    open_stream, counts = await probe.start_stream(ENDLESS), Counter()
    flood = FLOODS[name](probe.cluster, (await probe.cluster.create_wallet(0)).api_key)
    sender = asyncio.create_task(flood.send_data(None, counts))
    try:
        await wait_until(lambda: counts["opened"] >= flood.connection_count)
        new_streams = [probe.create_stream(20) for _ in range(3)]
        assert [await stream.wait_for_end() for stream in new_streams] == [build_done(20)] * 3
        # A wallet's valid requests are only read later. Every other flood loses connections.
        await wait_until(lambda: counts["closed"] or name == "prompts")
        await open_stream.wait_for_new_tokens(40)
        assert not sender.done()
    finally:
        sender.cancel()

    await probe.cancel_stream(open_stream)
    assert [stream.failures for stream in (open_stream, *new_streams)] == [[]] * 4
    assert await probe.find_leader(open_stream) is probe.cluster.routers[0]
    await probe.verify_streams(open_stream, *new_streams)
    headers = {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    async with probe.session.get(f"{probe.cluster.router_urls[0]}/metrics", headers=headers) as response:
        values = re.findall(r"^nobleflow_connections_(?:dropped|excess)\S+ (\S+)$", await response.text(), re.MULTILINE)
    assert sum(map(float, values)) > 0
