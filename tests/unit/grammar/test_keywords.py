"""A keyword that cannot be enforced exactly is refused, unless its tool is not strict."""

import json

import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.grammar.messages import CompileGrammar, SchemaSource
from nobleflow.protocol.tools import ToolFormat
from tests.support.structured_output import define_object

LARGE_ID = 1234567890123456789


def compile_tool(schema, *, is_strict):
    """Its other parameter is named like a keyword, and has a constraint that must stay."""
    parameters = define_object(a={"$ref": "#/other/a"}, enum={"type": "integer", "maximum": 5}) | {
        "other": {"a": schema}
    }
    source = SchemaSource("tools[0]", json.dumps(parameters).encode(), "f", is_strict)
    return compile_grammar(CompileGrammar(None, (source,), ToolFormat("llama3"), True, False, None))


def is_allowed(grammar, **arguments):
    return consume_bytes(create_matcher(grammar), json.dumps({"name": "f", "parameters": arguments}).encode())


@pytest.mark.parametrize(
    ("schema", "cause", "value"),
    [
        ({"enum": [LARGE_ID, 1]}, "enum has a number", LARGE_ID),
        ({"const": {"id": [LARGE_ID]}}, "const has a number", {"id": [LARGE_ID]}),
        ({"type": "integer", "minimum": -(1 << 63), "maximum": (1 << 63) - 1}, "minimum has a number", LARGE_ID),
        ({"type": "number", "maximum": 3.4028235e38}, "maximum has a number", 0.5),
        ({"type": "object", "minProperties": 2}, "minProperties exceeds", {"a": 1, "b": 2}),
        ({"type": "object", "maxProperties": 1, "properties": {"a": {}, "b": {}}}, "maxProperties", {"a": 1}),
        ({"type": "string", "pattern": r"\bfoo\b"}, "lookarounds", "foo"),
        ({"type": "string", "pattern": r"^(a)\1$"}, "backreferences", "aa"),
        ({"type": "string", "pattern": r"^[^[\]]{2}$"}, "character class", "aa"),
        ({"patternProperties": {"^(?!x)": {}}, "additionalProperties": False}, "look-around", {"a": 1}),
        ({"type": "string", "pattern": "^[[:alpha:]]$"}, "character class", "1"),
        ({"type": "string", "pattern": r"^(\w{1,20}\s?){1,50}$"}, "too expensive", "!"),
        ({"type": "string", "pattern": r"^(\s*\S+){1,200}$"}, "too expensive", ""),
        ({"patternProperties": {"^.*[aeiou].{50}$": {}}, "additionalProperties": False}, "too expensive", {"b": 1}),
        ({"type": "integer", "multipleOf": 10**9}, "too large", 1),
        ({"multipleOf": 65537, "anyOf": [{"multipleOf": 65537}]}, "too large", 1),
        ({"type": "string", "pattern": r"^((\w{1,9}\s?){1,9},?){1,9}$"}, "too expensive", ""),
        ({"enum": [1 - 2**-53]}, "significant digits", 1),
        (
            {"patternProperties": {r"^\d$": {}}, "additionalProperties": {"type": "null"}, "properties": {"٣": {}}},
            "may disagree",
            {"1": 1},
        ),
        (
            {"allOf": [{"items": {"$ref": "#/other/a/x"}}, {"prefixItems": [{"multipleOf": 65537}]}]}
            | {"x": {"multipleOf": 65539}},
            "too large",
            [1],
        ),
        (
            {"properties": {"b": {"multipleOf": 65537}}, "patternProperties": {"b": {"multipleOf": 65539}}},
            "too large",
            {"b": 1},
        ),
    ],
)
def test_strict_tool_is_refused_and_another_loses_only_that_keyword(schema, cause, value):
    assert cause in compile_tool(schema, is_strict=True).error
    result = compile_tool(schema, is_strict=False)
    assert not result.error
    assert is_allowed(result.grammar, a=value, enum=5) and not is_allowed(result.grammar, a=value, enum=6)


def test_largest_exact_integer_is_enforced():
    grammar = compile_tool({"enum": [(1 << 53) - 1], "default": LARGE_ID}, is_strict=True).grammar
    assert [is_allowed(grammar, a=(1 << 53) - difference, enum=0) for difference in (0, 1, 2)] == [False, True, False]


@pytest.mark.parametrize(
    ("schema", "valid_value", "invalid_value"),
    [
        ({"pattern": "^(?!admin).*$", "maxLength": 8}, "admin", "a" * 9),
        ({"pattern": "^(?!admin).*$", "minLength": 2}, "admin", "a"),
        ({"pattern": r"^(?!127\.).*$", "format": "ipv4"}, "127.0.0.1", "text"),
        ({"patternProperties": {"^(?!x)": {}}, "maxProperties": 1}, {"a": 1}, {"a": 1, "b": 1}),
        ({"type": "number", "multipleOf": 1e-30, "maximum": 5}, 5, 6),
    ],
)
def test_lenient_tool_keeps_the_keywords_beside_an_unsupported_one(schema, valid_value, invalid_value):
    grammar = compile_tool(schema, is_strict=False).grammar
    assert [is_allowed(grammar, a=value, enum=0) for value in (valid_value, invalid_value)] == [True, False]
