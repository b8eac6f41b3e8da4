"""Detects a damaged page of `pg_xact`, which has no checksum and can hide committed rows in both copies.

For each block of `pg_xact`, the schema `commit_log` records the last committed transaction and the number of aborted
ones before it. The newest block's record is the value of a sequence, which does not itself depend on `pg_xact`.

Every load and scan verifies the last commits. That finds a zeroed or stale block, and keeps those pages in PostgreSQL's
cache. The counts take longer, and are verified when the pages may come from the disk: at each connection. Frozen rows
do not depend on `pg_xact`, so early freezing keeps the record short.
"""

from collections.abc import Collection

import asyncpg

from nobleflow.ledger.storage.interface import DamageError
from nobleflow.ledger.storage.postgres_connections import LOCK_SCHEMA, execute_transaction, open_transaction

VERIFY_COMMITS = "SELECT commit_log.verify_commits(0)"
TRANSACTIONS_PER_BLOCK = 4096 * 4
"""A disk writes blocks of 4 KiB, and a transaction's status has two bits."""
MAX_UNFROZEN_AGE = 200_000
"""In transactions: about half an hour of the peak, and 13 blocks."""
OPEN_BLOCK_COUNT = 20
"""The blocks that are counted before the service answers. There are more only while a long snapshot delays freezing."""

_VERIFY_ALL_COMMITS = f"SELECT commit_log.verify_commits({2**31 - 1})"
_LOST_COMMIT_MESSAGE = "pg_xact has lost a commit"
# A snapshot's xmin ignores a VACUUM, which has an id while it truncates a table. So an earlier id may be in progress.
# pg_xact_status then reports it as aborted, and only its lock shows that it runs.
_CREATE_EXTEND_BLOCK = """
    -- Return the record `block`, extended by the finished transactions from `first_id` to before `end_id`.
    CREATE OR REPLACE FUNCTION commit_log.extend_block(block commit_log.blocks, first_id bigint, end_id bigint)
    RETURNS commit_log.blocks LANGUAGE plpgsql AS $$
    DECLARE abort_count bigint := block.abort_count; is_aborted boolean; BEGIN
        WHILE first_id < end_id LOOP
            is_aborted := commit_log.is_aborted(first_id);
            IF is_aborted THEN
                EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE transactionid = xid(first_id::text::xid8));
                is_aborted := commit_log.is_aborted(first_id);  -- It may have committed before the locks were read.
            END IF;
            CASE is_aborted
                WHEN true THEN abort_count := abort_count + 1;
                WHEN false THEN block := ROW(first_id, abort_count);
                ELSE NULL;
            END CASE;
            first_id := first_id + 1;
        END LOOP;
        RETURN block;
    END $$"""
_CREATE_SCHEMA = f"""
    CREATE SCHEMA commit_log;
    CREATE TABLE commit_log.blocks (last_id bigint NOT NULL, abort_count bigint NOT NULL);
    CREATE SEQUENCE commit_log.newest_block MINVALUE 0;
    CREATE VIEW commit_log.newest AS
    SELECT last_value / {TRANSACTIONS_PER_BLOCK} AS last_id, last_value % {TRANSACTIONS_PER_BLOCK} AS abort_count
    FROM commit_log.newest_block;

    -- NULL if the transaction is so old that PostgreSQL has discarded its status.
    CREATE FUNCTION commit_log.is_aborted(id bigint) RETURNS boolean LANGUAGE sql
    RETURN pg_xact_status(id::text::xid8) <> 'committed';

    CREATE FUNCTION commit_log.verify_commits(counted_block_count integer) RETURNS void LANGUAGE plpgsql
    SET enable_seqscan = on AS $$ DECLARE block record; first_id bigint; abort_count bigint; BEGIN
        FOR block IN SELECT *, row_number() OVER (ORDER BY last_id DESC) AS number
                     FROM (TABLE commit_log.newest UNION TABLE commit_log.blocks) AS blocks LOOP
            first_id := block.last_id - block.last_id % {TRANSACTIONS_PER_BLOCK};
            abort_count := block.abort_count;
            IF block.number <= counted_block_count THEN
                SELECT count(*) INTO abort_count FROM generate_series(first_id, block.last_id) AS id
                WHERE commit_log.is_aborted(id);
            END IF;
            IF commit_log.is_aborted(block.last_id) OR abort_count > block.abort_count
               OR abort_count < block.abort_count AND commit_log.is_aborted(first_id) IS NOT NULL THEN
                RAISE '{_LOST_COMMIT_MESSAGE} between the transaction ids % and %; fail over or restore a backup',
                      first_id, block.last_id USING ERRCODE = 'data_corrupted';
            END IF;
        END LOOP;
    END $$;

    {_CREATE_EXTEND_BLOCK};

    -- Each record is true by itself, so parallel calls need no lock. A skipped block has no commit of a service.
    CREATE FUNCTION commit_log.record_commits() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE
        end_id bigint := pg_snapshot_xmin(pg_current_snapshot())::text;
        stored commit_log.blocks := (SELECT ROW(newest.*)::commit_log.blocks FROM commit_log.newest);
        block_end_id bigint := (stored.last_id / {TRANSACTIONS_PER_BLOCK} + 1) * {TRANSACTIONS_PER_BLOCK};
        block commit_log.blocks := commit_log.extend_block(stored, stored.last_id + 1, least(end_id, block_end_id));
        next_block commit_log.blocks;
    BEGIN
        IF end_id > block_end_id THEN
            next_block := commit_log.extend_block(
                ROW(0, 0), (end_id - 1) / {TRANSACTIONS_PER_BLOCK} * {TRANSACTIONS_PER_BLOCK}, end_id);
            IF next_block.last_id > 0 THEN
                INSERT INTO commit_log.blocks SELECT block.*;
                block := next_block;
            END IF;
        END IF;
        IF block.last_id > stored.last_id THEN
            PERFORM setval('commit_log.newest_block', block.last_id * {TRANSACTIONS_PER_BLOCK} + block.abort_count);
        END IF;
        RETURN true;
    END $$"""
