"""The rules, through the real client and service, on both storage adapters."""

import asyncio
import time

import pytest

from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.log.layout import locate_receipts
from nobleflow.ledger.rules import collect_keys
from nobleflow.protocol.identifiers import MAX_STREAMS_PER_SEGMENT, get_segment_time, parse_receipt
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    MAX_CREDITS,
    Audit,
    CloseIdempotencyKey,
    CreateWallets,
    Deposit,
    FindDeletions,
    FindIdempotencyKey,
    GetWallets,
    ListDeletions,
    ListReceipts,
    ListSelfDealing,
    ReceiptInfo,
    RecordDeletion,
    ReleaseSegment,
    ReserveResult,
    RevokeKey,
    SetConcurrencyLimit,
    Settle,
    WithdrawReservation,
)
from tests.integration.ledger.support import build_reserve, create_segment_id


async def get_amounts(ledger, wallet_id="alice"):
    (wallet,) = await ledger.get_wallets([wallet_id])
    return wallet.balance, wallet.reserved


async def test_settlement_charges_releases_and_pays_exactly_once(ledger):
    reserve = build_reserve(60, model="model", created_at=1234)
    assert await ledger.execute(reserve) == ReserveResult("reserved", 60)
    assert await get_amounts(ledger) == (100, 60)

    for _ in range(2):
        assert (await ledger.execute(Settle(reserve.receipt, 25, "worker", 15, None, "stop"))).status == "settled"
        assert await ledger.execute(reserve) == ReserveResult("reserved", 60)

    assert await get_amounts(ledger) == (75, 0)
    assert await ledger.get_earnings(["worker", "other"]) == [15, 0]
    expected = ReceiptInfo(
        reserve.receipt, "alice", "settled", 60, 25, "worker", 15, 1234, "model", "key", "stop", 25, 0
    )
    assert await ledger.get_receipts([reserve.receipt, build_reserve().receipt]) == [expected, None]
    report = await ledger.execute(Audit())
    assert (report.deposits, report.balances, report.worker_earnings, report.operator_revenue) == (100, 75, 15, 10)
    assert report.violations == []


async def test_conflicting_settlements_move_no_credits(ledger):
    settled, unsettled, refused = build_reserve(10), build_reserve(10), build_reserve(1000)
    await asyncio.gather(*map(ledger.execute, (settled, unsettled, refused)))
    await ledger.execute(Settle(settled.receipt, 5, "worker", 5))

    for settle in (
        Settle(settled.receipt, 6, "worker", 5),
        Settle(settled.receipt, 5, "other", 5),
        Settle(unsettled.receipt, 11, None, 0),
        Settle(unsettled.receipt, 5, "worker", 6),
        Settle(unsettled.receipt, 5, None, 5),
        Settle(refused.receipt, 0, None, 0),
        Settle(build_reserve().receipt, 0, None, 0),
    ):
        assert (await ledger.execute(settle)).status == "conflict"
    assert await get_amounts(ledger) == (95, 10)
    assert await ledger.get_earnings(["worker", "other"]) == [5, 0]


async def test_concurrent_reservations_never_overdraw_a_wallet(ledger):
    results = await asyncio.gather(*(ledger.execute(build_reserve(30)) for _ in range(200)))
    assert sorted(result.status for result in results) == ["insufficient_balance"] * 197 + ["reserved"] * 3
    assert await ledger.execute(build_reserve(30, allows_partial=True)) == ReserveResult("reserved", 10)
    assert (await ledger.execute(build_reserve(30, allows_partial=True))).status == "insufficient_balance"
    assert await get_amounts(ledger) == (100, 100)


@pytest.mark.parametrize("is_one_batch", [False, True])
async def test_withdrawal_frees_the_credits_and_the_key(ledger, is_one_batch):
    first, retry = (build_reserve(100, idempotency_key="key") for _ in range(2))
    withdrawal = WithdrawReservation(first.receipt, "alice")
    operations = [first, withdrawal, retry, withdrawal, first]
    if is_one_batch:
        results = await asyncio.gather(*map(ledger.execute, operations))
    else:
        results = [await ledger.execute(operation) for operation in operations]

    assert [result.status for result in results] == ["reserved", "withdrawn", "reserved", "withdrawn", "withdrawn"]
    assert (await ledger.execute(FindIdempotencyKey("alice", "key", b"hash"))).earlier_receipt == retry.receipt
    assert await ledger.get_receipts([first.receipt]) == [None]
    assert await get_amounts(ledger) == (100, 100)
    assert (await ledger.execute(Audit())).violations == []


