"""The election prefers a node whose service could commit at once."""

from unittest.mock import AsyncMock, Mock

import pytest

from nobleflow.ledger.node import roles
from nobleflow.ledger.node.election import PrimarySample, Voter
from nobleflow.ledger.node.peers import Heartbeat
from nobleflow.ledger.node.recovery import LOWEST_RANK, NodeStatus, ReadableCopy
from nobleflow.ledger.node.replication import Replication
from nobleflow.ledger.node.stall_detector import StallDetector
from nobleflow.ledger.service.activity import ServiceActivity
from tests.support.unit.ledger_nodes import MEMBERS


def build_heartbeat(role, *, is_replaying=False, is_reluctant=False):
    status = NodeStatus(attempt_id=role, role=role, service=ServiceActivity(is_replaying=is_replaying))
    return Heartbeat(voter=Voter(name=role, attempt_id=role, term=2, is_reluctant=is_reluctant), status=status)


@pytest.mark.parametrize(
    ("is_replaying", "standby", "expected"),
    [
        (True, build_heartbeat("synchronous_standby"), True),
        (False, build_heartbeat("synchronous_standby"), False),
        (True, build_heartbeat("catching_up"), False),
        (True, build_heartbeat("synchronous_standby", is_replaying=True), False),
        (True, build_heartbeat("synchronous_standby", is_reluctant=True), False),
    ],
)
async def test_primary_whose_service_replays_hands_over_to_a_ready_standby(is_replaying, standby, expected):
    own = build_heartbeat("primary", is_replaying=is_replaying)
    exchange = Mock(heartbeat=own, voter=own.voter, list_heartbeats=lambda: [standby], list_peers=lambda: [])
    exchange.get_round_trip_seconds.return_value = 0.001
    server = Mock(read_primary_progress=AsyncMock(return_value=(100, {})))
    sample = PrimarySample(ReadableCopy("id", 2, 100), LOWEST_RANK)
    role = roles.PrimaryRole(Mock(peers=MEMBERS[1:]), exchange, server, sample)

    handovers = []
    for _ in range(4):
        role._sample_time = -1.0
        await role.run_step()
        handovers.append(role.handover_reason is not None)

    assert handovers == [False, False, False, expected]


@pytest.mark.parametrize("is_local_replaying", [False, True])
def test_replay_of_the_primary_is_a_stall_only_for_a_standby_that_is_ready(is_local_replaying):
    detector = StallDetector()
    primary = NodeStatus(attempt_id="a", service=ServiceActivity(is_migrating=True, is_replaying=True))

    for count in range(1, 11):
        detector.record_sample(ServiceActivity(refused_request_count=count, is_replaying=is_local_replaying), primary)

    assert detector.needs_failover is not is_local_replaying


@pytest.mark.parametrize("is_replaying", [False, True])
async def test_standby_is_reluctant_while_its_service_replays(is_replaying):
    replication = Mock(_status=build_heartbeat("synchronous_standby", is_replaying=is_replaying).status)
    role = Mock(run_step=AsyncMock(), needs_primary=False, needs_restart=False, needs_clone=False)

    await Replication._run_standby_step(replication, role)

    replication._exchange.update_voter.assert_called_once_with(needs_primary=False, is_reluctant=is_replaying)
