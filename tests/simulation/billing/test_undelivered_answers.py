"""A caller that got neither text nor a receipt pays nothing, and closing a keyless OpenAI request cancels it."""

from functools import partial

import pytest

from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS, MAX_RELEASE_WAIT_SECONDS, REATTACHMENT_SECONDS
from tests.support.simulation.undelivered_answers import WHOLE_ANSWER, create_cluster, get_wallet_amounts

MAX_COMMIT_MILLISECONDS = 4
"""Two messages and a disk write."""


def isolate_first_router(cluster):
    for other_id in ("router1", "router2"):
        cluster.network.blocked_links += [("router0", other_id), (other_id, "router0")]


@pytest.mark.parametrize("api", ["chat", "responses"])
@pytest.mark.parametrize("fields", [{}, {"is_sdk": True}, {"idempotency_key": "key"}])
@pytest.mark.parametrize("delay_seconds", [0.1, 4])
def test_repeat_of_a_whole_answer_that_timed_out_is_charged_once(api, fields, delay_seconds):
    cluster = create_cluster()
    client = cluster.open_stream(api=api, is_streaming=False, answer_length=50, **fields)
    cluster.advance_time(1)
    client.disconnect()
    cluster.advance_time(delay_seconds)

    client.connect()
    cluster.run_until(lambda: not cluster.describe_remaining_work().keys() & {"clients", "reservations"}, 10)

    assert client.end == ("stop", 50)
    assert get_wallet_amounts(cluster) == (50, 0)
    cluster.checker.check_final_state()


@pytest.mark.parametrize(
    ("fields", "release_seconds"), [({}, 0.5), ({"is_sdk": True}, 3), ({"idempotency_key": "k"}, 301)]
)
def test_caller_that_leaves_before_its_whole_answer_pays_nothing(fields, release_seconds):
    cluster = create_cluster()
    client = cluster.open_stream(answer_length=50, **WHOLE_ANSWER, **fields)
    cluster.advance_time(1)

    client.disconnect()
    cluster.advance_time(release_seconds)

    assert get_wallet_amounts(cluster) == (0, 0)
    assert cluster.ledger.state.earnings == {}
    [stream] = cluster.checker.check_final_state()
    assert stream.token_ids == []


def test_interrupted_whole_answer_is_free():
    cluster = create_cluster()
    client = cluster.open_stream(answer_length=50, **WHOLE_ANSWER)
    cluster.advance_time(1)

    for worker in cluster.workers:
        worker.drop()
    cluster.advance_time(12)

    assert (client.response.status, client.end.reason) == (502, "no_replacement")
    assert get_wallet_amounts(cluster) == (0, 0)


def test_whole_answer_that_another_request_streams_is_charged_for_what_was_streamed():
    cluster = create_cluster()
    fields = {"api": "chat", "answer_length": 50, "idempotency_key": "key"}
    first = cluster.open_stream(is_streaming=False, **fields)
    cluster.advance_time(1)
    first.disconnect()
    second = cluster.open_stream(**fields)
    cluster.run_until(lambda: second.token_times)

    second.cancel()
    cluster.advance_time(1)

    token_count = cluster.query_stream(second.receipt).token_count
    assert token_count >= 15 and get_wallet_amounts(cluster) == (token_count, 0)


def list_kill_delays(fields, is_reached):
    """Return the times since the request at which `is_reached(client)` is about to hold, or has just begun to."""
    cluster = create_cluster()
    started_at = cluster.events.now
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.run_until(lambda: is_reached(client), step_seconds=0.0005)
    return [cluster.events.now - started_at + 0.001 * step for step in range(-12, 3)]


def run_until_kill(fields, delay_seconds):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.advance_time(delay_seconds)
    cluster.routers[0].kill()
    return cluster, client


def assert_charge_precedes_delivery_by_one_commit(outcomes):
    """`outcomes` has, for kills 1 ms apart, whether the response arrived and the charge."""
    assert outcomes == sorted(outcomes) and (outcomes[0], outcomes[-1]) == ((False, 0), (True, 5))
    assert (True, 0) not in outcomes and outcomes.count((False, 5)) <= MAX_COMMIT_MILLISECONDS


