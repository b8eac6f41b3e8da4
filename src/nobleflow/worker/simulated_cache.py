"""The simulated worker's slots and copies, under the cache policy of every worker. See workloads/README.md."""

from array import array
from collections.abc import Callable, Sequence
from typing import NamedTuple

from nobleflow.protocol.clock import Clock
from nobleflow.worker.context_cache import ContextCache
from nobleflow.worker.job import Job
from nobleflow.worker.simulated_text import tokenize_prompt


class SimulatedHit(NamedTuple):
    token_count: int = 0
    restore_seconds: float = 0.0
    source_receipt: str | None = None


class SimulatedCache:
    def __init__(
        self,
        *,
        host_token_count: int,
        save_tokens_per_second: float,
        restore_tokens_per_second: float,
        clock: Clock,
        retokenize_answer: Callable[[Sequence[int]], Sequence[int]] | None = None,
    ) -> None:
        """`retokenize_answer` returns the ids that an answer's tokens have in the prompt of a later turn, if others."""
        self.contexts = ContextCache(
            host_token_count=host_token_count,
            save_tokens_per_second=save_tokens_per_second,
            restore_tokens_per_second=restore_tokens_per_second,
            clock=clock,
        )
        self._save_tokens_per_second = save_tokens_per_second
        self._restore_tokens_per_second = restore_tokens_per_second
        self._retokenize_answer = retokenize_answer or (lambda token_ids: token_ids)
        self._saved_token_count = 0

    def add_entry(self, job: Job) -> None:
        """Keep the tokens that `job` has evaluated. Its last generated token was only sampled."""
        token_ids = self._build_context(job)[: job.prefill_position]
        token_ids.extend(self._retokenize_answer(job.token_ids[:-1]))
        self.contexts.add_entry(job, token_ids, slot_index=0)

    def take_hit(self, job: Job) -> SimulatedHit:
        if (hit := self.contexts.take_hit(job, self._build_context(job))) is None:
            return SimulatedHit()
        needs_restore = not hit.is_continued or hit.entry.slot_index is None
        restore_seconds = needs_restore * hit.token_count / self._restore_tokens_per_second
        return SimulatedHit(hit.token_count, restore_seconds, hit.entry.receipt)

    def displace_entries(
        self, idle_slot_count: int, new_job: Job | None, *, prefill_tokens_per_second: float, is_decoding: bool
    ) -> None:
        """Save or discard the entries that have no idle slot."""
        entries = self.contexts.list_slot_entries()
        for entry in entries[: max(0, len(entries) - idle_slot_count)]:
            if self.contexts.vacate_slot(
                entry, new_job, prefill_tokens_per_second=prefill_tokens_per_second, is_decoding=is_decoding
            ):
                self._saved_token_count += len(entry.token_ids)

    def take_save_seconds(self, slowdown_factor: float) -> float:
        """Return the time to copy the entries that have moved to host memory since the previous call."""
        token_count, self._saved_token_count = self._saved_token_count, 0
        seconds = token_count / self._save_tokens_per_second
        if token_count:
            self.contexts.saves.record_copy(token_count, seconds * slowdown_factor)
        return seconds

    def _build_context(self, job: Job) -> "array[int]":
        token_ids = array("I", tokenize_prompt(job.request))
        token_ids.extend(self._retokenize_answer(job.prefix_token_ids))
        return token_ids


def create_typical_cache(byte_count: int, clock: Clock) -> SimulatedCache:
    """Return one with the size of a token and the speeds that the workloads assume."""
    return SimulatedCache(
        host_token_count=byte_count // (128 << 10),
        save_tokens_per_second=20_000,
        restore_tokens_per_second=40_000,
        clock=clock,
    )
