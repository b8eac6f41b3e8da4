"""Resolves the `$ref` of a schema."""

import copy
import hashlib
from typing import Any
from urllib.parse import unquote

from nobleflow.grammar.subschemas import Node, list_subschemas

_REPLACED_KEYWORDS = {"additionalProperties", "patternProperties", "additionalItems"}
"""The compiler may remove or replace the subschemas under them."""


def resolve_references(schema: Node) -> dict[str, Node | bool]:
    """Return the target of each `$ref` that is a JSON pointer from the root."""
    root, *nodes = list_subschemas(schema)
    if any(isinstance(node.get(keyword), str) for node in nodes for keyword in ("$id", "id")):
        return {}
    references = {node["$ref"] for node in (root, *nodes) if isinstance(node.get("$ref"), str)}
    targets = {reference: _resolve_pointer(schema, reference) for reference in sorted(references)}
    return {reference: target for reference, target in targets.items() if isinstance(target, dict | bool)}


def copy_replaceable_targets(schema: Node) -> None:
    """Point each `$ref` that passes through one of _REPLACED_KEYWORDS at a copy of its target in `$defs`."""
    targets = resolve_references(schema)
    names = {
        reference: hashlib.sha256(ascii(reference).encode()).hexdigest()[:16]
        for reference in targets
        if not _REPLACED_KEYWORDS.isdisjoint(unquote(reference).split("/"))
    }
    if not names or not isinstance(schema.setdefault("$defs", {}), dict):
        return
    for node in list_subschemas(schema):
        if name := names.get(str(node.get("$ref"))):
            node["$ref"] = f"#/$defs/{name}"
    schema["$defs"] |= {name: copy.deepcopy(targets[reference]) for reference, name in names.items()}


def _resolve_pointer(schema: Node, reference: str) -> object:
    base, *segments = unquote(reference).split("/")
    value: Any = schema if base == "#" else None
    for segment in segments:
        if isinstance(value, list):
            value = {str(index): item for index, item in enumerate(value)}
        value = value.get(segment.replace("~1", "/").replace("~0", "~")) if isinstance(value, dict) else None
    return value
