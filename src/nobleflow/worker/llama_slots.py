"""What each slot of llama-server has in its cache, and which slot a new job gets."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

MIN_REUSED_TOKENS = 64
"""A shorter common prefix, such as the template's header, does not justify overwriting a recent conversation."""


@dataclass(slots=True, eq=False)
class Slot:
    index: int
    scope: bytes | None = None
    """Only jobs of this scope may reuse the cache. The time to the first token would reveal it to others."""
    token_ids: list[int] = field(default_factory=list)
    last_step_count: int = 0

    def count_cached_tokens(self, scope: bytes, context: Sequence[int]) -> int:
        if scope != self.scope:
            return 0
        differences = (index for index, (a, b) in enumerate(zip(self.token_ids, context, strict=False)) if a != b)
        return next(differences, min(len(self.token_ids), len(context)))


def select_slot(free_slots: Collection[Slot], scope: bytes, context: Sequence[int]) -> Slot:
    """Return the slot that holds most of `context`, or else the least recently used one."""

    def rank_slot(slot: Slot) -> tuple[int, int]:
        cached_count = slot.count_cached_tokens(scope, context)
        is_match = cached_count >= max(MIN_REUSED_TOKENS, min(len(slot.token_ids), len(context)) / 2)
        return -cached_count if is_match else 0, slot.last_step_count

    return min(free_slots, key=rank_slot)
