"""Tools and schemas in the three APIs, read with the official Python SDK."""

import itertools
import json
import re
from random import Random

import jsonschema
import msgspec
import openai
import pytest

from nobleflow.api.constraints import CallFormat
from nobleflow.api.openai.tool_calls import CallParser
from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.grammars import CallableTool, CallOptions, build_grammar
from nobleflow.protocol.reasoning import ReasoningSplitter
from nobleflow.protocol.tools import ToolFormat
from tests.support.structured_output import (
    PERSON,
    REASONING_FORMATS,
    TOOL_FORMATS,
    TOOL_SCHEMAS,
    TOOLS,
    define_object,
    define_tool,
    write_random_answer,
)
from tests.unit.api.fakes import API_KEY, MESSAGES, MODEL, REQUEST

RESPONSE_TOOLS = [{"type": "function", **tool["function"]} for tool in TOOLS]
RESPONSE_REQUEST = {"model": MODEL.name, "input": "Hello", "tools": RESPONSE_TOOLS}
CALLS = [("greet_all", '{"text": "a } \\" {\\\\", "options": {"b": {}}}'), ("greet", '{"name": "東", "age": 7}')]
HEADER_FRAGMENTS = [b'{"name": "greet', b'{"name": "greet", "parameters": ', b'", "parameters": ', b'"parameters"'] * 3
ANSWERS = {
    "hermes": "Yes <tool\n"
    + "\n".join(f'<tool_call>\n{{"name": "{n}", "arguments": {a}}}\n</tool_call>' for n, a in CALLS),
    "llama3": f' {{"name": "{CALLS[0][0]}", "parameters": {CALLS[0][1]}}}',
    "mistral": "Yes <tool\n\0[" + ", ".join(f'{{"name": "{n}", "arguments": {a}}}' for n, a in CALLS) + "]",
}


@pytest.fixture
async def sdk(api):
    set_model(api, tool_format=ToolFormat("hermes"))
    async with openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key=API_KEY) as client:
        yield client


def set_model(api, **fields):
    api.context.models = [msgspec.structs.replace(MODEL, **fields)]


def get_generation_request(api):
    return msgspec.msgpack.decode(api.stream_service.streams[-1].request.generation_request, type=GenerationRequest)


def is_allowed(api, answer):
    matcher = create_matcher(get_generation_request(api).grammar)
    return consume_bytes(matcher, answer.encode().replace(b"\0", b"\xff")) and matcher.is_accepting()


def set_answer(api, text, format_name="hermes", token_length=3, *, reasoning=None, end_reason="stop"):
    """U+0000 stands for the control token, whose id is its offset."""
    tokens = re.findall(f"\0|[^\0]{{1,{token_length}}}", text)
    trigger_token_id = tokens.index("\0") if format_name == "mistral" else None
    set_model(api, tool_format=ToolFormat(format_name, trigger_token_id), reasoning=reasoning)
    api.stream_service.set_answer(*(token.strip("\0") for token in tokens), end_reason=end_reason)


def list_chat_calls(message):
    return [(call.function.name, call.function.arguments) for call in message.tool_calls or ()]


def list_response_calls(response):
    return [(item.name, item.arguments) for item in response.output if item.type == "function_call"]


async def read_events(api, path):
    text = await (await api.send_request("GET", path)).text()
    return [json.loads(line[6:]) for line in text.split("\n") if line.startswith("data: {")]


