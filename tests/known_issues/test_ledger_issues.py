"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import time

import pytest

from nobleflow.ledger.activity import ServiceActivity
from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy, propose_formation
from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.ledger import ClockReading, Deposit, Revocations, RevokeWorker
from tests.integration.conftest import start_probe  # noqa: F401
from tests.integration.ledger.conftest import postgres_database, superuser_dsn  # noqa: F401
from tests.integration.ledger.support import LINK_OPTIONS, Client, run_ledger, run_service
from tests.integration.ledger.test_rollbacks import copy_database
from tests.integration.test_billing import MAX_TOKENS, proxy  # noqa: F401
from tests.integration.test_wrong_clocks import settle_after_revocation
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.unit.router.test_revocation_sync import Router


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="history-8: no process has read both monotonic clocks")
async def test_history_8_ended_stream_is_paid_after_a_full_restart_with_an_earlier_date(start_probe, proxy):  # noqa: F811
    with check_setup():
        paid_amount = await settle_after_revocation(start_probe, proxy, restarts_routers=True)

    assert paid_amount == MAX_TOKENS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="failover-5: a full restart may promote a node of 0.3.0")
def test_failover_5_migrated_ledger_restarts_with_an_upgraded_primary():
    copy = ReadableCopy("system", timeline=1, wal_position=100)
    statuses = {name: NodeStatus(attempt_id=name, copy=copy, service=ServiceActivity()) for name in "abc"}
    statuses["a"].service = None  # A node of release 0.3.0 reports no activity.

    primary_name = propose_formation(statuses).primary_name

    assert statuses[primary_name].service is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unread-8: routers without the ledger confirm each other")
async def test_unread_8_two_routers_beyond_a_partition_refuse_a_revoked_key(tmp_path):
    with check_setup():
        router, remote_router = Router(tmp_path / "router", Router(tmp_path / "peer")), Router(tmp_path / "remote")
        router.peer.receive_from_ledger(Revocations(0, [], []))
        remote_router.receive_from_ledger(Revocations(1, [("alice", "key")], []))

        await router.sync.pull_from_routers()

    assert router.revocations.is_key_revoked("alice", "key") or not router.revocations.is_current(time.monotonic())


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="markers-2: no router has read the revocation's clock")
def test_markers_2_ended_stream_is_paid_if_no_router_reached_the_service_that_revoked_its_worker():
    with check_setup():
        cluster = SimulatedCluster().start(worker_count=1)
        ledger, [worker] = cluster.ledger, cluster.workers
        client = cluster.open_stream(answer_length=100, max_tokens=100)
        cluster.run_until(lambda: client.token_ids)
        ledger.outage_started_at = cluster.events.now
        cluster.run_until(lambda: client.is_finished)
        cluster.advance_time(5)
        ledger.unix_offset_seconds = -90
        ledger.state.receipt_time = ledger.get_unix_time()
        ledger.state.clock_reading = ClockReading(b"unreached service", 0.0)
        apply_operation(ledger.state, RevokeWorker(worker.worker_id))
        ledger.outage_started_at = None
        cluster.run_until(lambda: ledger.get_record(client.receipt).charged == 100)

    assert ledger.get_record(client.receipt).paid == 100
