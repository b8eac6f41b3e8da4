"""A request to cancel is final, and a close cancels exactly if the stream has no other reader 2 s later."""

import asyncio

import pytest

from nobleflow.api.sinks import query_stream
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS
from tests.simulation.cluster.clients import RESPONSE_CLASSES, Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.responses import NativeResponse
from tests.support.simulation.billing_readers import WHOLE_ANSWER, create_cluster
from tests.support.simulation.undelivered_answers import get_wallet_amounts

TRANSPORT_FIELDS = {"idempotency_key": "key", "numbers_attempts": True}


@pytest.mark.parametrize(
    ("fields", "loses_response"), [({}, False), ({"is_sdk": True}, False), (TRANSPORT_FIELDS, True)]
)
def test_cancelled_whole_answer_does_not_start_again(fields, loses_response):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, **WHOLE_ANSWER, **fields)
    cluster.advance_time(1)
    if loses_response:
        client.disconnect(is_half_open=True)
    [receipt] = cluster.ledger.list_accepted_receipts()

    Client(cluster, client.request, receipt).cancel()
    cluster.advance_time(1)
    client.connect()
    cluster.advance_time(8)

    assert client.response.status == 409
    assert (cluster.ledger.list_accepted_receipts(), get_wallet_amounts(cluster)) == ([receipt], (0, 0))


def start_stream_with_second_reader(**fields):
    cluster = create_cluster()
    caller = cluster.open_stream(router=cluster.routers[0], api="responses", answer_length=190, **fields)
    cluster.run_until(lambda: caller.token_times)
    reader = Client(cluster, caller.request, caller.receipt)
    reader.connect(cluster.routers[1])
    cluster.advance_time(0.5)
    return cluster, caller, reader


def check_cancellation(cluster, reader, reading_seconds):
    """The caller has just closed, and `reader` leaves after `reading_seconds`."""
    cluster.advance_time(reading_seconds)
    reader.disconnect()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 2)

    end = cluster.query_stream(reader.receipt).end
    assert (end and end.reason) == ("cancelled" if reading_seconds < CANCELLATION_DELAY_SECONDS else None)


@pytest.mark.parametrize("reading_seconds", [0.4, 3])
def test_close_cancels_unless_another_reader_outlasts_the_delay(reading_seconds):
    cluster, caller, reader = start_stream_with_second_reader()

    caller.disconnect()

    check_cancellation(cluster, reader, reading_seconds)


@pytest.mark.parametrize("reading_seconds", [0.4, 3])
def test_close_that_a_transport_reports_has_the_same_effect(reading_seconds):
    cluster, caller, reader = start_stream_with_second_reader(**TRANSPORT_FIELDS)
    request = caller.request.encode_http("POST", f"/v1/streams/{caller.receipt}/cancel", {"Nobleflow-Closed": "true"})

    caller.disconnect()
    NativeResponse(cluster.routers[2].select_process(), request, handle_update=lambda _: None)

    check_cancellation(cluster, reader, reading_seconds)


@pytest.mark.parametrize("fields", [{"idempotency_key": "key"}, {"is_background": True}])
@pytest.mark.parametrize("max_tokens", [100, None])
def test_any_openai_request_waits_for_the_credits_of_a_closed_one(fields, max_tokens):
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", 110)
    common_fields = {"router": cluster.routers[0], "api": "responses", "wallet_id": "small", "answer_length": 50}
    first_client = cluster.open_stream(max_tokens=100, **common_fields)
    cluster.run_until(lambda: first_client.token_times)
    first_client.disconnect()

    client = cluster.open_stream(max_tokens=max_tokens, **common_fields, **fields)
    cluster.run_until(lambda: client.is_finished)

    assert (client.error, client.end) == (None, ("stop", 50))


def test_repeat_is_not_told_of_a_lost_quorum_if_the_first_attempt_is_withdrawn(monkeypatch):
    cluster = create_cluster()
    process = cluster.routers[0].processes[0]
    reserve = process.core._ledger.reserve

    def delay_result(operation, callback):
        reserve(operation, lambda result: process.machine.call_later(0.3, callback, result))

    monkeypatch.setattr(process.core._ledger, "reserve", delay_result)
    fields = {"answer_length": 5, "idempotency_key": "key"}
    first_client = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.run_until(cluster.ledger.count_open_reservations, step_seconds=0.005)
    client = cluster.open_stream(router=cluster.routers[1], **fields)
    cluster.advance_time(0.05)

    first_client.disconnect()
    cluster.run_until(lambda: client.is_finished)

    assert "withdrawn" in client.responses[0].error.message and client.end == ("stop", 5)


def test_hedge_of_a_request_that_waits_for_credits_reserves_no_part_of_them():
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", 110)
    fields = {"api": "responses", "wallet_id": "small", "answer_length": 50}
    first_client = cluster.open_stream(router=cluster.routers[0], max_tokens=100, **fields)
    cluster.run_until(lambda: first_client.token_times)
    first_client.disconnect()
    client = cluster.open_stream(router=cluster.routers[0], max_tokens=None, **fields, **TRANSPORT_FIELDS)
    cluster.advance_time(1.2)

    data = client.request.encode_creation(retry_count=1)
    type(client.response)(cluster.routers[1].select_process(), data, handle_update=lambda _: None)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 50)


