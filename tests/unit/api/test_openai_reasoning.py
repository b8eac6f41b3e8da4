"""Both OpenAI encodings separate a model's reasoning from its answer, and can be resumed at every event."""

import msgspec
import openai
import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.reasoning import ReasoningFormat
from tests.unit.api.fakes import API_KEY, MESSAGES, MODEL, parse_events

OPEN = ReasoningFormat("<think>", "</think>\n\n", is_open=True)
CLOSED = ReasoningFormat("<think>\n", "</think>\n\n")
CASES = pytest.mark.parametrize(
    ("reasoning_format", "texts", "reasoning", "content"),
    [
        (OPEN, ["If", " a", " <", " b", "", " 潮", "</think>", "\n\n", "Yes", " <", "b>"], "If a < b 潮", "Yes <b>"),
        (OPEN, ["a", " b", " c</", "think", ">\n\nd", " e", " f"], "a b c", "d e f"),
        (OPEN, ["a", " b", " </th"], "a b </th", ""),
        (OPEN, [], "", ""),
        (CLOSED, ["<think>", "\n", "a", " b", "</think>", "c", " d"], "a b", "c d"),
        (CLOSED, ["<think>\na</think>b", " c"], "a", "b c"),
        (CLOSED, ["<think>", "\n\n", "</think>", "\n\n", "a", " b"], "", "a b"),
        (CLOSED, ["<", "b>", " a"], "", "<b> a"),
    ],
)


@pytest.fixture
async def sdk(api):
    async with openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key=API_KEY, _strict_response_validation=True) as sdk:
        yield sdk


def set_answer(api, reasoning_format, texts):
    api.context.models[0] = replace(MODEL, reasoning=reasoning_format)
    api.stream_service.set_answer(*texts)


async def read_events(api, path, starting_after):
    response = await api.send_request("GET", path, params={"stream": "true", "starting_after": starting_after})
    return [event["data"] for event in parse_events(await response.text()) if event["data"] != "[DONE]"]


def join_deltas(chunks):
    deltas = [chunk["choices"][0]["delta"] for chunk in chunks]
    return tuple("".join(delta.get(field, "") for delta in deltas) for field in ("reasoning_content", "content"))


@CASES
async def test_chat_completion_has_reasoning_content(api, sdk, reasoning_format, texts, reasoning, content):
    set_answer(api, reasoning_format, texts)
    completion = await sdk.chat.completions.create(model=MODEL.name, messages=MESSAGES)
    message = completion.choices[0].message
    assert (getattr(message, "reasoning_content", None), message.content) == (reasoning or None, content)

    # The stream keeps its format if the model's entry changes.
    api.context.models[0] = MODEL
    path = f"/v1/chat/completions/{completion.id}"
    api.stream_service.max_run_length = 1
    chunks = await read_events(api, path, -1)
    api.stream_service.max_run_length = 3
    for index, chunk in enumerate(chunks):
        later_chunks = await read_events(api, path, chunk["sequence_number"])
        assert join_deltas(chunks[: index + 1] + later_chunks) == (reasoning, content)


@CASES
async def test_response_has_a_reasoning_item(api, sdk, reasoning_format, texts, reasoning, content):
    set_answer(api, reasoning_format, texts)
    deltas = {"response.reasoning_text.delta": "", "response.output_text.delta": ""}
    async with sdk.responses.stream(model=MODEL.name, input="Hello") as stream:
        async for event in stream:
            if event.type in deltas:
                deltas[event.type] += event.delta
        response = await stream.get_final_response()
    assert list(deltas.values()) == [reasoning, content]
    expected_items = [("reasoning", reasoning)] * bool(reasoning) + [("message", content)]
    assert [(item.type, item.content[0].text) for item in response.output] == expected_items

    path = f"/v1/responses/{response.id}"
    events = await read_events(api, path, -1)
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    done_items = [event["item"] for event in events if event["type"] == "response.output_item.done"]
    assert done_items == (await (await api.send_request("GET", path)).json())["output"]
    api.stream_service.max_run_length = 2
    for cursor in range(len(events)):
        assert await read_events(api, path, cursor) == events[cursor + 1 :]


