"""The on-disk format: file headers and checksummed records. docs/journal.md describes the layout."""

import struct
from collections.abc import Iterator
from typing import NamedTuple, Protocol
from zlib import crc32

from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES, SegmentId

FORMAT_VERSION = 5
"""Each version only adds files, record kinds and trailing fields, so the files of earlier ones are read as they are."""

STATE_RECORD_KIND = 0
"""A member's term and configuration, and the segment's header. The other kinds are those of `EntryKind`."""

MARKER_RECORD_KIND = 255
"""A scan continues here after a damaged header. Its segment id is random and secret, so no payload can contain it."""

_MAGIC = b"NOBLEJNL"
_CHECKSUM = struct.Struct("<I")
_FILE_FIELDS = struct.Struct("<8sI")
_RECORD_FIELDS = struct.Struct(f"<IIB{SEGMENT_ID_BYTES}sQQQ")

FILE_HEADER_BYTES = _CHECKSUM.size + _FILE_FIELDS.size
RECORD_HEADER_BYTES = _CHECKSUM.size + _RECORD_FIELDS.size


class FormatVersionError(Exception):
    """A file was written by a release with another on-disk format."""


class Record(NamedTuple):
    kind: int
    segment_id: SegmentId
    term: int
    entry_index: int
    previous_term: int
    payload: bytes


class Sliceable(Protocol):
    def __getitem__(self, span: slice, /) -> bytes: ...


def add_checksum(data: bytes) -> bytes:
    return _CHECKSUM.pack(crc32(data)) + data


def remove_checksum(data: bytes) -> bytes | None:
    """Invert `add_checksum`, or return None if `data` is corrupt."""
    content = data[_CHECKSUM.size :]
    return content if content and data[: _CHECKSUM.size] == _CHECKSUM.pack(crc32(content)) else None


def encode_file_header(version: int = FORMAT_VERSION) -> bytes:
    return add_checksum(_FILE_FIELDS.pack(_MAGIC, version))


def check_format_version(file_name: str, data: bytes) -> None:
    """Refuse an intact header of an unknown version. A corrupt header passes, because the content has checksums."""
    fields = remove_checksum(data[:FILE_HEADER_BYTES])
    if fields is None or len(fields) != _FILE_FIELDS.size:
        return
    magic, version = _FILE_FIELDS.unpack(fields)
    if magic == _MAGIC and not 1 <= version <= FORMAT_VERSION:
        raise FormatVersionError(
            f"journal file {file_name!r} has format_version={version}, but this release reads only "
            f"versions 1 to {FORMAT_VERSION}; run the release that wrote it, or start with an empty data directory"
        )


def encode_record_header(record: Record) -> bytes:
    """Return the bytes that precede `record.payload`."""
    kind, segment_id, term, entry_index, previous_term, payload = record
    fields = _RECORD_FIELDS.pack(crc32(payload), len(payload), kind, segment_id, term, entry_index, previous_term)
    return add_checksum(fields)


def decode_records(data: Sliceable, offset: int = 0) -> Iterator[tuple[int, Record | None]]:
    """Yield each record with its offset, or None for one that is torn or corrupt.

    A corrupt payload is skipped. A corrupt header ends the scan: payloads hold users' text, so a search for the
    next header could find a forged one. The caller may continue at the next marker.
    """
    while any(header := data[offset : offset + RECORD_HEADER_BYTES]):
        fields = remove_checksum(header)
        if fields is None or len(fields) != _RECORD_FIELDS.size:
            yield offset, None
            return
        checksum, size, kind, segment_id, term, entry_index, previous_term = _RECORD_FIELDS.unpack(fields)
        payload_offset = offset + RECORD_HEADER_BYTES
        payload = data[payload_offset : payload_offset + size]
        is_intact = len(payload) == size and crc32(payload) == checksum
        yield offset, Record(kind, segment_id, term, entry_index, previous_term, payload) if is_intact else None
        offset = payload_offset + size
