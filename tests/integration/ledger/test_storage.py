"""What each storage adapter owes to the rules: the right rows, isolation, migrations and retention."""

import asyncio
import gzip
import time
from collections import Counter
from datetime import UTC, datetime
from random import Random
from types import SimpleNamespace

import pytest

from nobleflow.ledger.log.storage import HEAD_SUBJECT
from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.service import retention
from nobleflow.ledger.service.retention import RetentionPolicy, delete_expired_partitions
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.storage import interface as storage
from nobleflow.ledger.storage import sqlite
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time, parse_receipt
from nobleflow.protocol.ledger import (
    MAX_CONFIGURATION_BYTES,
    Audit,
    CreateWallets,
    ListReceipts,
    RecordDeletion,
    RecordGeneration,
    RevokeSegment,
    SegmentRecord,
    SetConcurrencyLimit,
    Settle,
    WithdrawEarnings,
)
from tests.integration.ledger.old_receipts import open_with_expired_receipts, settle_old_receipts
from tests.integration.ledger.support import build_reserve, create_segment_id, run_ledger
from tests.support.integration.ledger_scenarios import DAY_SECONDS, generate_operations, read_exported_receipts
from tests.support.waiting import wait_until


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("revoked_worker_ids", [("x", "y"), ("y", "z")], ids="".join)
async def test_any_batching_gives_the_answers_of_a_complete_in_memory_ledger(
    database, allocate_port, seed, revoked_worker_ids
):
    random, complete_state = Random(seed), LedgerState()
    operations = generate_operations(random, 2000, revoked_worker_ids)
    if "x" in revoked_worker_ids:  # It earns nothing once it is revoked, and no other worker withdraws.
        reserve = build_reserve(wallet_id="e")
        operations += [CreateWallets(["e"], 10), reserve, Settle(reserve.receipt, 10, "z", 10)]
        operations += [WithdrawEarnings(kind, "z", "last", 5) for kind in ("payout", "clawback")]
    adapter = database.create_storage()
    await adapter.open()
    while operations:
        batch_size = random.choice([1, 2, 10, 40])
        batch, operations = operations[:batch_size], operations[batch_size:]

        def apply_batch(state, batch=batch):
            return [apply_operation(state, operation) for operation in batch]

        assert await adapter.run_transaction(collect_keys(batch), apply_batch) == apply_batch(complete_state)
    async with run_ledger(adapter, allocate_port()) as ledger:
        report = await ledger.execute(Audit())
    assert report.violations == []
    transferred = Counter()
    for (_, kind, _), amount in complete_state.transfers.items():
        transferred[kind] += amount
    assert len(transferred) == 5
    revenue = complete_state.totals.operator_revenue + transferred["clawback"] - transferred["receipt_refund"]
    assert (report.operator_revenue, report.refunds, report.payouts) == (
        revenue,
        transferred["refund"],
        transferred["payout"],
    )


async def test_two_services_on_one_database_never_overdraw_or_charge_twice(ledger, database, allocate_port):
    async def spend_credit(clients, reserve):
        results = await asyncio.gather(*(client.execute(reserve) for client in clients))
        assert results[0] == results[1]
        await asyncio.gather(*(client.execute(Settle(reserve.receipt, 1, "worker", 1)) for client in clients))

    async def spend_credits(clients):
        for _ in range(15):
            await spend_credit(clients, build_reserve(1))

    async with run_ledger(database.create_storage(), allocate_port()) as other:
        await asyncio.gather(*(spend_credits([ledger, other]) for _ in range(10)))
    report = await ledger.execute(Audit())
    assert (report.balances, report.worker_earnings, report.settled_receipt_count) == (0, 100, 100)
    assert report.violations == []


def test_both_dialects_have_the_same_schema_versions():
    sqlite_versions, postgres_versions = (
        [version for version, _ in storage.read_migrations(dialect, 0)] for dialect in ("sqlite", "postgres")
    )
    assert sqlite_versions == postgres_versions == list(range(1, len(sqlite_versions) + 1))


async def test_old_receipts_are_exported_then_deleted_and_the_audit_still_balances(
    ledger, database, allocate_port, tmp_path
):
    policy = RetentionPolicy(7 * DAY_SECONDS, tmp_path / "exports")
    still_open = build_reserve(age_seconds=10 * DAY_SECONDS)
    await ledger.execute(still_open)
    old_reserves = await settle_old_receipts(ledger, database, 1200)
    before = await ledger.execute(Audit())

    async def is_deleted():
        report = await ledger.execute(Audit())
        assert report.violations == []
        return report.settled_receipt_count == 0

    async with run_ledger(database.create_storage(), allocate_port(), policy):
        await wait_until(is_deleted, interval_seconds=0.3)
    after = await ledger.execute(Audit())
    assert (after.balances, after.worker_earnings, after.reserved) == (before.balances, 2400, 20)
    exported = read_exported_receipts(policy.export_directory)
    assert [row["receipt"] for row in exported] == sorted(reserve.receipt for reserve in old_reserves)
    assert {(row["wallet_id"], row["charged"], row["paid_worker_id"], row["paid_amount"]) for row in exported} == {
        ("bob", 5, "worker", 2)
    }

    # A deleted receipt cannot be reserved and charged again, and an older open one is unaffected.
    assert (await ledger.execute(old_reserves[0])).status == "too_old"
    assert (await ledger.execute(Settle(old_reserves[0].receipt, 5, "worker", 2))).status == "conflict"
    assert (await ledger.execute(still_open)).status == "reserved"
    assert (await ledger.execute(Settle(still_open.receipt, 3, None, 0))).status == "settled"
    adapter = await open_with_expired_receipts(database, policy)
    await delete_expired_partitions(adapter, policy.export_directory)
    adapter.close()
    assert len(read_exported_receipts(policy.export_directory)) == 1201
    assert await is_deleted()


