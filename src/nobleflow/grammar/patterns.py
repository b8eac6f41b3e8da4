r"""Rewrites a schema's regular expression, so that validators agree with llguidance. See journal/exact-schemas.md.

ECMA-262, Python and Rust differ in what `.`, `\d`, `\s` and `\w` match. Each character class therefore becomes the
intersection or the union of its three meanings, in the set syntax of Rust's `regex`, which llguidance uses.
"""

import re
from collections.abc import Iterable
from typing import Literal

LONG_ESCAPE_CHARACTERS = r"\x00-\x07\x0B\x0E-\x1F\x7F"
r"""JSON can write them only with `\u`."""
NON_ASCII_AND_LINE_BREAKS = r"[\n\r[^\x00-\x7F]]"

_ESCAPE = r"\\(?:[pPxuU]\{[^}]*\}|[pP].|x..|u....|U.{8}|.)"
_CLASS = rf"{_ESCAPE}|\[\^?(?:{_ESCAPE}|[^]\\])*\]"
_TOKEN = re.compile(rf"{_CLASS}|\(\?[a-zA-Z-]+[:)]|.", re.DOTALL)
_CHARACTER = rf"((?>{_CLASS}|[. ,-]))"
_WORD_LIMIT = re.compile(
    rf"\((?:\?:)?{_CHARACTER}\+{_CHARACTER}([?*])\)\{{([01]),([1-9]\d{{,8}})\}}\??|{_CLASS}", re.DOTALL
)
_FINAL_COUNT = re.compile(rf"\{{(\d{{1,9}}),(\d{{1,9}})\}}\??\Z|{_CLASS}", re.DOTALL)
_CLASS_ITEM = re.compile(rf"{_ESCAPE}|&&|--|~~|.", re.DOTALL)
_CLASS_OR_CODE = re.compile(r"\\[dDsSwWpPxuUav]|[\x00-\x1f\x7f]")
_LARGE_COUNT = re.compile(r"\{(?:\d*,)?\d{2}|\)\{\d*,")
_DETERMINISTIC_PATTERN = re.compile(r"\^(?:[\w.-](?:\{\d+\})?)*(?:\{\d*,\d*\}|[*+?])?\$")
"""Only its last character is repeated a variable number of times. Classes are written as a letter."""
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


def may_be_expensive(pattern: str) -> bool:
    """Return whether `pattern` has a count of 10 or more or a counted group, and may be ambiguous."""
    outline = re.sub(_CLASS, "c", pattern)
    return bool(_LARGE_COUNT.search(outline)) and not _DETERMINISTIC_PATTERN.fullmatch(outline)


def narrow_pattern(pattern: str, *, allows_long_escapes: bool = True) -> str:
    r"""Return a pattern whose matches match `pattern` in every dialect. No class of it has U+0000.

    llguidance adds `"` and `\` to a class that has all control characters, or all but U+000A. It first merges the
    classes and characters of an alternation, so a literal U+0000 is removed too. It also misreads a pattern with a
    literal that it may not write.
    """
    return _rewrite_classes(pattern, "&&", r"\x00" if allows_long_escapes else LONG_ESCAPE_CHARACTERS)


def widen_pattern(pattern: str) -> str:
    """Return a pattern for the strings without LONG_ESCAPE_CHARACTERS that match `pattern` in any dialect."""
    tokens = _TOKEN.findall(pattern)  # Python's `$` also matches before a final newline.
    return _rewrite_classes("".join(r"\n?$" if token == "$" else token for token in tokens), "", LONG_ESCAPE_CHARACTERS)


def find_disputed_characters(patterns: Iterable[str]) -> str:
    """Return a class. All dialects of `patterns` agree on strings without it and without LONG_ESCAPE_CHARACTERS."""
    items = {item.lower() for pattern in patterns for item in _CLASS_ITEM.findall(pattern)}
    if r"\w" in items:  # With the exact class, llguidance cannot show that two patterns are disjoint.
        return NON_ASCII_AND_LINE_BREAKS
    classes = [[f"[{dialect[name]}]" for dialect in _DIALECTS] for name in "ds" if "\\" + name in items]
    differences = "".join(f"[{''.join(meanings)}--[{'&&'.join(meanings)}]]" for meanings in classes)
    return rf"[\n\r\u2028\u2029{differences}--[{LONG_ESCAPE_CHARACTERS}]]"


def exclude_characters(pattern: str, characters: str) -> str:
    """Return a pattern for the matches of `pattern` that have none of the class `characters`.

    If an anchor is inside a group, the result may have further matches, which llguidance then reports as an overlap.
    """
    excluded_characters = LONG_ESCAPE_CHARACTERS + characters
    alternatives: list[list[str]] = [[]]
    depth = 0
    for token in _TOKEN.findall(pattern):
        depth += (token[0] == "(") - (token[-1] == ")" and token[0] != "\\")
        if token == "|" and not depth:
            alternatives.append([])
        else:
            is_literal = token in (r"\n", r"\r") or (len(token) == 1 and not token.isascii())
            alternatives[-1].append(f"[{token}]" if is_literal else token)
    padding = f"[^{excluded_characters}]*"
    return "|".join(
        ("" if "^" in tokens else f"^{padding}")
        + _rewrite_classes("".join(tokens), "&&", excluded_characters)
        + ("" if "$" in tokens else f"{padding}$")
        for tokens in alternatives
    )


def _rewrite_classes(pattern: str, operator: Literal["&&", ""], excluded_characters: str) -> str:
    tokens = _TOKEN.findall(_FINAL_COUNT.sub(_rewrite_final_count, _WORD_LIMIT.sub(_rewrite_word_limit, pattern)))
    has_dotall_flag = any(token.startswith("(?") and "s" in token for token in tokens)

    def rewrite_token(token: str) -> str:
        if token == "." and operator and not has_dotall_flag:
            token = r"[^\n\r\u2028\u2029]"
        elif _CLASS_OR_CODE.match(token):
            token = f"[{token}]"
        if not (token.startswith("[") and re.search(r"^\[\^|\\|[^ -~]", token)):
            return token
        classes = operator.join(dict.fromkeys(_translate_class(token, dialect) for dialect in _DIALECTS))
        return f"[{classes}&&[^{excluded_characters}]]"

    return "".join(map(rewrite_token, tokens))


def _rewrite_word_limit(match: re.Match[str]) -> str:
    r"""`(\w+\s?){1,300}` can divide a word anywhere, which no worker can follow. The result is equivalent."""
    letter, separator, quantifier, min_count, max_count = match.groups()
    if letter is None:
        return match[0]
    repetition = f"(?:{separator}{'+' if quantifier == '*' else ''}{letter}+){{0,{int(max_count) - 1}}}"
    return f"(?:{letter}+{repetition}{separator}{quantifier}){{{min_count},1}}"


def _rewrite_final_count(match: re.Match[str]) -> str:
    """Without `$`, any text may follow a match, so the maximum in `.{20,200}` only costs lexer states."""
    return f"{{{match[1]}}}" if match[1] and int(match[1]) <= int(match[2]) else match[0]


def _translate_class(text: str, dialect: dict[str, str]) -> str:
    def translate_item(match: re.Match[str]) -> str:
        name = match[0].removeprefix("\\")
        if name == match[0] or name.lower() not in dialect:
            return match[0]
        return f"[{'^' if name.isupper() else ''}{dialect[name.lower()]}]"

    return _CLASS_ITEM.sub(translate_item, text)
