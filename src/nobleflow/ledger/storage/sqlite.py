"""The embedded storage for one machine. It has two files with the same rows; see sqlite_mirror.py."""

import asyncio
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import astuple

from nobleflow.ledger.metadata.revocation_rules import get_reissue_range, load_reissues
from nobleflow.ledger.metadata.version_rules import SELECT_VERSION, check_version
from nobleflow.ledger.state import (
    LedgerState,
    LogHead,
    LogKeys,
    LogRows,
    ReceiptRecord,
    StateKeys,
    Steps,
    Totals,
    Wallet,
    Withdrawals,
    get_partition_range,
    get_segment_range,
)
from nobleflow.ledger.storage.interface import (
    ADD_EARNINGS,
    ALL_SHARDS,
    ARCHIVE_STATEMENTS,
    DELETE_BATCHES,
    LOAD_BATCH_COUNT,
    RECEIPT_COLUMNS,
    RECENT_PARTITIONS,
    RENAME_TOTALS_COLUMN,
    SELECT_LOG_HEAD,
    TRANSFER_COLUMNS,
    UPDATE_FENCE,
    UPDATE_PAGE,
    UPDATE_RECEIPT,
    UPDATE_WALLET,
    UPDATE_WITHDRAWALS,
    UPDATE_WRITER,
    WALLET_COLUMNS,
    ConstraintError,
    DamageError,
    DamageRecord,
    OutcomeT,
    Query,
    Row,
    StorageUnavailableError,
    apply_with_dependent_rows,
    build_delete_fences_statement,
    list_hourly_page_ranges,
    list_totals_columns,
    read_migrations,
    run_steps,
)
from nobleflow.ledger.storage.sqlite_copies import create_first_copy, is_damage, rebuild_copies
from nobleflow.ledger.storage.sqlite_mirror import (
    CommitMismatchError,
    MirroredTransaction,
    MirroredWriter,
    compare_files,
    lock_directory,
    read_queries,
)
from nobleflow.ledger.wallets.expiry_rules import get_key_range
from nobleflow.ledger.wallets.refund_rows import (
    MAX_GROUP_ROWS,
    get_refund_range,
    get_retry_range,
    load_attempts,
    load_refunds,
    load_retries,
)
from nobleflow.protocol.ledger import MAX_BULK_ITEMS
from nobleflow.protocol.versions import FIRST_VERSION

DATABASE_FILE_NAME = "ledger.sqlite3"
FILE_NAMES = (DATABASE_FILE_NAME, "mirror.sqlite3")
DELETE_CHUNK_ROWS = 500
DELETE_INTERVAL_SECONDS = 0.02
_CREATE_LOG = (
    "CREATE TABLE batches (sequence INTEGER PRIMARY KEY, digest BLOB NOT NULL, payload BLOB NOT NULL) STRICT",
    "CREATE TABLE pages (name BLOB PRIMARY KEY, sequence INTEGER NOT NULL, payload BLOB NOT NULL) STRICT",
    RENAME_TOTALS_COLUMN,
)
_FIND_LOG = "SELECT 1 FROM sqlite_schema WHERE name = 'batches'"


