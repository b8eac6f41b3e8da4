"""Reads archive items on a storage thread, so that a slow disk never stops the event loop."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from nobleflow.journal.archive.archive_file import MAX_RANGE_BYTES, Archive, ItemRange
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.storage.interface import ReadFile, StorageOperation
from nobleflow.protocol.identifiers import SegmentId

MAX_QUEUED_READS = 4096
MAX_BATCH_RANGES = 32


@dataclass(slots=True)
class _Read:
    archive: Archive
    ranges: list[ItemRange]
    items: dict[int, bytes]
    callback: Callable[[dict[int, bytes]], None]


class ArchiveReader:
    def __init__(self, storage: MonitoredStorage, store: ArchiveStore) -> None:
        self._storage = storage
        self._store = store
        self._queued_reads: deque[_Read] = deque()
        self._submitted_reads: list[_Read] = []

    def read_items(
        self, segment_id: SegmentId, item_indexes: Iterable[int], callback: Callable[[dict[int, bytes]], None]
    ) -> None:
        """Call back once, possibly at once, with the intact items. One call reads about MAX_RANGE_BYTES at most."""
        archive = self._store.archives.get(segment_id)
        if archive is None or len(self._queued_reads) >= MAX_QUEUED_READS:
            callback({})
            return
        read, size_bytes = _Read(archive, [], {}, callback), 0
        for item_range in archive.list_ranges(filter(archive.is_readable, item_indexes))[:MAX_BATCH_RANGES]:
            if size_bytes and size_bytes + item_range.size_bytes > MAX_RANGE_BYTES:
                break
            size_bytes += item_range.size_bytes
            if (content := archive.read_buffer(item_range)) is None:
                read.ranges.append(item_range)
            else:
                read.items |= self._store.verify_range(archive, item_range, content)
        if read.ranges:
            self._queued_reads.append(read)
            self._start_reads()
        else:
            callback(read.items)

    def finish_reads(self, contents: Iterable[bytes | None]) -> None:
        reads, self._submitted_reads = self._submitted_reads, []
        self._start_reads()
        remaining_contents = iter(contents)
        for read in reads:
            for item_range in read.ranges:
                read.items |= self._store.verify_range(read.archive, item_range, next(remaining_contents))
            read.callback(read.items)

    def _start_reads(self) -> None:
        if not self._queued_reads or not self._storage.can_submit("read"):
            return
        operations: list[StorageOperation] = []
        size_bytes = 0
        while self._queued_reads and len(operations) < MAX_BATCH_RANGES and size_bytes < MAX_RANGE_BYTES:
            self._submitted_reads.append(read := self._queued_reads.popleft())
            operations += [ReadFile(read.archive.name, item.offset, item.size_bytes) for item in read.ranges]
            size_bytes += sum(item.size_bytes for item in read.ranges)
        self._storage.submit_operations("read", operations)
