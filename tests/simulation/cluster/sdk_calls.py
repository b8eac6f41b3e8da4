"""Attempts of a keyless SDK call, sent one by one, and what the wallet has paid for them."""

from nobleflow.ledger.rules import describe_receipt
from tests.simulation.cluster.cluster import WALLET_ID, SimulatedCluster
from tests.simulation.cluster.responses import RESPONSE_CLASSES

SDK_CALL = {"api": "chat", "is_streaming": False, "is_sdk": True}
STREAMING_SDK_CALL = {"api": "chat", "is_sdk": True}
BACKGROUND_SDK_CALL = {"api": "responses", "is_streaming": False, "is_background": True, "is_sdk": True}


def create_cluster():
    """No worker is connected to the first router, so a test can kill it."""
    cluster = SimulatedCluster().start()
    for router in cluster.routers[1:]:
        cluster.add_worker(router=router)
    cluster.advance_time(1.5)
    return cluster


def send_attempt(cluster, request, attempt_index):
    """Return the response, which is read until the test closes it, as a proxy would."""
    process = cluster.routers[1].processes[0]
    return RESPONSE_CLASSES[request.api](process, request.encode_creation(attempt_index), handle_update=lambda _: None)


def wait_for_settlements(cluster, *calls):
    """`calls` are clients or responses that must have ended first."""
    cluster.run_until(lambda: all(call.end for call in calls) and not cluster.ledger.count_open_reservations())


def get_net_charge(cluster, wallet_id=WALLET_ID):
    wallet = cluster.ledger.state.wallets[wallet_id]
    assert wallet.reserved == 0, wallet
    return wallet.deposited - wallet.balance


def get_receipt_amounts(cluster, receipt):
    """Return the charged and the refunded credits."""
    info = describe_receipt(cluster.ledger.state, cluster.ledger.get_record(receipt))
    return info.charged, info.refunded
