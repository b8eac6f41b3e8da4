"""What the journal reports for metrics and status pages."""

from bisect import bisect_left

import msgspec

from nobleflow.journal.interface import SegmentPhase

COMMIT_DURATION_BOUNDS_SECONDS = tuple(0.0005 * 2**exponent for exponent in range(14))


class CommitDurations(msgspec.Struct):
    """A histogram of the time from `propose_entry` to the commit."""

    bucket_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(COMMIT_DURATION_BOUNDS_SECONDS) + 1))
    """One count per upper bound, then one for longer durations. The counts are not cumulative."""
    sum_seconds: float = 0.0

    def record_duration(self, duration_seconds: float) -> None:
        self.bucket_counts[bisect_left(COMMIT_DURATION_BOUNDS_SECONDS, duration_seconds)] += 1
        self.sum_seconds += duration_seconds


class JournalStatistics(msgspec.Struct, kw_only=True, frozen=True):
    segment_counts: dict[SegmentPhase, int]
    led_segment_count: int
    leaderless_segment_count: int
    commit_durations: CommitDurations
    log_bytes: int
    archive_bytes: int
    storage_error_count: int
    corruption_count: int
    missing_item_count: int
    """Archive items that are damaged or not fetched yet."""
