r"""Rewrites a schema's regular expression, so that validators agree with llguidance. See journal/exact-schemas.md.

ECMA-262, Python and Rust differ in what `.`, `\d`, `\s` and `\w` match. Each character class therefore becomes the
intersection or the union of its three meanings, in the set syntax of Rust's `regex`, which llguidance uses.
"""

import re
from typing import Literal

_ESCAPE = r"\\(?:[pPxuU]\{[^}]*\}|[pP].|x..|u....|U.{8}|.)"
_TOKEN = re.compile(rf"{_ESCAPE}|\[\^?(?:{_ESCAPE}|[^]\\])*\]|\(\?[a-zA-Z-]+[:)]|.", re.DOTALL)
_CLASS_ITEM = re.compile(rf"{_ESCAPE}|&&|--|~~|.", re.DOTALL)
_CLASS_ESCAPE = re.compile(r"\\[dDsSwWpP]")
_NUL = re.compile(r"\x00|\\[xuU](?:0+|\{0+\})")
_DIALECTS = (
    {"d": "0-9", "w": "0-9A-Z_a-z", "s": r"[\s--\x85]\uFEFF"},
    {"d": r"\p{Nd}", "w": r"\p{L}\p{N}_", "s": r"\s\x1C-\x1F"},
    {"d": r"\p{Nd}", "w": r"\p{Alphabetic}\p{M}\p{Nd}\p{Pc}\p{Join_Control}", "s": r"\s"},
)
"""ECMA-262, Python and Rust."""


def has_ambiguous_syntax(pattern: str) -> bool:
    """Return whether `pattern` has a class that dialects parse differently, or the flag `x`."""
    for token in _TOKEN.findall(pattern):
        if token.startswith("["):
            items = _CLASS_ITEM.findall(token[1:-1].removeprefix("^"))
            if not items or not {"[", "&&", "--", "~~"}.isdisjoint(items):
                return True
        elif token.startswith("(?") and "x" in token:
            return True
    return False


def narrow_pattern(pattern: str) -> str:
    r"""Return a pattern whose matches match `pattern` in every dialect. No class of it has U+0000.

    llguidance adds `"` and `\` to a class that has all control characters, or all but U+000A. It first merges the
    classes and characters of an alternation, so a literal U+0000 is removed too.
    """
    return _rewrite_classes(pattern, "&&")


def widen_pattern(pattern: str) -> str:
    """Return a pattern that matches whatever `pattern` matches in any dialect."""
    return _rewrite_classes(pattern, "")


def _rewrite_classes(pattern: str, operator: Literal["&&", ""]) -> str:
    tokens = _TOKEN.findall(pattern)
    has_dotall_flag = any(token.startswith("(?") and "s" in token for token in tokens)

    def rewrite_token(token: str) -> str:
        if token == ".":
            return r"[^\x00\n\r\u2028\u2029]" if operator and not has_dotall_flag else token
        if _CLASS_ESCAPE.match(token) or _NUL.fullmatch(token):
            token = f"[{token}]"
        if not (token.startswith("[") and re.search(r"^\[\^|[\\\x00]", token)):
            return token
        classes = operator.join(dict.fromkeys(_translate_class(token, dialect) for dialect in _DIALECTS))
        return rf"[{classes}&&[^\x00]]" if operator else f"[{classes}]"

    return "".join(map(rewrite_token, tokens))


def _translate_class(text: str, dialect: dict[str, str]) -> str:
    def translate_item(match: re.Match[str]) -> str:
        name = match[0].removeprefix("\\")
        if name == match[0] or name.lower() not in dialect:
            return match[0]
        return f"[{'^' if name.isupper() else ''}{dialect[name.lower()]}]"

    return _CLASS_ITEM.sub(translate_item, text)
