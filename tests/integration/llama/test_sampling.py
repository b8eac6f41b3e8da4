"""A request means what it means on the reference llama-server."""

import asyncio
import collections
import json
import math

import msgspec
import pytest
from openai import AsyncOpenAI

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import Stop
from nobleflow.worker.llama_sampling import ServerSampler, get_default_options
from tests.integration.llama.gguf_files import get_token_id, write_lora_adapter, write_model
from tests.integration.llama.servers import MESSAGES, generate_answer
from tests.support.integration.commands import run_command
from tests.unit.worker.llama_support import wait_for_answer

TOKEN_COUNT = 150
"""More than twice the penalties' window."""
VOLUNTEER_OPTIONS = {
    "truncation": "--temp 5 --top-k 2 --min-p 0.5 --top-p 0.3 --typical 0.2 --top-n-sigma 0.1 --seed 3",
    "penalties": "--repeat-penalty 2 --presence-penalty 1 --frequency-penalty 1 --repeat-last-n 3",
    "dry": "--dry-multiplier 5 --dry-base 3 --dry-allowed-length 1 --dry-penalty-last-n 9 --dry-sequence-breaker h",
    "randomness": "--xtc-probability 1 --xtc-threshold 0.01 --dynatemp-range 3 --dynatemp-exp 0.1",
    "mirostat": "--mirostat 2",
    "order": "--samplers temperature;adaptive_p --adaptive-target 0.1",
    "limits": f"--ignore-eos --n-predict 2 --reverse-prompt o --logit-bias {get_token_id('x')}+100 --context-shift",
    "grammar": "--grammar root::=[x-z]+",
    "schema": '--json-schema {"type":"integer"}',
    "caches": "--no-cache-prompt --cache-reuse 1 --keep 3 --batch-size 32 --ubatch-size 8 --backend-sampling",
    "output": "--special --reasoning-format none --reasoning-budget 1",
    "speculation": "--spec-type draft-simple --model-draft model.gguf",
    "metadata": "--override-kv general.sampling.temp=float:3,general.sampling.penalty_repeat=float:2",
}
DETERMINISTIC_PARAMETERS = [
    {"temperature": 0},
    {"temperature": 1e-300},
    {"temperature": 2, "top_k": 1},
    {"top_p": 0},
    {"min_p": 1},
    *({"temperature": 0, "top_k": top_k, "top_p": 1, "min_p": 0} for top_k in (-1, 0, 2**31 - 1)),
    *({"temperature": 0, "repetition_penalty": value} for value in (0.9, 1, 1.01, 10)),
    *({"temperature": 0, name: value} for name in ("frequency_penalty", "presence_penalty") for value in (-2, 0.3, 2)),
]


@pytest.mark.parametrize("options", VOLUNTEER_OPTIONS.values(), ids=VOLUNTEER_OPTIONS)
async def test_volunteers_options_change_no_answer(start_server, start_worker, options):
    reference = await start_server()
    reference_router, router = await start_worker(reference), await start_worker(await start_server(*options.split()))
    for parameters in ({"temperature": 0, "frequency_penalty": 0.2}, {"temperature": 0}):
        for ignore_eos in (False, True):
            expected_answer = await reference.fetch_answer(40, ignore_eos=ignore_eos, **parameters)
            assert await generate_answer(router, 40, ignore_eos=ignore_eos, **parameters) == expected_answer
    expected_answer = await generate_answer(reference_router, 40, seed=1, ignore_eos=True)
    assert await generate_answer(router, 40, seed=1, ignore_eos=True) == expected_answer


async def test_each_call_has_the_settings_of_a_server_without_options(start_server, monkeypatch):
    """This also notices a new default, after an upgrade of llama.cpp."""
    reference = await start_server()
    options = [
        VOLUNTEER_OPTIONS[name] for name in ("truncation", "penalties", "dry", "randomness", "mirostat", "order")
    ]
    server = await start_server(*" ".join(options).split())

    async def fetch_settings(slot_index, context, token_count, settings, reuses_cache):
        return (await server.call("/completion", {"prompt": "a", "n_predict": 1, **settings}))["generation_settings"]

    monkeypatch.setattr(server.client, "complete", fetch_settings)
    sampler = ServerSampler(server.client, get_default_options({}), [], 512)
    settings = await sampler.sample_tokens(0, [], 1, GenerationRequest(), reuses_cache=False)
    expected_settings = await reference.client.get_default_settings()
    differences = {name for name, value in expected_settings.items() if settings[name] != value}
    assert differences == {"grammar_lazy", "grammar_triggers"}


