"""Finds the keywords of a schema that llguidance would enforce wrongly, or that it refuses even when it is lenient."""

from collections.abc import Iterator
from typing import Any

from nobleflow.grammar.key_patterns import list_excluded_keys
from nobleflow.grammar.matcher import create_matcher
from nobleflow.grammar.pattern_cost import is_too_expensive
from nobleflow.grammar.patterns import has_ambiguous_syntax
from nobleflow.grammar.rewriting import is_parsed_exactly, rewrite_schema
from nobleflow.grammar.subschemas import Node
from nobleflow.protocol.grammars import build_value_grammar

_MAX_EXACT_NUMBER = 1 << 53
"""llguidance converts every number to a double."""
_BOUNDS = ("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf")
_KEYWORD_GROUPS = {
    "string": ("maxLength", "minLength", "format", "pattern"),
    "number": _BOUNDS,
    "object": ("patternProperties", "maxProperties", "minProperties"),
}
"""Of two keywords that fail only together, the later one is removed."""


def find_inexact_keywords(node: Node) -> dict[str, str]:
    """Return the cause for each keyword under which llguidance would accept an invalid value, or fail on a worker."""
    causes = {
        keyword: f"{keyword} has a number whose magnitude exceeds 2^53"
        for keyword in ("const", "enum", *_BOUNDS)
        if any(abs(number) > _MAX_EXACT_NUMBER for number in _list_numbers(node.get(keyword)))
    }
    for keyword in ("const", "enum"):
        if not all(map(is_parsed_exactly, _list_numbers(node.get(keyword)))):
            causes.setdefault(keyword, f"{keyword} has a number with over 15 significant digits or 22 decimal places")
    count, required = node.get("minProperties"), node.get("required")
    required_count = len(set(map(str, required))) if isinstance(required, list) else 0
    if isinstance(count, int | float) and count > required_count + 1:  # A repeated key would count twice.
        causes["minProperties"] = "minProperties exceeds the number of required properties by more than 1"
    if isinstance(pattern := node.get("pattern"), str) and (cause := _find_pattern_problem(pattern)):
        causes["pattern"] = cause
    if isinstance(patterns := node.get("patternProperties"), dict):
        if cause := next(filter(None, map(_find_pattern_problem, patterns)), ""):
            causes["patternProperties"] = cause
        elif keys := list_excluded_keys(node):
            causes["patternProperties"] = f"validators may disagree on whether patternProperties match {keys[0][:80]!a}"
    return causes


def _find_pattern_problem(pattern: str) -> str:
    if has_ambiguous_syntax(pattern):
        problem = "has the flag x, or a character class that is empty or has an unescaped [, &&, -- or ~~"
    elif is_too_expensive(pattern):
        problem = "is too expensive: a counted repetition can match the same text in too many ways"
    else:
        return ""
    return f"the pattern {pattern[:80]} {problem}"


def remove_keyword(node: Node, keyword: str) -> None:
    del node[keyword]
    if keyword == "patternProperties":  # additionalProperties would then apply to the keys of the patterns.
        node.pop("additionalProperties", None)


def remove_unsupported_keywords(node: Node) -> None:
    """Remove each keyword that does not compile together with the earlier ones of its group."""
    for type_name, keywords in _KEYWORD_GROUPS.items():
        if not (present_keywords := [keyword for keyword in keywords if keyword in node]):
            continue
        group: Node = {"type": type_name}
        if type_name == "object":
            group |= {"properties": _remove_subschemas(node.get("properties")), "required": node.get("required", [])}
        for keyword in present_keywords:
            value = _remove_subschemas(node[keyword]) if keyword == "patternProperties" else node[keyword]
            grammar = build_value_grammar(rewrite_schema(group | {keyword: value}), is_strict=False)
            if create_matcher(grammar).is_error():
                remove_keyword(node, keyword)
            else:
                group[keyword] = value


def _remove_subschemas(schemas: Any) -> Node:
    return {name: {} for name in schemas} if isinstance(schemas, dict) else {}


def _list_numbers(value: Any) -> Iterator[float]:
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _list_numbers(item)
    elif isinstance(value, int | float):
        yield value
