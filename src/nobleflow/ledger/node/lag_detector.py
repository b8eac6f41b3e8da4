"""Decides on the primary which standbys are slow, and whether its own links are. It does no I/O."""

from collections import deque
from collections.abc import Mapping, Sequence

SAMPLE_INTERVAL_SECONDS = 0.25
MAX_FLUSH_LAG_SECONDS = 0.5
MAX_REPLAY_LAG_SECONDS = 5.0
"""A promotion waits for the replay."""
MAX_ROUND_TRIP_SECONDS = 0.3

_SLOW_SAMPLE_COUNT = 8
_SLOW_LINK_SAMPLE_COUNT = 4
"""Each round trip is already the least of the last second."""


class LagDetector:
    def __init__(self) -> None:
        self.streaming_standbys: dict[str, bool] = {}
        """By name: whether the standby is slow."""
        self._positions: deque[int] = deque(maxlen=round(MAX_REPLAY_LAG_SECONDS / SAMPLE_INTERVAL_SECONDS))
        self._positions.extend([0] * (self._positions.maxlen or 0))
        self._scores: dict[str, int] = {}
        self._slow_link_sample_count = 0

    @property
    def has_slow_links(self) -> bool:
        return self._slow_link_sample_count >= _SLOW_LINK_SAMPLE_COUNT

    def record_positions(self, position: int, standby_positions: Mapping[str, tuple[int, int]]) -> None:
        """`standby_positions` has the flushed and the replayed position of each streaming standby."""
        min_flushed = self._positions[-round(MAX_FLUSH_LAG_SECONDS / SAMPLE_INTERVAL_SECONDS)]
        self.streaming_standbys = {}
        for name, (flushed, replayed) in standby_positions.items():
            change = 1 if flushed < min_flushed or replayed < self._positions[0] else -1
            score = max(self._scores.get(name, 0) + change, 0)
            if change > 0 and score == _SLOW_SAMPLE_COUNT:  # A slow standby also catches up briefly, after each sync.
                score *= 2
            self._scores[name] = min(score, 2 * _SLOW_SAMPLE_COUNT)
            self.streaming_standbys[name] = self._scores[name] >= _SLOW_SAMPLE_COUNT
        self._positions.append(position)

    def record_round_trips(self, own_seconds: Sequence[float | None], standby_seconds: float | None) -> None:
        """The links are slow if commits would take less than half as long on the link between the standbys."""
        known_seconds = [seconds for seconds in own_seconds if seconds is not None]
        is_slow = (
            standby_seconds is not None
            and len(known_seconds) == len(own_seconds)
            and min(known_seconds) > max(MAX_ROUND_TRIP_SECONDS, 2 * standby_seconds)
        )
        self._slow_link_sample_count = self._slow_link_sample_count + 1 if is_slow else 0
