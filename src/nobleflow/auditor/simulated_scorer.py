"""Scores the simulated model, whose margins are 0 or infinite."""

from math import inf

from nobleflow.auditor.interface import AuditedAnswer, UnscorableAnswerError
from nobleflow.protocol.generation import GenerationRequest, ModelConfig
from nobleflow.worker.simulated_text import apply_seed, count_prompt_tokens, get_default_answer_length


class SimulatedScorer:
    def __init__(self, model: ModelConfig, *, takes_length_from_seed: bool = False) -> None:
        """The workers of `nobleflow bench` take an answer's length from its seed."""
        self._model = model
        self._takes_length_from_seed = takes_length_from_seed

    async def score_answer(self, answer: AuditedAnswer) -> list[float]:
        request, token_ids = answer.request, answer.token_ids
        if request.grammar is not None:
            raise UnscorableAnswerError("the simulated model's constrained answers do not depend on the seed")
        pairs = zip(token_ids, apply_seed(request, 0, token_ids), strict=True)
        margins = [0.0 if token_id == expected_id else inf for token_id, expected_id in pairs]
        if answer.has_stop_token:
            length = request.seed if self._takes_length_from_seed else get_default_answer_length(request)
            margins.append(0.0 if len(token_ids) == length else inf)
        return margins

    async def is_prompt_valid(self, request: GenerationRequest) -> bool:
        return count_prompt_tokens(request) < self._model.context_tokens
