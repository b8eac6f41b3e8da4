"""A reader causes no charge, acknowledges no stream and revokes no close until its client has been verified."""

from dataclasses import replace

import pytest

from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.streams.records import Accept
from nobleflow.streams.segments.table import Segment
from tests.simulation.cluster import client_sockets
from tests.support.simulation.billing_scenarios import ENDLESS, create_cluster_with_one_slot, start_non_streaming_repeat
from tests.support.simulation.undelivered_answers import create_cluster, get_wallet_amounts


def wait_for_settlements(cluster):
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), timeout_seconds=400, step_seconds=1)


@pytest.mark.parametrize("router_index", [0, 1])
@pytest.mark.parametrize("is_half_open", [False, True])
def test_non_streaming_repeat_of_a_stream_with_tokens_is_billed_only_if_verified(router_index, is_half_open):
    cluster = create_cluster()
    first = cluster.open_stream(router=cluster.routers[0], api="chat", idempotency_key="key", answer_length=190)
    cluster.run_until(lambda: first.token_times)
    first.disconnect()
    cluster.advance_time(1)
    token_count = cluster.query_stream(first.receipt).token_count

    repeat = cluster.send_request(replace(first.request, is_streaming=False), cluster.routers[router_index])
    if is_half_open:
        repeat.disconnect(is_half_open=True)
    wait_for_settlements(cluster)

    assert get_wallet_amounts(cluster) == (token_count if is_half_open else 190, 0)


@pytest.mark.parametrize("router_index", [0, 1])
def test_half_open_streaming_attempt_leaves_a_buffered_answer_free(router_index):
    cluster, first, repeat = start_non_streaming_repeat(0, is_half_open=True)

    cluster.send_request(first.request, cluster.routers[router_index]).disconnect(is_half_open=True)
    cluster.advance_time(1)
    repeat.disconnect()
    wait_for_settlements(cluster)

    assert get_wallet_amounts(cluster) == (0, 0)


def test_non_streaming_reader_is_verified_when_a_streaming_repeat_makes_its_answer_chargeable():
    cluster, first, repeat = start_non_streaming_repeat(0, is_half_open=False)
    repeat.disconnect(is_half_open=True)
    first.connect(cluster.routers[1])
    cluster.run_until(lambda: first.token_times)
    first.disconnect()
    cluster.advance_time(0.5)
    token_count = cluster.query_stream(first.receipt).token_count

    wait_for_settlements(cluster)

    assert get_wallet_amounts(cluster) == (token_count, 0)


def test_non_streaming_repeat_does_not_wait_for_a_half_open_streaming_attempt():
    cluster = create_cluster()
    first = cluster.open_stream(router=cluster.routers[0], api="chat", idempotency_key="key", answer_length=5)
    first.disconnect(is_half_open=True)
    cluster.advance_time(0.5)

    repeat = cluster.send_request(replace(first.request, is_streaming=False), cluster.routers[1])
    cluster.advance_time(1)

    assert repeat.end == ("stop", 5)


def test_unverified_streaming_reader_gets_buffered_tokens_only_once_they_are_chargeable():
    cluster = create_cluster()
    first = cluster.open_stream(router=cluster.routers[0], api="chat", idempotency_key="key", answer_length=190)
    transport = first.response.transport
    transport.count_acknowledged_bytes = lambda: 0
    cluster.run_until(lambda: first.receipt)

    repeat = cluster.send_request(replace(first.request, is_streaming=False), cluster.routers[1])
    cluster.advance_time(2)
    assert cluster.query_stream(first.receipt).token_count and not first.token_times

    del transport.count_acknowledged_bytes
    cluster.run_until(lambda: first.token_times, timeout_seconds=1)
    wait_for_settlements(cluster)
    assert first.end == repeat.end == ("stop", 190)


@pytest.mark.parametrize(
    "fields", [{}, {"api": "responses", "is_streaming": False}, {"api": "responses", "is_sdk": True}], ids=str
)
def test_background_caller_pays_nothing_if_its_network_fails_before_the_acceptance(monkeypatch, fields):
    cluster, append_record = create_cluster(), Segment.append_record

    def disconnect_before_acceptance(segment, record, *arguments):
        if isinstance(record, Accept):
            client.disconnect(is_half_open=True)
        append_record(segment, record, *arguments)

    monkeypatch.setattr(Segment, "append_record", disconnect_before_acceptance)
    client = cluster.open_stream(is_background=True, answer_length=20, **fields)
    cluster.advance_time(10)

    assert len(cluster.ledger.list_accepted_receipts()) == 1
    assert get_wallet_amounts(cluster) == (0, 0)


def test_close_survives_a_delayed_request_and_a_change_of_leader():
    cluster = create_cluster_with_one_slot()
    client = cluster.open_stream(router=cluster.routers[0], api="chat", **ENDLESS)
    cluster.advance_time(1)
    leader, relay = cluster.list_processes()[:2]
    [reader] = leader.core._reader_registry.readers.values()
    request = reader._build_request()
    client.disconnect()
    cluster.advance_time(0.5)

    leader.core.receive_messages(relay.info.process_id, [request])
    cluster.advance_time(0.5)
    cluster.routers[0].kill()
    cluster.advance_time(15)

    assert not cluster.ledger.count_open_reservations()


def test_billing_pauses_if_a_reader_closes_while_it_searches_for_the_leader():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=190)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(1)
    leader, relay = cluster.list_processes()[:2]
    transport = client.response.transport

    def reset_during_search():
        [reader] = relay.core._reader_registry.readers.values()
        relay.core._reader_registry.handle_link_reset(leader.info.process_id, reader.lease.confirmed_at)
        transport._protocol.reset()

    client.disconnect(is_half_open=True)
    transport._send_upstream(reset_during_search)
    cluster.advance_time(3)

    assert cluster.query_stream(client.receipt).token_count <= len(client.token_ids) + 2


def test_refused_non_streaming_repeat_does_not_prevent_the_withdrawal(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.UNPAID_TOKEN_ALLOWANCE", -1)
    cluster, first, _ = start_non_streaming_repeat(0, is_half_open=False)
    cluster.add_worker(prefill_tokens_per_second=20)
    cluster.advance_time(2)
    monkeypatch.setattr(client_sockets, "UPSTREAM_DELAY_SECONDS", 0.08)
    second = cluster.send_request(replace(first.request, idempotency_key="other"), cluster.routers[0])
    cluster.advance_time(0.003)
    second.disconnect()
    cluster.advance_time(1)
    assert (second.receipt, get_wallet_amounts(cluster)) == (None, (0, 1000))

    repeat = cluster.send_request(replace(second.request, is_streaming=False))
    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert (repeat.error.code, get_wallet_amounts(cluster)) == ("overloaded", (0, 500))
