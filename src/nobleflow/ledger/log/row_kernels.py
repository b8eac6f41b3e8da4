"""Compiled loops over the rows of cached pages. See journal/ledger-throughput.md.

A page is one buffer of 32-bit words: a header, a hash table with a hash and an offset in each slot, and the rows.
A row is three words, its key, its value and room for that value to grow. A row that outgrows it is written again.
Keys and values pass in and out as a MessagePack array or map of binary items.
"""

import ctypes
from typing import Any

import numba
import numpy as np
from numba.extending import intrinsic, overload

from nobleflow.dataplane.kernels import (
    Bytes,
    Integers,
    Words,
    compile_allocating_helper,
    compile_helper,
    compile_kernel,
    copy_items,
    get_item,
)
from nobleflow.dataplane.kernels.prefetching import prefetch_item
from nobleflow.dataplane.kernels.results import copy_to_bytearray, copy_to_bytes

WORD_COUNT, SLOT_COUNT, USED_WORD_COUNT, ROW_COUNT, DEFERRED_ROW_COUNT, DEFERRED_BYTE_COUNT, HEADER_WORDS = range(7)
"""The deferred rows are those for which the page had no room. SLOT_COUNT is a power of two."""
_KEY_BYTES, _VALUE_BYTES, _ROW_WORDS, _ROW_HEADER_WORDS = range(4)
_REPLACED = 0xFFFFFFFF
"""As the length of a value."""
_NIL, BIN8, _BIN16, _BIN32, ARRAY16, ARRAY32, MAP32 = 0xC0, 0xC4, 0xC5, 0xC6, 0xDC, 0xDD, 0xDF
_STR8 = 0xD9
_MAX_HEADER_BYTES = 5
_HELPER_OPTIONS: Any = {"forceinline": True, "_nrt": False}


