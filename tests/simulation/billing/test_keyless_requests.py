"""Requests without an idempotency key, whose receipt only the first response can reveal."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster


def open_stream_during_ledger_outage(cluster, **fields):
    cluster.ledger.outage_started_at = cluster.events.now
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10, **fields)
    cluster.advance_time(0.05)
    return client


@pytest.mark.parametrize("partition_seconds", [0.6, 0.8, 1.0, 1.2])
def test_takeover_before_the_reservation_does_not_cancel_the_stream_of_a_waiting_client(partition_seconds):
    cluster = SimulatedCluster().start(3)
    client = open_stream_during_ledger_outage(cluster)
    for other_id in ("router1", "router2"):
        cluster.network.blocked_links += [("router0", other_id), (other_id, "router0")]
    cluster.advance_time(partition_seconds - 0.1)
    cluster.ledger.outage_started_at = None
    cluster.advance_time(0.1)
    cluster.network.blocked_links.clear()

    cluster.run_until(lambda: client.is_finished)

    assert (client.end.reason, len(client.token_ids)) == ("stop", 10)


@pytest.mark.parametrize("is_background", [False, True])
def test_request_whose_client_left_before_the_reservation_is_withdrawn(is_background):
    cluster = SimulatedCluster().start(3)
    client = open_stream_during_ledger_outage(cluster, is_background=is_background)
    client.response.close()
    cluster.advance_time(0.1)
    cluster.ledger.outage_started_at = None

    cluster.advance_time(1)

    assert cluster.ledger.list_accepted_receipts() == []
    assert cluster.ledger.count_open_reservations() == 0
    assert not any(worker.list_jobs() for worker in cluster.workers)
