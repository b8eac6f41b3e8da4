"""Chat Completions: the chunks of a streamed answer, and the document of a whole one."""

from collections.abc import Sequence
from typing import Any

from nobleflow.api.openai.answers import describe_early_end
from nobleflow.api.openai.errors import build_error_event
from nobleflow.api.openai.reasoning import Answer, DeltaSplitter
from nobleflow.api.openai.tool_calls import ParsedCall, Part, PartKind, compute_call_id
from nobleflow.api.responses import KEEPALIVE, encode_json
from nobleflow.api.service_tiers import describe_service_tier
from nobleflow.api.sinks import EventWriter
from nobleflow.dataplane.readers import EVERY_TOKEN, TokenFormat, TokenOutput
from nobleflow.dataplane.templates import NUMBER, TEXT
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.prices import DEFAULT_PRICE
from nobleflow.protocol.reasoning import Phase
from nobleflow.protocol.streams import StreamEnd, StreamInfo


class ChatEncoder:
    """One chunk for each run of tokens. Its `sequence_number` is the count of tokens so far, and a resume cursor.

    It must be given the stream from offset 0, because earlier tokens may begin a stop string. It omits the chunks up
    to `starting_after`.
    """

    keepalive = KEEPALIVE

    def __init__(self, *, includes_usage: bool, is_resumable: bool, starting_after: int = -1) -> None:
        self.is_resumable = is_resumable
        self._starting_after = starting_after
        self._includes_usage = includes_usage

    def encode_start(self, info: StreamInfo) -> bytes:
        self._info = info
        self._splitter = DeltaSplitter(info)
        self._call_index = -1
        self._chunk_prefix = b"data: " + encode_json(_build_envelope(info, "chat.completion.chunk"))[:-1]
        return self._encode_chunk(0, _format_choices(b'{"role":"assistant","content":""}'))

    def configure_output(self, output: TokenOutput, write_events: EventWriter) -> None:
        self._output, self._write_events = output, write_events
        output.hide_stop_strings(self._splitter.stop_strings)
        self._set_format()

    def encode_end(self, end: StreamEnd) -> bytes:
        events = self._encode_delta(end.token_count + 1, self._splitter.list_final_parts(self._output))
        if not has_finish_reason(end):
            return events + _encode_error(end.reason, describe_early_end(self._info, end))
        finish_reason = _get_finish_reason(end, self._splitter.parser.calls if self._splitter.parser else ())
        events += self._encode_chunk(end.token_count + 2, _format_choices(b"{}", encode_json(finish_reason)))
        if self._includes_usage:
            usage = _build_usage(
                self._info, self._splitter.build_answer(self._output.read_text(), end.token_count), end
            )
            events += self._encode_chunk(end.token_count + 3, b'"choices":[],"usage":' + encode_json(usage))
        return events + b"data: [DONE]\n\n"

    def encode_error(self, error: RequestError) -> bytes:
        message = f"{error.message}; resume receipt={self._info.receipt} on any router"
        return _encode_error(error.code, message, error.router_urls)

    def _set_format(self) -> None:
        if self._call_index >= 0:
            delta = b'{"tool_calls":[{"index":%d,"function":{"arguments":%b}}]}' % (self._call_index, TEXT)
        else:
            field = b"content" if self._splitter.phase is Phase.CONTENT else b"reasoning_content"
            delta = b'{"%b":%b}' % (field, TEXT)
        token_format = TokenFormat(
            template=self._format_chunk(NUMBER, _format_choices(delta)),
            number_base=1,
            first_offset=self._starting_after,
            keeps_text=True,
            intercepted_byte=self._splitter.intercepted_byte,
            intercept=self._write_token,
            marker_token_id=self._splitter.marker_token_id,
        )
        self._output.set_format(token_format)

    def _write_token(self, offset: int, text: str) -> None:
        parts = self._splitter.list_token_parts(self._output, offset, text)
        events = self._encode_delta(offset + 1, parts)
        if not self._splitter.intercepted_byte == self._output.row.intercepted_byte == EVERY_TOKEN:
            self._set_format()
        self._write_events(events)

    def _encode_delta(self, sequence_number: int, parts: list[Part]) -> bytes:
        delta: dict[str, Any] = {}
        for kind, text in parts:
            if kind is PartKind.NAME:
                self._call_index += 1
                call_id = compute_call_id(self._info.receipt, self._call_index)
                call = {"index": self._call_index, "id": call_id, "type": "function"}
                delta.setdefault("tool_calls", []).append({**call, "function": {"name": text, "arguments": ""}})
            elif kind is PartKind.ARGUMENTS:
                calls = delta.setdefault("tool_calls", [{"index": self._call_index, "function": {}}])
                calls[-1]["function"]["arguments"] = text
            elif kind is not PartKind.CALL_END:
                delta["content" if kind is PartKind.CONTENT else "reasoning_content"] = text
        return self._encode_chunk(sequence_number, _format_choices(encode_json(delta))) if delta else b""

    def _encode_chunk(self, sequence_number: int, fields: bytes) -> bytes:
        return self._format_chunk(b"%d" % sequence_number, fields) if sequence_number > self._starting_after else b""

    def _format_chunk(self, sequence_number: bytes, fields: bytes) -> bytes:
        return b'%b,"sequence_number":%b,%b}\n\n' % (self._chunk_prefix, sequence_number, fields)


