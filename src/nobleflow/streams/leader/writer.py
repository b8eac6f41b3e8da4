"""The control plane's side of a stream's fence: it opens the writer for one epoch, and evaluates why it closed."""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil, inf
from typing import TYPE_CHECKING

from nobleflow.dataplane.writers import PRIORITY_RANK, WriterEvent
from nobleflow.protocol.generation import FinishReason, ModelConfig
from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.protocol.worker import EMPTY_TOKEN_ALLOWANCE, FINISH_REASONS, TOKENS_PER_EMPTY_TOKEN
from nobleflow.streams.billing.caller import compute_unread_interval
from nobleflow.streams.leader.context import LeaderContext, RecordSink

if TYPE_CHECKING:
    from nobleflow.streams.leader.stream_leader import StreamLeader


class InvalidOutputError(Exception):
    """The worker's output cannot be true. The message names the violation."""


class StreamWriter:
    __slots__ = (
        "_context_end",
        "_context_tokens",
        "_grammars",
        "_has_stop_match",
        "_is_enabled",
        "_is_fenced",
        "_reserved_end",
        "_state",
        "_table",
        "has_stop_token",
        "row",
    )

    def __init__(
        self, context: LeaderContext, leader: "StreamLeader", segment: RecordSink, max_tokens: int, now: float
    ) -> None:
        """Continue from the committed state. The writer takes tokens once it has a vocabulary and is enabled."""
        self._table, self._grammars = context.writers, context.grammars
        self._state = state = leader.state
        model = _find_model(context.config.models, state.opening.request.model)
        self._context_tokens = state.opening.request.context_tokens or model.context_tokens
        self._is_enabled = self._is_fenced = self._has_stop_match = self.has_stop_token = False
        self._reserved_end = max_tokens
        self.row = row = context.writers.table.allocate_row(leader)
        row.segment_number, row.stream_index = segment.number, state.opening.stream_index
        row.epoch, row.next_offset, row.max_tokens = state.epoch, state.token_count, max_tokens
        row.has_epoch_text = bool(state.assignments) and state.token_count > state.assignments[-1].start_offset
        row.max_tokens_per_second = model.max_tokens_per_second
        if state.assignments:
            # A process that has heard no leader since its start cannot know for how long there was none.
            row.holds_early_runs = not (state.has_lent_slot or state.opening.request.required_capability)
            row.is_paced = segment.missed_heartbeat_at == -inf
            leaderless_seconds = 0.0 if row.is_paced else now - segment.missed_heartbeat_at
            row.epoch_started_at = now - self._estimate_epoch_age(context, leaderless_seconds, now)
        self._set_context_end(state.prompt_token_count)
        if state.opening.request.required_capability and state.end is None:
            context.grammars.add_stream(leader, row)

    def _estimate_epoch_age(self, context: LeaderContext, leaderless_seconds: float, now: float) -> float:
        """`assigned_at` is from another router's clock, so only this process's durations count."""
        state, assignment = self._state, self._state.assignments[-1]
        journaled_seconds = (state.token_count - assignment.start_offset) / self.row.max_tokens_per_second
        min_backlog_seconds = leaderless_seconds + REATTACHMENT_SECONDS
        if state.has_lent_slot:
            min_backlog_seconds += state.unread_seconds + compute_unread_interval(context.config.resume_window_seconds)
        backlog_seconds = now - state.epoch_known_at - journaled_seconds
        return journaled_seconds + min(max(min_backlog_seconds, backlog_seconds), context.config.resume_window_seconds)

    def find_finish_reason(self) -> FinishReason | None:
        """Return why the inherited tokens complete the answer, if they do."""
        if self._has_stop_match:
            return "stop"
        return "length" if self.row.next_offset == self.row.max_tokens else None

    def set_vocabulary(self, vocabulary: Vocabulary) -> None:
        self._table.set_vocabulary(self.row, vocabulary)
        if self._state.token_count:
            self._restore_epoch_counts()
        if stop_strings := self._state.opening.request.stop:
            tokens = self._state.token_log.get_view()
            text, token_ids = "".join(tokens.stored_texts), tokens.token_ids[len(tokens.stored_texts) :]
            self._has_stop_match = self._table.set_stop_strings(self.row, stop_strings, text, token_ids)
        self._update_row()

    def _restore_epoch_counts(self) -> None:
        """Count the inherited tokens as the leaders that accepted them did."""
        state, row, tokens = self._state, self.row, self._state.token_log.get_view()
        offsets = [assignment.start_offset for assignment in state.assignments]
        offsets += [state.token_count] * (1 + row.epoch - state.epoch)  # An ASSIGN may be uncommitted.
        causes = [assignment.cause for assignment in state.assignments] + ["first"] * (row.epoch - state.epoch)
        for cause, (start_offset, end_offset) in zip(causes, pairwise(offsets), strict=True):
            self._reset_epoch_counts(cause)
            token_ids = tokens.token_ids[max(start_offset, len(tokens.stored_texts)) : end_offset]
            row.epoch_token_count = end_offset - start_offset
            row.epoch_empty_token_count += self._table.count_empty_tokens(row, token_ids)

    def _reset_epoch_counts(self, cause: str) -> None:
        """The unused allowance carries over, so a successor may write whatever its predecessor could have.

        After invalid output the excess does too, or each of many workers could charge a whole allowance.
        """
        row = self.row
        if cause == "invalid":
            earned_count, max_excess_count = row.epoch_token_count // TOKENS_PER_EMPTY_TOKEN, EMPTY_TOKEN_ALLOWANCE - 2
        else:
            earned_count, max_excess_count = ceil(row.epoch_token_count / TOKENS_PER_EMPTY_TOKEN), 0
        row.epoch_token_count = 0
        row.epoch_empty_token_count = min(row.epoch_empty_token_count - earned_count, max_excess_count)

    def schedule_checks(self, quiet_until: float, *, may_have_timeouts: bool) -> None:
        self.row.quiet_until, self.row.may_have_timeouts = quiet_until, may_have_timeouts

    def set_reserved_end(self, offset: int) -> None:
        """Accept no token from `offset` on. The kernel reports reaching it as CONTEXT_FULL."""
        self._reserved_end = offset
        self._update_end_offset()
        self._update_row()

    @property
    def awaits_credits(self) -> bool:
        return self._reserved_end <= self.row.next_offset < min(self._context_end, self.row.max_tokens)

    def set_awaits_proof(self, awaits_proof: bool) -> None:
        self.row.awaits_proof = awaits_proof

    def set_enabled(self, is_enabled: bool) -> None:
        self._is_enabled = is_enabled
        self._update_row()

    def start_epoch(self, prompt_token_count: int, decodes_since: float, cause: str) -> int:
        """Fence the previous worker, and return the next epoch. From now on, only its runs pass."""
        row = self.row
        row.epoch += 1
        row.epoch_started_at = decodes_since
        self._reset_epoch_counts(cause)
        self._is_fenced = row.has_epoch_text = row.is_paced = False
        self._set_context_end(prompt_token_count)
        self._update_row()
        return row.epoch

    def evaluate_event(self, event: WriterEvent, finish_code: int) -> FinishReason | None:
        """Fence the epoch. Return why the answer is complete, None for a full context, or raise InvalidOutputError."""
        self._is_fenced = True
        reason = FINISH_REASONS[finish_code]
        if event == WriterEvent.STOP_STRING:
            return "stop"
        if event == WriterEvent.CONTEXT_FULL:
            return None
        if event != WriterEvent.FINISHED:
            raise InvalidOutputError(event.name.lower())
        if reason is None or self.row.next_offset == self.row.max_tokens:
            return reason or "length"
        self._check_early_finish(reason)
        self.has_stop_token = True
        return reason

    def release(self) -> None:
        if self.row.matcher_index:
            self._grammars.remove_stream(self.row)
        self.row = self._table.release_writer(self.row)

    def _check_early_finish(self, reason: FinishReason) -> None:
        if reason == "length":
            raise InvalidOutputError("false_length")
        if self._state.opening.request.ignores_eos:
            raise InvalidOutputError("false_stop")
        if not self.row.next_offset:
            raise InvalidOutputError("empty_answer")

    def _set_context_end(self, prompt_token_count: int) -> None:
        request = self._state.opening.request
        prompt_rank = min(prompt_token_count or request.prompt_token_estimate, PRIORITY_RANK)
        self.row.prompt_rank = PRIORITY_RANK if request.is_priority else prompt_rank
        self._context_end = max(1, self._context_tokens - prompt_token_count)
        self._update_end_offset()

    def _update_end_offset(self) -> None:
        end_offset = min(self._context_end, self._reserved_end)
        self.row.context_end_offset = end_offset if end_offset < self.row.max_tokens else 0

    def _update_row(self) -> None:
        self.row.is_open = self._is_enabled and not self._is_fenced and self.row.vocabulary_size > 0


def _find_model(models: Sequence[ModelConfig], name: str) -> ModelConfig:
    """A model that this router does not serve gets the default limits, and any context size."""
    for model in models:
        if model.name == name:
            return model
    return ModelConfig(name, "", 1 << 32)
