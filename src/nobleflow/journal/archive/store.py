"""Everything that outlives a segment's log: archives, close markers, retention and tombstones."""

from collections.abc import Iterable
from math import inf

from nobleflow.journal.archive.archive_file import ARCHIVE_SUFFIX, Archive, ItemRange
from nobleflow.journal.archive.writer import ArchiveWriter
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.deletion.erasures import NO_ERASURES, Erasures, has_bitmap_index
from nobleflow.journal.deletion.tombstones import SerialSet, build_ranges, build_serial_set
from nobleflow.journal.interface import ItemState, LogPosition, SegmentPhase
from nobleflow.journal.messages import SegmentClosed, SegmentDeleted
from nobleflow.journal.storage.catalog import Catalog, CloseMarker
from nobleflow.journal.storage.snapshot import SNAPSHOT_SUFFIX, Snapshot, get_snapshot_name
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId

WRITE_INTERVAL_SECONDS = 1.0


class ArchiveStore:
    def __init__(self, context: Context, catalog: Catalog, write_ahead_log: WriteAheadLog, clock: Clock) -> None:
        self.catalog = catalog
        self.archives: dict[SegmentId, Archive] = {}
        self.damaged_segment_ids: dict[SegmentId, set[ProcessId]] = {}
        """The segments whose archives have missing items, each with the peers that could not supply any."""
        self.outdated_snapshot_ids: set[SegmentId] = set()
        """The open segments that need a new snapshot even if their logs do not grow."""
        self.writer = ArchiveWriter(context.storage, catalog, write_ahead_log, context.clock)
        self.item_deleted_at = -inf
        self._context = context
        self._write_ahead_log = write_ahead_log
        self._clock = clock
        self._countdown_time = clock.monotonic()
        self._buffered_bytes = 0
        self._write_time = 0.0
        self._has_unwritten_inventory = False
        """It changes with every segment of the cluster, so it waits for the next periodic write."""
        context.added_ids.update(catalog.added_ids)
        catalog.added_ids = context.added_ids

    def load_archives(self, files: dict[str, int], snapshots: list[Snapshot]) -> None:
        """Adopt the archives of the closed segments and of `snapshots`. The others are rebuilt from their logs."""
        for segment_id, marker in self.catalog.markers.items():
            archive, location = self.get_archive(segment_id), marker.index_location
            if location is not None:
                index = self._context.storage.read_file(archive.name, location.offset, location.size_bytes)
                if location.matches_index(index):
                    archive.load_index(index, location.offset + location.size_bytes, files.get(archive.name, 0))
                    continue
                self._context.storage.record_corruption(archive.name, location.offset)
            self._start_fetch(segment_id, marker)
        for snapshot in snapshots:
            self.writer.record_snapshot_file(snapshot.segment_id)
            archive = self.get_archive(snapshot.segment_id)
            archive.load_index(snapshot.archive_index, snapshot.archive_bytes, files.get(archive.name, 0))
        self.damaged_segment_ids = {key: set() for key, archive in self.archives.items() if archive.missing_indexes}
        kept_names = {archive.name for archive in self.archives.values() if archive.written_bytes}
        kept_names.update(get_snapshot_name(snapshot.segment_id) for snapshot in snapshots)
        self.writer.delete_files(
            name for name in sorted(files.keys() - kept_names) if name.endswith((ARCHIVE_SUFFIX, SNAPSHOT_SUFFIX))
        )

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

    def get_archive(self, segment_id: SegmentId) -> Archive:
        if (archive := self.archives.get(segment_id)) is None:
            archive = self.archives[segment_id] = Archive(segment_id)
            archive.erase_items(self.get_erasures(segment_id).list_indexes())
        return archive

    def get_item_state(self, segment_id: SegmentId, item_index: int) -> ItemState:
        if item_index in (erasures := self.get_erasures(segment_id)):
            return "deleted" if has_bitmap_index(erasures.deleted, item_index) else "expired"
        if (archive := self.archives.get(segment_id)) is not None:
            if archive.is_readable(item_index):
                return "present"
            may_arrive = item_index in archive.missing_indexes or self.get_phase(segment_id) != "closed"
            return "absent" if may_arrive else "nonexistent"
        return "expired" if segment_id in self.catalog.tombstones else "absent"

    def is_prompt_erasable(self, segment_id: SegmentId, item_index: int) -> bool:
        """Return whether the stream has settled or was never accepted, and no replay needs its prompt for the item."""
        state = self.get_item_state(segment_id, item_index)
        if state == "deleted":
            return item_index in self.writer.get_final_erasures(segment_id)
        if state == "present":
            return not self.archives[segment_id].has_replayable_prompt(item_index)
        return state != "absent"

    def write_item(
        self, segment_id: SegmentId, item_index: int, data: bytes | None, *, has_prompt: bool = True
    ) -> None:
        """None records that the item does not exist."""
        if data is None:
            self.get_archive(segment_id).remove_item(item_index)
        else:
            self.get_archive(segment_id).write_item(item_index, data, has_prompt=has_prompt)
            self._buffered_bytes += len(data)
        self._check_fetch(segment_id)

    def expect_items(self, segment_id: SegmentId, item_indexes: Iterable[int]) -> None:
        """Fetch those of the items that are not here."""
        archive = self.get_archive(segment_id)
        for item_index in item_indexes:
            archive.expect_item(item_index)
        self.damaged_segment_ids[segment_id] = set()
        self._check_fetch(segment_id)

    def verify_range(self, archive: Archive, item_range: ItemRange, content: bytes | None) -> dict[int, bytes]:
        """Return the intact items of a read, and start the repair of the others."""
        items = {}
        if self.archives.get(archive.segment_id) is archive:
            for item_index, data in archive.verify_range(item_range, content):
                if data is None:
                    self._context.storage.record_corruption(archive.name, item_range.offset)
                    self.damaged_segment_ids[archive.segment_id] = set()
                else:
                    items[item_index] = data
            if archive.missing_indexes:
                self.damaged_segment_ids.setdefault(archive.segment_id, set())
            self._check_fetch(archive.segment_id)
        return items

    def get_erasures(self, segment_id: SegmentId) -> Erasures:
        return self.catalog.erasures.get(segment_id, NO_ERASURES)

    def add_erasures(self, segment_id: SegmentId, erasures: Erasures) -> None:
        """The items become unreadable at once. One that is written later is not stored."""
        erasures |= self.get_erasures(segment_id)
        if erasures != self.get_erasures(segment_id) and self.get_phase(segment_id) != "deleted":
            if erasures.deleted != self.get_erasures(segment_id).deleted:
                self.item_deleted_at = self._context.clock.now
            self.catalog.erasures[segment_id] = erasures
            self.writer.write_catalog()
            if (archive := self.archives.get(segment_id)) is not None:
                archive.erase_items(erasures.list_indexes())
                self._check_fetch(segment_id)

    def close_segment(self, segment_id: SegmentId, position: LogPosition) -> None:
        """Close a segment whose entries have all been applied here."""
        archive = self.get_archive(segment_id)
        marker = CloseMarker(
            position.last_term,
            position.last_index,
            archive.get_item_count(),
            self._start_countdown(self._context.config.retention_seconds),
            archive.write_index(),
        )
        self.catalog.markers[segment_id] = marker
        self.add_retained_serials(build_serial_set([segment_id]))
        self._finish_segment(segment_id)

    def adopt_closed_segment(self, notice: SegmentClosed, *, keeps_items: bool) -> None:
        """Close a segment without its log. The items that are not here yet come from a peer."""
        if not keeps_items:
            self.get_archive(notice.segment_id).discard_items()
        remaining_seconds = self._start_countdown(notice.remaining_seconds)
        marker = CloseMarker(notice.close_term, notice.close_index, notice.item_count, remaining_seconds, None)
        self.catalog.markers[notice.segment_id] = marker
        self._start_fetch(notice.segment_id, marker)
        self._finish_segment(notice.segment_id)

    def rewrite_index(self, segment_id: SegmentId) -> None:
        if (marker := self.catalog.markers.get(segment_id)) is not None:
            marker.index_location = self.archives[segment_id].write_index()
            self.writer.write_catalog()
        else:
            self.outdated_snapshot_ids.add(segment_id)

    def rewrite_metadata(self) -> None:
        self.outdated_snapshot_ids = self.archives.keys() - self.catalog.markers.keys()
        if self.catalog != Catalog():
            self.writer.write_catalog()

    def list_possible_sources(self) -> set[ProcessId]:
        """Return the peers that may still supply a missing item."""
        return {
            holder_id
            for segment_id, refusing_ids in self.damaged_segment_ids.items()
            for holder_id in self._context.list_other_holders(segment_id)
            if holder_id not in refusing_ids
        }

    def count_missing_items(self) -> int:
        return sum(len(self.archives[segment_id].missing_indexes) for segment_id in self.damaged_segment_ids)

    def delete_segment(self, segment_id: SegmentId) -> None:
        self._delete_archive(segment_id)
        for entries in (self.catalog.markers, self.catalog.added_ids, self.catalog.erasures):
            entries.pop(segment_id, None)
        self.catalog.tombstones.add_ranges(build_ranges([segment_id]))
        self.catalog.retained_serials -= build_serial_set([segment_id])
        self._finish_segment(segment_id)

    def add_tombstones(self, ranges: bytes) -> None:
        """A copy goes before its own countdown ends, because the peers have forgotten which items were deleted."""
        if self.catalog.tombstones.add_ranges(ranges):
            self._has_unwritten_inventory = True
            self.catalog.retained_serials -= self.catalog.tombstones
            for segment_id in sorted({*self.catalog.markers, *self.catalog.departures, *self.catalog.erasures}):
                if segment_id in self.catalog.tombstones:
                    self.delete_segment(segment_id)

    def add_retained_serials(self, serials: SerialSet) -> None:
        new_serials = serials - self.catalog.retained_serials - self.catalog.tombstones
        self._has_unwritten_inventory |= self.catalog.retained_serials.add_ranges(new_serials.ranges)

    def drop_segment(self, segment_id: SegmentId) -> None:
        self._delete_archive(segment_id)
        self._finish_segment(segment_id)

    def leave_segment(self, segment_id: SegmentId, configuration: VoterConfiguration) -> None:
        """Drop the copy of a segment that goes on without this member."""
        self.drop_segment(segment_id)
        self._context.add_holders(segment_id, configuration.added_ids)
        self.catalog.departures[segment_id] = configuration

    def is_releasing(self, segment_id: SegmentId) -> bool:
        """Return whether the segment's log is about to be released, with any record that is appended until then."""
        return self.writer.is_releasing(segment_id)

    def has_durable_archive(self, segment_id: SegmentId) -> bool:
        """Return whether the disk has the close marker and all items of the segment."""
        is_complete = self.get_phase(segment_id) == "closed" and segment_id not in self.damaged_segment_ids
        return is_complete and segment_id in self.writer.durable_closed_ids

    def add_holders(self, segment_id: SegmentId, process_ids: tuple[ProcessId, ...]) -> None:
        if self._context.add_holders(segment_id, process_ids):
            self.writer.write_catalog()

    def check_timeouts(self) -> None:
        is_due = self._context.clock.now >= self._write_time
        if is_due:
            self._write_time = self._context.clock.now + WRITE_INTERVAL_SECONDS
            self._count_down_retention()
            for segment_id in [key for key, marker in self.catalog.markers.items() if not marker.remaining_seconds]:
                self.delete_segment(segment_id)
            self.writer.delete_files(self._write_ahead_log.remove_unused_files())
            if self._has_unwritten_inventory:
                self._has_unwritten_inventory = False
                self.writer.write_catalog()
        buffer_bytes = self._context.config.journal_buffer_bytes
        is_filling = self._buffered_bytes >= buffer_bytes // 4
        if is_due or is_filling or self.writer.has_urgent_write():
            # Only a busy process has syncs to save, and only a write that succeeds makes a failed disk healthy again.
            min_append_bytes = buffer_bytes // 64
            is_collecting = self._buffered_bytes >= min_append_bytes and self._context.storage.is_healthy()
            self.writer.start_write(self.archives.values(), min_append_bytes if is_collecting and not is_filling else 0)

    def finish_write(self, *, is_successful: bool) -> None:
        self.writer.finish_write(is_successful=is_successful)
        self._buffered_bytes = sum(len(archive.buffer) for archive in self.archives.values())

    def get_disk_bytes(self) -> int:
        return sum(archive.written_bytes for archive in self.archives.values())

    def _start_fetch(self, segment_id: SegmentId, marker: CloseMarker) -> None:
        marker.index_location = None
        self.expect_items(segment_id, range(marker.item_count))

    def _check_fetch(self, segment_id: SegmentId) -> None:
        if segment_id in self.damaged_segment_ids and not self.archives[segment_id].missing_indexes:
            del self.damaged_segment_ids[segment_id]
            self.rewrite_index(segment_id)

    def _delete_archive(self, segment_id: SegmentId) -> None:
        self.damaged_segment_ids.pop(segment_id, None)
        if (archive := self.archives.pop(segment_id, None)) is not None:
            self.writer.delete_files([archive.name])

    def _finish_segment(self, segment_id: SegmentId) -> None:
        self.catalog.departures.pop(segment_id, None)
        self.outdated_snapshot_ids.discard(segment_id)
        self.writer.finish_segment(segment_id)

    def _start_countdown(self, seconds: float) -> float:
        """Return a new marker's `remaining_seconds`, which count from the last countdown, as all markers' do."""
        if self._clock.monotonic() - self._countdown_time > WRITE_INTERVAL_SECONDS:
            self._count_down_retention()
        return seconds + self._clock.monotonic() - self._countdown_time

    def _count_down_retention(self) -> None:
        now = self._clock.monotonic()
        for marker in self.catalog.markers.values():
            marker.remaining_seconds = max(marker.remaining_seconds - (now - self._countdown_time), 0.0)
        self._countdown_time = now
