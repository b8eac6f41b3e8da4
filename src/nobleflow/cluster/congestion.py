"""Tells slow peers from dead ones by how late their frames arrive. See journal/overload.md.

Each timeout that expires causes work: an election, a search, a reconnection. If the peer was only slow, that work
makes it slower. So late frames lengthen the waits for peers, space out the frames to them, and stop new streams.
"""

from dataclasses import dataclass
from math import inf

from nobleflow.cluster.shared_outage import SharedOutageDetector
from nobleflow.protocol.identifiers import ProcessId, count_routers
from nobleflow.protocol.timeouts import DELAY_MEMORY_SECONDS, NORMAL_STALL_SECONDS

NORMAL_DELAY_SECONDS = 0.1
"""A busy peer stays below it, and one retransmission by TCP exceeds it."""
MAX_TIMEOUT_FACTOR = 10.0
MAX_FRAME_INTERVAL_SECONDS = 0.25
_MIN_FRAME_INTERVAL_SECONDS = 0.04
_HALF_LIFE_SECONDS = 1.5
_MAX_HALF_LIFE_SECONDS = 8.0
"""The longer frames have been late, the longer timeouts stay raised. In bad congestion, few frames arrive at all."""
_CLOCK_DRIFT_RATIO = 0.05
"""How fast a lasting difference between two clocks stops counting as a delay."""
_REVIEW_INTERVAL_SECONDS = 0.25
_STALLED_LINK_SECONDS = 1.0
"""Three losses in a row. A network that only loses some packets still carries new streams."""
_RECENT_SECONDS = 3.0
_LATE_SCORE_HALF_LIFE_SECONDS = 5.0
_MIN_UNRELIABLE_SCORE = 2.5
"""The score counts the reviews in which a peer's frames were late. See journal/lossy-machines.md."""
_MAX_RECOVERED_SCORE = 1.0
_CONGESTED_REVIEW_COUNT = 3
"""A pause or a healed partition delivers its late frames within one or two reviews."""


@dataclass(slots=True)
class _Link:
    boot_id: int
    clock_offset: float
    """The local time minus the sender's, for a frame without delay."""
    received_at: float
    late_at: float = -inf
    stalled_at: float = -inf
    late_score: float = 0.0


