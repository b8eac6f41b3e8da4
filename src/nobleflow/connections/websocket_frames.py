"""The framing of RFC 6455, section 5.2, on the server's side."""

import numpy as np

from nobleflow.dataplane.kernels import Bytes, compile_helper, compile_kernel, get_item
from nobleflow.protocol.worker import MAX_WORKER_FRAME_BYTES

CONTINUATION, TEXT, BINARY, CLOSE, PING, PONG = 0, 1, 2, 8, 9, 10
FINAL_FLAG, RESERVED_FLAGS, OPCODE_MASK = 0x80, 0x70, 0x0F
MASK_BYTES = 4
MAX_SHORT_PAYLOAD_BYTES = 125

# In place of a payload's size.
INCOMPLETE, UNMASKED, OVERSIZED = -1, -2, -3

_MASK_FLAG = 0x80
_TWO_BYTE_LENGTH, _EIGHT_BYTE_LENGTH = 126, 127


def encode_websocket_frame(opcode: int, payload: bytes) -> bytes:
    size = len(payload)
    if size <= MAX_SHORT_PAYLOAD_BYTES:
        return b"%c%c%b" % (FINAL_FLAG | opcode, size, payload)
    length_code, length_bytes = (_TWO_BYTE_LENGTH, 2) if size < 1 << 16 else (_EIGHT_BYTE_LENGTH, 8)
    return b"%c%c%b%b" % (FINAL_FLAG | opcode, length_code, size.to_bytes(length_bytes), payload)


@compile_helper
def find_payload(data: Bytes, start: int, end: int) -> tuple[int, int]:
    """Return the start and the size of the payload of the frame at `start`. The masking key precedes it."""
    if end - start < 2:
        return start, INCOMPLETE
    size, position = get_item(data, start + 1) - _MASK_FLAG, start + 2
    if size < 0:
        return start, UNMASKED
    if size > MAX_SHORT_PAYLOAD_BYTES:
        size, position = 0, position + (2 if size == _TWO_BYTE_LENGTH else 8)
        for index in range(start + 2, min(position, end)):
            size = size << 8 | get_item(data, index)
            if size > MAX_WORKER_FRAME_BYTES:
                return start, OVERSIZED
    return position + MASK_BYTES, size if position + MASK_BYTES + size <= end else INCOMPLETE


@compile_helper
def unmask_payload(data: Bytes, start: int, size: int, output: Bytes, position: int) -> None:
    for index in range(size):
        output[position + index] = data[start + index] ^ data[start - MASK_BYTES + (index & MASK_BYTES - 1)]


@compile_kernel
def unmask_first_frame(frames: bytearray) -> tuple[int, int]:
    """Like `find_payload`, and unmask the payload in place."""
    data = np.frombuffer(frames, np.uint8)
    start, size = find_payload(data, 0, len(data))
    unmask_payload(data, start, size, data, start)
    return start, size
