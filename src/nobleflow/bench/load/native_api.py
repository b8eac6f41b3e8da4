"""The requests and events of the native API."""

from array import array

import msgspec
from bench_fastpath import encode_json_array
from msgspec import Struct

from nobleflow.bench.history import compute_prompt_digest
from nobleflow.bench.load.constraints import DELIMITER_TEXTS
from nobleflow.bench.load.events import Accepted, End, ErrorDocument, Event, Failure, Tokens
from nobleflow.bench.load.prompts import PromptMessage
from nobleflow.protocol.simulated_model import WORD_TEXTS, WORD_TOKEN_COUNT


class _Tokens(Struct, gc=False):
    offset: int
    token_ids: list[int]
    texts: list[str]


class _Accepted(Struct):
    receipt: str


class _Done(Struct):
    token_count: int
    reason: str


CREATE_PATH = "/v1/streams"


def draw_prompt(messages: list[PromptMessage]) -> tuple[dict[str, object], int]:
    """Return the prompt's fields of a request body, and its digest."""
    token_ids = b"".join([message.draw_token_ids() for message in messages])
    return {"prompt_token_ids": msgspec.Raw(encode_json_array(token_ids))}, compute_prompt_digest(array("I", token_ids))


def build_resume_request(api_key: str, receipt: str, next_offset: int) -> bytes:
    target = f"/v1/streams/{receipt}" + (f"?after={next_offset - 1}" if next_offset else "")
    return f"GET {target} HTTP/1.1\r\nHost: nobleflow\r\nAuthorization: Bearer {api_key}\r\n\r\n".encode()


def decode_event(name: bytes, event_id: bytes | None, data: bytes) -> Event:
    match name:
        case b"tokens":
            return _decode_tokens(event_id, data)
        case b"accepted":
            return Accepted(msgspec.json.decode(data, type=_Accepted).receipt)
        case b"done":
            done = msgspec.json.decode(data, type=_Done)
            return End("done", done.reason, done.token_count)
        case b"interrupted":
            interruption = msgspec.json.decode(data, type=ErrorDocument)
            return End("interrupted", interruption.error.code, interruption.token_count)
        case b"error":
            error = msgspec.json.decode(data, type=ErrorDocument).error
            return Failure(error.code, error.router_urls)
    raise ValueError(f"unknown event {name[:40]!r}")


def _decode_tokens(event_id: bytes | None, data: bytes) -> Tokens:
    tokens = msgspec.json.decode(data, type=_Tokens)
    token_count = len(tokens.token_ids)
    if not 0 < token_count == len(tokens.texts) or int(event_id or b"") != tokens.offset + token_count - 1:
        raise ValueError(f"event id={event_id!r} has offset={tokens.offset}, {token_count=}, {tokens.texts=}")
    for token_id, text in zip(tokens.token_ids, tokens.texts, strict=True):
        is_word = 0 <= token_id < WORD_TOKEN_COUNT
        if text != (WORD_TEXTS[token_id % len(WORD_TEXTS)] if is_word else DELIMITER_TEXTS.get(token_id)):
            raise ValueError(f"{token_id=} is not the word {text[:40]!r}")
    return Tokens(tokens.offset, tokens.token_ids)
