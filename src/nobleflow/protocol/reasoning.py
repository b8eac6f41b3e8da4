"""Separates a model's reasoning from its answer, as llama-server's chat endpoint does."""

from enum import Enum, auto
from typing import Annotated

from msgspec import Meta, Struct

Marker = Annotated[str, Meta(pattern=r"\A\S", max_length=64)]
"""Whitespace at its end is optional in the model's output, and is skipped where it appears."""

MAX_HELD_WHITESPACE = 256


class ReasoningFormat(Struct, frozen=True, forbid_unknown_fields=True):
    """This is a stored format."""

    start: Marker
    end: Marker
    is_open: bool = False
    """The chat template ends with `start`, so every answer begins inside the reasoning."""


class Phase(Enum):
    UNDECIDED = auto()
    """Before the start marker, or the first other text."""
    EMPTY_REASONING = auto()
    """The reasoning is only whitespace so far, and is dropped if it ends like that."""
    REASONING = auto()
    CONTENT = auto()


class ReasoningSplitter:
    """The result does not depend on how the text is divided into calls."""

    def __init__(self, reasoning_format: ReasoningFormat | None) -> None:
        self._format = reasoning_format or ReasoningFormat("", "")
        self._held_text = ""
        self._optional_whitespace = ""
        self.phase = Phase.CONTENT
        if reasoning_format is not None:
            self.phase = Phase.EMPTY_REASONING if reasoning_format.is_open else Phase.UNDECIDED
        self.has_start_marker = self.phase is Phase.EMPTY_REASONING

    @property
    def end_marker(self) -> str:
        return self._format.end.rstrip()

    @property
    def is_settled(self) -> bool:
        """Whether the next text passes unchanged into the current phase, unless it begins the end marker."""
        return self.phase in (Phase.REASONING, Phase.CONTENT) and not (self._held_text or self._optional_whitespace)

    def split(self, text: str, *, is_final: bool = False) -> tuple[str, str]:
        """Return the new reasoning and the new content. Text that may begin a marker is held until `is_final`."""
        text, self._held_text = self._held_text + self._skip_whitespace(text), ""
        if self.phase is Phase.UNDECIDED:
            text = self._match_start(text.lstrip(), is_final)
        reasoning = ""
        if self.phase in (Phase.EMPTY_REASONING, Phase.REASONING):
            reasoning, text = self._match_end(text, is_final)
        return reasoning, text

    def _match_start(self, text: str, is_final: bool) -> str:
        marker = self._format.start.rstrip()
        if text.startswith(marker):
            self.phase, self._optional_whitespace = Phase.EMPTY_REASONING, self._format.start[len(marker) :]
            self.has_start_marker = True
            return self._skip_whitespace(text[len(marker) :])
        if marker.startswith(text) and not is_final:
            self._held_text = text
            return ""
        self.phase = Phase.CONTENT
        return text

    def _match_end(self, text: str, is_final: bool) -> tuple[str, str]:
        marker = self.end_marker
        reasoning, separator, content = text.partition(marker)
        if not (separator or is_final):
            held_length = next(n for n in reversed(range(len(marker))) if text.endswith(marker[:n]))
            reasoning = text[: len(text) - held_length]
        if reasoning.strip() or len(reasoning) > MAX_HELD_WHITESPACE:
            self.phase = Phase.REASONING
        elif self.phase is Phase.EMPTY_REASONING:
            reasoning = ""
        if separator:
            self.phase, self._optional_whitespace = Phase.CONTENT, self._format.end[len(marker) :]
        else:
            self._held_text = text[len(reasoning) :]
        return reasoning, self._skip_whitespace(content)

    def _skip_whitespace(self, text: str) -> str:
        while text and self._optional_whitespace:
            text = text.removeprefix(self._optional_whitespace[0])
            self._optional_whitespace = self._optional_whitespace[1:]
        return text
