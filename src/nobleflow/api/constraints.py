"""A request's tools and output format, which all APIs share. See journal/structured-output.md.

Chat Completions nest a definition under the name of its type, and Responses do not. Every API takes both forms.
"""

import hashlib
import re
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Raw, Struct, field

from nobleflow.grammar.messages import CompileGrammar, SchemaSource
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import ChatMessage, ModelConfig
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.tools import TOOL_NAME_PATTERN, ToolFormat

MAX_TOOL_COUNT = 128
MAX_CALL_COUNT = 4096
"""In the messages of one request."""
MAX_SCHEMA_BYTES = 256 << 10
"""Of all schemas of a request, without whitespace."""

JsonSchema = Annotated[Raw, Meta(extra_json_schema={"type": ["object", "null"]})]
"""A router never decodes it."""
_NULL = Raw(b"null")
_ANY_OBJECT = b'{"type":"object"}'
_NO_PARAMETERS = b'{"type":"object","properties":{},"additionalProperties":false}'
_TOOL_NAME = re.compile(TOOL_NAME_PATTERN)
EXTENDED_HASH_CLUSTER_VERSION = 3
"""From it on, a request's hash covers `strict` and the user. Before, it must equal that of an earlier router."""
_NAMED_TRIGGER_CLUSTER_VERSION = 3
"""An earlier router ignores `trigger_includes_name`, and would take text for a call."""
_TEMPLATE_CALL_ID = re.compile(r"[A-Za-z0-9]{9}")


class FunctionDefinition(Struct, gc=False):
    name: str = ""
    description: str | None = None
    parameters: JsonSchema = field(default_factory=Raw)
    strict: bool | None = None


class Tool(FunctionDefinition):
    type: str = "function"
    function: FunctionDefinition | None = None


class ToolSelection(Struct):
    mode: Literal["auto", "required"] = "auto"
    tools: list[Tool] = []


class ToolChoice(ToolSelection):
    type: str = "function"
    name: str = ""
    function: FunctionDefinition | None = None
    allowed_tools: ToolSelection | None = None


class SchemaDefinition(Struct):
    name: Annotated[str, Meta(max_length=256)] | None = None
    schema: JsonSchema = field(default_factory=Raw)


