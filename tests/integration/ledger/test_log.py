"""The log answers as the tables do, through the switch, crashes, takeovers, damaged rows and the retention."""

import asyncio
import contextlib
import sqlite3
import tarfile
import time
from dataclasses import replace
from pathlib import Path
from random import Random
from unittest.mock import Mock

import asyncpg
import pytest

from benchmarks.ledger_throughput import require_standbys, run_standby
from nobleflow.ledger.log import cache, layout, partitioned_rows, reports, storage
from nobleflow.ledger.log.row_store import RowStore
from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import get_partition_time
from nobleflow.ledger.storage import sqlite
from nobleflow.ledger.storage.interface import StandbyError, StorageUnavailableError
from nobleflow.ledger.storage.sqlite import FILE_NAMES
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.identifiers import decode_receipt, parse_receipt
from tests.integration.ledger.refund_histories import build_attempt, generate_refund_operations
from tests.integration.ledger.services import raise_version, start_log
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER, Database, build_reserve, create_segment_id
from tests.support.integration.ledger_scenarios import (
    copy_database,
    generate_operations,
    read_exported_receipts,
)

with_log = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)


@pytest.fixture(autouse=True)
def shorten_log(monkeypatch):
    """A few hundred batches then store, evict and reload pages, and delete batches."""
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 20_000)
    monkeypatch.setattr(cache, "SPARE_BATCH_COUNT", 3)
    monkeypatch.setattr(cache, "MAX_CLEAN_ROWS", 100)
    monkeypatch.setattr(cache, "PAGE_COST_BYTES", 100)


def generate_history(random):
    """Return operations of every kind, with repeats."""
    sources = [generate_refund_operations(random, 900), generate_operations(random, 900)]
    operations, reserves = [], [build_reserve()]
    while any(sources):
        operations.append(random.choice([source for source in sources if source]).pop(0))
        reserves += [operations[-1]] * isinstance(operations[-1], protocol.Reserve)
        reserve = random.choice(reserves[-random.choice([5, 500]) :])
        segment_id, stream_index = parse_receipt(reserve.receipt)
        if random.random() < 0.15:
            choices = [
                protocol.WithdrawReservation(reserve.receipt, reserve.wallet_id),
                protocol.ReleaseReceipt(reserve.receipt, reserve.wallet_id),
                protocol.FindFinishedReceipts([item.receipt for item in random.choices(reserves, k=5)]),
                protocol.RecordGeneration(segment_id, random.randrange(3), b"members", counts_reservations=True),
                protocol.RecordDeletion(segment_id, stream_index),
                protocol.ListDeletions(segment_id),
                protocol.GetRevocations([(reserve.wallet_id, reserve.key_id)], ["x", "y"]),
                protocol.ListRevocations(random.randrange(3)),
                protocol.Settle(reserve.receipt, 1, "late", 1),
            ]
            operations.append(random.choice(choices))
    return operations


async def damage_row(database, random):
    """Remove one of the log's rows from one copy. The comparison repairs it before the other copy is damaged."""
    table, key = random.choice([("pages", "name"), ("batches", "sequence")])
    table = f"mirror.{table}" if database.dsn and random.random() < 0.5 else table
    order = random.choice(["ASC", "DESC"])
    sql = f"DELETE FROM {table} WHERE {key} IN (SELECT {key} FROM {table} ORDER BY sequence {order} LIMIT 1)"
    if database.dsn:
        await database.run_sql(sql)
    else:
        with contextlib.closing(sqlite3.connect(database.directory / random.choice(FILE_NAMES))) as file, file:
            file.execute(sql)


async def read_pages(service):
    async def read_rows():
        async with service.storage.verify_reads():
            return {name: dict(rows) async for name, rows in service.storage.scan_prefix(b"")}

    return await service.call(read_rows)


async def assert_equal_scans(service, reference, random):
    for operation in (
        protocol.Audit(),
        protocol.ListWorkerAccounts(),
        protocol.ListWorkerAccounts("x", 1),
        protocol.ListSelfDealing(int(time.time()) - 3000, 1),
    ):
        assert await service.scan(operation) == await reference.scan(operation)
    for filters in ({}, {"wallet_id": "b"}, {"worker_id": "x"}, {"only_open": True, "since": int(time.time()) - 2000}):
        operation = protocol.ListReceipts(limit=random.choice([30, 100]), **filters)
        while (page := await service.scan(operation)) == await reference.scan(operation) and page.receipts:
            operation.before = page.receipts[-1].receipt
        assert page == await reference.scan(operation)


