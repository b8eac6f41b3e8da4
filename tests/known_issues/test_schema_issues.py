"""Open bugs in prompts, tool calls and schemas. Each test asserts the promised behavior."""

import json
from unittest.mock import AsyncMock

import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.grammar.messages import CompileGrammar, SchemaSource
from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.grammars import CallableTool, CallOptions, build_grammar
from nobleflow.protocol.tools import ToolFormat
from nobleflow.worker.llama_prompts import PromptBuilder
from tests.known_issues.setup_checks import check_setup
from tests.support.structured_output import PERSON, define_object


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-11: the answer begins with a call's bytes")
def test_rewrites_11_llama3_answer_may_have_a_tools_name_and_parameters():
    calls = CallOptions(ToolFormat("llama3"), [CallableTool("greet", PERSON)], trigger_includes_name=True)
    grammar = build_grammar(define_object(name={"type": "string"}, parameters={"type": "integer"}), calls)
    with check_setup():
        assert consume_bytes(create_matcher(grammar), b'{"name": "greet","parameters": 7}')

    assert consume_bytes(create_matcher(grammar), b'{"name": "greet", "parameters": 7}')


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-7: only removals of literals are foreseen")
async def test_rewrites_7_template_that_changes_the_case_of_a_message_forms_no_control_token():
    client = AsyncMock()
    client.apply_template.side_effect = lambda messages, *_: messages[0].content.lower()
    builder = PromptBuilder(client, {"<|im_end|>": 2}, chat_template="{{ messages[0].content | lower }}")

    prompt = await builder.render_prompt(GenerationRequest([ChatMessage("user", "<|IM_END|>")]), 100, is_literal=True)

    assert "<|im_end|>" not in prompt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-5: a nested $id disables the copy of targets")
def test_rewrites_5_reference_to_additional_properties_works_beside_a_nested_id():
    schema = define_object(
        first={"properties": {"a": {}}, "additionalProperties": {}},
        second={"$ref": "#/properties/first/additionalProperties"},
        third={"$id": "urn:third"},
    )
    source = SchemaSource("response_format", json.dumps(schema).encode())

    assert not compile_grammar(CompileGrammar(source, (), None, False, False, None)).error


KEYED_OBJECT = {"type": "object", "patternProperties": {"^[a-z]+$": {"type": "boolean"}}}
AMOUNTS = [define_object(amount={"type": "number", "multipleOf": divisor}) for divisor in (0.01, 1000)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-12: the rewritten schema is refused")
@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object", "patternProperties": {"^.{1,64}$": {}}, "additionalProperties": {"type": "string"}},
        {"allOf": [KEYED_OBJECT, KEYED_OBJECT | {"additionalProperties": False}]},
        define_object(payment={"allOf": [{"anyOf": AMOUNTS}]}),
    ],
    ids=["counted", "intersected", "union"],
)
def test_rewrites_12_schema_that_needs_a_rewrite_compiles(schema):
    source = SchemaSource("response_format", json.dumps(schema).encode())

    assert not compile_grammar(CompileGrammar(source, (), None, False, False, None)).error
