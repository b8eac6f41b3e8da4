"""The file that holds one segment's items. It is written while the segment is open and outlives the log."""

import struct
from zlib import crc32

import msgspec

from nobleflow.journal.health import MonitoredStorage
from nobleflow.journal.records import encode_file_header
from nobleflow.journal.storage import MAX_SCRUB_BYTES, MAX_SCRUB_COUNT, ReloadFile, WriteFile
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, SegmentId

ARCHIVE_SUFFIX = ".archive"

_SLOT = struct.Struct("<QII")
"""An item's offset, size and checksum. Offset 0 means that there is no such item."""


class IndexLocation(msgspec.Struct, array_like=True, frozen=True):
    """Where an archive's index is. The index holds each item's checksum, so `checksum` covers the whole archive."""

    offset: int
    size_bytes: int
    checksum: int


def get_archive_name(segment_id: SegmentId) -> str:
    return segment_id.hex() + ARCHIVE_SUFFIX


class Archive:
    """An append-only file. Bytes stay in memory, and are read from there, until their write has completed."""

    def __init__(self, segment_id: SegmentId, storage: MonitoredStorage) -> None:
        self.name = get_archive_name(segment_id)
        self.written_bytes = 0
        self.buffer = bytearray()
        self.missing_indexes: dict[int, None] = {}
        """The items to fetch from a peer."""
        self._storage = storage
        self._index = bytearray()

    def get_item_count(self) -> int:
        return len(self._index) // _SLOT.size

    def has_item(self, item_index: int) -> bool:
        return 0 <= item_index < self.get_item_count() and self._get_slot(item_index)[0] != 0

    def write_item(self, item_index: int, data: bytes) -> None:
        assert 0 <= item_index < MAX_STREAMS_PER_SEGMENT, f"{item_index=} must be below {MAX_STREAMS_PER_SEGMENT}"
        self._index += bytes(max(item_index + 1 - self.get_item_count(), 0) * _SLOT.size)
        _SLOT.pack_into(self._index, item_index * _SLOT.size, self._append_data(data), len(data), crc32(data))
        self.missing_indexes.pop(item_index, None)

    def read_item(self, item_index: int) -> bytes | None:
        """Return the item if it is present and intact. A corrupt item joins `missing_indexes`."""
        if not self.has_item(item_index) or item_index in self.missing_indexes:
            return None
        offset, size_bytes, checksum = self._get_slot(item_index)
        if offset >= self.written_bytes:
            start = offset - self.written_bytes
            return bytes(self.buffer[start : start + size_bytes])
        data = self._storage.read_file(self.name, offset, size_bytes)
        if len(data) == size_bytes and crc32(data) == checksum:
            return data
        self._storage.record_corruption(self.name, offset)
        self.missing_indexes[item_index] = None
        return None

    def discard_items(self) -> None:
        self._index.clear()
        self.missing_indexes.clear()

    def write_index(self) -> IndexLocation:
        return IndexLocation(self._append_data(bytes(self._index)), len(self._index), crc32(self._index))

    def list_written_ranges(self) -> list[tuple[ReloadFile, list[int]]]:
        """Split the items on disk into short ranges of the file, and return each with its item indexes."""
        slots = sorted(
            (offset, offset + size_bytes, item_index)
            for item_index, (offset, size_bytes, _) in enumerate(_SLOT.iter_unpack(self._index))
            if 0 < offset < self.written_bytes
        )
        groups: list[list[tuple[int, int, int]]] = []
        for slot in slots:
            if not groups or len(groups[-1]) == MAX_SCRUB_COUNT or slot[1] - groups[-1][0][0] > MAX_SCRUB_BYTES:
                groups.append([])
            groups[-1].append(slot)
        return [
            (ReloadFile(self.name, group[0][0], group[-1][1] - group[0][0]), [slot[2] for slot in group])
            for group in groups
        ]

    def read_index(self, location: IndexLocation) -> bytes | None:
        """Return the index as the disk holds it, or None if it is corrupt."""
        index = self._storage.read_file(self.name, location.offset, location.size_bytes)
        if len(index) == location.size_bytes and crc32(index) == location.checksum:
            return index
        self._storage.record_corruption(self.name, location.offset)
        return None

    def load_index(self, location: IndexLocation) -> bool:
        """Adopt the file of an earlier boot, and return whether its index is intact."""
        if (index := self.read_index(location)) is None:
            return False
        self._index = bytearray(index)
        self.written_bytes = location.offset + location.size_bytes
        return True

    def build_write(self) -> WriteFile:
        return WriteFile(self.name, self.written_bytes, bytes(self.buffer))

    def finish_write(self, size_bytes: int) -> None:
        self.buffer = self.buffer[size_bytes:]
        self.written_bytes += size_bytes

    def _get_slot(self, item_index: int) -> tuple[int, int, int]:
        return _SLOT.unpack_from(self._index, item_index * _SLOT.size)

    def _append_data(self, data: bytes) -> int:
        if not self.written_bytes and not self.buffer:
            self.buffer += encode_file_header()
        offset = self.written_bytes + len(self.buffer)
        self.buffer += data
        return offset
