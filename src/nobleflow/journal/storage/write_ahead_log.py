"""One sequence of files that holds the records of all segments of a process, so that they share each sync."""

import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from math import inf

from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.storage.interface import ReadBytes, StoredFile, WriteFile
from nobleflow.journal.storage.records import (
    FILE_HEADER_BYTES,
    MARKER_RECORD_KIND,
    RECORD_HEADER_BYTES,
    Record,
    check_format_version,
    decode_records,
    encode_file_header,
    encode_record_header,
)
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES, SegmentId
from nobleflow.protocol.pauses import RunningClock

MAX_FILE_AGE_SECONDS = 10.0
SCAN_BUFFER_BYTES = 1 << 20
MARKER_INTERVAL_BYTES = 4096

Position = int
"""The file number in the high bits and the offset in the low bits. Later records have greater positions."""

_OFFSET_BITS = 32
_OFFSET_MASK = (1 << _OFFSET_BITS) - 1
_FILE_NAME_PATTERN = re.compile(r"(\d{10})\.log")


def _get_file_name(file_number: int) -> str:
    return f"{file_number:010}.log"


def _read_slice(data: bytearray, data_offset: int, offset: int, size_bytes: int) -> bytes:
    return bytes(data[offset - data_offset : offset - data_offset + size_bytes])


@dataclass(slots=True)
class _LogFile:
    size_bytes: int
    ended_at: float
    last_positions: dict[SegmentId, Position] = field(default_factory=dict)
    """The segments that still need this file, each with its last record in it."""


class _FileScanner:
    """Reads ascending slices. A buffer for the whole file would cost a page fault per page, and hold its unused end."""

    def __init__(self, read_bytes: ReadBytes) -> None:
        self._read_bytes = read_bytes
        self._offset = 0
        self._buffer = b""

    def __getitem__(self, span: slice) -> bytes:
        if span.stop > self._offset + len(self._buffer):
            self._offset = span.start
            self._buffer = self._read_bytes(span.start, span.stop - span.start + SCAN_BUFFER_BYTES)
        return self._buffer[span.start - self._offset : span.stop - self._offset]

    def find_bytes(self, pattern: bytes, offset: int) -> int | None:
        while len(data := self[offset : offset + SCAN_BUFFER_BYTES]) >= len(pattern):
            if (index := data.find(pattern)) >= 0:
                return offset + index
            offset += len(data) - len(pattern) + 1
        return None


