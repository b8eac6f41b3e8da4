"""The money that convictions and pardons move, in a real ledger service."""

import asyncio
import time
from pathlib import Path

import pytest

from nobleflow.auditor import auditor, reversal
from nobleflow.auditor.reversal import restore_reversed_pay, reverse_streams
from nobleflow.ledger.audits.withheld_pay import IDLE_RELEASE_SECONDS
from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.wallets.refund_rules import BUDGET_ALLOWANCE, DEPOSIT_TO_BUDGET_RATIO
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.audits import PROBATION_PASS_COUNT, SettledAnswer, StreamAudit
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time
from tests.integration.ledger.audit_fleet import BALANCE, MODEL, TOKEN_COUNT, Fleet
from tests.integration.ledger.support import build_reserve
from tests.support.waiting import wait_until

pytestmark = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)

BUDGET = BUDGET_ALLOWANCE + BALANCE // DEPOSIT_TO_BUDGET_RATIO


async def convict_worker(fleet, worker_id):
    streams = await fleet.answer(worker_id, 2, is_lie=True, is_drawn=True)
    await fleet.run_audits()
    assert (await fleet.get_audit(worker_id)).state == "convicted"
    return streams


async def settle_long_stream(fleet, token_count, worker_ids, worker_token_count):
    """The last of `worker_ids` is paid."""
    reserve = build_reserve(token_count, wallet_id="bob", model=MODEL.name)
    await fleet.ledger.execute(reserve)
    answer = SettledAnswer(StreamAudit(is_drawn=False, is_enforced=True), worker_ids)
    settlement = protocol.Settle(reserve.receipt, token_count, worker_ids[-1], worker_token_count, "bob", answer=answer)
    return reserve.receipt, (await fleet.ledger.execute(settlement)).is_sampled


async def build_pardon(fleet, worker_id):
    audit = await fleet.get_audit(worker_id)
    return protocol.ReinstateWorker(worker_id, audit.suspension_count, True, audit.change_number)


async def pardon_worker(fleet, worker_id):
    (audit,) = (await fleet.ledger.execute(await build_pardon(fleet, worker_id))).audits
    return await restore_reversed_pay(fleet.ledger, audit)


async def test_conviction_changes_no_receipt_that_may_be_exported(fleet, database):
    await convict_worker(fleet, "liar")
    receipt, _ = await settle_long_stream(fleet, 50, ["liar"], 50)
    await database.change_rows(f"UPDATE totals SET expired_before = {2**31}{database._version_update}")

    audit = await fleet.get_audit("liar")
    await fleet.ledger.execute(protocol.ReverseReceipt("liar", audit.change_number, receipt))

    assert (await fleet.ledger.execute(protocol.GetReceipts([receipt]))).receipts[0].refunded == 0


async def test_pay_of_another_worker_is_refunded_only_within_the_budget(fleet):
    for worker_id in "liar", "accomplice":
        await convict_worker(fleet, worker_id)
    streams = [await settle_long_stream(fleet, 5000, ["liar", "accomplice", "ann"], 4990) for _ in range(3)]

    await fleet.run_audits()

    assert sorted(await fleet.list_refunds(streams)) == [10, 10 + BUDGET - 4990, 5000]
    assert (await fleet.get_account("ann")).balance == 3 * 4990
    await fleet.ledger.execute(protocol.RefundReceipt("bob", streams[-1][0]))
    assert await fleet.list_refunds(streams[-1:]) == [5000]


@pytest.mark.parametrize("has_unpaid_sample", [False, True])
async def test_conviction_leaves_the_pay_that_an_idle_week_has_released(fleet, has_unpaid_sample):
    await fleet.pass_audits("liar", PROBATION_PASS_COUNT)
    released_stream = await settle_long_stream(fleet, 30_000, ["liar"], 30_000)
    await fleet.advance_running_time(IDLE_RELEASE_SECONDS)
    if has_unpaid_sample:
        await fleet.settle_stream(("liar", 5, False), ("ann", 5, False), is_drawn=True)
    await fleet.ledger.execute(protocol.WithdrawEarnings("payout", "liar", "week", 30_100))

    lies = await convict_worker(fleet, "liar")

    assert await fleet.list_refunds([released_stream, *lies]) == [0, TOKEN_COUNT, TOKEN_COUNT]
    account = await fleet.get_account("liar")
    assert (account.balance, account.clawed_back) == (0, 2 * TOKEN_COUNT)


