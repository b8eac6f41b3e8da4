"""Set-up and checks that the tests of billing readers share."""

from tests.simulation.cluster.cluster import SimulatedCluster

TOKENS_PER_SECOND = 20
WHOLE_ANSWER = {"api": "chat", "is_streaming": False}


def create_cluster():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=TOKENS_PER_SECOND)
    cluster.advance_time(1.5)
    return cluster
