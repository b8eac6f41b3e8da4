"""Schemas and tools for tests, and random answers that a grammar allows."""

from random import Random

from nobleflow.grammar.matcher import consume_bytes, create_matcher, list_allowed_bytes
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from nobleflow.protocol.tools import ToolFormat

TOOL_FORMATS = [ToolFormat("hermes"), ToolFormat("llama3"), ToolFormat("mistral", CONTROL_TOKEN_ID)]
REASONING_FORMATS = [None, ReasoningFormat("<think>\n", "</think>\n\n"), ReasoningFormat("<think>", "</think>\n", True)]


def define_object(**properties):
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


def define_tool(name, parameters, **fields):
    return {"type": "function", "function": {"name": name, "parameters": parameters, **fields}}


PERSON = define_object(name={"type": "string"}, age={"type": "integer", "minimum": 0, "maximum": 120})
PEOPLE = define_object(people={"type": "array", "items": PERSON, "minItems": 4, "maxItems": 4})
TOOL_SCHEMAS = {"greet": PERSON, "greet_all": define_object(text={"type": "string"}, options={"type": "object"})}
TOOLS = [define_tool(name, schema) for name, schema in TOOL_SCHEMAS.items()]

_FRAGMENTS = [
    *(
        b"<think>",
        b"</think>",
        b"</thi",
        b"<tool_call>",
        b"<tool_",
        b"</tool_call>",
        b'{"name": "',
        b'{"name"',
        b"\xff",
    ),
    *(b"\n", b" ", b"\x1c", b"a", b"{", b"}", b'"', b'\\"', b"\\\\", b"]", b"[", b",", "東\u2028".encode(), b"\0"),
]


def write_random_answer(grammar: str, random: Random, other_fragments=()) -> bytes:
    """It prefers the markers and delimiters that could mislead a parser. The byte 255 is the control token."""
    matcher, answer = create_matcher(grammar), b""
    while (allowed := list_allowed_bytes(matcher)) and not (matcher.is_accepting() and random.random() < 0.15):
        fragments = [
            item for item in (*_FRAGMENTS, *other_fragments) if matcher.validate_tokens(list(item)) == len(item)
        ]
        if len(answer) > 150:  # Values could otherwise nest without end.
            fragments = [item for item in fragments if item[0] not in b"{[,"]
        data = random.choice(fragments) if fragments and random.random() < 0.9 else bytes([random.choice(allowed)])
        assert consume_bytes(matcher, data), matcher.get_error()
        answer += data
    assert matcher.is_accepting(), (answer, matcher.get_error())
    return answer
