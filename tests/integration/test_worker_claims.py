"""What a worker says about a prompt or about itself, and what a prompt makes a correct worker write."""

import asyncio

import pytest

from nobleflow.protocol import worker as frames
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import build_receipt, parse_receipt
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from tests.support.integration.commands import run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream, build_done
from tests.support.waiting import wait_until

CONTEXT_TOKENS = SIMULATED_MODEL.context_tokens


def create_chat_stream(probe: Probe, max_tokens: int, character_count: int) -> Stream:
    messages = [{"role": "user", "content": "a" * character_count}]
    body = {"model": probe.cluster.model, "messages": messages, "max_tokens": max_tokens, "ignore_eos": True}
    return probe._add_stream(router=None, body=body)


async def list_quarantined_ids(probe: Probe) -> list[str]:
    page = await probe.get_document("/admin/workers", token=probe.cluster.admin_token)
    return [worker["worker_id"] for worker in page["workers"] if worker.get("quarantine")]


async def test_answer_ends_with_the_context(start_probe: ProbeFactory) -> None:
    speeds = {"prefill_tokens_per_second": 1e6, "decode_tokens_per_second": 500}
    probe = await start_probe(worker_count=1, worker_options=speeds)

    stream = create_chat_stream(probe, 5000, 4 * 130_000)

    assert await stream.wait_for_end() == build_done(CONTEXT_TOKENS - 130_004)
    await probe.verify_streams(stream)


async def test_overstated_prompt_does_not_cut_the_answer(probe: Probe) -> None:
    liar = await probe.add_scripted_worker()
    liar.prompt_token_count = CONTEXT_TOKENS - 2
    correct_worker = await probe.add_scripted_worker(probe.cluster.routers[1])
    await asyncio.sleep(1)

    stream = create_chat_stream(probe, 100, 200_000)

    assert await stream.wait_for_end() == build_done(100)
    assert await probe.list_assignments(stream) == [(1, liar.worker_id, 0), (2, correct_worker.worker_id, 2)]
    await probe.verify_streams(stream)


async def test_prompt_that_yields_only_control_tokens_is_free_and_quarantines_no_worker(probe: Probe) -> None:
    workers = [await probe.add_scripted_worker(router) for router in probe.cluster.routers[:2]]
    for worker in workers:
        worker.build_token_ids = lambda start, end: [CONTROL_TOKEN_ID] * (end - start)

    stream = probe.create_stream(100)

    end = await stream.wait_for_end()
    assert (end["reason"], end["token_count"]) == ("stop", 0)
    assert await list_quarantined_ids(probe) == []
    await probe.verify_streams(stream)
    assert await probe.get_earnings(*(worker.worker_id for worker in workers)) == [0, 0]


async def test_invented_jobs_and_floods_of_prefill_items_disturb_no_other_stream(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    sender = await probe.add_scripted_worker()
    sender.is_frozen = True
    segment_id = parse_receipt(stream.receipt).segment_id
    for handle in range(frames.MAX_JOBS):
        receipt = build_receipt(bytes([segment_id[0] ^ 1, *segment_id[1:]]), handle, "")
        sender.jobs[receipt] = type(worker.jobs[stream.receipt])(handle, 10, [0] * 60_000)
    await sender.connect(probe.cluster.routers[0])

    for start in range(0, 50_000, 5000):
        prefills = [frames.PrefillProgress(index % frames.MAX_JOBS, index) for index in range(start, start + 5000)]
        await sender.send_frame(frames.Report([], 0, 0.0, prefills))

    await stream.wait_for_new_tokens(100)
    await probe.cancel_stream(stream)
    assert stream.failures == [] and len(await probe.list_assignments(stream)) == 1


async def test_replacement_that_reconnects_before_its_assignment_keeps_its_pay(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 10
    stream = await probe.start_stream(30)
    replacement = await probe.add_scripted_worker(probe.cluster.routers[1])
    replacement.ignored_frame_type, replacement.early_token_count = frames.Assign, 5
    await asyncio.sleep(1)
    worker.is_frozen = True
    await wait_until(lambda: len(stream.token_ids) == 15)

    await replacement.send_frame(frames.Moved())
    await wait_until(lambda: replacement.is_disconnected)
    replacement.ignored_frame_type = None
    await replacement.connect(probe.cluster.routers[2])

    assert await stream.wait_for_end() == build_done(30)
    await probe.verify_streams(stream)
    assert await probe.get_earnings(worker.worker_id, replacement.worker_id) == [0, 20]


@pytest.mark.parametrize("processes_per_router", [1, 2])
async def test_workers_keep_their_epochs_when_their_router_receives_nothing(
    start_probe: ProbeFactory, processes_per_router: int
) -> None:
    probe = await start_probe(network_faults=True, processes_per_router=processes_per_router)
    routers = probe.cluster.routers
    await probe.cluster.add_worker([0])
    streams = [await probe.start_stream(ENDLESS, router=router) for router in routers]
    await probe.cluster.add_worker([1])
    await streams[0].wait_for_new_tokens(50)

    partition = await probe.cluster.partition(routers[:1], "inbound")
    await streams[0].wait_for_new_tokens(100)
    await partition.heal()

    for stream in streams:
        await probe.cancel_stream(stream)
    assert [len(await probe.list_assignments(stream)) for stream in streams] == [1, 1, 1]
    await probe.verify_streams(*streams)


async def test_declared_slots_count_only_as_far_as_the_enrolment_and_completed_answers_allow(
    start_probe: ProbeFactory,
) -> None:
    probe = await start_probe()
    worker = await probe.add_scripted_worker(slot_count=64)
    worker._credential = (await run_json_command(probe.cluster, "volunteer", "enroll", worker.worker_id))["credential"]
    await worker.connect(probe.cluster.routers[0])
    slot_counts = []
    for _ in range(3):
        page = await probe.get_document("/admin/workers", token=probe.cluster.admin_token)
        slot_counts += [worker["connection"]["slot_count"] for worker in page["workers"]]
        for stream in [probe.create_stream(5) for _ in range(3)]:
            await probe.wait_for_settlement(await stream.wait_for_receipt())

    assert slot_counts == [4, 7, 8]
