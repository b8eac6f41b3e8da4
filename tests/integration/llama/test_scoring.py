"""The auditor's scorer, on answers that the worker's generator writes with a real llama-server."""

import math
import tomllib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from nobleflow.auditor.answer_writer import open_answer_writer
from nobleflow.auditor.calibration import MIN_LIMITS
from nobleflow.auditor.calibration_requests import CalibrationRequest
from nobleflow.auditor.interface import UnscorableAnswerError
from nobleflow.auditor.llama_scorer import open_llama_scorer
from nobleflow.auditor.verdicts import judge_margins
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.audits import AuditLimits
from nobleflow.protocol.generation import ChatMessage, GenerationRequest, ModelConfig
from nobleflow.protocol.grammars import build_grammar
from nobleflow.protocol.sampling import SamplerOptions, SamplingDefaults
from nobleflow.worker import llama_candidates
from nobleflow.worker.interface import WorkerError
from tests.integration.llama.gguf_files import END_OF_TEXT, WIDTH, get_token_id, write_model
from tests.integration.llama.servers import replace_probe
from tests.support.integration.commands import run_command

MAX_ROUNDING_MARGIN = 0.1
LIMITS = AuditLimits(max_mean_margin=0.016, max_token_margin=2)
LATE_PENALTIES = ("top_k", "penalties", "temperature")
GRAMMAR = build_grammar({"type": "array", "items": {"type": "string", "maxLength": 5}, "minItems": 4, "maxItems": 4})


def build_request(content="why do tides turn", seed=1, **parameters):
    return GenerationRequest([ChatMessage("user", content)], seed=seed, is_auditable=True, **parameters)


@pytest.fixture
async def server(start_server):
    return await start_server("--ctx-size", 2048)


@pytest.fixture
async def entry(server, tmp_path):
    return await server.export_entry(tmp_path, "--trust-llama-server")


@pytest.fixture
def open_scorer(entry, model_file, llama_server_program):
    return lambda entry=entry, model_file=model_file: open_llama_scorer(
        entry, model_file, program=str(llama_server_program), thread_count=1
    )


async def test_honest_answers_have_no_margin_beyond_rounding(server, entry, open_scorer, monkeypatch):
    penalties = {"repetition_penalty": 1.05, "frequency_penalty": 0.4, "presence_penalty": 0.6}
    requests = [
        build_request(),
        build_request(temperature=0, ignore_eos=True, **penalties),
        build_request(temperature=2, top_k=0, top_p=1, min_p=0),
        build_request(ignore_eos=True, sampler_options=SamplerOptions(repeat_last_n=-1), **penalties),
        build_request(grammar=GRAMMAR, temperature=2),
        build_request(grammar=GRAMMAR, temperature=0, **penalties),
        build_request("x" * 470, ignore_eos=True),  # The answer spans two batches.
        build_request("x" * 600, ignore_eos=True),  # The first batch has no logits.
        GenerationRequest(prompt_token_ids=[100], seed=-5, is_auditable=True),
    ]
    async with open_answer_writer(server.client, entry) as writer, open_scorer() as scorer:
        # With the second pair, the masks are like a real vocabulary's large ones, and need second listings.
        for max_raised_count, candidate_count in ((256, 64), (0, 16)):
            monkeypatch.setattr(llama_candidates, "MAX_RAISED_COUNT", max_raised_count)
            monkeypatch.setattr(llama_candidates, "CANDIDATE_COUNT", candidate_count)
            answers = [await writer.write_answer(CalibrationRequest(request, 50, [7])) for request in requests]
            assert {answer.has_stop_token for answer in answers} == {False, True}
            for answer in answers:
                margins = await scorer.score_answer(answer)
                assert len(margins) == len(answer.token_ids) + answer.has_stop_token
                assert max(margins) < MAX_ROUNDING_MARGIN, answer.request


async def test_each_kind_of_lie_fails(server, start_server, entry, open_scorer, tmp_path):
    request = CalibrationRequest(build_request(ignore_eos=True), 100, [])
    other_server = await start_server(model=write_model(tmp_path / "other.gguf", seed=1))
    async with open_answer_writer(other_server.client, None) as writer:
        other_model_answer = await writer.write_answer(request)
    async with open_answer_writer(server.client, entry) as writer, open_scorer() as scorer:
        answer = await writer.write_answer(request)
        assert judge_margins(await scorer.score_answer(answer), LIMITS) == "undecided"
        lies = {
            "another model": other_model_answer,
            "another seed": replace(answer, request=build_request(seed=2, ignore_eos=True)),
            "an inserted token": replace(answer, token_ids=[*answer.token_ids[:50], get_token_id("!")]),
        }
        verdicts = {name: judge_margins(await scorer.score_answer(lie), LIMITS) for name, lie in lies.items()}
        assert verdicts == dict.fromkeys(lies, "failed")

        false_stop = replace(answer, request=build_request(temperature=0), token_ids=[], has_stop_token=True)
        [margin] = await scorer.score_answer(false_stop)
        assert MAX_ROUNDING_MARGIN < margin < math.inf
        for token_id in (END_OF_TEXT, 1 << 30):
            lie = replace(answer, token_ids=[answer.token_ids[0], token_id, 100], has_stop_token=True)
            assert await scorer.score_answer(lie) == [0, math.inf, 0, 0]
        margins = await scorer.score_answer(replace(answer, token_ids=[100] * entry.context_tokens))
        assert len(margins) == entry.context_tokens and math.inf in margins


