"""The client's batching and retransmission."""

from math import inf

import pytest

from nobleflow.ledger.call_queue import BASE_WINDOW, MAX_BYTES_IN_FLIGHT, MAX_LATENCY_SECONDS, Call, CallQueue


def add_calls(lane, *payloads):
    return [Call(lane, payload, print) for payload in payloads]


def list_payloads(requests):
    return [[bytes(operation) for operation in request.operations] for request in requests]


def test_settlement_backlog_never_delays_a_reservation_by_more_than_its_window():
    queue = CallQueue()
    add_calls(queue.settlements, *[b"settle"] * 10_000)
    (first,) = queue.take_requests(0)
    assert len(first.operations) == BASE_WINDOW

    add_calls(queue.admissions, b"reserve")
    assert list_payloads(queue.take_requests(0)) == [[b"reserve"]]
    queue.complete_request(first.request_id, MAX_LATENCY_SECONDS)
    assert list_payloads(queue.take_requests(0)) == [[b"settle"] * BASE_WINDOW]


def test_reservation_backlog_is_bounded_in_flight_and_never_starves_settlements():
    queue = CallQueue()
    large_payload = bytes(MAX_BYTES_IN_FLIGHT // 2)
    add_calls(queue.admissions, *[large_payload] * 3)
    (first,) = queue.take_requests(0)
    assert len(first.operations) == 2

    add_calls(queue.settlements, b"settle")
    assert list_payloads(queue.take_requests(0)) == [[b"settle"]]
    queue.complete_request(first.request_id, 1)
    assert list_payloads(queue.take_requests(0)) == [[large_payload]]


def test_requeued_calls_are_repeated_in_order_and_completed_once():
    queue = CallQueue()
    calls = add_calls(queue.admissions, b"1", b"2")
    (lost,) = queue.take_requests(0)
    calls += add_calls(queue.admissions, b"3")
    queue.requeue_calls()

    (repeated,) = queue.take_requests(0)
    assert queue.complete_request(lost.request_id, 1) is None
    assert queue.complete_request(repeated.request_id, 1) == calls
    assert not queue.has_batches_in_flight()


def test_cancelled_calls_are_never_sent_again():
    queue = CallQueue()
    (sent,) = add_calls(queue.admissions, b"sent")
    queue.take_requests(0)
    (unsent,) = add_calls(queue.admissions, b"unsent")
    sent.cancel()
    unsent.cancel()
    queue.requeue_calls()
    assert queue.take_requests(0) == []


def test_scans_travel_alone_and_are_not_awaited_as_batches():
    queue = CallQueue()
    add_calls(queue.scans, b"audit", b"list")
    assert list_payloads(queue.take_requests(0)) == [[b"audit"], [b"list"]]
    assert not queue.has_batches_in_flight()
    queue.requeue_calls()
    assert list_payloads(queue.take_requests(0, needs_heartbeat=True)) == [[b"audit"], [b"list"], []]


def measure_latencies(queue, calls_per_second, delay_seconds, now):
    """Return those of ten full windows in a row."""
    latencies = []
    for _ in range(10):
        add_calls(queue.admissions, *[b"reserve"] * queue.get_free_window())
        (request,) = queue.take_requests(now)
        latencies.append(delay_seconds + len(request.operations) / calls_per_second)
        now += latencies[-1]
        queue.complete_request(request.request_id, now)
    return latencies


def test_window_shrinks_for_a_slow_ledger_and_grows_again_for_a_fast_one():
    queue = CallQueue()
    assert measure_latencies(queue, 4, 0, now=0)[1:] == [MAX_LATENCY_SECONDS] * 9
    measure_latencies(queue, 10_000, 0.05, now=100)
    assert queue.get_free_window() > 1000


@pytest.mark.parametrize("delay_seconds", [1.55, 2, 3])
def test_constant_latency_above_the_target_does_not_keep_the_window_small(delay_seconds):
    queue = CallQueue()
    for start_time in (0, 10 * delay_seconds):
        measure_latencies(queue, inf, delay_seconds, start_time)
    assert queue.get_free_window() > 2 * BASE_WINDOW