@pytest.mark.parametrize("max_run_length", [1, 64])
@pytest.mark.parametrize(
    ("reasoning_format", "texts", "expected_count"),
    [
        (None, ["<think>", "a", "</think>", "b"], 0),
        (OPEN, ["a", " <", "", "b", "</think>", "\n\n", "c", "<"], 5),
        (OPEN, ["a", "</", "think", ">b", " c"], 4),
        (OPEN, ["a", " b", " c"], 3),
        (OPEN, ["a", "</think"], 2),
        (OPEN, [], 0),
        (CLOSED, ["<think>\na</think>b", " c"], 1),
        (CLOSED, ["<think>", "\n\n", "</think>", "\n\n", "a"], 3),
        (CLOSED, ["<", "b>", " a"], 0),
        (CLOSED, ["<th"], 0),
    ],
)
async def test_usage_counts_reasoning_tokens(api, sdk, reasoning_format, texts, expected_count, max_run_length):
    """In both APIs: whole, stored, streamed, and resumed just before the usage."""
    set_answer(api, reasoning_format, texts)
    api.stream_service.max_run_length = max_run_length
    response = await sdk.responses.create(model=MODEL.name, input="Hello")
    assert (response.usage.output_tokens, response.usage.output_tokens_details.reasoning_tokens) == (
        len(texts),
        expected_count,
    )
    assert (await sdk.responses.retrieve(response.id)).usage == response.usage
    path = f"/v1/responses/{response.id}"
    last_event = (await read_events(api, path, -1))[-1]
    assert last_event["response"]["usage"] == response.usage.to_dict()
    assert await read_events(api, path, last_event["sequence_number"] - 1) == [last_event]

    completion = await sdk.chat.completions.create(model=MODEL.name, messages=MESSAGES)
    details = completion.usage.completion_tokens_details
    assert (details.reasoning_tokens if details else 0) == expected_count
    for cursor in (-1, len(texts) + 2):
        chunks = await read_events(api, f"/v1/chat/completions/{completion.id}?include_usage=true", cursor)
        assert chunks[-1]["usage"] == completion.usage.to_dict()


@pytest.mark.parametrize(
    ("texts", "end_reason", "expected_statuses"),
    [
        (["a", " b"], "length", ["incomplete", "incomplete"]),
        (["a", " b"], "cancelled", ["incomplete", "incomplete"]),
        (["a", "</think>", "b"], "length", ["completed", "incomplete"]),
        (["a", " b"], "stop", ["completed", "completed"]),
    ],
)
async def test_reasoning_that_is_cut_short_is_incomplete(api, sdk, texts, end_reason, expected_statuses):
    set_answer(api, OPEN, texts)
    api.stream_service.end_reason = end_reason
    response = await sdk.responses.create(model=MODEL.name, input="Hello", background=True)
    assert [item.status for item in (await sdk.responses.retrieve(response.id)).output] == expected_statuses
    events = await read_events(api, f"/v1/responses/{response.id}", -1)
    done_items = [event["item"] for event in events if event["type"] == "response.output_item.done"]
    assert [item["status"] for item in done_items] == expected_statuses


async def test_stop_string_that_begins_like_the_marker_is_trimmed(api, sdk):
    set_answer(api, OPEN, ["a", "</", "think>", "b", "</", "x"])
    chunks = await sdk.chat.completions.create(model=MODEL.name, messages=MESSAGES, stop="</x", stream=True)
    assert join_deltas([chunk.to_dict() async for chunk in chunks]) == ("a", "b")


async def test_continued_assistant_message_does_not_begin_with_reasoning(api, sdk):
    set_answer(api, OPEN, [" moon."])
    messages = [*MESSAGES, {"role": "assistant", "content": "The"}]
    completion = await sdk.chat.completions.create(model=MODEL.name, messages=messages)
    assert completion.choices[0].message.content == " moon."


async def test_referenced_answer_enters_the_prompt_without_its_reasoning(api, sdk):
    set_answer(api, OPEN, ["a", "</think>", "b"])
    response = await sdk.responses.create(model=MODEL.name, input="Hello")
    references = [{"type": "item_reference", "id": item.id} for item in response.output]
    await sdk.responses.create(model=MODEL.name, input=[*references, *MESSAGES])
    request = msgspec.msgpack.decode(api.stream_service.streams[-1].request.generation_request, type=GenerationRequest)
    assert [message.content for message in request.messages] == ["b", "Hello"]
