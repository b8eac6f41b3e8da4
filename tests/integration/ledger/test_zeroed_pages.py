"""A backup is refused for a page of zeros that held rows, and for no page of zeros that PostgreSQL itself leaves."""

import asyncio
import contextlib
import json
import shutil
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import asyncpg
import pytest

from nobleflow.ledger.node import clone
from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.page_headers import find_referenced_blocks, find_zeroed_blocks
from nobleflow.ledger.node.server_config import LEDGER_USER
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER

PAGE_BYTES = 8192
ROW_COUNT = 2000
CREATE_ITEMS = f"""
    CREATE TABLE items (id integer PRIMARY KEY, amount integer);
    INSERT INTO items SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) AS id
"""


@dataclass
class Server:
    directory: Path
    source: clone.BackupSource
    connection: asyncpg.Connection

    async def get_path(self, relation: str) -> str:
        return await self.connection.fetchval("SELECT pg_relation_filepath($1::text)", relation)

    async def write_zeroed_page(self, block_number: int) -> None:
        await self.connection.execute("CHECKPOINT")
        with (self.directory / "data" / await self.get_path("items")).open("r+b") as file:
            file.seek(block_number * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))

    async def create_backup(self) -> Path:
        backup = self.directory / "backup"
        await asyncio.to_thread(clone.create_verified_backup, self.source, backup, "test")
        return backup


@contextlib.asynccontextmanager
async def run_server(directory: Path, port: int) -> AsyncIterator[Server]:
    """The table `items` starts with rows in blocks 0 to 8, and is never vacuumed automatically."""
    parameters = {**SMALL_SERVER, "autovacuum": "off", "fsync": "off", "wal_keep_size": "1GB"}
    is_new = not (directory / "data").exists()
    with run_standalone_postgres(directory, port, parameters) as dsn:
        source = clone.BackupSource(find_postgres_directory(), f"{dsn}?target_session_attrs=primary", 120)
        if is_new:
            source.run_query(f"CREATE DATABASE {LEDGER_USER}", "dbname=postgres")
            source.run_query(CREATE_ITEMS, f"dbname={LEDGER_USER}")
        connection = await asyncpg.connect(dsn, database=LEDGER_USER)
        try:
            yield Server(directory, source, connection)
        finally:
            await connection.close()


@pytest.fixture
async def server(tmp_path, allocate_port) -> AsyncIterator[Server]:
    async with run_server(tmp_path, allocate_port()) as server:
        yield server


@pytest.mark.parametrize("block_number", [0, 8])
async def test_backup_with_a_zeroed_page_that_held_rows_is_refused(server, block_number):
    await server.write_zeroed_page(block_number)

    path = await server.get_path("items")
    with pytest.raises(clone.DamagedPageError, match=f"{path=}, page_index={block_number}"):
        await server.create_backup()


async def test_check_for_zeroed_pages_ignores_the_operators_psqlrc(server, tmp_path, monkeypatch):
    (tmp_path / "psqlrc").write_text("\\x on\n")
    monkeypatch.setenv("PSQLRC", str(tmp_path / "psqlrc"))
    await server.write_zeroed_page(0)

    with pytest.raises(clone.DamagedPageError):
        await server.create_backup()


async def test_reindex_accepts_the_loss_of_a_zeroed_page(tmp_path, allocate_port):
    async with run_server(tmp_path, allocate_port()) as server:
        await server.write_zeroed_page(0)
    async with run_server(tmp_path, allocate_port()) as server:
        await server.connection.execute("REINDEX TABLE items")

        assert 0 in find_zeroed_blocks(await server.create_backup())[await server.get_path("items")]


async def test_backup_with_unused_pages_of_zeros_is_accepted(server):
    """A crash during an extension leaves such pages, also before pages with rows."""
    await server.write_zeroed_page(20)
    await server.connection.execute("INSERT INTO items SELECT id, 0 FROM generate_series(2001, 2500) AS id")

    backup = await server.create_backup()

    assert find_zeroed_blocks(backup)[await server.get_path("items")] >= set(range(12, 20))


async def test_referenced_blocks_are_those_of_the_rows(server):
    """The index has high keys, posting lists and deleted pages."""
    await server.connection.execute("CREATE INDEX remainders ON items ((id % 3))")
    await server.connection.execute("DELETE FROM items WHERE id BETWEEN 200 AND 1500")
    await server.connection.execute("VACUUM (INDEX_CLEANUP ON) items")
    rows = await server.connection.fetch("SELECT ctid FROM items")

    backup = await server.create_backup()

    for index in ("items_pkey", "remainders"):
        blocks = find_referenced_blocks(backup, await server.get_path(index))
        assert sorted(blocks) == sorted(row["ctid"][0] for row in rows)


async def test_table_that_is_truncated_during_the_backup_has_no_lost_page(server):
    """The index is copied before a vacuum, and the table is padded with zeros after it, as by basebackup.c."""
    data, backup = server.directory / "data", server.directory / "backup"
    table_path, index_path = await server.get_path("items"), await server.get_path("items_pkey")
    start = await server.connection.fetchval("SELECT pg_backup_start('test', true)::text")
    (backup / index_path).parent.mkdir(parents=True)
    shutil.copy(data / index_path, backup / index_path)
    table_bytes = (data / table_path).stat().st_size
    await server.connection.execute("DELETE FROM items")
    await server.connection.execute("VACUUM items")
    (backup / table_path).write_bytes((data / table_path).read_bytes().ljust(table_bytes, b"\0"))
    end = await server.connection.fetchval("SELECT lsn::text FROM pg_backup_stop(false)")
    shutil.copytree(data / "pg_wal", backup / "pg_wal")
    wal_range = {"Timeline": 1, "Start-LSN": start, "End-LSN": end}
    manifest = {"Files": [{"Path": table_path}, {"Path": index_path}], "WAL-Ranges": [wal_range]}
    (backup / "backup_manifest").write_text(json.dumps(manifest))

    assert find_zeroed_blocks(backup)[table_path] == set(find_referenced_blocks(backup, index_path)) == set(range(9))
    assert table_path in clone._read_truncated_paths(find_postgres_directory(), backup)
    assert clone._find_lost_pages(server.source, backup) == set()
