"""A generator on llama-server that continues from token ids.

The server's streaming mode omits the id of every token that ends inside a UTF-8 character, so it cannot supply an
exact prefix. Each step therefore makes one short non-streaming call per job, on a slot that keeps the job's cache.
See journal/llama-server-continuation.md.
"""

import asyncio
import time
from functools import partial
from http import HTTPStatus

import msgspec

from nobleflow.protocol.worker import compute_tokenization_timeout
from nobleflow.worker.context_cache import ContextCache
from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.grammar_process import BackgroundMatcher, Draft, MatcherPool
from nobleflow.worker.interface import GeneratorListener, GeneratorProfile
from nobleflow.worker.job import Job
from nobleflow.worker.llama_candidates import DENYING_BIAS, CandidateSampler
from nobleflow.worker.llama_client import END_OF_ANSWER, Completion, LlamaClient, LlamaRequestError, PromptTooLongError
from nobleflow.worker.llama_job import SlotJob
from nobleflow.worker.llama_prompts import PromptBuilder
from nobleflow.worker.llama_sampling import (
    ServerSampler,
    build_draw_key,
    count_allowed_control_tokens,
    draws_plain_tokens,
)
from nobleflow.worker.llama_slots import SlotTable
from nobleflow.worker.llama_timing import MAX_CHUNK_SECONDS, PREDICTION_MARGIN, SHORT_CHUNK_SECONDS, Step, StepPredictor

MASK_WAIT_SECONDS = 0.01
"""A step waits this long for the masks that the previous one has made necessary, and then runs without their jobs."""


