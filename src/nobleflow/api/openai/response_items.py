"""The output items of a response (reasoning, message and tool calls), and the events that open and close them."""

from typing import NamedTuple

from nobleflow.api.openai.tool_calls import compute_call_id
from nobleflow.api.responses import encode_json

Fields = dict[str, object]
CALL_ID_PREFIX = "fc_"


class ItemKind(NamedTuple):
    id_prefix: str
    part_type: str
    item_fields: Fields
    part_fields: Fields
    text_event_fields: Fields


MESSAGE = ItemKind(
    "msg_",
    "output_text",
    {"type": "message", "role": "assistant"},
    {"annotations": [], "logprobs": []},
    {"logprobs": []},
)
REASONING = ItemKind("rs_", "reasoning_text", {"type": "reasoning", "summary": []}, {}, {})


class OutputItem:
    """It has one part."""

    def __init__(self, kind: ItemKind, receipt: str, output_index: int = 0) -> None:
        self.kind = kind
        self._id = kind.id_prefix + receipt.removeprefix("nf_")
        self._output_index = output_index
        self._part_location: Fields = {"item_id": self._id, "output_index": output_index, "content_index": 0}

    def list_opening_events(self) -> list[tuple[str, Fields]]:
        item = self._build_item("in_progress", [])
        return [
            ("response.output_item.added", {"output_index": self._output_index, "item": item}),
            ("response.content_part.added", {**self._part_location, "part": self._build_part("")}),
        ]

    def format_delta(self, sequence_number: bytes, json_text: bytes) -> bytes:
        fields = {**self.kind.text_event_fields, **self._part_location}
        return _format_delta(f"response.{self.kind.part_type}.delta", fields, sequence_number, json_text)

    def list_closing_events(self, text: str, *, is_complete: bool) -> list[tuple[str, Fields]]:
        text_fields = {**self._part_location, "text": text, **self.kind.text_event_fields}
        item = self.build_ended_item(text, is_complete=is_complete)
        return [
            (f"response.{self.kind.part_type}.done", text_fields),
            ("response.content_part.done", {**self._part_location, "part": self._build_part(text)}),
            ("response.output_item.done", {"output_index": self._output_index, "item": item}),
        ]

    def build_ended_item(self, text: str, *, is_complete: bool) -> Fields:
        return self._build_item("completed" if is_complete else "incomplete", [self._build_part(text)])

    def _build_item(self, status: str, parts: list[Fields]) -> Fields:
        return {"id": self._id, **self.kind.item_fields, "status": status, "content": parts}

    def _build_part(self, text: str) -> Fields:
        return {"type": self.kind.part_type, "text": text, **self.kind.part_fields}


class CallItem:
    """Its text is the call's arguments."""

    kind = None

    def __init__(self, receipt: str, call_index: int, name: str, output_index: int = 0) -> None:
        item_id = f"{CALL_ID_PREFIX}{receipt.removeprefix('nf_')}_{call_index}"
        self._name = name
        self._fields = {"id": item_id, "type": "function_call", "call_id": compute_call_id(receipt, call_index)}
        self._output_index = output_index
        self._location: Fields = {"item_id": item_id, "output_index": output_index}

    def list_opening_events(self) -> list[tuple[str, Fields]]:
        item = self._build_item("in_progress", "")
        return [("response.output_item.added", {"output_index": self._output_index, "item": item})]

    def format_delta(self, sequence_number: bytes, json_text: bytes) -> bytes:
        return _format_delta("response.function_call_arguments.delta", self._location, sequence_number, json_text)

    def list_closing_events(self, text: str, *, is_complete: bool) -> list[tuple[str, Fields]]:
        item = self.build_ended_item(text, is_complete=is_complete)
        return [
            ("response.function_call_arguments.done", {**self._location, "name": self._name, "arguments": text}),
            ("response.output_item.done", {"output_index": self._output_index, "item": item}),
        ]

    def build_ended_item(self, text: str, *, is_complete: bool) -> Fields:
        return self._build_item("completed" if is_complete else "incomplete", text)

    def _build_item(self, status: str, arguments: str) -> Fields:
        return {**self._fields, "name": self._name, "arguments": arguments, "status": status}


def _format_delta(event_type: str, fields: Fields, sequence_number: bytes, json_text: bytes) -> bytes:
    values = event_type.encode(), encode_json({"type": event_type, **fields})[:-1], sequence_number, json_text
    return b'event: %b\ndata: %b,"sequence_number":%b,"delta":%b}\n\n' % values
