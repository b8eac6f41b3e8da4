"""Traverses a JSON schema."""

from collections.abc import Iterator
from typing import Any

Node = dict[str, Any]

_SCHEMA_MAPS = ("properties", "patternProperties", "dependentSchemas", "$defs", "definitions")
_VALUE_KEYWORDS = ("const", "enum", "default", "examples")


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


def list_keys(node: Node, *keywords: str) -> list[object]:
    values = (node.get(keyword) for keyword in keywords)
    return [key for value in values if isinstance(value, dict | list) for key in value]
