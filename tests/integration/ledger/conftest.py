"""Runs each test that uses `database` or `ledger` on both databases, with tables and with the log."""

import contextlib
import uuid
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from nobleflow.localcluster import PortAllocator
from nobleflow.protocol.ledger import Audit
from tests.integration.ledger.audit_fleet import BALANCE, Fleet
from tests.integration.ledger.services import Service
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER, Client, Database, run_ledger


@pytest.fixture(scope="package")
def superuser_dsn(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with (
        contextlib.closing(PortAllocator()) as ports,
        run_standalone_postgres(tmp_path_factory.mktemp("postgres"), ports.allocate_ports(1), SMALL_SERVER) as dsn,
    ):
        yield dsn


@pytest.fixture
async def postgres_database(superuser_dsn: str, tmp_path: Path) -> AsyncIterator[Database]:
    """An empty database whose owner is no superuser, as with a managed service."""
    server, name = Database(tmp_path, superuser_dsn), f"test_{uuid.uuid4().hex}"
    await server.run_sql(f"CREATE USER {name} CREATEDB PASSWORD '{name}'")
    await server.run_sql(f"CREATE DATABASE {name} OWNER {name}")
    address = superuser_dsn.partition("@")[2].partition("/")[0]
    yield Database(tmp_path, f"postgresql://{name}:{name}@{address}/{name}")
    await server.run_sql(f"DROP DATABASE {name} WITH (FORCE)")


@pytest.fixture(params=["sqlite", "postgres", "sqlite-log", "postgres-log"])
def database(request: pytest.FixtureRequest, tmp_path: Path) -> Database:
    dialect, _, storage_format = request.param.partition("-")
    database = request.getfixturevalue("postgres_database") if dialect == "postgres" else Database(tmp_path)
    return replace(database, has_log=storage_format == "log")


@pytest.fixture
async def ledger(database: Database, allocate_port: Callable[..., int]) -> AsyncIterator[Client]:
    """A client of a ledger in which the wallet `alice` holds 100 credits."""
    async with run_ledger(database.create_storage(), allocate_port()) as client:
        await client.create_wallets(["alice"], 100)
        yield client


@pytest.fixture
async def fleet(ledger, database, monkeypatch):
    await ledger.create_wallets(["bob"], BALANCE)
    yield Fleet(ledger, database, monkeypatch)
    assert (await ledger.execute(Audit())).violations == []


@pytest.fixture
async def start_service():
    with contextlib.ExitStack() as stack:
        yield lambda database: Service(stack.enter_context(contextlib.closing(database.create_storage())))


@pytest.fixture(autouse=True)
def widen_client_window(monkeypatch: pytest.MonkeyPatch) -> None:
    """One client stands for all routers, whose batches together are large enough to be sharded."""
    monkeypatch.setattr("nobleflow.ledger.call_queue.BASE_WINDOW", 10_000)