@with_log
@pytest.mark.parametrize(("seed", "table_batch_count"), [(0, 0), (1, 40), (2, 80)])
async def test_random_history_with_faults_gives_the_answers_of_the_tables(
    database, start_service, tmp_path, monkeypatch, seed, table_batch_count
):
    monkeypatch.setattr(storage, "SCAN_ROW_COUNT", 50 if table_batch_count < 80 else 3)
    random, reference = Random(seed), start_service(Database(tmp_path / "reference"))
    operations, services = generate_history(random), [start_service(database) for _ in range(2)]
    batch_index, is_damaged = 0, False
    while operations:
        batch_size = random.choice([1, 2, 10, 40])
        batch, operations = operations[:batch_size], operations[batch_size:]
        if batch_index == table_batch_count:
            await raise_version(services[0])
            services[0] = start_service(database)
            await services[0].commit()
        batch_index += 1
        match random.choice(["takeover", "crash", "lost answer", "damage", "import", *["none"] * 12]):
            case "takeover":
                services.reverse()
            case "crash":
                services[0].storage.close()
                services[0] = start_service(database)
            case "lost answer":
                await services[1].commit(*batch)
                await reference.commit(*batch)
            case "damage" if batch_index > table_batch_count:
                if is_damaged:
                    await services[0].call(services[0].storage.compare_copies)
                await damage_row(database, random)
                is_damaged = True
            case "import" if batch_index > table_batch_count + 20:
                await services[0].call(services[0].storage.import_tables)
        if batch_index % 10 == 0:
            for service in services[0], reference:
                await service.set_totals(running_seconds=2000 + 10 * batch_index)
        assert await services[0].commit(*batch) == await reference.commit(*batch), (batch_index, batch)

    assert batch_index > table_batch_count + 40
    assert await database.run_sql("SELECT min(sequence) > 10 FROM batches") == [(True,)]
    await assert_equal_scans(services[1], reference, random)
    assert await read_pages(services[0]) == await read_pages(start_service(database))

    open_receipts = (await reference.scan(protocol.ListReceipts(only_open=True, limit=5000))).receipts
    for name, service in ("log", services[0]), ("tables", reference):
        await service.commit(*(protocol.Settle(info.receipt, 1, "x", 1) for info in open_receipts))
        await service.set_totals(expired_before=get_partition_time(int(time.time())))
        await service.call(delete_expired_partitions, service.storage, tmp_path / "exports" / name)
    exports = [read_exported_receipts(tmp_path / "exports" / name) for name in ("log", "tables")]
    assert sorted(exports[0], key=lambda row: row["receipt"]) == exports[1] != []
    await assert_equal_scans(start_service(database), reference, random)
    assert (await reference.scan(protocol.Audit())).violations == []


@with_log
async def test_switch_waits_for_the_cluster_version_and_ends_every_use_of_the_tables(database, start_service):
    service, table_service = start_service(database), start_service(replace(database, has_log=False))
    await table_service.commit(protocol.CreateWallets(["alice"], 100), reserve := build_reserve())
    await service.commit()
    assert not service.storage.tables.has_log

    await raise_version(service)
    assert await start_service(database).commit(protocol.Settle(reserve.receipt, 4, "worker", 4))

    with pytest.raises(StorageUnavailableError, match="revocation_count"):
        await table_service.commit(protocol.GetWallets(["alice"]))
    [result] = await service.commit(protocol.GetWallets(["alice"]))
    assert result.wallets[0].balance == 96


@with_log
async def test_refunds_of_a_release_without_budgets_reduce_them_once_after_the_switch(
    database, start_service, monkeypatch
):
    tables = start_service(replace(database, has_log=False))
    await tables.commit(protocol.CreateWallets(["alice"], 10**6), protocol.Refund("alice", "earlier", 500_000))
    await database.change_rows("DELETE FROM fences")
    await tables.commit(protocol.Refund("alice", "later", 250_000))

    services = await start_log(start_service, database), start_service(database)
    run_steps = services[0].storage.run_steps

    async def repeat_steps(steps):
        await services[1].call(services[1].storage.run_steps, steps)
        await run_steps(steps)

    monkeypatch.setattr(storage, "SCAN_ROW_COUNT", 1)
    monkeypatch.setattr(services[0].storage, "run_steps", repeat_steps)
    await services[0].storage.import_tables()

    reserve = build_reserve(20_000)
    await services[0].commit(reserve, protocol.Settle(reserve.receipt, 20_000, None, 0, is_undelivered=True))
    [result] = await services[0].commit(protocol.GetReceipts([reserve.receipt]))
    assert result.receipts[0].refunded == 4096 + 250_000 // 50


