"""Several wallets below their share are served beside one that wants the whole fleet."""

import pytest

from tests.simulation.cluster.cluster import WALLET_BALANCE
from tests.support.simulation.billing_scenarios import ENDLESS, SLOT_COUNT, RequestLoops, count_outcomes, create_cluster


@pytest.mark.parametrize("wallet_count", [4, 8])
def test_light_wallets_keep_their_slots_between_requests(wallet_count):
    cluster = create_cluster()
    flood = RequestLoops(cluster, 40, pause_seconds=0.4, answer_length=60)
    cluster.advance_time(1)
    light_loops = []
    for index in range(wallet_count):
        cluster.ledger.create_wallet(f"light{index}", WALLET_BALANCE)
        light_loops.append(RequestLoops(cluster, 1, wallet_id=f"light{index}", answer_length=20))
    # Running streams are never stopped, so the flood's first ones must end.
    cluster.run_until(lambda: all(client.is_finished for client in flood.clients[:40]))
    cluster.advance_time(3)
    for loops in light_loops:
        loops.clients.clear()

    cluster.advance_time(35)

    outcomes = count_outcomes(client for loops in light_loops for client in loops.clients if client.is_finished)
    assert set(outcomes) == {"stop"} and outcomes["stop"] >= 4 * wallet_count
    cluster.run_until(lambda: flood.count_open_streams() >= SLOT_COUNT - wallet_count - 1)


def test_endless_flood_does_not_take_the_slot_of_a_wallet_that_pauses_briefly():
    cluster = create_cluster()
    light_loops = []
    for index in range(6):
        cluster.ledger.create_wallet(f"light{index}", WALLET_BALANCE)
        light_loops.append(RequestLoops(cluster, 1, pause_seconds=0.4, wallet_id=f"light{index}", answer_length=20))
    cluster.advance_time(1)
    RequestLoops(cluster, 36, pause_seconds=0.4, **ENDLESS)

    cluster.advance_time(16)

    outcomes = count_outcomes(client for loops in light_loops for client in loops.clients if client.is_finished)
    assert set(outcomes) == {"stop"}
