"""Open bugs of ledger nodes with slow links. Each test asserts the promised behavior. See journal/bugs."""

import asyncio
from unittest.mock import Mock

import pytest

from nobleflow.ledger.node import patroni_loop
from nobleflow.ledger.node.stall_detector import FAILOVER_TIMEOUT_SECONDS
from tests.known_issues.setup_checks import check_setup
from tests.unit.ledger import test_slow_primary
from tests.unit.ledger.test_slow_primary import PRIMARY, THIRD_NODE, VirtualTimeLoop

CONNECTION_ROUND_TRIP_COUNT = 4  # TCP handshake, SSLRequest, TLS handshake, startup message
QUERY_ROUND_TRIP_COUNT = 2  # prepare, execute

run_watchdog = test_slow_primary.run_watchdog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="standbys-1: the slow standby revokes the leader lock")
def test_standbys_1_slow_standby_does_not_replace_a_primary_that_the_third_node_reaches(run_watchdog):
    # Both links of the standby are slow. THIRD_NODE reports `has_primary_contact`, and commits wait for its clone.
    latencies = {PRIMARY: 0.6, THIRD_NODE: 0.6}

    with check_setup():
        effects = run_watchdog(latencies, 2 * FAILOVER_TIMEOUT_SECONDS, is_committing=False)

    effects.revoke_lock.assert_not_called()


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="latency-1: reading the primary's history times out")
@pytest.mark.parametrize("round_trip_seconds", [0.2, 0.6])
def test_latency_1_standby_follows_a_new_primary_with_slow_links(tmp_path, monkeypatch, round_trip_seconds):
    monkeypatch.setattr(patroni_loop.Ha, "_get_node_to_follow", lambda self, cluster: cluster.leader)
    with check_setup():
        assert is_new_primary_followed(tmp_path, monkeypatch, round_trip_seconds=0.001)

    assert is_new_primary_followed(tmp_path, monkeypatch, round_trip_seconds)
