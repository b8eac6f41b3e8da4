"""A ledger service in the test's process, and builders for its operations."""

import asyncio
import contextlib
import itertools
import re
import sqlite3
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Any

import asyncpg

from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.service.retention import RetentionPolicy
from nobleflow.ledger.service.server import serve_ledger
from nobleflow.ledger.storage.interface import LedgerStorage, read_migrations
from nobleflow.ledger.storage.postgres import PostgresStorage
from nobleflow.ledger.storage.postgres_mirror import repeat_in_mirror
from nobleflow.ledger.storage.sqlite import DATABASE_FILE_NAME, FILE_NAMES, SqliteStorage
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.ledger import Operation, Reserve, ResultT
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion
from tests.integration.ledger.page_rows import change_page_rows

LINK_OPTIONS = LinkOptions(
    LEDGER_SERVICE, generate_secrets(), cluster_version=ClusterVersion(SUPPORTED_VERSIONS.newest)
)
SMALL_SERVER = {"shared_buffers": "32MB", "wal_buffers": "4MB"}

_random = Random(1)
_stream_indexes = itertools.count()


@dataclass
class Database:
    """SQLite in `directory`, or PostgreSQL if `dsn` is set."""

    directory: Path
    dsn: str | None = None
    has_log: bool = False

    def create_storage(self) -> LedgerStorage:
        tables = PostgresStorage(self.dsn) if self.dsn else SqliteStorage(self.directory)
        return LogStorage(tables) if self.has_log else tables

    async def run_sql(self, sql: str) -> list[tuple[Any, ...]]:
        if self.dsn is None:
            with contextlib.closing(sqlite3.connect(self.directory / DATABASE_FILE_NAME)) as connection, connection:
                return connection.execute(sql).fetchall()
        connection = await asyncpg.connect(self.dsn, server_settings={"synchronous_commit": "local"})
        try:
            return [tuple(row) for row in await connection.fetch(sql)]
        finally:
            await connection.close()

    async def change_rows(self, sql: str) -> None:
        """Run `sql` on both copies, as a defect of the service would."""
        if self.has_log and re.search(r"\b(wallets|receipts|earnings)\b", sql):
            with contextlib.closing(LogStorage(replace(self, has_log=False).create_storage())) as log:
                await log.open()
                await change_page_rows(log, sql)
        elif self.dsn is None:
            for name in FILE_NAMES:
                with contextlib.closing(sqlite3.connect(self.directory / name)) as connection, connection:
                    connection.execute(sql)
        else:
            await self.run_sql(f"DO $rows$ BEGIN {repeat_in_mirror(sql)}; END $rows$")

    async def create_schema(self, version: int) -> None:
        """Create the empty tables of a schema that has only one copy of each row."""
        scripts = ";".join(script for _, script in read_migrations("postgres" if self.dsn else "sqlite", 0)[:version])
        if self.dsn is None:
            with contextlib.closing(sqlite3.connect(self.directory / DATABASE_FILE_NAME)) as connection:
                connection.executescript(f"{scripts}; PRAGMA user_version = {version}")
            return
        async with asyncpg.create_pool(self.dsn, min_size=1) as pool:
            await pool.execute(
                f"CREATE TABLE schema_versions AS SELECT {version} AS version, now() AS applied_at; {scripts}"
            )

    async def advance_running_time(self, seconds: int) -> None:
        await self.change_rows(f"UPDATE totals SET running_seconds = running_seconds + {seconds}{self._version_update}")

    @property
    def _version_update(self) -> str:
        """Makes a concurrent transaction of the service load `totals` again."""
        return ", version = version + 1" if self.dsn else ""


class Client(LedgerClient):
    """Has a default timeout that suits a busy machine."""

    async def execute(self, operation: Operation[ResultT], timeout_seconds: float | None = 60) -> ResultT:
        return await super().execute(operation, timeout_seconds)


@contextlib.asynccontextmanager
async def run_service(
    storage: LedgerStorage, port: int, retention: RetentionPolicy | None = None
) -> AsyncIterator[str]:
    address = f"127.0.0.1:{port}"
    task = asyncio.create_task(serve_ledger(storage, address, LINK_OPTIONS, retention))
    try:
        yield address
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


@contextlib.asynccontextmanager
async def run_ledger(
    storage: LedgerStorage, port: int, retention: RetentionPolicy | None = None
) -> AsyncIterator[Client]:
    async with run_service(storage, port, retention) as address, Client([address], LINK_OPTIONS) as client:
        yield client


def create_segment_id(age_seconds: float = 0) -> bytes:
    return build_segment_id((1, 2, 3), time.time() - age_seconds, _random)


def build_reserve(
    max_tokens: int = 10, *, wallet_id: str = "alice", age_seconds: float = 0, segment_id: bytes = b"", **fields: Any
) -> Reserve:
    receipt = build_receipt(segment_id or create_segment_id(age_seconds), next(_stream_indexes), wallet_id)
    defaults = {
        "key_id": "key",
        "allows_partial": False,
        "idempotency_key": None,
        "request_hash": b"hash",
        "replaces_idempotency_key": False,
    }
    return Reserve(receipt=receipt, wallet_id=wallet_id, max_tokens=max_tokens, **defaults | fields)
