"""A damaged page changes no answer of the service, and spreads neither to the other copy nor to a standby."""

import asyncio
import contextlib

import asyncpg
import pytest

from benchmarks.ledger_throughput import require_standbys, run_standby
from benchmarks.page_faults.sweep import run_trials
from benchmarks.page_faults.targets import SKIP_TRANSACTION_IDS
from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.service.retention import delete_expired_partitions, expire_partitions
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage import comparison, postgres_commit_log, postgres_partitions
from nobleflow.ledger.storage.interface import DamageError
from nobleflow.ledger.storage.postgres_connections import translate_errors
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.ledger import Audit, Deposit, ListRevocations, ListTransfers, RevokeKey, Settle
from tests.integration.ledger.damaged_server import PAGE_BYTES, Server
from tests.integration.ledger.support import Database, build_reserve, run_ledger
from tests.support.waiting import wait_until

DAY_SECONDS = 86400
WALLET_IDS = [f"wallet-{index}" for index in range(500)]


@pytest.fixture
def server(tmp_path, allocate_port):
    with contextlib.ExitStack() as stack:
        (server := Server(tmp_path / "primary", allocate_port(), stack)).start_server()
        yield server


@pytest.fixture
async def ledger(server, allocate_port):
    async with run_ledger(server.database.create_storage(), allocate_port()) as client:
        await client.create_wallets(["alice"], 100)
        yield client


@pytest.mark.parametrize(("target", "sample_size"), [("postgres", 6), ("pg_xact", 1), ("sqlite", 6), ("sqlite-wal", 3)])
@pytest.mark.parametrize("has_log", [False, True], ids=["tables", "log"])
async def test_sample_of_page_faults_gives_no_wrong_answer(tmp_path, allocate_port, target, sample_size, has_log):
    trials = [trial async for trial in run_trials(target, tmp_path, allocate_port(), sample_size, has_log=has_log)]

    assert [trial for trial in trials if trial.outcome == "wrong answer"] == []
    assert ("error" if target == "pg_xact" else "repaired") in {trial.outcome for trial in trials}


@pytest.mark.parametrize("table", ["wallets", "mirror.wallets"])
async def test_zeroed_page_omits_no_wallets(server, ledger, table):
    await ledger.create_wallets(WALLET_IDS, 100)
    server.write_pages(await server.get_file(table))

    assert None not in await ledger.get_wallets(WALLET_IDS)
    assert await server.database.run_sql(f"SELECT count(balance) FROM {table}") == [(501,)]


async def test_promoted_standby_that_replayed_the_loss_has_the_revocation(server, tmp_path, allocate_port):
    dsn, standby_port = server.database.dsn, allocate_port()
    with run_standby(tmp_path / "standby", server.directory, dsn, standby_port):
        await require_standbys(dsn, 1)
        async with run_ledger(server.database.create_storage(), allocate_port()) as ledger:
            await ledger.create_wallets(["alice"], 100)
            await ledger.execute(RevokeKey("alice", "first"))
            server.write_pages(await server.get_file("revocations"))
            await ledger.execute(RevokeKey("alice", "second"))
        server.stack.close()
        standby = Database(tmp_path, dsn.replace(f":{server.port}/", f":{standby_port}/"))
        await standby.run_sql("SELECT pg_promote()")
        assert await standby.run_sql("SELECT count(*) FROM revocations") == [(1,)], "the loss must have been replicated"

        async with run_ledger(standby.create_storage(), allocate_port()) as ledger:
            assert (await ledger.execute(ListRevocations(0))).keys == [("alice", "first"), ("alice", "second")]


async def test_periodic_comparison_repairs_a_page_that_a_vacuum_truncated(server, allocate_port, monkeypatch):
    async with run_ledger(server.database.create_storage(), allocate_port()) as ledger:
        await ledger.create_wallets(["alice"], 100)
        await ledger.execute(RevokeKey("alice", "key"))
    server.write_pages(await server.get_file("revocations"))
    await server.database.run_sql("VACUUM revocations")
    assert (await server.get_file("revocations")).stat().st_size == 0
    monkeypatch.setattr(comparison, "FIRST_COMPARISON_SECONDS", 0)

    async with run_ledger(storage := server.database.create_storage(), allocate_port()) as ledger:

        async def is_repaired():
            await ledger.get_wallets(["alice"])  # It reads no revocation.
            return storage.damage.is_confirmed

        await wait_until(is_repaired)
    assert len(await server.database.run_sql("SELECT * FROM revocations")) == 1


async def test_repair_rewrites_only_the_partition_of_the_failed_receipt(server, ledger):
    old, new = reserves = [build_reserve(age_seconds=age_seconds) for age_seconds in (7200, 0)]
    for reserve in reserves:
        await ledger.execute(reserve)
    old_table, new_table = (postgres_partitions.get_table_name(decode_receipt(item.receipt)) for item in reserves)
    untouched_files = [await server.get_file(name) for name in (f"{new_table}_pkey", "wallets_pkey")]
    server.write_pages(await server.get_file(old_table))

    assert (await ledger.execute(Settle(old.receipt, 5, None, 0))).status == "settled"
    assert [await server.get_file(name) for name in (f"{new_table}_pkey", "wallets_pkey")] == untouched_files
    assert (await ledger.execute(Settle(new.receipt, 5, None, 0))).status == "settled"


