"""Chat Completions: the chunks of a streamed answer, and the document of a whole one."""

from nobleflow.api.openai.answers import KEEPALIVE, describe_early_end
from nobleflow.api.responses import build_error_document, encode_json
from nobleflow.dataplane.readers import TokenFormat, TokenOutput
from nobleflow.dataplane.templates import NUMBER, TEXT
from nobleflow.protocol.errors import RequestError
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
        self._chunk_prefix = b"data: " + encode_json(_build_envelope(info, "chat.completion.chunk"))[:-1]
        return self._encode_chunk(0, _format_choices(b'{"role":"assistant","content":""}'))

    def configure_output(self, output: TokenOutput) -> None:
        self._output = output
        output.hide_stop_strings(self._info.stop)
        template = self._format_chunk(NUMBER, _format_content(TEXT))
        output.set_format(
            TokenFormat(template=template, number_base=1, first_offset=self._starting_after, keeps_text=True)
        )

    def encode_end(self, end: StreamEnd) -> bytes:
        held_text = self._output.read_held_text()
        events = self._encode_chunk(end.token_count + 1, _format_content(encode_json(held_text))) if held_text else b""
        if not has_finish_reason(end):
            return events + _encode_error(end.reason, describe_early_end(self._info, end))
        events += self._encode_chunk(end.token_count + 2, _format_choices(b"{}", encode_json(end.reason)))
        if self._includes_usage:
            events += self._encode_chunk(end.token_count + 3, b'"choices":[],"usage":' + encode_json(_build_usage(end)))
        return events + b"data: [DONE]\n\n"

    def encode_error(self, error: RequestError) -> bytes:
        return _encode_error(error.code, f"{error.message}; resume receipt={self._info.receipt} on any router")

    def _encode_chunk(self, sequence_number: int, fields: bytes) -> bytes:
        return self._format_chunk(b"%d" % sequence_number, fields) if sequence_number > self._starting_after else b""

    def _format_chunk(self, sequence_number: bytes, fields: bytes) -> bytes:
        return b'%b,"sequence_number":%b,%b}\n\n' % (self._chunk_prefix, sequence_number, fields)


def _format_content(json_text: bytes) -> bytes:
    return _format_choices(b'{"content":%b}' % json_text)


def _format_choices(delta: bytes, finish_reason: bytes = b"null") -> bytes:
    return b'"choices":[{"index":0,"delta":%b,"finish_reason":%b}]' % (delta, finish_reason)


def has_finish_reason(end: StreamEnd) -> bool:
    """Any other end is reported as an error, because every finish reason would make the answer look complete."""
    return end.reason in ("stop", "length")


def build_completion(info: StreamInfo, text: str, end: StreamEnd) -> dict[str, object]:
    message = {"role": "assistant", "content": text, "refusal": None}
    return {
        **_build_envelope(info, "chat.completion"),
        "choices": [{"index": 0, "message": message, "finish_reason": end.reason, "logprobs": None}],
        "usage": _build_usage(end),
    }


def _build_envelope(info: StreamInfo, object_type: str) -> dict[str, object]:
    return {"id": info.receipt, "object": object_type, "created": info.created_at, "model": info.model}


def _build_usage(end: StreamEnd) -> dict[str, int]:
    return {
        "prompt_tokens": end.prompt_token_count,
        "completion_tokens": end.token_count,
        "total_tokens": end.prompt_token_count + end.token_count,
    }


def _encode_error(code: str, message: str) -> bytes:
    """The SDKs raise for an event whose data has the key `error`."""
    return b"data: %b\n\n" % encode_json(build_error_document(code, message))
