"""One stream on one worker: its prefix, its tokens, and how many of them were sent."""

from dataclasses import dataclass, field

from nobleflow.protocol.generation import FinishReason, GenerationRequest
from nobleflow.protocol.worker import MAX_RUN_TOKENS, JobRun, JobStatus


@dataclass(slots=True, eq=False)
class Job:
    receipt: str
    handle: int
    request: GenerationRequest
    max_tokens: int
    prefix_token_ids: list[int]
    epoch: int = 0
    request_bytes: int = 0
    max_chunk_seconds: float = 0.0
    """The longest prefill chunk while other jobs decode; 0 is no limit."""
    cache_scope: bytes = b""
    reuse_probability: float = 0.0
    is_standby: bool = False
    """Its prefill yields to that of other jobs."""
    may_use_standby_slot: bool = False
    decodes: bool = False
    """It has an epoch, or was told to generate early."""
    has_long_request: bool = False
    is_stopped: bool = False
    is_accepted: bool = False

    # Written by the generator.
    prompt_token_count: int = 0
    prefill_position: int = 0
    copy_seconds: float = 0.0
    """The predicted saves and restores before its prefill."""
    token_ids: list[int] = field(default_factory=list)
    """The tokens that follow the prefix."""
    finish_reason: FinishReason | None = None

    # The state of the current connection.
    is_attached: bool = False
    """It was told on this connection to decode, so tokens may be sent on it."""
    sent_count: int = 0
    is_finish_sent: bool = False
    reported_prefill_position: int = 0

    @property
    def context_token_count(self) -> int:
        return self.prompt_token_count + len(self.prefix_token_ids)

    @property
    def holds_slot(self) -> bool:
        """An early finish is undone if the prefix changes."""
        return self.finish_reason is None or not self.epoch

    def get_status(self) -> JobStatus:
        is_finished = not self.holds_slot
        return JobStatus(
            self.receipt, self.handle, self.epoch, len(self.prefix_token_ids), self.prompt_token_count, is_finished
        )

    def replace_prefix(self, prefix_token_ids: list[int]) -> None:
        """If it changes, early tokens are discarded. The prefill stays valid up to the first token that differs."""
        if prefix_token_ids == self.prefix_token_ids:
            return
        self.token_ids, self.finish_reason, self.sent_count, self.is_finish_sent = [], None, 0, False
        common_count = min(len(prefix_token_ids), len(self.prefix_token_ids))
        if prefix_token_ids[:common_count] != self.prefix_token_ids[:common_count]:
            common_count = next(i for i in range(common_count) if prefix_token_ids[i] != self.prefix_token_ids[i])
        self.prefill_position = min(self.prefill_position, self.prompt_token_count + common_count)
        self.prefix_token_ids = prefix_token_ids

    def attach(self, next_offset: int) -> None:
        """Send tokens on the current connection, starting at `next_offset`."""
        self.is_attached = True
        self.sent_count = next_offset - len(self.prefix_token_ids)
        self.is_finish_sent = False

    def take_run(self) -> JobRun | None:
        """Return the next unsent tokens, and count them as sent."""
        start = self.sent_count
        end = self.sent_count = min(len(self.token_ids), start + MAX_RUN_TOKENS)
        finish_reason = self.finish_reason if end == len(self.token_ids) and not self.is_finish_sent else None
        if end == start and finish_reason is None:
            return None
        self.is_finish_sent = finish_reason is not None
        offset = len(self.prefix_token_ids) + start
        early_prefix_token_count = None if self.epoch else len(self.prefix_token_ids)
        return JobRun(
            self.handle, self.epoch, offset, self.token_ids[start:end], finish_reason, early_prefix_token_count
        )
