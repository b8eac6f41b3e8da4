"""A query waits longer for its answer while messages between routers are late."""

from nobleflow.protocol.errors import RequestError
from tests.simulation.cluster.cluster import SimulatedCluster


def test_query_outlasts_a_stalled_link_while_timeouts_are_raised():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(router=cluster.routers[1], answer_length=199)
    cluster.run_until(lambda: client.token_ids)
    cluster.routers[0].processes[0].core._congestion.timeout_factor = 10

    cluster.isolate_router(cluster.routers[0])
    cluster.events.schedule(1.6, cluster.network.blocked_links.clear)

    assert not isinstance(cluster.query_stream(client.receipt), RequestError)