class OutputFormat(SchemaDefinition, kw_only=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: SchemaDefinition | None = None


class ToolOptions(Struct, kw_only=True):
    tools: list[Tool] | None = None
    tool_choice: Literal["none", "auto", "required"] | ToolChoice | None = None
    parallel_tool_calls: bool | None = None


class CallFormat(Struct, array_like=True, frozen=True):
    """How to find the calls in an answer. This is a stored format."""

    tool_format: ToolFormat
    has_free_text: bool
    """Otherwise any text that is no call is JSON, whose strings may contain the trigger."""
    is_required: bool = False
    trigger_includes_name: bool = False
    """As in CallOptions. Since cluster version 3."""


class Constraints:
    """It depends on the request alone until `apply_model`."""

    def __init__(
        self, options: ToolOptions, output_format: OutputFormat | None, format_parameter: str, cluster_version: int
    ) -> None:
        self._cluster_version = cluster_version
        self.schema = _get_schema(output_format, format_parameter)
        self.tools = [] if options.tool_choice == "none" else options.tools or []
        _check_tool_count(self.tools, "tools")
        self.is_call_required, self._allowed_names = _parse_tool_choice(options.tool_choice)
        self.allows_parallel_calls = options.parallel_tool_calls is not False
        self._is_function_forced = (
            isinstance(options.tool_choice, ToolChoice) and options.tool_choice.type == "function"
        )
        if self.is_call_required and not self.tools:
            raise RequestError("invalid", "tool_choice requires a call, but tools is empty", "tool_choice")
        self._functions = [tool.function or tool for tool in self.tools]
        self._parameters = [_minify_schema(function.parameters) or _NO_PARAMETERS for function in self._functions]

    def list_hashed_fields(self) -> list[object]:
        fields: list[object] = [
            self.schema,
            self._list_tools(),
            self.is_call_required,
            self._allowed_names,
            self.allows_parallel_calls,
        ]
        if self._cluster_version >= EXTENDED_HASH_CLUSTER_VERSION:
            if strict_names := [function.name for function in self._functions if function.strict]:
                fields.append(strict_names)
            # It is otherwise equal to a forced function. That is more common, so it keeps the hash of version 2.
            is_single_required = self.is_call_required and len(self._allowed_names or ()) == 1
            if is_single_required and self.allows_parallel_calls and not self._is_function_forced:
                fields.append({"tool_choice": "allowed_tools"})
        return fields

    def apply_model(self, model: ModelConfig, reasoning: ReasoningFormat | None) -> CompileGrammar | None:
        """Return None if the answer is free text. Raise RequestError unless `model` can follow the request."""
        if model.ignore_optional_tools and not self.is_call_required:
            self.tools, self._functions, self._parameters = [], [], []
        if self.tools:
            self._validate_tools(model)
        elif self.schema is None:
            return None
        schema_bytes = sum(map(len, self._parameters)) + len(self.schema.text if self.schema else b"")
        if schema_bytes > MAX_SCHEMA_BYTES:
            raise RequestError("invalid", f"the request's {schema_bytes=} exceeds {MAX_SCHEMA_BYTES}")
        names = self._allowed_names
        sources = tuple(
            SchemaSource(f"tools[{index}]", text, tool.name, bool(tool.strict), names is None or tool.name in names)
            for index, (tool, text) in enumerate(zip(self._functions, self._parameters, strict=True))
        )
        tool_format = model.tool_format if self.tools else None
        allows_parallel_calls = self.allows_parallel_calls and not self._is_function_forced
        trigger_includes_name = (
            tool_format is not None
            and not (tool_format.syntax.allows_leading_text or self.is_call_required)
            and self._cluster_version >= _NAMED_TRIGGER_CLUSTER_VERSION
        )
        return CompileGrammar(
            self.schema,
            sources,
            tool_format,
            self.is_call_required,
            allows_parallel_calls,
            reasoning,
            trigger_includes_name,
        )

    def count_added_bytes(self) -> int:
        """Count the bytes of `encode_tools` that the client did not send, and is not billed for."""
        return len(b',"parameters":' + _NO_PARAMETERS) * sum(text is _NO_PARAMETERS for text in self._parameters)

    def encode_tools(self) -> str | None:
        """Call it after the compilation, which has checked that the schemas are UTF-8."""
        return msgspec.json.encode(self._list_tools()).decode() if self.tools else None

    def _list_tools(self) -> list[object]:
        return [
            {
                "type": "function",
                "function": {"name": tool.name, "description": tool.description or "", "parameters": Raw(text)},
            }
            for tool, text in zip(self._functions, self._parameters, strict=True)
        ]

    def _validate_tools(self, model: ModelConfig) -> None:
        advice = "For an answer without tools, remove them, or set ignore_optional_tools = true in that entry"
        if model.tool_format is None:
            message = f"the routers' entry of model={model.name!r} has no tool_format, so it supports no tools"
            raise RequestError("invalid", message if self.is_call_required else f"{message}. {advice}", "tools")
        names = set()
        for index, (tool, function) in enumerate(zip(self.tools, self._functions, strict=True)):
            parameter, name = f"tools[{index}]", function.name[:200]
            if tool.type != "function":
                raise RequestError("invalid", f"{parameter} has type={tool.type[:80]!r}, not function", parameter)
            if name in names or not _TOOL_NAME.fullmatch(name):
                raise RequestError("invalid", f"{name=} must be unique and match {_TOOL_NAME.pattern}", parameter)
            names.add(name)
        if self._allowed_names is not None and not (self._allowed_names and names.issuperset(self._allowed_names)):
            raise RequestError("invalid", "tool_choice must name only functions that are in tools", "tool_choice")


def build_call_format(task: CompileGrammar) -> CallFormat | None:
    if task.tool_format is None:
        return None
    return CallFormat(task.tool_format, task.schema is None, task.is_call_required, task.trigger_includes_name)


def parse_constraints(
    options: ToolOptions, output_format: OutputFormat | None, parameter: str, cluster_version: int
) -> Constraints | None:
    """Return None if the request asks for nothing but text. `parameter` is the name of `output_format`."""
    if not options.tools and options.tool_choice is None and output_format is None:
        return None
    constraints = Constraints(options, output_format, parameter, cluster_version)
    return constraints if constraints.tools or constraints.schema else None


def has_tool_messages(messages: list[ChatMessage]) -> bool:
    return any(message.tool_calls or message.tool_call_id is not None or message.role == "tool" for message in messages)


def convert_tool_messages(model: ModelConfig, messages: list[ChatMessage]) -> list[ChatMessage]:
    """Return the messages as chat templates need them, or raise RequestError."""
    if model.tool_format is None:
        text = f"the routers' entry of model={model.name!r} has no tool_format, so it supports no tool messages"
        raise RequestError("invalid", text, "messages")
    if (call_count := sum(len(message.tool_calls or ()) for message in messages)) > MAX_CALL_COUNT:
        raise RequestError("too_large", f"the messages' {call_count=} exceeds {MAX_CALL_COUNT}", "messages")
    converted_messages = []
    for message in messages:
        if (message.role == "tool") == (message.tool_call_id is None):
            raise RequestError("invalid", "a message must have tool_call_id if its role is tool, and only then")
        if message.tool_calls and message.role != "assistant":
            raise RequestError("invalid", f"a message with role={message.role!r} must not have tool_calls")
        calls = [msgspec.structs.replace(call, id=_convert_call_id(call.id)) for call in message.tool_calls or ()]
        call_id = None if message.tool_call_id is None else _convert_call_id(message.tool_call_id)
        converted_messages.append(ChatMessage(message.role, message.content, calls or None, call_id))
    if messages[-1].tool_calls:
        # llama-server continues a final assistant message, and omits its calls from the prompt.
        text = "the last message must not have tool_calls; append each call's result, or remove the calls"
        raise RequestError("invalid", text, "messages")
    return converted_messages


def _convert_call_id(call_id: str) -> str:
    """Mistral's templates require nine letters or digits. A stored conversation has been converted already."""
    return call_id if _TEMPLATE_CALL_ID.fullmatch(call_id) else hashlib.sha256(call_id.encode()).hexdigest()[:9]


def _check_tool_count(tools: list[Tool], parameter: str) -> None:
    if len(tools) > MAX_TOOL_COUNT:
        raise RequestError("invalid", f"tool_count={len(tools)} in {parameter} exceeds {MAX_TOOL_COUNT}", parameter)


def _get_schema(output_format: OutputFormat | None, parameter: str) -> SchemaSource | None:
    if output_format is None or output_format.type == "text":
        return None
    if output_format.type == "json_object":
        return SchemaSource(parameter, _ANY_OBJECT)
    if not (text := _minify_schema((output_format.json_schema or output_format).schema)):
        raise RequestError("invalid", f"{parameter} of type json_schema must have a schema", parameter)
    return SchemaSource(parameter, text)


def _minify_schema(schema: Raw) -> bytes:
    return b"" if not schema or schema == _NULL else msgspec.json.format(schema, indent=-1)


def _parse_tool_choice(choice: str | ToolChoice | None) -> tuple[bool, list[str] | None]:
    """Return whether a call is required, and the names that it may have, or None for all."""
    if not isinstance(choice, ToolChoice):
        return choice == "required", None
    if choice.type == "function":
        return True, [(choice.function or choice).name]
    if choice.type != "allowed_tools":
        raise RequestError("invalid", "the type of tool_choice must be function or allowed_tools", "tool_choice")
    selection = choice.allowed_tools or choice
    _check_tool_count(selection.tools, "tool_choice")
    return selection.mode == "required", [(tool.function or tool).name for tool in selection.tools]
