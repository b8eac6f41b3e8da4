"""Builds the one grammar that an answer must match, in llguidance's Lark syntax. See journal/structured-output.md.

The grammar fixes every byte around the JSON values, and agrees with the routers' parsers about where the reasoning
ends and where the calls begin.
"""

import itertools
import json
import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.tools import TOOL_NAME_PATTERN, ToolFormat

Schema = Mapping[str, Any]

CONTROL_TOKEN_PATTERN = re.compile(r"<\[(\d+)\]>")
"""It matches only a tool format's trigger, because all other text is escaped."""
OPTIONS_KEYWORD = "x-guidance"
"""llguidance's options in a schema's root. The compiler removes a client's."""

_HEADER = '%llguidance {"no_forcing": true}'
"""Without forcing, a mask depends only on the vocabulary's bytes, and needs no tokenizer."""
_JSON_OPTIONS = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
"""With free whitespace, a model could write it until `max_tokens`."""
_JSON_LEXEME = re.compile(r'"[^"]*"|[:,] |.')
_STRING = r'"(?:[^"\\]|\\.)*"'
_REASONING_RULE = re.compile(rf"\nreasoning\[lazy\]: (?:SPACE ({_STRING}) )?TEXT ({_STRING})\n")
_CALL_RULE = re.compile(r"\ncall: \((.*)\) ")
_CALL_ALTERNATIVE = re.compile(rf'"({TOOL_NAME_PATTERN})\\", [^|]*" (arguments_\d+)')
_LENIENT_OPTIONS = {"lenient": True, "coerce_one_of": True}
_TERMINALS = [r"TEXT: /[^\x00]*/", r"SPACE: /[\s\x1c-\x1f]*/"]
"""Readers write U+0000 for a trigger that is a control token. SPACE is what `str.lstrip` removes."""
_VALUE_PREFIX, _VALUE_SUFFIX = "\n".join([_HEADER, *_TERMINALS, "value: "]), "\ncontent: value\nstart: content\n"


class CallableTool(NamedTuple):
    name: str
    parameters: Schema
    is_strict: bool = True
    """Otherwise the keywords that a grammar cannot express are ignored."""


class CallOptions(NamedTuple):
    tool_format: ToolFormat
    tools: Sequence[CallableTool]
    is_required: bool = False
    allows_parallel_calls: bool = True
    trigger_includes_name: bool = False
    """Text is a call only once it has reached `arguments_prefix`. For optional calls whose trigger is ordinary JSON."""


def build_grammar(
    schema: Schema | None, calls: CallOptions | None = None, reasoning: ReasoningFormat | None = None
) -> str:
    """The answer is JSON that fits `schema`, or else free text. With `calls`, it may be tool calls instead."""
    rules = [_HEADER, *_TERMINALS]
    if calls:
        rules += _build_call_rules(calls, has_schema=schema is not None)
    if schema is not None:
        rules.append(f"value: {_format_value_schema(schema, calls)}")
    rules += _build_content_rules("content", schema is not None, calls, "TEXT")
    if reasoning is None:
        return "\n".join([*rules, "start: content\n"])
    end_marker = reasoning.end.rstrip()
    whitespace = " ".join(f"{_quote(character)}?" for character in reasoning.end[len(end_marker) :])
    if reasoning.is_open:
        rules += [f"reasoning[lazy]: TEXT {_quote(end_marker)}", f"start: reasoning {whitespace} content\n"]
        return "\n".join(rules)
    opening = f"SPACE {_quote(reasoning.start.rstrip())}"
    rules += _build_content_rules("direct", schema is not None, calls, f"~({opening} TEXT)")
    rules += [
        f"reasoning[lazy]: {opening} TEXT {_quote(end_marker)}",
        f"start: direct | reasoning {whitespace} content\n",
    ]
    return "\n".join(rules)


