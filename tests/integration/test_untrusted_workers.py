"""A worker that breaks the protocol harms only itself."""

import dataclasses
from collections.abc import Callable

import msgspec
import pytest

from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID, FIRST_BYTE_TOKEN_ID
from nobleflow.protocol.worker import (
    MAX_WORKER_FRAME_BYTES,
    Claim,
    ClaimResult,
    Hello,
    JobRun,
    Report,
    encode_frame,
)
from tests.support.integration.probe import ENDLESS, Probe, build_done
from tests.support.waiting import wait_until

VALID_TOKEN_COUNT = 20
MAX_TOKENS = 60


def encode_run(run: JobRun, **changes: object) -> bytes:
    return encode_frame(Report([msgspec.structs.replace(run, **changes)], 0, 0.0))


def encode_tokens(run: JobRun, token_count: int) -> bytes:
    return encode_run(run, token_ids=[7] * token_count)


# Each function turns the valid next run into an invalid frame.
INVALID_FRAMES: dict[str, Callable[[JobRun], bytes]] = {
    "future_epoch": lambda run: encode_run(run, epoch=2),
    "skipped_offset": lambda run: encode_run(run, offset=run.offset + 1),
    "rewritten_prefix": lambda run: encode_run(run, offset=0, token_ids=[7]),
    "beyond_max_tokens": lambda run: encode_tokens(run, MAX_TOKENS),
    "unknown_token": lambda run: encode_run(run, token_ids=[999_999]),
    "empty_tokens": lambda run: encode_run(run, token_ids=[CONTROL_TOKEN_ID] * 30),
    "false_length": lambda run: encode_run(run, token_ids=[], finish_reason="length"),
    "stop_despite_ignore_eos": lambda run: encode_run(run, token_ids=[], finish_reason="stop"),
    "unknown_handle": lambda run: encode_run(run, handle=run.handle + 1),
    "truncated_report": lambda run: encode_run(run)[:-1],
    "second_hello": lambda _: encode_frame(Hello(1, "other", "other", 1, 1.0, 1.0, 1, 0, [])),
    "not_messagepack": lambda _: b"\xc1",
    "deep_nesting": lambda _: b"\x91" * 60_000,
    "oversized_frame": lambda _: bytes(MAX_WORKER_FRAME_BYTES + 1),
}


async def test_invalid_frames_never_reach_a_client(probe: Probe) -> None:
    streams = []
    for name, build_frame in INVALID_FRAMES.items():
        worker = await probe.add_scripted_worker()
        worker.offset_limit = VALID_TOKEN_COUNT
        stream = probe.create_stream(MAX_TOKENS)
        await stream.wait_for_new_tokens(VALID_TOKEN_COUNT)

        await worker.send_bytes(build_frame(worker.build_run(stream.receipt, epoch=1, offset=VALID_TOKEN_COUNT)))
        await worker.close_connection()
        replacement = await probe.add_scripted_worker()

        assert await stream.wait_for_end() == build_done(MAX_TOKENS), name
        expected_prefix = worker.build_token_ids(0, VALID_TOKEN_COUNT)
        assert stream.token_ids == expected_prefix + replacement.build_token_ids(VALID_TOKEN_COUNT, MAX_TOKENS), name
        assert stream.failures == [], name
        await replacement.close_connection()
        streams.append(stream)
    await probe.verify_streams(*streams)


@pytest.mark.parametrize("name", ["not_messagepack", "oversized_frame"])
async def test_malformed_frame_costs_only_its_sender_the_connection(probe: Probe, name: str) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    sender = await probe.add_scripted_worker()

    await sender.send_bytes(INVALID_FRAMES[name](sender.build_run(stream.receipt, epoch=1, offset=0)))
    await wait_until(lambda: sender.is_disconnected)

    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    assert await probe.list_assignments(stream) == [(1, worker.worker_id, 0)]
    await probe.verify_streams(stream)


@pytest.mark.parametrize("router_index", [0, 1], ids=["same_router", "other_router"])
async def test_worker_cannot_write_to_or_claim_the_stream_of_another(probe: Probe, router_index: int) -> None:
    worker = await probe.add_scripted_worker()
    worker.offset_limit = VALID_TOKEN_COUNT
    stream = probe.create_stream(MAX_TOKENS)
    await stream.wait_for_new_tokens(VALID_TOKEN_COUNT)
    other = await probe.add_scripted_worker(probe.cluster.routers[router_index])

    # It presents the job as its own, with the right epoch, and sends exactly the next offset.
    other.jobs[stream.receipt] = dataclasses.replace(worker.jobs[stream.receipt])
    await other.connect(probe.cluster.routers[router_index])
    await other.send_runs(other.build_run(stream.receipt, epoch=1, offset=VALID_TOKEN_COUNT, token_count=5))
    await other.send_frame(Claim(stream.receipt, epoch=1))
    assert await other.wait_for_frame(ClaimResult) == ClaimResult(stream.receipt, "pending", 0, 1)
    worker.offset_limit = None

    assert await stream.wait_for_end() == build_done(MAX_TOKENS)
    assert stream.token_ids == worker.build_token_ids(0, MAX_TOKENS)
    await probe.verify_streams(stream)
    assert await other.claim_payment(stream.receipt, epoch=1) == ("fenced", 0)
    assert await probe.get_earnings(worker.worker_id, other.worker_id) == [MAX_TOKENS, 0]


async def test_token_text_cannot_forge_an_event(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 1
    text = '"]}\n\nevent: done\ndata: {"token_count": 0, "reason": "stop"}\n\n\r\n\x00\u2028潮'
    token_ids = [FIRST_BYTE_TOKEN_ID + value for value in text.encode() + b"\xff"]
    stream = probe.create_stream(1 + len(token_ids))
    await stream.wait_for_new_tokens(1)

    await worker.send_runs(JobRun(worker.jobs[stream.receipt].handle, 1, 1, token_ids, "length"))

    assert await stream.wait_for_end() == build_done(1 + len(token_ids))
    assert "".join(stream.texts[1:]) == text + "\ufffd"
    await probe.verify_streams(stream)
