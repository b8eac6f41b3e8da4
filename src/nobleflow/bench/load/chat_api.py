"""The requests and chunks of Chat Completions.

Chunks carry no token ids. Each token of the simulated model is one word, so a client recovers the lowest id that spells
it, and in these runs every history records that id.
"""

import re
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from bench_fastpath import TokenLog, draw_token_ids
from msgspec import Struct
from numpy.typing import NDArray

from nobleflow.bench.history import compute_prompt_digest
from nobleflow.bench.load.events import Accepted, End, ErrorDetail, Event, Failure, Tokens
from nobleflow.bench.load.prompts import PromptMessage
from nobleflow.protocol.generation import ChatMessage
from nobleflow.protocol.simulated_model import WORD_TEXTS

CREATE_PATH = "/v1/chat/completions"
TOKEN_DTYPE = np.dtype("<u4")
"""A token of a system or user message is four letters, as routers estimate."""

_LOWEST_IDS_BY_TEXT = {text: WORD_TEXTS.index(text) for text in WORD_TEXTS}
_LOWEST_IDS = np.array([_LOWEST_IDS_BY_TEXT[text] for text in WORD_TEXTS])
_split_words = re.compile(r"(?s).[^ ,;]*").findall


class _Delta(Struct):
    role: str | None = None
    content: str = ""


class _Choice(Struct):
    delta: _Delta
    finish_reason: str | None


class _Usage(Struct):
    completion_tokens: int


class _Chunk(Struct):
    id: str = ""
    sequence_number: int = 0
    choices: list[_Choice] = []
    usage: _Usage | None = None
    error: ErrorDetail | None = None


def draw_prompt(messages: list[PromptMessage]) -> tuple[dict[str, object], int]:
    """Return the prompt's fields of a request body, and its digest."""
    chat_messages = [ChatMessage(message.role, _draw_content(message)) for message in messages]
    fields = {"messages": chat_messages, "stream": True, "stream_options": {"include_usage": True}}
    return fields, compute_prompt_digest(tokenize_prompt(chat_messages))


def _draw_content(message: PromptMessage) -> str:
    if message.role == "assistant":
        word_indexes = np.frombuffer(message.draw_token_ids(), np.uint32) % len(WORD_TEXTS)
        return "".join([WORD_TEXTS[index] for index in word_indexes.tolist()])
    letter_count = TOKEN_DTYPE.itemsize * message.token_count
    letter_indexes = np.frombuffer(draw_token_ids(message.seed, letter_count, 26), np.uint32)
    return (letter_indexes + ord("a")).astype("u1").tobytes().decode()


def tokenize_prompt(messages: Iterable[ChatMessage]) -> NDArray[np.uint32]:
    return np.concatenate(
        [
            np.array([_LOWEST_IDS_BY_TEXT[word] for word in _split_words(message.content)], TOKEN_DTYPE)
            if message.role == "assistant"
            else np.frombuffer(message.content.encode(), TOKEN_DTYPE)
            for message in messages
        ]
    )


def retokenize_answer(token_ids: Sequence[int]) -> list[int]:
    """Return what `tokenize_prompt` makes of the text of these tokens."""
    lowest_ids: list[int] = get_lowest_ids(np.asarray(token_ids, np.uint32)).tolist()
    return lowest_ids


def get_lowest_ids(token_ids: NDArray[np.uint32]) -> NDArray[np.int64]:
    return _LOWEST_IDS[token_ids % len(WORD_TEXTS)]


class ChatDecoder:
    """The EventDecoder of one response."""

    def __init__(self, log: TokenLog) -> None:
        self._log = log
        self._finish_reason: str | None = None
        self._token_count: int | None = None

    def __call__(self, name: bytes, event_id: bytes | None, data: bytes) -> Event | None:
        if data == b"[DONE]":
            if self._finish_reason is None or self._token_count is None:
                raise ValueError(f"[DONE] follows finish_reason={self._finish_reason} and usage={self._token_count}")
            return End("done", self._finish_reason, self._token_count)
        chunk = msgspec.json.decode(data, type=_Chunk)
        if chunk.error is not None:
            failure = Failure(chunk.error.code, chunk.error.router_urls)
            return decode_error(failure, self._log) if name == b"message" else failure
        if chunk.usage is not None:
            self._token_count = chunk.usage.completion_tokens
            return None
        [choice] = chunk.choices
        self._finish_reason = choice.finish_reason
        if choice.delta.role:
            head, key, _ = data.decode().partition('"sequence_number":')
            self._log.chat_head = f"data: {head}{key}"
            return Accepted(chunk.id)
        token_ids = [WORD_TEXTS.index(word) for word in _split_words(choice.delta.content)]
        return Tokens(chunk.sequence_number - len(token_ids), token_ids) if token_ids else None


def decode_error(failure: Failure, log: TokenLog) -> End | Failure:
    """An end without a finish reason has no usage either, so its count is that of the received tokens."""
    if (code := failure.code) in ("cancelled", "abandoned", "invalid_prompt"):
        return End("done", code, log.next_offset)
    if code in ("no_replacement", "journal_lost"):
        return End("interrupted", code, log.next_offset)
    return failure
