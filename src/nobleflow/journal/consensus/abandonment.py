"""Drops a segment that never committed, and that two new disks keep from electing a leader (restart rule 9).

Its members cannot tell it from a segment that has replaced all three, so they decide nothing and write no tombstone.
"""

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.consensus.replica_set import ReplicaSet
from nobleflow.journal.messages import ReplicaMessage, TermQuery, TermReport
from nobleflow.protocol.identifiers import SegmentId

ABANDONMENT_TIMEOUT_SECONDS = 4.0


def is_from_new_disk(message: ReplicaMessage) -> bool:
    """Such a sender knows the segment only from its peers, so its message is no evidence that the segment exists."""
    return isinstance(message, TermQuery | TermReport) and message.has_new_disk


class AbandonmentCheck:
    def __init__(self, context: Context, replicas: ReplicaSet, store: ArchiveStore) -> None:
        self._context = context
        self._replicas = replicas
        self._store = store
        self._deadlines: dict[SegmentId, float] = {}

    def record_message(self, message: ReplicaMessage, replica: Replica) -> None:
        """A member with a new disk keeps the segment for as long as another member does."""
        if replica.log.has_new_disk and not is_from_new_disk(message):
            self._deadlines.pop(replica.segment_id, None)

    def check_timeouts(self) -> None:
        now = self._context.clock.now
        self._deadlines = {
            segment_id: self._deadlines.get(segment_id, now + ABANDONMENT_TIMEOUT_SECONDS)
            for segment_id, replica in self._replicas.by_id.items()
            if self._can_abandon(replica)
        }
        for segment_id, deadline in self._deadlines.items():
            if now >= deadline:
                replica = self._replicas.by_id[segment_id]
                replica.log_event("segment abandoned before its first commit")
                self._store.drop_segment(segment_id)
                self._replicas.remove_replica(replica)

    def _can_abandon(self, replica: Replica) -> bool:
        log = replica.log
        has_commit = not log.is_uncommitted or replica.commit_index > 0 or log.configuration.generation > 0
        if has_commit or replica.leader_id is not None or replica.segment_id in self._store.catalog.retained_serials:
            return False
        return not replica.has_adopted_term() if log.has_new_disk else replica.is_unrecoverable()
