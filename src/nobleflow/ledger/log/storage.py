"""A storage that keeps the log in the database of another, and is that other one until the switch to the log."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import islice

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import (
    Batch,
    PageCache,
    PreparedBatch,
    Rows,
    UndoLog,
    decode_page,
)
from nobleflow.ledger.log.imports import IMPORT_SELECTIONS, import_rows
from nobleflow.ledger.log.page_codec import decompress_page
from nobleflow.ledger.log.page_tree import PageTree, load_log_rows
from nobleflow.ledger.log.transaction import LogTransaction, select_table_keys
from nobleflow.ledger.state import LedgerState, LogHead, LogKeys, LogRows, ReceiptRecord, StateKeys, Steps
from nobleflow.ledger.storage.interface import (
    ALL_SHARDS,
    SELECT_LOG_HEAD,
    LedgerStorage,
    OutcomeT,
    Query,
    Row,
    StandbyError,
    StorageUnavailableError,
    TableStorage,
    build_filtered_query,
    run_steps,
)

LOG_CLUSTER_VERSION = 2
HEAD_SUBJECT = "log_head"
"""Its row in `fences` has the sequence of the last batch. The hash chain alone cannot show that its end is missing."""
FOLLOW_INTERVAL_SECONDS = 1.0
MAX_LAG_SECONDS, MAX_LAG_BATCHES = 1.0, 200
"""A cache that exceeds either is not ready for a failover. A writer commits at most 50 batches a second for clients."""
STANDBY_PAUSE_SECONDS = 3.0
SWITCH_RETRY_SECONDS = 10.0
SCAN_ROW_COUNT = 1000
SCAN_PAGE_COUNT = 16
"""A scan runs on the writer's event loop, and yields after each page or query. These bound that delay."""

logger = logging.getLogger(__name__)