async def test_reversal_that_a_pardon_has_overtaken_moves_nothing(fleet):
    streams = await fleet.answer("ann", 2)
    for receipt, _ in streams:
        (convicted_audit,) = (await fleet.ledger.execute(protocol.RecordVerdict("ann", receipt, "failed"))).audits
    await pardon_worker(fleet, "ann")
    streams += await fleet.answer("ann", 3)

    with pytest.raises(LedgerError, match="no longer stands"):
        await reverse_streams(fleet.ledger, convicted_audit)

    assert await fleet.list_refunds(streams) == [0] * 5
    assert (await fleet.get_account("ann")).balance == 5 * TOKEN_COUNT


async def test_delayed_copy_of_a_pardon_changes_nothing(fleet):
    await fleet.answer("liar", is_lie=True)
    await fleet.run_audits()
    await fleet.ledger.execute(pardon := await build_pardon(fleet, "liar"))
    await fleet.answer("liar", 3, is_lie=True)

    (audit,) = (await fleet.ledger.execute(pardon)).audits

    assert (len(audit.samples), (await fleet.get_account("liar")).withheld) == (3, 3 * TOKEN_COUNT)


async def test_pardon_does_not_cover_a_conviction_that_the_operator_has_not_seen(fleet):
    for receipt, _ in await fleet.answer("liar", 2):
        pardon = await build_pardon(fleet, "liar")
        await fleet.ledger.execute(protocol.RecordVerdict("liar", receipt, "failed"))

    assert (await fleet.ledger.execute(pardon)).audits[0].state == "convicted"


@pytest.mark.parametrize("token_count", [100, 20_000])
async def test_pardon_restores_the_pay_once_as_far_as_the_budget_covers_the_refunds(fleet, token_count):
    streams = await convict_worker(fleet, "ann")
    streams.append(await settle_long_stream(fleet, token_count, ["ann"], token_count))
    await fleet.run_audits()
    earned = token_count + 2 * TOKEN_COUNT
    restored = min(earned, BUDGET)

    assert [await pardon_worker(fleet, "ann") for _ in range(2)] == [earned - restored] * 2

    account = await fleet.get_account("ann")
    assert (account.balance, account.clawed_back, account.withheld) == (restored, earned - restored, 0)
    assert await fleet.list_refunds(streams) == [TOKEN_COUNT, TOKEN_COUNT, token_count]
    assert (await fleet.ledger.execute(protocol.Audit())).operator_revenue == -restored


async def test_refund_for_a_router_failure_uses_no_budget_and_passes_the_audit(fleet):
    reserves = [build_reserve(2 * BUDGET, wallet_id="bob") for _ in range(3)]
    for index, reserve in enumerate(reserves):
        await fleet.ledger.execute(reserve)
        settlement = protocol.Settle(reserve.receipt, 2 * BUDGET, "ann", 2 * BUDGET, has_router_failure=index == 0)
        await fleet.ledger.execute(settlement)
        for _ in range(2):
            await fleet.ledger.execute(
                protocol.RefundUndelivered(reserve.receipt, "bob", has_router_failure=index == 1)
            )

    assert await fleet.list_refunds([(item.receipt, False) for item in reserves]) == [2 * BUDGET, 2 * BUDGET, BUDGET]


async def test_ledger_audit_reports_reversals_that_have_created_credits(ledger, database, monkeypatch):
    from_budget = "nobleflow.ledger.audits.reversal_rules.take_from_budget"
    monkeypatch.setattr(from_budget, lambda state, record, amount: amount)
    await ledger.create_wallets(["bob"], BALANCE)
    fleet = Fleet(ledger, database, monkeypatch)
    await convict_worker(fleet, "ann")
    await settle_long_stream(fleet, BUDGET + 1 - 2 * TOKEN_COUNT, ["ann"], BUDGET + 1 - 2 * TOKEN_COUNT)
    await fleet.run_audits()

    await pardon_worker(fleet, "ann")

    expected = f"wallet_id=bob: its reversed receipts have gain={BUDGET + 1}, but budget={BUDGET}"
    assert (await ledger.execute(protocol.Audit())).violations == [expected]


async def test_sent_payout_of_withheld_pay_is_stored_once(fleet):
    payout = protocol.WithdrawEarnings("payout", "ann", "week-1", 80, is_sent=True)
    await settle_long_stream(fleet, 50, ["ann"], 50)
    await fleet.ledger.execute(payout)
    await settle_long_stream(fleet, 20, ["ann"], 20)

    (account,) = (await fleet.ledger.execute(payout)).accounts

    assert (account.paid_out, account.balance, account.withheld) == (50, 20, 20)


