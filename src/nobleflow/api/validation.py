"""Parsing and validation of requests, shared by all encodings. Nothing is reserved before it has passed."""

import hashlib
import os
import re
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Raw

from nobleflow.api.constraints import (
    EXTENDED_HASH_CLUSTER_VERSION,
    CallFormat,
    Constraints,
    ToolOptions,
    build_call_format,
    convert_tool_messages,
    has_tool_messages,
)
from nobleflow.api.context import ApiContext
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.routing import Request
from nobleflow.dataplane.prompts import pack_token_ids
from nobleflow.protocol.audits import MIN_REPETITION_PENALTY, StreamAudit
from nobleflow.protocol.credentials import ApiKey
from nobleflow.protocol.errors import ErrorCode, RequestError
from nobleflow.protocol.generation import (
    GRAMMAR,
    LITERAL_PROMPTS_CLUSTER_VERSION,
    MAX_ANSWER_TOKENS,
    ChatMessage,
    GenerationRequest,
    ModelConfig,
    TokenId,
    encode_request,
)
from nobleflow.protocol.ledger import FindIdempotencyKey
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.sampling import Probability, TopK
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.usage import build_user_label
from nobleflow.protocol.vocabulary import MAX_TOKEN_BYTES

MAX_MESSAGE_COUNT = 4096

TokenLimit = Annotated[int, Meta(ge=1, le=MAX_ANSWER_TOKENS)]
StopString = Annotated[str, Meta(min_length=1, max_length=128)]
StopStrings = StopString | Annotated[list[StopString], Meta(max_length=4)]
Penalty = Annotated[float, Meta(ge=-2, le=2)]
JsonTokenIds = Annotated[Raw, Meta(extra_json_schema={**msgspec.json.schema(list[TokenId] | None), "default": None})]
"""Not decoded: `pack_token_ids` validates it."""
NO_TOKEN_IDS = Raw(b"null")

_BYTES_PER_TOKEN_ESTIMATE = 4
_TEMPLATE_TOKENS_PER_MESSAGE = 4
_RANDOM_SEED = (1 << 32) - 1
"""With it, or with -1, a request asks for a random seed, as in llama-server."""
_OFFSET_PATTERN = re.compile(r"-1|[0-9]{1,9}")

_encode_msgpack = msgspec.msgpack.Encoder().encode


class UnknownModelError(RequestError):
    pass


class ContextLengthError(RequestError):
    def __init__(self, code: ErrorCode, message: str, context_tokens: int) -> None:
        super().__init__(code, message, "messages")
        self.context_tokens = context_tokens


class GenerationOptions(ToolOptions, kw_only=True, forbid_unknown_fields=True):
    """The fields that all encodings share. An unknown field is an error, because a mistyped limit costs money."""

    model: str
    ignore_eos: bool = False
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Probability | None = None
    top_k: TopK | None = None
    min_p: Probability | None = None
    seed: Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)] | None = None
    frequency_penalty: Penalty | None = None
    presence_penalty: Penalty | None = None
    repetition_penalty: Annotated[float, Meta(gt=0, le=10)] | None = None
    stop: StopStrings | None = None
    service_tier: str | None = None
    user: str | None = None
    safety_identifier: str | None = None
    """OpenAI's later name for `user`."""


def parse_offset(name: str, value: str) -> int:
    """Parse a cursor. -1 means that nothing has been received."""
    if not _OFFSET_PATTERN.fullmatch(value):
        raise RequestError("invalid", f"{name}={value[:40]!r} must be an integer from -1 to 999999999")
    return int(value)


def get_idempotency_key(request: Request) -> str | None:
    key = request.head.headers.get("idempotency-key")
    if key is not None and not (0 < len(key) <= 255 and key.isascii() and key.isprintable()):
        raise RequestError("invalid", "Idempotency-Key must be 1 to 255 printable ASCII characters")
    return key


def get_model(context: ApiContext, name: str) -> ModelConfig:
    for model in context.models:
        if model.name == name:
            return model
    names = [model.name for model in context.models]
    raise UnknownModelError("invalid", f"model={name[:80]!r} does not exist; it must be one of {names}", "model")


