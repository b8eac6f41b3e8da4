"""Calls of an OpenAI SDK, which has no idempotency key, do not affect each other's answers and charges."""

import pytest

from nobleflow.streams.readers.reader import Reader
from tests.simulation.cluster.clients import RESPONSE_CLASSES
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.responses import ChatResponse
from tests.simulation.cluster.sdk_calls import get_receipt_amounts
from tests.simulation.stored_streams import query_stream
from tests.support.simulation.undelivered_answers import WHOLE_ANSWER, create_cluster, get_wallet_amounts


def test_request_after_a_close_is_not_shortened_by_the_closed_request():
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", cluster.config.models[0].default_max_tokens + 10)
    fields = {"wallet_id": "small", "api": "chat", "is_sdk": True, "max_tokens": None}
    stopped = cluster.open_stream(answer_length=1000, **fields)
    cluster.run_until(lambda: stopped.token_times)

    stopped.disconnect()
    following = cluster.open_stream(answer_length=60, **fields)
    cluster.run_until(lambda: following.is_finished)

    assert following.end == ("stop", 60)


@pytest.mark.parametrize("api", ["chat", "responses"])
@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("refusal_count", [1, 2])
def test_retry_of_a_refused_request_gets_its_own_answer_at_any_router(api, is_streaming, refusal_count):
    cluster = create_cluster()
    cluster.ledger.create_wallet("limited", 100_000)
    cluster.ledger.state.wallets["limited"].concurrency_limit = 1
    fields = {"wallet_id": "limited", "api": api, "is_streaming": is_streaming, "is_sdk": True, "answer_length": 5}
    earlier = cluster.open_stream(**fields)
    cluster.advance_time(3)
    other = cluster.open_stream(wallet_id="limited", answer_length=200)
    cluster.run_until(lambda: other.token_times)

    call = cluster.send_request(earlier.request, cluster.routers[0])
    for index in range(refusal_count):
        cluster.run_until(lambda: call.is_finished)
        assert call.error.code == "concurrency_limit"
        if index == refusal_count - 1:
            cluster.ledger.state.wallets["limited"].concurrency_limit = None
        call.error = None
        call.connect(cluster.routers[index + 1])
    cluster.run_until(lambda: call.is_finished)

    assert call.end == ("stop", 5)
    assert call.receipt != earlier.receipt


def test_retry_of_a_lost_answer_pays_once_although_an_identical_request_was_stopped():
    cluster = create_cluster()
    fields = {**WHOLE_ANSWER, "is_sdk": True, "answer_length": 200}
    call = cluster.open_stream(**fields)
    cluster.advance_time(0.3)
    stopped = cluster.send_request(call.request)
    cluster.advance_time(0.3)
    stopped.disconnect()
    cluster.run_until(lambda: call.is_finished)

    lost_receipt, call.receipt, call.end = call.receipt, None, None
    cluster.advance_time(0.4)
    call.connect()
    cluster.run_until(lambda: call.is_finished)
    cluster.advance_time(1)

    assert call.receipt != lost_receipt and get_receipt_amounts(cluster, lost_receipt) == (200, 200)
    assert get_wallet_amounts(cluster) == (200, 0)


def test_retry_of_a_lost_answer_pays_once_if_an_identical_request_is_stopped_after_it():
    cluster = create_cluster()
    call = cluster.open_stream(answer_length=100, is_sdk=True, **WHOLE_ANSWER)
    cluster.advance_time(4)
    identical_call = cluster.send_request(call.request)
    cluster.run_until(lambda: call.end)

    lost_receipt, call.receipt, call.end = call.receipt, None, None
    call.connect()
    cluster.advance_time(1)
    assert not identical_call.is_finished
    identical_call.disconnect()
    cluster.run_until(lambda: call.end and not cluster.ledger.count_open_reservations())

    assert call.receipt != lost_receipt and get_receipt_amounts(cluster, lost_receipt) == (100, 100)
    assert get_wallet_amounts(cluster) == (100, 0)


