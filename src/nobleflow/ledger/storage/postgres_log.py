"""PostgreSQL's tables for the log. The pages are spread over several, because a repair rewrites a whole table."""

from collections.abc import Collection, Iterable

import asyncpg

from nobleflow.ledger.storage.interface import RENAME_TOTALS_COLUMN
from nobleflow.ledger.storage.postgres_connections import LOCK_SCHEMA
from nobleflow.ledger.storage.postgres_mirror import repeat_in_mirror

PAGE_TABLE_COUNT = 32
PAGE_TABLE_PREFIX = "pages_"
HAS_LOG = "to_regclass('batches') IS NOT NULL"
COUNT_PAGE_TABLES = "SELECT ROW(count(*)) FROM pg_inherits WHERE inhparent = 'pages'::regclass"
"""One damaged page of that catalog can hide the same tables in both copies, whose pages would appear absent."""

_SUSPECT_PREFIX = "page:"
# The payloads are already compressed. With the default scale factor, a week of receipts would delay every vacuum.
_CREATE_TABLES = """
    CREATE TABLE batches (sequence bigint PRIMARY KEY, digest bytea NOT NULL, payload bytea NOT NULL);
    CREATE TABLE pages (name bytea PRIMARY KEY, sequence bigint NOT NULL, payload bytea NOT NULL)
    PARTITION BY HASH (name);
    ALTER TABLE batches ALTER payload SET STORAGE EXTERNAL;
    ALTER TABLE pages ALTER payload SET STORAGE EXTERNAL""" + "".join(
    f"""; CREATE TABLE {PAGE_TABLE_PREFIX}{index} PARTITION OF pages
    FOR VALUES WITH (MODULUS {PAGE_TABLE_COUNT}, REMAINDER {index})
    WITH (toast.autovacuum_vacuum_scale_factor = 0.02)"""
    for index in range(PAGE_TABLE_COUNT)
)
START_LOG = f"""DO $$ BEGIN
    SET LOCAL lock_timeout = '200ms'; {LOCK_SCHEMA.replace("SELECT", "PERFORM")}; LOCK TABLE totals, mirror.totals;
    IF NOT {HAS_LOG} THEN {repeat_in_mirror(f"{_CREATE_TABLES}; {RENAME_TOTALS_COLUMN}")}; END IF;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN NULL;
END $$"""
"""While it waits for an audit or a backup, every transaction waits for it. So it gives up early."""


def format_page_suspects(names: Iterable[bytes]) -> set[str]:
    """Only the server can compute the table of a page."""
    return {_SUSPECT_PREFIX + name.hex() for name in names}


async def resolve_page_suspects(connection: asyncpg.Connection, suspects: Collection[str]) -> set[str]:
    names = [bytes.fromhex(item.removeprefix(_SUSPECT_PREFIX)) for item in suspects if item.startswith(_SUSPECT_PREFIX)]
    sql = f"""SELECT '{PAGE_TABLE_PREFIX}' || index
              FROM generate_series(0, {PAGE_TABLE_COUNT - 1}) AS index, unnest($1::bytea[]) AS name
              WHERE satisfies_hash_partition('pages'::regclass, {PAGE_TABLE_COUNT}, index, name)"""
    return {table for (table,) in await connection.fetch(sql, names)} if names else set()
