"""A client that leaves while its stream's leader is stopped does not pay for the tokens that waited in the kernel."""

import pytest

from tests.support.integration.probe import Probe, build_done
from tests.support.waiting import wait_until

MAX_TOKENS = 60
PAUSE_OFFSET = 10


@pytest.mark.parametrize("reader_index", [0, 1])
async def test_short_pause_is_billed_only_to_the_reader_that_stays(probe: Probe, reader_index: int) -> None:
    """The pause lasts for 20 of the worker's steps, or 0.4 s. Only one above 1 s verifies every reader."""
    leader = probe.cluster.routers[0]
    worker = await probe.add_scripted_worker(leader)
    worker.offset_limit = 1
    streams = []
    for _ in range(2):
        creator = probe.create_stream(MAX_TOKENS, router=leader)
        await creator.wait_for_new_tokens(1)
        await creator.disconnect()
        streams.append(probe.resume_stream(creator.receipt, router=probe.cluster.routers[reader_index]))
    leaving, staying = streams
    await wait_until(lambda: all(stream.token_ids for stream in streams))
    worker.offset_limit = PAUSE_OFFSET
    await wait_until(lambda: all(len(stream.token_ids) == PAUSE_OFFSET for stream in streams))

    leader.pause()
    worker.offset_limit = None
    await wait_until(lambda: worker.jobs[leaving.receipt].next_offset >= PAUSE_OFFSET + 5)
    await leaving.disconnect()
    await wait_until(lambda: worker.jobs[leaving.receipt].next_offset >= PAUSE_OFFSET + 20)
    leader.resume()

    assert await staying.wait_for_end() == build_done(MAX_TOKENS)
    await probe.send_request("POST", f"/v1/streams/{leaving.receipt}/cancel")
    assert (await probe.wait_for_settlement(leaving.receipt))["charged"] == PAUSE_OFFSET
    await probe.verify_balance(MAX_TOKENS + PAUSE_OFFSET)
