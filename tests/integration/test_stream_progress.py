"""A stream reaches a correct worker on another router past faulty workers on its own."""

import asyncio
import itertools

import pytest

from nobleflow.protocol.worker import Prepare
from tests.support.integration.probe import Probe, build_done
from tests.support.integration.scripted_worker import ScriptedWorker

MAX_TOKENS = 10


async def run_stream(probe: Probe) -> None:
    correct_worker = await probe.add_scripted_worker(probe.cluster.routers[1])
    stream = probe.create_stream(MAX_TOKENS, router=probe.cluster.routers[0])

    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
    assert stream.token_ids == correct_worker.build_token_ids(0, MAX_TOKENS)
    await probe.verify_streams(stream)


@pytest.mark.parametrize(("worker_count", "refusal"), [(12, None), (1, "invalid_prompt")])
async def test_workers_that_ignore_or_refuse_prepare(probe: Probe, worker_count: int, refusal: str | None) -> None:
    workers = [await probe.add_scripted_worker(probe.cluster.routers[0]) for _ in range(worker_count)]
    for worker in workers:
        worker.refusal, worker.ignored_frame_type = refusal, None if refusal else Prepare

    await run_stream(probe)

    assert any(isinstance(frame, Prepare) for worker in workers for frame in worker.received_frames)


async def test_worker_that_reconnects_instead_of_writing(probe: Probe) -> None:
    async def reconnect_repeatedly(worker: ScriptedWorker) -> None:
        while True:
            await asyncio.sleep(1.5)
            await worker.connect(probe.cluster.routers[0])

    worker = await probe.add_scripted_worker(probe.cluster.routers[0])
    worker.offset_limit, worker.connection_numbers = 0, itertools.repeat(1)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(reconnect_repeatedly(worker))
        await run_stream(probe)
        task.cancel()


async def test_only_worker_reconnects_while_prepare_is_in_flight(probe: Probe) -> None:
    router = probe.cluster.routers[0]
    worker = await probe.add_scripted_worker(router)
    worker.ignored_frame_type = Prepare
    stream = probe.create_stream(MAX_TOKENS, router=router)
    await worker.wait_for_frame(Prepare)
    worker.ignored_frame_type = None

    await worker.connect(router)

    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
