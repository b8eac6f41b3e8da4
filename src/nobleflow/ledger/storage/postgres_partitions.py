"""The tables of PostgreSQL's receipts: one for each of the newest hours, and `merged_receipts` for all older ones.

A statement locks every table that it plans for, and PostgreSQL's lock table has a fixed size. So the number of tables
must not grow with the ledger's age.
"""

import asyncio
import re
import time
from datetime import UTC, datetime

import asyncpg

from nobleflow.ledger.state import get_partition_range, get_partition_time, get_time_bound
from nobleflow.ledger.storage.interface import (
    ARCHIVE_STATEMENTS,
    build_delete_fences_statement,
    list_hourly_page_ranges,
)
from nobleflow.ledger.storage.postgres_mirror import build_mirrored_write, repeat_in_mirror
from nobleflow.protocol.identifiers import get_segment_time

MAX_HOURLY_TABLES = 8 * 24
"""More than the default retention period has, so that its receipts are dropped without having been moved."""
MERGE_CHUNK_ROWS = 1000
MERGE_BATCH_TABLES = 16
LOCK_TABLE_LAYOUT = f"SELECT pg_advisory_xact_lock({int.from_bytes(b'receipts')})"
"""Held while receipts are moved or deleted."""

_LOCKS_PER_HOUR = 6
"""Two copies of a table and of its two indexes."""
_NAME_FORMAT = "receipts_%Y%m%d_%H"
_NAME_PATTERN = "receipts_[0-9]{8}_[0-9]{2}"
_HOURLY_TABLES = f"""pg_inherits JOIN pg_class ON pg_class.oid = inhrelid
                     WHERE inhparent = 'receipts'::regclass AND relname ~ '^{_NAME_PATTERN}$'"""
# A lost step leaves the receipts where they were. Waiting for the standbys would only hold the writer's rows longer.
_BEGIN_MERGE_STEP = f"SET LOCAL synchronous_commit = off; {LOCK_TABLE_LAYOUT}"


def build_create_statement(partition_time: int) -> str:
    """Unlike CREATE TABLE ... PARTITION OF, attaching does not wait for an audit or a backup."""
    name, (start, end) = _format_table_name(partition_time), get_partition_range(partition_time)
    return f"""CREATE TABLE {name} (LIKE receipts INCLUDING CONSTRAINTS) WITH (fillfactor = 80);
               ALTER TABLE receipts ATTACH PARTITION {name}
               FOR VALUES FROM ({_quote_bytes(start)}) TO ({_quote_bytes(end)})"""


def build_drop_statement(*partition_times: int) -> str:
    """While the DROP waits for an audit or a backup, the writer waits for the DROP. So it gives up early."""
    names = ", ".join(map(_format_table_name, partition_times))
    return f"SET LOCAL lock_timeout = '100ms'; DROP TABLE IF EXISTS {names}"


def build_store_partition_statement(partition_time: int, written_at: int) -> str:
    insertion = f"VALUES ({partition_time:d}) ON CONFLICT DO NOTHING"
    update = f"""UPDATE partitions SET written_at = greatest(written_at, {written_at:d})
                 WHERE partition_time = {partition_time:d}"""
    return f"""DO $$ BEGIN
        INSERT INTO partitions {insertion};
        IF FOUND THEN
            INSERT INTO mirror.partitions {insertion};
            IF NOT FOUND THEN PERFORM mirror.raise_mismatch('partitions'); END IF;
            {repeat_in_mirror(build_create_statement(partition_time))};
        END IF;
    END $$; {build_mirrored_write([update])}"""


def build_delete_partition_statement(partition_time: int, *, has_log: bool) -> str:
    """A repeat finds no rows, and so changes nothing."""
    start, end = map(_quote_bytes, get_partition_range(partition_time))
    writes = _build_maintenance_writes(
        f"DELETE FROM partitions WHERE partition_time = {partition_time:d}",
        *ARCHIVE_STATEMENTS,
        "DELETE FROM merged_receipts WHERE receipt >= $1 AND receipt < $2",
        build_delete_fences_statement(partition_time),
        *(
            f"DELETE FROM pages WHERE name >= {_quote_bytes(low)} AND name < {_quote_bytes(high)}"
            for low, high in (list_hourly_page_ranges(partition_time) if has_log else ())
        ),
    )
    drop = repeat_in_mirror(build_drop_statement(partition_time))
    return f"{LOCK_TABLE_LAYOUT}; {writes.replace('$1', start).replace('$2', end)}; {drop}"


