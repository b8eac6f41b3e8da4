"""Parsing and validation of requests, shared by all encodings. Nothing is reserved before it has passed."""

import asyncio
import codecs
import hashlib
import re
from typing import Annotated, Protocol, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta, Raw, Struct

from nobleflow.api.context import CONTEXT_KEY, ApiContext
from nobleflow.dataplane.prompts import pack_token_ids
from nobleflow.protocol.credentials import ApiKey
from nobleflow.protocol.errors import ErrorCode, RequestError
from nobleflow.protocol.generation import MAX_ANSWER_TOKENS, ChatMessage, GenerationRequest, ModelConfig, TokenId
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.vocabulary import MAX_TOKEN_BYTES

BodyT_co = TypeVar("BodyT_co", covariant=True)

MAX_MESSAGE_COUNT = 4096
MAX_BODY_CHUNKS = 2048
"""Each chunk of the chunked transfer encoding costs several Python calls, whatever its size."""

TokenLimit = Annotated[int, Meta(ge=1, le=MAX_ANSWER_TOKENS)]
StopString = Annotated[str, Meta(min_length=1, max_length=128)]
StopStrings = StopString | Annotated[list[StopString], Meta(max_length=4)]
Penalty = Annotated[float, Meta(ge=-2, le=2)]
JsonTokenIds = Annotated[Raw, Meta(extra_json_schema={**msgspec.json.schema(list[TokenId] | None), "default": None})]
"""Not decoded: `pack_token_ids` validates it."""
NO_TOKEN_IDS = Raw(b"null")

_BYTES_PER_TOKEN_ESTIMATE = 4
_TEMPLATE_TOKENS_PER_MESSAGE = 4
_IDEMPOTENCY_KEY_PATTERN = re.compile(r"[ -~]{1,255}")
_OFFSET_PATTERN = re.compile(r"-1|[0-9]{1,9}")
_ERROR_PATH_PATTERN = re.compile(r" - at `\$\.([\w.\[\]]{1,80})`$", re.ASCII)
_ERROR_FIELD_PATTERN = re.compile(r"field `(\w{1,80})`$", re.ASCII)

_encode_msgpack = msgspec.msgpack.Encoder().encode


class BodyDecoder(Protocol[BodyT_co]):
    def decode(self, body: bytes, /) -> BodyT_co: ...


class UnknownModelError(RequestError):
    pass


class ContextLengthError(RequestError):
    def __init__(self, code: ErrorCode, message: str, context_tokens: int) -> None:
        super().__init__(code, message, "messages")
        self.context_tokens = context_tokens


class GenerationOptions(Struct, kw_only=True, forbid_unknown_fields=True):
    """The fields that all encodings share. An unknown field is an error, because a mistyped limit costs money."""

    model: str
    ignore_eos: bool = False
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    top_k: Annotated[int, Meta(ge=0, lt=1 << 31)] | None = None
    min_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    seed: Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)] | None = None
    frequency_penalty: Penalty | None = None
    presence_penalty: Penalty | None = None
    repetition_penalty: Annotated[float, Meta(gt=0, le=10)] | None = None
    stop: StopStrings | None = None


