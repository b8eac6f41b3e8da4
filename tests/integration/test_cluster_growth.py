"""A running cluster grows beyond one neighborhood, and shrinks to three other routers."""

import asyncio

from tests.support.integration.commands import run_json_command
from tests.support.integration.probe import ENDLESS

MAX_ROUTER_COUNT = 9
ZONE_COUNT = 3


async def test_streams_continue_while_routers_join_and_leave(start_probe):
    probe = await start_probe(worker_count=4, zone_count=ZONE_COUNT)
    cluster = probe.cluster
    long_streams = [await probe.start_stream(ENDLESS, router=router) for router in cluster.routers]
    short_streams = []

    async def request_answers():
        while True:
            short_streams.append(
                probe.create_stream(40, router=cluster.routers[len(short_streams) % len(cluster.routers)])
            )
            await short_streams[-1].wait_for_end()

    async with asyncio.TaskGroup() as tasks:
        requests = tasks.create_task(request_answers())
        while len(cluster.routers) < MAX_ROUTER_COUNT:
            await asyncio.gather(*(cluster.add_router() for _ in range(ZONE_COUNT)))
        for zone_index in range(ZONE_COUNT):
            # A segment has one member in each zone, so only the next zone must wait for the copies.
            routers = cluster.routers[zone_index::ZONE_COUNT][:-1]
            await asyncio.gather(*(run_json_command(cluster, "drain", item.node_id, "--force") for item in routers))
        requests.cancel()

    assert len((await run_json_command(cluster, "status"))["routers"]) == 3
    for stream in long_streams:
        await stream.wait_for_new_tokens()
        await probe.cancel_stream(stream)
    await probe.verify_streams(*long_streams, *short_streams)
    assert {len(stream.token_ids) for stream in short_streams} == {40}