async def test_unscorable_requests_are_refused_and_leave_the_scorer_usable(server, entry, open_scorer):
    edited_entry = replace(entry, context_tokens=4 * entry.context_tokens)
    async with open_answer_writer(server.client, entry) as writer, open_scorer(edited_entry) as scorer:
        answer = await writer.write_answer(CalibrationRequest(build_request(ignore_eos=True), 20, []))
        invalid_requests = [build_request("x" * 1024), GenerationRequest(prompt_token_ids=[1 << 30])]
        validities = [await scorer.is_prompt_valid(request) for request in (answer.request, *invalid_requests)]
        assert validities == [True, False, False]
        with pytest.raises(WorkerError, match="invalid_request"):  # The server refuses the call, after tokenizing.
            await writer.write_answer(CalibrationRequest(replace(invalid_requests[1], is_auditable=True), 5, []))
        for request in (
            invalid_requests[0],
            build_request(seed=-1),
            build_request(repetition_penalty=0.01),
            build_request(sampler_options=SamplerOptions(dry_multiplier=0.8)),
            build_request(temperature=0, frequency_penalty=1, sampler_options=SamplerOptions(samplers=LATE_PENALTIES)),
            build_request(grammar="start: undefined"),
        ):
            with pytest.raises(UnscorableAnswerError):
                await scorer.score_answer(replace(answer, request=request))
        assert max(await scorer.score_answer(answer)) < MAX_ROUNDING_MARGIN


async def test_scorer_refuses_what_would_fail_honest_workers(entry, open_scorer, tmp_path):
    parts = replace(entry.fingerprint_parts, model_options=("--rope-scale 2",))
    for arguments, message in (
        ({"model_file": write_model(tmp_path / "other.gguf", seed=1)}, "the GGUF file differs"),
        ({"model_file": tmp_path / "absent.gguf"}, "cannot audit"),
        ({"entry": replace(entry, fingerprint_parts=parts)}, "--rope-scale 2"),
        ({"entry": replace(entry, sampling=SamplingDefaults(xtc_probability=0.5))}, "xtc"),
        ({"entry": replace(entry, sampling=SamplingDefaults(samplers=LATE_PENALTIES))}, "put penalties first"),
        ({"entry": replace(entry, sampling=SamplingDefaults(samplers=("top_k",)))}, "include temperature"),
        ({"entry": replace_probe(entry, stop_token_ids=(1,))}, "ends answers at"),
        ({"entry": replace_probe(entry, scores=((64, 100, 1.0),))}, "log probabilities differ"),
    ):
        with pytest.raises(ConfigError, match=message):
            async with open_scorer(**arguments):
                pass


async def test_calibrate_prints_limits_that_an_entry_accepts(
    server, start_server, model_file, llama_server_program, tmp_path
):
    config_file, answers_file = tmp_path / "router.toml", tmp_path / "answers.jsonl"
    options = ("--llama-server", server.url, "--model", "model", "--trust-llama-server")
    config_file.write_text((await run_command("fingerprint", *options, cwd=tmp_path)).stdout)
    command = ("calibrate", "--config", config_file, "--model", "model", "--model-file", model_file)
    command += ("--answers-file", answers_file, "--answer-count", 4)
    command += ("--llama-server-program", llama_server_program, "--threads", 1)

    other_server = await start_server(model=write_model(tmp_path / "other.gguf", seed=1))
    result = await run_command(*command, "--llama-server", other_server.url, expected_code=1)
    assert "the GGUF file differs" in result.stderr
    result = await run_command(*command, "--llama-server", server.url, expected_code=1)
    assert "write more answers" in result.stderr

    async with open_answer_writer(server.client, None) as writer:
        answer = await writer.write_answer(CalibrationRequest(build_request(temperature=0, ignore_eos=True), 600, []))
    answers_file.write_bytes(answers_file.read_bytes() + (msgspec.json.encode(answer) + b"\n") * 20)
    output = (await run_command(*command)).stdout
    assert "# answer_count: 24\n" in output
    [entry] = msgspec.convert(
        tomllib.loads(config_file.read_text() + "audit.sample_ratio = 0.1\n" + output)["models"], list[ModelConfig]
    )
    assert entry.audit.limits == MIN_LIMITS


async def test_answer_stays_within_the_routers_limit_of_control_tokens(start_server, llama_server_program, tmp_path):
    output_weights = np.random.default_rng(0).normal(0, 0.1, (260, WIDTH))
    output_weights[1, 0] = 8  # The model always prefers this control token.
    model_file = write_model(tmp_path / "control.gguf", extra_tensors={"output": output_weights})
    server = await start_server(model=model_file)
    entry = await server.export_entry(tmp_path)
    async with (
        open_answer_writer(server.client, entry) as writer,
        open_llama_scorer(entry, model_file, program=str(llama_server_program), thread_count=1) as scorer,
    ):
        for parameters in ({"temperature": 0}, {"top_k": 1}, {"repetition_penalty": 1.1}):
            request = build_request(ignore_eos=True, allows_literal_prompt=True, **parameters)
            answer = await writer.write_answer(CalibrationRequest(request, 40, [13]))
            assert [offset for offset, token_id in enumerate(answer.token_ids) if token_id == 1] == [
                *range(9),
                15,
                23,
                31,
                39,
            ]
            assert max(await scorer.score_answer(answer)) < MAX_ROUNDING_MARGIN
            early_text = replace(answer, token_ids=answer.token_ids[9:10])
            assert max(await scorer.score_answer(early_text)) > LIMITS.max_token_margin
        answer = await writer.write_answer(CalibrationRequest(build_request(ignore_eos=True), 20, []))
        assert answer.token_ids == [1] * 20, "an auditor of release 0.6.0 expects these"
