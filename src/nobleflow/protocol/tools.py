"""Tools, their calls, and how each family of models writes a call. See journal/structured-output.md."""

from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

ToolFormatName = Literal["hermes", "llama3", "mistral"]

TOOL_NAME_PATTERN = "[A-Za-z0-9_.:-]{1,128}"
"""A name needs no escaping in JSON."""


class FunctionCall(Struct, gc=False):
    name: str
    arguments: str
    """JSON text."""


class ToolCall(Struct, kw_only=True, gc=False):
    """As in Chat Completions."""

    id: str
    type: Literal["function"] = "function"
    function: FunctionCall


class CallSyntax(NamedTuple):
    """The calls are `trigger first_prefix CALL (next_prefix CALL)* end`.

    A CALL is `NAME arguments_prefix JSON call_suffix`. Stored streams depend on these strings, so they never change.
    """

    trigger: str
    """Empty if it is a control token."""
    first_prefix: str
    arguments_prefix: str
    call_suffix: str
    next_prefix: str = ""
    """Empty if the model makes one call per answer."""
    end: str = ""
    allows_leading_text: bool = True


CALL_SYNTAXES: dict[ToolFormatName, CallSyntax] = {
    "hermes": CallSyntax(
        "<tool_call>", '\n{"name": "', '", "arguments": ', "}\n</tool_call>", '\n<tool_call>\n{"name": "'
    ),
    "llama3": CallSyntax('{"name": "', "", '", "parameters": ', "}", allows_leading_text=False),
    "mistral": CallSyntax("", '[{"name": "', '", "arguments": ', "}", ', {"name": "', "]"),
}


class ToolFormat(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """This is a stored format."""

    name: ToolFormatName
    trigger_token_id: Annotated[int, Meta(ge=0, lt=1 << 31)] | None = None
    """For `mistral`, the id of the control token `[TOOL_CALLS]`."""

    def __post_init__(self) -> None:
        if bool(self.syntax.trigger) == (self.trigger_token_id is not None):
            raise ValueError("trigger_token_id must be set if name is 'mistral', and only then")

    @property
    def syntax(self) -> CallSyntax:
        return CALL_SYNTAXES[self.name]
