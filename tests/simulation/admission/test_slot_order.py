"""Handoffs precede returning readers, which precede new requests, whatever the kind and the process of the slot."""

from dataclasses import replace
from math import inf

import pytest

from nobleflow.api.request_deadline import RequestDeadline
from nobleflow.protocol.generation import GRAMMAR
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import WALLET_BALANCE, SimulatedCluster
from tests.simulation.cluster.requests import StreamRequest
from tests.support.simulation.billing_scenarios import ENDLESS, RequestLoops, wait_for_answers

SCHEMA_FIELDS = {"api": "chat", "constraint": "words"}
EXTRA_SEQUENCE_PROFILE = {"slot_count": 1, "extra_sequence_count": 2, "cache_tokens": 50_000}


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def create_cluster(wallet_count, **profile):
    """The only worker is connected to the second router."""
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys="never")).start()
    cluster.checker.disk_search_interval = 1000
    for index in range(wallet_count):
        cluster.ledger.create_wallet(f"wallet{index}", WALLET_BALANCE)
    cluster.worker_capabilities = (GRAMMAR,)
    cluster.add_worker(router=cluster.routers[1], **profile)
    cluster.advance_time(2)
    return cluster


def start_stream(cluster, router_index=1, **fields):
    client = cluster.open_stream(router=cluster.routers[router_index], **fields)
    cluster.run_until(lambda: client.token_times or client.error)
    return client


def finish_first_turn(cluster, **fields):
    client = start_stream(cluster, answer_length=5, **fields)
    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(0.6)
    return client


@pytest.mark.parametrize("leader_index", [0, 1], ids=["remote", "local"])
def test_later_turn_gets_no_extra_sequence_while_a_handoff_waits(leader_index):
    cluster = create_cluster(2, shared_context_tokens=4000, **EXTRA_SEQUENCE_PROFILE)
    first_turn = finish_first_turn(cluster, prompt_length=1000, prompt_token_ids=(1,) * 1000)
    start_stream(cluster, wallet_id="wallet0", answer_length=160, max_tokens=2000)
    lost_worker = cluster.add_worker(router=cluster.routers[leader_index], slot_count=1)
    cluster.advance_time(1)
    client = start_stream(cluster, leader_index, wallet_id="wallet1", answer_length=100, max_tokens=3000)
    lost_worker.drop()
    lost_worker.pause()
    cluster.advance_time(1.5)

    prompt = (*first_turn.request.prompt_token_ids, *first_turn.token_ids, 7)
    later_turn = start_stream(cluster, prompt_token_ids=prompt, answer_length=500, max_tokens=500)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 100)
    assert later_turn.error.code == "overloaded"


@pytest.mark.parametrize(("shared_context_tokens", "is_accepted"), [(2900, False), (6000, True)])
def test_later_turn_gets_an_extra_sequence_only_if_one_token_for_each_new_byte_fits(
    monkeypatch, shared_context_tokens, is_accepted
):
    """The second turn's estimate is about 1,500 tokens, and its upper bound is about 3,000."""
    messages, build_body = [{"role": "user", "content": "word" * 1000}], StreamRequest._build_body
    monkeypatch.setattr(StreamRequest, "_build_body", lambda request: build_body(request) | {"messages": messages})
    cluster = create_cluster(1, shared_context_tokens=shared_context_tokens, **EXTRA_SEQUENCE_PROFILE)
    finish_first_turn(cluster, api="chat")
    first_messages, messages = messages, [{"role": "user", "content": "Hi"}]
    start_stream(cluster, api="chat", wallet_id="wallet0", answer_length=200)

    messages = [*first_messages, {"role": "assistant", "content": "Done"}, {"role": "user", "content": "1" * 2000}]
    later_turn = cluster.open_stream(router=cluster.routers[1], api="chat", answer_length=5)

    assert bool(wait_for_answers(cluster, [later_turn])) == is_accepted


