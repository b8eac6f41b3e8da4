"""Draws a token from candidates. Workers and the auditor must agree on it. See journal/audit-scoring.md."""

import hashlib
import math
from collections.abc import Mapping
from itertools import accumulate
from typing import Any, NamedTuple

Settings = dict[str, Any]

_MIN_RATIO = 1e-300


class Cut(NamedTuple):
    """One sampler's truncation of the ranked candidates."""

    kept_count: int
    slacks: list[float] | None = None
    """For each candidate, the logit error that removes a kept one, or minus the error that keeps a removed one.

    An exchange of ranks across the cut has the same effect, and may need a smaller error.
    """


class Ranking(NamedTuple):
    token_ids: list[int]
    logits: list[float]
    """In descending order, relative to the first."""
    cuts: list[Cut]
    kept_count: int
    temperature: float

    def compute_score(self, index: int, draw_key: bytes) -> float:
        """The kept candidate with the largest score is drawn.

        Its Gumbel noise belongs to a token and not to its rank, so rounding seldom changes the result.
        """
        digest = hashlib.sha256(b"%s %d" % (draw_key, self.token_ids[index])).digest()
        noise = -math.log(-math.log((int.from_bytes(digest[:6]) + 0.5) / (1 << 48)))
        return self.logits[index] + self.temperature * noise


def rank_candidates(candidates: Mapping[int, float], settings: Settings) -> Ranking:
    """Apply top-k, top-p, min-p and the temperature to these logits as llama.cpp does."""
    token_ids = sorted(candidates, key=lambda token_id: (candidates[token_id], token_id), reverse=True)
    logits = [candidates[token_id] - candidates[token_ids[0]] for token_id in token_ids]
    cuts, count, temperature = [], len(logits), 1.0
    for name in settings["samplers"]:
        if name == "temperature" and settings["temperature"] > 0:
            temperature = settings["temperature"]
        elif cut := _compute_cut(name, settings, logits, count, temperature):
            cuts.append(cut)
            count = min(count, cut.kept_count)
    return Ranking(token_ids, logits, cuts, count, temperature)


def _compute_cut(name: str, settings: Settings, logits: list[float], count: int, temperature: float) -> Cut | None:
    """The earlier samplers have kept `count` candidates."""
    if name == "temperature" or (name == "top_p" and settings["top_p"] <= 0):
        return Cut(1)
    if name == "top_k" and settings["top_k"] > 0:
        return Cut(settings["top_k"])
    if name == "top_p" and settings["top_p"] < 1:
        # A candidate is kept if the odds of those ranked before it are below the odds of top_p.
        odds = settings["top_p"] / (1 - settings["top_p"])
        weights = [math.exp(logit / temperature) for logit in logits]
        tails = list(accumulate(reversed(weights[:count])))[::-1] + weights[count:]
        ratios = (odds * tail / head for head, tail in zip(accumulate(weights), tails[1:], strict=False))
        slacks = [math.inf, *(temperature * math.log(max(ratio, _MIN_RATIO)) for ratio in ratios)]
    elif name == "min_p" and settings["min_p"] > 0:
        min_logit = temperature * math.log(settings["min_p"])
        slacks = [logit - min_logit for logit in logits]
    else:
        return None
    return Cut(sum(slack >= 0 for slack in slacks), slacks)


def draw_token(candidates: Mapping[int, float], settings: Settings, draw_key: bytes) -> int:
    ranking = rank_candidates(candidates, settings)
    return ranking.token_ids[max(range(ranking.kept_count), key=lambda index: ranking.compute_score(index, draw_key))]
