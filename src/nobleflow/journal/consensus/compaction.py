"""Replaces each open segment's applied entries by a snapshot, which frees its log files. See journal/compaction.md."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.messages import LogPrefix
from nobleflow.journal.storage.snapshot import Snapshot
from nobleflow.journal.storage.write_ahead_log import MAX_FILE_AGE_SECONDS, WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId

SNAPSHOT_INTERVAL_SECONDS = 20.0
SNAPSHOT_BYTES_PER_SECOND = 1 << 20
"""Lengthens the interval of a segment with a large state."""
_DELETION_WINDOW_SECONDS = 2 * MAX_FILE_AGE_SECONDS
"""For this long after a deletion, no interval is lengthened. Any segment may keep a log file with the answer."""
_CHECK_INTERVAL_SECONDS = 0.25
_MAX_PARTS_PER_CHECK = 256


@dataclass(slots=True)
class _Schedule:
    due_time: float = inf
    size_bytes: int = 0
    is_writing: bool = False


class Compactor:
    def __init__(
        self, context: Context, replicas: dict[SegmentId, Replica], store: ArchiveStore, write_ahead_log: WriteAheadLog
    ) -> None:
        self._context = context
        self._replicas = replicas
        self._store = store
        self._write_ahead_log = write_ahead_log
        self._schedules: dict[Replica, _Schedule] = {}
        self._check_time = 0.0

    def check_timeouts(self) -> None:
        now = self._context.clock.now
        if now < self._check_time:
            return
        self._check_time = now + _CHECK_INTERVAL_SECONDS
        self._schedules = {replica: self._schedules.get(replica) or _Schedule() for replica in self._replicas.values()}
        part_count, follows_deletion = 0, now - self._store.item_deleted_at < _DELETION_WINDOW_SECONDS
        for replica, schedule in self._schedules.items():
            if schedule.is_writing or replica.is_diverged:
                continue
            if schedule.due_time == inf and self._has_obsolete_file(replica):
                interval_seconds = max(SNAPSHOT_INTERVAL_SECONDS, schedule.size_bytes / SNAPSHOT_BYTES_PER_SECOND)
                # The members write at different times, so that the quorum hides each one's delay.
                schedule.due_time = now + interval_seconds * self._context.random.uniform(0.5, 1)
            if follows_deletion and now + SNAPSHOT_INTERVAL_SECONDS < schedule.due_time < inf:
                schedule.due_time = now + SNAPSHOT_INTERVAL_SECONDS * self._context.random.uniform(0.5, 1)
            is_due = now >= schedule.due_time or replica.segment_id in self._store.outdated_snapshot_ids
            if is_due and part_count < _MAX_PARTS_PER_CHECK:
                parts = replica.build_state()
                part_count += len(parts)
                self.write_snapshot(replica, replica.log.build_prefix(replica.applied_index), parts, lambda: True)

    def is_writing(self, replica: Replica) -> bool:
        return replica in self._schedules and self._schedules[replica].is_writing

    def write_snapshot(
        self, replica: Replica, prefix: LogPrefix, parts: list[bytes], adopt_snapshot: Callable[[], bool]
    ) -> None:
        """Once the file is durable, call `adopt_snapshot`, which returns whether the log may be released."""
        segment_id, log = replica.segment_id, replica.log
        schedule = self._schedules[replica] = _Schedule(size_bytes=sum(map(len, parts)), is_writing=True)
        end_position = log.find_position(prefix.last_index + 1)
        archive = self._store.get_archive(segment_id)
        superseded_copies = archive.superseded_copies.copy()

        def finish_write(is_successful: bool) -> None:
            schedule.is_writing = False
            if not is_successful:
                return
            archive.erase_copies(superseded_copies)
            if self._replicas.get(segment_id) is replica and adopt_snapshot():
                self._write_ahead_log.release_segment(segment_id, end_position)

        def queue_completion(is_successful: bool) -> None:
            """One write completes many snapshots, and adopting one restores all its streams."""
            self._context.catch_up_queue.add_step(replica, partial(finish_write, is_successful))

        snapshot = Snapshot(
            segment_id, prefix, log.encode_state_record(), log.term, bytes(archive.index), archive.get_size_bytes()
        )
        self._store.outdated_snapshot_ids.discard(segment_id)
        self._store.writer.write_snapshot(snapshot, parts, queue_completion)

    def _has_obsolete_file(self, replica: Replica) -> bool:
        end_position = replica.log.find_position(replica.applied_index + 1)
        return self._write_ahead_log.has_obsolete_file(replica.segment_id, end_position)