# A restored dump has another origin. Its ids are those of other transactions, and its rows have new ones.
_ORIGIN = "(SELECT system_identifier FROM pg_control_system()) || '/' || to_regnamespace('commit_log')::oid"
_IS_CURRENT = f"obj_description(to_regnamespace('commit_log'), 'pg_namespace') = {_ORIGIN}"
_IS_SUSPECTED = """EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('commit_log')
                           AND (relname = ANY($1::text[]) OR relfilenode::text = ANY($1::text[])))"""
_IS_VALID = f"SELECT {_IS_CURRENT} AND NOT {_IS_SUSPECTED}"
_IS_OUTDATED = f"""{_IS_VALID} AND EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace('commit_log')
                                           AND proname = 'extend_block' AND prosrc NOT LIKE '%pg_locks%')"""
_LOWER_ABORT_COUNT = f"""least(abort_count, (
    SELECT count(*) FROM generate_series(last_id - last_id % {TRANSACTIONS_PER_BLOCK}, last_id) AS id
    WHERE commit_log.is_aborted(id)))"""
_LEDGER_TABLES = """pg_class WHERE relkind = 'r' AND relname IN (
                        SELECT relname FROM pg_class WHERE relnamespace = 'mirror'::regnamespace
                    ) AND relnamespace IN ('mirror'::regnamespace, current_schema::regnamespace)"""


def is_commit_log_damage(error: DamageError) -> bool:
    """Nothing in this database can repair it."""
    return _LOST_COMMIT_MESSAGE in str(error)


async def has_outdated_commit_log(connection: asyncpg.Connection, suspects: Collection[str]) -> bool:
    return bool(await connection.fetchval(_IS_OUTDATED, list(suspects)))


async def upgrade_commit_log(connection: asyncpg.Connection) -> None:
    """Releases up to 0.6.0 may have counted a VACUUM as aborted. A lower count still exposes a lost commit."""
    await execute_transaction(
        connection,
        f"""{LOCK_SCHEMA}; {_CREATE_EXTEND_BLOCK}; UPDATE commit_log.blocks SET abort_count = {_LOWER_ABORT_COUNT};
            SELECT setval('commit_log.newest_block', last_id * {TRANSACTIONS_PER_BLOCK} + {_LOWER_ABORT_COUNT})
            FROM commit_log.newest""",
    )


async def verify_commit_log(connection: asyncpg.Connection, suspects: Collection[str], block_count: int) -> bool:
    """Return False if there is no valid record: in a new or restored database, or if one of its pages is damaged."""
    if is_valid := await connection.fetchval(_IS_VALID, list(suspects)):
        await connection.execute(f"SELECT commit_log.verify_commits({block_count:d})")
    return bool(is_valid)


async def create_commit_log(connection: asyncpg.Connection, suspects: Collection[str]) -> None:
    """Start an empty record, unless another service has just done so."""
    async with open_transaction(connection):
        await connection.execute(LOCK_SCHEMA)
        if not await connection.fetchval(_IS_VALID, list(suspects)):
            await connection.execute(
                f"""DROP SCHEMA IF EXISTS commit_log CASCADE; {_CREATE_SCHEMA};
                    DO $$ BEGIN EXECUTE format('COMMENT ON SCHEMA commit_log IS %L', {_ORIGIN}); END $$"""
            )
    # Otherwise a lost page of `pg_xact` could hide the schema too, and the ledger would appear to be new.
    await connection.execute("VACUUM (FREEZE, SKIP_LOCKED) pg_namespace, pg_description, pg_class")


async def freeze_old_rows(connection: asyncpg.Connection) -> None:
    """Freeze the tables with rows older than MAX_UNFROZEN_AGE, and forget the commits on which no row depends."""
    await connection.execute("SET vacuum_cost_delay = '2ms'; SET vacuum_cost_limit = 2000")
    sql = f"SELECT oid::regclass::text FROM {_LEDGER_TABLES} AND age(relfrozenxid) > {MAX_UNFROZEN_AGE}"
    await connection.execute(_VERIFY_ALL_COMMITS)
    for (table,) in await connection.fetch(sql):
        await connection.execute(f"VACUUM (FREEZE, SKIP_LOCKED, TRUNCATE false) {table}")
    await connection.execute(
        f"""SET LOCAL synchronous_commit = off; {_VERIFY_ALL_COMMITS};
            DELETE FROM commit_log.blocks WHERE last_id < pg_snapshot_xmin(pg_current_snapshot())
                ::text::bigint - (SELECT max(age(relfrozenxid)) FROM {_LEDGER_TABLES})"""
    )
