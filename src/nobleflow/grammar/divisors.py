"""llguidance computes remainders in 32 bits, and also the least common multiple where it intersects schemas."""

import itertools
import math
from collections.abc import Iterable, Iterator
from fractions import Fraction
from typing import Any

from nobleflow.grammar.references import resolve_references
from nobleflow.grammar.subschemas import Node, list_subschemas

_MAX_GROUP_COUNT = 32
"""For one path of a value. Further combinations of alternatives are merged into one group."""

_Group = frozenset[int]
"""The `id` of each subschema that applies to a value together with the others."""


def list_overflowing_divisors(schema: Node) -> list[Node]:
    """Return the subschemas whose `multipleOf` overflows, alone or with others that may apply to the same number."""
    nodes = list(list_subschemas(schema))
    if not _can_overflow(nodes):
        return []
    groups = [*([node] for node in nodes), *_list_intersected_groups(schema, nodes)]
    overflowing_ids = {id(node) for group in groups if _can_overflow(group) for node in group}
    return [node for node in nodes if id(node) in overflowing_ids and _has_divisor(node)]


def _has_divisor(node: Node) -> bool:
    return isinstance(value := node.get("multipleOf"), int | float) and value > 0


def _can_overflow(nodes: list[Node]) -> bool:
    if not (divisors := [Fraction(str(node["multipleOf"] + 0)) for node in nodes if _has_divisor(node)]):
        return False
    scale = max(map(_find_decimal_scale, divisors))
    coefficients = [int(divisor * scale) for divisor in divisors]
    factor = max(*coefficients, 10) if len(divisors) > 1 else 10
    return math.lcm(*coefficients) * factor >= 1 << 32


def _find_decimal_scale(value: Fraction) -> int:
    scale = 1
    while scale % value.denominator:
        scale *= 10
    return scale


def _list_intersected_groups(schema: Node, all_nodes: list[Node]) -> Iterator[list[Node]]:
    """Yield the subschemas that may apply at one path of a value, for each path at or below an intersection."""
    finder, visited_states = _GroupFinder(schema, all_nodes), set()
    stack: list[tuple[list[Any], bool]] = [([schema], False)]
    while stack:
        conjuncts, is_parent_intersected = stack.pop()
        for group in finder.list_groups(conjuncts):
            nodes = [finder.nodes[node_id] for node_id in group]
            is_intersected = is_parent_intersected or any(map(_has_intersection, nodes))
            if (group, is_intersected) not in visited_states:
                visited_states.add((group, is_intersected))
                stack += [(children, is_intersected) for children in _group_children(nodes)]
                if is_intersected:
                    yield nodes


class _GroupFinder:
    def __init__(self, schema: Node, all_nodes: list[Node]) -> None:
        self.nodes = {id(node): node for node in all_nodes}
        self._targets = resolve_references(schema)
        self._groups: dict[int, set[_Group]] = {}
        self._unknown_groups = {frozenset(self.nodes)}
        """For a cycle of `$ref`, and for a `$ref` without a target."""

    def list_groups(self, conjuncts: Iterable[Any]) -> set[_Group]:
        """Return a group for each choice of one alternative in every union."""
        return _combine_groups(map(self._expand_node, conjuncts))

    def _expand_node(self, node: Any) -> set[_Group]:
        if not isinstance(node, dict):
            return {frozenset()}
        if id(node) not in self._groups:
            self.nodes[id(node)] = node
            self._groups[id(node)] = self._unknown_groups
            factors = [{frozenset([id(node)])}, self.list_groups(_get_children(node, "allOf").values())]
            for keyword in ("anyOf", "oneOf"):
                if alternatives := _get_children(node, keyword).values():
                    factors.append(set().union(*map(self._expand_node, alternatives)))
            if isinstance(node.get("$ref"), str):
                has_target = id(node) in self._targets
                factors.append(self._expand_node(self._targets[id(node)]) if has_target else self._unknown_groups)
            self._groups[id(node)] = _combine_groups(factors)
        return self._groups[id(node)]


def _combine_groups(factors: Iterable[set[_Group]]) -> set[_Group]:
    groups: set[_Group] = {frozenset()}
    for factor in factors:
        if len(groups) * len(factor) > _MAX_GROUP_COUNT:
            groups = {frozenset().union(*groups, *factor)}
        else:
            groups = {first | second for first, second in itertools.product(groups, factor)}
    return groups


def _group_children(nodes: list[Node]) -> Iterator[list[Any]]:
    """Yield the subschemas for each declared key or index, and those for any other."""
    patterns = [child for node in nodes for child in _get_children(node, "patternProperties").values()]
    properties = [(_get_children(node, "properties"), node.get("additionalProperties")) for node in nodes]
    items = [(_get_children(node, "prefixItems"), node.get("items")) for node in nodes]
    items += [(dict(enumerate(rest)), None) for _, rest in items if isinstance(rest, list)]
    items += [({}, node["additionalItems"]) for node in nodes if "additionalItems" in node]
    for containers, common_children in ((properties, patterns), (items, [])):
        keys = {key for children, _ in containers for key in children}
        if keys or common_children or any(rest for _, rest in containers):
            for key in (*keys, None):
                yield [children.get(key, rest) for children, rest in containers] + common_children


def _get_children(node: Node, keyword: str) -> dict[Any, Any]:
    value = node.get(keyword)
    return value if isinstance(value, dict) else dict(enumerate(value)) if isinstance(value, list) else {}


def _has_intersection(node: Node) -> bool:
    applicator_count = len(node.keys() & {"anyOf", "oneOf", "$ref"})
    constraint_count = len(node.keys() & {"multipleOf", "properties", "additionalProperties", "items", "prefixItems"})
    return (
        "allOf" in node
        or "patternProperties" in node
        or (applicator_count > 0 and applicator_count + constraint_count > 1)
    )
