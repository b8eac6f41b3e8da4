"""Which tokens may follow an answer that must match a grammar. See journal/json-output.md.

The result depends only on the answer's token ids, so a replacement worker continues wherever the answer was cut.
"""

import re
from collections.abc import Collection, Iterator, Sequence

from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

_NONZERO_BYTE = re.compile(rb"[^\0]")
_LIMITS = LLParserLimits(step_lexer_fuel=2_000_000)
"""Ten times the default, so that a pattern which passes the routers' trial has a margin. CPU time has its own limit."""


class InvalidPrefixError(Exception):
    """The grammar does not allow the answer so far."""


class TokenMask:
    def __init__(self, bitmap: bytes, vocabulary_size: int) -> None:
        """`bitmap` has a bit for each token, lowest first, and then one for the end of the answer."""
        bits = int.from_bytes(bitmap, "little")
        self.allows_end = bool(bits >> vocabulary_size & 1)
        """The answer may finish with `stop` here. The model's stop tokens are not among the allowed ones."""
        bits &= (1 << vocabulary_size) - 1
        self.allowed_count = bits.bit_count()
        self.is_open = 2 * self.allowed_count > vocabulary_size
        """As in free text or a string."""
        self._bitmap = bits.to_bytes((vocabulary_size + 7) // 8, "little")

    def allows_token(self, token_id: int) -> bool:
        return bool(self._bitmap[token_id >> 3] >> (token_id & 7) & 1)

    def iterate_allowed_tokens(self) -> Iterator[int]:
        indexes = (match.start() for match in _NONZERO_BYTE.finditer(self._bitmap))
        return (8 * index + bit for index in indexes for bit in range(8) if self._bitmap[index] >> bit & 1)

    def list_allowed_tokens(self) -> list[int]:
        return list(self.iterate_allowed_tokens())


class _Vocabulary:
    """The attributes that llguidance reads."""

    bos_token_id = None

    def __init__(self, tokens: list[bytes], eos_token_id: int) -> None:
        self.tokens, self.eos_token_id = tokens, eos_token_id

    def __call__(self, text: bytes) -> list[int]:
        return []


def create_tokenizer(tokens: Sequence[bytes], control_token_ids: Collection[int]) -> LLTokenizer:
    """llguidance treats a token that begins with the byte 255 as special, which a grammar can allow only by its id."""
    spellings = [*tokens, b"\xff<end>"]
    for token_id in control_token_ids:
        spellings[token_id] = b"\xff<[%d]>" % token_id
    return LLTokenizer(TokenizerWrapper(_Vocabulary(spellings, len(tokens))))


class GrammarMatcher:
    def __init__(self, tokenizer: LLTokenizer, grammar: str) -> None:
        self._tokenizer, self._grammar = tokenizer, grammar
        self._matcher = LLMatcher(tokenizer, grammar, log_level=0, limits=_LIMITS)
        self._token_ids: list[int] = []

    def compute_mask(self, answer_token_ids: list[int]) -> TokenMask:
        """The mask is empty if the answer is complete. Extending the previous call's answer costs only the new ids."""
        self._consume_answer(answer_token_ids)
        bitmap = self._matcher.compute_bitmask()
        if self._matcher.is_error():  # Its message would quote the answer.
            raise InvalidPrefixError(f"the grammar does not allow an answer of {len(answer_token_ids)} tokens")
        return TokenMask(bitmap, self._tokenizer.vocab_size - 1)

    def count_allowed_tokens(self, answer_token_ids: list[int], next_token_ids: list[int]) -> int:
        """Return the length of the longest start of `next_token_ids` that may follow the answer."""
        self._consume_answer(answer_token_ids)
        return self._matcher.validate_tokens(next_token_ids)

    def _consume_answer(self, answer_token_ids: list[int]) -> None:
        if answer_token_ids[: len(self._token_ids)] != self._token_ids:
            self._matcher, self._token_ids = LLMatcher(self._tokenizer, self._grammar, log_level=0, limits=_LIMITS), []
        self._matcher.consume_tokens(answer_token_ids[len(self._token_ids) :])
        self._token_ids = answer_token_ids
