"""Delays a streamed response until a worker has tokenized a long prompt, so that an overflow can be an HTTP status."""

from functools import partial

from nobleflow.api.openai.answers import build_early_end_error
from nobleflow.api.routing import Request
from nobleflow.api.sinks import ReaderOpener, RequestSink
from nobleflow.dataplane.readers import TokenFormat, TokenOutput
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream, StreamEnd, StreamInfo, StreamSummary

_MAX_TEMPLATE_TOKENS = 512
"""Beyond the bytes of the encoded request, whose field names cover the template's tokens for each message."""


class _AssignmentSink(RequestSink):
    """Detaches once a worker has the stream, or it has ended. A long prefill precedes the first token."""

    __slots__ = ("info", "stream_end")

    def start(self, info: StreamInfo, output: TokenOutput) -> None:
        self.info = info
        self.stream_end: StreamEnd | None = None
        output.connect(self._receive_event, keepalive=b"", is_chunked=False)
        output.set_format(TokenFormat(template=b"token"))

    def _receive_event(self, event: bytes) -> None:
        if event:
            self._complete_for_successor(self.info.receipt)
        else:
            self._request.context.stream_service.query_stream(self.info.receipt, None, self._receive_summary)

    def end(self, end: StreamEnd) -> None:
        self.stream_end = end
        super().end(end)

    def _receive_summary(self, result: StreamSummary | RequestError, process_id: int) -> None:
        if self._reader is not None and isinstance(result, StreamSummary) and result.assignments and not result.end:
            self._complete_for_successor(self.info.receipt)


async def wait_for_prompt_check(request: Request, new_stream: NewStream, open_reader: ReaderOpener) -> ReaderOpener:
    """Return the call that reads the stream, or raise the error of a prompt that the workers refused."""
    if new_stream.is_background:  # It runs and is charged from its acceptance, so its receipt must not wait.
        return open_reader
    if len(new_stream.generation_request) + _MAX_TEMPLATE_TOKENS < new_stream.context_tokens:
        return open_reader
    sink = _AssignmentSink(request)
    await sink.run_reader(open_reader)
    if sink.stream_end is not None and sink.stream_end.reason == "invalid_prompt":
        raise build_early_end_error(request, sink.info, sink.stream_end)
    return partial(request.context.stream_service.rejoin_stream, sink.info.receipt, new_stream)
