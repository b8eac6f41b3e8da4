"""The segments that this process is a member of: their streams, and the batches of those that it leads."""

import logging
from typing import Protocol

from nobleflow.journal.interface import JournalPort
from nobleflow.protocol.identifiers import SegmentId
from nobleflow.streams.leader import LeaderContext, StreamLeader
from nobleflow.streams.records import Record, encode_records
from nobleflow.streams.state import StreamState, apply_entry

logger = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 256 << 10


class SegmentEvents(Protocol):
    def request_flush(self) -> None: ...

    def handle_opened_stream(self, leader: StreamLeader) -> None: ...

    def handle_lost_segment(self, segment_id: SegmentId) -> None: ...


class Segment:
    """One member's copy of a segment's unsettled streams."""

    def __init__(self, segment_id: SegmentId, table: "SegmentTable") -> None:
        self.segment_id = segment_id
        self._table = table
        self.streams: dict[int, StreamState] = {}
        self.is_leading = False
        self.is_forced = False
        self.accepts_streams = False
        """Only the process that opened the segment places streams in it, so stream indexes are never reused."""
        self.uncommitted_open_count = 0
        self._records: list[Record] = []
        self._size_bytes = 0
        self._entries: list[bytes] = []
        self._is_closing = False

    def append_record(self, record: Record, size_bytes: int = 0) -> None:
        if not self._records:
            self._table.mark_dirty(self)
        self._records.append(record)
        self._size_bytes += size_bytes
        if self._size_bytes > _MAX_ENTRY_BYTES:
            self._cut_entry()

    def propose_entries(self) -> None:
        if self._records:
            self._cut_entry()
        for entry in self._entries:
            self._table.journal.propose_entry(self.segment_id, entry)
        self._entries.clear()

    def close_if_settled(self) -> None:
        is_settled = not (self.accepts_streams or self.streams or self.uncommitted_open_count)
        if self.is_leading and is_settled and not self._is_closing:
            self._is_closing = True
            self._table.journal.close_segment(self.segment_id)

    def start_leading(self) -> None:
        self.is_leading = True
        for stream in self.streams.values():
            StreamLeader(self._table.context, self, stream).start()

    def stop_leading(self) -> None:
        self.is_leading = self.accepts_streams = self._is_closing = False
        for stream in self.streams.values():
            if leader := self._table.context.streams.get(stream.opening.receipt):
                leader.stop()
        self._records, self._entries = [], []
        self._size_bytes = self.uncommitted_open_count = 0

    def handle_opened_stream(self, stream: StreamState) -> None:
        if self.is_leading:
            self.uncommitted_open_count -= 1
            leader = StreamLeader(self._table.context, self, stream)
            leader.start()
            self._table.events.handle_opened_stream(leader)
        else:
            # A follower that lacks the vocabulary fetches it now, while the leader is still there.
            opening = stream.opening
            self._table.context.vocabularies.find_vocabulary(opening.receipt, opening.request.model, stream.token_log)

    def archive_stream(self, stream_index: int, data: bytes) -> None:
        self._table.journal.write_archive_item(self.segment_id, stream_index, data)

    def _cut_entry(self) -> None:
        self._entries.append(encode_records(self._records))
        self._records, self._size_bytes = [], 0


class SegmentTable:
    """The journal's observer."""

    journal: JournalPort
    """Set after construction, because the journal needs its observer first."""

    def __init__(self, context: LeaderContext, events: SegmentEvents) -> None:
        self.context = context
        self.events = events
        self.segments: dict[SegmentId, Segment] = {}
        self._dirty_segments: dict[Segment, None] = {}

    def get_segment(self, segment_id: SegmentId) -> Segment:
        segment = self.segments.get(segment_id)
        if segment is None:
            segment = self.segments[segment_id] = Segment(segment_id, self)
        return segment

    def list_led_segments(self) -> list[Segment]:
        return [segment for segment in self.segments.values() if segment.is_leading]

    def mark_dirty(self, segment: Segment) -> None:
        self._dirty_segments[segment] = None
        self.events.request_flush()

    def propose_entries(self) -> None:
        segments, self._dirty_segments = self._dirty_segments, {}
        for segment in segments:
            segment.propose_entries()

    def force_close(self, segment_id: SegmentId) -> None:
        """Lead with the local copy and end every open stream as `journal_lost`. Raises ValueError without a copy."""
        self.journal.force_leadership(segment_id)
        self.get_segment(segment_id).is_forced = True

    def apply_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        segment = self.get_segment(segment_id)
        apply_entry(segment.streams, payload, segment)

    def start_leading(self, segment_id: SegmentId) -> None:
        segment = self.get_segment(segment_id)
        self.context.metrics.takeover_count += 1
        logger.info("took over a segment", extra={"segment_id": segment_id.hex(), "streams": len(segment.streams)})
        segment.start_leading()

    def stop_leading(self, segment_id: SegmentId) -> None:
        self.get_segment(segment_id).stop_leading()
        self.events.handle_lost_segment(segment_id)

    def release_segment(self, segment_id: SegmentId) -> None:
        self.segments.pop(segment_id, None)
