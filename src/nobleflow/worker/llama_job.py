"""A job on a slot of llama-server, and how sampled tokens become its answer."""

from dataclasses import dataclass

import msgspec

from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.job import Job
from nobleflow.worker.llama_client import Completion
from nobleflow.worker.llama_sampling import draws_plain_tokens, is_seeded
from nobleflow.worker.llama_slots import Slot

MIN_OPEN_MASK_COUNT = 24
"""After this many open masks in a row, the server samples drafts. A rejected one costs what that many tokens gain."""


@dataclass(slots=True, eq=False)
class SlotJob:
    job: Job
    prompt_token_ids: list[int]
    cache_scope: bytes
    slot: Slot
    max_context_token_count: int
    has_left_slot: bool = False
    open_mask_count: int = 0
    sample: tuple[list[int], Completion] | None = None
    """A context and the tokens that follow it. A prefill samples one, which saves a call when the job may decode."""

    def get_context(self) -> list[int]:
        return self.prompt_token_ids + self.job.prefix_token_ids + self.job.token_ids

    @property
    def needs_prefill(self) -> bool:
        return self.job.prefill_position < self.job.context_token_count

    def count_remaining_tokens(self) -> int:
        job = self.job
        return 0 if job.finish_reason else self.max_context_token_count - job.context_token_count - len(job.token_ids)

    def needs_single_tokens(self, mask: TokenMask | None) -> bool:
        if self.job.request.is_auditable and mask is None:
            return draws_plain_tokens(self.job.request)
        may_draft = mask is None or (mask.is_open and self.open_mask_count >= MIN_OPEN_MASK_COUNT)
        return is_seeded(self.job.request) or not may_draft

    def accept_draft(self, context: list[int], draft: Completion, allowed_count: int, next_mask: TokenMask) -> None:
        """Make its allowed tokens the sample. The worker itself draws the token that replaces a denied one."""
        if allowed_count < len(draft.answer_token_ids) or (draft.stop_type == "eos" and not next_mask.allows_end):
            self.open_mask_count = 0
            draft = msgspec.structs.replace(draft, tokens=draft.tokens[:allowed_count], stop_type="limit")
        self.sample = context, draft

    def update_job(self) -> bool:
        """Set the job's prefill position and, if it decodes, give it the sample. Return whether it has new output."""
        job, context = self.job, self.get_context()
        if job.finish_reason:
            return False
        is_at_limit = self.count_remaining_tokens() <= 0
        if is_at_limit or not self.slot.queued_count:  # Otherwise the position is that of the coming restore.
            cached_count = len(context) if is_at_limit else self.slot.count_cached_tokens(self.cache_scope, context)
            job.prefill_position = min(cached_count, job.context_token_count)
        if not job.decodes:
            return False
        if not is_at_limit:
            if self.sample is None or self.sample[0] != context:
                return False
            completion, self.sample = self.sample[1], None
            job.token_ids += completion.answer_token_ids
            if completion.stop_type == "eos":
                job.finish_reason = "stop"
                return True
        if self.count_remaining_tokens() <= 0:
            job.finish_reason = "length"
        return True
