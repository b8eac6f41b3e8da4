"""With slow links, the leader lock and etcd's leadership move only to a node whose links are faster."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from patroni.dcs import Member as PatroniMember
from patroni.dcs import SyncState

from nobleflow.ledger.node.stall_detector import FAILOVER_TIMEOUT_SECONDS
from nobleflow.ledger.node.version1 import etcd_leadership, patroni_loop
from tests.support.unit.ledger_nodes import (
    CONNECTION_ROUND_TRIP_COUNT,
    PRIMARY,
    STANDBY,
    THIRD_NODE,
    run_in_virtual_time,
)

QUERY_ROUND_TRIP_COUNT = 2  # prepare, execute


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


@pytest.mark.parametrize("latency_seconds", [0.001, 0.4, 0.6, 0.8])
@pytest.mark.parametrize("is_committing", [False, True])
def test_slow_primary_is_replaced_only_if_it_commits_nothing(run_watchdog, latency_seconds, is_committing):
    latencies = {PRIMARY: latency_seconds, THIRD_NODE: 0.001}

    effects = run_watchdog(latencies, 2 * FAILOVER_TIMEOUT_SECONDS, is_committing=is_committing)

    assert effects.revoke_lock.called != is_committing


@pytest.mark.parametrize(
    ("primary_latency", "third_node_latency", "is_failover_expected"),
    [(0.6, 0.6, False), (0.6, math.inf, False), (0.6, 0.2, True), (0.001, 0.6, True), (0.001, math.inf, True)],
)
def test_standby_with_only_slow_links_does_not_replace_a_stalled_primary(
    run_watchdog, primary_latency, third_node_latency, is_failover_expected
):
    latencies = {PRIMARY: primary_latency, THIRD_NODE: third_node_latency}

    effects = run_watchdog(latencies, 2 * FAILOVER_TIMEOUT_SECONDS, is_committing=False)

    assert effects.revoke_lock.called == is_failover_expected


@pytest.mark.parametrize(
    ("peer_latencies", "etcd_leader", "expected_targets"),
    [
        pytest.param((0.6, 0.001), PRIMARY, [THIRD_NODE.name], id="leader_is_slow"),
        pytest.param((1.2, 0.001), PRIMARY, [THIRD_NODE.name], id="leader_is_very_slow"),
        pytest.param((0.34, 0.34), PRIMARY, [], id="all_links_are_slow"),
        pytest.param((0.34, 0.34), STANDBY, [], id="all_links_are_slow_on_the_leader"),
        pytest.param((0.31, 0.29), PRIMARY, [], id="target_is_barely_faster"),
        pytest.param((0.6, math.inf), PRIMARY, [], id="target_is_down"),
        pytest.param((0.2, 0.001), PRIMARY, [], id="leader_is_fast_enough"),
        pytest.param((0.001, 0.6), PRIMARY, [], id="follower_is_slow"),
        pytest.param((0.001, 0.6), THIRD_NODE, [], id="other_follower_requests_the_transfer"),
    ],
)
def test_etcd_leadership_moves_only_to_a_node_with_a_fast_link(
    run_watchdog, peer_latencies, etcd_leader, expected_targets
):
    latencies = dict(zip((PRIMARY, THIRD_NODE), peer_latencies, strict=True))

    transfer_timeout_seconds = 3 if latencies[PRIMARY] < 1 else 5

    effects = run_watchdog(latencies, transfer_timeout_seconds if expected_targets else 10, etcd_leader=etcd_leader)

    assert effects.transfer_targets == expected_targets
    assert [call.args[1] for call in etcd_leadership.EtcdClient.call_args_list] == [etcd_leader] * len(expected_targets)


@pytest.mark.parametrize("latency_seconds", [0.34, 0.6])
def test_probe_connects_to_a_primary_with_slow_links(run_watchdog, latency_seconds):
    effects = run_watchdog({PRIMARY: latency_seconds, THIRD_NODE: math.inf}, 20, is_connected=False)

    # The silence during the first connection attempt counts as a failure.
    assert max(effects.revocation_times, default=0) < 5


def is_new_primary_followed(data_directory, monkeypatch, round_trip_seconds):
    """Return whether a standby whose WAL is a prefix of the new primary's follows it within 10 loop iterations."""

    async def fetch_history_row(query):
        await asyncio.sleep(QUERY_ROUND_TRIP_COUNT * round_trip_seconds)
        return "00000002", "1\t0/2000\tno recovery target specified\n"

    async def connect_database(url):
        await asyncio.sleep(CONNECTION_ROUND_TRIP_COUNT * round_trip_seconds)
        return Mock(fetchrow=fetch_history_row)

    server = Mock(data_dir=str(data_directory))
    server.is_starting.return_value = False
    rows_by_query = {patroni_loop._END_OF_WAL_QUERY: [(True,)], patroni_loop._POSITION_QUERY: [(0x1000,)]}
    server.query.side_effect = rows_by_query.get
    leader = Mock()
    leader.conn_kwargs.return_value = {"host": PRIMARY.host, "port": PRIMARY.postgres_port, "user": "postgres"}
    ha = patroni_loop.LedgerHa(Mock(postgresql=server))
    server.get_replica_timeline = lambda: 1
    with monkeypatch.context() as patch:
        patch.setattr(patroni_loop.asyncpg, "connect", connect_database)
        patch.setattr(patroni_loop.asyncio, "run", run_in_virtual_time)
        return any(ha._get_node_to_follow(Mock(leader=leader)) is leader for _ in range(10))


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.2, 0.6])
def test_standby_follows_a_new_primary_with_slow_links(tmp_path, monkeypatch, round_trip_seconds):
    monkeypatch.setattr(patroni_loop.Ha, "_get_node_to_follow", lambda self, cluster: cluster.leader)

    assert is_new_primary_followed(tmp_path, monkeypatch, round_trip_seconds)
