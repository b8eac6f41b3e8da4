"""Prices, the limits of keys and the usage report in the log, through restarts, the switch and the retention."""

import time
from collections import defaultdict
from itertools import combinations
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import astuple, replace

from nobleflow.ledger.log import cache, layout, usage
from nobleflow.ledger.rules import apply_operation, describe_receipt
from nobleflow.ledger.service import transactions
from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import LedgerState, get_partition_time
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.keys import NO_LIMITS, KeyLimits
from nobleflow.protocol.prices import StreamPrice
from nobleflow.protocol.usage import SUMMED_DIMENSIONS, USAGE_DIMENSIONS
from tests.integration.ledger.refund_histories import build_attempt
from tests.integration.ledger.services import raise_version, start_log
from tests.integration.ledger.support import build_reserve
from tests.support.integration.ledger_scenarios import read_exported_receipts

with_log = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)
with_sqlite_log = pytest.mark.parametrize("database", ["sqlite-log"], indirect=True)

PRICES = None, StreamPrice(3, 7, 70), StreamPrice(0, 5, 100), StreamPrice(10**6, 0, 1)
KEY_IDS = "free", "budget", "rates"


def generate_operations(random):
    operations = [protocol.CreateWallets(["rich"], 10**11), protocol.CreateWallets(["poor"], 6000)]
    reserves = [build_reserve()]
    for attempt_number in range(900):
        wallet_id, key_id, earlier = (
            random.choice(["rich", "poor"]),
            random.choice(KEY_IDS),
            random.choice(reserves[-6:]),
        )
        age_seconds = random.randrange(8000)
        reserve = build_reserve(
            200,
            wallet_id=wallet_id,
            age_seconds=age_seconds,
            key_id=key_id,
            model=random.choice("mn"),
            user=random.choice([None, "u", "v\0é"]),
            price=random.choice(PRICES),
            prompt_token_count=random.randrange(50),
            is_extendable=random.random() < 0.5,
            allows_partial=random.random() < 0.3,
            keyless_attempt=build_attempt(random.choice([0, 0, 0, 0, 1]), digest=key_id.encode().ljust(16)),
        )
        reserve.created_at = int.from_bytes(decode_receipt(reserve.receipt)[:4])
        token_count = random.randrange(60)
        limits = KeyLimits(budget=8 * attempt_number) if key_id == "budget" else KeyLimits(6, 2000, models=("m",))
        weighted_operations = [
            (30, reserve),
            (40, protocol.Settle(earlier.receipt, token_count, "w", token_count // 2, is_undelivered=token_count < 6)),
            (
                10,
                protocol.ExtendReservation(
                    earlier.receipt, earlier.wallet_id, random.randrange(200), bool(token_count % 2)
                ),
            ),
            (4, protocol.RefundReceipt(earlier.wallet_id, earlier.receipt)),
            (2, protocol.WithdrawReservation(earlier.receipt, earlier.wallet_id)),
            (1, protocol.ReleaseReceipt(earlier.receipt, earlier.wallet_id)),
            (6 * (key_id != "free"), protocol.SetKeyLimits(wallet_id, key_id, limits, attempt_number)),
            (2, protocol.CreateKey(wallet_id, key_id)),
            (4, protocol.FindKey(wallet_id, key_id)),
            (4, protocol.GetWallets([wallet_id], [(wallet_id, key_id)])),
            (8, random.choice(operations)),
        ]
        weights, choices = zip(*weighted_operations, strict=True)
        operations += random.choices(choices, weights)
        reserves += [reserve] * (operations[-1] is reserve)
    return operations + [protocol.Settle(reserve.receipt, 0, None, 0) for reserve in reserves]


def sum_receipts(receipts, dimensions):
    groups = defaultdict(list)
    for row in receipts:
        values = row.created_at // 3600 * 3600, row.wallet_id, row.key_id, row.user, row.model
        group = tuple(
            value if name in dimensions else None for name, value in zip(USAGE_DIMENSIONS, values, strict=True)
        )
        groups[group].append((1, row.prompt_token_count, row.token_count, row.charged, row.refunded, row.paid_amount))
    return {(*group, *map(sum, zip(*rows, strict=True))) for group, rows in groups.items()}


async def read_usage(service, operation):
    """Return the rows of all pages, and the total, which each page must have."""
    pages = [await service.scan(operation)]
    while pages[-1].next_group:
        pages.append(await service.scan(replace(operation, after=pages[-1].next_group)))
    assert all(page.total == pages[0].total and len(page.rows) <= operation.limit for page in pages)
    rows = [astuple(row) for page in pages for row in page.rows]
    assert len(set(rows)) == len(rows)
    return set(rows), astuple(pages[0].total)


@with_log
async def test_random_history_gives_the_answers_and_the_usage_of_a_ledger_in_memory(
    database, start_service, tmp_path, monkeypatch
):
    now, random = time.time(), Random(0)
    monkeypatch.setattr(transactions, "time", SimpleNamespace(time=lambda: now))
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 5000)
    monkeypatch.setattr(cache, "MAX_CLEAN_ROWS", 100)
    service, state = (
        await start_log(start_service, database),
        LedgerState(receipt_time=now, unix_time=now, has_log=True),
    )
    operations = generate_operations(random)
    while operations:
        batch_size = random.choice([1, 10, 40])
        batch, operations = operations[:batch_size], operations[batch_size:]
        if random.random() < 0.1:
            service = start_service(database)
            assert (await service.scan(protocol.Audit())).violations == []
        assert await service.commit(*batch) == [apply_operation(state, operation) for operation in batch]

    statuses = {record.state for record in state.receipts.values()}
    assert statuses >= {"budget_exceeded", "insufficient_balance", "model_not_allowed", "request_rate_limit"}
    receipts = [describe_receipt(state, record) for record in state.receipts.values() if record.state == "settled"]
    for dimensions in (), *combinations(USAGE_DIMENSIONS, 1), USAGE_DIMENSIONS:
        rows, total = await read_usage(service, protocol.GetUsage(0, group_by=dimensions, limit=9))
        assert (rows, {total}) == (sum_receipts(receipts, dimensions), sum_receipts(receipts, ()))
    since, until = int(now) - 6000, int(now) - 1000
    for filters in {"wallet_id": "poor"}, {"key_id": "budget", "model": "n"}, {"user": "v\0é"}:
        rows, _ = await read_usage(service, protocol.GetUsage(since, until, **filters))
        selected = [row for row in receipts if all(getattr(row, name) == value for name, value in filters.items())]
        assert (
            rows
            == sum_receipts([row for row in selected if since <= row.created_at < until], USAGE_DIMENSIONS)
            != set()
        )
    for start, end in [(since, until), (since, since + 30), (since // 60 * 60, until // 60 * 60), (since, 2**32 - 1)]:
        rows, _ = await read_usage(service, protocol.GetUsage(start, end, model="m", group_by=SUMMED_DIMENSIONS))
        selected = [row for row in receipts if row.model == "m" and start <= row.created_at < end]
        assert rows == sum_receipts(selected, SUMMED_DIMENSIONS)
    keys = (await service.scan(protocol.ListKeys())).keys
    for key in (key for key in keys if key.limits != NO_LIMITS):
        rows = [row for row in receipts if (row.wallet_id, row.key_id) == (key.wallet_id, key.key_id)]
        rows = [row for row in rows if state.receipts[decode_receipt(row.receipt)].is_key_limited]
        assert (key.spent, key.reserved) == (sum(row.charged - row.refunded for row in rows), 0)

    await service.set_totals(expired_before=(expiry_time := get_partition_time(int(now) - 3600)))
    await service.call(delete_expired_partitions, service.storage, tmp_path / "exports")
    exported = {
        row["receipt"]: (row["token_count"], row["charged"]) for row in read_exported_receipts(tmp_path / "exports")
    }
    assert exported == {row.receipt: (row.token_count, row.charged) for row in receipts if row.created_at < expiry_time}
    assert (await service.scan(protocol.Audit())).violations == []
    assert (await service.scan(protocol.ListKeys())).keys == keys
    report = await service.scan(protocol.GetUsage(0, group_by=()))
    assert report.since >= expiry_time
    assert {astuple(report.total)} == sum_receipts([row for row in receipts if row.created_at >= report.since], ())


@with_log
async def test_tables_refuse_prices_and_limits_and_their_receipts_count_in_the_usage_later(database, start_service):
    service = start_service(database)
    old, priced = build_reserve(created_at=int(time.time())), build_reserve(price=StreamPrice(2))
    results = await service.commit(
        protocol.CreateWallets(["alice"], 100),
        priced,
        protocol.CreateKey("alice", "new", KeyLimits(budget=5)),
        old,
        protocol.Settle(old.receipt, 7, "w", 4),
        protocol.RefundReceipt("alice", old.receipt),
    )
    assert (results[1].status, results[2].code) == ("invalid", "invalid")
    assert (await service.scan(protocol.GetUsage(0))).code == "invalid"

    await raise_version(service)
    service = start_service(database)

    repeat, page = await service.commit(priced, protocol.FindKey("alice", "issued-earlier"))
    assert (repeat.status, page.is_known) == ("invalid", True)
    for operation in protocol.GetUsage(0, wallet_id="alice"), protocol.GetUsage(0, group_by=()):
        assert astuple((await service.scan(operation)).total)[5:] == (1, 0, 7, 7, 7, 4)
    assert [wallet.wallet_id for wallet in (await service.scan(protocol.ListWallets())).wallets] == ["alice"]


@with_sqlite_log
async def test_report_of_many_receipts_reads_only_sums_or_is_refused_at_once(database, start_service, monkeypatch):
    service = await start_log(start_service, database)
    reserves = [build_reserve(model=model, created_at=int(time.time())) for model in "mmn"]
    await service.commit(*reserves, *(protocol.Settle(reserve.receipt, 7, "w", 4) for reserve in reserves))
    await service.commit(protocol.RefundReceipt("alice", reserves[0].receipt))
    monkeypatch.setattr(usage, "MAX_DEFAULT_RECEIPTS", 2)
    monkeypatch.setattr(usage, "MAX_RECEIPTS_PER_SECOND", 0.01)
    assert (await service.scan(protocol.GetUsage(0, wallet_id="alice"))).group_by == USAGE_DIMENSIONS
    monkeypatch.delattr(usage, "_add_receipts")

    _, total = await read_usage(service, protocol.GetUsage(0, limit=1, timeout_seconds=100))
    error = await service.scan(protocol.GetUsage(0, group_by=("user",), timeout_seconds=100))

    assert total[5:] == (3, 0, 21, 21, 7, 12)
    assert (await service.scan(protocol.GetUsage(0))).group_by == SUMMED_DIMENSIONS
    assert "receipt_count=3 would exceed timeout_seconds=100" in error.message


@with_sqlite_log
async def test_lists_return_each_wallet_and_key_once(database, start_service):
    service = await start_log(start_service, database)
    wallet_ids = ["alice", *(f"w{index}" for index in range(300))]
    names = [("alice", f"k{index}") for index in range(90)] + [(wallet_id, "k") for wallet_id in wallet_ids]
    await service.commit(protocol.CreateWallets(wallet_ids), *(protocol.CreateKey(*name) for name in names))

    wallets = []
    while page := (await service.scan(protocol.ListWallets(wallets[-1] if wallets else None, 70))).wallets:
        wallets += [wallet.wallet_id for wallet in page]
    assert sorted(wallets) == sorted(wallet_ids)
    for wallet_id in None, "alice":
        keys = []
        while page := (await service.scan(protocol.ListKeys(wallet_id, keys[-1] if keys else None, 40))).keys:
            keys += [(key.wallet_id, key.key_id) for key in page]
        assert sorted(keys) == sorted(name for name in names if wallet_id in (None, name[0]))


@with_sqlite_log
async def test_refund_budget_covers_as_many_tokens_at_a_high_price(database, start_service):
    service = await start_log(start_service, database)
    reserves = [build_reserve(2000, price=StreamPrice(100)) for _ in range(3)]
    for reserve in reserves:
        await service.commit(reserve, protocol.Settle(reserve.receipt, 2000, "w", 2000, is_undelivered=True))

    (page,) = await service.commit(protocol.GetReceipts([reserve.receipt for reserve in reserves]))

    assert [row.refunded for row in page.receipts] == [200_000, 200_000, 4096 * 100 + 10**6 // 50 - 400_000]
    assert (await service.scan(protocol.Audit())).violations == []


@with_sqlite_log
async def test_settlement_succeeds_if_a_restore_has_lost_its_extension(database, start_service):
    service = await start_log(start_service, database)
    reserve = build_reserve(2000, wallet_id="small", is_extendable=True, price=StreamPrice(2, 10))
    _, result = await service.commit(protocol.CreateWallets(["small"], 810), reserve)
    assert (result.reserved, result.max_tokens) == (210, 400)

    results = await service.commit(*(protocol.Settle(reserve.receipt, count, None, 0) for count in (401, 400)))

    assert [result.status for result in results] == ["conflict", "settled"]
    assert (await service.commit(protocol.GetWallets(["small"])))[0].wallets[0].balance == 0


@with_sqlite_log
async def test_self_dealing_is_found_at_a_low_share(database, start_service):
    service = await start_log(start_service, database)
    for worker_id, token_count in [("own", 600), ("other", 50)] * 3:
        reserve = build_reserve(600, price=StreamPrice(10, 0, 20))
        await service.commit(reserve, protocol.Settle(reserve.receipt, token_count, worker_id, token_count))

    pairs = (await service.scan(protocol.ListSelfDealing(0, 1))).pairs

    assert [(pair.worker_id, pair.paid, pair.other_charged) for pair in pairs] == [("own", 3600, 1500)]


@with_sqlite_log
async def test_audit_finds_a_charge_that_differs_from_its_price_and_a_wrong_key_account(database, start_service):
    service = await start_log(start_service, database)
    reserve = build_reserve(price=StreamPrice(2))
    limits = protocol.SetKeyLimits("alice", "key", KeyLimits(budget=99))
    await service.commit(limits, reserve, protocol.Settle(reserve.receipt, 5, None, 0))

    def change_rows(transaction):
        for locations, decode, changes in (
            (layout.locate_receipts([decode_receipt(reserve.receipt)]), layout.decode_record, {"token_count": 4}),
            (layout.locate_api_keys([("alice", "key")]), layout.decode_api_key, {"charged": 9}),
        ):
            (value,) = yield from transaction.read_values(locations)
            transaction.batch.puts.add_rows(locations, [layout.encode_row(replace(decode(value), **changes))])

    await service.storage.run_steps(change_rows)

    assert (await service.scan(protocol.Audit())).violations == [
        "wallet_id=alice.key: balance differs by +1 from its transfers and receipts",
        f"receipt={reserve.receipt}: charged=10 differs from its price of 8",
    ]
