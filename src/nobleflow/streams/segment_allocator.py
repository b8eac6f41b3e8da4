"""Keeps one segment open for this process's new streams, and replaces it when it is old or a follower fails."""

from math import inf

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.journal.interface import Member
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, ProcessId, build_receipt
from nobleflow.streams.followers import select_followers
from nobleflow.streams.records import Intent
from nobleflow.streams.segments import Segment, SegmentTable

_FOLLOWER_REVIEW_SECONDS = 1.0


class SegmentAllocator:
    def __init__(self, table: SegmentTable, info: ProcessInfo, membership: MembershipView) -> None:
        self._table = table
        self._info = info
        self._membership = membership
        self._followers: tuple[Member, Member] | None = None
        self._next_review_at = -inf
        self._segment: Segment | None = None
        self._sealed_at = inf
        self._next_stream_index = 0

    @property
    def has_quorum(self) -> bool:
        return self._followers is not None

    def allocate_receipt(self, wallet_id: str, now: float) -> tuple[Segment, Intent]:
        """Return a new stream's segment and its INTENT, which is not proposed yet. Requires `has_quorum`."""
        segment = self._get_segment(now)
        stream_index = self._next_stream_index
        self._next_stream_index += 1
        segment.count_allocated_receipt(1)
        return segment, Intent(stream_index, build_receipt(segment.segment_id, stream_index, wallet_id), wallet_id)

    def seal_segment(self) -> None:
        if self._segment:
            self._segment.stop_accepting_streams()
            self._segment = None

    def review_followers(self, now: float) -> None:
        if now >= self._sealed_at:
            self.seal_segment()
        if self._followers and now < self._next_review_at and any(map(self._is_member_healthy, self._followers)):
            return
        self._next_review_at = now + _FOLLOWER_REVIEW_SECONDS
        peers = select_followers(self._info, self._membership.list_peers(), self._is_peer_healthy)
        followers = (_build_member(peers[0]), _build_member(peers[1])) if peers else None
        if followers is None or self._followers is None or set(followers) != set(self._followers):
            self.seal_segment()
        self._followers = followers

    def handle_link_reset(self, process_id: ProcessId) -> None:
        if self._followers and any(member.process_id == process_id for member in self._followers):
            self._next_review_at = -inf

    def _get_segment(self, now: float) -> Segment:
        assert self._followers is not None
        segment = self._segment
        if segment is None or not segment.accepts_streams or self._next_stream_index == MAX_STREAMS_PER_SEGMENT:
            self.seal_segment()
            segment = self._segment = self._table.get_segment(self._table.journal.open_segment(self._followers))
            segment.start_accepting_streams()
            self._sealed_at = now + self._table.context.config.segment_duration_seconds
            self._next_stream_index = 0
        return segment

    def _is_member_healthy(self, member: Member) -> bool:
        peer = self._membership.get_peer(member.process_id)
        return peer is not None and peer.info.boot_id == member.boot_id and self._is_peer_healthy(peer)

    def _is_peer_healthy(self, peer: Peer) -> bool:
        is_failing = self._table.journal.is_peer_failing(peer.info.process_id)
        return peer.is_alive and peer.load.accepts_segments and not is_failing


def _build_member(peer: Peer) -> Member:
    return Member(peer.info.process_id, peer.info.boot_id)
