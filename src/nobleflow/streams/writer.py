"""The control plane's side of a stream's fence: it opens the writer for one epoch, and judges why it closed."""

from typing import TYPE_CHECKING

import msgspec

from nobleflow.dataplane.writers import WriterEvent, WriterTable
from nobleflow.protocol.generation import FinishReason, ModelConfig
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.protocol.worker import FINISH_REASONS

if TYPE_CHECKING:
    from nobleflow.streams.leader import StreamLeader


class _EndOptions(msgspec.Struct):
    ignore_eos: bool = False


_decode_end_options = msgspec.msgpack.Decoder(_EndOptions).decode


class InvalidOutputError(Exception):
    """The worker's output cannot be true. The message names the violation."""


class StreamWriter:
    __slots__ = ("_is_enabled", "_is_fenced", "_model", "_state", "_table", "has_stop_match", "row")

    def __init__(
        self,
        table: "WriterTable[StreamLeader]",
        leader: "StreamLeader",
        model: ModelConfig,
        segment_number: int,
        epoch_started_at: float,
    ) -> None:
        """Continue from the committed state. The writer takes tokens once it has a vocabulary and is enabled."""
        self._table = table
        self._model = model
        self._state = state = leader.state
        self._is_enabled = self._is_fenced = self.has_stop_match = False
        self.row = row = table.table.allocate_row(leader)
        row.segment_number, row.stream_index = segment_number, state.opening.stream_index
        row.epoch, row.next_offset = state.epoch, state.token_count
        row.max_tokens = state.info.max_tokens if state.info else 0
        row.max_tokens_per_second, row.epoch_started_at = model.max_tokens_per_second, epoch_started_at

    def set_vocabulary(self, vocabulary: Vocabulary) -> None:
        self._table.set_vocabulary(self.row, vocabulary)
        if stop_strings := self._state.opening.request.stop:
            tokens = self._state.token_log.get_view()
            text, token_ids = "".join(tokens.stored_texts), tokens.token_ids[len(tokens.stored_texts) :]
            self.has_stop_match = self._table.set_stop_strings(self.row, stop_strings, text, token_ids)
        self._update_row()

    def set_enabled(self, is_enabled: bool, now: float) -> None:
        """The time without a reader is not a stall."""
        if is_enabled and self.row.next_offset:
            self.row.last_token_at = now
        self._is_enabled = is_enabled
        self._update_row()

    def start_epoch(self, decodes_since: float) -> None:
        """Fence the previous worker: from now on, only runs with the next epoch pass."""
        row = self.row
        row.epoch += 1
        row.epoch_started_at, row.epoch_token_count, row.epoch_empty_token_count = decodes_since, 0, 0
        self._is_fenced = False
        self._update_row()

    def judge_event(self, event: WriterEvent, finish_code: int) -> FinishReason:
        """Return why the answer is complete, or raise InvalidOutputError. Either way the epoch writes no more."""
        self._is_fenced = True
        reason = FINISH_REASONS[finish_code]
        if event == WriterEvent.STOP_STRING:
            return "stop"
        if event != WriterEvent.FINISHED:
            raise InvalidOutputError(event.name.lower())
        if reason is None or self.row.next_offset == self.row.max_tokens:
            return reason or "length"
        self._check_early_finish(reason)
        return reason

    def release(self) -> None:
        self.row = self._table.release_writer(self.row)

    def _check_early_finish(self, reason: FinishReason) -> None:
        token_count = self.row.next_offset
        if reason == "length":
            if self._state.prompt_token_count + token_count < self._model.context_tokens:
                raise InvalidOutputError("false_length")
        elif _decode_end_options(self._state.opening.request.generation_request).ignore_eos:
            raise InvalidOutputError("false_stop")
        elif not token_count:
            raise InvalidOutputError("empty_answer")

    def _update_row(self) -> None:
        self.row.is_open = self._is_enabled and not self._is_fenced and self.row.vocabulary_size > 0
