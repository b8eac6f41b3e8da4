"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import time

import pytest

from nobleflow.ledger.activity import ServiceActivity
from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy, propose_formation
from nobleflow.protocol.ledger import Revocations
from tests.integration.conftest import start_probe  # noqa: F401
from tests.integration.test_billing import MAX_TOKENS, proxy  # noqa: F401
from tests.integration.test_wrong_clocks import settle_after_revocation
from tests.known_issues.setup_checks import check_setup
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
