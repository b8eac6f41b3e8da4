"""The ledger lists revocations, and pays what a settlement says, because END has decided that."""

import pytest

from nobleflow.protocol.ledger import (
    Audit,
    GetRevocations,
    ReissueCredential,
    Revocations,
    RevokeKey,
    RevokeWorker,
    Settle,
    SettleResult,
)
from tests.integration.ledger.support import build_reserve

REISSUES = [ReissueCredential("worker", "z"), ReissueCredential("worker", "a")]


@pytest.mark.parametrize("revocations", [[RevokeWorker("worker")], REISSUES])
@pytest.mark.parametrize("paid_amount", [0, 5])
async def test_settlement_alone_decides_the_pay_of_a_revoked_worker(ledger, revocations, paid_amount):
    reserve, payee_id = build_reserve(), "worker" if paid_amount else None
    for operation in (reserve, *revocations):
        await ledger.execute(operation)
    settle = Settle(reserve.receipt, 8, payee_id, paid_amount, "alice", "cancelled")

    assert [await ledger.execute(settle) for _ in range(2)] == [SettleResult("settled")] * 2
    contradiction = Settle(reserve.receipt, 8, None if paid_amount else "worker", 5 - paid_amount, "alice", "cancelled")
    assert await ledger.execute(contradiction) == SettleResult("conflict")

    (receipt,) = await ledger.get_receipts([reserve.receipt])
    assert (receipt.charged, receipt.paid_worker_id) == (8, payee_id)
    assert await ledger.get_earnings(["worker"]) == [paid_amount]
    assert (await ledger.execute(Audit())).violations == []


async def test_lookup_returns_only_the_revocations_of_its_keys_and_workers(ledger):
    for operation in (
        *REISSUES,
        RevokeWorker("a"),
        RevokeWorker("b"),
        RevokeKey("alice", "a"),
        RevokeKey("alice", "b"),
    ):
        await ledger.execute(operation)
    revocations = await ledger.execute(GetRevocations([("alice", "a"), ("alice", "c")], ["a", "worker", "c"]))
    assert revocations == Revocations(6, [("alice", "a")], ["a"], [("worker", "z"), ("worker", "a")])
