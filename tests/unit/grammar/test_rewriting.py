"""Values that llguidance would accept under the original schema are refused, and their valid neighbors are not."""

import itertools
import json
import re
from unittest.mock import Mock

import pytest

from nobleflow.grammar import pattern_cost
from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import consume_bytes, create_lark_matcher
from nobleflow.grammar.messages import CompileGrammar, SchemaSource
from nobleflow.grammar.pattern_cost import is_too_expensive

AMOUNT = {"properties": {"amount": {"type": "integer", "maximum": 100}}, "required": ["amount"]}
ESCAPED_AMOUNT = r'{"amount": 5, "\u0061mount": 1000000}'

DIGIT_KEYS = {"patternProperties": {r"^\d+$": {"type": "null"}, r"^\D+$": {"type": "integer"}}}
WORD_KEYS = {"patternProperties": {"^[a-z]+$": {"maximum": 100}}}
CLOSED = {"additionalProperties": False}
NULL_KEYS = {"patternProperties": {"^a": {"$anchor": "null", "type": "null"}}}
DRAFT_4, DRAFT_7 = ({"$schema": f"http://json-schema.org/draft-0{number}/schema#"} for number in (4, 7))
AMOUNTS = [{"properties": {"a": {"multipleOf": divisor}}} for divisor in (0.03, 1000)]


def compile_schema(schema):
    source = SchemaSource("response_format", json.dumps(schema).encode())
    result = compile_grammar(CompileGrammar(source, (), None, False, False, None))
    assert not result.error
    return result.grammar


