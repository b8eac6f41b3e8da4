"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import pytest

from benchmarks.page_faults.workload import Session, create_ledger
from nobleflow.ledger.log import cache, layout
from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy
from nobleflow.ledger.node.version1.formation import propose_formation
from nobleflow.ledger.service.activity import ServiceActivity
from nobleflow.protocol.ledger import CreateWallets, Deposit, GetWallets
from tests.integration.ledger.conftest import postgres_database, superuser_dsn  # noqa: F401
from tests.integration.ledger.support import LINK_OPTIONS, Client, Database, run_ledger, run_service
from tests.known_issues.setup_checks import check_setup
from tests.support.integration.ledger_scenarios import copy_database


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="failover-5: a full restart may promote a node of 0.3.0")
def test_failover_5_migrated_ledger_restarts_with_an_upgraded_primary():
    copy = ReadableCopy("system", timeline=1, wal_position=100)
    statuses = {name: NodeStatus(attempt_id=name, copy=copy, service=ServiceActivity()) for name in "abc"}
    statuses["a"].service = None  # A node of release 0.3.0 reports no activity.

    primary_name = propose_formation(statuses).primary_name

    assert statuses[primary_name].service is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="markers-1: a service reports only its own markers")
async def test_markers_1_lost_deposit_through_another_service_is_reported(postgres_database, allocate_port):  # noqa: F811
    with check_setup():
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pages-7: nothing lists the pages that the log must have")
async def test_pages_7_page_that_both_copies_have_lost_gives_no_wrong_answer(tmp_path, monkeypatch):
    async def run_steps(*operations):
        with contextlib.closing(database.create_storage()) as storage:
            return await Session(storage).run_steps([[operation] for operation in operations])

    for name in "MIN_LOG_BYTES", "PAGE_COST_BYTES", "SPARE_BATCH_COUNT":
        monkeypatch.setattr(cache, name, 0)
    with check_setup():
        await create_ledger(database := Database(tmp_path, has_log=True))
        await run_steps(CreateWallets(["alice", "bob"], 100), *(Deposit("bob", f"id-{index}", 1) for index in range(5)))
        expected = await run_steps(GetWallets(["alice"]))
        assert expected[0][0].wallets[0].balance == 100
        (page_name,) = layout.locate_wallets(["alice"]).names
        await database.change_rows(f"DELETE FROM pages WHERE name = x'{page_name.hex()}'")

    assert await run_steps(GetWallets(["alice"])) in ([], expected)
