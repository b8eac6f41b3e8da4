"""Prices, and the partial reservations of wallets with few credits."""

import copy
import dataclasses

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import SetKeyLimits, Settle
from nobleflow.protocol.prices import ModelPrice
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.cluster.sdk_calls import get_net_charge, wait_for_settlements

PRICE = ModelPrice(3, worker_share_percent=50, prompt_credits_per_thousand_tokens=250)


def start_cluster(balance, price=None):
    cluster = SimulatedCluster(config=CoreConfig(models=(replace(SIMULATED_MODEL, price=price or ModelPrice()),)))
    cluster.ledger.create_wallet("small", balance)
    return cluster.start(4)


def open_stream(cluster, **fields):
    return cluster.open_stream(**{"wallet_id": "small", "max_tokens": None, "answer_length": 1000} | fields)


@pytest.mark.parametrize(("has_log", "version"), [(True, 1), (False, 2)], ids=["version 1", "tables"])
def test_priced_request_is_refused_until_the_ledger_can_store_its_price(has_log, version):
    cluster = start_cluster(1000, PRICE)
    cluster.ledger.state.has_log, cluster.cluster_version.value = has_log, version

    client = open_stream(cluster, max_tokens=10)
    cluster.run_until(lambda: client.is_finished)

    assert client.response.status == 400 and "upgrade finalize" in client.error.message
    assert not cluster.ledger.list_accepted_receipts()


def test_prompt_of_a_stream_without_a_token_is_free():
    cluster = start_cluster(1000, PRICE)
    client = open_stream(cluster, max_tokens=10, prompt_length=3000)
    cluster.run_until(lambda: client.receipt, step_seconds=0.005)
    assert cluster.ledger.state.wallets["small"].reserved == 750 + 30

    client.cancel()
    wait_for_settlements(cluster, client)

    assert (client.token_ids, get_net_charge(cluster, "small")) == ([], 0)


@pytest.mark.parametrize("api", ["native", "chat"])
def test_request_without_max_tokens_does_not_delay_or_refuse_the_next(api):
    cluster = start_cluster(500)
    first = open_stream(cluster, api=api, answer_length=300)
    cluster.run_until(lambda: first.token_times)

    others = [open_stream(cluster, api=api, answer_length=50, router=cluster.routers[0]) for _ in range(3)]
    cluster.run_until(lambda: all(client.receipt for client in others), timeout_seconds=1)
    wait_for_settlements(cluster, first, *others)

    assert {client.end.reason for client in (first, *others)} == {"stop"}
    assert get_net_charge(cluster, "small") == 450


@pytest.mark.parametrize("is_streaming", [True, False])
def test_lone_answer_can_spend_the_whole_balance_without_a_stall(is_streaming):
    cluster = start_cluster(1001, PRICE)

    client = open_stream(cluster, api="chat", is_streaming=is_streaming)
    wait_for_settlements(cluster, client)

    assert (client.end.reason, client.end.token_count, get_net_charge(cluster, "small")) == ("length", 332, 1001)
    assert not is_streaming or client.get_longest_stall() < 0.15


def test_extension_is_requested_so_early_that_a_slow_ledger_causes_no_stall(monkeypatch):
    monkeypatch.setattr(LedgerLink, "_draw_delay", lambda self: 0.15)
    cluster = start_cluster(1001, PRICE)

    client = open_stream(cluster, api="chat", answer_length=200)
    wait_for_settlements(cluster, client)

    assert any(offsets and offsets.start < 200 for _, offsets in cluster.ledger.extensions[client.receipt])
    assert client.end.reason == "stop" and client.get_longest_stall() < 0.15


def test_openai_answer_waits_for_the_credits_of_a_closed_request():
    cluster = start_cluster(500)
    closed = open_stream(cluster, api="chat", max_tokens=495)
    cluster.run_until(lambda: closed.token_times)

    closed.disconnect()
    following = open_stream(cluster, api="chat", answer_length=100)
    wait_for_settlements(cluster, following)

    assert following.end == ("stop", 100)


def test_answer_waits_for_the_ledger_and_a_new_leader_continues_it_with_the_same_worker():
    cluster = start_cluster(400)
    client = open_stream(cluster, answer_length=300, router=cluster.routers[0])
    cluster.run_until(lambda: len(client.token_ids) > 120)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(15)
    assert len(client.token_ids) == cluster.ledger.get_record(client.receipt).reserved < 300

    cluster.routers[0].kill()
    cluster.advance_time(5)
    cluster.ledger.outage_started_at = None
    wait_for_settlements(cluster, client)

    record = cluster.ledger.get_record(client.receipt)
    assert (client.end.reason, record.charged, record.paid) == ("stop", 300, 300)


def test_new_leader_uses_the_extended_reservation_without_the_ledger():
    cluster = start_cluster(1200)
    client = open_stream(cluster, router=cluster.routers[0])
    cluster.run_until(lambda: len(client.token_ids) > 305)
    reserved = cluster.ledger.get_record(client.receipt).reserved
    assert reserved > 400

    cluster.ledger.outage_started_at = cluster.events.now
    cluster.routers[0].kill()

    cluster.run_until(lambda: len(client.token_ids) == reserved)


