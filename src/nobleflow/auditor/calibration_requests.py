"""Varied requests, whose honest answers show how much a model's logits differ between machines."""

from collections.abc import Sequence
from random import Random
from typing import Any, NamedTuple

from nobleflow.protocol.generation import ChatMessage, GenerationRequest, ModelConfig
from nobleflow.protocol.grammars import build_grammar
from nobleflow.worker.llama_sampling import RANDOM_SEED

_TOPICS = (
    *("tides", "the Ottoman Empire", "hash tables", "baking bread", "glaciers", "neutron stars", "chess endgames"),
    *("mortgages", "antibiotics", "a trip to Peru", "database locks", "the violin", "earthquakes", "salary talks"),
    *("prime numbers", "heat pumps", "insomnia", "the printing press", "garbage collection", "composting", "octopuses"),
    *("swimming", "encryption", "green tea", "bridges", "elections", "rainforests", "the Internet", "origami", "bees"),
)
_TASKS = (
    "Explain {} in detail, for a beginner.",
    "Write a long story about {}.",
    "Write a Python program about {}, and explain it.",
    "List ten facts about {}.",
    "Write an email to a colleague about {}.",
    "Write a poem about {}.",
    "Which mistakes do people make about {}?",
    "Write an essay on the history of {}.",
    "Schreibe einen Aufsatz über dieses Thema: {}.",
    "请用中文介绍 {}。",
    "Invent an arithmetic problem about {}, and solve it step by step.",
)
_SAMPLING_PARAMETERS: tuple[dict[str, Any], ...] = (
    *({}, {}, {}),
    {"temperature": 0.0},
    {"temperature": 0.3},
    {"temperature": 0.7, "top_p": 0.8, "top_k": 20, "min_p": 0.0},
    {"temperature": 1.0, "top_p": 1.0, "top_k": 0, "min_p": 0.0},
    {"temperature": 2.0, "top_p": 1.0, "top_k": 0, "min_p": 0.0},
    {"repetition_penalty": 1.15},
    {"frequency_penalty": 0.5, "presence_penalty": 0.5},
)
_STRING = {"type": "string"}
_ITEM = {
    "type": "object",
    "properties": {"name": _STRING, "year": {"type": "integer"}, "level": {"enum": ["low", "high"]}, "note": _STRING},
    "required": ["name", "year", "level", "note"],
    "additionalProperties": False,
}
_SCHEMAS = (
    {"type": "object"},
    {"type": "array", "items": _ITEM, "minItems": 3, "maxItems": 8},
    {"type": "array", "items": {"type": "string", "pattern": "^[a-z ]{3,60}$"}, "minItems": 8, "maxItems": 20},
)
_GRAMMAR_RATIO, _HANDOFF_RATIO = 0.2, 0.3


class CalibrationRequest(NamedTuple):
    request: GenerationRequest
    max_tokens: int
    handoff_offsets: list[int]


def draw_request(model: ModelConfig, prompts: Sequence[str], max_tokens: int, random: Random) -> CalibrationRequest:
    """Without `prompts`, use a built-in one."""
    prompt = random.choice(prompts) if prompts else random.choice(_TASKS).format(random.choice(_TOPICS))
    grammar = None
    if random.random() < _GRAMMAR_RATIO:
        prompt, grammar = f"{prompt} Answer in JSON.", build_grammar(random.choice(_SCHEMAS), None, model.reasoning)
    request = GenerationRequest(
        [ChatMessage("user", prompt)],
        seed=random.randrange(RANDOM_SEED),
        grammar=grammar,
        is_auditable=True,
        allows_literal_prompt=True,
        **random.choice(_SAMPLING_PARAMETERS),
    )
    handoff_offsets = [random.randrange(1, max_tokens // 3)] if random.random() < _HANDOFF_RATIO else []
    return CalibrationRequest(
        request.apply_defaults(model.sampling) if model.sampling else request, max_tokens, handoff_offsets
    )
