"""The files that the sweep damages. Each target builds a ledger once, and gives every trial a fresh copy of it."""

import asyncio
import contextlib
import functools
import os
import shutil
import signal
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple

import asyncpg

from benchmarks.page_faults.workload import Session, Step, build_writes, create_ledger
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER, Database

SERVER_PARAMETERS = SMALL_SERVER | {"autovacuum": "off", "fsync": "off"}
POSTGRES_PAGE_BYTES, BLOCK_BYTES = 8192, 4096
WAL_HEADER_BYTES, WAL_FRAME_BYTES = 32, 24 + BLOCK_BYTES
LIST_FILES = """SELECT oid::regclass::text, relfilenode FROM pg_class WHERE relkind IN ('r', 'i', 'S')
                AND relnamespace::regnamespace::text IN ('public', 'mirror', 'commit_log')
                AND relname NOT LIKE 'schema_versions%'
                UNION SELECT owner.oid::regclass || ' toast ' || toast.relkind::text, toast.relfilenode
                FROM pg_class AS owner JOIN pg_index ON indrelid = owner.reltoastrelid
                JOIN pg_class AS toast ON toast.oid IN (indrelid, indexrelid)
                WHERE owner.relname ~ '^(batches|pages_)'"""
LIST_CATALOGS = """SELECT relname, pg_relation_filenode(oid) FROM pg_class
                   WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'i') AND NOT relisshared"""
COMMIT_LOG_PATH = "data/pg_xact/0000"
SKIP_TRANSACTION_IDS = "DO $$ BEGIN FOR i IN 1..12000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$"

Pages = dict[tuple[str, str, int], bytes]
"""By the description, the path and the offset of a page."""


class Fault(NamedTuple):
    kind: str
    description: str
    path: str
    offset: int
    content: bytes

    def write_page(self, directory: Path) -> None:
        with (directory / self.path).open("r+b") as file:
            file.seek(self.offset)
            file.write(self.content)


class Target(NamedTuple):
    faults: list[Fault]
    open_copy: Callable[[Fault | None], contextlib.AbstractAsyncContextManager[Database]]


def read_pages(description: str, directory: Path, path: str, page_bytes: int, start: int = 0) -> Pages:
    data = (directory / path).read_bytes()
    return {
        (description, path, index): data[index : index + page_bytes] for index in range(start, len(data), page_bytes)
    }


def generate_faults(old_pages: Pages, pages: Pages) -> Iterator[Fault]:
    random = Random(0)
    for key, page in pages.items():
        if any(page):
            yield Fault("zeroed", *key, bytes(len(page)))
            changed_page, index = bytearray(page), random.choice([index for index, byte in enumerate(page) if byte])
            changed_page[index] ^= 1 << random.randrange(8)
            yield Fault("flipped bit", *key, bytes(changed_page))
        if old_pages.get(key, page) != page:
            yield Fault("stale", *key, old_pages[key])


async def write_steps(database: Database, steps: list[Step]) -> None:
    await create_ledger(database)
    with contextlib.closing(database.create_storage()) as storage:
        assert len(await Session(storage).run_steps(steps)) == len(steps)


def build_directory_target(source: Path, faults: list[Fault], has_log: bool, port: int | None = None) -> Target:
    """`source` holds SQLite's files, or a stopped PostgreSQL server that then gets `port`."""

    @contextlib.asynccontextmanager
    async def open_copy(fault: Fault | None) -> AsyncIterator[Database]:
        directory = shutil.copytree(source, source.with_name("trial"))
        if fault:
            fault.write_page(directory)
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, directory)
            dsn = stack.enter_context(run_standalone_postgres(directory, port, SERVER_PARAMETERS)) if port else None
            yield Database(directory, dsn, has_log)

    return Target(faults, open_copy)


@contextlib.asynccontextmanager
async def open_sqlite_pages(directory: Path, _: int, has_log: bool) -> AsyncIterator[Target]:
    source, versions = directory / "source", []
    for phase in (0, 1):
        await write_steps(Database(source, None, has_log), build_writes(phase))
        files = [read_pages(path.name, source, path.name, BLOCK_BYTES) for path in sorted(source.glob("*.sqlite3"))]
        versions.append({key: page for pages in files for key, page in pages.items()})
    yield build_directory_target(source, list(generate_faults(*versions)), has_log)


@contextlib.asynccontextmanager
async def open_sqlite_frames(directory: Path, _: int, has_log: bool) -> AsyncIterator[Target]:
    """The log that a crash leaves. A stale frame is one of the log before the last checkpoint."""
    database, source, versions = Database(directory / "running", None, has_log), directory / "source", []
    await create_ledger(database)
    for phase in (0, 1):
        with contextlib.closing(database.create_storage()) as storage:
            await Session(storage).run_steps(build_writes(phase))
            shutil.rmtree(source, ignore_errors=True)
            shutil.copytree(database.directory, source, ignore=shutil.ignore_patterns("*-shm"))
        names = sorted(path.name for path in source.glob("*-wal"))
        files = [read_pages(name, source, name, WAL_FRAME_BYTES, WAL_HEADER_BYTES) for name in names]
        versions.append({key: page for pages in files for key, page in pages.items()})
    yield build_directory_target(source, list(generate_faults(*versions)), has_log)


