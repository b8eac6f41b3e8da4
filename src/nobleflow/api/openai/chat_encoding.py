"""Chat Completions: the chunks of a streamed answer, and the document of a whole one."""

from nobleflow.api.openai.answers import KEEPALIVE, describe_early_end
from nobleflow.api.openai.stop_filter import StopFilter
from nobleflow.api.responses import build_error_document, encode_json
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd, StreamInfo, TokenRun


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
        self._stop_filter = StopFilter(info.stop)
        self._chunk_prefix = b"data: " + encode_json(_build_envelope(info, "chat.completion.chunk"))[:-1]
        return self._encode_delta(0, b'{"role":"assistant","content":""}')

    def encode_tokens(self, run: TokenRun) -> bytes:
        texts = run.texts
        if (omitted_count := self._starting_after - run.offset) > 0:
            self._stop_filter.filter_text("".join(texts[:omitted_count]))
            texts = texts[omitted_count:]
        return self._encode_content(run.offset + len(run.texts), self._stop_filter.filter_text("".join(texts)))

    def encode_end(self, end: StreamEnd) -> bytes:
        events = self._encode_content(end.token_count + 1, self._stop_filter.release_text())
        if not has_finish_reason(end):
            return events + _encode_error(end.reason, describe_early_end(self._info, end))
        events += self._encode_delta(end.token_count + 2, b"{}", encode_json(end.reason))
        if self._includes_usage:
            events += self._encode_chunk(end.token_count + 3, b'"choices":[],"usage":' + encode_json(_build_usage(end)))
        return events + b"data: [DONE]\n\n"

    def encode_error(self, error: RequestError) -> bytes:
        return _encode_error(error.code, f"{error.message}; resume receipt={self._info.receipt} on any router")

    def _encode_content(self, sequence_number: int, text: str) -> bytes:
        return self._encode_delta(sequence_number, b'{"content":%b}' % encode_json(text)) if text else b""

    def _encode_delta(self, sequence_number: int, delta: bytes, finish_reason: bytes = b"null") -> bytes:
        choices = b'"choices":[{"index":0,"delta":%b,"finish_reason":%b}]' % (delta, finish_reason)
        return self._encode_chunk(sequence_number, choices)

    def _encode_chunk(self, sequence_number: int, fields: bytes) -> bytes:
        if sequence_number <= self._starting_after:
            return b""
        return b'%b,"sequence_number":%d,%b}\n\n' % (self._chunk_prefix, sequence_number, fields)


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
