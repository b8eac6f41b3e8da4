"""Most answers to a request with tools are text, which needs no compiled grammar. See journal/structured-output.md."""

import re
from collections.abc import Callable

from llguidance import LLMatcher

from nobleflow.grammar.matcher import consume_bytes
from nobleflow.protocol.tools import CALL_SYNTAXES

_TRIGGER_STARTS = {syntax.trigger[:1] for syntax in CALL_SYNTAXES.values() if syntax.allows_leading_text}
_find_special_byte = re.compile(b"[\\x00%b]" % re.escape("".join(sorted(_TRIGGER_STARTS)).encode())).search


class FreeTextMatcher:
    """Stands for the LLMatcher of a grammar that `starts_with_free_text`, and creates it for the first other input."""

    __slots__ = ("_create_matcher", "_has_text", "_matcher")

    def __init__(self, create_matcher: Callable[[], LLMatcher]) -> None:
        self._create_matcher = create_matcher
        self._matcher: LLMatcher | None = None
        self._has_text = False

    def consume_tokens(self, data: bytes) -> bool:
        if self._matcher is None and _is_plain_text(data):
            self._has_text = self._has_text or bool(data)
            return True
        return consume_bytes(self._get_matcher(), data)

    def is_accepting(self) -> bool:
        return (self._matcher is None and self._has_text) or self._get_matcher().is_accepting()

    def is_error(self) -> bool:
        return self._get_matcher().is_error()

    def get_error(self) -> str:
        return self._get_matcher().get_error()

    def _get_matcher(self) -> LLMatcher:
        if self._matcher is None:
            self._matcher = self._create_matcher()
            if self._has_text:  # Any plain text leads to the same state.
                consume_bytes(self._matcher, b"a")
        return self._matcher


def _is_plain_text(data: bytes) -> bool:
    """An incomplete character is not, and neither are the bytes that stand for control tokens."""
    try:
        data.decode()
    except UnicodeDecodeError:
        return False
    return not _find_special_byte(data)