@contextlib.asynccontextmanager
async def open_commit_log(directory: Path, port: int, has_log: bool) -> AsyncIterator[Target]:
    """The blocks of `pg_xact`. The flipped bits are those that mark the commits of the workload."""
    source, versions, transaction_ids = directory / "source", [], []

    def read_blocks() -> Pages:
        return read_pages("pg_xact", source, COMMIT_LOG_PATH, BLOCK_BYTES)

    with run_standalone_postgres(source, port, SERVER_PARAMETERS) as dsn:
        await create_ledger(database := Database(source, dsn, has_log))
        with contextlib.closing(database.create_storage()) as storage:
            session = Session(storage)
            for step in (*build_writes(0), *build_writes(1)):
                await database.run_sql(SKIP_TRANSACTION_IDS)
                await database.run_sql("CHECKPOINT")
                versions.append(read_blocks())
                await session.run_steps([step, [], []])  # Routers send four empty requests per second.
                transaction_ids += await database.run_sql("SELECT xmin::text::int FROM totals WHERE shard = 0")
    blocks = read_blocks()
    faults = {fault for old in versions for fault in generate_faults(old, blocks) if fault.kind != "flipped bit"}
    data = b"".join(blocks.values())
    for (transaction_id,) in transaction_ids:
        offset, index = divmod(transaction_id, 4)
        faults.add(Fault("flipped bit", "pg_xact", COMMIT_LOG_PATH, offset, bytes([data[offset] ^ 1 << 2 * index])))
    yield build_directory_target(source, sorted(faults), has_log, port)


@contextlib.asynccontextmanager
async def open_postgres_pages(
    directory: Path, port: int, has_log: bool, *, damages_catalogs: bool = False
) -> AsyncIterator[Target]:
    """The pages of the tables, their maps, the indexes and the sequences, or those that changed in the catalogs."""
    with run_standalone_postgres(directory, port, SERVER_PARAMETERS) as dsn:
        server, prefix = Database(directory, dsn), dsn.rpartition("/")[0]

        async def get_directory(name: str) -> Path:
            [(oid,)] = await server.run_sql(f"SELECT oid FROM pg_database WHERE datname = '{name}'")
            return directory / "data/base" / str(oid)

        @contextlib.asynccontextmanager
        async def open_copy(fault: Fault | None) -> AsyncIterator[Database]:
            await server.run_sql("CREATE DATABASE trial TEMPLATE source STRATEGY file_copy")
            if fault:
                fault.write_page(await get_directory("trial"))
            yield Database(directory, f"{prefix}/trial", has_log)
            await _end_deadlocked_backends(server)
            await server.run_sql("DROP DATABASE trial WITH (FORCE)")

        await server.run_sql("CREATE DATABASE source")
        source, source_directory, versions = (
            Database(directory, f"{prefix}/source", has_log),
            await get_directory("source"),
            [],
        )
        for steps in (None, build_writes(0), build_writes(1)):
            if steps:
                await write_steps(source, steps)
            await source.run_sql("VACUUM")
            await source.run_sql("CHECKPOINT")
            versions.append({})
            for name, file_node in await source.run_sql(LIST_CATALOGS if damages_catalogs else LIST_FILES):
                for fork in ("",) if damages_catalogs else ("", "_vm", "_fsm"):
                    if (source_directory / (path := f"{file_node}{fork}")).exists():
                        versions[-1] |= read_pages(name + fork, source_directory, path, POSTGRES_PAGE_BYTES)
        initial_pages, old_pages, pages = versions
        if damages_catalogs:
            old_pages = initial_pages
            pages = {key: page for key, page in pages.items() if page != initial_pages.get(key)}
        yield Target(list(generate_faults(old_pages, pages)), open_copy)


async def _end_deadlocked_backends(server: Database) -> None:
    """A stale root page can make a backend wait for its own lock, which only a crash recovery ends."""
    sql = "SELECT pid FROM pg_stat_activity WHERE datname = 'trial' AND wait_event = 'BufferContent' LIMIT 1"
    for (process_id,) in await server.run_sql(sql):
        os.kill(process_id, signal.SIGKILL)
        while True:
            await asyncio.sleep(0.5)
            with contextlib.suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
                if not await server.run_sql(sql):
                    break


TARGETS = {
    "postgres": open_postgres_pages,
    "catalogs": functools.partial(open_postgres_pages, damages_catalogs=True),
    "pg_xact": open_commit_log,
    "sqlite": open_sqlite_pages,
    "sqlite-wal": open_sqlite_frames,
}
