"""Set-up and checks that the tests of wallet limits share."""

from tests.simulation.cluster.cluster import SimulatedCluster


def create_cluster():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=120, slot_count=8)
    cluster.ledger.create_wallet("other", 2000)
    cluster.advance_time(1.5)
    return cluster
