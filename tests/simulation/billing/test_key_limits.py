"""The limits of an API key, through the HTTP APIs of several routers."""

from dataclasses import replace

import pytest

from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import SetKeyLimits
from tests.simulation.cluster.cluster import WALLET_ID, SimulatedCluster
from tests.simulation.cluster.requests import StreamRequest
from tests.simulation.cluster.responses import RESPONSE_CLASSES
from tests.simulation.cluster.sdk_calls import get_net_charge

REQUEST = StreamRequest(wallet_id=WALLET_ID, key_id="limited", answer_length=10, max_tokens=10, is_sdk=True)


def start_cluster(**limits):
    cluster = SimulatedCluster().start()
    for _ in range(6):
        cluster.add_worker(slot_count=8)
    cluster.advance_time(1.5)
    set_limits(cluster, **limits)
    return cluster


def set_limits(cluster, attempt=0, **limits):
    assert cluster.ledger.apply_operation(SetKeyLimits(WALLET_ID, "limited", KeyLimits(**limits), attempt)).count == 1


def send_request(cluster, index=0, **fields):
    """Send it once, to the process with `index`."""
    request, processes = replace(REQUEST, **fields), cluster.list_processes()
    process = processes[index % len(processes)]
    return RESPONSE_CLASSES[request.api](process, request.encode_creation(0), handle_update=lambda _: None)


def finish_requests(cluster, *responses):
    cluster.run_until(lambda: not any(response.is_open for response in responses))
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    return [response.error.code if response.error else response.end.reason for response in responses]


def test_requests_per_minute_hold_across_routers_and_refusals_write_no_rows():
    cluster = start_cluster(requests_per_minute=30)
    responses = []
    for index in range(600):
        responses.append(send_request(cluster, index, answer_length=1, max_tokens=1))
        cluster.advance_time(0.05)

    outcomes = finish_requests(cluster, *responses)

    assert outcomes.count("rate_limit_exceeded") in (555, 556)  # All but 30, and one for each 2 s of 29.95 s.
    assert {response.status for response in responses} == {200, 429}
    assert len(cluster.ledger.state.receipts) < 100
    assert finish_requests(cluster, send_request(cluster, key_id="other")) != ["rate_limit_exceeded"]


@pytest.mark.parametrize(("api", "is_streaming"), [("native", True), ("chat", True), ("responses", False)])
def test_headers_show_both_rates_and_retry_after_is_long_enough(api, is_streaming):
    cluster = start_cluster(requests_per_minute=1, tokens_per_minute=120)
    fields = {"api": api, "is_streaming": is_streaming}
    finish_requests(cluster, accepted := send_request(cluster, **fields))
    finish_requests(cluster, refused := send_request(cluster, 1, **fields))

    assert {name.decode(): value.decode() for name, value in accepted.headers.items() if b"ratelimit" in name} == {
        "x-ratelimit-limit-requests": "1",
        "x-ratelimit-remaining-requests": "0",
        "x-ratelimit-reset-requests": "60s",
        "x-ratelimit-limit-tokens": "120",
        "x-ratelimit-remaining-tokens": "90",
        "x-ratelimit-reset-tokens": "15s",
    }
    assert (refused.status, refused.headers[b"x-ratelimit-remaining-requests"]) == (429, b"0")
    cluster.advance_time(int(refused.headers[b"retry-after"]) - 2)
    assert finish_requests(cluster, send_request(cluster, 2, **fields)) == ["rate_limit_exceeded"]
    cluster.advance_time(2)
    finish_requests(cluster, repeat := send_request(cluster, 2, **fields))
    assert repeat.status == 200


def test_open_streams_hold_their_max_tokens_and_use_only_what_they_deliver():
    cluster = start_cluster(tokens_per_minute=1000)

    # These answers outlast the third request's wait for a settlement.
    first_requests = [send_request(cluster, index, max_tokens=380, answer_length=60) for index in range(3)]
    first_outcomes = finish_requests(cluster, *first_requests)
    second_outcomes = finish_requests(cluster, *(send_request(cluster, index, max_tokens=380) for index in range(2)))

    assert (sorted(first_outcomes), second_outcomes) == (["rate_limit_exceeded", "stop", "stop"], ["stop", "stop"])
    assert finish_requests(cluster, send_request(cluster, max_tokens=981)) == ["too_large"]


