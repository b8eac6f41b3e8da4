"""Overwrites bytes inside a checksummed record so that its checksum stays valid. See journal/prompt-overwriting.md.

CRC-32 is linear, so any bytes can be replaced by others of the same size and CRC without changing the CRC of what
contains them. Each sector's part is replaced like that, so a crash between any two sectors leaves the record intact.
"""

from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise
from zlib import crc32

from nobleflow.journal.storage.interface import ReadBytes

SECTOR_BYTES = 512
ERASURE_MARK = b"\xc1" * 12
"""It occurs neither in UTF-8, nor in MessagePack outside binary values."""

_CHECKSUM_BYTES = 4
_MARKED_PART_BYTES = len(ERASURE_MARK) + _CHECKSUM_BYTES
_MAX_WRITE_BYTES = 1 << 20


def is_overwritten(data: bytes) -> bool:
    """Return whether the overwrite of `data` has begun. `data` is text, or MessagePack without binary values."""
    return ERASURE_MARK in data[: 2 * _MARKED_PART_BYTES]


def build_overwrites(read_bytes: ReadBytes, spans: Iterable[range]) -> Iterator[tuple[int, bytes]]:
    """Yield the offset and data of each write that erases the ascending `spans`. Each must be durable before the next.

    A span's mark is written first, so `is_overwritten` recognizes every partial result. Adjacent spans share writes.
    """
    for _, group in groupby(spans, key=lambda span: span.start // _MAX_WRITE_BYTES):
        parts, marked_parts = [], []
        for span_parts in map(_split_span, group):
            if marked_part := next((part for part in span_parts if len(part) >= _MARKED_PART_BYTES), None):
                marked_parts.append(marked_part)
                parts += span_parts
        for selected_parts in (marked_parts, parts) if parts else ():
            offset, size_bytes = selected_parts[0].start, selected_parts[-1].stop - selected_parts[0].start
            if len(original := read_bytes(offset, size_bytes)) < size_bytes:
                return
            data = bytearray(original)
            for part in selected_parts:
                part_slice = slice(part.start - offset, part.stop - offset)
                data[part_slice] = _build_replacement(original[part_slice])
            if data != original:
                yield offset, bytes(data)


def _split_span(span: range) -> list[range]:
    boundaries = range(span.start - span.start % SECTOR_BYTES + SECTOR_BYTES, span.stop, SECTOR_BYTES)
    return [range(start, stop) for start, stop in pairwise([span.start, *boundaries, span.stop])]


def _build_replacement(data: bytes) -> bytes:
    """Return filler and four bytes, which together have the size and CRC of `data`."""
    if len(data) <= _CHECKSUM_BYTES:
        return data
    head, tail = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
    filler = ERASURE_MARK[:1] * len(head)
    return filler + (int.from_bytes(tail, "little") ^ crc32(head) ^ crc32(filler)).to_bytes(_CHECKSUM_BYTES, "little")
