"""Refunds, payouts and clawbacks apply once and conserve credits. Reports show where credits went."""

import asyncio
import time
from contextlib import closing
from random import Random

import pytest

from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.rules import apply_operation, collect_keys
from nobleflow.ledger.service import scans
from nobleflow.ledger.storage.interface import Query
from nobleflow.protocol.ledger import (
    Audit,
    Deposit,
    FindFinishedReceipts,
    ListReceipts,
    ListRevocations,
    ListSelfDealing,
    ListTransfers,
    ListWorkerAccounts,
    Refund,
    RefundReceipt,
    ReissueCredential,
    ReleaseReceipt,
    RevokeWorker,
    SelfDealingPair,
    Settle,
    WithdrawEarnings,
    WorkerAccount,
)
from tests.integration.ledger.support import build_reserve, run_ledger


async def settle_stream(ledger, token_count, worker_id, end_reason="stop", replaced_ids=(), **fields):
    reserve = build_reserve(max(token_count, 1), **fields)
    await ledger.execute(reserve)
    settle = Settle(reserve.receipt, token_count, worker_id, token_count, reserve.wallet_id, end_reason, replaced_ids)
    for _ in range(2):
        assert (await ledger.execute(settle)).status == "settled"
    return reserve.receipt


async def get_error_code(ledger, operation):
    with pytest.raises(LedgerError) as error:
        await ledger.execute(operation)
    return error.value.code


async def test_each_transfer_applies_once_and_the_audit_accounts_for_it(ledger):
    receipt = await settle_stream(ledger, 40, "worker")
    for _ in range(2):
        await ledger.execute(Refund("alice", "same-id", 25))
        wallet = await ledger.execute(RefundReceipt("alice", receipt))
        await ledger.execute(WithdrawEarnings("payout", "worker", "same-id", 30))
        result = await ledger.execute(WithdrawEarnings("clawback", "worker", "same-id", 7))
        assert (wallet.balance, result.accounts) == (75, [WorkerAccount("worker", 40, 30, 7, 3)])

    assert await get_error_code(ledger, Refund("alice", "same-id", 26)) == "conflict"
    assert await get_error_code(ledger, WithdrawEarnings("payout", "worker", "same-id", 1)) == "conflict"
    report = await ledger.execute(Audit())
    assert (report.deposits, report.balances, report.worker_earnings) == (100, 75, 3)
    assert (report.operator_revenue, report.refunds, report.payouts, report.violations) == (7 - 40, 25, 30, [])


async def test_refused_transfer_changes_nothing_and_a_debit_stays_refused(ledger):
    await ledger.create_wallets(["bob"], 1)
    await ledger.execute(reserve := build_reserve(60))
    refusals = [
        (Refund("alice", "refund", 41), "insufficient_balance"),
        (Refund("nobody", "refund", 1), "not_found"),
        (RefundReceipt("alice", reserve.receipt), "conflict"),
        (RefundReceipt("bob", reserve.receipt), "not_found"),
        (RefundReceipt("alice", build_reserve().receipt), "not_found"),
        (WithdrawEarnings("payout", "worker", "payout", 10), "insufficient_balance"),
        (WithdrawEarnings("deposit", "worker", "payout", 10), "invalid"),
    ]
    for operation, expected_code in refusals:
        assert await get_error_code(ledger, operation) == expected_code, operation

    await ledger.execute(Settle(reserve.receipt, 10, "worker", 10))
    for debit in (Refund("alice", "refund", 41), WithdrawEarnings("payout", "worker", "payout", 10)):
        assert await get_error_code(ledger, debit) == "insufficient_balance"
    assert (await ledger.execute(Refund("alice", "new-id", 41))).balance == 49
    assert (await ledger.execute(WithdrawEarnings("payout", "worker", "payout", 9))).accounts[0].balance == 1
    assert (await ledger.execute(RefundReceipt("alice", reserve.receipt))).balance == 59


async def test_two_services_never_pay_out_more_than_was_earned(ledger, database, allocate_port):
    await settle_stream(ledger, 50, "worker")

    async def request_payouts(client, prefix):
        for index in range(10):
            payout = client.execute(WithdrawEarnings("payout", "worker", f"{prefix}{index}", 7))
            await asyncio.gather(payout, return_exceptions=True)

    async with run_ledger(database.create_storage(), allocate_port()) as other:
        await asyncio.gather(request_payouts(ledger, "a"), request_payouts(other, "b"))
    report = await ledger.execute(Audit())
    assert (report.payouts, report.worker_earnings, report.violations) == (49, 1, [])


