"""Keeps a segment open for this process's new streams, and replaces it when it is old or a follower fails."""

from itertools import count
from math import inf
from typing import NamedTuple

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.journal.interface import Member
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, ProcessId, build_receipt
from nobleflow.protocol.versions import ARBITRATION_VERSION
from nobleflow.streams.config import MAX_SEGMENT_DURATION_SECONDS
from nobleflow.streams.records import Intent
from nobleflow.streams.segments.followers import select_followers
from nobleflow.streams.segments.redundancy import VACATE_AFTER_SECONDS, has_been_absent
from nobleflow.streams.segments.table import Segment, SegmentTable

BUSY_STREAM_COUNT = 200
"""A sealed segment costs an entry in every tick until its last stream ends, so a busy process seals half as often."""
_FOLLOWER_REVIEW_SECONDS = 1.0


class _OpenSegment(NamedTuple):
    segment: Segment
    followers: set[Member]
    opened_at: float
    stream_indexes: "count[int]"


class SegmentAllocator:
    """One open segment costs the fewest frames, and its takeover is no slower. See journal/two-followers.md."""

    def __init__(self, table: SegmentTable, info: ProcessInfo, membership: MembershipView) -> None:
        self._table = table
        self._info = info
        self._membership = membership
        self._followers: tuple[Member, Member] | None = None
        self._opened: _OpenSegment | None = None
        self._next_review_at = -inf

    @property
    def has_quorum(self) -> bool:
        return self._followers is not None

    def allocate_receipt(self, wallet_id: str, now: float) -> tuple[Segment, Intent]:
        """Return a new stream's segment and its INTENT, which is not proposed yet. Requires `has_quorum`."""
        if (opened := self._opened) is None or not opened.segment.accepts_streams:
            opened = self._opened = self._open_segment(now)
        segment, stream_index = opened.segment, next(opened.stream_indexes)
        segment.count_allocated_receipt(1)
        if stream_index == MAX_STREAMS_PER_SEGMENT - 1:
            segment.stop_accepting_streams()
        return segment, Intent(stream_index, build_receipt(segment.segment_id, stream_index, wallet_id), wallet_id)

    def seal_segment(self) -> None:
        if self._opened:
            self._opened.segment.stop_accepting_streams()
            self._opened = None

    def check_followers(self, now: float) -> None:
        if not self._followers or now >= self._next_review_at or not any(map(self._is_member_healthy, self._followers)):
            self._next_review_at = now + _FOLLOWER_REVIEW_SECONDS
            peers = select_followers(self._info, self._membership.list_peers(), self._is_peer_healthy)
            self._followers = peers and (_build_member(peers[0]), _build_member(peers[1]))
        if (opened := self._opened) and (
            now >= opened.opened_at + self._compute_duration() or opened.followers != set(self._followers or ())
        ):
            self.seal_segment()

    def handle_link_reset(self, process_id: ProcessId) -> None:
        if any(member.process_id == process_id for member in self._followers or ()):
            self._next_review_at = -inf

    def _compute_duration(self) -> float:
        context = self._table.context
        factor = 2 if len(context.streams) >= BUSY_STREAM_COUNT else 1
        return min(factor * context.config.segment_duration_seconds, MAX_SEGMENT_DURATION_SECONDS)

    def _open_segment(self, now: float) -> _OpenSegment:
        followers = self._followers
        assert followers is not None, "a segment needs a quorum"
        unix_time = self._table.context.ledger.get_receipt_time()
        third = self._membership.get_peer(followers[1].process_id)
        # With the ledger's arbitration, either of two voters can add the third when it returns.
        min_seconds = 0 if self._table.context.cluster_version.value >= ARBITRATION_VERSION else VACATE_AFTER_SECONDS
        has_vacancy = third is None or third.is_retired or has_been_absent(third, now, min_seconds)
        segment = self._table.get_segment(
            self._table.journal.open_segment(followers, unix_time, has_vacancy=has_vacancy)
        )
        segment.start_accepting_streams()
        return _OpenSegment(segment, set(followers), now, count())

    def _is_member_healthy(self, member: Member) -> bool:
        peer = self._membership.get_peer(member.process_id)
        return peer is not None and peer.info.boot_id == member.boot_id and self._is_peer_healthy(peer)

    def _is_peer_healthy(self, peer: Peer) -> bool:
        is_failing = self._table.journal.is_peer_failing(peer.info.process_id)
        return peer.is_alive and peer.load.accepts_segments and not is_failing


def _build_member(peer: Peer) -> Member:
    return Member(peer.info.process_id, peer.info.boot_id)
