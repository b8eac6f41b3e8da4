"""Pages of rows, which a hash-chained log of batches changes. It does no I/O, and does not know what a row means.

A stored page and the later batches give that page's current rows. The cache holds every page that has such batches,
and each batch also stores the pages that have waited longest. So the log stays short, and needs no separate snapshot.
"""

import hashlib
import sys
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from nobleflow.ledger.log.items import Items, join_items, pack_items
from nobleflow.ledger.log.layout import Locations
from nobleflow.ledger.log.page_codec import compress_page, compress_payload, decompress_page, decompress_payload
from nobleflow.ledger.log.page_tree import LOAD_PAGE_COUNT, PageTree, TreeChanges, load_log_rows
from nobleflow.ledger.log.row_store import RowStore
from nobleflow.ledger.state import LogChanges, LogHead, LogKeys, LogRows, Steps
from nobleflow.ledger.storage.interface import DamageRecord, StorageUnavailableError

MIN_LOG_BYTES = 16 << 20
"""No page is stored while the log is shorter. Its replay takes under a second."""
FLUSH_RATIO = 1.5
"""Bytes of pages for each byte of the log. A higher one shortens the log and a cold start, and costs CPU time."""
FLUSH_SPREAD_BATCH_COUNT = 16
"""Divides the credit that one batch spends on pages, so the large batch after a stall does not slow the next."""
PAGE_COST_BYTES, BATCH_COST_BYTES = 8192, 1024
"""The fixed costs of storing a page, and of replaying a batch."""
SPARE_BATCH_COUNT = 1200
"""Batches are kept for at least a minute after their pages are stored, for a service that is still reading them."""
MAX_CLEAN_ROWS = 1_500_000
MAX_CLEAN_SECONDS = 60.0
_PAGE_COST_ROWS = 4
_NO_ITEMS = msgspec.Raw(msgspec.msgpack.encode([]))

Rows = dict[bytes, bytes]
_RowT = TypeVar("_RowT")


class IncompleteLogError(StorageUnavailableError):
    def __init__(self, message: str, sequence: int) -> None:
        """The missing or damaged batch has at least this `sequence`."""
        super().__init__(message)
        self.sequence = sequence


class RowChanges(msgspec.Struct, array_like=True):
    """The page name, the key and the value of each row. Each field is the data of `Items`."""

    names: msgspec.Raw = _NO_ITEMS
    keys: msgspec.Raw = _NO_ITEMS
    values: msgspec.Raw = _NO_ITEMS

    def add_rows(self, locations: Locations, values: Iterable[bytes]) -> None:
        if locations.names:
            pairs = zip(self.list_columns(), map(pack_items, (*locations, values)), strict=True)
            self.names, self.keys, self.values = (msgspec.Raw(join_items(*pair).data) for pair in pairs)

    def list_columns(self) -> list[Items]:
        return [Items(memoryview(column)) for column in (self.names, self.keys, self.values)]


class Batch(msgspec.Struct, array_like=True):
    """Its lists apply in this order."""

    previous_digest: bytes = b""
    first_sequence: int = 0
    """Of the oldest batch that has a change which no stored page has."""
    flushed_names: list[bytes] = []
    """Pages that were stored with this batch, as they were before it."""
    cleared_names: list[bytes] = []
    """Pages that were stored without rows."""
    puts: RowChanges = msgspec.field(default_factory=RowChanges)
    appends: RowChanges = msgspec.field(default_factory=RowChanges)
    first_listed_sequence: int = 0
    """See `PageTree`."""


class PreparedBatch(NamedTuple):
    batch: Batch
    changes: LogChanges
    tree_changes: TreeChanges
    byte_count: int
    flush_credit: float


@dataclass(slots=True)
class _Page:
    stored_sequence: int
    """The rows came from the database with the changes up to this batch, which a replay may not have reached yet."""
    dirty_sequence: int = 0
    """Of the first change that is not stored, or 0."""
    dirty_position: int = 0
    """The length of the log before that batch."""


@dataclass(slots=True, eq=False)
class UndoLog:
    """The values that rows had when it was started, so that a long scan sees one state."""

    prefixes: tuple[bytes, ...]
    values: dict[bytes, dict[bytes, bytes | None]] = field(default_factory=dict)
    """By page and key. None stands for a row that did not exist."""
    is_complete: bool = True