def test_whole_answer_is_charged_and_readable_if_it_arrives_whenever_its_router_is_killed():
    fields, outcomes = {"answer_length": 5, **WHOLE_ANSWER}, []
    for delay_seconds in list_kill_delays(fields, lambda client: client.end):
        cluster, client = run_until_kill(fields, delay_seconds)
        client.is_connected = False

        cluster.advance_time(5)

        outcomes.append((client.end is not None, get_wallet_amounts(cluster)[0]))
        cluster.routers[0].start()
        cluster.checker.check_final_state()
    assert_charge_precedes_delivery_by_one_commit(outcomes)


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("is_sdk", [False, True])
def test_whole_answer_is_free_if_its_caller_leaves_while_its_end_commits(is_reset, is_sdk):
    fields, refund_count = {"answer_length": 5, "is_sdk": is_sdk, **WHOLE_ANSWER}, 0
    for delay_seconds in list_kill_delays(fields, lambda client: client.end)[6:]:
        cluster = create_cluster()
        client = cluster.open_stream(router=cluster.routers[0], **fields)
        cluster.advance_time(delay_seconds)
        client.disconnect()
        if is_reset:
            client.response.transport.close(ConnectionResetError())

        cluster.advance_time(6)

        assert get_wallet_amounts(cluster) == (5 if client.end else 0, 0), f"{delay_seconds=}"
        refund_count += bool(cluster.ledger.state.earnings) and not client.end
        cluster.checker.check_final_state()
    assert refund_count and client.end


def test_caller_that_half_closes_at_any_time_pays_if_it_gets_its_whole_answer():
    fields, refund_count = {"answer_length": 5, **WHOLE_ANSWER}, 0
    for delay_seconds in list_kill_delays(fields, lambda client: client.end)[6:]:
        cluster = create_cluster()
        client = cluster.open_stream(router=cluster.routers[0], **fields)
        cluster.advance_time(delay_seconds)
        client.response.transport.is_established = lambda: False
        client.response.handle_server_close = client.disconnect  # The router may reset a client that has sent FIN.

        cluster.advance_time(6)

        assert get_wallet_amounts(cluster) == (5 if client.end else 0, 0), f"{delay_seconds=}"
        refund_count += bool(cluster.ledger.state.earnings) and not client.end
    assert refund_count


def test_half_closed_caller_pays_for_its_whole_answer():
    cluster = create_cluster()
    client = cluster.open_stream(answer_length=5, **WHOLE_ANSWER)
    client.response.transport.is_established = lambda: False

    cluster.advance_time(6)

    assert (client.end, get_wallet_amounts(cluster)) == (("stop", 5), (5, 0))


@pytest.mark.parametrize("key_fields", [{"is_sdk": True}, {"idempotency_key": "key"}])
def test_repeat_of_a_whole_answer_is_charged_once_whenever_its_router_is_killed(key_fields):
    fields = {"answer_length": 5, **WHOLE_ANSWER, **key_fields}
    for delay_seconds in list_kill_delays(fields, lambda client: client.end):
        cluster, client = run_until_kill(fields, delay_seconds)

        cluster.advance_time(5)

        assert (client.end, get_wallet_amounts(cluster)) == (("stop", 5), (5, 0)), f"{delay_seconds=}"


def test_background_stream_is_charged_if_its_receipt_arrives_whenever_its_router_is_killed():
    fields, outcomes = {"answer_length": 5, "is_background": True}, []
    for delay_seconds in list_kill_delays(fields, lambda client: client.receipt):
        cluster, client = run_until_kill(fields, max(delay_seconds, 0))
        client.is_connected = False

        cluster.advance_time(5)

        outcomes.append((client.receipt is not None, get_wallet_amounts(cluster)[0]))
    assert_charge_precedes_delivery_by_one_commit(outcomes)