@with_log
async def test_last_batch_that_both_copies_have_lost_is_an_error(database, start_service):
    service = await start_log(start_service, database)
    for index in range(3):
        await service.commit(protocol.Deposit("alice", f"payment-{index}", 1))
    service.storage.close()
    [(last_sequence,)] = await database.run_sql("SELECT max(sequence) FROM batches")
    await database.change_rows(f"DELETE FROM batches WHERE sequence = {last_sequence}")

    with pytest.raises(StorageUnavailableError, match="log end before"):
        await start_service(database).commit(protocol.GetWallets(["alice"]))


@with_log
async def test_scan_fails_if_the_cache_is_discarded_meanwhile(database, start_service):
    service = await start_log(start_service, database)

    with pytest.raises(StorageUnavailableError, match="during the scan"):
        async with service.storage.verify_reads():
            service.storage._cache.discard_pages()


@with_log
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
async def test_ledger_of_an_earlier_release_is_whole_after_the_switch(database, start_service, tmp_path, release):
    async def read_ledger(service):
        scans = protocol.Audit(), protocol.ListReceipts(), protocol.ListWorkerAccounts(), protocol.ListTransfers()
        return [
            await service.commit(protocol.GetWallets(wallet_ids), protocol.ListRevocations()),
            *[await service.scan(operation) for operation in scans],
        ]

    dialect, directory = "postgres" if database.dsn else "sqlite", tmp_path / "release"
    with tarfile.open(Path(__file__).parents[1] / f"upgrade/{release}-{dialect}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")
    if database.dsn:
        async with asyncpg.create_pool(database.dsn, min_size=1) as pool:
            await pool.execute((directory / "ledger.sql").read_text())
    else:
        database.directory = next(directory.rglob(FILE_NAMES[0])).parent
    await (service := start_service(database)).commit()
    wallet_ids = [wallet_id for (wallet_id,) in await database.run_sql("SELECT wallet_id FROM wallets")]
    expected = await read_ledger(service)
    await raise_version(service)

    service = start_service(database)
    assert await read_ledger(service) == expected
    assert service.storage.tables.has_log
    assert await read_ledger(start_service(database)) == expected
    receipts = [info.receipt for info in expected[2].receipts if info.state == "reserved"]
    results = await service.commit(*(protocol.Settle(receipt, 1, "worker", 1) for receipt in receipts))
    assert {result.status for result in results} == {"settled"}
    report = await service.scan(protocol.Audit())
    assert (report.balances, report.reserved, report.violations) == (expected[1].balances - len(receipts), 0, [])


@with_log
async def test_replay_is_reported_if_it_starts_from_nothing_or_is_long(database, start_service, monkeypatch):
    async def observe_replay():
        task, observations = asyncio.create_task(follower.open()), set()
        while not task.done():
            observations.add(follower.is_replaying)
            await asyncio.sleep(0)
        await task
        assert not follower.is_replaying
        return True in observations

    monkeypatch.setattr(cache, "SPARE_BATCH_COUNT", 100)
    monkeypatch.setattr(storage, "MAX_LAG_SECONDS", 1000)
    monkeypatch.setattr(storage, "MAX_LAG_BATCHES", 5)
    service, follower = await start_log(start_service, database), start_service(database).storage
    assert follower.is_replaying
    assert await observe_replay()
    await service.commit(build_reserve())
    assert not await observe_replay()
    for _ in range(6):
        await service.commit(build_reserve())
    assert await observe_replay()
    await service.commit(build_reserve())
    monkeypatch.setattr(storage, "MAX_LAG_SECONDS", 0)
    assert await observe_replay()


@with_log
async def test_standby_that_stays_behind_the_cache_is_replayed_from_its_start(database, start_service, monkeypatch):
    service = await start_log(start_service, database)
    standby = replace(await copy_database(database), has_log=True)
    await service.commit(protocol.Deposit("alice", "unreplicated", 5))
    follower, last_sequence = service.storage, service.storage.cache.head.sequence
    follower.close()
    follower.tables = standby.create_storage().tables
    await follower.tables.open()
    monkeypatch.setattr(storage, "MAX_LAG_SECONDS", 0)

    await follower._follow_log(is_standby=True)
    assert (follower.cache.head.sequence, follower.is_replaying) == (last_sequence, True)
    monkeypatch.setattr(storage, "STANDBY_PAUSE_SECONDS", 0)
    await follower._follow_log(is_standby=True)
    assert (follower.cache.head.sequence, follower.is_replaying) == (last_sequence - 1, False)


