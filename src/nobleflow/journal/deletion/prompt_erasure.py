"""Overwrites the prompts that are no longer needed in the log files and snapshots that compaction has not removed.

That needs no free space, no quorum and no other segment's snapshot. See journal/prompt-overwriting.md.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from math import inf

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.compaction import SNAPSHOT_INTERVAL_SECONDS
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.messages import EntryKind
from nobleflow.journal.storage.interface import OverwriteFile, ReadBytes, StoredFile
from nobleflow.journal.storage.overwriting import build_overwrites
from nobleflow.journal.storage.records import RECORD_HEADER_BYTES, Record
from nobleflow.journal.storage.snapshot import read_part_spans
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId

OVERDUE_SECONDS = SNAPSHOT_INTERVAL_SECONDS + 1
"""Compaction usually removes a file within this time of its last write, so most files are never read."""
CHECK_INTERVAL_SECONDS = 2.0
_MAX_FILES_PER_CHECK = 4
"""Deletions wait for the same storage queue."""

_ItemKey = tuple[SegmentId, int]
_Prompts = Iterable[tuple[_ItemKey, range]]


@dataclass(slots=True)
class _FileState:
    remaining_keys: frozenset[_ItemKey] | None = None
    """The items whose prompts the file still has. None until the storage thread has read it."""
    submitted_at: float = -inf


class PromptEraser:
    def __init__(self, context: Context, store: ArchiveStore, write_ahead_log: WriteAheadLog) -> None:
        self._context = context
        self._store = store
        self._write_ahead_log = write_ahead_log
        self._states: dict[StoredFile, _FileState] = {}
        self._check_time = 0.0

    def check_timeouts(self) -> None:
        now = self._context.clock.now
        if now < self._check_time:
            return
        self._check_time = now + CHECK_INTERVAL_SECONDS
        finders: dict[StoredFile, Callable[[ReadBytes], _Prompts]] = {
            file: partial(self._find_log_prompts, file.version) for file in self._write_ahead_log.list_ended_files()
        }
        for segment_id, file in self._store.writer.snapshot_files.items():
            finders[file] = partial(self._find_snapshot_prompts, segment_id)
        overdue_files = [file for file in finders if now - file.written_at >= OVERDUE_SECONDS]
        self._states = {file: self._states.get(file) or _FileState() for file in overdue_files}
        file_count = 0
        for file, state in sorted(self._states.items(), key=lambda item: item[1].submitted_at):
            erasable_keys = self._select_erasable_keys(state.remaining_keys or ())
            if erasable_keys or state.remaining_keys is None:
                state.submitted_at, file_count = now, file_count + 1
                build_writes = partial(_erase_prompts, state, finders[file], erasable_keys)
                self._store.writer.overwrite_file(OverwriteFile(file.name, build_writes))
                if file_count == _MAX_FILES_PER_CHECK:
                    break
        self._write_ahead_log.edit_failed_writes(self._erase_unwritten_prompts)

    def _select_erasable_keys(self, keys: Iterable[_ItemKey]) -> frozenset[_ItemKey]:
        return frozenset(key for key in keys if self._store.is_prompt_erasable(*key))

    def _erase_unwritten_prompts(
        self, read_bytes: ReadBytes, records: Iterable[tuple[int, Record | None]]
    ) -> Iterator[tuple[int, bytes]]:
        prompts = self._find_record_prompts(records)
        return build_overwrites(read_bytes, [span for key, span in prompts if self._store.is_prompt_erasable(*key)])

    # The remaining methods also run on a storage thread.

    def _find_log_prompts(self, size_bytes: int, read_bytes: ReadBytes) -> _Prompts:
        records = self._write_ahead_log.scan_file(read_bytes)
        return [(key, span) for key, span in self._find_record_prompts(records) if span.stop <= size_bytes]

    def _find_record_prompts(self, records: Iterable[tuple[int, Record | None]]) -> _Prompts:
        for offset, record in records:
            if record is not None and record.kind == EntryKind.DATA:
                payload_offset = offset + RECORD_HEADER_BYTES
                for item_index, span in self._context.observer.find_entry_prompts(record.payload):
                    yield (
                        (record.segment_id, item_index),
                        range(payload_offset + span.start, payload_offset + span.stop),
                    )

    def _find_snapshot_prompts(self, segment_id: SegmentId, read_bytes: ReadBytes) -> _Prompts:
        spans = read_part_spans(read_bytes)
        prompts = self._context.observer.find_snapshot_prompts(
            len(spans), lambda part_index: read_bytes(spans[part_index].start, len(spans[part_index]))
        )
        return [((segment_id, item_index), spans[part_index]) for item_index, part_index in prompts]


def _erase_prompts(
    state: _FileState, find_prompts: Callable[[ReadBytes], _Prompts], keys: frozenset[_ItemKey], read_bytes: ReadBytes
) -> Iterator[tuple[int, bytes]]:
    """The offsets are found anew each time, because a snapshot may have been replaced since the last."""
    prompts = list(find_prompts(read_bytes))
    yield from build_overwrites(read_bytes, [span for key, span in prompts if key in keys])
    present_keys = frozenset(key for key, _ in prompts)
    state.remaining_keys = (present_keys if state.remaining_keys is None else state.remaining_keys) - keys
