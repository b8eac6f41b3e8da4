"""The file that holds one segment's items. It is written while the segment is open and outlives the log."""

import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple
from zlib import crc32

import msgspec
import numpy as np

from nobleflow.journal.deletion.erasures import Erasures
from nobleflow.journal.storage.interface import OverwriteFile, ReadBytes, StorageOperation, TruncateFile, WriteFile
from nobleflow.journal.storage.records import FILE_HEADER_BYTES, encode_file_header
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, SegmentId

ARCHIVE_SUFFIX = ".archive"
MAX_RANGE_BYTES = 2 << 20
MAX_RANGE_ITEMS = 512
"""Bound the time that the event loop takes to verify the result of one read."""
_MAX_READ_GAP_BYTES = 64 << 10

_SLOT = struct.Struct("<QII")
"""An item's offset, size and checksum. Offset 0 means that there is no such item."""
_EXPECTED_SLOT = 1, 0, 1
"""An item that exists and has not arrived. It is stored in the index, so a later boot fetches it too."""


class IndexLocation(msgspec.Struct, array_like=True, frozen=True):
    """Where an archive's index is. The index holds each item's checksum, so `checksum` covers the whole archive."""

    offset: int
    size_bytes: int
    checksum: int

    def matches_index(self, index: bytes) -> bool:
        return len(index) == self.size_bytes and crc32(index) == self.checksum


@dataclass(slots=True)
class ItemRange:
    """A part of the file, with the offset and the index of the items in it."""

    offset: int
    size_bytes: int
    items: list[tuple[int, int]]


class ItemCopy(NamedTuple):
    offset: int
    size_bytes: int
    item_index: int


def get_archive_name(segment_id: SegmentId) -> str:
    return segment_id.hex() + ARCHIVE_SUFFIX


def _build_zero_writes(item_ranges: list[ItemRange], read_bytes: ReadBytes) -> Iterator[tuple[int, bytes]]:
    for item_range in item_ranges:
        if (data := read_bytes(item_range.offset, item_range.size_bytes)).strip(b"\0"):
            yield item_range.offset, bytes(len(data))


