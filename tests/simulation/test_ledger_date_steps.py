"""A step of the ledger's date changes no payment."""

from nobleflow.protocol.ledger import RevokeWorker
from tests.simulation.cluster.cluster import SimulatedCluster


def test_stream_that_ended_before_a_revocation_is_paid_after_a_clock_step():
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