@pytest.mark.parametrize("table", ["merged_receipts", "partitions", "archived_charges"])
async def test_stale_page_undoes_no_retention(server, ledger, tmp_path, monkeypatch, table):
    async def delete_old_receipts(age_days):
        await expire_partitions(storage, age_days * DAY_SECONDS, asyncio.Lock())
        await delete_expired_partitions(storage, tmp_path / "exports")

    monkeypatch.setattr(postgres_partitions, "MAX_HOURLY_TABLES", 1)
    for age_days in (40, 30, 10):
        await ledger.execute(reserve := build_reserve(age_seconds=age_days * DAY_SECONDS))
        await ledger.execute(Settle(reserve.receipt, 5, "worker", 2))
    await server.database.advance_running_time(50 * DAY_SECONDS)
    await ledger.execute(build_reserve())
    with contextlib.closing(server.database.create_storage()) as storage:
        await storage.open()
        await storage.merge_partitions()
        await delete_old_receipts(35)
        stale_pages = (path := await server.get_file(table)).read_bytes()
        await delete_old_receipts(20)
        expected_report = await ledger.execute(Audit())
        server.write_pages(path, stale_pages)

        assert await ledger.execute(Audit()) == expected_report
        await storage.open()
        await delete_old_receipts(20)
    assert await ledger.execute(Audit()) == expected_report
    assert (expected_report.settled_receipt_count, expected_report.violations) == (1, [])
    assert await server.database.run_sql("SELECT count(*) FROM partitions") == [(2,)]


async def test_retention_deletes_no_receipts_whose_copies_differ(server, ledger, tmp_path):
    await ledger.execute(reserve := build_reserve(age_seconds=7200))
    await ledger.execute(Settle(reserve.receipt, 5, "worker", 2))
    [(partition_time,)] = await server.database.run_sql("SELECT partition_time FROM partitions")
    server.write_pages(await server.get_file(postgres_partitions.get_table_name(decode_receipt(reserve.receipt))))

    with contextlib.closing(server.database.create_storage()) as storage, pytest.raises(DamageError):
        await storage.open()
        await storage.delete_partition(partition_time)

    report = await ledger.execute(Audit())
    assert (report.settled_receipt_count, report.violations) == (1, [])


async def test_stale_sequence_refuses_no_deposit(server, ledger):
    stale_page = (path := await server.get_file("transfers_sequence_seq")).read_bytes()
    for index in range(40):
        await ledger.execute(Deposit("alice", f"payment-{index}", 1))
    server.write_pages(path, stale_page)

    assert (await ledger.execute(Deposit("alice", "last", 1))).balance == 141
    assert (await ledger.execute(ListTransfers())).transfers[0].transfer_id == "last"


async def test_two_versions_of_the_same_age_are_not_repaired_until_an_operator_selects_one(server, ledger):
    """A restored dump of a database with a stale page has such rows."""
    await server.database.run_sql(
        "DO $$ BEGIN UPDATE wallets SET balance = 90; UPDATE mirror.wallets SET balance = 100; END $$"
    )
    with contextlib.closing(server.database.create_storage()) as storage:
        for _ in range(2):
            await storage.open()
            with pytest.raises(DamageError):
                await storage.run_transaction(StateKeys(wallet_ids={"alice"}), lambda _: None)

    with pytest.raises(LedgerError, match="still damaged"):
        await ledger.execute(Audit())

    await server.database.run_sql("UPDATE mirror.wallets SET balance = 100")
    assert (await ledger.execute(Audit())).violations == []
    assert (await ledger.get_wallets(["alice"]))[0].balance == 100


async def test_stale_catalog_stops_the_service_instead_of_hiding_a_partition(server, ledger):
    await ledger.execute(build_reserve(age_seconds=7200))
    stale_pages = (path := await server.get_file("pg_inherits_parent_index")).read_bytes()
    await ledger.execute(reserve := build_reserve())
    server.write_pages(path, stale_pages)

    with contextlib.closing(server.database.create_storage()) as storage:
        await storage.open()
        with pytest.raises(DamageError):
            await storage.run_transaction(StateKeys(receipts={decode_receipt(reserve.receipt)}), lambda _: None)


async def test_read_error_counts_as_damage_of_its_file():
    with pytest.raises(DamageError) as caught:
        async with translate_errors(None, lambda: None):
            raise asyncpg.PostgresIOError('could not read blocks 0..0 in file "base/5/16400": Input/output error')
    assert caught.value.suspects == {"16400"}


