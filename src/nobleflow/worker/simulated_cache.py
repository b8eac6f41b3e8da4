"""The contexts that a simulated worker keeps in idle slots and in host memory. See workloads/README.md."""

from array import array
from bisect import bisect_left
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from nobleflow.worker.job import Job


class CacheHit(NamedTuple):
    token_count: int = 0
    restore_seconds: float = 0.0
    source_receipt: str | None = None


@dataclass(slots=True, eq=False)
class _Entry:
    scope: bytes
    receipt: str
    token_ids: "array[int]"
    prompt_token_count: int
    """A job that shares at least these tokens continues the entry."""
    is_in_slot: bool = True


class ContextCache:
    """It holds only prompts that are token ids."""

    def __init__(
        self,
        *,
        host_token_count: int,
        save_tokens_per_second: float,
        restore_tokens_per_second: float,
        retokenize_answer: Callable[[Sequence[int]], Sequence[int]] | None = None,
    ) -> None:
        """`retokenize_answer` returns the ids that an answer's tokens have in the prompt of a later turn, if others."""
        self._host_token_count = host_token_count
        self._save_tokens_per_second = save_tokens_per_second
        self._restore_tokens_per_second = restore_tokens_per_second
        self._retokenize_answer = retokenize_answer or (lambda token_ids: token_ids)
        self._entries: list[_Entry] = []
        """The least recently used is first."""
        self._saved_token_count = 0

    def add_entry(self, job: Job) -> None:
        """Keep the tokens that `job` has evaluated. Its last generated token was only sampled."""
        if job.cache_scope and job.request.prompt_token_ids and job.prefill_position:
            token_ids = self._build_context(job)[: job.prefill_position]
            token_ids.extend(self._retokenize_answer(job.token_ids[:-1]))
            prompt_token_count = min(job.prompt_token_count, len(token_ids))
            self._entries.append(_Entry(job.cache_scope, job.receipt, token_ids, prompt_token_count))

    def take_hit(self, job: Job) -> CacheHit:
        """Find the entry of the job's scope with the longest common prefix, and remove it if the job continues it."""
        entries = [entry for entry in reversed(self._entries) if entry.scope == job.cache_scope]
        if not entries or not job.request.prompt_token_ids:
            return CacheHit()
        context = self._build_context(job)
        common_count, entry = max(
            ((_count_common_tokens(entry.token_ids, context), entry) for entry in entries), key=lambda item: item[0]
        )
        # The first token needs the logits of the last context token.
        token_count = min(common_count, len(context) - 1)
        if not token_count:
            return CacheHit()
        is_continued = common_count >= entry.prompt_token_count
        self._entries.remove(entry)
        if not is_continued:
            self._entries.append(entry)
        restore_seconds = 0.0 if is_continued and entry.is_in_slot else token_count / self._restore_tokens_per_second
        return CacheHit(token_count, restore_seconds, entry.receipt)

    def displace_entries(self, idle_slot_count: int) -> None:
        """Move the entries that have no idle slot to host memory. One that could never fit there is discarded."""
        slot_entries = [entry for entry in self._entries if entry.is_in_slot]
        for entry in slot_entries[: max(0, len(slot_entries) - idle_slot_count)]:
            entry.is_in_slot = False
            if len(entry.token_ids) > self._host_token_count:
                self._entries.remove(entry)
            else:
                self._saved_token_count += len(entry.token_ids)
        host_entries = [entry for entry in self._entries if not entry.is_in_slot]
        excess_count = sum(len(entry.token_ids) for entry in host_entries) - self._host_token_count
        for entry in host_entries:
            if excess_count <= 0:
                break
            excess_count -= len(entry.token_ids)
            self._entries.remove(entry)

    def take_save_seconds(self) -> float:
        """Return the time to copy the entries that have moved to host memory since the previous call."""
        token_count, self._saved_token_count = self._saved_token_count, 0
        return token_count / self._save_tokens_per_second

    def _build_context(self, job: Job) -> "array[int]":
        token_ids = array("I", job.request.prompt_token_ids or ())
        token_ids.extend(self._retokenize_answer(job.prefix_token_ids))
        return token_ids


def _count_common_tokens(first: "array[int]", second: "array[int]") -> int:
    lengths = range(1, min(len(first), len(second)) + 1)
    return bisect_left(lengths, True, key=lambda length: first[:length] != second[:length])
