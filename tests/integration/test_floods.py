"""Other users are served while one sender floods their router. benchmarks/floods.py measures their stalls."""

import asyncio
import json
import re
import resource
import socket
from collections import Counter

import pytest

from benchmarks.flood_senders import FLOODS, ROUTER_OPTIONS, build_request
from tests.integration.probe import ENDLESS, Probe, ProbeFactory, build_done
from tests.support import wait_until


async def read_new_stream(probe: Probe) -> str:
    """Return the receipt of a complete answer.

    The flood shares this event loop. If it ran between the connect and the send, it would open more connections than
    the router holds, and this one would be evicted as the oldest idle one.
    """
    router, body = probe.cluster.routers[0], json.dumps(probe.build_body(20)).encode()
    request = build_request("POST /v1/streams", f"Authorization: Bearer {probe.wallet.api_key}", body)
    client_socket = socket.create_connection((router.host, router.port))
    client_socket.sendall(request)
    reader, writer = await asyncio.open_connection(sock=client_socket)
    response = await reader.readuntil(b"event: done")
    writer.close()
    return re.search(r'"receipt":"(.*?)"', response.decode())[1]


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
        receipts = await asyncio.wait_for(asyncio.gather(*(read_new_stream(probe) for _ in range(3))), 30)
        # A wallet's valid requests are only read later. Every other flood loses connections.
        await wait_until(lambda: counts["closed"] or name == "prompts")
        await open_stream.wait_for_new_tokens(40)
        assert not sender.done()
    finally:
        sender.cancel()

    new_streams = [probe.resume_stream(receipt, router=probe.cluster.routers[1]) for receipt in receipts]
    assert [await stream.wait_for_end() for stream in new_streams] == [build_done(20)] * 3
    await probe.cancel_stream(open_stream)
    assert [stream.failures for stream in (open_stream, *new_streams)] == [[]] * 4
    assert await probe.find_leader(open_stream) is probe.cluster.routers[0]
    await probe.verify_streams(open_stream, *new_streams)
    headers = {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    async with probe.session.get(f"{probe.cluster.router_urls[0]}/metrics", headers=headers) as response:
        values = re.findall(r"^nobleflow_connections_(?:dropped|excess)\S+ (\S+)$", await response.text(), re.MULTILINE)
    assert sum(map(float, values)) > 0