async def test_highest_generation_of_a_segment_is_kept_until_its_receipts_are_deleted(ledger, database, tmp_path):
    async def record_generations(generation):
        return [(await ledger.execute(RecordGeneration(key, generation))).generation for key in segment_ids]

    (reserve,) = await settle_old_receipts(ledger, database, 1)
    hour_without_receipts_id, recent_id = create_segment_id(30 * DAY_SECONDS), create_segment_id()
    segment_ids = hour_without_receipts_id, parse_receipt(reserve.receipt).segment_id, recent_id
    await ledger.execute(RecordDeletion(*parse_receipt(reserve.receipt)))
    await ledger.execute(SetConcurrencyLimit("alice", 5))
    select_fences = f"SELECT * FROM fences WHERE subject <> '{HEAD_SUBJECT}'"
    other_fences = set(await database.run_sql(select_fences))
    assert await record_generations(0) == [0, 0, 0]
    assert set(await database.run_sql(select_fences)) == other_fences
    assert await record_generations(3) == await record_generations(2) == [3, 3, 3]

    adapter = await open_with_expired_receipts(database, RetentionPolicy(7 * DAY_SECONDS, tmp_path))
    await delete_expired_partitions(adapter, tmp_path / "exports")
    adapter.close()

    assert await record_generations(0) == [0, 0, 3]
    assert set(await database.run_sql(select_fences)) > other_fences


async def test_expired_segment_keeps_its_configuration_while_it_has_an_open_reservation(ledger, database, tmp_path):
    async def delete_partitions():
        adapter = await open_with_expired_receipts(database, RetentionPolicy(7 * DAY_SECONDS, tmp_path))
        await delete_expired_partitions(adapter, tmp_path / "exports")
        adapter.close()

    segment_id = create_segment_id(10 * DAY_SECONDS)
    await ledger.execute(reserve := build_reserve(segment_id=segment_id))
    await ledger.execute(RecordGeneration(segment_id, 2, b"members"))
    await settle_old_receipts(ledger, database, 1)
    query = RecordGeneration(segment_id, 0, counts_reservations=True)

    await delete_partitions()
    assert len(read_exported_receipts(tmp_path / "exports")) == 1
    assert await ledger.execute(query) == SegmentRecord(2, b"members", is_expired=True, open_count=1)

    await ledger.execute(Settle(reserve.receipt, 0, None, 0))
    await delete_partitions()
    assert await ledger.execute(query) == SegmentRecord(0, is_expired=True, open_count=0)


async def test_first_configuration_of_the_highest_generation_is_final(ledger):
    segment_id, other_id = create_segment_id(), create_segment_id()
    assert await ledger.execute(RecordGeneration(segment_id, 0, b"first")) == SegmentRecord(0)
    for generation in (2, 10):
        expected = SegmentRecord(generation, b"\xff%d" % generation)
        assert await ledger.execute(RecordGeneration(segment_id, generation, expected.configuration)) == expected
    for generation in (0, 9, 10):
        assert await ledger.execute(RecordGeneration(segment_id, generation, b"\xff\xff")) == expected
    assert await ledger.execute(RecordGeneration(other_id, 0)) == SegmentRecord(0)
    largest = RecordGeneration(segment_id, 11, Random(0).randbytes(MAX_CONFIGURATION_BYTES))
    assert await ledger.execute(largest) == SegmentRecord(11, largest.configuration)


async def test_generation_of_schema_5_gets_its_configuration_from_a_member(ledger, database):
    segment_id = create_segment_id()
    await database.change_rows(f"INSERT INTO fences VALUES ('generation:{segment_id.hex()}', 2)")

    assert await ledger.execute(RecordGeneration(segment_id, 1, b"former")) == SegmentRecord(2)
    assert await ledger.execute(RecordGeneration(segment_id, 2, b"present")) == SegmentRecord(2, b"present")
    assert await ledger.execute(RecordGeneration(segment_id, 1, b"former")) == SegmentRecord(2, b"present")


