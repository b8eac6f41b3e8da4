"""What the auditor needs from a model. A token's margin is the logit error that would explain its choice."""

from typing import Protocol

from msgspec import Struct

from nobleflow.protocol.generation import GenerationRequest


class AuditedAnswer(Struct, frozen=True):
    request: GenerationRequest
    """As every worker got it: with the seed, the sampling parameters, the grammar and the tools."""
    token_ids: list[int]
    """Of all epochs, from offset 0."""
    has_stop_token: bool
    """The last worker reported that the model ended the answer. A limit, a stop string or a cancellation did not."""
    created_at: int = 0
    """Unix seconds, for a chat template that reads the clock."""


class UnscorableAnswerError(Exception):
    """The scorer cannot judge this request, whoever answered it. Any other exception means that the scorer failed."""


class Scorer(Protocol):
    """One model. The auditor makes one call at a time, and a call must not block the event loop."""

    async def score_answer(self, answer: AuditedAnswer) -> list[float]:
        """Return a margin for each of `answer.token_ids`, and one more if `answer.has_stop_token`.

        A margin is 0 if the scorer picks that token too, and infinite if no honest worker could have picked it.
        """

    async def is_prompt_valid(self, request: GenerationRequest) -> bool:
        """Whether an honest worker accepts the prompt, instead of refusing it as `invalid_prompt`."""
