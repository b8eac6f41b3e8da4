"""A client takes no answer and no cluster version from another ledger, and gives it none."""

import asyncio
import contextlib
import shutil
from dataclasses import replace

import pytest

from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.known_ledger import KnownLedger
from nobleflow.ledger.metadata.version_rules import SELECT_VERSION
from nobleflow.ledger.service.identity import load_identity
from nobleflow.ledger.service.server import serve_ledger
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import StandbyError
from nobleflow.network.link import VersionMismatchError, connect_link
from nobleflow.protocol.ledger import ConfirmLedger, GetWallets, RaiseClusterVersion, Settle
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion, VersionRange
from tests.integration.ledger.support import LINK_OPTIONS, Client, Database, build_reserve
from tests.support.integration.ledger_scenarios import copy_database
from tests.support.waiting import wait_until

NEWEST_VERSION = SUPPORTED_VERSIONS.newest


def build_options(version=1, supported=None):
    return replace(LINK_OPTIONS, cluster_version=ClusterVersion(version, supported))


@contextlib.asynccontextmanager
async def run_service(storage, address):
    """Unlike the one of `support`, it begins without a cluster version, as a new process does."""
    task = asyncio.create_task(serve_ledger(storage, address, build_options()))
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.fixture
def address(allocate_port):
    return f"127.0.0.1:{allocate_port()}"


@pytest.fixture
def empty_database(tmp_path):
    return Database(tmp_path / "unmounted")


@pytest.fixture
async def earlier_database(tmp_path):
    """It has version 1 and no id, as an earlier release leaves it."""
    database = Database(tmp_path / "earlier")
    with contextlib.closing(database.create_storage()) as storage:
        await storage.open()
    return database


class IdleHandler:
    is_closed = False

    def receive_frame(self, payload):
        raise AssertionError(f"unexpected {payload=}")

    def handle_close(self):
        self.is_closed = True


async def open_link(address, options, handler):
    async def connect():
        with contextlib.suppress(ConnectionRefusedError):
            return await connect_link(address, options, lambda _: handler)

    return await wait_until(connect)


async def test_settlement_waits_for_the_return_of_its_ledger(database, empty_database, address):
    results, reserve = [], build_reserve(8)
    async with Client([address], build_options()) as client:
        async with run_service(database.create_storage(), address):
            await client.create_wallets(["alice"], 100)
            await client.execute(reserve)
        client.settle(Settle(reserve.receipt, 8, "worker", 8), results.append)

        async with run_service(empty_database.create_storage(), address):
            await wait_until(lambda: client.rollback_count, 60)
            await asyncio.sleep(0.5)
            assert results == [] and client.get_outage_seconds()

        async with run_service(database.create_storage(), address):
            await wait_until(lambda: results, 60)
    assert (results[0].status, client.rollback_count) == ("settled", 1)


async def test_backup_is_the_same_ledger_for_a_client_that_knows_only_the_id(database, address):
    async with run_service(database.create_storage(), address), Client([address], build_options()) as client:
        await client.create_wallets(["alice"], 100)
        backup = replace(await copy_database(database), has_log=database.has_log)
    known_ledger = KnownLedger(client.known_ledger.ledger_id)

    async with (
        run_service(backup.create_storage(), address),
        Client([address], build_options(), known_ledger=known_ledger) as client,
    ):
        assert (await client.get_wallets(["alice"]))[0].balance == 100
    assert known_ledger.ledger_id and known_ledger.rollback_count == 0


