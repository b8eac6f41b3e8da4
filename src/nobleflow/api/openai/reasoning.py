"""Applies a model's reasoning format to an answer. See journal/reasoning.md."""

from collections.abc import Sequence

from nobleflow.api.openai.attributes import decode_attributes
from nobleflow.dataplane.readers import EVERY_TOKEN, NO_BYTE
from nobleflow.protocol.generation import ChatMessage, ModelConfig
from nobleflow.protocol.reasoning import Phase, ReasoningFormat, ReasoningSplitter
from nobleflow.protocol.streams import StreamInfo


def choose_reasoning_format(model: ModelConfig, messages: Sequence[ChatMessage]) -> ReasoningFormat | None:
    """The model continues a final assistant message, and that text must arrive unchanged."""
    return None if messages and messages[-1].role == "assistant" else model.reasoning


def create_splitter(info: StreamInfo) -> ReasoningSplitter:
    return ReasoningSplitter(decode_attributes(info).reasoning)


def split_answer(info: StreamInfo, text: str) -> tuple[str, str]:
    """Return the reasoning and the content of a whole answer."""
    return create_splitter(info).split(text, is_final=True)


def get_intercepted_byte(splitter: ReasoningSplitter) -> int:
    """Return which tokens `splitter` must see. The data plane writes the others with the template of its phase."""
    if not splitter.is_settled:
        return EVERY_TOKEN
    return splitter.end_marker.encode()[0] if splitter.phase is Phase.REASONING else NO_BYTE
