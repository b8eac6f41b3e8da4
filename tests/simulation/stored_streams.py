"""Helpers for the tests that read or delete ended streams."""

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import parse_receipt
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


def store_two_streams(router_count=3):
    cluster = SimulatedCluster(router_count=router_count).start(worker_count=2)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=5) for _ in range(2)]
    cluster.run_until(lambda: all(client.is_finished for client in clients))
    segment_id = parse_receipt(clients[0].receipt).segment_id
    cluster.run_until(
        lambda: cluster.routers[0].processes[0].core.journal.get_phase(segment_id) == "closed", 60, step_seconds=0.5
    )
    cluster.advance_time(3)
    return cluster, *clients


def has_stored_copy(router, client):
    return any(client.receipt.encode() in data for data in router.disks[0].files.values())