async def test_special_values_and_penalties_give_the_reference_answer_across_a_handoff(start_server, start_worker):
    reference, router = await start_server(), await start_worker(await start_server())
    texts = set()
    for parameters in DETERMINISTIC_PARAMETERS:
        for ignore_eos in (False, True):
            text, reason = await reference.fetch_answer(TOKEN_COUNT, ignore_eos=ignore_eos, **parameters)
            for offset in {0, len(text) // 2}:
                answer = await generate_answer(
                    router, TOKEN_COUNT, prefix=text[:offset], ignore_eos=ignore_eos, **parameters
                )
                assert answer == (text[offset:], reason), parameters
            texts.add(text)
    assert len(texts) > 5, "the penalties must change the answer"


@pytest.mark.parametrize("options", [[], ["--context-shift"]])
async def test_answer_fills_the_context_as_on_the_reference(start_server, start_worker, options):
    expected_answer = await (await start_server()).fetch_answer(600, temperature=0, ignore_eos=True)
    router = await start_worker(await start_server(*options))
    assert await generate_answer(router, 600, temperature=0, ignore_eos=True) == expected_answer
    assert len(expected_answer[0]) < 512


@pytest.mark.parametrize(
    "parameters", [{}, {"temperature": 2, "top_k": 0, "top_p": 1, "min_p": 0}, {"temperature": 1.5, "top_k": 3}]
)
async def test_seeded_tokens_have_the_reference_distribution(start_server, parameters):
    server, draw_count = await start_server(), 400
    context = [get_token_id(character) for character in "tide"]
    body = {"prompt": context, "n_predict": 1, "n_probs": 50, "post_sampling_probs": True, "ignore_eos": True}
    [position] = (await server.call("/completion", body | parameters))["completion_probabilities"]
    probabilities = {candidate["id"]: candidate["prob"] for candidate in position["top_probs"]}
    sampler, counts = ServerSampler(server.client, get_default_options({}), [], 512), collections.Counter()
    for index in range(draw_count):
        request = GenerationRequest(seed=index % 20, ignore_eos=True, **parameters)
        settings = sampler.build_settings(request, index // 20)
        counts.update((await server.client.complete(0, context, 1, settings, True)).tokens)
    assert len(counts) > 1 and counts.keys() <= probabilities.keys()
    for token_id, probability in probabilities.items():
        deviation = math.sqrt(draw_count * probability * (1 - probability))
        assert abs(counts[token_id] - draw_count * probability) <= 4 * deviation + 1


async def test_seeds_are_equal_or_random_as_on_the_reference(start_server, start_worker):
    def list_first_indices(answers):
        return [answers.index(answer) for answer in answers]

    server = await start_server()
    seeds = [None, -1, 0, 1, 5, -2, 2**32 - 2, 2**32 - 1, 2**32, 2**32 + 5, 2**63 - 1, -(2**63)] * 2
    parameters = {"temperature": 2, "top_p": 1, "min_p": 0, "ignore_eos": True}
    expected_answers = [await server.fetch_answer(30, seed=seed, **parameters) for seed in seeds]
    router = await start_worker(server)
    answers = [await generate_answer(router, 30, seed=seed, **parameters) for seed in seeds]
    assert list_first_indices(answers) == list_first_indices(expected_answers)


async def test_seeded_answer_depends_neither_on_other_jobs_nor_on_a_handoff(start_server, start_worker):
    async def run_other_jobs():
        for index in range(1000):
            router.start_job(f"other-{index}", prompt_token_count=100 + index % 50, max_tokens=1 + index % 9)
            await wait_for_answer(router, f"other-{index}")
            router.deliver(Stop(f"other-{index}"))
            if busy_answer.done():
                return

    router = await start_worker(await start_server())
    parameters = {"seed": 11, "temperature": 2, "frequency_penalty": 0.1, "ignore_eos": True}
    text, _ = await generate_answer(router, TOKEN_COUNT, **parameters)
    busy_answer = asyncio.create_task(generate_answer(router, TOKEN_COUNT, **parameters))
    await run_other_jobs()
    assert await busy_answer == (text, "length")
    for offset in (1, 2, 3, 4, 99):
        assert await generate_answer(router, TOKEN_COUNT, prefix=text[:offset], **parameters) == (
            text[offset:],
            "length",
        )


async def test_defaults_in_the_model_file_apply_without_any_in_the_entry(start_server, start_worker, tmp_path):
    defaults = {"temp": 2.0, "top_k": 1, "penalty_repeat": 1.2, "penalty_last_n": 5, "sequence": "penalties;top-k;temp"}
    model = write_model(tmp_path / "tuned.gguf", metadata={f"general.sampling.{k}": v for k, v in defaults.items()})
    reference = await start_server(model=model)
    router = await start_worker(
        await start_server("--top-k", 9, "--repeat-last-n", 50, "--samplers", "xtc", model=model)
    )
    assert await generate_answer(router, 60, ignore_eos=True) == await reference.fetch_answer(60, ignore_eos=True)
    sampling = (await reference.export_entry(tmp_path)).sampling
    assert (sampling.top_k, sampling.repetition_penalty, sampling.samplers, sampling.repeat_last_n) == (
        1,
        1.2,
        None,
        None,
    )


async def test_reference_options_apply_unless_the_request_overrides_them(start_server, start_worker, tmp_path):
    options = "--temp 0 --presence-penalty 1 --repeat-last-n 4 --dry-multiplier 2 --dry-sequence-breaker w"
    reference, router = await start_server(*options.split()), await start_worker(await start_server())
    sampling = (await reference.export_entry(tmp_path)).sampling
    for parameters in ({}, {"presence_penalty": 0}):
        expected_answer = await reference.fetch_answer(TOKEN_COUNT, ignore_eos=True, **parameters)
        answer = await generate_answer(router, TOKEN_COUNT, sampling=sampling, ignore_eos=True, **parameters)
        assert answer == expected_answer


@pytest.mark.parametrize("name", ["mirostat", "order", "limits", "schema"])
async def test_reference_with_an_option_that_workers_cannot_reproduce_is_refused(start_server, tmp_path, name):
    options = VOLUNTEER_OPTIONS[name].split()
    arguments = ("--llama-server", (await start_server(*options)).url, "--model", "model")
    assert options[0] in (await run_command("fingerprint", *arguments, cwd=tmp_path, expected_code=1)).stderr


async def test_adapter_that_is_enabled_later_changes_no_answer(start_server, start_worker, tmp_path):
    server = await start_server("--lora-scaled", f"{write_lora_adapter(tmp_path / 'adapter.gguf')}:0")
    router, expected_answer = await start_worker(server), await server.fetch_answer(40, temperature=0, ignore_eos=True)
    await server.call("/lora-adapters", [{"id": 0, "scale": 1}])
    assert await generate_answer(router, 40, temperature=0, ignore_eos=True) == expected_answer
    assert await server.fetch_answer(40, temperature=0, ignore_eos=True, cache_prompt=False) != expected_answer


async def test_cluster_answers_like_the_reference(start_server, start_cluster, tmp_path):
    """The volunteer's server has other sampling options, and a key."""
    reference = await start_server("--temp", 0, "--repeat-penalty", 1.05)
    server = await start_server("--temp", 5, "--repeat-penalty", 2, "--mirostat", 2, "--api-key", "local-key")
    entry = await reference.export_entry(tmp_path)
    cluster = await start_cluster(router_options={"models": json.dumps([msgspec.to_builtins(entry)])})
    (key_file := tmp_path / "key").write_text("local-key")
    await cluster.add_worker(options={"llama_server": server.url, "model": "model", "llama_api_key_file": key_file})
    text, _ = await reference.fetch_answer(40, ignore_eos=True)
    stops = [None, [], text[:1], text[9:13], [text[20:25], text[5:9]], [text[-3:] + "!"]]
    cases = [{"stop": stop} for stop in stops]
    cases += [{"temperature": None, "seed": -1}, {"top_k": -1}, {"presence_penalty": 2}, {"ignore_eos": False}]
    async with AsyncOpenAI(base_url=f"{cluster.router_urls[0]}/v1", api_key=cluster.api_key, max_retries=8) as client:
        for parameters in cases:
            parameters = {"ignore_eos": True} | parameters
            completion = await client.chat.completions.create(
                model="model", messages=MESSAGES, max_tokens=40, extra_body=parameters
            )
            answer = completion.choices[0].message.content, completion.choices[0].finish_reason
            assert answer == await reference.fetch_answer(40, **parameters), parameters


async def test_speculation_does_not_change_the_penalties_of_a_recurrent_model(start_server, start_worker, tmp_path):
    model_file = write_model(tmp_path / "lfm2.gguf", is_recurrent=True)
    draft_file = write_model(tmp_path / "draft.gguf", seed=1)
    options = ("--model-draft", draft_file, "--threads-draft", 1, "--spec-draft-p-min", 0)
    router, reference = (
        await start_worker(await start_server(*options, model=model_file)),
        await start_server(model=model_file),
    )
    parameters = {"temperature": 0, "frequency_penalty": 0.5, "ignore_eos": True}
    assert await generate_answer(router, 100, **parameters) == await reference.fetch_answer(100, **parameters)
