"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import pytest

from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy
from nobleflow.ledger.node.version1.formation import propose_formation
from nobleflow.ledger.service.activity import ServiceActivity
from nobleflow.protocol.ledger import Deposit
from tests.integration.ledger.conftest import postgres_database, superuser_dsn  # noqa: F401
from tests.integration.ledger.support import LINK_OPTIONS, Client, run_ledger, run_service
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
