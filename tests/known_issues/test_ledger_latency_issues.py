"""Open bugs of ledger nodes that are slow or paused. Each test asserts the promised behavior. See journal/bugs."""

import asyncio
import contextlib
import json
from unittest.mock import AsyncMock, Mock

import pytest
from patroni.dcs import SyncState

from nobleflow.ledger.node import patroni_loop, startup_barrier
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.etcd import _encode
from nobleflow.ledger.node.patroni_state import _SYNC_KEY
from nobleflow.ledger.node.recovery import EmptyCopy, NodeStatus
from tests.known_issues.setup_checks import check_setup
from tests.support.unit.ledger_nodes import MEMBERS, PRIMARY, STANDBY, THIRD_NODE, run_in_virtual_time


def is_startup_barrier_opened(data_directory, round_trip_seconds):
    """Return whether THIRD_NODE joins within 120 s, while the slow PRIMARY is the leader of a quorum of two."""
    sync_entry = {"key": _encode(_SYNC_KEY), "value": _encode(json.dumps({"leader": PRIMARY.name})), "mod_revision": 1}

    @contextlib.asynccontextmanager
    async def post_etcd_request(url, **options):
        await asyncio.sleep(2 * round_trip_seconds)  # One round trip to etcd's leader, and one for its quorum.
        yield Mock(json=AsyncMock(return_value={"kvs": [sync_entry], "succeeded": True, "members": []}))

    config = NodeConfig(
        member=THIRD_NODE, members=MEMBERS, data_directory=data_directory, secrets_file=data_directory / "secrets"
    )
    database = Mock(measure=AsyncMock(return_value=EmptyCopy()))
    barrier = startup_barrier.StartupBarrier(
        config, NodeStatus(attempt_id="third"), Mock(post=post_etcd_request), database
    )
    with contextlib.suppress(TimeoutError):
        run_in_virtual_time(asyncio.wait_for(barrier.wait_until_open(), 120))
        return True
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="latency-1: every request to etcd's quorum times out")
def test_latency_1_restarted_node_joins_while_the_primary_has_slow_links(tmp_path, monkeypatch):
    statuses = {STANDBY.name: NodeStatus(attempt_id="standby", role="catching_up")}
    monkeypatch.setattr(startup_barrier, "fetch_statuses", AsyncMock(return_value=statuses))
    with check_setup():
        assert is_startup_barrier_opened(tmp_path, round_trip_seconds=0.001)

    assert is_startup_barrier_opened(tmp_path, round_trip_seconds=0.6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="money-4: the sync key names only the successor")
def test_money_4_another_node_can_take_over_from_a_successor_that_pauses_at_its_promotion(tmp_path, monkeypatch):
    with check_setup():
        monkeypatch.setattr(patroni_loop, "record_promotion", Mock())
        daemon = Mock(postgresql=Mock(data_dir=str(tmp_path)))
        daemon.postgresql.name = STANDBY.name
        ha = patroni_loop.LedgerHa(daemon)
        ha.is_synchronous_mode = lambda: True
        ha.cluster = Mock(sync=SyncState("7", PRIMARY.name, f"{STANDBY.name},{THIRD_NODE.name}", 0))
        assert ha.process_sync_replication_prepromote()
        leader_name, standby_names, *_ = daemon.dcs.write_sync_state.call_args.args
        assert leader_name == STANDBY.name

    assert standby_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="links-3: the target's link must be under 0.15 s")
def test_links_3_etcd_leadership_moves_to_a_link_that_is_three_times_faster(run_watchdog):
    with check_setup():
        assert run_watchdog({PRIMARY: 0.6, THIRD_NODE: 0.12}, 10, etcd_leader=PRIMARY).transfer_targets

    assert run_watchdog({PRIMARY: 0.6, THIRD_NODE: 0.18}, 10, etcd_leader=PRIMARY).transfer_targets


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="links-4: a standby with only slow links revokes nothing")
def test_links_4_stalled_primary_is_replaced_although_all_links_are_slow(run_watchdog):
    with check_setup():
        assert run_watchdog({PRIMARY: 0.25, THIRD_NODE: 0.25}, 60, is_committing=False).revoke_lock.called

    assert run_watchdog({PRIMARY: 0.34, THIRD_NODE: 0.34}, 60, is_committing=False).revoke_lock.called
