"""The simulated generator, with the step costs of workloads/README.md. Sans-I/O: one timer per step."""

from array import array
from collections.abc import Callable, MutableSequence
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.generation import (
    AUDITABLE,
    GRAMMAR,
    GenerationRequest,
    compute_prefill_work,
    count_prefill_tokens,
)
from nobleflow.worker.interface import GeneratorListener, GeneratorProfile, Timer, Timers
from nobleflow.worker.job import Job
from nobleflow.worker.simulated_cache import SimulatedCache, SimulatedHit
from nobleflow.worker.simulated_grammar import GrammarSampler
from nobleflow.worker.simulated_text import (
    SimulatedLie,
    apply_seed,
    count_prompt_tokens,
    generate_tokens,
    get_default_answer_length,
)

BATCH_COST_RATIO = 0.15
MAX_CATCH_UP_SECONDS = 0.25
"""A step starts when the previous one was due, so timer delays do not accumulate. A longer delay is a suspension."""


def get_prefill_seconds(token_count: int, prefill_tokens_per_second: float) -> float:
    return compute_prefill_work(token_count) / prefill_tokens_per_second


def _count_current_tokens(job: Job) -> int:
    return job.context_token_count + len(job.token_ids)


@dataclass(slots=True, eq=False)
class SimulatedJob:
    """A job with what only its generator knows. Times are monotonic."""

    job: Job
    nonce: int
    prepared_at: float
    assigned_at: float | None = None
    emit_times: "array[float]" = field(default_factory=lambda: array("d"))
    prefill_seconds: float = 0.0
    decode_seconds: float = 0.0
    """This job's equal share of the decoding time of its steps."""
    remaining_token_ids: MutableSequence[int] = field(default_factory=list)
    """In reverse order. With `sampler`, only the next one."""
    sampler: GrammarSampler | None = None
    chunk_count: int = 0
    chunked_token_count: int = 0
    """The tokens of the current prefill so far, and the chunks that they would need without a time limit."""
    cache_hit: SimulatedHit | None = None
    """None if the generator has no cache."""
    pending_copy_seconds: float = 0.0
    copy_seconds: float = 0.0
    """The part of `prefill_seconds` that saved and restored contexts."""
    has_left_entry: bool = False


def _sample_next_token(state: SimulatedJob, sampler: GrammarSampler) -> list[int]:
    job = state.job
    return sampler.sample_tokens() if len(job.prefix_token_ids) + len(job.token_ids) < job.max_tokens else []


class SimulatedBackEnd:
    """Implements BackEnd for a generator that runs on timers and never fails."""

    def __init__(self, generator: "SimulatedGenerator") -> None:
        generator.profile = replace(generator.profile, capabilities=(GRAMMAR, AUDITABLE))
        self._generator = generator

    async def create_generator(self) -> "SimulatedGenerator":
        return self._generator

    async def run_generator(self) -> None:
        pass

    async def adapt_generator(self, models: object) -> bool:
        return False


