"""A request between its arrival and its acceptance, which a ledger outage prolongs."""

from dataclasses import replace

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster


def create_cluster(worker_router_index=0):
    """Return a cluster with one slot."""
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[worker_router_index], slot_count=1)
    cluster.advance_time(1.5)
    return cluster


def open_pending_request(cluster, **fields):
    cluster.ledger.outage_started_at = cluster.events.now
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10, **fields)
    cluster.advance_time(0.02)
    return client


def end_outage(cluster, client):
    cluster.advance_time(1)
    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: client.responses[0].status)


@pytest.mark.parametrize("worker_router_index", [0, 1])
def test_request_is_refused_if_the_worker_of_its_held_slot_has_left(worker_router_index):
    cluster = create_cluster(worker_router_index)
    client = open_pending_request(cluster)
    cluster.workers[0].drop()

    end_outage(cluster, client)

    assert client.responses[0].status == 429


def test_request_is_refused_if_the_router_of_its_held_slot_is_unreachable():
    cluster = create_cluster(worker_router_index=1)
    cluster.ledger.outage_started_at = cluster.events.now
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.advance_time(0.0025)
    cluster.network.blocked_links.append(("router0", "router1"))
    cluster.advance_time(0.002)
    cluster.isolate_router(cluster.routers[1])

    end_outage(cluster, client)

    assert client.responses[0].status == 429


def test_later_request_does_not_take_a_held_slot():
    cluster = create_cluster()
    cluster.ledger.create_wallet("other", 1000)
    first_client, second_client = open_pending_request(cluster), open_pending_request(cluster, wallet_id="other")

    end_outage(cluster, first_client)

    assert (first_client.responses[0].status, second_client.responses[0].status) == (200, 429)


@pytest.mark.parametrize("is_draining", [False, True])
def test_request_that_cannot_succeed_gets_503_at_once(is_draining):
    cluster = create_cluster(worker_router_index=1)
    if is_draining:
        cluster.routers[0].processes[0].core.start_drain()
    else:
        cluster.ledger.outage_started_at = cluster.events.now
        cluster.advance_time(5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)

    cluster.advance_time(0.01)

    assert client.response.status == 503


def test_refused_wallet_can_still_spend_its_balance_without_max_tokens():
    cluster = create_cluster()
    cluster.ledger.create_wallet("poor", 5)
    fields = {"router": cluster.routers[0], "wallet_id": "poor", "answer_length": 10}
    refused_client = cluster.open_stream(max_tokens=6, **fields)
    cluster.run_until(lambda: refused_client.is_finished)

    client = cluster.open_stream(max_tokens=None, **fields)
    cluster.run_until(lambda: client.is_finished)

    assert (refused_client.error.code, client.end) == ("insufficient_balance", ("length", 5))


def test_idempotency_key_of_another_request_is_a_conflict():
    cluster = create_cluster()
    first_client = cluster.open_stream(answer_length=10, idempotency_key="key")
    cluster.run_until(lambda: first_client.is_finished)

    client = cluster.send_request(replace(first_client.request, prompt_length=21))
    cluster.run_until(lambda: client.is_finished)

    assert client.response.status == 409


def test_long_prefill_counts_for_every_slot_of_its_worker():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], slot_count=4)
    cluster.advance_time(1.5)
    client = cluster.open_stream(answer_length=100, prompt_length=3000)
    [pool] = cluster.routers[0].processes[0].core._registry.pools.values()

    cluster.advance_time(0.5)
    assert pool.shares.compute_usage(client.request.wallet_id) == 4
    cluster.run_until(lambda: client.token_ids)
    assert pool.shares.compute_usage(client.request.wallet_id) == 1


def test_new_leader_releases_the_reservation_whose_answer_its_predecessor_never_got():
    cluster = create_cluster(worker_router_index=1)
    cluster.ledger.loss_probability = 1
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(cluster.ledger.count_open_reservations)
    cluster.routers[0].kill()
    client.disconnect()
    cluster.ledger.loss_probability = 0

    cluster.advance_time(3)

    assert cluster.ledger.count_open_reservations() == 0


def test_reader_that_left_before_the_first_assignment_waits_for_its_slot_and_is_not_interrupted():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.receipt, step_seconds=0.001)
    client.disconnect()
    cluster.advance_time(1)
    borrower = cluster.open_stream(answer_length=300, max_tokens=300)
    cluster.run_until(lambda: borrower.token_ids)
    client.connect()

    cluster.run_until(lambda: client.is_finished and borrower.is_finished)

    assert (client.end, borrower.end) == (("stop", 10), ("length", 300))


def test_sealed_segment_stays_open_for_a_request_that_waits_for_a_slot():
    cluster = create_cluster(worker_router_index=1)
    cluster.routers[1].pause()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.advance_time(0.02)
    cluster.routers[0].processes[0].core._allocator.seal_segment()
    cluster.advance_time(0.3)

    cluster.routers[1].resume()
    cluster.run_until(lambda: client.is_finished)

    assert [response.status for response in client.responses] == [200]


def test_only_the_first_request_of_an_empty_wallet_reaches_a_reservation():
    cluster = create_cluster()
    cluster.ledger.create_wallet("empty", 0)

    for _ in range(3):
        client = cluster.open_stream(router=cluster.routers[0], wallet_id="empty", answer_length=1)
        cluster.advance_time(0.5)
        assert client.error.code == "insufficient_balance"

    assert len(cluster.ledger.state.receipts) == 1
