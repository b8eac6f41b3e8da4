"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import pytest

from nobleflow.ledger.node.recovery import NodeStatus, ReadableCopy
from nobleflow.ledger.node.version1.formation import propose_formation
from nobleflow.ledger.service.activity import ServiceActivity


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="failover-5: a full restart may promote a node of 0.3.0")
def test_failover_5_migrated_ledger_restarts_with_an_upgraded_primary():
    copy = ReadableCopy("system", timeline=1, wal_position=100)
    statuses = {name: NodeStatus(attempt_id=name, copy=copy, service=ServiceActivity()) for name in "abc"}
    statuses["a"].service = None  # A node of release 0.3.0 reports no activity.

    primary_name = propose_formation(statuses).primary_name

    assert statuses[primary_name].service is not None
