"""The production storage: PostgreSQL 15 or later.

With synchronous replication, PostgreSQL can still show a commit that no standby has: after a restart, or after the
wait for the standbys was cancelled. So every transaction here, reads included, writes WAL. Its commit then returns
only when the standbys have everything that it saw.
"""

import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from functools import partial

import asyncpg

from nobleflow.ledger.metadata.version_rules import SELECT_VERSION, check_version
from nobleflow.ledger.state import LedgerState, StateKeys, Steps
from nobleflow.ledger.storage.interface import (
    ALL_SHARDS,
    DamageError,
    DamageRecord,
    OutcomeT,
    Query,
    Row,
    StandbyError,
    StorageUnavailableError,
    apply_with_dependent_rows,
    run_steps,
)
from nobleflow.ledger.storage.postgres_commit_log import (
    OPEN_BLOCK_COUNT,
    VERIFY_COMMITS,
    create_commit_log,
    freeze_old_rows,
    has_outdated_commit_log,
    is_commit_log_damage,
    upgrade_commit_log,
    verify_commit_log,
)
from nobleflow.ledger.storage.postgres_connections import (
    commit_statement,
    enable_keepalive,
    execute_transaction,
    open_transaction,
    translate_errors,
)
from nobleflow.ledger.storage.postgres_log import HAS_LOG, PAGE_TABLE_COUNT, START_LOG, format_page_suspects
from nobleflow.ledger.storage.postgres_migrations import HAS_SCHEMA, apply_migrations, has_pending_migrations
from nobleflow.ledger.storage.postgres_mirror import (
    MISMATCH_SQLSTATE,
    VERIFY_SHARED_PAGES,
    find_load_mismatch,
)
from nobleflow.ledger.storage.postgres_partitions import (
    build_delete_partition_statement,
    build_store_partition_statement,
    get_table_name,
    has_too_many_tables,
    merge_oldest_tables,
)
from nobleflow.ledger.storage.postgres_repair import find_damaged_tables, repair_damage
from nobleflow.ledger.storage.postgres_statements import (
    WRITE_WAL,
    Snapshot,
    build_load_query,
    build_store_query,
    parse_snapshot,
)
from nobleflow.ledger.wallets.expiry_rules import get_key_range
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.versions import FIRST_VERSION

CONNECT_TIMEOUT_SECONDS = 2.0
"""For each of the six steps of `open`."""
TRANSACTION_TIMEOUT_SECONDS = 5.0
MAX_SCAN_CONNECTIONS = 4
"""Three for reports and one for retention."""
STANDBY_CONNECTION_SECONDS = 2.0
"""Then the DSN is resolved again, because it may lead to a new primary by now."""

# For the arrays of a load that are not named after their table: the index of the receipt in a row, or the table.
_RECEIPT_INDEXES = {"receipts": 0, "attempts": 0, "key_bindings": 2}
_SELECTION_TABLES = {
    "revocation_log": "revocations",
    "reissues": "revocations",
    "fence_ranges": "fences",
    "retries": "fences",
    "refunds": "transfers",
    "log_head": "batches",
    "all_partitions": "partitions",
}
# Dropping a partition and rewriting a table are visible to older snapshots, so the locks must precede the snapshot.
_BEGIN_SCAN = f"""BEGIN ISOLATION LEVEL REPEATABLE READ;
    LOCK TABLE totals, ONLY receipts, ONLY mirror.receipts IN ACCESS SHARE MODE; {VERIFY_SHARED_PAGES}; SAVEPOINT own"""

