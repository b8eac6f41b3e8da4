"""Set-up and checks that the tests of undelivered answers share."""

from tests.simulation.cluster.cluster import WALLET_BALANCE, WALLET_ID, SimulatedCluster

WHOLE_ANSWER = {"api": "chat", "is_streaming": False}


def get_wallet_amounts(cluster):
    """Return the charged and the reserved credits."""
    wallet = cluster.ledger.state.wallets[WALLET_ID]
    return WALLET_BALANCE - wallet.balance, wallet.reserved


def create_cluster():
    """No worker is connected to the first router, which the tests kill."""
    cluster = SimulatedCluster().start()
    for router in cluster.routers[1:]:
        cluster.add_worker(router=router)
    cluster.advance_time(1.5)
    return cluster
