"""What the OpenAI routes refuse, in the shape that clients match on, and what they must not refuse."""

import asyncio

import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd
from tests.support.unit.api import wait_for_reader
from tests.unit.api.fakes import MODEL, REQUEST, Api, parse_events

LONG_TEXT = "word " * MODEL.context_tokens
"""Five bytes per token, for which the estimate is too high."""
REQUESTS = {"/v1/chat/completions": REQUEST, "/v1/responses": {"model": MODEL.name, "input": "Hello"}}
LONG_REQUESTS = {
    "/v1/chat/completions": REQUEST | {"messages": [{"role": "user", "content": LONG_TEXT}]},
    "/v1/responses": {"model": MODEL.name, "input": LONG_TEXT},
}
TOOLS = [{"type": "function", "function": {"name": "f"}}]


async def read_error(api: Api, path: str, body: dict, **options) -> tuple[int, str, str, str | None]:
    response = await api.send_request("POST", path, json=body, **options)
    error = (await response.json())["error"]
    if error["code"] == "context_length_exceeded":
        assert f"This model's maximum context length is {MODEL.context_tokens} tokens" in error["message"]
    return response.status, error["code"], error["type"], error["param"]


@pytest.mark.parametrize("path", REQUESTS)
async def test_errors_have_a_type_and_name_their_parameter(api: Api, path: str) -> None:
    body, invalid = REQUESTS[path], "invalid_request_error"
    limit_name = "max_output_tokens" if "input" in body else "max_tokens"
    assert await read_error(api, path, body | {"model": "other"}) == (404, "model_not_found", invalid, "model")
    assert await read_error(api, path, body | {"temperature": 3}) == (400, "invalid", invalid, "temperature")
    assert await read_error(api, path, body | {"max_token": 3}) == (400, "invalid", invalid, "max_token")
    assert await read_error(api, path, body | {"model": None}) == (400, "invalid", invalid, "model")
    assert await read_error(api, path, body, token="wrong") == (401, "unauthorized", "authentication_error", None)
    assert await read_error(api, f"{path}/a/b/c", body) == (404, "not_found", invalid, None)
    overflow = await read_error(api, path, body | {limit_name: MODEL.context_tokens})
    assert overflow == (400, "context_length_exceeded", invalid, "messages")
    api.stream_service.refusal = RequestError("overloaded", "no slot")
    assert await read_error(api, path, body) == (429, "overloaded", "rate_limit_error", None)
    assert api.stream_service.streams == []


async def test_unavailable_router_closes_the_connection_so_that_a_retry_can_reach_another(api: Api) -> None:
    api.stream_service.refusal = RequestError("unavailable", "draining")
    response = await api.send_request("POST", "/v1/chat/completions", json=REQUEST)
    assert (response.status, response.headers["Connection"]) == (503, "close")


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        ("/v1/chat/completions", {"reasoning_effort": None, "audio": None, "ignore_eos": None, "future_field": None}),
        ("/v1/chat/completions", {"tools": TOOLS, "tool_choice": "none", "functions": [{}], "function_call": "none"}),
        ("/v1/chat/completions", {"reasoning_effort": "low", "verbosity": "low", "modalities": ["text"]}),
        ("/v1/responses", {"conversation": None, "tools": TOOLS, "tool_choice": "none", "truncation": "auto"}),
        ("/v1/responses", {"reasoning": {"effort": "low"}, "include": ["reasoning.encrypted_content"]}),
    ],
)
async def test_null_and_inert_fields_do_not_change_the_request(api: Api, path: str, fields: dict) -> None:
    api.stream_service.set_answer("a")
    for body in (REQUESTS[path], REQUESTS[path] | fields):
        assert (await api.send_request("POST", path, json=body)).status == 200
    plain_stream, stream = api.stream_service.streams
    assert stream.request == plain_stream.request


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("path", LONG_REQUESTS)
async def test_overflow_that_workers_find_is_a_400(api: Api, path: str, is_streaming: bool) -> None:
    error_task = asyncio.create_task(read_error(api, path, LONG_REQUESTS[path] | {"stream": is_streaming}))
    stream = await wait_for_reader(api)
    stream.end = StreamEnd("invalid_prompt", 0, MODEL.context_tokens)
    stream.finish()
    assert await error_task == (400, "context_length_exceeded", "invalid_request_error", "messages")


@pytest.mark.parametrize("has_long_prefill", [False, True])
@pytest.mark.parametrize("path", LONG_REQUESTS)
async def test_prompt_that_fits_is_streamed_whatever_its_estimate(api: Api, path: str, has_long_prefill: bool) -> None:
    response_task = asyncio.create_task(api.send_request("POST", path, json=LONG_REQUESTS[path] | {"stream": True}))
    stream = await wait_for_reader(api)
    if has_long_prefill:
        stream.readers[0].send_keepalive()
        await response_task
    stream.append_tokens("first")
    stream.finish()
    response = await response_task
    assert "no-transform" in response.headers["Cache-Control"]
    assert any("first" in str(event["data"]) for event in parse_events(await response.text()))
    assert (len(api.stream_service.streams), stream.request.max_tokens) == (1, MODEL.default_max_tokens)
