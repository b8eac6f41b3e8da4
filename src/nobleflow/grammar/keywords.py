"""Finds the keywords of a schema that llguidance would enforce wrongly, or that it refuses even when it is lenient."""

from collections.abc import Iterator
from typing import Any

from nobleflow.grammar.matcher import create_matcher
from nobleflow.protocol.grammars import build_value_grammar

Node = dict[str, Any]

_MAX_EXACT_NUMBER = 1 << 53
"""llguidance converts every number to a double."""
_BOUNDS = ("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf")
_SCHEMA_MAPS = ("properties", "patternProperties", "dependentSchemas", "$defs", "definitions")
_VALUE_KEYWORDS = ("const", "enum", "default", "examples")
_KEYWORD_GROUPS = {
    "string": ("pattern", "format", "minLength", "maxLength"),
    "number": _BOUNDS,
    "object": ("minProperties", "maxProperties", "patternProperties"),
}


def list_subschemas(value: Any) -> Iterator[Node]:
    """The objects under an unknown keyword count too, because a `$ref` may point at them."""
    if isinstance(value, list):
        for item in value:
            yield from list_subschemas(item)
    elif isinstance(value, dict):
        yield value
        for keyword, child in list(value.items()):
            if keyword in _SCHEMA_MAPS and isinstance(child, dict):
                yield from list_subschemas(list(child.values()))
            elif keyword not in _VALUE_KEYWORDS:
                yield from list_subschemas(child)


def find_inexact_keywords(node: Node) -> dict[str, str]:
    """Return the cause for each keyword under which llguidance would accept an invalid value."""
    causes = {
        keyword: f"{keyword} has a number whose magnitude exceeds 2^53"
        for keyword in ("const", "enum", *_BOUNDS)
        if _has_large_number(node.get(keyword))
    }
    count, required = node.get("minProperties"), node.get("required")
    required_count = len(set(map(str, required))) if isinstance(required, list) else 0
    if isinstance(count, int | float) and count > required_count + 1:  # A repeated key would count twice.
        causes["minProperties"] = "minProperties exceeds the number of required properties by more than 1"
    return causes


def remove_unsupported_keywords(node: Node) -> None:
    """Remove each group of keywords that does not compile by itself."""
    for type_name, keywords in _KEYWORD_GROUPS.items():
        if not (group := {keyword: node[keyword] for keyword in keywords if keyword in node}):
            continue
        if type_name == "object":
            group |= {keyword: _remove_subschemas(node.get(keyword)) for keyword in ("properties", "patternProperties")}
            group["required"] = node.get("required", [])
        if create_matcher(build_value_grammar({"type": type_name, **group}, is_strict=False)).is_error():
            if type_name == "object" and "patternProperties" in node:  # It would exclude the keys of the patterns.
                node.pop("additionalProperties", None)
            for keyword in keywords:
                node.pop(keyword, None)


def _remove_subschemas(schemas: Any) -> Node:
    return {name: {} for name in schemas} if isinstance(schemas, dict) else {}


def _has_large_number(value: Any) -> bool:
    if isinstance(value, dict | list):
        return any(map(_has_large_number, value.values() if isinstance(value, dict) else value))
    return isinstance(value, int | float) and abs(value) > _MAX_EXACT_NUMBER