def build_value_grammar(schema: Schema, *, is_strict: bool) -> str:
    """Return the part of a grammar that `schema` contributes."""
    return _VALUE_PREFIX + _format_schema(schema, {} if is_strict else _LENIENT_OPTIONS) + _VALUE_SUFFIX


def find_value_schema(grammar: str) -> str | None:
    """Return the schema's JSON if `grammar` is one value and nothing else."""
    rule = grammar.removeprefix(_VALUE_PREFIX).removesuffix(_VALUE_SUFFIX)
    return rule.removeprefix("%json ") if rule.startswith("%json ") and "\n" not in rule else None


def find_reasoning_markers(grammar: str) -> tuple[bytes, bytes]:
    """Return the start marker, which is empty if the prompt has it, and the end marker, or two empty ones."""
    start, end = match.groups('""') if (match := _REASONING_RULE.search(grammar)) else ('""', '""')
    return json.loads(start).encode(), json.loads(end).encode()


def remove_unnamed_tools(grammar: str, answer: bytes) -> str:
    """Keep the tools whose quoted names occur in `answer`, or else the first. If triggers include names, keep all."""
    if not (rule := _CALL_RULE.search(grammar)) or not (alternatives := list(_CALL_ALTERNATIVE.finditer(rule[1]))):
        return grammar
    kept_alternatives = [item for item in alternatives if f'"{item[1]}"'.encode() in answer] or alternatives[:1]
    removed_rules = {item[2] for item in alternatives} - {item[2] for item in kept_alternatives}
    text = grammar[: rule.start(1)] + " | ".join(item[0] for item in kept_alternatives) + grammar[rule.end(1) :]
    return "\n".join(line for line in text.split("\n") if line.partition(":")[0] not in removed_rules)


def starts_with_free_text(grammar: str) -> bool:
    """Return whether any text without U+0000 and the start of a trigger is an answer, and may be followed by calls."""
    return "\nCONTENT: TEXT & TEXT\n" in grammar and grammar.endswith("\nstart: content\n")


def may_begin_as_call(schema: Schema, calls: CallOptions) -> bool:
    """Return whether `schema` may put the key of a call's arguments directly after `name`, if a call is JSON too."""
    if not calls.trigger_includes_name or not _declares_key(schema, key := _get_arguments_key(calls)):
        return False
    earlier_keys = itertools.takewhile(key.__ne__, schema.get("properties", {}))
    required_keys = schema.get("required", [])
    return _is_composed(schema) or not any(name != "name" and name in required_keys for name in earlier_keys)


def _format_value_schema(schema: Schema, calls: CallOptions | None) -> str:
    """If a call is JSON too, no value may begin as a call does.

    The value keeps its usual spacing if it can do without the key of the arguments, or another key must precede that.
    """
    if calls is None or calls.tool_format.syntax.allows_leading_text:
        return _format_schema(schema, {})
    if not calls.trigger_includes_name:
        return _format_schema(schema, {"key_separator": ":"})
    if not _declares_key(schema, key := _get_arguments_key(calls)):
        return _format_schema({**schema, "properties": {**schema.get("properties", {}), key: False}}, {})
    return _format_schema(schema, {"item_separator": ","} if may_begin_as_call(schema, calls) else {})


def _get_arguments_key(calls: CallOptions) -> str:
    return calls.tool_format.syntax.arguments_prefix.split('"')[2]


def _is_composed(schema: Schema) -> bool:
    return not schema.keys().isdisjoint(("allOf", "anyOf", "oneOf", "$ref", "const", "enum"))


def _declares_key(schema: Schema, key: str) -> bool:
    """In a composed schema, the key counts at any depth."""
    keys = [*schema.get("properties", {}), *schema.get("required", [])]
    return json.dumps(key) in json.dumps(schema if _is_composed(schema) else keys)


