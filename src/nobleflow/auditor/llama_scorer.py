"""Scores answers of a real model with one prefill each. See journal/audit-scoring.md.

A llama-server builds the prompts, as it does for the workers, and its libllama computes the logits in this process.
"""

import asyncio
import math
import os
import shutil
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, closing
from itertools import pairwise, zip_longest
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil

from nobleflow.auditor.interface import AuditedAnswer, UnscorableAnswerError
from nobleflow.auditor.llama_library import BATCH_TOKENS, LlamaContext
from nobleflow.auditor.margins import Logits, compute_margin, has_auditable_order, list_unsupported_samplers
from nobleflow.auditor.prompt_dates import has_time_of_day, list_dated_prompts
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.audits import MIN_REPETITION_PENALTY
from nobleflow.protocol.generation import GenerationRequest, ModelConfig, ModelProbe
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.grammar_process import BackgroundMatcher, MatcherPool
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.llama_candidates import DENYING_BIAS, CandidateSampler
from nobleflow.worker.llama_client import LlamaRequestError, PromptTooLongError
from nobleflow.worker.llama_draw import Settings
from nobleflow.worker.llama_formats import detect_formats
from nobleflow.worker.llama_launch import create_server_directory, run_llama_server
from nobleflow.worker.llama_model import LoadedModel, examine_model, find_prompt_difference, hash_tool_prompts
from nobleflow.worker.llama_probe import (
    QUANTIZED_TOLERANCE,
    Candidates,
    compute_distance,
    describe_difference,
    tokenize_probe_text,
)
from nobleflow.worker.llama_prompts import PromptBuilder, create_prompt_builder
from nobleflow.worker.llama_sampling import (
    apply_request,
    build_draw_key,
    build_greedy_settings,
    count_allowed_control_tokens,
    is_seeded,
)
from nobleflow.worker.llama_tokens import list_tokens
from nobleflow.worker.llama_weights import WeightsVerifier

_SERVER_OPTIONS = ("--parallel", "1", "--ctx-size", "2048", "--device", "none", "--no-repack", "--cache-ram", "0")
"""The server evaluates a few tokens at its start only, so it needs no GPU, and shares the mapped file."""

Result = TypeVar("Result")


