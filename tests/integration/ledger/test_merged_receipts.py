"""PostgreSQL keeps a bounded number of hourly tables, and answers the same after older receipts have moved."""

import asyncio
import time
from contextlib import closing
from random import Random

import asyncpg
import pytest

from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.service.retention import delete_expired_partitions, expire_partitions
from nobleflow.ledger.state import LedgerState, get_partition_time
from nobleflow.ledger.storage import postgres_partitions
from nobleflow.ledger.storage.interface import read_migrations
from nobleflow.protocol.ledger import Audit, CreateWallets, ListReceipts, Settle
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER, Database, build_reserve, run_ledger
from tests.support.integration.ledger_scenarios import DAY_SECONDS, generate_operations, read_exported_receipts
from tests.support.waiting import wait_until

COUNT_TABLES = "SELECT count(*) FROM pg_inherits WHERE inhparent = 'receipts'::regclass"


@pytest.fixture
async def storage(postgres_database, monkeypatch):
    """An open storage that keeps one hourly table."""
    monkeypatch.setattr(postgres_partitions, "MAX_HOURLY_TABLES", 1)
    monkeypatch.setattr(postgres_partitions, "MERGE_CHUNK_ROWS", 3)
    with closing(postgres_database.create_storage()) as storage:
        await storage.open()
        yield storage


async def commit_operations(storage, *operations):
    return await storage.run_transaction(
        collect_keys(operations), lambda state: [apply_operation(state, operation) for operation in operations]
    )


async def test_ledger_of_schema_3_with_more_tables_than_locks_serves_again(tmp_path, allocate_port):
    settings = SMALL_SERVER | {"max_locks_per_transaction": "10", "max_connections": "15", "fsync": "off"}
    with run_standalone_postgres(tmp_path / "postgres", allocate_port(), settings) as dsn:
        database = Database(tmp_path, dsn)
        connection = await asyncpg.connect(dsn, server_settings={"application_name": "nobleflow-ledger"})
        for _, script in read_migrations("postgres", 0)[:3]:
            await connection.execute(script)
        await connection.execute("CREATE TABLE schema_versions AS SELECT 3 AS version, now() AS applied_at")
        for age_hours in range(1, 900):
            partition_time = get_partition_time(int(time.time())) - 3600 * age_hours
            await connection.execute(
                f"""INSERT INTO partitions VALUES ({partition_time}, false, {-3600 * age_hours});
                    {postgres_partitions.build_create_statement(partition_time)}"""
            )
        with pytest.raises(asyncpg.OutOfMemoryError):
            await connection.execute("SELECT FROM receipts")

        async def are_tables_merged():
            return (await database.run_sql(COUNT_TABLES))[0][0] <= postgres_partitions.MAX_HOURLY_TABLES + 1

        async with run_ledger(database.create_storage(), allocate_port()) as ledger:
            await ledger.create_wallets(["alice"], 100)
            assert (await ledger.execute(build_reserve(idempotency_key="key"))).status == "reserved"
            await wait_until(are_tables_merged, 120, interval_seconds=0.2)
            assert (await ledger.execute(Audit())).violations == []
            assert (await ledger.execute(build_reserve(idempotency_key="later"))).status == "reserved"
        assert connection.is_closed(), "a service of schema 3 must not go on"


async def test_merging_beside_the_writer_changes_no_answer(storage, postgres_database, allocate_port):
    random, complete_state = Random(0), LedgerState()
    operations = generate_operations(random, 1500)
    await commit_operations(storage, *(build_reserve(age_seconds=-3600 * hours) for hours in (1, 2)))
    for index in range(0, len(operations), 10):
        if index == 500:
            merge_task = asyncio.create_task(storage.merge_partitions())
        elif index == 1000:
            await merge_task
        batch = operations[index : index + 10]
        assert await commit_operations(storage, *batch) == [apply_operation(complete_state, item) for item in batch]
    assert await postgres_database.run_sql("SELECT count(*) FROM receipts") == [(1,)]
    async with run_ledger(storage, allocate_port()) as ledger:
        assert (await ledger.execute(Audit())).violations == []
        receipts = (await ledger.execute(ListReceipts(limit=5000))).receipts
    assert len(receipts) == sum(record.is_accepted for record in complete_state.receipts.values())


async def test_receipt_that_moves_between_load_and_store_is_settled_once(storage, postgres_database, monkeypatch):
    reserve = build_reserve(age_seconds=7200)
    await commit_operations(storage, CreateWallets(["alice"], 100), reserve, build_reserve())
    fetch_row = asyncpg.Connection.fetchrow

    async def load_and_merge(connection, *arguments):
        row = await fetch_row(connection, *arguments)
        await storage.merge_partitions()
        return row

    monkeypatch.setattr(asyncpg.Connection, "fetchrow", load_and_merge)
    await commit_operations(storage, Settle(reserve.receipt, 5, None, 0))
    assert await postgres_database.run_sql("SELECT state, charged FROM merged_receipts") == [("settled", 5)]
    assert await postgres_database.run_sql("SELECT balance, reserved FROM wallets") == [(95, 10)]


async def test_merged_receipts_are_exported_and_deleted(storage, postgres_database, allocate_port, tmp_path):
    reserve = build_reserve(age_seconds=30 * DAY_SECONDS)
    await commit_operations(storage, CreateWallets(["alice"], 100), reserve, Settle(reserve.receipt, 5, "worker", 2))
    await postgres_database.advance_running_time(30 * DAY_SECONDS)
    await commit_operations(storage, build_reserve())
    await storage.merge_partitions()
    await expire_partitions(storage, 20 * DAY_SECONDS, asyncio.Lock())
    await delete_expired_partitions(storage, tmp_path / "exports")

    assert [row["receipt"] for row in read_exported_receipts(tmp_path / "exports")] == [reserve.receipt]
    assert await postgres_database.run_sql("SELECT * FROM merged_receipts") == []
    async with run_ledger(storage, allocate_port()) as ledger:
        assert (await ledger.execute(Audit())).violations == []