class SqliteStorage:
    """Writes run on the event loop: the service has nothing else to do while its one transaction is open."""

    def __init__(self, directory: Path) -> None:
        self.damage = DamageRecord()
        self.cluster_version = FIRST_VERSION
        self.is_new = self.has_log = False
        self._directory = directory
        self._paths = [directory / name for name in FILE_NAMES]
        self._writer: MirroredWriter | None = None

    async def open(self) -> None:
        await self._open_writer()
        with self._open_transaction() as transaction:
            ((self.cluster_version,),) = transaction.read_rows(SELECT_VERSION)
            ((schema_version,),) = transaction.read_rows("PRAGMA user_version")
            self.has_log = bool(transaction.read_rows(_FIND_LOG))
        check_version(self.cluster_version)
        if read_migrations("sqlite", schema_version, self.cluster_version):
            self.close()
            with self._handle_errors():
                await asyncio.to_thread(self._rebuild_copies, self.cluster_version)
                self._writer = MirroredWriter(self._paths)

    async def _open_writer(self) -> None:
        self.close()
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._handle_errors(), lock_directory(self._directory):
            self.is_new |= create_first_copy(self._paths)
        if not self.damage.suspects:
            # It also fails for a new ledger, a restored backup and an earlier schema.
            with suppress(DamageError), _translate_errors():
                self._writer = MirroredWriter(self._paths)
                return
        with self._handle_errors():
            self.damage.is_confirmed |= await asyncio.to_thread(self._rebuild_copies)
            self.damage.suspects.clear()
            self._writer = MirroredWriter(self._paths)

    async def run_transaction(
        self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        return await self.commit_steps(keys, partial(apply_with_dependent_rows, keys, apply))

    async def commit_steps(
        self, keys: StateKeys, steps: Callable[[LedgerState], Steps[OutcomeT]], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        async def load_state(keys: StateKeys) -> LedgerState:
            return _load_state(transaction, keys)  # It never suspends, so no other task sees the open transaction.

        with self._open_transaction() as transaction:
            state = _load_state(transaction, keys)
            earlier_totals = astuple(state.totals)
            outcome = await run_steps(steps(state), load_state)
            if astuple(state.totals) != earlier_totals:
                sql = f"UPDATE totals SET ({_format_totals_columns(keys)}) = (?, ?, ?, ?, ?)"
                transaction.write_rows(sql, [astuple(state.totals)])
            _store_changes(transaction, state)
        return outcome

    async def read_steps(self, steps: Steps[None]) -> None:
        async def load_state(keys: StateKeys) -> LedgerState:
            await asyncio.sleep(0)
            with self._open_transaction() as transaction:
                return _load_state(transaction, keys)

        await run_steps(steps, load_state)

    async def start_log(self) -> None:
        with self._open_transaction() as transaction:
            for sql in () if transaction.read_rows(_FIND_LOG) else _CREATE_LOG:
                transaction.write_rows(sql)
        await self.open()

    async def read_snapshot(self, *queries: Query) -> list[Sequence[Row]]:
        queries = tuple(Query(_convert_placeholders(sql), parameters) for sql, parameters in queries)
        return list(await self._run_scan(partial(read_queries, self._paths, queries)))

    async def delete_partition(self, partition_time: int) -> None:
        # SQLite has one writer, so the rows go in small transactions between those of the service.
        while not self._delete_chunk(partition_time):
            await asyncio.sleep(DELETE_INTERVAL_SECONDS)

    async def merge_partitions(self) -> None:
        """All receipts are in one table."""

    async def compare_copies(self) -> None:
        await self._run_scan(partial(compare_files, self._paths))

    def close(self) -> None:
        if self._writer:
            self._writer.close()
            self._writer = None

    def _rebuild_copies(self, cluster_version: int = FIRST_VERSION) -> bool:
        with lock_directory(self._directory):
            return rebuild_copies(self._paths, cluster_version)

    async def _run_scan(self, scan: Callable[[Callable[[], bool]], OutcomeT]) -> OutcomeT:
        """`scan` runs in a thread, and gets a function that tells whether it is cancelled."""
        is_cancelled = False
        try:
            with self._handle_errors():
                return await asyncio.to_thread(scan, lambda: is_cancelled)
        finally:
            is_cancelled = True

    def _delete_chunk(self, partition_time: int) -> bool:
        """Return whether the partition is gone."""
        start, end = get_partition_range(partition_time)
        with self._open_transaction() as transaction:
            next_chunk = transaction.read_rows(
                "SELECT receipt FROM receipts WHERE receipt >= ? AND receipt < ? ORDER BY receipt LIMIT 1 OFFSET ?",
                (start, end, DELETE_CHUNK_ROWS),
            )
            for sql in (*ARCHIVE_STATEMENTS, "DELETE FROM receipts WHERE receipt >= $1 AND receipt < $2"):
                transaction.write_rows(_convert_placeholders(sql), [(start, next_chunk[0][0] if next_chunk else end)])
            transaction.write_rows(build_delete_fences_statement(partition_time))
            if self.has_log and not next_chunk:
                sql = "DELETE FROM pages WHERE name >= ? AND name < ?"
                transaction.write_rows(sql, list_hourly_page_ranges(partition_time))
            action = "UPDATE partitions SET is_exported = 1" if next_chunk else "DELETE FROM partitions"
            transaction.write_rows(f"{action} WHERE partition_time = ?", [(partition_time,)])
        return not next_chunk

    @contextmanager
    def _open_transaction(self) -> Iterator[MirroredTransaction]:
        if self._writer is None:
            raise StorageUnavailableError("the database is closed")
        with self._handle_errors(), self._writer.open_transaction() as transaction:
            yield transaction

    @contextmanager
    def _handle_errors(self) -> Iterator[None]:
        """Damage closes the writer, so that the service calls `open`, which repairs it."""
        try:
            with _translate_errors():
                yield
        except DamageError as error:
            if not isinstance(error, CommitMismatchError):
                self.damage.suspects.update(FILE_NAMES)
            self.close()
            raise


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except sqlite3.IntegrityError as error:
        raise ConstraintError(str(error)) from error
    except (sqlite3.Error, UnicodeDecodeError) as error:
        if is_damage(error):
            raise DamageError(f"the database is damaged: {error}") from error
        raise StorageUnavailableError(str(error)) from error
    except OSError as error:
        raise StorageUnavailableError(str(error)) from error


def _convert_placeholders(sql: str) -> str:
    return sql.replace("$", "?")


def _format_totals_columns(keys: StateKeys) -> str:
    return ", ".join(list_totals_columns(has_log=keys.log is not None))


def _load_log_rows(transaction: MirroredTransaction, keys: LogKeys) -> LogRows:
    read_rows = transaction.read_rows
    pages = (row for name in keys.page_names for row in read_rows("SELECT * FROM pages WHERE name = ?", (name,)))
    name_sql = "SELECT name FROM pages WHERE name >= ? AND name < ?"
    batch_sql = f"SELECT * FROM batches WHERE sequence >= ? ORDER BY sequence LIMIT {LOAD_BATCH_COUNT}"
    batches = read_rows(batch_sql, (keys.first_sequence,)) if keys.first_sequence is not None else ()
    return LogRows(
        next((LogHead(*row) for row in read_rows(SELECT_LOG_HEAD)), LogHead()),
        {name: (sequence, payload) for name, sequence, payload in pages},
        [name for bounds in keys.name_ranges for (name,) in read_rows(name_sql, bounds)],
        [(sequence, digest, payload) for sequence, digest, payload in batches],
        [row[0] for row in read_rows("SELECT partition_time FROM partitions")] if keys.needs_partitions else [],
    )


def _load_state(transaction: MirroredTransaction, keys: StateKeys) -> LedgerState:
    def find_rows(sql: str, parameter_rows: Iterable[Row]) -> Iterator[Row]:
        for parameters in parameter_rows:
            yield from transaction.read_rows(sql, parameters)

    state = LedgerState(Totals(*transaction.read_rows(f"SELECT {_format_totals_columns(keys)} FROM totals")[0]))
    state.log = _load_log_rows(transaction, keys.log) if keys.log else None
    receipt_rows = list(find_rows(f"SELECT {RECEIPT_COLUMNS} FROM receipts WHERE receipt = ?", zip(keys.receipts)))
    receipt_rows += find_rows(
        f"SELECT {RECEIPT_COLUMNS} FROM receipts WHERE receipt >= ? AND receipt < ? AND state = 'reserved'",
        map(get_segment_range, keys.segment_ids),
    )
    state.receipts = {row[0]: ReceiptRecord(*row) for row in receipt_rows}

    wallet_ids = keys.wallet_ids.union(record.wallet_id for record in state.receipts.values())
    for row in find_rows(f"SELECT {WALLET_COLUMNS} FROM wallets WHERE wallet_id = ?", zip(wallet_ids)):
        state.wallets[row[0]] = Wallet(*row)
    state.partitions = {
        row[0]: row[1] for row in transaction.read_rows(f"SELECT partition_time, written_at FROM {RECENT_PARTITIONS}")
    }
    key_range = get_key_range(state.partitions)
    for wallet_id, key_digest, receipt, request_hash in find_rows(
        """SELECT wallet_id, key_digest, receipt, request_hash FROM receipts
           WHERE wallet_id = ? AND key_digest = ? AND receipt >= ? AND receipt < ?
           ORDER BY wallet_sequence DESC LIMIT 1""",
        ((*binding, *key_range) for binding in keys.key_bindings),
    ):
        state.key_bindings[wallet_id, key_digest] = receipt, request_hash
    for worker_id, earned, count in find_rows("SELECT * FROM earnings WHERE worker_id = ?", zip(keys.worker_ids)):
        state.earnings[worker_id], state.handoff_counts[worker_id] = earned, count
    for row in find_rows("SELECT * FROM withdrawals WHERE worker_id = ?", zip(keys.worker_ids)):
        state.withdrawals[row[0]] = Withdrawals(*row)
    for account_id, kind, transfer_id, amount in find_rows(
        """SELECT account_id, kind, transfer_id, amount FROM transfers
           WHERE account_id = ? AND kind = ? AND transfer_id = ?""",
        keys.transfers,
    ):
        state.transfers[account_id, kind, transfer_id] = amount
    for row in find_rows("SELECT * FROM revocations WHERE subject = ?", zip(keys.revocation_subjects)):
        state.revocation_subjects.add(row[1])
    page_sql = f"SELECT * FROM revocations WHERE sequence > ? ORDER BY sequence LIMIT {MAX_BULK_ITEMS}"
    state.revocation_log = {row[0]: row[1] for row in find_rows(page_sql, zip(keys.revocation_cursors))}
    reissue_ranges = map(get_reissue_range, keys.reissue_worker_ids)
    load_reissues(state, find_rows("SELECT * FROM revocations WHERE subject > ? AND subject < ?", reissue_ranges))
    for subject, next_attempt in find_rows("SELECT * FROM fences WHERE subject = ?", zip(keys.fence_subjects)):
        state.fences[subject] = next_attempt
    for subject, next_attempt in find_rows("SELECT * FROM fences WHERE subject BETWEEN ? AND ?", keys.fence_ranges):
        state.fences[subject] = next_attempt
    retry_sql = f"SELECT * FROM fences WHERE subject BETWEEN ? AND ? ORDER BY subject DESC LIMIT {MAX_GROUP_ROWS}"
    load_retries(state, find_rows(retry_sql, map(get_retry_range, keys.retry_groups)))
    attempt_sql = f"""SELECT {RECEIPT_COLUMNS} FROM receipts
                      WHERE wallet_id = ? AND key_digest = ? AND state = 'settled'
                      ORDER BY wallet_sequence DESC LIMIT {MAX_GROUP_ROWS}"""
    load_attempts(state, find_rows(attempt_sql, keys.attempt_groups))
    refund_sql = """SELECT transfer_id, amount FROM transfers
                    WHERE account_id = ? AND kind = 'receipt_refund' AND transfer_id BETWEEN ? AND ?"""
    refund_ranges = ((wallet_id, *get_refund_range(receipt)) for wallet_id, receipt in keys.receipt_refunds)
    load_refunds(state, find_rows(refund_sql, refund_ranges))
    state.commit_counts = {
        row[0]: row[1] for row in find_rows("SELECT * FROM writers WHERE writer_id = ?", zip(keys.writer_ids))
    }
    return state


def _store_changes(transaction: MirroredTransaction, state: LedgerState) -> None:
    def insert_rows(target: str, rows: Sequence[Row], conflict_clause: str = "") -> None:
        if rows:
            placeholders = ", ".join("?" * len(rows[0]))
            transaction.write_rows(f"INSERT INTO {target} VALUES ({placeholders}) {conflict_clause}", rows)

    changes = state.changes
    update_partition = "ON CONFLICT DO UPDATE SET written_at = excluded.written_at"
    insert_rows("partitions (partition_time, written_at)", list(changes.partitions.items()), update_partition)
    insert_rows(f"wallets ({WALLET_COLUMNS})", [row.get_table_row() for row in changes.wallets.values()], UPDATE_WALLET)
    insert_rows(f"receipts ({RECEIPT_COLUMNS})", [row.get_table_row() for row in changes.new_receipts.values()])
    insert_rows(
        f"receipts ({RECEIPT_COLUMNS})", [row.get_table_row() for row in changes.settled_receipts], UPDATE_RECEIPT
    )
    insert_rows("earnings", changes.list_worker_increments(), f"ON CONFLICT {ADD_EARNINGS}")
    insert_rows("withdrawals", list(map(astuple, changes.withdrawals.values())), UPDATE_WITHDRAWALS)
    created_at = int(time.time())  # The column's default could differ between the two files.
    insert_rows(f"transfers ({TRANSFER_COLUMNS}, created_at)", [(*row, created_at) for row in changes.transfers])
    insert_rows("revocations", changes.revocations)
    insert_rows("fences", list(changes.fences.items()), UPDATE_FENCE)
    if changes.commit_marker:
        insert_rows("writers", [changes.commit_marker], UPDATE_WRITER)
    if changes.log:
        insert_rows("batches", [changes.log.batch])
        insert_rows("pages", changes.log.pages, UPDATE_PAGE)
        transaction.write_rows("DELETE FROM pages WHERE name = ?", list(zip(changes.log.deleted_page_names)))
        transaction.write_rows(DELETE_BATCHES.format("?"), [(changes.log.first_kept_sequence,)])
