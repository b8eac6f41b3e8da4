"""The request bodies of Chat Completions and Responses, and the features that they must not ask for."""

import itertools
import operator
from collections.abc import Iterable
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec
from msgspec import Meta, Raw, Struct

from nobleflow.api.constraints import OutputFormat, ToolChoice
from nobleflow.api.validation import GenerationOptions, TokenLimit
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage, ModelConfig
from nobleflow.protocol.tools import FunctionCall, ToolCall

Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]], Meta(max_length=16)
]
Role = Literal["system", "developer", "user", "assistant"]

_REQUIRED_ITEM_FIELDS = {
    "message": ("role", "content"),
    "item_reference": ("id",),
    "reasoning": (),
    "function_call": ("call_id", "name", "arguments"),
    "function_call_output": ("call_id", "output"),
}
_LOGPROBS_INCLUDE = "message.output_text.logprobs"

_decode_fields = msgspec.json.Decoder(dict[str, Raw]).decode
_NULL = Raw(b"null")


class TextPart(Struct):
    type: Literal["text", "input_text", "output_text", "reasoning_text"]
    text: str


class InputMessage(Struct):
    """Other fields are ignored, because applications send the SDK's own output messages back as history."""

    role: Role | Literal["tool"]
    content: str | list[TextPart] | None = None
    tool_calls: list[ToolCall] | None = None
    tool_call_id: str | None = None

    # Accepted only if they are empty, because the prompt would lack them.
    function_call: Any = None
    audio: Any = None

    def __post_init__(self) -> None:
        if self.function_call or self.audio:
            raise ValueError("a message with function_call or audio is not supported")
        if self.content is None and self.role != "assistant":
            raise ValueError(f"a message with role={self.role!r} must have content")

    def to_chat_message(self) -> ChatMessage:
        if isinstance(self.content, str):
            text = self.content
        else:
            text = join_texts(part.text for part in self.content or () if part.type != "reasoning_text")
        role = "system" if self.role == "developer" else self.role
        return ChatMessage(role, text, self.tool_calls or None, self.tool_call_id if role == "tool" else None)


class InputItem(Struct):
    """A message, a call, its result, a reference to an earlier item, or reasoning, which is no part of a prompt."""

    type: Literal["message", "item_reference", "reasoning", "function_call", "function_call_output"] | None = None
    id: str | None = None
    role: Role | None = None
    content: str | list[TextPart] | None = None
    call_id: str | None = None
    name: str | None = None
    arguments: str | None = None
    output: str | list[TextPart] | None = None

    def __post_init__(self) -> None:
        names = _REQUIRED_ITEM_FIELDS["item_reference" if self.is_reference else self.type or "message"]
        if any(getattr(self, name) is None for name in names):
            raise ValueError("an item must have " + (", ".join(names) if self.type else "role and content, or an id"))

    @property
    def is_reference(self) -> bool:
        return self.type == "item_reference" or (self.type is None and self.role is None)

    @property
    def is_reasoning(self) -> bool:
        return self.type == "reasoning" or (self.is_reference and (self.id or "").startswith("rs_"))

    def to_chat_message(self) -> ChatMessage:
        if self.type == "function_call":
            function = FunctionCall(self.name or "", self.arguments or "")
            return ChatMessage("assistant", "", [ToolCall(id=self.call_id or "", function=function)])
        if self.type == "function_call_output":
            return InputMessage("tool", self.output, tool_call_id=self.call_id).to_chat_message()
        assert self.role is not None, f"an item of type={self.type} is not a message"
        return InputMessage(self.role, self.content).to_chat_message()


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
    top_logprobs: int | None = None

    # Accepted and ignored: they do not change the answer.
    prompt_cache_key: str | None = None
    prompt_cache_options: Any = None
    prompt_cache_retention: str | None = None

    def validate_features(self) -> None:
        _refuse_if(bool(self.top_logprobs), "top_logprobs", "workers do not report probabilities")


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
        _refuse_if(bool(self.logit_bias), "logit_bias", "workers do not apply it")
        _refuse_if(bool(self.logprobs), "logprobs", "workers do not report probabilities")

    @property
    def has_functions(self) -> bool:
        return bool(self.functions) and self.function_call != "none"

    def validate_functions(self, model: ModelConfig) -> None:
        _refuse_if(self.has_functions and not model.ignore_optional_tools, "functions", "use tools instead")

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
        _refuse_if(_LOGPROBS_INCLUDE in (self.include or ()), "include", "workers do not report probabilities")

    def get_output_format(self) -> OutputFormat | None:
        return self.text.format if self.text else None

    def describe_constraints(self, *, has_tools: bool) -> dict[str, Any] | None:
        """Return the fields that the response object repeats."""
        fields: dict[str, Any] = {}
        if has_tools:
            choice: object = self.tool_choice or "auto"
            if isinstance(choice, ToolChoice):
                name = (choice.function or choice).name
                choice = {"type": "function", "name": name} if name else (choice.allowed_tools or choice).mode
            fields = {"tool_choice": choice, "parallel_tool_calls": self.parallel_tool_calls is not False}
        if (output_format := self.get_output_format()) and output_format.type != "text":
            name_field = {"name": output_format.name} if output_format.name else {}
            fields["text"] = {"format": {"type": output_format.type, **name_field}}
        return fields or None


BodyT = TypeVar("BodyT", bound=OpenAiBody)


class OpenAiBodyDecoder(Generic[BodyT]):
    """Treats a null field as absent, even an unknown one: clients send null for each parameter that is not set."""

    def __init__(self, body_type: type[BodyT]) -> None:
        self._decode = msgspec.json.Decoder(body_type).decode

    def decode(self, body: bytes) -> tuple[BodyT, object]:
        """Also return the tools as they were sent, for `compute_call_digest`."""
        if b"null" in body:
            body = msgspec.json.encode({name: value for name, value in _decode_fields(body).items() if value != _NULL})
        parsed_body = self._decode(body)
        return parsed_body, parsed_body.tools and msgspec.json.decode(_decode_fields(body)["tools"])


def join_texts(texts: Iterable[str]) -> str:
    """Join the parts of one message as llama-server does: with a newline after each, from the first that has text."""
    return "\n".join(itertools.dropwhile(operator.not_, texts))


def _refuse_if(is_requested: bool, parameter: str, reason: str) -> None:
    if is_requested:
        raise RequestError("invalid", f"this value of {parameter} is not supported: {reason}", parameter)
