"""Tells slow peers from dead ones by how late their frames arrive. See journal/overload.md.

Each timeout that expires causes work: an election, a search, a reconnection. If the peer was only slow, that work
makes it slower. So late frames lengthen the waits for their sender and space out the frames to it. Those of several
routers lengthen all waits, and those of most stop new streams.

A request and its answer also wait for a pass of each event loop. That time is the *backlog*, and a repetition within it
only lengthens those passes. See journal/backlogs.md.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from math import ceil, inf

from nobleflow.cluster.shared_outage import SharedOutageDetector
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId, count_routers, is_same_router
from nobleflow.protocol.timeouts import (
    DELAY_MEMORY_SECONDS,
    LEASE_TIMEOUT_SECONDS,
    MAX_BACKLOG_SECONDS,
    NORMAL_STALL_SECONDS,
)

NORMAL_DELAY_SECONDS = 0.1
"""A busy peer stays below it, and one retransmission by TCP exceeds it."""
MAX_TIMEOUT_FACTOR = 10.0
MAX_FRAME_INTERVAL_SECONDS = 0.25
ROUTERS_PER_SLOW_ROUTER = 4
"""At most one of so many routers counts as slow."""
_SCORED_LINK_COUNT = 3
"""TCP repeats most lost packets in time, so one link gives too little evidence."""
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
    reported_score: float = 0.0
    """The peer's `late_score` of this process's frames."""


class CongestionMonitor:
    def __init__(self, local_id: ProcessId) -> None:
        self.outage_detector = SharedOutageDetector(local_id)
        self.timeout_factor = 1.0
        """For every wait for a peer. It follows late frames from two routers, and this process's own stalls."""
        self.slow_ids: Collection[ProcessId] = ()
        """The peers that gossip calls slow. Their late frames say nothing about this process or the network."""
        self.expects_slow_commits = False
        """The cluster tolerates slow disks, because it has too few quick ones."""
        self.delayed_at = -inf
        """When the last frame arrived that was late, for any reason."""
        self.frame_intervals: dict[ProcessId, float] = {}
        """The least seconds between two frames to each peer whose own frames are late."""
        self.unreliable_ids: set[ProcessId] = set()
        """The peers whose frames have lately been late several times."""
        self.lag_seconds = 0.0
        """The recent peak of this process's timer lag and of its workers' wait for a read, or 0 if that is normal."""
        self.worker_waited_at = -inf
        """When a worker's connection last waited long for a read."""
        self._peer_lags: dict[ProcessId, float] = {}
        """Those above 0 that peers have reported."""
        self._local_id = local_id
        self._links: dict[ProcessId, _Link] = {}
        self._peer_factors: dict[ProcessId, float] = {}
        """Those above 1, from each peer's own late frames."""
        self._reviewed_at = self._timer_late_at = self._shared_late_at = self._timer_excused_until = -inf
        self._checked_at = self._read_at = -inf
        """The last two calls of `check_timeouts`. Each link has been read between them."""
        self._timer_score, self._is_timer_late = 0.0, False
        self._is_outage_shared = False
        self._late_review_count = 0
        self._congested_review_count = 0

    @property
    def is_congested(self) -> bool:
        """Whether frames from most routers keep arriving very late, or the routers all fail to reach each other."""
        return self._is_outage_shared or self._congested_review_count >= _CONGESTED_REVIEW_COUNT

    @property
    def max_timeout_factor(self) -> float:
        return self.get_timeout_factor(self._peer_factors)

    def get_timeout_factor(self, process_ids: Iterable[ProcessId | None]) -> float:
        """Return the factor for a wait for any of `process_ids`."""
        if not self._peer_factors:
            return self.timeout_factor
        return max([self.timeout_factor, *(self._peer_factors.get(key, 1.0) for key in process_ids if key is not None)])

    @property
    def max_backlog_seconds(self) -> float:
        return self.get_backlog_seconds(self._peer_lags)

    def get_backlog_seconds(self, process_ids: Iterable[ProcessId | None]) -> float:
        """Return how long a request to any of `process_ids` and its answer may wait for event loops."""
        if not self._peer_lags:
            return self.lag_seconds
        peer_seconds = max((self._peer_lags.get(key, 0.0) for key in process_ids if key is not None), default=0.0)
        return min(self.lag_seconds + peer_seconds, MAX_BACKLOG_SECONDS)

    def are_most_silent(self, process_ids: Collection[ProcessId | None]) -> bool:
        """Return whether most of `process_ids` have sent no frame for longer than a backlog can explain."""
        silent_count = sum(
            self._read_at - self._links[key].received_at > LEASE_TIMEOUT_SECONDS + self.get_backlog_seconds([key])
            for key in process_ids
            if key is not None and key in self._links
        )
        return 2 * silent_count > len(process_ids)

    def compute_extra_wait(self, process_ids: Collection[ProcessId | None]) -> float:
        """Return the backlog of `process_ids` in seconds, or 0 if most of them are silent."""
        backlog_seconds = self.get_backlog_seconds(process_ids)
        return 0.0 if backlog_seconds and self.are_most_silent(process_ids) else backlog_seconds

    def get_late_score(self, process_id: ProcessId) -> float:
        link = self._links.get(process_id)
        return link.late_score if link else 0.0

    def compute_own_score(self) -> float:
        """Return how often this process's timers, or several of its links in either direction, were lately late."""
        router_scores: dict[int, float] = {}
        for key, link in self._links.items():
            is_recent = link.received_at > self._reviewed_at - _RECENT_SECONDS
            if is_recent and not (key in self.slow_ids or is_same_router(key, self._local_id)):
                router_key = key // MAX_PROCESSES_PER_ROUTER
                router_scores[router_key] = max(router_scores.get(router_key, 0), link.late_score + link.reported_score)
        # The worst links may be late because of their other end.
        scores = sorted(router_scores.values(), reverse=True)[ceil(len(router_scores) / ROUTERS_PER_SLOW_ROUTER) :]
        return max(self._timer_score, sum(scores[:_SCORED_LINK_COUNT]))

    def excuse_timer_lag(self, end_time: float) -> None:
        """A takeover saturates a healthy process too."""
        self._timer_excused_until = max(self._timer_excused_until, end_time)

    def has_recent_delay(self, now: float) -> bool:
        """A delay that is too short to raise `timeout_factor` can recur on each hop of a command and its answer."""
        return now < self.delayed_at + DELAY_MEMORY_SECONDS or self.has_recent_timer_lag(now)

    def has_recent_timer_lag(self, now: float) -> bool:
        return now < self._timer_late_at + DELAY_MEMORY_SECONDS

    def record_timer_lag(self, lag_seconds: float, now: float) -> None:
        if lag_seconds > NORMAL_DELAY_SECONDS:
            self._timer_late_at = now
            self._raise_lag(lag_seconds)
            self._is_timer_late |= now > self._timer_excused_until

    def record_worker_wait(self, seconds: float, now: float) -> None:
        if seconds > NORMAL_DELAY_SECONDS:
            self.worker_waited_at = now
            self._raise_lag(seconds)

    def _raise_lag(self, seconds: float) -> None:
        self.lag_seconds = min(max(self.lag_seconds, seconds), MAX_BACKLOG_SECONDS)

    def record_peer_lag(self, sender_id: ProcessId, lag_seconds: float) -> None:
        if lag_seconds:
            self._peer_lags[sender_id] = lag_seconds
        else:
            self._peer_lags.pop(sender_id, None)

    def record_frame(
        self, sender_id: ProcessId, boot_id: int, sent_at: float, read_at: float, now: float, late_score: float = 0.0
    ) -> None:
        """Every frame that arrived before `read_at` had been read by then, so a later wait was in this process.

        `sent_at` is on the sender's clock, which may jump forward. `late_score` is the sender's, of this process.
        """
        offset, link = now - sent_at, self._links.get(sender_id)
        if link is None or link.boot_id != boot_id:
            link = self._links[sender_id] = _Link(boot_id, offset, now)
        link.clock_offset = min(offset, link.clock_offset + _CLOCK_DRIFT_RATIO * (now - link.received_at))
        link.received_at, link.reported_score = now, late_score
        delay_seconds = offset - link.clock_offset
        network_seconds = delay_seconds - (now - read_at)
        is_late = network_seconds > NORMAL_DELAY_SECONDS
        self.outage_detector.record_frame(sender_id, now, is_late=is_late)
        if delay_seconds <= NORMAL_DELAY_SECONDS:
            return
        self.delayed_at, stall_seconds = now, min(delay_seconds, now - read_at)
        self.timeout_factor = max(self.timeout_factor, min(stall_seconds / NORMAL_STALL_SECONDS, MAX_TIMEOUT_FACTOR))
        if is_late:
            # TCP doubles its delay with each loss, so the timeouts must be ahead of it from the first one on.
            self._raise_peer_factor(sender_id, min(2 * delay_seconds / NORMAL_DELAY_SECONDS, MAX_TIMEOUT_FACTOR), now)
            interval_seconds = min(network_seconds / 2, MAX_FRAME_INTERVAL_SECONDS)
            self.frame_intervals[sender_id] = max(self.frame_intervals.get(sender_id, 0.0), interval_seconds)
            link.late_at = now
        if network_seconds > _STALLED_LINK_SECONDS:
            link.stalled_at = now

    def _raise_peer_factor(self, sender_id: ProcessId, factor: float, now: float) -> None:
        """A second router's late frames show a congestion, which the links that have lost nothing yet must expect.

        Among three routers one suffices, because it is a member of every segment.
        """
        self._peer_factors[sender_id] = max(self._peer_factors.get(sender_id, 1.0), factor)
        if sender_id in self.slow_ids:
            return
        has_second_router = any(
            not (key in self.slow_ids or is_same_router(key, sender_id)) for key in self._peer_factors
        )
        if has_second_router or count_routers([self._local_id, *self._list_recent_ids(now)]) < ROUTERS_PER_SLOW_ROUTER:
            self.timeout_factor, self._shared_late_at = max(self.timeout_factor, factor), now

    def record_arrival(self, opener_id: ProcessId, now: float) -> None:
        self.outage_detector.record_arrival(opener_id, now)
        self._check_outage(now)

    def _check_outage(self, now: float) -> None:
        self._is_outage_shared = self.outage_detector.is_outage_shared(now)
        if self._is_outage_shared:
            self.timeout_factor, self.delayed_at = MAX_TIMEOUT_FACTOR, now

    def check_timeouts(self, now: float) -> None:
        self._read_at, self._checked_at = self._checked_at, now
        if now < self._reviewed_at + _REVIEW_INTERVAL_SECONDS:
            return
        self._check_outage(now)
        elapsed_seconds = min(now - self._reviewed_at, 2 * _REVIEW_INTERVAL_SECONDS)
        has_late_frame = any(self._links[key].late_at > self._reviewed_at for key in self.frame_intervals)
        has_shared_delay = self._shared_late_at > self._reviewed_at
        self._late_review_count = self._late_review_count + has_shared_delay if self.timeout_factor > 1 else 0
        self.timeout_factor = _decay_factor(self.timeout_factor, self._late_review_count, elapsed_seconds)
        self._peer_factors = {
            key: _decay_factor(factor, self._links[key].late_score, elapsed_seconds)
            for key, factor in self._peer_factors.items()
            if factor > 1
        }
        decay = 0.5 ** (elapsed_seconds / _HALF_LIFE_SECONDS)
        self.lag_seconds *= decay if self.lag_seconds > NORMAL_DELAY_SECONDS else 0.0
        self._peer_lags = {key: lag * decay for key, lag in self._peer_lags.items() if lag > NORMAL_DELAY_SECONDS}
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
        self._timer_score, self._is_timer_late = decay * self._timer_score + self._is_timer_late, False
        for link in self._links.values():
            link.late_score = decay * link.late_score + (link.late_at > self._reviewed_at)
        self.unreliable_ids = {
            key
            for key, link in self._links.items()
            if link.late_score > (_MAX_RECOVERED_SCORE if key in self.unreliable_ids else _MIN_UNRELIABLE_SCORE)
        }

    def _are_most_routers_slow(self, now: float) -> bool:
        slow_ids = [key for key, link in self._links.items() if link.stalled_at > now - _RECENT_SECONDS]
        return 2 * count_routers(slow_ids) > count_routers(self._list_recent_ids(now))

    def _list_recent_ids(self, now: float) -> list[ProcessId]:
        return [key for key, link in self._links.items() if link.received_at > now - _RECENT_SECONDS]


def _decay_factor(factor: float, late_review_count: float, elapsed_seconds: float) -> float:
    half_life_seconds = min(max(late_review_count, _HALF_LIFE_SECONDS), _MAX_HALF_LIFE_SECONDS)
    return max(factor * pow(0.5, elapsed_seconds / half_life_seconds), 1.0)
