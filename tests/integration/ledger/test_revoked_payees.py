"""The ledger decides, in the settlement's own transaction, whether the payee was revoked before the end."""

import asyncio
import time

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


@pytest.mark.parametrize(
    ("revocations", "credential_id", "is_withheld"),
    [
        ([RevokeWorker("worker")], "", True),
        ([RevokeWorker("worker")], None, True),
        (REISSUES, "", True),
        (REISSUES, "z", True),
        (REISSUES, "a", False),
        (REISSUES, None, False),
        ([RevokeWorker("worker-2"), ReissueCredential("worker-3", "a"), ReissueCredential("work", "a")], "", False),
    ],
)
async def test_revoked_payee_earns_nothing_and_the_wallet_is_charged(ledger, revocations, credential_id, is_withheld):
    reserve = build_reserve()
    for operation in (reserve, *revocations):
        await ledger.execute(operation)
    settle = Settle(reserve.receipt, 8, "worker", 5, "alice", "cancelled", credential_id=credential_id)

    assert await ledger.execute(settle) == SettleResult("settled", is_withheld)
    await ledger.execute(RevokeWorker("worker"))
    assert await ledger.execute(settle) == SettleResult("settled", is_withheld)

    (receipt,) = await ledger.get_receipts([reserve.receipt])
    assert (receipt.charged, receipt.paid_worker_id) == (8, None if is_withheld else "worker")
    assert await ledger.get_earnings(["worker"]) == [0 if is_withheld else 5]
    assert (await ledger.execute(Audit())).violations == []


@pytest.mark.parametrize("revocation", [RevokeWorker("worker"), REISSUES[0]])
async def test_only_a_revocation_before_the_end_withholds_the_payment(ledger, revocation):
    reserves = [build_reserve(), build_reserve()]
    for operation in reserves:
        await ledger.execute(operation)
    time_before = time.time()
    await ledger.execute(revocation)
    for reserve, ended_at, is_withheld in zip(reserves, (time_before, time.time()), (False, True), strict=True):
        settle = Settle(reserve.receipt, 8, "worker", 5, credential_id="", ended_at=ended_at)
        assert [await ledger.execute(settle) for _ in range(2)] == [SettleResult("settled", is_withheld)] * 2
    assert await ledger.get_earnings(["worker"]) == [5]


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


@pytest.mark.parametrize("step_seconds", [-90, 90])
@pytest.mark.parametrize("revocation", [RevokeWorker("worker"), REISSUES[0]])
async def test_step_of_the_date_does_not_reorder_a_revocation_and_an_end(ledger, revocation, step_seconds):
    async def end_stream():
        await ledger.execute(reserve := build_reserve())
        ended_at, interval = time.time() + step_seconds, ledger.get_clock_interval()
        await asyncio.sleep(interval.max_seconds - interval.min_seconds)
        return Settle(reserve.receipt, 8, "worker", 5, credential_id="", ended_at=ended_at, end_intervals=(interval,))

    earlier_settle = await end_stream()
    await ledger.execute(revocation)
    for settle, is_withheld in ((earlier_settle, False), (await end_stream(), True)):
        assert await ledger.execute(settle) == SettleResult("settled", is_withheld)
        settle.end_intervals = ()
        assert await ledger.execute(settle) == SettleResult("settled", is_withheld)
