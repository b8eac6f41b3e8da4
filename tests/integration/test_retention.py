"""What stays readable, and what leaves the disks, while a stream stays open."""

import asyncio

from nobleflow.protocol.identifiers import parse_receipt
from tests.integration.clocks import set_clock_offset
from tests.integration.probe import ENDLESS, ProbeFactory, build_done, build_refusal


async def test_open_stream_outlives_a_thousand_segments_and_a_clock_correction(
    start_probe: ProbeFactory, tmp_path, monkeypatch
) -> None:
    set_clock_offset(120, tmp_path / "clock", monkeypatch)
    options = {"segment_duration_seconds": 0.001, "retention_seconds": 0.5}
    probe = await start_probe(worker_count=4, router_options=options)
    cluster = probe.cluster
    open_stream = await probe.start_stream(ENDLESS)
    streams = {}

    async def open_segments(router) -> None:
        while len(streams) < 1100:
            stream = probe.create_stream(1, router=router)
            await stream.wait_for_end()
            streams[parse_receipt(stream.receipt).segment_id] = stream

    await asyncio.gather(*map(open_segments, cluster.routers * 4))
    monkeypatch.delenv("PYTHONPATH")
    await cluster.restart(cluster.routers[0])
    await cluster.wait_until_ready(cluster.routers)
    await cluster.add_router()

    new_stream = await probe.start_stream(100, router=cluster.routers[0])
    assert await probe.find_leader(new_stream) is cluster.routers[0]
    assert await new_stream.wait_for_end() == build_done(100)
    for router in cluster.routers:
        await probe.resume_stream(open_stream.receipt, router=router).wait_for_new_tokens()
        expired = probe.resume_stream(next(iter(streams.values())).receipt, router=router)
        assert await expired.wait_for_end() == build_refusal(410, "expired")
