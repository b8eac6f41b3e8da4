"""Resolves the `$ref` of a schema."""

import copy
import hashlib
from contextlib import suppress
from typing import Any
from urllib.parse import unquote, urljoin

from nobleflow.grammar.subschemas import Node, list_subschemas

_REPLACED_KEYWORDS = {"additionalProperties", "patternProperties", "additionalItems"}
"""The compiler may remove or replace the subschemas under them."""
_UNRESOLVED_REFERENCE = "#unresolved-reference"
_ANCHOR_KEYWORDS = ("$anchor", "$dynamicAnchor")


def resolve_references(schema: Node) -> dict[int, Node | bool]:
    """Return the target of each `$ref` that has one in `schema`, by the `id` of the subschema with the `$ref`."""
    nodes, id_keyword = list(list_subschemas(schema)), _get_id_keyword(schema)
    ignores_siblings = "/draft-0" in str(schema.get("$schema"))
    base_uris: dict[int, str] = {}
    identified_nodes = {"#": schema}
    for node in nodes:  # A parent precedes its subschemas.
        base_uri, anchors = base_uris.get(id(node), ""), [node.get(keyword) for keyword in _ANCHOR_KEYWORDS]
        if isinstance(identifier := node.get(id_keyword), str) and not (ignores_siblings and "$ref" in node):
            base_uri, anchor = _resolve_uri(base_uri, identifier)
            base_uris |= dict.fromkeys(map(id, list_subschemas(node)), base_uri)
            anchors.append(anchor)
        identified_nodes |= {f"{base_uri}#{anchor}": node for anchor in anchors if isinstance(anchor, str)}
    targets = {}
    for node in nodes:
        if isinstance(reference := node.get("$ref"), str):
            base_uri, fragment = _resolve_uri(base_uris.get(id(node), ""), reference)
            anchor, *segments = unquote(fragment).split("/")
            if isinstance(
                target := _resolve_pointer(identified_nodes.get(f"{base_uri}#{anchor}"), segments), dict | bool
            ):
                targets[id(node)] = target
    return targets


def copy_replaceable_targets(schema: Node) -> None:
    """If a `$ref` leads below one of _REPLACED_KEYWORDS, point every `$ref` at a copy of its target in `$defs`.

    The identifiers are removed, because a copy would repeat them.
    """
    nodes, targets = list(list_subschemas(schema)), resolve_references(schema)
    referring_nodes = [node for node in nodes if id(node) in targets]
    if not referring_nodes or not isinstance(schema.get("$defs", {}), dict):
        return
    replaceable_ids = {
        id(child)
        for node in nodes
        for keyword in _REPLACED_KEYWORDS.intersection(node)
        for child in list_subschemas({keyword: node[keyword]})
    }
    if not any(
        id(targets[id(node)]) in replaceable_ids or not _REPLACED_KEYWORDS.isdisjoint(unquote(node["$ref"]).split("/"))
        for node in referring_nodes
    ):
        return
    for node in nodes:
        if isinstance(node.get("$ref"), str) and id(node) not in targets:
            node["$ref"] = _UNRESOLVED_REFERENCE  # It must not find a target from the root.
    names: dict[int, str] = {}
    definitions: Node = {}
    for index, node in enumerate(referring_nodes):
        target = targets[id(node)]
        name = names.setdefault(id(target), hashlib.sha256(ascii((index, node["$ref"])).encode()).hexdigest()[:16])
        node["$ref"], definitions[name] = f"#/$defs/{name}", target
    identifier_keywords = (_get_id_keyword(schema), *_ANCHOR_KEYWORDS)
    for node in nodes:
        for keyword in identifier_keywords:
            if isinstance(node.get(keyword), str):
                del node[keyword]
    schema["$defs"] = schema.get("$defs", {}) | {name: copy.deepcopy(target) for name, target in definitions.items()}


def _get_id_keyword(schema: Node) -> str:
    return "id" if "/draft-04/" in str(schema.get("$schema")) else "$id"


def _resolve_uri(base_uri: str, reference: str) -> tuple[str, str]:
    """Return the URI without its fragment, and the fragment."""
    uri, _, fragment = reference.partition("#")
    with suppress(ValueError):
        uri = urljoin(base_uri, uri)
    return uri, fragment


def _resolve_pointer(value: Any, segments: list[str]) -> object:
    for segment in segments:
        if isinstance(value, list):
            value = {str(index): item for index, item in enumerate(value)}
        value = value.get(segment.replace("~1", "/").replace("~0", "~")) if isinstance(value, dict) else None
    return value
