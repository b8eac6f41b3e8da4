"""llama-server's slots: which one a job gets, what each holds, and the copies between them and host memory.

Decisions take effect in `cache` at once. The server's part is queued, and runs between two steps.
See journal/llama-context-cache.md.
"""

import math
import time
from array import array
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.worker.context_cache import CacheEntry, CacheHit, ContextCache
from nobleflow.worker.job import Job
from nobleflow.worker.llama_client import Completion, LlamaClient
from nobleflow.worker.llama_host_memory import HostMemory

MIN_REUSED_TOKENS = 64
"""A shorter common prefix, such as the template's header, does not justify displacing a recent conversation."""
MAX_EXTRA_SEQUENCES = 2
"""Each further job slows the others."""
CHECKPOINT_WINDOW_TOKENS = 31 * 64
"""By default the server keeps a slot's last 32 checkpoints, which are at least 64 tokens apart."""


class SlotLayout(NamedTuple):
    server_slot_count: int
    """Those that the worker may use."""
    shared_token_count: int = 0
    """The context that these slots share; 0 if each has its own."""

    def count_sequences(self, context_tokens: int) -> tuple[int, int]:
        """Return how many jobs are certain to have `context_tokens` each, and how many smaller ones may join them."""
        slot_count = min(self.server_slot_count, self.shared_token_count // context_tokens or self.server_slot_count)
        return slot_count, min(self.server_slot_count - slot_count, MAX_EXTRA_SEQUENCES)


@dataclass(slots=True, eq=False)
class Slot:
    index: int
    needs_checkpoints: bool
    """With recurrent or sliding-window layers, the server can shorten the cache only to a checkpoint."""
    scope: bytes | None = None
    """Only jobs of this scope may reuse the cache. The time to the first token would reveal it to others."""
    token_ids: list[int] = field(default_factory=list)
    """What the server holds. During a call, it is the part that the call keeps."""
    is_erased: bool = True
    reserved_token_count: int = 0
    """The most that its job can use; 0 if it has none."""
    queued_count: int = 0
    """The operations that must precede its job's first call."""
    has_job_call: bool = False
    """Until its job has made a call, `token_ids` may belong to another response."""
    min_checkpoint: float = 0
    """No checkpoint is known to precede this position. A restore brings none, and the next call creates one."""

    def count_cached_tokens(self, scope: bytes, context: list[int]) -> int:
        if scope != self.scope:
            return 0
        if context[: len(self.token_ids)] == self.token_ids:  # As in every decoding step.
            return len(self.token_ids)
        differences = (index for index, (a, b) in enumerate(zip(self.token_ids, context, strict=False)) if a != b)
        count = next(differences, min(len(self.token_ids), len(context)))
        # Without a checkpoint, the server would evaluate the whole prompt in a call that the worker takes for short.
        return 0 if self.needs_checkpoints and count < self.min_checkpoint else count


class _Operation(NamedTuple):
    slot: Slot
    predicted_seconds: float
    run: Callable[[], Awaitable[None]]


class SlotTable:
    def __init__(
        self,
        client: LlamaClient,
        layout: SlotLayout,
        host_memory: HostMemory,
        prefill_tokens_per_second: float,
        *,
        needs_checkpoints: bool,
    ) -> None:
        self._needs_checkpoints = needs_checkpoints
        self.layout = layout
        self.cache = ContextCache(
            host_token_count=host_memory.token_count,
            save_tokens_per_second=host_memory.save_tokens_per_second,
            restore_tokens_per_second=host_memory.restore_tokens_per_second,
            clock=time,
            erase_entry=self._erase_entry,
        )
        self.handle_operation: Callable[[], None] = lambda: None
        self._client = client
        self._host_memory = host_memory
        self._prefill_tokens_per_second = prefill_tokens_per_second
        self._slots = [Slot(index, needs_checkpoints) for index in range(layout.server_slot_count)]
        self._operations: deque[_Operation] = deque()

    def acquire_slot(
        self, job: Job, context: list[int], reserved_token_count: int, *, is_decoding: bool
    ) -> Slot | None:
        """Set the job's `prefill_position` and `copy_seconds`. Return None if the shared context is too small."""
        unused_count = self.layout.shared_token_count - sum(slot.reserved_token_count for slot in self._slots)
        if self.layout.shared_token_count and reserved_token_count > unused_count:
            return None
        hit = self.cache.take_hit(job, context)
        if hit and not (self._can_reuse(hit, context) and self._is_worth_using(hit)):
            if hit.is_continued:
                self._erase_entry(hit.entry)
            hit = None
        slot = self._select_slot(hit)
        slot.reserved_token_count, slot.has_job_call = reserved_token_count, False
        is_in_slot = hit is not None and hit.entry.slot_index is not None
        for entry in self._list_displaced_entries(slot, unused_count - reserved_token_count):
            self._displace_entry(entry, job, is_decoding=is_decoding)
        if hit and not is_in_slot:
            seconds = self.cache.restores.predict_seconds(len(hit.entry.token_ids))
            self._queue_operation(slot, partial(self._restore_entry, slot, hit), seconds)
        job.prefill_position = hit.token_count if hit else 0
        job.copy_seconds = self.predict_queued_seconds()
        return slot

    def release_slot(self, slot: Slot, job: Job, scope: bytes, context: list[int]) -> None:
        """Only the job's own tokens may stay under its receipt, or another response's deletion would miss them."""
        slot.reserved_token_count = 0
        is_own = slot.has_job_call or context[: len(slot.token_ids)] == slot.token_ids
        token_ids = slot.token_ids if is_own and slot.scope == scope and not slot.queued_count else []
        if not self.cache.add_entry(job, token_ids, slot.index):
            self._queue_erasure(slot)

    def forget_slots(self) -> None:
        """The server has emptied them."""
        for slot in self._slots:
            slot.scope, slot.token_ids, slot.is_erased = None, [], True
        self.cache.remove_entries([entry.receipt for entry in self.cache.list_slot_entries()])

    def _can_reuse(self, hit: CacheHit, context: list[int]) -> bool:
        if not self._needs_checkpoints or hit.token_count == len(hit.entry.token_ids):
            return True
        index = hit.entry.slot_index
        return index is not None and self._slots[index].count_cached_tokens(hit.entry.scope, context) > 0

    def _is_worth_using(self, hit: CacheHit) -> bool:
        """An entry that the job does not continue stays in the cache, so ignoring it loses nothing."""
        entry = hit.entry
        if hit.is_continued:
            return True
        if entry.slot_index is not None:
            return hit.token_count >= max(MIN_REUSED_TOKENS, entry.prompt_token_count / 2)
        prefill_seconds = compute_prefill_work(hit.token_count) / self._prefill_tokens_per_second
        return hit.token_count >= MIN_REUSED_TOKENS and prefill_seconds > self.cache.restores.predict_seconds(
            len(entry.token_ids)
        )

    def _select_slot(self, hit: CacheHit | None) -> Slot:
        """Return the hit's slot, or else an empty one, or else the least recently used one."""
        if hit and hit.entry.slot_index is not None:
            return self._slots[hit.entry.slot_index]
        ranks = {entry.slot_index: rank for rank, entry in enumerate(self.cache.list_slot_entries())}
        free_slots = (slot for slot in self._slots if not slot.reserved_token_count)
        return min(free_slots, key=lambda slot: ranks.get(slot.index, -1))

    def _list_displaced_entries(self, slot: Slot, unused_count: int) -> list[CacheEntry]:
        """If a shared context were full, the server would clear any slot between two calls, also that of a job."""
        entries = sorted(self.cache.list_slot_entries(), key=lambda entry: entry.slot_index != slot.index)
        displaced_entries, used_count = [], sum(len(entry.token_ids) for entry in entries)
        for entry in entries:
            if entry.slot_index == slot.index or (self.layout.shared_token_count and used_count > unused_count):
                displaced_entries.append(entry)
                used_count -= len(entry.token_ids)
        return displaced_entries

    def _displace_entry(self, entry: CacheEntry, new_job: Job, *, is_decoding: bool) -> None:
        assert entry.slot_index is not None
        slot, speed = self._slots[entry.slot_index], self._prefill_tokens_per_second
        if self.cache.vacate_slot(entry, new_job, prefill_tokens_per_second=speed, is_decoding=is_decoding):
            self._host_memory.add_copy(entry)
            seconds = self.cache.saves.predict_seconds(len(entry.token_ids))
            self._queue_operation(slot, partial(self._save_entry, slot, entry), seconds)
            if not slot.reserved_token_count:
                self._queue_erasure(slot)

    def _erase_entry(self, entry: CacheEntry) -> None:
        if entry.slot_index is None:
            self._host_memory.delete_copy(entry)
        elif not (slot := self._slots[entry.slot_index]).reserved_token_count:
            self._queue_erasure(slot)

    def _queue_erasure(self, slot: Slot) -> None:
        self._queue_operation(slot, partial(self._erase_slot, slot), 0.0)

    def _queue_operation(self, slot: Slot, run: Callable[[], Awaitable[None]], predicted_seconds: float) -> None:
        slot.queued_count += 1
        self._operations.append(_Operation(slot, predicted_seconds, run))
        self.handle_operation()

    def predict_queued_seconds(self) -> float:
        return sum(operation.predicted_seconds for operation in self._operations)

    @property
    def has_operations(self) -> bool:
        return bool(self._operations)

    async def run_operations(self) -> None:
        """Run those that are queued now. No call of `complete` may be in flight."""
        for _ in range(len(self._operations)):
            operation = self._operations[0]
            await operation.run()
            self._operations.popleft()
            operation.slot.queued_count -= 1

    async def _erase_slot(self, slot: Slot) -> None:
        """A job's first call overwrites the slot anyway."""
        slot.scope = None
        if not (slot.is_erased or slot.reserved_token_count):
            slot.token_ids, slot.is_erased = [], True
            await self._host_memory.clear_slot(slot.index)

    async def _save_entry(self, slot: Slot, entry: CacheEntry) -> None:
        """Meanwhile the entry may be deleted, or taken by a job whose restore follows."""
        start_time = time.perf_counter()
        if slot.scope == entry.scope and await self._host_memory.save_slot(slot.index, entry):
            entry.token_ids = array("I", slot.token_ids)  # A call may have completed after its job had left.
            self.cache.saves.record_copy(len(entry.token_ids), time.perf_counter() - start_time)
        elif self.cache.entries.get(entry.receipt) is entry:
            self.cache.remove_entries([entry.receipt])

    async def _restore_entry(self, slot: Slot, hit: CacheHit) -> None:
        """After a failure, the job prefills its whole context."""
        slot.scope, slot.token_ids, slot.is_erased = None, [], False
        await self._host_memory.clear_slot(slot.index)
        entry, start_time = hit.entry, time.perf_counter()
        if await self._host_memory.restore_slot(slot.index, entry):
            slot.scope, slot.token_ids = entry.scope, list(entry.token_ids)
            slot.min_checkpoint = math.inf
            self.cache.restores.record_copy(len(entry.token_ids), time.perf_counter() - start_time)
        if hit.is_continued:
            self._host_memory.delete_copy(entry)

    async def complete(
        self, slot: Slot, scope: bytes, context: list[int], token_count: int, settings: dict[str, Any]
    ) -> Completion:
        """Extend the slot's cache to `context`, and sample `token_count` tokens."""
        cached_count = slot.count_cached_tokens(scope, context)
        slot.token_ids, slot.is_erased, slot.has_job_call = context[:cached_count], False, True
        if cached_count == len(context):
            # With recurrent layers, the server aborts if a prompt ends where the cache or a checkpoint does.
            # So no prompt is a prefix of the cache: this call replaces the last token.
            await self._client.complete(slot.index, [*context[:-1], 0 if context[-1] else 1], 1, settings, True)
        completion = await self._client.complete(slot.index, context, token_count, settings, cached_count > 0)
        # The server has not evaluated the last token that it sampled.
        slot.scope, slot.token_ids, slot.is_erased = scope, context + completion.tokens[:-1], False
        min_checkpoint = min(slot.min_checkpoint, len(context)) if cached_count else 0
        slot.min_checkpoint = max(min_checkpoint, len(context) - CHECKPOINT_WINDOW_TOKENS)
        return completion

    def close(self) -> None:
        self._host_memory.delete_all_copies()
