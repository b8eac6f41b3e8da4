"""Property-based tests of the parsers that untrusted bytes reach: frames in both directions, and receipts."""

import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from nobleflow.protocol import worker as frames
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.identifiers import (
    MAX_STREAMS_PER_SEGMENT,
    SEGMENT_ID_BYTES,
    build_receipt,
    decode_receipt,
    encode_receipt,
    matches_wallet,
    parse_receipt,
)
from nobleflow.protocol.worker import encode_frame
from tests.support.worker_frames import decode_worker_frame
from tests.unit.worker.support import FakeWorker

FUZZ_SETTINGS = settings(derandomize=True, database=None, deadline=None, max_examples=300)

WORKER_FRAMES = [
    frames.Hello(1, "model", "hash", 4, 1000.0, 40.0, 512, 1, [frames.JobStatus("a", 0, 1, 0, 9, False)]),
    frames.Accepted("a", 0, 9),
    frames.Refused("a", "full"),
    frames.Report(
        [frames.JobRun(0, 1, 0, [1, 2], "stop"), frames.JobRun(1, 0, 5, [3], None, 5)],
        7,
        0.1,
        [frames.PrefillProgress(0, 9)],
        1,
    ),
    frames.Notice(),
    frames.Moved(),
    frames.Claim("a", 1),
]
REQUEST = msgspec.Raw(encode_frame(GenerationRequest(prompt_token_ids=[1] * 600)))

receipts = st.sampled_from(["a", "b"])
integers = st.integers(-1, 4) | st.sampled_from([1 << 31, (1 << 63) - 1])
token_ids = st.lists(st.integers(0, 9), max_size=3)
router_frames = st.one_of(
    st.builds(frames.Prepare, receipts, st.sampled_from([REQUEST, msgspec.Raw(b"\x01")]), integers, token_ids),
    st.builds(frames.Prepare, receipts, st.just(REQUEST), st.just(20), token_ids),
    st.builds(frames.Assign, receipts, st.integers(-1, 3), integers, token_ids, integers),
    st.builds(frames.Assign, receipts, st.just(1), st.just(0), st.just([]), st.just(0)),
    st.builds(frames.Stop, receipts),
    st.builds(frames.Ping, st.integers(0, 9), st.floats(), st.floats()),
    st.builds(frames.Move, st.none() | st.text()),
    st.builds(frames.Welcome, st.text(), st.text(), st.lists(st.text())),
    st.builds(frames.ClaimResult, receipts, st.sampled_from(["paid", "pending"]), integers, integers),
)


@st.composite
def mutate_frame(draw, frame_strategy):
    data = bytearray(encode_frame(draw(frame_strategy)))
    for _ in range(draw(st.integers(0, 3))):
        index = draw(st.integers(0, len(data)))
        data[index : index + draw(st.integers(0, 2))] = draw(st.binary(max_size=2))
    return bytes(data)


@FUZZ_SETTINGS
@given(mutate_frame(st.sampled_from(WORKER_FRAMES)) | st.binary())
def test_worker_frame_is_refused_or_survives_a_round_trip(data):
    try:
        frame = decode_worker_frame(data)
    except (ValueError, RecursionError):
        return
    assert decode_worker_frame(encode_frame(frame)) == frame


@pytest.mark.parametrize(
    "value",
    [
        ["report", [], 0, 0.0],
        ["accepted", "a", 256, 9],
        ["hello", 1, "model", "hash", 65, 1.0, 1.0, 1, 1, []],
        ["hello", 1, "model", "hash", 1, 0.0, 1.0, 1, 1, []],
        ["claim", "a" * 129, 1],
        ["stop", "a"],
    ],
)
def test_worker_frame_beyond_a_limit_is_refused(value):
    with pytest.raises(msgspec.ValidationError):
        decode_worker_frame(encode_frame(value))


@pytest.mark.parametrize(
    "data", [b"", b"\x92\xa6notice" + b"\x91" * 100_000, b"\x92\xa4stop\xa1\xff", b"\xdd\xff\xff\xff\xff"]
)
def test_malformed_router_frame_costs_the_connection_but_not_the_jobs(data):
    worker = FakeWorker()
    router = worker.connect()
    router.start_job("a")
    router.listener.handle_data(data)
    assert router.is_closed
    assert [status.receipt for status in worker.connect().frames[0].jobs] == ["a"]


@FUZZ_SETTINGS
@given(st.lists(st.tuples(router_frames, st.sampled_from([0, 0, 0.1, 0.6])), max_size=25))
def test_agent_sends_only_valid_frames_whatever_the_router_sends(steps):
    """FakeConnection decodes each frame with the router's decoder, which checks the limits."""
    worker = FakeWorker(slot_count=1)
    router = worker.connect()
    for frame, delay_seconds in steps:
        router.deliver(frame)
        worker.time.advance(delay_seconds)
        assert worker.agent.used_slot_count <= 1
        for job in worker.agent.jobs.values():
            assert len(job.prefix_token_ids) + len(job.token_ids) <= job.max_tokens
            assert job.epoch or not job.token_ids
    worker.agent.close()
    router.is_closed = True
    worker.time.advance(1)
    assert not any(timer.callback for timer in worker.time.timers)


@FUZZ_SETTINGS
@given(
    st.binary(min_size=SEGMENT_ID_BYTES, max_size=SEGMENT_ID_BYTES),
    st.integers(0, MAX_STREAMS_PER_SEGMENT - 1),
    st.text(),
)
def test_receipt_names_its_stream_and_wallet(segment_id, stream_index, wallet_id):
    receipt = build_receipt(segment_id, stream_index, wallet_id)
    assert parse_receipt(receipt) == (segment_id, stream_index)
    assert matches_wallet(receipt, wallet_id)
    assert not matches_wallet(receipt, wallet_id + "x")


@FUZZ_SETTINGS
@given(
    st.integers(0, 59), st.integers(0, 1), st.text(max_size=2) | st.sampled_from(["_", "\n", "V", "w", "\u0663", "+"])
)
def test_receipt_has_only_one_spelling(index, deleted_count, inserted_text):
    valid_receipt = build_receipt(bytes(range(SEGMENT_ID_BYTES)), 5, "wallet")
    receipt = valid_receipt[:index] + inserted_text + valid_receipt[index + deleted_count :]
    with contextlib.suppress(ValueError):
        assert encode_receipt(decode_receipt(receipt)) == receipt
        assert receipt == valid_receipt or not matches_wallet(receipt, "wallet")
