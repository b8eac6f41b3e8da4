"""One sequence of files that holds the records of all segments of a process, so that they share each sync."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from nobleflow.journal.health import MonitoredStorage, RunningClock
from nobleflow.journal.records import (
    FILE_HEADER_BYTES,
    RECORD_HEADER_BYTES,
    Record,
    check_format_version,
    decode_records,
    encode_file_header,
    encode_record_header,
)
from nobleflow.journal.storage import MAX_SCRUB_BYTES, MAX_SCRUB_COUNT, AllocateFile, StorageOperation, WriteFile
from nobleflow.protocol.identifiers import SegmentId

MAX_FILE_AGE_SECONDS = 30.0
SCAN_BUFFER_BYTES = 1 << 20

Position = int
"""The file number in the high bits and the offset in the low bits. Later records have greater positions."""

_OFFSET_BITS = 32
_OFFSET_MASK = (1 << _OFFSET_BITS) - 1
_FILE_NAME_PATTERN = re.compile(r"(\d{10})\.log")


def _get_file_name(file_number: int) -> str:
    return f"{file_number:010}.log"


@dataclass(slots=True)
class LogBlock:
    """Consecutive records that were intact when they were written or scanned."""

    file_number: int
    offset: int
    size_bytes: int = 0
    record_count: int = 0

    @property
    def file_name(self) -> str:
        return _get_file_name(self.file_number)

    @property
    def position(self) -> Position:
        return self.file_number << _OFFSET_BITS | self.offset


@dataclass(slots=True)
class _LogFile:
    size_bytes: int
    segment_ids: set[SegmentId] = field(default_factory=set)
    """The segments that still need this file."""
    blocks: list[LogBlock] = field(default_factory=list)

    def add_record(self, file_number: int, offset: int, record: Record) -> None:
        self.segment_ids.add(record.segment_id)
        block = self.blocks[-1] if self.blocks else None
        is_full = block and (block.size_bytes >= MAX_SCRUB_BYTES or block.record_count == MAX_SCRUB_COUNT)
        if block is None or is_full or block.offset + block.size_bytes != offset:
            self.blocks.append(block := LogBlock(file_number, offset))
        block.size_bytes += RECORD_HEADER_BYTES + len(record.payload)
        block.record_count += 1


class _FileScanner:
    """Reads ascending slices. A buffer for the whole file would cost a page fault per page, and hold its unused end."""

    def __init__(self, storage: MonitoredStorage, name: str) -> None:
        self._storage = storage
        self._name = name
        self._offset = 0
        self._buffer = b""

    def __getitem__(self, span: slice) -> bytes:
        if span.stop > self._offset + len(self._buffer):
            self._offset = span.start
            self._buffer = self._storage.read_file(self._name, span.start, span.stop - span.start + SCAN_BUFFER_BYTES)
        return self._buffer[span.start - self._offset : span.stop - self._offset]


class WriteAheadLog:
    def __init__(self, storage: MonitoredStorage, files: dict[str, int], file_bytes: int, clock: RunningClock) -> None:
        self._storage = storage
        self._file_bytes = file_bytes
        self._clock = clock
        self._files = {
            int(match[1]): _LogFile(size_bytes)
            for name, size_bytes in sorted(files.items())
            if (match := _FILE_NAME_PATTERN.fullmatch(name))
        }
        self._old_file_numbers = list(self._files)
        self.unwritten_bytes = 0
        self._submitted_bytes = 0
        self._chunks: list[bytes] = []
        self._operations: list[StorageOperation] = []
        self._submitted_operation_count = 0
        self._dirty_segment_ids: dict[SegmentId, None] = {}
        self._submitted_segment_ids: dict[SegmentId, None] = {}
        # Each boot starts a new file, so a torn tail is never appended to.
        self._file_number = max(self._files, default=0)
        self._start_file()
        self._submitted_position = self.durable_position = self._file_number << _OFFSET_BITS
        """Every record at a lower position is durable."""

    def scan_records(self) -> Iterator[tuple[Position, Record]]:
        """Yield the intact records of earlier boots, in order."""
        for file_number in self._old_file_numbers:
            name, log_file = _get_file_name(file_number), self._files[file_number]
            data = _FileScanner(self._storage, name)
            check_format_version(name, data[0:FILE_HEADER_BYTES])
            for offset, record in decode_records(data, FILE_HEADER_BYTES):
                if record is None:
                    self._storage.record_corruption(name, offset)
                else:
                    log_file.add_record(file_number, offset, record)
                    yield file_number << _OFFSET_BITS | offset, record

    def append_record(self, record: Record) -> Position:
        size_bytes = RECORD_HEADER_BYTES + len(record.payload)
        if self._end_offset + size_bytes > self._file_bytes and self._end_offset > FILE_HEADER_BYTES:
            self._start_file()
        position = self._file_number << _OFFSET_BITS | self._end_offset
        self._chunks += encode_record_header(record), record.payload
        self._files[self._file_number].add_record(self._file_number, self._end_offset, record)
        self._end_offset += size_bytes
        self.unwritten_bytes += size_bytes
        self._dirty_segment_ids[record.segment_id] = None
        return position

    def read_record(self, position: Position, size_bytes: int) -> Record | None:
        """Return a durable record, or None if it is corrupt. `size_bytes` includes the header."""
        name, offset = _get_file_name(position >> _OFFSET_BITS), position & _OFFSET_MASK
        _, record = next(decode_records(self._storage.read_file(name, offset, size_bytes)), (0, None))
        if record is None:
            self._storage.record_corruption(name, offset)
        return record

    def list_durable_blocks(self) -> list[LogBlock]:
        return [
            replace(block)
            for log_file in self._files.values()
            for block in log_file.blocks
            if block.position + block.size_bytes <= self.durable_position
        ]

    def is_damaged(self, block: LogBlock) -> bool:
        """Return whether a segment may still need the block, and one of its records is corrupt."""
        if not self.list_segments(block):
            return False
        records = decode_records(self._storage.read_file(block.file_name, block.offset, block.size_bytes))
        if sum(record is not None for _, record in records) == block.record_count:
            return False
        self._storage.record_corruption(block.file_name, block.offset)
        return True

    def list_segments(self, block: LogBlock) -> list[SegmentId]:
        """Return the segments that need the file of `block`, unless the block has been abandoned."""
        log_file = self._files.get(block.file_number)
        if log_file is None or not any(kept.offset == block.offset for kept in log_file.blocks):
            return []
        return sorted(log_file.segment_ids)

    def abandon_records(self, block: LogBlock) -> None:
        """Give up the file from `block` on, because a corrupt header hides all later records from the next boot."""
        log_file = self._files[block.file_number]
        log_file.blocks = [kept for kept in log_file.blocks if kept.offset < block.offset]
        if block.file_number == self._file_number:
            self._start_file()

    def can_start_write(self) -> bool:
        return bool(self._chunks or self._operations) and self._storage.can_submit("log")

    def start_write(self) -> None:
        if not self.can_start_write():
            return
        self._collect_chunks()
        self._submitted_operation_count = len(self._operations)
        self._submitted_bytes = self.unwritten_bytes
        self._submitted_position = self._file_number << _OFFSET_BITS | self._end_offset
        self._submitted_segment_ids |= self._dirty_segment_ids
        self._dirty_segment_ids = {}
        self._storage.submit_operations("log", self._operations.copy())

    def finish_write(self) -> list[SegmentId]:
        """Record a successful write and return its segments. A failed write is simply submitted again."""
        del self._operations[: self._submitted_operation_count]
        self.unwritten_bytes -= self._submitted_bytes
        self.durable_position = self._submitted_position
        segment_ids, self._submitted_segment_ids = self._submitted_segment_ids, {}
        return list(segment_ids)

    def release_segment(self, segment_id: SegmentId) -> None:
        for log_file in self._files.values():
            log_file.segment_ids.discard(segment_id)

    def remove_unused_files(self) -> list[str]:
        """Forget the files that no segment needs, and return their names for deletion."""
        # At low load a file would take hours to fill, and prompts must leave the disk sooner.
        is_old = self._clock.now - self._file_start_time >= MAX_FILE_AGE_SECONDS
        if self._end_offset > FILE_HEADER_BYTES and (is_old or not self._files[self._file_number].segment_ids):
            self._start_file()
        durable_file_number = self.durable_position >> _OFFSET_BITS
        unused = [
            number for number, file in self._files.items() if not file.segment_ids and number < durable_file_number
        ]
        for file_number in unused:
            del self._files[file_number]
        return [_get_file_name(file_number) for file_number in unused]

    def get_disk_bytes(self) -> int:
        return sum(log_file.size_bytes for log_file in self._files.values())

    def _start_file(self) -> None:
        self._collect_chunks()
        self._file_number += 1
        self._file_start_time = self._clock.now
        self._files[self._file_number] = _LogFile(self._file_bytes)
        self._operations.append(AllocateFile(_get_file_name(self._file_number), self._file_bytes))
        self._chunks.append(encode_file_header())
        self._end_offset: int = FILE_HEADER_BYTES

    def _collect_chunks(self) -> None:
        if self._chunks:
            data = b"".join(self._chunks)
            self._operations.append(WriteFile(_get_file_name(self._file_number), self._end_offset - len(data), data))
            self._chunks.clear()