@pytest.mark.parametrize("fields", [WHOLE_ANSWER, {"is_background": True}])
def test_caller_that_has_its_response_is_charged_whenever_its_router_is_cut_off(fields):
    fields, response_count = {"answer_length": 5, **fields}, 0
    for delay_seconds in list_kill_delays(fields, lambda client: client.receipt):
        cluster = create_cluster()
        client = cluster.open_stream(router=cluster.routers[0], **fields)
        cluster.advance_time(max(delay_seconds, 0))
        isolate_first_router(cluster)
        cluster.advance_time(0.1)
        client.disconnect()

        cluster.advance_time(6)

        assert get_wallet_amounts(cluster)[1] == 0, f"{delay_seconds=}"
        if client.receipt:
            response_count += 1
            assert get_wallet_amounts(cluster) == (5, 0), f"{delay_seconds=}"
    assert 0 < response_count < 15


@pytest.mark.parametrize("changes_leader", [False, True])
def test_background_stream_waits_for_a_caller_that_left_while_its_acknowledgement_committed(changes_leader):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5, is_background=True, idempotency_key="key")
    metrics = cluster.routers[0].processes[0].core.metrics
    cluster.run_until(lambda: metrics.accepted_stream_count, step_seconds=0.0001)
    client.disconnect()
    cluster.advance_time(0.1)
    if changes_leader:
        cluster.routers[0].kill()

    cluster.advance_time(8)

    assert (client.response.receipt, get_wallet_amounts(cluster)) == (None, (0, 200))
    client.connect(cluster.routers[1])
    cluster.run_until(lambda: client.receipt, step_seconds=0.001)
    client.disconnect()
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (5, 0))


def close_before_receipt(lead_seconds, numbers_attempts):
    """Return the cluster, and a client with a key that closed this long before its receipt was due."""
    fields = {"answer_length": 5, "idempotency_key": "key", "numbers_attempts": numbers_attempts}
    receipt_delay_seconds = list_kill_delays(fields, lambda client: client.receipt)[-3]
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.advance_time(receipt_delay_seconds - lead_seconds)
    client.disconnect()
    assert client.receipt is None
    return cluster, client


@pytest.mark.parametrize("lead_seconds", [0.0006, 0.002, 0.003, 0.004, 0.008])
@pytest.mark.parametrize("numbers_attempts", [False, True])
def test_reservation_is_released_if_the_caller_closed_before_its_receipt(lead_seconds, numbers_attempts):
    cluster, client = close_before_receipt(lead_seconds, numbers_attempts)

    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert get_wallet_amounts(cluster) == (0, 0)
    client.connect()
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (5, 0))


@pytest.mark.parametrize("delay_seconds", [1, REATTACHMENT_SECONDS + 1])
@pytest.mark.parametrize("numbers_attempts", [False, True])
def test_repeat_gets_its_answer_while_the_stream_of_a_missed_receipt_is_withdrawn(
    delay_seconds, numbers_attempts, monkeypatch
):
    cluster, client = close_before_receipt(0.0006, numbers_attempts)
    process = cluster.routers[0].processes[0]
    link = process.core._ledger
    monkeypatch.setattr(link, "reserve", partial(process.machine.call_later, 2, link.reserve))
    cluster.advance_time(delay_seconds)

    client.connect(cluster.routers[1])

    cluster.run_until(lambda: get_wallet_amounts(cluster) == (5, 0))
    assert (len(client.token_ids), client.responses[1].status) == (5, 200 if delay_seconds == 1 else 503)


def test_repeat_of_a_background_response_that_has_ended_is_not_reported_as_queued():
    cluster = create_cluster()
    fields = {"api": "responses", "is_streaming": False, "is_background": True, "idempotency_key": "key"}
    first = cluster.open_stream(answer_length=100, **fields)
    cluster.run_until(lambda: first.receipt)
    first.cancel()
    cluster.run_until(lambda: first.end)

    repeat = cluster.send_request(first.request)
    cluster.run_until(lambda: repeat.end)

    assert repeat.responses[0].end == first.end


