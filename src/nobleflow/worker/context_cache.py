"""Which contexts a worker keeps, in idle slots and in host memory, whatever its back end. See journal/conversations.md.

The back end does the copies. It calls `take_hit` and then `vacate_slot` when a job arrives, and `add_entry` when the
job leaves its slot.
"""

from array import array
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from statistics import median_high
from typing import NamedTuple

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import MAX_CACHE_ENTRIES, MAX_CACHE_ENTRY_AGE_SECONDS
from nobleflow.worker.job import Job

_SURVIVAL_PROBABILITY = 0.7
"""That a saved entry is not evicted before its conversation returns, and that its worker then has capacity."""
_SHORT_SAVE_SECONDS = 0.18
"""As long as a prefill chunk. A longer save stalls the decoding jobs, so it must gain more, by the margin below."""
_LONG_SAVE_MARGIN = 2.0
_MAX_SAVE_SECONDS = 0.7
_LENGTH_EXPONENT = 0.6
_SAMPLE_COUNT = 5
_SAMPLE_LIFETIME_SECONDS = 600.0


class CopyMeter:
    """Predicts a save or a restore from the median of the recent ones.

    A worker that saves nothing gets no samples. So they expire, and the speed that was measured at the start returns.
    """

    def __init__(self, initial_tokens_per_second: float, clock: Clock) -> None:
        self._initial_seconds_per_token = 1 / initial_tokens_per_second
        self._clock = clock
        self._samples: deque[tuple[float, float]] = deque(maxlen=_SAMPLE_COUNT)

    def record_copy(self, token_count: int, seconds: float) -> None:
        self._samples.append((self._clock.monotonic(), seconds / token_count))

    def predict_seconds(self, token_count: int) -> float:
        oldest_time = self._clock.monotonic() - _SAMPLE_LIFETIME_SECONDS
        samples = [seconds for recorded_at, seconds in self._samples if recorded_at > oldest_time]
        return token_count * median_high(samples or [self._initial_seconds_per_token])


@dataclass(slots=True, eq=False)
class CacheEntry:
    receipt: str
    """Of the job that left it."""
    scope: bytes
    token_ids: "array[int]"
    prompt_token_count: int
    """A job that shares at least these tokens continues the entry."""
    reuse_probability: float
    created_at: float
    slot_index: int | None
    """None in host memory."""


class CacheHit(NamedTuple):
    entry: CacheEntry
    token_count: int
    is_continued: bool
    """The entry has left the cache, and the job owns its slot or its copy. Otherwise it shares only a system prompt."""


