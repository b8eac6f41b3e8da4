"""What both encodings share: the whole text of a non-streaming request, and the errors of an unfinished answer."""

from collections.abc import Callable

from nobleflow.api.openai.errors import OpenAiError, convert_refusal
from nobleflow.api.openai.reasoning import Answer, TokenSplitter
from nobleflow.api.responses import INTERRUPTION_MESSAGES
from nobleflow.api.routing import Request
from nobleflow.api.sinks import ReaderOpener, RequestSink, build_reader_opener
from nobleflow.api.validation import ContextLengthError
from nobleflow.dataplane.readers import TokenFormat, TokenOutput
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream, StreamEnd, StreamInfo
from nobleflow.streams.interface import ReaderControl


class AnswerSink(RequestSink):
    """Collects a whole answer. Until that is complete, only the end of input or TCP keepalives show a disconnect."""

    __slots__ = ("_ended_reader", "_output", "_splitter", "answer", "info", "stream_end")

    async def run_reader(self, open_reader: ReaderOpener) -> None:
        self._ended_reader: ReaderControl | None = None
        try:
            await super().run_reader(open_reader)
        finally:
            reader, self._ended_reader = self._ended_reader, None
            # The client has left between END and the response. If it has only half-closed, it could still read.
            if is_refunded := reader is not None and not self.is_connected() and reader.refund_missed_answer():
                self._request.connection.reset()
        if is_refunded:
            raise ConnectionResetError("the client disconnected before its answer was written")

    def start(self, info: StreamInfo, output: TokenOutput) -> None:
        self.info, self._output = info, output
        self._splitter = TokenSplitter(info)
        output.hide_stop_strings(self._splitter.stop_strings)
        self._set_format()

    def verify_client(self, callback: Callable[[], None]) -> None:
        self._start_verification(callback)

    def end(self, end: StreamEnd) -> None:
        self.stream_end, self._ended_reader = end, self._reader
        # An answer that ends early is discarded, and not charged.
        text = self._output.read_text() if end.token_count else ""
        self.answer = self._splitter.build_answer(text, end.token_count)
        super().end(end)

    def _set_format(self) -> None:
        token_format = TokenFormat(
            keeps_text=True,
            intercepted_byte=self._splitter.intercepted_byte,
            intercept=self._receive_token,
            marker_token_id=self._splitter.marker_token_id,
        )
        self._output.set_format(token_format)

    def _receive_token(self, offset: int, text: str) -> None:
        self._splitter.split_token(offset, text)
        self._set_format()


async def wait_for_answer(request: Request, new_stream: NewStream, open_reader: ReaderOpener) -> AnswerSink:
    """Return the sink of a non-streaming request once its stream has ended."""
    answer = AnswerSink(request)
    await answer.run_reader(open_reader)
    end = answer.stream_end
    # The stream's leader took the caller for gone, and a repeat starts anew.
    is_caller_lost = end.reason in ("cancelled", "abandoned") and not end.is_requested
    if new_stream.cancels_on_close and is_caller_lost and not end.token_count:
        raise RequestError("unavailable", "this router lost contact with the stream, which is not charged")
    request.receipt = answer.info.receipt
    return answer


async def read_answer(request: Request, info: StreamInfo) -> Answer:
    """The stream must have ended, and this request must have ruled out its deletion, as `query_stream` does."""
    sink = AnswerSink(request)
    await sink.run_reader(build_reader_opener(request, info.receipt, info.wallet_id, checks_deletion=False))
    return sink.answer


def describe_early_end(info: StreamInfo, end: StreamEnd) -> str:
    cause = INTERRUPTION_MESSAGES.get(end.reason, f"the answer was {end.reason}")
    if end.reason == "invalid_prompt":
        cause = (
            f"the prompt, of prompt_token_count={end.prompt_token_count}, does not fit the model's context_tokens, "
            "vocabulary or chat template, or a schema is too complex to follow"
        )
    refund = ", refunded within the wallet's budget" if end.reason == "invalid_prompt" and end.token_count else ""
    return f"{cause}; receipt={info.receipt} is charged for token_count={end.token_count}{refund}"


def build_early_end_error(request: Request, info: StreamInfo, end: StreamEnd) -> OpenAiError:
    """Return an error that the SDKs do not retry, because the cause is not a router's."""
    request.receipt = info.receipt
    context_tokens = next((model.context_tokens for model in request.context.models if model.name == info.model), 0)
    if end.reason == "invalid_prompt" and end.prompt_token_count >= context_tokens > 0:
        message = f"the prompt has at least {end.prompt_token_count} tokens; receipt={info.receipt} is not charged"
        return convert_refusal(ContextLengthError("too_large", message, context_tokens))
    status = 502 if end.is_interrupted else 400 if end.is_failed else 409
    return OpenAiError(status, end.reason, describe_early_end(info, end))