@pytest.mark.parametrize(
    ("sql", "expected_violation"),
    [
        ("DELETE FROM transfers WHERE kind = 'payout'", "paid_out differs by +30"),
        ("DELETE FROM transfers WHERE kind = 'refund'", "balance differs by -25"),
        ("UPDATE withdrawals SET clawed_back = 1", "clawed_back differs by +1"),
        ("UPDATE withdrawals SET paid_out = 41", "more was withdrawn than earned"),
    ],
)
async def test_audit_names_an_edited_transfer(ledger, database, sql, expected_violation):
    await settle_stream(ledger, 40, "worker")
    await ledger.execute(Refund("alice", "refund", 25))
    await ledger.execute(WithdrawEarnings("payout", "worker", "payout", 30))
    await database.change_rows(sql)
    assert expected_violation in "\n".join((await ledger.execute(Audit())).violations)


async def test_transfers_are_listed_newest_first_by_account_and_kind(ledger):
    checkout_id = "cs_live_" + "a" * 58
    await ledger.create_wallets(["bob"], 5)
    await ledger.execute(Deposit("alice", checkout_id, 50))
    await ledger.execute(Refund("alice", "re_1", 20))

    first_page = (await ledger.execute(ListTransfers(limit=3))).transfers
    second_page = (await ledger.execute(ListTransfers(before=first_page[-1].sequence))).transfers
    assert [(row.kind, row.account_id, row.amount) for row in first_page + second_page] == [
        ("refund", "alice", 20),
        ("deposit", "alice", 50),
        ("deposit", "bob", 5),
        ("deposit", "alice", 100),
    ]
    deposits = (await ledger.execute(ListTransfers("alice", "deposit"))).transfers
    assert [row.transfer_id for row in deposits] == [checkout_id, "(initial)"]
    assert deposits[0].created_at == pytest.approx(time.time(), abs=600)


async def test_workers_are_listed_with_their_handoffs_and_receipts(ledger):
    old_receipt = await settle_stream(ledger, 5, "b", age_seconds=7200)
    new_receipt = await settle_stream(ledger, 7, "b", replaced_ids=("a", "B", "a"))
    await ledger.execute(WithdrawEarnings("payout", "b", "payout", 2))

    expected = [
        WorkerAccount("B", handoff_count=1),
        WorkerAccount("a", handoff_count=2),
        WorkerAccount("b", 12, 2, 0, 10),
    ]
    assert (await ledger.execute(ListWorkerAccounts())).accounts == expected
    assert (await ledger.execute(ListWorkerAccounts("B", 1))).accounts == expected[1:2]
    assert await ledger.get_worker_accounts(["B", "a", "b"]) == expected
    for operation, expected_receipts in [
        (ListReceipts(worker_id="b"), [new_receipt, old_receipt]),
        (ListReceipts(worker_id="b", since=int(time.time()) - 3600), [new_receipt]),
        (ListReceipts(worker_id="a"), []),
    ]:
        assert [row.receipt for row in (await ledger.execute(operation)).receipts] == expected_receipts


async def test_only_wallets_that_steer_credits_are_reported(ledger):
    random = Random(1)
    await ledger.create_wallets(["cancels", "stops", "honest", "impatient", "local"], 10**6)
    streams = [("cancels", 25_000, "own", "length"), ("stops", 6000, "own", "stop")]
    streams += [("local", 1000, "own", "length")] * 10 + [("local", 1000, "w0", "length")]
    for index in range(7):
        streams += [("cancels", 1, f"w{index}", "cancelled"), ("stops", 3, f"w{index}", "stop")]
    for _ in range(100):
        streams.append(("honest", int(random.expovariate(1 / 600)), f"w{random.randrange(8)}", "stop"))
        streams.append(("impatient", random.randrange(1000), f"w{random.randrange(8)}", "cancelled"))
    await asyncio.gather(*(settle_stream(ledger, *fields, wallet_id=wallet_id) for wallet_id, *fields in streams))

    assert (await ledger.execute(ListSelfDealing(0, 5000))).pairs == [
        SelfDealingPair("cancels", "own", 25_000, 1, 0, 7, 7, 7),
        SelfDealingPair("local", "own", 10_000, 10, 0, 1000, 1, 0),
        SelfDealingPair("stops", "own", 6000, 1, 0, 21, 7, 0),
    ]
    assert (await ledger.execute(ListSelfDealing(int(time.time()) + 60, 1))).pairs == []


