"""Rewrites a schema, so that llguidance allows only values that fit the original. See journal/exact-schemas.md."""

import json
import re
from decimal import Decimal

from nobleflow.grammar.key_patterns import rewrite_key_patterns
from nobleflow.grammar.patterns import LONG_ESCAPE_CHARACTERS, narrow_pattern
from nobleflow.grammar.subschemas import Node, list_keys, list_subschemas
from nobleflow.protocol.grammars import OPTIONS_KEYWORD

_ANNOTATIONS = ("title", "description", "$comment")
_LEAP_YEAR = "(?:[0-9]{2}(?:0[48]|[2468][048]|[13579][26])|(?:0[48]|[2468][048]|[13579][26])00)"
_YEAR = "(?:[1-9][0-9]{3}|0[1-9][0-9]{2}|00[1-9][0-9]|000[1-9])"
_MONTH_AND_DAY = "(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1[0-9]|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)|(?:0[13578]|1[02])-31)"
_DATE = f"(?:{_YEAR}-{_MONTH_AND_DAY}|{_LEAP_YEAR}-02-29)"
_HOUR_AND_MINUTE = "(?:[01][0-9]|2[0-3]):[0-5][0-9]"
_TIME = rf"{_HOUR_AND_MINUTE}:[0-5][0-9](?:\.[0-9]+)?(?:Z|[+-]{_HOUR_AND_MINUTE})"
_FORMAT_PATTERNS = {"date": f"^{_DATE}$", "time": f"^{_TIME}$", "date-time": f"^{_DATE}T{_TIME}$"}
"""llguidance's own allow the year 0, February 29 of every year, and second 60 of every minute."""
_MAX_HOSTNAME_LENGTH = 253
_MAX_EXACT_EXPONENT = 22
_MIN_MAGNITUDE = 1e-40
"""Replaces an exclusive bound of 0. llguidance nests one group for each decimal digit of a bound."""
_UNESCAPED_KEY_PATTERN = r"^[^\x00-\x1F\x7F]*$"
"""llguidance has one spelling for each key that matches it."""
_LONG_ESCAPE = re.compile(r"\\u00(?:[01]|7f)")
_SHORT_ESCAPES = 'nrbtf\\"'


def rewrite_schema(schema: Node, excluded_key_characters: str = "") -> Node:
    """Return a copy. A malformed keyword stays as it is, so that llguidance reports it."""
    copy: Node = json.loads(json.dumps(schema))
    nodes = list(list_subschemas(copy))
    open_objects = [
        node for node in nodes if _list_declared_keys(node) and node.get("additionalProperties") is not False
    ]
    allows_long_escapes = not open_objects or _can_restrict_keys(nodes, open_objects)
    forbids_long_keys = not allows_long_escapes and any(node.get("patternProperties") for node in nodes)
    for node in nodes:
        if forbids_long_keys:
            _forbid_long_keys(node)
        for keyword in _ANNOTATIONS:  # Requests that differ only in these then share a compiled grammar.
            if isinstance(node.get(keyword), str):
                del node[keyword]
        if not isinstance(node.get("items"), list):  # llguidance would ignore prefixItems beside it.
            node.pop("additionalItems", None)
        _rewrite_patterns(node, allows_long_escapes=allows_long_escapes)
        if isinstance(node.get("patternProperties"), dict):
            rewrite_key_patterns(
                node, allows_long_escapes=allows_long_escapes, excluded_characters=excluded_key_characters
            )
        _rewrite_format(node)
        _rewrite_bounds(node)
    # llguidance takes a declared key for an additional one if it has an escape, as in `\u0061mount`.
    if allows_long_escapes:
        for node in open_objects:
            # llguidance combines the two keywords only if no applicator, such as allOf, is between them.
            node.pop("patternProperties", None)
            node.pop("additionalProperties", None)
            node |= {"patternProperties": {_UNESCAPED_KEY_PATTERN: True}, "additionalProperties": False}
    else:
        copy[OPTIONS_KEYWORD] = {"json_allowed_escapes": _SHORT_ESCAPES}
    return copy