def test_background_stream_continues_without_a_reader_after_a_takeover_before_its_first_token():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5, prompt_length=3000, is_background=True)
    cluster.advance_time(0.3)
    client.disconnect()

    cluster.routers[0].kill()
    cluster.advance_time(8)

    assert get_wallet_amounts(cluster) == (5, 0)


@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize("idempotency_key", [None, "key"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_request_that_got_503_in_a_ledger_outage_leaves_nothing_behind(is_background, idempotency_key, changes_leader):
    cluster = create_cluster()
    cluster.ledger.outage_started_at = cluster.events.now
    fields = {"answer_length": 10, "is_background": is_background, "idempotency_key": idempotency_key}
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    client.is_connected = False
    cluster.advance_time(5)
    assert client.response.status == 503
    if changes_leader:
        isolate_first_router(cluster)
        cluster.advance_time(2)

    cluster.ledger.outage_started_at = None
    cluster.advance_time(1)

    assert get_wallet_amounts(cluster) == (0, 0)
    client.connect(cluster.routers[1])
    cluster.run_until(lambda: client.is_finished)
    assert client.end == ("stop", 10)


@pytest.mark.parametrize("api", ["chat", "responses"])
@pytest.mark.parametrize("is_sdk", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 1, CANCELLATION_DELAY_SECONDS + 0.4])
def test_closing_a_keyless_openai_stream_cancels_it(api, is_sdk, delay_seconds):
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", 1500)
    fields = {"wallet_id": "small", "api": api, "is_sdk": is_sdk}
    stopped = cluster.open_stream(answer_length=1000, max_tokens=1500, **fields)
    cluster.run_until(lambda: stopped.token_times)

    stopped.disconnect()
    cluster.advance_time(delay_seconds)
    following = cluster.open_stream(answer_length=5, max_tokens=None, **fields)
    cluster.run_until(lambda: following.is_finished)

    assert (cluster.query_stream(stopped.receipt).end.reason, following.end) == ("cancelled", ("stop", 5))


@pytest.mark.parametrize(("max_tokens", "expected_seconds"), [(1000, MAX_RELEASE_WAIT_SECONDS), (1501, 0)])
def test_openai_request_waits_for_reserved_credits_only_if_they_would_suffice(max_tokens, expected_seconds):
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", 1500)
    running = cluster.open_stream(wallet_id="small", api="chat", max_tokens=1500, answer_length=1000)
    cluster.run_until(lambda: running.token_times)

    sent_at = cluster.events.now
    refused = cluster.open_stream(wallet_id="small", api="chat", max_tokens=max_tokens, answer_length=5)
    cluster.run_until(lambda: refused.is_finished)

    assert refused.error.code == "insufficient_balance"
    assert expected_seconds <= cluster.events.now - sent_at < expected_seconds + 0.5


@pytest.mark.parametrize("fields", [{"api": "native"}, {"api": "chat", "idempotency_key": "key"}])
def test_closing_another_request_is_not_a_cancel(fields):
    cluster = create_cluster()
    client = cluster.open_stream(answer_length=50, **fields)
    cluster.run_until(lambda: client.token_times)

    client.disconnect()
    cluster.advance_time(6)
    client.connect()
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 50)


@pytest.mark.parametrize("event", ["resumes_soon", "reads_elsewhere", "router_dies", "network_fails"])
def test_keyless_openai_stream_is_not_cancelled_unless_its_client_stops(event):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api="responses", answer_length=199)
    cluster.run_until(lambda: client.token_times)
    if event == "reads_elsewhere":
        other_reader = type(client)(cluster, client.request, client.receipt)
        other_reader.connect(cluster.routers[1])
        cluster.advance_time(0.5)
    if event == "router_dies":
        cluster.routers[0].kill()

    client.disconnect(is_half_open=event == "network_fails")
    cluster.advance_time({"resumes_soon": 1.5, "network_fails": 12}.get(event, 6))
    client.connect(cluster.routers[1])
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 199)
