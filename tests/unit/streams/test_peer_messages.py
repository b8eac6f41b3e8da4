import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from nobleflow.dataplane.batches import build_run_batch, build_text_batch
from nobleflow.router.runtime.peer_frames import CoreBatch, decode_peer_frame, encode_peer_frame
from nobleflow.scheduling.messages import Priority, RelayRuns, RequestSlot
from nobleflow.streams.messages import LiveTokens, Subscribe

BATCH = CoreBatch(
    [
        RequestSlot("receipt", "model", 900, Priority.HANDOFF, ("worker",)),
        RelayRuns(build_run_batch(9, 2, 17, [5, 6], 1)),
        Subscribe("receipt", 1 << 61, None, 17, True, False),
        LiveTokens(build_text_batch(3, 17, [5], ["\n"])),
    ]
)
FRAME = encode_peer_frame(BATCH)


def test_batch_survives_a_round_trip():
    assert decode_peer_frame(FRAME) == BATCH


@settings(derandomize=True, deadline=None, max_examples=1000)
@given(st.integers(0, len(FRAME)), st.integers(0, 3), st.binary(max_size=4))
def test_damaged_frame_is_refused_or_well_typed(position, deleted_count, inserted):
    try:
        frame = decode_peer_frame(FRAME[:position] + inserted + FRAME[position + deleted_count :])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return
    assert decode_peer_frame(encode_peer_frame(frame)) == frame