def _can_restrict_keys(nodes: list[Node], open_objects: list[Node]) -> bool:
    """Return whether _UNESCAPED_KEY_PATTERN can stand for the additional keys, without changing any other key."""
    return not (
        any(node.get("patternProperties") for node in nodes)
        or any(node.get("additionalProperties", True) not in (True, {}) for node in open_objects)
        or any(re.search(r"[\x00-\x1f\x7f]", str(key)) for node in nodes for key in _list_declared_keys(node))
    )


def _forbid_long_keys(node: Node) -> None:
    """llguidance would write a declared key with LONG_ESCAPE_CHARACTERS, which no rewritten pattern matches."""
    for key in list_keys(node, "properties", "required"):
        is_long = isinstance(key, str) and re.search(f"[{LONG_ESCAPE_CHARACTERS}]", key)
        if is_long and isinstance(node.setdefault("properties", {}), dict):
            node["properties"][key] = False


def _rewrite_patterns(node: Node, *, allows_long_escapes: bool) -> None:
    if isinstance(pattern := node.get("pattern"), str):
        node["pattern"] = narrow_pattern(pattern, allows_long_escapes=allows_long_escapes)
    if not allows_long_escapes and _LONG_ESCAPE.search(json.dumps([node.get("const"), node.get("enum")])):
        # llguidance would allow the start of such a string, and then nothing.
        _add_keyword(node, "pattern", f"^[^{LONG_ESCAPE_CHARACTERS}]*$")


def _rewrite_format(node: Node) -> None:
    name = node.get("format")
    if name == "hostname":
        _add_keyword(node, "maxLength", _MAX_HOSTNAME_LENGTH)
    elif isinstance(name, str) and name in _FORMAT_PATTERNS:
        del node["format"]
        _add_keyword(node, "pattern", _FORMAT_PATTERNS[name])


def _rewrite_bounds(node: Node) -> None:
    """A decimal with enough digits is inside an exclusive bound, but equals it as a double."""
    has_limited_digits = node.get("type") == "integer" or "multipleOf" in node
    for keyword, exclusive_keyword, sign in (("minimum", "exclusiveMinimum", 1), ("maximum", "exclusiveMaximum", -1)):
        if not is_parsed_exactly(bound := node.get(keyword)):
            node[keyword] = _tighten_bound(node[keyword], sign)
        if node.get(exclusive_keyword) is not True:  # In draft 4, it modifies the other keyword.
            bound = node.get(exclusive_keyword)
        if isinstance(bound, bool) or not isinstance(bound, int | float):
            continue
        if not (has_limited_digits and is_parsed_exactly(bound)):
            _add_keyword(node, keyword, _tighten_bound(bound, sign))


def is_parsed_exactly(value: object) -> bool:
    """llguidance's JSON parser divides the significand by a power of ten, so both must be doubles."""
    if not isinstance(value, float):
        return True
    _, digits, exponent = Decimal(repr(value)).as_tuple()
    significand = int("".join(map(str, digits)) or 0)
    return float(significand) == significand and isinstance(exponent, int) and abs(exponent) <= _MAX_EXACT_EXPONENT


def _tighten_bound(bound: float, sign: int) -> float:
    """Move `bound` in the direction of `sign`, by more than the parser's error."""
    if not bound:
        return sign * _MIN_MAGNITUDE
    return float(f"{bound + sign * abs(bound) * 1e-14:.15g}")


def _add_keyword(node: Node, keyword: str, value: object) -> None:
    """An existing value of `keyword` stays in force too."""
    if keyword not in node:
        node[keyword] = value
    elif isinstance(conjuncts := node.setdefault("allOf", []), list):
        conjuncts.append({keyword: value})


def _list_declared_keys(node: Node) -> list[object]:
    return list_keys(node, "properties", "required", "patternProperties")
