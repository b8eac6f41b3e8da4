"""The OpenAI encodings, read with the official Python SDK, which validates every document against its types."""

import asyncio
import itertools
from collections.abc import AsyncIterator

import msgspec
import openai
import pytest

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, MODEL, PROMPT_TOKEN_COUNT, REQUEST, Api, break_connection, parse_events

RESPONSE_REQUEST = {"model": MODEL.name, "input": "Hello"}


@pytest.fixture
async def sdk(api: Api) -> AsyncIterator[openai.AsyncOpenAI]:
    async with openai.AsyncOpenAI(
        base_url=f"{api.url}/v1", api_key=API_KEY, _strict_response_validation=True
    ) as client:
        yield client


def get_generation_request(api: Api) -> GenerationRequest:
    return msgspec.msgpack.decode(api.stream_service.streams[-1].request.generation_request, type=GenerationRequest)


async def test_models_are_listed_and_retrieved(sdk: openai.AsyncOpenAI) -> None:
    assert [model.id async for model in sdk.models.list()] == [MODEL.name]
    assert (await sdk.models.retrieve(MODEL.name)).id == MODEL.name
    with pytest.raises(openai.NotFoundError):
        await sdk.models.retrieve("other")


async def test_chat_completion_passes_sampling_and_reports_usage(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("The", "", " 潮", end_reason="length")
    sampling = {"temperature": 0.2, "top_p": 0.5, "seed": 7, "frequency_penalty": 1, "presence_penalty": -1}
    extra_sampling = {"min_p": 0.05, "repetition_penalty": 1.1}
    messages = [
        {"role": "developer", "content": "Be brief."},
        {"role": "assistant", "content": "Hi", "refusal": None, "annotations": []},
        {"role": "user", "content": [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]},
    ]
    completion = await sdk.chat.completions.create(
        model=MODEL.name,
        messages=messages,
        max_completion_tokens=3,
        n=1,
        tools=[],
        user="someone",
        extra_body=extra_sampling,
        **sampling,
    )
    expected_messages = [
        ChatMessage("system", "Be brief."),
        ChatMessage("assistant", "Hi"),
        ChatMessage("user", "a\nb"),
    ]
    assert get_generation_request(api) == GenerationRequest(messages=expected_messages, **sampling, **extra_sampling)
    assert (completion.id, api.stream_service.streams[0].info.max_tokens) == (
        api.stream_service.streams[0].info.receipt,
        3,
    )
    assert (completion.choices[0].message.content, completion.choices[0].finish_reason) == ("The 潮", "length")
    assert (completion.usage.prompt_tokens, completion.usage.completion_tokens) == (PROMPT_TOKEN_COUNT, 3)


@pytest.mark.parametrize("role", ["system", "developer", "user", "assistant"])
@pytest.mark.parametrize(
    ("texts", "expected_text"), [(["12", "34"], "12\n34"), (["", "\na", "", "b", ""], "\na\n\nb\n"), ([], "")]
)
async def test_text_parts_are_joined_as_on_llama_server(api, sdk, role, texts, expected_text):
    api.stream_service.set_answer("a")
    expected_messages = [ChatMessage(role.replace("developer", "system"), expected_text)]
    parts = [{"type": "text", "text": text} for text in texts]
    await sdk.chat.completions.create(model=MODEL.name, messages=[{"role": role, "content": parts}])
    assert get_generation_request(api).messages == expected_messages
    parts = [{"type": "output_text" if role == "assistant" else "input_text", "text": text} for text in texts]
    await sdk.responses.create(model=MODEL.name, input=[{"role": role, "content": parts}])
    assert get_generation_request(api).messages == expected_messages


async def test_adjacent_assistant_items_are_one_message_without_reasoning(api, sdk):
    api.stream_service.set_answer("a")
    parts = [{"type": "reasoning_text", "text": "Hmm."}, {"type": "output_text", "text": "4"}]
    contents = [("user", "1"), ("user", "2"), ("assistant", "3"), ("assistant", parts), ("user", "5")]
    await sdk.responses.create(model=MODEL.name, input=[{"role": role, "content": text} for role, text in contents])
    assert [message.content for message in get_generation_request(api).messages] == ["1", "2", "3\n4", "5"]


async def test_chat_stream_survives_keepalives_and_ends_with_usage(api: Api, sdk: openai.AsyncOpenAI) -> None:
    async with sdk.chat.completions.stream(**REQUEST, stream_options={"include_usage": True}) as events:
        stream = api.stream_service.streams[0]
        for text in ("The", "", " tide"):
            stream.readers[0].send_keepalive()
            stream.append_tokens(text)
        stream.finish()
        completion = await events.get_final_completion()
    assert (completion.choices[0].message.content, completion.choices[0].finish_reason) == ("The tide", "stop")
    assert completion.usage.total_tokens == PROMPT_TOKEN_COUNT + 3


@pytest.mark.parametrize(
    ("texts", "expected_text"), [(["a E", "N", "D b"], "a "), (["a E", "N", "O E"], "a ENO E"), (["EEN", "D"], "E")]
)
async def test_stop_string_is_trimmed_and_a_partial_one_is_kept(
    api: Api, sdk: openai.AsyncOpenAI, texts: list[str], expected_text: str
) -> None:
    api.stream_service.set_answer(*texts)
    api.stream_service.max_run_length = 1
    chunks = await sdk.chat.completions.create(**REQUEST, stop=["END"], stream=True)
    assert "".join([chunk.choices[0].delta.content or "" async for chunk in chunks]) == expected_text
    completion = await sdk.chat.completions.create(**REQUEST, stop="END")
    assert completion.choices[0].message.content == expected_text
    events = await sdk.responses.retrieve(completion.id, stream=True)
    assert "".join([event.delta async for event in events if event.type.endswith(".delta")]) == expected_text


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        ("chat/completions", {"n": 2}),
        ("chat/completions", {"tools": [{"type": "function", "function": {"name": "f"}}]}),
        ("chat/completions", {"tool_choice": {"type": "function"}}),
        ("chat/completions", {"functions": [{"name": "f"}]}),
        ("chat/completions", {"response_format": {"type": "json_schema"}}),
        ("chat/completions", {"response_format": {"type": "json_object"}, "ignore_eos": True}),
        ("chat/completions", {"logprobs": True}),
        ("chat/completions", {"logit_bias": {"5": 10}}),
        ("chat/completions", {"audio": {}}),
        ("chat/completions", {"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}),
        ("chat/completions", {"messages": [{"role": "assistant", "content": None, "tool_calls": [{"id": "1"}]}]}),
        ("chat/completions", {"messages": [{"role": "assistant", "content": "a", "function_call": {"name": "f"}}]}),
        ("chat/completions", {"messages": [{"role": "assistant", "content": None, "audio": {"id": "1"}}]}),
        ("responses", {"tools": [{"type": "web_search"}]}),
        ("responses", {"text": {"format": {"type": "json_schema"}}}),
        ("responses", {"conversation": "conv_1"}),
    ],
)
async def test_unsupported_feature_is_refused_by_name(api: Api, path: str, fields: dict) -> None:
    request = RESPONSE_REQUEST if path == "responses" else REQUEST
    response = await api.send_request("POST", f"/v1/{path}", json=request | fields)
    assert response.status == 400
    error, name = (await response.json())["error"], next(iter(fields))
    assert name in error["message"] and error["param"].startswith(name) and error["type"] == "invalid_request_error"
    assert api.stream_service.streams == []


@pytest.mark.parametrize(("format_type", "expected_format"), [("text", None), ("json_object", JSON_OBJECT_GRAMMAR)])
async def test_json_format_reaches_the_worker_and_needs_a_capability(api, sdk, format_type, expected_format):
    api.stream_service.set_answer("{}")
    for create_answer, fields in (
        (sdk.chat.completions.create, REQUEST | {"response_format": {"type": format_type}}),
        (sdk.responses.create, RESPONSE_REQUEST | {"text": {"format": {"type": format_type}}}),
    ):
        await create_answer(**fields)
        assert get_generation_request(api).grammar == expected_format
        assert api.stream_service.streams[-1].request.required_capability == ("grammar" if expected_format else "")


async def test_prompt_that_the_worker_cannot_use_raises(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer(end_reason="invalid_prompt")
    for create, request in ((sdk.chat.completions.create, REQUEST), (sdk.responses.create, RESPONSE_REQUEST)):
        with pytest.raises(openai.BadRequestError, match="prompt_token_count="):
            await create(**request)
        with pytest.raises(openai.APIError, match="prompt_token_count="):
            async for _ in await create(**request, stream=True):
                pass
    assert len(api.stream_service.streams) == 4


@pytest.mark.parametrize("failure", ["interruption", "lost quorum", "reset"])
@pytest.mark.parametrize("encoding", ["chat", "responses"])
async def test_unfinished_stream_raises(api: Api, sdk: openai.AsyncOpenAI, encoding: str, failure: str) -> None:
    api.stream_service.set_answer("a", end_reason=None)
    if encoding == "chat":
        events = await sdk.chat.completions.create(**REQUEST, stream=True)
    else:
        events = await sdk.responses.create(**RESPONSE_REQUEST, stream=True)
    if failure == "interruption":
        api.stream_service.streams[0].finish("no_replacement")
    else:
        await break_connection(api, failure)
    with pytest.raises(openai.APIError):
        async for _ in events:
            pass


async def test_interrupted_non_streaming_request_raises_and_is_not_retried(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("a", end_reason="no_replacement")
    for create_answer in (
        lambda: sdk.chat.completions.create(**REQUEST),
        lambda: sdk.responses.create(**RESPONSE_REQUEST),
    ):
        with pytest.raises(openai.InternalServerError) as failure:
            await create_answer()
        assert failure.value.code == "no_replacement"
        assert failure.value.request.headers["x-stainless-retry-count"] == "0"
    assert (await sdk.responses.retrieve(api.stream_service.streams[1].info.receipt)).status == "failed"


async def test_cancelled_chat_completion_does_not_look_finished(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("a", end_reason="cancelled")
    with pytest.raises(openai.ConflictError, match="cancelled"):
        await sdk.chat.completions.create(**REQUEST)
    assert len(api.stream_service.streams) == 1


async def test_response_stream_helper_assembles_the_answer(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("The", "", " tide")
    async with sdk.responses.stream(**RESPONSE_REQUEST, instructions="Be brief.", metadata={"a": "b"}) as events:
        response = await events.get_final_response()
    assert (response.output_text, response.status, response.metadata) == ("The tide", "completed", {"a": "b"})
    assert response.usage.output_tokens == 3
    assert get_generation_request(api).messages == [ChatMessage("system", "Be brief."), ChatMessage("user", "Hello")]
    assert b"brief" not in api.stream_service.streams[0].info.attributes


@pytest.mark.parametrize("end_reason", ["stop", "length", "cancelled"])
async def test_response_events_do_not_depend_on_batching_or_the_cursor(
    api: Api, sdk: openai.AsyncOpenAI, end_reason: str
) -> None:
    api.stream_service.set_answer("a", "", "b", "%d", "c", end_reason=end_reason)
    events = [event async for event in await sdk.responses.create(**RESPONSE_REQUEST, stream=True)]
    assert [event.sequence_number for event in events] == list(range(13))
    assert [event.delta for event in events[4:9]] == ["a", "", "b", "%d", "c"]
    for cursor in range(14):
        api.stream_service.max_run_length = cursor % 3 + 1
        resumed_events = await sdk.responses.retrieve(events[0].response.id, stream=True, starting_after=cursor)
        assert [event async for event in resumed_events] == events[cursor + 1 :]


async def test_chat_stream_resumes_at_every_cursor_whatever_the_batching(api: Api) -> None:
    async def read_chunks(cursor: int, run_length: int) -> list[dict]:
        api.stream_service.max_run_length = run_length
        query = {"stream": "true", "include_usage": "true", "starting_after": cursor}
        response = await api.send_request("GET", f"/v1/chat/completions/{stream.info.receipt}", params=query)
        *chunks, marker = [event["data"] for event in parse_events(await response.text())]
        assert marker == "[DONE]"
        return chunks

    api.stream_service.set_answer("a E", "N", "O", "", "b", "E", "N", end_reason="length")
    stream = await api.create_stream(stop="END")
    for first_run_length, second_run_length in itertools.product(range(1, 4), repeat=2):
        chunks = await read_chunks(-1, first_run_length)
        for count, last_chunk in enumerate(chunks, 1):
            joined_chunks = chunks[:count] + await read_chunks(last_chunk["sequence_number"], second_run_length)
            choices = [choice for chunk in joined_chunks for choice in chunk["choices"]]
            assert "".join(choice["delta"].get("content", "") for choice in choices) == "a ENObEN"
            assert sum("role" in choice["delta"] for choice in choices) == 1
            assert [choice["finish_reason"] for choice in choices if choice["finish_reason"]] == ["length"]
            assert [chunk["usage"]["completion_tokens"] for chunk in joined_chunks if "usage" in chunk] == [7]


async def test_lost_quorum_event_carries_a_valid_cursor(api: Api) -> None:
    api.stream_service.set_answer("a", end_reason=None)
    response = await api.send_request("POST", "/v1/responses", json=RESPONSE_REQUEST | {"stream": True})
    api.stream_service.streams[0].fail_readers()
    *_, delta, error = [event["data"] for event in parse_events(await response.text())]
    assert (error["code"], error["sequence_number"]) == ("unavailable", delta["sequence_number"])


async def test_background_response_is_polled_and_cancelled(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("a", "b", end_reason=None)
    response = await sdk.responses.create(**RESPONSE_REQUEST, background=True)
    assert (response.status, response.background, api.stream_service.streams[0].readers) == ("queued", True, [])
    assert (await sdk.responses.retrieve(response.id)).status == "in_progress"
    cancelled_response = await sdk.responses.cancel(response.id)
    assert (cancelled_response.status, cancelled_response.output_text) == ("cancelled", "ab")
    assert await sdk.responses.retrieve(response.id) == cancelled_response


async def test_automatic_retry_gets_a_new_answer(api: Api, sdk: openai.AsyncOpenAI) -> None:
    completion_task = asyncio.create_task(sdk.chat.completions.create(**REQUEST))
    await wait_until(lambda: api.stream_service.streams and api.stream_service.streams[0].readers)
    stream = api.stream_service.streams[0]
    stream.append_tokens("a")
    api.stream_service.set_answer("b")
    stream.fail_readers()
    completion = await completion_task
    assert (completion.id, completion.choices[0].message.content) == (api.stream_service.streams[1].info.receipt, "b")


async def test_deliberate_repeat_gets_a_new_answer(api: Api, sdk: openai.AsyncOpenAI) -> None:
    api.stream_service.set_answer("a")
    assert len({(await sdk.chat.completions.create(**REQUEST)).id for _ in range(2)}) == 2
