"""A JSON answer is valid, and a second server continues it at any token as the first would have."""

import collections
import json

import pytest

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR
from nobleflow.protocol.worker import Refused
from nobleflow.worker import llama_candidates
from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.llama_sampling import ServerSampler, get_default_options
from tests.integration.llama.gguf_files import get_token_id, write_model
from tests.integration.llama.servers import generate_answer
from tests.support.waiting import wait_until


@pytest.fixture
def model_file(tmp_path):
    """By itself, it writes neither JSON nor valid UTF-8."""
    return write_model(tmp_path / "model.gguf", written_bytes=b'{}":, 12ab' + "é東".encode())


def parse_answer(answer):
    text, finish_reason = answer
    assert finish_reason == "stop"
    return json.loads(text.encode("latin-1").decode())


@pytest.mark.parametrize("max_raised_count", [0, 256])
@pytest.mark.parametrize("parameters", [{}, {"repetition_penalty": 1.3, "frequency_penalty": 0.5, "top_k": 0}])
async def test_continuation_at_every_token_equals_the_uncut_answer(
    start_server, start_worker, monkeypatch, max_raised_count, parameters
):
    """With a count of 0, every mask is treated like a real vocabulary's large ones."""
    monkeypatch.setattr(llama_candidates, "MAX_RAISED_COUNT", max_raised_count)
    monkeypatch.setattr(llama_candidates, "CANDIDATE_COUNT", 16)
    first, second = [await start_worker(await start_server(*options)) for options in ([], ["--special", "--temp", 5])]
    parameters = parameters | {"grammar": JSON_OBJECT_GRAMMAR, "temperature": 2, "min_p": 0}
    answers = [await generate_answer(first, 400, seed=seed, **parameters) for seed in range(8)]
    assert all(isinstance(parse_answer(answer), dict) for answer in answers) and len(set(answers)) > 2
    seed = min(
        (seed for seed, (text, _) in enumerate(answers) if not text.isascii()), key=lambda seed: len(answers[seed][0])
    )
    text = answers[seed][0]
    for offset in range(len(text) + 1):
        continuation = await generate_answer(second, 400, prefix=text[:offset], seed=seed, **parameters)
        assert continuation == (text[offset:], "stop")


async def test_unseeded_answer_is_valid_and_plain_text_is_unaffected(start_server, start_worker):
    router = await start_worker(await start_server())
    expected_answer = await generate_answer(router, 20, temperature=0, ignore_eos=True)
    prefix = '{"a": tr'
    text, _ = await generate_answer(router, 11, prefix=prefix, grammar=JSON_OBJECT_GRAMMAR)
    assert text in ("ue}", "ue,")
    assert await generate_answer(router, 20, temperature=0, ignore_eos=True) == expected_answer


async def test_invalid_prefix_fails_only_its_job(start_server, start_worker):
    router = await start_worker(await start_server())
    request = GenerationRequest(prompt_token_ids=[100], grammar=JSON_OBJECT_GRAMMAR)
    router.start_job("invalid", request=request, max_tokens=10, prefix=[get_token_id("x")])
    [refusal] = await wait_until(lambda: router.list_frames(Refused))
    assert refusal.reason == "invalid_request"
    assert await generate_answer(router, 10, prefix="{}", grammar=JSON_OBJECT_GRAMMAR) == ("", "stop")


@pytest.mark.parametrize("max_raised_count", [0, 256])
async def test_workers_draws_have_the_distribution_of_the_server_with_the_whole_mask(
    start_server, monkeypatch, max_raised_count
):
    monkeypatch.setattr(llama_candidates, "MAX_RAISED_COUNT", max_raised_count)
    server, tokens = await start_server(), [b""] * 3 + [bytes([byte]) for byte in range(256)] + [b"ab"]
    context, allowed_ids = [get_token_id(character) for character in "ab12\x01"], list(map(get_token_id, 'ab12{}":'))
    mask = TokenMask(sum(1 << token_id for token_id in allowed_ids).to_bytes(40, "little"), len(tokens))
    bias = [(token_id, False) for token_id in range(len(tokens)) if token_id not in allowed_ids]
    sampler = llama_candidates.CandidateSampler(tokens, [2])
    for parameters in (
        {"temperature": 2, "top_p": 0.8, "min_p": 0},
        {"temperature": 3, "top_k": 3, "top_p": 1, "min_p": 0},
        {"temperature": 2, "top_p": 1, "min_p": 0.1},
        {"temperature": 3, "top_p": 1, "min_p": 0, "repetition_penalty": 1.05, "presence_penalty": 0.5},
    ):
        settings = ServerSampler(server.client, get_default_options({}), [], 512).build_settings(
            GenerationRequest(**parameters), 0
        )
        listing = settings | {"logit_bias": bias, "n_probs": 10, "post_sampling_probs": True}
        [distribution] = (await server.client.complete(0, context, 1, listing, False)).completion_probabilities
        expected = {token.id: token.probability for token in distribution.top_probs if token.probability}
        completions, counts = [], collections.Counter()

        async def complete_once(settings, completions=completions):
            completions[:] = completions or [await server.client.complete(0, context, 1, settings, False)]
            return completions[0]

        for index in range(10_000):
            counts.update((await sampler.sample_token(complete_once, settings, context, mask, b"%d" % index)).tokens)
        assert len(counts) > 1 and counts.keys() <= expected.keys()
        assert {token_id: counts[token_id] / 10_000 for token_id in expected} == pytest.approx(expected, abs=0.015)


@pytest.mark.parametrize("text_length", [100, 102])
async def test_drafts_of_open_text_are_cut_where_the_grammar_narrows(
    start_server, start_worker, monkeypatch, tmp_path, text_length
):
    """The model writes letters and its stop token, so it always violates the grammar's end, and ends too early."""
    server = await start_server(model=write_model(tmp_path / "letters.gguf"))
    router, token_counts, complete = await start_worker(server), [], server.client.complete

    def count_and_complete(slot_index, context, token_count, *arguments):
        token_counts.append(token_count)
        return complete(slot_index, context, token_count, *arguments)

    monkeypatch.setattr(server.client, "complete", count_and_complete)
    grammar = f'%llguidance {{"no_forcing": true}}\nstart: /[^#]{{{text_length}}}/ "#1"'
    for ignore_eos in (False, True):
        expected_answer = await generate_answer(router, 200, grammar=grammar, temperature=0, seed=1)
        assert set(token_counts) == {1} and expected_answer[0][text_length:] == "#1"
        assert (
            await generate_answer(router, 200, grammar=grammar, temperature=0, ignore_eos=ignore_eos) == expected_answer
        )
        assert 4 in token_counts
        token_counts.clear()
    parameters = {"temperature": 0, "presence_penalty": 2, "frequency_penalty": 2}
    expected_answer = await generate_answer(router, 200, **parameters)
    monkeypatch.setattr("nobleflow.worker.llama_job.MIN_OPEN_MASK_COUNT", 0)
    free_text_grammar = '%llguidance {"no_forcing": true}\nstart: /[^#]*/'
    assert await generate_answer(router, 200, grammar=free_text_grammar, **parameters) == expected_answer
    assert expected_answer[1] == "stop" and len(expected_answer[0]) > 1