async def test_replay_loads_each_page_once(tmp_path, start_service, monkeypatch):
    service = await start_log(start_service, database := Database(tmp_path, has_log=True))
    random, wallet_ids = Random(0), [f"wallet-{index}" for index in range(400)]
    await service.commit(protocol.CreateWallets(wallet_ids, 100))
    for index in range(60):
        await service.commit(*(protocol.Deposit(key, f"id-{index}", 1) for key in random.sample(wallet_ids, 40)))
    names, load_page = [], RowStore.load_page

    def record_load(self, name, content):
        names.append(name)
        load_page(self, name, content)

    monkeypatch.setattr(RowStore, "load_page", record_load)
    monkeypatch.setattr(sqlite, "LOAD_BATCH_COUNT", 2)
    await start_service(database).storage.open()

    assert len(names) == len(set(names)) > 100


async def test_log_stays_short_if_every_operation_creates_a_page(tmp_path, start_service, monkeypatch):
    monkeypatch.setattr(cache, "PAGE_COST_BYTES", 8192)
    service = await start_log(start_service, database := Database(tmp_path, has_log=True))

    for _ in range(100):
        await service.commit(*(protocol.WithdrawReservation(build_reserve().receipt, "alice") for _ in range(20)))

    assert await database.run_sql("SELECT count(*) < 20 FROM batches") == [(True,)]


async def test_backup_in_progress_delays_the_switch_but_no_request(postgres_database, start_service):
    await raise_version(start_service(postgres_database))
    backup = await asyncpg.connect(postgres_database.dsn)
    await backup.execute("BEGIN; SELECT FROM totals")
    service = start_service(replace(postgres_database, has_log=True))

    assert await service.commit(protocol.CreateWallets(["alice"], 100)) == [protocol.CountResult(1)]
    assert not service.storage.tables.has_log
    await backup.close()
    await service.storage.open()
    assert service.storage.tables.has_log


@with_log
@pytest.mark.parametrize("later_batch_count", [0, 1, 5])
async def test_service_forgets_the_batches_that_a_restored_database_lacks(database, start_service, later_batch_count):
    service = await start_log(start_service, database)
    backup = replace(await copy_database(database), has_log=True)
    await service.commit(protocol.Deposit("alice", "lost", 5))
    for index in range(later_batch_count):
        await start_service(backup).commit(protocol.CreateWallets([f"later-{index}"], 100))

    service.storage.close()
    service.storage.tables = backup.create_storage().tables

    [result] = await service.commit(protocol.GetWallets(["alice"]))
    assert result.wallets[0].balance == 10**6


@with_log
async def test_batch_that_both_copies_have_lost_is_an_error(database, start_service):
    service = await start_log(start_service, database)
    for index in range(3):
        await service.commit(protocol.Deposit("alice", f"payment-{index}", 5))
    await database.change_rows("DELETE FROM batches WHERE sequence = 3")

    with pytest.raises(StorageUnavailableError, match="log is incomplete"):
        await start_service(database).commit(protocol.GetWallets(["alice"]))


@with_log
async def test_audit_sees_one_state_while_the_service_writes(database, start_service):
    service, wallet_ids = await start_log(start_service, database), [f"wallet-{index}" for index in range(200)]
    await service.commit(protocol.CreateWallets(wallet_ids, 10**6))
    segment_id, random, reserves = create_segment_id(), Random(0), []

    async def run_audits():
        return [await service.scan(protocol.Audit()) for _ in range(3)]

    task = asyncio.create_task(run_audits())
    while not task.done():
        settlements = [protocol.Settle(reserve.receipt, 3, reserve.wallet_id, 2) for reserve in reserves]
        reserves = [build_reserve(wallet_id=random.choice(wallet_ids), segment_id=segment_id) for _ in range(5)]
        await service.commit(*settlements, *reserves, protocol.Deposit("alice", reserves[0].receipt, 1))
        await asyncio.sleep(0.002)

    assert [report.violations for report in task.result()] == [[]] * 3
    assert len({report.settled_receipt_count for report in task.result()}) == 3
    assert service.failure_count == 0


