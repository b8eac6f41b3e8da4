"""A primary with slow links keeps a failover candidate, is replaced by it, and releases etcd's leadership."""

import asyncio
import itertools
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from patroni.dcs import Member as PatroniMember
from patroni.dcs import SyncState

from nobleflow.ledger.activity import ServiceActivity
from nobleflow.ledger.node import etcd_leadership, patroni_loop, watchdog
from nobleflow.ledger.node.config import NodeConfig, parse_members
from nobleflow.ledger.node.etcd import Entry
from nobleflow.ledger.node.patroni_state import ClusterState
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.stall_detector import FAILOVER_TIMEOUT_SECONDS

MEMBERS = PRIMARY, STANDBY, THIRD_NODE = parse_members([f"127.0.0.{number}:8430" for number in (1, 2, 3)])


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock to the next timer instead of waiting."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector.select = self._advance_clock

    def time(self):
        return self._now

    def _advance_clock(self, timeout_seconds):
        self._now += timeout_seconds
        return []


@pytest.mark.parametrize(
    ("standby_state", "standby_position", "flush_positions", "is_change_expected"),
    [
        pytest.param("running", 990, {}, False, id="no_replacement"),
        pytest.param("running", 990, {"third": 999}, False, id="replacement_is_behind"),
        pytest.param("running", 990, {"third": 1000}, True, id="replacement_has_caught_up"),
        pytest.param("running", 990, {"standby": 990}, True, id="standby_is_connected"),
        pytest.param("stopped", 990, {}, True, id="standby_has_stopped"),
        pytest.param("running", 899, {}, True, id="standby_needs_deleted_wal"),
    ],
)
def test_last_standby_stays_in_the_sync_key(
    tmp_path, monkeypatch, standby_state, standby_position, flush_positions, is_change_expected
):
    server = Mock(data_dir=str(tmp_path))
    server.name = "primary"
    server.last_operation.return_value = 1000
    server.query.return_value = [(100,)]  # wal_keep_size
    server.sync_handler.current_state.return_value.active = set(flush_positions)
    server.pg_stat_replication.return_value = [
        {"application_name": name, "flush_lsn": position} for name, position in flush_positions.items()
    ]
    monkeypatch.setattr(patroni_loop.Ha, "process_sync_replication", change_standbys := Mock())
    ha = patroni_loop.LedgerHa(Mock(postgresql=server))
    standby = PatroniMember(1, "standby", None, {"state": standby_state, "xlog_location": standby_position})
    ha.cluster = SimpleNamespace(members=[standby], sync=SyncState("7", "primary", "standby", 0))
    ha._written_sync_version = "7"

    ha.process_sync_replication()

    assert change_standbys.called == is_change_expected


@pytest.fixture
def run_watchdog(tmp_path, monkeypatch):
    """Return a function that runs the watchdog of STANDBY, and returns mocks of its effects."""

    def run_with_latencies(latencies, duration_seconds, *, is_committing=True, is_etcd_leader=False):
        status, counter = NodeStatus(attempt_id="standby"), itertools.count(1)

        async def fetch_statuses(session, members, timeout_seconds=1.0):
            [member] = members
            await asyncio.sleep(latencies[member])
            status.service = ServiceActivity(refused_request_count=next(counter))
            activity = ServiceActivity(commit_count=next(counter) if is_committing else 0)
            return {member.name: NodeStatus(attempt_id="peer", service=activity, has_primary_contact=True)}

        async def execute_query(query):
            await asyncio.sleep(latencies[PRIMARY])

        sync = Entry(json.dumps({"leader": PRIMARY.name, "sync_standby": STANDBY.name}), 1)
        state = ClusterState(Entry(PRIMARY.name, 1), sync)
        etcd, revoke_lock = AsyncMock(), AsyncMock()
        etcd.is_leader.side_effect = lambda: is_etcd_leader and not etcd.transfer_leadership.called
        monkeypatch.setattr(watchdog, "EtcdClient", Mock(return_value=etcd))
        monkeypatch.setattr(watchdog, "read_cluster_state", AsyncMock(return_value=state))
        monkeypatch.setattr(watchdog, "revoke_leader_lock", revoke_lock)
        monkeypatch.setattr(watchdog, "fetch_statuses", fetch_statuses)
        monkeypatch.setattr(etcd_leadership, "fetch_statuses", fetch_statuses)
        monkeypatch.setattr(watchdog.asyncpg, "connect", AsyncMock(return_value=Mock(execute=execute_query)))
        config = NodeConfig(member=STANDBY, members=MEMBERS, data_directory=tmp_path, secrets_file=tmp_path / "secrets")

        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner, pytest.raises(TimeoutError):
            runner.run(asyncio.wait_for(watchdog.Watchdog(config, Mock(), status, Mock()).run(), duration_seconds))
        return SimpleNamespace(revoke_lock=revoke_lock, transfer_leadership=etcd.transfer_leadership)

    return run_with_latencies


@pytest.mark.parametrize("latency_seconds", [0.001, 0.4, 0.6, 0.8])
@pytest.mark.parametrize("is_committing", [False, True])
def test_slow_primary_is_replaced_only_if_it_commits_nothing(run_watchdog, latency_seconds, is_committing):
    latencies = {PRIMARY: latency_seconds, THIRD_NODE: 0.001}

    effects = run_watchdog(latencies, 2 * FAILOVER_TIMEOUT_SECONDS, is_committing=is_committing)

    assert effects.revoke_lock.called != is_committing


@pytest.mark.parametrize(
    ("peer_latencies", "is_etcd_leader", "expected_transfer_count"),
    [((0.6, 0.6), True, 1), ((0.6, 0.001), True, 0), ((0.2, 0.2), True, 0), ((0.6, 0.6), False, 0)],
)
def test_etcd_leader_transfers_its_leadership_only_if_both_peers_are_slow(
    run_watchdog, peer_latencies, is_etcd_leader, expected_transfer_count
):
    latencies = dict(zip((PRIMARY, THIRD_NODE), peer_latencies, strict=True))

    effects = run_watchdog(latencies, 3, is_etcd_leader=is_etcd_leader)

    assert effects.transfer_leadership.call_count == expected_transfer_count
