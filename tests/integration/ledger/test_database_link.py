"""A storage whose link to PostgreSQL is slow, or goes silent at any message."""

import asyncio
import contextlib
import itertools
from urllib.parse import urlsplit

import pytest

from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import StorageUnavailableError
from nobleflow.ledger.storage.postgres import PostgresStorage


@contextlib.asynccontextmanager
async def open_proxied_storage(database, handle_request):
    """Await `handle_request(data)` before each of the storage's writes is forwarded."""
    url, tasks = urlsplit(database.dsn), []

    async def copy_data(reader, writer, is_request):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 20):
                if is_request:
                    await handle_request(data)
                writer.write(data)

    async def serve_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(url.hostname, url.port)
        tasks.append(asyncio.create_task(copy_data(reader, server_writer, True)))
        tasks.append(asyncio.create_task(copy_data(server_reader, writer, False)))

    server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    storage = PostgresStorage(f"postgresql://{url.username}:{url.password}@{address}{url.path}?sslmode=disable")
    try:
        yield storage
    finally:
        storage.close()
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


@pytest.fixture
async def migrated_database(postgres_database):
    with contextlib.closing(postgres_database.create_storage()) as storage:
        await storage.open()
    return postgres_database


async def test_schema_changes_hold_no_lock_while_an_active_backend_waits_for_the_service(postgres_database):
    """`idle_in_transaction_session_timeout` does not apply to an active backend."""
    sql = """SELECT DISTINCT query FROM pg_stat_activity JOIN pg_locks USING (pid)
             WHERE datname = current_database() AND state = 'active' AND wait_event = 'ClientRead'
             AND locktype IN ('advisory', 'transactionid')"""
    blocking_queries = []

    async def record_locks(data):
        if data.startswith(b"B"):  # A Bind message follows the round trip that prepares a statement.
            blocking_queries.extend(await postgres_database.run_sql(sql))

    async with open_proxied_storage(postgres_database, record_locks) as storage:
        await storage.open()
        await storage.run_transaction(StateKeys(), lambda state: state.changes.partitions.update({3600: 60}))
        await storage.delete_partition(3600)

    assert blocking_queries == []


async def test_open_times_out_whichever_message_is_lost(migrated_database):
    async def open_storage(forwarded_count):
        indexes = itertools.count()

        async def block_request(_):
            if next(indexes) == forwarded_count:
                await asyncio.Event().wait()

        async with open_proxied_storage(migrated_database, block_request) as storage, asyncio.timeout(30):
            await storage.open()
            return next(indexes)

    message_count = await open_storage(None)
    results = await asyncio.gather(*map(open_storage, range(message_count)), return_exceptions=True)

    assert set(map(type, results)) == {StorageUnavailableError}


@pytest.mark.real_time
async def test_open_succeeds_with_a_round_trip_of_300_milliseconds(migrated_database):
    async with open_proxied_storage(migrated_database, lambda _: asyncio.sleep(0.3)) as storage:
        await storage.open()
