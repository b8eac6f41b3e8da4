"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

from types import SimpleNamespace

import pytest

from nobleflow.ledger.node.history import read_history
from nobleflow.ledger.node.patroni_loop import _TIMELINE_TAG, _format_timeline_tag, select_following_members
from nobleflow.protocol.ledger import RevokeWorker
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="failover-5: a node of 0.3.0 stays a failover candidate")
def test_failover_5_migrated_ledger_fails_over_to_an_upgraded_node(tmp_path):
    history = read_history(tmp_path)
    data = {"replication_state": "streaming", "timeline": history[-1].number}
    upgraded = SimpleNamespace(data=data, tags={_TIMELINE_TAG: _format_timeline_tag(history)})
    outdated = SimpleNamespace(data=data, tags={})

    candidates = select_following_members(SimpleNamespace(members=[upgraded, outdated], sync=None), str(tmp_path))

    if upgraded not in candidates.members:
        pytest.fail("the upgraded standby is not a candidate")
    assert candidates.members == [upgraded]