class LlamaGenerator:
    def __init__(
        self,
        client: LlamaClient,
        prompt_builder: PromptBuilder,
        slots: SlotTable,
        sampler: ServerSampler,
        candidate_sampler: CandidateSampler,
        matcher_pool: MatcherPool,
        profile: GeneratorProfile,
        predictor: StepPredictor,
        context_tokens: int,
        *,
        needs_single_tokens: bool,
    ) -> None:
        """With `needs_single_tokens`, every call samples one token, so that the server cannot speculate."""
        self._needs_single_tokens = needs_single_tokens
        self.profile = profile
        self.step_count = 0
        self.step_end_time = 0.0
        self.cache: ContextCache | None = slots.cache
        self._client = client
        self._prompt_builder = prompt_builder
        self._sampler = sampler
        self._candidate_sampler = candidate_sampler
        self._matcher_pool = matcher_pool
        self._matchers: dict[Job, BackgroundMatcher] = {}
        self._predictor = predictor
        self._listener: GeneratorListener
        self._slots = slots
        self._jobs: dict[Job, SlotJob | None] = {}
        """Oldest first. The value is None until the job is accepted."""
        self._new_jobs: asyncio.Queue[Job] = asyncio.Queue()
        self._tokenizations: dict[Job, asyncio.Task[None]] = {}
        self._harm_deadlines: dict[Job, float] = {}
        """The timeout of each long prompt that is being tokenized. It outlasts the job, as the server's work does."""
        self.predicted_step_seconds = 0.0
        """Of the running step; 0 if there is none."""
        self._initial_reply_counts: dict[Job, int] = {}
        """The client's `reply_count` when each job arrived."""
        self._stepping_jobs: list[Job] = []
        """The job that the running step prefills, or else those that it decodes."""
        self._has_tokens = self._is_urgent = False
        """What the next report has to announce."""
        self._has_work = asyncio.Event()
        slots.handle_operation = self._has_work.set
        client.handle_sleep = self._handle_sleep
        self.limit_context(context_tokens, profile.model_fingerprint)

    def start(self, listener: GeneratorListener) -> None:
        self._listener = listener

    def limit_context(self, context_tokens: int, fingerprint: str) -> None:
        """Behave like a server with that smaller context. The generator must have no job."""
        self._context_tokens = context_tokens
        slot_count, extra_count = self._slots.layout.count_sequences(context_tokens)
        self.profile = msgspec.structs.replace(
            self.profile,
            model_fingerprint=fingerprint,
            slot_count=slot_count,
            extra_sequence_count=extra_count,
            shared_context_tokens=self._slots.layout.shared_token_count if extra_count else 0,
        )

    def _handle_sleep(self) -> None:
        """A prefill that the worker takes for cached would be one long step that it has not announced."""
        self._slots.forget_slots()
        for state in self._list_unfinished_jobs():
            self.update_job(state.job)

    def prepare_job(self, job: Job) -> None:
        self._jobs[job] = None
        self._initial_reply_counts[job] = self._client.reply_count
        self._new_jobs.put_nowait(job)
        if job.request.grammar is not None:
            handle_result = partial(self._handle_mask, job)
            self._matchers[job] = BackgroundMatcher(self._matcher_pool, job.request.grammar, handle_result)
            self._request_mask(job)

    def _request_mask(self, job: Job) -> asyncio.Task[None] | None:
        matcher = self._matchers.get(job)
        return matcher.request_mask(job.prefix_token_ids + job.token_ids) if matcher else None

    def _get_mask(self, job: Job) -> TokenMask | None:
        matcher = self._matchers.get(job)
        return matcher.get_mask(job.prefix_token_ids + job.token_ids) if matcher else None

    def _handle_mask(self, job: Job, is_ready: bool) -> None:
        if is_ready:
            self._has_work.set()
        else:
            self._listener.handle_job_failed(job, "invalid_request")

    def is_preparing_job(self, job: Job) -> bool:
        return self._client.reply_count > self._initial_reply_counts[job]

    def update_job(self, job: Job) -> None:
        state = self._jobs.get(job)
        if state is None:
            return
        if self._update_progress(state):
            self.step_count += 1
            self._listener.handle_step(True, True)
        if state.count_remaining_tokens() > 0:
            self._request_mask(job)
        self._has_work.set()

    def _release_resources(self, job: Job, state: SlotJob | None) -> None:
        if matcher := self._matchers.pop(job, None):
            matcher.release_process()
        if state and not state.has_left_slot:
            state.has_left_slot = True
            self._slots.release_slot(state.slot, job, state.cache_scope, state.get_context())

    def remove_job(self, job: Job) -> None:
        self._release_resources(job, self._jobs.pop(job, None))
        remaining_seconds = self._harm_deadlines.get(job, 0.0) - time.monotonic()
        if remaining_seconds > 0 and self.is_preparing_job(job):
            asyncio.get_running_loop().call_later(remaining_seconds, self._expire_tokenization, job)
        else:
            self._cancel_tokenization(job)
            if job.is_stopped and not job.is_accepted and job.has_long_request:
                self._listener.handle_harmless_job(job)

    def _expire_tokenization(self, job: Job) -> None:
        if job in self._harm_deadlines and not self._tokenizations[job].done():
            self._listener.handle_harmful_job(job)
        self._cancel_tokenization(job)

    def _cancel_tokenization(self, job: Job) -> None:
        self._harm_deadlines.pop(job, None)
        self._initial_reply_counts.pop(job, None)
        if task := self._tokenizations.pop(job, None):
            task.cancel()

    def report_crash(self) -> None:
        """The server is lost. Name all long prompts that it was tokenizing, or else the longest, or its step's jobs.

        If it has answered nothing since a job arrived, it may have stopped before, so that job is not named.
        """
        jobs = list(filter(self.is_preparing_job, self._jobs))
        if long_jobs := list(filter(self.is_preparing_job, self._harm_deadlines)):
            jobs = long_jobs
        elif new_jobs := [job for job in jobs if self._jobs[job] is None]:
            jobs = [max(new_jobs, key=lambda job: job.request_bytes)]
        else:
            jobs = [job for job in jobs if job in self._stepping_jobs]
        for job in jobs:
            self._listener.handle_harmful_job(job)

    async def run(self) -> None:
        """Serve jobs until cancelled. Raise an ExceptionGroup of LlamaServerError if the server is lost."""
        self._matcher_pool.start()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._run_steps())
                while True:
                    if (job := await self._new_jobs.get()) in self._jobs:
                        self._tokenizations[job] = tasks.create_task(self._accept_job(job))
        finally:
            self._slots.close()
            self._matcher_pool.close()
            for matcher in self._matchers.values():
                matcher.release_process()

    async def _tokenize_prompt(self, job: Job) -> list[int]:
        """If the server is lost, `job` stays in `_harm_deadlines` for `report_crash`."""
        deadline = time.monotonic() + compute_tokenization_timeout(job.request_bytes)
        # This reply separates a server that had already stopped from one that the job's first call crashes.
        await self._client.get_properties()
        if job.has_long_request:
            self._harm_deadlines[job] = deadline
        try:
            token_ids = await self._prompt_builder.build_prompt(job.request, self._context_tokens)
        except (PromptTooLongError, LlamaRequestError):
            self._finish_tokenization(job)
            raise
        self._finish_tokenization(job)
        return token_ids

    def _finish_tokenization(self, job: Job) -> None:
        """Apply the cancellation that `remove_job` has deferred, if any."""
        self._harm_deadlines.pop(job, None)
        if job not in self._jobs:
            if job.is_stopped:
                self._listener.handle_harmless_job(job)
            raise asyncio.CancelledError

    async def _accept_job(self, job: Job) -> None:
        try:
            prompt_token_ids = await self._tokenize_prompt(job)
        except PromptTooLongError as error:
            job.prompt_token_count = error.min_token_count
            self._listener.handle_job_failed(job, "invalid_prompt")
            return
        except LlamaRequestError as error:
            # The prompt may be the cause, and `failed` would let it quarantine every worker in turn.
            is_invalid = error.status == HTTPStatus.BAD_REQUEST
            self._listener.handle_job_failed(job, "invalid_prompt" if is_invalid else "invalid_request")
            return
        del self._tokenizations[job]
        job.prompt_token_count = len(prompt_token_ids)
        if not 0 < job.prompt_token_count < self._context_tokens:
            self._listener.handle_job_failed(job, "invalid_prompt")
            return
        max_token_count = min(job.prompt_token_count + job.max_tokens, self._context_tokens)
        slot = self._slots.acquire_slot(
            job,
            prompt_token_ids + job.prefix_token_ids,
            max_token_count,
            is_decoding=any(other.decodes and not other.finish_reason for other in self._jobs if self._jobs[other]),
        )
        if slot is None:
            self._listener.handle_job_failed(job, "full")
            return
        self._jobs[job] = SlotJob(job, prompt_token_ids, job.cache_scope or job.receipt.encode(), slot, max_token_count)
        self._listener.handle_job_accepted(job)
        self.update_job(job)

    def _list_unfinished_jobs(self) -> list[SlotJob]:
        return [state for state in self._jobs.values() if state and state.count_remaining_tokens() > 0]

    async def _run_steps(self) -> None:
        while True:
            self._has_work.clear()
            if masks := list(filter(None, (self._request_mask(state.job) for state in self._list_unfinished_jobs()))):
                await asyncio.wait(masks, timeout=MASK_WAIT_SECONDS)
            if self._slots.has_operations:
                await self._run_slot_operations()
                continue
            states = [
                state
                for state in self._list_unfinished_jobs()
                if state.job not in self._matchers or self._get_mask(state.job)
            ]
            decoding = [state for state in states if state.job.decodes and not state.needs_prefill]
            waiting = [state for state in states if state.needs_prefill]
            prefilling = min(waiting, key=lambda state: state.job.is_standby, default=None)
            if not decoding and prefilling is None:
                self.step_end_time = 0.0
                self._report_step()
                await self._has_work.wait()
                continue
            has_new_job = any(not state.job.token_ids for state in decoding)
            await self._run_step(decoding, prefilling)
            self._has_tokens = True
            self._is_urgent |= (
                has_new_job or prefilling is not None or any(state.job.finish_reason for state in decoding)
            )

    def _report_step(self) -> None:
        has_tokens, is_urgent = self._has_tokens, self._is_urgent
        self._has_tokens = self._is_urgent = False
        self._listener.handle_step(has_tokens, is_urgent)

    def _announce_step(self, predicted_seconds: float) -> None:
        """The previous step is reported with this one's prediction."""
        self.step_count += 1
        self.predicted_step_seconds = predicted_seconds
        self.step_end_time = time.monotonic() + predicted_seconds
        self._report_step()

    async def _run_slot_operations(self) -> None:
        """They block the server, so they are a step."""
        seconds = self._slots.predict_queued_seconds()
        self._announce_step(PREDICTION_MARGIN * (seconds + self._predictor.decode_seconds))
        await self._slots.run_operations()
        self.predicted_step_seconds = 0.0
        self.step_count += 1
        for state in filter(None, list(self._jobs.values())):
            self._update_progress(state)
        self._has_tokens = self._is_urgent = True

    async def _run_step(self, decoding: list[SlotJob], prefilling: SlotJob | None) -> None:
        chunk = self._plan_chunk(prefilling.job, len(decoding)) if prefilling else range(0)
        has_single_token_job = any(
            self._needs_single_tokens or state.needs_single_tokens(self._get_mask(state.job)) for state in decoding
        )
        step = Step(len(decoding), chunk, has_single_token_job)
        self._is_urgent |= prefilling is not None
        self._announce_step(self._predictor.predict_upper_bound(step))
        start_time = time.perf_counter()  # On Windows before Python 3.13, time.monotonic() advances in 16 ms steps.
        self._stepping_jobs = [prefilling.job] if prefilling else [state.job for state in decoding]
        async with asyncio.TaskGroup() as tasks:
            for state in decoding:
                # A job's first token is not delayed by the rest of a step's tokens.
                token_count = min(step.token_count if state.job.token_ids else 1, state.count_remaining_tokens())
                tasks.create_task(self._advance_job(state, state.get_context(), token_count, self._get_mask(state.job)))
            if prefilling is not None:
                is_last_chunk = step.chunk.stop == prefilling.job.context_token_count and not prefilling.job.token_ids
                mask = self._get_mask(prefilling.job) if is_last_chunk else None
                tasks.create_task(self._advance_job(prefilling, prefilling.get_context()[: step.chunk.stop], 1, mask))
        self._stepping_jobs, self.predicted_step_seconds = [], 0.0
        self.step_count += 1
        self._predictor.record_duration(step, time.perf_counter() - start_time)

    def _plan_chunk(self, job: Job, decoding_job_count: int) -> range:
        max_seconds = self._predictor.get_standby_chunk_seconds() if job.is_standby else MAX_CHUNK_SECONDS
        if decoding_job_count:
            max_seconds = job.max_chunk_seconds or SHORT_CHUNK_SECONDS
        positions = range(job.prefill_position, job.context_token_count)
        return self._predictor.plan_chunk(positions, decoding_job_count, max_seconds)

    async def _advance_job(self, state: SlotJob, context: list[int], token_count: int, mask: TokenMask | None) -> None:
        """Extend the slot's cache to `context` and sample. Meanwhile the job may get another prefix, or be removed."""
        job, offset = state.job, len(context) - state.job.prompt_token_count
        if state.has_left_slot:
            return
        settings = self._sampler.build_settings(job.request, offset)
        control_ids = self._candidate_sampler.control_token_ids
        allowed_count = count_allowed_control_tokens(job.request, context[job.prompt_token_count :], control_ids)
        token_count = int(min(token_count, max(1, allowed_count)))
        if allowed_count <= 0:
            settings["logit_bias"] = [(token_id, DENYING_BIAS) for token_id in control_ids]
        complete = partial(self._slots.complete, state.slot, state.cache_scope, context, token_count)
        try:
            if token_count > 1 or (mask is None and not draws_plain_tokens(job.request)):
                completion = await complete(settings)
            elif mask is None or mask.allowed_count:
                state.open_mask_count = state.open_mask_count + 1 if mask and mask.is_open else 0
                draw_key = build_draw_key(job.request, offset)
                completion = await self._candidate_sampler.sample_token(complete, settings, context, mask, draw_key)
            else:  # The answer is complete.
                if state.needs_prefill:
                    await complete(settings)
                completion = END_OF_ANSWER
        except LlamaRequestError as error:
            state.slot.scope = None
            if job in self._jobs:
                self._fail_job(job, error)
            return
        if state.has_left_slot:
            return
        if mask and token_count > 1:
            answer_token_ids, accept_draft = (
                context[job.prompt_token_count :],
                partial(self._accept_draft, state, context, completion),
            )
            self._matchers[job].add_draft(Draft(answer_token_ids, completion.answer_token_ids, accept_draft))
        elif mask or job.request.grammar is None:
            state.sample = context, completion
        self._update_progress(state)

    def _accept_draft(
        self, state: SlotJob, context: list[int], completion: Completion, allowed_count: int, mask: TokenMask
    ) -> None:
        state.accept_draft(context, completion, allowed_count, mask)
        self._has_tokens |= self._update_progress(state)
        self._is_urgent |= state.job.finish_reason is not None

    def _fail_job(self, job: Job, error: LlamaRequestError) -> None:
        if error.status != HTTPStatus.BAD_REQUEST:
            self._listener.handle_job_failed(job, "failed")
        elif job.prefix_token_ids or job.token_ids or job.request.is_auditable:
            # An auditor, which only tokenizes the prompt, would take `invalid_prompt` for a lie.
            self._listener.handle_job_failed(job, "invalid_request")
        else:
            self._listener.handle_job_failed(job, "invalid_prompt")

    def _update_progress(self, state: SlotJob) -> bool:
        """Return whether the job has new output."""
        has_output = state.update_job()
        if not state.job.holds_slot:
            self._release_resources(state.job, state)
        return has_output