def test_request_that_waits_for_credits_and_then_for_a_slot_gets_429():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], slot_count=4, decode_tokens_per_second=10)
    cluster.ledger.create_wallet("small", 110)
    cluster.advance_time(1.5)
    fields = {"router": cluster.routers[0], "api": "chat", "answer_length": 100}
    small_fields = [{"wallet_id": "small", "max_tokens": max_tokens} for max_tokens in (100, 500)]
    for other_fields in [*small_fields, {}, {}, {}]:  # The second gets 402, so the wallet's next request is prechecked.
        cluster.open_stream(**fields, **other_fields)
        cluster.advance_time(0.2)

    client = cluster.open_stream(wallet_id="small", max_tokens=None, **fields)
    cluster.run_until(lambda: client.responses[0].status)

    assert client.responses[0].status == 429


@pytest.mark.parametrize("router_index", [0, 1])
def test_half_open_connection_of_the_closed_call_is_no_other_reader(router_index):
    cluster = create_cluster()
    caller = cluster.open_stream(router=cluster.routers[0], api="chat", answer_length=190, **TRANSPORT_FIELDS)
    cluster.run_until(lambda: caller.token_times)
    caller.disconnect()
    caller.connect(cluster.routers[router_index])
    cluster.advance_time(0.5)
    headers = {"Nobleflow-Closed": "true", "Nobleflow-Attempt": "1"}
    request = caller.request.encode_http("POST", f"/v1/streams/{caller.receipt}/cancel", headers)

    caller.disconnect(is_half_open=True)
    NativeResponse(cluster.routers[2].select_process(), request, handle_update=lambda _: None)
    cluster.advance_time(0.1)
    token_count = cluster.query_stream(caller.receipt).token_count
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 0.5)

    assert get_wallet_amounts(cluster) == (token_count, 0)


@pytest.mark.parametrize("is_background", [False, True])
def test_close_that_another_reader_reports_spares_the_caller(is_background):
    cluster, caller, reader = start_stream_with_second_reader(is_background=is_background, **TRANSPORT_FIELDS)
    request = caller.request.encode_http("POST", f"/v1/streams/{caller.receipt}/cancel", {"Nobleflow-Closed": "true"})

    reader.disconnect()
    NativeResponse(cluster.routers[1].select_process(), request, handle_update=lambda _: None)
    cluster.advance_time(20)

    assert caller.end == ("stop", 190)


def abort_call_behind_proxy():
    """The client leaves before the response arrives, so its transport reports the close by the key."""
    cluster = create_cluster()
    proxy = cluster.open_stream(api="chat", answer_length=190, **TRANSPORT_FIELDS)
    cluster.run_until(lambda: proxy.token_times)
    proxy.disconnect()
    headers = {"Idempotency-Key": "key", "Nobleflow-Attempt": "0"}
    request = proxy.request.encode_http("POST", "/v1/streams/close", headers)
    NativeResponse(cluster.routers[2].select_process(), request, handle_update=lambda _: None)
    cluster.advance_time(10)
    return cluster


def test_transport_call_that_is_aborted_before_its_response_releases_its_credits():
    assert not abort_call_behind_proxy().ledger.count_open_reservations()


@pytest.mark.parametrize("is_background", [False, True])
def test_close_by_key_cancels_a_native_stream_unless_it_runs_in_the_background(is_background):
    cluster = create_cluster()
    proxy = cluster.open_stream(answer_length=190, is_background=is_background, **TRANSPORT_FIELDS)
    cluster.run_until(lambda: proxy.token_times)
    proxy.disconnect()
    headers = {"Idempotency-Key": "key", "Nobleflow-Attempt": "0"}
    request = proxy.request.encode_http("POST", "/v1/streams/close", headers)

    NativeResponse(cluster.routers[2].select_process(), request, handle_update=lambda _: None)
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert cluster.query_stream(proxy.receipt).end.reason == ("stop" if is_background else "cancelled")


def test_transport_call_pays_once_if_its_connection_closes_while_the_first_token_commits():
    cluster = create_cluster()
    caller = cluster.open_stream(router=cluster.routers[0], api="chat", answer_length=40, **TRANSPORT_FIELDS)

    def has_proposed_token():
        contexts = [process.core._leader_context for process in cluster.routers[0].processes]
        return any(leader._writer.row.next_offset for context in contexts for leader in context.streams.values())

    while not has_proposed_token():
        cluster.advance_time(0.0002)
    assert not caller.token_times
    caller.disconnect()
    cluster.advance_time(4)

    caller.receipt = None  # A proxy has lost the response.
    caller.connect()
    cluster.advance_time(10)

    assert get_wallet_amounts(cluster) == (40, 0)


def test_transport_that_leaves_a_silent_router_during_the_prefill_is_not_cancelled():
    cluster = SimulatedCluster().start()
    cluster.add_worker(prefill_tokens_per_second=500)
    cluster.advance_time(1.5)
    client = cluster.open_stream(api="responses", prompt_length=3000, answer_length=20, **TRANSPORT_FIELDS)
    cluster.advance_time(3)
    assert client.receipt and not cluster.query_stream(client.receipt).token_count

    client.disconnect()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 1)
    client.connect()
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 20)


def test_close_between_two_readers_of_a_repeated_attempt_releases_its_credits(monkeypatch):
    cluster = create_cluster()
    request = cluster.build_request(api="chat", is_streaming=False, answer_length=190, **TRANSPORT_FIELDS)

    async def close_during_query(*arguments, **options):
        response.close()
        await asyncio.sleep(0.1)
        return await query_stream(*arguments, **options)

    monkeypatch.setattr("nobleflow.api.openai.retries.query_stream", close_during_query)
    process = cluster.routers[0].processes[0]
    response = RESPONSE_CLASSES["chat"](process, request.encode_creation(1), handle_update=lambda _: None)
    cluster.advance_time(8)

    assert cluster.ledger.list_accepted_receipts() and not cluster.ledger.count_open_reservations()