@pytest.mark.parametrize(
    ("tool_format", "allows_named_trigger"),
    [*((item, False) for item in TOOL_FORMATS), (ToolFormat("llama3"), True)],
    ids=[*(item.name for item in TOOL_FORMATS), "llama3-named"],
)
@pytest.mark.parametrize("reasoning", REASONING_FORMATS, ids=["plain", "optional", "open"])
def test_parser_finds_only_valid_calls_in_whatever_the_grammar_allows(tool_format, allows_named_trigger, reasoning):
    random, call_count, value_count = Random(1), 0, 0
    tools = list(itertools.starmap(CallableTool, TOOL_SCHEMAS.items()))
    for schema, is_required in itertools.product((None, PERSON, {"type": "object"}), (False, True)):
        includes_name = allows_named_trigger and not is_required
        grammar = build_grammar(schema, CallOptions(tool_format, tools, is_required, True, includes_name), reasoning)
        call_format = CallFormat(tool_format, schema is None, is_required, includes_name)
        for _ in range(25):
            text = (
                write_random_answer(grammar, random, HEADER_FRAGMENTS * allows_named_trigger)
                .replace(b"\xff", b"\0")
                .decode()
            )
            splitter = ReasoningSplitter(reasoning)
            thoughts, content = splitter.split(text, is_final=True)
            parser, stepwise_parser = CallParser(call_format), CallParser(call_format)
            parser.parse_text(content, is_final=True)
            for character in content:
                stepwise_parser.parse_text(character)
            stepwise_parser.parse_text("", is_final=True)
            assert (stepwise_parser.content, stepwise_parser.calls) == (parser.content, parser.calls), text
            assert "\0" not in thoughts + parser.content and (parser.calls or not is_required), text
            for call in parser.calls:
                assert call.is_complete, text
                jsonschema.validate(json.loads(call.arguments), TOOL_SCHEMAS[call.name])
            if not parser.calls:
                assert parser.content == content
            if schema and not parser.calls:
                jsonschema.validate(json.loads(content), schema)
                value_count += 1
            call_count += len(parser.calls)
    assert call_count > 75 and value_count > 10


@pytest.mark.parametrize("format_name", ANSWERS)
@pytest.mark.parametrize("token_length", [1, 3, 70])
@pytest.mark.parametrize("reasoning", REASONING_FORMATS[:2], ids=["plain", "reasoning"])
async def test_every_api_gives_the_same_calls(api, sdk, format_name, token_length, reasoning):
    text = ("<think>\nUse <tool_call>.</think>\n\n" if reasoning else "") + ANSWERS[format_name]
    set_answer(api, text, format_name, token_length, reasoning=reasoning)
    expected = ("", CALLS[:1]) if format_name == "llama3" else ("Yes <tool\n", CALLS)

    completion = await sdk.chat.completions.create(**REQUEST, tools=TOOLS)
    assert is_allowed(api, text)
    strict_tools = [define_tool(name, schema, strict=True) for name, schema in TOOL_SCHEMAS.items()]
    async with sdk.chat.completions.stream(**REQUEST, tools=strict_tools) as chunks:
        streamed_completion = await chunks.get_final_completion()
    for choice in (completion.choices[0], streamed_completion.choices[0]):
        assert (choice.message.content or "", list_chat_calls(choice.message)) == expected
        assert choice.finish_reason == "tool_calls"
        assert getattr(choice.message, "reasoning_content", None) == (reasoning and "Use <tool_call>.")

    async with sdk.responses.stream(**RESPONSE_REQUEST) as stream:
        events = [event async for event in stream]
    response = events[-1].response
    assert (response.output_text, list_response_calls(response)) == expected
    assert [event.sequence_number for event in events] == list(range(len(events)))
    done_items = [event.item for event in events if event.type == "response.output_item.done"]
    assert [(item.id, item.status) for item in done_items] == [(item.id, "completed") for item in response.output]
    for index, item in enumerate(response.output):
        deltas = [event for event in events if event.type.endswith(".delta") and event.item_id == item.id]
        item_text = item.arguments if item.type == "function_call" else item.content[0].text
        assert "".join(event.delta for event in deltas) == item_text and deltas[0].output_index == index

    await (await api.send_request("POST", "/v1/streams", json=REQUEST | {"tools": TOOLS})).read()
    receipt = api.stream_service.streams[-1].info.receipt
    message = await (await api.send_request("GET", f"/v1/streams/{receipt}/message")).json()
    assert (message["content"], [tuple(call["function"].values()) for call in message["tool_calls"]]) == expected
    call_ids = [item.call_id for item in (await sdk.responses.retrieve(receipt)).output if item.type == "function_call"]
    assert [call["id"] for call in message["tool_calls"]] == call_ids and len(set(call_ids)) == len(call_ids)


