"""A grammar of one JSON value is compiled without Lark, and must allow the same answers as the workers' Lark text."""

from random import Random

import pytest

from nobleflow.grammar.matcher import consume_bytes, create_lark_matcher, create_matcher, list_allowed_bytes
from nobleflow.grammar.messages import INVALID_BYTE, TRIGGER_BYTE
from nobleflow.protocol.grammars import CallableTool, CallOptions, build_grammar, build_value_grammar, find_value_schema
from tests.support.structured_output import PEOPLE, REASONING_FORMATS, TOOL_FORMATS, define_object

SCHEMAS = [
    {},
    PEOPLE,
    {"type": "number"},
    {"const": "\ncontent: value\nstart: content\n"},
    {"type": "array", "items": {"const": 1}, "minItems": 200},
    define_object(children={"type": "array", "items": {"$ref": "#"}}),
    define_object(day={"type": "string", "format": "date"}, unit={"enum": ["a", "ab", None, "<[9]>", "東"]}),
]


@pytest.mark.parametrize("schema", SCHEMAS)
def test_both_forms_allow_the_same_bytes_and_ends(schema):
    grammar, random = build_grammar(schema), Random(0)
    assert find_value_schema(grammar) and grammar == build_value_grammar(schema, is_strict=True)
    for _ in range(4):
        matcher, lark_matcher = create_matcher(grammar), create_lark_matcher(grammar)
        for _ in range(100):
            assert matcher.is_accepting() == lark_matcher.is_accepting()
            for value in (INVALID_BYTE, TRIGGER_BYTE):
                assert not consume_bytes(matcher.deep_copy(), bytes([value]))
            allowed_bytes = list_allowed_bytes(matcher)
            assert allowed_bytes == list_allowed_bytes(lark_matcher)
            if not allowed_bytes:
                break
            data = (
                b'"' if ord('"') in allowed_bytes and random.random() < 0.2 else bytes([random.choice(allowed_bytes)])
            )
            assert consume_bytes(matcher, data) and consume_bytes(lark_matcher, data)


def test_grammar_with_reasoning_or_calls_is_not_one_value():
    grammars = [build_grammar(PEOPLE, None, reasoning) for reasoning in REASONING_FORMATS if reasoning]
    grammars += [build_grammar(PEOPLE, CallOptions(item, [CallableTool("f", PEOPLE)])) for item in TOOL_FORMATS]
    assert not any(map(find_value_schema, grammars))
