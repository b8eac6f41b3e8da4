"""Open bugs in tool calls and schemas. Each test asserts the promised behavior."""

import pytest

from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.protocol.grammars import CallableTool, CallOptions, build_grammar
from nobleflow.protocol.tools import ToolFormat
from tests.known_issues.setup_checks import check_setup
from tests.support.structured_output import PERSON, define_object


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rewrites-11: the answer begins with a call's bytes")
def test_rewrites_11_llama3_answer_may_have_a_tools_name_and_parameters():
    calls = CallOptions(ToolFormat("llama3"), [CallableTool("greet", PERSON)], trigger_includes_name=True)
    grammar = build_grammar(define_object(name={"type": "string"}, parameters={"type": "integer"}), calls)
    with check_setup():
        assert consume_bytes(create_matcher(grammar), b'{"name": "greet","parameters": 7}')

    assert consume_bytes(create_matcher(grammar), b'{"name": "greet", "parameters": 7}')