class LogStorage:
    def __init__(self, tables: TableStorage, *, starts_log: bool = True) -> None:
        """With `starts_log`, it switches to the log once the cluster version allows. That cannot be undone."""
        self.tables = tables
        self.damage = tables.damage
        self.retention_lock = asyncio.Lock()
        """Held while receipts are deleted, and by a scan that this would interrupt."""
        self._starts_log = starts_log
        self._has_opened = False
        self._lag_start_time: float | None = None
        """Since when the cache has not reached the database's head."""
        self._database_head, self._database_head_time = LogHead(), 0.0
        """The time is that at which this service first saw it."""
        self._cache = PageCache(self.damage)
        self._lock = asyncio.Lock()
        self._import_cursors: dict[str, str] | None = None
        """As of the last commit since `open`."""

    @property
    def cluster_version(self) -> int:
        return self.tables.cluster_version

    @property
    def is_new(self) -> bool:
        return self.tables.is_new

    @property
    def cache(self) -> PageCache:
        """Only this storage may change its rows."""
        return self._cache

    @property
    def is_replaying(self) -> bool:
        """Whether a transaction would have to wait for a replay, or might because the database is unknown."""
        if not (self._has_opened and self.tables.has_log):
            return not self._has_opened
        cache, start_time = self._cache, self._lag_start_time
        is_late = start_time is not None and time.monotonic() - start_time > MAX_LAG_SECONDS
        return is_late or not cache.has_replayed or cache.source_head.sequence - cache.head.sequence > MAX_LAG_BATCHES

    async def open(self) -> None:
        """On a standby it replays the log before it fails, so that a promotion finds the cache current."""
        async with self._lock:
            self._import_cursors = None
            try:
                await self.tables.open()
            except StandbyError as standby_error:
                self._has_opened = True
                try:
                    await self._follow_log(is_standby=True)
                except StorageUnavailableError as error:
                    raise StandbyError(f"{standby_error}, and its log cannot be read: {error}") from error
                raise
            self._has_opened = True
            await self._start_log()
            await self._follow_log()

    async def maintain_log(self) -> None:
        """Run until cancelled, while the storage is open. It also keeps an idle second service current."""
        while True:
            with suppress(StorageUnavailableError):  # The service's next batch reports it.
                async with self._lock:
                    await self._start_log()
                    await self._follow_log()
                if self.tables.has_log:
                    await self.import_tables()
            await asyncio.sleep(FOLLOW_INTERVAL_SECONDS if self.tables.has_log else SWITCH_RETRY_SECONDS)

    async def run_transaction(
        self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        async with self._lock:
            if not self.tables.has_log:
                return await self.tables.run_transaction(keys, apply, shards)
            if not shards:
                return await self.tables.run_transaction(select_table_keys(keys), apply, shards)
            return await self._commit_steps(keys, lambda transaction: transaction.apply_rules(keys, apply))

    async def run_steps(self, steps: Callable[[LogTransaction], Steps[OutcomeT]]) -> OutcomeT:
        async with self._lock:
            return await self._commit_steps(StateKeys(), steps)

    async def synchronize_cache(self) -> None:
        """Return when the cache has every earlier commit, and none that a failover could undo."""
        await self.run_transaction(StateKeys(), lambda _: None)

    @asynccontextmanager
    async def verify_reads(self) -> AsyncIterator[None]:
        """Every scan of pages must run inside it, and may use its result only afterwards."""
        await self.synchronize_cache()
        discard_count = self._cache.discard_count
        yield
        await self.synchronize_cache()  # The scan may have seen another service's unreplicated commits.
        if discard_count != self._cache.discard_count:
            raise StorageUnavailableError("the log was replayed from its start during the scan")

    async def import_tables(self) -> None:
        """Return when the steps of imports.py are complete. Several services may run them at once."""
        while self._import_cursors != {}:
            await self.synchronize_cache()
            if self._import_cursors:
                name, cursor = min(self._import_cursors.items())
                rows = await self._read_rows(IMPORT_SELECTIONS[name], cursor)
                await self.run_steps(partial(import_rows, name, cursor, rows, len(rows) < SCAN_ROW_COUNT))

    async def read_snapshot(self, *queries: Query) -> list[Sequence[Row]]:
        return await self.tables.read_snapshot(*queries)

    async def read_pages(self, keys: StateKeys) -> LedgerState:
        """Load the stored pages of `keys` for a scan."""
        assert keys.log is not None
        selection = "SELECT name, sequence, payload FROM pages WHERE true"
        query = build_filtered_query(selection, {"name IN": tuple(keys.log.page_names)}, "name")
        head_rows, rows = await self.read_snapshot(Query(SELECT_LOG_HEAD), query)
        await self.yield_to_writer()
        head = LogHead(*head_rows[0]) if head_rows else LogHead()
        return LedgerState(log=LogRows(head, {name: (sequence, payload) for name, sequence, payload in rows}))

    async def yield_to_writer(self) -> None:
        """A scan calls it between its steps, so that none runs between those of a transaction."""
        await asyncio.sleep(0)
        async with self._lock:
            pass

    async def scan_rows(
        self, selection: str, after: object, filters: Mapping[str, object] | None = None
    ) -> AsyncIterator[Sequence[Row]]:
        """Yield the rows whose first column is above `after`. It must be a key, and `selection` ends in a condition."""
        while rows := await self._read_rows(selection, after, filters):
            await self.yield_to_writer()
            yield rows
            after = rows[-1][0]

    async def list_page_names(self, low: bytes, high: bytes) -> list[bytes]:
        names = set(self._cache.list_dirty_names(low, high))  # First, because the next batch may store them.
        names.update(await self._read_tree(lambda tree: tree.list_names(low, high)))
        # The table adds the empty ones, and those from before the tree.
        while rows := await self._read_rows("SELECT name FROM pages WHERE true", low, {"name <": high}):
            names.update(row[0] for row in rows)
            low = rows[-1][0]
        return sorted(names)

    async def scan_pages(
        self, names: Iterable[bytes], undo_log: UndoLog | None = None
    ) -> AsyncIterator[tuple[bytes, Rows]]:
        """Yield each name with the rows of a moment during the scan, or those of `undo_log`."""
        remaining_names = iter(names)
        while chunk := list(islice(remaining_names, SCAN_PAGE_COUNT)):
            cached_pages = {name: page for name in chunk if (page := self._cache.pages.get(name))}
            pages = {name: (page.stored_sequence, self._cache.encode_page(name)) for name, page in cached_pages.items()}
            if missing_names := [name for name in chunk if name not in pages]:
                rows = await self._read_tree(partial(PageTree.load_pages, names=missing_names))
                pages |= {name: (sequence, decompress_page(payload)) for name, (sequence, payload) in rows.items()}
            for name in chunk:
                sequence, content = pages.get(name, (0, b""))
                if undo_log and sequence > self._cache.head.sequence:
                    await self.synchronize_cache()
                page_rows = decode_page(content)
                if undo_log and (values := undo_log.values.get(name)):
                    page_rows = {key: value for key, value in (page_rows | values).items() if value is not None}
                yield name, page_rows
                await self.yield_to_writer()

    async def scan_prefix(self, prefix: bytes, undo_log: UndoLog | None = None) -> AsyncIterator[tuple[bytes, Rows]]:
        async for page in self.scan_pages(await self.list_page_names(*layout.get_prefix_range(prefix)), undo_log):
            yield page

    async def read_values(self, locations: layout.Locations) -> list[bytes | None]:
        keys: dict[bytes, list[bytes]] = {}
        for name, key in zip(*locations, strict=True):
            keys.setdefault(name, []).append(key)
        values = {(name, key): rows.get(key) async for name, rows in self.scan_pages(keys) for key in keys[name]}
        return [values[location] for location in zip(*locations, strict=True)]

    async def read_records(self, receipts: Iterable[bytes]) -> list[ReceiptRecord]:
        """Return those that are in pages."""
        values = await self.read_values(layout.locate_receipts(receipts))
        return list(map(layout.decode_record, filter(None, values)))

    @asynccontextmanager
    async def open_snapshot(self, prefixes: tuple[bytes, ...], query: Query) -> AsyncIterator[tuple[UndoLog, Row]]:
        """Yield an undo log of the pages with `prefixes`, and the row that the brief `query` had at its start.

        That is the cache's state until the block first awaits. There is one snapshot at a time.
        """
        undo_log = UndoLog(prefixes)
        async with self.retention_lock:
            try:
                while True:
                    async with self._lock:
                        await self._follow_log()
                        head_rows, (row,) = await self.read_snapshot(Query(SELECT_LOG_HEAD), query)
                        if [LogHead(*head) for head in head_rows] == [self._cache.head]:
                            self._cache.undo_logs.add(undo_log)
                            break
                yield undo_log, row
                await self.synchronize_cache()  # Only its batches show that another service has deleted a partition.
            finally:
                self._cache.undo_logs.discard(undo_log)
        if not undo_log.is_complete:
            raise StorageUnavailableError("another service has deleted or stored pages during the scan")

    async def delete_partition(self, partition_time: int) -> None:
        """Its pages must have been cleared."""
        await self.tables.delete_partition(partition_time)

    async def merge_partitions(self) -> None:
        await self.tables.merge_partitions()

    async def compare_copies(self) -> None:
        await self.tables.compare_copies()

    def close(self) -> None:
        self.tables.close()

    async def _read_rows(
        self, selection: str, after: object, filters: Mapping[str, object] | None = None
    ) -> Sequence[Row]:
        key = selection.split()[1].rstrip(",")
        query = build_filtered_query(selection, {f"{key} >": after, **(filters or {})}, key, SCAN_ROW_COUNT)
        return (await self.read_snapshot(query))[0]

    async def _read_tree(self, steps: Callable[[PageTree], Steps[OutcomeT]]) -> OutcomeT:
        return await run_steps(steps(PageTree(self.damage, self._cache.tree.first_listed_sequence)), self.read_pages)

    async def _start_log(self) -> None:
        if self._starts_log and not self.tables.has_log and self.cluster_version >= LOG_CLUSTER_VERSION:
            await self.tables.start_log()
            logger.info("switched to the log" if self.tables.has_log else "switch to the log waits for a long query")

    async def _follow_log(self, *, is_standby: bool = False) -> None:
        def follow_log() -> Steps[None]:
            head, now = (yield from load_log_rows(LogKeys())).head, time.monotonic()
            self._lag_start_time = self._lag_start_time or now
            if head != self._database_head:
                self._database_head, self._database_head_time = head, now
            # A restarted standby repeats its replay. One that stays behind the cache has other batches.
            is_advancing = is_standby and now - self._database_head_time < STANDBY_PAUSE_SECONDS
            if not is_advancing or head.sequence >= self._cache.head.sequence:
                yield from self._cache.follow_log(head)
                self._lag_start_time = None

        if self.tables.has_log:
            await self.tables.read_steps(follow_log())
        else:
            self._cache.discard_pages()

    async def _commit_steps(self, keys: StateKeys, steps: Callable[[LogTransaction], Steps[OutcomeT]]) -> OutcomeT:
        cache = self._cache

        def build_batch(state: LedgerState) -> Steps[tuple[OutcomeT, layout.Switch, PreparedBatch | None]]:
            assert state.log is not None
            if (last_sequence := state.fences.get(HEAD_SUBJECT, 0)) > state.log.head.sequence:
                raise StorageUnavailableError(f"both copies of the log end before {last_sequence=}; restore a backup")
            yield from cache.follow_log(state.log.head)
            (value,) = yield from cache.read_values(layout.SWITCH_LOCATION)
            switch = layout.decode_switch(value) if value else (yield from _describe_tables(state))
            transaction = LogTransaction(cache, state, switch)
            if not value:
                transaction.store_switch()
            outcome = yield from steps(transaction)
            if (batch := transaction.batch) == Batch():
                return outcome, switch, None
            prepared = yield from cache.prepare_batch(batch)
            state.changes.log, state.changes.fences[HEAD_SUBJECT] = prepared.changes, prepared.changes.batch[0]
            return outcome, switch, prepared

        table_keys = replace(select_table_keys(keys), fence_subjects={HEAD_SUBJECT, *keys.fence_subjects})
        outcome, switch, prepared = await self.tables.commit_steps(table_keys, build_batch)
        self._import_cursors = switch.import_cursors
        if prepared:
            cache.commit_batch(prepared)
        cache.evict_pages()
        return outcome


def get_log(storage: LedgerStorage) -> LogStorage | None:
    """Return `storage` if it has switched to the log."""
    return storage if isinstance(storage, LogStorage) and storage.tables.has_log else None


def _describe_tables(state: LedgerState) -> Steps[layout.Switch]:
    """Nothing has changed the tables since the switch, because this is the first batch."""
    partition_times = (yield from load_log_rows(LogKeys(needs_partitions=True))).partition_times
    is_used = bool(partition_times or state.totals.deposits)
    cursors = dict.fromkeys(IMPORT_SELECTIONS, "")
    return layout.Switch(frozenset(partition_times), state.totals.running_seconds if is_used else None, cursors)
