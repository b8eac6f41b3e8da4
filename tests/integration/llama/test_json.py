"""A JSON answer is valid, and a second server continues it at any token as the first would have."""

import json

import pytest

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR
from nobleflow.protocol.worker import Refused
from nobleflow.worker import llama_sampling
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


@pytest.mark.parametrize("max_cheap_bias_count", [0, 256])
@pytest.mark.parametrize("parameters", [{}, {"repetition_penalty": 1.3, "frequency_penalty": 0.5, "top_k": 0}])
async def test_continuation_at_every_token_equals_the_uncut_answer(
    start_server, start_worker, monkeypatch, max_cheap_bias_count, parameters
):
    """With a count of 0, every mask is treated like a real vocabulary's large ones."""
    monkeypatch.setattr(llama_sampling, "MAX_CHEAP_BIAS_COUNT", max_cheap_bias_count)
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
