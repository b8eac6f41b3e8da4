"""A holder that may have missed a deletion asks the ledger before it serves a stream."""

import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import parse_receipt
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster


def query_stream(cluster, router, client, *, deletes=False):
    """Return the error's code, or None if the stream is served."""
    outcomes = []
    service = router.processes[0].core.stream_service
    service.query_stream(
        client.receipt, client.request.wallet_id, lambda outcome, _: outcomes.append(outcome), deletes=deletes
    )
    cluster.run_until(lambda: outcomes)
    return outcomes[0].code if isinstance(outcomes[0], RequestError) else None


def store_two_streams():
    cluster = SimulatedCluster().start(worker_count=2)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=5) for _ in range(2)]
    cluster.run_until(lambda: all(client.is_finished for client in clients))
    segment_id = parse_receipt(clients[0].receipt).segment_id
    cluster.run_until(
        lambda: cluster.routers[0].processes[0].core.journal.get_phase(segment_id) == "closed", 60, step_seconds=0.5
    )
    cluster.advance_time(3)
    return cluster, *clients


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["alone", "beside an old disk"])
def test_holder_that_missed_a_deletion_does_not_serve_the_stream(has_old_disk):
    cluster, deleted, kept = store_two_streams()
    restored, crashed, absent = cluster.routers
    absent.kill()
    backup = restored.disks[0].copy()
    assert query_stream(cluster, restored, deleted, deletes=True) == "not_found"
    crashed.kill()
    restored.kill()
    restored.disks[0] = backup
    running_routers = [absent, restored] if has_old_disk else [absent]
    for router in running_routers:
        router.start()
    cluster.advance_time(5)

    for router in running_routers:
        assert query_stream(cluster, router, deleted) == "not_found"
        assert query_stream(cluster, router, kept) is None
        reader = Client(cluster, kept.request, kept.receipt)
        reader.connect(router)
        cluster.run_until(lambda reader=reader: reader.is_finished, 1)
        assert reader.token_ids == kept.token_ids


def test_holders_that_have_all_answered_each_other_need_no_ledger():
    cluster, deleted, kept = store_two_streams()
    for router in cluster.routers:
        router.kill()
    for router in cluster.routers:
        router.start()
        cluster.advance_time(2)
    cluster.ledger.outage_started_at = cluster.events.now

    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "not_found"
    for router in cluster.routers:
        assert query_stream(cluster, router, kept) is None
