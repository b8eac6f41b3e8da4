"""Detects a zeroed or stale page of `pg_xact`, which makes committed rows invisible in both copies without an error.

The schema `commit_log` holds ids of transactions that are known to have committed: the newest one in a sequence, whose
value does not depend on `pg_xact`, and the last one of each earlier block of `pg_xact` in a table. Every load and scan
first asks PostgreSQL for their status. Frozen rows do not depend on `pg_xact`, so early freezing keeps the table small.
"""

from collections.abc import Collection

import asyncpg

from nobleflow.ledger.postgres_connections import LOCK_SCHEMA, execute_transaction
from nobleflow.ledger.storage import DamageError

VERIFY_COMMITS = "SELECT commit_log.verify_commits()"
TRANSACTIONS_PER_BLOCK = 4096 * 4
"""A disk writes blocks of 4 KiB, and a transaction's status has two bits."""
MAX_UNFROZEN_AGE = 1_000_000
"""In transactions: about three hours of the peak, and 61 blocks."""

_LOST_COMMIT_MESSAGE = "pg_xact has lost the commit"
_CREATE_SCHEMA = f"""
    CREATE SCHEMA commit_log;
    CREATE SEQUENCE commit_log.newest_commit MINVALUE 0;
    CREATE TABLE commit_log.block_commits (transaction_id bigint NOT NULL);

    -- Returns the id of the last transaction that changed `totals`.
    CREATE FUNCTION commit_log.verify_commits() RETURNS bigint LANGUAGE plpgsql SET search_path FROM CURRENT
    SET enable_seqscan = on AS $$ DECLARE lost_id bigint; BEGIN
        SELECT min(transaction_id) INTO lost_id
        FROM (SELECT last_value FROM commit_log.newest_commit UNION ALL TABLE commit_log.block_commits)
             AS commits (transaction_id)
        WHERE pg_xact_status(transaction_id::text::xid8) <> 'committed';
        IF lost_id IS NOT NULL THEN
            RAISE '{_LOST_COMMIT_MESSAGE} of transaction_id=%; fail over or restore a backup', lost_id
            USING ERRCODE = 'data_corrupted';
        END IF;
        RETURN (SELECT max(next_id - ((next_id - xmin::text::bigint) & 4294967295))
                FROM totals, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) AS next_id);
    END $$;

    CREATE FUNCTION commit_log.record_commit(committed_id bigint) RETURNS boolean LANGUAGE plpgsql AS $$
    DECLARE newest_id bigint := (SELECT last_value FROM commit_log.newest_commit); BEGIN
        IF committed_id > newest_id AND pg_xact_status(committed_id::text::xid8) = 'committed' THEN
            PERFORM setval('commit_log.newest_commit', committed_id);
            IF committed_id / {TRANSACTIONS_PER_BLOCK} > newest_id / {TRANSACTIONS_PER_BLOCK} THEN
                INSERT INTO commit_log.block_commits VALUES (newest_id);
            END IF;
        END IF;
        RETURN true;
    END $$"""
# A restored dump has another origin. Its ids are those of other transactions, and its rows have new ones.
_ORIGIN = "(SELECT system_identifier FROM pg_control_system()) || '/' || to_regnamespace('commit_log')::oid"
_IS_CURRENT = f"obj_description(to_regnamespace('commit_log'), 'pg_namespace') = {_ORIGIN}"
_IS_SUSPECTED = """EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('commit_log')
                           AND (relname = ANY($1::text[]) OR relfilenode::text = ANY($1::text[])))"""
_LEDGER_TABLES = """pg_class WHERE relkind = 'r' AND relname IN (
                        SELECT relname FROM pg_class WHERE relnamespace = 'mirror'::regnamespace
                    ) AND relnamespace IN ('mirror'::regnamespace, current_schema::regnamespace)"""


def is_commit_log_damage(error: DamageError) -> bool:
    """Nothing in this database can repair it."""
    return _LOST_COMMIT_MESSAGE in str(error)


async def verify_commit_log(connection: asyncpg.Connection, suspects: Collection[str]) -> bool:
    """Return False if there is no valid record: in a new or restored database, or if one of its pages is damaged."""
    if is_valid := await connection.fetchval(f"SELECT {_IS_CURRENT} AND NOT {_IS_SUSPECTED}", list(suspects)):
        await connection.execute(VERIFY_COMMITS)
    return bool(is_valid)


async def create_commit_log(connection: asyncpg.Connection) -> None:
    """Start an empty record."""
    await execute_transaction(
        connection,
        f"""{LOCK_SCHEMA}; DROP SCHEMA IF EXISTS commit_log CASCADE; {_CREATE_SCHEMA};
            DO $$ BEGIN EXECUTE format('COMMENT ON SCHEMA commit_log IS %L', {_ORIGIN}); END $$""",
    )
    # Otherwise a lost page of `pg_xact` could hide the schema too, and the ledger would appear to be new.
    await connection.execute("VACUUM (FREEZE, SKIP_LOCKED) pg_namespace, pg_description, pg_class")


async def freeze_old_rows(connection: asyncpg.Connection) -> None:
    """Freeze the tables with rows older than MAX_UNFROZEN_AGE, and forget the commits on which no row depends."""
    await connection.execute("SET vacuum_cost_delay = '2ms'; SET vacuum_cost_limit = 2000")
    sql = f"SELECT oid::regclass::text FROM {_LEDGER_TABLES} AND age(relfrozenxid) > {MAX_UNFROZEN_AGE}"
    for (table,) in await connection.fetch(sql):
        await connection.execute(VERIFY_COMMITS)
        await connection.execute(f"VACUUM (FREEZE, SKIP_LOCKED, TRUNCATE false) {table}")
    await connection.execute(
        f"""SET LOCAL synchronous_commit = off; {VERIFY_COMMITS};
            DELETE FROM commit_log.block_commits WHERE transaction_id < pg_snapshot_xmin(pg_current_snapshot())
                ::text::bigint - (SELECT max(age(relfrozenxid)) FROM {_LEDGER_TABLES})"""
    )