class LlamaScorer:
    """Implements Scorer."""

    def __init__(
        self,
        model: ModelConfig,
        loaded_model: LoadedModel,
        prompt_builder: PromptBuilder,
        tokens: list[bytes],
        sampler: CandidateSampler,
        matcher_pool: MatcherPool,
        context: LlamaContext,
        executor: ThreadPoolExecutor,
    ) -> None:
        self._context_tokens = _get_worker_context_tokens(model)
        self._prompt_limit = min(self._context_tokens, model.context_tokens)
        self._chat_template = loaded_model.properties.chat_template
        self._prompt_builder = prompt_builder
        self._vocabulary_size = len(tokens)
        self._default_options = loaded_model.default_options
        self._sampler = sampler
        self._matcher_pool = matcher_pool
        self._context = context
        self._executor = executor

    async def is_prompt_valid(self, request: GenerationRequest) -> bool:
        return all(await self._list_prompts(request, 0))

    async def _list_prompts(self, request: GenerationRequest, created_at: int) -> list[list[int]]:
        """Return each prompt that an honest worker may build, and an empty one if it may refuse the request.

        Workers of release 0.6.0 build no literal prompts. No worker says which one it has built, so none can lie.
        """
        prompts = [request.prompt_token_ids] if request.prompt_token_ids else []
        texts: list[str] = []
        for is_literal in () if prompts else {False, request.has_literal_prompt}:
            try:
                text = await self._prompt_builder.render_prompt(request, self._context_tokens, is_literal=is_literal)
                texts += list_dated_prompts(text, self._chat_template, created_at)
            except (PromptTooLongError, LlamaRequestError):
                prompts.append([])
        for text in dict.fromkeys(texts):
            try:
                prompts.append(await self._prompt_builder.tokenize_prompt(text, self._context_tokens))
            except (PromptTooLongError, LlamaRequestError):
                prompts.append([])
        return [
            ids if len(ids) < self._prompt_limit and max(ids, default=0) < self._vocabulary_size else []
            for ids in prompts
        ]

    async def score_answer(self, answer: AuditedAnswer) -> list[float]:
        request = answer.request
        settings = apply_request(self._default_options, request)
        if not (request.is_auditable and is_seeded(request)):
            raise UnscorableAnswerError(f"the request has is_auditable={request.is_auditable} and seed={request.seed}")
        if samplers := list_unsupported_samplers(settings):
            raise UnscorableAnswerError(f"the request uses {samplers=}")
        if not has_auditable_order(settings):
            raise UnscorableAnswerError(f"the request has samplers={settings['samplers']}")
        if settings["repeat_penalty"] < MIN_REPETITION_PENALTY:
            raise UnscorableAnswerError(f"the request's repetition_penalty is below {MIN_REPETITION_PENALTY}")
        if not (prompts := list(filter(None, await self._list_prompts(request, answer.created_at)))):
            raise UnscorableAnswerError("the request's prompt is invalid")
        rows = [await self._score_tokens(prompt_token_ids, answer, settings) for prompt_token_ids in prompts]
        margins = [min(margins) for margins in zip_longest(*rows, fillvalue=math.inf)]
        # What follows an invalid token has no logits, and may be another worker's.
        margin_count = len(answer.token_ids) + answer.has_stop_token
        return [*margins, math.inf, *[0.0] * margin_count][:margin_count]

    async def _score_tokens(
        self, prompt_token_ids: list[int], answer: AuditedAnswer, settings: Settings
    ) -> list[float]:
        """The margins end before the first token that is invalid or exceeds the context."""
        prompt_count, margin_count = len(prompt_token_ids), len(answer.token_ids) + answer.has_stop_token
        valid_count = next(
            (offset for offset, token_id in enumerate(answer.token_ids) if not self._is_answer_token(token_id)),
            margin_count,
        )
        scored_count = min(valid_count, self._context_tokens - prompt_count)
        context = prompt_token_ids + answer.token_ids
        evaluated_count = prompt_count + scored_count - 1 if scored_count else 0

        def score_batch(positions: range, offsets: range, masks: list[TokenMask | None]) -> list[float]:
            rows = self._context.append_tokens(context[positions.start : positions.stop], len(offsets))
            return [score_token(*arguments) for arguments in zip(offsets, masks, rows, strict=True)]

        def score_token(offset: int, mask: TokenMask | None, logits: Logits) -> float:
            if mask and not mask.allowed_count:  # The worker ends a complete answer without a draw.
                return math.inf if offset < len(answer.token_ids) else 0.0
            token_ids = answer.token_ids[offset : offset + 1] or self._sampler.stop_token_ids
            draw_key, prefix = build_draw_key(answer.request, offset), context[: prompt_count + offset]
            margin = compute_margin(self._sampler, settings, prefix, mask, draw_key, logits, token_ids)
            control_ids = self._sampler.control_token_ids
            if margin and count_allowed_control_tokens(answer.request, answer.token_ids[:offset], control_ids) <= 0:
                logits = logits.copy()  # The first margin is that of a worker of 0.6.0, which denies none.
                logits[list(control_ids)] += DENYING_BIAS
                margin = min(margin, compute_margin(self._sampler, settings, prefix, mask, draw_key, logits, token_ids))
            return margin

        grammar = answer.request.grammar
        matcher = None if grammar is None else BackgroundMatcher(self._matcher_pool, grammar, lambda is_ready: None)
        margins: list[float] = []
        try:
            for start in range(0, evaluated_count, BATCH_TOKENS):
                positions = range(start, min(start + BATCH_TOKENS, evaluated_count))
                offsets = range(len(margins), positions.stop - prompt_count + 1)
                masks = [matcher and await _compute_mask(matcher, answer.token_ids[:offset]) for offset in offsets]
                margins += await self._run_blocking(score_batch, positions, offsets, masks)
        finally:
            if matcher:
                matcher.release_process()
            await asyncio.shield(self._run_blocking(self._context.erase_tokens))
        return margins

    def _is_answer_token(self, token_id: int) -> bool:
        return token_id < self._vocabulary_size and token_id not in self._sampler.stop_token_ids

    def _run_blocking(self, function: Callable[..., Result], *arguments: object) -> asyncio.Future[Result]:
        return asyncio.wrap_future(self._executor.submit(function, *arguments))


async def _compute_mask(matcher: BackgroundMatcher, answer_token_ids: list[int]) -> TokenMask:
    if task := matcher.request_mask(answer_token_ids):
        await task
    if (mask := matcher.get_mask(answer_token_ids)) is None:
        raise UnscorableAnswerError(f"the grammar has no mask at offset={len(answer_token_ids)}")
    return mask