async def test_audits_continue_during_the_scan_of_a_reversal(fleet, monkeypatch):
    async def scan_forever(*_):
        scan_start.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(auditor, "reverse_streams", scan_forever)
    scan_start = asyncio.Event()
    await fleet.answer("liar", 2, is_lie=True, is_drawn=True)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(fleet.create_auditor().run())
        await scan_start.wait()
        await fleet.answer("honest", is_drawn=True)

        async def has_passed():
            return (await fleet.get_audit("honest")).pass_count == 1

        await wait_until(has_passed, 30)
        task.cancel()


class SlowLedger:
    """Each scan of more than `max_period_seconds` times out. The ledger's date is `end_time`."""

    def __init__(self, ledger, end_time, max_period_seconds):
        self._ledger, self._end_time, self._max_period_seconds = ledger, end_time, max_period_seconds

    def get_receipt_time(self):
        return self._end_time

    async def execute(self, operation, timeout_seconds):
        if isinstance(operation, protocol.ListReceipts):
            assert operation.timeout_seconds < timeout_seconds
            end_time = get_segment_time(decode_receipt(operation.before)) if operation.before else self._end_time
            if end_time - operation.since > self._max_period_seconds:
                raise LedgerError(protocol.OperationError("invalid", "the search exceeded its timeout"))
        return await self._ledger.execute(operation, timeout_seconds)


@pytest.mark.parametrize("age_seconds", [40_000, 40_001, 86_400])
async def test_reversal_divides_a_period_that_is_too_long_for_one_scan(fleet, monkeypatch, age_seconds):
    await fleet.pass_audits("liar", PROBATION_PASS_COUNT)
    streams = await fleet.answer("liar", 7, is_lie=True)
    streams += await fleet.answer("liar", 2, is_lie=True, is_drawn=True)
    end_time = int(time.time()) + age_seconds
    monkeypatch.setattr(reversal, "PAGE_SIZE", 3)

    await fleet.run_audits(SlowLedger(fleet.ledger, end_time, 1000))

    assert await fleet.list_refunds(streams) == [TOKEN_COUNT] * 9


async def test_reversal_skips_a_worker_whose_row_a_restore_has_removed(fleet):
    (instance := fleet.create_auditor())._convicted_ids["unknown"] = None

    assert await instance.run_reversal() is False


async def test_steps_of_a_restore_do_not_pay_restored_pay_twice(fleet):
    """The ledger is a backup with a conviction. The pardon, and the payout of the restored pay, came after it."""
    await convict_worker(fleet, "liar")
    (account,) = (await fleet.ledger.execute(protocol.GetWorkerAccounts(["liar"]))).accounts
    sent_payout = protocol.WithdrawEarnings("payout", "liar", "week-1", account.clawed_back, is_sent=True)
    steps = {
        "[pardons]": lambda: pardon_worker(fleet, "liar"),
        "--already-sent": lambda: fleet.ledger.execute(sent_payout),
    }
    manual = (Path(__file__).parents[3] / "docs/ledger.md").read_text().partition("The steps of a restore:")[2]

    for name in sorted(steps, key=manual.index):
        await steps[name]()

    (account,) = (await fleet.ledger.execute(protocol.GetWorkerAccounts(["liar"]))).accounts
    assert (account.balance, account.paid_out) == (0, sent_payout.amount)


@pytest.mark.parametrize(("id_prefix", "expected_clawback_count"), [("audit:", 1), ("case-", 2)])
async def test_conviction_repeats_no_clawback_that_names_its_receipt(fleet, id_prefix, expected_clawback_count):
    """A clawback with another id may be for any other pay, so it counts for no stream."""
    await fleet.pass_audits("liar", PROBATION_PASS_COUNT)
    lies = await fleet.answer("liar", 2, is_lie=True, is_drawn=True)
    for receipt, _ in lies:
        await fleet.ledger.execute(protocol.WithdrawEarnings("clawback", "liar", id_prefix + receipt, TOKEN_COUNT))

    await fleet.run_audits()

    assert (await fleet.get_audit("liar")).state == "convicted"
    assert (await fleet.get_account("liar")).clawed_back == expected_clawback_count * len(lies) * TOKEN_COUNT
    assert await fleet.list_refunds(lies) == [TOKEN_COUNT] * len(lies)
