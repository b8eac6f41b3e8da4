"""Examines a llama-server, and creates the generator for it."""

import asyncio
import time
from collections.abc import Callable
from random import Random

from nobleflow.protocol.generation import GRAMMAR, GenerationRequest, compute_prefill_work
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.grammar import create_tokenizer
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.llama import LlamaGenerator
from nobleflow.worker.llama_client import SHARED_CONTEXT_ADVICE, LlamaClient, LlamaServerError, ServerProperties
from nobleflow.worker.llama_sampling import ServerSampler
from nobleflow.worker.llama_timing import STEP_TOKENS, fit_predictor
from nobleflow.worker.llama_tokens import list_tokens
from nobleflow.worker.status import Event, SlotsLimited

CALIBRATION_TOKENS = 192
DEFAULT_SERVER_SLOT_COUNT = 4
"""Without --parallel, the server has this many slots in one context, and reports the whole context for each."""

_REQUEST = GenerationRequest(ignore_eos=True)


async def create_llama_generator(
    client: LlamaClient,
    sampler: ServerSampler,
    properties: ServerProperties,
    model: str,
    fingerprint: str,
    *,
    slot_count: int | None,
    print_event: Callable[[Event], None],
) -> LlamaGenerator:
    """Without `slot_count`, use as many slots as are certain to have a whole context each."""
    if slot_count and slot_count > properties.total_slots:
        raise LlamaServerError(f"--slots {slot_count} exceeds llama-server's total_slots={properties.total_slots}")

    tokenizer = await asyncio.to_thread(create_tokenizer, *await list_tokens(client))
    token_count = min(CALIBRATION_TOKENS, properties.context_tokens // 2)
    context = Random(0).choices(range(100, 250), k=token_count)
    await sampler.sample_tokens(0, context[:1], 1, _REQUEST, reuses_cache=False)  # The first call loads the weights.
    prefill_seconds = {
        count: await _time_prefill(sampler, context[:count]) for count in (token_count // 3, token_count)
    }
    # Each later prompt extends the cache, because a model with recurrent layers cannot step back.
    context.append(context[0])
    start_time = time.perf_counter()
    context += (await sampler.sample_tokens(0, context, STEP_TOKENS, _REQUEST, reuses_cache=True)).tokens
    decode_seconds = (time.perf_counter() - start_time) / STEP_TOKENS
    predictor = fit_predictor(decode_seconds, prefill_seconds)

    if slot_count != 1 and properties.total_slots > 1:
        clears_idle_slots = await _detect_clearing_of_idle_slots(sampler, context)
        if slot_count and clears_idle_slots:
            raise LlamaServerError(SHARED_CONTEXT_ADVICE)
        if not slot_count and (clears_idle_slots or properties.total_slots == DEFAULT_SERVER_SLOT_COUNT):
            slot_count = 1
            print_event(SlotsLimited(properties.total_slots))
    profile = GeneratorProfile(
        model,
        fingerprint,
        slot_count or min(properties.total_slots, MAX_SLOTS),
        compute_prefill_work(token_count) / prefill_seconds[token_count],
        1 / decode_seconds,
        predictor.get_max_chunk_tokens(),
        capabilities=(GRAMMAR,),
    )
    return LlamaGenerator(client, sampler, tokenizer, profile, predictor, properties.context_tokens)


async def _time_prefill(sampler: ServerSampler, context: list[int]) -> float:
    start_time = time.perf_counter()
    await sampler.sample_tokens(0, context, 1, _REQUEST, reuses_cache=False)
    return time.perf_counter() - start_time


async def _detect_clearing_of_idle_slots(sampler: ServerSampler, cached_context: list[int]) -> bool:
    """Only a server whose slots share one context does this, but not with --cache-ram 0."""
    await sampler.sample_tokens(1, cached_context[:1], 1, _REQUEST, reuses_cache=False)
    completion = await sampler.sample_tokens(0, cached_context, 1, _REQUEST, reuses_cache=True)
    return completion.timings.prompt_n > len(cached_context) // 2
