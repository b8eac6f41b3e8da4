"""Senders that overload a router."""

import asyncio
import contextlib
import json
import re
import resource
from multiprocessing import get_context

import aiohttp
import pytest

from benchmarks.flood_senders import FLOODS, ROUTER_OPTIONS, build_request
from tests.support.integration.probe import ENDLESS, build_done
from tests.support.waiting import wait_until

FLOOD_GROUP = pytest.mark.xdist_group("floods")


class SharedCounts:
    def __init__(self):
        self._values = {name: get_context("spawn").RawValue("q") for name in ("opened", "closed")}

    def __getitem__(self, name):
        return self._values[name].value

    def __setitem__(self, name, count):
        self._values[name].value = count


def send_flood(flood, counts):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    asyncio.run(flood.send_data(None, counts))


@contextlib.asynccontextmanager
async def run_flood(cluster, name):
    """The flood has its own process, so neither it nor a user can block the other's event loop."""
    flood, counts = FLOODS[name](cluster, (await cluster.create_wallet(0)).api_key), SharedCounts()
    sender = get_context("spawn").Process(target=send_flood, args=(flood, counts), daemon=True)
    sender.start()
    try:
        await wait_until(lambda: counts["opened"] >= flood.connection_count)
        yield counts
        assert sender.is_alive()
    finally:
        sender.kill()
        sender.join()


async def verify_service_during_flood(start_probe, name, request_timeout_seconds):
    probe = await start_probe(worker_count=3, router_options=ROUTER_OPTIONS)
    open_stream = await probe.start_stream(ENDLESS)
    probe.creation_timeout = aiohttp.ClientTimeout(
        sock_connect=request_timeout_seconds, sock_read=request_timeout_seconds
    )
    async with run_flood(probe.cluster, name) as counts:
        new_streams = [probe.create_stream(20) for _ in range(3)]
        async with asyncio.timeout(30):
            assert [await stream.wait_for_end() for stream in new_streams] == [build_done(20)] * 3
        # A wallet's valid requests are only read later. Every other flood loses connections.
        await wait_until(lambda: counts["closed"] or name == "prompts")
        await open_stream.wait_for_new_tokens(40)

    await probe.cancel_stream(open_stream)
    assert [stream.failures for stream in (open_stream, *new_streams)] == [[]] * 4
    assert await probe.find_leader(open_stream) is probe.cluster.routers[0]
    await probe.verify_streams(open_stream, *new_streams)
    headers = {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    async with probe.session.get(f"{probe.cluster.router_urls[0]}/metrics", headers=headers) as response:
        values = re.findall(r"^nobleflow_connections_(?:dropped|excess)\S+ (\S+)$", await response.text(), re.MULTILINE)
    assert sum(map(float, values)) > 0


async def send_delayed_request(start_probe, source_host):
    """Connect, send a request once the flood has replaced all its connections twice, and return the response."""
    probe = await start_probe(worker_count=3, router_options=ROUTER_OPTIONS)
    await probe.start_stream(ENDLESS)
    router, body = probe.cluster.routers[0], json.dumps(probe.build_body(20)).encode()
    async with run_flood(probe.cluster, "idle-clients") as counts:
        reader, writer = await asyncio.open_connection(router.host, router.port, local_addr=(source_host, 0))
        with contextlib.closing(writer):
            expected_count = counts["closed"] + 2 * ROUTER_OPTIONS["max_connections"]
            await wait_until(lambda: counts["closed"] > expected_count)

            writer.write(build_request("POST /v1/streams", f"Authorization: Bearer {probe.wallet.api_key}", body))

            return await reader.readuntil(b"event: done")