@asynccontextmanager
async def open_llama_scorer(
    model: ModelConfig, model_file: Path, *, program: str = "llama-server", thread_count: int | None = None
) -> AsyncIterator[LlamaScorer]:
    """Raise ConfigError unless `program` and `model_file` compute what the workers of `model` do."""
    if (program_path := shutil.which(program)) is None:
        raise ConfigError(f"audits of model={model.name!r} need llama.cpp, but there is no {program=}")
    thread_count = thread_count or _count_cores()
    async with AsyncExitStack() as resources:
        try:
            directory = create_server_directory()
            options = (
                *_SERVER_OPTIONS,
                "--threads",
                str(thread_count),
                *(model.source.server_options if model.source else ()),
            )
            client = await resources.enter_async_context(run_llama_server(program_path, model_file, options, directory))
            verifier = WeightsVerifier(client.url, directory, is_trusted=True)
            loaded_model = await examine_model(client, model_file, verifier)
            formats = await detect_formats(client, loaded_model.properties, is_reference=False)
            _verify_model(model, loaded_model, await hash_tool_prompts(client, loaded_model.properties, formats))
            parts, properties = model.fingerprint_parts, loaded_model.properties
            if parts and (
                cause := await find_prompt_difference(client, properties, parts, serves_tools=bool(model.tool_format))
            ):
                raise WorkerError(cause)
            tokens, control_token_ids = await list_tokens(client, formats.marker_tokens)
            prompt_builder = await create_prompt_builder(client, control_token_ids, formats.marker_tokens)
            stop_token_ids = await client.list_stop_tokens(build_greedy_settings([]))
        except WorkerError as error:
            raise ConfigError(f"cannot audit model={model.name!r} with {model_file=!s}: {error}") from error
        matcher_pool = resources.enter_context(closing(MatcherPool(tokens, {*control_token_ids, *stop_token_ids})))
        # One thread runs all calls in their order, so `close` follows a cancelled call that is still running.
        executor = resources.enter_context(ThreadPoolExecutor(1))
        arguments = Path(program_path), model_file, _get_worker_context_tokens(model), thread_count
        context = await asyncio.wrap_future(executor.submit(LlamaContext, *arguments))
        resources.push_async_callback(lambda: asyncio.wrap_future(executor.submit(context.close)))
        if probe := parts.probe if parts else None:
            token_ids = await tokenize_probe_text(client, {position for position, _, _ in probe.scores})
            distance = await asyncio.wrap_future(executor.submit(_measure_distance, context, token_ids, probe))
            if difference := describe_difference(probe, stop_token_ids, distance, QUANTIZED_TOLERANCE):
                raise ConfigError(f"cannot audit model={model.name!r} with {program=}: {difference}")
        sampler = CandidateSampler(tokens, stop_token_ids, control_token_ids)
        yield LlamaScorer(model, loaded_model, prompt_builder, tokens, sampler, matcher_pool, context, executor)


def _measure_distance(context: LlamaContext, token_ids: list[int], probe: ModelProbe) -> float:
    """Probe the library that scores the answers, and not the server that builds their prompts."""
    candidates: Candidates = {}
    for start, end in pairwise(sorted({0, *(position for position, _, _ in probe.scores)})):
        for batch_start in range(start, end, BATCH_TOKENS):
            [logits] = context.append_tokens(token_ids[batch_start : min(batch_start + BATCH_TOKENS, end)], 1)
        scores = logits - np.logaddexp.reduce(logits.astype(np.float64))
        candidates[end] = {id_: float(scores[id_]) for position, id_, _ in probe.scores if position == end}
    context.erase_tokens()
    return compute_distance(probe.scores, candidates)


def _get_worker_context_tokens(model: ModelConfig) -> int:
    """The fingerprint fixes it, even if the operator has edited the entry's `context_tokens`."""
    return model.fingerprint_parts.context_tokens if model.fingerprint_parts else model.context_tokens


def _verify_model(model: ModelConfig, loaded_model: LoadedModel, tool_prompts: str) -> None:
    """Any difference would fail every honest worker."""
    parts, identity = model.fingerprint_parts, loaded_model.identity
    if options := list(identity.model_options or (parts.model_options if parts else ())):
        raise WorkerError(f"the auditor cannot apply llama-server's {options=}")
    entry = ServedModel(model.name, model.fingerprint, _get_worker_context_tokens(model), parts)
    if differences := identity.list_differences(entry, entry.context_tokens):
        raise WorkerError("; ".join(differences))
    if parts and parts.tool_prompts not in ("", tool_prompts):
        raise WorkerError("this llama-server builds other prompts with tools than the reference server")
    if has_time_of_day(identity.chat_template):
        raise WorkerError("the chat template reads the time of day, so a worker's prompt is unknown")
    request = GenerationRequest().apply_defaults(model.sampling) if model.sampling else GenerationRequest()
    if not has_auditable_order(settings := apply_request(loaded_model.default_options, request)):
        raise WorkerError(
            f"the auditor cannot apply samplers={settings['samplers']}; "
            "in the entry's `sampling.samplers`, put penalties first and include temperature"
        )
    if samplers := list_unsupported_samplers(settings):
        raise WorkerError(f"the auditor cannot apply {samplers=}; turn them off in the entry's `sampling`")


def _count_cores() -> int:
    available_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(available_count, psutil.cpu_count(logical=False) or available_count)
