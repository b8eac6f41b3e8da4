"""Open bugs in schemas. Each test asserts the promised behavior."""

import json

import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.messages import CompileGrammar, SchemaSource


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-12: llguidance's proof runs out of fuel")
def test_rewrites_12_key_pattern_with_a_large_count_compiles_beside_additional_properties():
    schema = {"type": "object", "patternProperties": {"^.{1,255}$": {}}, "additionalProperties": {"type": "string"}}
    source = SchemaSource("response_format", json.dumps(schema).encode())

    assert not compile_grammar(CompileGrammar(source, (), None, False, False, None)).error
