"""One heartbeat for each peer covers all segments in which nothing has changed. See journal/journal-at-scale.md.

Neither side keeps any state for it. A follower confirms what equals its own state, and gets an `Append` for the rest.
"""

from collections.abc import Mapping

from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.messages import Heartbeat, HeartbeatReply, QuietSegment
from nobleflow.protocol.identifiers import ProcessId, SegmentId


class QuietHeartbeats:
    def __init__(self, context: Context, replicas: Mapping[SegmentId, Replica]) -> None:
        self._context = context
        self._replicas = replicas

    def send_heartbeats(self) -> list[Replica]:
        """Return the replicas that are not quiet, and must send their own periodic messages."""
        is_healthy = self._context.storage.is_healthy()
        segments_by_peer: dict[ProcessId, list[QuietSegment]] = {}
        busy_replicas = []
        for segment_id, replica in self._replicas.items():
            leadership = replica.leadership
            if not replica.is_idle() or (leadership and not (is_healthy and leadership.is_quiet())):
                busy_replicas.append(replica)
            elif leadership:
                segment = segment_id, replica.log.term, replica.commit_index
                for peer_id in replica.peer_ids:
                    segments_by_peer.setdefault(peer_id, []).append(segment)
        for peer_id, segments in segments_by_peer.items():
            self._context.send_message(peer_id, Heartbeat(segments))
        return busy_replicas

    def receive_message(self, sender: ProcessId, message: Heartbeat | HeartbeatReply) -> None:
        if isinstance(message, Heartbeat):
            self._answer_heartbeat(sender, message)
        else:
            self._receive_reply(sender, message)

    def _answer_heartbeat(self, sender: ProcessId, heartbeat: Heartbeat) -> None:
        is_healthy, reply = self._context.storage.is_healthy(), HeartbeatReply([], [])
        for segment_id, term, commit_index in heartbeat.segments:
            replica = self._replicas.get(segment_id)
            is_confirmed = is_healthy and replica and replica.confirm_heartbeat(sender, term, commit_index)
            (reply.confirmed_ids if is_confirmed else reply.refused_ids).append(segment_id)
        self._context.send_message(sender, reply)

    def _receive_reply(self, sender: ProcessId, reply: HeartbeatReply) -> None:
        if reply.confirmed_ids:
            self._context.peers.record_success(sender)
        for segment_ids, is_confirmed in ((reply.confirmed_ids, True), (reply.refused_ids, False)):
            for segment_id in segment_ids:
                if (replica := self._replicas.get(segment_id)) and replica.leadership:
                    replica.leadership.receive_heartbeat_reply(sender, is_confirmed)
