"""Everything that outlives a segment's log: archives, close markers, retention and tombstones."""

from dataclasses import dataclass, field

from nobleflow.journal.archive import ARCHIVE_SUFFIX, Archive
from nobleflow.journal.catalog import CATALOG_NAME, Catalog, CloseMarker, decode_catalog, encode_catalog
from nobleflow.journal.context import Context
from nobleflow.journal.interface import LogPosition, SegmentPhase
from nobleflow.journal.messages import SegmentClosed, SegmentDeleted
from nobleflow.journal.storage import DeleteFile, ReplaceFile, StorageOperation
from nobleflow.journal.tombstones import build_ranges
from nobleflow.journal.voter_configuration import VoterConfiguration
from nobleflow.journal.write_ahead_log import WriteAheadLog
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId

WRITE_INTERVAL_SECONDS = 1.0


@dataclass(slots=True)
class _Batch:
    """The work of the archive queue. Nothing is marked as done until the whole batch has succeeded."""

    deleted_names: list[str] = field(default_factory=list)
    finished_segment_ids: list[SegmentId] = field(default_factory=list)
    """Segments whose logs can go once the catalog is durable."""
    has_catalog: bool = False
    writes: list[tuple[Archive, int]] = field(default_factory=list)


class ArchiveStore:
    def __init__(self, context: Context, files: dict[str, int], write_ahead_log: WriteAheadLog, clock: Clock) -> None:
        self.archives: dict[SegmentId, Archive] = {}
        self.damaged_segment_ids: dict[SegmentId, set[ProcessId]] = {}
        """The segments whose archives have missing items, each with the peers that could not supply any."""
        self._context = context
        self._write_ahead_log = write_ahead_log
        self._clock = clock
        self._countdown_time = clock.monotonic()
        self._buffered_bytes = 0
        self._write_time = 0.0
        self._pending = _Batch()
        self._submitted = _Batch()
        self.catalog = self._load_catalog(files)
        context.added_ids.update(self.catalog.added_ids)
        self.catalog.added_ids = context.added_ids
        for segment_id, marker in self.catalog.markers.items():
            archive = self._get_archive(segment_id)
            if marker.index_location is None or not archive.load_index(marker.index_location):
                self._start_fetch(segment_id, marker)
        # The archive of an open segment is rebuilt when its log is applied again.
        kept_names = {archive.name for archive in self.archives.values() if archive.written_bytes}
        self._pending.deleted_names = sorted({name for name in files if name.endswith(ARCHIVE_SUFFIX)} - kept_names)

    def get_phase(self, segment_id: SegmentId) -> SegmentPhase:
        """Return the phase of a segment that is not open on this member."""
        if (marker := self.catalog.markers.get(segment_id)) is not None:
            return "recovering" if marker.index_location is None else "closed"
        return "deleted" if segment_id in self.catalog.tombstones else "unknown"

    def build_notice(self, segment_id: SegmentId) -> SegmentClosed | SegmentDeleted | None:
        """Return what to tell a peer about a segment that is not open on this member, or None if it is unknown."""
        added_ids = self.catalog.added_ids.get(segment_id, ())
        if (marker := self.catalog.markers.get(segment_id)) is not None:
            position = marker.close_term, marker.close_index
            return SegmentClosed(segment_id, *position, marker.item_count, marker.remaining_seconds, added_ids)
        return SegmentDeleted(segment_id) if segment_id in self.catalog.tombstones else None

    def is_congested(self) -> bool:
        """Return whether work that produces items and can wait should wait."""
        return self._buffered_bytes > self._context.config.journal_buffer_bytes

    def write_item(self, segment_id: SegmentId, item_index: int, data: bytes) -> None:
        self._get_archive(segment_id).write_item(item_index, data)
        self._buffered_bytes += len(data)

    def read_item(self, segment_id: SegmentId, item_index: int) -> bytes | None:
        if (archive := self.archives.get(segment_id)) is None:
            return None
        missing_count = len(archive.missing_indexes)
        data = archive.read_item(item_index)
        if len(archive.missing_indexes) > missing_count:
            self.damaged_segment_ids[segment_id] = set()
        return data

    def close_segment(self, segment_id: SegmentId, position: LogPosition) -> None:
        """Close a segment whose entries have all been applied here."""
        archive = self._get_archive(segment_id)
        self._count_down_retention()
        marker = CloseMarker(
            position.last_term,
            position.last_index,
            archive.get_item_count(),
            self._context.config.retention_seconds,
            archive.write_index(),
        )
        self.catalog.markers[segment_id] = marker
        self._finish_segment(segment_id)

    def adopt_closed_segment(self, notice: SegmentClosed, *, keeps_items: bool) -> None:
        """Close a segment without its log. The items that are not here yet come from a peer."""
        if not keeps_items:
            self._get_archive(notice.segment_id).discard_items()
        self._count_down_retention()
        marker = CloseMarker(notice.close_term, notice.close_index, notice.item_count, notice.remaining_seconds, None)
        self.catalog.markers[notice.segment_id] = marker
        self._start_fetch(notice.segment_id, marker)
        self._finish_segment(notice.segment_id)

    def finish_fetch(self, segment_id: SegmentId) -> None:
        self.damaged_segment_ids.pop(segment_id, None)
        self.rewrite_index(segment_id)

    def rewrite_index(self, segment_id: SegmentId) -> None:
        if (marker := self.catalog.markers.get(segment_id)) is not None:
            marker.index_location = self.archives[segment_id].write_index()
            self._pending.has_catalog = True

    def rewrite_catalog(self) -> None:
        self._pending.has_catalog |= self.catalog != Catalog()

    def is_fetching(self) -> bool:
        """Return whether an item is missing that a peer may still supply."""
        return any(
            not refusing_ids.issuperset(self._context.list_other_holders(segment_id))
            for segment_id, refusing_ids in self.damaged_segment_ids.items()
        )

    def count_missing_items(self) -> int:
        return sum(len(self.archives[segment_id].missing_indexes) for segment_id in self.damaged_segment_ids)

    def delete_segment(self, segment_id: SegmentId) -> None:
        self.catalog.markers.pop(segment_id, None)
        self._delete_archive(segment_id)
        self.catalog.added_ids.pop(segment_id, None)
        self.catalog.tombstones.add_ranges(build_ranges([segment_id]))
        self._finish_segment(segment_id)

    def add_tombstones(self, ranges: bytes) -> None:
        """A segment that is closed here still stays until its own retention ends."""
        if self.catalog.tombstones.add_ranges(ranges):
            self._pending.has_catalog = True
            for segment_id in [key for key in self.catalog.departures if key in self.catalog.tombstones]:
                self.delete_segment(segment_id)

    def leave_segment(self, segment_id: SegmentId, configuration: VoterConfiguration) -> None:
        """Drop the copy of a segment that goes on without this member."""
        self._delete_archive(segment_id)
        self._finish_segment(segment_id)
        self._context.add_holders(segment_id, configuration.added_ids)
        self.catalog.departures[segment_id] = configuration

    def is_releasing(self, segment_id: SegmentId) -> bool:
        """Return whether the segment's log is about to be released, with any record that is appended until then."""
        return segment_id in self._pending.finished_segment_ids or segment_id in self._submitted.finished_segment_ids

    def add_holders(self, segment_id: SegmentId, process_ids: tuple[ProcessId, ...]) -> None:
        self._pending.has_catalog |= self._context.add_holders(segment_id, process_ids)

    def check_timeouts(self) -> None:
        is_due = self._context.clock.now >= self._write_time
        if is_due:
            self._write_time = self._context.clock.now + WRITE_INTERVAL_SECONDS
            self._count_down_retention()
            for segment_id in [key for key, marker in self.catalog.markers.items() if not marker.remaining_seconds]:
                self.delete_segment(segment_id)
            self._pending.deleted_names += self._write_ahead_log.remove_unused_files()
        is_filling = self._buffered_bytes >= self._context.config.journal_buffer_bytes // 8
        if is_due or is_filling or self._pending.has_catalog:
            self._start_write()

    def finish_write(self, *, is_successful: bool) -> None:
        batch, self._submitted = self._submitted, _Batch()
        if not is_successful:
            self._pending.deleted_names += batch.deleted_names
            self._pending.finished_segment_ids += batch.finished_segment_ids
            self._pending.has_catalog |= batch.has_catalog
            # On a full disk, the log of an expired segment may hold the space that its tombstone needs.
            for segment_id in batch.finished_segment_ids:
                if segment_id in self.catalog.tombstones:
                    self._write_ahead_log.release_segment(segment_id)
            return
        for archive, size_bytes in batch.writes:
            archive.finish_write(size_bytes)
        for segment_id in batch.finished_segment_ids:
            self._write_ahead_log.release_segment(segment_id)
        self._buffered_bytes = sum(len(archive.buffer) for archive in self.archives.values())

    def get_disk_bytes(self) -> int:
        return sum(archive.written_bytes for archive in self.archives.values())

    def _start_write(self) -> None:
        """Deletions go first, so that they work on a full disk. The catalog goes last, after what it refers to."""
        if not self._context.storage.can_submit("archive"):
            return
        batch = self._pending
        operations: list[StorageOperation] = [DeleteFile(name) for name in batch.deleted_names]
        for archive in self.archives.values():
            if archive.buffer:
                operations.append(archive.build_write())
                batch.writes.append((archive, len(archive.buffer)))
        if batch.has_catalog:
            operations.append(ReplaceFile(CATALOG_NAME, encode_catalog(self.catalog)))
        if operations:
            self._submitted, self._pending = batch, _Batch()
            self._context.storage.submit_operations("archive", operations)

    def _load_catalog(self, files: dict[str, int]) -> Catalog:
        if CATALOG_NAME not in files:
            return Catalog()
        catalog = decode_catalog(self._context.storage.read_file(CATALOG_NAME, 0, files[CATALOG_NAME]))
        if catalog is None:
            self._context.storage.record_corruption(CATALOG_NAME, 0)
            return Catalog()
        return catalog

    def _get_archive(self, segment_id: SegmentId) -> Archive:
        if segment_id not in self.archives:
            self.archives[segment_id] = Archive(segment_id, self._context.storage)
        return self.archives[segment_id]

    def _start_fetch(self, segment_id: SegmentId, marker: CloseMarker) -> None:
        marker.index_location = None
        archive = self._get_archive(segment_id)
        archive.missing_indexes |= {index: None for index in range(marker.item_count) if not archive.has_item(index)}
        self.damaged_segment_ids[segment_id] = set()
        if not archive.missing_indexes:
            self.finish_fetch(segment_id)

    def _delete_archive(self, segment_id: SegmentId) -> None:
        self.damaged_segment_ids.pop(segment_id, None)
        if (archive := self.archives.pop(segment_id, None)) is not None:
            self._pending.deleted_names.append(archive.name)

    def _finish_segment(self, segment_id: SegmentId) -> None:
        self.catalog.departures.pop(segment_id, None)
        self._pending.finished_segment_ids.append(segment_id)
        self._pending.has_catalog = True

    def _count_down_retention(self) -> None:
        now = self._clock.monotonic()
        for marker in self.catalog.markers.values():
            marker.remaining_seconds = max(marker.remaining_seconds - (now - self._countdown_time), 0.0)
        self._countdown_time = now
