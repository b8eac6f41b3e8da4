"""The work of the archive queue: deletions, archives, snapshots and the catalog, in an order that survives a crash."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from nobleflow.journal.archive.archive_file import Archive
from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.deletion.erasures import NO_ERASURES, Erasures
from nobleflow.journal.storage.catalog import CATALOG_NAME, Catalog, encode_catalog
from nobleflow.journal.storage.interface import DeleteFile, OverwriteFile, ReplaceFile, StorageOperation, StoredFile
from nobleflow.journal.storage.snapshot import Snapshot, encode_snapshot, get_snapshot_name
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId
from nobleflow.protocol.pauses import RunningClock


@dataclass(slots=True)
class _Batch:
    """Nothing is marked as done until the whole batch has succeeded."""

    deleted_names: list[str] = field(default_factory=list)
    overwrites: dict[str, OverwriteFile] = field(default_factory=dict)
    finished_segment_ids: list[SegmentId] = field(default_factory=list)
    """Segments whose logs and snapshots can go once the catalog is durable."""
    has_catalog: bool = False
    erasures: dict[SegmentId, Erasures] = field(default_factory=dict)
    closed_ids: set[SegmentId] = field(default_factory=set)
    writes: list[tuple[Archive, int, int]] = field(default_factory=list)
    snapshots: dict[SegmentId, tuple[ReplaceFile, Callable[[bool], None]]] = field(default_factory=dict)


class ArchiveWriter:
    def __init__(
        self, storage: MonitoredStorage, catalog: Catalog, write_ahead_log: WriteAheadLog, clock: RunningClock
    ) -> None:
        self.durable_erasures = dict(catalog.erasures)
        self.durable_closed_ids = _find_closed_ids(catalog)
        """The segments whose close marker and archive index are on the disk."""
        self.peer_erasures: dict[SegmentId, Erasures] = {}
        """What other holders have reported as durable."""
        self.snapshot_files: dict[SegmentId, StoredFile] = {}
        """Those that may be on the disk."""
        self._clock = clock
        self._storage = storage
        self._catalog = catalog
        self._write_ahead_log = write_ahead_log
        self._pending = _Batch()
        self._submitted = _Batch()
        self._has_failed = False

    def delete_files(self, names: Iterable[str]) -> None:
        self._pending.deleted_names += names

    def overwrite_file(self, operation: OverwriteFile) -> None:
        """A failed overwrite is not retried."""
        self._pending.overwrites[operation.name] = operation

    def record_snapshot_file(self, segment_id: SegmentId, *, is_new: bool = True) -> None:
        """Without `is_new`, a batch has failed, before or after it replaced the file."""
        file = self.snapshot_files.get(segment_id) or StoredFile(get_snapshot_name(segment_id), self._clock.now, 0)
        written_at = self._clock.now if is_new else file.written_at
        self.snapshot_files[segment_id] = StoredFile(file.name, written_at, file.version + 1)

    def get_final_erasures(self, segment_id: SegmentId) -> Erasures:
        """Return the items that have expired, or whose deletion any holder has stored."""
        expired = Erasures(expired=self._catalog.erasures.get(segment_id, NO_ERASURES).expired)
        durable = self.durable_erasures.get(segment_id, NO_ERASURES)
        return expired | durable | self.peer_erasures.get(segment_id, NO_ERASURES)

    def write_catalog(self) -> None:
        self._pending.has_catalog = True

    def write_snapshot(self, snapshot: Snapshot, parts: list[bytes], callback: Callable[[bool], None]) -> None:
        """`callback` gets whether the file is durable. A failed snapshot is not retried."""
        operation = ReplaceFile(get_snapshot_name(snapshot.segment_id), partial(encode_snapshot, snapshot, parts))
        self._pending.snapshots[snapshot.segment_id] = operation, callback

    def finish_segment(self, segment_id: SegmentId) -> None:
        """Write the catalog, and then release the segment's log and snapshot."""
        self._pending.snapshots.pop(segment_id, None)
        self._pending.finished_segment_ids.append(segment_id)
        self.write_catalog()

    def release_log(self, segment_id: SegmentId) -> None:
        self._write_ahead_log.release_segment(segment_id)
        self.delete_files([get_snapshot_name(segment_id)])
        self.snapshot_files.pop(segment_id, None)

    def is_releasing(self, segment_id: SegmentId) -> bool:
        return segment_id in self._pending.finished_segment_ids or segment_id in self._submitted.finished_segment_ids

    def has_urgent_write(self) -> bool:
        return self._pending.has_catalog or bool(self._pending.snapshots or self._pending.overwrites)

    def start_write(self, archives: Iterable[Archive], min_append_bytes: int) -> None:
        """Deletions and overwrites of prompts go first, so that they work on a full disk.

        Snapshots and the catalog follow the archive bytes that they refer to. Items are overwritten only after the
        catalog that lists them as erased or names their new index, or the next boot would take them for corrupt.
        After a failed batch, erased items are overwritten first, because a full disk takes no new catalog. The next
        boot then asks its peers for them, and gets the erasures. So a deleted item waits until a peer has the deletion.

        Each file costs a sync, so an open segment, whose log has the same items, collects `min_append_bytes` first.
        """
        if not self._storage.can_submit("archive"):
            return
        batch = self._pending
        deletions: list[StorageOperation] = [DeleteFile(name) for name in dict.fromkeys(batch.deleted_names)]
        deletions += batch.overwrites.values()
        operations: list[StorageOperation] = []
        erasing_operations: list[StorageOperation] = []
        for archive in archives:
            is_referenced = archive.segment_id in self._catalog.markers or archive.segment_id in batch.snapshots
            if len(archive.buffer) <= (0 if is_referenced else min_append_bytes) and not archive.has_obsolete_bytes():
                continue
            if self._has_failed:
                deletions += archive.build_early_erasing_operations(self.get_final_erasures(archive.segment_id))
            erasures = archive.build_erasing_operations()
            operations += archive.build_operations()
            erasing_operations += erasures
            batch.writes.append((archive, len(archive.buffer), len(erasures)))
        operations += [operation for operation, _ in batch.snapshots.values()]
        if batch.has_catalog:
            batch.erasures, content = dict(self._catalog.erasures), encode_catalog(self._catalog)
            batch.closed_ids = _find_closed_ids(self._catalog)
            operations.append(ReplaceFile(CATALOG_NAME, lambda: content))
        if deletions or operations or erasing_operations:
            self._submitted, self._pending = batch, _Batch()
            self._storage.submit_operations("archive", deletions + operations + erasing_operations)

    def finish_write(self, *, is_successful: bool) -> None:
        batch, self._submitted = self._submitted, _Batch()
        self._has_failed = not is_successful
        if is_successful:
            for archive, size_bytes, erasing_operation_count in batch.writes:
                archive.finish_write(size_bytes, erasing_operation_count)
            if batch.has_catalog:
                self.durable_erasures, self.durable_closed_ids = batch.erasures, batch.closed_ids
        else:
            self._pending.deleted_names += dict.fromkeys(batch.deleted_names)
            self._pending.finished_segment_ids += batch.finished_segment_ids
            self._pending.has_catalog |= batch.has_catalog
        for segment_id in batch.snapshots:
            self.record_snapshot_file(segment_id, is_new=is_successful)
        for segment_id in batch.finished_segment_ids:
            # On a full disk, the log of an expired segment may hold the space that its tombstone needs.
            if is_successful or segment_id in self._catalog.tombstones or segment_id in self._catalog.departures:
                self.release_log(segment_id)
        for _, callback in batch.snapshots.values():
            callback(is_successful)


def _find_closed_ids(catalog: Catalog) -> set[SegmentId]:
    return {segment_id for segment_id, marker in catalog.markers.items() if marker.index_location}
