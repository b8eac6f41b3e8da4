"""Tools reach the model's chat template, and no schema crashes the server or the worker."""

import json

import psutil
import pytest

from nobleflow.protocol.generation import GRAMMAR, ChatMessage, GenerationRequest
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR, CallableTool, CallOptions, build_grammar
from nobleflow.protocol.tools import FunctionCall, ToolCall, ToolFormat
from nobleflow.protocol.worker import Hello, Refused, Stop, check_capabilities
from nobleflow.router.runtime.vocabulary_files import read_model_vocabulary
from nobleflow.worker import grammar_process
from nobleflow.worker.llama_formats import detect_formats
from tests.integration.llama.gguf_files import HERMES_TEMPLATE, MARKERS, build_tool_template, get_token_id, write_model
from tests.integration.llama.servers import describe_entry, generate_answer
from tests.support.vocabularies import get_token_bytes
from tests.support.waiting import wait_until
from tests.unit.worker.llama_support import connect_generator, wait_for_answer

OPENING_ID, CLOSING_ID, TRIGGER_ID = range(260, 263)
SCHEMA = {"type": "object", "properties": {"port": {"enum": ["Brest"]}}, "required": ["port"]}
SCHEMA["additionalProperties"] = False


@pytest.fixture
def model_file(tmp_path):
    metadata = {"tokenizer.chat_template": HERMES_TEMPLATE}
    return write_model(tmp_path / "model.gguf", metadata=metadata, control_tokens=MARKERS)


def encode_tools(schema):
    return json.dumps([{"type": "function", "function": {"name": "f", "description": "", "parameters": schema}}])


@pytest.mark.parametrize(
    ("template", "expected_format"),
    [
        (build_tool_template('{"name": "', '", "parameters": ', "}"), ToolFormat("llama3")),
        (build_tool_template('[TOOL_CALLS][{"name": "', '", "arguments": ', "}]"), ToolFormat("mistral", TRIGGER_ID)),
        (build_tool_template("<function=", ">", "</function>"), None),
        ("{% for message in messages %}{{ message.content }}{% endfor %}", None),
    ],
    ids=["llama3", "mistral", "unknown", "no_tools"],
)
async def test_tool_format_is_detected(start_server, template, expected_format):
    client = (await start_server("--chat-template", template)).client
    formats = await detect_formats(client, await client.get_properties(), is_reference=True)
    assert (formats.tool_format, formats.marker_tokens) == (expected_format, {})


async def test_worker_that_renders_tools_otherwise_serves_only_plain_requests(start_server, start_worker, tmp_path):
    reference, other = await start_server(), await start_server("--chat-template-kwargs", '{"tool_header": "Tools"}')
    entry = await reference.export_entry(tmp_path)
    assert entry.tool_format == ToolFormat("hermes")
    assert get_token_bytes(read_model_vocabulary(entry), CLOSING_ID) == b"</tool_call>"
    for server, is_capable in ((reference, True), (other, False)):
        router = await start_worker(server)
        assert await router.back_end.adapt_generator(describe_entry(entry))
        [hello] = connect_generator(router.generator).list_frames(Hello)
        assert hello.model_fingerprint == entry.fingerprint
        assert (GRAMMAR in check_capabilities(hello, [entry]).capabilities) == is_capable


async def test_call_may_begin_with_a_control_token_and_free_text_may_end(start_server, start_worker):
    router = await start_worker(await start_server())
    calls = CallOptions(ToolFormat("hermes"), [CallableTool("f", SCHEMA)], allows_parallel_calls=False)
    parameters = {"grammar": build_grammar(None, calls), "tools": encode_tools(SCHEMA), "temperature": 0}
    request = GenerationRequest(messages=[ChatMessage("user", "Hi")], **parameters)
    router.start_job("call", request=request, prefix=[OPENING_ID], max_tokens=100)
    token_ids, finish_reason = await wait_for_answer(router, "call")
    texts = {CLOSING_ID: "</tool_call>", 259: "ab"}
    text = "".join(texts.get(token_id) or chr(token_id - get_token_id("\0")) for token_id in token_ids)
    assert (text, finish_reason) == ('\n{"name": "f", "arguments": {"port": "Brest"}}\n</tool_call>', "stop")

    answers = [await generate_answer(router, 300, **parameters | {"temperature": 3, "seed": seed}) for seed in range(5)]
    assert any(finish_reason == "stop" and text.isalpha() for text, finish_reason in answers)
    assert (await generate_answer(router, 300, **parameters, ignore_eos=True))[1] == "length"


