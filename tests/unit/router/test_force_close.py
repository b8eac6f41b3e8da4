"""`status` and `segment force-close` do not take a missing answer for a missing copy."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from nobleflow.journal.consensus.voter_configuration import VoterConfiguration, encode_configuration
from nobleflow.journal.interface import LogPosition
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import RecordGeneration, ReleaseSegment, RevokeSegment
from nobleflow.router.admin import segment_routes as segment_admin
from nobleflow.router.admin.peer_calls import ForceCloseSegment, InspectSegment, StoreTombstones
from nobleflow.router.admin.segment_copies import SegmentCopy, find_segment_faults

LEADER_ID, FIRST_ID, SECOND_ID = MEMBER_IDS = [1 << 8, 2 << 8, 3 << 8]
OWN_ID = 4 << 8
ROUTER_IDS = list(map(str, MEMBER_IDS))
SEGMENT_ID = bytes(12) + b"".join(member_id.to_bytes(5) for member_id in MEMBER_IDS)
NO_COPY = SegmentCopy("unknown", False, True, None, None, MEMBER_IDS)


def build_copy(leader_id=None):
    return SegmentCopy("active", False, True, LogPosition(1, 100), None, MEMBER_IDS, leader_id)


class ScriptedCluster:
    """`get_copies` returns the members that answer at a simulated time."""

    def __init__(self, monkeypatch, get_copies, alive_ids=()):
        self.now, self.commands, self.get_copies = 0.0, [], get_copies
        monkeypatch.setattr(segment_admin, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(segment_admin, "_POLL_SECONDS", 0)
        peers = [Mock(info=Mock(process_id=key, router_id=str(key)), is_alive=key in alive_ids) for key in MEMBER_IDS]
        self.peers, self.ledger_state, self.is_ledger_available = peers, LedgerState(), True
        context = Mock(process=Mock(process_id=OWN_ID), membership=Mock(list_peers=lambda: peers), ledger=self)
        context.revocations.released_segment_ids = set()
        self.api = segment_admin.SegmentAdminApi(context, self)

    async def execute(self, operation, timeout_seconds):
        if not self.is_ledger_available:
            raise LedgerUnavailableError("no answer")
        if operation != RecordGeneration(SEGMENT_ID, 0):
            self.commands.append(type(operation))
        return apply_operation(self.ledger_state, operation)

    async def call_processes(self, process_ids, request):
        if not isinstance(request, InspectSegment):
            self.commands.append(type(request))
        self.now += 1
        return list(map(({OWN_ID: NO_COPY} | self.get_copies(self.now)).get, process_ids))


@pytest.mark.parametrize(
    ("get_copies", "alive_ids", "message"),
    [
        (lambda now: {FIRST_ID: build_copy()} if now < 3 else {}, [], "did not answer"),
        (lambda now: {}, [FIRST_ID], "did not answer"),
        (lambda now: {FIRST_ID: build_copy()}, [SECOND_ID], "did not answer"),
        (lambda now: dict.fromkeys([FIRST_ID, SECOND_ID], build_copy(LEADER_ID)), [], "has a quorum"),
    ],
    ids=["stalled_survivor", "cut_off_survivor", "cut_off_second_copy", "cut_off_leader"],
)
async def test_silent_running_member_prevents_every_change(monkeypatch, get_copies, alive_ids, message):
    cluster = ScriptedCluster(monkeypatch, get_copies, alive_ids)
    with pytest.raises(RequestError, match=message):
        await cluster.api.force_close(SEGMENT_ID, ROUTER_IDS)
    assert not cluster.commands


async def test_survivor_that_restarts_during_the_request_closes_the_segment(monkeypatch):
    cluster = ScriptedCluster(monkeypatch, lambda now: {FIRST_ID: build_copy()} if now > 10 else {})
    assert (await cluster.api.force_close(SEGMENT_ID, ROUTER_IDS)).outcome == "closing"
    assert cluster.commands == [RevokeSegment, ForceCloseSegment]


async def test_released_segment_gets_a_tombstone(monkeypatch):
    cluster = ScriptedCluster(monkeypatch, lambda now: {})
    assert (await cluster.api.force_close(SEGMENT_ID, ROUTER_IDS)).outcome == "released"
    assert cluster.commands == [ReleaseSegment, StoreTombstones]


@pytest.mark.parametrize("powered_off_ids", [None, [], ROUTER_IDS[:1], ROUTER_IDS[1:]])
async def test_nothing_changes_until_every_missing_member_is_confirmed_as_powered_off(monkeypatch, powered_off_ids):
    cluster = ScriptedCluster(monkeypatch, lambda now: {FIRST_ID: build_copy()})

    result = await cluster.api.force_close(SEGMENT_ID, powered_off_ids)

    assert (result.outcome, result.missing_router_ids) == ("needs_confirmation", [str(LEADER_ID), str(SECOND_ID)])
    assert not cluster.commands
    assert (await cluster.api.force_close(SEGMENT_ID, result.missing_router_ids)).outcome == "closing"


async def test_members_that_only_the_ledger_knows_are_missing_too(monkeypatch):
    cluster = ScriptedCluster(monkeypatch, lambda now: dict.fromkeys(MEMBER_IDS, build_copy()))
    later_ids = 5 << 8, 6 << 8
    cluster.peers.append(Mock(info=Mock(process_id=later_ids[0], router_id="later"), is_alive=False))
    configuration = encode_configuration(VoterConfiguration(4, later_ids, later_ids))
    apply_operation(cluster.ledger_state, RecordGeneration(SEGMENT_ID, 4, configuration))

    result = await cluster.api.force_close(SEGMENT_ID, [])

    assert (result.outcome, result.missing_router_ids) == ("needs_confirmation", ["later", "unknown-600"])


async def test_member_is_not_powered_off_while_another_process_of_its_router_runs(monkeypatch):
    cluster = ScriptedCluster(monkeypatch, lambda now: {FIRST_ID: build_copy(), SECOND_ID + 1: NO_COPY})
    cluster.peers.append(Mock(info=Mock(process_id=SECOND_ID + 1, router_id=str(SECOND_ID)), is_alive=True))
    with pytest.raises(RequestError, match=rf"\['{SECOND_ID}'\] are running"):
        await cluster.api.force_close(SEGMENT_ID, ROUTER_IDS)
    assert not cluster.commands


async def test_no_stream_ends_without_the_ledger(monkeypatch):
    cluster = ScriptedCluster(monkeypatch, lambda now: {FIRST_ID: build_copy()})
    cluster.is_ledger_available = False
    with pytest.raises(RequestError, match="ledger does not answer"):
        await cluster.api.force_close(SEGMENT_ID, ROUTER_IDS)
    assert not cluster.commands


@pytest.mark.parametrize(
    ("states", "is_unavailable"),
    [
        (["following", "following"], False),
        (["stalled", "following"], True),
        (["lagging", "lagging"], True),
        (["fetching", "fetching"], True),
        (["fetching", "closed"], False),
    ],
)
def test_segment_is_unavailable_only_if_nobody_serves_it(states, is_unavailable):
    faults = find_segment_faults({key: {SEGMENT_ID: state} for key, state in zip(MEMBER_IDS, states, strict=False)})
    assert bool(faults.unavailable_ids) == is_unavailable and SEGMENT_ID in faults.degraded_ids