@pytest.mark.parametrize("format_name", ANSWERS)
@pytest.mark.parametrize("path", ["chat/completions", "responses"])
async def test_resume_at_any_event_gives_the_remaining_events(api, sdk, format_name, path):
    set_answer(api, "<think>a</think>" + ANSWERS[format_name], format_name, 4, reasoning=REASONING_FORMATS[1])
    api.stream_service.max_run_length = 1
    url = f"/v1/{path}/{(await sdk.responses.create(**RESPONSE_REQUEST)).id}?stream=true"
    set_model(api)
    events = await read_events(api, url)
    for index, event in enumerate(events):
        assert await read_events(api, f"{url}&starting_after={event['sequence_number']}") == events[index + 1 :]


@pytest.mark.parametrize("cut", ["<tool_c", '"gree', '"text": "a }', '"age": 7'])
async def test_answer_that_max_tokens_cuts_is_the_same_streamed_and_whole(api, sdk, cut):
    set_answer(api, ANSWERS["hermes"].partition(cut)[0] + cut, end_reason="length")
    async with sdk.responses.stream(**RESPONSE_REQUEST) as stream:
        events = [event async for event in stream]
    output = events[-1].response.output
    assert [event.item.to_dict() for event in events if event.type == "response.output_item.done"] == [
        item.to_dict() for item in output
    ]
    assert [item.status for item in output] == ["completed"] * (len(output) - 1) + ["incomplete"]
    assert (await sdk.chat.completions.create(**REQUEST, tools=TOOLS)).choices[0].finish_reason == "length"


async def test_stop_string_inside_a_call_does_not_finish_with_tool_calls(api, sdk):
    set_answer(api, '<tool_call>\n{"name": "greet", "arguments": {"name": "a"')
    chunks = await sdk.chat.completions.create(**REQUEST, tools=TOOLS, stop='a"', stream=True)
    choices = [chunk.choices[0] async for chunk in chunks]
    arguments = "".join(call.function.arguments for choice in choices for call in choice.delta.tool_calls or ())
    assert (arguments, choices[-1].finish_reason) == ('{"name": "', "stop")


GREET, GREET_ALL = (f'<tool_call>\n{{"name": "{n}", "arguments": {a}}}\n</tool_call>' for n, a in reversed(CALLS))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, [True, True, True, True, True]),
        ({"parallel_tool_calls": False}, [True, True, True, False, True]),
        ({"tool_choice": "required"}, [False, True, True, True, False]),
        ({"tool_choice": {"type": "function", "function": {"name": "greet"}}}, [False, True, False, False, False]),
        (
            {"tool_choice": {"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": TOOLS[1:]}}},
            [True, False, True, False, True],
        ),
        ({"response_format": {"type": "json_schema", "json_schema": {"schema": PERSON}}}, [False, *[True] * 4]),
    ],
)
async def test_options_decide_what_the_grammar_allows(api, sdk, fields, expected):
    api.stream_service.set_answer("Hi")
    await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **fields)
    assert [
        is_allowed(api, text) for text in ("Hi", GREET, GREET_ALL, f"{GREET}\n{GREET_ALL}", CALLS[1][1])
    ] == expected
    assert not is_allowed(api, GREET.replace("7", "121")) and not is_allowed(api, GREET.replace("greet", "other"))
    assert [tool["function"]["parameters"] for tool in json.loads(get_generation_request(api).tools)] == list(
        TOOL_SCHEMAS.values()
    )


async def test_only_a_tool_that_is_not_strict_may_have_keywords_that_no_grammar_enforces(api, sdk):
    api.stream_service.set_answer("Hi")
    schema = define_object(a={"type": "array", "uniqueItems": True}, b={"type": "string", "pattern": "^(?!x).+$"})
    await sdk.chat.completions.create(**REQUEST, tools=[define_tool("f", schema)])
    with pytest.raises(openai.BadRequestError, match=r"tools\[1\] is not supported.*uniqueItems"):
        await sdk.chat.completions.create(**REQUEST, tools=[TOOLS[0], define_tool("f", schema, strict=True)])


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tools": [TOOLS[0], TOOLS[0]]}, "must be unique"),
        ({"tools": [define_tool('a"b', {})]}, "must be unique and match"),
        ({"tools": [{"type": "custom"}]}, "not function"),
        ({"tools": [define_tool("f", {"type": "string"})]}, "its type must be object"),
        ({"tools": [define_tool("f", [])]}, "must be a JSON object"),
        ({"tools": [define_tool(f"f{index}", {}) for index in range(129)]}, "tool_count=129"),
        ({"tools": [define_tool("f", {"title": "a" * (256 << 10)})]}, "schema_bytes="),
        ({"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "f"}}}, "that are in tools"),
        ({"tool_choice": "required"}, "tools is empty"),
        ({"tools": TOOLS, "ignore_eos": True}, "ignore_eos"),
        ({"messages": [{"role": "tool", "content": "1"}]}, "must have tool_call_id"),
    ],
)
async def test_invalid_tools_are_refused_with_the_cause(api, sdk, fields, message):
    for path in ("/v1/chat/completions", "/v1/streams"):
        response = await api.send_request("POST", path, json=REQUEST | fields)
        assert response.status == 400 and message in (await response.json())["error"]["message"]
    assert api.stream_service.streams == []