def _format_choices(delta: bytes, finish_reason: bytes = b"null") -> bytes:
    return b'"choices":[{"index":0,"delta":%b,"finish_reason":%b}]' % (delta, finish_reason)


def has_finish_reason(end: StreamEnd) -> bool:
    """Any other end is reported as an error, because every finish reason would make the answer look complete."""
    return end.reason in ("stop", "length")


def _get_finish_reason(end: StreamEnd, calls: Sequence[ParsedCall]) -> str:
    return "tool_calls" if end.reason == "stop" and calls and calls[-1].is_complete else end.reason


def build_message(info: StreamInfo, answer: Answer) -> dict[str, object]:
    message: dict[str, object] = {"role": "assistant", "content": answer.content}
    if answer.reasoning:
        message["reasoning_content"] = answer.reasoning
    if answer.calls:
        message["tool_calls"] = answer.list_tool_calls(info.receipt)
    return message


def build_completion(info: StreamInfo, answer: Answer, end: StreamEnd) -> dict[str, object]:
    message = {**build_message(info, answer), "refusal": None}
    if answer.calls and not answer.content:
        message["content"] = None
    finish_reason = _get_finish_reason(end, answer.calls)
    return {
        **_build_envelope(info, "chat.completion"),
        "choices": [{"index": 0, "message": message, "finish_reason": finish_reason, "logprobs": None}],
        "usage": _build_usage(info, answer, end),
    }


def _build_envelope(info: StreamInfo, object_type: str) -> dict[str, object]:
    envelope = {"id": info.receipt, "object": object_type, "created": info.created_at, "model": info.model}
    return {**envelope, **describe_service_tier(info)}


def _build_usage(info: StreamInfo, answer: Answer, end: StreamEnd) -> dict[str, object]:
    usage: dict[str, object] = {
        "prompt_tokens": end.prompt_token_count,
        "prompt_tokens_details": {"cached_tokens": end.cached_token_count},
        "completion_tokens": end.token_count,
        "total_tokens": end.prompt_token_count + end.token_count,
        "charged_credits": (info.price or DEFAULT_PRICE).compute_charge(end.token_count),
    }
    if answer.reasoning_token_count:
        usage["completion_tokens_details"] = {"reasoning_tokens": answer.reasoning_token_count}
    return usage


def _encode_error(code: str, message: str, router_urls: Sequence[str] = ()) -> bytes:
    """The SDKs raise for an event whose data has the key `error`."""
    return b"data: %b\n\n" % encode_json(build_error_event(code, message, router_urls))