class Archive:
    """Items are appended, and erased in place. Bytes stay in memory until their write has completed."""

    def __init__(self, segment_id: SegmentId) -> None:
        self.segment_id = segment_id
        self.name = get_archive_name(segment_id)
        self.written_bytes = 0
        self.buffer = bytearray()
        self.index = bytearray()
        self.missing_indexes: dict[int, None] = {}
        """The items to fetch from a peer."""
        self._read_error_indexes: set[int] = set()
        """The missing items whose last read failed. They may be intact, so this member still holds and reads them."""
        self.erased_indexes: set[int] = set()
        self._prompt_flags = bytearray()
        """By item index, whether this boot wrote the item with a prompt, which a replay of the log must then find."""
        self.superseded_copies: set[ItemCopy] = set()
        """The former locations of rewritten items. They stay intact while the durable index may refer to them."""
        self._obsolete_ranges: list[ItemRange] = []
        """To be overwritten with zeros."""
        self._has_obsolete_tail = False

    def get_item_count(self) -> int:
        return len(self.index) // _SLOT.size

    def get_size_bytes(self) -> int:
        return self.written_bytes + len(self.buffer)

    def has_item(self, item_index: int) -> bool:
        """Return whether the item is known to exist, even if it is missing or erased."""
        return 0 <= item_index < self.get_item_count() and self._get_slot(item_index)[0] != 0

    def is_readable(self, item_index: int) -> bool:
        return self.has_item(item_index) and not self.is_lost(item_index) and item_index not in self.erased_indexes

    def get_readable_bytes(self, item_index: int) -> int:
        return self._get_slot(item_index)[1] if self.is_readable(item_index) else 0

    def is_lost(self, item_index: int) -> bool:
        """Return whether only a peer can supply the item."""
        return item_index in self.missing_indexes and item_index not in self._read_error_indexes

    def list_item_indexes(self, span: range = range(1, 1 << 63)) -> list[int]:
        """Return the items whose offsets are in `span`: by default, all that exist."""
        offsets = np.frombuffer(bytes(self.index), np.uint64)[::2]
        item_indexes: list[int] = np.flatnonzero((offsets >= span.start) & (offsets < span.stop)).tolist()
        return item_indexes

    def has_replayable_prompt(self, item_index: int) -> bool:
        return any(self._prompt_flags[item_index : item_index + 1])

    def write_item(self, item_index: int, data: bytes, *, has_prompt: bool = True) -> None:
        if item_index in self.erased_indexes:
            self.expect_item(item_index)  # If a crash undoes the erasure, the item is missing and not empty.
        else:
            self._set_slot(item_index, (self._append_data(data), len(data), crc32(data)))
            if has_prompt:
                self._prompt_flags += bytes(max(item_index + 1 - len(self._prompt_flags), 0))
                self._prompt_flags[item_index] = True

    def expect_item(self, item_index: int) -> None:
        if not self.has_item(item_index):
            self._set_slot(item_index, _EXPECTED_SLOT)
            if item_index not in self.erased_indexes:
                self.missing_indexes[item_index] = None

    def remove_item(self, item_index: int) -> None:
        self._set_slot(item_index, (0, 0, 0))

    def erase_items(self, item_indexes: Iterable[int]) -> None:
        new_indexes = set(item_indexes) - self.erased_indexes
        self.erased_indexes |= new_indexes
        self._obsolete_ranges += self.list_ranges(new_indexes, max_gap_bytes=0)
        self.erase_copies({copy for copy in self.superseded_copies if copy.item_index in new_indexes})
        for item_index in new_indexes:
            self._cancel_fetch(item_index)

    def erase_copies(self, copies: set[ItemCopy]) -> None:
        """The caller ensures that no later boot needs `copies` once the next write of the catalog is durable."""
        self._obsolete_ranges += [ItemRange(copy.offset, copy.size_bytes, []) for copy in sorted(copies)]
        self.superseded_copies = self.superseded_copies - copies

    def discard_items(self) -> None:
        self._obsolete_ranges += self.list_ranges(self.list_item_indexes(), max_gap_bytes=0)
        self.index.clear()
        self.missing_indexes.clear()
        self._read_error_indexes.clear()

    def list_ranges(self, item_indexes: Iterable[int], max_gap_bytes: int = _MAX_READ_GAP_BYTES) -> list[ItemRange]:
        """Group items into short ranges, each of which lies either in the file or in the buffer."""
        ranges: list[ItemRange] = []
        slots = sorted((*self._get_slot(index), index) for index in item_indexes if self.has_item(index))
        for offset, size_bytes, _, item_index in slots:
            last = ranges[-1] if ranges else None
            if (
                last is None
                or offset - last.offset - last.size_bytes > max_gap_bytes
                or offset + size_bytes - last.offset > MAX_RANGE_BYTES
                or len(last.items) == MAX_RANGE_ITEMS
                or last.offset < self.written_bytes <= offset
            ):
                ranges.append(last := ItemRange(offset, 0, []))
            last.size_bytes = offset + size_bytes - last.offset
            last.items.append((offset, item_index))
        return ranges

    def read_buffer(self, item_range: ItemRange) -> bytes | None:
        """Return the content of the range, or None if it has left the buffer."""
        start = item_range.offset - self.written_bytes
        return bytes(self.buffer[start : start + item_range.size_bytes]) if start >= 0 else None

    def verify_range(self, item_range: ItemRange, content: bytes | None) -> Iterator[tuple[int, bytes | None]]:
        """Yield the readable items that have not moved since the read. A corrupt one is None, and becomes lost.

        `content` is None after an I/O error. The items are then fetched too, because the error may be permanent.
        """
        item_count = self.get_item_count()
        for read_offset, item_index in item_range.items:
            if item_index >= item_count or self.is_lost(item_index):
                continue
            offset, size_bytes, checksum = self._get_slot(item_index)
            if offset != read_offset:
                continue
            if content is None:
                if item_index not in self.erased_indexes:
                    self.missing_indexes[item_index] = None
                    self._read_error_indexes.add(item_index)
                continue
            self._cancel_fetch(item_index)
            data = content[offset - item_range.offset : offset - item_range.offset + size_bytes]
            if item_index in self.erased_indexes:
                if data.strip(b"\0"):  # The process stopped between the catalog's write and the zeros.
                    self._obsolete_ranges.append(ItemRange(offset, size_bytes, [(offset, item_index)]))
            elif len(data) == size_bytes and crc32(data) == checksum:
                yield item_index, data
            else:
                self.missing_indexes[item_index] = None
                yield item_index, None

    def write_index(self) -> IndexLocation:
        """The next write of the catalog must contain the result."""
        self.erase_copies(self.superseded_copies)
        return IndexLocation(self._append_data(bytes(self.index)), len(self.index), crc32(self.index))

    def load_index(self, index: bytes, size_bytes: int, file_bytes: int) -> None:
        """Adopt the first `size_bytes` of the file of an earlier boot."""
        self.index = bytearray(index)
        self.written_bytes = size_bytes
        self.missing_indexes = dict.fromkeys(self.list_item_indexes(range(1, FILE_HEADER_BYTES)))
        for item_index in self.erased_indexes:
            self.missing_indexes.pop(item_index, None)
        self._has_obsolete_tail = file_bytes > size_bytes > 0

    def has_obsolete_bytes(self) -> bool:
        return self._has_obsolete_tail or bool(self._obsolete_ranges)

    def build_operations(self) -> list[StorageOperation]:
        """Return what makes the buffer durable. Call `finish_write` once it has succeeded."""
        operations: list[StorageOperation] = []
        if self._has_obsolete_tail:
            operations.append(TruncateFile(self.name, self.written_bytes))
        if self.buffer:
            operations.append(WriteFile(self.name, self.written_bytes, bytes(self.buffer)))
        return operations

    def build_erasing_operations(self) -> list[WriteFile]:
        return [WriteFile(self.name, item.offset, bytes(item.size_bytes)) for item in self._obsolete_ranges]

    def build_early_erasing_operations(self, erasures: Erasures) -> list[OverwriteFile]:
        """Erase the items of `erasures` without free space. A failed batch may have written a part of the buffer."""
        item_ranges = [
            item
            for item in self._obsolete_ranges
            if item.items and all(index in self.erased_indexes and index in erasures for _, index in item.items)
        ]
        for item in item_ranges:
            if (start := item.offset - self.written_bytes) >= 0:
                self.buffer[start : start + item.size_bytes] = bytes(item.size_bytes)
        return [OverwriteFile(self.name, partial(_build_zero_writes, item_ranges))] if item_ranges else []

    def finish_write(self, size_bytes: int, erasing_operation_count: int) -> None:
        self.buffer = self.buffer[size_bytes:]
        self.written_bytes += size_bytes
        self._has_obsolete_tail = False
        del self._obsolete_ranges[:erasing_operation_count]

    def _get_slot(self, item_index: int) -> tuple[int, int, int]:
        return _SLOT.unpack_from(self.index, item_index * _SLOT.size)

    def _set_slot(self, item_index: int, slot: tuple[int, int, int]) -> None:
        assert 0 <= item_index < MAX_STREAMS_PER_SEGMENT, f"{item_index=} must be below {MAX_STREAMS_PER_SEGMENT}"
        self.index += bytes(max(item_index + 1 - self.get_item_count(), 0) * _SLOT.size)
        previous_offset, previous_bytes, _ = self._get_slot(item_index)
        if previous_bytes:
            self.superseded_copies.add(ItemCopy(previous_offset, previous_bytes, item_index))
        _SLOT.pack_into(self.index, item_index * _SLOT.size, *slot)
        self._cancel_fetch(item_index)

    def _cancel_fetch(self, item_index: int) -> None:
        self.missing_indexes.pop(item_index, None)
        self._read_error_indexes.discard(item_index)

    def _append_data(self, data: bytes) -> int:
        if not self.written_bytes and not self.buffer:
            self.buffer += encode_file_header()
        offset = self.written_bytes + len(self.buffer)
        self.buffer += data
        return offset
