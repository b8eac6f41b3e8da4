"""Tokens are journaled only for a reader whose client has acknowledged data since the leader attached it."""

import pytest

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.streams.records import Acknowledge
from nobleflow.streams.segments.table import Segment
from tests.simulation.cluster import client_sockets
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.billing_readers import TOKENS_PER_SECOND, create_cluster
from tests.support.simulation.undelivered_answers import get_wallet_amounts


def start_stream():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=600, max_tokens=1000)
    cluster.run_until(lambda: client.token_ids)
    return cluster, client


def count_journaled_tokens(cluster, client):
    return cluster.query_stream(client.receipt).token_count


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
def test_caller_that_acknowledges_no_byte_is_not_charged(api):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api=api, answer_length=199)
    client.disconnect(is_half_open=True)

    cluster.advance_time(10)

    [receipt] = cluster.ledger.list_accepted_receipts()
    assert cluster.query_stream(receipt).token_count == 0


@pytest.mark.parametrize("is_searching", [False, True])
def test_delayed_request_of_a_departed_reader_journals_no_token(is_searching):
    cluster, client = start_stream()
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(1)
    leader, relay = cluster.list_processes()[:2]
    [reader] = relay.core._reader_registry.readers.values()
    request = reader._build_request()
    request.is_searching = is_searching
    client.disconnect()
    cluster.advance_time(4)
    token_count = count_journaled_tokens(cluster, client)

    leader.core.receive_messages(relay.info.process_id, [request])
    cluster.advance_time(3)

    assert count_journaled_tokens(cluster, client) == token_count


@pytest.mark.parametrize("router_index", [0, 2])
def test_resume_request_of_a_client_that_has_closed_journals_no_token(monkeypatch, router_index):
    cluster, client = start_stream()
    client.disconnect()
    cluster.advance_time(4)
    token_count = count_journaled_tokens(cluster, client)
    monkeypatch.setattr(client_sockets, "UPSTREAM_DELAY_SECONDS", 0.1)

    client.connect(cluster.routers[router_index])
    client.disconnect()
    cluster.advance_time(3)

    assert count_journaled_tokens(cluster, client) == token_count


def simulate_zero_window(monkeypatch, cluster, client):
    transport, silent_since = client.response.transport, cluster.events.now

    def get_tcp_info(*_):
        """There is no retransmission, and the next window probe is far away."""
        return client_sockets._TCP_INFO.pack(0, 0, int(1000 * (cluster.events.now - silent_since)))

    monkeypatch.setattr(transport.socket, "getsockopt", get_tcp_info)
    monkeypatch.setattr(transport.socket, "silent_since", silent_since)


def test_stream_of_a_silent_client_lends_its_slot(monkeypatch):
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=TOKENS_PER_SECOND, slot_count=1)
    cluster.advance_time(1.5)
    silent_client = cluster.open_stream(router=cluster.routers[0], answer_length=600, max_tokens=1000)
    cluster.run_until(lambda: silent_client.token_ids)
    simulate_zero_window(monkeypatch, cluster, silent_client)
    cluster.advance_time(6 + REATTACHMENT_SECONDS)

    client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 5)


def start_stream_on_only_slot():
    cluster = SimulatedCluster().start()
    cluster.add_worker(slot_count=1)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=600, max_tokens=1000)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.advance_time(4)
    return cluster, client


def test_returning_reader_keeps_its_slot_while_it_is_being_verified(monkeypatch):
    cluster, client = start_stream_on_only_slot()
    client.connect(cluster.routers[0])
    with monkeypatch.context() as patch:
        simulate_zero_window(patch, cluster, client)
        cluster.advance_time(0.3)
        new_client = cluster.open_stream(router=cluster.routers[0], answer_length=600, max_tokens=1000)
        cluster.advance_time(1.5)
    token_count = len(client.token_ids)
    cluster.advance_time(2)

    assert len(client.token_ids) > token_count and new_client.error.code == "overloaded"