@with_log
async def test_key_index_keeps_only_recent_and_latest_entries(database, start_service):
    async def count_entries():
        values = [value async for _, rows in service.storage.scan_prefix(b"k") for value in rows.values()]
        return sum(map(len, values)) // layout.KEY_ENTRY_BYTES

    service, segment_id = await start_log(start_service, database), create_segment_id(3 * 3600)
    await service.commit(build_reserve(segment_id=segment_id, idempotency_key="key"))
    for _ in range(20):
        reserves = [build_reserve(segment_id=segment_id, keyless_attempt=build_attempt(0)) for _ in range(100)]
        await service.commit(*reserves, *(protocol.Settle(reserve.receipt, 1, None, 0) for reserve in reserves))
    assert 257 <= (entry_count := await count_entries()) <= 613

    await service.set_totals(running_seconds=3 * 3600)
    assert await service.commit(build_reserve(idempotency_key="key")) == [protocol.ReserveResult("reserved", 10)]
    assert await count_entries() == entry_count


@with_log
async def test_self_dealing_report_is_the_same_in_several_passes(database, start_service, monkeypatch):
    service, wallet_ids = await start_log(start_service, database), [f"wallet-{index}" for index in range(20)]
    await service.commit(protocol.CreateWallets(wallet_ids, 100))
    for amount, wallet_id in enumerate(wallet_ids, 1):
        reserve = build_reserve(amount, wallet_id=wallet_id)
        await service.commit(reserve, protocol.Settle(reserve.receipt, amount, "worker", amount))
    monkeypatch.setattr(reports, "MAX_PAGES_PER_PASS", 5)
    monkeypatch.setattr(partitioned_rows, "_MAX_BLOCK_ROWS", 2)
    monkeypatch.setattr(partitioned_rows, "MIN_FREE_BYTES", 0)
    monkeypatch.setattr(reports, "scan_records", scan_records := Mock(wraps=reports.scan_records))

    report = await service.scan(protocol.ListSelfDealing(0, 3, limit=17))

    assert [pair.paid for pair in report.pairs] == list(range(20, 3, -1))
    page_names = [name for call in scan_records.call_args_list for name in call.args[1]]
    assert len(page_names) == len(set(page_names)) > 5

    monkeypatch.setattr(partitioned_rows, "MIN_FREE_BYTES", 2**62)
    assert "set TMPDIR" in (await service.scan(protocol.ListSelfDealing(0, 3))).message


@with_log
async def test_interrupted_deletion_keeps_the_complete_export(database, start_service, tmp_path, monkeypatch):
    service = await start_log(start_service, database)
    reserves = [build_reserve(age_seconds=time.time() % 3600 + 5400) for _ in range(30)]
    await service.commit(*reserves, *(protocol.Settle(reserve.receipt, 5, "worker", 2) for reserve in reserves))
    await service.set_totals(expired_before=get_partition_time(int(time.time())))
    run_steps = service.storage.run_steps

    async def fail_after_some_receipts(steps):
        await run_steps(steps)
        if await service.storage.read_records([first_receipt]) == []:
            raise KeyError

    first_receipt = min(decode_receipt(reserve.receipt) for reserve in reserves)
    with monkeypatch.context() as patch, pytest.raises(KeyError):
        patch.setattr(service.storage, "run_steps", fail_after_some_receipts)
        await delete_expired_partitions(service.storage, tmp_path / "exports")
    report = await service.scan(protocol.Audit())
    assert (report.settled_receipt_count, report.violations) == (22, [])

    service = start_service(database)
    await service.call(delete_expired_partitions, service.storage, tmp_path / "exports")
    report = await service.scan(protocol.Audit())
    assert (report.settled_receipt_count, report.worker_earnings, report.violations) == (0, 60, [])
    assert len(read_exported_receipts(tmp_path / "exports")) == 30
    assert {name[:1] for (name,) in await database.run_sql("SELECT name FROM pages")}.isdisjoint({b"l", b"r"})


async def test_service_beside_a_standby_replays_the_log_before_the_promotion(tmp_path, allocate_port, start_service):
    with contextlib.ExitStack() as stack:
        dsn = stack.enter_context(run_standalone_postgres(tmp_path / "primary", allocate_port(), SMALL_SERVER))
        service = await start_log(start_service, database := Database(tmp_path, dsn, has_log=True))
        standby_dsn = stack.enter_context(run_standby(tmp_path / "standby", tmp_path / "primary", dsn, allocate_port()))
        await require_standbys(dsn, 1)
        follower = start_service(standby := replace(database, dsn=standby_dsn))
        for index in range(60):
            await service.commit(build_reserve(1), protocol.Deposit("alice", f"payment-{index}", 5))
            with pytest.raises(StandbyError):
                await follower.storage.open()
        assert follower.storage._cache.head.sequence > 30

        await standby.run_sql("SELECT pg_promote()")
        [result] = await follower.commit(protocol.GetWallets(["alice"]))
        assert (result.wallets[0].balance, result.wallets[0].reserved) == (10**6 + 300, 60)
