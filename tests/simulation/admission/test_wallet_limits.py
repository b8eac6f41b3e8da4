"""One wallet takes neither all connections of a process nor the fleet without paying."""

import pytest

from nobleflow.streams.admission.unpaid_work import UNPAID_TOKEN_ALLOWANCE
from tests.simulation.cluster.clients import Client
from tests.support.simulation.wallet_limits import create_cluster


def test_readers_of_one_wallet_leave_connections_for_others():
    cluster = create_cluster()
    router = cluster.routers[0]
    shares = router.processes[0].core._reader_registry.shares
    shares.max_connections = 10
    caller = cluster.open_stream(router=router, answer_length=199)
    cluster.run_until(lambda: caller.receipt)
    readers = [Client(cluster, caller.request, caller.receipt) for _ in range(9)]
    for reader in readers:
        reader.connect(router)
    cluster.advance_time(0.05)

    refused_client = cluster.open_stream(router=router, answer_length=5)
    other_client = cluster.open_stream(router=router, answer_length=5, wallet_id="other")
    cluster.run_until(lambda: other_client.is_finished)

    assert sorted(reader.responses[0].status for reader in readers) == [200] * 8 + [503]
    assert [client.responses[0].status for client in (refused_client, other_client)] == [503, 200]
    cluster.run_until(lambda: all(client.is_finished for client in (caller, refused_client, *readers)))
    assert not shares._counts


@pytest.mark.parametrize("is_streaming", [False, True])
def test_wallet_that_leaves_its_whole_answers_gets_one_slot_for_them(is_streaming):
    cluster = create_cluster()
    fields = {"router": cluster.routers[0], "api": "chat", "answer_length": 2000, "max_tokens": 2000}
    clients = [cluster.open_stream(is_streaming=is_streaming, **fields) for _ in range(6)]
    metrics = cluster.routers[0].processes[0].core._table.context.metrics
    cluster.run_until(lambda: metrics.delivered_token_count > UNPAID_TOKEN_ALLOWANCE)
    for client in clients:
        client.disconnect()
    cluster.advance_time(3)

    fields["answer_length"] = 40
    clients = [cluster.open_stream(is_streaming=False, **fields) for _ in range(3)]
    clients += [cluster.open_stream(**fields), cluster.open_stream(is_streaming=False, wallet_id="other", **fields)]
    cluster.run_until(lambda: all(client.is_finished for client in clients))

    statuses = [client.response.status for client in clients]
    assert (sorted(statuses[:3]), statuses[3:]) == ([200] * 3 if is_streaming else [200, 429, 429], [200, 200])


def test_requests_that_arrive_together_keep_to_their_wallets_share():
    cluster = create_cluster()
    cluster.add_worker(router=cluster.routers[0], slot_count=8)
    cluster.advance_time(1.5)
    cluster.routers[0].processes[0].core.stream_service.set_max_connections(10)

    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=199) for _ in range(10)]
    cluster.run_until(lambda: all(client.responses[0].status for client in clients))

    assert sorted(client.responses[0].status for client in clients) == [200] * 9 + [503]


def test_first_round_of_closed_requests_is_free_and_the_next_is_limited_until_the_count_halves(monkeypatch):
    half_life_seconds = 60
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.HALF_LIFE_SECONDS", half_life_seconds)
    cluster = create_cluster()
    fields = {"router": cluster.routers[0], "api": "chat", "is_streaming": False, "max_tokens": 4000}
    clients = [cluster.open_stream(answer_length=4000, **fields) for _ in range(6)]
    metrics = cluster.routers[0].processes[0].core._table.context.metrics
    cluster.run_until(lambda: metrics.delivered_token_count > 2 * UNPAID_TOKEN_ALLOWANCE, timeout_seconds=24)
    assert len(cluster.workers[0].list_jobs()) == len(clients)
    for client in clients:
        client.disconnect()
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    assert [record.charged for record in cluster.ledger.state.receipts.values()] == [0] * len(clients)

    for wait_seconds, expected_statuses in (0, [200, 429]), (2 * half_life_seconds, [200, 200]):
        cluster.advance_time(wait_seconds)
        clients = [cluster.open_stream(answer_length=40, **fields) for _ in range(2)]
        cluster.run_until(lambda clients=clients: all(client.is_finished for client in clients))
        assert sorted(client.response.status for client in clients) == expected_statuses