def _build_content_rules(name: str, has_schema: bool, calls: CallOptions | None, text_condition: str) -> list[str]:
    """Free text at the start of the rule `name` must also match the terminal expression `text_condition`."""
    if calls is None:
        return [f"{name}: value"]
    syntax, terminal = calls.tool_format.syntax, name.upper()
    trigger = _quote(syntax.trigger) if syntax.trigger else f"<[{calls.tool_format.trigger_token_id}]>"
    if calls.is_required:
        return [f"{name}: {trigger} calls"]
    if calls.trigger_includes_name:
        if has_schema:
            return [f"{name}: value | calls"]
        header = f"SPACE {trigger} /{TOOL_NAME_PATTERN}/ {_quote(syntax.arguments_prefix)}"
        return [f"{name}: {terminal} | calls", f"{terminal}: TEXT & {text_condition} & ~({header} TEXT)"]
    if has_schema:
        if not syntax.allows_leading_text:
            trigger = _split_lexemes(syntax.trigger)
        return [f"{name}: value | {trigger} calls"]
    if not syntax.allows_leading_text:
        # The lexer does not backtrack, so whitespace that could begin the text must be part of the trigger.
        return [
            f"{name}: {terminal} | {terminal}_TRIGGER calls",
            f"{terminal}: TEXT & {text_condition} & ~({terminal}_TRIGGER TEXT)",
            f"{terminal}_TRIGGER: SPACE {trigger}",
        ]
    text_rule = f"{terminal}: TEXT & {text_condition}"
    if not syntax.trigger:
        return [f"{name}: {terminal} ({trigger} calls)?", text_rule]
    return [
        f"{name}: {terminal} | {name}_trigger calls",
        text_rule,
        f"{name}_trigger[lazy]: {terminal}_TRIGGER",
        f"{terminal}_TRIGGER: (TEXT {trigger}) & {text_condition}",
    ]


def _build_call_rules(calls: CallOptions, *, has_schema: bool) -> list[str]:
    syntax, terminals = calls.tool_format.syntax, []
    repetition = f"({_quote(syntax.next_prefix)} call)*" if syntax.next_prefix and calls.allows_parallel_calls else ""
    headers = [tool.name + syntax.arguments_prefix for tool in calls.tools]
    if not calls.trigger_includes_name:
        headers = list(map(_quote, headers))
    elif has_schema:
        headers = [_split_lexemes(syntax.trigger + header) for header in headers]
    else:
        terminals = [f"HEADER_{index}: SPACE {_quote(syntax.trigger + header)}" for index, header in enumerate(headers)]
        headers = [f"HEADER_{index}" for index in range(len(headers))]
    alternatives = [f"{header} arguments_{index}" for index, header in enumerate(headers)]
    return [
        *terminals,
        f"calls: {_quote(syntax.first_prefix)} call {repetition} {_quote(syntax.end)}",
        f"call: ({' | '.join(alternatives)}) {_quote(syntax.call_suffix)}",
        *(
            f"arguments_{index}: {_format_schema(tool.parameters, {} if tool.is_strict else _LENIENT_OPTIONS)}"
            for index, tool in enumerate(calls.tools)
        ),
    ]


def _split_lexemes(json_text: str) -> str:
    """The lexer does not backtrack, so a call and a value must begin with the same lexemes."""
    return " ".join(map(_quote, _JSON_LEXEME.findall(json_text)))


def _quote(text: str) -> str:
    return _escape_control_tokens(json.dumps(text, ensure_ascii=False)) if text else ""


def _format_schema(schema: Schema, options: Mapping[str, object]) -> str:
    options = {**_JSON_OPTIONS, **schema.get(OPTIONS_KEYWORD, {}), **options}
    text = json.dumps({**schema, OPTIONS_KEYWORD: options}, separators=(",", ":"))
    return f"%json {_escape_control_tokens(text)}"


def _escape_control_tokens(json_text: str) -> str:
    return json_text.replace("<[", r"<\u005b")


JSON_OBJECT_SCHEMA: Schema = {"type": "object"}
JSON_OBJECT_GRAMMAR = build_grammar(JSON_OBJECT_SCHEMA)
