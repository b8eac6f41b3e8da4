"""The mask of a JSON answer depends only on its token ids."""

import json
from collections import Counter
from random import Random

import msgspec
import pytest

from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR
from nobleflow.worker.grammar import GrammarMatcher, InvalidPrefixError, create_tokenizer
from nobleflow.worker.llama_client import WeightedCompletion
from nobleflow.worker.llama_sampling import redraw_token

TOKENS = [*(bytes([byte]) for byte in range(256)), b'{"', b'": ', b'"}', b'", "', b"true", "東".encode(), b"<end>", b""]
CONTROL_TOKEN_IDS = [len(TOKENS) - 2, len(TOKENS) - 1]
TOKENIZER = create_tokenizer(TOKENS, CONTROL_TOKEN_IDS)


@pytest.mark.parametrize("seed", range(20))
def test_any_allowed_tokens_form_an_object_and_a_new_matcher_agrees_at_every_offset(seed):
    random, matcher, token_ids = Random(seed), GrammarMatcher(TOKENIZER, JSON_OBJECT_GRAMMAR), []
    while (mask := matcher.compute_mask(token_ids)).allowed_count:
        allowed_ids = mask.list_allowed_tokens()
        assert (
            GrammarMatcher(TOKENIZER, JSON_OBJECT_GRAMMAR).compute_mask(token_ids).list_allowed_tokens() == allowed_ids
        )
        assert sorted(allowed_ids + mask.list_denied_tokens()) == list(range(len(TOKENS)))
        assert allowed_ids == list(filter(mask.allows_token, range(len(TOKENS))))
        assert not set(CONTROL_TOKEN_IDS) & set(allowed_ids)
        weights = [20 if set(TOKENS[token_id]) & set(b'"]}') else 1 for token_id in allowed_ids]
        token_ids = [*token_ids, *random.choices(allowed_ids, weights)]
    assert isinstance(json.loads(b"".join(TOKENS[token_id] for token_id in token_ids).decode()), dict)


def test_matcher_follows_a_replaced_prefix():
    matcher = GrammarMatcher(TOKENIZER, JSON_OBJECT_GRAMMAR)
    assert not matcher.compute_mask(list(b'{"a": 1}')).allowed_count
    assert matcher.compute_mask(list(b'{"b": tru')).list_allowed_tokens() == [ord("e")]


@pytest.mark.parametrize("token_ids", [list(b"Hi"), list(b"{}x"), [*b'{"', CONTROL_TOKEN_IDS[0]], [10_000]])
def test_invalid_prefix_is_an_error(token_ids):
    with pytest.raises(InvalidPrefixError):
        GrammarMatcher(TOKENIZER, JSON_OBJECT_GRAMMAR).compute_mask(token_ids)


def draw_token(probabilities, index):
    """The server draws from the cumulative distribution, and lists nothing after a partial character."""
    probabilities = dict(sorted(probabilities.items(), key=lambda item: -item[1]))
    [token_id] = Random(index).choices(list(probabilities), list(probabilities.values()))
    listed = [{"id": id_, "bytes": [id_], "prob": value} for id_, value in probabilities.items()][:4]
    reply = {"tokens": [token_id], "stop_type": "limit", "timings": {"prompt_n": 1}}
    reply["completion_probabilities"] = [{"top_probs": listed}] * (token_id < 0x80)
    return redraw_token(msgspec.convert(reply, WeightedCompletion), STRING_MASK, b"%d" % index).tokens[0]


STRING_MASK = GrammarMatcher(TOKENIZER, JSON_OBJECT_GRAMMAR).compute_mask(list(b'{"'))


def test_second_draw_keeps_the_distribution_of_partial_unlisted_and_denied_tokens():
    probabilities = {ord("a"): 0.35, 0xE6: 0.25, ord("\n"): 0.2, ord("b"): 0.15, ord("c"): 0.05}
    counts = Counter(draw_token(probabilities, index) for index in range(10_000))
    assert {token_id: count / 10_000 for token_id, count in counts.items()} == pytest.approx(probabilities, abs=0.015)


def test_rounding_that_reorders_two_tokens_rarely_changes_the_draw():
    first, second = {ord("a"): 0.505, ord("b"): 0.495}, {ord("a"): 0.495, ord("b"): 0.505}
    assert sum(draw_token(first, index) != draw_token(second, index) for index in range(1000)) < 30
