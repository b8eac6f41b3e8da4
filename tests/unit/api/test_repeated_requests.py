"""A request's identity is what its client sent, and a known key is resolved before anything that may have changed."""

import asyncio
import json
from unittest.mock import Mock

import msgspec
import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import CreateWallets, Reserve
from nobleflow.protocol.reasoning import ReasoningFormat
from tests.support import wait_until
from tests.unit.api.fakes import MODEL, REQUEST

KEY_HEADERS = {"Idempotency-Key": "key"}
BODIES = {
    "/v1/streams": REQUEST | {"max_tokens": 100},
    "/v1/chat/completions": REQUEST | {"max_tokens": 100, "stream": True},
    "/v1/responses": {"model": MODEL.name, "input": "Hello", "max_output_tokens": 100, "stream": True},
}


async def send_request(api, path, body, headers=KEY_HEADERS):
    response = await api.send_request("POST", path, json=body, headers=headers)
    return response.status, await response.text()


async def bind_last_key(api):
    """The fake stream service makes no reservation by itself."""
    stream = api.stream_service.streams[-1]
    request = stream.request
    await api.context.ledger.execute(CreateWallets([request.wallet_id], 10_000))
    fields = (request.key_id, request.max_tokens, False, request.idempotency_key, request.request_hash, False)
    result = await api.context.ledger.execute(Reserve(stream.info.receipt, request.wallet_id, *fields))
    assert result.status == "reserved"


@pytest.mark.parametrize("path", BODIES)
@pytest.mark.parametrize(
    "change", [{"name": "other"}, {"context_tokens": 50}, {"reasoning": ReasoningFormat("<think>", "</think>")}]
)
async def test_repeat_gets_its_answer_after_a_change_of_the_model(api, path, change):
    api.stream_service.set_answer("a", "b")
    first_result = await send_request(api, path, BODIES[path])
    await bind_last_key(api)
    api.context.models[0] = msgspec.structs.replace(MODEL, **change)

    assert await send_request(api, path, BODIES[path]) == first_result
    assert (first_result[0], len(api.stream_service.streams)) == (200, 1)
    other_status, _ = await send_request(api, path, BODIES[path], {"Idempotency-Key": "other"})
    assert (other_status == 200) == ("reasoning" in change)


@pytest.mark.parametrize("is_derived", [False, True])
async def test_repeat_gets_its_answer_after_its_previous_response_has_expired(api, is_derived):
    api.stream_service.set_answer("a")
    body = {"model": MODEL.name, "input": "Hello"}
    await send_request(api, "/v1/responses", body, {})
    [previous] = api.stream_service.streams
    body["previous_response_id"] = previous.info.receipt
    attempts = [{"X-Stainless-Retry-Count": count} if is_derived else KEY_HEADERS for count in "01"]
    first_result = await send_request(api, "/v1/responses", body, attempts[0])
    await bind_last_key(api)
    previous.is_expired = True

    assert await send_request(api, "/v1/responses", body, attempts[1]) == first_result
    assert first_result[0] == 200
    assert (await send_request(api, "/v1/responses", body, {"X-Stainless-Retry-Count": "0"}))[0] == 400


@pytest.mark.parametrize(
    ("change", "expected_status"),
    [({"metadata": {"b": "2", "a": "1"}}, 200), ({"metadata": {"a": "2", "b": "1"}}, 409), ({"store": False}, 409)],
)
async def test_key_is_bound_to_the_values_of_a_request(api, change, expected_status):
    api.stream_service.set_answer("a")
    body = {"model": MODEL.name, "input": "Hello", "metadata": {"a": "1", "b": "2"}}
    await send_request(api, "/v1/responses", body)
    assert (await send_request(api, "/v1/responses", body | change))[0] == expected_status


async def test_key_is_bound_to_the_previous_response(api):
    api.stream_service.set_answer("a")
    body = {"model": MODEL.name, "input": "Hello"}
    statuses = []
    for _ in range(2):
        await send_request(api, "/v1/responses", body, {})
        reference = {"previous_response_id": api.stream_service.streams[-1].info.receipt}
        statuses.append((await send_request(api, "/v1/responses", body | reference))[0])
    assert statuses == [200, 409]


async def send_sdk_attempt(api, retry_count, **fields):
    """Return the status and the response's id. Each attempt arrives 1 ms after the last."""
    now = api.context.ledger.get_receipt_time() + 0.001
    api.context.ledger.get_receipt_time = lambda: now
    body = {"model": MODEL.name, "input": "Hello", **fields}
    status, text = await send_request(api, "/v1/responses", body, {"X-Stainless-Retry-Count": str(retry_count)})
    return status, json.loads(text).get("id")


def settle_all_streams(stream_service):
    query_stream = stream_service.query_stream

    def query_settled_stream(receipt, wallet_id, callback, **options):
        def receive_summary(summary, process_id):
            callback(msgspec.structs.replace(summary, is_settled=True), process_id)

        query_stream(receipt, wallet_id, receive_summary, **options)

    stream_service.query_stream = query_settled_stream