def compute_page_size(row_count: int, byte_count: int) -> tuple[int, int]:
    """Return the numbers of words and of slots for rows whose keys and values have `byte_count` bytes in all."""
    slot_count = 1 << (row_count * 4 // 3).bit_length()
    return HEADER_WORDS + 2 * slot_count + (_ROW_HEADER_WORDS + 1) * row_count + byte_count * 5 // 16 + 1, slot_count


def _view_memory(address: int, word_count: int) -> tuple[Words, Bytes]:
    memory = memoryview((ctypes.c_uint32 * word_count).from_address(int(address)))
    return np.frombuffer(memory, np.uint32), np.frombuffer(memory, np.uint8)


def _define_view(_: Any, address: Any, item_count: Any, item_type: Any) -> Any:
    """`numba.carray` would need reference counting."""
    array_type = item_type.dtype[::1]

    def emit_view(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array = context.make_array(array_type)(context, builder)
        item_bytes = context.get_constant(numba.intp, item_type.dtype.bitwidth // 8)
        data = builder.inttoptr(arguments[0], array.data.type)
        context.populate_array(
            array, data=data, shape=[arguments[1]], strides=[item_bytes], itemsize=item_bytes, meminfo=None
        )
        return array._getvalue()

    return array_type(numba.intp, numba.intp, item_type), emit_view


_view_array: Any = intrinsic(_define_view)


@overload(_view_memory, strict=False, jit_options=_HELPER_OPTIONS)
def _compile_view_memory(address: Any, word_count: Any) -> Any:
    return lambda address, word_count: (
        _view_array(address, word_count, np.uint32),
        _view_array(address, 4 * word_count, np.uint8),
    )


@compile_helper
def _view_page(address: int) -> tuple[Words, Bytes]:
    """Both arrays end with the buffer, so the bounds checks cover every later access."""
    return _view_memory(address, get_item(_view_memory(address, 1)[0], WORD_COUNT))


@compile_helper
def _get_first_position(data: Bytes) -> int:
    return _MAX_HEADER_BYTES if data[0] > ARRAY16 else 3 if data[0] == ARRAY16 else 1


@compile_helper
def _read_length(data: Bytes, position: int, length_bytes: int) -> tuple[int, int]:
    """Return the end of the header at `position`, and the length in it."""
    length = 0
    for index in range(position + 1, position + 1 + length_bytes):
        length = length << 8 | get_item(data, index)
    return position + 1 + length_bytes, length


@compile_allocating_helper
def _split_items(data: Bytes, item_count: int) -> Integers:
    """Return the start and the end of each item."""
    bounds, position = np.empty(2 * item_count, np.int64), _get_first_position(data)
    for index in range(item_count):
        start, length = _read_length(data, position, 1 << get_item(data, position) - BIN8)
        bounds[2 * index], bounds[2 * index + 1], position = start, start + length, start + length
    return bounds


@compile_helper
def _skip_element(data: Bytes, position: int) -> tuple[int, int]:
    """Return the start of its text if it is a string, or else `position`; and its end."""
    start, remaining_count = position, 1
    is_string = 0xA0 <= data[position] < _NIL or _STR8 <= data[position] < ARRAY16
    while remaining_count:
        code, length = get_item(data, position), 0
        remaining_count -= 1
        if code < 0x80 or code >= 0xE0 or _NIL <= code < BIN8:
            position += 1
        elif code < 0xA0:
            position, remaining_count = position + 1, remaining_count + ((code & 0xF) << (code < 0x90))
        elif code < _NIL:
            position, length = position + 1, code & 0x1F
        elif 0xCA <= code <= 0xD3:
            position += 1 + (1 << (code & 3))
        elif code <= _BIN32 or _STR8 <= code < ARRAY16:
            position, length = _read_length(data, position, 1 << code - (BIN8 if code <= _BIN32 else _STR8))
        elif code >= ARRAY16:
            position, child_count = _read_length(data, position, 2 << (code & 1))
            remaining_count += child_count << (code > ARRAY32)
        else:
            raise ValueError("a row must not contain a MessagePack extension")
        if is_string:
            start = position
        position += length
    return start, position


@compile_helper
def _write_header(output: Bytes, position: int, code: int, length_bytes: int, length: int) -> int:
    output[position] = code
    for index in range(length_bytes):
        output[position + length_bytes - index] = length >> 8 * index & 0xFF
    return position + 1 + length_bytes


@compile_helper
def _write_item_header(output: Bytes, position: int, length: int) -> int:
    code = BIN8 if length < 1 << 8 else _BIN16 if length < 1 << 16 else _BIN32
    return _write_header(output, position, code, 1 << code - BIN8, length)


@compile_helper
def _write_item(output: Bytes, position: int, source: Bytes, start: int, length: int) -> int:
    return copy_items(output, _write_item_header(output, position, length), source, start, start + length)


@compile_helper
def _get_first_slot(words: Words, key_hash: int) -> int:
    return HEADER_WORDS + 2 * (key_hash >> 8 & get_item(words, SLOT_COUNT) - 1)


@compile_allocating_helper
def _hash_keys(addresses: Integers, data: Bytes, bounds: Integers, key_indexes: Integers) -> Integers:
    """Return their FNV-1a hashes. The later passes let the cache misses of all rows overlap."""
    hashes = np.empty(len(addresses), np.int64)
    for index in range(len(addresses)):
        prefetch_item(_view_memory(addresses[index], 1)[0], 0)
        key_hash = 0x811C9DC5
        for position in range(bounds[2 * key_indexes[index]], bounds[2 * key_indexes[index] + 1]):
            key_hash = (key_hash ^ get_item(data, position)) * 0x01000193 & 0xFFFFFFFF
        hashes[index] = key_hash ^ key_hash << 16 & 0xFFFFFFFF
    for index in range(len(addresses)):
        words, _ = _view_page(addresses[index])
        prefetch_item(words, _get_first_slot(words, hashes[index]))
    for index in range(len(addresses)):
        words, _ = _view_page(addresses[index])
        row = get_item(words, _get_first_slot(words, hashes[index]) + 1)
        prefetch_item(words, row)
        prefetch_item(words, row + 16)
    return hashes


@compile_helper
def _find_slot(words: Words, memory: Bytes, key_hash: int, key: Bytes) -> int:
    """Return the slot of `key`, or the free one that it would take. That has the offset 0."""
    slot = _get_first_slot(words, key_hash)
    while words[slot + 1]:
        row = get_item(words, slot + 1)
        if words[slot] == key_hash and words[row + _KEY_BYTES] == len(key):
            stored_key, difference = memory[4 * (row + _ROW_HEADER_WORDS) :][: len(key)], 0
            for index in range(len(key)):
                difference |= get_item(stored_key, index) ^ get_item(key, index)
            if not difference:
                break
        slot = slot + 2 if slot + 2 < HEADER_WORDS + 2 * get_item(words, SLOT_COUNT) else HEADER_WORDS
    return slot


@compile_helper
def _locate_value(words: Words, row: int) -> tuple[int, int]:
    """Return its first byte and its length."""
    return 4 * (row + _ROW_HEADER_WORDS) + get_item(words, row + _KEY_BYTES), get_item(words, row + _VALUE_BYTES)


@compile_helper
def _write_row(address: int, key_hash: int, key: Bytes, value: Bytes, is_append: bool) -> bool:
    """Return False if the row is deferred. Then all later rows of that page are too, which keeps their order."""
    words, memory = _view_page(address)
    slot = _find_slot(words, memory, key_hash, key)
    row = get_item(words, slot + 1)
    start, kept_length = _locate_value(words, row) if row else (0, 0)
    kept_length *= is_append and not words[DEFERRED_ROW_COUNT]
    length, new_row = kept_length + len(value), get_item(words, USED_WORD_COUNT)
    row_words = _ROW_HEADER_WORDS + (len(key) + length + min(length // 4, 32 + length // 16) + 3) // 4
    is_in_place = row != 0 and start + length <= 4 * (row + get_item(words, row + _ROW_WORDS))
    has_slot = row != 0 or 4 * (get_item(words, ROW_COUNT) + 1) <= 3 * get_item(words, SLOT_COUNT)
    if words[DEFERRED_ROW_COUNT] or not (is_in_place or (has_slot and new_row + row_words <= len(words))):
        words[DEFERRED_ROW_COUNT] += 1
        words[DEFERRED_BYTE_COUNT] += len(key) + length
        return False
    if not is_in_place:
        new_start = copy_items(memory, 4 * (new_row + _ROW_HEADER_WORDS), key, 0, len(key))
        copy_items(memory, new_start, memory, start, start + kept_length)
        if row:
            words[row + _VALUE_BYTES] = _REPLACED
        else:
            words[ROW_COUNT] += 1
        row, start = new_row, new_start
        words[slot], words[slot + 1], words[USED_WORD_COUNT] = key_hash, row, row + row_words
        words[row + _KEY_BYTES], words[row + _ROW_WORDS] = len(key), row_words
    words[row + _VALUE_BYTES] = length
    copy_items(memory, start + kept_length, value, 0, len(value))
    return True


@compile_kernel
def write_rows(addresses: Integers, data: Bytes, key_indexes: Integers, value_distance: int, is_append: bool) -> int:
    """Write one row for each page address. Set that to 0 unless the row is deferred, and count those.

    `key_indexes` ascend, and select items of `data`. Each value is `value_distance` items after its key.
    """
    bounds = _split_items(data, key_indexes[-1] + value_distance + 1 if len(key_indexes) else 0)
    hashes, deferred_count = _hash_keys(addresses, data, bounds, key_indexes), 0
    for index in range(len(addresses)):
        key_index, value_index = 2 * key_indexes[index], 2 * (key_indexes[index] + value_distance)
        key = data[bounds[key_index] : bounds[key_index + 1]]
        value = data[bounds[value_index] : bounds[value_index + 1]]
        if _write_row(addresses[index], hashes[index], key, value, is_append):
            addresses[index] = 0
        else:
            deferred_count += 1
    return deferred_count


@compile_kernel
def read_values(addresses: Integers, keys: Bytes, is_nested: bool) -> bytes:
    """`keys` has one item for each page address. Return an array of their values, with nil for a missing row."""
    bounds, rows, byte_count = _split_items(keys, len(addresses)), np.empty(len(addresses), np.int64), 0
    hashes = _hash_keys(addresses, keys, bounds, np.arange(len(addresses)))
    for index in range(len(addresses)):
        words, memory = _view_page(addresses[index])
        slot = _find_slot(words, memory, hashes[index], keys[bounds[2 * index] : bounds[2 * index + 1]])
        rows[index] = words[slot + 1]
        if rows[index]:
            byte_count += get_item(words, rows[index] + _VALUE_BYTES)
    output = np.empty(byte_count + _MAX_HEADER_BYTES * (len(addresses) + 1), np.uint8)
    position = _write_header(output, 0, ARRAY32, 4, len(addresses))
    for index in range(len(addresses)):
        if rows[index]:
            words, memory = _view_page(addresses[index])
            start, length = _locate_value(words, rows[index])
            if not is_nested:
                position = _write_item_header(output, position, length)
            position = copy_items(output, position, memory, start, start + length)
        else:
            position = _write_header(output, position, _NIL, 0, 0)
    return copy_to_bytes(output[:position])


@compile_kernel
def encode_page(address: int) -> bytearray:
    """Return the rows as a map with a header of 5 bytes. Their order depends on the buffer's history."""
    words, memory = _view_page(address)
    output = np.empty(len(memory), np.uint8)
    position = _write_header(output, 0, MAP32, 4, get_item(words, ROW_COUNT))
    row = HEADER_WORDS + 2 * get_item(words, SLOT_COUNT)
    while row < words[USED_WORD_COUNT]:
        start, length = _locate_value(words, row)
        if length != _REPLACED:
            key_start = 4 * (row + _ROW_HEADER_WORDS)
            position = _write_item(output, position, memory, key_start, start - key_start)
            position = _write_item(output, position, memory, start, length)
        row += get_item(words, row + _ROW_WORDS)
    return copy_to_bytearray(output[:position])


@compile_kernel
def wrap_items(data: Bytes, item_count: int) -> bytearray:
    """`data` is an array of any elements. Return one of binary items, with each string's text or else the encoding."""
    output = np.empty(len(data) + _MAX_HEADER_BYTES * (item_count + 1), np.uint8)
    position, end = _write_header(output, 0, ARRAY32, 4, item_count), _get_first_position(data)
    for _ in range(item_count):
        start, end = _skip_element(data, end)
        position = _write_item(output, position, data, start, end - start)
    return copy_to_bytearray(output[:position])


@compile_kernel
def compute_checksums(data: Bytes, table: Integers, checksums: Integers) -> None:
    """Set `checksums` to the CRC-32 of each item. `table` has the remainder of each byte."""
    bounds = _split_items(data, len(checksums))
    for index in range(len(checksums)):
        remainder = 0xFFFFFFFF
        for position in range(bounds[2 * index], bounds[2 * index + 1]):
            remainder = table[(remainder ^ get_item(data, position)) & 0xFF] ^ remainder >> 8
        checksums[index] = remainder ^ 0xFFFFFFFF


@compile_helper
def _read_value_headers(data: Bytes, position: int) -> tuple[int, int]:
    """The item at `position` holds an array. Return the start of its elements, and their number."""
    position += 1 + (1 << get_item(data, position) - BIN8)
    if data[position] < ARRAY16:
        return position + 1, get_item(data, position) & 0xF
    return _read_length(data, position, 2 << (get_item(data, position) & 1))


@compile_kernel
def count_columns(content: Bytes) -> int:
    """Each value of the page is an array. Return the cells in each row, or 0 if the arrays differ in length."""
    position, row_count = _read_length(content, 0, 4)
    column_count = 0
    for _ in range(row_count):
        start, length = _read_length(content, position, 1 << get_item(content, position) - BIN8)
        _, element_count = _read_value_headers(content, start + length)
        if column_count != 0 and column_count != element_count + 2:
            return 0
        start, length = _read_length(content, start + length, 1 << get_item(content, start + length) - BIN8)
        position, column_count = start + length, element_count + 2
    return column_count


@compile_kernel
def transpose_page(content: Bytes, column_ends: Integers, is_inverse: bool) -> bytearray:
    """Order the cells by column and set `column_ends`, or order them by row again.

    The cells of a row are its key, the headers of its value, and each element of that.
    """
    position, row_count = _read_length(content, 0, 4)
    column_count = len(column_ends)
    outer_count, inner_count = (column_count, row_count) if is_inverse else (row_count, column_count)
    bounds = np.full(outer_count * inner_count + 1, position, np.int64)
    for outer in range(outer_count):
        for inner in range(inner_count):
            if (outer if is_inverse else inner) == 1:
                position, _ = _read_value_headers(content, position)
            else:
                _, position = _skip_element(content, position)
            bounds[outer * inner_count + inner + 1] = position
    if position != len(content):
        raise ValueError("the cells must fill the page")
    output = np.empty(len(content), np.uint8)
    position = _write_header(output, 0, MAP32, 4, row_count)
    for inner in range(inner_count):
        for index in range(inner, len(bounds) - 1, inner_count):
            for source in range(bounds[index], bounds[index + 1]):
                output[position] = content[source]
                position += 1
        if not is_inverse:
            column_ends[inner] = position
    return copy_to_bytearray(output)
