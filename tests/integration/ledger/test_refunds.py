"""Both storages load, list, audit and delete the rows of refunds."""

import gzip
import itertools
import json
import time
from random import Random

import pytest

from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import LedgerState, StateKeys
from nobleflow.ledger.storage.postgres import PostgresStorage
from nobleflow.ledger.storage.sqlite import SqliteStorage
from nobleflow.ledger.wallets import audit
from nobleflow.protocol.ledger import (
    Audit,
    GetReceipts,
    ListReceipts,
    RecordRetry,
    Settle,
)
from tests.integration.ledger.refund_histories import build_attempt, generate_refund_operations
from tests.integration.ledger.support import build_reserve, run_ledger


async def settle_attempt(ledger, index, charge, age_seconds=0, **settle_fields):
    reserve = build_reserve(charge, age_seconds=age_seconds, keyless_attempt=build_attempt(index, age_seconds))
    await ledger.execute(reserve)
    await ledger.execute(Settle(reserve.receipt, charge, None, 0, "alice", **settle_fields))
    return reserve.receipt


async def test_largest_earlier_charge_is_refunded_once_in_any_order(ledger):
    for number, order in enumerate(itertools.permutations(range(4))):
        wallet_id, operations = f"wallet-{number}", []
        await ledger.create_wallets([wallet_id], 1000)
        for charge in 60, 2, 10:
            reserve = build_reserve(100, wallet_id=wallet_id, keyless_attempt=build_attempt(0))
            operations.append([reserve, Settle(reserve.receipt, charge, None, 0, wallet_id)])
        operations.append([RecordRetry(wallet_id, build_attempt(1))])
        for index in order * 2:
            for operation in operations[index]:
                await ledger.execute(operation)

        assert (await ledger.get_wallets([wallet_id]))[0].balance == 1000 - 12, order
    assert not (await ledger.execute(Audit())).violations


@pytest.mark.parametrize("max_group_rows", [4, 256])
async def test_any_batching_gives_the_refunds_of_a_complete_in_memory_ledger(
    database, allocate_port, monkeypatch, max_group_rows
):
    for module in "wallets.refund_rules", "storage.sqlite", "storage.postgres_statements":
        monkeypatch.setattr(f"nobleflow.ledger.{module}.MAX_GROUP_ROWS", max_group_rows)
    random, complete_state, storage = Random(0), LedgerState(), database.create_storage()
    operations = generate_refund_operations(random, 1500)
    await storage.open()

    def copy_running_time(state):
        state.totals.running_seconds = complete_state.totals.running_seconds

    while operations:
        batch_size = random.choice([1, 2, 10, 40])
        batch, operations = operations[:batch_size], operations[batch_size:]

        def apply_batch(state, batch=batch):
            return [apply_operation(state, operation) for operation in batch]

        complete_state.totals.running_seconds = 4300 - len(operations)  # It passes the end of an hour.
        await storage.run_transaction(StateKeys(), copy_running_time)
        assert await storage.run_transaction(collect_keys(batch), apply_batch) == apply_batch(complete_state)
    async with run_ledger(storage, allocate_port()) as ledger:
        assert (await ledger.execute(Audit())).violations == []
        listed_infos = (await ledger.execute(ListReceipts(limit=1000))).receipts
    expected_list = apply_operation(complete_state, GetReceipts([info.receipt for info in listed_infos]))
    assert listed_infos == expected_list.receipts
    assert complete_state.fences["refund_budget:b"] >= 4096 + 2000
    assert any(0 < info.refunded < info.charged for info in listed_infos)


async def test_retention_exports_the_refunds_and_deletes_only_old_retries(ledger, database, tmp_path):
    age_seconds = time.time() % 3600 + 5 * 3600 - 1800  # The middle of an hour.
    for age in age_seconds, age_seconds - 3600:
        await database.advance_running_time(2 * 86400 if age < age_seconds else 1800)  # A retry then has one row.
        receipts = [await settle_attempt(ledger, index, 10, age) for index in (0, 1)]
    storage = database.create_storage()
    await storage.open()

    def expire_first_hour(state):
        state.totals.expired_before = round((time.time() - age_seconds + 1800) / 3600) * 3600

    await storage.run_transaction(StateKeys(), expire_first_hour)
    await delete_expired_partitions(storage, tmp_path / "exports")
    storage.close()

    [path] = (tmp_path / "exports").iterdir()
    rows = map(json.loads, gzip.decompress(path.read_bytes()).splitlines())
    assert sorted((row["token_count"], row["charged"], row["refunded"]) for row in rows) == [(10, 10, 0), (10, 10, 10)]
    assert len(await database.run_sql("SELECT * FROM fences WHERE subject LIKE 'retry:%'")) == 1
    await settle_attempt(ledger, 0, 15, age_seconds - 3600)  # The remaining retry now stands for this longer answer.
    assert [info.refunded for info in await ledger.get_receipts(receipts)] == [10, 0]
    assert (await ledger.get_wallets(["alice"]))[0].balance == 100 - 10 - 20
    assert (await ledger.execute(Audit())).violations == []


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("UPDATE transfers SET transfer_id = '{other}:undelivered' WHERE kind = 'receipt_refund'", "exceeds charged=5"),
        ("UPDATE fences SET next_attempt = 19 WHERE subject = 'refund_budget:alice'", "exceed the budget"),
    ],
)
async def test_audit_reports_a_refund_that_exceeds_its_charge_or_the_budget(ledger, database, sql, expected_text):
    await settle_attempt(ledger, 0, 20, is_undelivered=True)
    other_receipt = await settle_attempt(ledger, 0, 5)
    assert (await ledger.execute(Audit())).violations == []

    await database.change_rows(sql.format(other=other_receipt))

    [violation] = (await ledger.execute(Audit())).violations
    assert expected_text in violation


async def test_audit_reads_refunds_in_pages_and_sums_those_of_a_receipt_across_pages(ledger, database, monkeypatch):
    receipts = [await settle_attempt(ledger, 0, 5, is_undelivered=True) for _ in range(5)]
    monkeypatch.setattr(audit, "_REFUND_PAGE_ROWS", 1)
    storage_type, row_counts = PostgresStorage if database.dsn else SqliteStorage, []
    read_snapshot = storage_type.read_snapshot

    async def count_rows(storage, *queries):
        results = await read_snapshot(storage, *queries)
        row_counts.extend(len(rows) for rows in results if rows and "nf_" in str(tuple(rows[0])[:2]))
        return results

    monkeypatch.setattr(storage_type, "read_snapshot", count_rows)
    await database.change_rows(
        f"UPDATE transfers SET transfer_id = '{receipts[2]}:other' WHERE transfer_id = '{receipts[0]}:undelivered'"
    )

    [violation] = (await ledger.execute(Audit())).violations

    assert f"{receipts[2]}: refunded=10" in violation
    assert max(row_counts) == 1
