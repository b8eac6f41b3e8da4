"""Draws the token of a constrained answer in the worker, from the server's best candidates. See journal/json-output.md.

The server applies only its penalties, and learns only a short mask. So a token costs one call, whatever the mask.
"""

import hashlib
import math
import secrets
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from http import HTTPStatus
from itertools import accumulate, islice
from typing import Any

import msgspec

from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.llama_client import Completion, LlamaRequestError, WeightedCompletion

CANDIDATE_COUNT = 64
MAX_RAISED_COUNT = 256
"""The tokens of a mask up to this size are raised into the candidates. Each costs the server about 5 µs."""
SECOND_CANDIDATE_COUNT, SECOND_RAISED_COUNT = 512, 16
"""For a second call, after a large mask has denied all candidates. The raised tokens guarantee a result."""

_RAISING_BIAS = 200.0
_SENTINEL_BIAS = 800.0
"""The server omits the candidates if its own sample is part of a character, so it is made to sample a sentinel."""
_LISTING_TEMPERATURE = 16.0
"""With it, the other candidates' probabilities stay within the range of float32."""
_SENTINELS = [bytes([byte]) for byte in range(1, 9)]
"""No constrained answer contains the first of these that is a token."""
_STOP_STRING = secrets.token_hex(16)
"""It replaces the server's --reverse-prompt, after which the server would omit the candidates."""

Settings = dict[str, Any]


class CandidateSampler:
    def __init__(self, tokens: Sequence[bytes], stop_token_ids: Collection[int]) -> None:
        """A vocabulary without any of the sentinels' bytes gets its last token as the sentinel."""
        self._stop_token_ids = frozenset(stop_token_ids)
        self._sentinel_id = next((tokens.index(token) for token in _SENTINELS if token in tokens), len(tokens) - 1)

    async def sample_token(
        self,
        complete: Callable[[Settings], Awaitable[Completion]],
        settings: Settings,
        context: list[int],
        mask: TokenMask,
        draw_key: bytes,
    ) -> Completion:
        """`complete` samples one token after `context`. The draw depends only on `draw_key` and the logits."""
        end_token_ids = self._stop_token_ids if mask.allows_end and not settings["ignore_eos"] else frozenset()
        penalty_names = [name for name in settings["samplers"] if name in ("penalties", "dry")]

        def plan_calls() -> Iterator[tuple[list[str], list[int], int]]:
            raised_ids = [*mask.list_allowed_tokens(), *end_token_ids] if mask.allowed_count <= MAX_RAISED_COUNT else []
            yield penalty_names, raised_ids, min(len(raised_ids), CANDIDATE_COUNT) or CANDIDATE_COUNT
            yield [], list(islice(mask.iterate_allowed_tokens(), SECOND_RAISED_COUNT)), SECOND_CANDIDATE_COUNT

        for call in plan_calls():
            completion, logits = await self._fetch_logits(complete, settings, context, *call)
            if logits := {
                token_id: logit
                for token_id, logit in logits.items()
                if token_id in end_token_ids or mask.allows_token(token_id)
            }:
                token_id = draw_token(logits, settings, draw_key)
                stop_type = "eos" if token_id in end_token_ids else "limit"
                return msgspec.structs.replace(completion, tokens=[token_id], stop_type=stop_type)
        raise LlamaRequestError("llama-server listed no token that the grammar allows", HTTPStatus.BAD_REQUEST)

    async def _fetch_logits(
        self,
        complete: Callable[[Settings], Awaitable[Completion]],
        settings: Settings,
        context: list[int],
        penalty_names: list[str],
        raised_ids: list[int],
        candidate_count: int,
    ) -> tuple[Completion, dict[int, float]]:
        """Return the best candidates' logits, up to a constant and without the biases."""
        biases = dict.fromkeys(raised_ids, _RAISING_BIAS) | {self._sentinel_id: _SENTINEL_BIAS}
        factor, window = settings["repeat_penalty"], settings["repeat_last_n"]
        # The repetition penalty divides the biased logit of each token in its window.
        is_penalized = "penalties" in penalty_names and factor != 1 and window
        divided_ids = set(context[-window:] if window > 0 else context) if is_penalized else ()
        completion = await complete(
            settings
            | {
                "samplers": [*penalty_names, "top_k", "temperature"],
                "top_k": candidate_count + 1,
                "n_probs": candidate_count + 1,
                "post_sampling_probs": True,
                "temperature": _LISTING_TEMPERATURE,
                "dynatemp_range": 0,
                "logit_bias": [(id_, bias * factor if id_ in divided_ids else bias) for id_, bias in biases.items()],
                "ignore_eos": False,
                "stop": [_STOP_STRING],
            }
        )
        assert isinstance(completion, WeightedCompletion)
        return completion, {
            token.id: _LISTING_TEMPERATURE * math.log(token.probability) - biases.get(token.id, 0.0)
            for distribution in completion.completion_probabilities
            for token in distribution.top_probs
            if token.probability and token.id != self._sentinel_id
        }


def draw_token(logits: Mapping[int, float], settings: Settings, draw_key: bytes) -> int:
    """Apply top-k, top-p, min-p and the temperature as llama.cpp does, and draw with Gumbel noise.

    That noise belongs to a token and not to its rank, so rounding seldom changes the result.
    """
    best_logit = max(logits.values())
    ranked = sorted(((logit - best_logit, token_id) for token_id, logit in logits.items()), reverse=True)
    for name in settings["samplers"]:
        if name == "top_k" and settings["top_k"] > 0:
            del ranked[settings["top_k"] :]
        elif name == "top_p":
            sums = list(accumulate(math.exp(logit) for logit, _ in ranked))
            del ranked[1 + sum(partial_sum < settings["top_p"] * sums[-1] for partial_sum in sums) :]
        elif name == "min_p":
            ranked = [item for item in ranked if math.exp(item[0]) >= settings["min_p"]] or ranked[:1]
        elif name == "temperature":
            temperature = settings["temperature"]
            ranked = [(logit / temperature, token_id) for logit, token_id in ranked] if temperature > 0 else ranked[:1]
    return max(ranked, key=lambda item: item[0] + _compute_gumbel_noise(draw_key, item[1]))[1]


def _compute_gumbel_noise(draw_key: bytes, token_id: int) -> float:
    digest = hashlib.sha256(b"%s %d" % (draw_key, token_id)).digest()
    return -math.log(-math.log((int.from_bytes(digest[:6]) + 0.5) / (1 << 48)))