@pytest.mark.parametrize("available_count", [10, 100])
def test_answer_waits_for_credits_that_another_stream_has_only_reserved(available_count):
    cluster = start_cluster(1000)
    blocker = open_stream(cluster, max_tokens=1000 - available_count, answer_length=400)
    cluster.run_until(lambda: blocker.token_times)

    client = open_stream(cluster, answer_length=300)
    wait_for_settlements(cluster, blocker, client)

    assert (blocker.end, client.end, get_net_charge(cluster, "small")) == (("stop", 400), ("stop", 300), 700)


@pytest.mark.parametrize("departure", ["close", "half_open", "leader_crash"])
def test_answer_gets_the_credits_of_a_buffered_answer_whose_caller_has_left(departure):
    cluster = start_cluster(700)
    client = open_stream(cluster, router=cluster.routers[1])
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    buffered = open_stream(cluster, api="chat", is_streaming=False, idempotency_key="a", router=cluster.routers[0])
    wallet = cluster.ledger.state.wallets["small"]
    cluster.run_until(lambda: wallet.exhausted_credits)

    if departure == "leader_crash":
        cluster.routers[0].kill()
    buffered.disconnect(is_half_open=departure != "close")
    client.connect(cluster.routers[1])
    cluster.run_until(lambda: client.end, timeout_seconds=400)

    assert client.end == ("length", 700)


def test_buffered_answer_gets_the_credits_of_another_whose_caller_has_left():
    cluster = start_cluster(700)
    blocker = open_stream(cluster, max_tokens=300)
    cluster.run_until(lambda: blocker.token_ids)
    blocker.disconnect()
    fields = {"api": "chat", "is_streaming": False}
    first, second = (open_stream(cluster, idempotency_key=key, **fields) for key in "ab")
    cluster.run_until(lambda: cluster.ledger.state.wallets["small"].exhausted_credits == 400)

    first.disconnect()
    cluster.advance_time(1)
    blocker.connect()
    cluster.run_until(lambda: second.end, timeout_seconds=400)

    assert second.end == ("length", 400)


@pytest.mark.parametrize("buffered_count", [0, 1, 3])
def test_answers_that_wait_for_each_other_end_when_the_balance_is_spent(buffered_count):
    cluster = start_cluster(500)

    clients = [open_stream(cluster, api="chat", is_streaming=False) for _ in range(buffered_count)]
    clients += [open_stream(cluster) for _ in range(3 - buffered_count)]
    wait_for_settlements(cluster, *clients)

    assert ({client.end.reason for client in clients}, get_net_charge(cluster, "small")) == ({"length"}, 500)


def test_answer_that_stops_at_the_end_of_its_reservation_needs_no_ledger():
    cluster = start_cluster(400)
    client = open_stream(cluster, answer_length=100)
    cluster.run_until(lambda: client.token_ids)
    assert cluster.ledger.get_record(client.receipt).reserved == 100
    cluster.ledger.outage_started_at = cluster.events.now

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 100)


def test_answer_whose_reservation_a_restore_has_lost_is_complete():
    cluster = start_cluster(400)
    backup = copy.deepcopy(cluster.ledger.state)
    client = open_stream(cluster, answer_length=300)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.state, cluster.ledger.is_restored = backup, True

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 300)


def test_each_closed_request_may_have_a_successor_that_waits():
    cluster = start_cluster(4200)
    for _ in range(3):
        cluster.add_worker(slot_count=8)
    cluster.advance_time(1.5)
    fields = {"api": "chat", "max_tokens": 500, "router": cluster.routers[0]}
    closed = [open_stream(cluster, **fields) for _ in range(8)]
    cluster.run_until(lambda: all(client.token_times for client in closed))

    for client in closed:
        client.disconnect()
    following = [open_stream(cluster, **fields | {"max_tokens": 400, "answer_length": 5}) for _ in range(8)]
    cluster.run_until(lambda: all(client.is_finished for client in following))

    assert [client.end for client in following] == [("stop", 5)] * 8


def test_openai_request_waits_for_the_token_rate_that_a_closed_one_holds():
    cluster = start_cluster(10**6)
    closed = open_stream(cluster, api="chat", max_tokens=4096, is_sdk=True)
    cluster.ledger.apply_operation(SetKeyLimits("small", closed.request.key_id, KeyLimits(tokens_per_minute=5000)))
    cluster.run_until(lambda: closed.token_times)

    closed.disconnect()
    following = cluster.send_request(dataclasses.replace(closed.request, answer_length=5))
    cluster.run_until(lambda: following.is_finished)

    assert [response.status for response in following.responses] == [200]


def test_native_request_is_not_refused_for_a_stream_that_has_just_ended(monkeypatch):
    cluster, clients, settle = start_cluster(1500), [], LedgerLink.settle

    def delay_settlement(link, operation, callback):
        cluster.events.schedule(0.2 if isinstance(operation, Settle) else 0, settle, link, operation, callback)

    monkeypatch.setattr(LedgerLink, "settle", delay_settlement)
    for router in cluster.routers:
        clients.append(client := open_stream(cluster, api="native", max_tokens=900, answer_length=3, router=router))
        cluster.run_until(lambda client=client: client.is_finished, step_seconds=0.001)

    assert [client.end for client in clients] == [("stop", 3)] * len(clients)