class ParsedRequest:
    """A request as its client sent it. Its hash depends on nothing else, so a repeat matches whatever has changed."""

    def __init__(
        self,
        api_key: ApiKey,
        options: GenerationOptions,
        *,
        messages: list[ChatMessage] | None,
        prompt_token_ids: JsonTokenIds = NO_TOKEN_IDS,
        max_tokens: int | None,
        is_background: bool = False,
        idempotency_key: str | None,
        cluster_version: int,
        attributes: bytes = b"",
        constraints: Constraints | None = None,
        other_fields: Sequence[object] = (),
    ) -> None:
        """`other_fields` are whatever else distinguishes two requests."""
        packed_token_ids, token_id_count = _pack_prompt_token_ids(prompt_token_ids)
        self._token_id_count: int | None = token_id_count
        self._max_tokens = max_tokens
        self._constraints = constraints
        self._generation_request = GenerationRequest(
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
        encoded_request = encode_request(self._generation_request)
        stop = (options.stop,) if isinstance(options.stop, str) else tuple(options.stop or ())
        request_hash, user = b"", build_user_label(options.user or options.safety_identifier)
        if idempotency_key is not None:
            # The parsed request is hashed, so key order and white space in the body do not cause a conflict.
            other_fields = [*other_fields, *(constraints.list_hashed_fields() if constraints else ())]
            if user and cluster_version >= EXTENDED_HASH_CLUSTER_VERSION:
                other_fields = [*other_fields, {"user": user}]
            fields = (options.model, encoded_request, max_tokens, is_background, stop, attributes, *other_fields)
            request_hash = hashlib.sha256(_encode_msgpack(fields)).digest()[:16]
        self.new_stream = NewStream(
            wallet_id=api_key.wallet_id,
            key_id=api_key.key_id,
            has_key_limits=api_key.has_limits,
            secret_id=api_key.secret_id,
            model=options.model,
            generation_request=encoded_request,
            prompt_token_estimate=0,
            max_tokens=0,
            is_max_tokens_default=max_tokens is None,
            is_background=is_background,
            stop=stop,
            ignores_eos=options.ignore_eos,
            idempotency_key=idempotency_key,
            request_hash=request_hash,
            attributes=attributes,
            user=user,
        )
        """Until `apply_model`, it can only rejoin a stream."""

    def replace_messages(self, messages: list[ChatMessage]) -> None:
        if messages != self._generation_request.messages:
            self._generation_request = msgspec.structs.replace(self._generation_request, messages=messages)
            self.new_stream.generation_request = encode_request(self._generation_request)

    async def apply_constraints(
        self, context: ApiContext, model: ModelConfig, reasoning: ReasoningFormat | None
    ) -> CallFormat | None:
        """Add the grammar and the tools, or raise RequestError. It precedes `apply_model`."""
        request, new_stream, constraints = self._generation_request, self.new_stream, self._constraints
        # `apply_model` refuses more messages.
        if request.messages and len(request.messages) <= MAX_MESSAGE_COUNT and has_tool_messages(request.messages):
            self.replace_messages(convert_tool_messages(model, request.messages))
            new_stream.required_capability = GRAMMAR
        if constraints is None or (task := constraints.apply_model(model, reasoning)) is None:
            return None
        if request.ignore_eos:
            parameter = task.schema.parameter if task.schema else "tools"
            raise RequestError("invalid", f"ignore_eos cannot be combined with {parameter}", parameter)
        if task.tools and not request.messages:
            raise RequestError("invalid", "tools require messages, because the chat template describes them", "tools")
        compilation = await context.grammar_compiler.compile_grammar(new_stream.wallet_id, task)
        request = self._generation_request = msgspec.structs.replace(
            self._generation_request, grammar=compilation.grammar, tools=constraints.encode_tools()
        )
        new_stream.generation_request = encode_request(request)
        new_stream.required_capability, new_stream.has_expensive_grammar = GRAMMAR, compilation.is_expensive
        return build_call_format(task)

    def apply_model(self, model: ModelConfig, cluster_version: int) -> None:
        """Set the token limits and the sampling defaults, or raise RequestError if the request does not fit `model`."""
        min_token_count, estimate = _count_prompt_tokens(self._generation_request.messages, self._token_id_count)
        if self.new_stream.required_capability:
            added_bytes = self._constraints.count_added_bytes() if self._constraints else 0
            estimate += (self._generation_request.count_tool_bytes() - added_bytes) // _BYTES_PER_TOKEN_ESTIMATE
        self.new_stream.max_tokens = _choose_max_tokens(model, min_token_count, self._max_tokens)
        self.new_stream.prompt_token_estimate = min(estimate, model.context_tokens)
        self.new_stream.context_tokens = model.context_tokens
        request = self._generation_request
        if model.sampling:
            request = request.apply_defaults(model.sampling)
        if model.audit:
            if (repetition_penalty := request.repetition_penalty or 1) < MIN_REPETITION_PENALTY:
                message = f"{repetition_penalty=} must be at least {MIN_REPETITION_PENALTY} for model={model.name!r}"
                raise RequestError("invalid", message, "repetition_penalty")
            # The kernel's generator, because a worker that sees the seeds must learn nothing about the sample.
            seed, draw = divmod(int.from_bytes(os.urandom(8)), 1 << 32)
            if request.seed is None or request.seed % (1 << 32) == _RANDOM_SEED:
                request = msgspec.structs.replace(request, seed=seed % _RANDOM_SEED)
            is_literal = cluster_version >= LITERAL_PROMPTS_CLUSTER_VERSION
            request = msgspec.structs.replace(request, is_auditable=True, allows_literal_prompt=is_literal)
            is_drawn = draw < model.audit.sample_ratio * (1 << 32)
            self.new_stream.audit = StreamAudit(is_drawn, is_enforced=model.audit.limits is not None)
        if request is not self._generation_request:
            self.new_stream.generation_request = encode_request(request)


async def find_accepted_stream(context: ApiContext, new_stream: NewStream) -> str | None:
    """Return the receipt that an earlier attempt got. Call it before refusing for a reason that may be newer."""
    if new_stream.idempotency_key is None or not new_stream.may_be_repeat:
        return None
    lookup = FindIdempotencyKey(new_stream.wallet_id, new_stream.idempotency_key, new_stream.request_hash)
    return (await call_ledger(context, lookup)).earlier_receipt


def _pack_prompt_token_ids(prompt_token_ids: JsonTokenIds) -> tuple[Raw, int] | tuple[None, None]:
    try:
        return (None, None) if prompt_token_ids == NO_TOKEN_IDS else pack_token_ids(prompt_token_ids)
    except ValueError as error:
        raise RequestError("invalid", f"invalid prompt_token_ids: {error}", "prompt_token_ids") from None


def _count_prompt_tokens(messages: list[ChatMessage] | None, token_id_count: int | None) -> tuple[int, int]:
    """Return a lower bound and an estimate. Only workers tokenize, so only the bound may refuse a prompt.

    The estimate is billed, so docs/prices.md states its formula.
    """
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