class ContextCache:
    def __init__(
        self,
        *,
        host_token_count: int,
        save_tokens_per_second: float,
        restore_tokens_per_second: float,
        clock: Clock,
        erase_entry: Callable[[CacheEntry], None] = lambda _: None,
    ) -> None:
        """The speeds are those measured at the start. `erase_entry` must erase the entry's slot or its saved copy."""
        self.entries: dict[str, CacheEntry] = {}
        """By receipt. The least recently used is first."""
        self.saves = CopyMeter(save_tokens_per_second, clock)
        self.restores = CopyMeter(restore_tokens_per_second, clock)
        self.handle_change: Callable[[], None] = lambda: None
        self._host_token_count = host_token_count
        self._clock = clock
        self._erase_entry = erase_entry

    def add_entry(self, job: Job, token_ids: Iterable[int], slot_index: int) -> CacheEntry | None:
        """`job` has left `token_ids` in that slot. Without a result, the back end must erase the slot."""
        self.remove_entries([job.receipt])
        if not job.cache_scope or not (tokens := array("I", token_ids)):
            return None
        # The conversation of a standby continues on the worker that wrote the answer.
        probability = job.reuse_probability if job.epoch else 0.0
        prompt_token_count, now = min(job.prompt_token_count, len(tokens)), self._clock.monotonic()
        entry = CacheEntry(job.receipt, job.cache_scope, tokens, prompt_token_count, probability, now, slot_index)
        self.entries[job.receipt] = entry
        self.remove_entries(list(self.entries)[:-MAX_CACHE_ENTRIES])
        self.handle_change()
        return entry

    def take_hit(self, job: Job, context: Iterable[int]) -> CacheHit | None:
        """Find the entry of the job's scope with the longest common prefix. Entries of other scopes are not read."""
        if not (entries := [entry for entry in reversed(self.entries.values()) if entry.scope == job.cache_scope]):
            return None
        tokens = array("I", context)
        common_count, entry = max(
            ((_count_common_tokens(entry.token_ids, tokens), entry) for entry in entries), key=lambda item: item[0]
        )
        # The first token needs the logits of the last context token.
        if not (token_count := min(common_count, len(tokens) - 1)):
            return None
        is_continued = common_count >= entry.prompt_token_count
        del self.entries[entry.receipt]
        if is_continued:
            self.handle_change()
        else:
            self.entries[entry.receipt] = entry
        return CacheHit(entry, token_count, is_continued)

    def list_slot_entries(self) -> list[CacheEntry]:
        """The least recently used is first."""
        return [entry for entry in self.entries.values() if entry.slot_index is not None]

    def vacate_slot(
        self, entry: CacheEntry, new_job: Job | None, *, prefill_tokens_per_second: float, is_decoding: bool
    ) -> bool:
        """Move `entry` to host memory if that pays, or else remove it. Return whether the back end must save it.

        `new_job` waits for the save, which a handoff must not. `is_decoding` says whether other jobs wait too.
        """
        is_handoff = new_job is not None and bool(new_job.prefix_token_ids) and not new_job.is_standby
        if is_handoff or not self._is_worth_saving(entry, prefill_tokens_per_second, is_decoding=is_decoding):
            self.remove_entries([entry.receipt])
            return False
        host_entries = [other for other in self.entries.values() if other.slot_index is None]
        excess_count = sum(len(other.token_ids) for other in (*host_entries, entry)) - self._host_token_count
        now = self._clock.monotonic()
        for other in sorted(host_entries, key=lambda other: _rank_entry(other, now)):
            if excess_count > 0:
                excess_count -= len(other.token_ids)
                self.remove_entries([other.receipt])
        entry.slot_index = None
        return True

    def remove_entries(self, receipts: Collection[str]) -> None:
        for receipt in receipts:
            if entry := self.entries.pop(receipt, None):
                self._erase_entry(entry)
                self.handle_change()

    def remove_expired_entries(self) -> None:
        oldest_time = self._clock.monotonic() - MAX_CACHE_ENTRY_AGE_SECONDS
        self.remove_entries([receipt for receipt, entry in self.entries.items() if entry.created_at <= oldest_time])

    def _is_worth_saving(self, entry: CacheEntry, prefill_tokens_per_second: float, *, is_decoding: bool) -> bool:
        token_count = len(entry.token_ids)
        save_seconds = self.saves.predict_seconds(token_count)
        prefill_seconds = compute_prefill_work(token_count) / prefill_tokens_per_second
        gained_seconds = prefill_seconds - self.restores.predict_seconds(token_count)
        margin = _LONG_SAVE_MARGIN if is_decoding and save_seconds > _SHORT_SAVE_SECONDS else 1.0
        return (
            token_count <= self._host_token_count
            and not (is_decoding and save_seconds > _MAX_SAVE_SECONDS)
            and entry.reuse_probability * _SURVIVAL_PROBABILITY * gained_seconds > margin * save_seconds
        )


def _rank_entry(entry: CacheEntry, now: float) -> float:
    """The lowest is evicted first: an old one, whose conversation has probably ended, or one that displaces several."""
    return float((entry.created_at - now) * len(entry.token_ids) ** _LENGTH_EXPONENT / entry.reuse_probability)


def _count_common_tokens(first: "array[int]", second: "array[int]") -> int:
    lengths = range(1, min(len(first), len(second)) + 1)
    return bisect_left(lengths, True, key=lambda length: first[:length] != second[:length])
