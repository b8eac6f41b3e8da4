"""Checks what the worker of one epoch claims, as far as a router can: its ids, its speed and its reason to finish."""

import msgspec

from nobleflow.protocol.generation import FinishReason, ModelConfig
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.streams.state import StreamState

BURST_TOKENS = 256
EMPTY_TOKEN_ALLOWANCE = 8
TOKENS_PER_EMPTY_TOKEN = 8
"""Beyond the allowance, at most one in this many tokens may render nothing."""


class _EndOptions(msgspec.Struct):
    ignore_eos: bool = False


_decode_end_options = msgspec.msgpack.Decoder(_EndOptions).decode


class OutputCheck:
    __slots__ = ("_empty_token_count", "_model", "_started_at", "_token_count")

    def __init__(self, model: ModelConfig, started_at: float) -> None:
        self._model = model
        self._started_at = started_at
        self._token_count = self._empty_token_count = 0

    def check_tokens(self, vocabulary: Vocabulary, token_ids: list[int], now: float) -> str | None:
        """Count the tokens, and return the violation, if any."""
        if max(token_ids) >= vocabulary.token_count:
            return "unknown_token"
        self._token_count += len(token_ids)
        self._empty_token_count += sum(not vocabulary.get_token_bytes(token_id) for token_id in token_ids)
        if self._empty_token_count > EMPTY_TOKEN_ALLOWANCE + self._token_count // TOKENS_PER_EMPTY_TOKEN:
            return "empty_tokens"
        if self._token_count > BURST_TOKENS + (now - self._started_at) * self._model.max_tokens_per_second:
            return "impossible_speed"
        return None

    def check_finish(self, state: StreamState, reason: FinishReason, token_count: int) -> str | None:
        """Return the violation, if any, of finishing an answer that has fewer tokens than its limit."""
        if reason == "length":
            return None if state.prompt_token_count + token_count >= self._model.context_tokens else "false_length"
        if _decode_end_options(state.opening.request.generation_request).ignore_eos:
            return "false_stop"
        return None if token_count else "empty_answer"