def test_reader_that_keeps_returning_unverified_holds_its_slot_only_once(monkeypatch):
    cluster, client = start_stream_on_only_slot()
    for _ in range(3):
        client.disconnect()
        cluster.advance_time(0.5)
        client.connect(cluster.routers[0])
        simulate_zero_window(monkeypatch, cluster, client)
        cluster.advance_time(0.3)
    new_client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.advance_time(1.5)

    assert new_client.end == ("stop", 5)


def test_billing_pauses_while_a_client_with_a_full_window_is_silent(monkeypatch):
    cluster, client = start_stream()

    with monkeypatch.context() as patch:
        simulate_zero_window(patch, cluster, client)
        cluster.advance_time(20)
        assert count_journaled_tokens(cluster, client) <= 5.2 * TOKENS_PER_SECOND

    cluster.run_until(lambda: client.is_finished)
    assert (client.end, len(client.responses)) == (("stop", 600), 1)


def test_background_caller_that_leaves_during_a_slow_acknowledgement_is_not_charged(monkeypatch):
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], round_trip_seconds=0.002, decode_tokens_per_second=200)
    cluster.advance_time(1.5)
    send, append_record = cluster.network.send, Segment.append_record
    monkeypatch.setattr(cluster.network, "send", lambda *arguments: cluster.events.schedule(0.05, send, *arguments))
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, is_background=True)

    def disconnect_before_commit(segment, record, *arguments):
        if isinstance(record, Acknowledge):
            cluster.events.schedule(0.08, client.disconnect)
        append_record(segment, record, *arguments)

    monkeypatch.setattr(Segment, "append_record", disconnect_before_commit)
    cluster.advance_time(REATTACHMENT_SECONDS + 3)

    assert len(cluster.ledger.list_accepted_receipts()) == 1
    assert (client.response.receipt, get_wallet_amounts(cluster)) == (None, (0, 0))


@pytest.mark.parametrize("api", ["native", "chat"])
def test_reservation_is_released_if_a_close_precedes_the_receipt_and_its_reset_follows(monkeypatch, api):
    monkeypatch.setattr(client_sockets, "UPSTREAM_DELAY_SECONDS", 0.08)
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api=api, answer_length=5, idempotency_key="key")
    cluster.advance_time(0.003)
    client.disconnect()

    cluster.run_until(lambda: get_wallet_amounts(cluster) == (0, 200), step_seconds=0.005)
    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert get_wallet_amounts(cluster) == (0, 0)
    client.connect()
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (5, 0))


def test_reservation_is_released_if_the_caller_leaves_while_a_long_prompt_is_counted():
    cluster = create_cluster()
    fields = {"api": "chat", "idempotency_key": "key", "prompt_length": SIMULATED_MODEL.context_tokens // 4}
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5, **fields)
    cluster.advance_time(0.04)
    assert (client.response.status, get_wallet_amounts(cluster)) == (None, (0, 200))
    client.disconnect()

    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert get_wallet_amounts(cluster) == (0, 0)


def test_half_closed_caller_gets_a_whole_response_if_its_stream_ends_while_the_receipt_is_delayed():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    transport = client.response.transport
    transport.is_established = lambda: False
    cluster.run_until(cluster.ledger.list_accepted_receipts, step_seconds=0.005)
    cluster.advance_time(0.1)
    [client.receipt] = cluster.ledger.list_accepted_receipts()

    client.cancel()
    cluster.advance_time(0.2)

    assert (client.response.status, client.end) == (200, ("cancelled", 0))


@pytest.mark.parametrize("fields", [{}, {"idempotency_key": "key"}])
def test_whole_answer_is_free_if_its_caller_vanishes_shortly_before_the_end(fields):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api="chat", is_streaming=False, answer_length=20, **fields)
    cluster.advance_time(0.8)

    client.disconnect(is_half_open=True)
    cluster.advance_time(10)

    assert get_wallet_amounts(cluster)[0] == 0
    client.connect(cluster.routers[1])
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (20, 0))
    assert client.end == ("stop", 20)


