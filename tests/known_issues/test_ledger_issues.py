"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import time

import pytest

from nobleflow.ledger.activity import ServiceActivity
from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy, propose_formation
from nobleflow.protocol.ledger import Revocations, RevokeWorker
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.unit.router.test_revocation_sync import Router


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="history-8: dates order a revocation and a stream's end")
def test_history_8_stream_that_ended_before_a_revocation_is_paid_after_a_clock_step():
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
        ledger.apply_operation(RevokeWorker(worker.worker_id))
        ledger.outage_started_at = None
        cluster.run_until(lambda: ledger.get_record(client.receipt).charged == 100)

    assert ledger.get_record(client.receipt).paid == 100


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