@pytest.mark.parametrize(
    ("ledger_id", "commit_counts"), [("0" * 16, {}), ("", {bytes(8): 7})], ids=["id", "markers of an earlier release"]
)
async def test_new_ledger_is_used_and_raises_the_version_only_after_its_confirmation(
    database, address, ledger_id, commit_counts
):
    stored_ids, options = [], build_options()
    known_ledger = KnownLedger(ledger_id, stored_ids.append)
    known_ledger.commit_counts = dict(commit_counts)
    async with (
        run_service(database.create_storage(), address),
        Client([address], options, known_ledger=known_ledger) as router,
        Client([address], build_options()) as operator,
    ):
        read = asyncio.create_task(router.execute(GetWallets([])))
        await wait_until(lambda: known_ledger.rollback_count, 60)
        await operator.execute(ConfirmLedger("f" * 16))
        await asyncio.sleep(0.5)
        assert (read.done(), options.cluster_version.value, stored_ids) == (False, 1, [])

        await operator.execute(ConfirmLedger("0" * 16))

        await read
    assert (options.cluster_version.value, stored_ids) == (NEWEST_VERSION, [operator.known_ledger.ledger_id])


async def test_client_that_met_a_new_ledger_first_does_not_raise_the_real_one(
    earlier_database, empty_database, address
):
    async with Client([address], options := build_options()) as auditor:
        async with run_service(empty_database.create_storage(), address):
            await auditor.execute(GetWallets([]))
        assert options.cluster_version.value == NEWEST_VERSION
        async with run_service(earlier_database.create_storage(), address):
            await wait_until(lambda: auditor.rollback_count, 60)
    assert await earlier_database.run_sql(SELECT_VERSION) == [(1,)]


@pytest.mark.parametrize("newest", [1, 2])
async def test_new_ledger_refuses_an_earlier_release_without_raising_it(empty_database, address, newest, monkeypatch):
    options, handler = build_options(1, VersionRange(1, newest)), IdleHandler()
    storage, is_promoted = empty_database.create_storage(), False
    open_storage = storage.open

    async def open_if_promoted():
        if not is_promoted:
            raise StandbyError("the database is a standby")
        await open_storage()

    monkeypatch.setattr(storage, "open", open_if_promoted)
    async with run_service(storage, address):
        (await open_link(address, build_options(2), IdleHandler())).close()  # As three empty nodes choose version 2.
        await open_link(address, options, handler)
        is_promoted = True
        await wait_until(lambda: handler.is_closed, 60)
        with pytest.raises(VersionMismatchError):
            await open_link(address, options, handler)
    assert options.cluster_version.value == 1


async def test_one_commit_raises_the_version_also_for_an_earlier_release(earlier_database, address):
    options, earlier_options = build_options(), build_options(1, VersionRange(1, 2))
    async with run_service(earlier_database.create_storage(), address), Client([address], options) as client:
        with pytest.raises(LedgerError, match="this release supports"):
            await client.execute(RaiseClusterVersion(NEWEST_VERSION + 1))
        await open_link(address, earlier_options, handler := IdleHandler())
        assert options.cluster_version.value == 1

        await client.execute(RaiseClusterVersion(NEWEST_VERSION))

        assert options.cluster_version.value == NEWEST_VERSION
        assert await earlier_database.run_sql(SELECT_VERSION) == [(NEWEST_VERSION,)]
        await wait_until(lambda: handler.is_closed)
        assert earlier_options.cluster_version.value == NEWEST_VERSION


@pytest.mark.parametrize("is_created", [False, True], ids=["unwritable", "created"])
async def test_ledger_that_arrives_after_a_failed_start_keeps_its_version(earlier_database, tmp_path, is_created):
    with contextlib.closing(earlier_database.create_storage()) as storage:
        await storage.open()
        await storage.run_transaction(StateKeys(), lambda state: setattr(state.totals, "deposits", int(is_created)))
    mount_point = tmp_path / "mount" / "ledger"
    with contextlib.closing(Database(mount_point).create_storage()) as storage:
        if is_created:
            await storage.open()
            storage.close()
            shutil.rmtree(mount_point)
        else:
            mount_point.parent.touch()
            with pytest.raises(OSError, match="directory"):
                await storage.open()
            mount_point.parent.unlink()
        shutil.copytree(tmp_path / "earlier", mount_point)

        await storage.open()

        assert (await load_identity(storage, None, NEWEST_VERSION)).initial_version == 1
    assert await Database(mount_point).run_sql(SELECT_VERSION) == [(1,)]