@pytest.mark.parametrize("numbers_attempts", [False, True])
def test_reservation_is_released_if_a_close_crosses_the_receipt(monkeypatch, numbers_attempts):
    monkeypatch.setattr(client_sockets, "UPSTREAM_DELAY_SECONDS", 0.08)
    cluster = create_cluster()
    fields = {"answer_length": 5, "idempotency_key": "key", "numbers_attempts": numbers_attempts}
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    client.response.transport.is_established = lambda: True  # The FIN is in flight.
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (0, 200), step_seconds=0.0005)

    client.disconnect()
    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert (client.receipt, get_wallet_amounts(cluster)) == (None, (0, 0))


def test_whole_answer_is_free_if_its_half_closed_caller_leaves_after_the_last_probe():
    cluster = create_cluster()
    fields = {"api": "chat", "is_streaming": False, "answer_length": 590, "max_tokens": 600}
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.advance_time(0.1)
    transport = client.response.transport
    transport._send_upstream(lambda: transport._protocol.eof_received(is_tls_alert=False))
    cluster.advance_time(28)

    client.disconnect(is_half_open=True)
    cluster.advance_time(12)

    assert get_wallet_amounts(cluster) == (0, 0)


@pytest.mark.parametrize("router_index", [0, 1])
@pytest.mark.parametrize("has_left", [False, True])
def test_leader_verifies_its_readers_after_its_own_pause(router_index, has_left):
    cluster, client = start_stream()
    client.disconnect()
    client.connect(cluster.routers[router_index])
    cluster.advance_time(1)
    received_count = len(client.token_ids)
    if has_left:
        client.disconnect(is_half_open=True)

    for router in cluster.routers:
        router.pause()
    cluster.advance_time(2)
    for router in cluster.routers:
        router.resume()
        cluster.checker.resumed_at[router.router_id] = cluster.events.now
    cluster.advance_time(600 / TOKENS_PER_SECOND)

    if has_left:
        assert count_journaled_tokens(cluster, client) <= received_count + 0.1 * TOKENS_PER_SECOND
    else:
        assert client.end == ("stop", 600)


def test_billing_pauses_when_a_draining_router_ends_the_response():
    cluster, client = start_stream()
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(1)
    client.is_connected = False  # It does not resume.

    cluster.routers[1].processes[0].core.start_drain()
    cluster.run_until(lambda: not client.response.is_open)
    cluster.advance_time(4)

    assert count_journaled_tokens(cluster, client) <= len(client.token_ids) + 0.1 * TOKENS_PER_SECOND


def test_stream_whose_key_is_revoked_during_its_admission_is_cancelled():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100)
    cluster.run_until(cluster.ledger.list_accepted_receipts, step_seconds=0.0005)
    assert not client.receipt

    cluster.routers[0].processes[0].core.cancel_streams(lambda _: True)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("cancelled", 0)


def test_new_leader_charges_no_backlog_to_a_revoked_key():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(router=cluster.routers[0], is_background=True, answer_length=600, max_tokens=600)
    cluster.advance_time(2)
    client.disconnect()
    token_count = count_journaled_tokens(cluster, client)
    cluster.routers[0].kill()
    for router in cluster.routers[1:]:
        router.processes[0].core.cancel_streams(lambda _: True)

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), timeout_seconds=60)

    assert 0 < cluster.ledger.get_record(client.receipt).charged <= token_count + 0.1 * TOKENS_PER_SECOND


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("has_reader", [False, True])
def test_paused_leader_bills_a_background_stream_only_after_it_has_read_the_revocations(is_revoked, has_reader):
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(router=cluster.routers[0], is_background=True, answer_length=600, max_tokens=600)
    cluster.advance_time(2)
    if not has_reader:
        client.disconnect()
    cluster.advance_time(0.5)
    token_count = count_journaled_tokens(cluster, client)
    for router in cluster.routers:
        router.pause()
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(2)
    for router in cluster.routers:
        router.resume()
        cluster.checker.resumed_at[router.router_id] = cluster.events.now
    cluster.advance_time(1)

    for process in cluster.list_processes():
        process.core.cancel_streams(lambda _: is_revoked)
    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), timeout_seconds=60)

    charged = cluster.ledger.get_record(client.receipt).charged
    assert charged == pytest.approx(token_count, abs=0.1 * TOKENS_PER_SECOND) if is_revoked else charged == 600