async def test_revoked_segment_refuses_reservations_and_settles_its_open_ones(ledger):
    segment_id = create_segment_id()
    await ledger.execute(reserve := build_reserve(segment_id=segment_id))

    assert [(await ledger.execute(RevokeSegment(segment_id))).count for _ in range(2)] == [1, 0]

    query = RecordGeneration(segment_id, 0, counts_reservations=True)
    assert await ledger.execute(query) == SegmentRecord(0, is_revoked=True, open_count=1)
    assert (await ledger.execute(build_reserve(segment_id=segment_id))).status == "too_old"
    assert (await ledger.execute(Settle(reserve.receipt, 4, None, 0))).status == "settled"


async def test_export_of_a_restored_hour_keeps_the_earlier_file(ledger, database, tmp_path):
    (reserve,) = await settle_old_receipts(ledger, database, 1)
    policy = RetentionPolicy(7 * DAY_SECONDS, tmp_path / "exports")
    hour = datetime.fromtimestamp(get_segment_time(decode_receipt(reserve.receipt)), UTC)
    policy.export_directory.mkdir()
    earlier_file = policy.export_directory / f"receipts-{hour:%Y-%m-%dT%H}.jsonl.gz"
    earlier_file.write_bytes(gzip.compress(b'{"receipt":"after the backup"}\n'))
    adapter = await open_with_expired_receipts(database, policy)
    await delete_expired_partitions(adapter, policy.export_directory)
    adapter.close()
    receipts = {row["receipt"] for row in read_exported_receipts(policy.export_directory)}
    assert receipts == {reserve.receipt, "after the backup"}


async def test_nothing_is_deleted_if_the_export_fails(ledger, database, tmp_path):
    await settle_old_receipts(ledger, database, 3)
    (tmp_path / "file").touch()
    policy = RetentionPolicy(7 * DAY_SECONDS, tmp_path / "file/exports")
    adapter = await open_with_expired_receipts(database, policy)
    with pytest.raises(NotADirectoryError):
        await delete_expired_partitions(adapter, policy.export_directory)
    adapter.close()
    assert len((await ledger.execute(ListReceipts(wallet_id="bob"))).receipts) == 3


async def test_idle_receipt_from_a_clock_that_was_ahead_expires_nothing(ledger, database, tmp_path):
    await ledger.execute(build_reserve(age_seconds=-365 * DAY_SECONDS))
    await database.advance_running_time(2 * DAY_SECONDS)
    (await open_with_expired_receipts(database, RetentionPolicy(DAY_SECONDS, tmp_path))).close()
    assert (await ledger.execute(build_reserve())).status == "reserved"


async def test_clocks_that_are_all_ahead_expire_nothing(ledger, database, tmp_path, monkeypatch):
    await ledger.execute(build_reserve())
    await ledger.execute(build_reserve(age_seconds=-365 * DAY_SECONDS))
    monkeypatch.setattr(retention, "time", SimpleNamespace(time=lambda: time.time() + 365 * DAY_SECONDS))
    (await open_with_expired_receipts(database, RetentionPolicy(DAY_SECONDS, tmp_path))).close()
    assert (await ledger.execute(build_reserve())).status == "reserved"


async def test_two_services_count_the_running_time_once(database, allocate_port, monkeypatch):
    async def get_running_seconds():
        return (await database.run_sql("SELECT max(running_seconds) FROM totals"))[0][0]

    async def has_run_for_three_seconds():
        return await get_running_seconds() >= 3

    monkeypatch.setattr(retention, "RUNNING_TIME_STEP_SECONDS", 1)
    started_at = time.monotonic()
    async with run_ledger(database.create_storage(), allocate_port()) as ledger:
        await ledger.get_wallets(["alice"])
        async with run_ledger(database.create_storage(), allocate_port()):
            await wait_until(has_run_for_three_seconds)
    assert await get_running_seconds() <= time.monotonic() - started_at


@pytest.mark.parametrize("database", ["sqlite"], indirect=True)
async def test_interrupted_deletion_balances_and_keeps_the_complete_export(ledger, database, tmp_path, monkeypatch):
    await settle_old_receipts(ledger, database, 1200)
    policy = RetentionPolicy(7 * DAY_SECONDS, tmp_path / "exports")
    adapter = await open_with_expired_receipts(database, policy)

    async def is_partly_deleted():
        report = await ledger.execute(Audit())
        assert report.violations == []
        return report.settled_receipt_count == 1200 - sqlite.DELETE_CHUNK_ROWS

    with monkeypatch.context() as patch:
        patch.setattr(sqlite, "DELETE_INTERVAL_SECONDS", 3600)
        task = asyncio.create_task(delete_expired_partitions(adapter, policy.export_directory))
        await wait_until(is_partly_deleted)
        task.cancel()
    await delete_expired_partitions(adapter, policy.export_directory)
    adapter.close()
    report = await ledger.execute(Audit())
    assert (report.settled_receipt_count, report.violations) == (0, [])
    assert len(read_exported_receipts(policy.export_directory)) == 1200
