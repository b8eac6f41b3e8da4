"""The shortcuts for one JSON value and for free text must allow the same answers as the workers' Lark grammar."""

import itertools
from functools import partial
from random import Random

import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.free_text import FreeTextMatcher, ReasoningMatcher
from nobleflow.grammar.matcher import consume_bytes, create_lark_matcher, create_matcher, list_allowed_bytes
from nobleflow.grammar.messages import INVALID_BYTE, TRIGGER_BYTE, CompileGrammar
from nobleflow.protocol.grammars import (
    CallableTool,
    CallOptions,
    build_grammar,
    build_value_grammar,
    find_reasoning_markers,
    find_value_schema,
    starts_with_free_text,
)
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


TEXT_FRAGMENTS = [
    b"",
    b" word",
    b"\n",
    b"{",
    b"\x7f\x1c",
    "東🌊\uffff".encode(),
    b"\xe6",
    b"\x9d\xb1",
    b"\xed\xa0\x80",
    b"\0",
]
CALL_FRAGMENTS = [
    b"\xfe",
    b"\xff",
    b"<",
    b"<tool_",
    b"call>",
    b"<tool_call>",
    b'\n{"name": "f',
    b'[{"name": "f',
    b'[{"name": "g',
]


def test_free_text_matcher_agrees_with_llguidance_on_every_short_answer():
    grammars = [
        build_grammar(schema, CallOptions(tool_format, [CallableTool("f", PEOPLE)], is_required), reasoning)
        for schema, tool_format, is_required, reasoning in itertools.product(
            (None, PEOPLE), TOOL_FORMATS, (False, True), REASONING_FORMATS
        )
    ]
    hermes_grammar, mistral_grammar = filter(starts_with_free_text, grammars)
    for prototype in map(create_lark_matcher, (hermes_grammar, mistral_grammar)):
        for runs in itertools.product(TEXT_FRAGMENTS[:2], *[TEXT_FRAGMENTS + CALL_FRAGMENTS] * 2):
            matcher, lark_matcher = FreeTextMatcher(prototype.deep_copy), prototype.deep_copy()
            for data in runs:
                is_valid = consume_bytes(lark_matcher, data)
                assert matcher.consume_tokens(data) == is_valid, runs
                if not is_valid:
                    break
            assert matcher.is_accepting() == lark_matcher.is_accepting(), runs


REASONING_FRAGMENTS = [
    b"<think>",
    b"<thi",
    b"nk>",
    b"</th",
    b"ink>",
    b"</think>",
    b"\xed\xa0",
    b"\xf0\x9f",
    b"\x8c\x8a",
    b"a" * 20,
    b"\xff",
    b"{}",
]


@pytest.mark.parametrize("reasoning", REASONING_FORMATS[1:], ids=["optional", "open"])
@pytest.mark.parametrize("schema", [None, {"type": "object"}], ids=["text", "json"])
def test_reasoning_matcher_agrees_with_llguidance(reasoning, schema):
    grammar = build_grammar(schema, CallOptions(TOOL_FORMATS[0], [CallableTool("f", PEOPLE)]), reasoning)
    prototype, random, accepted_count = create_lark_matcher(grammar), Random(0), 0
    for _ in range(1000):
        matcher, lark_matcher = (
            ReasoningMatcher(prototype.deep_copy, *find_reasoning_markers(grammar)),
            prototype.deep_copy(),
        )
        runs = [
            random.choice([b"", b" <think>"]),
            *random.choices(TEXT_FRAGMENTS + REASONING_FRAGMENTS, k=random.randrange(5)),
        ]
        runs += random.choice([[], [b"</think>", b"{}"], [b"</t", b"hink>{}"]])
        for data in runs:
            is_valid = consume_bytes(lark_matcher, data)
            assert matcher.consume_tokens(data) == is_valid, runs
            if not is_valid:
                break
        assert matcher.is_accepting() == lark_matcher.is_accepting(), runs
        accepted_count += matcher.is_accepting()
    assert accepted_count > 50


def test_reasoning_creates_no_matcher():
    matcher = ReasoningMatcher(partial(pytest.fail, "the grammar was compiled"), b"<think>", b"</think>")
    assert all(map(matcher.consume_tokens, [b"", b"\n<thi", b"nk>a < b \xe6", b"\x9d\xb1 <tool_call> </think"]))


def test_plain_text_creates_no_matcher():
    matcher = FreeTextMatcher(partial(pytest.fail, "the grammar was compiled"))
    assert matcher.consume_tokens(b"") and matcher.consume_tokens(" Zürich {".encode()) and matcher.is_accepting()


def test_small_request_is_refused_if_the_rules_around_its_schemas_are_invalid(monkeypatch):
    request = CompileGrammar(None, (), TOOL_FORMATS[0], False, True, None)
    monkeypatch.setattr("nobleflow.grammar.compiler.build_grammar", lambda *_: "start: undefined")
    assert "not supported together" in compile_grammar(request).error