def get_table_name(receipt: bytes) -> str:
    """Return the hourly table of `receipt`, or of a segment id. The receipt may have moved to `merged_receipts`."""
    return _format_table_name(get_partition_time(get_segment_time(receipt)))


def is_merged(table: str, merged_before: bytes) -> bool:
    """Return whether `table` is the name of an hourly table, some of whose receipts may have moved."""
    return bool(re.fullmatch(_NAME_PATTERN, table)) and get_time_bound(_parse_table_name(table)) < merged_before


async def has_too_many_tables(connection: asyncpg.Connection) -> bool:
    """Return whether a plan for all tables would take over a quarter of the server's locks: 266 tables by default."""
    lock_count = "current_setting('max_locks_per_transaction')::int * current_setting('max_connections')::int"
    sql = f"SELECT count(*) * {_LOCKS_PER_HOUR} > {lock_count} / 4 FROM {_HOURLY_TABLES}"
    return bool(await connection.fetchval(sql))


async def merge_oldest_tables(connection: asyncpg.Connection) -> None:
    """Return when at most MAX_HOURLY_TABLES are left. Each step is atomic, and several services may run this."""
    names = await connection.fetch(f"SELECT relname FROM {_HOURLY_TABLES} ORDER BY relname")
    surplus_times = [_parse_table_name(name) for (name,) in names[:-MAX_HOURLY_TABLES]]
    for index in range(0, len(surplus_times), MERGE_BATCH_TABLES):
        partition_times = surplus_times[index : index + MERGE_BATCH_TABLES]
        _, end = get_partition_range(partition_times[-1])
        while (start := await connection.fetchval("SELECT merged_before FROM totals WHERE shard = 0")) < end:
            await _move_chunk(connection, start, end)
        await _execute_merge_step(connection, repeat_in_mirror(build_drop_statement(*partition_times)))


async def _move_chunk(connection: asyncpg.Connection, start: bytes, end: bytes) -> None:
    sql = "SELECT receipt FROM receipts WHERE receipt >= $1 AND receipt < $2 ORDER BY receipt OFFSET $3 LIMIT 1"
    bound = _quote_bytes(await connection.fetchval(sql, start, end, MERGE_CHUNK_ROWS) or end)
    chunk = f"FROM receipts WHERE receipt >= {_quote_bytes(start)} AND receipt < {bound}"
    writes = _build_maintenance_writes(
        f"UPDATE totals SET merged_before = greatest(merged_before, {bound})",
        f"INSERT INTO merged_receipts SELECT * {chunk}",
        f"DELETE {chunk}",
    )
    # Every writer updates `totals` first. So it has committed before the move starts, or it sees the new bound.
    await _execute_merge_step(connection, f"SELECT FROM totals ORDER BY shard FOR NO KEY UPDATE; {writes}")


def _build_maintenance_writes(*statements: str) -> str:
    """A mismatch names no table, because the damage may be in one that a statement only reads."""
    return "; ".join(build_mirrored_write([sql], names_table=False) for sql in statements)


async def _execute_merge_step(connection: asyncpg.Connection, statements: str) -> None:
    """One message is one transaction, so a paused service holds no lock. The writer gets at least half of the time."""
    started_at = time.monotonic()
    await connection.execute(f"{_BEGIN_MERGE_STEP}; {statements}")
    await asyncio.sleep(time.monotonic() - started_at)


def _format_table_name(partition_time: int) -> str:
    return datetime.fromtimestamp(partition_time, UTC).strftime(_NAME_FORMAT)


def _parse_table_name(name: str) -> int:
    return int(datetime.strptime(name, _NAME_FORMAT).replace(tzinfo=UTC).timestamp())


def _quote_bytes(value: bytes) -> str:
    return rf"'\x{value.hex()}'"
