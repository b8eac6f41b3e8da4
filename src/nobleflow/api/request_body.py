"""Reads and decodes a JSON request body, within the limits on its size, its time and all bodies in flight."""

import codecs
import re
from functools import partial
from typing import Protocol, TypeVar

import msgspec
import numpy as np

from nobleflow.api.body_limiter import SMALL_BODY_BYTES
from nobleflow.api.http.chunk_parser import check_body_size
from nobleflow.api.routing import Request
from nobleflow.protocol.errors import RequestError

BodyT_co = TypeVar("BodyT_co", covariant=True)

MAX_JSON_DEPTH = 256

_NON_STRUCTURAL_BYTES = bytes(set(range(256)) - set(b'"[]{}'))
_ERROR_PATH_PATTERN = re.compile(r" - at `\$\.([\w.\[\]]{1,80})`$", re.ASCII)
_ERROR_FIELD_PATTERN = re.compile(r"field `(\w{1,80})`$", re.ASCII)


class BodyDecoder(Protocol[BodyT_co]):
    def decode(self, body: bytes, /) -> BodyT_co: ...


async def read_json_body(
    request: Request, wallet_id: str, decoder: BodyDecoder[BodyT_co], *, admits_small_body: bool = False
) -> BodyT_co:
    """`admits_small_body`: one that has arrived whole, and so needs no memory, is read although the limiter is full."""
    context, head = request.context, request.head
    body_bytes = context.max_request_bytes if head.content_length is None else head.content_length
    check_body_size(body_bytes, context.max_request_bytes)
    if head.headers.get("content-encoding", "identity") != "identity":
        raise RequestError("invalid", "the body must not have a Content-Encoding")
    if (body := request.connection.take_buffered_body(SMALL_BODY_BYTES)) is not None:
        if not admits_small_body:
            context.body_limiter.check_capacity(wallet_id, body_bytes)
        return _decode_json(request, decoder, body)
    with context.body_limiter.reserve_bytes(wallet_id, body_bytes), request.deadline.suspend_timeout():
        body = await request.connection.read_body(context.max_request_bytes)
        return await context.body_limiter.decode_body(wallet_id, partial(_decode_json, request, decoder), body)


def _decode_json(request: Request, decoder: BodyDecoder[BodyT_co], body: bytes) -> BodyT_co:
    """The decoder's own limit on nesting is the interpreter's, which depends on its version and its stack size."""
    request.body_bytes = len(body)
    if body.startswith(codecs.BOM_UTF8):
        raise RequestError("invalid", "the body must be UTF-8 without a byte order mark")
    # Unlike `count`, `replace` searches with memchr.
    bracket_count = len(body) - len(body.replace(b"[", b"", MAX_JSON_DEPTH + 1).replace(b"{", b"", MAX_JSON_DEPTH + 1))
    if bracket_count > MAX_JSON_DEPTH and (depth := _measure_depth(body)) > MAX_JSON_DEPTH:
        raise RequestError("invalid", f"invalid request body: the nesting {depth=} exceeds {MAX_JSON_DEPTH}")
    try:
        return decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RequestError("invalid", f"invalid request body: {error}", _find_parameter(str(error))) from None


def _measure_depth(body: bytes) -> int:
    unescaped_body = body.replace(b"\\\\", b"").replace(b'\\"', b"")
    symbols = np.frombuffer(unescaped_body.translate(bytes.maketrans(b"{}", b"[]"), _NON_STRUCTURAL_BYTES), np.uint8)
    symbols = symbols[~np.logical_xor.accumulate(symbols == ord('"'))]
    steps = (symbols == ord("[")).astype(np.int8) - (symbols == ord("]"))
    return int(steps.cumsum(dtype=np.int32).max(initial=0))


def _find_parameter(validation_message: str) -> str | None:
    match = _ERROR_PATH_PATTERN.search(validation_message) or _ERROR_FIELD_PATTERN.search(validation_message)
    return match[1] if match else None
