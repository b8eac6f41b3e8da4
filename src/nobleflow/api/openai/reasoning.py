"""Applies a model's reasoning format to an answer. See journal/reasoning.md."""

from collections.abc import Sequence
from typing import NamedTuple

from nobleflow.api.openai.attributes import decode_attributes
from nobleflow.dataplane.readers import EVERY_TOKEN, NO_BYTE
from nobleflow.protocol.generation import ChatMessage, ModelConfig
from nobleflow.protocol.reasoning import Phase, ReasoningFormat, ReasoningSplitter
from nobleflow.protocol.streams import StreamInfo


class Answer(NamedTuple):
    """The text of a stream that has ended."""

    reasoning: str
    content: str
    reasoning_token_count: int
    """It includes the markers, and a token that has both the end marker and content."""
    ends_in_reasoning: bool


class TokenSplitter(ReasoningSplitter):
    """Splits a stream from offset 0. The data plane writes most tokens itself, with the template of the phase."""

    def __init__(self, info: StreamInfo) -> None:
        self._reasoning_format = decode_attributes(info).reasoning
        super().__init__(self._reasoning_format)
        self._content_offset: int | None = None

    @property
    def intercepted_byte(self) -> int:
        """Selects the tokens that `split_token` must get."""
        if not self.is_settled:
            return EVERY_TOKEN
        return self.end_marker.encode()[0] if self.phase is Phase.REASONING else NO_BYTE

    def split_token(self, offset: int, text: str) -> tuple[str, str]:
        parts = self.split(text)
        if self.phase is Phase.CONTENT and self._content_offset is None:
            self._content_offset = offset + 1
        return parts

    def build_answer(self, text: str, token_count: int) -> Answer:
        """`text` is that of all `token_count` tokens."""
        splitter = ReasoningSplitter(self._reasoning_format)
        reasoning, content = splitter.split(text, is_final=True)
        reasoning_token_count = min(self._content_offset or token_count, token_count) * splitter.has_start_marker
        return Answer(reasoning, content, reasoning_token_count, splitter.phase is not Phase.CONTENT)


def choose_reasoning_format(model: ModelConfig, messages: Sequence[ChatMessage]) -> ReasoningFormat | None:
    """The model continues a final assistant message, and that text must arrive unchanged."""
    return None if messages and messages[-1].role == "assistant" else model.reasoning
