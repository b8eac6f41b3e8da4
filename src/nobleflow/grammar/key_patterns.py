"""Rewrites `patternProperties`, so that each key gets the schemas that any dialect of its patterns would give it."""

import json
import re
from collections.abc import Collection, Iterator
from functools import partial

from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.grammar.patterns import (
    LONG_ESCAPE_CHARACTERS,
    NON_ASCII_AND_LINE_BREAKS,
    exclude_characters,
    find_disputed_characters,
    narrow_pattern,
    widen_pattern,
)
from nobleflow.grammar.subschemas import Node, list_keys, list_subschemas
from nobleflow.protocol.grammars import build_value_grammar


def rewrite_key_patterns(node: Node, *, allows_long_escapes: bool, excluded_characters: str) -> None:
    """`node` must have an object in `patternProperties`. `excluded_characters` is from `list_key_exclusions`."""
    patterns: Node = node["patternProperties"]
    result: Node = {}
    if patterns and (characters := excluded_characters or _find_excluded_characters(node)):
        result[characters] = False
        rewrite_pattern = partial(exclude_characters, characters=characters)
    elif node.get("additionalProperties") is False:
        rewrite_pattern = partial(narrow_pattern, allows_long_escapes=allows_long_escapes)
        if isinstance(properties := node.get("properties"), dict):
            for pattern, child in patterns.items():  # The narrow pattern may miss a declared key.
                for key in _list_matching_keys(widen_pattern(pattern), properties):
                    properties[key] = {"allOf": [properties[key], child]}
    else:  # A key that matches no pattern may have any value.
        rewrite_pattern = partial(widen_pattern)
    for pattern, child in patterns.items():
        key = rewrite_pattern(pattern)
        result[key] = {"allOf": [result[key], child]} if key in result else child
    node["patternProperties"] = result


def list_key_exclusions(schema: Node) -> Iterator[str]:
    """Yield each class of characters that `rewrite_key_patterns` may forbid in keys, in the order to try them.

    With the empty one, each object forbids the least that it can. With the others, equal patterns stay equal, which
    llguidance needs to intersect them. The last is cheaper to show disjoint from a pattern with a count.
    """
    yield ""
    nodes = list(list_subschemas(schema))
    if patterns := [str(pattern) for node in nodes for pattern in list_keys(node, "patternProperties")]:
        declared_keys = [key for node in nodes for key in list_keys(node, "properties", "required")]
        for characters in dict.fromkeys([find_disputed_characters(patterns), NON_ASCII_AND_LINE_BREAKS]):
            if not _list_matching_keys(characters, declared_keys):
                yield characters


def list_excluded_keys(node: Node) -> list[str]:
    """Return the declared keys that `rewrite_key_patterns` would forbid."""
    declared_keys = list_keys(node, "properties", "required")
    if not (_list_unusual_keys(declared_keys) and (characters := _find_excluded_characters(node))):
        return []
    return _list_matching_keys(characters, declared_keys)


def _find_excluded_characters(node: Node) -> str:
    """Return the class of the disputed characters if dialects could give a key different schemas, or else ''."""
    patterns = node["patternProperties"]
    wide_patterns = list(map(widen_pattern, patterns))
    if wide_patterns == [narrow_pattern(pattern, allows_long_escapes=False) for pattern in patterns]:
        return ""
    if node.get("additionalProperties", True) in (True, False, {}):
        schema = {"type": "object", "patternProperties": dict.fromkeys(wide_patterns, True)}
        if len(patterns) == 1 or not create_matcher(build_value_grammar(schema, is_strict=True)).is_error():
            return ""
    return find_disputed_characters(patterns)


def _list_unusual_keys(keys: Collection[object]) -> list[str]:
    """All dialects agree on printable ASCII."""
    return [key for key in keys if isinstance(key, str) and not (key.isascii() and key.isprintable())]


def _list_matching_keys(pattern: str, keys: Collection[object]) -> list[str]:
    """Skip printable ASCII. A key with LONG_ESCAPE_CHARACTERS counts as a match, because `pattern` omits them."""
    if not (unusual_keys := _list_unusual_keys(keys)):
        return []
    prototype = create_matcher(build_value_grammar({"type": "string", "pattern": pattern}, is_strict=True))
    return [
        key
        for key in unusual_keys
        if re.search(f"[{LONG_ESCAPE_CHARACTERS}]", key)
        or consume_bytes(prototype.deep_copy(), json.dumps(key, ensure_ascii=False).encode(errors="replace"))
    ]
