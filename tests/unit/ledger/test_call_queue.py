"""The client's batching and retransmission."""

from nobleflow.ledger.call_queue import MAX_BYTES_IN_FLIGHT, MAX_SETTLEMENTS_IN_FLIGHT, Call, CallQueue


def add_calls(lane, *payloads):
    return [Call(lane, payload, print) for payload in payloads]


def list_payloads(requests):
    return [[bytes(operation) for operation in request.operations] for request in requests]


def test_settlement_backlog_never_delays_a_reservation_by_more_than_its_window():
    queue = CallQueue()
    add_calls(queue.settlements, *[b"settle"] * 10_000)
    (first,) = queue.take_requests()
    assert len(first.operations) == MAX_SETTLEMENTS_IN_FLIGHT

    add_calls(queue.urgent_calls, b"reserve")
    assert list_payloads(queue.take_requests()) == [[b"reserve"]]
    queue.complete_request(first.request_id)
    assert list_payloads(queue.take_requests()) == [[b"settle"] * MAX_SETTLEMENTS_IN_FLIGHT]


def test_reservation_backlog_is_bounded_in_flight_and_never_starves_settlements():
    queue = CallQueue()
    large_payload = bytes(MAX_BYTES_IN_FLIGHT // 2)
    add_calls(queue.urgent_calls, *[large_payload] * 3)
    (first,) = queue.take_requests()
    assert len(first.operations) == 2

    add_calls(queue.settlements, b"settle")
    assert list_payloads(queue.take_requests()) == [[b"settle"]]
    queue.complete_request(first.request_id)
    assert list_payloads(queue.take_requests()) == [[large_payload]]


def test_requeued_calls_are_repeated_in_order_and_completed_once():
    queue = CallQueue()
    calls = add_calls(queue.urgent_calls, b"1", b"2")
    (lost,) = queue.take_requests()
    calls += add_calls(queue.urgent_calls, b"3")
    queue.requeue_calls()

    (repeated,) = queue.take_requests()
    assert queue.complete_request(lost.request_id) is None
    assert queue.complete_request(repeated.request_id) == calls
    assert not queue.has_batches_in_flight()


def test_cancelled_calls_are_never_sent_again():
    queue = CallQueue()
    (sent,) = add_calls(queue.urgent_calls, b"sent")
    queue.take_requests()
    (unsent,) = add_calls(queue.urgent_calls, b"unsent")
    sent.cancel()
    unsent.cancel()
    queue.requeue_calls()
    assert queue.take_requests() == []


def test_scans_travel_alone_and_are_not_awaited_as_batches():
    queue = CallQueue()
    add_calls(queue.scans, b"audit", b"list")
    assert list_payloads(queue.take_requests()) == [[b"audit"], [b"list"]]
    assert not queue.has_batches_in_flight()
    queue.requeue_calls()
    assert list_payloads(queue.take_requests(needs_heartbeat=True)) == [[b"audit"], [b"list"], []]
