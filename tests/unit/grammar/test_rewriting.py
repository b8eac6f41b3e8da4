"""Values that llguidance would accept under the original schema are refused, and their valid neighbors are not."""

import itertools
import json
import re

import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import consume_bytes, create_lark_matcher
from nobleflow.grammar.messages import CompileGrammar, SchemaSource
from nobleflow.grammar.pattern_cost import is_too_expensive

AMOUNT = {"properties": {"amount": {"type": "integer", "maximum": 100}}, "required": ["amount"]}
ESCAPED_AMOUNT = r'{"amount": 5, "\u0061mount": 1000000}'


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
    ],
)
def test_only_the_valid_text_is_accepted(schema, valid_text, invalid_text):
    grammar = compile_schema(schema)
    assert (is_accepted(grammar, valid_text), is_accepted(grammar, invalid_text)) == (True, False)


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