async def test_model_without_a_tool_format_refuses_tools_and_tool_messages(api, sdk):
    set_model(api)
    for fields in ({"tools": TOOLS}, {"messages": [{"role": "tool", "content": "1", "tool_call_id": "a"}]}):
        with pytest.raises(openai.BadRequestError, match="has no tool_format"):
            await sdk.chat.completions.create(**REQUEST | fields)


async def test_every_form_of_a_tool_conversation_gives_the_same_prompt(api, sdk):
    set_answer(api, ANSWERS["hermes"])
    response = await sdk.responses.create(**RESPONSE_REQUEST)
    call_ids = [item.call_id for item in response.output[1:]]
    results = [{"type": "function_call_output", "call_id": call_id, "output": "Done"} for call_id in call_ids]
    references = [{"type": "item_reference", "id": item.id} for item in response.output]
    prompts = []
    for fields in (
        {"input": results, "previous_response_id": response.id},
        {"input": [*MESSAGES, *response.output, *results]},
        {"input": [*MESSAGES, *references, *results]},
    ):
        await sdk.responses.create(**RESPONSE_REQUEST | fields)
        prompts.append(get_generation_request(api).messages)
    message = await (await api.send_request("GET", f"/v1/streams/{response.id}/message")).json()
    tool_messages = [{"role": "tool", "tool_call_id": call_id, "content": "Done"} for call_id in call_ids]
    await sdk.chat.completions.create(model=MODEL.name, messages=[*MESSAGES, message, *tool_messages])
    _, answer, *tool_results = messages = get_generation_request(api).messages

    assert prompts == [messages] * 3
    assert [(call.function.name, call.function.arguments) for call in answer.tool_calls] == CALLS
    assert [call.id for call in answer.tool_calls] == [result.tool_call_id for result in tool_results]
    assert all(re.fullmatch("[a-z0-9]{9}", call.id) for call in answer.tool_calls)
    assert api.stream_service.streams[-1].request.required_capability == "grammar"


async def test_key_of_a_request_with_other_tools_conflicts(api, sdk):
    api.stream_service.set_answer("Hi")
    request = REQUEST | {"extra_headers": {"Idempotency-Key": "a"}}
    first, repeat = [await sdk.chat.completions.create(**request, tools=TOOLS) for _ in range(2)]
    assert first.id == repeat.id
    with pytest.raises(openai.ConflictError):
        await sdk.with_options(max_retries=0).chat.completions.create(**request, tools=TOOLS[:1])


@pytest.mark.parametrize("fields", [{}, {"content": None}])
async def test_native_api_takes_a_call_without_content(api, sdk, fields):
    api.stream_service.set_answer("Hi")
    call = {"id": "abcdefghi", "type": "function", "function": {"name": "greet", "arguments": "{}"}}
    result = {"role": "tool", "tool_call_id": call["id"], "content": "ok"}
    for message, expected_status in (({"tool_calls": [call]}, 200), ({}, 400)):
        body = REQUEST | {"messages": [*MESSAGES, {"role": "assistant", **message, **fields}, result]}
        response = await api.send_request("POST", "/v1/streams", json=body)
        await response.read()
        assert response.status == expected_status
    assert get_generation_request(api).messages[1].content == ""


