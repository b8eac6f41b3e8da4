"""Continues an answer without compiling the tools that it has not called. See journal/reopening-matchers.md."""

from collections.abc import Callable

from llguidance import LLMatcher

from nobleflow.grammar.matcher import consume_bytes


class ReducedMatcher:
    """Uses a grammar that allows a subset of the answers, and replays its input in the full one if that refuses it."""

    __slots__ = ("_create_full_matcher", "_input", "_matcher")

    def __init__(self, matcher: LLMatcher, create_full_matcher: Callable[[], LLMatcher]) -> None:
        self._matcher = matcher
        self._create_full_matcher = create_full_matcher
        self._input: bytearray | None = bytearray()
        """None once the matcher is the full one."""

    def consume_tokens(self, data: bytes) -> bool:
        is_valid = consume_bytes(self._matcher, data)
        if self._input is None:
            return is_valid
        self._input += data
        if is_valid:
            return True
        self._matcher, answer, self._input = self._create_full_matcher(), bytes(self._input), None
        return consume_bytes(self._matcher, answer)

    def is_accepting(self) -> bool:
        return self._matcher.is_accepting()

    def is_error(self) -> bool:
        return self._matcher.is_error()

    def get_error(self) -> str:
        return self._matcher.get_error()
