"""The file that replaces the applied entries of an open segment. It is replaced atomically."""

from itertools import accumulate, pairwise
from zlib import crc32

import msgspec

from nobleflow.journal.messages import LogPrefix
from nobleflow.journal.storage.interface import ReadBytes
from nobleflow.journal.storage.records import (
    FILE_HEADER_BYTES,
    add_checksum,
    check_format_version,
    encode_file_header,
    remove_checksum,
)
from nobleflow.protocol.identifiers import SegmentId

SNAPSHOT_SUFFIX = ".snapshot"

_SIZE_BYTES = 4


class Snapshot(msgspec.Struct, array_like=True):
    segment_id: SegmentId
    prefix: LogPrefix
    state_record: bytes
    """The member's newest state record, so that the segment needs no log file at all."""
    term: int
    archive_index: bytes
    archive_bytes: int


def get_snapshot_name(segment_id: SegmentId) -> str:
    return segment_id.hex() + SNAPSHOT_SUFFIX


def encode_snapshot(snapshot: Snapshot, parts: list[bytes]) -> bytes:
    """`parts` are the observer's state. This runs on a storage thread, and copies them without holding the GIL."""
    body = b"".join(parts)
    head = add_checksum(msgspec.msgpack.encode((snapshot, list(map(len, parts)), crc32(body))))
    return b"".join([encode_file_header(), len(head).to_bytes(_SIZE_BYTES, "little"), head, body])


def decode_snapshot(name: str, data: bytes) -> tuple[Snapshot, list[bytes]] | None:
    """Return None if `data` is corrupt."""
    check_format_version(name, data)
    if (head := _read_head(lambda offset, size_bytes: data[offset : offset + size_bytes])) is None:
        return None
    snapshot, part_offsets, checksum = head
    if crc32(memoryview(data)[part_offsets[0] :]) != checksum:
        return None
    return snapshot, [data[start:end] for start, end in pairwise(part_offsets)]


def read_part_spans(read_bytes: ReadBytes) -> list[range]:
    """Return each part's offsets in the file, without verifying the parts. A corrupt head has none."""
    head = _read_head(read_bytes)
    return [range(start, end) for start, end in pairwise(head[1])] if head else []


def _read_head(read_bytes: ReadBytes) -> tuple[Snapshot, list[int], int] | None:
    """Return the snapshot, the offsets of the parts and of their end, and the parts' checksum."""
    head_offset = FILE_HEADER_BYTES + _SIZE_BYTES
    head_bytes = int.from_bytes(read_bytes(FILE_HEADER_BYTES, _SIZE_BYTES), "little")
    if (head := remove_checksum(read_bytes(head_offset, head_bytes))) is None:
        return None
    snapshot, part_sizes, checksum = msgspec.msgpack.decode(head, type=tuple[Snapshot, list[int], int])
    return snapshot, list(accumulate(part_sizes, initial=head_offset + head_bytes)), checksum
