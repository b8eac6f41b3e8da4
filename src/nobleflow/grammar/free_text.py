"""Reasoning, and the text before a call, need no compiled grammar. See journal/structured-output.md."""

import codecs
import re
from collections.abc import Callable

from llguidance import LLMatcher

from nobleflow.grammar.reduced_matcher import ReducedMatcher
from nobleflow.protocol.tools import CALL_SYNTAXES

_TRIGGER_STARTS = {syntax.trigger[:1] for syntax in CALL_SYNTAXES.values() if syntax.allows_leading_text}
_find_special_byte = re.compile(b"[\\x00%b]" % re.escape("".join(sorted(_TRIGGER_STARTS)).encode())).search
_find_invalid_byte = re.compile(b"\\x00|\xed[\xa0-\xbf]").search
"""Python takes the start of a surrogate for an incomplete character."""
_CONTINUATION_BYTES = bytes(range(0x80, 0xC0))
_MAX_LEADING_BYTES = 64


class LazyMatcher:
    """Stands for an LLMatcher, and creates it for the first input that `_summarize_text` does not know to be valid."""

    __slots__ = ("_create_matcher", "_matcher", "_summary")

    def __init__(self, create_matcher: Callable[[], LLMatcher | ReducedMatcher]) -> None:
        self._create_matcher = create_matcher
        self._matcher: LLMatcher | ReducedMatcher | None = None
        self._summary = b""
        """A short text that leads to the same state as the input so far."""

    def consume_tokens(self, data: bytes) -> bool:
        if self._matcher is None and (summary := self._summarize_text(self._summary + data)) is not None:
            self._summary = summary
            return True
        return self._get_matcher().consume_tokens(data)  # type: ignore[arg-type]

    def is_accepting(self) -> bool:
        return self._get_matcher().is_accepting()

    def is_error(self) -> bool:
        return self._get_matcher().is_error()

    def get_error(self) -> str:
        return self._get_matcher().get_error()

    def _summarize_text(self, text: bytes) -> bytes | None:
        raise NotImplementedError

    def _get_matcher(self) -> LLMatcher | ReducedMatcher:
        if self._matcher is None:
            self._matcher = self._create_matcher()
            self._matcher.consume_tokens(self._summary)  # type: ignore[arg-type]
        return self._matcher


class FreeTextMatcher(LazyMatcher):
    """For a grammar that `starts_with_free_text`."""

    __slots__ = ()

    def is_accepting(self) -> bool:
        return (self._matcher is None and bool(self._summary)) or super().is_accepting()

    def _summarize_text(self, text: bytes) -> bytes | None:
        return (text and b"a") if _is_plain_text(text) else None


class ReasoningMatcher(LazyMatcher):
    """For a grammar with the markers of `find_reasoning_markers`, until the end marker."""

    __slots__ = ("_end_marker", "_start_marker")

    def __init__(
        self, create_matcher: Callable[[], LLMatcher | ReducedMatcher], start_marker: bytes, end_marker: bytes
    ) -> None:
        super().__init__(create_matcher)
        self._start_marker, self._end_marker = start_marker, end_marker

    def _summarize_text(self, text: bytes) -> bytes | None:
        start_marker, stripped_text = self._start_marker, text.lstrip(b" \n") if self._start_marker else text
        if not stripped_text.startswith(start_marker):
            return text if start_marker.startswith(stripped_text) and len(text) <= _MAX_LEADING_BYTES else None
        reasoning = stripped_text[len(start_marker) :]
        if self._end_marker in reasoning or _find_invalid_byte(reasoning):
            return None
        try:
            codecs.utf_8_decode(reasoning, "strict", False)
        except UnicodeDecodeError:
            return None
        # The last bytes may begin the end marker or a character.
        return start_marker + reasoning[-len(self._end_marker) - 3 :].lstrip(_CONTINUATION_BYTES)


def _is_plain_text(data: bytes) -> bool:
    """An incomplete character is not, and neither are the bytes that stand for control tokens."""
    try:
        data.decode()
    except UnicodeDecodeError:
        return False
    return not _find_special_byte(data)