class CongestionMonitor:
    def __init__(self, local_id: ProcessId) -> None:
        self.outage_detector = SharedOutageDetector(local_id)
        self.timeout_factor = 1.0
        """For every wait for a peer. It follows the latest frames of any peer, and this process's own stalls."""
        self.delayed_at = -inf
        """When the last frame arrived that was late, for any reason."""
        self.frame_intervals: dict[ProcessId, float] = {}
        """The least seconds between two frames to each peer whose own frames are late."""
        self.unreliable_ids: set[ProcessId] = set()
        """The peers whose frames have lately been late several times."""
        self._links: dict[ProcessId, _Link] = {}
        self._reviewed_at = self._timer_late_at = -inf
        self._is_outage_shared = False
        self._late_review_count = 0
        self._congested_review_count = 0

    @property
    def is_congested(self) -> bool:
        """Whether frames from most routers keep arriving very late, or the routers all fail to reach each other."""
        return self._is_outage_shared or self._congested_review_count >= _CONGESTED_REVIEW_COUNT

    def has_recent_delay(self, now: float) -> bool:
        """A delay that is too short to raise `timeout_factor` can recur on each hop of a command and its answer."""
        return now < self.delayed_at + DELAY_MEMORY_SECONDS or self.has_recent_timer_lag(now)

    def has_recent_timer_lag(self, now: float) -> bool:
        return now < self._timer_late_at + DELAY_MEMORY_SECONDS

    def record_timer_lag(self, lag_seconds: float, now: float) -> None:
        if lag_seconds > NORMAL_DELAY_SECONDS:
            self._timer_late_at = now

    def record_frame(self, sender_id: ProcessId, boot_id: int, sent_at: float, read_at: float, now: float) -> None:
        """Every frame that arrived before `read_at` had been read by then, so a later wait was in this process.

        `sent_at` is on the sender's clock, which may jump forward.
        """
        offset, link = now - sent_at, self._links.get(sender_id)
        if link is None or link.boot_id != boot_id:
            link = self._links[sender_id] = _Link(boot_id, offset, now)
        link.clock_offset = min(offset, link.clock_offset + _CLOCK_DRIFT_RATIO * (now - link.received_at))
        link.received_at = now
        delay_seconds = offset - link.clock_offset
        network_seconds = delay_seconds - (now - read_at)
        is_late = network_seconds > NORMAL_DELAY_SECONDS
        self.outage_detector.record_frame(sender_id, now, is_late=is_late)
        if delay_seconds <= NORMAL_DELAY_SECONDS:
            return
        self.delayed_at = now
        # TCP doubles its delay with each loss, so the timeouts must be ahead of it from the first one on.
        factor = 2 * delay_seconds / NORMAL_DELAY_SECONDS if is_late else delay_seconds / NORMAL_STALL_SECONDS
        self.timeout_factor = max(self.timeout_factor, min(factor, MAX_TIMEOUT_FACTOR))
        if is_late:
            interval_seconds = min(network_seconds / 2, MAX_FRAME_INTERVAL_SECONDS)
            self.frame_intervals[sender_id] = max(self.frame_intervals.get(sender_id, 0.0), interval_seconds)
            link.late_at = now
        if network_seconds > _STALLED_LINK_SECONDS:
            link.stalled_at = now

    def record_arrival(self, opener_id: ProcessId, now: float) -> None:
        self.outage_detector.record_arrival(opener_id, now)
        self._check_outage(now)

    def _check_outage(self, now: float) -> None:
        self._is_outage_shared = self.outage_detector.is_outage_shared(now)
        if self._is_outage_shared:
            self.timeout_factor, self.delayed_at = MAX_TIMEOUT_FACTOR, now

    def check_timeouts(self, now: float) -> None:
        if now < self._reviewed_at + _REVIEW_INTERVAL_SECONDS:
            return
        self._check_outage(now)
        elapsed_seconds = min(now - self._reviewed_at, 2 * _REVIEW_INTERVAL_SECONDS)
        has_late_frame = any(self._links[key].late_at > self._reviewed_at for key in self.frame_intervals)
        self._late_review_count = self._late_review_count + has_late_frame if self.timeout_factor > 1 else 0
        half_life_seconds = min(max(self._late_review_count, _HALF_LIFE_SECONDS), _MAX_HALF_LIFE_SECONDS)
        self.timeout_factor = max(self.timeout_factor * 0.5 ** (elapsed_seconds / half_life_seconds), 1.0)
        decay = 0.5 ** (elapsed_seconds / _HALF_LIFE_SECONDS)
        self.frame_intervals = {
            key: seconds * decay
            for key, seconds in self.frame_intervals.items()
            if seconds > _MIN_FRAME_INTERVAL_SECONDS
        }
        if not self.frame_intervals:
            self._congested_review_count = 0
        elif not self._are_most_routers_slow(now):
            self._congested_review_count //= 2
        elif has_late_frame:
            self._congested_review_count += 1
        self._score_links(0.5 ** (elapsed_seconds / _LATE_SCORE_HALF_LIFE_SECONDS))
        self._reviewed_at = now

    def _score_links(self, decay: float) -> None:
        for link in self._links.values():
            link.late_score = decay * link.late_score + (link.late_at > self._reviewed_at)
        self.unreliable_ids = {
            key
            for key, link in self._links.items()
            if link.late_score > (_MAX_RECOVERED_SCORE if key in self.unreliable_ids else _MIN_UNRELIABLE_SCORE)
        }

    def _are_most_routers_slow(self, now: float) -> bool:
        recent_ids = [key for key, link in self._links.items() if link.received_at > now - _RECENT_SECONDS]
        slow_ids = [key for key, link in self._links.items() if link.stalled_at > now - _RECENT_SECONDS]
        return 2 * count_routers(slow_ids) > count_routers(recent_ids)