@pytest.mark.parametrize("has_mixed_fleet", [False, True])
def test_returning_reader_gets_the_next_slot_although_requests_wait_at_the_workers_router(has_mixed_fleet):
    cluster, fields = create_cluster(8, slot_count=1), dict(SCHEMA_FIELDS) if has_mixed_fleet else {}
    if has_mixed_fleet:
        cluster.worker_capabilities = ()
        cluster.add_worker(router=cluster.routers[1], slot_count=4)
        cluster.advance_time(2)
    client = start_stream(cluster, 0, **ENDLESS, **fields | {"api": "native", "has_messages": True})
    fields |= {"router": cluster.routers[1], "answer_length": 40}
    loops = [RequestLoops(cluster, 1, wallet_id=f"wallet{index}", **fields) for index in range(8)]

    for _ in range(3):
        client.disconnect()
        cluster.run_until(lambda: client.receipt not in cluster.workers[0].agent.jobs)
        cluster.advance_time(0.5)
        token_count, returned_at = cluster.query_stream(client.receipt).token_count, cluster.events.now
        client.connect(cluster.routers[0])
        cluster.run_until(lambda count=token_count: len(client.token_ids) > count, 120)

        assert not [item for loop in loops for item in loop.clients if (item.accepted_at or 0) > returned_at]


@pytest.mark.parametrize("router_index", [0, 1], ids=["remote", "local"])
@pytest.mark.parametrize("fields", [{}, SCHEMA_FIELDS], ids=["plain", "schema"])
def test_waiting_requests_get_the_slots_that_become_free_together(router_index, fields):
    cluster = create_cluster(56, slot_count=32, prefill_tokens_per_second=100_000)
    for index in range(24, 56):
        start_stream(cluster, wallet_id=f"wallet{index}", **ENDLESS)
    router = cluster.routers[router_index]
    clients = [cluster.open_stream(router=router, wallet_id=f"wallet{i}", **ENDLESS, **fields) for i in range(24)]
    cluster.advance_time(0.3)
    assert not any(client.receipt for client in clients)

    cluster.routers[1].processes[0].core.cancel_streams(lambda request: True)

    assert len(wait_for_answers(cluster, clients)) == 24


def test_requests_with_a_schema_get_as_many_slots_of_a_full_fleet_as_plain_ones():
    cluster = create_cluster(200, slot_count=4)
    for index in range(200):
        request = cluster.build_request(wallet_id=f"wallet{index}", api="chat", answer_length=20)
        cluster.send_request(replace(request, constraint="words" if index % 2 else None), cluster.routers[1])
        cluster.advance_time(cluster.random.uniform(0.03, 0.13))

    accepted = wait_for_answers(cluster, cluster.clients)

    assert 0.35 < sum(client.request.constraint is not None for client in accepted) / len(accepted) < 0.65


def test_reader_that_waits_for_a_grammar_worker_keeps_no_slot_of_another_worker():
    cluster = create_cluster(3, slot_count=1)
    cluster.worker_capabilities = ()
    cluster.add_worker(router=cluster.routers[1], slot_count=1)
    cluster.advance_time(2)
    fields = ENDLESS | SCHEMA_FIELDS | {"api": "native", "has_messages": True}
    returning = start_stream(cluster, wallet_id="wallet0", **fields)
    returning.disconnect()
    cluster.run_until(lambda: returning.receipt not in cluster.workers[0].agent.jobs)
    cluster.advance_time(1)
    assert start_stream(cluster, wallet_id="wallet1", **fields).error is None
    token_count = cluster.query_stream(returning.receipt).token_count
    returning.connect(cluster.routers[1])
    cluster.advance_time(2)

    plain = start_stream(cluster, wallet_id="wallet2", answer_length=5)

    assert (plain.error, len(returning.token_ids)) == (None, token_count)


def test_request_that_has_used_half_its_deadline_still_waits_for_a_slot(monkeypatch):
    cluster = create_cluster(2, slot_count=1)
    blocker = start_stream(cluster, wallet_id="wallet0", answer_length=10, max_tokens=10)
    monkeypatch.setattr(RequestDeadline, "measure_remaining_seconds", lambda _: 2.0)

    client = start_stream(cluster, wallet_id="wallet1", answer_length=5)

    assert client.error is None
    assert client.accepted_at >= blocker.token_times[-1]
