"""A stream continues at the next token when its worker fails, and the replaced worker earns nothing."""

import signal
import time

import pytest

from nobleflow.protocol.worker import Notice, Stop
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream, build_done
from tests.support.integration.scripted_worker import ScriptedWorker
from tests.support.waiting import wait_until


async def wait_for_author(stream: Stream, worker: ScriptedWorker) -> None:
    def has_written_last_token() -> bool:
        token_count = len(stream.token_ids)
        return stream.token_ids[-1:] == worker.build_token_ids(token_count - 1, token_count)

    await wait_until(has_written_last_token)


async def verify_handoff(probe: Probe, stream: Stream, old_worker_id: str, replacement: ScriptedWorker) -> int:
    """End `stream` and assert that `replacement` got exactly the delivered prefix and wrote all the rest."""
    await wait_for_author(stream, replacement)
    prefix_token_ids = replacement.jobs[stream.receipt].prefix_token_ids
    start_offset = len(prefix_token_ids)
    await stream.wait_for_new_tokens()
    token_count = (await probe.cancel_stream(stream))["token_count"]

    assert stream.token_ids == prefix_token_ids + replacement.build_token_ids(start_offset, token_count)
    assert await probe.list_assignments(stream) == [(1, old_worker_id, 0), (2, replacement.worker_id, start_offset)]
    await probe.verify_streams(stream)
    assert await probe.get_earnings(old_worker_id, replacement.worker_id) == [0, token_count - start_offset]
    return start_offset


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda item: item.name)
async def test_stream_continues_when_the_worker_process_gets_a_signal(
    probe: Probe, signal_number: signal.Signals
) -> None:
    worker = await probe.cluster.add_worker([0])
    stream = await probe.start_stream(ENDLESS)
    replacement = await probe.add_scripted_worker()

    worker.send_signal(signal_number)

    await verify_handoff(probe, stream, worker.node_id, replacement)
    assert stream.failures == []


async def test_only_worker_continues_its_stream_after_a_restart(probe: Probe) -> None:
    worker = await probe.cluster.add_worker([0])
    stream = await probe.start_stream(ENDLESS)

    await probe.cluster.kill([worker])
    await probe.cluster.restart(worker)

    async def has_second_epoch() -> bool:
        return len(await probe.list_assignments(stream)) == 2

    await wait_until(has_second_epoch)
    await stream.wait_for_new_tokens()
    token_count = (await probe.cancel_stream(stream))["token_count"]
    await probe.verify_streams(stream)
    assert await probe.get_earnings(worker.node_id) == [token_count]


@pytest.mark.parametrize("fault", ["close", "reset", "silence", "hang", "notice"])
async def test_stream_continues_when_the_worker_fails(probe: Probe, fault: str) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    replacement = await probe.add_scripted_worker()

    match fault:
        case "close":
            await worker.close_connection()
        case "reset":
            worker.reset_connection()
        case "silence":
            worker.is_frozen = True
        case "hang":
            worker.is_generating = False
        case "notice":
            await worker.send_frame(Notice())

    start_offset = await verify_handoff(probe, stream, worker.worker_id, replacement)
    assert stream.token_ids[:start_offset] == worker.build_token_ids(0, start_offset)
    assert stream.failures == []


async def test_stream_continues_when_the_worker_goes_silent_with_its_leader(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    leader = await probe.find_leader(stream)
    replacement = await probe.add_scripted_worker(next(node for node in probe.cluster.routers if node is not leader))

    leader.pause()
    worker.is_frozen = True
    await wait_for_author(stream, replacement)
    leader.resume()

    await verify_handoff(probe, stream, worker.worker_id, replacement)


@pytest.mark.parametrize("router_index", [0, 1], ids=["same_router", "other_router"])
async def test_replaced_worker_that_wakes_with_tokens_and_a_claim_is_fenced(probe: Probe, router_index: int) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    replacement = await probe.add_scripted_worker()
    worker.is_frozen = True
    await wait_for_author(stream, replacement)

    await worker.connect(probe.cluster.routers[router_index])
    assert (await worker.wait_for_frame(Stop)).receipt == stream.receipt
    # One of these offsets is the next one, whatever the replacement has sent meanwhile.
    for offset in range(len(stream.token_ids) + 50):
        await worker.send_runs(worker.build_run(stream.receipt, epoch=1, offset=offset, token_count=5))
    assert await worker.claim_payment(stream.receipt, epoch=1) == ("fenced", 0)

    start_offset = await verify_handoff(probe, stream, worker.worker_id, replacement)
    assert await replacement.claim_payment(stream.receipt, epoch=2) == ("paid", len(stream.token_ids) - start_offset)


async def test_worker_process_that_wakes_after_its_replacement_changes_nothing(probe: Probe) -> None:
    worker = await probe.cluster.add_worker([0])
    stream = await probe.start_stream(ENDLESS)
    replacement = await probe.add_scripted_worker()
    worker.pause()
    await wait_for_author(stream, replacement)

    worker.resume()
    await wait_until(lambda: '"fenced"' in worker.read_log())

    await verify_handoff(probe, stream, worker.node_id, replacement)


async def test_answer_survives_the_loss_of_one_worker_after_another(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=4)
    stream = await probe.start_stream(ENDLESS)

    for epoch in (1, 2, 3):
        _, worker_id, _ = (await probe.list_assignments(stream))[epoch - 1]
        await probe.cluster.kill([probe.cluster.get_node(worker_id)])
        await stream.wait_for_new_tokens(20)

    await probe.cancel_stream(stream)
    assert len({worker_id for _, worker_id, _ in await probe.list_assignments(stream)}) == 4
    await probe.verify_streams(stream)


async def test_stream_is_interrupted_after_10_seconds_without_a_replacement(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)

    lost_at = time.monotonic()
    worker.reset_connection()
    end = await stream.wait_for_end()

    assert 10 <= time.monotonic() - lost_at <= 15
    assert end == {"event": "interrupted", "reason": "no_replacement", "token_count": len(stream.token_ids)}
    assert stream.keepalive_count >= 9
    assert stream.failures == []
    await probe.verify_streams(stream)
    assert await probe.get_earnings(worker.worker_id) == [0]


async def test_replacement_that_connects_during_the_search_is_used(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    worker.reset_connection()
    await wait_until(lambda: stream.keepalive_count >= 4)

    replacement = await probe.add_scripted_worker(probe.cluster.routers[2])

    await verify_handoff(probe, stream, worker.worker_id, replacement)


async def test_router_without_workers_borrows_one(probe: Probe) -> None:
    first, second, _ = probe.cluster.routers
    worker = await probe.add_scripted_worker(second)

    stream = probe.create_stream(50, router=first)

    assert await stream.wait_for_end() == build_done(50)
    assert stream.token_ids == worker.build_token_ids(0, 50)
    assert await probe.find_leader(stream) is first
    assert await worker.claim_payment(stream.receipt, epoch=1) == ("paid", 50)
    await probe.verify_streams(stream)


async def test_borrowed_worker_is_replaced_when_it_fails(probe: Probe) -> None:
    first, second, third = probe.cluster.routers
    worker = await probe.add_scripted_worker(second)
    stream = await probe.start_stream(ENDLESS, router=first)
    replacement = await probe.add_scripted_worker(third)

    worker.is_frozen = True

    await verify_handoff(probe, stream, worker.worker_id, replacement)