_SESSION_SETTINGS = {
    "application_name": "nobleflow-ledger",
    "synchronous_commit": "on",
    "client_min_messages": "warning",
    "default_transaction_isolation": "read committed",
    # Frees the locks of a service that is paused or cut off inside a schema change or a scan.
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


class PostgresStorage:
    def __init__(self, dsn: str, writer_index: int = 0) -> None:
        """Storages with the same `writer_index` share rows of `earnings`, so their commits wait for each other."""
        self.damage = DamageRecord()
        self.cluster_version = FIRST_VERSION
        self.is_new = self.has_log = False
        self._dsn = dsn
        self._writer_index = writer_index
        self._writer: asyncpg.Connection | None = None
        self._connected_at = 0.0
        self._scan_pool: asyncpg.Pool | None = None
        self._key_range = get_key_range(())
        """As of the last load. Only a parameter lets the executor skip the other partitions before it starts."""
        self._has_too_many_tables = False
        self._own_version_count = 0
        """By how much this storage's commits have raised the sum of the shards' versions."""

    async def open(self) -> None:
        """On a standby this fails but briefly keeps the connection, so that polling for a promotion is cheap."""
        is_expired = time.monotonic() > self._connected_at + STANDBY_CONNECTION_SECONDS
        if self._scan_pool or is_expired or (self._writer and self._writer.is_closed()):
            self.close()
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            if self._writer is None:
                self._writer, self._connected_at = await _connect_writer(self._dsn), time.monotonic()
            connection = self._writer
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            sql = f"SELECT pg_is_in_recovery(), {HAS_LOG}, {HAS_SCHEMA}"
            is_standby, self.has_log, has_schema = await connection.fetchrow(sql)
            if is_standby:
                raise StandbyError("the database is a standby")
            self.is_new |= not has_schema
            is_outdated = await has_outdated_commit_log(connection, self.damage.suspects)
        if is_outdated:
            async with self._handle_errors(None):
                await upgrade_commit_log(connection)
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            block_count = 0 if self._writer_index else OPEN_BLOCK_COUNT  # The service connects before its children.
            has_commit_log = await verify_commit_log(connection, self.damage.suspects, block_count)
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            has_migrations = await has_pending_migrations(connection)
        # Unlike a transaction of the service, a migration or a repair may take long.
        async with self._handle_errors(None):
            if has_migrations:
                await apply_migrations(connection)
            if not has_commit_log:
                await create_commit_log(connection, self.damage.suspects)
            if self.damage.suspects:
                await repair_damage(connection, self.damage)
        # The version's row may need the steps above. A stale page only lowers it, which the routers correct.
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            self.cluster_version = await connection.fetchval(SELECT_VERSION)
            check_version(self.cluster_version)
            has_migrations = await has_pending_migrations(connection, self.cluster_version)
        if has_migrations:
            async with self._handle_errors(None):
                await apply_migrations(connection, self.cluster_version)
        async with self._handle_errors(CONNECT_TIMEOUT_SECONDS):
            await self._select_plan_mode(connection)
            self._scan_pool = await asyncpg.create_pool(
                self._dsn,
                min_size=0,
                max_size=MAX_SCAN_CONNECTIONS,
                timeout=CONNECT_TIMEOUT_SECONDS,
                server_settings=_SCAN_SETTINGS,
                init=enable_keepalive,
            )

    async def run_transaction(
        self, keys: StateKeys, apply: Callable[[LedgerState], OutcomeT], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        return await self.commit_steps(keys, partial(apply_with_dependent_rows, keys, apply), shards)

    async def commit_steps(
        self, keys: StateKeys, steps: Callable[[LedgerState], Steps[OutcomeT]], shards: Sequence[int] = ALL_SHARDS
    ) -> OutcomeT:
        connection = self._get_writer()
        async with self._handle_errors(TRANSACTION_TIMEOUT_SECONDS):
            if self._has_too_many_tables:
                await self._select_plan_mode(connection)
            while True:
                snapshot = await self._load_snapshot(connection, keys)
                loaded_range, self._key_range = self._key_range, get_key_range(snapshot.state.partitions)
                if keys.key_bindings and loaded_range != self._key_range:
                    continue
                snapshot.state.other_commit_count = sum(snapshot.versions) - self._own_version_count
                # These reads see later commits, but after one in `shards` the transaction is repeated.
                outcome = await run_steps(steps(snapshot.state), partial(self._load_state, connection))
                if await _store_changes(connection, snapshot, shards, self._writer_index):
                    self._own_version_count += len(shards)
                    return outcome

    async def read_steps(self, steps: Steps[None]) -> None:
        async def load_state(keys: StateKeys) -> LedgerState:
            # Before `open` has succeeded, an error is no evidence of damage: the record of commits may be a dump's.
            handle_errors = self._handle_errors if self._scan_pool else partial(translate_errors, close=self.close)
            async with handle_errors(TRANSACTION_TIMEOUT_SECONDS):
                return await self._load_state(self._get_writer(), keys)

        await run_steps(steps, load_state)

    async def start_log(self) -> None:
        connection = self._get_writer()
        async with self._handle_errors(TRANSACTION_TIMEOUT_SECONDS):
            await commit_statement(connection, Query(START_LOG))
            self.has_log = await connection.fetchval(f"SELECT {HAS_LOG}")

    async def read_snapshot(self, *queries: Query) -> list[Sequence[Row]]:
        async with self._acquire_scan_connection() as connection, open_transaction(connection, _BEGIN_SCAN):
            results = [await connection.fetch(sql, *parameters) for sql, parameters in queries]
            # The rollback keeps the snapshot, and frees the locks on the first copy's partitions.
            await connection.execute("ROLLBACK TO own; SET LOCAL search_path = mirror")
            for rows, (sql, parameters) in zip(results, queries, strict=True):
                if Counter(map(tuple, rows)) != Counter(map(tuple, await connection.fetch(sql, *parameters))):
                    self.damage.needs_comparison.set()
                    raise StorageUnavailableError("the database is damaged: a scan differs between its two copies")
            await connection.execute(WRITE_WAL)
        return results

    async def delete_partition(self, partition_time: int) -> None:
        async with self._acquire_scan_connection() as connection:
            await execute_transaction(
                connection, build_delete_partition_statement(partition_time, has_log=self.has_log)
            )

    async def merge_partitions(self) -> None:
        async with self._open_maintenance_connection() as connection:
            await merge_oldest_tables(connection)
            await freeze_old_rows(connection)

    async def compare_copies(self) -> None:
        async with self._open_maintenance_connection() as connection:
            if await connection.fetchval("SELECT pg_is_in_recovery()"):
                return  # The primary's service compares them.
            await connection.execute(VERIFY_COMMITS)
            if tables := await find_damaged_tables(connection):
                raise DamageError(f"the database is damaged: the two copies of {tables=} differ", tables)

    def close(self) -> None:
        for resource in (self._writer, self._scan_pool):
            if resource:
                resource.terminate()
        self._writer = self._scan_pool = None

    def _get_writer(self) -> asyncpg.Connection:
        if self._writer is None:
            raise StorageUnavailableError("the database is closed")
        return self._writer

    async def _load_state(self, connection: asyncpg.Connection, keys: StateKeys) -> LedgerState:
        return (await self._load_snapshot(connection, keys)).state

    async def _load_snapshot(self, connection: asyncpg.Connection, keys: StateKeys) -> Snapshot:
        load_query = build_load_query(keys, self._key_range)
        _verify_load(arrays := await connection.fetchrow(load_query.sql, *load_query.parameters))
        return parse_snapshot(arrays)

    async def _select_plan_mode(self, connection: asyncpg.Connection) -> None:
        """A custom plan is slower, but locks only the tables that its parameters select."""
        self._has_too_many_tables = await has_too_many_tables(connection)
        await connection.execute(
            "SET plan_cache_mode = force_custom_plan" if self._has_too_many_tables else "RESET plan_cache_mode"
        )

    @asynccontextmanager
    async def _handle_errors(self, timeout_seconds: float | None, *, closes_writer: bool = True) -> AsyncIterator[None]:
        """Damage always closes the writer, so that the service calls `open`, which repairs it."""
        try:
            async with translate_errors(timeout_seconds, self.close if closes_writer else lambda: None):
                yield
        except DamageError as error:
            self.damage.suspects |= error.suspects
            self.damage.is_confirmed |= is_commit_log_damage(error)
            self.close()
            raise

    @asynccontextmanager
    async def _open_maintenance_connection(self) -> AsyncIterator[asyncpg.Connection]:
        """It is independent of `open`, so that maintenance also advances while the writer fails."""
        async with self._handle_errors(None, closes_writer=False):
            connection = await asyncpg.connect(
                self._dsn, timeout=CONNECT_TIMEOUT_SECONDS, server_settings=_SCAN_SETTINGS
            )
            try:
                await enable_keepalive(connection)
                yield connection
            finally:
                connection.terminate()

    @asynccontextmanager
    async def _acquire_scan_connection(self) -> AsyncIterator[asyncpg.Connection]:
        if self._scan_pool is None:
            raise StorageUnavailableError("the database is closed")
        async with self._handle_errors(None, closes_writer=False), self._scan_pool.acquire() as connection:
            yield connection


async def _connect_writer(dsn: str) -> asyncpg.Connection:
    try:
        connection = await asyncpg.connect(dsn, server_settings=_WRITER_SETTINGS)
    except asyncpg.ClientConfigurationError as error:
        raise ConfigError(f"invalid dsn: {error}") from error
    except OSError:
        raise  # A certificate error is also a ValueError.
    except ValueError:
        # The parser's message quotes the part that it misread, which is usually in the password.
        raise ConfigError("invalid dsn: percent-encode the characters /?#@[] in its user and password") from None
    await enable_keepalive(connection)
    return connection


def _verify_load(arrays: asyncpg.Record) -> None:
    if mismatch := find_load_mismatch(arrays):
        name, rows = mismatch
        if name in _RECEIPT_INDEXES:
            suspects = {get_table_name(row[_RECEIPT_INDEXES[name]]) for row in rows}
        elif name in ("pages", "page_names"):
            suspects = format_page_suspects(row[0] for row in rows)
        else:
            suspects = {_SELECTION_TABLES.get(name, name)}
        raise DamageError(f"the database is damaged: the two copies of tables={sorted(suspects)} differ", suspects)
    for (table_count,) in arrays.get("page_table_count", ()):
        if table_count != PAGE_TABLE_COUNT:
            raise DamageError(f"the database is damaged: its catalog has {table_count=} for the pages")


async def _store_changes(
    connection: asyncpg.Connection, snapshot: Snapshot, shards: Sequence[int], writer_index: int
) -> bool:
    """Return False, having changed nothing, if another service has committed in one of `shards` since `snapshot`."""
    changes = snapshot.state.changes
    for partition_time, written_at in changes.partitions.items():
        # It commits before the receipts, so that parallel writers hold no lock on the partition's row.
        await execute_transaction(connection, build_store_partition_statement(partition_time, written_at))
    try:
        await commit_statement(connection, build_store_query(snapshot, shards, writer_index))
    except asyncpg.NotNullViolationError as error:
        if (error.table_name, error.column_name) == ("totals", "version"):
            return False
        raise
    except asyncpg.PostgresError as error:
        if (error.sqlstate, error.table_name) == (MISMATCH_SQLSTATE, "receipts"):
            receipts = [*changes.new_receipts, *(record.receipt for record in changes.settled_receipts)]
            raise DamageError(f"the database is damaged: {error}", set(map(get_table_name, receipts))) from error
        if (error.sqlstate, error.table_name) == (MISMATCH_SQLSTATE, "pages") and changes.log:
            suspects = format_page_suspects([*(row[0] for row in changes.log.pages), *changes.log.deleted_page_names])
            raise DamageError(f"the database is damaged: {error}", suspects) from error
        raise
    return True
