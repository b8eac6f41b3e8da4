"""The request bodies of Chat Completions and Responses, and the features that they must not ask for."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from nobleflow.api.validation import GenerationOptions, TokenLimit
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage

Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]], Meta(max_length=16)
]

_NOT_CONTINUABLE = "a replacement worker could not continue it exactly"


class TextPart(Struct):
    type: Literal["text", "input_text", "output_text"]
    text: str


class InputMessage(Struct):
    """Other fields are ignored, because applications send the SDK's own output messages back as history."""

    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[TextPart]

    def to_chat_message(self) -> ChatMessage:
        text = self.content if isinstance(self.content, str) else "".join(part.text for part in self.content)
        return ChatMessage("system" if self.role == "developer" else self.role, text)


class OutputFormat(Struct):
    type: str


class TextOptions(Struct):
    format: OutputFormat | None = None


class StreamOptions(Struct):
    include_usage: bool | None = None


class OpenAiBody(GenerationOptions, kw_only=True):
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    metadata: Metadata | None = None

    # Accepted only with values that ask for nothing.
    tools: list[Any] | None = None
    tool_choice: Any = None
    top_logprobs: int | None = None

    # Accepted and ignored: they do not change the answer.
    parallel_tool_calls: bool | None = None
    prompt_cache_key: str | None = None
    prompt_cache_retention: str | None = None
    safety_identifier: str | None = None
    service_tier: str | None = None
    store: bool | None = None
    user: str | None = None

    def validate_features(self) -> None:
        _refuse_if(bool(self.tools), "tools", _NOT_CONTINUABLE)
        _refuse_if(self.tool_choice not in (None, "none", "auto"), "tool_choice", _NOT_CONTINUABLE)
        _refuse_if(bool(self.top_logprobs), "top_logprobs", "workers do not report probabilities")


class ChatCompletionBody(OpenAiBody, kw_only=True):
    messages: Annotated[list[InputMessage], Meta(min_length=1)]
    max_completion_tokens: TokenLimit | None = None
    max_tokens: TokenLimit | None = None

    n: int | None = None
    functions: list[Any] | None = None
    response_format: OutputFormat | None = None
    logit_bias: dict[str, float] | None = None
    logprobs: bool | None = None

    def validate_features(self) -> None:
        super().validate_features()
        _refuse_if(self.n not in (None, 1), f"n={self.n}", "a stream holds one answer, so send one request for each")
        _refuse_if(bool(self.functions), "functions", _NOT_CONTINUABLE)
        _refuse_if(_is_guided(self.response_format), "response_format other than text", _NOT_CONTINUABLE)
        _refuse_if(bool(self.logit_bias), "logit_bias", "workers do not apply it")
        _refuse_if(bool(self.logprobs), "logprobs", "workers do not report probabilities")

    def list_messages(self) -> list[ChatMessage]:
        return [message.to_chat_message() for message in self.messages]


class ResponseBody(OpenAiBody, kw_only=True):
    input: str | Annotated[list[InputMessage], Meta(min_length=1)]
    instructions: str | None = None
    max_output_tokens: TokenLimit | None = None
    background: bool | None = None

    text: TextOptions | None = None
    previous_response_id: str | None = None
    include: list[str] | None = None
    truncation: Literal["disabled"] | None = None

    def validate_features(self) -> None:
        super().validate_features()
        is_guided = self.text is not None and _is_guided(self.text.format)
        _refuse_if(is_guided, "text.format other than text", _NOT_CONTINUABLE)
        _refuse_if(bool(self.previous_response_id), "previous_response_id", "prompts are not kept, so send the history")
        _refuse_if(bool(self.include), "include", "an answer consists only of text")

    def list_messages(self) -> list[ChatMessage]:
        messages = [ChatMessage("system", self.instructions)] if self.instructions else []
        if isinstance(self.input, str):
            return [*messages, ChatMessage("user", self.input)]
        return messages + [message.to_chat_message() for message in self.input]


def _is_guided(output_format: OutputFormat | None) -> bool:
    return output_format is not None and output_format.type != "text"


def _refuse_if(is_requested: bool, feature: str, reason: str) -> None:
    if is_requested:
        raise RequestError("invalid", f"{feature} is not supported: {reason}")
