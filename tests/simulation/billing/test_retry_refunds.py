"""A keyless SDK retry gets a new answer, and the ledger refunds the answer that its call may have lost."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.sdk_calls import (
    BACKGROUND_SDK_CALL,
    SDK_CALL,
    STREAMING_SDK_CALL,
    create_cluster,
    get_net_charge,
    get_receipt_amounts,
    send_attempt,
    wait_for_settlements,
)


def build_small_wallet_request(cluster, balance, **fields):
    cluster.ledger.create_wallet("small", balance)
    return cluster.build_request(wallet_id="small", **{**SDK_CALL, "max_tokens": balance, **fields})


@pytest.mark.parametrize("api", ["chat", "responses"])
@pytest.mark.parametrize("is_streaming", [False, True])
def test_each_lost_answer_is_refunded_on_its_own_receipt(api, is_streaming):
    cluster = create_cluster()
    request = cluster.build_request(api=api, is_streaming=is_streaming, is_sdk=True, answer_length=20)
    responses = []
    for attempt_index in 0, 0, 1, 2:
        responses.append(send_attempt(cluster, request, attempt_index))
        wait_for_settlements(cluster, responses[-1])

    amounts = [get_receipt_amounts(cluster, response.receipt) for response in responses]
    assert amounts == [(20, 0), (20, 20), (20, 20), (20, 0)]
    assert get_net_charge(cluster) == 40
    assert sum(cluster.ledger.state.earnings.values()) == 80


def test_retry_gets_its_own_answer_if_its_first_attempt_reached_no_router():
    cluster = create_cluster()
    earlier_call = cluster.open_stream(router=cluster.routers[1], answer_length=5, **SDK_CALL)
    cluster.run_until(lambda: earlier_call.end)
    cluster.routers[0].kill()
    cluster.advance_time(3)

    call = cluster.send_request(earlier_call.request, cluster.routers[0])
    cluster.run_until(lambda: call.end)

    assert len(call.responses) > 1 and call.receipt != earlier_call.receipt


def test_retry_gets_its_own_answer_if_an_identical_call_has_just_ended():
    cluster = create_cluster()
    first_call = cluster.open_stream(answer_length=20, **SDK_CALL)
    cluster.advance_time(0.1)
    second_call = cluster.send_request(first_call.request)
    first_call.disconnect()
    cluster.run_until(lambda: second_call.end)

    first_call.connect()
    cluster.run_until(lambda: first_call.end)

    assert first_call.receipt != second_call.receipt


def test_retry_after_a_refusal_gets_its_own_answer_beside_an_ended_and_a_running_identical_call():
    cluster = SimulatedCluster().start()
    cluster.add_worker(slot_count=2)
    cluster.advance_time(2)
    request = cluster.build_request(answer_length=150, **SDK_CALL)
    ended_call = send_attempt(cluster, request, 0)
    cluster.advance_time(1.5)
    running_call = send_attempt(cluster, request, 0)
    cluster.advance_time(0.5)
    refused_attempt = send_attempt(cluster, request, 0)
    cluster.run_until(lambda: ended_call.end)
    cluster.advance_time(0.3)
    assert refused_attempt.status == 429 and not running_call.end

    retry = send_attempt(cluster, request, 1)
    wait_for_settlements(cluster, running_call, retry)

    assert len({ended_call.receipt, running_call.receipt, retry.receipt}) == 3


def test_retry_of_a_lost_answer_pays_once_if_an_identical_request_has_just_closed():
    cluster = create_cluster()
    call = cluster.open_stream(answer_length=100, **SDK_CALL)
    cluster.advance_time(4)
    identical_call = cluster.send_request(call.request)
    cluster.run_until(lambda: call.end)
    identical_call.disconnect()
    cluster.advance_time(0.5)

    call.receipt = call.end = None  # The response is lost.
    call.connect()
    wait_for_settlements(cluster, call)

    assert get_net_charge(cluster) == 100


def test_background_attempt_that_a_proxy_delivers_after_its_retry_is_refunded():
    cluster = create_cluster()
    request, responses = cluster.build_request(answer_length=20, **BACKGROUND_SDK_CALL), []
    for attempt_index in 1, 0:
        responses.append(send_attempt(cluster, request, attempt_index))
        cluster.advance_time(0.5)
        responses[-1].close()
    cluster.advance_time(10)

    assert [get_receipt_amounts(cluster, response.receipt) for response in responses] == [(20, 0), (20, 20)]
    assert get_net_charge(cluster) == 20


def test_call_pays_once_if_its_first_attempt_arrives_between_two_retries():
    cluster = create_cluster()
    request = cluster.build_request(answer_length=20, **BACKGROUND_SDK_CALL)
    send_attempt(cluster, request, 1)  # Its response is lost.
    cluster.advance_time(5)
    send_attempt(cluster, request, 0).close(is_half_open=True)
    cluster.advance_time(2)
    send_attempt(cluster, request, 2)
    cluster.advance_time(10)

    assert get_net_charge(cluster) == 20


def test_streaming_call_pays_once_if_a_proxy_took_its_first_response():
    cluster = create_cluster()
    proxy = cluster.open_stream(answer_length=190, **STREAMING_SDK_CALL)
    cluster.advance_time(5)
    proxy.disconnect()
    cluster.advance_time(5)

    wait_for_settlements(cluster, send_attempt(cluster, proxy.request, 1))

    charged, refunded = get_receipt_amounts(cluster, proxy.receipt)
    assert 0 < charged == refunded < get_net_charge(cluster) == 190


def test_retry_beside_its_proxied_attempt_pays_once_after_an_identical_call_was_refused():
    cluster = SimulatedCluster().start()
    request = cluster.build_request(answer_length=60, **STREAMING_SDK_CALL)
    refused_call = send_attempt(cluster, request, 0)
    cluster.run_until(lambda: refused_call.error)
    cluster.add_worker()
    cluster.advance_time(2)
    proxied_attempt = send_attempt(cluster, request, 0)
    cluster.advance_time(1)

    wait_for_settlements(cluster, proxied_attempt, send_attempt(cluster, request, 1))

    assert get_net_charge(cluster) == 60


@pytest.mark.parametrize("delay_seconds", [0, 5])
@pytest.mark.parametrize("was_refused", [False, True])
@pytest.mark.parametrize("has_max_tokens", [False, True])
def test_retry_of_a_lost_answer_is_complete_if_the_balance_covers_one_answer(
    delay_seconds, was_refused, has_max_tokens
):
    """After a refusal, the process reads the wallet before it reserves."""
    cluster = create_cluster()
    request = build_small_wallet_request(cluster, 25, answer_length=20, max_tokens=25 if has_max_tokens else None)
    if was_refused:
        refused_call = send_attempt(cluster, cluster.build_request(wallet_id="small", answer_length=1, **SDK_CALL), 0)
        cluster.run_until(lambda: refused_call.error)
    for attempt_index in range(3):
        response = send_attempt(cluster, request, attempt_index)
        cluster.run_until(lambda response=response: response.end or response.error, step_seconds=0.001)
        assert response.end == ("stop", 20), response.error
        cluster.advance_time(delay_seconds)
    wait_for_settlements(cluster)

    assert get_net_charge(cluster, "small") == 20


@pytest.mark.parametrize("concurrency_limit", [None, 1])
def test_retry_that_its_half_open_attempt_blocks_succeeds_after_the_retry_after_time(concurrency_limit):
    cluster = create_cluster()
    request = build_small_wallet_request(cluster, 800 if concurrency_limit else 400, answer_length=400, max_tokens=400)
    cluster.ledger.state.wallets["small"].concurrency_limit = concurrency_limit
    half_open_attempt = send_attempt(cluster, request, 0)
    cluster.advance_time(0.5)
    half_open_attempt.close(is_half_open=True)

    blocked_retry = send_attempt(cluster, request, 1)
    cluster.run_until(lambda: blocked_retry.error)
    assert (blocked_retry.status, blocked_retry.headers[b"retry-after"]) == (429, b"8")
    cluster.advance_time(8)
    last_retry = send_attempt(cluster, request, 2)
    cluster.run_until(lambda: last_retry.end or last_retry.error, timeout_seconds=60)
    wait_for_settlements(cluster)

    assert (last_retry.end, get_net_charge(cluster, "small")) == (("length", 400), 400)


def test_retry_gets_402_if_the_balance_does_not_cover_it():
    cluster = create_cluster()
    retry = send_attempt(cluster, build_small_wallet_request(cluster, 10, answer_length=5, max_tokens=11), 1)
    cluster.run_until(lambda: retry.error)

    assert retry.status == 402


def test_retry_that_finds_no_worker_still_causes_its_refund():
    cluster = create_cluster()
    request = cluster.build_request(answer_length=20, **SDK_CALL)
    wait_for_settlements(cluster, lost_attempt := send_attempt(cluster, request, 0))
    for worker in cluster.workers:
        worker.drop()
    cluster.advance_time(5)
    retry = send_attempt(cluster, request, 1)
    cluster.advance_time(5)

    assert retry.status == 429
    assert (get_receipt_amounts(cluster, lost_attempt.receipt), get_net_charge(cluster)) == ((20, 20), 0)


def test_retry_during_an_outage_of_the_ledger_is_refused_and_causes_its_refund_afterwards():
    cluster = create_cluster()
    request = cluster.build_request(answer_length=20, **SDK_CALL)
    wait_for_settlements(cluster, send_attempt(cluster, request, 0))
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(5)
    retries = []
    for attempt_index in 1, 2:
        retries.append(send_attempt(cluster, request, attempt_index))
        cluster.advance_time(4.5)
    assert {retry.status for retry in retries} <= {429, 503} and get_net_charge(cluster) == 20

    cluster.advance_time(60)
    cluster.ledger.outage_started_at = None
    cluster.advance_time(5)

    assert get_net_charge(cluster) == 0


@pytest.mark.parametrize("was_refused", [False, True])
def test_refund_precedes_the_reservation_although_the_background_record_waits(monkeypatch, was_refused):
    monkeypatch.setattr("nobleflow.api.retry_recorder._MAX_OPERATIONS_IN_FLIGHT", 0)
    cluster = create_cluster()
    request = build_small_wallet_request(cluster, 25, answer_length=20)
    wait_for_settlements(cluster, lost_attempt := send_attempt(cluster, request, 0))
    if was_refused:
        refused_call = send_attempt(cluster, request, 0)
        cluster.run_until(lambda: refused_call.error)
    reservation_count = len(cluster.ledger.key_ids)

    retry = send_attempt(cluster, request, 1)
    cluster.run_until(lambda: retry.end or retry.error)

    assert (retry.end, get_receipt_amounts(cluster, lost_attempt.receipt)) == (("stop", 20), (20, 20))
    assert len(cluster.ledger.key_ids) == reservation_count + 1  # No reservation was refused first.
