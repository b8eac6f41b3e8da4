"""Keeps segments open for this process's new streams, and replaces each when it is old or a follower fails."""

from itertools import count
from math import inf
from typing import NamedTuple

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.journal.interface import Member
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, ProcessId, build_receipt
from nobleflow.streams.config import MAX_SEGMENT_DURATION_SECONDS
from nobleflow.streams.records import Intent
from nobleflow.streams.segments.followers import select_follower_pairs
from nobleflow.streams.segments.redundancy import VACATE_AFTER_SECONDS, has_been_absent
from nobleflow.streams.segments.table import Segment, SegmentTable

MAX_OPEN_SEGMENTS = 4
STREAMS_PER_OPEN_SEGMENT = 100
"""One process takes over a whole segment, so a busy leader deals its streams to several. See journal/cells.md."""
_FOLLOWER_REVIEW_SECONDS = 1.0


class _OpenSegment(NamedTuple):
    segment: Segment
    followers: set[Member]
    expires_at: float
    stream_indexes: "count[int]"


class SegmentAllocator:
    def __init__(self, table: SegmentTable, info: ProcessInfo, membership: MembershipView) -> None:
        self._table = table
        self._info = info
        self._membership = membership
        self._follower_pairs: list[tuple[Member, Member]] = []
        self._open_segments: dict[int, _OpenSegment] = {}
        """By the index of their followers in `_follower_pairs`."""
        self._pair_index = 0
        self._next_review_at = -inf

    @property
    def has_quorum(self) -> bool:
        return bool(self._follower_pairs)

    def allocate_receipt(self, wallet_id: str, now: float) -> tuple[Segment, Intent]:
        """Return a new stream's segment and its INTENT, which is not proposed yet. Requires `has_quorum`."""
        pair_count = min(len(self._table.context.streams) // STREAMS_PER_OPEN_SEGMENT, MAX_OPEN_SEGMENTS)
        pair_count = min(max(pair_count, 1), len(self._follower_pairs))
        self._pair_index = (self._pair_index + 1) % pair_count
        opened = self._get_open_segment(self._pair_index, pair_count, now)
        segment, stream_index = opened.segment, next(opened.stream_indexes)
        segment.count_allocated_receipt(1)
        if stream_index == MAX_STREAMS_PER_SEGMENT - 1:
            segment.stop_accepting_streams()
        return segment, Intent(stream_index, build_receipt(segment.segment_id, stream_index, wallet_id), wallet_id)

    def seal_segment(self) -> None:
        for opened in self._open_segments.values():
            opened.segment.stop_accepting_streams()

    def check_followers(self, now: float) -> None:
        pairs = self._follower_pairs
        if (
            not pairs
            or now >= self._next_review_at
            or not all(any(map(self._is_member_healthy, pair)) for pair in pairs)
        ):
            self._next_review_at = now + _FOLLOWER_REVIEW_SECONDS
            peers = select_follower_pairs(self._info, self._membership.list_peers(), self._is_peer_healthy)
            pairs = self._follower_pairs = [(_build_member(first), _build_member(second)) for first, second in peers]
        for index, opened in list(self._open_segments.items()):
            if now >= opened.expires_at or index >= len(pairs) or opened.followers != set(pairs[index]):
                self._open_segments.pop(index).segment.stop_accepting_streams()

    def handle_link_reset(self, process_id: ProcessId) -> None:
        if any(member.process_id == process_id for pair in self._follower_pairs for member in pair):
            self._next_review_at = -inf

    def _get_open_segment(self, pair_index: int, open_count: int, now: float) -> _OpenSegment:
        opened = self._open_segments.get(pair_index)
        if opened is None or not opened.segment.accepts_streams:
            followers = self._follower_pairs[pair_index]
            unix_time = self._table.context.ledger.get_receipt_time()
            third = self._membership.get_peer(followers[1].process_id)
            has_vacancy = third is None or third.is_retired or has_been_absent(third, now, VACATE_AFTER_SECONDS)
            segment_id = self._table.journal.open_segment(followers, unix_time, has_vacancy=has_vacancy)
            segment = self._table.get_segment(segment_id)
            segment.start_accepting_streams()
            # A sealed segment costs an entry in every tick until its last stream ends, so seal at most two per period.
            duration_seconds = self._table.context.config.segment_duration_seconds * max(open_count / 2, 1)
            expires_at = now + min(duration_seconds, MAX_SEGMENT_DURATION_SECONDS)
            opened = self._open_segments[pair_index] = _OpenSegment(segment, set(followers), expires_at, count())
        return opened

    def _is_member_healthy(self, member: Member) -> bool:
        peer = self._membership.get_peer(member.process_id)
        return peer is not None and peer.info.boot_id == member.boot_id and self._is_peer_healthy(peer)

    def _is_peer_healthy(self, peer: Peer) -> bool:
        is_failing = self._table.journal.is_peer_failing(peer.info.process_id)
        return peer.is_alive and peer.load.accepts_segments and not is_failing


def _build_member(peer: Peer) -> Member:
    return Member(peer.info.process_id, peer.info.boot_id)