@pytest.mark.parametrize("path", ["/v1/streams", "/v1/chat/completions", "/v1/responses"])
async def test_calls_in_the_last_message_are_refused(api, sdk, path):
    function = {"name": "greet", "arguments": "{}"}
    if path == "/v1/responses":
        body = {"model": MODEL.name, "input": [*MESSAGES, {"type": "function_call", "call_id": "a", **function}]}
    else:
        calls = [{"id": "a", "type": "function", "function": function}]
        body = REQUEST | {"messages": [*MESSAGES, {"role": "assistant", "content": "Yes", "tool_calls": calls}]}

    response = await api.send_request("POST", path, json=body)

    assert response.status == 400 and "the last message must not have tool_calls" in await response.text()


OPEN_PERSON = {"type": "object", "properties": {"name": {"type": "string"}}}


def define_format(schema):
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ({}, '{"name": "Alice"}'),
        ({}, ' {"name": "greet", "age": 7}'),
        (define_format(PERSON), '{"name": "greet", "age": 7}'),
        (define_format(OPEN_PERSON), '{"name": "greet", "param": 7}'),
        (define_format(define_object(name={"const": "Bob"}, parameters={})), '{"name": "Bob","parameters": 7}'),
        (define_format(define_object(name={}, a={}, parameters={})), '{"name": "greet", "a": 1, "parameters": 7}'),
        (
            define_format(define_object(name={}, a=define_object(parameters={}))),
            '{"name": "greet", "a": {"parameters": 7}}',
        ),
        (define_format({"anyOf": [PERSON, {"type": "null"}]}), '{"name": "greet", "age": 7}'),
        ({"response_format": {"type": "json_object"}}, '{"name": "greet", "description": "Greets"}'),
    ],
)
async def test_llama3_json_answer_that_begins_with_a_name_is_content(api, sdk, fields, text):
    set_answer(api, text, "llama3")
    message = (await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **fields)).choices[0].message
    assert (message.content, message.tool_calls) == (text, None)
    chunks = await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **fields, stream=True)
    assert "".join([chunk.choices[0].delta.content or "" async for chunk in chunks]) == text
    assert is_allowed(api, text) and is_allowed(api, ANSWERS["llama3"].lstrip())
    assert not any(is_allowed(api, f'{{"name": "{name}", "parameters": {{}}}}') for name in ("greet", "Alice"))


@pytest.mark.parametrize(
    "schema",
    [
        define_object(name={"type": "string"}, parameters={"type": "integer"}),
        define_object(name={"enum": ["Bob", "greet_all"]}, age={}, parameters={}) | {"required": []},
        {"anyOf": [PERSON, define_object(parameters={})]},
    ],
)
async def test_llama3_format_whose_answer_would_become_a_call_is_refused(api, sdk, schema):
    set_answer(api, ANSWERS["llama3"].lstrip(), "llama3")
    with pytest.raises(openai.BadRequestError, match="can begin with") as error:
        await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **define_format(schema))
    assert error.value.param == "response_format" and not api.stream_service.streams
    for choice in ("none", "required"):
        await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **define_format(schema), tool_choice=choice)
    assert len(api.stream_service.streams) == 2


async def test_llama3_grammar_suits_the_parser_of_cluster_version_2(api, sdk):
    api.context.cluster_version.value = 2
    set_answer(api, ANSWERS["llama3"], "llama3")
    assert list_chat_calls((await sdk.chat.completions.create(**REQUEST, tools=TOOLS)).choices[0].message) == CALLS[:1]
    assert not is_allowed(api, '{"name": "Alice"}')


async def test_named_function_is_called_once(api, sdk):
    api.stream_service.set_answer(GREET)
    choice = {"type": "function", "function": {"name": "greet"}}
    await sdk.chat.completions.create(**REQUEST, tools=TOOLS, tool_choice=choice)
    assert is_allowed(api, GREET) and not is_allowed(api, f"{GREET}\n{GREET}")


@pytest.mark.parametrize(
    ("format_name", "fields", "text", "expected_content"),
    [
        ("hermes", {"tool_choice": "required"}, "<tool_", ""),
        ("hermes", {"tool_choice": "required"}, "<thi", ""),
        ("hermes", define_format(PERSON), "<tool_", ""),
        ("hermes", {}, "a <", "a <"),
        ("llama3", {"tool_choice": "required"}, '{"na', ""),
        ("llama3", define_format(PERSON), '{"name": "Al', '{"name": "Al'),
    ],
)
async def test_cut_marker_is_no_content(api, sdk, format_name, fields, text, expected_content):
    set_answer(api, text, format_name, reasoning=REASONING_FORMATS[1], end_reason="length")
    choice = (await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **fields)).choices[0]
    assert (choice.message.content or "", choice.finish_reason) == (expected_content, "length")
    chunks = await sdk.chat.completions.create(**REQUEST, tools=TOOLS, **fields, stream=True)
    assert "".join([chunk.choices[0].delta.content or "" async for chunk in chunks]) == expected_content