async def test_withdrawal_refuses_a_delayed_reservation_and_leaves_a_settlement(ledger):
    delayed, settled = build_reserve(10), build_reserve(10)
    await ledger.execute(settled)
    await ledger.execute(Settle(settled.receipt, 5, None, 0))

    assert (await ledger.execute(WithdrawReservation(settled.receipt, "alice"))).status == "invalid"
    assert (await ledger.execute(WithdrawReservation(delayed.receipt, "alice"))).status == "withdrawn"
    assert (await ledger.execute(delayed)).status == "withdrawn"
    assert await get_amounts(ledger) == (95, 0)


async def test_refusal_stays_after_its_cause_is_gone(ledger):
    too_large, unknown_wallet = build_reserve(101), build_reserve(wallet_id="bob")
    for _ in range(2):
        assert (await ledger.execute(too_large)).status == "insufficient_balance"
        assert (await ledger.execute(unknown_wallet)).status == "unauthorized"
        await ledger.execute(Deposit("alice", "payment", 1000))
        await ledger.create_wallets(["bob"], 1000)
    assert await ledger.get_receipts([too_large.receipt]) == [None]


async def test_idempotency_key_is_per_wallet_and_bound_only_by_success(ledger):
    key = "any text: \0 ' \" \U0001f30a"
    await ledger.create_wallets(["bob"], 100)
    assert (await ledger.execute(build_reserve(101, idempotency_key=key))).status == "insufficient_balance"
    assert (await ledger.execute(FindIdempotencyKey("alice", key, b"hash"))).status == "unknown_key"
    first = build_reserve(100, idempotency_key=key)
    assert (await ledger.execute(first)).status == "reserved"

    duplicate = ReserveResult("duplicate", 0, first.receipt)
    assert await ledger.execute(build_reserve(100, idempotency_key=key)) == duplicate
    assert await ledger.execute(FindIdempotencyKey("alice", key, b"hash")) == duplicate
    assert (await ledger.execute(FindIdempotencyKey("alice", key, b"other"))).status == "idempotency_conflict"
    other_request = build_reserve(idempotency_key=key, request_hash=b"other")
    assert (await ledger.execute(other_request)).status == "idempotency_conflict"
    assert (await ledger.execute(build_reserve(wallet_id="bob", idempotency_key=key))).status == "reserved"


@pytest.mark.parametrize("is_one_batch", [False, True])
async def test_closed_key_starts_no_stream(ledger, is_one_batch):
    await ledger.create_wallets(["bob"], 100)
    close = CloseIdempotencyKey("alice", "k", int(time.time()))
    expected_statuses = [
        (close, "unknown_key"),
        (build_reserve(idempotency_key="k"), "idempotency_conflict"),
        (build_reserve(idempotency_key="k", replaces_idempotency_key=True), "idempotency_conflict"),
        (close, "unknown_key"),
        (build_reserve(idempotency_key="k", wallet_id="bob"), "reserved"),
        (CloseIdempotencyKey("unknown", "k", close.closed_at), "unknown_key"),
    ]
    operations, statuses = zip(*expected_statuses, strict=True)
    if is_one_batch:
        results = await asyncio.gather(*map(ledger.execute, operations))
    else:
        results = [await ledger.execute(operation) for operation in operations]

    assert tuple(result.status for result in results) == statuses
    assert await get_amounts(ledger) == (100, 0)
    assert (await ledger.execute(Audit())).violations == []