@pytest.mark.parametrize("is_settled", [False, True])
@pytest.mark.parametrize("was_accepted", [False, True])
@pytest.mark.parametrize("is_refused_again", [False, True])
async def test_retry_after_503_gets_its_own_stream_exactly_once(api, is_settled, was_accepted, is_refused_again):
    def create_unconfirmed_stream(request, sink):
        if was_accepted:
            create_stream(request, Mock()).close()
        sink.fail(RequestError("unavailable", "this router lost the journal's quorum"))
        return Mock()

    service = api.stream_service
    service.set_answer("a")
    if is_settled:
        settle_all_streams(service)
    await send_sdk_attempt(api, 0, background=True)
    create_stream, service.create_stream = service.create_stream, create_unconfirmed_stream
    assert await send_sdk_attempt(api, 0, background=True) == (503, None)
    service.create_stream = create_stream
    if is_refused_again:
        service.refusal = RequestError("overloaded", "too many bodies are in flight")
        assert await send_sdk_attempt(api, 1, background=True) == (429, None)
        service.refusal = None

    result = await send_sdk_attempt(api, 1 + is_refused_again, background=True)
    assert [result] == [(200, stream.info.receipt) for stream in service.streams[1:]]


@pytest.mark.parametrize("clock_lag_seconds", [0, 0.3])
async def test_retry_of_a_cancelled_stream_does_not_get_the_answer_that_ended_just_before_it(api, clock_lag_seconds):
    service = api.stream_service
    service.set_answer("a")
    await send_sdk_attempt(api, 0)
    service.set_answer(end_reason="cancelled")
    now = api.context.ledger.get_receipt_time() - clock_lag_seconds
    api.context.ledger.get_receipt_time = lambda: now
    await send_sdk_attempt(api, 0)
    service.set_answer("b")

    assert await send_sdk_attempt(api, 1) == (200, service.streams[2].info.receipt)


async def refuse_first_attempt(api, **fields):
    api.stream_service.refusal = RequestError("overloaded", "no free slot")
    assert await send_sdk_attempt(api, 0, **fields) == (429, None)
    api.stream_service.refusal = None


@pytest.mark.parametrize("retry_count", [1, 2])
@pytest.mark.parametrize("earlier_call_count", [0, 1])
async def test_any_retry_of_a_refused_call_starts_exactly_one_stream(api, earlier_call_count, retry_count):
    api.stream_service.set_answer("a")
    settle_all_streams(api.stream_service)
    for _ in range(earlier_call_count):
        await send_sdk_attempt(api, 0, background=True)
    await refuse_first_attempt(api, background=True)

    results = {await send_sdk_attempt(api, count, background=True) for count in (retry_count, retry_count + 1)}
    assert [*results] == [(200, stream.info.receipt) for stream in api.stream_service.streams[earlier_call_count:]]


async def test_refusal_that_was_not_retried_does_not_affect_the_next_call(api):
    api.stream_service.set_answer("a")
    await refuse_first_attempt(api)
    lost_result = await send_sdk_attempt(api, 0)
    assert await send_sdk_attempt(api, 1) == lost_result


async def test_refusal_of_an_identical_call_during_an_answer_does_not_make_its_retry_pay_twice(api):
    call = asyncio.create_task(send_sdk_attempt(api, 0))
    [stream] = await wait_until(lambda: api.stream_service.streams)
    await refuse_first_attempt(api)
    now = api.context.ledger.get_receipt_time() + 1
    api.context.ledger.get_receipt_time = lambda: now
    stream.append_tokens("a")
    stream.finish()
    lost_result = await call
    api.stream_service.set_answer("b")
    assert await send_sdk_attempt(api, 1) == lost_result


@pytest.mark.parametrize("feature", [{"n": 2}, {"logprobs": True}, {"tools": [{}]}, {"functions": [{}]}])
async def test_known_key_does_not_excuse_an_unsupported_feature(api, feature):
    api.stream_service.set_answer("a")
    await send_request(api, "/v1/chat/completions", REQUEST)
    await bind_last_key(api)
    assert (await send_request(api, "/v1/chat/completions", REQUEST | feature))[0] == 400


async def test_retry_of_an_attempt_that_got_no_response_does_not_get_an_earlier_answer(api):
    service = api.stream_service
    service.set_answer("a")
    await send_sdk_attempt(api, 0)
    service.create_stream = Mock()
    attempt = asyncio.create_task(send_sdk_attempt(api, 0))
    await wait_until(lambda: service.create_stream.called)
    attempt.cancel()
    del service.create_stream

    result = await send_sdk_attempt(api, 1)
    assert [result] == [(200, stream.info.receipt) for stream in service.streams[1:]]
