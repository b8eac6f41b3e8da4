"""Fills an event's template with tokens.

A template is the event's bytes, with the placeholders below. They are control characters, which JSON always escapes.
"""

import numpy as np

from nobleflow.dataplane.kernels import Bytes, Words, compile_helper, get_item

FIRST_OFFSET = b"\x01"
NUMBER = b"\x02"
"""The offset of the event's last token, plus the reader's `number_base`."""
TOKEN_IDS = b"\x03"
"""The items of a JSON array, like the next one."""
TOKEN_TEXTS = b"\x04"
TEXT = b"\x05"
"""A JSON string: the text that is certain to precede any stop string, and that no earlier event had."""

MAX_ESCAPED_BYTES_PER_BYTE = 6
_FIRST_OFFSET, _NUMBER, _TOKEN_IDS, _TOKEN_TEXTS, _TEXT = FIRST_OFFSET + NUMBER + TOKEN_IDS + TOKEN_TEXTS + TEXT
_QUOTE, _BACKSLASH, _COMMA, _ZERO, _LETTER_U = b'"\\,0u'
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_SHORT_ESCAPES = np.frombuffer(bytes(8) + b"btn\0fr" + bytes(18), np.uint8)
"""By control character; 0 if it has none."""


@compile_helper
def append_hexadecimal(output: Bytes, size: int, number: int, digit_count: int) -> int:
    for index in range(digit_count):
        output[size + index] = _HEX_DIGITS[number >> 4 * (digit_count - 1 - index) & 15]
    return size + digit_count


@compile_helper
def _append_decimal(output: Bytes, size: int, number: int) -> int:
    end, rest = size + 1, number // 10
    while rest:
        end, rest = end + 1, rest // 10
    for index in range(end - 1, size - 1, -1):
        output[index] = _ZERO + number % 10
        number //= 10
    return end


@compile_helper
def _append_json_string(output: Bytes, size: int, text: Bytes, index: int, end: int) -> int:
    """U+0085, U+2028 and U+2029 are escaped too, because clients built on `str.splitlines` split lines at them."""
    output[size] = _QUOTE
    size += 1
    while index < end:
        byte, code_point, short_escape = get_item(text, index), -1, 0
        index += 1
        if byte in (_QUOTE, _BACKSLASH):
            short_escape = byte
        elif byte < 0x20:
            short_escape, code_point = get_item(_SHORT_ESCAPES, byte), byte
        elif byte == 0xC2 and text[index] == 0x85:
            code_point, index = 0x85, index + 1
        elif byte == 0xE2 and text[index] == 0x80 and 0xA8 <= text[index + 1] <= 0xA9:
            code_point, index = 0x2028 + get_item(text, index + 1) - 0xA8, index + 2
        if short_escape:
            output[size], output[size + 1] = _BACKSLASH, short_escape
            size += 2
        elif code_point >= 0:
            output[size], output[size + 1] = _BACKSLASH, _LETTER_U
            size = append_hexadecimal(output, size + 2, code_point, 4)
        else:
            output[size] = byte
            size += 1
    output[size] = _QUOTE
    return size + 1


@compile_helper
def get_text_start(text_ends: Words, token_index: int) -> int:
    return get_item(text_ends, token_index - 1) if token_index else 0


@compile_helper
def append_event_bytes(
    output: Bytes,
    size: int,
    template: Bytes,
    tokens: tuple[Words, Words, Bytes],
    token_indexes: tuple[int, int],
    first_offset: int,
    number_base: int,
    visible_text: Bytes,
) -> int:
    """Append the event of the tokens from the first index up to the second. `tokens` is ids, text ends and text."""
    (token_ids, text_ends, text), (start, end) = tokens, token_indexes
    for byte in template:
        if byte > _TEXT:
            output[size] = byte
            size += 1
        elif byte == _FIRST_OFFSET:
            size = _append_decimal(output, size, first_offset)
        elif byte == _NUMBER:
            size = _append_decimal(output, size, first_offset + end - start - 1 + number_base)
        elif byte == _TEXT:
            size = _append_json_string(output, size, visible_text, 0, len(visible_text))
        else:
            for index in range(start, end):
                if byte == _TOKEN_IDS:
                    size = _append_decimal(output, size, get_item(token_ids, index))
                else:
                    text_start, text_end = get_text_start(text_ends, index), get_item(text_ends, index)
                    size = _append_json_string(output, size, text, text_start, text_end)
                output[size] = _COMMA
                size += 1
            size -= 1
    return size
