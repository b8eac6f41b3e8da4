"""Money does not move twice after both copies of a table have lost a row."""

import pytest

from nobleflow.protocol import ledger as protocol
from tests.integration.ledger.support import build_reserve

pytestmark = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)


async def test_repeat_of_a_lost_deposit_adds_nothing(ledger, database):
    await ledger.execute(deposit := protocol.Deposit("alice", "payment", 50))
    await database.change_rows("DELETE FROM transfers WHERE transfer_id = 'payment'")

    assert (await ledger.execute(deposit)).balance == 150

    assert "wallet_id=alice: deposited differs by +50" in (await ledger.execute(protocol.Audit())).violations[0]


@pytest.mark.parametrize("sql", ["DELETE FROM withdrawals", "UPDATE withdrawals SET paid_out = 1, clawed_back = 0"])
async def test_lost_payout_is_not_owed_again(ledger, database, sql):
    await ledger.execute(reserve := build_reserve(50))
    await ledger.execute(protocol.Settle(reserve.receipt, 50, "worker", 50))
    for kind, amount in ("payout", 30), ("clawback", 15):
        await ledger.execute(protocol.WithdrawEarnings(kind, "worker", "week-1", amount))
    await database.change_rows(sql)

    for operation in protocol.GetWorkerAccounts(["worker"]), protocol.ListWorkerAccounts(None, 10):
        assert [account.balance for account in (await ledger.execute(operation)).accounts] == [5]

    await ledger.execute(protocol.WithdrawEarnings("payout", "worker", "week-2", 5))
    assert (await ledger.execute(protocol.Audit())).violations == []