@pytest.mark.parametrize("retried_index", [0, 1])
def test_concurrent_identical_calls_get_separate_answers_if_one_is_retried(retried_index):
    cluster = create_cluster()
    calls = [cluster.open_stream(answer_length=100, is_sdk=True, **WHOLE_ANSWER)]
    cluster.advance_time(1)
    calls.append(cluster.send_request(calls[0].request))
    cluster.advance_time(1)

    calls[retried_index].disconnect()
    cluster.advance_time(0.4)
    calls[retried_index].connect()
    cluster.run_until(lambda: all(call.end for call in calls) and not cluster.ledger.count_open_reservations())

    assert calls[0].receipt != calls[1].receipt
    # The ledger cannot tell whose retry it was, so it refunds the other call's answer.
    assert get_receipt_amounts(cluster, calls[retried_index].receipt) == (100, 0)
    assert get_receipt_amounts(cluster, calls[1 - retried_index].receipt) == (100, 100)
    assert get_wallet_amounts(cluster) == (100, 0)


@pytest.mark.parametrize("token_count", [95, 100])
def test_two_identical_calls_pay_for_two_answers_if_the_second_begins_as_the_first_response_is_lost(token_count):
    cluster = create_cluster()
    call = cluster.open_stream(answer_length=100, is_sdk=True, **WHOLE_ANSWER)
    cluster.run_until(
        lambda: call.end or any(len(job.token_ids) > token_count for job in cluster.workers[0].list_jobs())
    )
    identical_call = cluster.send_request(call.request)
    cluster.run_until(lambda: call.end)
    cluster.advance_time(0.4)

    call.receipt = call.end = None
    call.connect()
    cluster.run_until(lambda: call.end and identical_call.end and not cluster.ledger.count_open_reservations())

    assert get_wallet_amounts(cluster) == (200, 0)


@pytest.mark.parametrize("earlier_call_count", [0, 1])
def test_retry_beside_its_own_half_open_attempt_pays_once(earlier_call_count):
    cluster = create_cluster()
    call = cluster.open_stream(answer_length=40, is_sdk=True, **WHOLE_ANSWER)
    if earlier_call_count:
        cluster.advance_time(5)
        call = cluster.send_request(call.request)
    cluster.advance_time(0.5)

    call.disconnect(is_half_open=True)
    cluster.advance_time(0.4)
    call.connect()
    cluster.run_until(lambda: call.end and not cluster.ledger.count_open_reservations())

    # The half-open attempt is not charged, so the retry's refund goes to the earlier call, if there is one.
    amounts = [get_receipt_amounts(cluster, receipt) for receipt in cluster.ledger.list_accepted_receipts()]
    assert amounts == [(40, 40)] * earlier_call_count + [(0, 0), (40, 0)]
    assert get_wallet_amounts(cluster) == (40, 0)


@pytest.mark.parametrize("is_half_open", [False, True])
def test_background_attempt_that_arrives_after_its_retry_is_free(is_half_open):
    cluster = create_cluster()
    fields = {"api": "responses", "is_streaming": False, "is_background": True, "is_sdk": True, "answer_length": 20}
    request = cluster.build_request(**fields)
    process = cluster.routers[1].processes[0]
    RESPONSE_CLASSES["responses"](process, request.encode_creation(retry_count=1), handle_update=lambda _: None)
    cluster.advance_time(2)

    late_attempt = RESPONSE_CLASSES["responses"](process, request.encode_creation(0), handle_update=lambda _: None)
    late_attempt.close(is_half_open=is_half_open)
    cluster.advance_time(10)

    assert get_wallet_amounts(cluster) == (20, 0)


def test_retry_of_an_unverified_background_attempt_gets_its_own_answer():
    cluster = create_cluster()
    fields = {"api": "responses", "is_streaming": False, "is_background": True, "is_sdk": True, "answer_length": 20}
    request, process = cluster.build_request(**fields), cluster.routers[1].processes[0]

    def send_attempt(index):
        return RESPONSE_CLASSES["responses"](process, request.encode_creation(index), handle_update=lambda _: None)

    earlier_call = send_attempt(0)
    cluster.advance_time(5)
    send_attempt(0).close(is_half_open=True)
    cluster.advance_time(2)
    retry = send_attempt(1)
    cluster.advance_time(10)

    assert [get_receipt_amounts(cluster, call.receipt) for call in (earlier_call, retry)] == [(20, 20), (20, 0)]
    assert get_wallet_amounts(cluster) == (20, 0)


def test_transport_call_does_not_start_again_after_its_response_was_deleted():
    cluster = create_cluster()
    fields = {"api": "responses", "is_streaming": False, "idempotency_key": "key", "numbers_attempts": True}
    call = cluster.open_stream(answer_length=20, **fields)
    cluster.run_until(lambda: call.end)
    assert query_stream(cluster, cluster.routers[0], call, deletes=True) == "not_found"

    call.receipt = call.end = None  # The response is lost.
    call.connect()
    cluster.run_until(lambda: call.is_finished and not cluster.ledger.count_open_reservations())

    assert get_wallet_amounts(cluster) == (20, 0)
    assert call.error.code == "not_found"