async def test_closed_key_names_its_stream_to_reports_only_and_outlasts_a_withdrawal(ledger):
    first = build_reserve(idempotency_key="k")
    await ledger.execute(first)
    duplicate = ReserveResult("duplicate", 0, first.receipt)

    for delay_seconds in (0, 0, 1):
        assert await ledger.execute(CloseIdempotencyKey("alice", "k", int(time.time()) + delay_seconds)) == duplicate

    await ledger.execute(WithdrawReservation(first.receipt, "alice"))
    for operation in (build_reserve(idempotency_key="k"), FindIdempotencyKey("alice", "k", b"hash")):
        assert (await ledger.execute(operation)).status == "idempotency_conflict"
    assert await get_amounts(ledger) == (100, 0)


def test_closed_keys_of_one_second_share_a_page_of_the_log():
    keys = collect_keys(CloseIdempotencyKey(f"wallet-{index % 7}", f"key-{index}", 1000) for index in range(500))
    assert (len(keys.receipts), len(set(locate_receipts(keys.receipts).names))) == (500, 1)


async def test_closed_keys_of_one_second_stay_distinct(ledger, monkeypatch):
    monkeypatch.setattr("nobleflow.ledger.wallets.idempotency_rules.UNKNOWN_CLOSE_BURST", 600)
    closed_at, keys = int(time.time()), [f"key-{index}" for index in range(1200)]
    await asyncio.gather(*(ledger.execute(CloseIdempotencyKey("alice", key, closed_at)) for key in keys[:600]))
    results = await asyncio.gather(*(ledger.execute(FindIdempotencyKey("alice", key, b"hash")) for key in keys))
    assert [result.status for result in results] == ["idempotency_conflict"] * 600 + ["unknown_key"] * 600


async def test_closed_key_expires_like_any_other(ledger, database):
    await ledger.execute(CloseIdempotencyKey("alice", "k", int(time.time())))
    await database.advance_running_time(3600)
    assert (await ledger.execute(build_reserve(idempotency_key="k"))).status == "idempotency_conflict"

    await database.advance_running_time(3700)
    assert (await ledger.execute(build_reserve(idempotency_key="k"))).status == "reserved"


async def test_repeated_reservations_neither_follow_nor_undo_a_rebinding(ledger):
    first = build_reserve(idempotency_key="k", replaces_idempotency_key=True)
    retry = build_reserve(idempotency_key="k")
    # The later request comes through an older segment, so its receipt sorts first.
    second = build_reserve(idempotency_key="k", replaces_idempotency_key=True, age_seconds=20)
    for _ in range(2):
        assert await ledger.execute(first) == ReserveResult("reserved", 10)
        assert await ledger.execute(retry) == ReserveResult("duplicate", 0, first.receipt)
        assert await ledger.execute(second) == ReserveResult("reserved", 10)
    await ledger.execute(first)
    assert (await ledger.execute(build_reserve(idempotency_key="k"))).earlier_receipt == second.receipt
    assert await get_amounts(ledger) == (100, 20)


@pytest.mark.parametrize("clock_error_seconds", [0, 7200, -7200, 400 * 86400, -400 * 86400])
async def test_idempotency_key_lives_for_an_hour_of_running_time(ledger, database, clock_error_seconds):
    await ledger.execute(build_reserve(idempotency_key="k", age_seconds=clock_error_seconds))
    await database.advance_running_time(3600)
    for age_seconds in (-86400, 86400):
        assert (await ledger.execute(build_reserve(idempotency_key="k", age_seconds=age_seconds))).status == "duplicate"
    assert (await ledger.execute(FindIdempotencyKey("alice", "k", b"hash"))).status == "duplicate"

    await database.advance_running_time(3700)
    assert (await ledger.execute(build_reserve(idempotency_key="k"))).status == "reserved"


async def test_concurrency_limit_counts_open_reservations(ledger):
    await ledger.execute(SetConcurrencyLimit("alice", 1))
    first = build_reserve(idempotency_key="k")
    await ledger.execute(first)
    assert (await ledger.execute(build_reserve())).status == "concurrency_limit"
    assert (await ledger.execute(build_reserve(idempotency_key="k"))).status == "duplicate"
    await ledger.execute(Settle(first.receipt, 1, None, 0))
    assert (await ledger.execute(build_reserve())).status == "reserved"
    await ledger.execute(SetConcurrencyLimit("alice", None))
    assert (await ledger.execute(build_reserve())).status == "reserved"


