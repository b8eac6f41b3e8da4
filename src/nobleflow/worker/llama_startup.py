"""Examines a llama-server, and creates the generator for it."""

import time
from collections.abc import Callable
from random import Random

from nobleflow.protocol.generation import (
    AUDITABLE,
    GRAMMAR,
    GenerationRequest,
    compute_prefill_work,
    encode_tool_prompts,
)
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.grammar_process import MatcherPool
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.llama import LlamaGenerator
from nobleflow.worker.llama_candidates import CandidateSampler
from nobleflow.worker.llama_client import SHARED_CONTEXT_ADVICE, LlamaClient, LlamaServerError
from nobleflow.worker.llama_formats import detect_formats
from nobleflow.worker.llama_host_memory import HostMemory, UnsuitableDirectoryError, find_save_directory
from nobleflow.worker.llama_model import LoadedModel, hash_tool_prompts
from nobleflow.worker.llama_prompts import create_prompt_builder
from nobleflow.worker.llama_sampling import ServerSampler, build_greedy_settings
from nobleflow.worker.llama_slots import SlotLayout, SlotTable
from nobleflow.worker.llama_timing import STEP_TOKENS, fit_predictor
from nobleflow.worker.llama_tokens import list_tokens
from nobleflow.worker.status import Event, HostCacheDisabled, HostCacheEnabled

CALIBRATION_TOKENS = 192
DEFAULT_SERVER_SLOT_COUNT = 4
"""Without --parallel, the server has this many slots in one context, and reports the whole context for each."""

_CHECKPOINT_TEST_TOKENS = 24
_TRUE_VALUES = ("1", "on", "true", "enabled")
_REQUEST = GenerationRequest(ignore_eos=True)


async def create_llama_generator(
    client: LlamaClient,
    loaded_model: LoadedModel,
    model: str,
    fingerprint: str,
    *,
    slot_count: int | None,
    cache_byte_count: int | None,
    print_event: Callable[[Event], None],
) -> LlamaGenerator:
    """Without `slot_count`, use as many slots as are certain to have a whole context each."""
    properties, greedy_settings = loaded_model.properties, build_greedy_settings(loaded_model.adapters)
    if slot_count and slot_count > properties.total_slots:
        raise LlamaServerError(f"--slots {slot_count} exceeds llama-server's total_slots={properties.total_slots}")

    formats = await detect_formats(client, properties, is_reference=False)
    capabilities = GRAMMAR, AUDITABLE, encode_tool_prompts(await hash_tool_prompts(client, properties, formats))
    tokens, control_token_ids = await list_tokens(client, formats.marker_tokens)
    stop_token_ids = await client.list_stop_tokens(greedy_settings)

    sampler = ServerSampler(client, loaded_model.default_options, loaded_model.adapters, properties.context_tokens)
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
    prefill_speed = compute_prefill_work(token_count) / prefill_seconds[token_count]

    host_memory, may_speculate = HostMemory(client, greedy_settings), await client.may_speculate()
    if cache_byte_count != 0:
        try:
            if may_speculate:  # A restore omits a draft model's cache. The server then aborts, or mixes up slots.
                raise UnsuitableDirectoryError("llama-server has speculative decoding or --no-slots")
            await host_memory.calibrate(find_save_directory(loaded_model.process), cache_byte_count)
            speed = round(host_memory.save_tokens_per_second)
            print_event(HostCacheEnabled(host_memory.byte_count, host_memory.token_count, speed))
        except UnsuitableDirectoryError as error:
            print_event(HostCacheDisabled(str(error)))
    layout = await _find_slot_layout(sampler, loaded_model, slot_count, context)
    needs_checkpoints = await _detect_need_for_checkpoints(sampler, context[:_CHECKPOINT_TEST_TOKENS])
    if needs_checkpoints and loaded_model.has_sliding_window and layout.shared_token_count:
        # The server aborts if other slots have taken the cells that a checkpoint of such layers needs.
        if slot_count:
            raise LlamaServerError(SHARED_CONTEXT_ADVICE)
        layout = SlotLayout(1)
    for slot_index in range(properties.total_slots):  # An earlier run may have left conversations.
        await host_memory.clear_slot(slot_index)
    profile = GeneratorProfile(
        model,
        fingerprint,
        layout.server_slot_count,
        prefill_speed,
        1 / decode_seconds,
        predictor.get_max_chunk_tokens(),
        capabilities=capabilities,
    )
    return LlamaGenerator(
        client,
        await create_prompt_builder(client, control_token_ids, formats.marker_tokens),
        SlotTable(client, layout, host_memory, prefill_speed, needs_checkpoints=needs_checkpoints),
        sampler,
        CandidateSampler(tokens, stop_token_ids, control_token_ids),
        MatcherPool(tokens, {*control_token_ids, *stop_token_ids}),
        profile,
        predictor,
        properties.context_tokens,
        # After a rejected draft, the server restores a recurrent state but applies the penalties wrongly.
        needs_single_tokens=needs_checkpoints and may_speculate,
    )


async def _find_slot_layout(
    sampler: ServerSampler, loaded_model: LoadedModel, slot_count: int | None, cached_context: list[int]
) -> SlotLayout:
    properties, process = loaded_model.properties, loaded_model.process
    server_slot_count = slot_count or min(properties.total_slots, MAX_SLOTS)
    if server_slot_count == 1:
        return SlotLayout(1)
    if await _detect_clearing_of_idle_slots(sampler, cached_context):
        if slot_count:
            raise LlamaServerError(SHARED_CONTEXT_ADVICE)
        return SlotLayout(1)
    is_unified = process is not None and any(map(process.has_flag, ("--kv-unified", "-kvu")))
    is_unified |= process is not None and (process.environment or {}).get("LLAMA_ARG_KV_UNIFIED") in _TRUE_VALUES
    is_shared = is_unified or (not slot_count and properties.total_slots == DEFAULT_SERVER_SLOT_COUNT)
    return SlotLayout(server_slot_count, properties.context_tokens if is_shared else 0)


async def _time_prefill(sampler: ServerSampler, context: list[int]) -> float:
    start_time = time.perf_counter()
    await sampler.sample_tokens(0, context, 1, _REQUEST, reuses_cache=False)
    return time.perf_counter() - start_time


async def _detect_need_for_checkpoints(sampler: ServerSampler, context: list[int]) -> bool:
    """With recurrent or sliding-window layers, the server evaluates more than the token in which a prompt differs."""
    await sampler.sample_tokens(0, context, 1, _REQUEST, reuses_cache=False)
    completion = await sampler.sample_tokens(0, [*context[:2], 0], 1, _REQUEST, reuses_cache=True)
    return completion.timings.prompt_n > 1


async def _detect_clearing_of_idle_slots(sampler: ServerSampler, cached_context: list[int]) -> bool:
    """Only a server whose slots share one context does this, but not with --cache-ram 0."""
    await sampler.sample_tokens(1, cached_context[:1], 1, _REQUEST, reuses_cache=False)
    completion = await sampler.sample_tokens(0, cached_context, 1, _REQUEST, reuses_cache=True)
    return completion.timings.prompt_n > len(cached_context) // 2
