"""The processes that have just answered as leaders. Safety never depends on them. See journal/two-followers.md.

After a takeover, hundreds of readers and jobs search for the same leader. Asking every member would cost the remaining
follower, on which each commit waits, as many frames as the leader.
"""

from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.timeouts import BUSY_SOURCE_DELAY_SECONDS

HINT_LIFETIME_SECONDS = 0.5
"""Shorter than any client's or worker's wait for a silent router, so a silent leader's hint has expired by then."""
HINTED_ANSWER_SECONDS = 0.3
"""How long a request that went only to the hinted leader waits until it is repeated to all members."""


class LeaderHints:
    def __init__(self) -> None:
        self._hints: dict[SegmentId, tuple[ProcessId, float]] = {}
        """Each leader with the hint's expiry time, the oldest first."""
        self._busy_until: dict[ProcessId | None, float] = {}

    def record_takeover(self, segment_id: SegmentId, process_id: ProcessId, busy_seconds: float, now: float) -> None:
        self.record_leader(segment_id, process_id, now)
        self._busy_until[process_id] = max(self._busy_until.get(process_id, now), now + busy_seconds)

    def is_busy(self, process_id: ProcessId | None, now: float) -> bool:
        """A repeated request would only lengthen its queue. See journal/takeover-work.md."""
        return now < self._busy_until.get(process_id, now)

    def get_extra_wait_seconds(self, process_id: ProcessId | None, now: float) -> float:
        return BUSY_SOURCE_DELAY_SECONDS if self.is_busy(process_id, now) else 0.0

    def record_leader(self, segment_id: SegmentId, process_id: ProcessId, now: float) -> None:
        hints = self._hints
        hints.pop(segment_id, None)
        hints[segment_id] = process_id, now + HINT_LIFETIME_SECONDS
        while hints[oldest_id := next(iter(hints))][1] < now:
            del hints[oldest_id]

    def remove_process(self, process_id: ProcessId | None) -> None:
        self._hints = {key: hint for key, hint in self._hints.items() if hint[0] != process_id}
        self._busy_until.pop(process_id, None)

    def find_leader(self, segment_id: SegmentId, now: float) -> ProcessId | None:
        hint = self._hints.get(segment_id)
        return hint[0] if hint and now <= hint[1] else None
