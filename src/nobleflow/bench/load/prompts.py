"""Describes the prompts of a conversation's turns, for either API to encode."""

from typing import Literal, NamedTuple

from bench_fastpath import draw_token_ids

from nobleflow.bench.schedule import RequestPlan
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

TOKEN_ID_BYTES = 4

_SYSTEM_SEED_OFFSET = 0x9E3779B97F4A7C15
_ANSWER_SEED_OFFSET = 0x3C6EF372FE94F82A


class PromptMessage(NamedTuple):
    """`token_count` tokens: `delivered_ids`, and then random ones from `seed`."""

    role: Literal["system", "user", "assistant"]
    seed: int
    token_count: int
    delivered_ids: bytes = b""

    def draw_token_ids(self) -> bytes:
        missing_count = self.token_count - len(self.delivered_ids) // TOKEN_ID_BYTES
        return self.delivered_ids + draw_token_ids(self.seed, missing_count, WORD_TOKEN_COUNT)


def build_prompt(workload_seed: int, plan: RequestPlan, history: list[PromptMessage]) -> list[PromptMessage]:
    """`history` holds the earlier turns. If they were not sent, it is empty and the new message has their length."""
    if plan.system_token_count and not history:
        seed = _compute_seed(workload_seed, _SYSTEM_SEED_OFFSET + plan.wallet_index)
        history = [PromptMessage("system", seed, plan.system_token_count)]
    token_count = plan.prompt_token_count - sum(message.token_count for message in history)
    return [*history, PromptMessage("user", _compute_seed(workload_seed, plan.request_index), token_count)]


def build_answer(workload_seed: int, plan: RequestPlan, delivered_ids: bytes) -> PromptMessage:
    seed = _compute_seed(workload_seed, _ANSWER_SEED_OFFSET + plan.request_index)
    token_count = plan.answer_token_count
    return PromptMessage("assistant", seed, token_count, delivered_ids[: token_count * TOKEN_ID_BYTES])


def _compute_seed(workload_seed: int, index: int) -> int:
    return ((workload_seed << 32) + index) % 2**64