class SimulatedGenerator:
    def __init__(
        self,
        profile: GeneratorProfile,
        *,
        clock: Clock,
        timers: Timers,
        random: Random,
        get_answer_length: Callable[[GenerationRequest], int] = get_default_answer_length,
        record_job: Callable[[SimulatedJob], None] = lambda _: None,
        cache: SimulatedCache | None = None,
    ) -> None:
        """`get_answer_length` must depend on the prompt alone. `record_job` receives each job when it is removed."""
        self.profile = profile
        self.step_count = 0
        self.step_end_time = 0.0
        self.slowdown_factor = 1.0
        """Multiplies the duration of later steps, but not their prediction."""
        self.lie: SimulatedLie | None = None
        """For tests of the audits. It affects only answers without a grammar."""
        self._clock = clock
        self._timers = timers
        self._random = random
        self._get_answer_length = get_answer_length
        self._record_job = record_job
        self._cache = cache
        self.cache = cache.contexts if cache else None
        self._listener: GeneratorListener
        self._jobs: dict[Job, SimulatedJob] = {}
        self._prefilling: list[SimulatedJob] = []
        self._decoding: list[SimulatedJob] = []
        self._is_suspended = False
        # The running step.
        self._timer: Timer | None = None
        self._due_time: float | None = None
        self._decode_seconds_per_job = 0.0
        self._chunk_job: SimulatedJob | None = None
        self._chunk_token_count = 0

    def start(self, listener: GeneratorListener) -> None:
        self._listener = listener

    def prepare_job(self, job: Job) -> None:
        job.prompt_token_count = count_prompt_tokens(job.request)
        if self.profile.extra_sequence_count and not self._has_memory_for(job):
            self._listener.handle_job_failed(job, "full")
            return
        state = SimulatedJob(job, self._random.getrandbits(63), self._clock.monotonic())
        if self._cache is None:
            self._jobs[job] = state
        else:
            self._add_job_with_cache(self._cache, state)
        self._listener.handle_job_accepted(job)
        self._queue_prefill(state)

    def is_preparing_job(self, job: Job) -> bool:
        return True

    def update_job(self, job: Job) -> None:
        state = self._jobs[job]
        if job.epoch and state.assigned_at is None:
            state.assigned_at = self._clock.monotonic()
        if state in self._decoding and not (job.decodes and job.token_ids):
            self._decoding.remove(state)
        if job.token_ids or job.finish_reason:
            if self._cache is not None and not job.holds_slot:
                self._leave_entry(self._cache, state)
            elif job.decodes and not job.finish_reason and state not in self._decoding:
                self._decoding.append(state)
                self._start_if_idle()
            return
        del state.emit_times[:]
        if job.decodes and self._needs_sampler(job):
            self._start_sampler(state)
        elif job.decodes:
            answer_length = job.max_tokens if job.request.ignore_eos else self._get_answer_length(job.request)
            token_count = max(0, min(answer_length, job.max_tokens) - len(job.prefix_token_ids))
            if self.lie == "early_stop" and not job.request.ignore_eos:
                token_count //= 4
            token_ids = self._generate_tokens(state, token_count)
            if job.request.is_auditable and job.request.grammar is None and self.lie != "garbage":
                token_ids = array("I", apply_seed(job.request, len(job.prefix_token_ids), token_ids))
            state.remaining_token_ids = token_ids[::-1]
        if job.decodes:
            # The first token needs the logits of the last context token, which an earlier prefill did not keep.
            job.prefill_position = min(job.prefill_position, job.context_token_count - 1)
        if job.prefill_position < job.context_token_count:
            self._queue_prefill(state)

    def remove_job(self, job: Job) -> None:
        if job not in self._jobs:
            return
        if self._cache is not None:
            self._leave_entry(self._cache, self._jobs[job])
        state = self._jobs.pop(job)
        for states in (self._prefilling, self._decoding):
            if state in states:
                states.remove(state)
        if state is self._chunk_job:
            self._chunk_job = None
        if not self._jobs:
            self._cancel_timer()
            self._due_time, self.step_end_time = None, 0.0
        self._record_job(state)

    def suspend(self) -> None:
        """Stop completing steps, as a hung or sleeping machine does."""
        self._is_suspended = True
        self._cancel_timer()

    def resume(self) -> None:
        if not self._is_suspended:
            return
        self._is_suspended = False
        now = self._clock.monotonic()
        if self._due_time is None:
            self._start_if_idle()
        else:
            self._due_time = max(self._due_time, now)
            self._timer = self._timers.call_later(self._due_time - now, self._complete_step)

    def _add_job_with_cache(self, cache: SimulatedCache, state: SimulatedJob) -> None:
        self._jobs[state.job] = state
        state.cache_hit = cache.take_hit(state.job)
        state.job.prefill_position = state.cache_hit.token_count
        self._displace_entries(cache, state.job)
        state.pending_copy_seconds = cache.take_save_seconds(self.slowdown_factor) + state.cache_hit.restore_seconds
        state.job.copy_seconds = state.pending_copy_seconds

    def _leave_entry(self, cache: SimulatedCache, state: SimulatedJob) -> None:
        if not state.has_left_entry:
            state.has_left_entry = True
            cache.add_entry(state.job)
            self._displace_entries(cache, None)

    def _displace_entries(self, cache: SimulatedCache, new_job: Job | None) -> None:
        speed, is_decoding = self.profile.prefill_tokens_per_second, bool(self._decoding)
        cache.displace_entries(
            self._count_idle_slots(), new_job, prefill_tokens_per_second=speed, is_decoding=is_decoding
        )

    def _count_idle_slots(self) -> int:
        jobs = [job for job, state in self._jobs.items() if not state.has_left_entry]
        standby_slot_count = min(sum(job.may_use_standby_slot for job in jobs), self.profile.standby_slot_count)
        return max(0, self.profile.slot_count + standby_slot_count - len(jobs))

    def _list_slot_jobs(self) -> list[Job]:
        return [job for job in self._jobs if job.holds_slot]

    def _count_unused_tokens(self) -> int:
        used_count = sum(map(_count_current_tokens, self._list_slot_jobs()))
        return self.profile.shared_context_tokens - used_count

    def _has_memory_for(self, new_job: Job) -> bool:
        jobs = self._list_slot_jobs()
        if len(jobs) < self.profile.slot_count:
            return True
        if new_job.is_standby:
            return new_job.context_token_count <= self._count_unused_tokens()
        reserved_count = sum(job.prompt_token_count + job.max_tokens for job in (*jobs, new_job) if not job.is_standby)
        return reserved_count <= self.profile.shared_context_tokens

    def _has_extra_standby(self) -> bool:
        if not self.profile.extra_sequence_count:
            return False
        jobs = self._list_slot_jobs()
        return len(jobs) > self.profile.slot_count and any(job.is_standby for job in jobs)

    def _stop_excess_standbys(self) -> None:
        while self._has_extra_standby() and self._count_unused_tokens() < 0:
            standbys = (job for job in self._jobs if job.is_standby)
            self._listener.handle_job_failed(min(standbys, key=_count_current_tokens), "full")

    def _generate_tokens(self, state: SimulatedJob, token_count: int) -> MutableSequence[int]:
        return generate_tokens(state.job.request, state.job.prefix_token_ids, state.nonce, token_count)

    def _needs_sampler(self, job: Job) -> bool:
        return job.request.grammar is not None

    def _start_sampler(self, state: SimulatedJob) -> None:
        job = state.job
        state.sampler = GrammarSampler(
            job.request, job.prefix_token_ids, state.nonce, self._get_answer_length(job.request)
        )
        state.remaining_token_ids = _sample_next_token(state, state.sampler)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _queue_prefill(self, state: SimulatedJob) -> None:
        if state not in self._prefilling:
            self._prefilling.append(state)
            state.chunk_count = state.chunked_token_count = 0
        self._prefilling.sort(key=lambda queued: (queued.job.is_standby, queued.prepared_at))
        self._start_if_idle()

    def _start_if_idle(self) -> None:
        if self._due_time is None and (self._prefilling or self._decoding) and not self._is_suspended:
            now = self._clock.monotonic()
            self._start_step(now, now)
            self._listener.handle_step(False, True)

    def _start_step(self, start_time: float, now: float) -> None:
        step_seconds = 0.0
        if job_count := len(self._decoding):
            step_seconds = (1 + BATCH_COST_RATIO * (job_count - 1)) / self.profile.decode_tokens_per_second
            self._decode_seconds_per_job = step_seconds * self.slowdown_factor / job_count
        if self._prefilling:
            state = self._prefilling[0]
            step_seconds += self._start_copy(state) if state.pending_copy_seconds else self._start_chunk(state)
        self.step_count += 1
        self.step_end_time = start_time + step_seconds
        self._due_time = start_time + step_seconds * self.slowdown_factor
        self._timer = self._timers.call_later(max(0.0, self._due_time - now), self._complete_step)

    def _start_copy(self, state: SimulatedJob) -> float:
        """A copy is a chunk without tokens, which no time limit shortens."""
        seconds, state.pending_copy_seconds = state.pending_copy_seconds, 0.0
        self._chunk_job, self._chunk_token_count = state, 0
        state.copy_seconds = seconds * self.slowdown_factor
        state.prefill_seconds += state.copy_seconds
        return seconds

    def _start_chunk(self, state: SimulatedJob) -> float:
        """Return the duration of the next chunk of `state`. Each chunk that a time limit adds costs a decode step."""
        job, profile = state.job, self.profile
        speed, overhead_seconds = profile.prefill_tokens_per_second, 1 / profile.decode_tokens_per_second
        start = job.prefill_position
        end = min(start + profile.prefill_chunk_tokens, job.context_token_count)
        if job.max_chunk_seconds and self._decoding:
            seconds = max(job.max_chunk_seconds - overhead_seconds, job.max_chunk_seconds / 2)
            end = min(end, start + count_prefill_tokens(start, seconds * speed))
        chunk_seconds = get_prefill_seconds(end, speed) - get_prefill_seconds(start, speed)
        state.chunked_token_count += end - start
        if state.chunk_count * profile.prefill_chunk_tokens < state.chunked_token_count:
            state.chunk_count += 1
        else:
            chunk_seconds += overhead_seconds
        self._chunk_job, self._chunk_token_count = state, end - start
        state.prefill_seconds += chunk_seconds * self.slowdown_factor
        return chunk_seconds

    def _complete_step(self) -> None:
        assert self._due_time is not None
        now = self._clock.monotonic()
        self.step_count += 1
        is_urgent = self._chunk_job is not None
        for state in self._decoding:
            state.decode_seconds += self._decode_seconds_per_job
        if self._chunk_job is not None:
            self._complete_chunk(self._chunk_job)
        has_tokens = bool(self._decoding)
        has_finished_job = False
        failed_jobs: tuple[Job, ...] = ()
        for state in self._decoding:
            job = state.job
            if state.remaining_token_ids:
                job.token_ids.append(state.remaining_token_ids.pop())
                state.emit_times.append(now)
                if state.sampler:
                    state.remaining_token_ids = _sample_next_token(state, state.sampler)
            if not state.remaining_token_ids:
                is_at_limit = len(job.prefix_token_ids) + len(job.token_ids) == job.max_tokens
                if state.sampler and state.sampler.has_failed and not is_at_limit:
                    failed_jobs += (job,)
                else:
                    job.finish_reason = "length" if is_at_limit else "stop"
                has_finished_job = True
        if has_finished_job:
            states, self._decoding = self._decoding, [state for state in self._decoding if state.remaining_token_ids]
            for state in states:
                if self._cache is not None and not state.job.holds_slot:
                    self._leave_entry(self._cache, state)
        if self._decoding or self._prefilling:
            self._start_step(self._due_time if now - self._due_time < MAX_CATCH_UP_SECONDS else now, now)
        else:
            self._timer, self._due_time, self.step_end_time = None, None, 0.0
        self._listener.handle_step(has_tokens, is_urgent or has_finished_job or self._chunk_job is not None)
        for job in failed_jobs:
            self._listener.handle_job_failed(job, "invalid_request")
        if self.profile.extra_sequence_count:
            self._stop_excess_standbys()

    def _complete_chunk(self, state: SimulatedJob) -> None:
        job = state.job
        self._chunk_job = None
        job.prefill_position = min(job.prefill_position + self._chunk_token_count, job.context_token_count)
        if job.prefill_position == job.context_token_count:
            self._prefilling.remove(state)
            if job.decodes:
                self._decoding.append(state)
