"""Divides an answer into reasoning, content and tool calls. See journal/reasoning.md."""

from collections.abc import Sequence
from typing import NamedTuple

from nobleflow.api.openai.attributes import decode_attributes
from nobleflow.api.openai.tool_calls import CallParser, ParsedCall, Part, PartKind
from nobleflow.dataplane.readers import EVERY_TOKEN, MARKER_TEXT, NO_BYTE, TokenOutput
from nobleflow.protocol.generation import ChatMessage, ModelConfig
from nobleflow.protocol.reasoning import Phase, ReasoningFormat, ReasoningSplitter
from nobleflow.protocol.streams import StreamInfo
from nobleflow.protocol.tools import ToolCall


class Answer(NamedTuple):
    """The text of a stream that has ended."""

    reasoning: str
    content: str
    reasoning_token_count: int
    """It includes the markers, and a token that has both the end marker and content."""
    ends_in_reasoning: bool
    calls: Sequence[ParsedCall] = ()

    def list_tool_calls(self, receipt: str) -> list[ToolCall]:
        return [call.build_tool_call(receipt, index) for index, call in enumerate(self.calls)]


class TokenSplitter(ReasoningSplitter):
    """Splits a stream from offset 0. The data plane writes most tokens itself, with the template of the phase."""

    def __init__(self, info: StreamInfo) -> None:
        attributes = decode_attributes(info)
        self._reasoning_format, self._call_format = attributes.reasoning, attributes.call_format
        super().__init__(self._reasoning_format)
        self.marker_token_id = self._call_format.tool_format.trigger_token_id if self._call_format else None
        self.stop_strings = [text for text in info.stop if self.marker_token_id is None or MARKER_TEXT not in text]
        """The leader sees no text in a trigger, and the grammar allows MARKER_TEXT nowhere else."""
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
        calls: Sequence[ParsedCall] = ()
        if self._call_format:
            parser = CallParser(self._call_format)
            parser.parse_text(content, is_final=True)
            content, calls = parser.content, parser.calls
        return Answer(reasoning, content, reasoning_token_count, splitter.phase is not Phase.CONTENT, calls)


class DeltaSplitter(TokenSplitter):
    """Also finds the tool calls as the tokens arrive."""

    def __init__(self, info: StreamInfo) -> None:
        super().__init__(info)
        self.parser = CallParser(self._call_format) if self._call_format else None
        self._parsed_size = 0

    @property
    def intercepted_byte(self) -> int:
        byte = super().intercepted_byte
        return self.parser.intercepted_byte if self.parser and byte == NO_BYTE else byte

    def list_token_parts(self, output: TokenOutput, offset: int, text: str) -> list[Part]:
        """`text` is that of the token which `output` has just intercepted."""
        self._parse_written_text(output, len(text))
        return self._list_parts(*self.split_token(offset, text), is_final=False)

    def list_final_parts(self, output: TokenOutput) -> list[Part]:
        """Return the text that was held back."""
        self._parse_written_text(output, 0)
        return self._list_parts(*self.split(output.read_held_text(), is_final=True), is_final=True)

    def _parse_written_text(self, output: TokenOutput, unwritten_length: int) -> None:
        """Follow the tokens that the data plane has written itself, whose quotes decide what a brace means."""
        if self.parser:
            text, self._parsed_size = output.read_visible_text(self._parsed_size), output.row.visible_size
            if self.phase is Phase.CONTENT and len(text) > unwritten_length:
                self.parser.parse_text(text[: len(text) - unwritten_length])

    def _list_parts(self, reasoning: str, content: str, *, is_final: bool) -> list[Part]:
        parts = [(PartKind.REASONING, reasoning)] if reasoning else []
        if self.parser:
            return parts + self.parser.parse_text(content, is_final=is_final)
        return [*parts, (PartKind.CONTENT, content)] if content else parts


def choose_reasoning_format(model: ModelConfig, messages: Sequence[ChatMessage]) -> ReasoningFormat | None:
    """The model continues a final assistant message, and that text must arrive unchanged."""
    return None if messages and messages[-1].role == "assistant" else model.reasoning
