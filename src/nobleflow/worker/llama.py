"""A generator on llama-server that continues from token ids.

The server's streaming mode omits the id of every token that ends inside a UTF-8 character, so it cannot supply an
exact prefix. Each step therefore makes one short non-streaming call per job, on a slot that keeps the job's cache.
See journal/llama-server-continuation.md.
"""

import asyncio
import time
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from random import Random

from nobleflow.protocol.generation import FinishReason, GenerationRequest
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.interface import GeneratorListener, GeneratorProfile
from nobleflow.worker.job import Job
from nobleflow.worker.llama_client import LlamaClient, LlamaRequestError, LlamaServerError, compute_fingerprint

STEP_TOKENS = 4
CALIBRATION_TOKENS = 64
TARGET_CHUNK_SECONDS = 0.4
MIN_CHUNK_TOKENS = 16
PREDICTION_MARGIN = 1.25
"""A step that overruns its prediction starts a standby, and can cost the volunteer the answer's pay."""
PREDICTION_DECAY = 0.95


@dataclass(slots=True, eq=False)
class _SlotJob:
    job: Job
    slot_index: int
    prompt_token_ids: list[int] = field(default_factory=list)
    """Empty until the job is accepted."""

    def get_context(self) -> list[int]:
        return self.prompt_token_ids + self.job.prefix_token_ids + self.job.token_ids


class LlamaGenerator:
    def __init__(self, client: LlamaClient, profile: GeneratorProfile, context_tokens: int) -> None:
        self.profile = profile
        self.step_count = 0
        self.step_end_time = 0.0
        self._client = client
        self._context_tokens = context_tokens
        self._listener: GeneratorListener
        self._jobs: dict[Job, _SlotJob] = {}
        """The unfinished jobs, oldest first."""
        self._new_jobs: asyncio.Queue[_SlotJob] = asyncio.Queue()
        self._has_work = asyncio.Event()
        self._duration_ratios: dict[tuple[int, bool], float] = {}
        """Recent peak of measured over nominal step time, by decoding job count and presence of a chunk."""

    def start(self, listener: GeneratorListener) -> None:
        self._listener = listener

    def prepare_job(self, job: Job) -> None:
        used_indexes = {state.slot_index for state in self._jobs.values()}
        self._jobs[job] = _SlotJob(job, min(set(range(self.profile.slot_count)) - used_indexes))
        self._new_jobs.put_nowait(self._jobs[job])

    def update_job(self, job: Job) -> None:
        if job.finish_reason:
            self._report_empty_step()
        else:
            self._has_work.set()

    def remove_job(self, job: Job) -> None:
        self._jobs.pop(job, None)

    async def run(self) -> None:
        """Serve jobs until cancelled. Raise an ExceptionGroup of LlamaServerError if the server is lost."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_steps())
            while True:
                tasks.create_task(self._accept_job(await self._new_jobs.get()))

    async def _accept_job(self, state: _SlotJob) -> None:
        job = state.job
        try:
            prompt_token_ids = await self._client.tokenize_prompt(job.request)
        except LlamaRequestError as error:
            if error.status != HTTPStatus.BAD_REQUEST and job in self._jobs:
                # The prompt may be the cause, and `failed` would let it quarantine every worker in turn.
                self._listener.handle_job_failed(job, "invalid_request")
            prompt_token_ids = []
        if job not in self._jobs:
            return
        state.prompt_token_ids, job.prompt_token_count = prompt_token_ids, len(prompt_token_ids)
        if not 0 < job.prompt_token_count < self._context_tokens:
            self._listener.handle_job_failed(job, "invalid_prompt")
            return
        self._listener.handle_job_accepted(job)
        if job.context_token_count >= self._context_tokens:
            self._finish_without_tokens(job, "length")
        else:
            self._has_work.set()

    def _finish_without_tokens(self, job: Job, reason: FinishReason) -> None:
        """Every worker of the pool would decide the same, so a refusal would only send the job to each in turn."""
        job.finish_reason = reason
        self.remove_job(job)
        self._report_empty_step()

    def _report_empty_step(self) -> None:
        self.step_count += 1
        self._listener.handle_step(False, True)

    async def _run_steps(self) -> None:
        has_tokens = is_urgent = False
        while True:
            decoding = [state for state in self._jobs.values() if state.job.token_ids]
            prefilling = next((state for state in self._jobs.values() if _needs_prefill(state)), None)
            if not decoding and prefilling is None:
                self.step_end_time = 0.0
                self._listener.handle_step(has_tokens, is_urgent)
                has_tokens = is_urgent = False
                self._has_work.clear()
                await self._has_work.wait()
                continue
            await self._run_step(decoding, prefilling, has_tokens, is_urgent)
            has_tokens = True
            is_urgent = prefilling is not None or any(state.job.finish_reason for state in decoding)

    async def _run_step(
        self, decoding: list[_SlotJob], prefilling: _SlotJob | None, has_tokens: bool, is_urgent: bool
    ) -> None:
        """`has_tokens` and `is_urgent` describe the previous step, which is reported with this one's prediction."""
        nominal_seconds = STEP_TOKENS / self.profile.decode_tokens_per_second
        if prefilling is not None:
            job = prefilling.job
            chunk_end = min(job.prefill_position + self.profile.prefill_chunk_tokens, job.context_token_count)
            nominal_seconds += (chunk_end - job.prefill_position) / self.profile.prefill_tokens_per_second
        step_kind = (len(decoding), prefilling is not None)
        ratio = self._duration_ratios.get(step_kind, max(1.0, len(decoding)))
        start_time = time.monotonic()
        self.step_count += 1
        self.step_end_time = start_time + PREDICTION_MARGIN * ratio * nominal_seconds
        self._listener.handle_step(has_tokens, is_urgent or prefilling is not None)
        async with asyncio.TaskGroup() as tasks:
            for state in decoding:
                tasks.create_task(self._advance_job(state, None))
            if prefilling is not None:
                tasks.create_task(self._advance_job(prefilling, chunk_end))
        self.step_count += 1
        measured_ratio = (time.monotonic() - start_time) / nominal_seconds
        self._duration_ratios[step_kind] = max(measured_ratio, PREDICTION_DECAY * ratio)

    async def _advance_job(self, state: _SlotJob, chunk_end: int | None) -> None:
        """Prefill up to `chunk_end`, or decode if it is None. An assigned job's last chunk yields its first token."""
        job = state.job
        try:
            if chunk_end is None:
                await self._generate_tokens(state, STEP_TOKENS)
                return
            if job.epoch and chunk_end == job.context_token_count:
                await self._generate_tokens(state, 1)
            else:
                await self._client.complete(state.slot_index, state.get_context()[:chunk_end], 0, job.request)
            job.prefill_position = min(chunk_end, job.context_token_count)
        except LlamaRequestError as error:
            if job not in self._jobs:
                return
            if error.status != HTTPStatus.BAD_REQUEST:
                self._listener.handle_job_failed(job, "failed")
            elif job.prefix_token_ids or job.token_ids:
                self._listener.handle_job_failed(job, "invalid_request")
            else:
                self._listener.handle_job_failed(job, "invalid_prompt")

    async def _generate_tokens(self, state: _SlotJob, token_count: int) -> None:
        job = state.job
        context = state.get_context()
        remaining_count = min(job.prompt_token_count + job.max_tokens, self._context_tokens) - len(context)
        token_ids: list[int] = []
        is_end_of_text = False
        if remaining_count > 0:
            completion = await self._client.complete(
                state.slot_index, context, min(token_count, remaining_count), job.request
            )
            # The last id is then the end-of-text token, which is not part of the answer.
            is_end_of_text = completion.stop_type == "eos"
            token_ids = (completion.tokens[:-1] if is_end_of_text else completion.tokens)[:remaining_count]
        is_at_limit = len(token_ids) >= remaining_count
        job.token_ids += token_ids
        if is_end_of_text or is_at_limit:
            job.finish_reason = "length" if is_at_limit else "stop"
            self.remove_job(job)


