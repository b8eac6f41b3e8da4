"""Finds the present members of a segment that this process does not hold. Safety never depends on the answer."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from math import inf

from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.voter_configuration import list_holders
from nobleflow.journal.messages import ConfigurationNotice, Notice, SegmentClosed, SegmentQuery
from nobleflow.journal.rate_limit import RateLimit
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members

QUERY_INTERVAL_SECONDS = 0.2
MAX_LOCATION_COUNT = 4096
SWEEP_STEP_COUNT = 6
"""How many more processes each query asks while no known member answers."""
SWEEP_QUERIES_PER_SECOND = 100
SWEEP_BURST_SECONDS = 2.0
"""Any client can name a segment that does not exist, so the sweeps of all segments share one rate."""


@dataclass(slots=True)
class _Location:
    process_ids: tuple[ProcessId, ...]
    generation: float = 0
    """Infinite once the segment is closed."""
    query_time: float = -inf
    is_answered: bool = True
    swept_count: int = 0


class SegmentLocator:
    """Asks the last known members, and if none of them holds the segment, ever more distant peers.

    Replacements are chosen near the members on the ring, so the first steps of that sweep usually find one.
    """

    def __init__(
        self, context: Context, list_alive_peers: Callable[[Iterable[ProcessId]], Sequence[ProcessId]]
    ) -> None:
        self._context = context
        self._list_alive_peers = list_alive_peers
        self._locations: dict[SegmentId, _Location] = {}
        """The least recently used first."""
        self._sweep_limit = RateLimit(context.clock, SWEEP_QUERIES_PER_SECOND, SWEEP_BURST_SECONDS)

    def find_members(self, segment_id: SegmentId) -> tuple[ProcessId, ...]:
        """Return the best guess, and improve it for the next call."""
        location, now = self._use_location(segment_id), self._context.clock.now
        if now - location.query_time >= QUERY_INTERVAL_SECONDS * self._context.get_timeout_factor(()):
            self._send_queries(segment_id, location.process_ids)
            if not location.is_answered:
                self.advance_sweep(segment_id)
            location.query_time, location.is_answered = now, False
        return location.process_ids

    def advance_sweep(self, segment_id: SegmentId) -> None:
        if self._sweep_limit.is_exceeded():
            return
        location = self._use_location(segment_id)
        peer_ids = self._list_alive_peers(location.process_ids)
        start_index = location.swept_count if location.swept_count < len(peer_ids) else 0
        location.swept_count = start_index + SWEEP_STEP_COUNT
        self._sweep_limit.charge_units(SWEEP_STEP_COUNT)
        self._send_queries(segment_id, peer_ids[start_index : location.swept_count])

    def receive_notice(self, sender: ProcessId, notice: Notice) -> None:
        if (location := self._locations.get(notice.segment_id)) is None:
            return
        match notice:
            case ConfigurationNotice(configuration=configuration) if configuration.generation > location.generation:
                location.process_ids, location.generation = configuration.member_ids, configuration.generation
                location.is_answered, location.swept_count = True, 0
            case ConfigurationNotice(configuration=configuration):
                location.is_answered |= (
                    configuration.generation == location.generation and sender in configuration.member_ids
                )
            case SegmentClosed():
                location.process_ids = list_holders(notice.segment_id, (*notice.added_ids, sender))
                location.generation, location.is_answered = inf, True

    def _use_location(self, segment_id: SegmentId) -> _Location:
        location = self._locations.pop(segment_id, None) or _Location(get_segment_members(segment_id))
        self._locations[segment_id] = location
        if len(self._locations) > MAX_LOCATION_COUNT:
            del self._locations[next(iter(self._locations))]
        return location

    def _send_queries(self, segment_id: SegmentId, process_ids: Iterable[ProcessId]) -> None:
        for process_id in process_ids:
            self._context.send_message(process_id, SegmentQuery(segment_id))