async def test_revoked_key_reserves_nothing_new_but_still_settles(ledger):
    earlier = build_reserve()
    await ledger.execute(earlier)
    await ledger.execute(RevokeKey("alice", "key"))
    assert (await ledger.execute(build_reserve())).status == "unauthorized"
    assert (await ledger.execute(build_reserve(key_id="other"))).status == "reserved"
    assert (await ledger.execute(earlier)).status == "reserved"
    assert (await ledger.execute(Settle(earlier.receipt, 10, None, 0))).status == "settled"


async def test_deposits_and_wallet_creation_are_idempotent(ledger):
    for _ in range(2):
        assert (await ledger.execute(Deposit("alice", "payment", 50))).balance == 150
        await ledger.create_wallets(["alice", "bob", "bob"], 7)
    with pytest.raises(LedgerError, match="has amount=50, not 51"):
        await ledger.execute(Deposit("alice", "payment", 51))
    assert (await ledger.execute(Deposit("bob", "payment", 1))).balance == 8
    assert (await ledger.execute(Audit())).deposits == 158


async def test_invalid_operations_fail_alone(ledger):
    invalid_operations = [
        Deposit("alice", "overflow", MAX_CREDITS),
        Deposit("alice", "overflow", 2**63),
        Deposit("alice", "overflow", 2**64),
        Deposit("alice", "negative", -1),
        Deposit("alice", "nul\0", 1),
        CreateWallets(["x", "y"], MAX_CREDITS // 2),
        CreateWallets(["line\n"]),
        CreateWallets(["'; DROP TABLE wallets; --"]),
        GetWallets(["alice"] * (MAX_BULK_ITEMS + 1)),
        build_reserve(0),
        build_reserve(2**31),
        build_reserve(idempotency_key="\ud800"),
        Settle("nf_short", 1, None, 0),
        Settle(build_reserve().receipt, -1, None, 0),
        ListReceipts(limit=0),
    ]
    operations = [*invalid_operations, Deposit("nobody", "payment", 1), build_reserve(10)]
    *errors, missing, valid = await asyncio.gather(*map(ledger.execute, operations), return_exceptions=True)
    assert [error.code for error in errors] == ["invalid"] * len(invalid_operations)
    assert (missing.code, valid.status) == ("not_found", "reserved")
    report = await ledger.execute(Audit())
    assert (report.wallet_count, report.deposits, report.reserved, report.violations) == (1, 100, 10, [])


async def test_deletion_is_recorded_for_its_receipt_only(ledger):
    deleted, kept = build_reserve().receipt, build_reserve().receipt
    for _ in range(2):
        assert (await ledger.execute(RecordDeletion(*parse_receipt(deleted)))).count == 1
    assert (await ledger.execute(FindDeletions([deleted, kept]))).receipts == [deleted]


async def test_deletions_are_listed_for_their_segment_only(ledger):
    prefix = create_segment_id()[:-1]
    expected_indexes = {
        prefix + b"\x01": [0, 7, MAX_STREAMS_PER_SEGMENT - 1],
        prefix + b"\x02": [],
        prefix + b"\x03": [0],
    }
    for segment_id, indexes in expected_indexes.items():
        for index in indexes:
            await ledger.execute(RecordDeletion(segment_id, index))
    results = await asyncio.gather(*(ledger.execute(ListDeletions(segment_id)) for segment_id in expected_indexes))
    assert [result.stream_indexes for result in results] == list(expected_indexes.values())


async def test_released_segment_frees_its_reservations_and_refuses_late_ones(ledger):
    segment_id = create_segment_id()
    settled, *unsettled, late = (build_reserve(segment_id=segment_id) for _ in range(4))
    await asyncio.gather(*map(ledger.execute, (settled, *unsettled, build_reserve(7))))
    await ledger.execute(Settle(settled.receipt, 4, None, 0))

    assert (await ledger.execute(ReleaseSegment(segment_id))).count == 2
    assert (await ledger.execute(ReleaseSegment(segment_id))).count == 0
    assert (await ledger.execute(late)).status == "too_old"
    assert (await ledger.execute(unsettled[0])).status == "reserved"
    assert await get_amounts(ledger) == (96, 7)
    assert (await ledger.execute(Audit())).violations == []


async def test_receipts_are_listed_in_pages_newest_first(ledger):
    await ledger.create_wallets(["bob"], 100)
    reserves = [build_reserve(age_seconds=hours * 3600) for hours in range(5)]
    await asyncio.gather(*map(ledger.execute, [*reserves, build_reserve(101), build_reserve(wallet_id="bob")]))
    await ledger.execute(Settle(reserves[1].receipt, 1, None, 0))

    async def list_receipts(**fields):
        return [info.receipt for info in (await ledger.execute(ListReceipts(**fields))).receipts]

    receipts = [reserve.receipt for reserve in reserves]
    assert await list_receipts(wallet_id="alice", limit=3) == receipts[:3]
    assert await list_receipts(wallet_id="alice", before=receipts[2]) == receipts[3:]
    assert await list_receipts(wallet_id="alice", only_open=True) == [receipts[0], *receipts[2:]]
    assert len(await list_receipts()) == 6


async def test_bulk_calls_span_several_operations(ledger):
    wallet_ids = [f"wallet-{index}" for index in range(2 * MAX_BULK_ITEMS + 1)]
    await ledger.create_wallets(wallet_ids, 3)
    *wallets, missing = await ledger.get_wallets([*wallet_ids, "missing"])
    assert [(wallet.wallet_id, wallet.balance) for wallet in wallets] == [(wallet_id, 3) for wallet_id in wallet_ids]
    assert missing is None


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("UPDATE wallets SET balance = balance - 1", "wallet_id=alice: balance differs by -1"),
        ("UPDATE wallets SET reserved = 1", "wallet_id=alice: reserved differs by +1"),
        ("UPDATE earnings SET earned = 9", "worker_id=worker: earned differs by +6"),
        ("DELETE FROM receipts", "wallet_id=alice: balance differs by -5"),
        ("DELETE FROM transfers", "wallet_id=alice: deposited differs by +100"),
        ("UPDATE totals SET operator_revenue = 0", "deposits=100 differs from balances=95 + earnings=3 + revenue=0"),
    ],
)
async def test_audit_reports_altered_rows(ledger, database, sql, expected):
    reserve = build_reserve()
    await ledger.execute(reserve)
    await ledger.execute(Settle(reserve.receipt, 5, "worker", 3))
    await database.change_rows(sql)
    assert (await ledger.execute(Audit())).violations[0].startswith(expected)