@pytest.mark.parametrize(("cluster_version", "expected_status"), [(2, 200), (3, 409)])
async def test_key_of_a_lenient_request_conflicts_with_a_strict_one(api, sdk, cluster_version, expected_status):
    api.context.cluster_version.value = cluster_version
    api.stream_service.set_answer("Hi")
    statuses = []
    for fields in ({}, {"strict": False}, {"strict": True}):
        body = REQUEST | {"tools": [define_tool("greet", PERSON, **fields)]}
        response = await api.send_request("POST", "/v1/chat/completions", json=body, headers={"Idempotency-Key": "a"})
        statuses.append(response.status)
    assert statuses == [200, 200, expected_status]


@pytest.mark.parametrize(
    ("cluster_version", "allows_parallel_calls", "expected_status"), [(2, True, 200), (3, True, 409), (3, False, 200)]
)
async def test_key_of_a_forced_function_conflicts_with_a_choice_that_allows_several_calls(
    api, sdk, cluster_version, allows_parallel_calls, expected_status
):
    api.stream_service.set_answer("Hi")
    forced = {"type": "function", "function": {"name": "greet"}}
    allowed = {"type": "allowed_tools", "allowed_tools": {"mode": "required", "tools": [forced]}}
    body = REQUEST | {"tools": [define_tool("greet", PERSON)], "parallel_tool_calls": allows_parallel_calls}
    statuses = []
    for version, choice in ((2, forced), (cluster_version, forced), (cluster_version, allowed)):
        api.context.cluster_version.value = version
        response = await api.send_request(
            "POST", "/v1/chat/completions", json=body | {"tool_choice": choice}, headers={"Idempotency-Key": "a"}
        )
        statuses.append(response.status)
    assert statuses == [200, 200, expected_status]


async def test_message_of_a_plain_native_stream_separates_the_reasoning(api, sdk):
    set_answer(api, "<think>\nA greeting.</think>\n\nHello.", reasoning=REASONING_FORMATS[1])
    await (await api.send_request("POST", "/v1/streams", json=REQUEST)).read()
    receipt = api.stream_service.streams[-1].info.receipt
    message = await (await api.send_request("GET", f"/v1/streams/{receipt}/message")).json()
    assert message == {"role": "assistant", "content": "Hello.", "reasoning_content": "A greeting."}


async def test_prompt_count_has_only_the_parameters_that_the_client_sent(api, sdk):
    api.stream_service.set_answer("Hi")
    functions = [{}, {}, {"parameters": {"type": "object", "properties": {}, "additionalProperties": False}}]
    tools = [
        {"type": "function", "function": {"name": f"f{index}", "description": "", **fields}}
        for index, fields in enumerate(functions)
    ]
    await sdk.chat.completions.create(**REQUEST)
    await sdk.chat.completions.create(**REQUEST, tools=tools)
    plain_count, count = (stream.request.prompt_token_estimate for stream in api.stream_service.streams)
    assert count - plain_count == len(json.dumps(tools, separators=(",", ":"))) // 4


@pytest.mark.parametrize("stop", ["\0", "\0["])
async def test_trigger_that_is_a_control_token_matches_no_stop_string(api, sdk, stop):
    set_answer(api, ANSWERS["mistral"], "mistral")
    tools = [define_tool(name, schema, strict=True) for name, schema in TOOL_SCHEMAS.items()]
    completion = await sdk.chat.completions.create(**REQUEST, tools=tools, stop=stop)
    async with sdk.chat.completions.stream(**REQUEST, tools=tools, stop=stop) as chunks:
        streamed_completion = await chunks.get_final_completion()
    for choice in (completion.choices[0], streamed_completion.choices[0]):
        assert (list_chat_calls(choice.message), choice.finish_reason) == (CALLS, "tool_calls")
