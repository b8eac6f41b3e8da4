"""Reads the stored data back from the disk, so that damage is repaired while the other copies are still intact."""

from collections.abc import Callable, Iterator

from nobleflow.journal.archive import Archive
from nobleflow.journal.archive_store import ArchiveStore
from nobleflow.journal.context import Context
from nobleflow.journal.storage import ReloadFile
from nobleflow.journal.write_ahead_log import LogBlock, WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId

BYTES_PER_SECOND = 4 << 20
MIN_STEP_SECONDS = 0.05
"""Bounds the rate of disk operations, and of small items."""
PASS_INTERVAL_SECONDS = 60.0


class Scrubber:
    """Each step reloads a range on a storage thread and then verifies it from the page cache.

    The first pass of a boot runs without pauses, because readiness waits for it. It skips the log, which the boot
    has just scanned.
    """

    def __init__(
        self,
        context: Context,
        store: ArchiveStore,
        write_ahead_log: WriteAheadLog,
        repair_log: Callable[[LogBlock], None],
    ) -> None:
        self.has_verified_archives = not store.archives
        self._context = context
        self._store = store
        self._write_ahead_log = write_ahead_log
        self._repair_log = repair_log
        self._steps: Iterator[ReloadFile] | None = self._scrub_archives()
        self._step_time = 0.0

    def advance(self) -> None:
        """Verify the range that was reloaded last and reload the next, if that is due."""
        storage, now = self._context.storage, self._context.clock.now
        if now < self._step_time or not storage.can_submit("scrub") or storage.is_slow():
            return
        self._steps = self._steps or self._scrub_files()
        if (reload := next(self._steps, None)) is None:
            self.has_verified_archives = True
            self._steps, self._step_time = None, now + PASS_INTERVAL_SECONDS
            return
        storage.submit_operations("scrub", [reload])
        if self.has_verified_archives:
            self._step_time = now + max(reload.size_bytes / BYTES_PER_SECOND, MIN_STEP_SECONDS)

    def _scrub_files(self) -> Iterator[ReloadFile]:
        self._store.rewrite_catalog()
        for block in self._write_ahead_log.list_durable_blocks():
            yield ReloadFile(block.file_name, block.offset, block.size_bytes)
            if self._write_ahead_log.is_damaged(block):
                self._repair_log(block)
        yield from self._scrub_archives()

    def _scrub_archives(self) -> Iterator[ReloadFile]:
        for segment_id, archive in list(self._store.archives.items()):
            for reload in self._scrub_archive(segment_id, archive):
                yield reload
                if self._store.archives.get(segment_id) is not archive:
                    break

    def _scrub_archive(self, segment_id: SegmentId, archive: Archive) -> Iterator[ReloadFile]:
        for reload, item_indexes in archive.list_written_ranges():
            yield reload
            for item_index in item_indexes:
                self._store.read_item(segment_id, item_index)
        marker = self._store.catalog.markers.get(segment_id)
        location = marker.index_location if marker else None
        if location and location.offset + location.size_bytes <= archive.written_bytes:
            yield ReloadFile(archive.name, location.offset, location.size_bytes)
            if archive.read_index(location) is None:
                self._store.rewrite_index(segment_id)