def _needs_prefill(state: _SlotJob) -> bool:
    job = state.job
    if not state.prompt_token_ids or job.token_ids:
        return False
    return bool(job.epoch) or job.prefill_position < job.context_token_count


async def create_llama_generator(client: LlamaClient, model: str, model_file: Path | None) -> LlamaGenerator:
    """Fingerprint the server's model, measure its speeds, and verify that its slots keep their caches."""
    properties = await client.get_properties()
    fingerprint = await compute_fingerprint(properties, model_file)
    request = GenerationRequest(ignore_eos=True)
    # Random ids, so that an earlier run's cache does not shorten the prefill.
    context = Random().choices(range(100, 250), k=CALIBRATION_TOKENS)
    start_time = time.monotonic()
    context += (await client.complete(0, context, 1, request)).tokens
    prefill_speed = CALIBRATION_TOKENS / (time.monotonic() - start_time)
    if properties.total_slots > 1:
        await client.complete(1, context[:1], 1, request)
    start_time = time.monotonic()
    completion = await client.complete(0, context, STEP_TOKENS, request)
    decode_speed = STEP_TOKENS / (time.monotonic() - start_time)
    if completion.timings.prompt_n > CALIBRATION_TOKENS // 2:
        raise LlamaServerError("llama-server clears the cache of an idle slot; start it with --cache-ram 0")
    chunk_tokens = max(MIN_CHUNK_TOKENS, int(TARGET_CHUNK_SECONDS * prefill_speed))
    slot_count = min(properties.total_slots, MAX_SLOTS)
    profile = GeneratorProfile(model, fingerprint, slot_count, prefill_speed, decode_speed, chunk_tokens)
    return LlamaGenerator(client, profile, properties.context_tokens)