class WriteAheadLog:
    def __init__(self, storage: MonitoredStorage, files: dict[str, int], file_bytes: int, clock: RunningClock) -> None:
        self._storage = storage
        self._file_bytes = file_bytes
        self._clock = clock
        self._files = {
            int(match[1]): _LogFile(size_bytes, clock.now)
            for name, size_bytes in sorted(files.items())
            if (match := _FILE_NAME_PATTERN.fullmatch(name))
        }
        self._old_file_numbers = list(self._files)
        self._marker = self._read_marker()
        self._can_mark = True
        """The present write has no marker yet."""
        self._last_segment_id = b""
        self._marker_due_offset = 0
        self.unwritten_bytes = 0
        self._submitted_bytes = 0
        self._chunks: list[bytes] = []
        self._operations: list[WriteFile] = []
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
            check_format_version(name, self._storage.read_file(name, 0, FILE_HEADER_BYTES))
            for offset, record in self.scan_file(partial(self._storage.read_file, name)):
                if record is None:
                    self._storage.record_corruption(name, offset)
                elif record.kind != MARKER_RECORD_KIND:
                    position = log_file.last_positions[record.segment_id] = file_number << _OFFSET_BITS | offset
                    yield position, record

    def scan_file(
        self, read_bytes: ReadBytes, start_offset: int = FILE_HEADER_BYTES
    ) -> Iterator[tuple[int, Record | None]]:
        """A corrupt or zeroed header hides only the records before the next marker. It may run on any thread."""
        data = _FileScanner(read_bytes)
        while True:
            offset, is_intact = start_offset, True
            for offset, record in decode_records(data, start_offset):
                is_intact = record is not None
                yield offset, record
            if (marker_offset := data.find_bytes(self._marker, offset + 1)) is None:
                return
            if is_intact:
                yield offset, None
            start_offset = marker_offset

    def _read_marker(self) -> bytes:
        """Return the marker with which the earlier files start, or a new one."""
        for file_number in self._old_file_numbers:
            header = self._storage.read_file(_get_file_name(file_number), FILE_HEADER_BYTES, RECORD_HEADER_BYTES)
            if any(record and record.kind == MARKER_RECORD_KIND for _, record in decode_records(header)):
                return header
        return encode_record_header(Record(MARKER_RECORD_KIND, secrets.token_bytes(SEGMENT_ID_BYTES), 0, 0, 0, b""))

    def append_record(self, record: Record) -> Position:
        size_bytes = RECORD_HEADER_BYTES + len(record.payload)
        end_offset = self._file.size_bytes + len(self._marker) + size_bytes
        if end_offset > self._file_bytes and self._file.size_bytes > FILE_HEADER_BYTES:
            self._start_file()
        self._append_marker(record.segment_id)
        position = self._file.last_positions[record.segment_id] = self.get_end_position()
        self._chunks += encode_record_header(record), record.payload
        self._file.size_bytes += size_bytes
        self.unwritten_bytes += size_bytes
        self._dirty_segment_ids[record.segment_id] = None
        return position

    def _append_marker(self, segment_id: SegmentId) -> None:
        """A write needs none while it continues one segment, whose entries are useless without the damaged one."""
        is_switch, self._last_segment_id = segment_id != self._last_segment_id, segment_id
        if self._can_mark and (is_switch or self._file.size_bytes >= self._marker_due_offset):
            self._can_mark, self._marker_due_offset = False, self._file.size_bytes + MARKER_INTERVAL_BYTES
            self._chunks.append(self._marker)
            self._file.size_bytes += len(self._marker)

    def get_end_position(self) -> Position:
        return self._file_number << _OFFSET_BITS | self._file.size_bytes

    def can_start_write(self) -> bool:
        return bool(self._chunks or self._operations) and self._storage.can_submit("log")

    def start_write(self) -> None:
        if not self.can_start_write():
            return
        self._collect_chunks()
        self._submitted_operation_count = len(self._operations)
        self._submitted_bytes = self.unwritten_bytes
        self._submitted_position = self.get_end_position()
        self._submitted_segment_ids |= self._dirty_segment_ids
        self._dirty_segment_ids = {}
        self._storage.submit_operations("log", list(self._operations))

    def finish_write(self) -> list[SegmentId]:
        """Record a successful write and return its segments. A failed write is simply submitted again."""
        del self._operations[: self._submitted_operation_count]
        self.unwritten_bytes -= self._submitted_bytes
        self.durable_position = self._submitted_position
        segment_ids, self._submitted_segment_ids = self._submitted_segment_ids, {}
        return list(segment_ids)

    def has_obsolete_file(self, segment_id: SegmentId, end_position: Position) -> bool:
        """Return whether `release_segment` would have an effect."""
        return any(file.last_positions.get(segment_id, inf) < end_position for file in self._files.values())

    def release_segment(self, segment_id: SegmentId, end_position: float = inf) -> None:
        """The segment no longer needs its records before `end_position`."""
        for log_file in self._files.values():
            if log_file.last_positions.get(segment_id, inf) < end_position:
                del log_file.last_positions[segment_id]

    def remove_unused_files(self) -> list[str]:
        """Forget the files that no segment needs, and return their names for deletion."""
        # At low load a file would take hours to fill, and prompts must leave the disk sooner.
        is_old = self._clock.now - self._file_start_time >= MAX_FILE_AGE_SECONDS
        if self._file.size_bytes > FILE_HEADER_BYTES and (is_old or not self._file.last_positions):
            self._start_file()
        # On a full disk, the writes of a file may never complete. Between two attempts, they can be dropped.
        is_failing = not (self._storage.can_write_log() or self._storage.is_busy("log"))
        end_number = self._file_number if is_failing else self.durable_position >> _OFFSET_BITS
        unused = [number for number, file in self._files.items() if not file.last_positions and number < end_number]
        for file_number in unused:
            del self._files[file_number]
        names = [_get_file_name(file_number) for file_number in unused]
        if is_failing:
            self._operations = [operation for operation in self._operations if operation.name not in names]
        return names

    def list_ended_files(self) -> list[StoredFile]:
        """Return the files that get no further record. The version of each is the size of its durable part."""
        durable_sizes = {operation.name: operation.offset for operation in reversed(self._operations)}
        return [
            StoredFile(name := _get_file_name(number), file.ended_at, durable_sizes.get(name, file.size_bytes))
            for number, file in self._files.items()
            if number != self._file_number
        ]

    def edit_failed_writes(
        self, build_writes: Callable[[ReadBytes, Iterable[tuple[int, Record | None]]], Iterable[tuple[int, bytes]]]
    ) -> None:
        """Change their data like an `OverwriteFile`. Each retry stores the part that the disk had room for again."""
        if self._storage.can_write_log():
            return
        for index, operation in enumerate(self._operations):
            read_bytes = partial(_read_slice, data := bytearray(operation.data), operation.offset)
            records = self.scan_file(read_bytes, max(operation.offset, FILE_HEADER_BYTES))
            for offset, replacement in build_writes(read_bytes, records):
                data[offset - operation.offset : offset - operation.offset + len(replacement)] = replacement
                self._operations[index] = WriteFile(operation.name, operation.offset, bytes(data))

    def get_disk_bytes(self) -> int:
        return sum(log_file.size_bytes for log_file in self._files.values())

    def _start_file(self) -> None:
        self._collect_chunks()
        if previous_file := self._files.get(self._file_number):
            previous_file.ended_at = self._clock.now
        self._file_number += 1
        self._marker_due_offset = 0
        self._file_start_time = self._clock.now
        self._file: _LogFile = _LogFile(FILE_HEADER_BYTES, inf)
        self._files[self._file_number] = self._file
        self._chunks.append(encode_file_header())

    def _collect_chunks(self) -> None:
        self._can_mark = True
        if self._chunks:
            data = b"".join(self._chunks)
            offset = self._file.size_bytes - len(data)
            self._operations.append(WriteFile(_get_file_name(self._file_number), offset, data))
            self._chunks.clear()
