"""A client reports the loss of any change that it has seen, whatever the restored ledger has committed since."""

from dataclasses import replace

import pytest

from nobleflow.protocol.ledger import Deposit, GetWallets, Refund, SetConcurrencyLimit, Settle, WithdrawEarnings
from tests.integration.ledger.support import LINK_OPTIONS, Client, build_reserve, run_ledger, run_service
from tests.support.integration.ledger_scenarios import copy_database


@pytest.mark.parametrize(
    ("operation", "expected_rollback_count"),
    [
        pytest.param(Deposit("alice", "lost", 5), 1, id="deposit"),
        pytest.param(Refund("alice", "lost", 5), 1, id="refund"),
        pytest.param(WithdrawEarnings("payout", "worker", "lost", 5), 1, id="payout"),
        pytest.param(SetConcurrencyLimit("alice", 5), 1, id="limit"),
        pytest.param(GetWallets(["alice"]), 0, id="read"),
    ],
)
async def test_lost_change_is_reported(database, allocate_port, operation, expected_rollback_count):
    port, reserve = allocate_port(), build_reserve()
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        async with run_service(database.create_storage(), port):
            await client.create_wallets(["alice"], 100)
            await client.execute(reserve)
            await client.execute(Settle(reserve.receipt, 8, "worker", 8))
            backup = replace(await copy_database(database), has_log=database.has_log)
            await client.execute(operation)
        async with run_ledger(backup.create_storage(), allocate_port()) as other_client:
            for index in range(5):
                await other_client.execute(Deposit("alice", f"new-{index}", 1000))

        async with run_service(backup.create_storage(), port):
            await client.get_wallets(["alice"])

    assert client.rollback_count == expected_rollback_count


async def test_lost_deposit_through_another_service_is_reported(postgres_database, allocate_port):
    database, port = postgres_database, allocate_port()
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        async with run_service(database.create_storage(), port):
            await client.create_wallets(["alice"], 100)
            backup = await copy_database(database)
            async with run_ledger(database.create_storage(), allocate_port()) as other_client:
                await other_client.execute(Deposit("alice", "lost", 500))
            await client.get_wallets(["alice"])
        async with run_service(backup.create_storage(), port):
            await client.get_wallets(["alice"])

    assert client.rollback_count == 1
