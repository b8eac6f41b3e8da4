"""A request's identity is what its client sent, and a known key is resolved before anything that may have changed."""

import msgspec
import pytest

from nobleflow.protocol.ledger import CreateWallets, Reserve
from nobleflow.protocol.reasoning import ReasoningFormat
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


@pytest.mark.parametrize("is_generated", [False, True])
async def test_repeat_gets_its_answer_after_its_previous_response_has_expired(api, is_generated):
    api.stream_service.set_answer("a")
    body = {"model": MODEL.name, "input": "Hello"}
    await send_request(api, "/v1/responses", body, {})
    [previous] = api.stream_service.streams
    body["previous_response_id"] = previous.info.receipt
    attempts = [KEY_HEADERS | ({"Nobleflow-Attempt": index} if is_generated else {}) for index in "01"]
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


@pytest.mark.parametrize("feature", [{"n": 2}, {"logprobs": True}, {"tools": [{}]}, {"functions": [{}]}])
async def test_known_key_does_not_excuse_an_unsupported_feature(api, feature):
    api.stream_service.set_answer("a")
    await send_request(api, "/v1/chat/completions", REQUEST)
    await bind_last_key(api)
    assert (await send_request(api, "/v1/chat/completions", REQUEST | feature))[0] == 400
