"""Finds the present members of a segment that this process does not hold. Safety never depends on the answer."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import inf

from nobleflow.journal.context import Context
from nobleflow.journal.messages import ConfigurationNotice, Notice, SegmentClosed, SegmentQuery
from nobleflow.journal.voter_configuration import list_holders
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members

QUERY_INTERVAL_SECONDS = 0.2
MAX_LOCATION_COUNT = 4096
BROADCASTS_PER_SECOND = 20
BROADCAST_BURST_SECONDS = 10.0
"""Any client can name a segment that does not exist, so asking every process is rationed."""


@dataclass(slots=True)
class _Location:
    process_ids: tuple[ProcessId, ...]
    generation: float = 0
    """Infinite once the segment is closed."""
    query_time: float = -inf
    is_answered: bool = True


class SegmentLocator:
    """Asks the last known members while a search goes on, and every process only if none of them holds the segment."""

    def __init__(self, context: Context, list_alive_peers: Callable[[], Iterable[ProcessId]]) -> None:
        self._context = context
        self._list_alive_peers = list_alive_peers
        self._locations: dict[SegmentId, _Location] = {}
        """The least recently used first."""
        self._broadcast_time = -inf

    def find_members(self, segment_id: SegmentId) -> tuple[ProcessId, ...]:
        """Return the best guess, and improve it for the next call."""
        location = self._locations.pop(segment_id, None) or _Location(get_segment_members(segment_id))
        self._locations[segment_id] = location
        if len(self._locations) > MAX_LOCATION_COUNT:
            del self._locations[next(iter(self._locations))]
        now = self._context.clock.now
        if now - location.query_time >= QUERY_INTERVAL_SECONDS:
            if location.is_answered or not self._spend_broadcast():
                self._send_queries(segment_id, location.process_ids)
            else:
                self.broadcast_query(segment_id)
            location.query_time, location.is_answered = now, False
        return location.process_ids

    def broadcast_query(self, segment_id: SegmentId) -> None:
        self._send_queries(segment_id, self._list_alive_peers())

    def receive_notice(self, sender: ProcessId, notice: Notice) -> None:
        if (location := self._locations.get(notice.segment_id)) is None:
            return
        match notice:
            case ConfigurationNotice(configuration=configuration) if configuration.generation > location.generation:
                location.process_ids, location.generation = configuration.member_ids, configuration.generation
                location.is_answered = True
            case ConfigurationNotice(configuration=configuration):
                location.is_answered |= (
                    configuration.generation == location.generation and sender in configuration.member_ids
                )
            case SegmentClosed():
                location.process_ids = list_holders(notice.segment_id, (*notice.added_ids, sender))
                location.generation, location.is_answered = inf, True

    def _spend_broadcast(self) -> bool:
        now = self._context.clock.now
        broadcast_time = max(self._broadcast_time, now - BROADCAST_BURST_SECONDS) + 1 / BROADCASTS_PER_SECOND
        if broadcast_time > now:
            return False
        self._broadcast_time = broadcast_time
        return True

    def _send_queries(self, segment_id: SegmentId, process_ids: Iterable[ProcessId]) -> None:
        for process_id in process_ids:
            self._context.send_message(process_id, SegmentQuery(segment_id))