_encode = msgspec.msgpack.Encoder().encode
_decode_rows = msgspec.msgpack.Decoder(Rows).decode
_decode_batch = msgspec.msgpack.Decoder(Batch).decode


class PageCache:
    """It changes only by committed batches, so a failed transaction leaves nothing to undo."""

    def __init__(self, damage: DamageRecord) -> None:
        self._damage = damage
        self.undo_logs: set[UndoLog] = set()
        self.pinned_sequence = sys.maxsize
        """No batch of this cache deletes this one or a later one."""
        self.discard_count = 0
        self.discard_pages()

    def discard_pages(self) -> None:
        self.discard_count += 1
        self._rows = RowStore()
        self.head, self.tree = LogHead(), PageTree(self._damage)
        self.has_replayed = False
        """Whether `follow_log` has reached a database's head since."""
        self.source_head = LogHead()
        """Of the newest snapshot that the cache has read. It omits changes that the pages of that snapshot have."""
        self.pages: dict[bytes, _Page] = {}
        self._dirty_pages: OrderedDict[bytes, _Page] = OrderedDict()
        self._clean_times: OrderedDict[bytes, float] = OrderedDict()
        self._clean_row_count = self._log_bytes = self._max_stored_sequence = self._new_page_count = 0
        self._flush_credit = 0.0
        self._invalidate_undo_logs()

    def count_bytes(self) -> int:
        return self._rows.count_bytes()

    def get_first_kept_sequence(self) -> int:
        """No batch up to `head` has deleted this one or a later one."""
        dirty_sequences = (page.dirty_sequence for page in self._dirty_pages.values())
        return next(dirty_sequences, self.head.sequence) - SPARE_BATCH_COUNT

    def list_dirty_names(self, low: bytes, high: bytes) -> list[bytes]:
        return [name for name in self._dirty_pages if low <= name < high]

    def list_names(self, ranges: Sequence[tuple[bytes, bytes]]) -> Steps[set[bytes]]:
        names = set((yield from load_log_rows(LogKeys(name_ranges=ranges))).names)
        dirty_names = self.list_dirty_names(min(ranges)[0], max(ranges)[1])
        for low, high in ranges:
            names.update((yield from self.tree.list_names(low, high)))
            names.update(name for name in dirty_names if low <= name < high)
        return names

    def encode_page(self, name: bytes) -> bytes | bytearray:
        """Return the content of a loaded page, for `decode_page`."""
        return self._rows.encode_page(name)

    def read_values(self, locations: Locations) -> Steps[list[bytes | None]]:
        return self._read_rows(locations, self._rows.read_values)

    def read_rows(self, locations: Locations, decode: Callable[[bytes], list[_RowT]]) -> Steps[list[_RowT]]:
        """`decode` gets all values as one MessagePack array, in which a missing row is nil."""
        return self._read_rows(locations, lambda *columns: decode(self._rows.read_array(*columns, is_nested=True)))

    def _read_rows(self, locations: Locations, read: Callable[..., list[_RowT]]) -> Steps[list[_RowT]]:
        try:
            return read(*locations) if locations.names else []
        except KeyError:
            yield from self.load_pages(locations.names)
            return read(*locations)

    def load_pages(self, names: Iterable[bytes]) -> Steps[None]:
        if isinstance(names, Items) and self._rows.has_pages(names):
            return
        missing_names = sorted(set(names).difference(self.pages))
        for index in range(0, len(missing_names), LOAD_PAGE_COUNT):
            chunk = missing_names[index : index + LOAD_PAGE_COUNT]
            stored_names = [name for name in chunk if not self.tree.is_absent(name, self.head)]
            stored_pages = {}
            if stored_names:
                stored_pages = yield from self.tree.load_pages(stored_names)
                self.source_head = self.tree.head
            for name in chunk:
                sequence, payload = stored_pages.get(name, (0, b""))
                self._add_page(name, sequence, payload)
                self._max_stored_sequence = max(self._max_stored_sequence, sequence)

    def follow_log(self, head: LogHead) -> Steps[None]:
        """Replay the log at least up to `head`, which is the database's."""
        if not (yield from self._has_source_batch(head)):
            self.discard_pages()
        has_started_over = False
        while self.head != head:
            if is_empty := not self.head.sequence:
                self.discard_pages()  # They may be older than the first batch that the log still needs.
                has_started_over = True
                batches = (yield from load_log_rows(LogKeys(first_sequence=head.sequence))).batches
                last_batch = _read_batch(*batches[-1])[0] if batches else Batch(first_sequence=head.sequence)
                first_sequence = last_batch.first_sequence
                self.tree.first_listed_sequence = last_batch.first_listed_sequence
            else:
                first_sequence = self.head.sequence + 1
            rows = yield from load_log_rows(LogKeys(first_sequence=first_sequence))
            head = self.source_head = rows.head
            if not (yield from self._replay_batches(rows, first_sequence, is_empty=is_empty)):
                # The database is a restored one, or it has deleted the batches that this service has missed.
                self.discard_pages()
                if has_started_over:
                    raise IncompleteLogError(f"the ledger's log is incomplete after {first_sequence=}", first_sequence)
        self.has_replayed = True

    def prepare_batch(self, batch: Batch) -> Steps[PreparedBatch]:
        """Complete `batch`, and return what to store. The pages that it changes must be loaded."""
        sequence, credit = self.head.sequence + 1, self._flush_credit / FLUSH_SPREAD_BATCH_COUNT
        deferred_credit = self._flush_credit - credit
        batch.previous_digest, batch.first_sequence = self.head.digest, sequence
        batch.first_listed_sequence = self.tree.first_listed_sequence or sequence
        pages = [(name, sequence, b"") for name in batch.cleared_names]
        for name, page in self._dirty_pages.items():
            if credit <= 0 or self._log_bytes - page.dirty_position < MIN_LOG_BYTES:
                batch.first_sequence = page.dirty_sequence
                break
            if name not in batch.cleared_names:
                content = self._rows.encode_page(name)
                credit -= len(content) + PAGE_COST_BYTES
                pages.append((name, self.head.sequence, compress_page(name, content)))
                batch.flushed_names.append(name)
        tree_changes = yield from self.tree.prepare_changes(self.head, pages)
        payload = compress_payload(batch_content := _encode(batch))
        row = sequence, hashlib.sha256(payload).digest(), payload
        first_kept_sequence = min(batch.first_sequence - SPARE_BATCH_COUNT, self.pinned_sequence)
        changes = LogChanges(row, pages + tree_changes.pages, tree_changes.deleted_names, first_kept_sequence)
        return PreparedBatch(batch, changes, tree_changes, len(batch_content), min(credit, 0) + deferred_credit)

    def commit_batch(self, prepared: PreparedBatch) -> None:
        self._new_page_count = 0
        self._apply_batch(LogHead(*prepared.changes.batch[:2]), prepared.batch, prepared.byte_count)
        self.tree.commit_changes(self.head, prepared.tree_changes)
        credit = FLUSH_RATIO * (prepared.byte_count + BATCH_COST_BYTES) + self._new_page_count * PAGE_COST_BYTES
        self._flush_credit = prepared.flush_credit + credit

    def evict_pages(self) -> None:
        """Call it only between transactions."""
        if self._max_stored_sequence > self.head.sequence:
            return  # A page that is ahead of the replay counts as clean, but the next batches would load it again.
        oldest_time = time.monotonic() - MAX_CLEAN_SECONDS
        while self._clean_times:
            name, clean_time = next(iter(self._clean_times.items()))
            if clean_time > oldest_time and self._clean_row_count <= MAX_CLEAN_ROWS:
                return
            self._remove_page(name)

    def _has_source_batch(self, head: LogHead) -> Steps[bool]:
        """Return whether the database at `head` has `source_head`. Up to `self.head`, the hash chain verifies that."""
        if self.source_head == head or self.source_head.sequence <= self.head.sequence:
            return True
        rows = yield from load_log_rows(LogKeys(first_sequence=self.source_head.sequence))
        return any(row[:2] == self.source_head for row in rows.batches)

    def _replay_batches(self, rows: LogRows, first_sequence: int, *, is_empty: bool) -> Steps[bool]:
        """Return False if the batches do not continue the chain."""
        batches = [(LogHead(*row[:2]), *_read_batch(*row)) for row in rows.batches]
        previous_digest = batches[0][1].previous_digest if is_empty and batches else self.head.digest
        for sequence, (head, batch, _) in enumerate(batches, first_sequence):
            if (head.sequence, batch.previous_digest) != (sequence, previous_digest):
                return False
            previous_digest = head.digest
        yield from self._load_changed_pages([batch for _, batch, _ in batches])
        has_cleared_pages = False
        for head, batch, byte_count in batches:
            if has_cleared_pages:
                yield from self._load_changed_pages([batch])
            self._apply_batch(head, batch, byte_count)
            has_cleared_pages |= bool(batch.cleared_names)
        self.evict_pages()
        return bool(batches)

    def _load_changed_pages(self, batches: Iterable[Batch]) -> Steps[None]:
        columns = (Items(memoryview(item.names)) for batch in batches for item in (batch.puts, batch.appends))
        yield from self.load_pages(name for names in columns if not self._rows.has_pages(names) for name in names)

    def _apply_batch(self, head: LogHead, batch: Batch, byte_count: int) -> None:
        pages, sequence = self.pages, head.sequence
        for name in batch.flushed_names:
            if page := self._dirty_pages.pop(name, None):
                page.dirty_sequence = 0
                self._rows.protect_page(name)
                self._mark_clean(name)
        for name in batch.cleared_names:
            self._invalidate_undo_logs()
            if name in pages:
                self._remove_page(name)
        for changes, is_append in (batch.puts, False), (batch.appends, True):
            names, keys, values = changes.list_columns()
            if names:
                for undo_log in self.undo_logs:
                    self._record_old_values(undo_log, names, keys, sequence)
                mark_dirty = partial(self._mark_dirty, sequence=sequence)
                self._rows.write_rows(names, keys, values, is_append=is_append, accept_page=mark_dirty)
        self.head = head
        self.tree.first_listed_sequence = self.tree.first_listed_sequence or batch.first_listed_sequence
        self._log_bytes += byte_count + BATCH_COST_BYTES

    def _record_old_values(self, undo_log: UndoLog, names: Items, keys: Items, sequence: int) -> None:
        for name, key, value in zip(names, keys, self._rows.read_values(names, keys), strict=True):
            if name.startswith(undo_log.prefixes):
                undo_log.is_complete &= self.pages[name].stored_sequence < sequence
                undo_log.values.setdefault(name, {}).setdefault(key, value)

    def _mark_dirty(self, name: bytes, sequence: int) -> bool:
        """Return False if the page already has the changes of that batch."""
        page = self.pages[name]
        if page.stored_sequence >= sequence:
            return False
        if not self._rows.count_rows(name):
            # A new page earns the fixed cost of storing it, or a stream of small pages would lengthen the log for ever.
            self._new_page_count += 1
        self._unmark_clean(name)
        page.dirty_sequence, page.dirty_position = sequence, self._log_bytes
        self._dirty_pages[name] = page
        return True

    def _mark_clean(self, name: bytes) -> None:
        self._clean_times[name] = time.monotonic()
        self._clean_row_count += self._rows.count_rows(name) + _PAGE_COST_ROWS

    def _unmark_clean(self, name: bytes) -> None:
        del self._clean_times[name]
        self._clean_row_count -= self._rows.count_rows(name) + _PAGE_COST_ROWS

    def _add_page(self, name: bytes, stored_sequence: int, payload: bytes) -> None:
        self._rows.load_page(name, decompress_page(payload))
        self.pages[name] = _Page(stored_sequence)
        self._mark_clean(name)

    def _remove_page(self, name: bytes) -> None:
        if not self._dirty_pages.pop(name, None):
            self._unmark_clean(name)
        del self.pages[name]
        self._rows.remove_page(name)

    def _invalidate_undo_logs(self) -> None:
        for undo_log in self.undo_logs:
            undo_log.is_complete = False


def decode_page(content: bytes | bytearray) -> Rows:
    return _decode_rows(content) if content else {}


def _read_batch(sequence: int, digest: bytes, payload: bytes) -> tuple[Batch, int]:
    """Also return its length before compression."""
    if hashlib.sha256(payload).digest() != digest:
        raise IncompleteLogError(f"both copies of the batch with {sequence=} are damaged; restore a backup", sequence)
    return _decode_batch(content := decompress_payload(payload)), len(content)
