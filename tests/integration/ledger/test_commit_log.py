"""The record of commits must not report damage on an intact database."""

import asyncio
import contextlib

import asyncpg
import pytest

from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import DamageError
from nobleflow.ledger.storage.postgres import PostgresStorage
from nobleflow.ledger.storage.postgres_commit_log import TRANSACTIONS_PER_BLOCK
from tests.support.waiting import wait_until

SELECT_ID = "SELECT pg_current_xact_id()::text::bigint"
RAISE_ABORT_COUNT = "SELECT setval('commit_log.newest_block', last_value + 1) FROM commit_log.newest_block"
SKIP_FIRST_BLOCK = f"""DO $$ BEGIN
    WHILE pg_current_xact_id()::text::bigint <= {TRANSACTIONS_PER_BLOCK} LOOP COMMIT; END LOOP; END $$"""
"""Its first id has no status, so its count may be lower than the record."""
CREATE_EARLIER_FUNCTION = """
    CREATE OR REPLACE FUNCTION commit_log.extend_block(block commit_log.blocks, first_id bigint, end_id bigint)
    RETURNS commit_log.blocks LANGUAGE sql AS 'SELECT block'"""


async def commit_transactions(dsn):
    with contextlib.closing(PostgresStorage(dsn)) as storage:
        await storage.open()
        for _ in range(3):
            await storage.run_transaction(StateKeys(), lambda _: None)


async def test_record_ends_before_a_transaction_that_is_in_progress(postgres_database):
    """The range is that of a snapshot which has ignored a VACUUM."""
    await commit_transactions(postgres_database.dsn)
    async with asyncpg.create_pool(postgres_database.dsn, min_size=2) as pool, pool.acquire() as vacuum:
        async with vacuum.transaction():
            first_id, last_id = await vacuum.fetchval(SELECT_ID), await pool.fetchval(SELECT_ID)
            sql = f"SELECT * FROM commit_log.extend_block(ROW({first_id - 1}, 0), {first_id}, {last_id + 1})"
            assert tuple(await pool.fetchrow(sql)) == (first_id - 1, 0)
        await wait_until(lambda: pool.fetchval(f"SELECT last_id = {last_id} FROM ({sql}) AS block"))


async def test_abort_count_that_an_earlier_release_has_overstated_is_corrected_once(postgres_database):
    await postgres_database.run_sql(SKIP_FIRST_BLOCK)
    await commit_transactions(postgres_database.dsn)
    for sql in (CREATE_EARLIER_FUNCTION, RAISE_ABORT_COUNT):
        await postgres_database.run_sql(sql)

    await commit_transactions(postgres_database.dsn)

    await postgres_database.run_sql(RAISE_ABORT_COUNT)
    with pytest.raises(DamageError, match="pg_xact has lost a commit"):
        await commit_transactions(postgres_database.dsn)


async def test_vacuum_that_truncates_a_table_is_not_counted_as_aborted(postgres_database):
    async def truncate_table():
        for _ in range(60):
            await pool.execute("INSERT INTO scratch SELECT generate_series(1, 1000); DELETE FROM scratch")
            await pool.execute("VACUUM scratch")

    await postgres_database.run_sql(SKIP_FIRST_BLOCK)
    await commit_transactions(postgres_database.dsn)
    settings = {"synchronous_commit": "off"}
    async with asyncpg.create_pool(postgres_database.dsn, min_size=2, server_settings=settings) as pool:
        await pool.execute("CREATE TABLE scratch (id integer)")
        task = asyncio.create_task(truncate_table())
        while not task.done():
            await pool.execute("SELECT commit_log.record_commits(), pg_current_xact_id()")
        await task

        assert await pool.execute("SELECT commit_log.verify_commits(20)") == "SELECT 1"
