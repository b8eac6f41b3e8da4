"""Payouts that were sent before a restore, on a ledger in memory."""

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.wallets.transfer_rules import describe_worker
from nobleflow.protocol.audits import AuditedPay, WorkerAudit
from nobleflow.protocol.ledger import WithdrawEarnings


def create_state(earned, withheld):
    state = LedgerState(has_log=True)
    state.earnings["ann"], state.audits["ann"] = earned, WorkerAudit("ann")
    state.audited_pay["ann"] = AuditedPay(earned=earned, released=earned - withheld)
    return state


def apply_payout(state, amount, *, is_sent=True):
    return apply_operation(state, WithdrawEarnings("payout", "ann", "week-1", amount, is_sent))


@pytest.mark.parametrize(
    ("earned", "withheld", "amount", "expected_balance", "expected_withheld"),
    [(100, 60, 30, 70, 60), (100, 60, 70, 30, 30), (100, 100, 130, 0, 0), (0, 0, 30, 0, 0)],
)
def test_sent_payout_takes_withheld_pay_last_and_no_repeat_takes_later_earnings(
    earned, withheld, amount, expected_balance, expected_withheld
):
    state = create_state(earned, withheld)
    (account,) = apply_payout(state, amount).accounts
    assert (account.balance, account.withheld) == (expected_balance, expected_withheld)

    state.earnings["ann"] += 500
    assert apply_payout(state, amount).accounts == [describe_worker(state, "ann")]
    apply_payout(state, amount, is_sent=False)

    account = describe_worker(state, "ann")
    assert (account.balance, account.withheld) == (expected_balance + 500, expected_withheld)


def test_sent_payout_is_recorded_after_its_refusal():
    state = create_state(100, 100)
    assert apply_payout(state, 80, is_sent=False).code == "insufficient_balance"
    assert apply_payout(state, 80).accounts[0].paid_out == 80


def test_sent_payout_that_the_backup_has_is_a_repeat():
    state = create_state(100, 0)
    apply_payout(state, 40, is_sent=False)
    assert apply_payout(state, 50).code == "conflict"
    assert apply_payout(state, 40).accounts[0].paid_out == 40
