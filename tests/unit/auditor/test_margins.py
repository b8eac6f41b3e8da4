"""The worker's real sampler draws from a model of llama-server, whose logits differ from the auditor's."""

import math

import numpy as np
import pytest

from nobleflow.auditor.margins import compute_margin
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.sampling import SamplerOptions
from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.llama_candidates import CandidateSampler
from nobleflow.worker.llama_client import END_OF_ANSWER, WeightedCompletion, WeightedToken, _Distribution
from nobleflow.worker.llama_sampling import apply_request, get_default_options

VOCABULARY_SIZE, STOP_TOKEN_ID = 2000, 0
SAMPLER = CandidateSampler([b"a"] * VOCABULARY_SIZE, [STOP_TOKEN_ID])
PARAMETERS = [
    {},
    {"temperature": 0},
    {"temperature": 2, "top_k": 0, "top_p": 1, "min_p": 0},
    {"temperature": 2, "top_k": 5, "top_p": 1, "min_p": 0},
    {"temperature": 1.5, "top_p": 0.5, "min_p": 0},
    {"temperature": 1.5, "top_p": 1, "min_p": 0.3, "ignore_eos": True},
    {"temperature": 0.5, "sampler_options": SamplerOptions(samplers=("temperature", "top_k", "top_p", "min_p"))},
]


def build_settings(**parameters):
    return apply_request(get_default_options({}), GenerationRequest(**parameters))


def build_mask(token_ids, *, allows_end=False):
    bits = sum(1 << token_id for token_id in token_ids) | allows_end << VOCABULARY_SIZE
    return TokenMask(bits.to_bytes(VOCABULARY_SIZE // 8 + 1, "little"), VOCABULARY_SIZE)


async def sample_token(logits, settings, mask, draw_key):
    async def complete(call_settings):
        biased = logits.astype(float)
        for token_id, bias in call_settings["logit_bias"]:
            biased[token_id] += bias
        weights = np.exp((biased - biased.max()) / call_settings["temperature"])
        token_ids = np.argsort(-biased)[: call_settings["n_probs"]].tolist()
        distribution = _Distribution([WeightedToken(token_id, weights[token_id]) for token_id in token_ids])
        return WeightedCompletion(token_ids[:1], "limit", END_OF_ANSWER.timings, [distribution])

    return (await SAMPLER.sample_token(complete, settings, [], mask, draw_key)).tokens


async def compute_margins(parameters, mask, max_error):
    generator, settings, margins = np.random.default_rng(0), build_settings(**parameters), []
    for index in range(150):
        logits = generator.gumbel(0, 1.5, VOCABULARY_SIZE).astype(np.float32)
        errors = generator.uniform(-max_error / 2, max_error / 2, VOCABULARY_SIZE)
        token_ids = await sample_token(logits + errors, settings, mask, b"%d" % index)
        margins.append(compute_margin(SAMPLER, settings, [], mask, b"%d" % index, logits, token_ids))
    return margins


@pytest.mark.parametrize("parameters", PARAMETERS)
@pytest.mark.parametrize("mask", [None, build_mask(range(1, 100), allows_end=True), build_mask(range(1, 1500))])
async def test_margin_is_at_most_the_error_of_the_logits(parameters, mask):
    assert max(await compute_margins(parameters, mask, 0)) == 0
    assert 0 < max(await compute_margins(parameters, mask, 0.5)) <= 0.5
    assert max(await compute_margins(parameters, mask, 6)) > 1


def test_token_of_the_second_listing_is_excused_only_if_the_first_may_have_been_empty():
    settings, mask = build_settings(temperature=1, top_p=1, min_p=0), build_mask(range(100, 400))
    logits = np.zeros(VOCABULARY_SIZE, np.float32)
    logits[1:65], logits[101] = 10, 7
    draw_keys = [b"%d" % index for index in range(20)]

    def compute_smallest_margin(rival_logit):
        logits[100] = rival_logit
        return min(compute_margin(SAMPLER, settings, [], mask, key, logits, [101]) for key in draw_keys)

    assert compute_smallest_margin(7) == 0
    assert compute_smallest_margin(10.1) == pytest.approx(0.1, abs=1e-4)
    assert compute_smallest_margin(20) > 5


@pytest.mark.parametrize(
    ("parameters", "mask", "token_id"),
    [({"ignore_eos": True}, None, STOP_TOKEN_ID), ({}, build_mask([5]), STOP_TOKEN_ID), ({}, build_mask([5]), 6)],
)
def test_denied_token_has_an_infinite_margin(parameters, mask, token_id):
    logits = np.zeros(VOCABULARY_SIZE, np.float32)
    assert compute_margin(SAMPLER, build_settings(**parameters), [], mask, b"", logits, [token_id]) == math.inf


@pytest.mark.parametrize("factor", [0.1, 10])
def test_repetition_penalty_cannot_magnify_an_error(factor):
    logits = np.full(VOCABULARY_SIZE, -1000, np.float32)
    logits[[5, 6]] = np.array([5.0, 4.9]) if factor < 1 else np.array([-4.9, -5.0])
    settings = build_settings(temperature=0, repetition_penalty=factor)
    assert compute_margin(SAMPLER, settings, [5, 6], None, b"", logits, [6]) == pytest.approx(0.1, abs=1e-4)