def is_accepted(grammar, text):
    matcher = create_lark_matcher(grammar)
    return consume_bytes(matcher, text.encode()) and matcher.is_accepting()


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        (AMOUNT, r'{"amount": 5, "é\"": "\u001b[0m"}', ESCAPED_AMOUNT),
        (AMOUNT | {"x-guidance": {"whitespace_flexible": True}}, '{"amount": 5}', '{"amount":  5}'),
        (AMOUNT | {"additionalProperties": {"type": "integer"}}, '{"amount": 5, "b": 1000}', ESCAPED_AMOUNT),
        ({"allOf": [AMOUNT, {"properties": {"b": {}}}]}, '{"amount": 5, "b": 1, "c": 1}', ESCAPED_AMOUNT),
        ({"patternProperties": {"^a": {"maximum": 100}}}, '{"amount": 5, "b": 1000}', ESCAPED_AMOUNT),
        ({"patternProperties": {r"^\w+$": {"maximum": 100}}}, '{"é": 5, "-": 1000}', '{"é": 1000}'),
        ({"properties": {"\n": {"maximum": 1}}}, r'{"\n": 1}', r'{"\u000a": 2}'),
        ({"patternProperties": {r"^\x1b\.?": {}}} | AMOUNT, '{"amount": 5}', '{"amount": 5, "amount": 101}'),
        ({"patternProperties": {'^[^"]+$': {}}, "properties": {'"': False}}, '{"a": 1}', r'{"\"": 1}'),
        ({"required": ["a"], "minProperties": 2}, '{"a": 1, "b": 1}', r'{"a": 1, "\u0061": 1}'),
        ({"pattern": r'^[^\\/:*?"<>|]+$'}, '"a b.ü"', r'"..\\..\\win.ini"'),
        ({"pattern": "^[^'\"]*$"}, r'"a\\b\n"', r'"x\" onclick=\""'),
        ({"pattern": r'^([^"\x00]|\x00)+$'}, '"a"', r'"\""'),
        ({"patternProperties": {r"^[^\\]+$": {}}, "additionalProperties": False}, r'{"\"": 1}', r'{"\\": 1}'),
        ({"pattern": r"^\S+$"}, '"é"', r'"\u001c"'),
        ({"pattern": r"^\D+$"}, '"é"', '"٣"'),
        ({"pattern": r"^.[\s\S]$"}, r'"é\r"', r'"\ré"'),
        ({"pattern": ".{20,200}"}, json.dumps("a" * 201), json.dumps("a" * 19)),
        ({"format": "date"}, '"2000-02-29"', '"1900-02-29"'),
        ({"format": "date"}, '"0001-12-31"', '"0000-12-31"'),
        ({"format": "time"}, '"11:10:59.5+01:00"', '"11:10:60Z"'),
        ({"format": "date-time"}, '"2024-02-29T00:41:05Z"', '"2023-02-29T00:41:05Z"'),
        ({"format": "date-time", "pattern": "^20"}, '"2024-02-29T00:41:05Z"', '"1924-02-29T00:41:05Z"'),
        ({"format": "hostname"}, json.dumps("a." * 126 + "a"), json.dumps("a." * 127 + "a")),
        ({"exclusiveMaximum": 1}, "0.999999999999", "0." + "9" * 20),
        ({"exclusiveMinimum": 0}, "0." + "0" * 33 + "66", "0." + "0" * 400 + "1"),
        ({"minimum": 1, "exclusiveMinimum": True}, "1.001", "1." + "0" * 20 + "1"),
        ({"maximum": 1 - 2**-53}, "0.99", "1"),
        ({"prefixItems": [{"type": "null"}], "additionalItems": False}, "[null, 1]", "[1]"),
        (WORD_KEYS, r'{"a": 5, "a\nb": 1000}', r'{"a\n": 1000}'),
        (WORD_KEYS | {"additionalProperties": {"minimum": 5}}, '{"a": 1, "É": 1000}', r'{"a\n": 1000}'),
        (WORD_KEYS | {"additionalProperties": {"minimum": 5}}, '{"a": 100}', r'{"a\n": 1}'),
        (WORD_KEYS | CLOSED | {"properties": {"a\n": {}}}, r'{"a\n": 5}', r'{"a\n": 1000}'),
        (DIGIT_KEYS, '{"1": null, "é": 1, "a1": []}', '{"٣": 1}'),
        ({"properties": {"\x1c": {}}, "patternProperties": {"[^a]": {"const": 1}}}, '{"b": 1}', r'{"\u001c": 2}'),
        (DIGIT_KEYS, '{"a": 1}', '{"٣": null}'),
        ({"patternProperties": {r"^\w": {"const": 1}, r"^\W": {"const": 2}}}, '{"a-": 1, "-a": 2}', '{"é": 2}'),
        ({"patternProperties": {r"(^\d$)|(^a$)": {}}, "additionalProperties": {"const": 2}}, '{"1": 1}', '{"٣": 1}'),
        ({"patternProperties": {r"^\W$": {"const": 1}, "^é$": {}}} | CLOSED, '{"-": 1}', '{"é": 2}'),
        ({"properties": {"é": {}}, "patternProperties": {r"^\W$": {"const": 1}}} | CLOSED, '{"é": 1}', '{"é": 2}'),
        ({"properties": {"éa": {}}, "patternProperties": {r"^\W$": False}} | CLOSED, '{"éa": 2}', '{"-": 2}'),
        (
            {"properties": {"a": {"multipleOf": 0.01}, "b": {"multipleOf": 1000}}, "allOf": [{"required": ["a"]}]},
            '{"a": 0.25, "b": 2000}',
            '{"a": 0.25, "b": 2001}',
        ),
        (
            {
                "properties": {
                    "a": AMOUNT | {"additionalProperties": {}},
                    "b": {"$ref": "#/properties/a/additionalProperties"},
                }
            },
            '{"b": 1}',
            '{"a": {}}',
        ),
        (DIGIT_KEYS | {"items": {"$ref": "#/patternProperties/%5E%5Cd+$"}}, "[null]", "[1]"),
        ({"additionalItems": {"type": "null"}, "items": {"$ref": "#/additionalItems"}}, "[null]", "[1]"),
        (NULL_KEYS | {"$defs": {"a": {"$id": "urn:a"}}, "items": {"$ref": "#/patternProperties/^a"}}, "[null]", "[1]"),
        (NULL_KEYS | {"$id": "urn:a", "items": {"$ref": "urn:a#/patternProperties/^a"}}, "[null]", "[1]"),
        ({"additionalItems": {"$anchor": "a", "type": "null"}, "items": {"$ref": "#a"}}, "[null]", "[1]"),
        (DRAFT_7 | {"additionalItems": {"$id": "#a", "type": "null"}, "items": {"$ref": "#a"}}, "[null]", "[1]"),
        (DRAFT_4 | {"additionalItems": {"id": "a", "type": "null"}, "items": {"$ref": "a"}}, "[null]", "[1]"),
        (
            {
                "$id": "https://example.com/schemas/root",
                "$defs": {
                    "item": {"type": "integer"},
                    "other": {
                        "$id": "other",
                        "$defs": {"item": {"type": "null"}},
                        "additionalItems": {"$ref": "#/$defs/item"},
                    },
                },
                "prefixItems": [{"$ref": "#/$defs/item"}, {"$ref": "/schemas/other#/additionalItems"}, {"$ref": "#"}],
            },
            "[1, null, [2]]",
            "[1, 1]",
        ),
        (
            {
                "properties": {
                    "a": AMOUNT | {"additionalProperties": {}},
                    "b": {"$ref": "#/properties/a/additionalProperties"},
                    "c": {"$id": "urn:c"},
                }
            },
            '{"b": 1}',
            '{"a": {}}',
        ),
        (
            {"patternProperties": {"^.{1,128}$": {"const": 1}}, "additionalProperties": {"const": 2}},
            '{"a": 1, "": 2}',
            r'{"a\n": 2}',
        ),
        ({"allOf": [WORD_KEYS, WORD_KEYS | CLOSED]}, '{"a": 100}', r'{"a\n": 1000}'),
        ({"allOf": [WORD_KEYS, WORD_KEYS | {"additionalProperties": {"const": 1}}]}, '{"a": 5, "É": 1}', '{"É": 5}'),
        ({"allOf": [{"anyOf": AMOUNTS}]}, '{"a": 1000}', '{"a": 1001}'),
    ],
)
def test_only_the_valid_text_is_accepted(schema, valid_text, invalid_text):
    grammar = compile_schema(schema)
    assert (is_accepted(grammar, valid_text), is_accepted(grammar, invalid_text)) == (True, False)


