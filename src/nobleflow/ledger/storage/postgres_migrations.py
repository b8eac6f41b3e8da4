"""Brings both copies of a PostgreSQL ledger to the newest schema. Several services may do so at once."""

import logging

import asyncpg

from nobleflow.ledger.storage.interface import read_migrations
from nobleflow.ledger.storage.postgres_connections import LOCK_SCHEMA, execute_transaction, open_transaction
from nobleflow.ledger.storage.postgres_mirror import repeat_in_mirror
from nobleflow.protocol.versions import FIRST_VERSION

MIRROR_SCHEMA_VERSION = 6
"""The first with two copies of every row."""
COPY_STEP_PAGE_COUNT = 2048
"""16 MiB. Each step commits, so it holds few locks, the standbys keep up, and an interrupted migration continues."""
HAS_SCHEMA = "to_regclass('schema_versions') IS NOT NULL"

_SELECT_SCHEMA_VERSION = "SELECT coalesce(max(version), 0) FROM schema_versions"
_HAS_PENDING_COPIES = "to_regclass('mirror.pending_copies') IS NOT NULL"
_LIST_PENDING_COPIES = """
    INSERT INTO mirror.pending_copies
    SELECT relname FROM pg_class WHERE relkind = 'r' AND relnamespace = 'mirror'::regnamespace
                                 AND relname <> 'pending_copies'
    UNION SELECT relname FROM pg_inherits JOIN pg_class ON pg_class.oid = inhrelid
          WHERE inhparent = 'receipts'::regclass"""
_COPY_NEXT_PAGES = """DO $$ DECLARE step record; end_index bigint; BEGIN
    IF to_regclass('mirror.pending_copies') IS NULL THEN RETURN; END IF;
    SELECT name, page_index INTO step FROM mirror.pending_copies ORDER BY name LIMIT 1;
    IF NOT FOUND THEN DROP TABLE mirror.pending_copies; RETURN; END IF;
    IF to_regclass(format('mirror.%I', step.name)) IS NULL THEN
        EXECUTE format('CREATE TABLE mirror.%I PARTITION OF mirror.receipts %s WITH (fillfactor = 80)', step.name,
                       (SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid = step.name::regclass));
    END IF;
    end_index := step.page_index + {page_count};
    EXECUTE format('INSERT INTO mirror.%1$I SELECT * FROM %1$I WHERE ctid >= ''(%2$s,0)'' AND ctid < ''(%3$s,0)''',
                   step.name, step.page_index, end_index);
    IF end_index * current_setting('block_size')::bigint < pg_relation_size(step.name::regclass) THEN
        UPDATE mirror.pending_copies SET page_index = end_index WHERE name = step.name;
    ELSE
        DELETE FROM mirror.pending_copies WHERE name = step.name;
    END IF;
END $$"""

logger = logging.getLogger(__name__)


async def has_pending_migrations(connection: asyncpg.Connection, cluster_version: int = FIRST_VERSION) -> bool:
    """Each new statement takes two round trips, and all share one connect timeout. So there are only two."""
    if not await connection.fetchval(f"SELECT {HAS_SCHEMA}"):
        return True
    version, has_copies = await connection.fetchrow(f"SELECT ({_SELECT_SCHEMA_VERSION}), {_HAS_PENDING_COPIES}")
    return bool(has_copies or read_migrations("postgres", version, cluster_version))


async def apply_migrations(connection: asyncpg.Connection, cluster_version: int = FIRST_VERSION) -> None:
    create_table = "CREATE TABLE IF NOT EXISTS schema_versions (version integer PRIMARY KEY, applied_at timestamptz)"
    await execute_transaction(connection, f"{LOCK_SCHEMA}; {create_table}")
    await _apply_scripts(connection, MIRROR_SCHEMA_VERSION)
    if await _has_pending_copies(connection):
        logger.info("copying the tables to the mirror")
    while await _has_pending_copies(connection):
        step = _COPY_NEXT_PAGES.format(page_count=COPY_STEP_PAGE_COUNT)
        await execute_transaction(connection, f"SET LOCAL enable_seqscan = on; {LOCK_SCHEMA}; {step}")
    if migrations := read_migrations("postgres", await _read_schema_version(connection), cluster_version):
        await _apply_scripts(connection, migrations[-1][0], cluster_version)


async def _apply_scripts(
    connection: asyncpg.Connection, last_version: int, cluster_version: int = FIRST_VERSION
) -> None:
    await _read_schema_version(connection)  # Prepares its statements while no lock is held.
    async with open_transaction(connection):
        await connection.execute(LOCK_SCHEMA)
        for version, script in read_migrations("postgres", await _read_schema_version(connection), cluster_version):
            if version <= last_version:
                await connection.execute(_build_statements(version, script))
                await connection.execute(f"INSERT INTO schema_versions VALUES ({version:d}, now())")


def _build_statements(version: int, script: str) -> str:
    if version != MIRROR_SCHEMA_VERSION:
        return script if version < MIRROR_SCHEMA_VERSION else repeat_in_mirror(script)
    # The script of schema 4 ends the connections of older services. They wait for the lock, and exit after the commit.
    earlier_scripts = ";\n".join(script for _, script in read_migrations("postgres", 0)[: version - 1])
    return f"""LOCK TABLE schema_versions; {script};
        SET LOCAL search_path = mirror; CREATE TABLE schema_versions (); {earlier_scripts};
        DROP TABLE schema_versions; TRUNCATE totals; ALTER TABLE transfers ALTER sequence DROP IDENTITY;
        SET LOCAL search_path TO DEFAULT; {_LIST_PENDING_COPIES}"""


async def _has_pending_copies(connection: asyncpg.Connection) -> bool:
    return bool(await connection.fetchval(f"SELECT {_HAS_PENDING_COPIES}"))


async def _read_schema_version(connection: asyncpg.Connection) -> int:
    if not await connection.fetchval(f"SELECT {HAS_SCHEMA}"):
        return 0
    return int(await connection.fetchval(_SELECT_SCHEMA_VERSION))
