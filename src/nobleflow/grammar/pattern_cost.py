"""Predicts whether a worker can compute the masks of a pattern. See journal/exact-schemas.md.

A mask explores every token of the vocabulary, so a pattern that is cheap over single bytes can exceed llguidance's
limits there. That happens if a counted repetition can match the same text in many ways.
"""

import string
from collections.abc import Sequence
from functools import cache
from itertools import compress
from random import Random

from llguidance import LLMatcher, LLParserLimits, LLTokenizer

from nobleflow.grammar.matcher import create_extended_tokenizer
from nobleflow.grammar.patterns import may_be_expensive, narrow_pattern
from nobleflow.protocol.grammars import build_value_grammar

_STEP_COUNT = 48
_MAX_TRIAL_COUNT = 24
"""For one request, whose compilation has 1 s. A trial takes about 7 ms. A later pattern can fail only in its answer."""
_LIMITS = LLParserLimits(
    step_lexer_fuel=100_000, max_lexer_states=20_000, precompute_large_lexemes=False, verbose_errors=False
)
"""Below a worker's, because a model's vocabulary is larger."""


@cache
def _create_vocabulary() -> tuple[Sequence[bytes], LLTokenizer]:
    """Like a model's, it has words, punctuation, and long runs of one character."""
    random = Random(0)
    alphabets = [string.ascii_lowercase] * 6 + ["aeiou" + string.ascii_letters, string.digits, "().,;:_-/ ", "éя東"]
    words = {
        random.choice(["", " "]) + "".join(random.choices(random.choice(alphabets), k=random.randint(2, 12)))
        for _ in range(1500)
    }
    runs = {character * length for character in " -=" for length in (16, 32, 64, 100)}
    return create_extended_tokenizer([text.encode() for text in sorted(words | runs)])


def is_too_expensive(pattern: str) -> bool:
    """If `pattern` does not compile, that error is reported elsewhere."""
    return may_be_expensive(pattern) and _exceeds_limits(pattern)


def clear_trials() -> None:
    """Call it after each request, or a quick answer would tell one wallet of another's patterns."""
    _exceeds_limits.cache_clear()


@cache
def _exceeds_limits(pattern: str) -> bool:
    """Write the start of a long match."""
    if _exceeds_limits.cache_info().currsize >= _MAX_TRIAL_COUNT:
        return False
    tokens, tokenizer = _create_vocabulary()
    grammar = build_value_grammar({"type": "string", "pattern": narrow_pattern(pattern)}, is_strict=True)
    matcher = LLMatcher(tokenizer, grammar, log_level=0, limits=_LIMITS)
    if matcher.is_error():
        return False
    random = Random(0)
    for _ in range(_STEP_COUNT):
        if not (token_ids := list(compress(range(len(tokens)), matcher.compute_logit_bias()))):
            break
        matcher.consume_token(max(random.choices(token_ids, k=4), key=lambda token_id: len(tokens[token_id])))
    return "too many" in matcher.get_error().lower()
