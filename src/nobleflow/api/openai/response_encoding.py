"""Responses: the response object and its numbered events, both pure functions of the stream's journal."""

import msgspec

from nobleflow.api.openai.answers import KEEPALIVE, describe_early_end
from nobleflow.api.responses import build_error_document, encode_json
from nobleflow.dataplane.readers import TokenFormat, TokenOutput
from nobleflow.dataplane.templates import NUMBER, TEXT
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd, StreamInfo

_STATUSES = {
    "stop": "completed",
    "length": "incomplete",
    "invalid_prompt": "failed",
    "cancelled": "cancelled",
    "abandoned": "cancelled",
    "no_replacement": "failed",
    "journal_lost": "failed",
}


class ResponseAttributes(msgspec.Struct, omit_defaults=True):
    """The request's fields that the response object repeats. They are journaled as the stream's attributes."""

    temperature: float | None = None
    top_p: float | None = None
    metadata: dict[str, str] | None = None


class ResponseEncoder:
    """Four opening events, then one delta for each token, so the token at offset N has sequence number N + 4.

    It must be given the stream from offset 0, because the closing events repeat the whole text. It omits the events
    up to `starting_after`.
    """

    keepalive = KEEPALIVE

    def __init__(self, *, is_resumable: bool, starting_after: int = -1) -> None:
        self.is_resumable = is_resumable
        self._starting_after = starting_after
        self._sequence_number = -1

    def encode_start(self, info: StreamInfo) -> bytes:
        self._info = info
        self._part_location = {"item_id": _build_item_id(info), "output_index": 0, "content_index": 0}
        self._delta_format = (
            b'event: response.output_text.delta\ndata: {"type":"response.output_text.delta","logprobs":[],'
            + encode_json(self._part_location)[1:-1]
            + b',"sequence_number":%b,"delta":%b}\n\n'
        )
        response = build_response(info, "in_progress")
        return b"".join(
            [
                self._encode_event("response.created", response=response),
                self._encode_event("response.in_progress", response=response),
                self._encode_event("response.output_item.added", output_index=0, item=_build_item(info, "in_progress")),
                self._encode_event("response.content_part.added", **self._part_location, part=_build_part("")),
            ]
        )

    def configure_output(self, output: TokenOutput) -> None:
        self._output, self._first_delta_number = output, self._sequence_number + 1
        output.hide_stop_strings(self._info.stop)
        token_format = TokenFormat(
            template=self._delta_format % (NUMBER, TEXT),
            is_per_token=True,
            number_base=self._first_delta_number,
            first_offset=self._starting_after + 1 - self._first_delta_number,
            keeps_text=True,
        )
        output.set_format(token_format)

    def encode_end(self, end: StreamEnd) -> bytes:
        self._count_deltas()
        events = []
        if held_text := self._output.read_held_text():
            self._sequence_number += 1
            if self._sequence_number > self._starting_after:
                events.append(self._delta_format % (b"%d" % self._sequence_number, encode_json(held_text)))
        text = self._output.read_text()
        response = build_ended_response(self._info, text, end)
        status = _STATUSES[end.reason]
        events += [
            self._encode_event("response.output_text.done", **self._part_location, text=text, logprobs=[]),
            self._encode_event("response.content_part.done", **self._part_location, part=_build_part(text)),
            self._encode_event(
                "response.output_item.done", output_index=0, item=_build_ended_item(self._info, text, end)
            ),
            # The API has no event type for a cancelled response.
            self._encode_event(f"response.{'incomplete' if status == 'cancelled' else status}", response=response),
        ]
        if end.is_failed:
            # The SDKs yield `response.failed` like any other event, so a consumer of deltas would see a silent end.
            events.append(self._encode_failure(end.reason, describe_early_end(self._info, end)))
        return b"".join(events)

    def encode_error(self, error: RequestError) -> bytes:
        self._count_deltas()
        return self._encode_failure(error.code, f"{error.message}; resume receipt={self._info.receipt} on any router")

    def _count_deltas(self) -> None:
        self._sequence_number = self._first_delta_number + self._output.row.next_offset - 1

    def _encode_event(self, event_type: str, **fields: object) -> bytes:
        self._sequence_number += 1
        if self._sequence_number <= self._starting_after:
            return b""
        return _format_event(event_type, self._sequence_number, fields)

    def _encode_failure(self, code: str, message: str) -> bytes:
        """Encode the event that makes the SDKs raise. It repeats the last number, which stays a valid cursor."""
        document = build_error_document(code, message)
        cursor = max(self._sequence_number, self._starting_after)
        return _format_event("error", cursor, {**document["error"], "param": None, **document})


def build_response(info: StreamInfo, status: str) -> dict[str, object]:
    """Return the response object of a stream that has not ended. Its output is empty until the end."""
    attributes = msgspec.msgpack.decode(info.attributes or b"\x80", type=ResponseAttributes)
    return {
        "id": info.receipt,
        "object": "response",
        "created_at": info.created_at,
        "model": info.model,
        "status": status,
        "background": info.is_background,
        "max_output_tokens": info.max_tokens,
        "temperature": attributes.temperature,
        "top_p": attributes.top_p,
        "metadata": attributes.metadata or {},
        "parallel_tool_calls": False,
        "tool_choice": "none",
        "tools": [],
        "output": [],
        "usage": None,
        "error": None,
        "incomplete_details": None,
    }


def build_ended_response(info: StreamInfo, text: str, end: StreamEnd) -> dict[str, object]:
    response = build_response(info, _STATUSES[end.reason])
    response["output"] = [_build_ended_item(info, text, end)]
    response["usage"] = {
        "input_tokens": end.prompt_token_count,
        "input_tokens_details": {"cached_tokens": 0, "cache_write_tokens": 0},
        "output_tokens": end.token_count,
        "output_tokens_details": {"reasoning_tokens": 0},
        "total_tokens": end.prompt_token_count + end.token_count,
    }
    if end.is_failed:
        code = "server_error" if end.is_interrupted else "invalid_prompt"
        response["error"] = {"code": code, "message": describe_early_end(info, end)}
    elif end.reason == "length":
        response["incomplete_details"] = {"reason": "max_output_tokens"}
    return response


def _format_event(event_type: str, sequence_number: int, fields: dict[str, object]) -> bytes:
    data = encode_json({"type": event_type, "sequence_number": sequence_number, **fields})
    return b"event: %b\ndata: %b\n\n" % (event_type.encode(), data)


def _build_item_id(info: StreamInfo) -> str:
    return "msg_" + info.receipt.removeprefix("nf_")


def _build_item(info: StreamInfo, status: str) -> dict[str, object]:
    return {"id": _build_item_id(info), "type": "message", "role": "assistant", "status": status, "content": []}


def _build_ended_item(info: StreamInfo, text: str, end: StreamEnd) -> dict[str, object]:
    return {**_build_item(info, "completed" if end.reason == "stop" else "incomplete"), "content": [_build_part(text)]}


def _build_part(text: str) -> dict[str, object]:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}