async def test_reissues_are_logged_once_in_order_and_not_for_a_revoked_worker(ledger):
    for credential_id in ("z", "a", "z"):
        await ledger.execute(ReissueCredential("worker", credential_id))
    await ledger.execute(RevokeWorker("worker"))
    assert await get_error_code(ledger, ReissueCredential("worker", "b")) == "conflict"
    assert (await ledger.execute(ListRevocations())).reissues == [("worker", "z"), ("worker", "a")]


async def test_endless_searches_do_not_delay_revocations_and_end_at_their_timeout(ledger, monkeypatch):
    sql = "WITH RECURSIVE numbers AS (SELECT 1 AS n UNION ALL SELECT n FROM numbers) SELECT count(*) FROM numbers"
    with monkeypatch.context() as patch:
        patch.setattr(scans, "build_filtered_query", lambda *_: Query(sql))
        searches = [asyncio.create_task(get_error_code(ledger, ListReceipts(timeout_seconds=3))) for _ in range(8)]
        await ledger.execute(RevokeWorker("worker"))
        assert (await ledger.execute(ListRevocations())).worker_ids == ["worker"]
        assert not any(search.done() for search in searches)
        assert await asyncio.gather(*searches) == ["invalid"] * 8
    assert (await ledger.execute(ListReceipts())).receipts == []


async def test_refund_for_an_unknown_wallet_keeps_its_first_answer(ledger):
    refund = Refund("bob", "refund", 5)
    assert [await get_error_code(ledger, refund) for _ in range(2)] == ["not_found"] * 2
    await ledger.create_wallets(["bob"], 100)
    assert await get_error_code(ledger, refund) == "not_found"


async def test_release_lets_only_a_waiting_operator_repeat_a_refused_refund(ledger, database):
    refund, stale, other = Refund("alice", "refund", 90, attempt=0), build_reserve(30), build_reserve(30)
    await asyncio.gather(ledger.execute(stale), ledger.execute(other))
    assert await get_error_code(ledger, refund) == "insufficient_balance"
    await ledger.execute(Settle(other.receipt, 0, None, 0))
    await ledger.execute(Deposit("alice", "deposit", 50))
    assert await get_error_code(ledger, refund) == "insufficient_balance"

    await ledger.execute(ReleaseReceipt(stale.receipt, "alice"))

    assert await get_error_code(ledger, Refund("alice", "refund", 90)) == "insufficient_balance"
    with closing(database.create_storage()) as storage:
        await storage.open()
        delayed_copy = await storage.run_transaction(
            collect_keys([refund]), lambda state: apply_operation(state, refund)
        )
    assert delayed_copy.code == "conflict"
    assert (await ledger.execute(refund)).balance == 60


@pytest.mark.parametrize(("wallet_id", "code"), [("alice", "insufficient_balance"), ("carol", "not_found")])
async def test_operator_repeats_a_refund_that_a_router_sent_before_its_deposit(ledger, wallet_id, code):
    early_refund = Refund(wallet_id, "refund", 600)
    assert await get_error_code(ledger, early_refund) == code
    await ledger.create_wallets(["carol"], 100)
    await ledger.execute(Deposit(wallet_id, "payment", 900))
    assert await get_error_code(ledger, early_refund) == code
    assert (await ledger.execute(Refund(wallet_id, "refund", 600, attempt=0))).balance == 400


async def test_only_a_receipt_that_a_router_has_settled_is_finished(ledger):
    settled, released, reserved, _ = reservations = [build_reserve(10) for _ in range(4)]
    await asyncio.gather(*map(ledger.execute, (settled, released, reserved)))
    await ledger.execute(Settle(settled.receipt, 0, None, 0))
    await ledger.execute(ReleaseReceipt(released.receipt, "alice"))

    result = await ledger.execute(FindFinishedReceipts([item.receipt for item in reservations]))

    assert result.receipts == [settled.receipt]
