"""Turns token ids into text. A character belongs to the token that completes it, and invalid bytes become U+FFFD."""

import numpy as np

from nobleflow.dataplane.kernels import Bytes, Words, compile_helper, get_item
from nobleflow.protocol.vocabulary import MAX_TOKEN_BYTES, Vocabulary

MAX_PENDING_BYTES = 3
MAX_TEXT_BYTES = 3 * (MAX_TOKEN_BYTES + 1)
"""Of one token: each of its bytes, and the incomplete character before it, may become U+FFFD."""
_REPLACEMENT_CHARACTER = 0xEFBFBD


class VocabularyTable:
    """All vocabularies of a process, concatenated. Token `i` of one is entry `first_entry + i`."""

    def __init__(self) -> None:
        self.boundaries: Words = np.zeros(1, np.uint32)
        self.data: Bytes = np.zeros(0, np.uint8)
        self._first_entries: dict[bytes, int] = {}

    def get_first_entry(self, vocabulary: Vocabulary) -> int:
        if vocabulary.digest not in self._first_entries:
            self._first_entries[vocabulary.digest] = len(self.boundaries) - 1
            ends = np.frombuffer(vocabulary.boundaries, np.uint32)[1:] + self.boundaries[-1]
            self.boundaries = np.concatenate([self.boundaries, ends])
            self.data = np.concatenate([self.data, np.frombuffer(vocabulary.data, np.uint8)])
        return self._first_entries[vocabulary.digest]


@compile_helper
def get_entry_size(boundaries: Words, entry: int) -> int:
    return get_item(boundaries, entry + 1) - get_item(boundaries, entry)


@compile_helper
def _append_packed_bytes(output: Bytes, size: int, packed: int) -> int:
    for shift in (24, 16, 8):
        if packed >> shift:
            output[size] = packed >> shift & 0xFF
            size += 1
    output[size] = packed & 0xFF
    return size + 1


@compile_helper
def _can_continue(pending: int, byte: int) -> bool:
    """Table 3-7 of the Unicode standard, which excludes overlong forms, surrogates and values beyond U+10FFFF."""
    low = 0xA0 if pending == 0xE0 else 0x90 if pending == 0xF0 else 0x80
    high = 0x9F if pending == 0xED else 0x8F if pending == 0xF4 else 0xBF
    return low <= byte <= high


@compile_helper
def decode_entry(boundaries: Words, data: Bytes, entry: int, pending: int, output: Bytes, size: int) -> tuple[int, int]:
    """Append one token's text to `output[:size]`. Return the decoder's new state and the new size.

    The state, `pending`, is the bytes of an incomplete character as a big-endian number.
    """
    for index in range(get_item(boundaries, entry), get_item(boundaries, entry + 1)):
        byte = get_item(data, index)
        if pending and _can_continue(pending, byte):
            pending = pending << 8 | byte
            is_incomplete = 0xE000 <= pending <= 0xFFFF or 0xF00000 <= pending <= 0xFFFFFF
            if not is_incomplete:
                size, pending = _append_packed_bytes(output, size, pending), 0
            continue
        if pending:
            size, pending = _append_packed_bytes(output, size, _REPLACEMENT_CHARACTER), 0
        if byte < 0x80:
            output[size] = byte
            size += 1
        elif 0xC2 <= byte <= 0xF4:
            pending = byte
        else:
            size = _append_packed_bytes(output, size, _REPLACEMENT_CHARACTER)
    return pending, size