@pytest.mark.parametrize(
    "schema",
    [
        {"allOf": [{"anyOf": AMOUNTS}, {"anyOf": AMOUNTS}]},
        {"$defs": {"a": {"anyOf": AMOUNTS}}, "allOf": [{"$ref": "#/$defs/a"}, {"$ref": "#/$defs/a"}]},
        {"additionalItems": {}, "items": {"$ref": "#/additionalItems"}, "allOf": [{"$id": "urn:a", "$ref": "#/items"}]},
        {"properties": {"é": {}}, "patternProperties": {"^.{1,128}$": {}}, "additionalProperties": {"const": 2}},
    ],
    ids=["divisors", "referenced-divisors", "pointer-from-a-nested-id", "declared-key"],
)
def test_schema_that_no_rewriting_enforces_exactly_is_refused(schema):
    source = SchemaSource("response_format", json.dumps(schema).encode())
    assert compile_grammar(CompileGrammar(source, (), None, False, False, None)).error


def test_annotations_are_no_part_of_the_grammar_but_properties_with_their_names_are():
    grammars = {
        compile_schema({"title": text, "properties": {"description": {"description": text, "type": "null"}}})
        for text in ("a", "b")
    }
    assert len(grammars) == 1 and not is_accepted(grammars.pop(), '{"description": 1}')


@pytest.mark.parametrize(
    "pattern", [r"^(\w+\s?){1,2}$", r"^(?:\S+ *){0,2}?$", r"^a([ab]+[ a]?){1,1}b", r"^\(a+ ?\){1,2}"]
)
def test_word_limit_matches_the_same_strings_as_the_original(pattern):
    grammar = compile_schema({"type": "string", "pattern": pattern})
    for length in range(6):
        for text in map("".join, itertools.product("ab ", repeat=length)):
            assert is_accepted(grammar, json.dumps(text)) == bool(re.search(pattern, text)), text


@pytest.mark.parametrize("pattern", [r"^(\w+\s?){1,300}$", r"^(\S+\s*){1,300}$"])
def test_long_word_limit_is_cheap_and_exact(pattern):
    grammar = compile_schema({"type": "string", "pattern": pattern})
    assert not is_too_expensive(pattern)
    assert [is_accepted(grammar, json.dumps("word " * count)) for count in (300, 301)] == [True, False]


def test_number_of_pattern_trials_is_bounded_for_each_request(monkeypatch):
    create_trial_matcher = Mock(wraps=pattern_cost.LLMatcher)
    monkeypatch.setattr(pattern_cost, "LLMatcher", create_trial_matcher)
    pattern_cost.clear_trials()
    properties = {f"f{index}": {"pattern": rf"^[A-Z].{{1,{50 + index}}}\.$"} for index in range(250)}
    for request_count in (1, 2):
        grammar = compile_schema({"properties": properties})
        assert create_trial_matcher.call_count == 24 * request_count
    assert [is_accepted(grammar, json.dumps({"f249": "A" * size + "."})) for size in (300, 301)] == [True, False]
