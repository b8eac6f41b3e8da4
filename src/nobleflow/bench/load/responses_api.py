"""The requests and events of Responses. Its prompts and its token ids are those of chat_api.py."""

import msgspec
from bench_fastpath import TokenLog
from msgspec import Struct

from nobleflow.bench.load import chat_api
from nobleflow.bench.load.events import Accepted, End, ErrorDetail, Event, Failure, Tokens
from nobleflow.bench.load.prompts import PromptMessage
from nobleflow.protocol.simulated_model import WORD_TEXTS

CREATE_PATH = "/v1/responses"

_FIRST_DELTA_NUMBER = 4
_END_REASONS = {"completed": "stop", "incomplete": "length", "cancelled": "cancelled"}
"""By the response's status. An error event follows `failed`, and has the reason."""


class _Usage(Struct):
    output_tokens: int


class _Response(Struct):
    id: str
    status: str
    usage: _Usage | None


class _Event(Struct):
    sequence_number: int = 0
    delta: str | None = None
    response: _Response | None = None
    error: ErrorDetail | None = None


def draw_prompt(messages: list[PromptMessage]) -> tuple[dict[str, object], int]:
    """Return the prompt's fields of a request body, and its digest."""
    chat_fields, digest = chat_api.draw_prompt(messages)
    return {"input": chat_fields["messages"], "stream": True}, digest


class ResponsesDecoder:
    """The EventDecoder of one response."""

    def __init__(self, log: TokenLog) -> None:
        self._log = log

    def __call__(self, name: bytes, event_id: bytes | None, data: bytes) -> Event | None:
        event = msgspec.json.decode(data, type=_Event)
        if event.error is not None:
            failure = Failure(event.error.code, event.error.router_urls)
            return chat_api.decode_error(failure, self._log) if name == b"error" else failure
        if name == b"response.output_text.delta":
            head, key, _ = data.decode().partition('"sequence_number":')
            self._log.chat_head = f"event: {name.decode()}\ndata: {head}{key}"
            return Tokens(event.sequence_number - _FIRST_DELTA_NUMBER, [WORD_TEXTS.index(event.delta or "")])
        if (response := event.response) is None:
            return None
        if name == b"response.created":
            return Accepted(response.id)
        if response.usage is not None and response.status in _END_REASONS:
            return End("done", _END_REASONS[response.status], response.usage.output_tokens)
        return None
