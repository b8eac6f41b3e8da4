"""What a worker is asked to generate, and the limits on it."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_ANSWER_TOKENS = 131_072
PREFILL_DOUBLING_TOKENS = 10_000
"""Context length at which attention has doubled the mean prefill time per token, fitted to llama.cpp benchmarks."""

FinishReason = Literal["stop", "length", "invalid_prompt"]
"""Why a worker ends an answer. Only workers tokenize, so only they can find a prompt too long or otherwise invalid."""

TokenId = Annotated[int, Meta(ge=0, lt=1 << 31)]


class ChatMessage(Struct, gc=False):
    role: Literal["system", "user", "assistant"]
    content: str


class GenerationRequest(Struct, omit_defaults=True):
    """Exactly one of `messages` and `prompt_token_ids` is set. Routers pass it on as opaque MessagePack."""

    messages: list[ChatMessage] | None = None
    prompt_token_ids: list[TokenId] | None = None
    ignore_eos: bool = False
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    seed: int | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None


class ModelConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A pool. It admits only workers that report this name and this hash of weights, tokenizer and template."""

    name: str
    fingerprint: str
    context_tokens: Annotated[int, Meta(ge=2)]
    default_max_tokens: Annotated[int, Meta(ge=1, le=MAX_ANSWER_TOKENS)] = 2000
    vocabulary_file: str = ""
    """The file that `nobleflow fingerprint` exports. Only the simulated model needs none."""
    max_tokens_per_second: Annotated[float, Meta(ge=1)] = 2000.0
    """No honest worker writes one answer faster."""


SIMULATED_MODEL = ModelConfig(name="nobleflow-sim", fingerprint="simulated-1", context_tokens=131_072)


def compute_prefill_work(token_count: int) -> float:
    """The cost model of the scheduler's predictions and of the simulated generator, in tokens at an empty context."""
    return token_count * (1 + token_count / PREFILL_DOUBLING_TOKENS)