async def test_constraint_stops_only_the_operation_on_a_damaged_wallet(ledger, database):
    await ledger.create_wallets(["bob"], 100)
    reserve = build_reserve(50)
    await ledger.execute(reserve)
    await database.change_rows("UPDATE wallets SET balance = 1, reserved = 0 WHERE wallet_id = 'alice'")

    operations = [build_reserve(wallet_id="bob"), Settle(reserve.receipt, 50, None, 0), Deposit("bob", "payment", 1)]
    _, error, _ = await asyncio.gather(*map(ledger.execute, operations), return_exceptions=True)
    assert error.code == "conflict"
    assert (await get_amounts(ledger), await get_amounts(ledger, "bob")) == ((1, 0), (101, 10))


async def test_lists_filter_and_order_by_the_creation_of_the_receipt_and_not_of_its_segment(ledger):
    segment_ids = [create_segment_id(age_seconds) for age_seconds in (50, 30, 40)]
    start_time = get_segment_time(segment_ids[1])
    reserves = [
        build_reserve(segment_id=segment_ids[index % 3], created_at=start_time + index) for index in range(1, 8)
    ]
    for reserve in reserves:
        await ledger.execute(reserve)
        await ledger.execute(Settle(reserve.receipt, 1, "worker", 1))

    receipts = [None]
    while page := (await ledger.execute(ListReceipts(before=receipts[-1], limit=2, since=start_time + 3))).receipts:
        receipts += [info.receipt for info in page]
    assert receipts[1:] == [reserve.receipt for reserve in reversed(reserves[2:])]
    (pair,) = (await ledger.execute(ListSelfDealing(start_time + 3, 1))).pairs
    assert pair.paid == 5
