"""The exact set of the cluster's expired segments. See journal/tombstones.md."""

from bisect import bisect_right
from collections.abc import Iterable

import msgspec
import numpy as np

from nobleflow.protocol.identifiers import SegmentId, get_segment_serial

RANGE_BYTES = 16


def build_ranges(segment_ids: Iterable[SegmentId]) -> bytes:
    return b"".join(get_segment_serial(segment_id).to_bytes(8, "little") * 2 for segment_id in segment_ids)


class Tombstones(msgspec.Struct, array_like=True):
    """This is a stored format. Successive segments have consecutive serial numbers, so the ranges are few."""

    ranges: bytes = b""
    """The first and the last serial number of each range, as ascending little-endian uint64."""

    def __contains__(self, segment_id: SegmentId) -> bool:
        serial, bounds = get_segment_serial(segment_id), memoryview(self.ranges).cast("Q")
        range_count = bisect_right(bounds[::2], serial)
        return range_count > 0 and serial <= bounds[2 * range_count - 1]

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
