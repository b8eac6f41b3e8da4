"""Services of this release and of a later one on the same database."""

import asyncio
import contextlib
import shutil
from dataclasses import replace
from importlib import resources
from types import SimpleNamespace

import pytest

from nobleflow.ledger.metadata.version_rules import SELECT_VERSION
from nobleflow.ledger.service.server import serve_ledger
from nobleflow.ledger.storage.interface import Query
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.ledger import Audit, Settle
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion
from tests.integration.ledger.support import LINK_OPTIONS, Client, build_reserve, run_ledger
from tests.support.later_release import LATER_VERSIONS, add_migrations

NEWEST_VERSION = SUPPORTED_VERSIONS.newest
LATER_VERSION = LATER_VERSIONS.newest


@pytest.fixture
def run_later_release(tmp_path, monkeypatch, allocate_port):
    """The context manager yields a client, which knows `version`, and the client's ClusterVersion."""
    package = tmp_path / "later-ledger"
    shutil.copytree(resources.files("nobleflow.ledger") / "migrations", package / "migrations")
    add_migrations(package / "migrations")

    @contextlib.asynccontextmanager
    async def run(database, version=NEWEST_VERSION):
        with monkeypatch.context() as patch:
            patch.setattr("nobleflow.protocol.versions.SUPPORTED_VERSIONS", LATER_VERSIONS)
            patch.setattr("nobleflow.ledger.storage.interface.resources", SimpleNamespace(files=lambda _: package))
            address, options = f"127.0.0.1:{allocate_port()}", replace(LINK_OPTIONS, cluster_version=ClusterVersion())
            task = asyncio.create_task(serve_ledger(database.create_storage(), address, options))
            client_options = replace(LINK_OPTIONS, cluster_version=ClusterVersion(version))
            try:
                async with Client([address], client_options) as client:
                    await client.create_wallets(["alice"], 100)
                    yield client, client_options.cluster_version
            finally:
                task.cancel()
                await asyncio.wait([task])

    return run


@pytest.fixture
async def created_ledger(database, allocate_port):
    """This release creates the database, and stops."""
    async with run_ledger(database.create_storage(), allocate_port()) as client:
        await client.execute(Audit())


async def spend_credit(client):
    await client.execute(reserve := build_reserve(1))
    assert (await client.execute(Settle(reserve.receipt, 1, "worker", 1))).status == "settled"


async def test_earlier_service_works_on_the_expanded_schema(ledger, database, run_later_release, allocate_port):
    for _ in range(2):
        async with run_later_release(database) as (client, _):
            await spend_credit(client)
        await spend_credit(ledger)
    async with run_ledger(storage := database.create_storage(), allocate_port()) as restarted:
        await spend_credit(restarted)
        await storage.compare_copies()
        (rows,) = await storage.read_snapshot(Query("SELECT * FROM added"))
        assert list(map(tuple, rows)) == [(1,)], "once, and in both copies"
        report = await restarted.execute(Audit())
    assert (report.settled_receipt_count, report.violations) == (5, [])


@pytest.mark.usefixtures("created_ledger")
async def test_breaking_migration_waits_for_the_cluster_version(database, run_later_release):
    async with run_later_release(database) as (client, cluster_version):
        assert await database.run_sql("SELECT * FROM added") == [(1,)]
        cluster_version.raise_to(LATER_VERSION)
        await spend_credit(client)
        assert await database.run_sql("SELECT * FROM added") == [(1, 7)]
    async with run_later_release(database) as (client, cluster_version):
        assert cluster_version.value == LATER_VERSION, "a router with an empty disk learns the version from the ledger"
        await (storage := database.create_storage()).open()
        await storage.compare_copies()
        storage.close()

    with pytest.raises(ConfigError, match=f"cluster_version={LATER_VERSION}, but .* versions {SUPPORTED_VERSIONS}"):
        await storage.open()
    storage.close()


@pytest.mark.usefixtures("created_ledger")
async def test_database_from_before_the_rise_gets_the_version_from_a_router(database, run_later_release):
    async with run_later_release(database):
        assert await database.run_sql(SELECT_VERSION) == [(NEWEST_VERSION,)]
    async with run_later_release(database, version=LATER_VERSION):
        assert await database.run_sql(SELECT_VERSION) == [(LATER_VERSION,)]
        assert await database.run_sql("SELECT * FROM added") == [(1, 7)]


async def test_new_ledger_starts_at_the_newest_version(database, run_later_release):
    async with run_later_release(database) as (_, cluster_version):
        assert cluster_version.value == LATER_VERSION
        assert await database.run_sql("SELECT * FROM added") == [(1, 7)]