async def test_template_gets_tools_and_calls_that_the_servers_own_parsers_cannot_take(start_server):
    server = await start_server("--ctx-size", 4096)
    for schema in ({"pattern": "\\d+"}, {"$ref": "#"}, {"pattern": "^" + "(" * 50_000 + "a" + ")" * 50_000 + "$"}):
        tools = encode_tools({"type": "object", "properties": {"a": {"type": "string", **schema}}})
        assert json.dumps(schema)[1:-1] in await server.client.apply_template([ChatMessage("user", "Hi")], tools)
    for arguments, expected_text in (("", "{}"), ('{"cut', "cut"), ("[" * 50_000 + "]" * 50_000, "[[[")):
        messages = [
            ChatMessage("assistant", "", [ToolCall(id="abcdefghi", function=FunctionCall("f", arguments))]),
            ChatMessage("tool", "result", tool_call_id="abcdefghi"),
        ]
        assert expected_text in await server.client.apply_template(messages)


async def test_unusable_schemas_and_a_hung_matcher_cost_only_their_jobs(start_server, start_worker, monkeypatch):
    router = await start_worker(await start_server())
    definitions = {f"d{index}": {"properties": {"a": {"$ref": f"#/$defs/d{index + 1}"}}} for index in range(20_000)}
    requests = {
        "crash": {"grammar": build_grammar({"$ref": "#/$defs/d0", "$defs": definitions | {"d20000": {}}})},
        "syntax": {"grammar": "start: ("},
        "depth": {"tools": "[" * 100_000 + "]" * 100_000},
    }
    for receipt, fields in requests.items():
        request = GenerationRequest(messages=[ChatMessage("user", "Hi")], **fields)
        router.start_job(receipt, request=request)
        await wait_until(lambda receipt=receipt: receipt in [frame.receipt for frame in router.list_frames(Refused)])
    assert [frame.reason for frame in router.list_frames(Refused)] == [*["invalid_request"] * 2, "invalid_prompt"]
    assert await generate_answer(router, 10, prefix="{}", grammar=JSON_OBJECT_GRAMMAR) == ("", "stop")

    [process] = router.generator._matcher_pool._idle_processes
    psutil.Process(process._process.pid).suspend()
    monkeypatch.setattr(grammar_process, "MASK_TIMEOUT_SECONDS", 1000)
    router.start_job("hung", request=GenerationRequest(prompt_token_ids=[100], grammar=JSON_OBJECT_GRAMMAR))
    assert (await generate_answer(router, 20, ignore_eos=True))[1] == "length"
    assert not router.list_runs("hung")
    router.deliver(Stop("hung"))
    assert not process.is_running

    monkeypatch.setattr(grammar_process, "CPU_SECONDS_PER_ANSWER", -1)
    router.start_job("costly", request=GenerationRequest(prompt_token_ids=[100], grammar=JSON_OBJECT_GRAMMAR))
    await wait_until(lambda: router.list_frames(Refused)[-1].receipt == "costly")
    assert not router.list_runs("costly")


async def test_call_follows_reasoning_whose_end_marker_is_a_control_token(start_server, start_worker, tmp_path):
    template = HERMES_TEMPLATE.replace(
        "+ message.content }}",
        "}}{% if message.reasoning_content %}<think>{{ message.reasoning_content }}</think>{% endif %}"
        "{{ message.content }}",
    )
    model_file = write_model(
        tmp_path / "reasoning.gguf",
        metadata={"tokenizer.chat_template": template},
        written_bytes=[*b"xyz", 257],  # The last one is the first of `control_tokens`.
        control_tokens=["</think>", "<think>"],
    )
    server = await start_server(model=model_file)
    entry, router = await server.export_entry(tmp_path), await start_worker(server)
    calls = CallOptions(entry.tool_format, [CallableTool("f", SCHEMA)], is_required=True, allows_parallel_calls=False)
    grammar = build_grammar(None, calls, entry.reasoning)
    request = GenerationRequest([ChatMessage("user", "Hi")], grammar=grammar, seed=1, temperature=5, min_p=0, top_p=1)
    router.start_job("call", request=request, prefix=[261], max_tokens=400)

    token_ids, finish_reason = await wait_for_answer(router, "call")

    vocabulary = read_model_vocabulary(entry)
    _, _, content = b"".join(get_token_bytes(vocabulary, id_) for id_ in token_ids).partition(b"</think>")
    assert content.strip() == b'<tool_call>\n{"name": "f", "arguments": {"port": "Brest"}}\n</tool_call>'
    assert finish_reason == "stop" and 260 in token_ids
