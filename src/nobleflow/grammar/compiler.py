"""Builds a request's grammar, or says why no worker could follow it. It runs in a process that may crash."""

import json
import time
from functools import lru_cache
from random import Random
from typing import Any

from nobleflow.grammar.divisors import list_overflowing_divisors
from nobleflow.grammar.key_patterns import list_key_exclusions
from nobleflow.grammar.keywords import find_inexact_keywords, remove_keyword, remove_unsupported_keywords
from nobleflow.grammar.matcher import allows_bytes, create_matcher, describe_error, list_allowed_bytes
from nobleflow.grammar.messages import Compilation, CompileGrammar, SchemaSource
from nobleflow.grammar.pattern_cost import clear_trials
from nobleflow.grammar.references import copy_replaceable_targets
from nobleflow.grammar.rewriting import rewrite_schema
from nobleflow.grammar.subschemas import list_subschemas
from nobleflow.protocol.grammars import (
    OPTIONS_KEYWORD,
    CallableTool,
    CallOptions,
    build_grammar,
    build_value_grammar,
    may_begin_as_call,
)

MAX_SCHEMA_DEPTH = 64
"""Of JSON objects and arrays, so a nested property counts twice."""
MAX_REFERENCE_TARGETS = 256
_EXPENSIVE_SECONDS = 0.025
_TRIAL_BYTE_COUNT = 48
_MAX_SMALL_SECONDS = 0.005
_MAX_SMALL_CHARACTERS = 8192
"""Schemas within both are far from llguidance's limits also when they are compiled together."""


class _SchemaError(Exception):
    def __init__(self, source: SchemaSource, cause: str) -> None:
        super().__init__(f"the schema in {source.parameter} is not supported: {cause}")
        self.parameter = source.parameter


def compile_grammar(request: CompileGrammar) -> Compilation:
    started_at = time.thread_time()
    try:
        schema = _load_schema(request.schema) if request.schema else None
        tools = [CallableTool(tool.tool_name, _load_schema(tool), tool.is_strict) for tool in request.tools]
    except _SchemaError as error:
        return Compilation(error=str(error), parameter=error.parameter)
    finally:
        clear_trials()
    tools = [tool for tool, source in zip(tools, request.tools, strict=True) if source.is_allowed]
    calls = None
    if request.tool_format:
        calls = CallOptions(
            request.tool_format,
            tools,
            request.is_call_required,
            request.allows_parallel_calls,
            request.trigger_includes_name,
        )
    if request.schema and schema is not None and calls and (prefix := _find_ambiguous_prefix(schema, calls)):
        cause = (
            f"its answer can begin with {prefix!r}, which this model writes for a tool call. Declare another required"
            " property before name, or set tool_choice to none or required"
        )
        return Compilation(error=str(_SchemaError(request.schema, cause)), parameter=request.schema.parameter)
    grammar = build_grammar(schema, calls, request.reasoning)
    if time.thread_time() - started_at < _MAX_SMALL_SECONDS and len(grammar) <= _MAX_SMALL_CHARACTERS:
        empty_calls = calls and calls._replace(tools=[CallableTool("f", {})] if tools else [])
        if _is_valid_without_schemas(build_grammar(schema and {}, empty_calls, request.reasoning)):
            return Compilation(grammar)
    started_at = time.thread_time()
    if (matcher := create_matcher(grammar)).is_error():
        return Compilation(error=f"the schemas are not supported together: {describe_error(matcher)}")
    return Compilation(grammar, is_expensive=time.thread_time() - started_at > _EXPENSIVE_SECONDS)


def _find_ambiguous_prefix(schema: dict[str, Any], calls: CallOptions) -> str:
    """Return the start of an answer after which the grammar would allow only a call, or ''."""
    if not may_begin_as_call(schema, calls):
        return ""
    matcher = create_matcher(build_value_grammar(schema, is_strict=True))
    prefixes = (f'{calls.tool_format.syntax.trigger}{tool.name}", ' for tool in calls.tools)
    return next((prefix for prefix in prefixes if allows_bytes(matcher, prefix.encode())), "")


@lru_cache(maxsize=256)
def _is_valid_without_schemas(grammar: str) -> bool:
    """`grammar` has nothing that a wallet has written, so all wallets may share the result."""
    return not create_matcher(grammar).is_error()


def _load_schema(source: SchemaSource) -> dict[str, Any]:
    try:
        schema = json.loads(source.text)
    except RecursionError:
        raise _SchemaError(source, f"its depth exceeds {MAX_SCHEMA_DEPTH}") from None
    except ValueError as error:
        raise _SchemaError(source, str(error)) from None
    if not isinstance(schema, dict):
        raise _SchemaError(source, "it must be a JSON object")
    if source.tool_name and schema.setdefault("type", "object") != "object":
        raise _SchemaError(source, "its type must be object")
    _check_structure(source, schema)
    schema.pop(OPTIONS_KEYWORD, None)
    copy_replaceable_targets(schema)
    for node in list_subschemas(schema):
        for keyword, cause in find_inexact_keywords(node).items():
            if source.is_strict:
                raise _SchemaError(source, cause)
            remove_keyword(node, keyword)
    for node in list_overflowing_divisors(schema):
        if source.is_strict:
            raise _SchemaError(source, f"multipleOf={node['multipleOf']} is too large, alone or with the others")
        remove_keyword(node, "multipleOf")
    rewritten_schema, error_text = _try_rewritings(source, schema)
    if error_text and not source.is_strict:
        for node in list_subschemas(schema):
            remove_unsupported_keywords(node)
        rewritten_schema, error_text = _try_rewritings(source, schema)
    if error_text:  # The original's error quotes the patterns as the client wrote them.
        raise _SchemaError(source, _try_schema(source, schema) or error_text)
    return rewritten_schema


def _try_rewritings(source: SchemaSource, schema: dict[str, Any]) -> tuple[dict[str, Any], str]:
    """Return the first rewriting that llguidance accepts, or else the last one and its error."""
    for excluded_key_characters in list_key_exclusions(schema):
        if not (error_text := _try_schema(source, rewritten_schema := rewrite_schema(schema, excluded_key_characters))):
            break
    return rewritten_schema, error_text


def _check_structure(source: SchemaSource, schema: dict[str, Any]) -> None:
    nodes: list[Any] = [schema]
    targets = set()
    for _ in range(MAX_SCHEMA_DEPTH):
        targets |= {str(node["$ref"]) for node in nodes if isinstance(node, dict) and "$ref" in node}
        children = (child for node in nodes for child in (node.values() if isinstance(node, dict) else node))
        nodes = [child for child in children if isinstance(child, dict | list)]
    if nodes:
        raise _SchemaError(source, f"its depth exceeds {MAX_SCHEMA_DEPTH}")
    if len(targets) > MAX_REFERENCE_TARGETS:
        raise _SchemaError(source, f"it has {len(targets)} different values of $ref, over {MAX_REFERENCE_TARGETS}")


def _try_schema(source: SchemaSource, schema: dict[str, Any]) -> str:
    """Write the start of a random value, because llguidance does much of its work only then. Return any error."""
    matcher, random = create_matcher(build_value_grammar(schema, is_strict=source.is_strict)), Random(0)
    for _ in range(_TRIAL_BYTE_COUNT):
        if not (allowed_bytes := list_allowed_bytes(matcher)):
            break
        matcher.consume_token(random.choice(allowed_bytes))
    cause = describe_error(matcher)
    return "no value fits it" if cause.startswith("NoExtension") else cause