def test_streaming_retry_beside_its_half_open_attempt_and_an_identical_call_pays_for_two_answers():
    cluster = create_cluster()
    other_call = cluster.open_stream(api="chat", is_sdk=True, answer_length=60)
    cluster.advance_time(0.5)
    call = cluster.send_request(other_call.request)
    cluster.run_until(lambda: call.token_times)

    call.disconnect(is_half_open=True)
    call.connect()
    cluster.run_until(lambda: call.end and not cluster.ledger.count_open_reservations())

    assert get_wallet_amounts(cluster) == (120, 0)


@pytest.mark.parametrize("retry_count", [1, 6])
def test_streaming_retries_of_refused_calls_do_not_join_an_identical_call_that_is_being_read(retry_count):
    cluster = SimulatedCluster().start()
    cluster.add_worker(slot_count=1)
    cluster.advance_time(2)
    other_call = cluster.open_stream(api="chat", is_sdk=True, answer_length=200)
    cluster.run_until(lambda: other_call.token_times)
    process = cluster.routers[1].processes[0]

    for attempt_index in range(2):
        responses = []
        for _ in range(retry_count):
            request = other_call.request.encode_creation(attempt_index)
            responses.append(RESPONSE_CLASSES["chat"](process, request, handle_update=lambda _: None))
            cluster.advance_time(0.075)
        cluster.advance_time(3)

        assert [response.error and response.error.code for response in responses] == ["overloaded"] * retry_count


def test_streaming_retry_pays_once_beside_its_own_attempt_that_a_proxy_still_acknowledges():
    cluster = create_cluster()
    earlier_call = cluster.open_stream(api="chat", is_sdk=True, answer_length=60)
    cluster.run_until(lambda: earlier_call.end)
    proxied_attempt = cluster.send_request(earlier_call.request)
    cluster.advance_time(1)

    request = earlier_call.request.encode_creation(1)
    RESPONSE_CLASSES["chat"](cluster.routers[1].processes[0], request, handle_update=lambda _: None)
    cluster.advance_time(10)

    assert proxied_attempt.end and get_wallet_amounts(cluster) == (120, 0)


def test_many_retries_neither_stall_nor_join_a_stream_whose_reader_is_distant(monkeypatch):
    cluster, answer_challenge = SimulatedCluster().start(), Reader._answer_challenge
    monkeypatch.setattr(
        Reader, "_answer_challenge", lambda *arguments: cluster.events.schedule(0.15, answer_challenge, *arguments)
    )
    cluster.add_worker(slot_count=1)
    cluster.advance_time(2)
    other_call = cluster.open_stream(api="chat", is_sdk=True, answer_length=300, max_tokens=300)
    cluster.run_until(lambda: other_call.token_times)
    responses = []

    for index in range(60):
        request = other_call.request.encode_creation(min(index, 1))
        responses.append(
            RESPONSE_CLASSES["chat"](cluster.routers[1].processes[0], request, handle_update=lambda _: None)
        )
        cluster.advance_time(0.05 if index else 3)
    token_count = len(other_call.token_times)
    cluster.advance_time(4)

    assert {response.error and response.error.code for response in responses} == {"overloaded"}
    assert token_count > 100


def test_concurrent_repeats_of_a_transport_replace_a_cancelled_stream_once():
    cluster = SimulatedCluster().start()
    for router in cluster.routers:
        cluster.add_worker(router=router)
    cluster.advance_time(1.5)
    fields = {"api": "chat", "is_streaming": False, "idempotency_key": "key", "numbers_attempts": True}
    first_attempt = cluster.open_stream(answer_length=100, **fields)
    cluster.advance_time(0.5)
    first_attempt.disconnect()
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    responses = [
        ChatResponse(router.processes[0], first_attempt.request.encode_creation(index), handle_update=lambda _: None)
        for index, router in enumerate(cluster.routers, 1)
    ]
    cluster.run_until(lambda: all(item.end for item in responses) and not cluster.ledger.count_open_reservations())

    assert len({response.receipt for response in responses}) == 1
    assert [record.charged for record in cluster.ledger.state.receipts.values() if record.is_accepted] == [0, 100]
