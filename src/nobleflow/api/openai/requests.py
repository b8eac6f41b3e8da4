"""The request bodies of Chat Completions and Responses, and the features that they must not ask for."""

import itertools
import operator
from collections.abc import Iterable
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec
from msgspec import Meta, Raw, Struct

from nobleflow.api.validation import GenerationOptions, TokenLimit
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage, ModelConfig

Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]], Meta(max_length=16)
]
Role = Literal["system", "developer", "user", "assistant"]

_NOT_CONTINUABLE = "a replacement worker could not continue it exactly"
_LOGPROBS_INCLUDE = "message.output_text.logprobs"

_decode_fields = msgspec.json.Decoder(dict[str, Raw]).decode
_NULL = Raw(b"null")


class TextPart(Struct):
    type: Literal["text", "input_text", "output_text", "reasoning_text"]
    text: str


class InputMessage(Struct):
    """Other fields are ignored, because applications send the SDK's own output messages back as history."""

    role: Role
    content: str | list[TextPart] | None

    # Accepted only if they are empty, because the prompt would lack them.
    tool_calls: list[Any] | None = None
    function_call: Any = None
    audio: Any = None

    def __post_init__(self) -> None:
        if self.tool_calls or self.function_call or self.audio:
            raise ValueError("a message with tool_calls, function_call or audio is not supported")

    def to_chat_message(self) -> ChatMessage:
        if isinstance(self.content, str):
            text = self.content
        else:
            text = join_texts(part.text for part in self.content or () if part.type != "reasoning_text")
        return ChatMessage("system" if self.role == "developer" else self.role, text)


class InputItem(Struct):
    """A message, a reference to an earlier answer, or earlier reasoning, which is no part of a prompt."""

    type: Literal["message", "item_reference", "reasoning"] | None = None
    id: str | None = None
    role: Role | None = None
    content: str | list[TextPart] | None = None

    def __post_init__(self) -> None:
        if not self.is_reasoning and None in ((self.id,) if self.is_reference else (self.role, self.content)):
            raise ValueError("an item must have role and content, or be a reference with an id")

    @property
    def is_reference(self) -> bool:
        return self.type == "item_reference" or (self.type is None and self.role is None)

    @property
    def is_reasoning(self) -> bool:
        return self.type == "reasoning" or (self.is_reference and (self.id or "").startswith("rs_"))

    def to_chat_message(self) -> ChatMessage:
        assert self.role is not None, f"an item of type={self.type} is not a message"
        return InputMessage(self.role, self.content).to_chat_message()


class OutputFormat(Struct):
    type: str


_JSON_FORMAT = OutputFormat("json_object")


class TextOptions(Struct):
    format: OutputFormat | None = None


class StreamOptions(Struct):
    include_usage: bool | None = None


class OpenAiBody(GenerationOptions, kw_only=True):
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    metadata: Metadata | None = None
    store: bool | None = None

    # Accepted only with values that ask for nothing.
    tools: list[Any] | None = None
    tool_choice: Any = None
    top_logprobs: int | None = None

    # Accepted and ignored: they do not change the answer.
    parallel_tool_calls: bool | None = None
    prompt_cache_key: str | None = None
    prompt_cache_options: Any = None
    prompt_cache_retention: str | None = None

    def validate_features(self) -> None:
        _refuse_if(self.tool_choice not in (None, "none", "auto"), "tool_choice", _NOT_CONTINUABLE)
        _refuse_if(bool(self.top_logprobs), "top_logprobs", "workers do not report probabilities")

    def get_output_format(self) -> OutputFormat | None:
        raise NotImplementedError

    @property
    def is_json(self) -> bool:
        return self.get_output_format() == _JSON_FORMAT

    def _validate_format(self, parameter: str) -> None:
        if (output_format := self.get_output_format()) and output_format.type != "text":
            _refuse_if(not self.is_json, parameter, "its type must be text or json_object")
            _refuse_if(self.ignore_eos, parameter, "the answer ends with the object, which ignore_eos forbids")

    def list_tool_parameters(self) -> list[str]:
        """Return the parameters that offer the model optional tools."""
        return ["tools"] if self.tools and self.tool_choice != "none" else []

    def validate_tools(self, model: ModelConfig) -> None:
        advice = "For an answer without tools, remove them, or set ignore_optional_tools = true in the routers' entry"
        for parameter in self.list_tool_parameters():
            reason = f"{_NOT_CONTINUABLE}. {advice} of model={model.name!r}"
            _refuse_if(not model.ignore_optional_tools, parameter, reason)


class ChatCompletionBody(OpenAiBody, kw_only=True):
    messages: Annotated[list[InputMessage], Meta(min_length=1)]
    max_completion_tokens: TokenLimit | None = None
    max_tokens: TokenLimit | None = None

    n: int | None = None
    functions: list[Any] | None = None
    function_call: Literal["none", "auto"] | None = None
    modalities: list[Literal["text"]] | None = None
    response_format: OutputFormat | None = None
    logit_bias: dict[str, float] | None = None
    logprobs: bool | None = None

    # Hints, which are ignored.
    prediction: Any = None
    reasoning_effort: str | None = None
    verbosity: str | None = None

    def validate_features(self) -> None:
        super().validate_features()
        _refuse_if(self.n not in (None, 1), "n", "a stream holds one answer, so send one request for each")
        self._validate_format("response_format")
        _refuse_if(bool(self.logit_bias), "logit_bias", "workers do not apply it")
        _refuse_if(bool(self.logprobs), "logprobs", "workers do not report probabilities")

    def list_tool_parameters(self) -> list[str]:
        return super().list_tool_parameters() + (
            ["functions"] if self.functions and self.function_call != "none" else []
        )

    def get_output_format(self) -> OutputFormat | None:
        return self.response_format

    def list_messages(self) -> list[ChatMessage]:
        return [message.to_chat_message() for message in self.messages]


class ResponseBody(OpenAiBody, kw_only=True):
    input: str | Annotated[list[InputItem], Meta(min_length=1)]
    instructions: str | None = None
    max_output_tokens: TokenLimit | None = None
    background: bool | None = None

    text: TextOptions | None = None
    previous_response_id: str | None = None
    include: list[str] | None = None

    # Hints, which are ignored.
    max_tool_calls: int | None = None
    reasoning: dict[str, Any] | None = None
    truncation: Literal["auto", "disabled"] | None = None

    def validate_features(self) -> None:
        super().validate_features()
        self._validate_format("text.format")
        _refuse_if(_LOGPROBS_INCLUDE in (self.include or ()), "include", "workers do not report probabilities")

    def get_output_format(self) -> OutputFormat | None:
        return self.text.format if self.text else None


BodyT = TypeVar("BodyT", bound=OpenAiBody)


class OpenAiBodyDecoder(Generic[BodyT]):
    """Treats a null field as absent, even an unknown one: clients send null for each parameter that is not set."""

    def __init__(self, body_type: type[BodyT]) -> None:
        self._decode = msgspec.json.Decoder(body_type).decode

    def decode(self, body: bytes) -> BodyT:
        if b"null" in body:
            body = msgspec.json.encode({name: value for name, value in _decode_fields(body).items() if value != _NULL})
        return self._decode(body)


def join_texts(texts: Iterable[str]) -> str:
    """Join the parts of one message as llama-server does: with a newline after each, from the first that has text."""
    return "\n".join(itertools.dropwhile(operator.not_, texts))


def _refuse_if(is_requested: bool, parameter: str, reason: str) -> None:
    if is_requested:
        raise RequestError("invalid", f"this value of {parameter} is not supported: {reason}", parameter)