@pytest.mark.parametrize(("later_block_count", "has_log"), [(0, False), (4, False), (0, True), (4, True)])
async def test_zeroed_commit_log_stops_the_service_instead_of_losing_a_revocation(
    server, allocate_port, later_block_count, has_log
):
    server.has_log = server.database.has_log = has_log
    async with run_ledger(server.database.create_storage(), allocate_port()) as ledger:
        await ledger.create_wallets(["alice"], 100)
        for _ in range(3):
            await server.database.run_sql(SKIP_TRANSACTION_IDS)  # The catalogs are on the first page of `pg_xact`.
        await ledger.execute(RevokeKey("alice", "key"))
        for _ in range(later_block_count):
            await ledger.get_wallets(["alice"])
            await server.database.run_sql(SKIP_TRANSACTION_IDS)
        await ledger.get_wallets(["alice"])
    path = server.directory / "data/pg_xact/0000"
    server.stack.close()
    server.write_pages(path, path.read_bytes()[:PAGE_BYTES] + bytes(PAGE_BYTES))

    with contextlib.closing(server.database.create_storage()) as storage, pytest.raises(DamageError, match="pg_xact"):
        await storage.open()
    assert storage.damage.is_confirmed
    assert await server.database.run_sql("TABLE revocations UNION ALL TABLE mirror.revocations") == []


async def test_frozen_rows_need_no_record_of_their_commits(server, ledger, monkeypatch):
    for index in range(4):
        await server.database.run_sql(SKIP_TRANSACTION_IDS)
        await ledger.execute(RevokeKey("alice", f"key-{index}"))
    with contextlib.closing(server.database.create_storage()) as storage:
        await storage.merge_partitions()
        assert len(await server.database.run_sql("TABLE commit_log.blocks")) == 2
        monkeypatch.setattr(postgres_commit_log, "MAX_UNFROZEN_AGE", 1000)
        await storage.merge_partitions()
    assert await server.database.run_sql("TABLE commit_log.blocks") == []
    await server.database.run_sql("VACUUM FREEZE")  # For the catalogs.
    server.write_pages(server.directory / "data/pg_xact/0000")

    assert len((await ledger.execute(ListRevocations(0))).keys) == 4


@pytest.mark.parametrize("first_fault", ["zeroed", "corrupt"])
async def test_repair_keeps_the_readable_rows_of_a_copy_with_an_unreadable_page(server, ledger, first_fault):
    """The first page of one copy and the second of the other have no common row."""
    await ledger.create_wallets(WALLET_IDS, 100)
    paths = [await server.get_file(table) for table in ("wallets", "mirror.wallets")]
    contents = [path.read_bytes() for path in paths]
    corrupt_page = b"\xa5" * PAGE_BYTES
    server.write_pages(paths[0], bytes(PAGE_BYTES) if first_fault == "zeroed" else corrupt_page)
    server.write_pages(paths[1], contents[1][:PAGE_BYTES] + corrupt_page)

    with contextlib.closing(server.database.create_storage()) as storage:
        for _ in range(3):
            await storage.open()
            with pytest.raises(DamageError):
                await storage.compare_copies()

    server.write_pages(paths[0], contents[0][:PAGE_BYTES])
    assert None not in await ledger.get_wallets(WALLET_IDS)


async def test_receipts_are_not_repaired_while_the_list_of_their_hours_is_damaged(server, ledger, monkeypatch):
    monkeypatch.setattr(postgres_partitions, "MAX_HOURLY_TABLES", 1)
    for age_seconds in (7200, 0):
        await ledger.execute(build_reserve(age_seconds=age_seconds))
    with contextlib.closing(server.database.create_storage()) as storage:
        await storage.merge_partitions()
        for sql in (
            "DELETE FROM partitions WHERE partition_time = (SELECT min(partition_time) FROM partitions)",
            "DO $$ BEGIN UPDATE partitions SET is_exported = true; UPDATE mirror.partitions SET written_at = 0; END $$",
            "DELETE FROM merged_receipts",
        ):
            await server.database.run_sql(sql)
        with pytest.raises(DamageError):
            await storage.compare_copies()
        await storage.open()

    assert len(await server.database.run_sql("TABLE mirror.merged_receipts")) == 1


@pytest.mark.parametrize("schema", ["public", "mirror"])
@pytest.mark.parametrize("is_partition", [False, True])
async def test_copy_with_an_unreadable_heap_and_index_is_repaired(server, ledger, schema, is_partition):
    """REINDEX fails on the heap, and the planner on the index's first page."""
    await ledger.execute(reserve := build_reserve())
    table = f"{schema}.{postgres_partitions.get_table_name(decode_receipt(reserve.receipt))}"
    table = table if is_partition else f"{schema}.wallets"
    list_indexes = "SELECT indexdef FROM pg_indexes WHERE schemaname IN ('public', 'mirror') ORDER BY 1"
    expected_indexes = await server.database.run_sql(list_indexes)
    paths = [await server.get_file(relation) for relation in (table, f"{table}_pkey")]
    server.stack.close()
    paths[0].write_bytes(b"\xa5" * PAGE_BYTES)
    server.write_pages(paths[1], b"\xa5" * PAGE_BYTES)

    assert (await ledger.execute(Settle(reserve.receipt, 5, None, 0))).status == "settled"
    assert (await ledger.execute(Audit())).balances == 95
    assert await server.database.run_sql(list_indexes) == expected_indexes