def test_answer_without_max_tokens_may_exceed_the_token_rate_and_delays_later_requests():
    cluster = start_cluster(tokens_per_minute=100)

    assert finish_requests(cluster, long := send_request(cluster, max_tokens=None, answer_length=180)) == ["stop"]

    assert len(long.token_ids) == 180
    cluster.advance_time(70)
    assert finish_requests(cluster, send_request(cluster)) == ["rate_limit_exceeded"]
    cluster.advance_time(10)
    assert finish_requests(cluster, send_request(cluster, answer_length=5)) == ["stop"]


@pytest.mark.parametrize("budget", [None, 1200])
def test_long_answer_without_max_tokens_holds_only_a_quarter_of_the_token_rate(budget):
    cluster = start_cluster(tokens_per_minute=1200, budget=budget)
    long = send_request(cluster, max_tokens=None, answer_length=900)
    cluster.run_until(lambda: len(long.token_ids) > 700, timeout_seconds=60)

    short = send_request(cluster, answer_length=5)

    assert finish_requests(cluster, long, short) == ["stop", "stop"]
    assert short.headers[b"x-ratelimit-remaining-tokens"] == b"850"


@pytest.mark.parametrize("max_tokens", [None, 25])
def test_concurrent_requests_spend_exactly_the_budget(max_tokens):
    cluster = start_cluster(budget=100)

    responses = [send_request(cluster, index, max_tokens=max_tokens, answer_length=500) for index in range(9)]

    assert set(finish_requests(cluster, *responses)) == {"length", "budget_exceeded"}
    assert get_net_charge(cluster) == sum(len(response.token_ids) for response in responses) == 100
    finish_requests(cluster, refused := send_request(cluster, api="chat"))
    assert (refused.status, refused.error.code) == (402, "budget_exceeded")
    set_limits(cluster, attempt=1, budget=110)
    finish_requests(cluster, send_request(cluster))
    assert get_net_charge(cluster) == 110


def test_other_model_is_refused_but_a_repeat_of_an_accepted_request_is_not():
    cluster = start_cluster(models=("nobleflow-sim",))
    finish_requests(cluster, first := send_request(cluster, idempotency_key="a"))
    set_limits(cluster, attempt=1, models=("other",))

    for _ in range(2):  # The second time, the router reads the wallet first.
        finish_requests(cluster, refused := send_request(cluster, idempotency_key="b"))
        finish_requests(cluster, repeat := send_request(cluster, idempotency_key="a"))
        assert (refused.status, refused.error.code, repeat.receipt) == (403, "model_not_allowed", first.receipt)

    assert get_net_charge(cluster) == 10


def test_retry_after_covers_the_debt_of_an_answer_without_max_tokens():
    cluster = start_cluster(tokens_per_minute=100)
    assert finish_requests(cluster, send_request(cluster, max_tokens=None, answer_length=300)) == ["stop"]

    refused = send_request(cluster)
    assert finish_requests(cluster, refused) == ["rate_limit_exceeded"]
    cluster.ledger.unix_offset_seconds += int(refused.headers[b"retry-after"])

    assert finish_requests(cluster, send_request(cluster)) == ["length"]


def test_rate_refills_while_the_date_is_in_an_expired_partition():
    cluster = start_cluster(requests_per_minute=20)
    cluster.ledger.unix_offset_seconds = -10 * 86400
    cluster.ledger.state.totals.expired_before = int(cluster.ledger.get_unix_time()) + 9 * 86400
    cluster.ledger.state.keys[WALLET_ID, "limited"].used_requests = 20
    assert finish_requests(cluster, send_request(cluster)) == ["rate_limit_exceeded"]

    cluster.advance_time(4)

    assert finish_requests(cluster, send_request(cluster)) == ["length"]
