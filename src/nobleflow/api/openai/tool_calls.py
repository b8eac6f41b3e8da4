"""Finds the tool calls in an answer. The leader has verified it, so the parser repairs nothing."""

import hashlib
import re
from dataclasses import dataclass
from enum import Enum, auto

from nobleflow.api.constraints import CallFormat
from nobleflow.dataplane.readers import EVERY_TOKEN, MARKER_TEXT, NO_BYTE
from nobleflow.protocol.tools import TOOL_NAME_PATTERN, FunctionCall, ToolCall

_JSON_DELIMITER = re.compile(r'["\\{}]')
_TOOL_NAME = re.compile(TOOL_NAME_PATTERN)


class PartKind(Enum):
    REASONING = auto()
    CONTENT = auto()
    NAME = auto()
    """It begins a call."""
    ARGUMENTS = auto()
    CALL_END = auto()


Part = tuple[PartKind, str]


class _Phase(Enum):
    START = auto()
    """Only whitespace so far, which is dropped if the trigger follows."""
    TEXT = auto()
    """The trigger may still follow."""
    PLAIN = auto()
    HEADER = auto()
    ARGUMENTS = auto()


@dataclass(slots=True)
class ParsedCall:
    name: str
    arguments: str = ""
    is_complete: bool = False

    def build_tool_call(self, receipt: str, index: int) -> ToolCall:
        return ToolCall(id=compute_call_id(receipt, index), function=FunctionCall(self.name, self.arguments))


def compute_call_id(receipt: str, index: int) -> str:
    return "call_" + hashlib.sha256(f"{receipt}/{index}".encode()).hexdigest()[:24]


class CallParser:
    """The result does not depend on how the text is divided into calls of `parse_text`."""

    def __init__(self, call_format: CallFormat) -> None:
        self.calls: list[ParsedCall] = []
        self._call_format = call_format
        self._syntax = syntax = call_format.tool_format.syntax
        self._trigger = syntax.trigger or MARKER_TEXT
        self._text_phase = _Phase.TEXT if call_format.has_free_text and syntax.allows_leading_text else _Phase.PLAIN
        self._phase = _Phase.START
        self._content: list[str] = []
        self._arguments: list[str] = []
        """Of the last call."""
        self._held_text = ""
        self._name_index = len(syntax.first_prefix)
        self._depth = 0
        self._is_in_string = self._is_escaped = False

    @property
    def content(self) -> str:
        return "".join(self._content)

    @property
    def intercepted_byte(self) -> int:
        """Text without it passes unchanged into the content, or into the arguments if a call has begun."""
        if self._phase is _Phase.ARGUMENTS:
            return ord("}")
        if self._phase is _Phase.PLAIN:
            return NO_BYTE
        return ord(self._trigger[0]) if self._phase is _Phase.TEXT and not self._held_text else EVERY_TOKEN

    def parse_text(self, text: str, *, is_final: bool = False) -> list[Part]:
        """Text that may begin the trigger is held until `is_final`."""
        text, self._held_text = self._held_text + text, ""
        parts: list[Part] = []
        if self._phase is _Phase.START:
            text = self._match_start(text, is_final)
        if self._phase in (_Phase.TEXT, _Phase.PLAIN):
            text = self._match_trigger(text, parts, is_final)
        while text:
            text = self._match_name(text, parts) if self._phase is _Phase.HEADER else self._match_arguments(text, parts)
        if is_final and self._phase is _Phase.ARGUMENTS:
            self.calls[-1].arguments = "".join(self._arguments)
        return parts

    def _match_start(self, text: str, is_final: bool) -> str:
        start, call_format = text.lstrip(), self._call_format
        trigger = self._trigger
        if call_format.trigger_includes_name:
            name = _TOOL_NAME.match(start, len(trigger))
            trigger += (name[0] if name else "f") + self._syntax.arguments_prefix  # Without a name, nothing matches.
        if start.startswith(trigger):
            self._phase, self._content = _Phase.HEADER, []
            return start[len(self._trigger) :]
        self._content.append(text[: len(text) - len(start)])
        if trigger.startswith(start) and not is_final:
            self._held_text = start
            return ""
        is_marker = self._syntax.allows_leading_text and not call_format.has_free_text and trigger.startswith(start)
        if is_marker or call_format.is_required:  # The answer was cut inside a marker.
            self._content = []
            return ""
        self._phase, text, self._content = self._text_phase, self.content + start, []
        return text

    def _match_trigger(self, text: str, parts: list[Part], is_final: bool) -> str:
        trigger, rest = self._trigger, ""
        if self._phase is _Phase.TEXT:
            text, separator, rest = text.partition(trigger)
            if separator:
                self._phase = _Phase.HEADER
            elif not is_final:
                end = len(text) - next(size for size in reversed(range(len(trigger))) if text.endswith(trigger[:size]))
                text, self._held_text = text[:end], text[end:]
        if text:
            self._content.append(text)
            parts.append((PartKind.CONTENT, text))
        return rest

    def _match_name(self, text: str, parts: list[Part]) -> str:
        syntax = self._syntax
        name, separator, rest = text[self._name_index :].partition(syntax.arguments_prefix)
        if separator:
            self._phase, self._arguments = _Phase.ARGUMENTS, []
            self._name_index = len(syntax.call_suffix + syntax.next_prefix)
            self.calls.append(ParsedCall(name))
            parts.append((PartKind.NAME, name))
        else:
            self._held_text = text
        return rest

    def _match_arguments(self, text: str, parts: list[Part]) -> str:
        end, escaped_index = len(text), 0 if self._is_escaped else -1
        for match in _JSON_DELIMITER.finditer(text):
            if match.start() == escaped_index:
                continue
            if match[0] == "\\":
                escaped_index = match.end()
            elif match[0] == '"':
                self._is_in_string = not self._is_in_string
            elif not self._is_in_string:
                self._depth += 1 if match[0] == "{" else -1
                if not self._depth:
                    end, self._phase = match.end(), _Phase.HEADER
                    break
        self._is_escaped = escaped_index == len(text)
        self._arguments.append(text[:end])
        parts.append((PartKind.ARGUMENTS, text[:end]))
        if self._phase is _Phase.HEADER:
            self.calls[-1].arguments, self.calls[-1].is_complete = "".join(self._arguments), True
            parts.append((PartKind.CALL_END, ""))
        return text[end:]
