"""END alone decides the pay, so no step of the ledger's date changes it."""

import pytest

from nobleflow.protocol.ledger import RevokeWorker
from tests.simulation.cluster.cluster import SimulatedCluster


@pytest.mark.parametrize("step_seconds", [-90, 0, 90])
@pytest.mark.parametrize("is_leader_lost", [False, True])
@pytest.mark.parametrize(("is_revoked_before_end", "expected_amount"), [(False, 100), (True, 0)])
def test_worker_is_paid_unless_the_leader_knew_of_its_revocation_at_the_end(
    step_seconds, is_leader_lost, is_revoked_before_end, expected_amount
):
    cluster = SimulatedCluster().start(worker_count=1)
    ledger, [worker], leader = cluster.ledger, cluster.workers, cluster.routers[0]
    client = cluster.open_stream(router=leader, answer_length=100, max_tokens=100)
    cluster.run_until(lambda: client.token_ids)
    ledger.outage_started_at = cluster.events.now
    leader.processes[0].core.set_payee_check(lambda *_: is_revoked_before_end)
    cluster.run_until(lambda: client.is_finished)

    ledger.unix_offset_seconds = step_seconds
    ledger.state.receipt_time = ledger.get_unix_time()
    ledger.apply_operation(RevokeWorker(worker.worker_id))
    for process in cluster.list_processes():
        process.core.set_payee_check(lambda *_: not is_revoked_before_end)
    if is_leader_lost:
        cluster.lose_router(leader)
    ledger.outage_started_at = None
    cluster.run_until(lambda: ledger.get_record(client.receipt).charged == 100)

    assert ledger.get_record(client.receipt).paid == expected_amount
