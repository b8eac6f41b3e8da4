"""Responses: the response object and its numbered events, both pure functions of the stream's journal."""

from collections.abc import Sequence

from nobleflow.api.openai.answers import describe_early_end
from nobleflow.api.openai.attributes import decode_attributes
from nobleflow.api.openai.errors import build_error_event
from nobleflow.api.openai.reasoning import Answer, DeltaSplitter
from nobleflow.api.openai.response_items import MESSAGE, REASONING, CallItem, ItemKind, OutputItem
from nobleflow.api.openai.tool_calls import Part, PartKind
from nobleflow.api.responses import KEEPALIVE, encode_json
from nobleflow.api.service_tiers import describe_service_tier
from nobleflow.api.sinks import EventWriter
from nobleflow.dataplane.readers import EVERY_TOKEN, TokenFormat, TokenOutput
from nobleflow.dataplane.templates import NUMBER, TEXT
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.prices import DEFAULT_PRICE
from nobleflow.protocol.reasoning import Phase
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


class ResponseEncoder:
    """Four opening events, then one delta for each token, so the token at offset N has sequence number N + 4.

    With a reasoning format or tools, each item opens when its text begins, and the tokens of a marker have no delta.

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
        self._splitter = DeltaSplitter(info)
        self._item: OutputItem | CallItem | None = None
        self._item_count = self._call_count = 0
        self._has_stopped = False
        response = build_response(info, "in_progress")
        events = self._encode_event("response.created", response=response)
        return events + self._encode_event("response.in_progress", response=response) + self._encode_parts([])

    def configure_output(self, output: TokenOutput, write_events: EventWriter) -> None:
        self._output, self._write_events = output, write_events
        output.hide_stop_strings(self._splitter.stop_strings)
        self._set_format(0)

    def encode_end(self, end: StreamEnd) -> bytes:
        self._count_deltas(self._output.row.next_offset)
        answer = self._splitter.build_answer(self._output.read_text(), end.token_count)
        response = build_ended_response(self._info, answer, end)
        status = _STATUSES[end.reason]
        self._has_stopped = end.reason == "stop"
        events = [
            self._encode_parts(self._splitter.list_final_parts(self._output), is_final=True),
            self._close_last_item(answer),
            # The API has no event type for a cancelled response.
            self._encode_event(f"response.{'incomplete' if status == 'cancelled' else status}", response=response),
        ]
        if end.is_failed:
            # The SDKs yield `response.failed` like any other event, so a consumer of deltas would see a silent end.
            events.append(self._encode_failure(end.reason, describe_early_end(self._info, end)))
        # A client that resumes after the last event must be able to tell this end from a cut connection.
        return b"".join(events) or b": end\n\n"

    def encode_error(self, error: RequestError) -> bytes:
        self._count_deltas(self._output.row.next_offset)
        message = f"{error.message}; resume receipt={self._info.receipt} on any router"
        return self._encode_failure(error.code, message, error.router_urls)

    def _set_format(self, next_offset: int) -> None:
        """The data plane writes one delta of the open item for each token from `next_offset` on."""
        self._number_base = self._sequence_number + 1 - next_offset
        token_format = TokenFormat(
            template=self._item.format_delta(NUMBER, TEXT) if self._item else b"",
            is_per_token=True,
            number_base=self._number_base,
            first_offset=self._starting_after + 1 - self._number_base,
            keeps_text=True,
            intercepted_byte=self._splitter.intercepted_byte,
            intercept=self._write_token,
            marker_token_id=self._splitter.marker_token_id,
        )
        self._output.set_format(token_format)

    def _write_token(self, offset: int, text: str) -> None:
        self._count_deltas(offset)
        events = self._encode_parts(self._splitter.list_token_parts(self._output, offset, text))
        if self._splitter.intercepted_byte == self._output.row.intercepted_byte == EVERY_TOKEN:
            self._number_base = self._sequence_number - offset
        else:
            self._set_format(offset + 1)
        self._write_events(events)

    def _count_deltas(self, next_offset: int) -> None:
        self._sequence_number = self._number_base + next_offset - 1

    def _encode_parts(self, parts: list[Part], *, is_final: bool = False) -> bytes:
        events = b""
        if parts and parts[0][0] is PartKind.REASONING:
            events += self._open_item(REASONING) + self._encode_delta(parts.pop(0)[1])
        if self._splitter.phase is not Phase.CONTENT and not is_final:
            return events
        if self._item and self._item.kind is REASONING:
            answer = self._splitter.build_answer(self._output.read_text(), self._output.row.next_offset)
            is_complete = self._has_stopped or not (is_final and answer.ends_in_reasoning)
            events += self._close_item(answer.reasoning, is_complete=is_complete)
        if self._splitter.parser is None:
            events += self._open_item(MESSAGE)
        return events + b"".join(self._encode_part(kind, text) for kind, text in parts)

    def _encode_part(self, kind: PartKind, text: str) -> bytes:
        if kind is PartKind.CONTENT:
            return self._open_item(MESSAGE) + self._encode_delta(text)
        if kind is PartKind.ARGUMENTS:
            return self._encode_delta(text)
        parser = self._splitter.parser
        assert parser is not None, f"a stream without tools has a part of {kind=}"
        if kind is PartKind.CALL_END:
            return self._close_item(parser.calls[self._call_count - 1].arguments, is_complete=True)
        events = self._close_item(parser.content, is_complete=True) if self._item else b""
        self._call_count += 1
        return events + self._add_item(CallItem(self._info.receipt, self._call_count - 1, text, self._item_count))

    def _open_item(self, kind: ItemKind) -> bytes:
        """An open item is of that kind already."""
        return b"" if self._item else self._add_item(OutputItem(kind, self._info.receipt, self._item_count))

    def _add_item(self, item: OutputItem | CallItem) -> bytes:
        self._item, self._item_count = item, self._item_count + 1
        return b"".join(self._encode_event(name, **fields) for name, fields in item.list_opening_events())

    def _encode_delta(self, text: str) -> bytes:
        assert self._item is not None
        self._sequence_number += 1
        if self._sequence_number <= self._starting_after:
            return b""
        return self._item.format_delta(b"%d" % self._sequence_number, encode_json(text))

    def _close_item(self, text: str, *, is_complete: bool) -> bytes:
        assert self._item is not None
        events, self._item = self._item.list_closing_events(text, is_complete=is_complete), None
        return b"".join(self._encode_event(name, **fields) for name, fields in events)

    def _close_last_item(self, answer: Answer) -> bytes:
        if not answer.calls:
            return self._open_item(MESSAGE) + self._close_item(answer.content, is_complete=self._has_stopped)
        return self._close_item(answer.calls[-1].arguments, is_complete=False) if self._item else b""

    def _encode_event(self, event_type: str, **fields: object) -> bytes:
        self._sequence_number += 1
        if self._sequence_number <= self._starting_after:
            return b""
        return _format_event(event_type, self._sequence_number, fields)

    def _encode_failure(self, code: str, message: str, router_urls: Sequence[str] = ()) -> bytes:
        """Encode the event that makes the SDKs raise. It repeats the last number, which stays a valid cursor."""
        document = build_error_event(code, message, router_urls)
        cursor = max(self._sequence_number, self._starting_after)
        return _format_event("error", cursor, {**document["error"], "type": "error", **document})


def build_response(info: StreamInfo, status: str) -> dict[str, object]:
    """Return the response object of a stream that has not ended. Its output is empty until the end."""
    attributes = decode_attributes(info)
    return {
        "id": info.receipt,
        "object": "response",
        "created_at": info.created_at,
        "model": info.model,
        "status": status,
        "background": info.is_background,
        **describe_service_tier(info),
        "max_output_tokens": info.max_tokens,
        "temperature": attributes.temperature,
        "top_p": attributes.top_p,
        "metadata": attributes.metadata or {},
        "parallel_tool_calls": False,
        "tool_choice": "none",
        "tools": [],
        **(attributes.constraint_fields or {}),
        "output": [],
        "usage": None,
        "error": None,
        "incomplete_details": None,
    }


def build_ended_response(info: StreamInfo, answer: Answer, end: StreamEnd) -> dict[str, object]:
    response = build_response(info, _STATUSES[end.reason])
    response["output"] = _list_ended_items(info.receipt, answer, end)
    response["usage"] = {
        "input_tokens": end.prompt_token_count,
        "input_tokens_details": {"cached_tokens": end.cached_token_count, "cache_write_tokens": 0},
        "output_tokens": end.token_count,
        "output_tokens_details": {"reasoning_tokens": answer.reasoning_token_count},
        "total_tokens": end.prompt_token_count + end.token_count,
        "charged_credits": (info.price or DEFAULT_PRICE).compute_charge(end.token_count),
    }
    if end.is_failed:
        code = "server_error" if end.is_interrupted else "invalid_prompt"
        response["error"] = {"code": code, "message": describe_early_end(info, end)}
    elif end.reason != "stop":
        # The Vercel AI SDK ignores the status, and takes a response without this field for a complete one.
        # Of the reasons that OpenAI's schema allows, only `steered` means that another request ended the answer.
        response["incomplete_details"] = {"reason": "max_output_tokens" if end.reason == "length" else "steered"}
    return response


def _list_ended_items(receipt: str, answer: Answer, end: StreamEnd) -> list[dict[str, object]]:
    """There is always a message or a call."""
    items = []
    if answer.reasoning:
        is_complete = end.reason == "stop" or not answer.ends_in_reasoning
        items.append(OutputItem(REASONING, receipt).build_ended_item(answer.reasoning, is_complete=is_complete))
    if answer.content or not answer.calls:
        is_complete = end.reason == "stop" or bool(answer.calls)
        items.append(OutputItem(MESSAGE, receipt).build_ended_item(answer.content, is_complete=is_complete))
    for index, call in enumerate(answer.calls):
        items.append(CallItem(receipt, index, call.name).build_ended_item(call.arguments, is_complete=call.is_complete))
    return items


def _format_event(event_type: str, sequence_number: int, fields: dict[str, object]) -> bytes:
    data = encode_json({"type": event_type, "sequence_number": sequence_number, **fields})
    return b"event: %b\ndata: %b\n\n" % (event_type.encode(), data)