async def read_json_body(request: web.Request, wallet_id: str, decoder: BodyDecoder[BodyT_co]) -> BodyT_co:
    context = request.app[CONTEXT_KEY]
    body_bytes = context.max_request_bytes if request.content_length is None else request.content_length
    if body_bytes > context.max_request_bytes:
        raise _build_body_size_error(context)
    with context.body_limiter.reserve_bytes(wallet_id, body_bytes):
        body = await _read_body(request)
        if body.startswith(codecs.BOM_UTF8):
            raise RequestError("invalid", "the body must be UTF-8 without a byte order mark")
        try:
            return await context.body_limiter.decode_body(wallet_id, decoder.decode, body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise RequestError("invalid", f"invalid request body: {error}", _find_parameter(str(error))) from None
        except RecursionError:
            raise RequestError("invalid", "invalid request body: JSON is nested too deeply") from None


def parse_offset(name: str, value: str) -> int:
    """Parse a cursor. -1 means that nothing has been received."""
    if not _OFFSET_PATTERN.fullmatch(value):
        raise RequestError("invalid", f"{name}={value[:40]!r} must be an integer from -1 to 999999999")
    return int(value)


def get_idempotency_key(request: web.Request) -> str | None:
    key = request.headers.get("Idempotency-Key")
    if key is not None and not _IDEMPOTENCY_KEY_PATTERN.fullmatch(key):
        raise RequestError("invalid", "Idempotency-Key must be 1 to 255 printable ASCII characters")
    return key


def get_model(context: ApiContext, name: str) -> ModelConfig:
    for model in context.models:
        if model.name == name:
            return model
    names = [model.name for model in context.models]
    raise UnknownModelError("invalid", f"model={name[:80]!r} does not exist; it must be one of {names}", "model")


def build_new_stream(
    context: ApiContext,
    api_key: ApiKey,
    options: GenerationOptions,
    *,
    messages: list[ChatMessage] | None,
    prompt_token_ids: JsonTokenIds = NO_TOKEN_IDS,
    max_tokens: int | None,
    is_background: bool = False,
    idempotency_key: str | None,
    attributes: bytes = b"",
) -> NewStream:
    model = get_model(context, options.model)
    packed_token_ids, token_id_count = _pack_prompt_token_ids(prompt_token_ids)
    min_prompt_tokens, prompt_token_estimate = _count_prompt_tokens(messages, token_id_count)
    token_limit = _choose_max_tokens(model, min_prompt_tokens, max_tokens)
    stop = (options.stop,) if isinstance(options.stop, str) else tuple(options.stop or ())
    generation_request = _encode_msgpack(
        GenerationRequest(
            messages=messages,
            prompt_token_ids=packed_token_ids,  # type: ignore[arg-type]  # It encodes as the list would.
            ignore_eos=options.ignore_eos,
            temperature=options.temperature,
            top_p=options.top_p,
            top_k=options.top_k,
            seed=options.seed,
            frequency_penalty=options.frequency_penalty,
            presence_penalty=options.presence_penalty,
            min_p=options.min_p,
            repetition_penalty=options.repetition_penalty,
        )
    )
    request_hash = b""
    if idempotency_key is not None:
        # The parsed request is hashed, so key order and white space in the body do not cause a conflict.
        fields = (model.name, generation_request, max_tokens, is_background, stop, attributes)
        request_hash = hashlib.sha256(_encode_msgpack(fields)).digest()[:16]
    return NewStream(
        wallet_id=api_key.wallet_id,
        key_id=api_key.key_id,
        secret_id=api_key.secret_id,
        model=model.name,
        generation_request=generation_request,
        prompt_token_estimate=min(prompt_token_estimate, model.context_tokens),
        max_tokens=token_limit,
        is_max_tokens_default=max_tokens is None,
        is_background=is_background,
        stop=stop,
        idempotency_key=idempotency_key,
        request_hash=request_hash,
        attributes=attributes,
    )


async def _read_body(request: web.Request) -> bytes:
    context = request.app[CONTEXT_KEY]
    if request.headers.get("Content-Encoding", "identity") != "identity":
        raise RequestError("invalid", "the body must not have a Content-Encoding")
    try:
        # `request.read` would keep the body for as long as the stream lasts.
        read_body = request.content.read() if request.content_length is not None else _read_chunks(request)
        if request.content.is_eof():
            return await read_body
        async with asyncio.timeout(context.request_timeout_seconds):
            return await read_body
    except TimeoutError:
        message = f"the body did not arrive within request_timeout_seconds={context.request_timeout_seconds}"
        raise web.HTTPRequestTimeout(text=message) from None
    except web.RequestPayloadError:
        raise RequestError("invalid", "the chunked encoding of the body is malformed") from None


async def _read_chunks(request: web.Request) -> bytes:
    context = request.app[CONTEXT_KEY]
    body, chunk_count = bytearray(), 0
    async for data, is_end_of_chunk in request.content.iter_chunks():
        body += data
        chunk_count += is_end_of_chunk
        if len(body) > context.max_request_bytes:
            raise _build_body_size_error(context)
        if chunk_count > MAX_BODY_CHUNKS:
            raise RequestError("too_large", f"the body has more than {MAX_BODY_CHUNKS} chunks; send a Content-Length")
    return bytes(body)


def _build_body_size_error(context: ApiContext) -> RequestError:
    return RequestError("too_large", f"the body exceeds max_request_bytes={context.max_request_bytes}")


def _find_parameter(validation_message: str) -> str | None:
    match = _ERROR_PATH_PATTERN.search(validation_message) or _ERROR_FIELD_PATTERN.search(validation_message)
    return match[1] if match else None


def _pack_prompt_token_ids(prompt_token_ids: JsonTokenIds) -> tuple[Raw, int] | tuple[None, None]:
    try:
        return (None, None) if prompt_token_ids == NO_TOKEN_IDS else pack_token_ids(prompt_token_ids)
    except ValueError as error:
        raise RequestError("invalid", f"invalid prompt_token_ids: {error}", "prompt_token_ids") from None


def _count_prompt_tokens(messages: list[ChatMessage] | None, token_id_count: int | None) -> tuple[int, int]:
    """Return a lower bound and an estimate. Only workers tokenize, so only the bound may refuse a prompt."""
    if token_id_count and messages is None:
        return token_id_count, token_id_count
    if not messages or token_id_count is not None:
        raise RequestError("invalid", "exactly one of messages and prompt_token_ids must be given, and not be empty")
    if len(messages) > MAX_MESSAGE_COUNT:
        raise RequestError("too_large", f"message_count={len(messages)} exceeds {MAX_MESSAGE_COUNT}", "messages")
    byte_count = sum(len(message.content.encode()) for message in messages)
    estimate = byte_count // _BYTES_PER_TOKEN_ESTIMATE + _TEMPLATE_TOKENS_PER_MESSAGE * len(messages)
    return max(byte_count // MAX_TOKEN_BYTES, 1), estimate


def _choose_max_tokens(model: ModelConfig, min_prompt_tokens: int, max_tokens: int | None) -> int:
    context_tokens = model.context_tokens
    remaining_token_count = context_tokens - min_prompt_tokens
    prompt = f"the prompt of at least {min_prompt_tokens} tokens"
    if remaining_token_count < 1:
        raise ContextLengthError("too_large", f"{prompt} must be shorter than {context_tokens=}", context_tokens)
    if max_tokens is None:
        return min(model.default_max_tokens, remaining_token_count)
    if max_tokens > remaining_token_count:
        raise ContextLengthError("invalid", f"{prompt} plus {max_tokens=} exceeds {context_tokens=}", context_tokens)
    return max_tokens
