"""Converts a prompt's token ids from JSON to MessagePack, without a Python integer for each."""

import numpy as np
from msgspec import Raw

from nobleflow.dataplane.kernels import Bytes, compile_helper, compile_kernel, get_item
from nobleflow.dataplane.kernels.results import copy_to_bytes
from nobleflow.protocol.generation import MAX_TOKEN_ID

_MAX_HEADER_BYTES = 5
_ZERO, _NINE, _SPACE, _COMMA, _OPENING_BRACKET, _CLOSING_BRACKET = b"09 ,[]"


def pack_token_ids(json_value: Raw) -> tuple[Raw, int]:
    """Return the bytes that msgspec would encode for the array, and its length. `json_value` must be valid JSON.

    Raise ValueError unless it is an array of token ids.
    """
    packed, token_count = _pack_token_ids(bytearray(json_value))
    if not packed:
        raise ValueError(f"expected an array of integers from 0 to {MAX_TOKEN_ID}; the error is at index={token_count}")
    return Raw(packed), token_count


@compile_helper
def _write_number(output: Bytes, position: int, tag: int, value: int, size_bytes: int) -> int:
    """Write `tag` and then `value` in big-endian order. Return the next position."""
    output[position] = tag
    for index in range(size_bytes):
        output[position + size_bytes - index] = value >> 8 * index & 0xFF
    return position + 1 + size_bytes


@compile_helper
def _write_token_id(output: Bytes, position: int, token_id: int) -> int:
    if token_id >= 1 << 16:
        return _write_number(output, position, 0xCE, token_id, 4)
    if token_id >= 1 << 8:
        return _write_number(output, position, 0xCD, token_id, 2)
    if token_id >= 1 << 7:
        return _write_number(output, position, 0xCC, token_id, 1)
    return _write_number(output, position, token_id, 0, 0)


@compile_kernel
def _pack_token_ids(json_bytes: bytearray) -> tuple[bytes, int]:
    """Return the packed array and its length, or no bytes and the index of the first invalid item."""
    text = np.frombuffer(json_bytes, np.uint8)
    output = np.empty(_MAX_HEADER_BYTES + len(text), np.uint8)
    if text[0] != _OPENING_BRACKET:
        return copy_to_bytes(output[:0]), 0
    end, token_count, token_id = _MAX_HEADER_BYTES, 0, -1
    for index in range(1, len(text)):
        byte = get_item(text, index)
        if _ZERO <= byte <= _NINE:
            token_id = 10 * max(token_id, 0) + byte - _ZERO
            if token_id > MAX_TOKEN_ID:
                return copy_to_bytes(output[:0]), token_count
        elif byte in (_COMMA, _CLOSING_BRACKET):
            if token_id >= 0:
                end, token_count, token_id = _write_token_id(output, end, token_id), token_count + 1, -1
        elif byte > _SPACE:
            return copy_to_bytes(output[:0]), token_count
    tag, size_bytes = (
        (0xDD, 4) if token_count >= 1 << 16 else (0xDC, 2) if token_count >= 16 else (0x90 + token_count, 0)
    )
    start = _MAX_HEADER_BYTES - 1 - size_bytes
    _write_number(output, start, tag, token_count, size_bytes)
    return copy_to_bytes(output[start:end]), token_count
