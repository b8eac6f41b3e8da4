"""The production storage: PostgreSQL 15 or later.

With synchronous replication, PostgreSQL can still show a commit that no standby has: after a restart, or after the
wait for the standbys was cancelled. So every transaction here, reads included, writes WAL. Its commit then returns
only when the standbys have everything that it saw.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from contextlib import asynccontextmanager
from datetime import UTC, datetime

import asyncpg
from msgspec.structs import astuple

from nobleflow.ledger.state import (
    LedgerState,
    ReceiptRecord,
    StateKeys,
    Totals,
    Wallet,
    get_partition_range,
    get_partition_time,
    get_segment_range,
    get_time_bound,
)
from nobleflow.ledger.storage import (
    ARCHIVE_STATEMENTS,
    RECEIPT_COLUMNS,
    SELECT_OPEN_RECEIPTS,
    TOTALS_COLUMNS,
    UPDATE_EARNINGS,
    UPDATE_RECEIPT,
    UPDATE_WALLET,
    WALLET_COLUMNS,
    ConstraintError,
    OutcomeT,
    Query,
    Row,
    StorageUnavailableError,
    read_migrations,
)
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.identifiers import get_segment_time

CONNECT_TIMEOUT_SECONDS = 2.0
TRANSACTION_TIMEOUT_SECONDS = 5.0
MAX_SCAN_CONNECTIONS = 4
_MIGRATION_LOCK_ID = int.from_bytes(b"nobleflo")

_SESSION_SETTINGS = {
    "application_name": "nobleflow-ledger",
    "synchronous_commit": "on",
    "client_min_messages": "warning",
    "default_transaction_isolation": "read committed",
    # Frees the lock of a service that is paused or cut off inside a transaction.
    "idle_in_transaction_session_timeout": "2s",
    "jit": "off",
}
_WRITER_SETTINGS = _SESSION_SETTINGS | {
    "lock_timeout": "2s",
    # The writer only looks rows up by key. Statistics of a new, nearly empty partition must not change that.
    "plan_cache_mode": "force_generic_plan",
    "enable_seqscan": "off",
    "enable_bitmapscan": "off",
}
_SCAN_SETTINGS = _SESSION_SETTINGS | {
    "plan_cache_mode": "force_custom_plan",
    "work_mem": "256MB",
    "client_connection_check_interval": "1s",
}

_WALLET_TYPES = ("text", "int8", "int8", "int8", "int8", "int8", "int4")
_RECEIPT_TYPES = ("bytea", "text", "text", "int4", "int4", "text", "int4", "bytea", "bytea", "bytea", "int8")


class PostgresStorage:
    def __init__(self, dsn: str) -> None:
        self._dsn = dsn
        self._writer: asyncpg.Connection | None = None
        self._scan_pool: asyncpg.Pool | None = None

    async def open(self) -> None:
        """On a standby this fails but keeps the connection, so that polling for a promotion is cheap."""
        if self._scan_pool:
            self._scan_pool.terminate()
            self._scan_pool = None
        async with _translate_errors(CONNECT_TIMEOUT_SECONDS, self.close):
            if self._writer is None:
                self._writer = await asyncpg.connect(self._dsn, server_settings=_WRITER_SETTINGS)
            if await self._writer.fetchval("SELECT pg_is_in_recovery()"):
                raise StorageUnavailableError("the database is a standby")
        # Unlike a transaction of the service, a migration may take long.
        async with _translate_errors(None, self.close):
            await _apply_migrations(self._writer)
            self._scan_pool = await asyncpg.create_pool(
                self._dsn,
                min_size=0,
                max_size=MAX_SCAN_CONNECTIONS,
                timeout=CONNECT_TIMEOUT_SECONDS,
                server_settings=_SCAN_SETTINGS,
            )

    async def run_transaction(self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT]) -> OutcomeT:
        connection = self._writer
        if connection is None:
            raise StorageUnavailableError("the database is closed")
        async with _translate_errors(TRANSACTION_TIMEOUT_SECONDS, self.close), _open_transaction(connection):
            # This update takes the ledger's lock and writes WAL. Later statements see all earlier transactions.
            totals = await connection.fetchrow(f"UPDATE totals SET deposits = deposits RETURNING {TOTALS_COLUMNS}")
            state = await _load_state(connection, Totals(*totals), keys)
            loaded_receipts = set(state.receipts)
            outcome = apply(state)
            if astuple(state.totals) != tuple(totals):
                await connection.execute(
                    f"UPDATE totals SET ({TOTALS_COLUMNS}) = ($1, $2, $3, $4)", *astuple(state.totals)
                )
            await _create_partitions(connection, state.changes.receipts.keys() - loaded_receipts)
            await _store_changes(connection, state)
        return outcome

    async def read_snapshot(self, *queries: Query) -> list[Sequence[Row]]:
        # Dropping a partition is visible to older snapshots, so the lock must precede the snapshot.
        begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE ONLY receipts IN ACCESS SHARE MODE"
        async with self._acquire_scan_connection() as connection, _open_transaction(connection, begin):
            results = [await connection.fetch(sql, *parameters) for sql, parameters in queries]
            await connection.execute("SELECT pg_logical_emit_message(true, 'nobleflow', '')")
        return results

    async def delete_partition(self, partition_time: int) -> None:
        async with self._acquire_scan_connection() as connection, _open_transaction(connection):
            if await connection.fetch("DELETE FROM partitions WHERE partition_time = $1 RETURNING 1", partition_time):
                for sql in ARCHIVE_STATEMENTS:
                    await connection.execute(sql, *get_partition_range(partition_time))
                # While the DROP waits for an audit or a backup, the writer waits for the DROP. So it gives up early.
                await connection.execute(
                    f"SET LOCAL lock_timeout = '100ms'; DROP TABLE {_format_partition_name(partition_time)}"
                )

    def close(self) -> None:
        for resource in (self._writer, self._scan_pool):
            if resource:
                resource.terminate()
        self._writer = self._scan_pool = None

    @asynccontextmanager
    async def _acquire_scan_connection(self) -> AsyncIterator[asyncpg.Connection]:
        if self._scan_pool is None:
            raise StorageUnavailableError("the database is closed")
        async with _translate_errors(None, lambda: None), self._scan_pool.acquire() as connection:
            yield connection


@asynccontextmanager
async def _translate_errors(timeout_seconds: float | None, close: Callable[[], None]) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except asyncpg.ClientConfigurationError as error:
        raise ConfigError(f"invalid dsn: {error}") from error
    except asyncpg.IntegrityConstraintViolationError as error:
        raise ConstraintError(error.message) from error
    except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError) as error:
        close()
        raise StorageUnavailableError(f"{type(error).__name__}: {error}") from error


@asynccontextmanager
async def _open_transaction(connection: asyncpg.Connection, begin: str = "BEGIN") -> AsyncIterator[None]:
    """Commit at the end of the block, and return only if the commit was replicated."""
    warnings: list[asyncpg.PostgresLogMessage] = []

    def record_warning(_: asyncpg.Connection, message: asyncpg.PostgresLogMessage) -> None:
        warnings.append(message)

    try:
        await connection.execute(begin)
        yield
        connection.add_log_listener(record_warning)
        await connection.execute("COMMIT")
        connection.remove_log_listener(record_warning)
    except asyncpg.IntegrityConstraintViolationError:
        await connection.execute("ROLLBACK")
        raise
    except BaseException:
        if not connection.is_closed():
            connection.terminate()  # A rollback could wait for ever behind a commit that waits for the standbys.
        raise
    if warnings:
        # When the wait for the standbys is cancelled, COMMIT succeeds and only a warning says so.
        raise StorageUnavailableError(f"the commit may not be replicated: {warnings[0].message}")


async def _apply_migrations(connection: asyncpg.Connection) -> None:
    async with _open_transaction(connection):
        await connection.execute(
            f"""SELECT pg_advisory_xact_lock({_MIGRATION_LOCK_ID});
                CREATE TABLE IF NOT EXISTS schema_versions (version integer PRIMARY KEY, applied_at timestamptz)"""
        )
        current_version = await connection.fetchval("SELECT coalesce(max(version), 0) FROM schema_versions")
        for version, script in read_migrations("postgres", current_version):
            await connection.execute(script)
            await connection.execute("INSERT INTO schema_versions VALUES ($1, now())", version)


async def _load_state(connection: asyncpg.Connection, totals: Totals, keys: StateKeys) -> LedgerState:
    state = LedgerState(totals)
    receipt_rows = []
    if keys.receipts:
        # The bounds let the executor skip all other partitions before it starts.
        receipt_rows += await connection.fetch(
            f"""SELECT found.* FROM unnest($1::bytea[]) AS key, LATERAL (
                    SELECT {RECEIPT_COLUMNS} FROM receipts WHERE receipt = key AND receipt BETWEEN $2 AND $3 LIMIT 1
                ) AS found""",
            keys.receipts,
            min(keys.receipts),
            max(keys.receipts),
        )
    for segment_id in keys.segment_ids:
        receipt_rows += await connection.fetch(SELECT_OPEN_RECEIPTS, *get_segment_range(segment_id))
    state.receipts = {row[0]: ReceiptRecord(*row) for row in receipt_rows}

    if wallet_ids := keys.wallet_ids.union(record.wallet_id for record in state.receipts.values()):
        rows = await connection.fetch(f"SELECT {WALLET_COLUMNS} FROM wallets WHERE wallet_id = ANY($1)", wallet_ids)
        state.wallets = {row[0]: Wallet(*row) for row in rows}
    if keys.key_bindings:
        rows = await connection.fetch(
            """SELECT key.*, found.* FROM unnest($1::text[], $2::bytea[]) AS key (wallet_id, key_digest), LATERAL (
                   SELECT receipt, request_hash FROM receipts
                   WHERE wallet_id = key.wallet_id AND key_digest = key.key_digest AND receipt >= $3
                   ORDER BY wallet_sequence DESC LIMIT 1
               ) AS found""",
            *zip(*keys.key_bindings, strict=True),
            get_time_bound(keys.key_bindings_since),
        )
        state.key_bindings = {(row[0], row[1]): (row[2], row[3]) for row in rows}
    if keys.worker_ids:
        rows = await connection.fetch("SELECT * FROM earnings WHERE worker_id = ANY($1)", keys.worker_ids)
        state.earnings = {row[0]: row[1] for row in rows}
    if keys.deposit_ids:
        rows = await connection.fetch(
            """SELECT wallet_id, deposit_id, amount FROM deposits
               JOIN unnest($1::text[], $2::text[]) AS key (wallet_id, deposit_id) USING (wallet_id, deposit_id)""",
            *zip(*keys.deposit_ids, strict=True),
        )
        state.deposits = {(row[0], row[1]): row[2] for row in rows}
    if keys.revocation_subjects:
        sql = "SELECT subject FROM revocations WHERE subject = ANY($1)"
        state.revocation_subjects = {row[0] for row in await connection.fetch(sql, keys.revocation_subjects)}
    return state


async def _create_partitions(connection: asyncpg.Connection, new_receipts: Collection[bytes]) -> None:
    if not new_receipts:
        return
    for (partition_time,) in await connection.fetch(
        "INSERT INTO partitions SELECT unnest($1::int8[]) ON CONFLICT DO NOTHING RETURNING partition_time",
        {get_partition_time(get_segment_time(receipt)) for receipt in new_receipts},
    ):
        name = _format_partition_name(partition_time)
        start, end = get_partition_range(partition_time)
        # Unlike CREATE TABLE ... PARTITION OF, attaching does not wait for an audit or a backup.
        await connection.execute(
            rf"""CREATE TABLE {name} (LIKE receipts INCLUDING CONSTRAINTS) WITH (fillfactor = 80);
                 ALTER TABLE receipts ATTACH PARTITION {name}
                 FOR VALUES FROM ('\x{start.hex()}') TO ('\x{end.hex()}')"""
        )


async def _store_changes(connection: asyncpg.Connection, state: LedgerState) -> None:
    async def insert_rows(target: str, types: Sequence[str], rows: Collection[Row], conflict_clause: str = "") -> None:
        if rows:
            arrays = ", ".join(f"${number}::{name}[]" for number, name in enumerate(types, 1))
            sql = f"INSERT INTO {target} SELECT * FROM unnest({arrays}) {conflict_clause}"
            await connection.execute(sql, *zip(*rows, strict=True))

    changes = state.changes
    wallets = list(map(astuple, changes.wallets.values()))
    await insert_rows(f"wallets ({WALLET_COLUMNS})", _WALLET_TYPES, wallets, UPDATE_WALLET)
    receipts = list(map(astuple, changes.receipts.values()))
    await insert_rows(f"receipts ({RECEIPT_COLUMNS})", _RECEIPT_TYPES, receipts, UPDATE_RECEIPT)
    await insert_rows("earnings", ("text", "int8"), changes.earnings.items(), UPDATE_EARNINGS)
    await insert_rows("deposits (wallet_id, deposit_id, amount)", ("text", "text", "int8"), changes.deposits)
    await insert_rows("revocations", ("int8", "text"), changes.revocations)


def _format_partition_name(partition_time: int) -> str:
    return f"receipts_{datetime.fromtimestamp(partition_time, UTC):%Y%m%d_%H}"
