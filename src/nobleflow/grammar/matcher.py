"""llguidance over single bytes. That accepts the same answers as over a model's tokens, and needs no vocabulary."""

import re
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import compress
from typing import cast

from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

from nobleflow.grammar.messages import TRIGGER_BYTE
from nobleflow.protocol.grammars import CONTROL_TOKEN_PATTERN, find_value_schema

_END_TOKEN_ID = 256
_LIMITS = LLParserLimits(precompute_large_lexemes=False, verbose_errors=False)
_ERROR_NOISE = re.compile(
    r"at \d+\(\d+\): |failed to compile JSON schema: |Parser Error: |\. Enable 'coerce_one_of'.*|; consider making.*"
)
"""Locations in the grammar, and advice that a client cannot follow."""
_MAX_ERROR_LENGTH = 300


class _ByteVocabulary:
    """The attributes that llguidance reads. It treats a token that begins with the byte 255 as special."""

    bos_token_id = None

    def __init__(self, other_tokens: Sequence[bytes]) -> None:
        self.tokens = (
            *(bytes([value]) for value in range(TRIGGER_BYTE)),
            b"\xff<trigger>",
            b"\xff<end>",
            *other_tokens,
        )
        self.eos_token_id = _END_TOKEN_ID

    def __call__(self, text: bytes) -> list[int]:
        return []


@cache
def get_byte_tokenizer() -> LLTokenizer:
    return LLTokenizer(TokenizerWrapper(_ByteVocabulary(())), slices=[])


def create_extended_tokenizer(other_tokens: Sequence[bytes]) -> tuple[Sequence[bytes], LLTokenizer]:
    """Return all tokens too. Like a worker's tokenizer, it has llguidance's default slices."""
    vocabulary = _ByteVocabulary(other_tokens)
    return vocabulary.tokens, LLTokenizer(TokenizerWrapper(vocabulary))


@cache
def _get_unforced_tokenizer() -> LLTokenizer:
    """llguidance forces no bytes with it, like with the option `no_forcing`, which only a Lark grammar can have."""
    return LLTokenizer("byte", slices=[])


def create_matcher(grammar: str) -> LLMatcher:
    """The matcher is in its error state if `grammar` is invalid."""
    if (schema := find_value_schema(grammar)) is None:
        return create_lark_matcher(grammar)
    # Parsing any Lark text takes 0.8 ms, which is six times as long as compiling a small schema.
    source = f'{{"grammars":[{{"json_schema":{schema}}}]}}'
    return LLMatcher(_get_unforced_tokenizer(), source, log_level=0, limits=_LIMITS)


def create_lark_matcher(grammar: str) -> LLMatcher:
    byte_grammar = CONTROL_TOKEN_PATTERN.sub(f"<[{TRIGGER_BYTE}]>", grammar)
    return LLMatcher(get_byte_tokenizer(), byte_grammar, log_level=0, limits=_LIMITS)


def consume_bytes(matcher: LLMatcher, data: bytes) -> bool:
    return matcher.consume_tokens(data)  # type: ignore[arg-type]


def allows_bytes(matcher: LLMatcher, data: bytes) -> bool:
    return matcher.validate_tokens(cast("list[int]", data)) == len(data)


def list_allowed_bytes(matcher: LLMatcher, candidates: Iterable[int] | None = None) -> list[int]:
    mask = matcher.compute_logit_bias()
    if candidates is None:
        return list(compress(range(_END_TOKEN_ID), mask))
    return [value for value in candidates if mask[value]]


def describe_error(matcher: LLMatcher) -> str:
    """Leave out the lines that quote the grammar."""
    lines = (
        line for line in matcher.get_error().splitlines() if not re.match(r"\s*(\d+ \||\^+$|<non-verbose/>)", line)
    )
    return _ERROR_NOISE.sub("", " ".join(map(str.strip, lines)))[:_MAX_ERROR_LENGTH]
