"""Reads the archives back from the disk, so that damage is repaired while the other copies are still intact.

Each pass also writes the catalog and the snapshots again. A log record is obsolete before a pass could reach it.
"""

from collections.abc import Callable, Iterator
from functools import partial

from nobleflow.journal.archive.archive_file import Archive, IndexLocation, ItemRange
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.storage.interface import ReadFile

BYTES_PER_SECOND = 4 << 20
MIN_STEP_SECONDS = 0.05
"""Bounds the rate of disk operations, and of small items."""
PASS_INTERVAL_SECONDS = 60.0

_Step = tuple[ReadFile, Callable[[bytes | None], None]]


class Scrubber:
    """The first pass of a boot runs without pauses, because readiness waits for it."""

    def __init__(self, context: Context, store: ArchiveStore) -> None:
        self.has_verified_archives = not store.archives
        self._context = context
        self._store = store
        self._steps: Iterator[_Step] | None = self._list_steps()
        self._verify_content: Callable[[bytes | None], None] = lambda _: None
        self._step_time = 0.0

    def start_step(self) -> None:
        """Read the next range, if that is due."""
        storage, now = self._context.storage, self._context.clock.now
        if now < self._step_time or not storage.can_submit("scrub") or storage.is_slow():
            return
        if self._steps is None:
            self._store.rewrite_metadata()
            self._steps = self._list_steps()
        if (step := next(self._steps, None)) is None:
            self.has_verified_archives = True
            self._steps, self._step_time = None, now + PASS_INTERVAL_SECONDS
            return
        read, self._verify_content = step
        storage.submit_operations("scrub", [read])
        if self.has_verified_archives:
            self._step_time = now + max(read.size_bytes / BYTES_PER_SECOND, MIN_STEP_SECONDS)

    def finish_step(self, content: bytes | None) -> None:
        self._verify_content(content)
        self.start_step()

    def _list_steps(self) -> Iterator[_Step]:
        for segment_id, archive in list(self._store.archives.items()):
            for step in self._list_archive_steps(archive):
                if self._store.archives.get(segment_id) is not archive:
                    break
                yield step

    def _list_archive_steps(self, archive: Archive) -> Iterator[_Step]:
        build_read = partial(ReadFile, archive.name, bypasses_cache=True)
        for item_range in archive.list_ranges(archive.list_item_indexes()):
            if item_range.offset + item_range.size_bytes <= archive.written_bytes:
                verify_items = partial(self._verify_items, archive, item_range)
                yield build_read(item_range.offset, item_range.size_bytes), verify_items
        marker = self._store.catalog.markers.get(archive.segment_id)
        location = marker.index_location if marker else None
        if location and location.offset + location.size_bytes <= archive.written_bytes:
            yield build_read(location.offset, location.size_bytes), partial(self._verify_index, archive, location)

    def _verify_items(self, archive: Archive, item_range: ItemRange, content: bytes | None) -> None:
        items = self._store.verify_range(archive, item_range, content)
        self._context.observer.inspect_items(archive.segment_id, items.values())

    def _verify_index(self, archive: Archive, location: IndexLocation, content: bytes | None) -> None:
        if self._store.archives.get(archive.segment_id) is not archive:
            return
        if content is not None:
            if location.matches_index(content):
                return
            self._context.storage.record_corruption(archive.name, location.offset)
        self._store.rewrite_index(archive.segment_id)
