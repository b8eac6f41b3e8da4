"""Exact sets of segments, such as the cluster's expired ones. See journal/tombstones.md."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from nobleflow.protocol.identifiers import SegmentId, get_segment_serial

RANGE_BYTES = 16
_MAX_SERIAL = 2**64 - 1
_FULL_RANGE = bytes(8) + _MAX_SERIAL.to_bytes(8)


def build_ranges(segment_ids: Iterable[SegmentId]) -> bytes:
    return b"".join(get_segment_serial(segment_id).to_bytes(8, "little") * 2 for segment_id in segment_ids)


class SerialSet(msgspec.Struct, array_like=True):
    """This is a stored format. Successive segments have consecutive serial numbers, so the ranges are few."""

    ranges: bytes = b""
    """The first and the last serial number of each range, as ascending little-endian uint64."""

    def __contains__(self, segment_id: SegmentId) -> bool:
        serial, bounds = get_segment_serial(segment_id), memoryview(self.ranges).cast("Q")
        range_count = bisect_right(bounds[::2], serial)
        return range_count > 0 and serial <= bounds[2 * range_count - 1]

    def __or__(self, other: "SerialSet") -> "SerialSet":
        union = SerialSet(self.ranges)
        union.add_ranges(other.ranges)
        return union

    def __sub__(self, other: "SerialSet") -> "SerialSet":
        return ~(~self | other) if self.ranges and self != other else SerialSet()

    def __and__(self, other: "SerialSet") -> "SerialSet":
        return self - ~other

    def __invert__(self) -> "SerialSet":
        if not self.ranges:
            return SerialSet(_FULL_RANGE)
        bounds = np.frombuffer(self.ranges, np.uint64)
        gap_bounds = bounds.copy()
        gap_bounds[::2] -= np.uint64(1)
        gap_bounds[1::2] += np.uint64(1)
        gaps = _FULL_RANGE[:8] + gap_bounds.tobytes() + _FULL_RANGE[8:]
        has_min, has_max = int(bounds[0]) == 0, int(bounds[-1]) == _MAX_SERIAL
        return SerialSet(gaps[has_min * RANGE_BYTES : len(gaps) - has_max * RANGE_BYTES])

    def iterate_serials(self) -> Iterator[int]:
        bounds = memoryview(self.ranges).cast("Q")
        for first, last in zip(bounds[::2], bounds[1::2], strict=True):
            yield from range(first, last + 1)

    def count_segments(self) -> int:
        bounds = np.frombuffer(self.ranges, np.uint64)
        return int(np.sum(bounds[1::2] - bounds[::2])) + len(bounds) // 2

    def add_ranges(self, ranges: bytes) -> bool:
        """Return whether the set has grown."""
        if not ranges or len(ranges) % RANGE_BYTES:
            return False
        previous_ranges = self.ranges
        bounds = np.frombuffer(previous_ranges + ranges, np.uint64)
        firsts, lasts = np.sort(bounds[::2]), np.sort(bounds[1::2])
        has_gap = (firsts[1:] > lasts[:-1]) & (firsts[1:] - lasts[:-1] > 1)
        self.ranges = np.column_stack([firsts[np.append(True, has_gap)], lasts[np.append(has_gap, True)]]).tobytes()
        return self.ranges != previous_ranges


def build_serial_set(segment_ids: Iterable[SegmentId]) -> SerialSet:
    serials = SerialSet()
    serials.add_ranges(build_ranges(segment_ids))
    return serials
