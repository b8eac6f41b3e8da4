"""Chat Completions: the chunks of a streamed answer, and the document of a whole one."""

from nobleflow.api.openai.answers import KEEPALIVE, describe_early_end
from nobleflow.api.openai.stop_filter import StopFilter
from nobleflow.api.responses import build_error_document, encode_json
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamEnd, StreamInfo, TokenRun


class ChatEncoder:
    """One chunk for each run of tokens. Chunks have no numbers, so their boundaries may depend on batching."""

    keepalive = KEEPALIVE
    is_resumable = False

    def __init__(self, *, includes_usage: bool) -> None:
        self._includes_usage = includes_usage

    def encode_start(self, info: StreamInfo) -> bytes:
        self._info = info
        self._stop_filter = StopFilter(info.stop)
        self._chunk_prefix = b"data: " + encode_json(_build_envelope(info, "chat.completion.chunk"))[:-1]
        return self._encode_chunk(b'{"role":"assistant","content":""}', b"null")

    def encode_tokens(self, run: TokenRun) -> bytes:
        return self._encode_content(self._stop_filter.filter_text("".join(run.texts)))

    def encode_end(self, end: StreamEnd) -> bytes:
        events = self._encode_content(self._stop_filter.release_text())
        if not has_finish_reason(end):
            return events + _encode_error(end.reason, describe_early_end(self._info, end))
        events += self._encode_chunk(b"{}", encode_json(end.reason))
        if self._includes_usage:
            events += b'%b,"choices":[],"usage":%b}\n\n' % (self._chunk_prefix, encode_json(_build_usage(end)))
        return events + b"data: [DONE]\n\n"

    def encode_error(self, error: RequestError) -> bytes:
        return _encode_error(error.code, f"{error.message}; resume receipt={self._info.receipt} on any router")

    def _encode_content(self, text: str) -> bytes:
        return self._encode_chunk(b'{"content":%b}' % encode_json(text), b"null") if text else b""

    def _encode_chunk(self, delta: bytes, finish_reason: bytes) -> bytes:
        return b'%b,"choices":[{"index":0,"delta":%b,"finish_reason":%b}]}\n\n' % (
            self._chunk_prefix,
            delta,
            finish_reason,
        )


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
