"""The mask of a JSON answer depends only on its token ids."""

import json
import pickle
import signal
import subprocess
import sys
from random import Random

import pytest

from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR
from nobleflow.worker.grammar import GrammarMatcher, InvalidPrefixError, create_tokenizer
from nobleflow.worker.llama_draw import draw_token
from nobleflow.worker.llama_sampling import get_default_options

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


ENDLESS_MASK_SCRIPT = """
import itertools
from nobleflow.worker import grammar_process
grammar_process.GrammarMatcher.compute_mask = lambda *_: all(itertools.repeat(True))
grammar_process._serve_masks()
"""


def test_one_mask_cannot_exceed_the_cpu_budget_of_its_answer():
    messages = pickle.dumps((TOKENS, CONTROL_TOKEN_IDS)) + pickle.dumps((JSON_OBJECT_GRAMMAR, [], [], 0.1))
    command = [sys.executable, "-c", ENDLESS_MASK_SCRIPT]
    result = subprocess.run(command, input=messages, capture_output=True, timeout=30, check=False)
    assert result.returncode == -signal.SIGPROF, result.stderr


def test_rounding_that_reorders_two_tokens_rarely_changes_the_draw():
    first, second, settings = {1: 0.01, 2: -0.01}, {1: -0.01, 2: 0.01}, get_default_options({})
    keys = [b"%d" % index for index in range(1000)]
    assert 450 < sum(draw_token(first, settings, key) == 1 for key in keys) < 550
    assert sum(draw_token(first, settings, key) != draw_token(second, settings, key) for key in keys) < 30
