"""The open segments of a process: adding and removing their replicas, and applying their committed entries."""

from collections.abc import Iterable

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.consensus.segment_log import SegmentLog
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.messages import (
    ConfigurationNotice,
    HeaderBootIds,
)
from nobleflow.journal.startup import read_snapshots, restore_logs
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId

FOLLOWER_GROUP_COUNT = 10
"""`apply_groups` applies a follower's entries once it has this many."""
FOLLOWER_APPLY_COUNT = 14
"""A serving follower applies entries in groups of up to this many. See journal/cpu-per-request.md."""
MAX_EAGER_APPLY_COUNT = 16
"""A longer backlog is replayed by `flush`, a slice at a time."""
REPLAY_SLICE_SECONDS = 0.004
REPLAY_SLICE_COUNT = 256
MAX_TAKEOVER_SLICE_SECONDS = 0.08


class ReplicaSet:
    def __init__(self, context: Context, store: ArchiveStore, write_ahead_log: WriteAheadLog, clock: Clock) -> None:
        self._context = context
        self._store = store
        self._write_ahead_log = write_ahead_log
        self._clock = clock
        self.by_id: dict[SegmentId, Replica] = {}
        """Newest first."""
        self._replay_end_time = clock.monotonic()

    def restore_replicas(self, files: dict[str, int]) -> None:
        context, stored = self._context, read_snapshots(self._context.storage, files)
        snapshots = [snapshot for snapshot, _ in stored]
        states = {snapshot.segment_id: parts for snapshot, parts in stored}
        for log in restore_logs(self._write_ahead_log, snapshots, self._store.catalog, context.member.process_id):
            replica = self.by_id[log.segment_id] = Replica(context, log)
            replica.unrestored_state = states.get(log.segment_id)
        self._store.load_archives(files, [snapshot for snapshot in snapshots if snapshot.segment_id in self.by_id])

    def get_configuration(self, segment_id: SegmentId) -> VoterConfiguration | None:
        replica = self.by_id.get(segment_id)
        return replica.log.configuration if replica else self._store.catalog.departures.get(segment_id)

    def create_replica(
        self, segment_id: SegmentId, header_boot_ids: HeaderBootIds, configuration: VoterConfiguration
    ) -> Replica:
        log = SegmentLog(segment_id, header_boot_ids, self._write_ahead_log)
        self._store.catalog.departures.pop(segment_id, None)
        log.write_header(configuration, self._context.member)
        replica = self.by_id[segment_id] = Replica(self._context, log)
        for key in sorted(self.by_id, reverse=True):
            self.by_id[key] = self.by_id.pop(key)
        replica.query_terms()
        return replica

    def remove_replica(self, replica: Replica) -> None:
        """Call this after the store knows the segment's fate, because the observer may ask for its phase."""
        del self.by_id[replica.segment_id]
        replica.step_down("closed")
        self._context.observer.release_segment(replica.segment_id)

    def can_apply(self, replica: Replica) -> bool:
        """Only a leader must go on while the archive queue is behind."""
        return replica.get_unapplied_count() > 0 and (replica.leadership is not None or not self._store.is_congested())

    def is_apply_due(self, replica: Replica, group_count: int = FOLLOWER_APPLY_COUNT) -> bool:
        """While entries keep coming, the newest is uncommitted. A heartbeat that commits it ends the group."""
        is_following = replica.leadership is None and replica.leader_id is not None and replica.close_notice is None
        is_deferrable = is_following and replica.commit_index < replica.log.last_index and replica.is_serving()
        return replica.commit_index - replica.applied_index >= (group_count if is_deferrable else 1)

    def apply_groups(self) -> None:
        for replica in list(self.by_id.values()):
            if replica.commit_index - replica.applied_index >= FOLLOWER_GROUP_COUNT:
                self.apply_eagerly(replica, FOLLOWER_GROUP_COUNT)

    def apply_eagerly(self, replica: Replica, group_count: int = FOLLOWER_APPLY_COUNT) -> None:
        if (configuration := replica.excluding_configuration) is not None:
            self.send_configuration(
                replica.segment_id, configuration, {*configuration.member_ids} - {replica.process_id}
            )
            self._store.leave_segment(replica.segment_id, configuration)
            self.remove_replica(replica)
            return
        if not self.is_apply_due(replica, group_count):
            return
        if replica.get_unapplied_count() <= MAX_EAGER_APPLY_COUNT:
            while self.can_apply(replica):
                replica.apply_next_entry()
        elif self.can_apply(replica):
            self._context.request_flush()
        self._finish_applying(replica)

    def replay_entries(self, replicas: list[Replica]) -> None:
        """Apply entries for a bounded time: awaited segments first, then the led ones, then the newest."""
        start_time, slice_seconds = self._clock.monotonic(), REPLAY_SLICE_SECONDS
        if any(replica.is_replay_urgent() for replica in replicas):
            # Its streams are stalled, so the replay gets as much time as all other work, which is mostly their retries.
            slice_seconds = min(max(start_time - self._replay_end_time, slice_seconds), MAX_TAKEOVER_SLICE_SECONDS)
        deadline = start_time + slice_seconds
        remaining_count = round(REPLAY_SLICE_COUNT * slice_seconds / REPLAY_SLICE_SECONDS)
        for replica in sorted(
            replicas, key=lambda replica: (not replica.is_replay_urgent(), replica.leadership is None)
        ):
            while remaining_count and self.can_apply(replica):
                replica.apply_next_entry()
                remaining_count = remaining_count - 1 if self._clock.monotonic() < deadline else 0
            self._finish_applying(replica)
        self._replay_end_time = self._clock.monotonic()
        if not remaining_count:
            self._context.request_flush()

    def _finish_applying(self, replica: Replica) -> None:
        replica.evict_entries()
        if replica.close_position is None:
            return
        if replica.leadership is not None:
            replica.leadership.send_heartbeats()  # They carry the commit index that closes the followers.
        self._store.close_segment(replica.segment_id, replica.close_position)
        self.remove_replica(replica)

    def send_configuration(
        self, segment_id: SegmentId, configuration: VoterConfiguration, process_ids: Iterable[ProcessId]
    ) -> None:
        for process_id in sorted(process_ids):
            self._context.send_message(process_id, ConfigurationNotice(segment_id, configuration))
