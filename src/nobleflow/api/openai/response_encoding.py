"""Responses: the response object and its numbered events, both pure functions of the stream's journal."""

import msgspec

from nobleflow.api.openai.answers import KEEPALIVE, describe_early_end
from nobleflow.api.openai.stop_filter import StopFilter
from nobleflow.api.responses import build_error_document, encode_json
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd, StreamInfo, TokenRun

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
        self._texts: list[str] = []

    def encode_start(self, info: StreamInfo) -> bytes:
        self._info = info
        self._stop_filter = StopFilter(info.stop)
        self._part_location = {"item_id": _build_item_id(info), "output_index": 0, "content_index": 0}
        self._delta_format = (
            b'event: response.output_text.delta\ndata: {"type":"response.output_text.delta","logprobs":[],'
            + encode_json(self._part_location)[1:-1]
            + b',"sequence_number":%d,"delta":%b}\n\n'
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

    def encode_tokens(self, run: TokenRun) -> bytes:
        return self._encode_deltas(
            list(map(self._stop_filter.filter_text, run.texts)) if self._info.stop else run.texts
        )

    def encode_end(self, end: StreamEnd) -> bytes:
        held_text = self._stop_filter.release_text()
        events = [self._encode_deltas([held_text] if held_text else [])]
        text = "".join(self._texts)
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
        return self._encode_failure(error.code, f"{error.message}; resume receipt={self._info.receipt} on any router")

    def _encode_deltas(self, texts: list[str]) -> bytes:
        first_number = self._sequence_number + 1
        self._sequence_number += len(texts)
        self._texts.append("".join(texts))
        return b"".join(
            [
                self._delta_format % (number, encode_json(text))
                for number, text in enumerate(texts, first_number)
                if number > self._starting_after
            ]
        )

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
